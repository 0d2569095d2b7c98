//! Checks a deployed query again, for the installed applications that still use it.

use muster_plan::{Parameter, QueryPlan, Type};
use serde::{Deserialize, Serialize};
use tokio_postgres::{Client, Error};

use super::{Dependencies, ExecutableQuery, ReexecutedQuery, compile_columns};
use crate::access::{AccessDeclarations, References};
use crate::annotations::Annotations;
use crate::catalog_source::CatalogSource;
use crate::definition::ParsedDefinition;
use crate::diagnostic::{Problem, Result};
use crate::schema::Schema;
use crate::schema_loader::load_schema;
use crate::source::split_file;

/// What a node serves in place of a deployed query whose tables or types have changed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Renewal {
    /// It has the id of the deployed plan.
    pub plan: QueryPlan,
    pub executable: ExecutableQuery,
}

/// Returns what replaces `executable`, the statement of `plan` in `source`. `access` has the declarations of
/// the new deployment. With `is_resumed`, the operator has waived the access check. `client` must not be in a transaction. It changes nothing.
pub async fn renew_executable(
    client: &Client,
    (plan, executable): (&QueryPlan, &ExecutableQuery),
    source: &CatalogSource,
    access: &AccessDeclarations,
    is_resumed: bool,
) -> Result<ExecutableQuery, Error> {
    let (served_plan, served) = match &executable.renewal {
        Some(renewal) => (&renewal.plan, &renewal.executable),
        None => (plan, executable),
    };
    let is_checked = is_checked(client, &served.dependencies).await?;
    // A column can have been widened without a change of the dependencies.
    let value_types = list_value_types(served_plan);
    let is_narrow = |item: &Type| matches!(item.get_scalar_type(), Type::Int2 | Type::Int4);
    if is_checked && !value_types.iter().any(is_narrow) {
        return Ok(executable.clone());
    }
    // The query's names mean what they did at its deployment.
    let set_path_sql = "SELECT pg_catalog.set_config('search_path', $1, false)";
    let own_path: String = client.query_one("SHOW search_path", &[]).await?.get(0);
    let path = executable.settings.iter().find(|setting| setting.0 == "search_path");
    client.execute(set_path_sql, &[path.map_or(&own_path, |setting| &setting.1)]).await?;
    let result = compile_again(client, plan, source, access, is_resumed).await;
    client.execute(set_path_sql, &[&own_path]).await?;
    let mut renewed = executable.clone();
    match result? {
        Ok(query) if is_checked && list_value_types(&query.plan) == value_types => {}
        Err(_) if is_checked => {}
        Ok(query) if query.plan == *plan => renewed = query.executable,
        Ok(ReexecutedQuery { plan, executable, .. }) => {
            renewed.renewal = Some(Renewal { plan, executable }.into());
        }
        Err(problem) => {
            let served = match &mut renewed.renewal {
                Some(renewal) => &mut renewal.executable,
                None => &mut renewed,
            };
            served.refusal = Some(problem.message);
            if served.dependencies.is_of_earlier_release() {
                served.dependencies.revoke();
            }
        }
    }
    Ok(renewed)
}

/// Those of the result's columns and of the parameters.
fn list_value_types(plan: &QueryPlan) -> Vec<Type> {
    let columns = plan.get_output_columns().into_iter().map(|(_, value_type)| value_type);
    columns.chain(plan.parameters.iter().map(|parameter| parameter.value_type.clone())).collect()
}

/// Whether this release has checked the definitions that the database has.
async fn is_checked(client: &Client, dependencies: &Dependencies) -> Result<bool, Error> {
    if dependencies.is_of_earlier_release() {
        return Ok(false);
    }
    client.batch_execute("BEGIN; SET LOCAL search_path = pg_catalog, pg_temp").await?;
    let find_change = async {
        let statement = client.prepare(Dependencies::get_facts_sql()).await?;
        dependencies.find_change(client, &statement).await
    };
    let change = find_change.await;
    client.batch_execute("ROLLBACK").await?;
    Ok(change?.is_none())
}

/// Tries the declarations of the query's own deployment, and then `access`.
async fn compile_again(
    client: &Client,
    plan: &QueryPlan,
    source: &CatalogSource,
    access: &AccessDeclarations,
    is_resumed: bool,
) -> Result<Result<ReexecutedQuery>, Error> {
    let mut schema = load_schema(client).await?;
    let own_access = AccessDeclarations::parse(&schema, &source.access_text).ok();
    let mut refusal = Problem::new(1, "its deployment has no SQL for it", "");
    for access in own_access.into_iter().chain([access.clone()]) {
        schema.access = access;
        let mut result = compile_version(&schema, plan, &source.queries_sql, is_resumed);
        while schema.probes.answer_questions(client).await? {
            result = compile_version(&schema, plan, &source.queries_sql, is_resumed);
        }
        match result {
            Some(Ok(query)) => return Ok(Ok(query)),
            Some(Err(problem)) => refusal = problem,
            None => {}
        }
    }
    Ok(Err(refusal))
}

/// Compiles the SQL of `plan` to a plan with the same role, arguments and columns.
fn compile_version(
    schema: &Schema,
    plan: &QueryPlan,
    queries_sql: &str,
    is_resumed: bool,
) -> Option<Result<ReexecutedQuery>> {
    let (preamble, sources) = split_file(queries_sql);
    let source = sources.iter().find(|source| *source.name == *plan.name)?;
    let (mut definition, deployed) =
        (ParsedDefinition::tokenize_query(source)?, plan.reexecution.as_ref()?);
    definition.annotations.add_defaults(&Annotations::parse_defaults(&preamble).ok()?);
    definition.annotations.role.clone_from(&deployed.role);
    definition.annotations.is_public |= is_resumed;
    let columns = plan.get_output_columns();
    let names = Vec::from_iter(columns.iter().map(|(name, _)| &**name));
    let result = compile_columns(schema, &definition, Some(&names), &mut References::default())?;
    Some(result.and_then(|mut query| {
        let refuse = |name: &str| {
            let message = format!("{name} has another type than in the installed application");
            Err(Problem::new(source.line, message, ""))
        };
        for ((name, old), (_, new)) in columns.iter().zip(query.plan.get_output_columns()) {
            if !is_compatible(old, &new) {
                return refuse(name);
            }
        }
        let is_known = |new: &&Parameter| {
            plan.parameters.iter().any(|old| {
                (&old.name, old.is_claim) == (&new.name, new.is_claim)
                    && is_compatible(&old.value_type, &new.value_type)
            })
        };
        if let Some(parameter) = query.plan.parameters.iter().find(|item| !is_known(item)) {
            return refuse(&parameter.get_sql_name());
        }
        query.plan.id = plan.id;
        query.plan.reexecution.iter_mut().for_each(|own| own.cause.clone_from(&deployed.cause));
        Ok(query)
    }))
}

fn is_compatible(old: &Type, new: &Type) -> bool {
    old == new || (old.is_integer() && new.is_integer())
}
