//! The privileges that the role of the nodes needs on the application's objects.

use std::collections::{BTreeMap, BTreeSet};

use muster_catalog::{list_locked_names, list_qualifiers};
use muster_plan::{Action, QualifiedName, quote_identifier};
use serde_json::{Value as Json, json};
use tokio_postgres::Client;

use super::DefinitionStates;
use crate::error::Error;
use crate::procedures::get_mutation_id;

/// The tables and views that the statements of the mutations `$1` name, and those under their `security_invoker`
/// views. Each has the SQL of the statement, and the name that it has there.
const BOUND_TABLES_SQL: &str = "
    WITH RECURSIVE used (table_id, name, sql) AS (
        SELECT c.oid, relname, statements -> (number::int - 1) ->> 'sql'
        FROM muster.mutations AS own, jsonb_path_query(to_jsonb(own), '$.bindings[*]') WITH ORDINALITY AS bindings (binding, number),
             jsonb_path_query(binding, '$.tables[*].identity') AS identity, pg_class AS c
        WHERE id = ANY ($1) AND c.oid = to_regclass(identity #>> '{}')
        UNION
        SELECT refobjid, name, sql
        FROM used JOIN pg_class AS c ON c.oid = table_id JOIN pg_rewrite AS r ON ev_class = c.oid AND relkind = 'v'
        JOIN pg_depend ON (classid, objid, refclassid) = (r.tableoid, r.oid, c.tableoid)
        WHERE EXISTS (SELECT FROM pg_options_to_table(reloptions)
                      WHERE CASE option_name WHEN 'security_invoker' THEN option_value::boolean END))
    SELECT nspname::text, relname::text, name::text, sql
    FROM used JOIN pg_class AS c ON c.oid = table_id JOIN pg_namespace AS n ON n.oid = relnamespace WHERE c.oid >= 16384";

/// The statements of the re-executed queries, with the names of their functions.
const EXECUTABLES_SQL: &str = "
    SELECT coalesce(jsonb_agg(to_jsonb(own) #> '{source,executables}'), '[]') FROM muster.catalogs AS own
    WHERE retired_deployment IS DISTINCT FROM deployment";

/// The schemas in which a query's functions resolve names, those of the functions, operators and
/// types of the mutations `$1`, and the application's schemas among `$2`. A search path skips one without USAGE.
const PATH_SCHEMAS_SQL: &str = "
    SELECT DISTINCT nspname::text FROM muster.catalogs AS own, pg_namespace
    WHERE to_jsonb(own) -> 'search_path' ? nspname AND retired_deployment IS DISTINCT FROM deployment
      AND EXISTS (SELECT FROM muster.tables AS t WHERE to_jsonb(t) -> 'has_calls' = 'true')
    UNION
    SELECT nspname::text FROM muster.mutations AS own, pg_namespace
    WHERE id = ANY ($1) AND jsonb_path_query_array(to_jsonb(own), '$.bindings[*].objects[*].schema') ? nspname
    UNION
    SELECT nspname::text FROM pg_namespace WHERE nspname::text = ANY ($2) AND oid >= 16384 AND nspname <> 'muster'
    ORDER BY 1";

/// Adds the schema of each name in `json`, a serialized plan or statement, to `schemas`.
fn collect_schemas(json: &Json, schemas: &mut BTreeSet<String>) {
    match json {
        Json::String(sql) => schemas.extend(list_qualifiers(sql)),
        Json::Array(items) => items.iter().for_each(|item| collect_schemas(item, schemas)),
        Json::Object(fields) => {
            schemas.extend(fields.get("schema").and_then(Json::as_str).map(str::to_owned));
            fields.values().for_each(|item| collect_schemas(item, schemas));
        }
        _ => {}
    }
}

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
    for row in client.query(BOUND_TABLES_SQL, &[&ids]).await? {
        let own = privileges.entry(QualifiedName::new(row.get(0), row.get(1))).or_default();
        own.insert("SELECT");
        own.extend(list_locked_names(row.get(3)).contains(&row.get(2)).then_some("UPDATE"));
    }
    let reexecutions =
        Vec::from_iter(states.iter_served_queries().flat_map(|plan| &plan.reexecution));
    let views = reexecutions.iter().flat_map(|reexecution| &reexecution.views);
    for table in states.iter_query_tables().chain(views).cloned().chain(lookups) {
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
    let executables: Json = client.query_one(EXECUTABLES_SQL, &[]).await?.get(0);
    let queries = Vec::from_iter(states.iter_served_queries());
    let parameters = Vec::from_iter(mutations.iter().map(|plan| &plan.parameters));
    let mut schemas = BTreeSet::new();
    collect_schemas(&json!((executables, queries, parameters)), &mut schemas);
    for row in client.query(PATH_SCHEMAS_SQL, &[&ids, &Vec::from_iter(schemas)]).await? {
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
