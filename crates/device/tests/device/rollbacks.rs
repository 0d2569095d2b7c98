//! Once a rejection is stored, no result shows its write, and the rollback brings back no ghost.

use crate::backend::*;
use crate::script::*;

#[track_caller]
fn assert_is_awaiting(result: &QueryResult) {
    assert!(!result.is_complete && result.is_awaiting_confirmation, "{result:?}");
}

#[track_caller]
fn assert_is_settled(result: &QueryResult) {
    assert!(result.is_complete && !result.is_awaiting_confirmation, "{result:?}");
}

fn block_write(backend: &mut Backend, sequence: u64) {
    let cursor = backend.script.get_cursor(0, sequence);
    let wait = Wait { cursor, code: "55P03".into(), reason: "locked".into() };
    backend.script.receive(ServerMessage::PushReply(PushReply::Waiting(wait)));
}

#[test]
fn a_query_that_was_closed_during_a_rejected_claim_does_not_show_the_job() {
    for_each_source(|source| {
        let mut backend = Backend::start(source, 1, &["my_jobs", "unassigned_jobs"]);
        backend.script.unsubscribe("my_jobs");
        backend.mutate("claim_job", 0);
        backend.assign_job(0, OTHER_TECHNICIAN_ID);
        backend.run_mutation(false);
        backend.send_checkpoint();
        backend.script.request(Request::AcknowledgeRejection(1)).unwrap();

        backend.script.subscribe("my_jobs");
        assert_eq!(backend.get_rows("my_jobs"), "1");
        backend.restart_offline(&["my_jobs"]);
        assert_eq!(backend.get_history("my_jobs"), ["", "1"]);
    });
}

#[test]
fn a_closed_query_omits_the_row_of_a_rejected_write_and_says_so_until_it_is_confirmed() {
    for_each_source(|source| {
        let mut backend = Backend::start(source, 1, &["my_jobs"]);
        backend.mutate("close_job", 1);
        backend.script.unsubscribe("my_jobs");
        backend.run_mutation(false);
        backend.send_checkpoint();

        backend.restart_offline(&["my_jobs"]);
        assert_eq!(backend.get_rows("my_jobs"), "");
        assert_is_awaiting(backend.script.get_result("my_jobs"));
        backend.connect();
        backend.send_checkpoint();
        assert_eq!(backend.get_rows("my_jobs"), "1");
        assert_is_settled(backend.script.get_result("my_jobs"));
    });
}

#[test]
fn a_closed_query_takes_the_row_of_a_rejected_write_from_a_newer_stored_query() {
    for (technician_id, expected) in [(TECHNICIAN_ID, "1 2"), (OTHER_TECHNICIAN_ID, "2")] {
        for_each_source(|source| {
            let mut backend = Backend::start(source, 2, &["my_jobs", "assigned_jobs"]);
            backend.mutate("close_job", 1);
            backend.script.unsubscribe("my_jobs");
            backend.assign_job(1, technician_id);
            backend.run_mutation(false);
            backend.send_checkpoint();

            backend.restart_offline(&["my_jobs"]);
            assert_eq!(backend.get_rows("my_jobs"), expected);
        });
    }
}

#[test]
fn a_rejection_reaches_the_queries_that_its_checkpoint_leaves_behind() {
    for_each_source(|source| {
        let queries = ["my_jobs", "my_job_count", "unassigned_jobs"];
        let mut backend = Backend::start(source, 1, &queries);
        backend.mutate("claim_job", 0);
        assert_eq!([backend.get_rows("my_jobs"), backend.get_rows("my_job_count")], ["0* 1", "2*"]);
        backend.assign_job(0, OTHER_TECHNICIAN_ID);
        backend.run_mutation(false);
        backend.script.events.clear();
        backend.send_partial_checkpoint(|name| name == "unassigned_jobs");

        // A large set is waited for, until it counts as behind.
        backend.script.advance_time(SECOND);
        let events = &backend.script.events;
        assert!(
            matches!(events[..], [.., Event::Notification(_), Event::Rejection(_)]),
            "{events:?}"
        );
        assert_eq!([backend.get_rows("my_jobs"), backend.get_rows("my_job_count")], ["1", "1"]);
        backend.restart_offline(&queries);
        assert_eq!(backend.get_rows("my_jobs"), "1");
    });
}

#[test]
fn a_rejection_is_not_shown_while_a_later_write_to_a_removed_row_is_undecided() {
    for_each_source(|source| {
        let mut backend = Backend::start(source, 2, &["my_jobs", "unassigned_jobs"]);
        backend.mutate("claim_job", 0);
        backend.mutate("edit_job", 1);
        [0, 1].into_iter().for_each(|job| backend.assign_job(job, OTHER_TECHNICIAN_ID));
        backend.run_mutation(false);
        backend.clear_history();
        backend.send_checkpoint();
        backend.script.disconnect();
        backend.restart_offline(&["my_jobs"]);
        assert_eq!(backend.get_history("my_jobs"), ["0* 1* 2", "1* 2"]);
    });
}

#[test]
fn a_failed_query_loses_a_rejected_write_and_gains_no_ghost() {
    for_each_source(|source| {
        let mut backend = Backend::start(source, 2, &["my_jobs"]);
        backend.mutate("close_job", 1);
        backend.mutate("create_job", 3);
        backend.fail_subscriptions();
        backend.assign_job(1, OTHER_TECHNICIAN_ID);
        [false, false].into_iter().for_each(|is_accepted| backend.run_mutation(is_accepted));
        backend.clear_history();
        backend.send_checkpoint();
        assert!(matches!(backend.script.get_result("my_jobs").status, QueryStatus::Error { .. }));
        backend.restart_offline(&["my_jobs"]);
        assert_eq!(backend.get_history("my_jobs"), ["2 3*", "2"]);
        assert_is_awaiting(backend.script.get_result("my_jobs"));
    });
}

#[test]
fn a_reassigned_job_whose_closure_is_rejected_never_returns_to_a_list_that_is_behind() {
    for_each_source(|source| {
        let mut backend = Backend::start(source, 2, &["my_jobs"]);
        backend.mutate("close_job", 1);
        backend.clear_history();
        backend.assign_job(1, OTHER_TECHNICIAN_ID);
        backend.run_mutation(false);
        backend.send_partial_checkpoint(|_| false);
        backend.restart_offline(&["my_jobs"]);
        backend.connect();
        backend.send_checkpoint();
        assert_eq!(backend.get_history("my_jobs"), ["2"]);
        assert_is_settled(backend.script.get_result("my_jobs"));
    });
}

#[test]
fn a_job_that_was_already_mine_stays_when_only_its_claim_is_rejected() {
    for_each_source(|source| {
        let mut backend = Backend::start(source, 1, &["my_jobs", "unassigned_jobs"]);
        backend.mutate("claim_job", 0);
        backend.mutate("edit_job", 0);
        backend.clear_history();
        backend.assign_job(0, TECHNICIAN_ID);
        backend.run_mutation(false);
        backend.send_checkpoint();
        backend.run_mutation(true);
        backend.send_checkpoint();
        assert_eq!(backend.get_history("my_jobs"), ["0* 1", "0 1"]);
    });
}

fn check_late_verdict_after_rejected_claim(source: Source, is_blocked: bool) {
    let mut backend = Backend::start(source, 1, &["my_jobs", "unassigned_jobs"]);
    backend.mutate("claim_job", 0);
    backend.mutate("edit_job", 0);
    backend.clear_history();
    backend.assign_job(0, OTHER_TECHNICIAN_ID);
    backend.run_mutation(false);
    if is_blocked {
        block_write(&mut backend, 2);
    }
    for _ in 0..5 {
        backend.send_checkpoint();
        backend.script.advance_time(SECOND);
    }
    backend.assign_job(0, TECHNICIAN_ID);
    backend.run_mutation(true);
    backend.send_checkpoint();
    assert!(backend.script.events.iter().any(|event| matches!(event, Event::Rejection(_))));
    assert_eq!(backend.get_history("my_jobs"), ["0* 1", "0 1"], "the job has left and returned");
}

#[test]
fn a_rejected_claim_waits_for_the_late_verdict_on_an_edit_of_its_job() {
    for_each_source(|source| check_late_verdict_after_rejected_claim(source, false));
}

/// The rows of `my_jobs` after `duration_s`, in which `mutation` is rejected and a later edit of its job has no verdict.
fn get_rows_after_rejection(source: Source, mutation: &str, duration_s: usize) -> String {
    let mut backend = Backend::start(source, 2, &["my_jobs"]);
    backend.mutate(mutation, 1);
    backend.mutate("edit_job", 1);
    backend.assign_job(2, OTHER_TECHNICIAN_ID);
    backend.run_mutation(false);
    for _ in 0..duration_s {
        backend.send_checkpoint();
        backend.script.advance_time(SECOND);
    }
    backend.get_rows("my_jobs")
}

#[test]
fn a_rejection_that_waits_for_a_later_verdict_lets_the_lists_advance_within_30_s() {
    for_each_source(|source| assert_eq!(get_rows_after_rejection(source, "claim_job", 25), "1*"));
}

#[test]
fn a_rejection_of_a_column_that_no_condition_reads_waits_for_no_later_verdict() {
    assert_eq!(get_rows_after_rejection(Source::List, "edit_job", 4), "1*");
}

#[test]
#[should_panic(expected = "the job has left and returned")]
fn job_of_a_rejected_claim_stays_while_its_edit_is_blocked() {
    check_late_verdict_after_rejected_claim(Source::List, true);
}

#[test]
fn a_query_that_is_behind_a_rejection_keeps_the_rows_that_no_write_concerns() {
    for_each_source(|source| {
        let mut backend = Backend::start(source, 2, &["my_jobs", "assigned_jobs"]);
        backend.script.unsubscribe("my_jobs");
        backend.mutate("create_job", 3);
        backend.assign_job(2, OTHER_TECHNICIAN_ID);
        backend.run_mutation(false);
        backend.send_checkpoint();
        backend.mutate("edit_job", 1);
        backend.restart_offline(&["my_jobs"]);
        assert_eq!(backend.get_rows("my_jobs"), "1* 2");
    });
}

#[test]
fn a_write_that_its_replay_rejects_leaves_the_images_of_later_writes() {
    for_each_source(|source| {
        let title = muster_plan::Value::Text("job".into());
        let mut backend = Backend::start(source, 0, &["my_jobs", "unassigned_jobs"]);
        backend.mutate("edit_job", 0);
        backend.run_mutation(true);
        backend.send_checkpoint();
        backend.mutate("claim_job", 0);

        backend.lose_verdicts();
        backend.update_job(0, &[("title", title.clone())]);
        backend.confirm_lists(|_| true);
        backend.connect();
        backend.run_mutation(false);
        backend.send_checkpoint();
        backend.script.advance_time(SECOND);
        assert_eq!(backend.script.get_result("my_jobs").rows[0].get_values()[1], title);
        backend.restart_offline(&["my_jobs"]);
        assert_eq!(backend.script.get_result("my_jobs").rows[0].get_values()[1], title);
    });
}

#[test]
fn a_newer_sort_value_does_not_cut_a_row_from_a_query_whose_other_rows_are_older() {
    let sort_by_priority = |queries: &str| {
        let queries = queries.replace("id, title, status FROM", "id, priority FROM");
        queries.replace("id LIMIT 5", "priority, id LIMIT 1")
    };
    for_each_source(|source| {
        let mut backend = Backend::start(source, 2, &[]);
        backend.upgrade_offline(sort_by_priority, &["my_first_jobs", "assigned_jobs"]);
        backend.connect();
        backend.send_checkpoint();
        backend.mutate("edit_job", 1);
        backend.update_job(1, &[("priority", muster_plan::Value::Int(2))]);
        backend.assign_job(2, OTHER_TECHNICIAN_ID);
        backend.run_mutation(false);
        backend.send_partial_checkpoint(|name| name == "assigned_jobs");
        backend.script.advance_time(SECOND);
        assert_eq!(backend.get_rows("my_first_jobs"), "2 1");
        assert!(backend.script.get_result("my_first_jobs").is_awaiting_confirmation);
    });
}

#[test]
fn a_new_task_stays_when_a_replay_rejects_a_confirmed_write_to_its_job() {
    const MY_TASKS: &str = "
-- name: my_tasks
-- keys: all
SELECT id, job_id FROM job_tasks
WHERE job_id IN (SELECT id FROM jobs WHERE technician_id = :auth_technician_id);";
    let mut backend = Backend::start(Source::List, 1, &[]);
    backend.upgrade_offline(|queries| format!("{queries}{MY_TASKS}"), &["my_tasks", "depot_jobs"]);
    backend.connect();
    backend.send_checkpoint();
    backend.mutate("claim_job", 1);
    backend.run_mutation(true);
    backend.send_checkpoint();
    backend.mutate("add_task", 1);
    backend.clear_history();

    backend.lose_verdicts();
    backend.assign_job(1, OTHER_TECHNICIAN_ID);
    backend.confirm_lists(|_| true);
    backend.connect();
    backend.run_mutation(false);
    backend.send_checkpoint();
    backend.restart_offline(&["my_tasks"]);
    assert_eq!(backend.get_history("my_tasks"), ["1*"]);
}

/// The image of the last write has the title of the second, whose own image has that of the first.
#[test]
fn a_restart_shows_no_value_of_a_chain_of_rejected_writes() {
    let mut backend = Backend::start(Source::List, 1, &["my_jobs"]);
    let get_title = |backend: &Backend| {
        backend.script.get_result("my_jobs").rows.iter_rows().next().unwrap().get_values()[1]
            .clone()
    };
    let title = get_title(&backend);
    (0..2).for_each(|_| backend.mutate("edit_job", 1));
    backend.assign_job(1, OTHER_TECHNICIAN_ID);
    for (sequence, next_write) in [(2, Some("schedule_job")), (3, None)] {
        backend.run_mutation(false);
        // A rejection waits for the next write to its row, unless that is blocked.
        block_write(&mut backend, sequence);
        backend.send_checkpoint();
        backend.script.advance_time(SECOND * 2);
        next_write.into_iter().for_each(|name| backend.mutate(name, 1));
    }
    assert_eq!(get_title(&backend), title);
    backend.restart_offline(&["my_jobs"]);
    assert_eq!(get_title(&backend), title);
}

#[test]
fn a_query_that_omits_the_row_of_a_rejected_write_says_so_after_a_change_of_claims() {
    let mut backend = Backend::start(Source::List, 1, &["my_jobs", "unassigned_jobs"]);
    backend.mutate("claim_job", 0);
    backend.run_mutation(false);
    backend.send_partial_checkpoint(|name| name == "my_jobs");
    backend.script.advance_time(SECOND * 2);
    assert_is_awaiting(backend.script.get_result("unassigned_jobs"));

    let token = create_token(json!({"technician_id": OTHER_TECHNICIAN_ID}));
    backend.script.config.token = Some(token.clone());
    backend.script.request(Request::SetToken(token)).unwrap();
    backend.connect();
    backend.script.advance_time(SECOND * 2);
    assert_is_awaiting(backend.script.get_result("unassigned_jobs"));
    backend.restart_offline(&["unassigned_jobs"]);
    assert_is_awaiting(backend.script.get_result("unassigned_jobs"));
}
