//! An upgrade during which nodes of an earlier release keep serving.

use std::process::Command;

use muster_cluster::{ClusterOptions, DatabaseCluster, Failover};

use crate::database_failover::promote_standby;
use crate::harness::*;
use crate::release_upgrade::{
    SUPPORTED_COMMITS, add_node_without_proxy, get_released_device_options,
    install_released_program, start_released_node,
};
use crate::tickets::*;

/// Truncates a partition, inserts into it, and makes one write that applies and one that is rejected.
fn check_synchronization(cluster: &Deployment, device: &mut DeviceProcess) {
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
fn released_device_keeps_syncing_while_released_nodes_are_replaced_one_by_one() {
    for commit in SUPPORTED_COMMITS {
        run_upgrade(commit, &mut Cluster::start_empty(), |_| {});
    }
}

#[test]
fn upgrade_survives_a_failover_after_the_deployment_and_after_each_node() {
    for commit in SUPPORTED_COMMITS {
        let options = ClusterOptions {
            standby_count: 2,
            failover: Failover::Manual,
            ..ClusterOptions::default()
        };
        let mut database = DatabaseCluster::start(options, None).unwrap();
        let primary = database.wait_until_healthy(TIMEOUT).unwrap();
        let mut deployment =
            Deployment::create_empty(&database.get_url(), database.get_psql(primary));
        run_upgrade(commit, &mut deployment, |deployment| {
            let primary = database.wait_until_healthy(TIMEOUT).unwrap();
            database.kill(primary).unwrap();
            let successor = promote_standby(&mut database, primary);
            deployment.psql = database.get_psql(successor).clone();
            database.restart(primary).unwrap();
        });
    }
}

/// Calls `interrupt` after each step.
fn run_upgrade(commit: &str, cluster: &mut Deployment, mut interrupt: impl FnMut(&mut Deployment)) {
    let program = install_released_program(commit);
    cluster.run_sql(TICKETS_SCHEMA_SQL);
    let deploy = ["deploy", TICKETS_DIRECTORY, "--database-url", &cluster.database_url];
    expect_success(Command::new(&program).args(deploy).output().unwrap());
    let nodes = ["first", "second"].map(|name| start_released_node(cluster, &program, name));
    let urls = nodes.iter().map(|(_, url, _)| url.clone()).collect();
    let options = DeviceOptions { urls, ..get_released_device_options(cluster, &program) };
    let mut device = start_ticket_device(options, None);
    wait_until_equal(cluster, &mut device, &[]);

    let event_count = device.events.len();
    cluster.deploy_application(TICKETS_DIRECTORY.as_ref());
    device.mutate("set_urgency", json!({"id": 2, "urgency": "high"}));
    wait_until_equal(cluster, &mut device, &[]);
    let statuses = device.get_history("urgent", event_count, |result| result["status"].clone());
    assert_eq!(statuses, ["current"], "the migration interrupts nothing");
    let output = Command::new(&program).args(deploy).arg("--keep-old").output().unwrap();
    assert_contains(&expect_failure(output), "upgrade this program");
    interrupt(cluster);
    check_synchronization(cluster, &mut device);
    for (mut node, ..) in nodes {
        let url = add_node_without_proxy(cluster, 0);
        cluster
            .wait_for_sql(&format!("SELECT is_ready FROM muster.nodes WHERE url = '{url}'"), "t");
        // A node reads its peers after each renewal of its own row.
        for _ in 0..2 {
            let time = cluster.run_sql("SELECT now()");
            cluster
                .wait_for_sql(&format!("SELECT min(renewed_at) > '{time}' FROM muster.nodes"), "t");
        }
        node.stop().unwrap();
        interrupt(cluster);
        check_synchronization(cluster, &mut device);
    }
    cluster.deploy_application(TICKETS_DIRECTORY.as_ref());
    check_synchronization(cluster, &mut device);
    let statuses = device.get_history("urgent", event_count, |result| result["status"].clone());
    assert!(!statuses.contains(&json!("error")), "{statuses:?}");
}
