//! What screens need offline: preloads, the device's date, longer pages and details.

use muster_plan::{Type, Value};

use crate::backend::*;
use crate::script::*;

const MINUTE: std::time::Duration = std::time::Duration::from_secs(60);
const QUERIES: &str = "
-- name: todays_jobs
SELECT id, title FROM depot_jobs WHERE due_at >= current_date AND due_at < current_date + 1 ORDER BY id;
-- name: overdue_jobs
SELECT id FROM depot_jobs WHERE due_at > '2020-01-01T00:00:00Z' AND due_at < now() ORDER BY id;
-- name: first_depot_jobs
SELECT id FROM depot_jobs ORDER BY id LIMIT :row_count;
-- name: job_pages
SELECT id, title FROM jobs WHERE technician_id = :auth_technician_id ORDER BY id LIMIT :row_count;
-- name: jobs_with_steps
-- inputs: job_tasks
SELECT id, title, due_at, (SELECT count(*) FROM job_tasks WHERE job_id = jobs.id) AS step_count
FROM jobs WHERE technician_id = :auth_technician_id ORDER BY id DESC;
-- name: job_with_steps
SELECT j.id, j.step_count FROM jobs_with_steps j WHERE id = :id;
-- name: todays_jobs_with_steps
SELECT * FROM jobs_with_steps WHERE due_at >= current_date AND due_at < current_date + 1 LIMIT :row_count;
";

/// The device's clock shows 2027-01-15 08:00 UTC, which is 23:00 on the day before in its time zone.
/// Jobs 1 and 2 are due on that day, and jobs 3 and 4 on the next. The device has `parent`, and is offline.
fn start_offline(source: Source, parent: &str, arguments: Json) -> Backend {
    let mut backend = Backend::start(source, 40, &[]);
    backend.script.config.time_zone = |_| -9 * 3600;
    backend.upgrade_offline(|queries| format!("{queries}{QUERIES}"), &[]);
    for (number, time) in [(1, "14T09:00"), (2, "15T08:30"), (3, "15T09:00"), (4, "16T08:59")] {
        let due_at = Value::parse(&Type::TimestampTz, &format!("2027-01-{time}:00Z")).unwrap();
        backend.update_job(number, &[("due_at", due_at)]);
    }
    let arguments = arguments.as_object().unwrap().clone();
    backend.script.request(Request::Preload { name: parent.into(), arguments }).unwrap();
    backend.connect();
    assert!(!backend.script.get_status().is_synced, "{parent} is not confirmed yet");
    backend.send_checkpoint();
    assert!(backend.script.get_status().is_synced);
    assert!(backend.script.get_changes(parent).is_empty(), "a preload has no notifications");
    backend.restart_offline(&[]);
    backend
}

fn subscribe(backend: &mut Backend, name: &str, arguments: Json) -> Result<Response, Error> {
    let arguments = arguments.as_object().unwrap().clone();
    backend.script.request(Request::Subscribe { name: name.into(), arguments })
}

fn format_id(number: u8) -> Json {
    json!({"id": format!("00000000-0000-0000-0000-{number:012x}")})
}

#[test]
fn today_advances_at_the_devices_midnight_without_a_connection() {
    for source in [Source::DerivedFromList, Source::DerivedFromSet] {
        let mut backend = start_offline(source, "depot_jobs", json!({}));
        backend.script.subscribe("todays_jobs");
        backend.script.subscribe("overdue_jobs");
        [2, 3].into_iter().for_each(|number| backend.mutate("edit_job", number));
        backend.clear_history();
        backend.script.advance_time(59 * MINUTE);
        assert_eq!(backend.get_history("todays_jobs"), ["1 2*"], "{source:?}");
        backend.script.advance_time(2 * MINUTE);
        assert_eq!(backend.get_history("todays_jobs"), ["1 2*", "3* 4"], "{source:?}");
        assert_eq!(backend.get_history("overdue_jobs"), ["1", "1 2*", "1 2* 3*"], "{source:?}");
        assert!(!backend.script.get_result("todays_jobs").is_awaiting_confirmation);
        backend.restart_offline(&["todays_jobs"]);
        assert_eq!(backend.get_rows("todays_jobs"), "3* 4", "{source:?}");
    }
}

#[test]
fn today_follows_a_clock_that_jumps_while_the_device_sleeps() {
    let mut backend = start_offline(Source::List, "jobs_with_steps", json!({}));
    subscribe(&mut backend, "todays_jobs_with_steps", json!({"row_count": 5})).unwrap();
    for step_ms in [3_600_000, -3_600_000] {
        backend.script.now.unix_ms = backend.script.now.unix_ms.saturating_add_signed(step_ms);
        backend.script.advance_time(MINUTE / 4);
    }
    // Without ORDER BY, the rows have the order of the composed parent.
    assert_eq!(backend.get_history("todays_jobs_with_steps"), ["2 1", "4 3", "2 1"]);
}

#[test]
fn a_detail_of_a_composed_list_opens_offline_also_for_a_created_row() {
    let mut backend = start_offline(Source::List, "jobs_with_steps", json!({}));
    backend.mutate("create_job", 99);
    backend.mutate("add_task", 99);
    for (number, rows, step_count) in [(7, "7", 0), (99, "99*", 1)] {
        subscribe(&mut backend, "job_with_steps", format_id(number)).unwrap();
        let result = backend.script.get_result("job_with_steps");
        assert!(matches!(result.status, QueryStatus::Stale { .. }) && result.is_complete);
        assert_eq!(result.rows.iter().next().unwrap().get_values()[1], Value::Int(step_count));
        assert_eq!(backend.get_rows("job_with_steps"), rows);
    }
    backend.connect();
    (0..2).for_each(|_| backend.run_mutation(false));
    backend.send_checkpoint();
    let results =
        backend.script.get_changes("job_with_steps").into_iter().map(|change| &change.result);
    let mut created = results.filter(|result| result.arguments["id"] == format_id(99)["id"]);
    let result = created.next_back().unwrap();
    assert_eq!((&result.status, result.rows.len()), (&QueryStatus::Current, 0));
}

#[test]
fn a_derived_query_takes_its_limit_from_an_argument() {
    for source in [Source::DerivedFromList, Source::DerivedFromSet] {
        let mut backend = start_offline(source, "depot_jobs", json!({}));
        for (row_count, expected) in [
            (json!(2), (2, true)),
            (json!(0), (0, true)),
            (json!(41), (41, false)),
            (Json::Null, (41, false)),
        ] {
            subscribe(&mut backend, "first_depot_jobs", json!({"row_count": row_count})).unwrap();
            let result = backend.script.get_result("first_depot_jobs");
            assert_eq!((result.rows.len(), result.has_more_rows), expected, "{source:?}");
        }
        let error = subscribe(&mut backend, "first_depot_jobs", json!({"row_count": -1}));
        assert!(error.unwrap_err().to_string().contains("LIMIT must not be negative"));
    }
}

#[test]
fn a_longer_page_opens_offline_from_the_stored_part_of_a_shorter_one() {
    let mut backend = start_offline(Source::List, "job_pages", json!({"row_count": 2}));
    backend.mutate("edit_job", 3);
    for (row_count, rows) in [(3, "1 2 3*"), (5, "1 2 3* 4 5"), (1, "1")] {
        subscribe(&mut backend, "job_pages", json!({"row_count": row_count})).unwrap();
        assert_eq!(backend.get_rows("job_pages"), rows);
    }
    let Some(ClientMessage::Hello(hello)) = backend.script.reconnect().into_iter().next() else {
        panic!("the first message is no Hello")
    };
    assert_eq!(hello.subscriptions.len(), 1, "the three pages share one part");
    subscribe(&mut backend, "job_pages", json!({"row_count": 26})).unwrap();
    assert_eq!(backend.script.get_result("job_pages").status, QueryStatus::Loading);
}

#[test]
fn a_preload_and_a_subscription_end_separately() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    let (name, arguments) = ("stock".to_owned(), JsonObject::new());
    let end_preload = Request::EndPreload { name: name.clone(), arguments: arguments.clone() };
    assert!(matches!(script.request(end_preload.clone()), Err(Error::NotSubscribed(_))));
    script.request(Request::Preload { name, arguments }).unwrap();
    script.unsubscribe("stock");
    script.events.clear();
    let update = script.create_delta("stock", &[(1, 5)], &[(1, 6)]);
    script.receive_checkpoint(&[0], vec![update], &[]);
    assert!(script.get_changes("stock").is_empty());
    let has_ended = |script: &Script| {
        script.sent.iter().any(|item| matches!(item, ClientMessage::Unsubscribe(_)))
    };
    assert!(!has_ended(&script));
    script.request(end_preload).unwrap();
    assert!(has_ended(&script));
    script.subscribe("stock");
    assert_eq!(script.get_rows("stock"), [(1, 6)]);
}
