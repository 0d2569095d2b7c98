//! A query keeps its rows while a new catalog changes its columns or its form.

use muster_plan::Catalog;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed};

use crate::backend::*;
use crate::script::*;

const FILTER: &str =
    "depot_id = :auth_depot_id AND technician_id = :auth_technician_id AND status <> 'closed'";
const JOB_COUNT: u8 = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Plain,
    LargeSet,
    Composed,
    /// With the name of the parent.
    Derived(&'static str),
}

/// Every version of `my_jobs` has the same jobs.
#[derive(Clone, Copy, Debug)]
struct Version {
    form: Form,
    /// `my_jobs` and the parents select `priority`, before `title`.
    has_priority: bool,
    has_set_parents: bool,
    /// The parents have a further condition, which every job meets.
    has_parent_filter: bool,
}

impl Version {
    fn new(form: Form, has_priority: bool) -> Self {
        Self { form, has_priority, has_set_parents: false, has_parent_filter: false }
    }

    fn compile_catalog(self) -> Catalog {
        let columns = if self.has_priority { "id, priority, title" } else { "id, title" };
        let query = match self.form {
            Form::Plain => format!("SELECT {columns} FROM jobs WHERE {FILTER}"),
            Form::LargeSet => format!("SELECT {columns}, 1 AS {SET_COLUMN} FROM jobs WHERE {FILTER}"),
            Form::Composed => format!(
                "-- keys: all\n-- inputs: jobs\nSELECT {columns}, (SELECT max(priority) FROM jobs WHERE depot_id = :auth_depot_id) AS highest
                 FROM jobs WHERE {FILTER}"
            ),
            Form::Derived(parent) => format!("SELECT {columns} FROM {parent} WHERE {FILTER}"),
        };
        let marker =
            if self.has_set_parents { format!(", 1 AS {SET_COLUMN}") } else { String::new() };
        let filter = if self.has_parent_filter { "AND priority > 0" } else { "" };
        let parents = ["depot_jobs", "other_jobs"].map(|name| {
            format!(
                "-- name: {name}\nSELECT {columns}, status, technician_id, depot_id{marker} FROM jobs
                 WHERE depot_id = :auth_depot_id {filter};\n"
            )
        });
        compile_catalog(Source::List, |_| {
            format!("{}-- name: my_jobs\n{query} ORDER BY id;", parents.concat())
        })
    }
}

fn start_backend(version: Version, queries: &[&str]) -> Backend {
    let mut backend = Backend::start(Source::List, JOB_COUNT, &[]);
    backend.install_catalog(version.compile_catalog(), queries);
    backend.connect();
    backend.send_checkpoint();
    backend.clear_history();
    backend
}

fn list_columns(result: &QueryResult) -> Vec<&str> {
    result.columns.iter().map(|(name, _)| &**name).collect()
}

#[derive(Clone, Debug)]
enum Step {
    /// As a bundled catalog, offline.
    Install(Version),
    /// Over the connection.
    Deploy(Version),
    Restart,
    Resubscribe,
    Write(u8),
    Decide {
        is_accepted: bool,
    },
    /// Confirms the queries whose bits are set.
    Confirm(u8),
}

fn generate_version() -> impl Strategy<Value = Version> {
    let forms = vec![
        Form::Plain,
        Form::LargeSet,
        Form::Composed,
        Form::Derived("depot_jobs"),
        Form::Derived("other_jobs"),
    ];
    (prop::sample::select(forms), any::<[bool; 3]>()).prop_map(
        |(form, [has_priority, has_set_parents, has_parent_filter])| Version {
            form,
            has_priority,
            has_set_parents,
            has_parent_filter,
        },
    )
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        generate_version().prop_map(Step::Install),
        generate_version().prop_map(Step::Deploy),
        Just(Step::Restart),
        Just(Step::Resubscribe),
        (1..=JOB_COUNT).prop_map(Step::Write),
        any::<bool>().prop_map(|is_accepted| Step::Decide { is_accepted }),
        (0..32u8).prop_map(Step::Confirm),
    ]
}

/// Edits the jobs with even numbers, and closes the others.
fn run_history(first: Version, is_parent_open: bool, steps: Vec<Step>) {
    let queries = if is_parent_open { &["depot_jobs", "my_jobs"][..] } else { &["my_jobs"] };
    let mut backend = start_backend(first, queries);
    // Each write, and whether the device has been told that it is rejected.
    let (mut writes, mut decided_count) = (Vec::<(u8, bool)>::new(), 0);
    let mut version = first;
    for step in steps.into_iter().chain([Step::Confirm(u8::MAX)]) {
        backend.clear_history();
        let earlier_writes = writes.clone();
        match step {
            Step::Install(next) => {
                version = next;
                backend.install_catalog(version.compile_catalog(), queries)
            }
            Step::Deploy(next) => {
                // The stored catalog is that of the last deployment, so the first one is sent unseen.
                if backend.script.config.catalog.take().is_some() {
                    backend.restart_offline(&[]);
                    backend.connect();
                    backend.send_catalog(version.compile_catalog());
                    backend.restart_offline(queries);
                }
                version = next;
                backend.connect();
                backend.send_catalog(version.compile_catalog());
            }
            Step::Restart => backend.restart_offline(queries),
            Step::Resubscribe => {
                backend.script.unsubscribe("my_jobs");
                backend.script.subscribe("my_jobs");
            }
            Step::Write(number) if writes.contains(&(number, false)) => {}
            Step::Write(number) => {
                backend.mutate(if number % 2 == 0 { "edit_job" } else { "close_job" }, number);
                writes.push((number, false));
            }
            Step::Decide { .. } if decided_count == writes.len() => {}
            Step::Decide { is_accepted } => {
                backend.connect();
                backend.run_mutation(is_accepted);
                backend.send_checkpoint();
                backend.script.advance_time(SECOND * 2);
                (writes[decided_count].1, decided_count) = (!is_accepted, decided_count + 1);
            }
            Step::Confirm(mask) => {
                backend.connect();
                let names = ["depot_jobs", "other_jobs", "my_jobs", "my_jobs#0", "my_jobs#1"];
                backend.send_partial_checkpoint(|name| {
                    mask >> names.iter().position(|candidate| *candidate == name).unwrap() & 1 == 1
                });
            }
        }
        let expect_jobs = |writes: &[(u8, bool)]| {
            let is_written = |number: &u8| writes.contains(&(*number, false));
            let open = (1..=JOB_COUNT).filter(|number| number % 2 == 0 || !is_written(number));
            Vec::from_iter(open.map(|number| {
                (i64::from(number), json!(if is_written(&number) { "edited" } else { "job" }))
            }))
        };
        let changes = backend.script.get_changes("my_jobs");
        for (index, ResultChange { result, .. }) in changes.iter().enumerate() {
            let read_job = |row: &std::sync::Arc<Row>| {
                let mut values = result.format_row(row);
                assert!(values.iter().all(|(name, value)| match name.as_str() {
                    "id" | "title" => value.is_string(),
                    _ => *value == 1,
                }));
                (read_number(row), values["title"].take())
            };
            let jobs = Vec::from_iter(result.rows.iter().map(read_job));
            let is_last = index + 1 == changes.len();
            assert!(
                jobs == expect_jobs(&writes) || !is_last && jobs == expect_jobs(&earlier_writes),
                "{step:?} gave {:?} with {jobs:?} after the writes {writes:?}",
                result.status
            );
            if result.status == QueryStatus::Current && is_last {
                let columns = version.compile_catalog().list_output_columns("my_jobs").unwrap();
                assert_eq!(*result.columns, columns);
            }
        }
    }
    assert_eq!(backend.script.get_result("my_jobs").status, QueryStatus::Current);
}

proptest! {
    #![proptest_config(Config {
        rng_seed: RngSeed::Fixed(24),
        failure_persistence: None,
        ..Config::default()
    })]

    #[test]
    fn every_result_has_the_confirmed_jobs_and_the_writes_while_the_catalog_changes(
        first in generate_version(),
        is_parent_open: bool,
        steps in prop::collection::vec(generate_step(), 1..14),
    ) {
        run_history(first, is_parent_open, steps);
    }
}

#[test]
fn a_change_of_columns_changes_every_row() {
    let mut backend = Backend::start(Source::List, 2, &["my_jobs"]);
    backend.upgrade_offline(
        |queries| queries.replace("status, due_at", "status, due_at AS deadline"),
        &["my_jobs"],
    );
    backend.connect();
    backend.send_checkpoint();
    let diff = backend.script.get_changes("my_jobs").last().unwrap().compute_diff();
    assert_eq!((diff.removed, diff.added), (vec![0, 1], vec![0, 1]));
}

#[test]
fn a_derived_query_shows_its_earlier_version_while_its_parent_lacks_a_column_of_its_new_filter() {
    let add_column = |queries: &str| {
        let queries =
            queries.replace("priority, depot_id FROM", "priority, depot_id, site_id FROM");
        queries.replace("status <> 'closed'", "site_id = 1")
    };
    for source in [Source::DerivedFromList, Source::DerivedFromSet] {
        // The count was never opened, but works offline as for any new argument.
        let mut backend = Backend::start(source, 2, &["my_jobs"]);
        backend.update_job(1, &[("site_id", muster_plan::Value::Int(1))]);
        backend.clear_history();
        backend.upgrade_offline(add_column, &["my_jobs", "my_job_count"]);
        backend.connect();
        backend.send_checkpoint();
        assert_eq!(backend.get_history("my_jobs"), ["1 2", "1"]);
        assert_eq!(backend.get_history("my_job_count"), ["2", "1"]);
    }
}

#[test]
fn a_query_that_leaves_the_catalog_keeps_its_rows() {
    for form in [Form::Plain, Form::Composed, Form::Derived("depot_jobs")] {
        let version = Version::new(form, false);
        let mut backend = start_backend(version, &["my_jobs"]);
        backend.script.config.catalog = None;
        backend.restart_offline(&[]);
        backend.connect();
        backend.send_catalog(version.compile_catalog());
        backend.script.subscribe("my_jobs");
        backend
            .send_catalog(compile_catalog(Source::List, |item| item.replace("my_jobs", "renamed")));
        let result = backend.script.get_result("my_jobs");
        assert!(matches!(result.status, QueryStatus::Error { .. }), "{form:?}");
        assert_eq!(backend.get_history("my_jobs"), ["1 2 3 4 5 6"], "{form:?}");
    }
}

#[test]
fn an_earlier_version_is_hidden_from_other_claims() {
    for form in [Form::Plain, Form::Composed, Form::Derived("other_jobs")] {
        let mut backend = start_backend(Version::new(form, false), &["my_jobs"]);
        let version = Version::new(Form::Derived("depot_jobs"), true);
        backend.install_catalog(version.compile_catalog(), &["my_jobs"]);
        for depot_id in [4, 3] {
            let token = create_token(json!({"technician_id": TECHNICIAN_ID, "depot_id": depot_id}));
            backend.script.request(Request::SetToken(token)).unwrap();
        }
        assert_eq!(backend.get_history("my_jobs"), ["1 2 3 4 5 6", "", "1 2 3 4 5 6"], "{form:?}");
    }
}

#[test]
fn a_new_parent_that_was_stored_earlier_brings_no_job_back() {
    let mut backend = start_backend(Version::new(Form::Plain, false), &["depot_jobs", "my_jobs"]);
    backend.script.unsubscribe("depot_jobs");
    backend.assign_job(1, OTHER_TECHNICIAN_ID);
    backend.send_checkpoint();
    let version = Version::new(Form::Derived("depot_jobs"), false);
    backend.install_catalog(version.compile_catalog(), &["my_jobs"]);
    assert_eq!(backend.get_rows("my_jobs"), "2 3 4 5 6");
}

#[test]
fn a_row_that_a_pending_write_keeps_stays_until_its_verdict_while_the_form_changes() {
    let forms = [Form::Plain, Form::LargeSet, Form::Composed, Form::Derived("depot_jobs")];
    for (first, next) in forms.into_iter().flat_map(|first| forms.map(|next| (first, next))) {
        let mut backend = start_backend(Version::new(first, false), &["my_jobs"]);
        backend.mutate("edit_job", 2);
        backend.assign_job(2, OTHER_TECHNICIAN_ID);
        backend.send_checkpoint();
        backend.script.advance_time(SECOND * 2);
        backend.install_catalog(Version::new(next, true).compile_catalog(), &["my_jobs"]);
        backend.connect();
        backend.send_checkpoint();
        backend.script.advance_time(SECOND * 2);
        backend.restart_offline(&["my_jobs"]);
        assert!(backend.get_rows("my_jobs").contains("2*"), "{first:?} to {next:?}");
        backend.connect();
        backend.run_mutation(false);
        backend.send_checkpoint();
        backend.script.advance_time(SECOND * 2);
        let history = backend.get_history("my_jobs");
        let expected = "1 2 3 4 5 6, 1 2 3 4 5 6, 1 3 4 5 6";
        assert_eq!(history.join(", ").replace('*', ""), expected, "{first:?} to {next:?}");
        assert_eq!(backend.script.get_result("my_jobs").status, QueryStatus::Current);
    }
}

#[test]
fn a_row_that_a_blocked_write_keeps_stays_while_the_form_changes() {
    let mut backend = start_backend(Version::new(Form::Plain, false), &["my_jobs"]);
    backend.mutate("edit_job", 2);
    backend.assign_job(2, OTHER_TECHNICIAN_ID);
    let version = Version::new(Form::Derived("depot_jobs"), false);
    backend.install_catalog(version.compile_catalog(), &["my_jobs"]);
    backend.connect();
    backend.send_checkpoint();
    backend.script.advance_time(SECOND * 2);
    assert_eq!(backend.get_rows("my_jobs"), "1 2* 3 4 5 6");
    block_first_write(&mut backend);
    assert_eq!(backend.get_rows("my_jobs"), "1 2* 3 4 5 6", "the written job has left");
}

#[test]
fn a_narrowed_filter_removes_only_the_rows_that_a_pending_write_makes_fail_it() {
    let compile_version = |select: &str, condition: &str| {
        compile_catalog(Source::List, |_| {
            format!(
                "-- name: depot_jobs\nSELECT id, title, status, technician_id, depot_id FROM jobs WHERE depot_id = :auth_depot_id;
                 \n-- name: my_jobs\nSELECT {select} WHERE depot_id = :auth_depot_id
                 AND technician_id = :auth_technician_id {condition} ORDER BY id;"
            )
        })
    };
    let selects = [
        "id, title, status FROM jobs",
        "id, title FROM jobs",
        &format!("id, title, 1 AS {SET_COLUMN} FROM jobs"),
        "id, title FROM depot_jobs",
    ];
    for (first, next) in selects.into_iter().flat_map(|first| selects.map(|next| (first, next))) {
        let mut backend = Backend::start(Source::List, JOB_COUNT, &[]);
        backend.install_catalog(compile_version(first, ""), &["my_jobs"]);
        backend.connect();
        backend.send_checkpoint();
        backend.mutate("edit_job", 2);
        backend.mutate("close_job", 5);
        backend.assign_job(2, OTHER_TECHNICIAN_ID);
        backend.install_catalog(compile_version(next, "AND status <> 'closed'"), &["my_jobs"]);
        backend.connect();
        backend.send_checkpoint();
        block_first_write(&mut backend);
        backend.script.advance_time(SECOND * 2);
        assert_eq!(backend.get_rows("my_jobs"), "1 2* 3 4 6", "{first} to {next}");
        backend.restart_offline(&["my_jobs"]);
        assert_eq!(backend.get_rows("my_jobs"), "1 2* 3 4 6", "{first} to {next}, restarted");
    }
}

#[test]
fn a_query_that_a_catalog_refuses_opens_with_its_stored_rows_and_follows_the_verdicts() {
    let forms = [Form::Plain, Form::LargeSet, Form::Composed, Form::Derived("depot_jobs")];
    for (form, name) in forms.into_iter().flat_map(|form| [(form, "my_jobs"), (form, "renamed")]) {
        let mut backend = start_backend(Version::new(form, false), &["my_jobs"]);
        backend.mutate("edit_job", 2);
        let catalog = compile_catalog(Source::List, |_| {
            format!(
                "-- name: {name}\nSELECT id, title FROM jobs WHERE {FILTER} AND priority > :priority ORDER BY id;"
            )
        });
        backend.install_catalog(catalog, &["my_jobs"]);
        let status = backend.script.get_result("my_jobs").status.clone();
        assert!(matches!(status, QueryStatus::Error { .. }), "{form:?} {name}: {status:?}");
        assert!(backend.get_rows("my_jobs").contains("2*"), "{form:?} {name}");
        backend.connect();
        backend.run_mutation(false);
        backend.send_checkpoint();
        backend.script.advance_time(SECOND * 2);
        assert_eq!(backend.get_rows("my_jobs"), "1 2 3 4 5 6", "{form:?} {name}");
    }
}

#[test]
fn every_form_inherits_the_row_of_a_blocked_write_and_no_ghost() {
    let forms = [
        Form::Plain,
        Form::LargeSet,
        Form::Composed,
        Form::Derived("depot_jobs"),
        Form::Derived("other_jobs"),
    ];
    let pairs = forms.into_iter().flat_map(|first| forms.map(|next| (first, next)));
    for ((first, next), variant) in pairs.flat_map(|pair| (0..4).map(move |index| (pair, index))) {
        let (has_set_parents, leaves_parent) = (variant & 1 == 1, variant & 2 == 2);
        let case = format!("{first:?} to {next:?}, variant {variant}");
        let mut backend =
            start_backend(Version { has_set_parents, ..Version::new(first, false) }, &["my_jobs"]);
        backend.mutate("edit_job", 2);
        backend.mutate("close_job", 5);
        for number in [2, 3] {
            backend.assign_job(number, OTHER_TECHNICIAN_ID);
            if leaves_parent {
                backend.update_job(number, &[("depot_id", muster_plan::Value::Int(4))]);
            }
        }
        let version = Version { has_set_parents, ..Version::new(next, true) };
        backend.install_catalog(version.compile_catalog(), &["my_jobs"]);
        backend.clear_history();
        backend.connect();
        backend.send_checkpoint();
        block_first_write(&mut backend);
        backend.script.advance_time(SECOND * 2);
        assert_eq!(backend.script.get_result("my_jobs").status, QueryStatus::Current, "{case}");
        backend.restart_offline(&["my_jobs"]);
        assert!(
            backend.get_rows("my_jobs").contains("2*"),
            "{case}: {:?}",
            backend.get_history("my_jobs")
        );
        backend.connect();
        backend.run_mutation(false);
        backend.send_checkpoint();
        backend.script.advance_time(SECOND * 2);
        let mut history =
            Vec::from_iter(backend.get_history("my_jobs").iter().map(|item| item.replace('*', "")));
        history.dedup();
        assert_eq!(history, ["1 2 3 4 6", "1 2 4 6", "1 4 6"], "{case}");
    }
}

/// Edits job 2, which is reassigned, and then changes `my_jobs` from `first_sql` to `next_sql`.
fn assert_rows_survive_update(first_sql: &str, next_sql: &str, expected_rows: &str) -> Backend {
    let compile_query = |sql: &str| {
        compile_catalog(Source::List, |item| {
            format!("{}-- name: my_jobs\n{sql};", item.replace("my_jobs", "renamed"))
        })
    };
    let mut backend = Backend::start(Source::List, JOB_COUNT, &[]);
    backend.install_catalog(compile_query(first_sql), &["my_jobs"]);
    backend.connect();
    backend.send_checkpoint();
    backend.mutate("edit_job", 2);
    backend.assign_job(2, OTHER_TECHNICIAN_ID);
    for (sql, message) in
        [(first_sql, "the control failed"), (next_sql, "the written job has left")]
    {
        backend.install_catalog(compile_query(sql), &["my_jobs"]);
        backend.connect();
        backend.send_checkpoint();
        backend.script.advance_time(SECOND * 2);
        assert_eq!(backend.get_rows("my_jobs").replace('*', ""), expected_rows, "{message}");
    }
    backend
}

#[test]
fn a_count_keeps_a_written_row_while_the_form_changes() {
    assert_rows_survive_update(
        &format!("-- keys: all\nSELECT count(*) AS job_count FROM jobs WHERE {FILTER}"),
        &format!("SELECT count(*) AS job_count FROM depot_jobs WHERE {FILTER}"),
        "6",
    );
}

#[test]
fn a_count_with_hashed_keys_keeps_a_written_row_while_the_form_changes() {
    let [hashed, derived] = ["jobs", "depot_jobs"]
        .map(|source| format!("SELECT count(*) AS job_count FROM {source} WHERE {FILTER}"));
    assert_rows_survive_update(&derived, &hashed, "6");
    assert_rows_survive_update(&hashed, &derived, "6");
    assert_rows_survive_update(&hashed, &format!("{hashed} AND priority < 9"), "6");
}

#[test]
fn a_blocked_write_holds_a_count_whose_form_changes_from_or_to_hashed_keys() {
    let [hashed, derived] = ["jobs", "depot_jobs"]
        .map(|source| format!("SELECT count(*) AS job_count FROM {source} WHERE {FILTER}"));
    for (first, next) in [(&derived, &hashed), (&hashed, &derived)] {
        for (condition, expected) in [("", "3"), (" AND priority = 2", "0")] {
            let mut backend = assert_rows_survive_update(first, &format!("{next}{condition}"), "6");
            backend.clear_history();
            for number in [3, 4] {
                block_first_write(&mut backend);
                backend.assign_job(number, OTHER_TECHNICIAN_ID);
                backend.send_checkpoint();
                backend.script.advance_time(SECOND * 2);
                let status = &backend.script.get_result("my_jobs").status;
                assert!(matches!(status, QueryStatus::Stale { .. }), "{next}{condition}");
                backend.restart_offline(&["my_jobs"]);
                backend.connect();
            }
            backend.run_mutation(false);
            backend.send_checkpoint();
            backend.script.advance_time(SECOND * 2);
            assert_eq!(backend.script.get_result("my_jobs").status, QueryStatus::Current);
            let history = backend.get_history("my_jobs");
            let mut history = Vec::from_iter(history.iter().map(|item| item.replace('*', "")));
            history.dedup();
            assert_eq!(history, ["6", expected], "{next}{condition}");
        }
    }
}

fn block_first_write(backend: &mut Backend) {
    let cursor = backend.script.get_cursor(0, 1);
    let wait = Wait { cursor, code: "42501".into(), reason: "denied".into() };
    backend.script.receive(ServerMessage::PushReply(PushReply::Waiting(wait)));
}

#[test]
fn a_full_list_keeps_a_written_row_while_it_becomes_composed() {
    let source = format!("FROM jobs WHERE {FILTER} ORDER BY id LIMIT 3");
    let highest = "(SELECT max(priority) FROM jobs WHERE depot_id = :auth_depot_id) AS highest";
    assert_rows_survive_update(
        &format!("SELECT id, title {source}"),
        &format!("-- keys: all\n-- inputs: jobs\nSELECT id, title, {highest} {source}"),
        "1 2 3",
    );
}

/// Installs `catalog` on a store that lacks the earlier definitions, as those of 5416902 do.
fn install_without_definitions(backend: &mut Backend, catalog: Catalog) {
    backend.script.close();
    let path = backend.script.config.store_path.with_file_name("store-confirmed");
    let sql = "DELETE FROM definitions; DELETE FROM shown_definitions";
    rusqlite::Connection::open(path).unwrap().execute_batch(sql).unwrap();
    backend.install_catalog(catalog, &["my_jobs"]);
}

#[test]
fn without_its_earlier_definition_a_derived_query_reads_only_a_parent_with_the_same_rows() {
    let version = Version::new(Form::Derived("depot_jobs"), false);
    for has_parent_filter in [false, true] {
        let mut backend = start_backend(version, &["my_jobs"]);
        let next = Version { has_priority: true, has_parent_filter, ..version };
        install_without_definitions(&mut backend, next.compile_catalog());
        let result = backend.script.get_result("my_jobs");
        assert_eq!(list_columns(result), ["id", "priority", "title"]);
        assert_eq!(result.status == QueryStatus::Loading, has_parent_filter);
        let priorities = Vec::from_iter(result.rows.iter().map(|row| row.get_values()[1].clone()));
        assert_eq!(
            priorities,
            vec![muster_plan::Value::Unknown; if has_parent_filter { 0 } else { 6 }]
        );
    }
}

#[test]
fn without_its_earlier_definition_a_composed_query_finds_its_reordered_parts() {
    let compile_counts = |statuses: [&str; 2]| {
        let counts = statuses.map(|status| {
            format!("(SELECT count(*) FROM jobs WHERE depot_id = :auth_depot_id AND status = '{status}') AS {status}")
        });
        compile_catalog(Source::List, |_| {
            format!("-- name: my_jobs\nSELECT {};", counts.join(", "))
        })
    };
    let mut backend = Backend::start(Source::List, JOB_COUNT, &[]);
    backend.install_catalog(compile_counts(["assigned", "unassigned"]), &["my_jobs"]);
    backend.connect();
    backend.send_checkpoint();
    install_without_definitions(&mut backend, compile_counts(["unassigned", "assigned"]));
    let result = backend.script.get_result("my_jobs");
    assert_eq!(
        Json::from(result.format_row(&result.rows[0])),
        json!({"unassigned": 1, "assigned": 6})
    );
}

#[test]
fn a_derived_query_reports_an_error_only_if_postgres_would() {
    let cases = [
        ("id FROM depot_jobs WHERE 1 / priority = 1 ORDER BY id", true, "0 1 3"),
        ("id FROM depot_jobs WHERE priority <> 0 AND 1 / priority = 1 ORDER BY id", false, "0 1 3"),
        ("id, 1 / priority AS share FROM depot_jobs ORDER BY id", true, "0 1 2 3"),
        ("id, 1 / priority AS share FROM depot_jobs ORDER BY id LIMIT 2", false, "0 1"),
        ("id FROM depot_jobs ORDER BY 1 / priority, id LIMIT 2", true, "0 1"),
        ("count(*) AS job_count FROM depot_jobs WHERE 1 / priority = 1", true, "3"),
    ];
    for source in [Source::DerivedFromList, Source::DerivedFromSet] {
        for (query, has_error, rows) in cases {
            let mut backend = Backend::start(source, 3, &[]);
            backend.upgrade_offline(
                |backend| format!("{backend}-- name: shares\nSELECT {query};"),
                &["shares"],
            );
            backend.connect();
            for priority in [0, 1] {
                backend.update_job(2, &[("priority", muster_plan::Value::Int(priority))]);
                backend.send_checkpoint();
                let expected = match has_error && priority == 0 {
                    true => QueryStatus::Error { message: "division by zero".into() },
                    false => QueryStatus::Current,
                };
                assert_eq!(
                    backend.script.get_result("shares").status,
                    expected,
                    "{source:?} {query}"
                );
                assert!(priority == 1 || backend.get_rows("shares") == rows, "{source:?} {query}");
            }
        }
    }
}
