//! Checks the definitions of a stored catalog whose annotations are not known.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use muster_plan::{
    BlockInput, Catalog, Collation, ColumnRef, CompareOperator, Comparison, DefinitionId, Expr,
    LinkKind, MutationPlan, Name, QueryPlan, RowCount,
};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::access::{
    Access, AccessDeclarations, AccessRules, References, Restriction, Statement, check_query_access,
};
use crate::annotations::{
    Annotations, REPLACES_POLICIES, ROLE, format_identifier, format_row_count,
};
use crate::binder::{Block, Relation};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::rewrite_leaves;
use crate::mutation::{
    compile_mutation, find_captured_name, list_unrecognized_guards, parse_mutation,
};
use crate::query::plan_hashing;
use crate::schema::{CLOCK_TABLE, Schema};
use crate::source::{DefinitionSource, tokenize};
use crate::stored_inputs::find_undeclared_inputs;

/// The annotations that exempt each definition from parts of the access check.
type Exemptions = BTreeMap<DefinitionId, BTreeSet<String>>;

/// Returns each definition that would need an annotation or a rewrite to be deployed now, with all
/// reasons. A definition without a claim can only have been deployed as public, and counts as such.
///
/// Those of `checked_ids` have passed a check with their annotations. They had at least the ones
/// that the lenient rules require, so they are unsafe only if today's rules require more.
pub fn find_unsafe_definitions(
    schema: &Schema,
    catalog: &Catalog,
    checked_ids: &BTreeSet<DefinitionId>,
) -> Vec<(DefinitionId, String)> {
    let schema = extend_schema(schema, catalog);
    let mut exemptions = recover_exemptions(schema.clone(), catalog, checked_ids);
    let problems =
        exempt_definitions(&schema, catalog, checked_ids, &mut exemptions, AccessRules::default());
    let problems = problems.into_iter();
    let problems =
        problems.filter(|(id, item)| item.exemption.is_some() || !checked_ids.contains(id));
    let problems = problems.map(|(id, problem)| (id, problem.message));
    let captures = catalog.mutations.iter().filter_map(|plan| {
        let source =
            DefinitionSource { name: plan.name.to_string(), line: 1, sql: restore_sql(plan) };
        let name = find_captured_name(&schema, &parse_mutation(&schema, &source).ok()?)?;
        Some((
            plan.id,
            format!(
                "{name} in its subquery is a column of an outer table, as after a column is renamed"
            ),
        ))
    });
    join_reasons(problems.chain(captures).chain(find_undeclared_inputs(catalog)))
}

/// Returns each of `checked_ids` that today's check refuses, with all reasons. They have passed the rules of
/// release 0.3.0 with the declarations `earlier_access`, so they had the annotations that those require.
pub fn find_newly_refused_definitions(
    schema: &Schema,
    earlier_access: &AccessDeclarations,
    catalog: &Catalog,
    checked_ids: &BTreeSet<DefinitionId>,
) -> Vec<(DefinitionId, String)> {
    let schema = extend_schema(schema, catalog);
    let earlier_schema = Schema { access: earlier_access.clone(), ..schema.clone() };
    let (mut exemptions, rules) = (Exemptions::new(), AccessRules::default());
    let earlier_rules = AccessRules { is_of_release_0_3: true, ..rules };
    exempt_definitions(&earlier_schema, catalog, checked_ids, &mut exemptions, earlier_rules);
    let problems = exempt_definitions(&schema, catalog, checked_ids, &mut exemptions, rules);
    let problems =
        problems.into_iter().filter(|(id, it)| it.exemption.is_some() && checked_ids.contains(id));
    join_reasons(problems.map(|(id, problem)| (id, problem.message)))
}

/// Adds the clock, and the schemas that the plans name: the search path of a deployment is not stored.
fn extend_schema(schema: &Schema, catalog: &Catalog) -> Schema {
    let statements = catalog.mutations.iter().flat_map(|plan| &plan.statements);
    let rows = statements.flat_map(|statement| &statement.rows);
    let mut schema = schema.clone();
    schema.search_path.extend(rows.map(|row| row.table.name.schema.clone()));
    schema.tables.push(CLOCK_TABLE.clone());
    schema
}

fn join_reasons(
    problems: impl Iterator<Item = (DefinitionId, String)>,
) -> Vec<(DefinitionId, String)> {
    let mut reasons = BTreeMap::<_, BTreeSet<_>>::new();
    for (id, message) in problems {
        reasons.entry(id).or_default().insert(message);
    }
    reasons.into_iter().map(|(id, item)| (id, Vec::from_iter(item).join("; "))).collect()
}

/// Makes each statement of `plan`, which an earlier release compiled, need a row if its guard was not
/// recognized then. The id stays, so this reaches pending writes.
pub fn require_guarded_rows(schema: &Schema, plan: &mut MutationPlan) {
    let mut schema = schema.clone();
    let rows = plan.statements.iter().flat_map(|statement| &statement.rows);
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
    exempt_definitions(&schema, catalog, checked_ids, &mut exemptions, rules);
    exemptions
}

/// Adds the `exemptions` that `rules` require of `checked_ids`, and returns each problem on the way.
fn exempt_definitions(
    schema: &Schema,
    catalog: &Catalog,
    checked_ids: &BTreeSet<DefinitionId>,
    exemptions: &mut Exemptions,
    rules: AccessRules,
) -> Vec<(DefinitionId, Problem)> {
    let (mut problems, mut is_complete) = (Vec::new(), false);
    while !is_complete {
        is_complete = true;
        for (id, problem) in check_catalog(schema, catalog, exemptions, rules) {
            if let Some(line) = problem.exemption.clone().filter(|_| checked_ids.contains(&id)) {
                is_complete &= !exemptions.entry(id).or_default().insert(line + "\n");
            }
            problems.push((id, problem));
        }
    }
    problems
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
    let (mut results, mut restrictions) = (Vec::new(), BTreeMap::<Name, Restriction>::new());
    // The parts of a block precede those of its subqueries.
    for plan in
        catalog.queries.iter().filter(|plan| plan.parent.is_none() && plan.reexecution.is_none())
    {
        let owners =
            catalog.composed_queries.iter().filter(|query| query.find_parent_name().is_none());
        let outer_restrictions = owners.filter_map(|query| {
            let find_query = |part: usize| &query.parts[part].queries;
            let is_own = |part| find_query(part).iter().any(|(name, _)| *name == plan.name);
            let get_restriction =
                |part| restrictions.get(&find_query(part)[0].0).copied().unwrap_or_default();
            find_outer_restriction(&query.block, Restriction::None, &is_own, &get_restriction)
        });
        let outer_restriction = outer_restrictions.max().unwrap_or_default();
        let rules = AccessRules { outer_restriction, ..rules };
        let result = Annotations::parse(&create_source(plan.id, "", ""))
            .and_then(|item| check_query(schema, catalog, plan, item, rules, &mut references));
        restrictions.extend(result.iter().map(|&item| (plan.name.clone(), item)));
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
        results.push((id, mutation.and_then(|mutation| mutation.check_references(&references))));
    }
    results.into_iter().filter_map(|(id, result)| Some((id, result.err()?))).collect()
}

/// The strongest restriction of the blocks around the part for which `is_own` holds, if `block`
/// contains that part. `outer` is that of the blocks around `block`.
fn find_outer_restriction(
    block: &muster_plan::Block,
    outer: Restriction,
    is_own: &dyn Fn(usize) -> bool,
    get_restriction: &dyn Fn(usize) -> Restriction,
) -> Option<Restriction> {
    let parts = list_parts(&block.input);
    if parts.iter().copied().any(is_own) {
        return Some(outer);
    }
    let restriction = parts.into_iter().map(get_restriction).fold(outer, Ord::max);
    let branches = match &block.input {
        BlockInput::Union(branches) => branches.as_slice(),
        _ => &[],
    };
    let subqueries = block.subqueries.iter().map(|subquery| (&subquery.block, restriction));
    (branches.iter().map(|branch| (branch, outer)).chain(subqueries))
        .find_map(|(item, outer)| find_outer_restriction(item, outer, is_own, get_restriction))
}

pub(crate) fn list_parts(input: &BlockInput) -> Vec<usize> {
    match input {
        BlockInput::Part(part) => vec![*part],
        BlockInput::EmptyRow => Vec::new(),
        BlockInput::Union(blocks) => {
            blocks.iter().flat_map(|block| list_parts(&block.input)).collect()
        }
        BlockInput::LeftJoin { matched, parents, .. } => {
            [list_parts(matched), list_parts(parents)].concat()
        }
    }
}

fn check_query<'a>(
    schema: &'a Schema,
    catalog: &Catalog,
    plan: &QueryPlan,
    mut annotations: Annotations,
    rules: AccessRules,
    references: &mut References<'a>,
) -> Result<Restriction> {
    let claims = plan.parameters.iter().enumerate().filter(|(_, item)| item.is_claim);
    let claims = Vec::from_iter(claims.map(|(index, item)| (index, item.name.to_string())));
    annotations.is_public = claims.is_empty();
    let statement = restore_statement(schema, plan)
        .ok_or_else(|| Problem::new(1, "a table or column that it reads does not exist", ""))?;
    let tables = statement.relations.iter().map(|relation| relation.table).filter(|table| {
        table.has_row_security
            && catalog
                .iter_secured_tables(&plan.name, &table.name)
                .any(|table| table.compiled.is_some())
    });
    let policy_tables = &Vec::from_iter(tables.map(|table| table.name.clone()));
    // A plan does not show which of its conditions come from a policy.
    let may_be_of_policy = !policy_tables.is_empty() && !rules.is_earlier();
    let policy_claims =
        &Vec::from_iter(claims.iter().filter(|_| may_be_of_policy).map(|claim| claim.0));
    let access = Access {
        annotations: &annotations,
        claims,
        policy_tables,
        policy_claims,
        is_under_role: false,
        rules,
    };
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
        opaque_parameters: BTreeSet::new(),
        exempt_relations: BTreeSet::new(),
        owner_relations: BTreeSet::new(),
        parameter_types: plan
            .parameters
            .iter()
            .map(|parameter| Some(parameter.value_type.clone()))
            .collect(),
    })
}

/// The mutation's SQL with named parameters. Row-level security is left to the push, which waits.
fn restore_sql(plan: &MutationPlan) -> String {
    let mut sql = format!("-- {REPLACES_POLICIES}: all\n");
    sql.extend(
        plan.policy_role
            .iter()
            .map(|item| format!("-- {ROLE}: {}\n", format_identifier(&item.name))),
    );
    for statement in &plan.statements {
        if !statement.sql.starts_with("call ") {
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
