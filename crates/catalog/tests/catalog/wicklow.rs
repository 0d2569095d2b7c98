//! The example application.

use std::path::Path;

use muster_catalog::fixtures::*;
use muster_catalog::{check_application, load_schema};

use crate::support::create_database;

#[tokio::test]
async fn fixture_equals_the_schema_in_postgresql() {
    let client = create_database(WICKLOW_SCHEMA_SQL).await;
    let mut schema = load_schema(&client).await.unwrap();
    let kept_names = ["default", "C", "und-x-icu", "en-x-icu"];
    schema.collations.retain(|collation| kept_names.contains(&&*collation.name.name));
    if std::env::var_os("MUSTER_UPDATE_FIXTURES").is_some() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures/wicklow_schema.json");
        std::fs::write(path, serde_json::to_string(&schema).unwrap() + "\n").unwrap();
        return;
    }
    schema.access = muster_catalog::AccessDeclarations::allow_all();
    assert!(schema == get_wicklow_schema(), "run this test with MUSTER_UPDATE_FIXTURES=1");
}

#[tokio::test]
async fn wicklow_passes_the_check_without_warnings() {
    let client = create_database(WICKLOW_SCHEMA_SQL).await;
    let app_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/wicklow");
    let compilation = check_application(&client, &app_directory).await.unwrap();
    assert_eq!(compilation.diagnostics, []);
    let catalog = compilation.catalog.unwrap();
    assert_eq!((catalog.queries.len(), catalog.mutations.len()), (36, 12));
    assert!(catalog.to_json() == compile_wicklow().to_json());
}
