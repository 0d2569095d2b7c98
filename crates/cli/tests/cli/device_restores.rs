//! A database or a tablet that is restored from a backup.

use muster_protocol::{PushReply, encode_client_frame};

use crate::harness::*;

fn restore_database(cluster: &mut Cluster) {
    cluster.restore_database();
    cluster.declare_restore();
}

#[test]
fn a_note_lost_in_a_restore_is_pushed_again_before_its_edit() {
    let mut cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[NOTES]);
    cluster.database.get_process().save_disk().unwrap();
    device.create_note(1, 1, "Confirmed");
    // From the write's own result on. The empty list may become stale while the disk is saved.
    let start = device.events.iter().rposition(|event| event["query"] == NOTES).unwrap();
    cluster.wait_until_settled(&mut device);
    device.restart(false);
    restore_database(&mut cluster);
    assert_eq!(cluster.run_sql("SELECT count(*) FROM notes"), "0");

    device.edit_note(1, "Edited");
    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    assert_eq!(cluster.run_sql("SELECT body, revision FROM notes"), "Edited|2");
    assert_eq!(
        device.get_history(NOTES, start, |result| result["rows"][0]["body"].clone()),
        ["Confirmed", "Edited"]
    );
    assert!(device.events.iter().any(|event| event["event"] == "replay"));
    assert_eq!(device.get_rejections(), [] as [Json; 0]);
}

#[test]
fn a_replay_skips_a_rejected_write_and_applies_later_ones() {
    let mut cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[OPEN_JOBS, NOTES]);
    cluster.database.get_process().save_disk().unwrap();
    device.set_online(false);
    device.close_job(1);
    cluster.reassign_job(1, 2);
    for number in 1..=3 {
        device.restart(true);
        device.create_note(number, 2, "Later");
        cluster.wait_until_settled(&mut device);
    }
    let start = device.events.len();

    restore_database(&mut cluster);
    cluster.wait_for_sql("SELECT count(*) FROM notes", "3");
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_numbers(OPEN_JOBS), [1, 2, 3]);
    assert_eq!(device.get_history(NOTES, start, read_numbers), [[1, 2, 3]]);
    assert_eq!(device.get_rejections().len(), 1);
}

#[test]
fn a_push_that_arrives_after_the_restore_does_not_apply_a_rejected_write() {
    let mut cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[OPEN_JOBS]);
    cluster.database.get_process().save_disk().unwrap();
    device.set_online(false);
    device.close_job(1);
    cluster.reassign_job(1, 2);
    cluster.nodes[0].proxy.take_traffic();
    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_rejections().len(), 1);
    device.set_online(false);
    let mut first_flight = cluster.nodes[0].proxy.take_traffic().from_device;
    first_flight.truncate(first_flight.iter().position(is_push).unwrap() + 1);

    restore_database(&mut cluster);
    cluster.nodes[0].restart_empty();
    let mut late_connection = RawConnection::connect(cluster.nodes[0].config.listen);
    late_connection.send_frame(encode_client_frame(&first_flight).into());
    let reply = late_connection.receive_push_reply();
    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_numbers(OPEN_JOBS), [1, 2, 3]);
    assert_eq!(reply, PushReply::OtherEpoch(cluster.nodes[0].get_epoch()));
}

#[test]
fn a_store_that_is_pointed_at_another_database_is_refused_and_loses_nothing() {
    let (cluster, mut other) = (Cluster::start(1), Cluster::start(0));
    let credentials = cluster.credentials.clone();
    other.add_node(|config| config.auth = credentials.create_config("", config.listen, false).auth);
    other.run_command(&["revoke", "--subject", "technician-1"]);
    let mut device = cluster.start_device(1, &[NOTES]);
    device.create_note(1, 1, "Confirmed");
    cluster.wait_until_settled(&mut device);
    let own_urls = std::mem::replace(&mut device.options.urls, vec![other.nodes[0].get_url()]);
    device.restart(true);
    device.create_note(2, 1, "Pending");
    device.wait_for_connection("wrong_database");
    let database_id = cluster.run_sql("SELECT id FROM muster.database_ids");
    assert_contains(device.get_status()["last_error"].as_str().unwrap(), &database_id);
    assert_eq!(device.get_numbers(NOTES).len(), 2);
    assert_eq!(other.run_sql("SELECT count(*) FROM muster.write_streams"), "0");

    let other_urls = std::mem::replace(&mut device.options.urls, own_urls);
    device.restart(true);
    cluster.wait_until_settled(&mut device);
    assert_eq!(cluster.run_sql("SELECT count(*) FROM notes"), "2");

    // An operator can declare that the other database continues this one.
    other.run_command(&["revoke", "--subject", "technician-1", "--undo"]);
    other.run_sql(&format!("INSERT INTO muster.database_ids VALUES ('{database_id}')"));
    other.declare_restore();
    device.options.urls = other_urls;
    device.restart(true);
    other.wait_for_sql("SELECT count(*) FROM notes", "2");
}

#[test]
fn a_running_node_does_not_follow_a_server_that_gets_another_database() {
    let mut cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[NOTES]);
    cluster.database.get_process().save_disk().unwrap();
    device.create_note(1, 1, "Confirmed");
    cluster.wait_until_settled(&mut device);
    cluster.nodes[0].process.pause();
    restore_database(&mut cluster);
    cluster.run_sql("UPDATE muster.database_ids SET id = gen_random_uuid()");
    cluster.nodes[0].process.resume();
    wait_until("the node reports the other database", || {
        cluster.nodes[0].process.read_log_tail().contains("has another database")
    });
    cluster.nodes[0].restart_empty();
    device.wait_for_connection("wrong_database");
    assert_eq!(device.get_numbers(NOTES), [1]);
    assert_eq!(cluster.run_sql("SELECT count(*) FROM notes"), "0");
}

#[test]
fn a_tablet_and_its_clone_apply_shared_writes_once_and_their_own_writes_too() {
    let cluster = Cluster::start(1);
    let mut original = cluster.start_device(1, &[STOCK]);
    original.set_online(false);
    original.log_part(1);
    let mut options = original.options.clone();
    options.store_path = cluster.get_path("clone.store");
    for suffix in ["", "-wal", "-confirmed", "-confirmed-wal"] {
        let [from, to] = [&original.options, &options]
            .map(|options| format!("{}{suffix}", options.store_path.display()));
        std::fs::copy(from, to).unwrap();
    }
    original.log_part(2);
    original.set_online(true);
    cluster.wait_until_settled(&mut original);

    options.extra_arguments.push("--offline".into());
    let mut clone = DeviceProcess::start(options);
    clone.subscribe(STOCK, json!({}));
    clone.log_part(3);
    clone.set_online(true);
    original.log_part(4);
    cluster.wait_until_settled(&mut original);
    cluster.wait_until_settled(&mut clone);
    assert_eq!((cluster.get_stock(3), clone.get_rejections()), (996, vec![]));
}
