//! The triggers that record a moving key's changes and then refuse them, and the constraints that replace them.

use std::time::Duration;

use muster_plan::quote_literal;
use muster_postgres::Client;
use tokio_postgres::error::SqlState;

use super::Progress;
use crate::ServerError;
use crate::shards::layout::{KeyPath, Layout, Table};

const LOCK_RETRY_DELAY: Duration = Duration::from_millis(500);

/// It changes with whatever can change rows without the triggers: a truncation, a rewrite, a detached
/// partition, a new table or column, or a disabled trigger.
const SCHEMA_VERSION_SQL: &str = "
    SELECT concat((SELECT string_agg(concat_ws(' ', oid, relfilenode, relnatts, relispartition), ',' ORDER BY oid) FROM pg_class
                   WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace),
                  (SELECT string_agg(concat_ws(' ', oid, xmin, tgenabled), ',' ORDER BY oid) FROM pg_trigger WHERE tgname = $1))";

fn format_trigger_name(move_id: i64) -> String {
    format!("muster_move_{move_id:016x}")
}

fn format_constraint_name(key: &str) -> String {
    format!("muster_moved_key_{:016x}", xxhash_rust::xxh3::xxh3_64(key.as_bytes()))
}

/// Runs `sql` in one transaction. A wait for a table's lock blocks the table's other users, so each attempt is short.
async fn change_table(
    client: &Client,
    sql: &str,
    progress: Progress<'_>,
) -> Result<(), ServerError> {
    loop {
        match client.batch_execute(&format!("SET LOCAL lock_timeout = '200ms'; {sql}")).await {
            Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
                progress("waiting", "for a transaction that uses a table");
                tokio::time::sleep(LOCK_RETRY_DELAY).await;
            }
            result => return Ok(result?),
        }
    }
}

/// `muster.is_checking_trigger` knows the function's name. Its settings make the text of a key exact.
fn create_trigger_sql(layout: &Layout, table: &Table, move_id: i64, number: usize) -> String {
    let table_index = layout
        .iter_moved_tables()
        .position(|moved_table| moved_table.name == table.name)
        .unwrap_or(0);
    let is_parent =
        layout.tables.iter().any(|candidate| candidate.get_parent_name() == Some(&table.name));
    let body = format!(
        "BEGIN
            IF muster.check_move({move_id}, TG_OP <> 'INSERT' AND {}, TG_OP <> 'DELETE' AND {}, {}, TG_OP = 'UPDATE' AND {is_parent}) THEN
                INSERT INTO muster.moved_rows SELECT {move_id}, {table_index}, {} WHERE TG_OP <> 'INSERT'
                UNION SELECT {move_id}, {table_index}, {} WHERE TG_OP <> 'DELETE';
            END IF;
            RETURN NULL;
         END",
        layout.format_membership(table, "OLD"),
        layout.format_membership(table, "NEW"),
        table.is_shared,
        table.format_key_texts("OLD"),
        table.format_key_texts("NEW"),
    );
    let (function, trigger) =
        (format!("muster.record_move_{move_id:016x}_{number}"), format_trigger_name(move_id));
    format!(
        "CREATE OR REPLACE FUNCTION {function}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
         SET search_path FROM CURRENT SET row_security = off SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 1 AS {};
         CREATE OR REPLACE TRIGGER {trigger} AFTER INSERT OR UPDATE OR DELETE ON {name} FOR EACH ROW EXECUTE FUNCTION {function}();
         ALTER TABLE {} ENABLE ALWAYS TRIGGER {trigger}",
        quote_literal(&body),
        table.format_relation(),
        name = table.name,
    )
}

/// After it, every change of a row of the key is in `muster.moved_rows`. Parents come first, so that no row
/// gets the key while its children are written unrecorded.
pub(super) async fn create_triggers(
    client: &Client,
    layout: &Layout,
    move_id: i64,
    progress: Progress<'_>,
) -> Result<(), ServerError> {
    let sql = "SELECT FROM pg_trigger WHERE tgrelid = $1::text::regclass AND tgname = $2 AND tgenabled = 'A'";
    for (number, table) in layout.tables.iter().filter(|table| table.key_path.is_some()).enumerate()
    {
        if client.query_opt(sql, &[&table.name, &format_trigger_name(move_id)]).await?.is_none() {
            change_table(client, &create_trigger_sql(layout, table, move_id, number), progress)
                .await?;
        }
    }
    // A writer with an older snapshot now gets a serialization failure.
    let sql = format!("UPDATE muster.key_moves SET state = state WHERE id = {move_id}");
    change_table(client, &sql, progress).await
}

/// Each table has its own transaction, so none stays locked during the wait for another.
pub(super) async fn drop_triggers(
    client: &Client,
    move_id: i64,
    progress: Progress<'_>,
) -> Result<(), ServerError> {
    let sql = "SELECT format('DROP FUNCTION %s CASCADE', oid::regprocedure) FROM pg_proc
        WHERE pronamespace = 'muster'::regnamespace AND starts_with(proname, $1)";
    for row in client.query(sql, &[&format!("record_move_{move_id:016x}_")]).await? {
        change_table(client, row.get(0), progress).await?;
    }
    client.execute("DELETE FROM muster.moved_rows WHERE move_id = $1", &[&move_id]).await?;
    Ok(())
}

pub(super) async fn read_schema_version(
    client: &Client,
    move_id: i64,
) -> Result<String, ServerError> {
    Ok(client.query_one(SCHEMA_VERSION_SQL, &[&format_trigger_name(move_id)]).await?.get(0))
}

/// Keeps a writer that has missed the move from inserting rows of `key`. The other tables' foreign keys do that for them.
pub(super) async fn add_constraints(
    client: &Client,
    layout: &Layout,
    key: &str,
    progress: Progress<'_>,
) -> Result<(), ServerError> {
    let name = format_constraint_name(key);
    for table in layout.iter_moved_tables() {
        if let Some(KeyPath::Column(column)) = &table.key_path {
            let sql = format!(
                "ALTER TABLE {} DROP CONSTRAINT IF EXISTS {name}, ADD CONSTRAINT {name} CHECK ({column} <> {}) NOT VALID",
                table.name, layout.key_literal
            );
            change_table(client, &sql, progress).await?;
        }
    }
    Ok(())
}

pub(super) async fn drop_constraints(
    client: &Client,
    key: &str,
    progress: Progress<'_>,
) -> Result<(), ServerError> {
    let sql =
        "SELECT format('ALTER TABLE %s DROP CONSTRAINT IF EXISTS %I', conrelid::regclass, conname)
        FROM pg_constraint WHERE conname = $1 AND coninhcount = 0";
    for row in client.query(sql, &[&format_constraint_name(key)]).await? {
        change_table(client, row.get(0), progress).await?;
    }
    Ok(())
}
