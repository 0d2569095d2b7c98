//! Histories in which no device can tell a ghost from a row that a write brings back. `journal/overlay-conflicts.md` has the proofs.

use serde_json::{Value as Json, json};

use crate::wicklow::{Wicklow, format_uuid};

const OPEN_JOBS: &str =
    "FROM jobs WHERE technician_id = :auth_technician_id AND status IN ('assigned', 'in_progress')";

/// The device has job 1, and job 2 is nobody's.
fn create_wicklow(queries: &[(&str, &str)]) -> Wicklow {
    let mut wicklow = Wicklow::with_definitions(queries, &[]);
    wicklow.put_job(1, json!({}));
    wicklow.put_job(2, json!({"technician_id": null, "status": "unassigned"}));
    wicklow.put_task(11, 1);
    wicklow.synchronize();
    wicklow
}

fn create_job_arguments(id: u32) -> Json {
    json!({"job_id": format_uuid(id)})
}

#[test]
fn task_stays_when_another_writer_moves_it_to_a_claimed_job() {
    let sql = format!("SELECT id FROM job_tasks WHERE job_id IN (SELECT id {OPEN_JOBS})");
    let mut wicklow = create_wicklow(&[("tasks", &sql)]);
    wicklow.mutate("claim_job", create_job_arguments(2));
    assert_eq!(wicklow.get_ids("tasks"), json!([11]));
    wicklow.put_task(11, 2);
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("tasks"), json!([11]), "the task has left");
    assert!(wicklow.is_held("tasks"));
}

#[test]
fn task_of_a_reassigned_job_leaves_during_a_claim_if_no_link_has_changed() {
    let sql = format!("SELECT id, job_id FROM job_tasks WHERE job_id IN (SELECT id {OPEN_JOBS})");
    for knows_link_position in [true, false] {
        let mut wicklow = create_wicklow(&[("tasks", &sql)]);
        wicklow.mutate("claim_job", create_job_arguments(2));
        wicklow.device.node_history.retain(|_, _| knows_link_position);
        wicklow.reassign_job(1, 2);
        wicklow.synchronize();
        let expected = if knows_link_position { (false, json!([])) } else { (true, json!([11])) };
        assert_eq!((wicklow.is_held("tasks"), wicklow.get_ids("tasks")), expected);
    }
}

#[test]
fn hold_ends_with_the_writes_that_were_pending_when_it_began() {
    let sql = format!("SELECT id FROM job_tasks WHERE job_id IN (SELECT id {OPEN_JOBS})");
    let mut wicklow = create_wicklow(&[("tasks", &sql)]);
    wicklow.put_job(3, json!({"technician_id": null, "status": "unassigned"}));
    wicklow.mutate("claim_job", create_job_arguments(2));
    wicklow.put_job(4, json!({"technician_id": 2}));
    wicklow.put_task(11, 4);
    wicklow.synchronize();
    wicklow.mutate("claim_job", create_job_arguments(3));
    wicklow.synchronize();
    assert_eq!((wicklow.is_held("tasks"), wicklow.get_ids("tasks")), (true, json!([11])));
    wicklow.decide_mutation(false);
    wicklow.synchronize();
    assert_eq!((wicklow.is_held("tasks"), wicklow.get_ids("tasks")), (false, json!([])));
    assert!(wicklow.get_result("tasks").is_awaiting_confirmation);
}

/// The device gets the same messages whether the job is its own already or somebody else's.
#[test]
fn job_leaves_with_its_rejected_claim_and_the_list_awaits_the_verdict_on_its_start() {
    for (owner, expected) in [(1, json!([1, 2])), (2, json!([1]))] {
        let mut wicklow = create_wicklow(&[
            ("open_jobs", &format!("SELECT id {OPEN_JOBS}")),
            ("free_jobs", "SELECT id FROM jobs WHERE technician_id IS NULL"),
        ]);
        wicklow.put_job(2, json!({"technician_id": owner, "status": "cancelled"}));
        wicklow.mutate("claim_job", create_job_arguments(2));
        wicklow.mutate("start_job", create_job_arguments(2));
        assert_eq!(wicklow.get_ids("open_jobs"), json!([1, 2]));
        wicklow.decide_mutation(true);
        wicklow.synchronize();
        assert_eq!(wicklow.get_ids("open_jobs"), json!([1]));
        assert!(wicklow.get_result("open_jobs").is_awaiting_confirmation);
        wicklow.decide_mutation(false);
        wicklow.synchronize();
        assert_eq!(wicklow.get_ids("open_jobs"), expected);
    }
}

/// Job 2 is the device's own exactly if the condition has no solution, and no device can decide that quickly.
#[test]
fn list_is_incomplete_if_only_a_solver_could_keep_the_job_of_a_rejected_claim() {
    let first_job = format!("-- spare rows: 0\nSELECT id {OPEN_JOBS} ORDER BY id LIMIT 1");
    for (condition, owner, expected) in
        [("priority > 2 AND priority < 2", 1, json!([2])), ("priority > 2", 2, json!([]))]
    {
        let other_jobs = format!("SELECT id {OPEN_JOBS} OR {condition}");
        let mut wicklow = create_wicklow(&[("first_job", &first_job), ("others", &other_jobs)]);
        wicklow.put_job(2, json!({"technician_id": owner, "priority": 3}));
        wicklow.put_job(3, json!({}));
        wicklow.synchronize();
        wicklow.mutate("claim_job", create_job_arguments(2));
        wicklow.mutate("close_job", create_job_arguments(1));
        wicklow.mutate("close_job", create_job_arguments(3));
        assert_eq!(wicklow.get_ids("first_job"), json!([2]));
        wicklow.decide_mutation(true);
        wicklow.synchronize();
        let result = wicklow.get_result("first_job");
        assert!(result.rows.is_empty() && !result.is_complete && result.is_awaiting_confirmation);
        (0..2).for_each(|_| wicklow.decide_mutation(false));
        wicklow.synchronize();
        assert_eq!(wicklow.get_ids("first_job"), expected);
    }
}

#[test]
fn row_stays_when_another_writer_moves_it_just_beyond_a_window_that_cannot_grow() {
    let sql =
        format!("-- spare rows: 0\nSELECT id, priority {OPEN_JOBS} ORDER BY priority, id LIMIT 2");
    let mut wicklow = create_wicklow(&[("first_jobs", &sql)]);
    wicklow.put_job(3, json!({}));
    wicklow.put_job(4, json!({}));
    wicklow.synchronize();
    wicklow.mutate("close_job", create_job_arguments(1));
    assert_eq!(wicklow.get_ids("first_jobs"), json!([3]));
    wicklow.put_job(3, json!({"priority": 4}));
    wicklow.synchronize();
    assert_eq!((wicklow.is_held("first_jobs"), wicklow.get_ids("first_jobs")), (true, json!([3])));
    wicklow.decide_mutation(false);
    wicklow.synchronize();
    assert_eq!(
        (wicklow.is_held("first_jobs"), wicklow.get_ids("first_jobs")),
        (false, json!([4, 3]))
    );
}

/// The count's membership disproves the job, and no checkpoint may remove the list's edited row.
#[test]
fn list_marks_the_edited_job_that_its_count_has_disproved() {
    let [list, count] =
        ["id", "count(*) AS total"].map(|item| format!("SELECT {item} {OPEN_JOBS}"));
    let mut wicklow = create_wicklow(&[("open_jobs", &list), ("job_count", &count)]);
    wicklow.reassign_job(1, 2);
    wicklow.synchronize_except(&["open_jobs"]);
    wicklow.mutate("start_job", create_job_arguments(1));
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("open_jobs"), json!([1]));
    let list = wicklow.get_result("open_jobs");
    assert!(list.rows[0].has_pending_writes() && list.is_awaiting_confirmation);
    assert_eq!(wicklow.get_column("job_count", "total"), json!([0]));
    wicklow.decide_mutation(true);
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("open_jobs"), json!([]));
}

#[test]
fn count_with_hashed_keys_keeps_a_written_row_that_is_reassigned() {
    let sql = format!("SELECT count(*) AS total {OPEN_JOBS}");
    // The first count declares its keys, and is the control.
    for name in ["job_count", "hashed_count"] {
        let mut wicklow = create_wicklow(&[(name, &sql)]);
        wicklow.mutate("start_job", create_job_arguments(1));
        assert_eq!(wicklow.get_column(name, "total"), json!([1]));
        wicklow.reassign_job(1, 2);
        wicklow.synchronize();
        assert_eq!(
            wicklow.get_column(name, "total"),
            json!([1]),
            "the started job has left {name}"
        );
    }
}

#[test]
fn member_stays_if_its_partner_is_outdated_in_a_large_set() {
    let mut wicklow = Wicklow::new();
    wicklow.put_job(1, json!({}));
    wicklow.put_stock(2, "Washer", 1, true);
    wicklow.synchronize();
    wicklow.put_stock(2, "Washer", 1, false);
    wicklow.synchronize_except(&["parts_catalogue"]);
    let (job_id, usage_id) = (format_uuid(1), format_uuid(31));
    wicklow.mutate(
        "log_part",
        json!({"job_id": job_id, "usage_id": usage_id, "part_id": 2, "quantity": 1}),
    );
    let part_ids = wicklow.get_column("depot_stock_by_part_name", "part_id");
    assert_eq!(part_ids, json!([1, 2]), "the used-up part has left");
}

/// The set has only one region's sites, so the join does not send `is_active`.
#[test]
fn member_awaits_confirmation_if_only_a_large_set_of_another_position_has_its_partner() {
    let join = "SELECT j.id, j.site_id, j.status FROM jobs j JOIN sites s ON s.id = j.site_id \
        WHERE j.status = 'assigned' OR s.is_active";
    let set = "SELECT id, is_active FROM sites WHERE region_id = :auth_region_id";
    for is_active in [true, false] {
        let mut wicklow = create_wicklow(&[("jobs_at_sites", join), ("region_sites", set)]);
        wicklow.put_job(2, json!({"site_id": 2, "status": "closed"}));
        wicklow.put_row("sites", json!({"id": 1, "is_active": false}));
        wicklow.synchronize();
        wicklow.put_row("sites", json!({"id": 1, "is_active": is_active}));
        wicklow.synchronize_except(&["region_sites"]);
        wicklow.mutate("start_job", create_job_arguments(1));
        assert_eq!(wicklow.get_ids("jobs_at_sites")[0], 1);
        assert!(wicklow.get_result("jobs_at_sites").is_awaiting_confirmation);
    }
}

#[test]
fn written_member_within_the_limit_follows_every_member_before_it() {
    let sql = format!("SELECT id, status {OPEN_JOBS} ORDER BY id LIMIT 3");
    let mut wicklow = create_wicklow(&[("first_jobs", &sql)]);
    [3, 6].into_iter().for_each(|id| wicklow.put_job(id, json!({})));
    wicklow.synchronize();
    for id in [1, 3, 6] {
        wicklow.mutate("start_job", create_job_arguments(id));
    }
    [1, 3].into_iter().for_each(|id| wicklow.reassign_job(id, 2));
    [4, 5].into_iter().for_each(|id| wicklow.put_job(id, json!({})));
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("first_jobs"), json!([1, 3, 4, 5, 6]));
    wicklow.device.restart();
    assert_eq!(wicklow.get_ids("first_jobs"), json!([1, 3, 4, 5, 6]));
}
