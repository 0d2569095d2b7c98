//! A query that does not select its keys shows the writes that the device's other data places.

use serde_json::{Value as Json, json};

use crate::wicklow::{Wicklow, format_uuid};

const MY_JOBS: (&str, &str) = (
    "my_jobs",
    "SELECT id, title, status, site_id FROM jobs WHERE technician_id = :auth_technician_id",
);
const ALL_TASKS: (&str, &str) = ("all_tasks", "SELECT id, job_id FROM job_tasks");
const OPEN_JOBS: &str =
    "FROM jobs WHERE technician_id = :auth_technician_id AND status <> 'closed'";
const OPEN_JOB_TASKS: &str = "FROM job_tasks t WHERE EXISTS (SELECT 1 FROM jobs j WHERE j.id = t.job_id \
                              AND j.technician_id = :auth_technician_id AND j.status <> 'closed')";
const MUTATIONS: &[(&str, &str)] = &[
    ("set_status", "UPDATE jobs SET status = :status WHERE id = :job_id"),
    ("rename_job", "UPDATE jobs SET title = :title WHERE id = :job_id"),
    ("delete_job", "DELETE FROM jobs WHERE id = :job_id"),
    (
        "add_job",
        "INSERT INTO jobs (id, site_id, technician_id, status, title) VALUES (:job_id, 2, :auth_technician_id, 'assigned', 'New')",
    ),
    ("add_task", "INSERT INTO job_tasks (id, job_id, label) VALUES (:id, :job_id, 'New')"),
    ("rename_site", "UPDATE sites SET name = 'Quay' WHERE id = :site_id"),
];

/// Jobs 1 to 3 are mine and open, and each has a task with its own number plus 10.
fn create_wicklow(hashed_sql: &str, others: &[(&str, &str)]) -> Wicklow {
    let mut wicklow =
        Wicklow::with_definitions(&[others, &[("hashed", hashed_sql)]].concat(), MUTATIONS);
    for (id, title) in [(1, "A"), (2, "B"), (3, "C")] {
        wicklow.put_job(id, json!({"title": title}));
        wicklow.put_task(id + 10, id);
    }
    wicklow.synchronize();
    wicklow
}

fn set_status(wicklow: &mut Wicklow, id: u32, status: &str) {
    wicklow.mutate("set_status", json!({"job_id": format_uuid(id), "status": status}));
}

/// Requires the values of `column`, also after a restart.
#[track_caller]
fn assert_column(wicklow: &mut Wicklow, column: &str, expected: Json) {
    assert_eq!(wicklow.get_column("hashed", column), expected);
    wicklow.device.restart();
    assert_eq!(wicklow.get_column("hashed", column), expected, "after a restart");
}

/// Requires the same values before and after each verdict.
#[track_caller]
fn assert_stable(wicklow: &mut Wicklow, column: &str, expected: Json) {
    assert_column(wicklow, column, expected.clone());
    wicklow.synchronize();
    assert_column(wicklow, column, expected.clone());
    while wicklow.server.watermark < wicklow.device.mutations.len() as u64 {
        wicklow.decide_mutation(false);
        wicklow.synchronize();
        assert_column(wicklow, column, expected.clone());
    }
}

#[test]
fn count_follows_updates_deletions_and_insertions_through_every_verdict() {
    let mut wicklow = create_wicklow(&format!("SELECT count(*) {OPEN_JOBS}"), &[MY_JOBS]);
    set_status(&mut wicklow, 1, "closed");
    assert_column(&mut wicklow, "count", json!([2]));
    wicklow.mutate("delete_job", json!({"job_id": format_uuid(2)}));
    assert_column(&mut wicklow, "count", json!([1]));
    wicklow.mutate("add_job", json!({"job_id": format_uuid(4)}));
    assert_column(&mut wicklow, "count", json!([2]));
    set_status(&mut wicklow, 1, "assigned");
    set_status(&mut wicklow, 4, "on_hold");
    assert_stable(&mut wicklow, "count", json!([3]));
}

#[test]
fn count_shows_an_insertion_without_another_list() {
    let mut wicklow = create_wicklow(&format!("SELECT count(*) {OPEN_JOBS}"), &[]);
    wicklow.mutate("add_job", json!({"job_id": format_uuid(4)}));
    assert_stable(&mut wicklow, "count", json!([4]));
}

#[test]
fn count_keeps_a_write_after_the_list_is_gone() {
    let mut wicklow = create_wicklow(&format!("SELECT count(*) {OPEN_JOBS}"), &[MY_JOBS]);
    set_status(&mut wicklow, 1, "closed");
    wicklow.unsubscribe("my_jobs");
    assert_stable(&mut wicklow, "count", json!([2]));
}

#[test]
fn count_agrees_with_its_list_when_written_rows_are_reassigned_and_rejected() {
    let mut wicklow = create_wicklow(&format!("SELECT count(*) {OPEN_JOBS}"), &[MY_JOBS]);
    set_status(&mut wicklow, 1, "closed");
    set_status(&mut wicklow, 2, "in_progress");
    [1, 2].into_iter().for_each(|id| wicklow.reassign_job(id, 2));
    wicklow.synchronize();
    assert_column(&mut wicklow, "count", json!([2]));
    for expected in [2, 1] {
        wicklow.decide_mutation(true);
        wicklow.synchronize();
        assert_column(&mut wicklow, "count", json!([expected]));
    }
}

#[test]
fn grouped_count_moves_a_row_to_its_new_group() {
    let sql = format!("SELECT status, count(*) {OPEN_JOBS} GROUP BY status ORDER BY count(*)");
    let mut wicklow = create_wicklow(&sql, &[MY_JOBS]);
    set_status(&mut wicklow, 2, "on_hold");
    assert_column(&mut wicklow, "status", json!(["on_hold", "assigned"]));
    assert_stable(&mut wicklow, "count", json!([1, 2]));
}

#[test]
fn count_with_a_subquery_follows_writes_to_both_tables() {
    let mut wicklow =
        create_wicklow(&format!("SELECT count(*) {OPEN_JOB_TASKS}"), &[MY_JOBS, ALL_TASKS]);
    set_status(&mut wicklow, 1, "closed");
    assert_column(&mut wicklow, "count", json!([2]));
    for id in [21, 22] {
        wicklow.mutate("add_task", json!({"id": format_uuid(id), "job_id": format_uuid(2)}));
    }
    assert_stable(&mut wicklow, "count", json!([4]));
}

#[test]
fn list_without_its_key_follows_edits_and_removals() {
    let mut wicklow =
        create_wicklow(&format!("SELECT title {OPEN_JOBS} ORDER BY title"), &[MY_JOBS]);
    wicklow.mutate("rename_job", json!({"job_id": format_uuid(1), "title": "D"}));
    set_status(&mut wicklow, 2, "closed");
    wicklow.mutate("add_job", json!({"job_id": format_uuid(4)}));
    assert_stable(&mut wicklow, "title", json!(["C", "D", "New"]));
}

#[test]
fn subquery_follows_writes_to_its_witnesses_and_keeps_them_without_the_other_lists() {
    let mut wicklow = create_wicklow(
        &format!("SELECT t.id {OPEN_JOB_TASKS} ORDER BY t.id"),
        &[MY_JOBS, ALL_TASKS],
    );
    set_status(&mut wicklow, 1, "closed");
    wicklow.mutate("add_task", json!({"id": format_uuid(21), "job_id": format_uuid(2)}));
    assert_column(&mut wicklow, "id", json!([12, 13, 21]));
    ["my_jobs", "all_tasks"].into_iter().for_each(|query| wicklow.unsubscribe(query));
    assert_stable(&mut wicklow, "id", json!([12, 13, 21]));
}

#[test]
fn join_follows_writes_to_its_partner_and_finds_that_of_a_new_row() {
    let sql = "SELECT j.id, s.name FROM jobs j JOIN sites s ON s.id = j.site_id ORDER BY j.id";
    let mut wicklow = create_wicklow(sql, &[MY_JOBS, ("all_sites", "SELECT id, name FROM sites")]);
    wicklow.mutate("rename_site", json!({"site_id": 1}));
    wicklow.mutate("add_job", json!({"job_id": format_uuid(4)}));
    assert_column(&mut wicklow, "name", json!(["Quay", "Quay", "Quay", "Mill"]));
    ["my_jobs", "all_sites"].into_iter().for_each(|query| wicklow.unsubscribe(query));
    assert_stable(&mut wicklow, "name", json!(["Quay", "Quay", "Quay", "Mill"]));
}

/// No query selects `job_id`, so the device must not learn which task is that of the job. Its
/// entries differ only in keyed hashes if tasks 11 and 12 have each other's jobs, although the write then removes the other task.
#[test]
fn subquery_awaits_a_write_to_a_witness_whose_link_no_query_selects() {
    let sql = format!("SELECT t.id {OPEN_JOB_TASKS} ORDER BY t.id");
    for (job_ids, confirmed_ids) in [([1, 2], json!([12, 13])), ([2, 1], json!([11, 13]))] {
        let mut wicklow = create_wicklow(&sql, &[MY_JOBS]);
        wicklow.put_task(11, job_ids[0]);
        wicklow.put_task(12, job_ids[1]);
        wicklow.synchronize();
        set_status(&mut wicklow, 1, "closed");
        assert_column(&mut wicklow, "id", json!([11, 12, 13]));
        assert!(wicklow.get_result("hashed").is_awaiting_confirmation);
        wicklow.decide_mutation(false);
        wicklow.synchronize();
        assert_column(&mut wicklow, "id", confirmed_ids);
        assert!(!wicklow.get_result("hashed").is_awaiting_confirmation);
    }
}

#[test]
fn list_without_its_key_keeps_its_limit_after_an_insertion() {
    let sql = format!("SELECT title {OPEN_JOBS} ORDER BY title DESC LIMIT 2");
    let mut wicklow = create_wicklow(&sql, &[]);
    wicklow.mutate("add_job", json!({"job_id": format_uuid(9)}));
    assert_column(&mut wicklow, "title", json!(["New", "C"]));
}
