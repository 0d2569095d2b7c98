//! Shown rows that stay, and those that must not, while a write is pending.

use serde_json::{Value as Json, json};

use crate::wicklow::{Wicklow, format_uuid};

const OPEN_JOB: &str = "j.technician_id = :auth_technician_id AND j.status = 'assigned'";
const MUTATIONS: &[(&str, &str)] = &[
    (
        "add_job",
        "INSERT INTO jobs (id, site_id, technician_id, status, title) VALUES (:job_id, :site_id, :auth_technician_id, 'assigned', 'New')",
    ),
    ("rename_job", "UPDATE jobs SET title = :title WHERE id = :job_id"),
    ("set_status", "UPDATE jobs SET status = :status WHERE id = :job_id"),
    ("delete_job", "DELETE FROM jobs WHERE id = :job_id"),
    ("rename_site", "UPDATE sites SET name = 'Quay' WHERE id = :site_id"),
    ("reopen_task", "UPDATE job_tasks SET completed_at = NULL WHERE id = :task_id"),
];

/// Assets 1, 3 and 4 and job 1 are at site 1. Asset 2 and job 2 are at site 2.
fn create_wicklow(queries: &[(&str, &str)]) -> Wicklow {
    let mut wicklow = Wicklow::with_definitions(queries, MUTATIONS);
    [3, 4].into_iter().for_each(|id| wicklow.put_row("assets", json!({"id": id, "site_id": 1})));
    wicklow.put_job(1, json!({}));
    wicklow.put_job(2, json!({"site_id": 2}));
    wicklow.put_task(11, 1);
    wicklow.put_task(12, 1);
    wicklow.synchronize();
    wicklow
}

fn create_job_arguments(id: u32) -> Json {
    json!({"job_id": format_uuid(id), "title": "Renamed"})
}

fn format_assets_query(columns: &str) -> String {
    format!(
        "SELECT {columns} FROM assets a WHERE EXISTS (SELECT 1 FROM jobs j WHERE j.site_id = a.site_id AND {OPEN_JOB})"
    )
}

#[test]
fn rows_stay_when_a_pending_insert_replaces_their_reassigned_witness() {
    for (columns, is_rejected) in
        [("a.id, a.site_id", false), ("a.id", false), ("a.id, a.site_id", true)]
    {
        let count_query = format_assets_query("count(*) AS asset_count");
        let mut wicklow =
            create_wicklow(&[("assets", &format_assets_query(columns)), ("count", &count_query)]);
        wicklow.mutate("add_job", create_job_arguments(9));
        wicklow.reassign_job(1, 2);
        wicklow.synchronize();
        wicklow.device.restart();
        assert_eq!(wicklow.get_ids("assets"), json!([1, 2, 3, 4]), "{columns}");
        assert_eq!(wicklow.get_column("count", "asset_count"), json!([4]));
        wicklow.decide_mutation(is_rejected);
        wicklow.synchronize();
        assert_eq!(
            wicklow.get_ids("assets"),
            if is_rejected { json!([2]) } else { json!([1, 2, 3, 4]) }
        );
    }
}

#[test]
fn pending_witness_holds_its_list_until_its_deletion() {
    let mut wicklow = create_wicklow(&[("assets", &format_assets_query("a.id, a.site_id"))]);
    wicklow.mutate("add_job", create_job_arguments(9));
    wicklow.reassign_job(2, 2);
    wicklow.synchronize();
    assert_eq!((wicklow.is_held("assets"), wicklow.get_ids("assets")), (false, json!([1, 3, 4])));
    wicklow.reassign_job(1, 2);
    wicklow.synchronize();
    assert_eq!((wicklow.is_held("assets"), wicklow.get_ids("assets")), (true, json!([1, 3, 4])));
    wicklow.mutate("delete_job", create_job_arguments(9));
    wicklow.synchronize();
    assert_eq!((wicklow.is_held("assets"), wicklow.get_ids("assets")), (false, json!([])));
}

#[test]
fn written_site_keeps_no_reassigned_job_of_that_site() {
    let query = format!(
        "SELECT j.id, s.name FROM jobs j JOIN sites s ON s.id = j.site_id WHERE {OPEN_JOB}"
    );
    let mut wicklow = create_wicklow(&[("jobs_with_sites", &query)]);
    wicklow.mutate("rename_site", json!({}));
    assert_eq!(wicklow.get_column("jobs_with_sites", "name"), json!(["Quay", "Mill"]));
    wicklow.reassign_job(1, 2);
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("jobs_with_sites"), json!([2]));
}

#[test]
fn retained_job_keeps_its_tasks_takes_further_writes_and_leaves_when_it_is_closed() {
    let jobs = format!("SELECT id, title FROM jobs j WHERE {OPEN_JOB}");
    let tasks = format!(
        "SELECT id FROM job_tasks WHERE job_id IN (SELECT id FROM jobs j WHERE {OPEN_JOB})"
    );
    let mut wicklow = create_wicklow(&[("open_jobs", &jobs), ("tasks", &tasks)]);
    wicklow.mutate("rename_job", create_job_arguments(1));
    wicklow.reassign_job(1, 2);
    wicklow.synchronize();
    wicklow.mutate("rename_job", json!({"job_id": format_uuid(1), "title": "Again"}));
    assert_eq!(wicklow.get_column("open_jobs", "title"), json!(["Again", "Leak"]));
    assert_eq!(wicklow.get_ids("tasks"), json!([11, 12]));
    wicklow.mutate("close_job", create_job_arguments(1));
    assert_eq!(wicklow.get_ids("open_jobs"), json!([2]));
    assert_eq!(wicklow.get_ids("tasks"), json!([]));
}

#[test]
fn written_row_that_a_checkpoint_pushes_beyond_the_limit_stays_until_its_verdict() {
    let mut wicklow =
        create_wicklow(&[("first", "SELECT id, priority FROM jobs ORDER BY priority, id LIMIT 2")]);
    wicklow.mutate("rename_job", create_job_arguments(2));
    wicklow.put_job(3, json!({"priority": 1}));
    wicklow.synchronize();
    wicklow.device.restart();
    assert_eq!(wicklow.get_ids("first"), json!([3, 1, 2]));
    wicklow.decide_mutation(false);
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("first"), json!([3, 1]));
}

#[test]
fn inserted_job_stays_when_a_new_catalog_adds_a_subquery() {
    let old_query = format!("SELECT id, title FROM jobs j WHERE {OPEN_JOB}");
    let new_query = format!(
        "SELECT id, kind, title FROM jobs j WHERE {OPEN_JOB} AND EXISTS (SELECT 1 FROM assets a WHERE a.site_id = j.site_id)"
    );
    let mut wicklow = create_wicklow(&[("list", &old_query), ("new_list", &new_query)]);
    wicklow.unsubscribe("new_list");
    wicklow.mutate("add_job", create_job_arguments(9));
    wicklow.replace_plan("list", "new_list");
    wicklow.synchronize();
    wicklow.device.restart();
    assert_eq!(wicklow.get_ids("list"), json!([1, 2, 9]));
    assert_eq!(wicklow.get_column("list", "title"), json!(["Leak", "Leak", "New"]));
}

const INCOMPLETE_JOBS: &str = "SELECT id FROM jobs j WHERE EXISTS (SELECT 1 FROM job_tasks t WHERE t.job_id = j.id AND t.completed_at IS NULL)";

/// The device knows the job of task 12 only from a list that is behind a rejected write to the task.
#[test]
fn member_stays_when_a_row_with_a_rejected_write_becomes_its_only_witness() {
    let mut wicklow = create_wicklow(&[
        ("incomplete", INCOMPLETE_JOBS),
        ("tasks", "SELECT id, job_id FROM job_tasks"),
    ]);
    for (mutation, is_rejected) in [("complete_task", false), ("complete_task", true)] {
        wicklow.mutate(mutation, json!({"task_id": format_uuid(12)}));
        wicklow.decide_mutation(is_rejected);
    }
    wicklow.synchronize_except(&["tasks"]);
    wicklow.mutate("reopen_task", json!({"task_id": format_uuid(12)}));
    wicklow.mutate("complete_task", json!({"task_id": format_uuid(11)}));
    assert_eq!(wicklow.get_ids("incomplete"), json!([1]));
}

#[test]
fn member_stays_when_its_new_witness_was_written_during_a_rejected_deletion() {
    let query = "SELECT id FROM sites s WHERE EXISTS (SELECT 1 FROM jobs j WHERE j.site_id = s.id \
                 AND EXISTS (SELECT 1 FROM job_tasks t WHERE t.job_id = j.id AND t.completed_at IS NULL))";
    let mut wicklow =
        create_wicklow(&[("busy_sites", query), ("tasks", "SELECT id, job_id FROM job_tasks")]);
    wicklow.put_job(3, json!({}));
    wicklow.put_row("job_tasks", json!({"id": format_uuid(13), "job_id": format_uuid(3), "completed_at": crate::wicklow::NOW}));
    wicklow.synchronize();
    wicklow.mutate("delete_job", create_job_arguments(3));
    wicklow.mutate("reopen_task", json!({"task_id": format_uuid(13)}));
    wicklow.decide_mutation(true);
    wicklow.synchronize();
    wicklow.mutate("delete_job", create_job_arguments(1));
    assert_eq!(wicklow.get_ids("busy_sites"), json!([1]));
}

#[test]
fn pending_witness_keeps_no_other_parent() {
    let query = format!(
        "SELECT id FROM sites s WHERE EXISTS (SELECT 1 FROM jobs j WHERE j.site_id = s.id AND {OPEN_JOB})"
    );
    let mut wicklow = create_wicklow(&[("my_sites", &query)]);
    wicklow.mutate("add_job", create_job_arguments(9));
    wicklow.reassign_job(2, 2);
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("my_sites"), json!([1]));
}

#[test]
fn rows_stay_when_a_pending_insert_replaces_their_hashed_witness() {
    let mut wicklow = create_wicklow(&[("hashed", &format_assets_query("a.id, a.site_id"))]);
    wicklow.mutate("add_job", create_job_arguments(9));
    [1, 2].into_iter().for_each(|id| wicklow.reassign_job(id, 2));
    wicklow.synchronize();
    wicklow.device.restart();
    assert_eq!((wicklow.is_held("hashed"), wicklow.get_ids("hashed")), (true, json!([1, 2, 3, 4])));
    wicklow.decide_mutation(true);
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("hashed"), json!([]));
}

#[test]
fn hashed_count_keeps_its_group_between_a_write_and_the_one_that_undoes_it() {
    let query = "SELECT status, count(*) AS job_count FROM jobs \
                 WHERE technician_id = :auth_technician_id AND status <> 'closed' GROUP BY status";
    for first_status in ["closed", "on_hold"] {
        let mut wicklow = create_wicklow(&[("hashed", query)]);
        for status in [first_status, "assigned"] {
            wicklow.mutate("set_status", json!({"job_id": format_uuid(1), "status": status}));
        }
        wicklow.decide_mutation(false);
        wicklow.synchronize();
        wicklow.device.restart();
        assert_eq!(wicklow.get_column("hashed", "job_count"), json!([2]), "{first_status}");
        wicklow.reassign_job(2, 2);
        wicklow.synchronize();
        assert!(wicklow.is_held("hashed"), "{first_status}");
        assert_eq!(wicklow.get_column("hashed", "job_count"), json!([2]), "{first_status}");
        wicklow.decide_mutation(true);
        wicklow.synchronize();
        let expected = if first_status == "closed" { json!([]) } else { json!(["on_hold"]) };
        assert_eq!(wicklow.get_column("hashed", "status"), expected);
    }
}

#[test]
fn used_up_window_is_held_when_a_shown_row_leaves_it() {
    for (is_reassigned, expected) in [(false, json!([26])), (true, json!([28]))] {
        let query = "SELECT id, priority FROM jobs WHERE technician_id = :auth_technician_id ORDER BY priority, id LIMIT 1";
        let mut wicklow = create_wicklow(&[("first", query)]);
        (3..=28).for_each(|id| wicklow.put_job(id, json!({})));
        wicklow.synchronize();
        for id in (1..=25).chain([27]) {
            wicklow.mutate("delete_job", create_job_arguments(id));
        }
        match is_reassigned {
            true => wicklow.reassign_job(26, 2),
            false => wicklow.put_job(27, json!({"priority": 1})),
        }
        wicklow.synchronize();
        assert_eq!((wicklow.is_held("first"), wicklow.get_ids("first")), (true, json!([26])));
        (0..26).for_each(|_| wicklow.decide_mutation(false));
        wicklow.synchronize();
        assert_eq!((wicklow.is_held("first"), wicklow.get_ids("first")), (false, expected));
    }
}

#[test]
fn member_stays_when_a_new_catalog_adds_a_subquery_that_a_pending_write_satisfies() {
    let new_query = format_assets_query("a.id, a.site_id");
    let mut wicklow =
        create_wicklow(&[("list", "SELECT id, site_id FROM assets"), ("new_list", &new_query)]);
    wicklow.unsubscribe("new_list");
    [1, 2].into_iter().for_each(|id| wicklow.reassign_job(id, 2));
    wicklow.mutate("add_job", create_job_arguments(9));
    wicklow.replace_plan("list", "new_list");
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("list"), json!([1, 3, 4]));
}

#[test]
fn partner_from_a_list_that_is_behind_admits_no_row_but_keeps_an_admitted_one() {
    let query = "SELECT j.id FROM jobs j JOIN sites s ON s.id = j.site_id WHERE s.is_active";
    let mut wicklow = create_wicklow(&[
        ("active_jobs", query),
        ("site_states", "SELECT id, is_active FROM sites"),
    ]);
    wicklow.set_open("site_states", false);
    wicklow.mutate("add_job", json!({"job_id": format_uuid(8), "site_id": 2}));
    wicklow.put_row("sites", json!({"id": 1, "is_active": false}));
    wicklow.synchronize();
    wicklow.mutate("add_job", create_job_arguments(9));
    wicklow.device.restart();
    assert_eq!(wicklow.get_ids("active_jobs"), json!([2, 8]));
    assert!(wicklow.get_result("active_jobs").is_awaiting_confirmation);
}

/// The two histories of the proof in `journal/overlay-conflicts.md`, and a third with a list that
/// tells them apart.
#[test]
fn row_that_another_writer_relinks_leaves_only_if_the_device_sees_that_it_misses_the_pending_row() {
    let query = format_assets_query("a.id, a.site_id");
    for (site_id, sees_link) in [(3, false), (4, false), (3, true), (4, true)] {
        let queries = [("mine", &*query), ("links", "SELECT id, site_id FROM assets")];
        let mut wicklow = create_wicklow(&queries[..=usize::from(sees_link)]);
        wicklow.mutate("add_job", json!({"job_id": format_uuid(9), "site_id": 3}));
        wicklow.put_row("assets", json!({"id": 4, "site_id": site_id}));
        wicklow.synchronize();
        let expected =
            if sees_link && site_id == 4 { json!([1, 2, 3]) } else { json!([1, 2, 3, 4]) };
        assert_eq!(wicklow.is_held("mine"), !sees_link, "site {site_id}");
        assert_eq!(wicklow.get_ids("mine"), expected, "site {site_id}, {sees_link}");
        assert!(wicklow.get_result("mine").is_awaiting_confirmation);
    }
}

#[test]
fn retained_task_keeps_its_values_when_the_insert_of_another_task_is_rejected() {
    let mut wicklow = Wicklow::new();
    wicklow.put_job(1, json!({}));
    wicklow.put_task(11, 1);
    wicklow.synchronize();
    wicklow.mutate(
        "create_follow_up_job",
        json!({
            "parent_job_id": format_uuid(1), "job_id": format_uuid(2), "task_id": format_uuid(21),
            "priority": 2, "title": "Return", "task_label": "Fit", "due_at": crate::wicklow::NOW,
        }),
    );
    wicklow.mutate("start_job", json!({"job_id": format_uuid(1)}));
    wicklow.reassign_job(1, 2);
    wicklow.synchronize();
    wicklow.decide_mutation(true);
    wicklow.synchronize();
    assert_eq!(wicklow.get_column("my_open_job_tasks", "label"), json!(["Check"]));
}

#[test]
fn edited_task_stays_when_the_start_of_its_unassigned_job_is_rejected() {
    let mut wicklow = Wicklow::new();
    wicklow.put_job(1, json!({}));
    wicklow.put_task(11, 1);
    wicklow.synchronize();
    wicklow.mutate("start_job", create_job_arguments(1));
    wicklow.mutate("complete_task", json!({"task_id": format_uuid(11)}));
    assert_eq!(wicklow.get_ids("my_open_job_tasks"), json!([11]));
    wicklow.put_job(1, json!({"technician_id": null, "status": "unassigned"}));
    wicklow.decide_mutation(true);
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("my_open_job_tasks"), json!([11]), "the edited task has left");
}

#[test]
fn edited_note_outlasts_the_rejected_start_of_a_job_whose_claim_was_rejected() {
    let mut wicklow = Wicklow::new();
    wicklow.put_job(1, json!({"technician_id": null, "status": "unassigned"}));
    wicklow.synchronize();
    let note = json!({"note_id": format_uuid(5), "job_id": format_uuid(1), "expected_revision": 1});
    wicklow.mutate("claim_job", create_job_arguments(1));
    wicklow.mutate("create_note", note.clone());
    wicklow.mutate("start_job", create_job_arguments(1));
    wicklow.mutate("edit_note", note);
    wicklow.reassign_job(1, 2);
    for is_rejected in [true, false, true] {
        wicklow.decide_mutation(is_rejected);
        wicklow.synchronize();
        assert_eq!(wicklow.get_ids("my_open_job_notes"), json!([5]), "the edited note has left");
    }
    wicklow.decide_mutation(false);
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("my_open_job_notes"), json!([]));
}

#[test]
fn reopened_list_keeps_an_admitted_job_that_was_started_while_it_was_closed() {
    const QUERY: &str = "my_open_jobs_by_priority";
    for has_rejected_hold in [false, true] {
        let mut wicklow = Wicklow::new();
        wicklow.put_job(1, json!({"technician_id": null, "status": "unassigned"}));
        wicklow.synchronize();
        wicklow.mutate("claim_job", create_job_arguments(1));
        wicklow.set_open(QUERY, false);
        wicklow.decide_mutation(false);
        wicklow.reassign_job(1, 2);
        if has_rejected_hold {
            wicklow.mutate("hold_job", create_job_arguments(1));
            wicklow.decide_mutation(true);
        }
        wicklow.mutate("start_job", create_job_arguments(1));
        wicklow.synchronize();
        wicklow.set_open(QUERY, true);
        assert_eq!(
            wicklow.get_column(QUERY, "status"),
            json!(["in_progress"]),
            "{has_rejected_hold}"
        );
        wicklow.decide_mutation(true);
        wicklow.synchronize_except(&[QUERY]);
        assert_eq!(wicklow.get_ids(QUERY), json!([]));
    }
}

#[test]
fn edited_task_stays_when_a_start_that_saw_its_job_unassigned_is_rejected() {
    let open_jobs = "SELECT id FROM jobs WHERE technician_id = :auth_technician_id AND status IN ('assigned', 'in_progress')";
    let tasks =
        format!("SELECT id, job_id, completed_at FROM job_tasks WHERE job_id IN ({open_jobs})");
    let mut wicklow = create_wicklow(&[
        ("tasks", &tasks),
        ("jobs", "SELECT id, technician_id, status FROM jobs"),
    ]);
    wicklow.put_task(11, 1);
    wicklow.synchronize();
    wicklow.put_job(1, json!({"technician_id": null, "status": "unassigned"}));
    wicklow.synchronize_except(&["tasks"]);
    wicklow.mutate("start_job", create_job_arguments(1));
    wicklow.mutate("complete_task", json!({"task_id": format_uuid(11)}));
    for expected in [json!([11]), json!([])] {
        wicklow.decide_mutation(true);
        wicklow.synchronize();
        assert_eq!(wicklow.get_ids("tasks"), expected);
    }
}

#[test]
fn second_hold_brings_no_unassigned_job_into_a_list() {
    const QUERY: &str = "my_open_jobs_by_priority";
    let mut wicklow = Wicklow::new();
    (1..=51).for_each(|id| wicklow.put_job(id, json!({})));
    wicklow.synchronize();
    wicklow.mutate("start_job", create_job_arguments(51));
    wicklow.mutate("hold_job", create_job_arguments(51));
    for id in [1, 51] {
        wicklow.put_job(id, json!({"technician_id": null, "status": "unassigned"}));
    }
    wicklow.decide_mutation(true);
    wicklow.synchronize();
    // Its image comes from the list of claimable jobs, which selects no technician.
    wicklow.mutate("hold_job", create_job_arguments(51));
    assert_eq!(wicklow.get_ids(QUERY), Json::from_iter(2..=50));
}

#[test]
fn edited_note_stays_when_the_closing_and_the_reopening_of_its_job_are_rejected() {
    let mut wicklow = Wicklow::new();
    wicklow.put_job(1, json!({"status": "in_progress"}));
    wicklow.synchronize();
    let note = json!({"note_id": format_uuid(5), "job_id": format_uuid(1), "expected_revision": 1});
    for name in ["create_note", "close_job", "hold_job", "edit_note"] {
        wicklow.mutate(name, note.clone());
    }
    wicklow.decide_mutation(false);
    wicklow.reassign_job(1, 2);
    wicklow.synchronize();
    (0..2).for_each(|_| wicklow.decide_mutation(true));
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("my_open_job_notes"), json!([5]));
}

#[test]
fn list_that_is_behind_keeps_the_effects_of_statements_whose_images_are_erased() {
    let queries = [
        ("urgent_jobs", "SELECT id, title FROM jobs WHERE priority = 1"),
        (
            "my_jobs",
            "SELECT id, title, priority, kind FROM jobs WHERE technician_id = :auth_technician_id",
        ),
    ];
    let mutations = [
        ("set_priority", "UPDATE jobs SET priority = :priority WHERE id = :job_id"),
        ("set_priorities", "-- rows: any\nUPDATE jobs SET priority = :priority WHERE kind = :kind"),
    ];
    for (name, _) in mutations {
        let mut wicklow = Wicklow::with_definitions(&queries, &mutations);
        wicklow.put_job(1, json!({"priority": 1, "kind": "inspection"}));
        wicklow.put_job(2, json!({"priority": 3, "kind": "repair"}));
        wicklow.synchronize();
        for (id, kind, priority) in [(1, "inspection", 3), (2, "repair", 1)] {
            wicklow.mutate(
                name,
                json!({"job_id": format_uuid(id), "kind": kind, "priority": priority}),
            );
            // The reference database runs no statement without a key.
            wicklow.put_row("jobs", json!({"id": format_uuid(id), "priority": priority}));
            wicklow.server.watermark += 1;
        }
        wicklow.synchronize_except(&["urgent_jobs"]);
        assert_eq!(wicklow.get_ids("urgent_jobs"), json!([2]), "{name}");
        wicklow.unsubscribe("my_jobs");
        wicklow.device.overlay.erase_images(2);
        assert_eq!(wicklow.get_ids("urgent_jobs"), json!([2]), "{name}");
        wicklow.synchronize();
        assert_eq!(wicklow.get_ids("urgent_jobs"), json!([2]), "{name}");
        assert!(!wicklow.get_result("urgent_jobs").rows[0].has_pending_writes());
    }
}
