//! What queued photos cost a write on a slow link, and how much of the link they use.

use std::time::{Duration, Instant};

use super::*;

const BITS_PER_S: u64 = 1_000_000;
const PHOTO_COUNT: u64 = 50;
const PHOTO_SIZE: usize = 3_000_000;
const WRITE_INTERVAL: Duration = Duration::from_millis(700);

/// Makes writes for `duration`, and prints how long their confirmations took.
fn time_writes(device: &mut DeviceProcess, next_id: &mut u64, label: &str, duration: Duration) {
    let (end, mut times) = (Instant::now() + duration, Vec::new());
    while Instant::now() < end {
        let start = Instant::now();
        device.mutate("add_photo", json!({"id": next_id, "hash": null, "caption": "Note"}));
        while device.get_status()["pending_write_count"] != 0 {
            std::thread::sleep(Duration::from_millis(2));
        }
        times.push(start.elapsed().as_millis());
        *next_id += 1;
        std::thread::sleep(WRITE_INTERVAL);
    }
    // After a reconnection, the first write also waits for the handshake and the earlier writes.
    let first_ms = times.remove(0);
    times.sort();
    let (count, median_ms, maximum_ms) =
        (times.len(), times[times.len() / 2], times[times.len() - 1]);
    println!(
        "{label}: first {first_ms} ms; {count} more: median {median_ms} ms, maximum {maximum_ms} ms"
    );
}

/// `MUSTER_BENCHMARK_S` is the time with uploads. All photos take about 1,250 s.
#[test]
#[ignore = "a benchmark"]
fn time_writes_beside_queued_photos() {
    let duration_s = std::env::var("MUSTER_BENCHMARK_S").map_or(100, |text| text.parse().unwrap());
    let mut cluster = start_cluster(0);
    let proxy = SlowProxy::add_node(&mut cluster);
    let one_way_delay = Duration::from_millis(40);
    proxy.set_link(SlowLink { bits_per_s: Some(BITS_PER_S), one_way_delay, ..SlowLink::default() });
    let (mut device, mut next_id) = (start_device(cluster.get_device_options(1)), PHOTO_COUNT);
    time_writes(&mut device, &mut next_id, "without uploads", Duration::from_secs(15));

    device.set_online(false);
    (0..PHOTO_COUNT).for_each(|id| {
        _ = device.add_photo(id, &TestFile::create(&cluster, id, PHOTO_SIZE), "Photo")
    });
    let start = Instant::now();
    device.set_online(true);
    time_writes(&mut device, &mut next_id, "with uploads", Duration::from_secs(duration_s));
    let elapsed = start.elapsed();
    let size: f64 = cluster
        .run_sql("SELECT sum(length(content)) FROM muster.attachment_chunks")
        .parse()
        .unwrap();
    let share = size * 8.0 / elapsed.as_secs_f64() / BITS_PER_S as f64;
    println!(
        "the database has received {size} bytes of photos in {elapsed:.1?}: {:.1}% of the link",
        share * 100.0
    );
}
