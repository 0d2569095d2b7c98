//! Finds the mutations of earlier releases in which a newer column may have *captured* an outer name.
//!
//! Those releases recorded no bindings. A column provably had its name at the deployment if a catalog
//! with the mutation lists it, or if its row in `pg_attribute` is older than the mutation's function.
//! The upgrade creates that function again, so it stores the outcome in `muster.mutations.capture`.

use std::collections::{BTreeMap, BTreeSet};

use muster_catalog::{Schema, list_shadowing_columns};
use muster_plan::{Catalog, DefinitionId, Name, QualifiedName, quote_literal};
use tokio_postgres::Client;

use super::Decision;
use crate::error::Error;

/// A dump creates the functions before the tables, so after one, no column counts as older.
/// The row type changes when its table is renamed.
const IS_OLDER_SQL: &str = "
    SELECT FROM pg_proc AS p, pg_attribute AS a JOIN pg_class AS c ON c.oid = attrelid
    JOIN pg_namespace AS n ON n.oid = relnamespace JOIN pg_type AS t ON t.oid = reltype
    WHERE pronamespace = 'muster'::regnamespace AND proname = $1 AND (nspname, relname, attname) = ($2, $3, $4)
      AND age(p.xmin) >= 0 AND least(age(a.xmin), age(t.xmin)) > age(p.xmin)";

/// Why each such mutation is suspended. The `muster` schema may have any version.
pub(crate) async fn load_captures(
    client: &Client,
    schema: &Schema,
) -> Result<BTreeMap<DefinitionId, String>, Error> {
    let sql = "SELECT id, to_jsonb(own) ->> 'capture' FROM muster.mutations AS own WHERE to_jsonb(own) ? 'capture'";
    let rows = client.query(sql, &[]).await?;
    if rows.is_empty() {
        return find_captures(client, schema).await;
    }
    let captures = rows.iter().filter_map(|row| {
        Some((DefinitionId(row.get::<_, i64>(0).to_be_bytes()), row.get::<_, Option<String>>(1)?))
    });
    Ok(captures.collect())
}

async fn find_captures(
    client: &Client,
    schema: &Schema,
) -> Result<BTreeMap<DefinitionId, String>, Error> {
    let catalogs = super::load_stored_catalogs(client).await?;
    let plans = catalogs.iter().flat_map(|catalog| &catalog.mutations).map(|plan| (plan.id, plan));
    let mut captures = BTreeMap::new();
    for (id, plan) in BTreeMap::from_iter(plans) {
        let own_catalogs = catalogs
            .iter()
            .filter(|catalog| catalog.mutations.iter().any(|mutation| mutation.id == id));
        let listed = BTreeSet::from_iter(own_catalogs.flat_map(iter_columns));
        let function_name = format!("mutation_{:016x}", u64::from_be_bytes(id.0));
        let mut names = Vec::new();
        for (table, column) in list_shadowing_columns(schema, plan) {
            if listed.contains(&(&table, &column)) {
                continue;
            }
            let (schema_name, table_name, column) = (&*table.schema, &*table.name, &*column);
            let rows = client
                .query(IS_OLDER_SQL, &[&function_name, &schema_name, &table_name, &column])
                .await?;
            names.extend(rows.is_empty().then(|| format!("{table_name}.{column}")));
        }
        if !names.is_empty() {
            let reason = format!(
                "{} may be newer than its deployment, and hides another table's column of that name (qualify the name)",
                names.join(" or ")
            );
            captures.insert(id, reason);
        }
    }
    Ok(captures)
}

fn iter_columns(catalog: &Catalog) -> impl Iterator<Item = (&QualifiedName, &Name)> {
    let statements = catalog.mutations.iter().flat_map(|plan| &plan.statements);
    let tables = statements.flat_map(|statement| &statement.rows).map(|item| &item.table);
    (tables.chain(super::deploy::list_query_tables(catalog)))
        .flat_map(|table| table.columns.iter().map(|column| (&table.name, &column.name)))
}

/// Stores the result of [`load_captures`].
pub(crate) fn create_captures_sql(captures: &BTreeMap<DefinitionId, String>) -> String {
    let format_update = |(id, reason): (&DefinitionId, &String)| {
        let (id, reason) = (i64::from_be_bytes(id.0), quote_literal(reason));
        format!("UPDATE muster.mutations SET capture = {reason} WHERE id = '{id}';\n")
    };
    captures.iter().map(format_update).collect()
}

/// Lets the deployment bind the names of each such mutation that it resumes, as they resolve now.
pub(super) fn create_resumption_sql(decisions: &[(DefinitionId, Decision)]) -> String {
    let resumed = decisions.iter().filter(|(_, decision)| *decision == Decision::Resume);
    let format_update = |(id, _): &(DefinitionId, _)| {
        format!(
            "UPDATE muster.mutations SET capture = NULL, bindings = NULL WHERE id = '{}' AND capture IS NOT NULL;\n",
            i64::from_be_bytes(id.0)
        )
    };
    resumed.map(format_update).collect()
}
