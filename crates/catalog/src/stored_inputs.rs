//! Finds the parts of stored composed queries that need `-- inputs:` now, and did not in release 5416902.
//!
//! That release counted a value as shown by the result even if it is a later operand of `coalesce`,
//! comes from an uncorrelated subquery, or is needed only where a one-to-many LEFT JOIN has no partner.

use muster_plan::{
    AggregateFunction, Block, BlockInput, Catalog, ComposedQuery, DefinitionId, Expr, Function,
    QueryPlan,
};

use crate::expr_tree::{collect_columns, strip_error_check};
use crate::schema::CLOCK_TABLE;
use crate::stored::list_parts;
use crate::syntax::{FromItem, NodeKind, parse_expression};
use crate::unmatched_values::list_unmatched_columns;

/// Returns the query of each such part, with the reason.
pub(crate) fn find_undeclared_inputs(catalog: &Catalog) -> Vec<(DefinitionId, String)> {
    let mut problems = Vec::new();
    for query in catalog.composed_queries.iter().filter(|query| query.find_parent_name().is_none())
    {
        let outputs = (0..query.block.columns.len()).map(|index| (index, false));
        for field in list_hidden_fields(query, &query.block, outputs.collect()) {
            let names = query.parts[field.part].queries.iter();
            for plan in names.filter_map(|(name, _)| catalog.find_query(name)) {
                problems.extend(list_column_names(plan, &field).into_iter().map(|name| {
                    (plan.id, format!("it sends values of {name} that its result may leave out"))
                }));
            }
        }
    }
    problems
}

/// Whether the policy `condition` has a scalar subquery on tables that the query `name` reads. Release
/// 5416902 left such a policy to the device.
pub fn is_tested_on_device(catalog: &Catalog, name: &str, condition: &str) -> bool {
    let is_read = |item: &FromItem| {
        let mut sources = catalog.iter_parts(name).flat_map(|plan| &plan.sources);
        item.name
            .last()
            .is_none_or(|table| sources.any(|source| *source.table.name.name == **table))
    };
    let is_compiled = |kind: &NodeKind| matches!(kind, NodeKind::ScalarSubquery(subquery) if !subquery.from.is_empty() && subquery.from.iter().all(is_read));
    parse_expression(condition).is_some_and(|node| node.contains(is_compiled))
}

/// A field of a part whose values the result can leave out.
struct HiddenField<'a> {
    part: usize,
    index: usize,
    /// If only the partners of a LEFT JOIN hide it, that join's parent columns.
    parent_columns: Option<&'a [usize]>,
}

fn list_column_names(plan: &QueryPlan, field: &HiddenField) -> Vec<String> {
    let columns = match field.parent_columns {
        Some(columns) => list_unmatched_columns(plan, columns, field.index),
        None => collect_columns(&plan.fields[field.index].expr),
    };
    let columns =
        columns.into_iter().map(|column| (&plan.sources[column.source].table, column.column));
    let columns = columns.filter(|(table, _)| table.name != CLOCK_TABLE.name);
    columns.map(|(table, index)| format!("{}.{}", table.name, table.columns[index].name)).collect()
}

/// The field `index` of each part of `input` that has the parents of a LEFT JOIN.
fn list_unmatched_fields(input: &BlockInput, index: usize) -> Vec<HiddenField<'_>> {
    let BlockInput::LeftJoin { matched, parents, parent_columns, .. } = input else {
        return Vec::new();
    };
    let own = list_parts(parents).into_iter().map(|part| HiddenField {
        part,
        index,
        parent_columns: Some(parent_columns),
    });
    own.chain([matched, parents].into_iter().flat_map(|side| list_unmatched_fields(side, index)))
        .collect()
}

/// The index of a column that counted as shown, and whether the result can leave out its values.
type ShownColumn = (usize, bool);

/// Returns each field that reaches one of `outputs` of `block`, and can be left out.
fn list_hidden_fields<'a>(
    query: &ComposedQuery,
    block: &'a Block,
    outputs: Vec<ShownColumn>,
) -> Vec<HiddenField<'a>> {
    // These clauses have always needed the annotation for every input.
    if block.filter.is_some()
        || block.grouping.as_ref().is_some_and(|grouping| grouping.having.is_some())
    {
        return Vec::new();
    }
    let shown = Vec::from_iter(outputs.into_iter().flat_map(|(index, is_hidden)| {
        list_shown_columns(block, &block.columns[index], is_hidden)
    }));
    let mut end = 0;
    let mut take_columns = |count: usize| {
        let range = end..end + count;
        end = range.end;
        let own = shown.iter().filter(|(index, _)| range.contains(index));
        Vec::from_iter(
            own.map(|&(index, _)| (index - range.start, !shown.contains(&(index, false)))),
        )
    };
    let mut fields = Vec::new();
    if let BlockInput::Union(branches) = &block.input {
        let columns = take_columns(branches[0].columns.len());
        fields.extend(
            branches.iter().flat_map(|branch| list_hidden_fields(query, branch, columns.clone())),
        );
    } else if let parts @ [first, ..] = list_parts(&block.input).as_slice() {
        let first = &query.parts[*first];
        for (index, is_hidden) in take_columns(first.columns.len() + first.ranked_columns.len()) {
            if is_hidden {
                fields.extend(parts.iter().map(|&part| HiddenField {
                    part,
                    index,
                    parent_columns: None,
                }));
            } else if index < first.columns.len() {
                fields.extend(list_unmatched_fields(&block.input, index));
            }
        }
    }
    for item in block.subqueries.iter().map(|subquery| &subquery.block) {
        let (is_uncorrelated, mut columns) =
            (item.outer_key.is_empty(), take_columns(item.columns.len()));
        for (_, is_hidden) in &mut columns {
            *is_hidden |= is_uncorrelated && block.input != BlockInput::EmptyRow;
        }
        fields.extend(list_hidden_fields(query, item, columns));
    }
    fields
}

/// The columns of the input and the subqueries of `block` that `expr` passes on unchanged.
fn list_shown_columns(block: &Block, expr: &Expr, is_hidden: bool) -> Vec<ShownColumn> {
    use AggregateFunction::{Array, Count, Json, Text};
    let operands: Vec<(&Expr, bool)> = match strip_error_check(expr) {
        Expr::Call { function: Function::Coalesce, arguments: operands, .. } => operands
            .iter()
            .enumerate()
            .map(|(index, item)| (item, is_hidden || index > 0))
            .collect(),
        Expr::Column(column) => {
            let aggregate = block.grouping.as_ref().and_then(|grouping| {
                grouping.aggregates.get(column.column.checked_sub(grouping.input_column_count)?)
            });
            let Some(aggregate) = aggregate else { return vec![(column.column, is_hidden)] };
            let is_collected = matches!(aggregate.function, Array | Count | Json | Text);
            let arguments = aggregate.arguments.iter().filter(|_| is_collected);
            arguments.chain(&aggregate.filter).map(|argument| (argument, is_hidden)).collect()
        }
        Expr::Cast { operand, .. } => vec![(operand, is_hidden)],
        item @ Expr::Case { otherwise, .. } if item.catches_errors() => {
            vec![(otherwise, is_hidden)]
        }
        _ => Vec::new(),
    };
    operands
        .into_iter()
        .flat_map(|(item, is_hidden)| list_shown_columns(block, item, is_hidden))
        .collect()
}
