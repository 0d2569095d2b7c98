//! Several mutations as one write, through real devices and nodes.

use crate::device_replays::{reconnect, restore_while_offline, save_backup};
use crate::harness::*;
use crate::shards::start_shards;

const NOTES_SQL: &str = "SELECT string_agg(body, ' ' ORDER BY id) FROM notes";
const RESTORE_JOB_SQL: &str =
    "INSERT INTO jobs OVERRIDING SYSTEM VALUE SELECT * FROM saved_jobs WHERE id = make_id(2)";

/// One note for each `(note number, job number)`, whose body is its number.
fn list_note_calls(notes: &[(u64, u64)]) -> Json {
    let create_call = |&(number, job_number): &(u64, u64)| json!({"mutation": "create_note", "args": get_note_arguments(number, job_number, &number.to_string())});
    notes.iter().map(create_call).collect()
}

fn run_transaction(device: &mut DeviceProcess, calls: Json) -> u64 {
    device.request(json!({"op": "run_transaction", "calls": calls}))["mutation_id"]
        .as_u64()
        .unwrap()
}

fn list_rejections(device: &mut DeviceProcess) -> Vec<String> {
    let format =
        |json: &Json| format!("{} {}", json["mutation_id"], json["code"].as_str().unwrap());
    device.get_rejections().iter().map(format).collect()
}

#[test]
fn transaction_is_saved_shown_applied_and_rejected_as_a_whole() {
    let cluster = Cluster::start(1);
    cluster.run_sql("CREATE TABLE saved_jobs AS TABLE jobs");
    let mut device = cluster.start_device(1, &[NOTES]);
    device.set_online(false);
    let first_event = device.events.len();
    let mut invalid = list_note_calls(&[(7, 1), (8, 1)]);
    invalid[1]["args"]["body"] = json!([]);
    for (calls, code, message) in [
        (invalid, "invalid_arguments", "call 2, of create_note"),
        (json!([]), "invalid_arguments", "1 to 100 calls"),
        (list_note_calls(&[(7, 1); 101]), "limit_exceeded", "1 to 100 calls"),
        (json!([{"mutation": "$transaction"}]), "unknown_mutation", "$transaction"),
    ] {
        let error =
            device.try_request(json!({"op": "run_transaction", "calls": calls}))["error"].take();
        assert_eq!(error["code"], code);
        assert_contains(error["message"].as_str().unwrap(), message);
    }
    let rejected_calls = list_note_calls(&[(3, 1), (4, 2)]);
    for calls in [
        list_note_calls(&[(1, 1), (2, 1)]),
        rejected_calls.clone(),
        list_note_calls(&[(5, 1), (6, 1)]),
    ] {
        run_transaction(&mut device, calls);
    }
    device.kill();
    device.restart(false);
    let pending = device.get_pending_writes();
    assert_eq!((pending.len(), &pending[1]["mutation"]), (3, &json!("$transaction")));
    assert_eq!(pending[1]["args"]["calls"][1]["args"]["body"], "4");

    cluster.run_sql("DELETE FROM jobs WHERE id = make_id(2)");
    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    assert_eq!(cluster.run_sql(NOTES_SQL), "1 2 5 6");
    assert_eq!(list_rejections(&mut device), ["2 no_row"]);
    assert_eq!(device.get_rejections()[0]["args"], pending[1]["args"]);
    let counts = device.get_history(NOTES, first_event, |result| read_numbers(result).len());
    assert!(counts.iter().all(|count| count % 2 == 0), "{counts:?}");

    let arguments = device.get_rejections()[0]["args"].take();
    cluster.run_sql(RESTORE_JOB_SQL);
    device.mutate("$transaction", arguments);
    cluster.wait_until_settled(&mut device);
    assert_eq!(cluster.run_sql(NOTES_SQL), "1 2 3 4 5 6");
}

#[test]
fn waiting_transaction_shows_its_calls_and_is_discarded_as_a_whole() {
    let cluster = Cluster::start(1);
    cluster.run_sql("ALTER TABLE notes ADD site text NOT NULL");
    let mut device = cluster.start_device(1, &[NOTES]);
    let start = json!({"mutation": "start_job", "args": {"job_id": make_id(2), "occurred_at": "2030-01-01T00:00:00Z"}});
    let mutation_id = run_transaction(&mut device, json!([start, list_note_calls(&[(1, 1)])[0]]));
    device.wait_until_blocked("23502");
    let waiting = &cluster.read_report(&["waiting"])[0];
    assert_eq!(waiting["arguments"]["calls"][1]["arguments"]["body"], "1");
    device.request(json!({"op": "discard_write", "mutation_id": mutation_id}));
    cluster.wait_until_settled(&mut device);
    assert_eq!(list_rejections(&mut device), ["1 discarded"]);
    assert_eq!(
        cluster.run_sql("SELECT arguments #>> '{calls,0,mutation}' FROM muster.rejections"),
        "start_job"
    );
    assert_eq!(
        cluster.run_sql("SELECT status = 'in_progress' FROM jobs WHERE id = make_id(2)"),
        "f"
    );
}

#[test]
fn replay_applies_or_rejects_each_transaction_as_a_whole() {
    let mut cluster = Cluster::start(1);
    let mut devices = [cluster.start_device(1, &[NOTES])];
    save_backup(&mut cluster);
    run_transaction(&mut devices[0], list_note_calls(&[(1, 1), (2, 1)]));
    run_transaction(&mut devices[0], list_note_calls(&[(3, 1), (4, 2)]));
    cluster.wait_until_settled(&mut devices[0]);
    restore_while_offline(&mut cluster, &mut devices);
    cluster.declare_restore();
    cluster.run_sql("DELETE FROM jobs WHERE id = make_id(2)");
    reconnect(&cluster, &mut devices[0]);
    assert_eq!(cluster.run_sql(NOTES_SQL), "1 2");
    assert_eq!(list_rejections(&mut devices[0]), ["2 no_row"]);
}

#[test]
fn transaction_whose_reply_was_lost_is_applied_once_after_the_token_changes_shard() {
    let shards = start_shards();
    let mut device = shards[0].start_device(1, &[NOTES]);
    let proxy = &shards[0].nodes[0].proxy;
    proxy.hold_from_node(|message| is_checkpoint(message) || is_push_reply(message));
    run_transaction(&mut device, list_note_calls(&[(1, 1), (2, 1)]));
    shards[0].wait_for_sql(NOTES_SQL, "1 2");
    device.set_online(false);
    proxy.drop_connections();
    proxy.release_messages();
    run_transaction(&mut device, list_note_calls(&[(3, 1), (4, 1)]));
    device.set_token(shards[0].create_token(1, json!({"depot_id": 4})));
    device.set_online(true);
    shards[1].wait_until_settled(&mut device);
    assert_eq!(shards.each_ref().map(|shard| shard.run_sql(NOTES_SQL)), ["1 2", "3 4"]);
    assert_eq!(device.get_rejections(), Vec::<Json>::new());
}
