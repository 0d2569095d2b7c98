//! A list whose spare rows are used up continues from another list of its position, or is an exact prefix.

use muster_plan::Value;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};

use crate::wicklow::{NOW, Wicklow, format_uuid};

const TOP_50: &str = "my_open_jobs_by_priority";
const DETAILS: &str = "my_open_job_details";
const MY_JOBS: &str = "FROM jobs j WHERE j.technician_id = :auth_technician_id";
const IS_OPEN: &str = "j.status IN ('assigned', 'in_progress')";
const ORDER: &str = "ORDER BY j.priority, j.id";
const HAS_TASK: &str = "EXISTS (SELECT 1 FROM job_tasks t WHERE t.job_id = j.id AND t.is_required)";

fn close_job(wicklow: &mut Wicklow, id: u32) {
    wicklow.mutate("close_job", json!({"job_id": format_uuid(id)}));
}

/// Adds the job `id`, which sorts after the jobs that `put_job` creates.
fn create_last_job(wicklow: &mut Wicklow, id: u32, parent_id: u32) {
    let (job_id, parent_job_id) = (format_uuid(id), format_uuid(parent_id));
    wicklow.mutate(
        "create_follow_up_job",
        json!({"job_id": job_id, "task_id": job_id, "parent_job_id": parent_job_id, "priority": 4,
            "title": "Return", "task_label": "Fit", "due_at": NOW}),
    );
}

fn create_wicklow() -> Wicklow {
    let mut wicklow = Wicklow::new();
    (1..=140).for_each(|id| wicklow.put_job(id, json!({"status": "in_progress"})));
    wicklow.synchronize();
    wicklow
}

fn list_ids(ids: impl IntoIterator<Item = u32>) -> Json {
    ids.into_iter().collect()
}

#[test]
fn top_50_is_exact_while_another_list_has_its_rows() {
    let mut wicklow = create_wicklow();
    create_last_job(&mut wicklow, 200, 1);
    for id in 1..=140 {
        close_job(&mut wicklow, id);
        assert_eq!(wicklow.get_ids(TOP_50), list_ids((id + 1..=140).chain([200]).take(50)));
        let result = wicklow.get_result(TOP_50);
        assert!(result.is_complete && result.rows.iter().all(|row| !row.has_unknown_rank()));
        assert_eq!(result.has_more_rows, id < 91);
    }
}

#[test]
fn row_of_another_list_is_pending_only_if_it_lacks_a_column() {
    for (columns, expected) in
        [("j.title", (json!(["Leak"]), false)), ("j.kind", (json!(["unknown"]), true))]
    {
        let first = format!("SELECT j.id, j.title {MY_JOBS} AND {IS_OPEN} ORDER BY j.id LIMIT 1");
        let all = format!("SELECT j.id, {columns} {MY_JOBS} AND {IS_OPEN}");
        let mut wicklow = Wicklow::with_definitions(&[("first", &first), ("all", &all)], &[]);
        (1..=30).for_each(|id| wicklow.put_job(id, json!({})));
        wicklow.synchronize();
        (1..=27).for_each(|id| close_job(&mut wicklow, id));
        assert_eq!(wicklow.get_ids("first"), json!([28]));
        let is_pending = wicklow.get_result("first").rows[0].has_pending_writes();
        assert_eq!((wicklow.get_column("first", "title"), is_pending), expected);
    }
}

#[test]
fn refill_outlasts_the_position_of_its_source_and_a_restart() {
    let mut wicklow = create_wicklow();
    (1..=60).for_each(|id| close_job(&mut wicklow, id));
    wicklow.reassign_job(100, 2);
    wicklow.synchronize_except(&[TOP_50]);
    assert_eq!(wicklow.get_ids(TOP_50), list_ids(61..=110));
    wicklow.device.restart();
    assert_eq!(wicklow.get_ids(TOP_50), list_ids(61..=110));
    wicklow.synchronize();
    assert_eq!(wicklow.get_ids(TOP_50), list_ids((61..=111).filter(|&id| id != 100)));
    (1..=60).for_each(|_| wicklow.decide_mutation(false));
    wicklow.synchronize();
    assert!(wicklow.get_result(TOP_50).rows.iter().all(|row| !row.has_pending_writes()));
}

#[test]
fn list_of_another_position_refills_no_window() {
    let mut wicklow = create_wicklow();
    wicklow.reassign_job(76, 2);
    wicklow.synchronize_except(&[DETAILS]);
    create_last_job(&mut wicklow, 200, 1);
    (1..=30).for_each(|id| close_job(&mut wicklow, id));
    assert_eq!(wicklow.get_ids(TOP_50), list_ids((31..=75).chain([200])));
    let result = wicklow.get_result(TOP_50);
    assert!(!result.is_complete);
    assert!(
        result.rows.iter().map(|row| row.has_unknown_rank()).eq((0..46).map(|index| index == 45))
    );
}

/// The query `top`, another list, and whether that proves the next 70 rows of `top`.
fn list_query_pairs() -> Vec<(String, Option<String>, bool)> {
    let select = |columns: &str, condition: &str| {
        format!("SELECT j.id, j.priority{columns} {MY_JOBS} AND {condition}")
    };
    let join_sites = |sql: String| sql.replace("jobs j", "jobs j JOIN sites s ON s.id = j.site_id");
    let limit = |sql: String| format!("{sql} {ORDER} LIMIT 5");
    let (top, with_task) =
        (limit(select(", j.title", IS_OPEN)), format!("{IS_OPEN} AND {HAS_TASK}"));
    let with_site =
        join_sites(select(", j.site_id, s.name", &format!("{IS_OPEN} AND s.is_active")));
    let sources = [
        (select(", j.title", IS_OPEN), true),
        (select(", j.status", "true"), true),
        (join_sites(select(", j.site_id, s.name", IS_OPEN)), true),
        (format!("{} {ORDER} LIMIT 50", select("", IS_OPEN)), true),
        // Each of these lacks the order, the condition's column, a sort value, or some rows.
        (format!("{} ORDER BY j.id LIMIT 50", select("", IS_OPEN)), false),
        (select("", "true"), false),
        (format!("SELECT j.id {MY_JOBS} AND {IS_OPEN}"), false),
        (select("", "j.status = 'assigned'"), false),
        (with_site.clone(), false),
        (select("", &with_task), false),
    ];
    let pairs = sources.map(|(source, is_proof)| (top.clone(), Some(source), is_proof));
    let others = [
        (top, None, false),
        (limit(with_site.clone()), Some(with_site), true),
        (limit(select("", &with_task)), Some(select(", j.title", &with_task)), true),
    ];
    pairs.into_iter().chain(others).collect()
}

/// Compares `top` with the reference database after every write of the device.
fn check_prefix(wicklow: &mut Wicklow, must_be_complete: bool) -> Result<bool, String> {
    let mut server = wicklow.server.clone();
    while (server.watermark as usize) < wicklow.device.mutations.len() {
        server.decide_mutation(&wicklow.device, false);
    }
    let query = &wicklow.device.queries[&0];
    let expected = server.database.run_query(&query.plan, &query.parameters).get_unlimited_result();
    let result = wicklow.get_result("top");
    let (unranked, ranked): (Vec<_>, Vec<_>) =
        result.rows.iter().partition(|row| row.has_unknown_rank());
    let is_prefix = ranked.len() <= expected.len().min(5)
        && ranked.iter().zip(&expected).all(|(row, expected)| {
            let mut values = row.get_values().iter().zip(&expected.values);
            row.get_key() == expected.key
                && values.all(|(value, expected)| {
                    value == expected || *value == Value::Unknown && row.has_pending_writes()
                })
        });
    let is_exact = ranked.len() == expected.len().min(5) && unranked.is_empty();
    match is_prefix
        && (is_exact || !result.is_complete)
        && (result.is_complete || !must_be_complete)
    {
        true => Ok(result.is_complete),
        false => Err(format!(
            "the result is {result:?}, expected {:?}",
            &expected[..expected.len().min(8)]
        )),
    }
}

#[test]
fn list_is_exact_or_an_exact_prefix_in_random_offline_days() {
    let mutations = [
        ("set_priority", "UPDATE jobs SET priority = :priority WHERE id = :job_id"),
        ("finish_job", "UPDATE jobs SET status = 'closed' WHERE id = :job_id"),
        (
            "add_job",
            "INSERT INTO jobs (id, site_id, technician_id, status, priority, title) \
            VALUES (:job_id, 1, :auth_technician_id, 'assigned', :priority, 'New')",
        ),
    ];
    for (top, source, is_proof) in list_query_pairs() {
        let queries = Vec::from_iter(
            [("top", &*top)].into_iter().chain(source.as_deref().map(|sql| ("source", sql))),
        );
        let catalog = Wicklow::with_definitions(&queries, &mutations).catalog;
        let mut incomplete_count = 0;
        for seed in 0..20 {
            let (mut rng, mut wicklow) =
                (SmallRng::seed_from_u64(seed), Wicklow::with_catalog(catalog.clone()));
            wicklow.put_row("sites", json!({"id": 2, "is_active": false}));
            let job_count = rng.random_range(20..130);
            for id in 1..=job_count {
                let status =
                    ["assigned", "assigned", "in_progress", "closed"][rng.random_range(0..4)];
                let site_id = 1 + u32::from(rng.random_bool(0.1));
                wicklow.put_job(id, json!({"status": status, "site_id": site_id, "priority": rng.random_range(1..9)}));
                if rng.random_bool(0.9) {
                    wicklow.put_task(id, id);
                }
            }
            wicklow.synchronize();
            for step in 0..70 {
                let shown_ids = wicklow.get_ids("top");
                let Some(shown_ids) = shown_ids.as_array().filter(|ids| !ids.is_empty()) else {
                    break;
                };
                let shown_id =
                    shown_ids[rng.random_range(0..shown_ids.len())].as_u64().unwrap() as u32;
                let (name, id) = match rng.random_range(0..10) {
                    0 => ("add_job", 1000 + step),
                    1 => ("set_priority", shown_id),
                    _ => ("finish_job", shown_id),
                };
                wicklow.mutate(
                    name,
                    json!({"job_id": format_uuid(id), "priority": rng.random_range(1..9)}),
                );
                if rng.random_bool(0.1) {
                    wicklow.device.restart();
                }
                let is_complete = check_prefix(&mut wicklow, is_proof).unwrap_or_else(|problem| {
                    panic!("{top} with {source:?}, seed {seed}, step {step}: {problem}")
                });
                incomplete_count += usize::from(!is_complete);
            }
        }
        assert_eq!(incomplete_count == 0, is_proof, "{top} with {source:?}");
    }
}
