//! A technician's writes on a job that someone else has, with checkpoints between their verdicts.

use serde_json::json;

use crate::wicklow::{Wicklow, format_uuid};

/// Each mutation, whether the server rejects it, and the list and the id of the row that it writes.
const BACKLOG: [(&str, bool, &str, u32); 6] = [
    ("claim_job", true, "", 1),
    ("start_job", true, "", 1),
    ("log_part", false, "my_open_job_part_usage", 31),
    ("hold_job", true, "", 1),
    ("create_note", false, "my_open_job_notes", 41),
    ("start_job", true, "", 1),
];

#[test]
fn accepted_rows_of_a_job_whose_claim_is_rejected_leave_with_their_verdicts_unless_their_list_is_held()
 {
    for checkpoint_mask in 0..1 << (BACKLOG.len() - 1) {
        let mut wicklow = Wicklow::new();
        wicklow.put_job(1, json!({"technician_id": null, "status": "unassigned"}));
        wicklow.synchronize();
        for (name, _, _, id) in BACKLOG {
            let (job_id, id) = (format_uuid(1), format_uuid(id));
            let arguments = json!({"job_id": job_id, "usage_id": id, "note_id": id, "part_id": 1, "quantity": 1});
            wicklow.mutate(name, arguments);
        }
        assert_eq!(wicklow.get_ids("my_open_job_part_usage"), json!([31]));
        wicklow.reassign_job(1, 2);
        for (index, (_, is_rejected, ..)) in BACKLOG.into_iter().enumerate() {
            wicklow.decide_mutation(is_rejected);
            if checkpoint_mask >> index & 1 == 0 {
                continue;
            }
            wicklow.synchronize();
            for (_, _, query, id) in BACKLOG[..=index].iter().filter(|item| !item.1) {
                let context = format!("{query} after verdict {index}, mask {checkpoint_mask:b}");
                // A later start of the job would bring the row back if the claim was needless.
                let expected = if wicklow.is_held(query) { json!([id]) } else { json!([]) };
                assert_eq!(wicklow.get_ids(query), expected, "{context}");
            }
        }
        wicklow.synchronize();
        for query in ["my_open_job_part_usage", "my_open_job_notes"] {
            assert_eq!((wicklow.is_held(query), wicklow.get_ids(query)), (false, json!([])));
        }
    }
}

#[test]
fn written_rows_stay_if_their_lists_are_closed_while_a_write_to_their_job_is_rejected() {
    let queries = ["my_open_job_notes", "my_open_job_tasks"];
    let mut wicklow = Wicklow::new();
    wicklow.put_job(1, json!({}));
    wicklow.put_task(11, 1);
    wicklow.synchronize();
    let (job_id, id) = (format_uuid(1), format_uuid(11));
    for name in ["hold_job", "create_note", "complete_task"] {
        wicklow.mutate(name, json!({"job_id": job_id, "note_id": id, "task_id": id}));
    }
    queries.iter().for_each(|query| wicklow.set_open(query, false));
    wicklow.reassign_job(1, 2);
    wicklow.decide_mutation(true);
    wicklow.synchronize();
    for query in queries {
        wicklow.set_open(query, true);
        assert_eq!(wicklow.get_ids(query), json!([11]), "{query}");
    }
}

#[test]
fn pending_copy_follows_a_change_of_its_origin() {
    let sql = "SELECT id, site_id FROM jobs WHERE technician_id = :auth_technician_id ORDER BY id";
    let mut wicklow = Wicklow::with_definitions(&[("my_jobs", sql)], &[]);
    wicklow.put_job(1, json!({}));
    wicklow.synchronize();
    let arguments = json!({
        "job_id": format_uuid(2), "parent_job_id": format_uuid(1), "task_id": format_uuid(21),
        "priority": 2, "title": "Return", "task_label": "Fit",
    });
    wicklow.mutate("create_follow_up_job", arguments);
    wicklow.put_job(1, json!({"site_id": 2}));
    wicklow.synchronize();
    assert_eq!(wicklow.get_column("my_jobs", "site_id"), json!([2, 2]));
}

#[test]
fn pending_copy_follows_a_table_that_its_list_does_not_read() {
    let mut wicklow = Wicklow::new();
    wicklow.put_job(1, json!({}));
    wicklow.synchronize();
    let (job_id, usage_id) = (format_uuid(1), format_uuid(31));
    wicklow.mutate(
        "log_part",
        json!({"job_id": job_id, "usage_id": usage_id, "part_id": 1, "quantity": 1}),
    );
    wicklow.put_row("parts", json!({"id": 1, "list_price": "12.00"}));
    wicklow.synchronize();
    let prices = wicklow.get_column("my_open_job_part_usage", "unit_price");
    assert_eq!(prices, json!(["12.00"]), "the part has its old price");
}

/// Job 1 has the tasks 11 and 12, and job 2 is nobody's.
fn create_wicklow_with_tasks() -> Wicklow {
    let mut wicklow = Wicklow::new();
    wicklow.put_job(1, json!({}));
    wicklow.put_job(2, json!({"technician_id": null, "status": "unassigned"}));
    [11, 12].into_iter().for_each(|id| wicklow.put_task(id, 1));
    wicklow.synchronize();
    wicklow
}

#[test]
fn retained_task_stays_when_the_claim_of_another_job_is_rejected_too() {
    let mut wicklow = create_wicklow_with_tasks();
    for (name, id) in [("claim_job", 2), ("start_job", 1), ("complete_task", 11)] {
        wicklow.mutate(name, json!({"job_id": format_uuid(id), "task_id": format_uuid(id)}));
    }
    wicklow.put_job(1, json!({"technician_id": null, "status": "unassigned"}));
    wicklow.synchronize();
    (0..2).for_each(|_| wicklow.decide_mutation(true));
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("my_open_job_tasks"), json!([11]));
}

#[test]
fn task_leaves_a_lagging_list_with_its_job_when_the_writes_to_both_are_rejected() {
    let mut wicklow = create_wicklow_with_tasks();
    for (name, id) in [("start_job", 1), ("complete_task", 11)] {
        wicklow.mutate(name, json!({"job_id": format_uuid(id), "task_id": format_uuid(id)}));
    }
    wicklow.reassign_job(1, 2);
    (0..2).for_each(|_| wicklow.decide_mutation(true));
    wicklow.synchronize_except(&["my_open_job_tasks"]);
    assert_eq!(wicklow.get_ids("my_open_job_tasks"), json!([]));
}

#[test]
fn closed_job_leaves_with_the_rejection_of_its_claim() {
    let mut wicklow = create_wicklow_with_tasks();
    for name in ["claim_job", "start_job", "close_job"] {
        wicklow.mutate(name, json!({"job_id": format_uuid(2)}));
    }
    assert_eq!(wicklow.get_ids("my_recently_closed_jobs"), json!([2]));
    wicklow.reassign_job(2, 2);
    wicklow.decide_mutation(true);
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("my_recently_closed_jobs"), json!([]));
}
