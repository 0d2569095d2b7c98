//! Compiles a SELECT to a [`QueryPlan`].

mod counts;
mod derived;
mod hashing;
mod index_usage;
mod output;
mod policies;
mod policy_subqueries;
mod public_operands;
mod sources;
mod spare_rows;

use muster_plan::{
    Column, ColumnRef, DefinitionId, Expr, GeneratedColumn, Link, Output, QualifiedName, QueryPlan,
    Source, Table, Type,
};

pub(crate) use self::derived::compose_derived_query;
pub(crate) use self::hashing::plan_hashing;
use self::output::OutputPlan;
pub(crate) use self::output::check_name;
pub(crate) use self::policies::apply_policies;
pub(crate) use self::public_operands::add_public_operands;
use self::sources::{BoundSource, SourceTree};
pub(crate) use self::spare_rows::remove_undeclared_spare_rows;
use crate::access::{References, Restriction, Statement, check_query_access};
use crate::annotations::{NameList, SPARE_ROWS};
use crate::binder::{Binder, Mode};
use crate::definition::ParsedDefinition;
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::{TableBuilder, rewrite_leaves};
use crate::schema::{ColumnSchema, Schema, TableSchema};
use crate::syntax::Select;

#[derive(Clone)]
pub(crate) struct CompiledQuery {
    /// Its id is not assigned yet.
    pub plan: QueryPlan,
    /// The result as a table that a derived query can read: one column per selected field.
    pub result_table: TableSchema,
    pub warnings: Vec<Problem>,
    pub replaced_policies: Vec<QualifiedName>,
    /// The definition declares that devices may have the inputs of its first table.
    has_declared_inputs: bool,
    pub restriction: Restriction,
}

impl CompiledQuery {
    /// No derived query can read its result.
    pub fn from_reexecuted_plan(plan: QueryPlan) -> Self {
        Self {
            result_table: TableSchema::from_columns(QualifiedName::new("", &plan.name), Vec::new()),
            plan,
            warnings: Vec::new(),
            replaced_policies: Vec::new(),
            has_declared_inputs: false,
            restriction: Restriction::None,
        }
    }

    /// What a derived query reads of a composed query with the result `columns`. Only the fields and
    /// parameters of its plan have a meaning.
    pub fn from_composed_result(part: &Self, name: &str, columns: Vec<ColumnSchema>) -> Self {
        let fields = columns.iter().enumerate().map(|(column, item)| muster_plan::Field {
            name: item.name.clone(),
            expr: Expr::Column(ColumnRef { source: 0, column }),
            value_type: item.value_type.clone().expect("a result column has a type"),
            is_nullable: item.is_nullable,
        });
        let (fields, key_fields) = (fields.collect(), Vec::new());
        let plan = QueryPlan { name: name.into(), fields, key_fields, ..part.plan.clone() };
        let result_table = TableSchema::from_columns(QualifiedName::new("", name), columns);
        Self { result_table, ..Self::from_reexecuted_plan(plan) }
    }
}

/// The parameters of `definition` must start with those of `parent`. Adds the columns on which
/// the query's restrictions rely to `references`.
pub(crate) fn compile_query<'a>(
    schema: &'a Schema,
    definition: &ParsedDefinition,
    select: &Select,
    parent: Option<&'a CompiledQuery>,
    references: &mut References<'a>,
) -> Result<CompiledQuery> {
    let mut parameter_types = vec![None; definition.parameter_names.len()];
    let inherited = parent.iter().flat_map(|parent| &parent.plan.parameters);
    for (slot, parameter) in parameter_types.iter_mut().zip(inherited) {
        *slot = Some(parameter.value_type.clone());
    }
    let mut query =
        compile_select(schema, definition, select, parent, &mut parameter_types, references)?;
    query.plan.parameters.splice(..0, definition.create_parameters(&parameter_types)?);
    if query.plan.spare_count.is_some() && (query.plan.limit.is_none() || parent.is_some()) {
        let message =
            format!("\"-- {SPARE_ROWS}:\" applies only to a query of table rows with LIMIT");
        let fix = "remove it; a device has every row that a count or a derived query reads";
        return Err(Problem::new(select.line, message, fix));
    }
    if parent.is_none() && !query.has_declared_inputs {
        counts::check_count(schema, &query.plan, select.line)?;
    }
    Ok(query)
}

/// Like [`compile_query`], but it leaves the plan without the declared parameters, and adds to `parameter_types`.
pub(crate) fn compile_select<'a>(
    schema: &'a Schema,
    definition: &ParsedDefinition,
    select: &Select,
    parent: Option<&'a CompiledQuery>,
    parameter_types: &mut Vec<Option<Type>>,
    references: &mut References<'a>,
) -> Result<CompiledQuery> {
    if select.from.is_empty() || select.items.is_empty() {
        let message = "a query needs a select list and a FROM clause";
        return Err(Problem::new(select.line, message, "select columns from a table"));
    }
    let annotations = &definition.annotations;
    let parent_table = parent.map(|parent| &parent.result_table);
    let mut binder = Binder::new(schema, Mode::Query, parent_table, parameter_types.clone());
    binder.formulas = parent.map(|_| Vec::new());
    let block = binder.open_block(&select.from, select.condition.as_ref())?;
    if parent.is_some() && binder.relations.len() > 1 {
        let message = "a derived query cannot have a join or a subquery";
        return Err(Problem::new(select.line, message, "move it to the query in FROM"));
    }
    let tree = sources::build_source_tree(&binder, &block)?;
    let joined: Vec<_> =
        tree.sources[..block.relations.len()].iter().map(|source| source.relation).collect();
    let mut output = output::plan_output(
        &mut binder,
        select,
        &joined,
        parent.map(|parent| &parent.plan),
        &annotations.inputs,
    )?;
    for source in &tree.sources[joined.len()..] {
        binder.bind_key(source.relation)?;
    }
    parameter_types.clone_from(&binder.parameter_types);
    let replaced_policies = definition.check_annotations(&Vec::from_iter(&binder.relations))?;
    let list_sources = |names: &NameList| {
        Vec::from_iter(
            (0..tree.sources.len())
                .filter(|&index| names.has_table(&binder.relations[tree.sources[index].relation])),
        )
    };
    let input_sources = list_sources(&annotations.inputs);
    let declared_sources = [list_sources(&annotations.keys), input_sources.clone()].concat();
    let mut generated_columns =
        Vec::from_iter(binder.generated_columns.iter().map(|(&column, expr)| {
            let ColumnSchema { name, generation, .. } = binder.get_column(column).clone();
            GeneratedColumn {
                source: column.source,
                name,
                definition: generation.unwrap_or_default(),
                expr: expr.clone(),
            }
        }));

    let mut restriction = Restriction::None;
    let (sources, warnings) = match parent {
        Some(parent) => (vec![create_derived_source(&parent.plan, tree)], Vec::new()),
        None => {
            let statement = Statement::new(&binder, block, &definition.statements[0].0);
            restriction =
                check_query_access(&definition.get_access(), &statement, joined[0], references)?;
            let warnings = index_usage::check_indexes(&binder, &tree, &output);
            (renumber_sources(&binder, tree, &mut output, &mut generated_columns), warnings)
        }
    };
    let result_table = create_result_table(&definition.source.name, &output);
    let OutputPlan { fields, key_fields, order, limit, output, sort_fields, .. } = output;
    let mut plan = QueryPlan {
        id: DefinitionId::default(),
        name: definition.source.name.as_str().into(),
        parameters: Vec::new(),
        sources,
        fields,
        key_fields,
        order,
        limit,
        output,
        parent: parent.map(|parent| parent.plan.id),
        hashing: None,
        generated_columns,
        reexecution: None,
        derived_orders: Vec::new(),
        spare_count: definition.annotations.spare_count,
    };
    if parent.is_some() {
        derived::check_device_evaluation(&plan, select.line)?;
        let formulas = binder.formulas.take().unwrap_or_default();
        plan.parameters = derived::create_device_parameters(&plan, formulas, parameter_types);
    } else {
        plan.hashing = plan_hashing(&plan, &declared_sources);
        hashing::check_sort_fields(&plan, &sort_fields, &declared_sources, &input_sources)?;
    }
    let has_declared_inputs = input_sources.contains(&0);
    Ok(CompiledQuery {
        plan,
        result_table,
        warnings,
        replaced_policies,
        has_declared_inputs,
        restriction,
    })
}

/// Replaces the binder's relations, columns and blocks with the plan's sources and columns.
fn renumber_sources(
    binder: &Binder,
    mut tree: SourceTree,
    output: &mut OutputPlan,
    generated_columns: &mut [GeneratedColumn],
) -> Vec<Source> {
    let relations: Vec<_> = tree.sources.iter().map(|source| source.relation).collect();
    let find_source = |relation| {
        relations
            .iter()
            .position(|&candidate| candidate == relation)
            .expect("every relation is placed")
    };
    let mut tables: Vec<_> = relations
        .iter()
        .map(|&relation| TableBuilder::new(binder.relations[relation].table))
        .collect();
    let fields = output.fields.iter_mut().map(|field| &mut field.expr);
    let conjuncts = tree
        .sources
        .iter_mut()
        .flat_map(|source| source.filter.iter_mut().chain(&mut source.residual));
    generated_columns.iter_mut().for_each(|column| column.source = find_source(column.source));
    for expr in
        fields.chain(conjuncts).chain(generated_columns.iter_mut().map(|column| &mut column.expr))
    {
        rewrite_leaves(expr, &mut |leaf| match leaf {
            Expr::Column(column) => {
                let source = find_source(column.source);
                *column = ColumnRef { source, column: tables[source].add_column(column.column) };
            }
            Expr::Exists(block) => *block = find_source(tree.block_heads[block]),
            _ => {}
        });
    }
    for (index, source) in tree.sources.iter_mut().enumerate() {
        let Some(Link { parent, columns, .. }) = &mut source.link else { continue };
        *parent = find_source(*parent);
        for pair in columns {
            *pair = (tables[*parent].add_column(pair.0), tables[index].add_column(pair.1));
        }
    }
    let sources = tree.sources.into_iter().zip(tables).map(|(source, mut table)| {
        let columns =
            binder.non_null_columns.iter().filter(|column| column.source == source.relation);
        let non_null_columns = columns.map(|column| table.add_column(column.column)).collect();
        let BoundSource { link, filter, residual, .. } = source;
        Source { table: table.build(), link, filter, residual, non_null_columns }
    });
    sources.collect()
}

/// A row of the source is the fields of one of the parent's entries.
fn create_derived_source(parent: &QueryPlan, mut tree: SourceTree) -> Source {
    let columns = parent.fields.iter().map(|field| Column {
        name: field.name.clone(),
        value_type: field.value_type.clone(),
        is_nullable: field.is_nullable,
    });
    let name = QualifiedName::new("", &parent.name);
    let table = Table { name, columns: columns.collect(), key: parent.key_fields.clone() };
    let filter = tree.sources.remove(0).filter;
    Source { table, link: None, filter, residual: Vec::new(), non_null_columns: Vec::new() }
}

fn create_result_table(name: &str, output: &OutputPlan) -> TableSchema {
    let column_count = match output.output {
        Output::Rows { column_count } => column_count,
        Output::Groups { .. } => 0,
    };
    let fields = output.fields.iter().zip(&output.collations).take(column_count);
    let columns = fields.map(|(field, collation)| ColumnSchema {
        opaque_type: field.expr.find_printed_type().cloned(),
        ..ColumnSchema::new(
            field.name.clone(),
            field.value_type.clone(),
            field.is_nullable,
            Some(collation.get_name()),
        )
    });
    TableSchema::from_columns(QualifiedName::new("", name), columns.collect())
}
