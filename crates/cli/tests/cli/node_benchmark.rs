//! What a connection costs a node, and how its throughput grows with its cores.

use std::time::{Duration, Instant};

use muster_protocol::{
    ClientMessage, Digest, Hello, ServerMessage, Subscription, encode_client_frame,
};
use tokio_tungstenite::tungstenite::client::client_with_config;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use crate::harness::*;

const CONNECTION_COUNT: usize = 10_000;
const BACKLOG_COUNT: u64 = 60;
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(30);
const IDLE_DURATION: Duration = Duration::from_secs(10);

#[test]
#[ignore = "a benchmark: run it with --release -- --ignored --nocapture, under ulimit -n 11000"]
fn measure_connection_cost() {
    let mut cluster = Cluster::start(0);
    cluster.add_tls_node();
    let (node, tls) = (&cluster.nodes[0], cluster.create_tls_config());
    let (start_bytes, start_cpu_s) =
        (node.process.get_peak_rss_bytes(), node.process.get_cpu_seconds());
    // The push leaves a gap, so it passes through every buffer and writes nothing.
    let create_note = |number: u64| {
        let words =
            (1..=12u64).map(|index| (number * 12 + index).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        create_pushed_note(number, 1, &words.map(|word| format!("{word:x}")).collect::<String>())
    };
    let push =
        create_push(cluster.nodes[0].get_epoch(), 2, (0..BACKLOG_COUNT).map(create_note).collect());
    let (mut sockets, mut heartbeat_at) = (Vec::new(), Instant::now());
    for number in 0..CONNECTION_COUNT {
        let hello =
            create_hello(&cluster.create_token(1, json!({"sub": number.to_string()})), Vec::new());
        let config = WebSocketConfig::default().read_buffer_size(1024);
        let stream = connect_with_tls(node, tls.clone());
        let (mut socket, _) = client_with_config(node.get_url(), stream, Some(config)).unwrap();
        socket
            .send(encode_client_frame(&[ClientMessage::Hello(hello), push.clone()]).into())
            .unwrap();
        socket.read().unwrap();
        sockets.push(socket);
        if heartbeat_at.elapsed() > HEARTBEAT_INTERVAL {
            heartbeat_at = Instant::now();
            let heartbeat = encode_client_frame(&[ClientMessage::Heartbeat { time_ms: 0 }]);
            sockets.iter_mut().for_each(|socket| socket.send(heartbeat.clone().into()).unwrap());
        }
    }
    let connected_cpu_s = node.process.get_cpu_seconds();
    std::thread::sleep(IDLE_DURATION);
    let idle_cpu_s = node.process.get_cpu_seconds() - connected_cpu_s;
    assert_eq!(node.read_metric("muster_sessions"), CONNECTION_COUNT as f64);
    println!(
        "per connection: {} bytes, {:.0} us to open, {:.1} us per idle second",
        (node.process.get_peak_rss_bytes() - start_bytes) / CONNECTION_COUNT as u64,
        (connected_cpu_s - start_cpu_s) * 1e6 / CONNECTION_COUNT as f64,
        idle_cpu_s * 1e6 / CONNECTION_COUNT as f64 / IDLE_DURATION.as_secs_f64(),
    );
}

const FLEET_SIZE: u64 = 8000;
const FIRST_TECHNICIAN_ID: u64 = 1000;
const QUERIES: [&str; 8] = [
    "my_profile",
    "my_open_jobs_by_priority",
    "my_open_job_details",
    "my_open_job_tasks",
    "my_jobs_with_incomplete_tasks",
    "my_open_job_counts_by_status",
    "my_recent_notes",
    "depot_unassigned_job_count",
];

/// Depots of 100 technicians, each with 30 jobs and 60 tasks.
fn seed_fleet(cluster: &Cluster) {
    let (first, last) = (FIRST_TECHNICIAN_ID, FIRST_TECHNICIAN_ID + FLEET_SIZE - 1);
    cluster.run_sql(&format!(
        "SET session_replication_role = replica;
         INSERT INTO depots SELECT n, 1, n, n FROM generate_series({first} / 100, {last} / 100) AS n;
         INSERT INTO technicians (id, depot_id, display_name, hourly_cost)
         SELECT n, n / 100, n, 1 FROM generate_series({first}, {last}) AS n;
         DO $$ BEGIN FOR n IN {first}..{last} LOOP
             CALL create_jobs(30 * n, 30 * n + 29, n, 3, 'in_progress');
         END LOOP; END $$;
         VACUUM ANALYZE;"
    ));
}

/// The node knows none of its digests, as after a move from another node.
fn create_resuming_hello(cluster: &Cluster, technician_id: u64) -> Hello {
    let token = cluster.create_token(technician_id, json!({"depot_id": technician_id / 100}));
    let subscriptions = (0..).zip(QUERIES).map(|(id, query)| Subscription {
        digest: Some(Digest::new(false)),
        ..create_subscription(id, query, &[])
    });
    create_hello(&token, subscriptions.collect())
}

/// Connects, waits until a checkpoint names every list, and disconnects.
fn settle_device(address: std::net::SocketAddr, hello: &Hello) {
    let mut connection = RawConnection::connect(address);
    connection.send_message(ClientMessage::Hello(hello.clone()));
    let select_summary_ids = |message: &ServerMessage| match message {
        ServerMessage::RequestSummary(ids) => Some(Some(ids.clone())),
        ServerMessage::Checkpoint(checkpoint) => {
            (checkpoint.updates.len() + checkpoint.unchanged.len() == QUERIES.len()).then_some(None)
        }
        _ => None,
    };
    while let Some(ids) = connection.receive(select_summary_ids) {
        let create_summary = |id| ClientMessage::Summary { id, short_hashes: Vec::new() };
        let frame = encode_client_frame(&Vec::from_iter(ids.into_iter().map(create_summary)));
        connection.send_frame(frame.into());
    }
}

/// Real devices cost more CPU than the node, so one machine cannot saturate 8 cores with them.
#[test]
#[ignore = "a benchmark: run it with --release -- --ignored --nocapture, under taskset -c 8-31"]
fn measure_core_scaling() {
    let mut cluster = Cluster::start(0);
    seed_fleet(&cluster);
    let technician_ids = FIRST_TECHNICIAN_ID..FIRST_TECHNICIAN_ID + FLEET_SIZE;
    let hellos = Vec::from_iter(technician_ids.map(|id| create_resuming_hello(&cluster, id)));
    for core_count in [1, 2, 4, 8] {
        let wrapper = ["taskset".to_owned(), "-c".to_owned(), format!("0-{}", core_count - 1)];
        cluster.add_wrapped_node(&wrapper, |config| config.limits.partition_count = None);
        let mut node = cluster.nodes.remove(0);
        let address = node.config.listen;
        print!("{core_count} cores:");
        for views in ["cold", "warm"] {
            let (started_at, start_cpu_s) = (Instant::now(), node.process.get_cpu_seconds());
            std::thread::scope(|scope| {
                for chunk in hellos.chunks(hellos.len() / (50 * core_count)) {
                    scope.spawn(move || {
                        chunk.iter().for_each(|hello| settle_device(address, hello))
                    });
                }
            });
            let rate = FLEET_SIZE as f64 / started_at.elapsed().as_secs_f64();
            let cpu_us = (node.process.get_cpu_seconds() - start_cpu_s) * 1e6 / FLEET_SIZE as f64;
            print!(" {views} {rate:.0} devices/s, {cpu_us:.0} us each;");
        }
        println!(" {} MB", node.process.get_peak_rss_bytes() >> 20);
        node.process.stop().unwrap();
    }
}
