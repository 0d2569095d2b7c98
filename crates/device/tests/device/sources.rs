//! Lists, large sets and derived queries show pending writes by the same rules.

use muster_plan::Value;

use crate::backend::*;
use crate::script::*;

#[test]
fn a_limited_query_stays_full_after_more_completions_than_its_limit() {
    for_each_source(|source| {
        let mut backend = Backend::start(source, 120, &["my_first_jobs"]);
        for number in 1..=10 {
            backend.mutate("close_job", number);
            assert_eq!(backend.script.get_result("my_first_jobs").rows.len(), 5);
        }
        backend.restart_offline(&["my_first_jobs"]);
        assert_eq!(backend.get_rows("my_first_jobs"), "11 12 13 14 15");
        let result = backend.script.get_result("my_first_jobs");
        assert!(result.is_complete && result.has_more_rows);
    });
}

#[test]
fn a_limited_derived_query_is_refilled_from_its_parent_until_no_row_is_left() {
    for source in [Source::DerivedFromList, Source::DerivedFromSet] {
        let mut backend = Backend::start(source, 120, &["my_first_jobs"]);
        for number in 1..=120 {
            backend.mutate("close_job", number);
            let result = backend.script.get_result("my_first_jobs");
            let remaining_count = 120 - usize::from(number);
            assert_eq!(
                (result.rows.len(), result.has_more_rows, result.is_complete),
                (remaining_count.min(5), remaining_count > 5, true),
                "{source:?} after {number} completions"
            );
        }
    }
}

#[test]
fn a_value_that_the_device_cannot_compute_removes_no_row() {
    for mutation in ["postpone_job", "expedite_job"] {
        for_each_source(|source| {
            let mut backend = Backend::start(source, 1, &["due_jobs"]);
            backend.clear_history();
            // A prediction from this clock fails the comparison.
            backend.script.now.unix_ms *= 3;
            backend.mutate(mutation, 1);
            backend.restart_offline(&["due_jobs"]);
            assert_eq!(backend.get_history("due_jobs"), ["0 1", "0 1*"]);
        });
    }
}

#[test]
fn a_predicted_column_is_flagged_until_the_write_is_confirmed() {
    for_each_source(|source| {
        let list_predicted_columns = |backend: &Backend| {
            let result = backend.script.get_result("my_jobs");
            let columns = result.iter_predicted_columns(&result.rows[0]);
            Vec::from_iter(columns.map(ToString::to_string))
        };
        let mut backend = Backend::start(source, 1, &["my_jobs"]);
        backend.mutate("expedite_job", 1);
        assert_eq!(list_predicted_columns(&backend), ["due_at"]);
        backend.run_mutation(true);
        backend.send_checkpoint();
        assert_eq!(list_predicted_columns(&backend), [""; 0]);
    });
}

#[test]
fn an_edited_job_stays_while_other_reassigned_jobs_leave() {
    for_each_source(|source| {
        let queries = ["my_jobs", "my_job_count"];
        let mut backend = Backend::start(source, 3, &queries);
        backend.mutate("edit_job", 1);
        backend.clear_history();
        [1, 2].into_iter().for_each(|job| backend.assign_job(job, OTHER_TECHNICIAN_ID));
        backend.send_checkpoint();
        assert_eq!(backend.script.get_result("my_jobs").status, QueryStatus::Current);
        assert_eq!(backend.get_rows("my_job_count"), "2*");

        backend.restart_offline(&queries);
        backend.assign_job(1, TECHNICIAN_ID);
        backend.connect();
        backend.run_mutation(true);
        backend.send_checkpoint();
        assert_eq!(backend.get_history("my_jobs"), ["1* 2 3", "1* 3", "1 3"]);
    });
}

#[test]
fn an_edited_job_that_was_reassigned_leaves_with_the_verdict() {
    for is_accepted in [true, false] {
        for_each_source(|source| {
            let mut backend = Backend::start(source, 2, &["my_jobs"]);
            backend.mutate("edit_job", 1);
            backend.clear_history();
            backend.update_job(1, &[("depot_id", Value::Int(4))]);
            backend.send_checkpoint();
            backend.run_mutation(is_accepted);
            backend.send_checkpoint();
            assert_eq!(backend.get_history("my_jobs"), ["1* 2", "2"]);
        });
    }
}

#[test]
fn an_accepted_claim_admits_no_job_that_a_newer_query_shows_to_be_reassigned() {
    for_each_source(|source| {
        let mut backend =
            Backend::start(source, 1, &["my_jobs", "assigned_jobs", "unassigned_jobs"]);
        backend.script.unsubscribe("my_jobs");
        backend.mutate("claim_job", 0);
        backend.run_mutation(true);
        backend.send_checkpoint();
        backend.assign_job(0, OTHER_TECHNICIAN_ID);
        backend.send_checkpoint();

        backend.script.subscribe("my_jobs");
        backend.script.unsubscribe("assigned_jobs");
        backend.restart_offline(&["my_jobs"]);
        assert_eq!(backend.get_history("my_jobs"), ["", "1"]);
    });
}

#[test]
fn an_accepted_claim_admits_a_job_that_only_left_the_predicate_of_another_query() {
    for_each_source(|source| {
        let mut backend = Backend::start(source, 1, &["my_jobs", "urgent_jobs", "unassigned_jobs"]);
        backend.script.unsubscribe("my_jobs");
        backend.mutate("claim_job", 0);
        backend.run_mutation(true);
        backend.update_job(0, &[("priority", Value::Int(2))]);
        backend.send_checkpoint();
        backend.restart_offline(&["my_jobs"]);
        assert_eq!(backend.get_rows("my_jobs"), "0* 1");
    });
}

#[test]
fn an_edit_through_a_stale_query_returns_no_job_to_a_list_that_confirmed_its_reassignment() {
    for is_open in [true, false] {
        for_each_source(|source| {
            let mut backend = Backend::start(source, 2, &["my_jobs", "assigned_jobs"]);
            backend.script.unsubscribe("assigned_jobs");
            backend.assign_job(1, OTHER_TECHNICIAN_ID);
            backend.send_checkpoint();
            backend.clear_history();

            let queries =
                if is_open { &["assigned_jobs", "my_jobs"][..] } else { &["assigned_jobs"] };
            backend.restart_offline(queries);
            backend.mutate("edit_job", 1);
            backend.mutate("close_job", 1);
            backend.restart_offline(&["my_jobs"]);
            assert_eq!(backend.get_history("my_jobs"), ["2"]);
        });
    }
}

#[test]
fn a_created_job_stays_when_a_new_catalog_adds_a_subquery_and_its_push_is_delayed() {
    let add_subquery = |queries: &str| {
        let subquery = "EXISTS (SELECT 1 FROM jobs AS other WHERE other.site_id = jobs.site_id AND other.priority = 1)";
        queries.replace("FROM jobs WHERE", &format!("FROM jobs WHERE {subquery} AND"))
    };
    for_each_source(|source| {
        let mut backend = Backend::start(source, 1, &["my_jobs"]);
        backend.update_job(0, &[("site_id", Value::Int(1))]);
        backend.update_job(1, &[("site_id", Value::Int(2))]);
        backend.mutate("create_job", 2);
        backend.clear_history();
        backend.upgrade_offline(add_subquery, &["my_jobs"]);
        backend.connect();
        backend.send_checkpoint();
        backend.script.advance_time(SECOND * 2);
        backend.send_checkpoint();
        backend.restart_offline(&["my_jobs"]);
        backend.connect();
        backend.run_mutation(true);
        backend.send_checkpoint();
        assert_eq!(backend.get_history("my_jobs"), ["1 2*", "1 2"]);
    });
}

#[test]
fn a_set_that_is_confirmed_last_but_at_an_earlier_position_brings_no_job_back() {
    let mut backend = Backend::start(Source::DerivedFromSet, 2, &["depot_jobs", "assigned_jobs"]);
    backend.update_job(2, &[("priority", Value::Int(2))]);
    let set_messages = backend.confirm_lists(|_| true);
    backend.assign_job(1, OTHER_TECHNICIAN_ID);
    backend.send_partial_checkpoint(|name| name == "assigned_jobs");
    backend.send_set_messages(set_messages);
    backend.script.unsubscribe("assigned_jobs");
    backend.mutate("claim_job", 0);
    backend.mutate("edit_job", 1);
    backend.script.subscribe("assigned_jobs");
    assert_eq!(backend.get_rows("assigned_jobs"), "0* 2");
}

#[test]
fn pages_of_a_large_set_have_its_pending_writes_at_every_offset() {
    let mut backend = Backend::start(Source::Set, 120, &[]);
    backend.script.config.storage.result_row_count_max = 10;
    backend.restart_offline(&["my_jobs", "unassigned_jobs"]);
    backend.connect();
    backend.send_checkpoint();
    // The second page loses every row, and the last job is on no page.
    (17..=33).chain([1, 120]).for_each(|number| backend.mutate("close_job", number));
    [("claim_job", 0), ("edit_job", 48), ("create_job", 200)]
        .into_iter()
        .for_each(|(name, number)| backend.mutate(name, number));
    let expected = Vec::from_iter([0].into_iter().chain(2..17).chain(34..120).chain([200]));
    assert_eq!(backend.script.get_result("my_jobs").row_count, expected.len() as u64);
    for offset in 0..=expected.len() {
        let (name, arguments) = ("my_jobs".into(), JsonObject::new());
        let request = Request::GetPage { name, arguments, offset: offset as u64, limit: 20 };
        let Ok(Response::Rows(page)) = backend.script.request(request) else { panic!("no page") };
        let numbers = Vec::from_iter(page.rows.iter().map(|row| read_number(row)));
        assert_eq!(numbers, expected[offset..expected.len().min(offset + 20)]);
    }
}

#[test]
fn a_job_that_left_the_parent_stays_after_a_restart_while_its_edit_is_pending() {
    for_each_source(|source| {
        let mut backend = Backend::start(source, 2, &["my_jobs"]);
        backend.mutate("edit_job", 1);
        backend.clear_history();
        backend.update_job(1, &[("depot_id", Value::Int(4))]);
        backend.send_checkpoint();
        backend.restart_offline(&["my_jobs"]);
        assert_eq!(backend.get_history("my_jobs"), ["1* 2"]);
    });
}

/// A pending write has brought job 1 into `due_jobs`. The device cannot compute `postpone_job`.
fn start_with_admitted_job(source: Source) -> Backend {
    let mut backend = Backend::start(source, 1, &["due_jobs", "assigned_jobs"]);
    backend.update_job(1, &[("due_at", Value::Null)]);
    backend.send_checkpoint();
    backend.mutate("schedule_job", 1);
    backend.clear_history();
    backend
}

#[test]
fn an_admitted_row_stays_if_a_write_makes_it_undecided_while_its_query_is_closed() {
    for is_restarted in [false, true] {
        for_each_source(|source| {
            let mut backend = start_with_admitted_job(source);
            match is_restarted {
                true => backend.restart_offline(&["due_jobs", "assigned_jobs"]),
                false => backend.script.unsubscribe("due_jobs"),
            }
            backend.restart_offline(&["assigned_jobs"]);
            backend.mutate("postpone_job", 1);
            backend.mutate("edit_job", 1);
            backend.restart_offline(&["due_jobs"]);
            backend.restart_offline(&["due_jobs"]);
            assert_eq!(backend.get_history("due_jobs"), ["0 1*"]);
        });
    }
}

#[test]
fn an_undecided_row_stays_after_a_crash_between_its_write_and_the_retained_rows() {
    for_each_source(|source| {
        let mut backend = start_with_admitted_job(source);
        let files = ["store-confirmed", "store-confirmed-wal"].map(|name| {
            let path = backend.script.config.store_path.with_file_name(name);
            (std::fs::read(&path).unwrap(), path)
        });
        backend.mutate("postpone_job", 1);
        backend.script.close();
        files.iter().for_each(|(contents, path)| std::fs::write(path, contents).unwrap());
        backend.restart_offline(&["due_jobs"]);
        assert_eq!(backend.get_history("due_jobs"), ["0 1*"]);
    });
}

#[test]
fn a_query_is_hidden_while_an_unverified_token_lacks_its_claim() {
    for_each_source(|source| {
        let mut backend = Backend::start(source, 1, &["depot_jobs", "due_jobs"]);
        backend.script.set_online(false);
        for (claims, is_hidden) in [(json!({"depot_id": "none"}), true), (json!({}), false)] {
            backend.script.request(Request::SetToken(create_token(claims))).unwrap();
            backend.finish_background_work();
            for name in ["depot_jobs", "due_jobs"] {
                assert_eq!(
                    backend.script.get_result(name).status == QueryStatus::Hidden,
                    is_hidden
                );
                assert_eq!(backend.get_rows(name), if is_hidden { "" } else { "0 1" });
            }
        }
    });
}

#[test]
fn a_prediction_outlasts_a_restart_if_an_earlier_write_stored_its_plan_without_predictions() {
    let mut backend = Backend::start(Source::List, 2, &["my_jobs"]);
    for plan in &mut backend.script.config.catalog.as_mut().unwrap().mutations {
        let statements = &mut std::sync::Arc::make_mut(plan).statements;
        statements.iter_mut().for_each(|statement| statement.predictions.clear());
    }
    backend.restart_offline(&["my_jobs"]);
    backend.mutate("expedite_job", 1);
    backend.upgrade_offline(str::to_owned, &["my_jobs"]);
    backend.mutate("expedite_job", 2);
    backend.restart_offline(&["my_jobs"]);
    assert_eq!(backend.script.get_result("my_jobs").rows[1].get_predicted_columns().count(), 1);
}

#[test]
fn a_row_that_was_retained_under_other_claims_does_not_return() {
    for_each_source(|source| {
        let mut backend = Backend::start(source, 1, &["due_jobs"]);
        backend.mutate("edit_job", 1);
        backend.update_job(1, &[("due_at", Value::Null)]);
        backend.send_checkpoint();
        assert_eq!(backend.get_rows("due_jobs"), "0 1*");
        for depot_id in [4, 3] {
            let token = create_token(json!({"technician_id": TECHNICIAN_ID, "depot_id": depot_id}));
            backend.script.request(Request::SetToken(token)).unwrap();
            backend.connect();
        }
        backend.send_checkpoint();
        assert_eq!(backend.get_rows("due_jobs"), "0");
    });
}

#[test]
fn a_derived_query_shows_a_job_that_its_parent_admits_from_an_old_image() {
    for source in [Source::DerivedFromList, Source::DerivedFromSet] {
        let mut backend = Backend::start(source, 1, &[]);
        let remove_depot = |queries: &str| {
            queries.replace(
                "priority FROM jobs WHERE depot_id = :auth_depot_id\nAND",
                "priority FROM jobs WHERE",
            )
        };
        backend.upgrade_offline(remove_depot, &["my_jobs", "assigned_jobs"]);
        backend.update_job(1, &[("depot_id", Value::Int(4))]);
        backend.connect();
        backend.send_checkpoint();
        backend.send_partial_checkpoint(|name| name != "assigned_jobs");
        backend.mutate("transfer_job", 1);
        backend.clear_history();
        backend.restart_offline(&["my_jobs"]);
        assert_eq!(backend.get_history("my_jobs"), ["1*"], "{source:?}");
    }
}

/// Restricts the query `name` to the jobs that have a task.
fn require_task(queries: &str, name: &str) -> String {
    let (start, rest) = queries.split_once(&format!("-- name: {name}\n")).unwrap();
    let subquery = "WHERE EXISTS (SELECT 1 FROM job_tasks WHERE job_id = jobs.id) AND";
    format!("{start}-- name: {name}\n-- keys: all\n{}", rest.replacen("WHERE", subquery, 1))
}

#[test]
fn a_job_stays_when_a_new_catalog_adds_a_subquery_that_its_pending_task_satisfies() {
    for source in [Source::List, Source::Set] {
        let mut backend = Backend::start(source, 2, &["my_jobs"]);
        backend.mutate("add_task", 2);
        backend.clear_history();
        backend.upgrade_offline(|queries| require_task(queries, "my_jobs"), &["my_jobs"]);
        backend.connect();
        backend.send_checkpoint();
        backend.script.advance_time(SECOND);
        assert_eq!(backend.get_history("my_jobs"), ["1 2", "2*"], "{source:?}");
    }
}

#[test]
fn a_new_task_admits_no_job_that_a_newer_large_set_lacks() {
    let mut backend = Backend::start(Source::DerivedFromSet, 1, &[]);
    let names = ["urgent_jobs", "depot_jobs", "assigned_jobs"];
    backend.upgrade_offline(|queries| require_task(queries, "urgent_jobs"), &names);
    backend.connect();
    backend.send_checkpoint();
    backend.update_job(1, &[("depot_id", Value::Int(4))]);
    backend.send_partial_checkpoint(|name| name == "depot_jobs");
    [0, 1].into_iter().for_each(|number| backend.mutate("add_task", number));
    assert_eq!(backend.get_rows("urgent_jobs"), "0*");
}

#[test]
fn a_claim_admits_no_job_that_only_the_log_has_and_a_newer_large_set_lacks() {
    let add_query = |queries: &str| format!("{queries}{PEER_JOBS}");
    let mut backend = Backend::start(Source::DerivedFromSet, 1, &[]);
    backend.assign_job(1, OTHER_TECHNICIAN_ID);
    backend.upgrade_offline(add_query, &["peer_jobs", "depot_jobs", "unassigned_jobs"]);
    backend.connect();
    backend.send_checkpoint();
    backend.mutate("edit_job", 1);
    backend.run_mutation(true);
    backend.update_job(1, &[("depot_id", Value::Int(4))]);
    backend.send_partial_checkpoint(|name| name != "unassigned_jobs");
    backend.mutate("claim_job", 0);
    assert_eq!(backend.get_rows("peer_jobs"), "0*");
}

#[test]
fn a_created_job_that_a_newer_large_set_lacks_enters_no_query_that_is_behind() {
    let mut backend = Backend::start(Source::DerivedFromSet, 1, &["depot_jobs", "assigned_jobs"]);
    backend.script.unsubscribe("assigned_jobs");
    backend.mutate("create_job", 2);
    backend.run_mutation(true);
    backend.update_job(2, &[("depot_id", Value::Int(4))]);
    backend.send_checkpoint();
    backend.restart_offline(&["assigned_jobs"]);
    assert_eq!(backend.get_rows("assigned_jobs"), "1");
}

#[test]
fn a_derived_query_over_an_empty_set_has_a_result_once_the_set_is_no_longer_hidden() {
    let mut backend = Backend::start(Source::DerivedFromSet, 0, &["depot_jobs", "due_jobs"]);
    backend.update_job(0, &[("depot_id", Value::Int(4))]);
    backend.send_checkpoint();
    backend.script.set_online(false);
    for claims in [json!({"depot_id": 5}), json!({})] {
        backend.script.request(Request::SetToken(create_token(claims))).unwrap();
        backend.finish_background_work();
    }
    assert!(backend.script.get_result("due_jobs").is_complete);
}

#[test]
fn a_long_scan_is_loading_and_incomplete_and_ends_offline() {
    let mut backend = Backend::start(Source::DerivedFromSet, 2, &[]);
    backend.add_other_jobs(1500);
    backend.script.subscribe("depot_jobs");
    backend.send_checkpoint();
    // No index can exclude a page for this condition.
    let edit_queries =
        |sql: &str| sql.replace("AND due_at < ", "AND least(due_at, '2070-01-01T00:00:00Z') < ");
    backend.upgrade_offline(edit_queries, &["due_jobs"]);
    let first = &backend.script.get_changes("due_jobs")[0].result;
    assert_eq!((&first.status, first.is_complete), (&QueryStatus::Loading, false));
    backend.mutate("edit_job", 1);
    backend.finish_background_work();
    assert_eq!(backend.get_rows("due_jobs"), "0 1* 2");
}
