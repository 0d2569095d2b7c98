//! Runs the definitions of applications in the styles of Prisma, Supabase, Rails and Django against
//! PostgreSQL: with pending writes, rejections, other writers and restarts.
//!
//! `MUSTER_TEST_SEED` selects another history, and `MUSTER_STEP_COUNT` its length.

mod database;
mod history;

use self::database::Application;
use self::history::History;

const OWN_FILES: [&str; 2] = ["queries.sql", "mutations.sql"];

fn run_application(name: &str, files: [&str; 2], expected_refusals: &[&str]) {
    let read_setting =
        |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let mut application = Application::start(name, read_setting("MUSTER_TEST_SEED", 1));
    application.deploy(files, expected_refusals);
    let mut history = History::start(application);
    history.run_steps(read_setting("MUSTER_STEP_COUNT", 30) as usize);
    let queries = history.application.queries.iter().map(|query| &query.name);
    let others = Vec::from_iter(queries.filter(|&name| !history.predicting_queries.contains(name)));
    println!("no pending write has changed {others:?}");
    assert!(
        history.violations.is_empty(),
        "{}",
        Vec::from_iter(history.violations.into_values()).join("\n\n")
    );
    assert!(!history.predicting_queries.is_empty() && history.rejection_count > 0);
    history.application.cluster.run_command(&["verify"]);
}

#[test]
fn prisma_application_syncs() {
    run_application("prisma", OWN_FILES, &[]);
}

#[test]
fn supabase_application_syncs() {
    run_application("supabase", OWN_FILES, &[]);
}

#[test]
fn rails_application_syncs() {
    run_application("rails", OWN_FILES, &["create_order"]);
}

#[test]
fn django_application_syncs() {
    run_application("django", OWN_FILES, &["my_courses"]);
}

#[test]
fn helpdesk_application_syncs() {
    run_application(
        "helpdesk",
        OWN_FILES,
        &["tickets_after_cursor", "take_next_ticket", "watch_two"],
    );
}

#[test]
fn further_query_forms_sync() {
    run_application("rails", ["forms.sql", "mutations.sql"], &["create_order"]);
}

#[test]
fn further_mutation_forms_sync() {
    run_application("cards", OWN_FILES, &[]);
}

#[test]
fn subquery_forms_sync() {
    run_application("helpdesk", ["forms.sql", "mutations.sql"], &["take_next_ticket", "watch_two"]);
}
