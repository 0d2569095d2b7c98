//! The time of a derived query is PostgreSQL's in the device's time zone, and other forms are refused.

use std::sync::OnceLock;

use muster_catalog::{compile, fixtures::get_wicklow_schema};
use muster_plan::{DeviceClock, RowScope, Value};

use crate::support::{create_database, expect_catalog};

const PARENTS: &str = "
-- name: my_jobs
SELECT id, title, status, due_at FROM jobs WHERE technician_id = :auth_technician_id;
-- name: my_job_steps
-- inputs: job_tasks
SELECT id, title, status, (SELECT count(*) FROM job_tasks WHERE job_id = jobs.id) AS step_count
FROM jobs WHERE technician_id = :auth_technician_id;
-- name: my_job_count
-- keys: jobs
SELECT count(*) FROM jobs WHERE technician_id = :auth_technician_id;
-- name: my_job_ids
SELECT id FROM my_jobs;
";
const FORMS: &[&str] = &[
    "now()",
    "current_date",
    "localtimestamp",
    "CAST(now() AS time)",
    "CAST(current_date AS timestamptz)",
    "CAST(current_date + 1 AS timestamptz)",
    "CAST(current_date - 1 + INTERVAL '23.5 hours' AS timestamptz)",
    "CAST(localtimestamp AS timestamptz)",
    "now() + INTERVAL '1 day'",
    "now() - INTERVAL '24 hours'",
    "now() - INTERVAL '4 months 2 days 90 minutes'",
    "date_trunc('day', now())",
    "date_trunc('week', current_date)",
    "date_trunc('month', localtimestamp)",
    "date_trunc('Quarter', now()) + INTERVAL '1 month'",
    "date_trunc('year', now())",
    "now() < current_date + INTERVAL '30 minutes'",
    "localtimestamp = current_date",
];
/// Its daylight saving time skips a midnight in October, and repeats the hour before one in February.
const TIME_ZONE: &str = "AAA3BBB,M10.3.0/0,M2.3.0/0";
const OFFSETS_SQL: &str = "
    SELECT extract(epoch FROM time)::int8, extract(timezone FROM time)::int4
    FROM generate_series(timestamptz '2029-01-01Z', '2031-06-01Z', '1 hour') AS time";
const MINUTES_SQL: &str = "
    SELECT array_agg(extract(epoch FROM start)::int8 / 60 + step * 30)
    FROM unnest('{2030-02-17Z,2030-10-20Z}'::timestamptz[]) AS start, generate_series(-50, 60) AS step";

static OFFSETS: OnceLock<Vec<(i64, i32)>> = OnceLock::new();

fn get_utc_offset(unix_s: i64) -> i32 {
    let offsets = OFFSETS.get().unwrap();
    offsets[offsets.partition_point(|offset| offset.0 <= unix_s) - 1].1
}

#[tokio::test]
async fn time_values_equal_those_of_postgresql_around_daylight_saving_transitions() {
    let client = create_database("").await;
    client.batch_execute(&format!("SET TimeZone = '{TIME_ZONE}'")).await.unwrap();
    let offsets = client.query(OFFSETS_SQL, &[]).await.unwrap();
    OFFSETS.get_or_init(|| offsets.iter().map(|row| (row.get(0), row.get(1))).collect());
    let minutes: Vec<i64> = client.query_one(MINUTES_SQL, &[]).await.unwrap().get(0);
    let schema = get_wicklow_schema();
    for form in FORMS {
        let file = format!("-- name: derived\nSELECT {form} AS value FROM my_jobs;{PARENTS}");
        let plan = expect_catalog(compile(&schema, &file, ""), form).queries[0].clone();
        let field = &plan.fields[0];
        let evaluate = |&minute: &i64| {
            let clock = DeviceClock { unix_minute: minute as u64, time_zone: get_utc_offset };
            let parameters = clock.bind_parameters(&plan.parameters, &[Value::Null]).unwrap();
            let value = field.expr.evaluate(&RowScope { row: &[], parameters: &parameters });
            value.unwrap().to_postgres_text(&field.value_type).unwrap()
        };
        let values = Vec::from_iter(minutes.iter().map(evaluate));
        let expr = (form.replace("current_date", "now()::date"))
            .replace("localtimestamp", "now()::timestamp")
            .replace("now()", "to_timestamp(minute * 60)");
        let value_type = field.value_type.to_sql();
        let sql = format!(
            "SELECT format('at %s: %s; expected %s', to_timestamp(minute * 60), value, {expr})
             FROM unnest($1::int8[], $2::text[]) AS own (minute, value)
             WHERE value::{value_type} <> ({expr}) OR pg_typeof({expr}) <> pg_typeof(NULL::{value_type})"
        );
        let rows = client.query(&sql, &[&minutes, &values]).await.unwrap();
        assert_eq!(rows.first().map(|row| row.get::<_, &str>(0)), None, "{form}");
    }
}

#[test]
fn only_the_values_that_a_query_reads_change_with_the_clock() {
    let sql = "SELECT id FROM my_jobs WHERE due_at >= date_trunc('day', now())";
    let file = format!("-- name: derived\n{sql};{PARENTS}");
    let plan = expect_catalog(compile(&get_wicklow_schema(), &file, ""), sql).queries[0].clone();
    let [first, last, next] = [0, 1439, 1440].map(|unix_minute| {
        let clock = DeviceClock { unix_minute, time_zone: |_| 0 };
        clock.bind_parameters(&plan.parameters, &[Value::Null]).unwrap()
    });
    assert!(first == last && last != next);
}

#[test]
fn unsupported_derived_queries_name_their_cause() {
    let schema = get_wicklow_schema();
    for (sql, expected) in [
        ("SELECT id FROM my_jobs WHERE due_at::date = current_date", "due_at < current_date + 1"),
        ("SELECT id FROM my_jobs WHERE due_at > date_trunc('hour', now())", "write 'day', 'week'"),
        ("SELECT id FROM my_jobs WHERE due_at + INTERVAL '1 day' > now()", "is not supported"),
        ("SELECT id FROM my_jobs WHERE due_at > clock_timestamp()", "use now() or current_date"),
        ("SELECT id FROM my_jobs LIMIT length(title) + :row_count", "LIMIT cannot read a column"),
        ("SELECT * FROM my_job_count", "my_job_count is a count"),
        ("SELECT * FROM my_job_ids", "my_job_ids is itself derived"),
        ("SELECT count(*) FROM my_job_steps", "cannot count its rows"),
        ("SELECT id FROM my_job_steps ORDER BY status", "the order of an enum"),
        ("SELECT id FROM my_job_steps WHERE status > 'assigned'", "the order of an enum"),
        ("SELECT id FROM my_job_steps ORDER BY title COLLATE \"en-x-icu\"", "linguistic collation"),
        ("SELECT id FROM my_job_steps WHERE step_count = :auth_technician_id", "read a claim"),
    ] {
        let compilation = compile(&schema, &format!("{PARENTS}-- name: derived\n{sql};"), "");
        let text = String::from_iter(compilation.diagnostics.iter().map(ToString::to_string));
        assert!(compilation.catalog.is_none() && text.contains(expected), "{sql}: {text}");
    }
}
