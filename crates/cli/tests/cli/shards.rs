//! Two shards, with the depot as the shard claim.

use muster_protocol::{ClientMessage, ErrorCode, PushReply, PushedMutation};

use crate::harness::*;

const JOBS: &str = "my_open_jobs_by_priority";
const NOTES: &str = "my_recent_notes";
const USAGE: &str = "my_recent_part_usage";

/// Shard 0 serves depot 3 and shard 1 depot 4. Both accept the tokens of shard 0.
pub fn start_shards() -> [Cluster; 2] {
    let mut shards = [Cluster::start(0), Cluster::start(0)];
    let urls: Vec<_> = shards.iter().map(|shard| shard.database_url.clone()).collect();
    expect_success(run_shards_command(&shards, &["assign", "3", "0"]));
    expect_success(run_shards_command(&shards, &["assign", "4", "1"]));
    let credentials = shards[0].credentials.clone();
    for shard in &mut shards {
        shard.add_node(|config| {
            config.auth = credentials.create_config("", config.listen, false).auth;
            config.routing.shard_claim = Some("depot_id".into());
            config.routing.shard_database_urls = urls.clone();
        });
    }
    shards
}

pub fn run_shards_command(shards: &[Cluster; 2], arguments: &[&str]) -> std::process::Output {
    let urls = shards.iter().flat_map(|shard| ["--database-url", &shard.database_url]);
    run_muster(
        &["shards"].into_iter().chain(urls).chain(arguments.iter().copied()).collect::<Vec<_>>(),
    )
}

fn get_stock(shard: &Cluster, depot_id: u32) -> String {
    shard.run_sql(&format!(
        "SELECT quantity_on_hand::integer FROM depot_stock WHERE depot_id = {depot_id}"
    ))
}

#[test]
fn device_finds_its_shard_from_any_address() {
    let shards = start_shards();
    let mut device = DeviceProcess::start(shards[0].get_device_options(3));
    device.subscribe(USAGE, json!({}));
    device.log_part(1);
    shards[1].wait_until_settled(&mut device);
    assert_eq!(device.get_status()["url"], shards[1].nodes[0].get_url());
    assert_eq!([get_stock(&shards[0], 4), get_stock(&shards[1], 4)], ["1000", "999"]);

    for (claims, code) in [
        (json!({"depot_id": 5}), ErrorCode::Unavailable),
        (json!({"depot_id": null}), ErrorCode::InvalidToken),
    ] {
        let hello = create_hello(&shards[0].create_token(1, claims), Vec::new());
        assert_eq!(RawConnection::open(&shards[0].nodes[0], hello).receive_close().code, code);
    }
}

#[test]
fn write_whose_reply_was_lost_is_applied_once_after_the_token_changes_shard() {
    let shards = start_shards();
    let mut device = shards[0].start_device(1, &[USAGE, NOTES]);
    device.log_part(1);
    shards[0].wait_until_settled(&mut device);
    let proxy = &shards[0].nodes[0].proxy;
    proxy.hold_from_node(|message| is_checkpoint(message) || is_push_reply(message));
    device.log_part(2);
    device.create_note(1, 1, "Applied on the old shard");
    device.create_note(2, 99, "Rejected on the old shard");
    shards[0].wait_for_sql("SELECT sequence FROM muster.write_streams", "4");
    device.set_online(false);
    proxy.drop_connections();
    proxy.release_messages();
    device.log_part(3);
    device.create_note(3, 1, "Applied on the new shard");

    device.set_token(shards[0].create_token(1, json!({"depot_id": 4})));
    device.set_online(true);
    shards[1].wait_until_settled(&mut device);
    let rejections = device.get_rejections();
    let verdicts: Vec<_> = rejections
        .iter()
        .map(|rejection| json!([rejection["mutation_id"], rejection["code"]]))
        .collect();
    assert_eq!(verdicts, [json!([4, "no_row"]), json!([5, "claims_changed"])]);
    assert_eq!(
        [get_stock(&shards[0], 3), get_stock(&shards[1], 3), get_stock(&shards[1], 4)],
        ["998", "1000", "1000"]
    );
    assert_eq!(shards[1].run_sql("SELECT body FROM notes"), "Applied on the new shard");

    device.set_token(shards[0].create_token(1, json!({})));
    device.log_part(4);
    shards[0].wait_until_settled(&mut device);
    assert_eq!(shards[0].run_sql("SELECT body FROM notes"), "Applied on the old shard");
    assert_eq!(get_stock(&shards[0], 3), "997");
    assert!(!device.events.iter().any(|event| event["event"] == "replay"));
}

#[test]
fn devices_that_change_shard_at_once_each_keep_their_own_sequence() {
    const DEVICE_COUNT: u64 = 50;
    let shards = start_shards();
    let device_id = uuid::Uuid::from_bytes(RAW_DEVICE_ID.0);
    shards[0].run_sql(&format!(
        "INSERT INTO muster.shard_devices
         SELECT 'technician-' || id, '{device_id}', 1, true, '3' FROM generate_series(1, {DEVICE_COUNT}) AS id;
         INSERT INTO muster.write_streams
         SELECT 'technician-' || id, '{device_id}', '{device_id}', id FROM generate_series(1, {DEVICE_COUNT}) AS id"
    ));
    let sql = "SELECT count(*) FROM muster.shard_devices WHERE is_owned";
    wait_until("shard 1 owns every device", || {
        let connect = |_| RawConnection::connect(shards[1].nodes[0].config.listen);
        let mut connections = Vec::from_iter((0..DEVICE_COUNT).map(connect));
        for (id, connection) in (1..).zip(&mut connections) {
            let token = shards[0].create_token(id, json!({"depot_id": 4}));
            connection.send_message(ClientMessage::Hello(create_hello(&token, Vec::new())));
        }
        connections.iter_mut().for_each(|connection| connection.receive(|_| Some(())));
        shards[1].run_sql(sql) == DEVICE_COUNT.to_string()
    });
    assert_eq!(shards[0].run_sql(sql), "0");
    let sql = "SELECT count(*) FROM muster.write_streams WHERE subject = 'technician-' || sequence";
    assert_eq!(shards[1].run_sql(sql), DEVICE_COUNT.to_string());
}

#[test]
fn stream_that_is_pushed_to_two_shards_at_once_applies_each_mutation_once() {
    const NOTE_COUNT: u64 = 40;
    let shards = start_shards();
    std::thread::scope(|scope| {
        for (shard, depot_id) in shards.iter().zip([3, 4]) {
            let hello =
                create_hello(&shards[0].create_token(1, json!({"depot_id": depot_id})), Vec::new());
            let (address, epoch) = (shard.nodes[0].config.listen, shard.nodes[0].get_epoch());
            // Each attempt takes the device over, and pushes one more mutation than is decided.
            scope.spawn(move || {
                let mut last_sequence = 1;
                wait_until("every mutation is decided", || {
                    let notes: Vec<PushedMutation> =
                        (1..=last_sequence).map(|n| create_pushed_note(n, 1, "A")).collect();
                    let mut connection = RawConnection::connect(address);
                    let messages =
                        [ClientMessage::Hello(hello.clone()), create_push(epoch, 1, notes)];
                    connection.send_frame(muster_protocol::encode_client_frame(&messages).into());
                    last_sequence += connection.receive(|message| match message {
                        muster_protocol::ServerMessage::PushReply(reply) => {
                            Some(u64::from(matches!(reply, PushReply::Committed(_))))
                        }
                        muster_protocol::ServerMessage::Close { .. } => Some(0),
                        _ => None,
                    });
                    last_sequence > NOTE_COUNT
                });
            });
        }
    });
    let ids = shards.each_ref().map(|shard| shard.run_sql("SELECT id FROM notes"));
    let mut ids: Vec<_> = ids.iter().flat_map(|ids| ids.lines()).collect();
    ids.sort();
    assert_eq!(ids, (1..=NOTE_COUNT).map(make_id).collect::<Vec<_>>());
}

#[test]
fn move_during_a_pause_of_the_old_node_does_not_empty_a_list() {
    let shards = start_shards();
    let mut device = shards[0].start_device(1, &[USAGE]);
    device.log_part(1);
    shards[0].wait_until_settled(&mut device);
    let first_event = device.events.len();
    // The key returns before the node resumes, so no poll of the keys could notice the moves.
    shards[0].nodes[0].process.pause();
    for (source, target) in [(0, 1), (1, 0)] {
        expect_success(run_shards_command(&shards, &["fence", "3"]));
        copy_depot(&shards[source], &shards[target]);
        expect_success(run_shards_command(&shards, &["assign", "3", &target.to_string()]));
        shards[source].run_sql("DELETE FROM part_usage");
    }
    let sql = "SELECT count(*) FROM muster.shard_devices WHERE is_owned";
    shards[0].run_sql("UPDATE muster.shard_devices SET is_owned = false");
    shards[0].nodes[0].process.resume();
    wait_until("the device has connected again", || {
        device.get_status();
        shards[0].run_sql(sql) == "1"
    });
    shards[0].wait_until_settled(&mut device);
    assert_eq!(device.get_history(USAGE, first_event, |result| read_numbers(result).len()), [1]);
}

/// Replaces the rows of depot 3 that devices write to.
pub fn copy_depot(source: &Cluster, target: &Cluster) {
    for table in ["depot_stock", "part_usage"] {
        let rows =
            source.run_sql(&format!("COPY (SELECT * FROM {table} WHERE depot_id = 3) TO STDOUT"));
        target.run_sql(&format!(
            "DELETE FROM {table} WHERE depot_id = 3;\nCOPY {table} FROM STDIN;\n{rows}\n\\.\n"
        ));
    }
}

#[test]
fn key_moves_to_another_shard_under_load_with_no_write_lost_or_repeated() {
    let mut shards = start_shards();
    let mut offline = shards[0].start_device(2, &[JOBS, USAGE]);
    shards[0].nodes[0]
        .proxy
        .hold_from_node(|message| is_checkpoint(message) || is_push_reply(message));
    offline.log_part(1);
    shards[0].wait_for_sql("SELECT count(*) FROM part_usage", "1");
    offline.set_online(false);
    shards[0].nodes[0].proxy.drop_connections();
    shards[0].nodes[0].proxy.release_messages();
    offline.log_part(2);

    let mut online = shards[0].start_device(1, &[JOBS, USAGE]);
    let first_event = online.events.len();
    let mut write_count = 2;
    std::thread::scope(|scope| {
        let writer =
            |is_finished: &dyn Fn() -> bool, device: &mut DeviceProcess, count: &mut u64| {
                while !is_finished() {
                    *count += 1;
                    device.log_part(*count);
                    std::thread::sleep(std::time::Duration::from_millis(5));
                }
            };
        let procedure = scope.spawn(|| {
            shards[0].wait_for_sql("SELECT count(*) > 5 FROM part_usage", "t");
            assert_contains(
                &expect_failure(run_shards_command(&shards, &["assign", "3", "1"])),
                "fence it",
            );
            expect_success(run_shards_command(&shards, &["fence", "3"]));
            copy_depot(&shards[0], &shards[1]);
            expect_success(run_shards_command(&shards, &["assign", "3", "1"]));
        });
        writer(&|| procedure.is_finished(), &mut online, &mut write_count);
    });
    shards[1].wait_until_settled(&mut online);
    let keys = expect_success(run_shards_command(&shards, &["list", "--json"]));
    let expected = json!([
        {"key": "3", "shard_index": 1, "is_fenced": false, "device_count": 2},
        {"key": "4", "shard_index": 1, "is_fenced": false, "device_count": 0},
    ]);
    assert_eq!(serde_json::from_str::<Json>(&keys).unwrap(), expected);

    // The old shard's database is no longer needed, even by a device that was offline throughout.
    shards[0].database.get_process().kill().unwrap();
    offline.set_online(true);
    shards[1].wait_until_settled(&mut offline);
    assert_eq!(shards[1].run_sql("SELECT count(*) FROM part_usage"), write_count.to_string());
    assert_eq!(get_stock(&shards[1], 3), (1000 - write_count as i64).to_string());
    assert_eq!(shards[1].run_sql("SELECT count(*) FROM muster.rejections"), "0");
    assert_eq!(online.get_history(JOBS, first_event, read_numbers), [[1, 2, 3]]);
    assert!(
        online.get_history(USAGE, first_event, |result| read_numbers(result).len()).is_sorted()
    );
}
