//! The triggers that record a moving key's changes on its source, and then refuse them.

use muster_postgres::Client;

use super::Progress;
use super::triggers::{self, Trigger, change_table};
use crate::ServerError;
use crate::shards::layout::{KeyPath, Layout, Table};

/// It changes with whatever can change rows without the triggers named `$1`: a truncation, a rewrite, a detached
/// partition, a new table, column or generation expression, or a disabled trigger. The tables `$2` do not count.
const SCHEMA_VERSION_SQL: &str = "
    WITH tables AS (
        SELECT * FROM pg_class
        WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace
          AND coalesce(pg_partition_root(oid), oid) NOT IN (SELECT oid FROM pg_class, unnest($2::text[]) AS name WHERE oid = to_regclass(name)))
    SELECT md5(concat(
        ARRAY(SELECT (oid, relfilenode, relnatts, relispartition) FROM tables ORDER BY oid),
        ARRAY(SELECT d.oid FROM tables JOIN pg_attrdef AS d ON adrelid = tables.oid
              JOIN pg_attribute ON (attrelid, attnum, attgenerated) = (adrelid, adnum, 'v') ORDER BY 1),
        ARRAY(SELECT (oid, xmin, tgenabled) FROM pg_trigger WHERE starts_with(tgname, $1) ORDER BY oid)))";

pub(super) fn format_trigger_name(move_id: i64) -> String {
    format!("muster_move_{move_id:016x}")
}

/// `ownership.sql` knows the functions' names.
fn format_function_prefix(move_id: i64) -> String {
    format!("record_move_{move_id:016x}_")
}

fn format_statements(layout: &Layout, table: &Table, move_id: i64) -> String {
    let table_index = layout
        .iter_moved_tables()
        .position(|moved_table| moved_table.name == table.name)
        .unwrap_or(0);
    let is_parent = layout.is_parent(table);
    let [was_member, is_member] = layout.format_trigger_memberships(table);
    // The old parent is gone, so the row and its children may have had the key.
    let is_orphan_update = match &table.key_path {
        Some(KeyPath::Reference(reference)) if is_parent => format!(
            "TG_OP = 'UPDATE' AND TG_NARGS = 0 AND muster_was_member IS NULL AND muster_is_member IS FALSE AND {}",
            reference.format_presence("OLD")
        ),
        _ => "false".to_owned(),
    };
    // At the commit, a later statement can have deleted either parent.
    format!(
        "DECLARE
            muster_was_member boolean := {was_member};
            muster_is_member boolean := {is_member};
         BEGIN
            IF muster.check_move({move_id}, muster_was_member, muster_is_member, {},
                TG_OP = 'UPDATE' AND {is_parent} AND (TG_NARGS = 0 OR num_nulls(muster_was_member, muster_is_member) = 0),
                {is_orphan_update} OR {})
            THEN
                INSERT INTO muster.moved_rows SELECT {move_id}, {table_index}, {} WHERE TG_OP <> 'INSERT'
                UNION SELECT {move_id}, {table_index}, {} WHERE TG_OP <> 'DELETE';
            END IF;
         END;",
        table.is_shared,
        layout.format_replacement(table, "muster_was_member"),
        table.format_key_texts("OLD"),
        table.format_key_texts("NEW"),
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
    for table in layout.tables.iter().filter(|table| table.key_path.is_some()) {
        let trigger = Trigger {
            name: format_trigger_name(move_id),
            function_prefix: format_function_prefix(move_id),
            statements: format_statements(layout, table, move_id),
        };
        trigger.create(client, layout, table, progress).await?;
    }
    // A writer with an older snapshot now gets a serialization failure.
    let sql = format!("UPDATE muster.key_moves SET is_captured = true WHERE id = {move_id}");
    change_table(client, &sql, progress).await
}

pub(super) async fn drop_triggers(
    client: &Client,
    move_id: i64,
    progress: Progress<'_>,
) -> Result<(), ServerError> {
    triggers::drop_triggers(client, &format_function_prefix(move_id), &[], progress).await?;
    client.execute("DELETE FROM muster.moved_rows WHERE move_id = $1", &[&move_id]).await?;
    Ok(())
}

pub(super) async fn read_schema_version(
    client: &Client,
    layout: &Layout,
    trigger_name: &str,
) -> Result<String, ServerError> {
    Ok(client.query_one(SCHEMA_VERSION_SQL, &[&trigger_name, &layout.ignored_names]).await?.get(0))
}
