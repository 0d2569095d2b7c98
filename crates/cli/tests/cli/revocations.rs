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

/// To a node without a record, a physical restore looks like a crash recovery (docs/guarantees.md).
#[test]
fn revocation_that_no_node_remembers_returns_with_the_declaration() {
    let mut cluster = Cluster::start(1);
    cluster.database.get_process().save_disk().unwrap();
    cluster.run_command(&["revoke", "--subject", SUBJECT]);
    let path = cluster.get_path("revocations.json");
    std::fs::write(&path, cluster.run_command(&["revocations"])).unwrap();
    // A running node would tell the restored database of the revocation.
    cluster.nodes[0].process.kill().unwrap();
    cluster.restore_database();
    cluster.nodes[0].restart_empty();
    wait_for_refusal(&cluster, None);
    cluster.run_command(&["restore", "--revocations", path.to_str().unwrap()]);
    wait_for_refusal(&cluster, Some(ErrorCode::Revoked));
}

#[test]
fn node_without_a_configured_data_directory_remembers_a_lost_revocation() {
    let mut cluster = Cluster::start(0);
    let root = cluster.get_path("home");
    let wrapper = ["env".to_owned(), format!("XDG_DATA_HOME={}", root.display())];
    (0..2).for_each(|_| cluster.add_wrapped_node(&wrapper, |config| config.data_directory = None));
    cluster.nodes[1].process.kill().unwrap();
    cluster.database.get_process().save_disk().unwrap();
    cluster.run_command(&["revoke", "--subject", SUBJECT]);
    let port = cluster.nodes[0].config.listen.port();
    let directory = root.join(format!("muster/node-127.0.0.1_{port}"));
    let database_id = cluster.run_sql("SELECT id FROM muster.database_ids");
    wait_until("the node has saved the revocation", || {
        let text =
            std::fs::read_to_string(directory.join(format!("revocations-{database_id}.json")));
        text.is_ok_and(|text| text.contains(SUBJECT))
    });
    let mut shared = cluster.nodes[1].config.clone();
    shared.data_directory = Some(directory);
    let path = cluster.get_path("shared.toml");
    std::fs::write(&path, shared.to_toml().unwrap()).unwrap();
    let output = run_muster(&["serve", "--config", path.to_str().unwrap()]);
    assert_contains(&expect_failure(output), "another node uses data_directory");

    cluster.nodes[0].process.kill().unwrap();
    cluster.restore_database();
    cluster.nodes[0].process.restart().unwrap();
    cluster.nodes[0].wait_until_ready();
    wait_for_refusal(&cluster, Some(ErrorCode::Revoked));
}
