//! What a device shows while a checkpoint waits to be stored.

use muster_plan::Value;

use crate::backend::*;
use crate::script::*;

/// The checkpoint waits for `assigned_jobs`, which has a backlog, and so does the set's confirmation.
#[test]
fn a_derived_query_that_opens_while_its_parents_confirmation_waits_keeps_its_rows() {
    let mut backend = Backend::start(Source::DerivedFromSet, 3, &["depot_jobs", "assigned_jobs"]);
    (0..16).for_each(|_| backend.mutate("edit_job", 1));
    backend.update_job(3, &[("depot_id", Value::Int(4))]);
    backend.send_partial_checkpoint(|name| name == "depot_jobs");
    backend.script.subscribe("my_jobs");
    backend.script.advance_time(SECOND * 2);
    assert_eq!(backend.get_history("my_jobs"), ["1* 2 3", "1* 2"]);
}

#[test]
fn a_derived_query_that_opens_while_its_parents_first_confirmation_waits_gets_rows_with_it() {
    let mut backend = Backend::start(Source::DerivedFromSet, 2, &["assigned_jobs"]);
    (0..16).for_each(|_| backend.mutate("edit_job", 1));
    backend.script.subscribe("depot_jobs");
    backend.send_partial_checkpoint(|name| name == "depot_jobs");
    backend.script.subscribe("my_jobs");
    backend.confirm_lists(|name| name == "assigned_jobs");
    assert_eq!(backend.get_rows("depot_jobs"), "0 1* 2");
    assert_eq!(backend.get_rows("my_jobs"), "1* 2");
}

fn start_with_peer_jobs(source: Source) -> Backend {
    let mut backend = Backend::start(source, 2, &[]);
    backend.upgrade_offline(|queries| queries.to_owned() + PEER_JOBS, &["peer_jobs"]);
    [(0, 4), (1, 1), (2, 1)].into_iter().for_each(|(number, priority)| {
        backend.update_job(number, &[("priority", Value::Int(priority))])
    });
    backend.assign_job(2, OTHER_TECHNICIAN_ID);
    backend.connect();
    backend.send_checkpoint();
    backend.clear_history();
    backend
}

/// With the claim of job 0, job 2 matches before and after its change of priority.
#[test]
fn a_checkpoint_that_removes_a_row_waits_for_the_verdict_that_brings_it_back() {
    let mut backend = start_with_peer_jobs(Source::List);
    backend.mutate("claim_job", 0);
    backend.update_job(2, &[("priority", Value::Int(4))]);
    backend.send_checkpoint();
    backend.script.advance_time(SECOND * 9 / 10);
    backend.run_mutation(true);
    backend.send_checkpoint();
    assert_eq!(backend.get_history("peer_jobs"), ["1 2", "0 1 2"]);
}

#[test]
fn a_checkpoint_waits_at_most_one_second_for_a_verdict() {
    let mut backend = start_with_peer_jobs(Source::List);
    backend.mutate("claim_job", 0);
    backend.update_job(2, &[("priority", Value::Int(2))]);
    backend.send_checkpoint();
    assert_eq!(backend.script.get_result("peer_jobs").status, QueryStatus::Current);
    backend.script.advance_time(SECOND);
    assert_peer_jobs_held(&mut backend);
}

/// Job 2 stays until the claim of job 0 is accepted.
fn assert_peer_jobs_held(backend: &mut Backend) {
    assert!(matches!(backend.script.get_result("peer_jobs").status, QueryStatus::Stale { .. }));
    assert_eq!(backend.get_rows("peer_jobs"), "1 2");
    backend.run_mutation(true);
    backend.send_checkpoint();
    assert_eq!(backend.script.get_result("peer_jobs").status, QueryStatus::Current);
    assert_eq!(backend.get_rows("peer_jobs"), "0 1");
}

#[test]
fn later_checkpoints_extend_the_wait_for_a_verdict_to_at_most_two_seconds() {
    let mut backend = start_with_peer_jobs(Source::List);
    backend.mutate("claim_job", 0);
    backend.update_job(2, &[("priority", Value::Int(2))]);
    for _ in 0..4 {
        backend.send_checkpoint();
        assert_eq!(backend.script.get_result("peer_jobs").status, QueryStatus::Current);
        assert_eq!(backend.get_rows("peer_jobs"), "1 2");
        backend.script.advance_time(SECOND / 2);
    }
    assert_peer_jobs_held(&mut backend);
}

#[test]
fn a_row_stays_if_a_set_that_is_confirmed_with_its_list_links_it_to_a_written_row() {
    // With priority 2, the set shows that the claim does not bring job 2 back.
    for (priority, expected) in [(4, true), (2, false)] {
        let mut backend = start_with_peer_jobs(Source::Set);
        backend.restart_offline(&["peer_jobs", "depot_jobs"]);
        backend.connect();
        backend.send_checkpoint();
        backend.mutate("claim_job", 0);
        backend.update_job(2, &[("priority", Value::Int(priority))]);
        backend.send_checkpoint();
        backend.script.advance_time(SECOND);
        assert_eq!(backend.get_rows("peer_jobs").contains('2'), expected, "priority {priority}");
    }
}
