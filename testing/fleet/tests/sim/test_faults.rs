//! The checker catches each deliberate bug of the engine, under the promise that it breaks.

use crate::harness::{GENEROUS_TIMEOUT, Outcome, create_command, reserve_cores, run_workload};

fn run_tickets(options: &str) -> Outcome {
    let _cores = reserve_cores();
    let apps = "testing/fleet/tests/apps";
    Outcome::collect(create_command(&format!(
        "run {apps}/tickets/workload.toml --apps-directory={apps} {GENEROUS_TIMEOUT} {options}"
    )))
}

#[track_caller]
fn assert_caught(outcome: Outcome, promise: &str, explanation: &str) {
    assert!(!outcome.has_passed, "{}", outcome.text);
    assert!(outcome.get_count(&format!("/violations/{promise}")) > 0, "{}", outcome.text);
    let report = outcome.report.to_string();
    assert!(report.contains(explanation), "expected {explanation:?} in:\n{report}");
}

#[test]
fn tickets_pass_without_a_fault() {
    run_tickets("").assert_passed();
}

/// The bug shows when a push's reply precedes the checkpoint of its last write. With pipelined commits,
/// only the checkpoint waits for the disks.
#[test]
fn retiring_on_acknowledgement_violates_p3() {
    let options = "--test-fault=retire-on-ack --set=server.limits.pipelined_commits=true \
                   --set=dataset.devices=20 --set=dataset.rows=2000";
    assert_caught(run_tickets(options), "P3", "pending writes");
}

/// The node restarts empty under the lock, so it cannot load its views before the devices arrive.
const UNREADY_VIEWS: &str = "--test-fault=unready-view-as-empty --set=server.views='cold' \
    --set=outage.arrival='uniform' --set=outage.reconnect_window_s=8 \
    --set=faults=[{at_s=0,action='lock',target='table',table='tickets',duration_s=12},\
    {at_s=1,action='wipe',target='node'}]";

#[test]
fn unready_view_sent_as_empty_violates_p2() {
    let options = "--set=dataset.devices=20 --set=dataset.rows=40000 --set=backlog.mean=0";
    assert_caught(run_tickets(&format!("{UNREADY_VIEWS} {options}")), "P2", "it has 0 rows");
}

#[test]
fn unready_view_sent_as_empty_violates_p2_under_a_backlog() {
    let outcome = run_tickets(UNREADY_VIEWS);
    assert_eq!(outcome.get_count("/mutations/in_backlogs"), 4 * 60, "{}", outcome.text);
    assert_caught(outcome, "P2", "60 pending writes");
}

/// With this bug a backlog starts again after each lost reply, so the run does not wait for its end.
#[test]
fn skipping_deduplication_violates_p1() {
    let options = "--test-fault=skip-deduplication --set=dataset.devices=10 \
                   --set=dataset.rows=20000 --set=outage.dispatcher_writes=100 \
                   --set=check.convergence_timeout_s=60";
    assert_caught(run_workload("faults/lost_replies", options), "P1", "the transaction that ends");
}

/// A checkpoint waits briefly for verdicts, so the lock delays those until the devices have stored it.
#[test]
fn skipping_the_hold_violates_p3() {
    let options = "--test-fault=skip-hold --set=server.views='warm' --set=outage.arrival='uniform' \
                   --set=outage.reconnect_window_s=8 \
                   --set=faults=[{at_s=0,action='lock',target='table',table='tickets',duration_s=20}]";
    assert_caught(run_tickets(options), "P3", "a checkpoint removed");
}

#[test]
fn skipping_admission_violates_p2() {
    assert_caught(run_tickets("--test-fault=skip-admission"), "P2", "and lacks");
}
