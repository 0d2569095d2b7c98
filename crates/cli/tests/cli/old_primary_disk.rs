//! A shard with standbys in which a server with an old disk is promoted, and the others copy it.

use muster_cluster::{ClusterOptions, DatabaseCluster, Failover};

use crate::harness::*;

/// Loses a confirmed note. `while_down` runs while no server does. Unless a node `remembers_note`, nothing
/// tells a new device that the note is missing.
fn check_old_disk(remembers_note: bool, while_down: impl FnOnce(&mut Deployment)) {
    let options = ClusterOptions {
        standby_count: 2,
        failover: Failover::Manual,
        ..ClusterOptions::default()
    };
    let mut database = DatabaseCluster::start(options, None).unwrap();
    let primary = database.wait_until_healthy(TIMEOUT).unwrap();
    let mut deployment = Deployment::create(&database.get_url(), database.get_psql(primary));
    (0..2).for_each(|_| deployment.add_node(|_| {}));
    database.save_disk(1).unwrap();
    let mut writer = deployment.start_device(1, &[NOTES]);
    let open_device = |deployment: &Deployment, name| {
        let store_path = deployment.get_path(name);
        let mut device =
            DeviceProcess::start(DeviceOptions { store_path, ..deployment.get_device_options(1) });
        device.subscribe(NOTES, json!({}));
        device
    };
    let mut reader = open_device(&deployment, "reader.store");
    writer.create_note(1, 1, "Confirmed");
    deployment.wait_until_settled(&mut writer);
    deployment.wait_until_settled(&mut reader);
    writer.set_online(false);
    let start = reader.events.len();
    let read_file = || std::fs::read(deployment.get_path("node0/released-history")).unwrap();
    for _ in 0..2 {
        let saved = read_file();
        wait_until("node 0 saves its position", || read_file() != saved);
    }

    (0..3).for_each(|index| database.kill(index).unwrap());
    while_down(&mut deployment);
    database.restore_old_disk(1).unwrap();
    database.restart(1).unwrap();
    database.promote(1).unwrap();
    for index in [0, 2] {
        database.wipe(index).unwrap();
        database.restart(index).unwrap();
    }
    deployment.psql = database.get_psql(1).clone();
    database.wait_until_healthy(TIMEOUT).unwrap();
    for node in &mut deployment.nodes {
        if node.process.check_running().is_err() {
            node.process.restart().unwrap();
        }
        node.wait_until_ready();
    }
    let mut other = open_device(&deployment, "other.store");
    other.wait_for_connection("connected");
    for (device, number, is_held) in [(&mut other, 1, remembers_note), (&mut reader, 2, true)] {
        device.log_part(number);
        device.wait_until("the write waits or is decided", |_, status| {
            status["blocked_write"]["code"] == "restore_not_declared"
                || status["pending_write_count"] == 0
        });
        let pending_write_count = &device.get_status()["pending_write_count"];
        assert_eq!(*pending_write_count, u64::from(is_held), "the old disk is served");
    }
    if remembers_note {
        assert_eq!(other.get_result(NOTES)["status"], "loading");
    }
    reader
        .wait_until("the list is stale", |device, _| device.get_result(NOTES)["status"] == "stale");
    wait_until("the metric counts the held devices", || {
        let counts = deployment
            .nodes
            .iter()
            .map(|node| node.read_metric("muster_undeclared_restore_devices"));
        counts.sum::<f64>() == if remembers_note { 2.0 } else { 1.0 }
    });
    assert_eq!(reader.get_history(NOTES, start, read_numbers), [[1]]);

    deployment.run_command(&["restore", "--no-revocations"]);
    writer.set_online(true);
    deployment.wait_for_sql("SELECT count(*) FROM notes", "1");
    for device in [&mut writer, &mut reader, &mut other] {
        deployment.wait_until_settled(device);
        assert_eq!((device.get_numbers(NOTES), device.get_rejections()), (vec![1], vec![]));
    }
    assert_eq!(deployment.get_stock(3), 998);
}

#[test]
fn a_primary_with_an_old_disk_is_not_served_without_the_confirmed_writes() {
    check_old_disk(true, |_| {});
}

#[test]
fn an_old_disk_is_not_served_if_one_restarted_node_has_kept_its_disk() {
    check_old_disk(true, |deployment| {
        deployment.nodes[0].process.kill().unwrap();
        deployment.nodes[1].process.wipe().unwrap();
    });
}

#[test]
fn an_old_disk_is_not_served_to_a_device_that_saw_its_lost_commits_if_every_node_has_lost_its_disk()
{
    check_old_disk(false, |deployment| {
        deployment.nodes.iter_mut().for_each(|node| node.process.wipe().unwrap())
    });
}
