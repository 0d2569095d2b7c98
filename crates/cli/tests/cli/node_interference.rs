//! One query, device, table or transaction neither stops nor disconnects unrelated devices.
//!
//! The tests need no clock: each obstacle stays until the unrelated devices have been served. The
//! benchmark runs the same cases at full size and measures those devices' delays.

mod cases;
mod fixture;
mod unrelated_devices;

use cases::*;
use fixture::Fixture;

#[test]
fn locked_table_stops_only_its_own_queries() {
    lock_table(&Fixture::start_test());
}

#[test]
fn writes_that_time_out_stop_no_other_write() {
    time_out_writes(&Fixture::start_test());
}

#[test]
fn writes_that_wait_for_row_locks_stop_no_other_write() {
    lock_rows(&Fixture::start_test());
}

#[test]
fn oversized_join_fails_without_being_read_into_memory() {
    join_wide_rows(&Fixture::start_test());
}

#[test]
fn simultaneous_subscriptions_stay_within_the_memory_budget() {
    subscribe_at_once(&Fixture::start_test());
}

type Case = fn(&Fixture);

#[test]
#[ignore = "a benchmark: run it with --release -- --ignored --nocapture; CASES=NAME,NAME selects cases"]
fn measure_interference() {
    let cases: [(&str, Case); 14] = [
        ("nothing", do_nothing),
        ("locked_table", lock_table),
        ("write_timeouts", time_out_writes),
        ("row_locks", lock_rows),
        ("slow_queries", run_slow_queries),
        ("shrinking_count", shrink_count),
        ("abandoned_searches", update_abandoned_searches),
        ("bulk_update", update_rows),
        ("bulk_insert", insert_rows),
        ("purge", purge_rows),
        ("unpublished_insert", insert_unpublished_rows),
        ("open_transaction", drop_replication_during_transaction),
        ("wide_join", join_wide_rows),
        ("simultaneous_views", subscribe_at_once),
    ];
    let selection = std::env::var("CASES").ok();
    for (name, run_case) in cases {
        if selection.as_ref().is_none_or(|names| names.split(',').any(|part| part == name)) {
            let result = std::panic::catch_unwind(|| {
                let fixture = Fixture::start_benchmark();
                run_case(&fixture);
                fixture.describe_measurements()
            });
            println!("{name}: {}", result.unwrap_or("FAILED".to_owned()));
        }
    }
}
