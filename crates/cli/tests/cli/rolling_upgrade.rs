//! An upgrade during which nodes of an earlier release keep serving.

use std::process::Command;

use muster_cluster::RELEASE_COMMITS;

use crate::harness::*;
use crate::release_upgrade::{
    RELEASES_DIRECTORY, add_node_without_proxy, get_released_device_options,
    install_released_program, start_released_node,
};
use crate::tickets::*;

const IS_UPGRADING_SQL: &str = "SELECT pubviaroot FROM pg_publication WHERE pubname = 'muster'";
const NEW_QUERY_SQL: &str =
    "-- name: titles\nSELECT id, title FROM tickets WHERE owner_id = :auth_technician_id;";

/// Truncates a partition, inserts into it, and makes one write that applies and one that is rejected.
fn check_synchronization(cluster: &Cluster, device: &mut DeviceProcess) {
    let rejection_count = device.get_rejections().len();
    cluster.run_sql("TRUNCATE early_tickets");
    wait_until_equal(cluster, device, &[]);
    cluster.run_sql("INSERT INTO tickets (id, owner_id, desk_id, stock) VALUES (1, 1, 1, 10)");
    wait_until_equal(cluster, device, &[]);
    device.mutate("take_stock", json!({"id": 1, "amount": 3}));
    device.mutate("take_stock", json!({"id": 1, "amount": 8}));
    wait_until_equal(cluster, device, &[]);
    assert_eq!(cluster.run_sql("SELECT stock FROM tickets WHERE id = 1"), "7");
    assert_eq!(device.get_rejections().len(), rejection_count + 1);
}

#[test]
fn schema_serves_both_versions_until_a_deployment_finds_no_released_node() {
    let mut cluster = Cluster::start_empty();
    let dump = std::fs::read_to_string(format!("{RELEASES_DIRECTORY}/0.1.0/database.sql"));
    cluster.run_sql(&dump.unwrap());
    cluster
        .run_sql("INSERT INTO muster.nodes VALUES ('ws://released', 'infinity', false, 0, '{}')");
    cluster.deploy_application(TICKETS_DIRECTORY.as_ref());
    assert_eq!(cluster.run_sql(IS_UPGRADING_SQL), "t");

    let find_problem = |key: &str| {
        cluster.run_sql(&format!(
            "SELECT quote_nullable(muster.find_table_problem('public', 'tickets', '{{title}}', '{{id}}', '{{{key}}}', '{{id}}'))"
        ))
    };
    assert_eq!(find_problem("id"), "''");
    assert_contains(&find_problem("title"), "title is no longer unique");
    let id = cluster.run_sql("SELECT id FROM muster.mutations WHERE name = 'take_stock'");
    let uuids = format!("'{{{}}}'", make_id(1));
    let push_sql = format!(
        "CALL muster.push('{{user}}', {uuids}, {uuids}, {uuids}, '{{0}}', '{{1}}', '{{1}}', '{{1}}', '{{1}}',
            '{{{id}}}', '{{1}}', '{{0}}', '{{1,1,1}}', '{{NULL}}', '{{NULL}}', '{{}}', 8, NULL, NULL)"
    );
    assert_eq!(cluster.run_sql(&push_sql), "{committed}|{1}");
    assert_eq!(cluster.run_sql("SELECT stock FROM tickets WHERE id = 1"), "6");
    let output = cluster.try_deployment(NEW_QUERY_SQL, "", &["--keep-old"]);
    assert_contains(&expect_failure(output), "would misread the new or changed definitions titles");

    cluster.add_node(|_| {});
    let mut device = start_ticket_device(cluster.get_device_options(1), None);
    check_synchronization(&cluster, &mut device);
    cluster.run_sql("CREATE TABLE late_tickets PARTITION OF tickets DEFAULT");
    assert_contains(&device.wait_for_query_error("urgent"), "run muster deploy");
    cluster.deploy_application(TICKETS_DIRECTORY.as_ref());
    wait_until_equal(&cluster, &mut device, &[]);

    cluster.run_sql("DELETE FROM muster.nodes WHERE url = 'ws://released'");
    cluster.deploy_application(TICKETS_DIRECTORY.as_ref());
    assert_eq!(cluster.run_sql(IS_UPGRADING_SQL), "f");
    assert!(cluster.psql.run_sql(&push_sql).is_err());
    check_synchronization(&cluster, &mut device);
    expect_success(cluster.try_deployment(NEW_QUERY_SQL, "", &["--keep-old"]));
}

#[test]
fn released_device_keeps_syncing_while_released_nodes_are_replaced_one_by_one() {
    replace_released_nodes(RELEASE_COMMITS[0], "t");
}

#[test]
fn nodes_of_the_last_release_are_replaced_one_by_one() {
    replace_released_nodes(RELEASE_COMMITS[1], "f");
}

/// `is_upgrading` is the expected result of [`IS_UPGRADING_SQL`] before the last deployment.
fn replace_released_nodes(commit: &str, is_upgrading: &str) {
    let program = install_released_program(commit);
    let mut cluster = Cluster::start_empty();
    cluster.run_sql(TICKETS_SCHEMA_SQL);
    let deploy = ["deploy", TICKETS_DIRECTORY, "--database-url", &cluster.database_url];
    expect_success(Command::new(&program).args(deploy).output().unwrap());
    let nodes = ["first", "second"].map(|name| start_released_node(&cluster, &program, name));
    let urls = nodes.iter().map(|(_, url, _)| url.clone()).collect();
    let options = DeviceOptions { urls, ..get_released_device_options(&cluster, &program) };
    let mut device = start_ticket_device(options, None);
    wait_until_equal(&cluster, &mut device, &[]);

    let event_count = device.events.len();
    cluster.deploy_application(TICKETS_DIRECTORY.as_ref());
    device.mutate("set_urgency", json!({"id": 2, "urgency": "high"}));
    wait_until_equal(&cluster, &mut device, &[]);
    let statuses = device.get_history("urgent", event_count, |result| result["status"].clone());
    assert_eq!(statuses, ["current"], "the migration interrupts nothing");
    check_synchronization(&cluster, &mut device);
    for (mut node, ..) in nodes {
        let url = add_node_without_proxy(&mut cluster, 0);
        cluster
            .wait_for_sql(&format!("SELECT is_ready FROM muster.nodes WHERE url = '{url}'"), "t");
        // A node reads its peers after each renewal of its own row.
        for _ in 0..2 {
            let time = cluster.run_sql("SELECT now()");
            cluster
                .wait_for_sql(&format!("SELECT min(renewed_at) > '{time}' FROM muster.nodes"), "t");
        }
        node.stop().unwrap();
        check_synchronization(&cluster, &mut device);
    }
    assert_eq!(cluster.run_sql(IS_UPGRADING_SQL), is_upgrading);
    cluster.deploy_application(TICKETS_DIRECTORY.as_ref());
    assert_eq!(cluster.run_sql(IS_UPGRADING_SQL), "f");
    check_synchronization(&cluster, &mut device);
    let statuses = device.get_history("urgent", event_count, |result| result["status"].clone());
    assert!(!statuses.contains(&json!("error")), "{statuses:?}");
}
