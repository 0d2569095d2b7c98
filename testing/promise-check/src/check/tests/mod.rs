//! A correct record passes, and each way of tampering with it is reported under the right promise.

mod large_set;
mod pending;
mod restore;

use serde_json::{Value, json};

use super::*;
use crate::fleet::FleetDevice;
use crate::oracle::{Timeline, Version};
use crate::queries::{JOB_COUNTS, JOB_DETAILS};
use crate::record::*;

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

fn create_start(time_ms: u64, is_confirmed_file_deleted: bool) -> Entry {
    Entry::Started { time_ms, is_confirmed_file_deleted }
}

/// The dispatcher changes job c, and the device starts any other.
fn create_change(commit_index: usize, id: &str) -> Change {
    let row = json!({"id": id, "status": "in_progress", "technician_id": 1, "hold_reason": null});
    Change {
        commit_index,
        is_lost: false,
        transaction: TransactionId { xid: commit_index as u64, started_at_us: 0 },
        table: "jobs".into(),
        is_dispatcher: id == "c",
        old: row.as_object().cloned(),
        new: row.as_object().cloned(),
    }
}

/// `versions` has the jobs after each commit.
fn create_timeline(versions: &[Jobs]) -> Timeline {
    let create_version = |(commit_index, jobs): (usize, &Jobs)| Version {
        commit_index,
        rows: normalize_rows(&format_jobs(jobs)),
    };
    Timeline {
        versions: versions.iter().enumerate().map(create_version).collect(),
        ..Timeline::default()
    }
}

/// The dispatcher reassigns job c, and the device starts jobs a and b.
fn create_record() -> (Oracle, Vec<Entry>) {
    let changes = vec![create_change(1, "c"), create_change(2, "a"), create_change(3, "b")];
    let oracle = Oracle {
        devices: vec![FleetDevice {
            technician: Technician { id: 1, depot_id: 1, region_id: 1 },
            token: String::new(),
            query_indexes: [(JOB_DETAILS.to_owned(), 0)].into(),
        }],
        timelines: vec![create_timeline(&[SEEDED, REASSIGNED, STARTED, BOTH_STARTED])],
        database: DatabaseRecord {
            acknowledgements: vec![Acknowledgement {
                transaction: changes[0].transaction,
                time_ms: 50,
            }],
            changes,
            restore: None,
            final_results: vec![normalize_rows(&format_jobs(BOTH_STARTED))],
        },
        clock_tolerance_ms: 0,
    };
    let entries = vec![
        create_start(0, false),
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
            list_violations(|oracle, _| tamper(&mut oracle.database.changes))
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
fn rejection_without_a_conflict_fails() {
    // The dispatcher changes job b, and the device's attempt to start it is rejected.
    let reject_second_write = |old_status: &str, new_status: &str| {
        list_violations(|oracle, entries| {
            let change = &mut oracle.database.changes[2];
            change.is_dispatcher = true;
            change.old.as_mut().unwrap()["status"] = json!(old_status);
            change.new.as_mut().unwrap()["status"] = json!(new_status);
            let line = json!({"event": "rejection", "mutation_id": 2, "mutation": "start_job",
                "args": {"job_id": "b"}});
            entries.insert(PENDING_INDEX, create_line(line));
        })
    };
    assert_eq!(reject_second_write("assigned", "in_progress"), []);
    assert_eq!(reject_second_write("closed", "assigned"), []);
    assert_eq!(reject_second_write("assigned", "on_hold"), [Promise::Rejection]);
}

#[test]
fn forgotten_write_or_lost_commit_fails() {
    let status = create_line(json!({"id": 3, "ok": true, "status": {"last_mutation_id": 1}}));
    assert_eq!(insert_entry(PENDING_INDEX, status), [Promise::Durable]);
    assert_eq!(
        list_violations(|oracle, _| drop(oracle.database.changes.remove(0))),
        [Promise::Durable]
    );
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
    assert_eq!(insert_entry(PENDING_INDEX, vanished), [Promise::Membership, Promise::Visible]);
}

#[test]
fn wrong_status_fails() {
    assert_eq!(insert_entry(4, create_result("loading", 0, &[])), [Promise::Status]);
    assert_eq!(insert_entry(3, create_result("loading", 0, SEEDED)), [Promise::Status]);
    let offline = create_line(json!({"event": "connection", "connection": "offline"}));
    assert_eq!(insert_entry(8, offline), [Promise::Status]);
    // The connection now begins after the reassignment, which the first result lacks.
    let violations = list_violations(|_, entries| entries[0] = create_start(60, false));
    assert_eq!(violations, [Promise::Status]);
}

#[test]
fn count_that_differs_from_its_list_fails_unless_one_advanced_alone() {
    let create_shown = |status: &str, confirmed_at_ms: u64, rows: Value| {
        let confirmed_at_ms = (status == "stale").then_some(confirmed_at_ms);
        let line = json!({"status": status, "confirmed_at_ms": confirmed_at_ms, "rows": rows,
            "is_complete": true});
        Shown::parse(&line, 0..1, true)
    };
    let mut separated_queries = Default::default();
    for (job_status, count_status, count_time_ms, is_violation) in [
        ("current", "current", 1, true),
        ("stale", "stale", 1, true),
        ("current", "stale", 1, false),
        ("stale", "stale", 1, false),
        ("current", "current", 1, true),
        ("stale", "stale", 1, true),
        ("stale", "stale", 2, false),
    ] {
        let jobs = create_shown(job_status, 1, format_jobs(SEEDED));
        let counts = create_shown(
            count_status,
            count_time_ms,
            json!([{"status": "assigned", "job_count": 2}]),
        );
        let results = [(JOB_DETAILS, jobs), (JOB_COUNTS, counts)].into();
        let text =
            agreement::find_disagreement(&results, &mut separated_queries, &mut Report::default());
        assert_eq!(text.is_some(), is_violation);
    }
}

#[test]
fn incomplete_count_may_be_below_its_list_and_not_above() {
    for (job_count, is_violation) in [(2, false), (4, true)] {
        let counts = json!([{"status": "assigned", "job_count": job_count}]);
        let results =
            [(JOB_DETAILS, format_jobs(SEEDED)), (JOB_COUNTS, counts)].map(|(query, rows)| {
                let line =
                    json!({"status": "stale", "is_complete": query == JOB_DETAILS, "rows": rows});
                (query, Shown::parse(&line, 0..1, true))
            });
        let (separated_queries, report) = &mut Default::default();
        let text = agreement::find_disagreement(&results.into(), separated_queries, report);
        assert_eq!(text.is_some(), is_violation);
    }
}

#[test]
fn unsettled_query_fails() {
    let stale = create_result("stale", 2, BOTH_STARTED);
    assert_eq!(list_violations(|_, entries| entries.push(stale)), [Promise::Convergence]);
}

#[test]
fn clock_tolerance_excuses_only_commits_within_it() {
    for (clock_tolerance_ms, expected) in [(9, vec![Promise::Status]), (10, vec![])] {
        let violations = list_violations(|oracle, entries| {
            oracle.clock_tolerance_ms = clock_tolerance_ms;
            entries[0] = create_start(60, false);
        });
        assert_eq!(violations, expected);
    }
}

#[test]
fn refused_query_must_keep_its_rows() {
    assert_eq!(insert_entry(5, create_result("error", 0, REASSIGNED)), []);
    assert_eq!(insert_entry(5, create_result("error", 0, &[])), [Promise::Membership]);
}

#[test]
fn query_is_loading_again_only_without_the_confirmed_file() {
    let restart_device = |is_confirmed_file_deleted, jobs| {
        list_violations(|_, entries| {
            let start = create_start(0, is_confirmed_file_deleted);
            let results = [create_result("loading", 0, &[]), create_result("current", 0, jobs)];
            let restart = [&[start], &entries[1..3], &results].concat();
            entries.splice(5..5, restart);
        })
    };
    assert_eq!(restart_device(true, REASSIGNED), []);
    assert_eq!(restart_device(false, REASSIGNED), [Promise::Status]);
    assert_eq!(restart_device(true, &[]), [Promise::Membership]);
    assert_eq!(restart_device(true, SEEDED), [Promise::Monotonic]);
}

#[test]
fn query_keeps_its_rows_while_it_is_unsubscribed() {
    let resubscribe = |result| {
        list_violations(|_, entries| {
            let request = json!({"op": "unsubscribe", "query": JOB_DETAILS});
            let reply = create_line(json!({"id": 9, "ok": true}));
            entries.splice(5..5, [Entry::Sent { time_ms: 100, request }, reply, result]);
        })
    };
    assert_eq!(resubscribe(create_result("stale", 0, REASSIGNED)), []);
    assert_eq!(resubscribe(create_result("stale", 0, SEEDED)), [Promise::Monotonic]);
    assert_eq!(resubscribe(create_result("loading", 0, &[])), [Promise::Status]);
}

#[test]
fn forgotten_rejection_report_fails() {
    let create_status =
        |count| create_line(json!({"id": 9, "ok": true, "status": {"rejection_count": count}}));
    let violations = list_violations(|_, entries| entries.extend([1, 0].map(create_status)));
    assert_eq!(violations, [Promise::Rejection]);
}
