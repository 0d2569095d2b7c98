//! Compiles a SELECT with aggregates, children, paging or the time to a [`ComposedQuery`].
//!
//! The stages are `names` with `flattening` and `using`, `clock`, `lowering` with `guards` and `json` (what
//! parts select), `parts` with `joins` (ordinary queries) or `branches`, and `binding` with `windows` (what the device computes).

mod binding;
mod branches;
mod clock;
mod flattening;
mod guards;
mod joins;
mod json;
mod lowering;
mod names;
mod parts;
mod types;
mod using;
mod windows;

use muster_plan::{BlockInput, Column, ComposedQuery, Part, Type};

use self::binding::BoundBlock;
use self::guards::GuardMode;
use self::lowering::LoweredBlock;
pub(crate) use self::names::{has_converted_using_column, qualify_names};
use crate::access::References;
use crate::annotations::SPARE_ROWS;
use crate::binder::Relation;
use crate::definition::ParsedDefinition;
use crate::diagnostic::{Problem, Result};
use crate::query::{CompiledQuery, check_name};
use crate::schema::{ColumnSchema, Schema};
use crate::syntax::{Node, NodeKind, Select, SelectItem};

struct Composer<'r, 'a> {
    schema: &'a Schema,
    /// What each part is compiled as.
    definition: ParsedDefinition,
    references: &'r mut References<'a>,
    /// The tables of the whole statement.
    relations: Vec<Relation<'a>>,
    parameter_types: Vec<Option<Type>>,
    parts: Vec<Part>,
    queries: Vec<CompiledQuery>,
}

/// Whether `select` has a form that may need more than one ordinary plan.
pub(crate) fn may_need_composition(select: &Select) -> bool {
    use NodeKind::*;
    let has_subquery = |node: &Node| {
        node.contains(|kind| matches!(kind, ScalarSubquery(_) | Exists(_) | InSubquery(..)))
    };
    let has_form = select.is_distinct
        || select.has_late_clause()
        || select.is_grouped()
        || select.has_window()
        || select.from.iter().any(|item| item.subquery.is_some())
        || select
            .condition
            .iter()
            .any(|item| item.contains(|kind| matches!(kind, ScalarSubquery(_))))
        || select
            .limit
            .as_ref()
            .is_some_and(|limit| limit.contains(|kind| matches!(kind, Parameter(_))))
        || select.from.iter().any(|item| item.is_left_join)
        || select
            .items
            .iter()
            .any(|item| matches!(item, SelectItem::Expression { node, .. } if has_subquery(node)))
        || select.order_by.iter().any(|item| has_subquery(&item.node))
        || clock::replace_clock(&mut select.clone()).is_some();
    has_form && !select.items.is_empty()
}

/// Whether `select`, whose names are qualified, reads one table by a unique key.
pub(crate) fn has_one_row_at_most(schema: &Schema, select: &Select) -> bool {
    select.from.iter().all(|item| schema.find_table(&item.name).is_some())
        && joins::Joins::new(schema, select).has_one_row_at_most()
}

pub(crate) struct CompiledComposition {
    pub query: ComposedQuery,
    /// Their ids are not assigned yet.
    pub parts: Vec<CompiledQuery>,
    /// The parent of its derived queries.
    pub result: CompiledQuery,
}

pub(crate) fn compile_composed_query<'a>(
    schema: &'a Schema,
    definition: &ParsedDefinition,
    references: &mut References<'a>,
) -> Result<CompiledComposition> {
    compose_query(schema, definition, references, GuardMode::Device)
        .or_else(|_| compose_query(schema, definition, references, GuardMode::Parts))
}

fn compose_query<'a>(
    schema: &'a Schema,
    definition: &ParsedDefinition,
    references: &mut References<'a>,
    guard_mode: GuardMode,
) -> Result<CompiledComposition> {
    let mut select = definition.get_select()?.clone();
    let relations = names::qualify_names(schema, &mut select)?;
    definition.check_annotations(&Vec::from_iter(&relations))?;
    let mut names = Vec::new();
    for item in &select.items {
        let SelectItem::Expression { node, alias } = item else { continue };
        check_name(alias.clone(), &mut names, node.line)?;
    }
    let clock = clock::replace_clock(&mut select);
    let line = select.line;
    let block = LoweredBlock::new(schema, None, select, &vec![true; names.len()], guard_mode)?;

    // A part has only some of the statement's tables.
    let mut definition = definition.clone();
    definition.annotations.allow_unused_names();
    definition.statements[0].0.table_names.clear();
    let parameter_types = vec![None; definition.parameter_names.len()];
    let mut composer = Composer {
        schema,
        definition,
        references,
        relations,
        parameter_types,
        parts: Vec::new(),
        queries: Vec::new(),
    };
    let BoundBlock { block, columns, .. } = composer.compile_block(block, true)?;
    // With the clock's row, a device can evaluate the conditions on it for a pending write.
    clock.map(|select| composer.add_part(&select, &[None], &[], &[])).transpose()?;

    let Composer { definition, parameter_types, parts, mut queries, .. } = composer;
    if parts.is_empty() {
        return Err(Problem::new(line, "the query reads no table", "select columns from a table"));
    }
    if definition.annotations.spare_count.is_some()
        && (block.limit.is_some() || matches!(block.input, BlockInput::Union(_)))
    {
        let message =
            format!("\"-- {SPARE_ROWS}:\" cannot apply to a LIMIT that the device evaluates");
        return Err(Problem::new(line, message, "remove it"));
    }
    let parameters = definition.create_parameters(&parameter_types)?;
    queries.iter_mut().for_each(|query| query.plan.parameters.clone_from(&parameters));
    let columns = names.into_iter().zip(columns).map(|(name, item)| ColumnSchema { name, ..item });
    let name = definition.source.name.as_str();
    let result = CompiledQuery::from_composed_result(&queries[0], name, columns.collect());
    let columns = result.plan.fields.iter().map(|field| Column {
        name: field.name.clone(),
        value_type: field.value_type.clone(),
        is_nullable: field.is_nullable,
    });
    let columns = columns.collect();
    let query = ComposedQuery { name: name.into(), parameters, columns, parts, block };
    Ok(CompiledComposition { query, parts: queries, result })
}
