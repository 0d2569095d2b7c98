//! Revocations through faults and restores of the database.

use muster_protocol::ErrorCode;

use crate::harness::*;

const SUBJECT: &str = "technician-1";

fn read_refusal(cluster: &Cluster) -> Option<ErrorCode> {
    let hello = create_hello(&cluster.create_token(1, json!({})), Vec::new());
    RawConnection::open(&cluster.nodes[0], hello).receive(|message| match message {
        muster_protocol::ServerMessage::Welcome { .. } => Some(None),
        muster_protocol::ServerMessage::Close { error, .. } => Some(Some(error.code)),
        _ => None,
    })
}

fn wait_for_refusal(cluster: &Cluster, expected: Option<ErrorCode>) {
    wait_until(&format!("the refusal is {expected:?}"), || read_refusal(cluster) == expected);
}

#[test]
fn node_that_cannot_read_the_revocations_stops_serving_until_it_can() {
    let cluster = Cluster::start(1);
    let hello = create_hello(&cluster.create_token(1, json!({})), Vec::new());
    let mut connection = RawConnection::open(&cluster.nodes[0], hello);
    cluster.run_sql("ALTER TABLE muster.revocations RENAME TO hidden");
    assert_eq!(connection.receive_close().code, ErrorCode::Unavailable);
    assert_eq!(read_refusal(&cluster), Some(ErrorCode::Unavailable));
    cluster.run_sql("ALTER TABLE muster.hidden RENAME TO revocations");
    wait_for_refusal(&cluster, None);
}

#[test]
fn revocation_that_was_undone_while_the_node_was_down_is_not_enforced_from_its_disk() {
    let mut cluster = Cluster::start(1);
    cluster.run_command(&["revoke", "--subject", SUBJECT]);
    wait_for_refusal(&cluster, Some(ErrorCode::Revoked));
    cluster.nodes[0].process.kill().unwrap();
    cluster.database.restart();
    cluster.run_command(&["revoke", "--subject", SUBJECT, "--undo"]);
    cluster.nodes[0].process.restart().unwrap();
    cluster.nodes[0].wait_until_ready();
    wait_for_refusal(&cluster, None);
}

#[test]
fn undone_revocation_that_a_restore_brings_back_erases_no_write() {
    let mut cluster = Cluster::start(1);
    cluster.run_command(&["revoke", "--subject", SUBJECT]);
    wait_for_refusal(&cluster, Some(ErrorCode::Revoked));
    cluster.database.get_process().save_disk().unwrap();
    cluster.run_command(&["revoke", "--subject", SUBJECT, "--undo"]);
    wait_for_refusal(&cluster, None);
    let path = cluster.get_path("revocations.json");
    std::fs::write(&path, cluster.run_command(&["revocations"])).unwrap();
    let mut device = cluster.start_device(1, &[NOTES]);
    device.create_note(1, 1, "Replayed");
    cluster.wait_until_settled(&mut device);

    cluster.restore_database();
    let epoch = cluster.run_sql("SELECT muster.get_epoch()");
    let sql = format!("SELECT count(*) > 0 FROM muster.clock_marks WHERE epoch = {epoch}");
    cluster.wait_for_sql(&sql, "t");
    device.restart(true);
    wait_for_refusal(&cluster, Some(ErrorCode::Unavailable));
    let declaration = ["restore", "--revocations", path.to_str().unwrap()];
    assert_contains(&expect_failure(cluster.try_command(&declaration)), SUBJECT);
    cluster.run_command(&["revoke", "--subject", SUBJECT, "--undo"]);
    cluster.run_command(&declaration);
    cluster.wait_for_sql("SELECT body FROM notes", "Replayed");
}

#[test]
fn node_with_an_empty_disk_learns_a_lost_revocation_from_another_node() {
    let mut cluster = Cluster::start(1);
    cluster.database.get_process().save_disk().unwrap();
    cluster.run_command(&["revoke", "--subject", SUBJECT]);
    wait_for_refusal(&cluster, Some(ErrorCode::Revoked));
    cluster.restore_database();
    cluster.wait_for_sql(
        "SELECT count(*) FROM muster.nodes WHERE renewed_at > pg_postmaster_start_time() + '1 s'",
        "1",
    );
    cluster.nodes[0].restart_empty();
    assert_eq!(read_refusal(&cluster), Some(ErrorCode::Revoked));
    cluster.declare_restore();
    wait_for_refusal(&cluster, None);
}

/// Open bug: to a node without a record, a physical restore looks like a crash recovery.
#[test]
#[should_panic(expected = "the node serves a revoked subject")]
fn node_with_an_empty_disk_refuses_a_revocation_that_a_restore_has_lost() {
    let mut cluster = Cluster::start(1);
    cluster.database.get_process().save_disk().unwrap();
    cluster.run_command(&["revoke", "--subject", SUBJECT]);
    // A running node would tell the restored database of the revocation.
    cluster.nodes[0].process.kill().unwrap();
    cluster.restore_database();
    cluster.nodes[0].restart_empty();
    let mut refusal = None;
    wait_until("the node has read the revocations", || {
        refusal = read_refusal(&cluster);
        refusal != Some(ErrorCode::Unavailable)
    });
    assert!(refusal.is_some(), "the node serves a revoked subject");
}
