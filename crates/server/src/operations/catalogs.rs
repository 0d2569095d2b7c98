//! Which catalogs devices still use, and retiring the others.

use std::time::Duration;

use foldhash::HashMap;
use muster_plan::{Catalog, DefinitionId, Name};
use muster_postgres::{Client, DefinitionStates, load_catalogs};
use serde::Serialize;

use crate::{ServerError, format_definition_id, get_cluster_status};

#[derive(Clone, Debug, Serialize)]
pub struct CatalogReport {
    pub id: String,
    pub deployed_at: String,
    pub is_retired: bool,
    pub definitions: Vec<DefinitionReport>,
}

#[derive(Clone, Debug, Serialize)]
pub struct DefinitionReport {
    pub id: String,
    pub name: Name,
    pub is_query: bool,
    /// Another catalog that is not retired has it too, so retiring this one does not affect it.
    pub is_shared: bool,
    /// A deployment that changed its predicate has retired it.
    pub is_retired: bool,
    /// Why nodes do not serve it until it is deployed again.
    pub suspension: Option<String>,
    pub subscription_count: usize,
    /// The seconds since a device last used it, with an error of up to a minute.
    pub unused_for_s: Option<i64>,
}

fn list_definitions(catalog: &Catalog) -> impl Iterator<Item = (DefinitionId, &Name, bool)> {
    let queries = catalog.queries.iter().filter(|plan| plan.parent.is_none());
    let mutations = catalog.mutations.iter().map(|plan| (plan.id, &plan.name, false));
    queries.map(|plan| (plan.id, &plan.name, true)).chain(mutations)
}

/// Every deployed catalog, oldest first.
pub async fn list_catalogs(client: &Client) -> Result<Vec<CatalogReport>, ServerError> {
    let catalogs = load_catalogs(client).await?;
    let sql = "SELECT encode(id, 'hex'), deployed_at::timestamptz(0)::text,
        (retired_deployment = deployment) IS TRUE FROM muster.catalogs";
    let rows = client.query(sql, &[]).await?;
    let states: HashMap<String, (String, bool)> =
        rows.iter().map(|row| (row.get(0), (row.get(1), row.get(2)))).collect();
    let get_state = |catalog: &Catalog| {
        states.get(&format_definition_id(catalog.id)).cloned().unwrap_or_default()
    };
    let sql = "SELECT encode(id, 'hex'), extract(epoch FROM now() - last_used_at)::bigint
        FROM muster.definition_usage";
    let rows = client.query(sql, &[]).await?;
    let unused_for_s: HashMap<String, i64> =
        rows.iter().map(|row| (row.get(0), row.get(1))).collect();
    let definition_states = DefinitionStates::load(client).await?;
    let mut nodes = get_cluster_status(client).await?.nodes;
    nodes.retain(|node| node.is_live);

    let mut catalog_counts = HashMap::<DefinitionId, usize>::default();
    for catalog in catalogs.iter().filter(|catalog| !get_state(catalog).1) {
        list_definitions(catalog).for_each(|(id, ..)| *catalog_counts.entry(id).or_default() += 1);
    }
    let reports = catalogs.iter().map(|catalog| {
        let (deployed_at, is_retired) = get_state(catalog);
        let definitions = list_definitions(catalog).map(|(id, name, is_query)| {
            let is_shared = catalog_counts.get(&id).is_some_and(|&count| is_retired || count > 1);
            let is_retired = definition_states.is_retired(id);
            let suspension = definition_states.suspensions.get(&id).cloned();
            let id = format_definition_id(id);
            let counts = nodes.iter().filter_map(|node| node.status.subscription_counts.get(&id));
            DefinitionReport {
                name: name.clone(),
                is_query,
                is_shared,
                is_retired,
                suspension,
                subscription_count: counts.sum(),
                unused_for_s: unused_for_s.get(&id).copied(),
                id,
            }
        });
        let id = format_definition_id(catalog.id);
        CatalogReport { id, deployed_at, is_retired, definitions: definitions.collect() }
    });
    Ok(reports.collect())
}

/// Stops serving the definitions that only this catalog has: their subscriptions fail, and their
/// queued writes are rejected. Fails if a device has used one within `unused_for`.
pub async fn retire_catalog(
    client: &Client,
    catalog_id: &str,
    unused_for: Duration,
) -> Result<(), ServerError> {
    let refuse = |message: String| Err(ServerError::Operation(message));
    let catalogs = list_catalogs(client).await?;
    let Some(index) = catalogs.iter().position(|catalog| catalog.id == catalog_id) else {
        return refuse(format!("no catalog has the id {catalog_id:?}; see muster definitions"));
    };
    if index + 1 == catalogs.len() {
        return refuse(format!("catalog {catalog_id} is the newest; deploy another one first"));
    }
    let is_recent = |age_s: i64| age_s.max(0).unsigned_abs() < unused_for.as_secs();
    let (catalog, newer) = (&catalogs[index], &catalogs[index + 1..]);
    let definition = catalog
        .definitions
        .iter()
        .filter(|definition| !definition.is_shared && !definition.is_retired);
    let used: Vec<&str> = definition
        .filter(|item| item.unused_for_s.is_some_and(is_recent))
        .map(|item| &*item.name)
        .collect();
    if !used.is_empty() {
        return refuse(format!("devices have recently used {}", used.join(", ")));
    }
    // A device that is offline, or that has not made such a write yet, leaves no trace.
    let sql = "SELECT extract(epoch FROM now() - deployed_at)::bigint FROM muster.catalogs
        WHERE id = decode($1, 'hex')";
    if is_recent(client.query_one(sql, &[&newer[0].id]).await?.get(0)) {
        return refuse(format!(
            "catalog {catalog_id} was replaced only at {}, so devices may still use it",
            newer[0].deployed_at
        ));
    }
    let sql =
        "UPDATE muster.catalogs SET retired_deployment = deployment WHERE id = decode($1, 'hex')";
    client.execute(sql, &[&catalog_id]).await?;
    Ok(())
}
