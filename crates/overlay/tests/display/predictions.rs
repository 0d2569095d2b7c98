//! Writes with values that only the server has.

use std::sync::Arc;

use muster_overlay::QueryResult;
use serde_json::{Value as Json, json};

use crate::wicklow::{Wicklow, format_uuid};

/// 2027-01-06 12:00:00 UTC.
const UNIX_MS: u64 = 1_799_236_800_000;
const MONTH_MS: u64 = 30 * 86_400_000;
const CLOCKS: [u64; 3] = [UNIX_MS - MONTH_MS, UNIX_MS, UNIX_MS + MONTH_MS];

const QUERIES: &[(&str, &str)] = &[
    ("newest", "SELECT id, created_at FROM notes ORDER BY created_at DESC, id LIMIT 20"),
    ("oldest", "SELECT id, created_at FROM notes ORDER BY created_at, id LIMIT 20"),
    ("by_revision", "SELECT id, revision FROM notes ORDER BY revision, id LIMIT 20"),
    ("today", "SELECT id FROM notes WHERE created_at >= :day_start AND created_at < :day_end"),
    ("unedited", "SELECT id FROM notes WHERE edited_at IS NULL"),
    (
        "edited",
        "SELECT id, edited_at, edited_at IS NULL AS is_original FROM notes WHERE edited_at IS NOT NULL",
    ),
    ("with_author", "SELECT n.id, s.name FROM notes n JOIN sites s ON s.id = n.author_id"),
    ("jobs_by_age", "SELECT id, created_at, due_at, title FROM jobs ORDER BY created_at DESC, id"),
    ("serviced", "SELECT id, last_serviced_on FROM assets WHERE id = 1"),
];

const MUTATIONS: &[(&str, &str)] = &[
    ("touch_note", "UPDATE notes SET created_at = now() WHERE id = :note_id"),
    ("archive_note", "UPDATE notes SET edited_at = current_timestamp WHERE id = :note_id"),
    ("shuffle_note", "UPDATE notes SET revision = pg_backend_pid() WHERE id = :note_id"),
    (
        "add_note",
        "INSERT INTO notes (id, job_id, author_id, body, created_at) VALUES (:note_id, :note_id, 7, 'Text', now())",
    ),
    (
        "add_job",
        "INSERT INTO jobs (id, title, due_at) VALUES (:job_id, 'Leak', now() + INTERVAL '1 day')",
    ),
    ("service_asset", "UPDATE assets SET last_serviced_on = current_date WHERE id = 1"),
];

/// Notes 1 to 21 were written this morning, the first one last.
fn create_wicklow(unix_ms: u64) -> Wicklow {
    let mut wicklow = Wicklow::with_definitions(QUERIES, MUTATIONS);
    for id in 1..=21 {
        let created_at = format!("2027-01-06T08:{:02}:00Z", 30 - id);
        wicklow.put_row("notes", json!({"id": format_uuid(id), "author_id": 1, "revision": id, "created_at": created_at}));
    }
    wicklow.synchronize();
    wicklow.device.unix_ms = unix_ms;
    wicklow
}

fn create_note_arguments(id: u32) -> Json {
    json!({"note_id": format_uuid(id)})
}

fn has_id(wicklow: &mut Wicklow, query: &str, id: u32) -> bool {
    wicklow.get_ids(query).as_array().unwrap().contains(&json!(id))
}

fn list_predicted_columns(result: Arc<QueryResult>) -> Vec<usize> {
    result.rows[0].get_predicted_columns().collect()
}

#[test]
fn note_that_is_moved_to_now_stays_first() {
    let mut wicklow = create_wicklow(UNIX_MS);
    wicklow.mutate("touch_note", create_note_arguments(1));
    wicklow.device.unix_ms += MONTH_MS;
    wicklow.device.restart();
    assert_eq!(wicklow.get_ids("newest"), json!((1..=20).collect::<Vec<_>>()));
    assert_eq!(wicklow.get_column("newest", "created_at")[0], json!("2027-01-06T12:00:00Z"));
    let result = wicklow.get_result("newest");
    assert!(result.has_more_rows && result.is_awaiting_confirmation);
    assert_eq!(list_predicted_columns(result), [1]);
}

#[test]
fn new_note_pushes_the_oldest_out_of_a_descending_list_once_it_is_confirmed() {
    let mut wicklow = create_wicklow(UNIX_MS);
    wicklow.mutate("add_note", create_note_arguments(99));
    let create_ids = |last_id| json!(Vec::from_iter([99].into_iter().chain(1..=last_id)));
    assert_eq!(wicklow.get_ids("newest"), create_ids(20));
    assert!(wicklow.get_result("newest").is_awaiting_confirmation);
    assert!(has_id(&mut wicklow, "today", 99));
    wicklow.server.database.set_clock((UNIX_MS - crate::history::UNIX_MS_OF_2000) as i64 * 1000);
    wicklow.decide_mutation(false);
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("newest"), create_ids(19));
}

#[test]
fn no_clock_removes_a_written_row_by_a_comparison_or_a_limit() {
    for unix_ms in CLOCKS {
        let mut wicklow = create_wicklow(unix_ms);
        wicklow.mutate("touch_note", create_note_arguments(5));
        wicklow.mutate("add_note", create_note_arguments(99));
        wicklow.device.restart();
        for (query, id) in
            [("newest", 5), ("oldest", 5), ("today", 5), ("newest", 99), ("oldest", 99)]
        {
            assert!(has_id(&mut wicklow, query, id), "{query} lacks {id} at {unix_ms}");
        }
        // The server puts both written notes last, so every other note that was shown belongs here.
        assert!((2..=21).all(|id| has_id(&mut wicklow, "oldest", id)), "{unix_ms}");
        assert!(wicklow.get_result("today").is_awaiting_confirmation);
    }
}

#[test]
fn unknown_sort_value_keeps_the_row_beyond_the_limit() {
    let mut wicklow = create_wicklow(UNIX_MS);
    wicklow.mutate("shuffle_note", create_note_arguments(1));
    assert_eq!(wicklow.get_ids("by_revision"), json!((2..=21).chain([1]).collect::<Vec<_>>()));
    assert!(wicklow.get_result("by_revision").is_awaiting_confirmation);
}

#[test]
fn predicted_time_proves_not_null() {
    for unix_ms in CLOCKS {
        let mut wicklow = create_wicklow(unix_ms);
        wicklow.mutate("archive_note", create_note_arguments(1));
        assert_eq!(wicklow.get_ids("unedited"), json!((2..=21).collect::<Vec<_>>()));
        assert_eq!(wicklow.get_column("edited", "is_original"), json!([false]));
        assert_eq!(list_predicted_columns(wicklow.get_result("edited")), [1]);
        for query in ["unedited", "edited"] {
            assert!(!wicklow.get_result(query).is_awaiting_confirmation, "{query}");
        }
    }
}

#[test]
fn defaults_and_relatives_of_now_are_predicted() {
    let mut wicklow = create_wicklow(UNIX_MS);
    wicklow.mutate("add_job", json!({"job_id": format_uuid(1)}));
    wicklow.mutate("service_asset", json!({}));
    assert_eq!(wicklow.get_column("jobs_by_age", "created_at"), json!(["2027-01-06T12:00:00Z"]));
    assert_eq!(wicklow.get_column("jobs_by_age", "due_at"), json!(["2027-01-07T12:00:00Z"]));
    assert_eq!(list_predicted_columns(wicklow.get_result("jobs_by_age")), [1, 2]);
    assert_eq!(wicklow.get_column("serviced", "last_serviced_on"), json!(["2027-01-06"]));

    wicklow.decide_mutation(false);
    wicklow.synchronize();
    assert!(list_predicted_columns(wicklow.get_result("jobs_by_age")).is_empty());
}

#[test]
fn insert_whose_join_partner_may_not_exist_leaves_the_list_awaiting_confirmation() {
    let mut wicklow = create_wicklow(UNIX_MS);
    assert!(!wicklow.get_result("with_author").is_awaiting_confirmation);
    wicklow.mutate("add_note", create_note_arguments(99));
    assert!(!has_id(&mut wicklow, "with_author", 99));
    assert!(wicklow.get_result("with_author").is_awaiting_confirmation);
    wicklow.decide_mutation(false);
    wicklow.synchronize();
    assert!(!wicklow.get_result("with_author").is_awaiting_confirmation);
}

#[test]
fn claim_leaves_the_task_list_awaiting_confirmation_and_a_start_does_not() {
    let mut wicklow = Wicklow::new();
    wicklow.put_job(1, json!({}));
    wicklow.put_job(2, json!({"status": "unassigned", "technician_id": null}));
    wicklow.put_task(11, 1);
    wicklow.synchronize();
    for (mutation, id, is_awaiting) in [("start_job", 1, false), ("claim_job", 2, true)] {
        wicklow.mutate(mutation, json!({"job_id": format_uuid(id)}));
        assert_eq!(wicklow.get_result("my_open_job_tasks").is_awaiting_confirmation, is_awaiting);
        assert!(!wicklow.get_result("my_open_jobs_by_priority").is_awaiting_confirmation);
    }
}

/// Task 1 is pending, with the default of `is_required`.
fn create_task_with_default() -> Wicklow {
    let insert = "INSERT INTO job_tasks (id, job_id, step_number, label";
    let mut wicklow = Wicklow::with_definitions(
        &[("tasks", "SELECT id, step_number, is_required FROM job_tasks ORDER BY id")],
        &[
            ("add_task", &format!("{insert}) VALUES (:id, :job_id, 1, '')")),
            (
                "copy_task",
                &format!(
                    "{insert}, is_required) SELECT :id, job_id, step_number, '', is_required FROM job_tasks WHERE id = :origin_id"
                ),
            ),
            ("toggle_task", "UPDATE job_tasks SET is_required = NOT is_required WHERE id = :id"),
            ("require_task", "UPDATE job_tasks SET is_required = true WHERE id = :id"),
        ],
    );
    wicklow.synchronize();
    wicklow.mutate("add_task", json!({"id": format_uuid(1), "job_id": format_uuid(9)}));
    wicklow
}

fn copy_task(wicklow: &mut Wicklow, id: u32, origin_id: u32) {
    wicklow
        .mutate("copy_task", json!({"id": format_uuid(id), "origin_id": format_uuid(origin_id)}));
}

#[test]
fn distant_copy_of_a_default_is_marked() {
    let mut wicklow = create_task_with_default();
    (1..=300).for_each(|id| copy_task(&mut wicklow, id + 1, id));
    let result = wicklow.get_result("tasks");
    assert!(
        result.rows.iter().all(|row| row.iter_provisional_columns().eq([2])),
        "a copy is not marked"
    );
    wicklow.decide_mutation(false);
    wicklow.synchronize();
    let result = wicklow.get_result("tasks");
    assert_eq!(result.rows.len(), 301);
    assert!(result.rows.iter().all(|row| row.iter_provisional_columns().next().is_none()));
}

#[test]
fn copy_of_a_default_is_marked_until_the_default_is_confirmed() {
    let mut wicklow = create_task_with_default();
    copy_task(&mut wicklow, 2, 1);
    copy_task(&mut wicklow, 3, 2);
    wicklow.mutate("toggle_task", json!({"id": format_uuid(3)}));
    wicklow.mutate("require_task", json!({"id": format_uuid(1)}));
    copy_task(&mut wicklow, 4, 1);
    for expected in [[vec![], vec![2], vec![2], vec![]], Default::default()] {
        let result = wicklow.get_result("tasks");
        let columns = result.rows.iter().map(|row| Vec::from_iter(row.iter_provisional_columns()));
        assert_eq!(Vec::from_iter(columns), expected);
        wicklow.decide_mutation(false);
        wicklow.synchronize();
    }
}
