//! Queries and mutations, compiled against the Wicklow schema.
#![no_main]

use std::sync::LazyLock;

use muster_catalog::{Schema, compile, fixtures};
use muster_plan::Catalog;

static SCHEMA: LazyLock<Schema> = LazyLock::new(fixtures::get_wicklow_schema);

fn check_catalog(catalog: &Catalog) {
    // Nodes and devices must be able to load whatever is deployed.
    assert_eq!(&Catalog::from_json(&catalog.to_json()).unwrap(), catalog);
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(sql) = str::from_utf8(input) else { return };
    for compilation in [compile(&SCHEMA, sql, ""), compile(&SCHEMA, "", sql)] {
        match compilation.catalog {
            Some(catalog) => check_catalog(&catalog),
            None => assert!(!compilation.diagnostics.is_empty()),
        }
    }
});
