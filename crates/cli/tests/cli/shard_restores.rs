//! Restores of a shard whose devices or keys have moved since the backup.

use std::collections::BTreeSet;

use rand::prelude::*;

use crate::device_replays::save_backup;
use crate::harness::*;
use crate::shards::{copy_depot, run_shards_command, start_shards};

const USAGE: &str = "my_recent_part_usage";

/// Returns when shard `index` serves the device and has decided all its writes.
fn connect_to_shard(shards: &[Cluster; 2], device: &mut DeviceProcess, index: usize) {
    device.set_token(shards[0].create_token(1, json!({"depot_id": 3 + index})));
    device.set_online(true);
    let (url, count) =
        (shards[index].nodes[0].get_url(), device.get_status()["last_mutation_id"].to_string());
    device.wait_until("the shard serves the device", |_, status| status["url"] == url);
    shards[index]
        .wait_for_sql("SELECT coalesce(sum(sequence), 0) FROM muster.write_streams", &count);
    shards[index].wait_until_settled(device);
}

fn write_note(shard: &Cluster, device: &mut DeviceProcess, number: u64) {
    device.create_note(number, 1, &number.to_string());
    shard.wait_until_settled(device);
}

/// The numbers of the notes that the device reports.
fn list_reported_notes(device: &mut DeviceProcess) -> Vec<u64> {
    let get_number = |json: &Json| {
        assert_eq!(json["code"], "lost", "{json}");
        json["args"]["body"].as_str().unwrap().parse().unwrap()
    };
    device.get_rejections().iter().map(get_number).collect()
}

fn list_notes(shard: &Cluster) -> Vec<u64> {
    shard
        .run_sql("SELECT body FROM notes ORDER BY id")
        .lines()
        .map(|line| line.parse().unwrap())
        .collect()
}

#[test]
fn device_on_another_shard_reports_what_a_restore_has_lost_without_returning() {
    let mut shards = start_shards();
    let mut device = shards[0].start_device(1, &[]);
    write_note(&shards[0], &mut device, 1);
    save_backup(&mut shards[0]);
    write_note(&shards[0], &mut device, 2);
    connect_to_shard(&shards, &mut device, 1);
    write_note(&shards[1], &mut device, 3);
    shards[0].restore_database();
    shards[0].declare_restore();
    device.wait_until("the loss is reported", |_, status| status["rejection_count"] == 1);
    assert_eq!(list_reported_notes(&mut device), [2]);
    assert_eq!(shards.each_ref().map(list_notes), [[1], [3]]);
}

#[test]
fn shard_that_is_restored_to_before_a_move_does_not_serve_the_key_or_report_its_writes() {
    let mut shards = start_shards();
    let mut device = shards[0].start_device(1, &[USAGE]);
    save_backup(&mut shards[0]);
    device.log_part(1);
    shards[0].wait_until_settled(&mut device);
    expect_success(run_shards_command(&shards, &["fence", "3"]));
    copy_depot(&shards[0], &shards[1]);
    expect_success(run_shards_command(&shards, &["assign", "3", "1"]));
    shards[1].wait_until_settled(&mut device);

    shards[0].restore_database();
    shards[0].nodes[0].restart_empty();
    for is_declared in [false, true] {
        if is_declared {
            shards[0].declare_restore();
        }
        let hello = create_hello(&shards[0].create_token(1, json!({})), Vec::new());
        wait_until("the restored shard redirects the key", || {
            let mut connection = RawConnection::open(&shards[0].nodes[0], hello.clone());
            connection.receive(|message| match message {
                muster_protocol::ServerMessage::Welcome { .. } => {
                    panic!("the restored shard serves the key")
                }
                muster_protocol::ServerMessage::Close { error, .. } => {
                    Some(error.code == muster_protocol::ErrorCode::Redirect)
                }
                _ => None,
            })
        });
    }
    shards[1].run_sql("UPDATE muster.shard_devices SET is_owned = false");
    device.restart(true);
    device.log_part(2);
    shards[1].wait_until_settled(&mut device);
    assert_eq!(device.get_rejections(), [] as [Json; 0]);
    assert_eq!(shards[1].run_sql("SELECT count(*) FROM part_usage"), "2");
}

#[test]
fn restored_shard_does_not_repeat_a_write_of_another_shard_before_the_declaration() {
    let mut shards = start_shards();
    let mut device = shards[0].start_device(1, &[USAGE]);
    write_note(&shards[0], &mut device, 1);
    save_backup(&mut shards[0]);
    connect_to_shard(&shards, &mut device, 1);
    shards[1].nodes[0]
        .proxy
        .hold_from_node(|message| is_checkpoint(message) || is_push_reply(message));
    device.create_note(2, 1, "2");
    shards[1].wait_for_sql("SELECT count(*) FROM notes", "1");
    device.set_online(false);
    shards[0].restore_database();
    shards[0].nodes[0].restart_empty();
    connect_to_shard(&shards, &mut device, 0);
    assert_eq!(shards.each_ref().map(list_notes), [[1], [2]]);
}

#[test]
fn operator_rejects_a_waiting_replay_once_the_restored_shard_owns_its_device() {
    let mut shards = start_shards();
    let mut device = shards[0].start_device(1, &[]);
    save_backup(&mut shards[0]);
    device.log_part(1);
    write_note(&shards[0], &mut device, 2);
    shards[0].restore_database();
    shards[0].run_sql("ALTER TABLE part_usage ADD unit text NOT NULL");
    shards[0].wait_for_sql("SELECT sequence FROM muster.waiting_writes", "1");
    let id = shards[0].run_sql("SELECT stream_id || ':1' FROM muster.waiting_writes");
    device.set_online(false);
    wait_until("the session has ended", || {
        shards[0].nodes[0].read_metric("muster_sessions") == 0.0
    });
    shards[0].declare_restore();
    let rejection = ["reject", "--subject", "technician-1", "--write", &id];
    assert_contains(
        &expect_failure(shards[0].try_command(&rejection)),
        "until the device has connected",
    );
    device.set_online(true);
    device.wait_until_blocked("23502");
    shards[0].run_command(&rejection);
    connect_to_shard(&shards, &mut device, 0);
    assert_eq!(list_notes(&shards[0]), [2]);
    assert_eq!(device.get_rejections()[0]["code"], "rejected_by_operator");
}

#[test]
fn fence_that_overlaps_an_assignment_causes_no_false_loss() {
    let mut shards = start_shards();
    let mut device = shards[0].start_device(1, &[USAGE]);
    save_backup(&mut shards[0]);
    device.log_part(1);
    shards[0].wait_until_settled(&mut device);
    device.set_online(false);
    expect_success(run_shards_command(&shards, &["fence", "3"]));
    copy_depot(&shards[0], &shards[1]);
    std::thread::scope(|scope| {
        let mut assignment = None;
        let urls = shards.each_ref().map(|item| item.database_url.clone());
        let run_command = move |action: &[&str]| {
            run_muster(
                &[&["shards", "--database-url", &urls[0], "--database-url", &urls[1]], action]
                    .concat(),
            )
        };
        // The assignment stops after it has added the key, and a slow second fence reaches shard 1 then.
        shards[0].run_with_table_locked("muster.write_effects", || {
            assignment = Some(scope.spawn(move || run_command(&["assign", "3", "1"])));
            shards[1]
                .wait_for_sql("SELECT count(*) FROM muster.shard_keys WHERE shard_key = '3'", "1");
            expect_success(run_muster(&[
                "shards",
                "--database-url",
                &shards[1].database_url,
                "fence",
                "3",
            ]));
        });
        expect_failure(assignment.unwrap().join().unwrap());
    });
    expect_success(run_shards_command(&shards, &["assign", "3", "1"]));
    shards[0].restore_database();
    shards[0].declare_restore();
    device.log_part(2);
    device.set_online(true);
    shards[1].wait_until_settled(&mut device);
    assert_eq!(device.get_rejections(), [] as [Json; 0]);
    assert_eq!(shards[1].run_sql("SELECT count(*) FROM part_usage"), "2");
}

/// A device changes shard, online or offline, while shards are saved and restored. In the end each
/// note is on the shard that confirmed it, or on none and reported. Returns the number of reports.
fn check_history(seed: u64) -> usize {
    let mut random = StdRng::seed_from_u64(seed);
    let mut shards = start_shards();
    let mut device = shards[0].start_device(1, &[]);
    shards.iter_mut().for_each(save_backup);
    let (mut index, mut written) = (0, [BTreeSet::new(), BTreeSet::new()]);
    for number in 1..=12 {
        let step = random.random_range(0..10);
        if step == 0 {
            save_backup(shards.choose_mut(&mut random).unwrap());
        } else if step < 4 {
            device.set_online(random.random_bool(0.5));
            let shard = shards.choose_mut(&mut random).unwrap();
            shard.restore_database();
            shard.declare_restore();
        }
        if random.random_bool(0.4) {
            index = 1 - index;
        }
        connect_to_shard(&shards, &mut device, index);
        write_note(&shards[index], &mut device, number);
        written[index].insert(number);
    }
    let mut reported = Vec::new();
    wait_until(&format!("each note of seed {seed} is present or reported"), || {
        reported = list_reported_notes(&mut device);
        shards.iter().zip(&written).all(|(shard, numbers)| {
            numbers
                .iter()
                .copied()
                .filter(|number| !reported.contains(number))
                .eq(list_notes(shard))
        })
    });
    reported.len()
}

/// `MUSTER_HISTORY_COUNT` sets the number of seeds.
#[test]
fn each_write_of_a_device_that_changes_shard_is_present_or_reported() {
    let count = std::env::var("MUSTER_HISTORY_COUNT").map_or(2, |text| text.parse().unwrap());
    assert!((0..count).map(check_history).sum::<usize>() > 0, "no history lost a write");
}
