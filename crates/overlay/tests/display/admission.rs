//! Rows that rest on the images of writes.

use muster_plan::Value;
use serde_json::json;

use crate::wicklow::{Wicklow, format_uuid};

const MUTATIONS: &[(&str, &str)] = &[
    ("add_job", "INSERT INTO jobs (id, site_id, title) VALUES (:job_id, :site_id, 'New')"),
    (
        "copy_job",
        "INSERT INTO jobs (id, site_id) SELECT :new_id, site_id FROM jobs WHERE id = :job_id",
    ),
    ("delete_job", "DELETE FROM jobs WHERE id = :job_id"),
    ("rename_job", "UPDATE jobs SET title = 'Renamed' WHERE id = :job_id"),
    ("rename_site", "UPDATE sites SET name = 'Quay' WHERE id = :site_id"),
];
const ACTIVE_JOBS: (&str, &str) = (
    "active_jobs",
    "SELECT j.id, s.name FROM jobs j JOIN sites s ON s.id = j.site_id WHERE s.is_active",
);
const JOB_LINKS: (&str, &str) = ("job_links", "SELECT id, site_id FROM jobs");

#[test]
fn row_whose_partner_is_from_a_trailing_large_set_stays_after_a_restart_without_that_set() {
    let queries = [ACTIVE_JOBS, ("region_sites", "SELECT id, is_active FROM sites")];
    let mut wicklow = Wicklow::with_definitions(&queries, MUTATIONS);
    wicklow.synchronize();
    wicklow.synchronize_except(&["region_sites"]);
    wicklow.mutate("add_job", json!({"job_id": format_uuid(9)}));
    assert_eq!(wicklow.get_ids("active_jobs"), json!([9]));
    wicklow.device.queries.retain(|_, query| !query.is_paged);
    wicklow.device.restart();
    assert_eq!(wicklow.get_ids("active_jobs"), json!([9]));
}

#[test]
fn claim_without_an_image_admits_no_deleted_job_through_the_image_of_a_later_write() {
    let my_jobs = ("my_jobs", "SELECT id FROM jobs WHERE technician_id = :auth_technician_id");
    let mut wicklow = Wicklow::with_definitions(&[my_jobs, JOB_LINKS], MUTATIONS);
    wicklow.put_job(9, json!({"status": "unassigned", "technician_id": null}));
    wicklow.mutate("claim_job", json!({"job_id": format_uuid(9)}));
    wicklow.synchronize_except(&["my_jobs"]);
    wicklow.mutate("rename_job", json!({"job_id": format_uuid(9)}));
    wicklow.server.database.delete_row("jobs", &[Value::Uuid(9u128.to_be_bytes())]).unwrap();
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids("my_jobs"), json!([]));
}

#[test]
fn newer_link_of_a_row_with_a_rejected_write_admits_it_through_no_older_partner() {
    let mut wicklow = Wicklow::with_definitions(&[ACTIVE_JOBS, JOB_LINKS], MUTATIONS);
    wicklow.put_row("sites", json!({"id": 2, "is_active": false}));
    wicklow.put_job(1, json!({}));
    wicklow.put_job(2, json!({"site_id": 2}));
    wicklow.synchronize();
    wicklow.mutate("rename_job", json!({"job_id": format_uuid(2)}));
    wicklow.put_row("sites", json!({"id": 1, "is_active": false}));
    wicklow.put_job(2, json!({"site_id": 1}));
    wicklow.decide_mutation(true);
    wicklow.synchronize_except(&["active_jobs"]);
    assert_eq!(wicklow.get_ids("active_jobs"), json!([1]));
}

#[test]
fn retained_row_has_the_partner_of_its_newest_copy_with_the_writes() {
    for (queries, names) in
        [(&[ACTIVE_JOBS][..], ["Harbour", "Quay"]), (&[ACTIVE_JOBS, JOB_LINKS], ["unknown"; 2])]
    {
        let mut wicklow = Wicklow::with_definitions(queries, MUTATIONS);
        wicklow.put_row("sites", json!({"id": 2, "is_active": false}));
        wicklow.put_job(1, json!({}));
        wicklow.mutate("rename_job", json!({"job_id": format_uuid(1)}));
        wicklow.synchronize();
        wicklow.put_job(1, json!({"site_id": 2}));
        wicklow.synchronize();
        assert_eq!(wicklow.get_column("active_jobs", "name"), json!([names[0]]));
        wicklow.mutate("rename_site", json!({"site_id": 1}));
        assert_eq!(wicklow.get_column("active_jobs", "name"), json!([names[1]]));
    }
}

#[test]
fn cutting_a_written_row_whose_sort_value_is_outdated_awaits_confirmation() {
    let first = "SELECT id, priority FROM jobs WHERE technician_id = :auth_technician_id \
                 ORDER BY priority, id LIMIT 1";
    let queries = [("first", first), ("priorities", "SELECT id, priority FROM jobs"), JOB_LINKS];
    for outdated_queries in [&[][..], &["priorities"]] {
        let mut wicklow = Wicklow::with_definitions(&queries, MUTATIONS);
        wicklow.put_job(1, json!({}));
        wicklow.put_job(9, json!({"priority": 4, "technician_id": null}));
        wicklow.synchronize();
        wicklow.synchronize_except(outdated_queries);
        wicklow.mutate("claim_job", json!({"job_id": format_uuid(9)}));
        assert_eq!(wicklow.get_ids("first"), json!([1]));
        let result = wicklow.get_result("first");
        assert_eq!(result.is_awaiting_confirmation, !outdated_queries.is_empty());
    }
}

#[test]
fn member_stays_when_a_pending_copy_replaces_a_witness_that_another_writer_has_moved() {
    let query = "SELECT id FROM sites s WHERE EXISTS (SELECT 1 FROM jobs j WHERE j.site_id = s.id)";
    let mut wicklow = Wicklow::with_definitions(&[("busy_sites", query), JOB_LINKS], MUTATIONS);
    wicklow.put_job(1, json!({}));
    wicklow.put_job(2, json!({"site_id": 2}));
    wicklow.synchronize();
    wicklow.mutate("copy_job", json!({"job_id": format_uuid(2), "new_id": format_uuid(9)}));
    wicklow.mutate("delete_job", json!({"job_id": format_uuid(2)}));
    wicklow.put_job(1, json!({"site_id": 2}));
    wicklow.put_job(2, json!({"site_id": 1}));
    wicklow.synchronize_except(&["job_links"]);
    assert_eq!(wicklow.get_ids("busy_sites"), json!([1, 2]));
}

#[test]
fn job_whose_claim_a_replay_rejects_enters_no_new_membership() {
    const QUERIES: [&str; 3] =
        ["my_open_job_details", "my_open_job_tasks", "my_open_jobs_by_priority"];
    let (mut wicklow, arguments) = (Wicklow::new(), json!({"job_id": format_uuid(1)}));
    wicklow.put_job(1, json!({"technician_id": null, "status": "unassigned"}));
    wicklow.put_task(11, 1);
    wicklow.synchronize();
    wicklow.mutate("claim_job", arguments.clone());
    wicklow.mutate("hold_job", arguments.clone());
    wicklow.decide_mutation(false);
    // The query that is behind keeps the claim in the log.
    wicklow.synchronize_except(&["parts_catalogue"]);

    wicklow.reassign_job(1, 2);
    wicklow.server.rejected_ids.insert(1);
    wicklow.device.apply_checkpoint(&wicklow.server, &[]);
    // Its images are from the history that the restore has lost.
    wicklow.mutate("start_job", arguments);
    for query in QUERIES {
        wicklow.unsubscribe(query);
        wicklow.subscribe(query);
    }
    wicklow.synchronize();
    assert_eq!(json!(QUERIES.map(|query| wicklow.get_ids(query))), json!([[], [], []]));
}
