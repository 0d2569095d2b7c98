//! More work than a node admits, and a node that loses its change stream.

use muster_client::{Client, Event, Options, QueryStatus};
use muster_plan::Value;
use muster_protocol::{Attempt, ClientMessage, ErrorCode, Hello, PushReply, ServerMessage};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::harness::*;

const JOBS: &str = "my_open_jobs_by_priority";
const SCHEDULE: &str = "my_schedule_for_day";
const DEVICE_COUNT: u64 = 130;
const TECHNICIAN_IDS: std::ops::Range<u64> = 100..100 + DEVICE_COUNT;
const NOTE_COUNT: u64 = 20;
const JOB_COUNT: usize = 3;
/// Each of these has `JOB_COUNT` rows.
const JOB_QUERIES: [&str; 3] = [JOBS, "my_open_job_details", "my_jobs_with_incomplete_tasks"];

/// Writes offline, waits for `start`, connects, and checks every result until it has settled.
async fn run_device(
    mut options: Options,
    technician_id: u64,
    schedule_count: u64,
    start: std::sync::Arc<tokio::sync::Barrier>,
) {
    (options.catalog, options.is_online) = (Some(WICKLOW.clone()), false);
    let (client, mut events) = Client::open_with_events(options).await.unwrap();
    let mut subscriptions = Vec::new();
    for query in JOB_QUERIES.into_iter().chain(["my_recent_notes"]) {
        subscriptions.push(client.subscribe(query, json!({})).await.unwrap());
    }
    let mut schedules = Vec::new();
    for year in 1000..1000 + schedule_count {
        let time = format!("{year}-01-01T00:00:00Z");
        let arguments = json!({"day_start": time, "day_end": time});
        schedules.push(client.subscribe(SCHEDULE, arguments).await.unwrap());
    }
    for number in 0..NOTE_COUNT {
        let arguments =
            get_note_arguments(technician_id * 100 + number, technician_id * 10, "Done");
        client.mutate("create_note", arguments).await.unwrap();
    }
    start.wait().await;
    client.set_online(true).await.unwrap();
    let mut settled_names = std::collections::BTreeSet::new();
    while settled_names.len() < subscriptions.len() {
        let changes = match events.receive_event().await.unwrap() {
            Event::Notification(changes) => changes,
            Event::Rejection(report) => panic!("{report:?}"),
            _ => continue,
        };
        for result in changes.into_iter().map(|change| change.result) {
            if result.status == QueryStatus::Loading || &*result.name == SCHEDULE {
                continue;
            }
            let is_job_list = JOB_QUERIES.contains(&&*result.name);
            assert_eq!(
                result.rows.len(),
                if is_job_list { JOB_COUNT } else { NOTE_COUNT as usize }
            );
            if result.status == QueryStatus::Current
                && !result.rows.iter().any(|row| row.has_pending_writes())
            {
                settled_names.insert(result.name.clone());
            }
        }
    }
    client.close().await;
}

fn create_technicians(cluster: &Cluster) {
    let statements = TECHNICIAN_IDS.map(|id| {
        format!(
            "INSERT INTO technicians (id, depot_id, display_name, hourly_cost) VALUES ({id}, 3, 'T', 1);
             CALL create_jobs({id}0, {id}{}, {id}, 3, 'in_progress');\n",
            JOB_COUNT - 1
        )
    });
    cluster.run_sql(&statements.collect::<String>());
}

/// Returns when every device has written its backlog.
fn spawn_devices(cluster: &Cluster, runtime: &Runtime, schedule_count: u64) -> Vec<JoinHandle<()>> {
    let start = std::sync::Arc::new(tokio::sync::Barrier::new(DEVICE_COUNT as usize + 1));
    let devices = Vec::from_iter(TECHNICIAN_IDS.map(|id| {
        let DeviceOptions { store_path, urls, token, .. } = cluster.get_device_options(id);
        runtime.spawn(run_device(
            Options::new(store_path, urls, token),
            id,
            schedule_count,
            start.clone(),
        ))
    }));
    runtime.block_on(async { tokio::time::timeout(10 * TIMEOUT, start.wait()).await }).unwrap();
    devices
}

fn wait_for_devices(cluster: &Cluster, runtime: &Runtime, devices: Vec<JoinHandle<()>>) {
    let settle = futures_util::future::try_join_all(devices);
    runtime.block_on(async { tokio::time::timeout(3 * TIMEOUT, settle).await }).unwrap().unwrap();
    assert_eq!(
        cluster.run_sql("SELECT count(*) FROM notes"),
        (DEVICE_COUNT * NOTE_COUNT).to_string()
    );
}

#[test]
fn cold_node_with_blocked_fetches_serves_its_devices_and_shows_no_false_result() {
    let mut cluster = Cluster::start(0);
    create_technicians(&cluster);
    cluster.add_node(|config| {
        config.limits.partition_count = Some(1);
        config.limits.fetch_connection_count = 1;
        config.limits.view_memory_mb = 1;
        config.limits.push_connection_count = 1;
        config.public_url = Some(format!("ws://{}", config.listen));
    });
    let node = &cluster.nodes[0];
    let mut connected = cluster.start_device(1, &[JOBS]);
    let first_event = connected.get_result_index(JOBS);

    // While this lock is held, no new session can get its first checkpoint.
    let runtime = Runtime::new().unwrap();
    let locker = runtime.block_on(muster_postgres::connect(&cluster.database_url)).unwrap();
    runtime.block_on(locker.batch_execute("BEGIN; LOCK muster.rejections")).unwrap();
    let devices = spawn_devices(&cluster, &runtime, 0);
    wait_until("every device is connected", || {
        node.read_metric("muster_sessions") > DEVICE_COUNT as f64
    });
    cluster.run_sql("UPDATE jobs SET technician_id = 2 WHERE id = make_id(3)");
    cluster.wait_until_settled(&mut connected);
    runtime.block_on(locker.batch_execute("COMMIT")).unwrap();

    wait_for_devices(&cluster, &runtime, devices);
    assert_eq!(connected.get_history(JOBS, first_event, read_numbers), [vec![1, 2, 3], vec![1, 2]]);
    assert_eq!(node.read_metric(r#"muster_refusals_total{code="Overloaded"}"#), 0.0);
}

#[test]
fn cold_node_under_tenfold_load_queues_the_excess_without_work_and_shows_no_false_result() {
    /// A partition admits 2,048 slices, which is fewer than a tenth of these devices.
    const SCHEDULE_COUNT: u64 = 200;
    const ADMITTED_COUNT_MAX: u64 = DEVICE_COUNT / 10;
    let mut cluster = Cluster::start(0);
    create_technicians(&cluster);
    let fetches = cluster.add_node_with_database_proxy(b"lock_timeout = '10ms'", |config| {
        config.limits.partition_count = Some(1);
        config.limits.fetch_connection_count = 1;
        config.limits.push_connection_count = 1;
        config.public_url = Some(format!("ws://{}", config.listen));
    });
    let node = &cluster.nodes[0];
    let mut connected = cluster.start_device(1, &[JOBS]);
    let first_event = connected.get_result_index(JOBS);

    fetches.set_holding(true);
    let runtime = Runtime::new().unwrap();
    let devices = spawn_devices(&cluster, &runtime, SCHEDULE_COUNT);
    wait_until("the excess devices are queued", || {
        node.read_metric(r#"muster_queued_jobs{partition="0"}"#)
            >= (DEVICE_COUNT - ADMITTED_COUNT_MAX) as f64
    });
    // The connected device has three views, and an admitted one has six besides its schedules.
    let view_count = node.read_metric("muster_views") as u64;
    assert!(view_count <= 3 + ADMITTED_COUNT_MAX * (SCHEDULE_COUNT + 6), "{view_count} views");
    cluster.run_sql("UPDATE jobs SET technician_id = 2 WHERE id = make_id(3)");
    cluster.wait_until_settled(&mut connected);
    fetches.set_holding(false);

    wait_for_devices(&cluster, &runtime, devices);
    assert_eq!(connected.get_history(JOBS, first_event, read_numbers), [vec![1, 2, 3], vec![1, 2]]);
}

#[test]
fn views_beyond_the_memory_budget_are_refused_and_existing_ones_stay_live() {
    let mut cluster = Cluster::start(0);
    cluster.run_sql(LARGE_SITES_SQL);
    cluster.add_node(|config| config.limits.view_memory_mb = 1);
    let mut device = cluster.start_device(2, &[JOBS]);
    let hello = create_hello(&cluster.create_token(1, json!({})), Vec::new());
    let mut connection = RawConnection::open(&cluster.nodes[0], hello);
    let error = (0..20).find_map(|id| {
        let arguments = [Value::Text(id.to_string().into())];
        connection.send_message(ClientMessage::Subscribe(vec![create_subscription(
            id,
            "depot_sites_by_name",
            &arguments,
        )]));
        connection.receive(|message| match message {
            ServerMessage::SubscriptionError { error, .. } => Some(Some(error.clone())),
            ServerMessage::Checkpoint(checkpoint) => {
                checkpoint.updates.iter().any(|u| u.id == id).then_some(None)
            }
            _ => None,
        })
    });
    assert!(error.expect("a view is refused").retry_after_ms > 0);
    device.start_job(6);
    cluster.wait_until_settled(&mut device);
    assert_eq!(cluster.nodes[0].read_metric("muster_sessions"), 2.0, "the large views were freed");

    drop(connection);
    device.subscribe("depot_sites_by_name", json!({"name_start": "S"}));
    cluster.wait_until_settled(&mut device);
}

#[test]
fn pushes_are_throttled_and_still_progress_while_the_stream_lags() {
    let mut cluster = Cluster::start(0);
    cluster.add_node(|config| config.limits.stream_lag_ms_max = 0);
    let mut devices =
        [1, 2].map(|technician_id| cluster.start_device(technician_id, &["my_recent_part_usage"]));
    for (device, first_number) in devices.iter_mut().zip([0, 1000]) {
        device.set_online(false);
        (0..150).for_each(|index| _ = device.log_part(first_number + index));
    }
    devices.iter_mut().for_each(|device| device.set_online(true));
    devices.iter_mut().for_each(|device| cluster.wait_until_settled(device));
    assert_eq!(cluster.get_stock(3), 700);
    assert!(cluster.nodes[0].read_metric("muster_throttled_pushes_total") >= 2.0);
}

#[test]
fn node_without_its_stream_lets_a_device_wait_for_a_bounded_time() {
    let mut cluster = Cluster::start(0);
    let stream = cluster.add_node_with_stream_proxy();
    let node = &cluster.nodes[0];
    stream.set_holding(true);
    wait_until("the node is not ready", || {
        node.request_admin_path("/ready").unwrap().contains("503")
    });
    let hello = create_hello(&cluster.create_token(2, json!({})), Vec::new());
    let start_waiting = || {
        let mut connection =
            RawConnection::open(node, Hello { attempt: Attempt::Waiting, ..hello.clone() });
        connection.receive(|message| (*message == ServerMessage::Waiting).then_some(()));
        connection
    };
    assert_eq!(start_waiting().receive_close().code, ErrorCode::StreamLost);

    let mut connection = start_waiting();
    stream.set_holding(false);
    let reply = connection.push(1, vec![create_pushed_note(1, 2, "A")]);
    assert!(matches!(reply, PushReply::Committed(_)));
}

#[test]
fn node_without_its_stream_stops_reporting_current_and_sends_devices_elsewhere() {
    let mut cluster = Cluster::start(0);
    let stream = cluster.add_node_with_stream_proxy();
    let mut device = cluster.start_device(1, &[JOBS]);
    stream.set_holding(true);
    device
        .wait_until("the list is stale", |device, _| device.get_result(JOBS)["status"] == "stale");
    wait_until("the node is not ready", || {
        cluster.nodes[0].request_admin_path("/ready").unwrap().contains("503")
    });
    let hello = create_hello(&cluster.create_token(2, json!({})), Vec::new());
    let error = RawConnection::open(&cluster.nodes[0], hello.clone()).receive_close();
    assert_eq!(error.code, ErrorCode::StreamLost);

    // The device was never told of this node.
    cluster.add_node(|_| {});
    cluster.run_sql("UPDATE jobs SET technician_id = 2 WHERE id = make_id(3)");
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_status()["url"], cluster.nodes[1].get_url());

    stream.set_holding(false);
    cluster.nodes[0].wait_until_ready();
    let reply =
        RawConnection::open(&cluster.nodes[0], hello).push(1, vec![create_pushed_note(1, 2, "A")]);
    assert!(matches!(reply, PushReply::Committed(_)));
}
