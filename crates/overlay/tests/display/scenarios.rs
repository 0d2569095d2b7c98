//! Named histories on the Wicklow plans. A uuid is shown as its number.

use serde_json::{Value as Json, json};

use crate::wicklow::{Wicklow, format_uuid, get_query_id};

const OPEN_JOBS: &str = "my_open_jobs_by_priority";
const INCOMPLETE_JOBS: &str = "my_jobs_with_incomplete_tasks";
const DETAILS: &str = "my_open_job_details";

fn create_job_arguments(id: u32) -> Json {
    json!({"job_id": format_uuid(id)})
}

fn create_task_arguments(id: u32) -> Json {
    json!({"task_id": format_uuid(id)})
}

/// Job 1 has the tasks 11 and 12, and job 2 is unassigned at site 2.
fn create_wicklow(status: &str) -> Wicklow {
    let mut wicklow = Wicklow::new();
    wicklow.put_job(1, json!({"status": status}));
    wicklow.put_job(
        2,
        json!({"status": "unassigned", "technician_id": null, "site_id": 2, "asset_id": 2}),
    );
    wicklow.put_task(11, 1);
    wicklow.put_task(12, 1);
    wicklow.synchronize();
    wicklow
}

#[test]
fn closing_a_job_offline_changes_every_list_in_one_notification() {
    let mut wicklow = create_wicklow("in_progress");
    wicklow.mutate("create_note", json!({"job_id": format_uuid(1), "note_id": format_uuid(21)}));
    wicklow.decide_mutation(false);
    wicklow.synchronize();
    wicklow.mutate(
        "log_part",
        json!({"job_id": format_uuid(1), "usage_id": format_uuid(31), "part_id": 1, "quantity": 1}),
    );
    wicklow.device.overlay.take_changed_results();

    wicklow.mutate("close_job", create_job_arguments(1));
    let emptied = [
        OPEN_JOBS,
        DETAILS,
        "my_open_job_tasks",
        "my_open_job_part_usage",
        "my_open_job_notes",
        INCOMPLETE_JOBS,
        "my_open_job_counts_by_status",
    ];
    let mut expected_ids: Vec<_> =
        emptied.into_iter().chain(["my_recently_closed_jobs"]).map(get_query_id).collect();
    expected_ids.sort_unstable();
    let changed_ids: Vec<_> =
        wicklow.device.overlay.take_changed_results().into_iter().map(|(id, _)| id).collect();
    assert_eq!(changed_ids, expected_ids);
    for query in emptied {
        assert!(wicklow.get_result(query).rows.is_empty(), "{query}");
    }
    assert_eq!(wicklow.get_column("my_recently_closed_jobs", "title"), json!(["Leak"]));
    assert_eq!(wicklow.get_ids("my_recent_notes"), json!([21]));
}

#[test]
fn claimed_job_enters_my_lists_and_decrements_the_depot_count() {
    let mut wicklow = create_wicklow("assigned");
    wicklow.mutate("claim_job", create_job_arguments(2));
    assert_eq!(wicklow.get_ids(OPEN_JOBS), json!([1, 2]));
    assert_eq!(wicklow.get_column(OPEN_JOBS, "started_at"), json!([null, "unknown"]));
    assert_eq!(wicklow.get_column(DETAILS, "site_name"), json!(["Harbour", "Mill"]));
    assert_eq!(wicklow.get_column(DETAILS, "asset_model"), json!([null, "M2"]));
    assert_eq!(wicklow.get_ids("depot_claimable_jobs"), json!([]));
    assert_eq!(wicklow.get_column("depot_unassigned_job_count", "job_count"), json!([0]));
    assert_eq!(wicklow.get_column("my_open_job_counts_by_status", "job_count"), json!([2]));
    let flags: Vec<bool> =
        wicklow.get_result(OPEN_JOBS).rows.iter().map(|row| row.has_pending_writes()).collect();
    assert_eq!(flags, [false, true]);
}

#[test]
fn foreign_key_admits_a_join_whose_partner_is_not_on_the_device() {
    let mut wicklow = create_wicklow("assigned");
    wicklow.device.unsubscribe(get_query_id("region_sites"));
    wicklow.device.unsubscribe(get_query_id("region_assets"));
    wicklow.mutate("claim_job", create_job_arguments(2));
    assert_eq!(wicklow.get_column(DETAILS, "site_name"), json!(["Harbour", "unknown"]));
    assert_eq!(wicklow.get_column(DETAILS, "asset_model"), json!([null, "unknown"]));
}

#[test]
fn follow_up_job_shows_at_once_and_accepts_later_mutations() {
    let mut wicklow = create_wicklow("assigned");
    let arguments = json!({"job_id": format_uuid(3), "parent_job_id": format_uuid(2), "task_id": format_uuid(13), "priority": 2, "title": "Return", "task_label": "Fit"});
    wicklow.mutate("create_follow_up_job", arguments);
    assert_eq!(wicklow.get_column(OPEN_JOBS, "job_number"), json!(["unknown", 1]));
    assert_eq!(wicklow.get_column(DETAILS, "site_name"), json!(["Harbour", "Mill"]));
    assert_eq!(wicklow.get_ids("my_follow_up_jobs"), json!([3]));
    assert_eq!(wicklow.get_ids("my_open_job_tasks"), json!([11, 12, 13]));
    wicklow.mutate("start_job", create_job_arguments(3));
    assert_eq!(wicklow.get_ids(INCOMPLETE_JOBS), json!([3]));
    wicklow.mutate("complete_task", create_task_arguments(13));
    assert_eq!(wicklow.get_ids(INCOMPLETE_JOBS), json!([]));
}

#[test]
fn logged_part_moves_stock_between_lists() {
    let mut wicklow = create_wicklow("assigned");
    wicklow.put_stock(2, "Écrou", 3, true);
    wicklow.synchronize();
    for (usage_id, part_id) in [(31, 1), (32, 2)] {
        wicklow.mutate("log_part", json!({"job_id": format_uuid(1), "usage_id": format_uuid(usage_id), "part_id": part_id, "quantity": 3}));
    }
    assert_eq!(wicklow.get_column("my_open_job_part_usage", "unit_price"), json!(["9.50", "9.50"]));
    assert_eq!(
        wicklow.get_column("parts_below_reorder_level", "quantity_on_hand"),
        json!(["0.000", "2.000"])
    );
    // Only the large set knows that the part that ran out is discontinued.
    assert_eq!(wicklow.get_column("depot_stock_by_part_name", "name"), json!(["Valve"]));
}

#[test]
fn relative_assignment_is_replayed_on_the_new_member() {
    let mut wicklow = create_wicklow("assigned");
    wicklow.mutate("log_part", json!({"job_id": format_uuid(1), "usage_id": format_uuid(31), "part_id": 1, "quantity": "1.5"}));
    wicklow.put_stock(1, "Valve", 20, false);
    wicklow.synchronize();
    assert_eq!(
        wicklow.get_column("depot_stock_by_part_name", "quantity_on_hand"),
        json!(["18.500"])
    );
}

#[test]
fn written_job_stays_in_every_list_after_its_reassignment_and_no_other_job_does() {
    for (mutation, is_restarted) in [("start_job", false), ("start_job", true), ("hold_job", true)]
    {
        let mut wicklow = create_wicklow("assigned");
        wicklow.put_job(3, json!({"status": "in_progress"}));
        wicklow.put_task(13, 3);
        wicklow.synchronize();
        wicklow.mutate(mutation, create_job_arguments(1));
        [1, 3].into_iter().for_each(|id| wicklow.reassign_job(id, 2));
        wicklow.synchronize();
        if is_restarted {
            wicklow.device.restart();
        }
        for query in [OPEN_JOBS, DETAILS, INCOMPLETE_JOBS] {
            assert_eq!(wicklow.get_ids(query), json!([1]), "{query}");
            assert!(wicklow.get_result(query).rows[0].has_pending_writes(), "{query}");
        }
        assert_eq!(wicklow.get_column(DETAILS, "site_name"), json!(["Harbour"]));
        assert_eq!(wicklow.get_ids("my_open_job_tasks"), json!([11, 12]));
        assert_eq!(wicklow.get_column("my_open_job_counts_by_status", "job_count"), json!([1]));

        wicklow.decide_mutation(true);
        wicklow.synchronize();
        for query in [
            OPEN_JOBS,
            DETAILS,
            INCOMPLETE_JOBS,
            "my_open_job_tasks",
            "my_open_job_counts_by_status",
        ] {
            let result = wicklow.get_result(query);
            assert!(result.rows.is_empty() && !result.is_awaiting_confirmation, "{query}");
        }
    }
}

#[test]
fn written_task_keeps_neither_its_reassigned_job_nor_the_other_tasks() {
    let mut wicklow = create_wicklow("in_progress");
    wicklow.mutate("complete_task", create_task_arguments(11));
    wicklow.reassign_job(1, 2);
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("my_open_job_tasks"), json!([11]));
    for query in [OPEN_JOBS, DETAILS, INCOMPLETE_JOBS] {
        assert_eq!(wicklow.get_ids(query), json!([]), "{query}");
    }
}

#[test]
fn query_without_a_checkpoint_drops_a_rejected_write_at_once() {
    let mut wicklow = create_wicklow("in_progress");
    wicklow.mutate("close_job", create_job_arguments(1));
    assert_eq!(wicklow.get_ids("my_recently_closed_jobs"), json!([1]));
    wicklow.decide_mutation(true);
    wicklow.synchronize_except(&["my_recently_closed_jobs"]);
    assert_eq!(wicklow.get_ids("my_recently_closed_jobs"), json!([]));
}

#[test]
fn result_is_incomplete_once_the_spare_rows_run_out() {
    let mut wicklow = Wicklow::new();
    wicklow.unsubscribe("my_open_job_details");
    (1..=80).for_each(|id| wicklow.put_job(id, json!({"status": "in_progress"})));
    wicklow.synchronize();
    for id in 1..=26 {
        assert_eq!(wicklow.get_ids(OPEN_JOBS), json!((id..id + 50).collect::<Vec<_>>()));
        assert!(wicklow.get_result(OPEN_JOBS).is_complete);
        wicklow.mutate("close_job", create_job_arguments(id));
    }
    assert_eq!(wicklow.get_ids(OPEN_JOBS), json!((27..=75).collect::<Vec<_>>()));
    assert!(!wicklow.get_result(OPEN_JOBS).is_complete);
}

#[test]
fn rejected_close_does_not_return_the_job() {
    let mut wicklow = create_wicklow("in_progress");
    wicklow.mutate("close_job", create_job_arguments(1));
    wicklow.reassign_job(1, 2);
    wicklow.decide_mutation(true);
    wicklow.synchronize_except(&[OPEN_JOBS]);
    assert_eq!(wicklow.get_ids("my_recently_closed_jobs"), json!([]));
    assert_eq!(wicklow.get_ids(OPEN_JOBS), json!([]));
    wicklow.device.restart();
    assert_eq!(wicklow.get_ids(OPEN_JOBS), json!([]));
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids(OPEN_JOBS), json!([]));
}

#[test]
fn rejected_claim_of_my_own_job_keeps_it_in_the_list() {
    let mut wicklow = create_wicklow("assigned");
    wicklow.mutate("claim_job", create_job_arguments(2));
    wicklow.mutate("start_job", create_job_arguments(2));
    wicklow.reassign_job(2, 1);
    for is_rejected in [true, false] {
        wicklow.decide_mutation(is_rejected);
        wicklow.synchronize();
        assert_eq!(wicklow.get_column(OPEN_JOBS, "status"), json!(["assigned", "in_progress"]));
    }
}

#[test]
fn admitted_job_stays_without_the_query_that_had_its_tasks() {
    let mut wicklow = create_wicklow("assigned");
    wicklow.mutate("start_job", create_job_arguments(1));
    assert_eq!(wicklow.get_ids(INCOMPLETE_JOBS), json!([1]));
    wicklow.device.unsubscribe(get_query_id("my_open_job_tasks"));
    wicklow.device.restart();
    assert_eq!(wicklow.get_ids(INCOMPLETE_JOBS), json!([1]));
    wicklow.mutate("complete_task", create_task_arguments(11));
    assert_eq!(wicklow.get_ids(INCOMPLETE_JOBS), json!([1]));
    wicklow.mutate("complete_task", create_task_arguments(12));
    assert_eq!(wicklow.get_ids(INCOMPLETE_JOBS), json!([]));
}

#[test]
fn last_confirmed_witness_removes_the_job_despite_a_stale_task_list() {
    let mut wicklow = create_wicklow("in_progress");
    wicklow
        .put_row("job_tasks", json!({"id": format_uuid(11), "completed_at": crate::wicklow::NOW}));
    wicklow.synchronize_except(&["my_open_job_tasks"]);
    assert_eq!(wicklow.get_ids(INCOMPLETE_JOBS), json!([1]));
    wicklow.mutate("complete_task", create_task_arguments(12));
    assert_eq!(wicklow.get_ids(INCOMPLETE_JOBS), json!([]));
}

#[test]
fn new_query_shows_no_row_of_another_query() {
    let mut wicklow = Wicklow::new();
    wicklow.put_job(1, json!({}));
    wicklow.device.unsubscribe(get_query_id(DETAILS));
    wicklow.synchronize();
    wicklow.mutate("hold_job", create_job_arguments(1));
    wicklow.device.unsubscribe(get_query_id(OPEN_JOBS));
    wicklow
        .server
        .database
        .delete_row(
            "jobs",
            &wicklow.device.mutations[0]
                .0
                .parameters
                .iter()
                .filter(|value| matches!(value, muster_plan::Value::Uuid(_)))
                .cloned()
                .collect::<Vec<_>>(),
        )
        .unwrap();
    wicklow.subscribe(DETAILS);
    assert!(wicklow.device.get_result(get_query_id(DETAILS)).is_none());
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids(DETAILS), json!([]));
}

#[test]
fn deleted_row_never_returns_to_a_full_window() {
    let mut wicklow = create_wicklow("assigned");
    for id in 101..=131 {
        wicklow
            .mutate("create_note", json!({"job_id": format_uuid(1), "note_id": format_uuid(id)}));
        wicklow.decide_mutation(false);
    }
    wicklow.synchronize();
    wicklow.mutate("delete_note", json!({"note_id": format_uuid(101)}));
    let expected = json!((102..=131).collect::<Vec<_>>());
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("my_recent_notes"), expected);
    wicklow.decide_mutation(false);
    wicklow.synchronize_except(&["my_recent_notes"]);
    assert_eq!(wicklow.get_ids("my_recent_notes"), expected);
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("my_recent_notes"), expected);
}

#[test]
fn write_takes_no_image_from_a_query_that_is_behind_a_rejected_close() {
    for has_earlier_note in [false, true] {
        let mut wicklow = create_wicklow("in_progress");
        let create_note =
            |number| json!({"job_id": format_uuid(1), "note_id": format_uuid(number)});
        if has_earlier_note {
            wicklow.mutate("create_note", create_note(20));
        }
        wicklow.mutate("close_job", create_job_arguments(1));
        if has_earlier_note {
            wicklow.decide_mutation(false);
        }
        wicklow.reassign_job(1, 2);
        wicklow.decide_mutation(true);
        wicklow.synchronize_except(&["my_open_job_notes", "my_open_job_details"]);
        wicklow.mutate("create_note", create_note(21));
        assert_eq!(wicklow.get_ids("my_open_job_notes"), json!([]));
        wicklow.synchronize();
        assert_eq!(wicklow.get_ids("my_open_job_notes"), json!([]), "{has_earlier_note}");
    }
}

#[test]
fn rejected_close_does_not_admit_a_later_note_on_the_reassigned_job() {
    let mut wicklow = create_wicklow("in_progress");
    wicklow.mutate("close_job", create_job_arguments(1));
    wicklow.mutate("create_note", json!({"job_id": format_uuid(1), "note_id": format_uuid(21)}));
    assert_eq!(wicklow.get_ids("my_open_job_notes"), json!([]));
    wicklow.reassign_job(1, 2);
    wicklow.decide_mutation(true);
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("my_open_job_notes"), json!([]));
    assert_eq!(wicklow.get_ids("my_recent_notes"), json!([21]));
}
