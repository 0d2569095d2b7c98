//! Lists the code that a mutation has not declared, before it is deployed.

use muster_plan::{Catalog, Name};
use serde_json::{Value as Json, json};
use tokio_postgres::Client;

use super::description::describe_statement;
use crate::error::Error;

/// PostgreSQL resolves a statement as the body of a function, as in `muster.resolve_statement`.
const OBSERVERS_SQL: &str = "
CREATE FUNCTION pg_temp.find_observers(statement jsonb) RETURNS jsonb[] LANGUAGE plpgsql AS $$
DECLARE
    binding jsonb := '{}';
BEGIN
    IF NOT starts_with(statement #>> '{names,probe}', 'call ') THEN
        EXECUTE format('CREATE FUNCTION pg_temp.probe() RETURNS void LANGUAGE sql BEGIN ATOMIC %s; END', format(
            statement #>> '{names,probe}', VARIADIC array_prepend(NULL, ARRAY(
                SELECT jsonb_array_elements_text(jsonb_path_query_array(statement, '$.names.parameter_uses[*].type'))))));
        SELECT jsonb_build_object('observers', ARRAY(SELECT pg_temp.list_expression_observers(prosqlbody)), 'tables', ARRAY(
            SELECT jsonb_build_object('identity', refobjid::regclass) FROM pg_depend
            WHERE (classid, objid, refclassid) = (probe.tableoid, probe.oid, 'pg_class'::regclass)))
        INTO binding FROM pg_proc AS probe WHERE proname = 'probe' AND pronamespace = pg_my_temp_schema();
        DROP FUNCTION pg_temp.probe;
    END IF;
    RETURN pg_temp.list_observers(statement, binding);
END $$";

/// A mutation whose writes each need a transaction, or that may compare a version in its functions.
#[derive(Debug, Default)]
pub struct SolitaryMutation {
    pub name: Name,
    /// The functions that could observe a shared transaction, and that it does not declare.
    pub function_names: Vec<String>,
    /// The reasons that no declaration removes.
    pub obstacles: Vec<String>,
    /// The functions that could compare or change a version, and that it does not declare.
    pub version_function_names: Vec<String>,
}

/// It needs the privilege to create temporary functions, in a transaction that it rolls back.
pub async fn list_solitary_mutations(
    client: &mut Client,
    catalog: &Catalog,
) -> Result<Vec<SolitaryMutation>, Error> {
    let transaction = client.transaction().await?;
    let settings_sql = "SET LOCAL standard_conforming_strings = on; SET LOCAL lock_timeout = '1s';
        SET LOCAL muster.is_handling_ddl = on; SET LOCAL check_function_bodies = off";
    transaction.batch_execute(settings_sql).await?;
    transaction.batch_execute(&include_str!("sharing.sql").replace("muster.", "pg_temp.")).await?;
    transaction.batch_execute(OBSERVERS_SQL).await?;
    let mut mutations = Vec::new();
    for plan in &catalog.mutations {
        let statements = (0..plan.statements.len()).map(|index| describe_statement(plan, index));
        let sql = "SELECT DISTINCT observer ->> 'name', observer ->> 'obstacle', code ->> 'name'
            FROM jsonb_array_elements($1) AS statement, pg_temp.find_observers(statement) AS observers,
                LATERAL (SELECT pg_temp.list_undeclared_observers(observers, $2), NULL
                         UNION ALL SELECT NULL, pg_temp.list_undeclared_code(observers, $3)) AS lists (observer, code)
            ORDER BY 1, 2, 3";
        let statements = Json::from_iter(statements);
        let [shared_names, versionless_names] =
            [&plan.shared_functions, &plan.versionless_functions].map(|names| json!(names));
        let rows =
            transaction.query(sql, &[&statements, &shared_names, &versionless_names]).await?;
        let [function_names, obstacles, version_function_names] = [0, 1, 2].map(|column| {
            rows.iter().filter_map(|row| row.get::<_, Option<String>>(column)).collect()
        });
        if !rows.is_empty() {
            let name = plan.name.clone();
            mutations.push(SolitaryMutation {
                name,
                function_names,
                obstacles,
                version_function_names,
            });
        }
    }
    transaction.rollback().await?;
    Ok(mutations)
}
