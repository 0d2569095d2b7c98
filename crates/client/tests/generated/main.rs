//! The Rust output of `muster generate`, used as an application would.

#[rustfmt::skip]
mod notes;


use muster_catalog::{Language, fixtures, generate_code, split_definitions};
use muster_client::{Client, Options};

const QUERIES: [&str; 2] = ["my_recent_notes", "my_open_job_counts_by_status"];
const MUTATIONS: [&str; 3] = ["create_note", "complete_task", "close_job"];

fn select_definitions(sql: &str, names: &[&str]) -> String {
    let definitions =
        split_definitions(sql).into_iter().filter(|d| names.contains(&d.name.as_str()));
    definitions.map(|definition| definition.sql + "\n").collect()
}

#[test]
fn the_generated_file_is_up_to_date() {
    let catalog = fixtures::compile_with_wicklow_schema(
        &select_definitions(fixtures::WICKLOW_QUERIES_SQL, &QUERIES),
        &select_definitions(fixtures::WICKLOW_MUTATIONS_SQL, &MUTATIONS),
    );
    let code = generate_code(&catalog, Language::Rust).unwrap();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/generated/notes.rs");
    if std::env::var_os("MUSTER_UPDATE_FIXTURES").is_some() {
        std::fs::write(path, &code).unwrap();
    }
    assert!(
        std::fs::read_to_string(path).unwrap() == code,
        "run this test with MUSTER_UPDATE_FIXTURES=1"
    );
}

#[test]
fn names_that_would_collide_are_refused() {
    let query =
        |name| format!("-- name: {name}\nSELECT id FROM depots WHERE id = :auth_depot_id;\n");
    let catalog =
        fixtures::compile_with_wicklow_schema(&(query("my_depot") + &query("my__depot")), "");
    let error = generate_code(&catalog, Language::TypeScript).unwrap_err();
    assert!(error.to_string().contains("MyDepot"), "{error}");
}

#[test]
fn labels_that_differ_only_in_signs_or_case_get_distinct_names() {
    let mut catalog = fixtures::compile_wicklow();
    let name = catalog.queries[0].sources[0].table.name.clone();
    let labels = ["A+", "A-", "B+", "ab", "Ab"].map(Into::into).into();
    std::sync::Arc::make_mut(&mut catalog.queries[0]).fields[0].value_type =
        muster_plan::Type::Enum(muster_plan::EnumType { name, labels }.into());
    for (language, names) in [
        (Language::Rust, [" APlus,", " AMinus,", " B,", " AbX6162,", " AbX4162,"]),
        (Language::Kotlin, [" A_PLUS(", " A_MINUS(", " B(", " AB_X6162(", " AB_X4162("]),
    ] {
        let code = generate_code(&catalog, language).unwrap();
        names.into_iter().for_each(|name| assert!(code.contains(name), "{name}"));
    }
}

#[tokio::test]
async fn bundled_plans_allow_a_typed_write_before_the_first_connection() {
    // The device reads the claims without verifying them. The payload is
    // {"sub":"7","technician_id":7,"region_id":1}.
    let token = "e30.eyJzdWIiOiI3IiwidGVjaG5pY2lhbl9pZCI6NywicmVnaW9uX2lkIjoxfQ.e30";
    let directory = tempfile::tempdir().unwrap();
    let urls = vec!["ws://127.0.0.1:1".into()];
    let mut options = Options::new(directory.path().join("store"), urls, Some(token.into()));
    (options.catalog, options.is_online) = (Some(notes::load_catalog()), false);
    let client = Client::open(options).await.unwrap();
    let subscription = client.subscribe_to(&notes::queries::MyRecentNotes {}).await.unwrap();
    let mutation = notes::mutations::CloseJob {
        job_id: "00000000-0000-0000-0000-000000000001".into(),
        outcome: Some(notes::enums::JobOutcome::NoAccess),
        resolution: None,
        occurred_at: Some("2027-01-06T12:00:00Z".into()),
    };
    assert_eq!(client.run_mutation(&mutation).await.unwrap(), 1);
    assert_eq!(client.get_status().await.unwrap().pending_write_count, 1);
    assert!(subscription.get_rows().is_empty());
}
