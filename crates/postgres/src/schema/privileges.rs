//! The privileges that the role of the nodes needs on the application's objects.

use std::collections::{BTreeMap, BTreeSet};

use muster_plan::{Action, QualifiedName, quote_identifier};
use tokio_postgres::Client;

use super::DefinitionStates;
use crate::error::Error;
use crate::procedures::get_mutation_id;

/// The tables and views that the statements of the mutations `$1` name.
const BOUND_TABLES_SQL: &str = "
    SELECT DISTINCT nspname::text, relname::text
    FROM muster.mutations AS own, jsonb_path_query(to_jsonb(own), '$.bindings[*].tables[*].identity') AS identity,
         pg_class AS c JOIN pg_namespace AS n ON n.oid = relnamespace
    WHERE id = ANY ($1) AND c.oid = to_regclass(identity #>> '{}') AND c.oid >= 16384";

/// The schemas in which a query's functions resolve names, and those of the functions, operators and
/// types of some mutations. A search path skips one without USAGE.
const PATH_SCHEMAS_SQL: &str = "
    SELECT DISTINCT nspname::text FROM muster.catalogs AS own, pg_namespace
    WHERE to_jsonb(own) -> 'search_path' ? nspname AND retired_deployment IS DISTINCT FROM deployment
      AND EXISTS (SELECT FROM muster.tables AS t WHERE to_jsonb(t) -> 'has_calls' = 'true')
    UNION
    SELECT nspname::text FROM muster.mutations AS own, pg_namespace
    WHERE id = ANY ($1) AND jsonb_path_query_array(to_jsonb(own), '$.bindings[*].objects[*].schema') ? nspname
    ORDER BY 1";

/// The statements for the definitions that are served, without the objects that no longer exist.
/// `role` is quoted.
pub(super) async fn list_application_grants(
    client: &Client,
    role: &str,
) -> Result<Vec<String>, Error> {
    let states = DefinitionStates::load(client).await?;
    let mutations = Vec::from_iter(states.iter_served_mutations());
    let mut privileges = BTreeMap::<QualifiedName, BTreeSet<_>>::new();
    let statements = || mutations.iter().flat_map(|plan| &plan.statements);
    let lookups =
        statements().flat_map(|statement| &statement.rows).map(|item| item.table.name.clone());
    let ids = Vec::from_iter(
        mutations
            .iter()
            .filter(|mutation| mutation.policy_role.is_none())
            .map(|mutation| get_mutation_id(mutation)),
    );
    let rows = client.query(BOUND_TABLES_SQL, &[&ids]).await?;
    let bound = rows.iter().map(|row| QualifiedName {
        schema: row.get::<_, &str>(0).into(),
        name: row.get::<_, &str>(1).into(),
    });
    let reexecutions =
        Vec::from_iter(states.iter_served_queries().flat_map(|plan| &plan.reexecution));
    let views = reexecutions.iter().flat_map(|reexecution| &reexecution.views);
    for table in states.iter_query_tables().chain(views).cloned().chain(lookups).chain(bound) {
        privileges.entry(table).or_default().insert("SELECT");
    }
    for statement in statements() {
        let Some(table) = statement.get_table() else { continue };
        privileges.entry(table.name.clone()).or_default().extend(match statement.action {
            Action::Call => &[][..],
            Action::Insert if statement.changes_existing_rows() => &["INSERT", "UPDATE"],
            Action::Insert => &["INSERT"][..],
            Action::Update => &["UPDATE"],
            Action::Delete => &["DELETE"],
        });
    }
    let mut grants = Vec::new();
    let roles = mutations.iter().flat_map(|mutation| &mutation.policy_role).map(|item| &item.name);
    for name in BTreeSet::from_iter(
        roles.chain(reexecutions.iter().flat_map(|reexecution| &reexecution.role)),
    ) {
        if client
            .query_opt("SELECT FROM pg_roles WHERE rolname::text = $1", &[name])
            .await?
            .is_some()
        {
            grants.push(format!("GRANT {} TO {role}", quote_identifier(name)));
        }
    }
    for row in client.query(PATH_SCHEMAS_SQL, &[&ids]).await? {
        grants.push(format!("GRANT USAGE ON SCHEMA {} TO {role}", quote_identifier(row.get(0))));
    }
    for (table, privileges) in privileges {
        let sql = "SELECT FROM pg_class JOIN pg_namespace AS n ON n.oid = relnamespace
            WHERE (nspname::text, relname::text) = ($1, $2)";
        if client.query_opt(sql, &[&&*table.schema, &&*table.name]).await?.is_none() {
            continue;
        }
        let schema_grant =
            format!("GRANT USAGE ON SCHEMA {} TO {role}", quote_identifier(&table.schema));
        if !grants.contains(&schema_grant) {
            grants.push(schema_grant);
        }
        grants.push(format!(
            "GRANT {} ON {} TO {role}",
            Vec::from_iter(privileges).join(", "),
            table.to_sql()
        ));
    }
    Ok(grants)
}
