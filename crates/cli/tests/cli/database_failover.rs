//! A node and a device while the primary is replaced.

use muster_cluster::{ClusterOptions, DatabaseCluster, Failover};

use crate::harness::*;

/// Promotes the standby that has the most of the killed `primary`'s WAL, and returns it.
pub fn promote_standby(database: &mut DatabaseCluster, primary: usize) -> usize {
    let read_lsn = |member: &usize| {
        let text = database.get_psql(*member).run_sql("SELECT pg_last_wal_receive_lsn() - '0/0'");
        text.unwrap().trim().parse::<u64>().unwrap()
    };
    let successor = (0..3).filter(|member| *member != primary).max_by_key(read_lsn).unwrap();
    database.promote(successor).unwrap();
    successor
}

#[test]
fn device_keeps_its_connection_and_its_write_through_a_failover() {
    let options = ClusterOptions {
        standby_count: 2,
        failover: Failover::Manual,
        ..ClusterOptions::default()
    };
    let mut database = DatabaseCluster::start(options, None).unwrap();
    let primary = database.wait_until_healthy(TIMEOUT).unwrap();
    let mut deployment = Deployment::create(&database.get_url(), database.get_psql(primary));
    deployment.add_node(|_| {});
    let mut device = deployment.start_device(1, &[OPEN_JOBS]);

    database.kill(primary).unwrap();
    device.start_job(2);
    device.wait_until("the list is stale", |device, _| {
        device.get_result(OPEN_JOBS)["status"] == "stale"
    });
    let successor = promote_standby(&mut database, primary);
    deployment.psql = database.get_psql(successor).clone();

    deployment.reassign_job(3, 2);
    deployment.wait_until_settled(&mut device);
    assert_eq!(deployment.run_sql("SELECT status FROM jobs WHERE id = make_id(2)"), "in_progress");
    let messages = deployment.nodes[0].proxy.take_traffic().from_node;
    let welcomes = messages
        .iter()
        .filter(|message| matches!(message, muster_protocol::ServerMessage::Welcome { .. }));
    assert_eq!(welcomes.count(), 1);
}
