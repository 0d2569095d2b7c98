//! Rows with pending writes, while the lists and a copy of the whole table are at different positions.

use serde_json::{Value as Json, json};

use crate::wicklow::{Wicklow, format_uuid};

const QUERIES: &[(&str, &str)] = &[
    ("all_jobs", "SELECT id, technician_id, status, title FROM jobs"),
    (
        "open_jobs",
        "SELECT id, status FROM jobs WHERE technician_id = :auth_technician_id AND status <> 'closed'",
    ),
    (
        "assigned_jobs",
        "SELECT id FROM jobs WHERE technician_id = :auth_technician_id AND status = 'assigned'",
    ),
    (
        "job_counts",
        "SELECT status, count(*) AS job_count FROM jobs WHERE technician_id = :auth_technician_id GROUP BY status",
    ),
    (
        "first_job",
        "SELECT id, priority FROM jobs WHERE technician_id = :auth_technician_id ORDER BY priority, id LIMIT 1",
    ),
];
const MUTATIONS: &[(&str, &str)] = &[
    ("rename_job", "UPDATE jobs SET title = 'Flood' WHERE id = :job_id"),
    ("take_job", "UPDATE jobs SET technician_id = :auth_technician_id WHERE id = :job_id"),
    ("expedite_job", "UPDATE jobs SET priority = 1 WHERE id = :job_id"),
    ("assign_job", "UPDATE jobs SET status = 'assigned' WHERE id = :job_id"),
];

fn create_wicklow(job_changes: Json) -> Wicklow {
    let mut wicklow = Wicklow::with_definitions(QUERIES, MUTATIONS);
    wicklow.put_job(1, job_changes);
    wicklow.synchronize();
    wicklow
}

fn mutate_job(wicklow: &mut Wicklow, mutation: &str) {
    wicklow.mutate(mutation, json!({"job_id": format_uuid(1)}));
}

#[test]
fn retained_row_is_counted_in_the_group_of_its_newest_copy() {
    let mut wicklow = create_wicklow(json!({}));
    mutate_job(&mut wicklow, "rename_job");
    wicklow.put_job(1, json!({"technician_id": null, "status": "unassigned"}));
    wicklow.synchronize();
    assert_eq!(wicklow.get_column("job_counts", "status"), json!(["unassigned"]));
    assert_eq!(wicklow.get_column("job_counts", "job_count"), json!([1]));
    assert!(wicklow.get_result("job_counts").is_awaiting_confirmation);
}

#[test]
fn admitted_row_stays_with_the_values_of_a_later_copy_that_fails_the_filter() {
    let mut wicklow = create_wicklow(json!({"technician_id": 2}));
    mutate_job(&mut wicklow, "take_job");
    wicklow.put_job(1, json!({"technician_id": 2, "status": "closed"}));
    wicklow.synchronize_except(&["open_jobs"]);
    assert_eq!(wicklow.get_column("open_jobs", "status"), json!(["closed"]));
    assert!(wicklow.get_result("open_jobs").is_awaiting_confirmation);
}

#[test]
fn newest_of_two_later_lists_decides_whether_a_written_row_enters() {
    for (lagging_names, expected_ids) in [
        (&["all_jobs"][..], json!([1])),
        (&["all_jobs", "open_jobs", "job_counts", "first_job"], json!([])),
    ] {
        let mut wicklow = Wicklow::with_definitions(QUERIES, MUTATIONS);
        wicklow.put_job(1, json!({"status": "in_progress"}));
        wicklow.synchronize();
        wicklow.set_open("assigned_jobs", false);
        wicklow.put_job(1, json!({"technician_id": 2, "status": "in_progress"}));
        wicklow.synchronize();
        wicklow.put_job(1, json!({"status": "in_progress"}));
        wicklow.synchronize_except(lagging_names);
        mutate_job(&mut wicklow, "assign_job");
        wicklow.set_open("assigned_jobs", true);
        assert_eq!(wicklow.get_ids("assigned_jobs"), expected_ids);
    }
}

/// The device gets the same checkpoint whether job 1 has left the filter or only the window.
#[test]
fn write_to_the_sort_key_admits_an_old_copy_that_may_be_beyond_the_window() {
    let memberships = [json!({"technician_id": 2}), json!({"priority": 5, "status": "closed"})]
        .map(|changes| {
            let queries = [QUERIES[0], QUERIES[1], QUERIES[4]];
            let mut wicklow = Wicklow::with_definitions(&queries, MUTATIONS);
            (1..=40).for_each(|id| wicklow.put_job(id, json!({})));
            wicklow.synchronize();
            wicklow.put_job(1, changes);
            wicklow.synchronize_except(&["all_jobs"]);
            mutate_job(&mut wicklow, "expedite_job");
            assert_eq!(wicklow.get_ids("first_job")[0], json!(1));
            assert!(wicklow.get_result("first_job").is_awaiting_confirmation);
            Vec::from_iter(
                wicklow.device.queries.into_values().map(|query| query.confirmed.unwrap().entries),
            )
        });
    assert_eq!(memberships[0], memberships[1]);
}

/// The ids of `first_job` after another writer has moved the taken job 3 before the taken job 2.
fn list_ids_after_reordering(is_closed: bool) -> Json {
    let priorities = ("job_priorities", "SELECT id, priority FROM jobs");
    let mut wicklow = Wicklow::with_definitions(&[priorities, QUERIES[4]], MUTATIONS);
    wicklow.put_job(1, json!({"priority": 3}));
    wicklow.put_job(2, json!({"technician_id": null, "priority": 2}));
    wicklow.put_job(3, json!({"technician_id": null, "priority": 4}));
    wicklow.synchronize();
    wicklow.synchronize_except(&["first_job"]);
    for id in [2, 3] {
        wicklow.mutate("take_job", json!({"job_id": format_uuid(id)}));
    }
    assert_eq!(wicklow.get_ids("first_job"), json!([2, 1]));
    if is_closed {
        wicklow.set_open("first_job", false);
    }
    wicklow.put_job(3, json!({"technician_id": null, "priority": 1}));
    wicklow.synchronize_except(&["first_job"]);
    if is_closed {
        wicklow.set_open("first_job", true);
    }
    wicklow.get_ids("first_job")
}

#[test]
fn open_list_keeps_a_written_row_that_an_unproven_row_passes() {
    assert_eq!(list_ids_after_reordering(false), json!([3, 2, 1]));
}

#[test]
fn reopened_list_keeps_a_written_row_that_an_unproven_row_has_passed() {
    assert_eq!(list_ids_after_reordering(true), json!([3, 2, 1]), "the written job 2 has left");
}

/// The ids of `my_sites` after the device has replaced the witness job 1 with job 2, and a write to job 3 is rejected.
fn list_sites_after_rejection(is_closed: bool) -> Json {
    let sites = (
        "my_sites",
        "SELECT id FROM sites s WHERE EXISTS (SELECT 1 FROM jobs j WHERE j.site_id = s.id AND j.technician_id = :auth_technician_id AND j.status = 'assigned')",
    );
    let jobs = ("job_sites", "SELECT id, site_id, technician_id, status FROM jobs");
    let mut wicklow = Wicklow::with_definitions(&[sites, jobs], MUTATIONS);
    wicklow.put_job(1, json!({}));
    wicklow.put_job(2, json!({"technician_id": null}));
    wicklow.put_job(3, json!({"status": "in_progress"}));
    wicklow.synchronize();
    wicklow.synchronize_except(&["my_sites"]);
    for (mutation, id) in [("take_job", 3), ("start_job", 1), ("take_job", 2)] {
        wicklow.mutate(mutation, json!({"job_id": format_uuid(id)}));
    }
    assert_eq!(wicklow.get_ids("my_sites"), json!([1]));
    if is_closed {
        wicklow.set_open("my_sites", false);
    }
    wicklow.put_job(3, json!({"technician_id": 2, "status": "in_progress"}));
    for is_rejected in [true, false, false] {
        wicklow.decide_mutation(is_rejected);
    }
    wicklow.synchronize_except(&["my_sites"]);
    if is_closed {
        wicklow.set_open("my_sites", true);
    }
    wicklow.get_ids("my_sites")
}

#[test]
fn open_list_keeps_the_row_of_an_accepted_witness_beside_a_rejected_write() {
    assert_eq!(list_sites_after_rejection(false), json!([1]));
}

#[test]
fn reopened_list_keeps_the_row_of_an_accepted_witness_beside_a_rejected_write() {
    assert_eq!(list_sites_after_rejection(true), json!([1]), "site 1 has left");
}
