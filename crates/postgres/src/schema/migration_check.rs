//! Finds the deployed definitions that a migration of the application would break, by running it in a
//! transaction that is never committed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_catalog::remove_transaction_commands;
use muster_plan::{DefinitionId, Name, QueryPlan, quote_literal};
use tokio_postgres::Client;

use super::{
    DefinitionStates, MIGRATIONS, RECORD_SQL, check_calls, check_generated_columns, check_policies,
    read_version,
};
use crate::adaptation::{Adaptations, Deployments};
use crate::error::Error;
use crate::fetch::{check_statement, check_table};
use crate::pool::APPLICATION_PATH_SQL;
use crate::procedures::get_mutation_id;

/// The migration's locks block the application, so all that follows its start has this limit.
const LOCK_DURATION_MAX: Duration = Duration::from_secs(10);
/// They also end the transaction of a command that is paused or gone.
const SETTINGS_SQL: &str = "SET LOCAL lock_timeout = '800ms'; SET LOCAL statement_timeout = '10s'; SET LOCAL jit = off;
    SET LOCAL idle_in_transaction_session_timeout = '10s'; SET LOCAL client_connection_check_interval = '100ms'";
/// A rollback does not undo `setval`, unless the transaction has given the sequence new storage. This is the statement that does so
/// for each sequence, which blocks its users. It is NULL unless the migration `$1` or a trigger can reach that function's name.
const SEQUENCES_SQL: &str = "
    WITH RECURSIVE routines AS MATERIALIZED (
        SELECT lower(proname) AS name, lower(coalesce(pg_get_function_sqlbody(oid), prosrc)) AS body,
               prorettype IN ('trigger'::regtype, 'event_trigger'::regtype)
               OR EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = (own.tableoid, own.oid) AND classid <> own.tableoid) AS is_implicit
        FROM pg_proc AS own WHERE oid >= 16384 AND pronamespace <> pg_my_temp_schema() AND pronamespace IS DISTINCT FROM to_regnamespace('muster')),
    callers (name, is_implicit) AS (
        SELECT 'setval' COLLATE \"C\", false
        UNION SELECT routines.name, routines.is_implicit FROM callers JOIN routines ON strpos(body, callers.name) > 0)
    SELECT string_agg(format('ALTER SEQUENCE %s INCREMENT %s', seqrelid::regclass, seqincrement), ';' ORDER BY seqrelid)
    FROM pg_sequence JOIN pg_class ON oid = seqrelid
    WHERE relpersistence <> 't' AND relnamespace IS DISTINCT FROM to_regnamespace('muster') AND has_sequence_privilege(seqrelid, 'UPDATE')
      AND EXISTS (SELECT FROM callers WHERE is_implicit OR strpos(lower($1), name) > 0)";
/// Stands in for the migration's own calls of `setval`, and locks only their sequences. One of another owner cannot get new storage,
/// and keeps its value.
const STAND_IN_SQL: &str = "
    CREATE FUNCTION pg_temp.set_sequence(id regclass, value bigint, is_called boolean DEFAULT true) RETURNS bigint STRICT LANGUAGE plpgsql AS $$
    BEGIN
        IF pg_has_role((SELECT relowner FROM pg_class WHERE oid = id), 'USAGE') THEN
            EXECUTE format('ALTER SEQUENCE %s INCREMENT %s', id, coalesce((SELECT seqincrement FROM pg_sequence WHERE seqrelid = id), 1));
        ELSIF has_sequence_privilege(id, 'UPDATE') THEN
            RETURN value;
        END IF;
        RETURN pg_catalog.setval(id, value, is_called);
    END $$;
    GRANT EXECUTE ON FUNCTION pg_temp.set_sequence TO PUBLIC";
/// `$1` with the stand-in. It has no row unless that is needed and possible. SEQUENCES_SQL covers any call that remains.
const REPLACEMENT_SQL: &str = r#"
    SELECT sql FROM regexp_replace($1::text, '(?<![[:alnum:]_$."])(pg_catalog\.)?setval\s*\(', 'pg_temp.set_sequence(', 'gi') AS sql
    WHERE sql <> $1 AND has_database_privilege(current_database(), 'TEMPORARY')
      AND NOT EXISTS (SELECT FROM pg_proc WHERE proname = 'setval' AND oid >= 16384)"#;
/// Why the writes of mutation `$1` would wait. An invalid statement raises its error instead.
const MUTATION_SQL: &str = "
    SELECT coalesce(muster.read_state($1) #>> '{change,message}', (
        SELECT format('its insert gives no value to column %I of %s, which needs one', attname, attrelid::regclass)
        FROM muster.mutations, jsonb_array_elements(statements) AS own
        JOIN pg_attribute ON attrelid = to_regclass(own ->> 'table') AND attnum > 0 JOIN pg_type ON pg_type.oid = atttypid
        WHERE id = $1 AND own ->> 'action' = 'Insert' AND NOT own -> 'assigned' ? attname
          AND attnotnull AND NOT atthasdef AND attidentity = '' AND typdefaultbin IS NULL
          AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = attrelid AND tgtype & 7 = 7) LIMIT 1))";

/// A query that would fail, or a mutation whose writes would wait.
#[derive(Clone, Debug)]
pub struct BrokenDefinition {
    pub name: Name,
    pub problem: String,
    /// The catalogs that have it and are not retired, oldest first.
    pub catalog_ids: Vec<DefinitionId>,
}

/// Runs the statements `migration_sql`, and returns the served definitions that work only before them.
/// It rolls them back, or closes the connection. `client` must not be in a transaction.
pub async fn try_migration(
    client: Client,
    migration_sql: &str,
) -> Result<Vec<BrokenDefinition>, Error> {
    let client = &client;
    let version = read_version(client).await?;
    if version != 0 && version != MIGRATIONS.len() {
        return Err(Error::Setting {
            problem: "an earlier version of Muster has deployed this database".into(),
            fix: "run muster deploy before you check a migration".into(),
        });
    }
    let states = DefinitionStates::load(client).await?;
    client.batch_execute(&format!("BEGIN; {SETTINGS_SQL}")).await?;
    let earlier = find_broken_definitions(client, &states).await?;
    client.batch_execute(&format!("ROLLBACK; BEGIN; {SETTINGS_SQL}")).await?;
    let mut migration_sql = remove_transaction_commands(migration_sql);
    if let Some(row) = client.query_opt(REPLACEMENT_SQL, &[&migration_sql]).await? {
        migration_sql = row.get(0);
        client.batch_execute(STAND_IN_SQL).await?;
    }
    let sequences_sql: Option<String> =
        client.query_one(SEQUENCES_SQL, &[&migration_sql]).await?.get(0);
    let compare = async {
        client.batch_execute(&sequences_sql.unwrap_or_default()).await?;
        // PostgreSQL refuses a savepoint outside a transaction, and in a block each command that would end one.
        let statements = quote_literal(&migration_sql);
        let block = quote_literal(&format!("BEGIN EXECUTE {statements}; END"));
        client
            .batch_execute(&format!("SAVEPOINT muster_migration; DO {block}; RESET SESSION AUTHORIZATION; RESET ROLE; RESET search_path; {SETTINGS_SQL}"))
            .await?;
        let mut broken = find_broken_definitions(client, &states).await?;
        broken.retain(|id, new| earlier.get(id).is_none_or(|old| old.problem != new.problem));
        Ok(broken.into_values().collect())
    };
    let result =
        tokio::time::timeout(LOCK_DURATION_MAX, compare).await.map_err(|_| Error::Setting {
            problem: format!(
                "the migration and its check have held their locks for {LOCK_DURATION_MAX:?}"
            ),
            fix: "check it on a copy of the database".into(),
        })?;
    client.batch_execute("ROLLBACK").await?;
    result
}

async fn find_broken_definitions(
    client: &Client,
    states: &DefinitionStates,
) -> Result<BTreeMap<DefinitionId, BrokenDefinition>, Error> {
    let mut broken = BTreeMap::new();
    if states.get_catalogs().is_empty() {
        return Ok(broken);
    }
    client.batch_execute(RECORD_SQL).await?;
    let deployments = Deployments::default();
    deployments.refresh(client).await?;
    let adaptations = deployments.adaptations.borrow().clone();
    for catalog in states.get_catalogs() {
        let adapted = adaptations.get_catalog(catalog.id).map_or(catalog, |catalog| catalog);
        let mut problems = Vec::new();
        for (deployed, plan) in catalog.queries.iter().zip(&adapted.queries) {
            if plan.parent.is_none() {
                let problem = find_problem(client, check_query(client, plan, &adaptations)).await?;
                problems.push((deployed.id, deployed.get_definition_name(), problem));
            }
        }
        for plan in &catalog.mutations {
            let check = async {
                let id = get_mutation_id(plan);
                let problem: Option<String> = client.query_one(MUTATION_SQL, &[&id]).await?.get(0);
                if problem.is_none() {
                    let sql = include_str!("migration_check.sql");
                    client
                        .batch_execute(&format!(
                            "SET LOCAL muster.checked_mutation = '{id}'; {sql}"
                        ))
                        .await?;
                }
                Ok(problem)
            };
            problems.push((plan.id, &plan.name, find_problem(client, check).await?));
        }
        for (id, name, problem) in problems {
            let Some(problem) = problem.filter(|_| !states.is_retired(id)) else { continue };
            let definition =
                BrokenDefinition { name: name.into(), problem, catalog_ids: Vec::new() };
            broken.entry(id).or_insert(definition).catalog_ids.push(catalog.id);
        }
    }
    Ok(broken)
}

/// Runs `check` in a savepoint. An error that is not transient is a problem too.
async fn find_problem(
    client: &Client,
    check: impl Future<Output = Result<Option<String>, Error>>,
) -> Result<Option<String>, Error> {
    client.batch_execute("SAVEPOINT muster_check").await?;
    let result = check.await;
    client.batch_execute("ROLLBACK TO muster_check; RELEASE muster_check").await?;
    result.or_else(
        |error| if error.is_transient() { Err(error) } else { Ok(Some(error.to_string())) },
    )
}

/// The checks of a node's fetch.
async fn check_query(
    client: &Client,
    plan: &Arc<QueryPlan>,
    adaptations: &Adaptations,
) -> Result<Option<String>, Error> {
    if plan.reexecution.is_some() {
        return crate::reexecution::check_reexecution(client, plan, adaptations)
            .await
            .map(|()| None);
    }
    client.batch_execute(APPLICATION_PATH_SQL).await?;
    for (index, source) in plan.sources.iter().enumerate() {
        let name = &source.table.name;
        let sql = "SELECT muster.get_table_facts($1, $2, '')";
        let facts = client.query_one(sql, &[&&*name.schema, &&*name.name]).await?;
        check_table(adaptations, plan, index, facts.get(0))?;
        check_statement(client, plan, index).await?;
        check_generated_columns(client, plan, index).await?;
        check_policies(client, plan, index, adaptations).await?;
    }
    check_calls(client, plan).await.map(|()| None)
}
