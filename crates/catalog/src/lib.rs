//! Compiles an application's SQL to the plans of `muster-plan`, or refuses it with diagnostics.
//!
//! The stages are `source` (definitions and tokens), `syntax` (the allowlisted tree), `binder`
//! (names, types and collations), then `query`, `composition` or `mutation` (plans) with `access` (claims).
//! A query that they refuse goes to `reexecution`.

mod access;
mod annotations;
mod binder;
mod case_check;
mod catalog_source;
mod changed_calls;
mod check;
mod compile;
mod composition;
mod definition;
mod diagnostic;
mod explain;
mod expr_tree;
#[cfg(feature = "fixtures")]
pub mod fixtures;
mod generate;
mod guard_order;
mod migration_text;
mod mutation;
mod overloads;
mod predicate;
mod probes;
mod query;
mod reexecution;
mod reprinting;
mod role_access;
mod schema;
mod schema_loader;
mod source;
mod sql_names;
mod statement_text;
mod stored;
mod stored_inputs;
mod stored_source;
mod syntax;
mod table_check;
mod unmatched_values;

pub use access::{ACCESS_FILE, AccessDeclarations};
pub use annotations::format_identifier;
pub use catalog_source::{CatalogSource, QueryStatement};
pub use changed_calls::find_changed_call;
pub use check::{CheckError, check_application};
pub use compile::{Compilation, MUTATIONS_FILE, QUERIES_FILE, compile};
pub use diagnostic::{Diagnostic, Severity};
pub use explain::explain_catalog;
pub use generate::{Language, NameCollision, generate_code};
pub use guard_order::{order_guards, order_guards_without_repeated_calls};
pub use migration_text::remove_transaction_commands;
pub use mutation::list_shadowing_columns;
pub use overloads::{Overload, resolve_statement};
pub use predicate::{ExposedColumns, Predicate};
pub use reexecution::{Dependencies, ExecutableQuery, Renewal, renew_executable};
pub use reprinting::normalize_expression;
pub use role_access::find_role_problem;
pub use schema::*;
pub use schema_loader::{PRINT_SETTINGS_SQL, load_overloads, load_schema};
pub use source::{
    DefinitionSource, RewrittenSql, TokenError, rewrite_parameters, split_definitions,
};
pub use sql_names::{list_locked_names, list_qualifiers};
pub use statement_text::{
    StatementNames, create_forwarding_select, has_wildcard, list_statement_names,
};
pub use stored::{find_newly_refused_definitions, find_unsafe_definitions, require_guarded_rows};
pub use stored_inputs::is_tested_on_device;
pub use stored_source::recheck_access;
