//! The Wicklow application, compiled without a database.

use muster_plan::Catalog;

use crate::{AccessDeclarations, Schema, compile};

pub const WICKLOW_SCHEMA_SQL: &str = include_str!("../../../examples/wicklow/schema.sql");
pub const WICKLOW_QUERIES_SQL: &str = include_str!("../../../examples/wicklow/queries.sql");
pub const WICKLOW_MUTATIONS_SQL: &str = include_str!("../../../examples/wicklow/mutations.sql");
pub const WICKLOW_ACCESS: &str = include_str!("../../../examples/wicklow/access.conf");
/// The `access.conf` of a test that is not about access.
pub const PERMISSIVE_ACCESS: &str = "link: all\nspare rows: all\n";

/// The schema of `examples/wicklow`, in a database whose collation is `"C"`. Of the collations, it
/// has `"default"`, `"C"`, `"und-x-icu"` and `"en-x-icu"`. It allows all links and spare rows.
pub fn get_wicklow_schema() -> Schema {
    let schema = serde_json::from_str(include_str!("../fixtures/wicklow_schema.json"));
    Schema {
        access: AccessDeclarations::allow_all(),
        ..schema.expect("wicklow_schema.json is a valid Schema")
    }
}

pub fn compile_wicklow() -> Catalog {
    compile_with_wicklow_schema(WICKLOW_QUERIES_SQL, WICKLOW_MUTATIONS_SQL)
}

/// Compiles other definitions against the Wicklow schema. Panics with the diagnostics on a refusal.
pub fn compile_with_wicklow_schema(queries_sql: &str, mutations_sql: &str) -> Catalog {
    let compilation = compile(&get_wicklow_schema(), queries_sql, mutations_sql);
    let diagnostics: Vec<_> = compilation.diagnostics.iter().map(ToString::to_string).collect();
    compilation.catalog.unwrap_or_else(|| panic!("{}", diagnostics.join("\n")))
}
