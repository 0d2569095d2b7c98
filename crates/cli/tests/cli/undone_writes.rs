//! Writes that are undone before they are sent, and the verdicts that a caller can await.

use muster_catalog::split_definitions;

use crate::device_replays::{reconnect, restore_while_offline, save_backup};
use crate::harness::*;
use crate::mutation_forms::{MUTATIONS, compute_results, start_cards, wait_for_results};

const NOTES_SQL: &str = "SELECT string_agg(body, ' ' ORDER BY id) FROM notes";

/// Returns the code of the error.
fn undo_write(device: &mut DeviceProcess, mutation_id: u64) -> Json {
    device.try_request(json!({"op": "undo_write", "mutation_id": mutation_id}))["error"]["code"]
        .take()
}

fn get_verdict(device: &mut DeviceProcess, mutation_id: u64) -> Json {
    device.request(json!({"op": "get_verdict", "mutation_id": mutation_id}))["verdict"].take()
}

#[test]
fn undo_of_each_form_restores_every_result_and_leaves_the_database_alone() {
    let (cluster, mut device) = start_cards(MUTATIONS);
    cluster.run_sql("INSERT INTO cards VALUES (1, 3, 1, 4, false), (2, 3, 1, 7, true); INSERT INTO tallies VALUES (DEFAULT, 3, 1, 2)");
    wait_for_results(&mut device, &compute_results(&cluster, ""));
    device.set_online(false);
    device.mutate("ensure_card", json!({"id": 3, "board": 1, "points": 1}));
    let read_results = |device: &DeviceProcess| {
        Vec::from_iter(device.get_subscriptions().iter().map(|(name, _)| {
            let result = device.get_result(name);
            json!([
                name,
                result["rows"],
                result["pending_rows"],
                result["is_awaiting_confirmation"],
                result["is_complete"]
            ])
        }))
    };
    let expected = read_results(&device);
    for (index, definition) in split_definitions(MUTATIONS).iter().enumerate() {
        let mutation_ids = [1, 2].map(|board| {
            let mut values =
                json!({"id": 2 * board, "new_id": 10 + board, "board": board, "points": 5});
            values
                .as_object_mut()
                .unwrap()
                .retain(|name, _| definition.sql.contains(&format!(":{name}")));
            device.mutate(&definition.name, values)
        });
        assert_eq!(undo_write(&mut device, mutation_ids[0]), "cannot_undo");
        for mutation_id in mutation_ids.into_iter().rev() {
            assert_eq!(undo_write(&mut device, mutation_id), Json::Null);
        }
        assert_eq!(read_results(&device), expected, "{}", definition.name);
        if index % 4 == 0 {
            device.restart(false);
            assert_eq!(read_results(&device), expected, "{}", definition.name);
        }
    }
    assert_eq!(device.get_status()["pending_write_count"], 1);
    assert_eq!(device.get_pending_writes().len(), 1);

    let expected = compute_results(&cluster, "INSERT INTO cards VALUES (3, 3, 1, 1), (4, 3, 1, 1)");
    device.mutate("ensure_card", json!({"id": 4, "board": 1, "points": 1}));
    device.set_online(true);
    device.wait_for_verdicts();
    assert_eq!(compute_results(&cluster, ""), expected);
    wait_for_results(&mut device, &expected);
    assert_eq!(device.get_rejections(), Vec::<Json>::new());
    assert_eq!(cluster.run_sql("SELECT count(*) FROM muster.rejections"), "0");
}

#[test]
fn write_that_a_node_may_have_is_not_undone() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[NOTES]);
    let proxy = &cluster.nodes[0].proxy;
    proxy.hold_from_node(|message| is_checkpoint(message) || is_push_reply(message));
    let mutation_id = device.create_note(1, 1, "1");
    cluster.wait_for_sql(NOTES_SQL, "1");
    device.set_online(false);
    assert_eq!(undo_write(&mut device, mutation_id), "cannot_undo");
    device.restart(false);
    assert_eq!(undo_write(&mut device, mutation_id), "cannot_undo");
    assert_eq!(get_verdict(&mut device, mutation_id), "pending");

    proxy.drop_connections();
    proxy.release_messages();
    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    let events = Vec::from_iter(device.events.iter().filter(|event| event["event"] == "verdict"));
    assert_eq!(
        events,
        [&json!({"event": "verdict", "mutation_id": mutation_id, "verdict": "applied"})]
    );
    assert_eq!(undo_write(&mut device, mutation_id), "not_pending");
    let request = json!({"op": "get_verdict", "mutation_id": mutation_id + 1});
    assert_eq!(device.try_request(request)["error"]["code"], "unknown_write");
}

#[test]
fn replay_neither_applies_nor_reports_an_undone_write() {
    let mut cluster = Cluster::start(1);
    let mut devices = [cluster.start_device(1, &[NOTES])];
    save_backup(&mut cluster);
    devices[0].set_online(false);
    devices[0].create_note(1, 1, "1");
    let mutation_id = devices[0].create_note(2, 1, "2");
    assert_eq!(undo_write(&mut devices[0], mutation_id), Json::Null);
    devices[0].create_note(3, 1, "3");
    reconnect(&cluster, &mut devices[0]);
    restore_while_offline(&mut cluster, &mut devices);
    cluster.declare_restore();
    reconnect(&cluster, &mut devices[0]);
    assert_eq!(cluster.run_sql(NOTES_SQL), "1 3");
    assert_eq!(devices[0].get_rejections(), Vec::<Json>::new());
    assert_eq!(get_verdict(&mut devices[0], mutation_id), "undone");
}
