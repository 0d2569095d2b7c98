//! A small application for tests that change its schema or the version of Muster.

use std::path::Path;

use crate::harness::*;

pub const TICKETS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/tickets");
pub const TICKETS_SCHEMA_SQL: &str = include_str!("../tickets/schema.sql");
const QUERIES_SQL: &str = include_str!("../tickets/queries.sql");

/// Writes the newest catalog to `path`, as an application would bundle it.
pub fn save_catalog(cluster: &Deployment, path: &Path) {
    let sql = "SELECT content FROM muster.catalogs ORDER BY deployment DESC LIMIT 1";
    std::fs::write(path, cluster.run_sql(sql)).unwrap();
}

/// Subscribes to every query.
pub fn start_ticket_device(
    mut options: DeviceOptions,
    catalog_path: Option<&Path>,
) -> DeviceProcess {
    let catalog_option = catalog_path.map(|path| format!("--catalog={}", path.display()));
    options.extra_arguments.extend(catalog_option);
    let mut device = DeviceProcess::start(options);
    for definition in muster_catalog::split_definitions(QUERIES_SQL) {
        device.subscribe(&definition.name, json!({}));
    }
    device
}

/// The rows of a query's own SQL for technician 1.
pub fn run_ticket_query(cluster: &Deployment, name: &str) -> Json {
    let definitions = muster_catalog::split_definitions(QUERIES_SQL);
    let get_select = |name: &str| {
        let definition = definitions.iter().find(|definition| definition.name == name).unwrap();
        definition.sql.trim().trim_end_matches(';').replace(":auth_technician_id", "1")
    };
    let (details, select) = (get_select("details"), get_select(name));
    let sql = format!(
        "WITH details AS ({details}) SELECT coalesce(json_agg(q), '[]') FROM ({select}) AS q"
    );
    normalize_json(&serde_json::from_str(&cluster.run_sql(&sql)).unwrap())
}

/// Waits until no write is pending, and each query but those `excluded` is current and equals its SQL.
#[track_caller]
pub fn wait_until_equal(cluster: &Deployment, device: &mut DeviceProcess, excluded: &[&str]) {
    let mut difference = None;
    let result = muster_cluster::wait_until("the device equals the database", TIMEOUT, || {
        let status = device.get_status();
        let names = device.get_subscriptions().into_iter().map(|(name, _)| name);
        difference = names.filter(|name| !excluded.contains(&name.as_str())).find_map(|name| {
            let (result, expected) = (device.get_result(&name), run_ticket_query(cluster, &name));
            let is_equal =
                result["status"] == "current" && normalize_json(&result["rows"]) == expected;
            (!is_equal).then(|| format!("{result}, expected rows {expected}"))
        });
        Ok(difference.is_none() && status["pending_write_count"] == 0)
    });
    assert!(result.is_ok(), "{difference:?}, {}", device.get_status());
}
