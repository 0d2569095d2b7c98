//! Checks the definitions of a stored catalog whose annotations are not known.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use muster_plan::{
    Action, BlockInput, Catalog, Collation, ColumnRef, CompareOperator, Comparison, DefinitionId,
    Expr, LinkKind, MutationPlan, Name, QueryPlan, RowCount,
};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::access::{Access, AccessRules, References, Statement, check_query_access};
use crate::annotations::{
    Annotations, REPLACES_POLICIES, ROLE, format_identifier, format_row_count,
};
use crate::binder::{Block, Relation};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::rewrite_leaves;
use crate::mutation::{compile_mutation, list_unrecognized_guards, parse_mutation};
use crate::query::plan_hashing;
use crate::schema::{CLOCK_TABLE, Schema};
use crate::source::{DefinitionSource, tokenize};

/// The annotations that exempt each definition from parts of the access check.
type Exemptions = BTreeMap<DefinitionId, BTreeSet<String>>;

/// Returns each definition that would need an annotation or a rewrite to be deployed now, with the
/// reason. A definition without a claim can only have been deployed as public, and counts as such.
///
/// Those of `checked_ids` have passed a check with their annotations. They had at least the ones
/// that the lenient rules require, so they are unsafe only if today's rules require more.
pub fn find_unsafe_definitions(
    schema: &Schema,
    catalog: &Catalog,
    checked_ids: &BTreeSet<DefinitionId>,
) -> Vec<(DefinitionId, String)> {
    // The search path of the deployment is not stored, but the plans name its schemas.
    let statements = catalog.mutations.iter().flat_map(|plan| &plan.statements);
    let mut schema = schema.clone();
    schema
        .search_path
        .extend(statements.flat_map(|own| &own.rows).map(|row| row.table.name.schema.clone()));
    schema.tables.push(CLOCK_TABLE.clone());
    let exemptions = recover_exemptions(schema.clone(), catalog, checked_ids);
    let problems = check_catalog(&schema, catalog, &exemptions, AccessRules::default());
    let problems = problems.into_iter();
    let problems =
        problems.filter(|(id, own)| own.exemption.is_some() || !checked_ids.contains(id));
    problems.map(|(id, problem)| (id, problem.message)).collect()
}

/// Makes each statement of `plan`, which an earlier release compiled, need a row if its guard was not
/// recognized then. The id stays, so this reaches pending writes.
pub fn require_guarded_rows(schema: &Schema, plan: &mut MutationPlan) {
    let mut schema = schema.clone();
    let rows = plan.statements.iter().flat_map(|own| &own.rows);
    schema.search_path.splice(0..0, rows.map(|row| row.table.name.schema.clone()));
    let source = DefinitionSource { name: plan.name.to_string(), line: 1, sql: restore_sql(plan) };
    let Ok(definition) = parse_mutation(&schema, &source) else { return };
    for index in list_unrecognized_guards(&schema, &definition, plan) {
        plan.statements[index].row_count = Some(RowCount::AtLeastOne);
    }
}

fn recover_exemptions(
    mut schema: Schema,
    catalog: &Catalog,
    checked_ids: &BTreeSet<DefinitionId>,
) -> Exemptions {
    schema.tables.iter_mut().for_each(|table| table.unvalidated_foreign_keys.clear());
    let rules = AccessRules { is_lenient: true, ..AccessRules::default() };
    let mut exemptions = Exemptions::new();
    loop {
        let mut is_complete = true;
        for (id, problem) in check_catalog(&schema, catalog, &exemptions, rules) {
            if let Some(line) = problem.exemption.filter(|_| checked_ids.contains(&id)) {
                is_complete &= !exemptions.entry(id).or_default().insert(line + "\n");
            }
        }
        if is_complete {
            return exemptions;
        }
    }
}

/// Returns the first problem of each definition that has one.
fn check_catalog(
    schema: &Schema,
    catalog: &Catalog,
    exemptions: &Exemptions,
    rules: AccessRules,
) -> Vec<(DefinitionId, Problem)> {
    let create_source = |id: DefinitionId, name: &str, sql: &str| {
        let lines = exemptions.get(&id).into_iter().flatten().map(String::as_str);
        DefinitionSource { name: name.to_owned(), line: 1, sql: lines.chain([sql]).collect() }
    };
    let mut references = References::default();
    let (mut results, mut restricted_queries) = (Vec::new(), BTreeSet::new());
    // The parts of a block precede those of its subqueries.
    for plan in catalog.queries.iter().filter(|plan| plan.parent.is_none()) {
        let is_beside_claim = catalog.composed_queries.iter().any(|query| {
            let find_query = |part: usize| &query.parts[part].queries;
            let is_own = |part| find_query(part).iter().any(|(name, _)| *name == plan.name);
            let has_claim = |part| restricted_queries.contains::<Name>(&find_query(part)[0].0);
            is_in_restricted_block(&query.block, false, &is_own, &has_claim)
        });
        let rules = AccessRules { is_beside_claim, ..rules };
        let result = Annotations::parse(&create_source(plan.id, "", ""))
            .and_then(|own| check_query(schema, plan, own, rules, &mut references));
        restricted_queries.extend(matches!(result, Ok(true)).then(|| plan.name.clone()));
        results.push((plan.id, result.and_then(|_| check_hashing(plan))));
    }
    let mutations: Vec<_> = (catalog.mutations.iter())
        .filter(|plan| plan.parameters.iter().any(|parameter| parameter.is_claim))
        .map(|plan| {
            let source = create_source(plan.id, &plan.name, &restore_sql(plan));
            let mutation = parse_mutation(schema, &source).and_then(|mut definition| {
                definition.access_rules = rules;
                compile_mutation(schema, &definition, &mut references)
            });
            (plan.id, mutation)
        })
        .collect();
    for (id, mutation) in mutations {
        results.push((id, mutation.and_then(|own| own.check_references(&references))));
    }
    results.into_iter().filter_map(|(id, result)| Some((id, result.err()?))).collect()
}

/// Whether the part for which `is_own` holds is in a subquery of a block with a part that
/// `has_claim`. `is_beside_claim` says that `block` is such a subquery.
fn is_in_restricted_block(
    block: &muster_plan::Block,
    is_beside_claim: bool,
    is_own: &dyn Fn(usize) -> bool,
    has_claim: &dyn Fn(usize) -> bool,
) -> bool {
    let parts = list_parts(&block.input);
    let is_restricted = is_beside_claim || parts.iter().any(|&part| has_claim(part));
    let branches = match &block.input {
        BlockInput::Union(branches) => branches.as_slice(),
        _ => &[],
    };
    (is_beside_claim && parts.into_iter().any(is_own))
        || branches
            .iter()
            .any(|own| is_in_restricted_block(own, is_beside_claim, is_own, has_claim))
        || (block.subqueries.iter())
            .any(|own| is_in_restricted_block(&own.block, is_restricted, is_own, has_claim))
}

fn list_parts(input: &BlockInput) -> Vec<usize> {
    match input {
        BlockInput::Part(part) => vec![*part],
        BlockInput::EmptyRow => Vec::new(),
        BlockInput::Union(blocks) => blocks.iter().flat_map(|own| list_parts(&own.input)).collect(),
        BlockInput::LeftJoin { matched, parents, .. } => {
            [list_parts(matched), list_parts(parents)].concat()
        }
    }
}

/// Returns whether a claim restricts one of the query's tables.
fn check_query<'a>(
    schema: &'a Schema,
    plan: &QueryPlan,
    mut annotations: Annotations,
    rules: AccessRules,
    references: &mut References<'a>,
) -> Result<bool> {
    let claims: Vec<_> =
        (0..plan.parameters.len()).filter(|&index| plan.parameters[index].is_claim).collect();
    annotations.is_public = claims.is_empty();
    let statement = restore_statement(schema, plan)
        .ok_or_else(|| Problem::new(1, "a table or column that it reads does not exist", ""))?;
    let access = Access { annotations: &annotations, claims, is_under_role: false, rules };
    check_query_access(&access, &statement, 0, references)
}

fn check_hashing(plan: &QueryPlan) -> Result<()> {
    let Some(hashing) = plan_hashing(plan, &[]).filter(|_| plan.hashing.is_none()) else {
        return Ok(());
    };
    let tables: Vec<_> = hashing.tables.iter().map(ToString::to_string).collect();
    let message = format!("it sends values of {} that it does not select", tables.join(", "));
    Err(Problem::new(1, message, ""))
}

/// Relation and subquery `n` are source `n` of the plan.
fn restore_statement<'a>(schema: &'a Schema, plan: &QueryPlan) -> Option<Statement<'a>> {
    let (mut relations, mut column_indexes) = (Vec::new(), Vec::new());
    for source in &plan.sources {
        let table = schema.tables.iter().find(|table| table.name == source.table.name)?;
        let indexes = source.table.columns.iter().map(|column| table.find_column(&column.name));
        column_indexes.push(indexes.collect::<Option<Vec<_>>>()?);
        relations.push(Relation { table, alias: String::new(), line: 1, left_join: None });
    }
    let mut subqueries =
        vec![Block { relations: Vec::new(), conjuncts: Vec::new() }; relations.len()];
    let mut block = subqueries[0].clone();
    for (index, source) in plan.sources.iter().enumerate() {
        let mut conjuncts = [source.filter.as_slice(), &source.residual].concat();
        if let Some(link) = &source.link {
            conjuncts.extend(link.columns.iter().map(|&(parent_column, column)| Expr::Compare {
                comparison: Comparison {
                    operator: CompareOperator::Equal,
                    operand_type: source.table.columns[column].value_type.clone(),
                    collation: Collation::C,
                },
                left: Expr::Column(ColumnRef { source: link.parent, column: parent_column }).into(),
                right: Expr::Column(ColumnRef { source: index, column }).into(),
            }));
        }
        for conjunct in &mut conjuncts {
            rewrite_leaves(conjunct, &mut |leaf| {
                if let Expr::Column(ColumnRef { source, column }) = leaf {
                    *column = column_indexes[*source][*column];
                }
            });
        }
        match source.link.as_ref().map(|link| link.kind) {
            Some(LinkKind::Subquery) => {
                subqueries[index] = Block { relations: vec![index], conjuncts };
                continue;
            }
            Some(LinkKind::LeftJoin) => relations[index].left_join = Some(conjuncts),
            Some(LinkKind::InnerJoin) | None => block.conjuncts.extend(conjuncts),
        }
        block.relations.push(index);
    }
    let (generated, unordered_columns) = Default::default();
    Some(Statement {
        schema,
        relations,
        subqueries,
        block,
        excluded: None,
        generated,
        unordered_columns,
        parameter_types: plan.parameters.iter().map(|own| Some(own.value_type.clone())).collect(),
    })
}

/// The mutation's SQL with named parameters. Row-level security is left to the push, which waits.
fn restore_sql(plan: &MutationPlan) -> String {
    let mut sql = format!("-- {REPLACES_POLICIES}: all\n");
    sql.extend(
        plan.policy_role.iter().map(|own| format!("-- {ROLE}: {}\n", format_identifier(&own.name))),
    );
    for statement in &plan.statements {
        if statement.action != Action::Call {
            sql += &format_row_count(statement.row_count);
        }
        sql += &format!("\n{};\n", restore_parameter_names(plan, &statement.sql));
    }
    sql
}

/// Replaces each `$n` in `sql`, which is part of a statement of `plan`.
pub(crate) fn restore_parameter_names(plan: &MutationPlan, sql: &str) -> String {
    let restore_token = |(token, range): (TokenWithSpan, Range<usize>)| match &token.token {
        Token::Placeholder(text) => find_parameter(plan, text).unwrap_or_else(|| text.clone()),
        _ => sql[range].to_owned(),
    };
    tokenize(sql).0.into_iter().map(restore_token).collect()
}

fn find_parameter(plan: &MutationPlan, placeholder: &str) -> Option<String> {
    let number: usize = placeholder.strip_prefix('$')?.parse().ok()?;
    let name = plan.parameters.get(number.checked_sub(1)?)?.get_sql_name();
    Some(format!(":{}", muster_plan::quote_identifier(&name)))
}
