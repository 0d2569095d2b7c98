//! What a replay after a database restore may and may not change.

use std::collections::BTreeMap;
use std::ops::Range;

use muster_cluster::Installation;
use rand::prelude::*;

use crate::harness::*;

const CELLS_SQL: &str = r#"
    CREATE TABLE cells (id integer PRIMARY KEY, a text COLLATE "C" NOT NULL DEFAULT 'first',
                        b text COLLATE "C" NOT NULL DEFAULT 'first', total integer NOT NULL DEFAULT 0);
    INSERT INTO cells SELECT generate_series(0, 3)"#;
const CELL_MUTATIONS: &str = "
-- name: set_a
-- access: public
UPDATE cells SET a = :value WHERE id = :id;
-- name: set_b
-- access: public
UPDATE cells SET b = coalesce(:value, b) WHERE id = :id;
-- name: add_one
-- access: public
-- after restore: apply
UPDATE cells SET total = total + 1 WHERE id = :id;
-- name: delete_cell
-- access: public
DELETE FROM cells WHERE id = :id;";
const VALUES_SQL: &str = "SELECT string_agg(a, ' ' ORDER BY id) FROM cells";

/// A cluster with the table `cells` and a backup, and its connected devices.
fn start_with_backup<const COUNT: usize>() -> (Cluster, [DeviceProcess; COUNT]) {
    let mut cluster = Cluster::start(0);
    cluster.run_sql(CELLS_SQL);
    cluster.deploy_extra_mutations(CELL_MUTATIONS);
    cluster.add_node(|_| {});
    let devices = std::array::from_fn(|index| cluster.start_device(index as u64 + 1, &[]));
    save_backup(&mut cluster);
    (cluster, devices)
}

/// A dump has no commit times, so its rows are as old as its last mark.
pub fn save_backup(cluster: &mut Cluster) {
    let xid = cluster.run_sql("SELECT pg_current_xact_id()");
    cluster.wait_for_sql(&format!("SELECT max(next_xid) > {xid} FROM muster.clock_marks"), "t");
    // Marks are committed asynchronously, and this commit flushes them.
    cluster.run_sql("SELECT pg_logical_emit_message(true, 'flush', '')");
    cluster.database.get_process().save_disk().unwrap();
}

/// Returns the mutation's id once it has its verdict.
fn write_cell(
    cluster: &Cluster,
    device: &mut DeviceProcess,
    name: &str,
    id: usize,
    value: &str,
) -> u64 {
    let arguments =
        if value.is_empty() { json!({"id": id}) } else { json!({"id": id, "value": value}) };
    let mutation_id = device.mutate(name, arguments);
    cluster.wait_until_settled(device);
    mutation_id
}

pub fn restore_while_offline(cluster: &mut Cluster, devices: &mut [DeviceProcess]) {
    devices.iter_mut().for_each(|device| device.set_online(false));
    cluster.restore_database();
}

/// Declares a restore, and sets the sequences back: a later insert gets the key that it would have got
/// before the declaration. The devices must be offline.
pub fn declare_and_reissue_keys(cluster: &Cluster) {
    let rewind_sql = cluster.run_sql(
        "SELECT format('SELECT setval(%L, %s, %L);', sequencename, coalesce(last_value, start_value), last_value IS NOT NULL)
         FROM pg_sequences WHERE schemaname = 'public'",
    );
    cluster.declare_restore();
    cluster.run_sql(&rewind_sql);
}

/// Returns when the database has a verdict on each of the device's writes.
pub fn reconnect(cluster: &Cluster, device: &mut DeviceProcess) {
    device.set_online(true);
    let (subject, count) =
        (&device.get_claims()["sub"], device.get_status()["last_mutation_id"].to_string());
    let sql = "SELECT coalesce(sum(sequence), 0) FROM muster.write_streams";
    cluster.wait_for_sql(&format!("{sql} WHERE subject = '{}'", subject.as_str().unwrap()), &count);
    cluster.wait_until_settled(device);
}

fn list_rejections(device: &mut DeviceProcess) -> Vec<String> {
    let format = |json: &Json| format!("{} {}", json["args"]["id"], json["code"].as_str().unwrap());
    device.get_rejections().iter().map(format).collect()
}

#[test]
fn later_write_wins_a_replay_in_either_order_and_the_earlier_one_is_reported() {
    let (mut cluster, mut devices) = start_with_backup::<2>();
    for (index, id, value) in
        [(0, 0, "older"), (1, 0, "newer"), (1, 1, "older"), (0, 1, "newer"), (0, 2, "older")]
    {
        write_cell(&cluster, &mut devices[index], "set_a", id, value);
    }
    write_cell(&cluster, &mut devices[1], "set_b", 2, "newer");
    restore_while_offline(&mut cluster, &mut devices);
    cluster.declare_restore();
    devices.iter_mut().rev().for_each(|device| reconnect(&cluster, device));
    assert_eq!(cluster.run_sql(VALUES_SQL), "newer newer first first");
    assert_eq!(cluster.run_sql("SELECT b FROM cells WHERE id = 2"), "newer");
    assert_eq!(
        devices.each_mut().map(list_rejections),
        [vec!["0 superseded", "2 superseded"], vec![]]
    );
}

#[test]
fn replay_keeps_edits_that_were_made_after_the_restore_and_adds_an_increment_whose_guard_suffices()
{
    let (mut cluster, mut devices) = start_with_backup::<1>();
    for (name, id, value) in [
        ("set_a", 0, "lost"),
        ("set_a", 1, "lost"),
        ("delete_cell", 2, ""),
        ("set_a", 3, "lost"),
        ("add_one", 0, ""),
    ] {
        write_cell(&cluster, &mut devices[0], name, id, value);
    }
    cluster.nodes[0].process.stop().unwrap();
    restore_while_offline(&mut cluster, &mut devices);
    // No node sees the first edit, and PostgreSQL restarts before one does.
    cluster.run_sql("UPDATE cells SET a = 'office', total = 10 WHERE id = 0");
    cluster.database.restart();
    cluster.nodes[0].restart_empty();
    cluster.declare_restore();
    cluster.run_sql("UPDATE cells SET a = 'office' WHERE id IN (1, 2)");
    reconnect(&cluster, &mut devices[0]);
    assert_eq!(cluster.run_sql(VALUES_SQL), "office office office lost");
    assert_eq!(cluster.run_sql("SELECT total FROM cells WHERE id = 0"), "11");
    assert_eq!(list_rejections(&mut devices[0]), ["0 superseded", "1 superseded", "2 superseded"]);
}

#[test]
fn replay_applies_to_rows_that_changed_while_no_node_ran_before_a_cold_backup() {
    let (mut cluster, mut devices) = start_with_backup::<1>();
    cluster.nodes[0].process.stop().unwrap();
    cluster.run_sql("UPDATE cells SET a = 'saved'");
    cluster.database.get_process().stop().unwrap();
    cluster.database.get_process().save_disk().unwrap();
    cluster.database.restart();
    cluster.nodes[0].restart_empty();
    write_cell(&cluster, &mut devices[0], "set_a", 0, "replayed");
    restore_while_offline(&mut cluster, &mut devices);
    cluster.declare_restore();
    reconnect(&cluster, &mut devices[0]);
    assert_eq!(cluster.run_sql(VALUES_SQL), "replayed saved saved saved");
}

pub fn dump_database(cluster: &Cluster) -> String {
    let mut command = Installation::find().unwrap().create_command("pg_dump");
    expect_success(command.arg(&cluster.database_url).output().unwrap())
}

pub fn load_dump(cluster: &mut Cluster, dump: &str) {
    cluster.nodes[0].process.stop().unwrap();
    cluster.run_command(&["uninstall", "--discard-write-streams"]);
    cluster.run_sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    cluster.run_sql(dump);
}

#[test]
fn replay_into_a_loaded_dump_tells_its_rows_from_later_edits() {
    let (mut cluster, [mut device]) = start_with_backup();
    let dump = dump_database(&cluster);
    (0..2).for_each(|id| _ = write_cell(&cluster, &mut device, "set_a", id, "lost"));
    load_dump(&mut cluster, &dump);
    cluster.run_sql("UPDATE cells SET a = 'office' WHERE id = 0");
    cluster.nodes[0].restart_empty();
    cluster.declare_restore();
    reconnect(&cluster, &mut device);
    assert_eq!(cluster.run_sql(VALUES_SQL), "office lost first first");
    assert_eq!(list_rejections(&mut device), ["0 superseded"]);
}

#[test]
fn rejection_is_withdrawn_when_a_second_restore_brings_its_write_back() {
    let (mut cluster, mut devices) = start_with_backup::<1>();
    write_cell(&cluster, &mut devices[0], "set_a", 0, "written");
    let later_backup = dump_database(&cluster);
    restore_while_offline(&mut cluster, &mut devices);
    cluster.run_sql("DELETE FROM cells WHERE id = 0");
    cluster.declare_restore();
    let [device] = &mut devices;
    device.set_online(true);
    device.wait_until("the replay is rejected", |_, status| status["rejection_count"] == 1);

    load_dump(&mut cluster, &later_backup);
    cluster.nodes[0].restart_empty();
    device.wait_until("the rejection is withdrawn", |_, status| status["rejection_count"] == 0);
    assert!(device.events.contains(&json!({"event": "rejection_withdrawn", "mutation_id": 1})));
    assert_eq!(cluster.run_sql(VALUES_SQL), "written first first first");
}

#[test]
fn write_to_a_copy_is_not_replayed_into_the_original_and_can_be_discarded() {
    let mut production = Cluster::start(1);
    let mut device = production.start_device(1, &[NOTES]);
    // The declaration of an earlier restore allows no replay of a later write.
    production.declare_restore();
    let mut staging = Cluster::start(0);
    let credentials = production.credentials.clone();
    staging
        .add_node(|config| config.auth = credentials.create_config("", config.listen, false).auth);
    load_dump(&mut staging, &dump_database(&production));
    staging.nodes[0].restart_empty();
    let production_urls =
        std::mem::replace(&mut device.options.urls, vec![staging.nodes[0].get_url()]);
    device.restart(true);
    let test_write_id = device.create_note(1, 1, "A test");
    staging.wait_until_settled(&mut device);

    device.options.urls = production_urls;
    device.restart(true);
    device.create_note(2, 1, "Real");
    device.wait_until_blocked("restore_not_declared");
    assert_eq!(production.nodes[0].read_metric("muster_undeclared_restore_devices"), 1.0);
    assert_eq!(production.run_sql("SELECT count(*) FROM notes"), "0");
    assert_eq!(device.get_numbers(NOTES).len(), 2);
    let replay_flags =
        Vec::from_iter(device.get_pending_writes().iter().map(|write| write["is_replay"].clone()));
    assert_eq!(replay_flags, [true, false]);

    device.request(json!({"op": "discard_write", "mutation_id": test_write_id}));
    production.wait_until_settled(&mut device);
    assert_eq!(production.run_sql("SELECT body FROM notes"), "Real");

    // Nor is a write to the original replayed into the copy.
    production.nodes[0].process.stop().unwrap();
    device.options.urls = vec![staging.nodes[0].get_url()];
    device.restart(true);
    device.wait_until_blocked("restore_not_declared");
    assert_eq!(staging.run_sql("SELECT body FROM notes"), "A test");
}

#[test]
fn declaration_revokes_again_and_a_replay_keeps_the_claims_of_its_time() {
    let mut cluster = Cluster::start(1);
    let mut devices = [1, 2].map(|id| cluster.start_device(id, &[STOCK]));
    cluster.database.get_process().save_disk().unwrap();
    for (device, number) in devices.iter_mut().zip(1..) {
        device.log_part(number);
        cluster.wait_until_settled(device);
        device.set_online(false);
    }
    devices[0].set_token(cluster.create_token(1, json!({"depot_id": 4})));
    cluster.run_command(&["revoke", "--subject", "technician-2"]);
    let path = cluster.get_path("revocations.json");
    std::fs::write(&path, cluster.run_command(&["revocations"])).unwrap();
    let wait_for_refusal = |cluster: &Cluster, name: &str| {
        let options =
            DeviceOptions { store_path: cluster.get_path(name), ..cluster.get_device_options(2) };
        DeviceProcess::start(options).wait_for_connection("token_required");
    };
    wait_for_refusal(&cluster, "before.store");
    cluster.restore_database();
    // A node that was running remembers the revocation, and one with an empty disk needs its record.
    devices[0].restart(true);
    devices[0].wait_until_blocked("restore_not_declared");
    let epoch = cluster.run_sql("SELECT muster.get_epoch()");
    let sql =
        format!("SELECT count(*) FROM muster.clock_marks WHERE epoch = {epoch} AND NOT is_start");
    wait_until("the node has read the restored database", || cluster.run_sql(&sql) == "1");
    wait_for_refusal(&cluster, "after.store");
    cluster.nodes[0].process.kill().unwrap();
    cluster.run_sql("DELETE FROM muster.lost_revocations");
    cluster.nodes[0].restart_empty();
    devices[1].restart(true);
    devices[1].wait_until_blocked("restore_not_declared");
    assert_eq!(cluster.get_stock(3), 1000);
    assert_eq!(cluster.try_command(&["restore"]).status.code(), Some(2));

    cluster.run_command(&["restore", "--revocations", path.to_str().unwrap()]);
    devices[1].wait_for_connection("token_required");
    cluster.wait_until_settled(&mut devices[0]);
    assert_eq!((cluster.get_stock(3), cluster.get_stock(4)), (999, 1000));
    assert_eq!(devices[0].get_rejections(), [] as [Json; 0]);
}

#[test]
fn forged_receipt_does_not_run_a_write_with_other_claims() {
    use muster_protocol::{ClientMessage, PushReply, Receipt, Replay};
    let cluster = Cluster::start(1);
    cluster.declare_restore();
    let hello = create_hello(&cluster.create_token(1, json!({})), Vec::new());
    let mut connection = RawConnection::open(&cluster.nodes[0], hello);
    let notes = vec![create_pushed_note(1, 2, "As another technician")];
    let ClientMessage::Push(mut push) = create_push(cluster.nodes[0].get_epoch(), 1, notes) else {
        unreachable!()
    };
    let receipt = Receipt {
        stream_id: push.stream_id,
        first_sequence: 1,
        last_sequence: 1,
        decided_at_us: 1,
        is_time_exact: true,
        proof: vec![0; 56].into(),
    };
    push.replay = Some(Replay { lost_after_us: 1, receipts: vec![receipt] });
    connection
        .send_frame(muster_protocol::encode_client_frame(&[ClientMessage::Push(push)]).into());
    assert!(matches!(connection.receive_push_reply(), PushReply::Committed(_)));
    assert_eq!(cluster.run_sql("SELECT code FROM muster.rejections"), "claims_changed");
}

/// One write of a seeded history. Its index is its time and its value.
struct Write {
    /// The index of the device, and the mutation's id; `None` for the office.
    origin: Option<(usize, u64)>,
    row: usize,
    column: &'static str,
    /// A restore has lost this write of the office.
    is_lost: bool,
}

/// The first index of the writes that can contest the one at `write_index`: the later ones, and those
/// after the backup of a restore that lost it. `lost_ranges` has the indexes that each restore lost.
pub fn find_first_contesting_index(write_index: usize, lost_ranges: &[Range<usize>]) -> usize {
    let ranges = lost_ranges.iter().filter(|range| range.contains(&write_index));
    ranges.map(|range| range.start).min().unwrap_or(write_index)
}

/// Devices and the office write, the database is saved and restored, and some devices stay away
/// through several restores. In the end each value is that of its last write that is neither lost
/// nor reported, every increment counts once, and only a write whose row has another writer since its backup is reported.
fn check_history(seed: u64) -> usize {
    let mut random = StdRng::seed_from_u64(seed);
    let (mut cluster, mut devices) = start_with_backup::<3>();
    let (mut writes, mut saved_count, mut is_online) = (Vec::<Write>::new(), 0, [true; 3]);
    let mut lost_ranges = Vec::new();
    for _ in 0..4 {
        for _ in 0..random.random_range(5..14) {
            let (index, row) = (random.random_range(0..4), random.random_range(0..4));
            let column = *["a", "a", "b", "total"].choose(&mut random).unwrap();
            let value = if column == "total" { String::new() } else { writes.len().to_string() };
            let origin = if let Some(device) = devices.get_mut(index) {
                if !std::mem::replace(&mut is_online[index], true) {
                    reconnect(&cluster, device);
                }
                let name =
                    if column == "total" { "add_one".into() } else { format!("set_{column}") };
                Some((index, write_cell(&cluster, device, &name, row, &value)))
            } else {
                let sql = if column == "total" { "total + 1".into() } else { format!("'{value}'") };
                cluster.run_sql(&format!("UPDATE cells SET {column} = {sql} WHERE id = {row}"));
                None
            };
            writes.push(Write { origin, row, column, is_lost: false });
            if random.random_bool(0.1) {
                save_backup(&mut cluster);
                saved_count = writes.len();
            }
        }
        restore_while_offline(&mut cluster, &mut devices);
        cluster.declare_restore();
        is_online = [false; 3];
        lost_ranges.push(saved_count..writes.len());
        writes[saved_count..].iter_mut().for_each(|write| write.is_lost = write.origin.is_none());
    }
    devices.iter_mut().for_each(|device| reconnect(&cluster, device));

    let rejections = devices.each_mut().map(DeviceProcess::get_rejections);
    let (mut values, mut totals) = (BTreeMap::new(), [0; 4]);
    for (time, write) in writes.iter().enumerate().filter(|(_, write)| !write.is_lost) {
        let rejection = write.origin.and_then(|(index, id)| {
            rejections[index].iter().find(|item| item["mutation_id"] == id)
        });
        if let Some(rejection) = rejection {
            let get_writer = |write: &Write| write.origin.map(|(index, _)| index);
            let has_other_writer = writes[find_first_contesting_index(time, &lost_ranges)..]
                .iter()
                .any(|other| other.row == write.row && get_writer(other) != get_writer(write));
            let is_justified =
                rejection["code"] == "superseded" && write.column != "total" && has_other_writer;
            assert!(is_justified, "seed {seed}, write {time}, lost {lost_ranges:?}: {rejection}");
        } else if write.column == "total" {
            totals[write.row] += 1;
        } else {
            values.insert((write.row, write.column), time.to_string());
        }
    }
    let format_row = |row| {
        let [a, b] =
            ["a", "b"].map(|column| values.get(&(row, column)).map_or("first", String::as_str));
        format!("{a}|{b}|{}", totals[row])
    };
    let expected = Vec::from_iter((0..4).map(format_row)).join("\n");
    assert_eq!(
        cluster.run_sql("SELECT a, b, total FROM cells ORDER BY id"),
        expected,
        "seed {seed}"
    );
    rejections.iter().map(Vec::len).sum()
}

/// `MUSTER_HISTORY_COUNT` sets the number of seeds.
#[test]
fn seeded_histories_with_repeated_restores_overwrite_no_later_write() {
    let count = std::env::var("MUSTER_HISTORY_COUNT").map_or(2, |text| text.parse().unwrap());
    assert!((0..count).map(check_history).sum::<usize>() > 0, "no history had a conflict");
}
