//! `current` means at most 5 seconds behind, per query, and `stale` gives the true age.

use std::time::{Duration, SystemTime};

use muster_client::{Client, Options, QueryResult, QueryStatus};
use muster_protocol::{ClientMessage, ServerMessage};
use tokio::time::timeout;

use crate::harness::*;

const CURRENT_AGE_MAX_MS: u64 = 5000;

fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// `query` lacks a commit from before `committed_by_ms`. Waits until it says so, with a time before
/// that commit, and fails if the device itself counts it as current for too long.
#[track_caller]
fn wait_until_stale(device: &mut DeviceProcess, query: &str, committed_by_ms: u64) {
    wait_until("the result is stale", || {
        let asked_at_ms = get_unix_ms();
        // Every request makes the device publish the statuses of that moment.
        device.get_status();
        let is_stale = device.get_result(query)["status"] == "stale";
        assert!(is_stale || asked_at_ms <= committed_by_ms + CURRENT_AGE_MAX_MS, "still current");
        is_stale
    });
    let confirmed_at_ms = device.get_result(query)["confirmed_at_ms"].as_u64().unwrap();
    assert!(confirmed_at_ms <= committed_by_ms, "{confirmed_at_ms} is after {committed_by_ms}");
}

#[test]
fn a_locked_table_makes_its_join_stale_and_leaves_the_plain_list_current() {
    let cluster = Cluster::start(1);
    cluster.run_sql("UPDATE jobs SET site_id = 4, asset_id = 4 WHERE id = make_id(6)");
    let mut device = cluster.start_device(1, &[OPEN_JOBS, JOB_DETAILS]);
    cluster.run_with_table_locked("sites", || {
        cluster.reassign_job(6, 1);
        let committed_by_ms = get_unix_ms();
        cluster.reassign_job(2, 2);
        wait_until_stale(&mut device, JOB_DETAILS, committed_by_ms);
        for (removed_number, expected) in [(2, &[1, 3, 6][..]), (3, &[1, 6])] {
            cluster.reassign_job(removed_number, 2);
            device.wait_until("the plain list has followed", |device, _| {
                device.get_numbers(OPEN_JOBS) == expected
                    && device.get_result(OPEN_JOBS)["status"] == "current"
            });
        }
        assert_eq!(device.get_result(JOB_DETAILS)["status"], "stale");
    });
    cluster.wait_until_settled(&mut device);
}

#[test]
fn missing_acknowledgements_make_only_the_changing_list_stale() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[OPEN_JOBS, NOTES]);
    let proxy = &cluster.nodes[0].proxy;
    // Without its heartbeats, the device would replace the connection.
    proxy.hold_from_device(|message| !matches!(message, ClientMessage::Heartbeat { .. }));
    // The node leaves at most four checkpoints unacknowledged.
    for priority in [1, 2, 1, 2, 4] {
        cluster.run_sql(&format!("UPDATE jobs SET priority = {priority} WHERE id = make_id(1)"));
        proxy.take_traffic();
        proxy.wait_for_node_message(|message| matches!(message, ServerMessage::Confirmation(_)));
    }
    cluster.reassign_job(2, 2);
    wait_until_stale(&mut device, OPEN_JOBS, get_unix_ms());
    assert_eq!(device.get_numbers(OPEN_JOBS).len(), 3);
    device.wait_until("the unchanged list is current", |device, _| {
        device.get_result(NOTES)["status"] == "current"
    });
    proxy.release_messages();
    cluster.wait_until_settled(&mut device);
}

#[test]
fn a_queue_on_the_downlink_counts_towards_the_age() {
    let mut cluster = Cluster::start(0);
    let proxy = SlowProxy::add_node(&mut cluster);
    let mut device = cluster.start_device(1, &[OPEN_JOBS]);
    proxy.set_link(SlowLink { queue_delay_max: Duration::from_secs(9), ..SlowLink::default() });
    assert_stale_while_behind(&cluster, &mut device);
    assert_eq!(proxy.get_connection_count(), 1);
    proxy.set_link(SlowLink::default());
    cluster.wait_until_settled(&mut device);
}

/// The node gets a steady stream of transactions, but ever later, as it does behind bulk updates.
#[test]
fn a_node_that_is_busy_with_old_transactions_does_not_report_current() {
    let mut cluster = Cluster::start(0);
    let database_port = cluster.database.get_port();
    let proxy = SlowProxy::start(database_port);
    cluster.add_node(|config| {
        let url = &mut config.database_url;
        *url = url.replace(&format!(":{database_port}/"), &format!(":{}/", proxy.get_port()));
    });
    let mut device = cluster.start_device(1, &[OPEN_JOBS]);
    let marker = b"replication\0database";
    proxy.set_link(SlowLink {
        queue_delay_max: Duration::from_secs(9),
        marker,
        ..SlowLink::default()
    });
    assert_stale_while_behind(&cluster, &mut device);
    proxy.set_link(SlowLink::default());
    cluster.wait_until_settled(&mut device);
}

/// Numbers the title of a job until the device has shown a title that was replaced long ago.
fn assert_stale_while_behind(cluster: &Cluster, device: &mut DeviceProcess) {
    let mut committed_by_ms = Vec::new();
    wait_until("the device is far behind", || {
        let title = committed_by_ms.len();
        cluster.run_sql(&format!("UPDATE jobs SET title = '{title}' WHERE id = make_id(1)"));
        let asked_at_ms = get_unix_ms();
        committed_by_ms.push(asked_at_ms);
        device.get_status();
        let result = device.get_result(OPEN_JOBS);
        let shown_title = result["rows"][0]["title"].as_str().unwrap().parse::<usize>();
        let Some(&replaced_by_ms) = committed_by_ms.get(shown_title.map_or(0, |title| title + 1))
        else {
            return false;
        };
        let confirmed_at_ms = result["confirmed_at_ms"].as_u64();
        let least_ms = confirmed_at_ms.unwrap_or(asked_at_ms - CURRENT_AGE_MAX_MS);
        assert!(least_ms <= replaced_by_ms, "replaced by {replaced_by_ms}: {result}");
        replaced_by_ms + CURRENT_AGE_MAX_MS + 2000 < asked_at_ms
    });
}

#[test]
fn a_bulk_load_never_leaves_a_list_current_while_it_is_behind() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[OPEN_JOBS]);
    for batch in 0..12 {
        let first = 1000 + batch * 30_000;
        cluster.run_sql(&format!(
            "INSERT INTO sites (id, region_id, depot_id, latitude, longitude, name, address, postcode)
             SELECT n, 1, 4, 0, 0, 'Site', '', '' FROM generate_series({first}, {first} + 29999) AS n"
        ));
    }
    cluster.reassign_job(2, 2);
    let committed_by_ms = get_unix_ms();
    wait_until("the job has left", || {
        let asked_at_ms = get_unix_ms();
        device.get_status();
        let least_ms = device.get_result(OPEN_JOBS)["confirmed_at_ms"].as_u64();
        let has_left = device.get_numbers(OPEN_JOBS) == [1, 3];
        assert!(
            has_left || least_ms.unwrap_or(asked_at_ms - CURRENT_AGE_MAX_MS) <= committed_by_ms
        );
        has_left
    });
}

/// The runtime has one thread, so the client's task cannot run while the test blocks it.
#[tokio::test]
async fn a_result_expires_while_the_task_of_the_client_cannot_run() {
    let cluster = Cluster::start(1);
    let device = cluster.get_device_options(1);
    let client =
        Client::open(Options::new(device.store_path, device.urls, device.token)).await.unwrap();
    let mut subscription = client.subscribe(OPEN_JOBS, json!({})).await.unwrap();
    let is_current = |result: &QueryResult| result.status == QueryStatus::Current;
    timeout(TIMEOUT, subscription.wait_until(is_current)).await.unwrap().unwrap();
    std::thread::sleep(Duration::from_millis(CURRENT_AGE_MAX_MS));
    let status = subscription.get_result().status.clone();
    assert!(matches!(status, QueryStatus::Stale { .. }), "expected a stale result, got {status:?}");
    timeout(TIMEOUT, subscription.wait_until(is_current)).await.unwrap().unwrap();
}

/// No event tells of a preloaded query.
#[tokio::test(flavor = "multi_thread")]
async fn waiting_for_sync_ends_when_a_preloaded_query_fails() {
    let mut cluster = Cluster::start(0);
    cluster.run_sql(
        "CREATE FUNCTION fail_slowly(title text) RETURNS int IMMUTABLE LANGUAGE plpgsql
         AS $$ BEGIN PERFORM pg_sleep(0.5); RETURN 1 / (length(title) * 0); END $$",
    );
    cluster.deploy_extra_definitions(
        "-- name: failing_jobs
         SELECT id, fail_slowly(title) AS ratio FROM jobs WHERE technician_id = :auth_technician_id;",
        "",
    );
    cluster.add_node(|_| {});
    let DeviceOptions { store_path, urls, token, .. } = cluster.get_device_options(1);
    let options = Options::new(store_path, urls, token);
    let client = Client::open(options).await.unwrap();
    client.wait_for_sync().await.unwrap();
    let _preload = client.preload_query("failing_jobs", json!({})).await.unwrap();
    timeout(TIMEOUT, client.wait_for_sync()).await.unwrap().unwrap();
}
