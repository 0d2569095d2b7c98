//! What a plan requires of a table that DDL can change after the plan was compiled.

use muster_catalog::{find_changed_call, find_role_problem};
use muster_plan::{Expr, LinkKind, QueryPlan, Source, Type};
use tokio_postgres::Client;

use super::facts::TableFacts;
use crate::adaptation::Adaptations;
use crate::error::Error;
use crate::sql::join;

/// Fails with the reason if the table of `plan.sources[index]` cannot be read as it was compiled.
pub(crate) fn check_source(
    plan: &QueryPlan,
    index: usize,
    facts: &TableFacts,
    has_declaration: bool,
) -> Result<(), String> {
    let source = &plan.sources[index];
    let table = &source.table;
    facts.problem.clone().map_or(Ok(()), Err)?;
    if facts.has_row_security && !has_declaration {
        return Err(
            "it has row-level security, and the query does not declare that it replaces the \
                    policies; muster check names the change"
                .into(),
        );
    }
    let fail = |change: String| Err(format!("{change}, which the query was not compiled for"));
    let get_name = |column: &usize| &table.columns[*column].name;
    for columns in std::iter::once(&table.key).chain(&list_join_columns(source)) {
        let is_listed = |name| columns.iter().map(get_name).any(|listed| listed == name);
        if !facts.unique_keys.iter().any(|key| key.iter().all(is_listed)) {
            let names = join(columns, |column| get_name(column).to_string());
            return fail(format!("{names} is no longer unique"));
        }
    }
    for (index, name) in table.columns.iter().map(|column| &column.name).enumerate() {
        let Some(column) = facts.columns.get(name) else {
            return fail(format!("column {name} does not exist"));
        };
        // A parameter is padded to the length that the plan has.
        if let planned @ Type::Char(_) = &table.columns[index].value_type
            && *planned != column.type_description.to_type()
        {
            return fail(format!("column {name} has another length or type"));
        }
        if column.is_nullable
            && (table.key.contains(&index) || source.non_null_columns.contains(&index))
        {
            return fail(format!("column {name} can now be NULL"));
        }
    }
    match find_retyped_argument(plan, index, facts) {
        Some(name) => fail(format!("column {name} is passed to a function, and has another type")),
        None => Ok(()),
    }
}

/// A number column of source `index` that a delegated call reads as a type that it no longer has.
fn find_retyped_argument<'a>(
    plan: &'a QueryPlan,
    index: usize,
    facts: &TableFacts,
) -> Option<&'a str> {
    let mut found = None;
    let mut check_call = |expr: &Expr| {
        let Expr::Sql(call) = expr else { return };
        for (argument, expected) in call.arguments.iter().zip(&call.argument_types) {
            if let Expr::Column(column) = argument
                && column.source == index
                && expected.is_number()
                && let name = &plan.sources[index].table.columns[column.column].name
                && let actual = facts.columns[name].type_description.to_type().strip_modifier()
                && actual != *expected
                && !(call.accepts_any_integer() && expected.is_integer() && actual.is_integer())
            {
                found = Some(&**name);
            }
        }
    };
    plan.iter_expressions().for_each(|root| root.visit(&mut check_call));
    found
}

/// The columns that identify a joined row: those of the link, and those that equal a constant.
fn list_join_columns(source: &Source) -> Option<Vec<usize>> {
    let link = source.link.as_ref().filter(|link| link.kind != LinkKind::Subquery)?;
    let equalities = source.filter.iter().flat_map(Expr::iter_equal_sides);
    let constant_columns = equalities.filter_map(|sides| match sides {
        (Expr::Column(column), other) if !other.has_column() => Some(column.column),
        _ => None,
    });
    Some(link.columns.iter().map(|pair| pair.1).chain(constant_columns).collect())
}

/// Fails if the policies that are compiled into `plan` for its source `index` are not what PostgreSQL
/// applies to their role now. A later change reloads the table's views, and so leads here again.
pub(crate) async fn check_policies(
    client: &Client,
    plan: &QueryPlan,
    index: usize,
    adaptations: &Adaptations,
) -> Result<(), Error> {
    let table = &plan.sources[index].table;
    let Some(Some(compiled)) = adaptations.find_declaration(plan, index) else { return Ok(()) };
    match find_role_problem(client, table, compiled).await? {
        None => Ok(()),
        Some(cause) => Err(Error::UnsupportedTable {
            table: table.name.to_string(),
            problem: format!("{cause}; run muster deploy"),
        }),
    }
}

/// Fails if a delegated call of `plan` has another type or volatility now. A change of a function reloads
/// the views of the plan's first table, and so leads here. `client` has the application's search path.
pub(crate) async fn check_calls(client: &Client, plan: &QueryPlan) -> Result<(), Error> {
    match find_changed_call(client, plan).await? {
        None => Ok(()),
        Some(cause) => Err(Error::UnsupportedTable {
            table: plan.sources[0].table.name.to_string(),
            problem: format!("{cause}; run muster deploy"),
        }),
    }
}
