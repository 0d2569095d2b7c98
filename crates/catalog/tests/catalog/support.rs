//! One PostgreSQL server for all tests, with a database per test.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use muster_cluster::TestDatabase;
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
