//! The steps of `sdks/mobile/kotlin/tests/Benchmark.kt`, through the Rust SDK.

use std::time::{Duration, Instant};

use muster_client::{Client, EncryptionKey, Options, QueryResult, QueryStatus};

use crate::harness::json;
use crate::sdk_scenarios::{create_options, start_cluster};

const ROWS_SQL: &str = "
    INSERT INTO items (id, owner_id, title) SELECT n, 1, md5(n::text) FROM generate_series(1, 200) AS n;
    INSERT INTO readings
    SELECT n, 1, n / 10, date '2030-01-01' + n % 1000, n * 7919::bigint % 100000 / 10.0, 'Checked ' || md5(n::text)
    FROM generate_series(1, 1000000) AS n";

fn compute_median(mut times: Vec<Duration>) -> Duration {
    times.sort();
    times[times.len() / 2]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "a benchmark: run `cargo xtask benchmark-mobile`"]
async fn measure_rust_sdk() {
    let cluster = start_cluster();
    cluster.run_sql(0, ROWS_SQL).unwrap();
    let is_current = |result: &QueryResult| result.status == QueryStatus::Current;
    let create_key = |_| EncryptionKey::from_bytes(&[1; 32]).unwrap();
    let encryption_key = std::env::var_os("MUSTER_BENCHMARK_ENCRYPTED").map(create_key);
    let options = Options { encryption_key, ..create_options(&cluster, 1) };
    // The node builds the set for this device, which is not timed.
    let store_path = cluster.get_path("first");
    let client = Client::open(Options { store_path, ..options.clone() }).await.unwrap();
    let mut readings = client.subscribe("all_readings", json!({})).await.unwrap();
    readings.wait_until(is_current).await.unwrap();
    client.close().await;

    let client = Client::open(options.clone()).await.unwrap();
    client.subscribe("items", json!({})).await.unwrap().wait_until(is_current).await.unwrap();
    client.close().await;

    let options = Options { is_online: false, ..options };
    let mut times = Vec::new();
    for _ in 0..21 {
        let start = Instant::now();
        let client = Client::open(options.clone()).await.unwrap();
        assert_eq!(
            client.subscribe("items", json!({})).await.unwrap().get_result().rows.len(),
            200
        );
        times.push(start.elapsed());
        client.close().await;
    }
    println!("rust open: median {:.2?}", compute_median(times));

    let client = Client::open(options).await.unwrap();
    let mut items = client.subscribe("items", json!({})).await.unwrap();
    let mut times = Vec::new();
    for count in 1..=500 {
        let start = Instant::now();
        let is_shown =
            |result: &QueryResult| result.format_row(&result.rows[199])["counter"] == count;
        let show = async { items.wait_until(is_shown).await.map(|_| start.elapsed()) };
        let write = client.mutate("increment_counter", json!({"id": 1}));
        times.push(tokio::try_join!(show, write).unwrap().0);
    }
    println!("rust write to result: median {:.2?}", compute_median(times));

    let start = Instant::now();
    client.set_online(true).await.unwrap();
    let is_settled =
        |result: &QueryResult| is_current(result) && !result.rows[199].has_pending_writes();
    items.wait_until(is_settled).await.unwrap();
    println!("rust 500-write reconnect: {:.0?}", start.elapsed());
    assert_eq!(cluster.run_sql(0, "SELECT counter FROM items WHERE id = 1").unwrap(), "500");

    let start = Instant::now();
    let mut readings = client.subscribe("all_readings", json!({})).await.unwrap();
    readings
        .wait_until(|result| is_current(result) && result.row_count == 1_000_000)
        .await
        .unwrap();
    println!("rust million-row download: {:.2?}", start.elapsed());
    client.close().await;
}
