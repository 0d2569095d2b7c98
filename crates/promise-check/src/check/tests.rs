//! A correct record passes, and each way of tampering with it is reported under the right promise.

use serde_json::{Value, json};

use super::*;
use crate::queries::{JOB_COUNTS, JOB_DETAILS};
use crate::record::{Acknowledgement, Change, FORMAT_VERSION, Technician, Version};

/// Each job is a pair of its id and its status.
type Jobs = &'static [(&'static str, &'static str)];

const SEEDED: Jobs = &[("a", "assigned"), ("b", "assigned"), ("c", "assigned")];
const REASSIGNED: Jobs = &[("a", "assigned"), ("b", "assigned")];
const STARTED: Jobs = &[("a", "in_progress"), ("b", "assigned")];
const BOTH_STARTED: Jobs = &[("a", "in_progress"), ("b", "in_progress")];

fn format_jobs(jobs: Jobs) -> Value {
    jobs.iter().map(|(id, status)| json!({"id": id, "status": status})).collect()
}

fn create_line(line: Value) -> Entry {
    Entry::Received { time_ms: 100, line }
}

fn create_result(status: &str, watermark: usize, jobs: Jobs) -> Entry {
    create_line(json!({"event": "result", "query": JOB_DETAILS, "status": status, "is_last": true,
        "is_complete": status != "loading", "confirmed_at_ms": 1, "watermark": watermark,
        "rows": format_jobs(jobs)}))
}

fn create_start_request(job_id: &str) -> Entry {
    let request = json!({"op": "mutate", "mutation": "start_job", "args": {"job_id": job_id}});
    Entry::Sent { time_ms: 100, request }
}

/// The dispatcher reassigns job c, and the device starts jobs a and b.
fn create_record() -> (Oracle, Vec<Entry>) {
    let create_change = |commit_index: usize, id: &str| {
        let row =
            json!({"id": id, "status": "in_progress", "technician_id": 1, "hold_reason": null});
        let row = row.as_object().cloned();
        let (xid, table, is_dispatcher) = (commit_index as u64, "jobs".into(), id == "c");
        Change { commit_index, xid, table, is_dispatcher, old: row.clone(), new: row }
    };
    let versions = [SEEDED, REASSIGNED, STARTED, BOTH_STARTED].into_iter().enumerate();
    let timeline = Timeline {
        limit: None,
        versions: versions
            .map(|(commit_index, jobs)| Version {
                commit_index,
                rows: normalize_rows(&format_jobs(jobs)),
            })
            .collect(),
        final_rows: normalize_rows(&format_jobs(BOTH_STARTED)),
    };
    let oracle = Oracle {
        version: FORMAT_VERSION,
        devices: vec![DeviceOracle {
            technician: Technician { id: 1, depot_id: 1, region_id: 1 },
            timeline_indexes: [(JOB_DETAILS.to_owned(), 0)].into(),
        }],
        timelines: vec![timeline],
        changes: vec![create_change(1, "c"), create_change(2, "a"), create_change(3, "b")],
        acknowledgements: vec![Acknowledgement { xid: 1, time_ms: 50 }],
    };
    let entries = vec![
        Entry::Started { time_ms: 0 },
        create_line(json!({"event": "connection", "connection": "connecting"})),
        create_line(json!({"event": "connection", "connection": "connected"})),
        create_result("current", 0, SEEDED),
        create_result("current", 0, REASSIGNED),
        create_start_request("a"),
        create_result("current", 0, STARTED),
        create_line(json!({"id": 1, "ok": true, "mutation_id": 1})),
        create_start_request("b"),
        create_result("current", 0, BOTH_STARTED),
        create_line(json!({"id": 2, "ok": true, "mutation_id": 2})),
        create_result("current", 2, BOTH_STARTED),
    ];
    (oracle, entries)
}

/// The index before the last result, where both writes are saved and pending.
const PENDING_INDEX: usize = 11;

fn list_violations(tamper: impl FnOnce(&mut Oracle, &mut Vec<Entry>)) -> Vec<Promise> {
    let (mut oracle, mut entries) = create_record();
    tamper(&mut oracle, &mut entries);
    let mut report = check_database(&oracle);
    report.merge(check_device(&oracle, 0, &entries));
    report.violations.iter().map(|violation| violation.promise).collect()
}

fn insert_entry(index: usize, entry: Entry) -> Vec<Promise> {
    list_violations(|_, entries| entries.insert(index, entry))
}

#[test]
fn correct_record_passes() {
    assert_eq!(list_violations(|_, _| {}), []);
}

#[test]
fn lost_repeated_or_reordered_write_fails() {
    let tampers: [fn(&mut Vec<Change>); 3] = [
        |changes| changes.truncate(2),
        |changes| changes.push(changes[2].clone()),
        |changes| changes.swap(1, 2),
    ];
    for tamper in tampers {
        assert!(
            list_violations(|oracle, _| tamper(&mut oracle.changes))
                .contains(&Promise::ExactlyOnce)
        );
    }
}

#[test]
fn rejection_of_an_applied_write_fails() {
    let line = json!({"event": "rejection", "mutation_id": 2, "mutation": "start_job", "args": {}});
    let violations = insert_entry(PENDING_INDEX, create_line(line));
    assert_eq!(violations, [Promise::Rejection, Promise::ExactlyOnce]);
}

#[test]
fn forgotten_write_or_lost_commit_fails() {
    let status = create_line(json!({"id": 3, "ok": true, "status": {"last_mutation_id": 1}}));
    assert_eq!(insert_entry(PENDING_INDEX, status), [Promise::Durable]);
    assert_eq!(list_violations(|oracle, _| drop(oracle.changes.remove(0))), [Promise::Durable]);
}

#[test]
fn ghost_row_wrong_value_or_emptied_list_fails() {
    let cases: [Jobs; 3] = [
        &[("a", "assigned"), ("b", "assigned"), ("d", "assigned")],
        &[("a", "assigned"), ("b", "on_hold")],
        &[],
    ];
    for jobs in cases {
        assert_eq!(insert_entry(4, create_result("current", 0, jobs)), [Promise::Membership]);
    }
}

#[test]
fn repeated_pending_row_fails() {
    let jobs = &[("a", "in_progress"), ("a", "in_progress"), ("b", "in_progress")];
    let violations = insert_entry(PENDING_INDEX, create_result("current", 0, jobs));
    assert_eq!(violations, [Promise::Membership]);
}

#[test]
fn earlier_state_fails() {
    assert_eq!(insert_entry(5, create_result("current", 0, SEEDED)), [Promise::Monotonic]);
}

#[test]
fn flickering_value_or_row_fails() {
    let reverted = create_result("current", 1, STARTED);
    assert_eq!(insert_entry(PENDING_INDEX, reverted), [Promise::Membership]);
    let vanished = create_result("current", 0, &[("a", "in_progress")]);
    assert_eq!(insert_entry(PENDING_INDEX, vanished), [Promise::Visible]);
}

#[test]
fn wrong_status_fails() {
    assert_eq!(insert_entry(4, create_result("loading", 0, &[])), [Promise::Status]);
    let offline = create_line(json!({"event": "connection", "connection": "offline"}));
    assert_eq!(insert_entry(8, offline), [Promise::Status]);
    // The connection now begins after the reassignment, which the first result lacks.
    let violations = list_violations(|_, entries| entries[0] = Entry::Started { time_ms: 60 });
    assert_eq!(violations, [Promise::Status]);
}

#[test]
fn count_that_differs_from_its_list_fails() {
    let create_shown = |rows: Value| Shown {
        index: 0,
        status: "current".into(),
        is_complete: true,
        watermark: 0,
        rows: normalize_rows(&rows),
    };
    let counts = create_shown(json!([{"status": "assigned", "job_count": 2}]));
    let results = [(JOB_DETAILS, create_shown(format_jobs(SEEDED))), (JOB_COUNTS, counts)].into();
    assert!(visibility::find_disagreement(&results).is_some());
}

#[test]
fn unsettled_query_fails() {
    let stale = create_result("stale", 2, BOTH_STARTED);
    assert_eq!(list_violations(|_, entries| entries.push(stale)), [Promise::Convergence]);
}
