//! The Wicklow queries that each device subscribes to, and their SQL with parameters bound.

use anyhow::{Context, Result};
use serde_json::{Value, json};

use crate::record::Technician;

pub const JOB_DETAILS: &str = "my_open_job_details";
pub const JOB_COUNTS: &str = "my_open_job_counts_by_status";
pub const JOB_TASKS: &str = "my_open_job_tasks";
pub const INCOMPLETE_JOBS: &str = "my_jobs_with_incomplete_tasks";
pub const CLAIMABLE_JOBS: &str = "depot_claimable_jobs";
pub const UNASSIGNED_COUNT: &str = "depot_unassigned_job_count";
pub const RECENT_NOTES: &str = "my_recent_notes";
pub const RUNNING_TIMER: &str = "my_running_timer";
pub const LOW_STOCK: &str = "parts_below_reorder_level";

pub const QUERY_NAMES: [&str; 16] = [
    JOB_DETAILS,
    JOB_COUNTS,
    JOB_TASKS,
    INCOMPLETE_JOBS,
    CLAIMABLE_JOBS,
    UNASSIGNED_COUNT,
    RECENT_NOTES,
    RUNNING_TIMER,
    LOW_STOCK,
    "my_open_jobs_by_priority",
    "my_open_job_notes",
    "my_open_job_part_usage",
    "my_recent_part_usage",
    "my_recently_closed_jobs",
    "my_follow_up_jobs",
    "my_profile",
];

/// More than the spare rows of a device, which pending writes can move into a result.
const SPARE_ROW_COUNT: usize = 40;

pub fn get_arguments(query: &str) -> Value {
    if query == CLAIMABLE_JOBS { json!({"skills": ["gas", "electrical"]}) } else { json!({}) }
}

#[derive(PartialEq)]
pub struct BoundQuery {
    /// Returns one JSON array as text.
    pub sql: String,
    pub sql_with_spare_rows: String,
    pub limit: Option<usize>,
    /// The claim that restricts the query; the other is `None`.
    pub technician_id: Option<i64>,
    pub depot_id: Option<i64>,
}

/// Finds `name` in `source`, the text of `queries.sql`.
pub fn bind_query(source: &str, name: &str, technician: Technician) -> Result<BoundQuery> {
    let header = format!("-- name: {name}");
    let lines = source.lines().skip_while(|line| *line != header);
    let text = lines.filter(|line| !line.starts_with("--")).collect::<Vec<_>>().join("\n");
    let (statement, _) = text.split_once(';').with_context(|| format!("no query {name}"))?;
    let is_personal = statement.contains(":auth_technician_id");
    let statement = statement
        .replace(":auth_technician_id", &technician.id.to_string())
        .replace(":auth_depot_id", &technician.depot_id.to_string())
        .replace(":skills", "'{gas,electrical}'");
    let wrap = |sql: &str| format!("SELECT coalesce(json_agg(q), '[]')::text FROM ({sql}) AS q");
    let (limit, extended) = match statement.rsplit_once("LIMIT ") {
        Some((body, limit)) => {
            let limit: usize = limit.parse()?;
            (Some(limit), format!("{body}LIMIT {}", limit + SPARE_ROW_COUNT))
        }
        None => (None, statement.clone()),
    };
    Ok(BoundQuery {
        sql: wrap(&statement),
        sql_with_spare_rows: wrap(&extended),
        limit,
        technician_id: is_personal.then_some(technician.id),
        depot_id: (!is_personal).then_some(technician.depot_id),
    })
}
