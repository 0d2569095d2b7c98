//! One PostgreSQL server with a database per test, and shortcuts to the compiler.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use muster_catalog::{AccessDeclarations, Compilation, Schema, compile};
use muster_cluster::TestDatabase;
use muster_plan::Catalog;
use tokio_postgres::{Client, Config, NoTls};

static SERVER: LazyLock<TestDatabase> = LazyLock::new(TestDatabase::start);

/// Creates a database whose collation is `"C"`, and runs `schema_sql` in it.
pub async fn create_database(schema_sql: &str) -> Client {
    create_database_with_options("LOCALE 'C' ENCODING 'UTF8'", schema_sql).await
}

pub async fn create_database_with_options(options: &str, schema_sql: &str) -> Client {
    static DATABASE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let name = format!("catalog_{}", DATABASE_COUNT.fetch_add(1, Ordering::Relaxed));
    SERVER.run_sql(&format!("CREATE DATABASE {name} TEMPLATE template0 {options}"));
    let mut config: Config = SERVER.get_url().parse().unwrap();
    let (client, connection) = config.dbname(&name).connect(NoTls).await.unwrap();
    tokio::spawn(connection);
    client.batch_execute(schema_sql).await.unwrap();
    client
}

/// Returns `schema` with `text` as the application's `access.conf`.
#[track_caller]
pub fn declare_access(schema: &Schema, text: &str) -> Schema {
    let access =
        AccessDeclarations::parse(schema, text).unwrap_or_else(|errors| panic!("{}", errors[0]));
    Schema { access, ..schema.clone() }
}

/// Compiles one definition named `subject`, whose SQL starts at line 3.
pub fn compile_public(schema: &Schema, sql: &str) -> Compilation {
    compile_definition(schema, &format!("-- access: public\n{sql}"))
}

/// Compiles one definition named `subject`: a query if it contains no write.
pub fn compile_definition(schema: &Schema, sql: &str) -> Compilation {
    let file = format!("-- name: subject\n{sql}");
    match ["INSERT", "UPDATE", "DELETE"].iter().any(|keyword| sql.contains(keyword)) {
        true => compile(schema, "", &file),
        false => compile(schema, &file, ""),
    }
}

#[track_caller]
pub fn expect_catalog(compilation: Compilation, sql: &str) -> Catalog {
    let diagnostics = Vec::from_iter(compilation.diagnostics.iter().map(ToString::to_string));
    compilation.catalog.unwrap_or_else(|| panic!("{sql}\n{}", diagnostics.join("\n")))
}

/// Calls `compile` until PostgreSQL has answered all its questions, as `muster check` does. Only then can a query be re-executed.
pub async fn compile_with_answers(
    client: &Client,
    schema: &Schema,
    compile: impl Fn() -> Compilation,
) -> Compilation {
    loop {
        let compilation = compile();
        if !schema.probes.answer_questions(client).await.unwrap() {
            return compilation;
        }
    }
}

/// Why a node cannot maintain the only query of `compilation`, if that is re-executed.
pub fn find_reexecution_cause(compilation: &Compilation) -> Option<&str> {
    Some(&compilation.catalog.as_ref()?.queries.first()?.reexecution.as_ref()?.cause)
}
