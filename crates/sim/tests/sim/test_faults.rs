//! The checker catches each deliberate bug of the engine, under the promise that it breaks.

use crate::harness::{GENEROUS_TIMEOUT, Outcome, create_command, lock_machine};

/// Connections break while a push runs, so devices push the same writes again.
const BROKEN_CONNECTIONS: &str =
    "--set=network.lost_reply_fraction=0.2 --set=network.disconnects_per_device_per_minute=60";

fn run_tickets(options: &str) -> Outcome {
    let _machine = lock_machine();
    let apps = "crates/sim/tests/apps";
    Outcome::collect(create_command(&format!(
        "run {apps}/tickets/workload.toml --apps-directory={apps} {GENEROUS_TIMEOUT} {options}"
    )))
}

#[track_caller]
fn assert_caught(options: &str, promise: &str, explanation: &str) {
    let outcome = run_tickets(&format!("--test-fault={options}"));
    assert!(!outcome.has_passed, "{}", outcome.text);
    assert!(outcome.get_count(&format!("/violations/{promise}")) > 0, "{}", outcome.text);
    let report = outcome.report.to_string();
    assert!(report.contains(explanation), "expected {explanation:?} in:\n{report}");
}

#[test]
fn workloads_pass_without_a_fault() {
    run_tickets("").assert_passed();
    run_tickets(BROKEN_CONNECTIONS).assert_passed();
}

#[test]
fn retiring_on_acknowledgement_violates_p3() {
    assert_caught("retire-on-ack", "P3", "pending writes");
}

#[test]
fn unready_view_sent_as_empty_violates_p2() {
    assert_caught("unready-view-as-empty", "P2", "it has 0 rows");
}

#[test]
fn skipping_deduplication_violates_p1() {
    assert_caught(
        &format!("skip-deduplication {BROKEN_CONNECTIONS}"),
        "P1",
        "lowered the sequence",
    );
}

#[test]
fn skipping_the_hold_violates_p3() {
    assert_caught("skip-hold", "P3", "a checkpoint removed");
}

#[test]
fn skipping_admission_violates_p2() {
    assert_caught("skip-admission", "P2", "and lacks");
}
