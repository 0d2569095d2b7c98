//! A pending row is the newest copy that the device has, plus the writes.

use muster_plan::{Value, encode_row};
use serde_json::{Value as Json, json};

use crate::wicklow::{Wicklow, format_uuid};

const QUERIES: &[(&str, &str)] = &[
    ("all_jobs", "SELECT id, title, priority, site_id FROM jobs"),
    ("job_priorities", "SELECT id, priority FROM jobs"),
    ("all_sites", "SELECT id, name FROM sites"),
    ("urgent_jobs", "SELECT id, title, priority FROM jobs WHERE priority < 3"),
    ("my_jobs", "SELECT id, title, priority FROM jobs WHERE technician_id = :auth_technician_id"),
    (
        "my_scores",
        "SELECT id, title, priority * 10 AS priority FROM jobs WHERE technician_id = :auth_technician_id",
    ),
    (
        "urgent_sites",
        "SELECT j.id, s.name FROM jobs j JOIN sites s ON s.id = j.site_id WHERE j.priority < 3",
    ),
];
const MUTATIONS: &[(&str, &str)] = &[
    ("expedite_job", "UPDATE jobs SET priority = priority - 1 WHERE id = :job_id"),
    ("move_job", "UPDATE jobs SET site_id = :site_id WHERE id = :job_id"),
];

/// Job 1 has the priority 3, and a pending write that lowers it by 1.
fn create_wicklow(names: &[&str]) -> Wicklow {
    let queries = Vec::from_iter(QUERIES.iter().copied().filter(|(name, _)| names.contains(name)));
    let mut wicklow = Wicklow::with_definitions(&queries, MUTATIONS);
    wicklow.put_job(1, json!({}));
    wicklow.synchronize();
    expedite_job(&mut wicklow);
    wicklow
}

fn expedite_job(wicklow: &mut Wicklow) {
    wicklow.mutate("expedite_job", json!({"job_id": format_uuid(1)}));
}

fn update_job(wicklow: &mut Wicklow, mut changes: Json) {
    changes["id"] = format_uuid(1).into();
    wicklow.put_row("jobs", changes);
    wicklow.synchronize();
}

/// Requires the title and the priority of the only row, also after a restart.
#[track_caller]
fn assert_job(wicklow: &mut Wicklow, query: &str, expected: Json) {
    for _ in 0..2 {
        let values =
            ["title", "priority"].map(|column| wicklow.get_column(query, column)[0].take());
        assert_eq!(json!(values), expected);
        wicklow.device.restart();
    }
}

#[test]
fn admitted_row_has_the_values_of_a_newer_list_and_keeps_them_without_it() {
    let mut wicklow = create_wicklow(&["all_jobs", "urgent_jobs"]);
    update_job(&mut wicklow, json!({"title": "Flood"}));
    assert_job(&mut wicklow, "urgent_jobs", json!(["Flood", 2]));
    wicklow.unsubscribe("all_jobs");
    wicklow.synchronize();
    assert_job(&mut wicklow, "urgent_jobs", json!(["Flood", 2]));
    expedite_job(&mut wicklow);
    assert_job(&mut wicklow, "urgent_jobs", json!(["Flood", 1]));
}

#[test]
fn retained_row_continues_from_its_last_entry() {
    let mut wicklow = create_wicklow(&["my_jobs"]);
    update_job(&mut wicklow, json!({"title": "Flood", "priority": 5}));
    update_job(&mut wicklow, json!({"technician_id": 2}));
    assert_job(&mut wicklow, "my_jobs", json!(["Flood", 4]));
    expedite_job(&mut wicklow);
    assert_job(&mut wicklow, "my_jobs", json!(["Flood", 3]));
    wicklow.decide_mutation(false);
    wicklow.synchronize();
    assert_job(&mut wicklow, "my_jobs", json!(["Flood", 3]));
}

#[test]
fn retained_row_follows_a_newer_list() {
    let mut wicklow = create_wicklow(&["all_jobs", "my_jobs", "my_scores"]);
    update_job(&mut wicklow, json!({"technician_id": 2, "title": "Flood", "priority": 5}));
    assert_job(&mut wicklow, "my_jobs", json!(["Flood", 4]));
    assert_job(&mut wicklow, "my_scores", json!(["Flood", 40]));
}

#[test]
fn values_that_a_contradicting_copy_lacks_are_unknown() {
    let mut wicklow = create_wicklow(&["job_priorities", "my_jobs", "my_scores"]);
    update_job(&mut wicklow, json!({"technician_id": 2}));
    assert_job(&mut wicklow, "my_jobs", json!(["Leak", 2]));
    update_job(&mut wicklow, json!({"title": "Flood", "priority": 5}));
    assert_job(&mut wicklow, "my_jobs", json!(["unknown", 4]));
    assert_job(&mut wicklow, "my_scores", json!(["unknown", 40]));
}

#[test]
fn admitted_row_has_the_newest_link_and_partner() {
    let mut wicklow = create_wicklow(&["all_jobs", "all_sites", "urgent_sites"]);
    wicklow.put_row("sites", json!({"id": 1, "name": "Quay"}));
    wicklow.synchronize();
    assert_eq!(wicklow.get_column("urgent_sites", "name"), json!(["Quay"]));
    update_job(&mut wicklow, json!({"site_id": 2}));
    assert_eq!(wicklow.get_column("urgent_sites", "name"), json!(["Mill"]));
}

#[test]
fn moved_member_has_the_newest_copy_of_its_partner() {
    let mut wicklow = create_wicklow(&["all_sites", "urgent_sites"]);
    update_job(&mut wicklow, json!({"priority": 2}));
    wicklow.mutate("move_job", json!({"job_id": format_uuid(1), "site_id": 2}));
    wicklow.put_row("sites", json!({"id": 2, "name": "Quay"}));
    wicklow.synchronize();
    assert_eq!(wicklow.get_column("urgent_sites", "name"), json!(["Quay"]));
}

/// Only the large set of the parts selects `is_discontinued`, and it trails the list.
#[test]
fn write_takes_a_used_up_part_out_beside_a_trailing_large_set() {
    assert_write_removes_used_up_part(&["parts_catalogue"]);
}

#[test]
fn write_takes_a_used_up_part_out_beside_a_leading_large_set() {
    let names = crate::wicklow::CATALOG.queries.iter().map(|plan| &*plan.name);
    assert_write_removes_used_up_part(&Vec::from_iter(
        names.filter(|&name| name != "parts_catalogue"),
    ));
}

fn assert_write_removes_used_up_part(lagging_names: &[&str]) {
    let mut wicklow = Wicklow::new();
    wicklow.put_job(1, json!({}));
    wicklow.put_stock(2, "Washer", 1, true);
    wicklow.synchronize();
    wicklow.synchronize_except(lagging_names);
    wicklow.device.load_row("parts".into(), encode_row(&[Value::Int(2)]));
    let arguments =
        json!({"job_id": format_uuid(1), "usage_id": format_uuid(31), "part_id": 2, "quantity": 1});
    wicklow.mutate("log_part", arguments);
    assert_eq!(wicklow.get_column("depot_stock_by_part_name", "part_id"), json!([1]));
    wicklow.put_stock(2, "Washer", 0, true);
    wicklow.synchronize();
    assert_eq!(wicklow.get_column("depot_stock_by_part_name", "part_id"), json!([1]));
}

#[test]
fn statement_on_many_rows_changes_a_large_set() {
    let mutations =
        [("rename_sites", "UPDATE sites SET name = 'Quay' WHERE region_id = :auth_region_id")];
    let mut wicklow = Wicklow::with_definitions(
        &[("region_sites", "SELECT id, name, region_id FROM sites")],
        &mutations,
    );
    wicklow.synchronize();
    wicklow.mutate("rename_sites", json!({}));
    assert_eq!(
        wicklow.get_column("region_sites", "name"),
        json!(["Quay", "Quay"]),
        "the statement is not shown"
    );
}

#[test]
fn row_behind_a_rejection_does_not_mix_its_old_values_with_newer_ones() {
    let queries = [
        ("titles", "SELECT id, title FROM jobs"),
        ("details", "SELECT id, title, priority FROM jobs"),
    ];
    let mut wicklow = Wicklow::with_definitions(&queries, &[]);
    wicklow.put_job(1, json!({}));
    wicklow.synchronize();
    wicklow.mutate("start_job", json!({"job_id": format_uuid(1)}));
    wicklow.put_job(1, json!({"title": "Flood", "priority": 1}));
    wicklow.decide_mutation(true);
    wicklow.synchronize_except(&["details"]);
    let values = ["title", "priority"].map(|column| wicklow.get_column("details", column));
    assert_eq!(values, [json!(["Leak"]), json!([3])]);
    assert!(wicklow.get_result("details").is_awaiting_confirmation);
}

/// The count is at the join's position, and has the site's key but not its name.
#[test]
fn joined_value_of_a_pending_row_is_predicted_while_its_only_copy_is_older_than_the_join() {
    let queries = [
        (
            "jobs_at_sites",
            "SELECT j.id, j.site_id, s.name FROM jobs j JOIN sites s ON s.id = j.site_id",
        ),
        ("region_sites", "SELECT id, name FROM sites"),
        ("site_count", "SELECT count(*) FROM sites"),
    ];
    let mutations = [("add_job", "INSERT INTO jobs (id, site_id) VALUES (:job_id, 2)")];
    let mut wicklow = Wicklow::with_definitions(&queries, &mutations);
    let get_name = |wicklow: &mut Wicklow| {
        let result = wicklow.get_result("jobs_at_sites");
        let columns = Vec::from_iter(result.rows[0].iter_provisional_columns());
        (wicklow.get_column("jobs_at_sites", "name"), columns)
    };
    wicklow.synchronize();
    wicklow.mutate("add_job", json!({"job_id": format_uuid(1)}));
    assert_eq!(get_name(&mut wicklow), (json!(["Mill"]), vec![]));
    wicklow.put_row("sites", json!({"id": 2, "name": "Quay"}));
    wicklow.synchronize_except(&["region_sites"]);
    assert_eq!(get_name(&mut wicklow), (json!(["Mill"]), vec![2]));
    wicklow.device.restart();
    assert_eq!(get_name(&mut wicklow), (json!(["Mill"]), vec![2]));
    wicklow.synchronize();
    assert_eq!(get_name(&mut wicklow), (json!(["Quay"]), vec![]));
}

#[test]
fn retained_row_loses_the_partner_whose_left_join_condition_a_write_fails() {
    let query = (
        "my_urgent_sites",
        "SELECT j.id, s.name FROM jobs j LEFT JOIN sites s ON s.id = j.site_id AND j.priority < 4 \
         WHERE j.technician_id = :auth_technician_id",
    );
    let defer_job = ("defer_job", "UPDATE jobs SET priority = 5 WHERE id = :job_id");
    let mut wicklow = Wicklow::with_definitions(&[query], &[MUTATIONS[0], defer_job]);
    wicklow.put_job(1, json!({}));
    wicklow.synchronize();
    wicklow.mutate("start_job", json!({"job_id": format_uuid(1)}));
    update_job(&mut wicklow, json!({"technician_id": 2}));
    assert_eq!(wicklow.get_column("my_urgent_sites", "name"), json!(["Harbour"]));
    wicklow.mutate("defer_job", json!({"job_id": format_uuid(1)}));
    assert_eq!(wicklow.get_column("my_urgent_sites", "name"), json!([null]));
}

#[test]
fn copy_gets_its_values_from_a_large_set_that_arrives_after_the_write() {
    let mut wicklow = Wicklow::with_definitions(&QUERIES[..1], &[]);
    let mut query = wicklow.device.queries[&0].clone();
    query.is_paged = true;
    wicklow.device.subscribe(0, query);
    wicklow.put_job(1, json!({"site_id": 2}));
    let [parent_id, job_id, task_id] = [1, 2, 3].map(format_uuid);
    let arguments =
        json!({"parent_job_id": parent_id, "job_id": job_id, "task_id": task_id, "priority": 3});
    wicklow.mutate("create_follow_up_job", arguments);
    wicklow.synchronize();
    assert_eq!(wicklow.get_column("all_jobs", "site_id"), json!([2, 2]));
}
