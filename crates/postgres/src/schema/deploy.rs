//! Storing a catalog and preparing the database for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use muster_plan::{Action, Catalog, QualifiedName};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Transaction};

use super::{PUBLICATION, begin_schema_change, migrate};
use crate::error::Error;
use crate::push::create_push_functions;

/// A waiting `ALTER TABLE` blocks the table's other users, so a deployment waits only briefly for
/// each lock and tries again.
const LOCK_TIMEOUT_SQL: &str = "SET LOCAL lock_timeout = '800ms'";
const ATTEMPT_COUNT_MAX: usize = 30;
const RETRY_DELAY: Duration = Duration::from_secs(1);

const EVENT_TRIGGER_SQL: &str = "
    CREATE EVENT TRIGGER muster_ddl ON ddl_command_end
    WHEN TAG IN ('CREATE TABLE', 'ALTER TABLE', 'DROP TABLE', 'ALTER TYPE', 'DROP TYPE',
                 'DROP DOMAIN', 'ALTER SCHEMA', 'DROP SCHEMA', 'ALTER PUBLICATION',
                 'DROP PUBLICATION', 'DROP OWNED')
    EXECUTE FUNCTION muster.handle_ddl();
    ALTER EVENT TRIGGER muster_ddl ENABLE ALWAYS";

/// Adds a table to `muster.tables`, and tells whether it has yet to be published.
const REGISTER_TABLE_SQL: &str = "
    WITH registration AS (
        INSERT INTO muster.tables (schema_name, table_name, previous_identity)
        SELECT $1, $2, (
            SELECT CASE relreplident WHEN 'f' THEN 'FULL' WHEN 'n' THEN 'NOTHING' ELSE coalesce(
                (SELECT 'USING INDEX ' || quote_ident(relname)
                 FROM pg_index JOIN pg_class AS i ON i.oid = indexrelid
                 WHERE indrelid = c.oid AND indisreplident), 'DEFAULT') END
            FROM pg_class AS c WHERE c.oid = to_regclass($3))
        ON CONFLICT DO NOTHING)
    SELECT r.oid IS NOT NULL AS is_published,
           c.relreplident = 'f' AND r.prqual IS NULL AND r.prattrs IS NULL AS is_complete
    FROM pg_class AS c
    LEFT JOIN pg_publication_rel AS r ON r.prrelid = c.oid
        AND r.prpubid = (SELECT oid FROM pg_publication WHERE pubname = 'muster')
    WHERE c.oid = to_regclass($3) AND c.relkind IN ('r', 'p') AND c.relpersistence = 'p'";

/// Migrates, stores `catalog` as the newest, publishes its tables and creates its push functions,
/// in one transaction. The definitions of earlier catalogs keep working.
pub async fn deploy_catalog(client: &mut Client, catalog: &Catalog) -> Result<(), Error> {
    migrate(client).await?;
    for _ in 1..ATTEMPT_COUNT_MAX {
        match try_deploy(client, catalog).await {
            Err(error) if error.get_code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
                tracing::warn!("the deployment is waiting for a transaction that uses its tables");
                tokio::time::sleep(RETRY_DELAY).await;
            }
            result => return result,
        }
    }
    try_deploy(client, catalog).await
}

async fn try_deploy(client: &mut Client, catalog: &Catalog) -> Result<(), Error> {
    let transaction = begin_schema_change(client).await?;
    transaction.batch_execute(LOCK_TIMEOUT_SQL).await?;
    check_generated_columns(&transaction, catalog).await?;
    publish_tables(&transaction, list_query_tables(catalog).map(|table| table.name.clone()))
        .await?;
    create_push_functions(&transaction, catalog).await?;
    let sql = "
        INSERT INTO muster.catalogs
        SELECT $1, coalesce(max(deployment), 0) + 1, now(), convert_from($2, 'UTF8')
        FROM muster.catalogs
        ON CONFLICT (id) DO UPDATE SET deployment = excluded.deployment, deployed_at = now()";
    transaction.execute(sql, &[&&catalog.id.0[..], &catalog.to_json()]).await?;
    Ok(transaction.commit().await?)
}

/// Every deployed catalog, oldest first.
pub async fn load_catalogs(client: &Client) -> Result<Vec<Arc<Catalog>>, Error> {
    let rows = client.query("SELECT content FROM muster.catalogs ORDER BY deployment", &[]).await?;
    (rows.iter())
        .map(|row| match Catalog::from_json(row.get::<_, &str>(0).as_bytes()) {
            Ok(catalog) => Ok(Arc::new(catalog)),
            Err(error) => Err(Error::InvalidCatalog(error.to_string())),
        })
        .collect()
}

/// The tables that nodes read. The source of a derived query is not a table.
fn list_query_tables(catalog: &Catalog) -> impl Iterator<Item = &muster_plan::Table> {
    (catalog.queries.iter())
        .filter(|plan| plan.parent.is_none())
        .flat_map(|plan| plan.sources.iter().map(|source| &source.table))
}

/// The privileges that the definitions of `catalogs` need on each table that their plans name.
pub(super) fn list_privileges(
    catalogs: &[Arc<Catalog>],
) -> BTreeMap<&QualifiedName, BTreeSet<&'static str>> {
    let mut privileges = BTreeMap::<_, BTreeSet<_>>::new();
    for catalog in catalogs {
        let statements = || catalog.mutations.iter().flat_map(|plan| &plan.statements);
        let lookups = statements().flat_map(|statement| &statement.rows);
        for table in list_query_tables(catalog).chain(lookups.map(|lookup| &lookup.table)) {
            privileges.entry(&table.name).or_default().insert("SELECT");
        }
        for statement in statements() {
            privileges.entry(&statement.rows[0].table.name).or_default().insert(
                match statement.action {
                    Action::Insert => "INSERT",
                    Action::Update => "UPDATE",
                    Action::Delete => "DELETE",
                },
            );
        }
    }
    privileges
}

/// Before PostgreSQL 18 the change stream omits generated columns.
async fn check_generated_columns(
    transaction: &Transaction<'_>,
    catalog: &Catalog,
) -> Result<(), Error> {
    let sql = "SELECT attname::text FROM pg_attribute
        WHERE attrelid = to_regclass($1) AND attname::text = ANY ($2) AND attgenerated <> ''
          AND current_setting('server_version_num')::integer < 180000 LIMIT 1";
    let statement = transaction.prepare(sql).await?;
    for table in list_query_tables(catalog) {
        let columns: Vec<&str> = table.columns.iter().map(|column| &*column.name).collect();
        let row = transaction.query_opt(&statement, &[&table.name.to_sql(), &columns]).await?;
        if let Some(row) = row {
            return Err(Error::UnsupportedTable {
                table: table.name.to_string(),
                problem: format!(
                    "a query reads its generated column {}, which needs PostgreSQL 18",
                    row.get::<_, &str>(0)
                ),
            });
        }
    }
    Ok(())
}

/// Makes the change stream cover `tables` and Muster's own, and fails if it cannot.
pub(super) async fn publish_tables(
    transaction: &Transaction<'_>,
    tables: impl IntoIterator<Item = QualifiedName>,
) -> Result<(), Error> {
    let own_tables =
        ["tables", "write_streams", "rejections"].map(|name| QualifiedName::new("muster", name));
    let tables: BTreeSet<_> = tables.into_iter().chain(own_tables).collect();
    create_publication(transaction).await?;
    create_event_trigger(transaction).await?;
    for table in &tables {
        let name = table.to_sql();
        let parameters: [&(dyn tokio_postgres::types::ToSql + Sync); 3] =
            [&&*table.schema, &&*table.name, &name];
        // Without a row, the table's state below says what is wrong with it.
        let Some(row) = transaction.query_opt(REGISTER_TABLE_SQL, &parameters).await? else {
            continue;
        };
        let is_published = row.get("is_published");
        if is_published && row.get("is_complete") {
            continue;
        }
        // The exclusive locks wait for every transaction that has written to the table.
        let mut sql = format!("LOCK {name}; ALTER TABLE {name} REPLICA IDENTITY FULL;");
        if is_published {
            sql += &format!("ALTER PUBLICATION {PUBLICATION} DROP TABLE ONLY {name};");
        }
        sql += &format!("ALTER PUBLICATION {PUBLICATION} ADD TABLE ONLY {name}");
        transaction.batch_execute(&sql).await?;
    }
    let sql = "SELECT muster.prepare_partitions(); SELECT muster.record_table_states()";
    transaction.batch_execute(sql).await?;
    let sql =
        "SELECT schema_name, table_name, problem FROM muster.tables WHERE problem IS NOT NULL";
    for row in transaction.query(sql, &[]).await? {
        let table = QualifiedName::new(row.get(0), row.get(1));
        if tables.contains(&table) {
            return Err(Error::UnsupportedTable { table: table.to_string(), problem: row.get(2) });
        }
    }
    Ok(())
}

async fn create_publication(transaction: &Transaction<'_>) -> Result<(), Error> {
    let sql = "SELECT EXISTS (SELECT FROM pg_publication WHERE pubname = $1),
                      current_setting('server_version_num')::integer >= 180000";
    let row = transaction.query_one(sql, &[&PUBLICATION]).await?;
    let mut options =
        "publish = 'insert, update, delete, truncate', publish_via_partition_root".to_owned();
    if row.get(1) {
        options += ", publish_generated_columns = stored";
    }
    let sql = match row.get(0) {
        true => format!("ALTER PUBLICATION {PUBLICATION} SET ({options})"),
        false => format!("CREATE PUBLICATION {PUBLICATION} WITH ({options})"),
    };
    Ok(transaction.batch_execute(&sql).await?)
}

async fn create_event_trigger(transaction: &Transaction<'_>) -> Result<(), Error> {
    let sql = "SELECT FROM pg_event_trigger WHERE evtname = 'muster_ddl'";
    if transaction.query_opt(sql, &[]).await?.is_some() {
        return Ok(());
    }
    match transaction.batch_execute(&format!("SAVEPOINT optional; {EVENT_TRIGGER_SQL}")).await {
        Err(error) if error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE) => {
            tracing::warn!(
                "this role cannot create an event trigger: nodes notice DDL up to a second late, \
                 and a new partition needs another deployment"
            );
            Ok(transaction.batch_execute("ROLLBACK TO optional").await?)
        }
        result => Ok(result?),
    }
}
