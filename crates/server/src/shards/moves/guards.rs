//! Refuses a key's rows on a shard that does not have the key: the target before the switch, the source after `purge`, a copy of
//! a shard, and one that is restored to a time before a move.

use std::time::Duration;

use muster_postgres::Client;

use super::triggers::{Trigger, change_table, drop_triggers};
use super::{Progress, SESSION_SQL};
use crate::ServerError;
use crate::shards::layout::{KeyPath, Layout, Table};

/// A restored database can have a prepared transaction that locks a table.
const GUARD_TIMEOUT: Duration = Duration::from_secs(20);

fn hash_key(key: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key.as_bytes())
}

fn format_constraint_name(key: &str) -> String {
    format!("muster_moved_key_{:016x}", hash_key(key))
}

pub(super) fn format_trigger_name(key: &str) -> String {
    format!("muster_guard_{:016x}", hash_key(key))
}

/// `ownership.sql` knows the functions' names.
fn format_function_prefix(key: &str) -> String {
    format!("guard_key_{:016x}_", hash_key(key))
}

/// The guard of a purged key outlives the names and types in its text. Once one is gone, it must not fail the writes of other keys.
const RENAME_HANDLER: &str = "EXCEPTION WHEN undefined_column OR undefined_table OR invalid_schema_name OR undefined_function OR undefined_object OR data_exception THEN RETURN NULL;";

/// `handler` is the exception clause of the test of a row's key, and can be empty.
async fn create_triggers(
    client: &Client,
    layout: &Layout,
    (key, handler): (&str, &str),
    is_guarded: impl Fn(&Table) -> bool,
    progress: Progress<'_>,
) -> Result<(), ServerError> {
    for table in layout.tables.iter().filter(|table| table.key_path.is_some() && is_guarded(table))
    {
        let [was_member, is_member] = layout.format_trigger_memberships(table);
        let condition = match table.is_shared {
            true => format!(
                "TG_OP = 'UPDATE' AND ({was_member} IS TRUE) <> ({is_member} IS TRUE) OR {}",
                layout.format_replacement(table, &was_member)
            ),
            false => format!("{was_member} OR {is_member}"),
        };
        let literal = &layout.key_literal;
        let statements = format!(
            "IF muster.is_moving_key({literal}) THEN RETURN NULL; END IF;
             BEGIN IF {condition} THEN PERFORM muster.require_key({literal}); END IF; {handler} END;"
        );
        let (name, function_prefix) = (format_trigger_name(key), format_function_prefix(key));
        Trigger { name, function_prefix, statements }
            .create(client, layout, table, progress)
            .await?;
    }
    Ok(())
}

/// After it, only the move changes the target's rows of `key`, until the target lists the key.
pub(super) async fn guard_copy(
    client: &Client,
    layout: &Layout,
    key: &str,
    progress: Progress<'_>,
) -> Result<(), ServerError> {
    let is_guarded = |table: &Table| table.is_moved() || layout.is_parent(table);
    create_triggers(client, layout, (key, ""), is_guarded, progress).await?;
    drop_constraints(client, key, progress).await
}

/// Keeps a writer that has missed the move from inserting rows of `key`. A foreign key does that for a table whose
/// parent's rows are deleted.
pub(super) async fn guard_purged_key(
    client: &Client,
    layout: &Layout,
    key: &str,
    progress: Progress<'_>,
) -> Result<(), ServerError> {
    let name = format_constraint_name(key);
    for table in layout.iter_moved_tables() {
        if let Some(KeyPath::Column(column)) = &table.key_path {
            let sql = format!(
                "ALTER TABLE {} DROP CONSTRAINT IF EXISTS {name}, ADD CONSTRAINT {name} CHECK ({column} <> {}) {} NOT VALID",
                table.name,
                layout.key_literal,
                if table.is_partitioned { "" } else { "NO INHERIT" }
            );
            change_table(client, &sql, progress).await?;
        }
    }
    let is_guarded = |table: &Table| {
        table.is_moved() && layout.find_parent(table).is_some_and(|parent| parent.is_shared)
    };
    create_triggers(client, layout, (key, RENAME_HANDLER), is_guarded, progress).await?;
    let kept_tables = Vec::from_iter(layout.tables.iter().filter(|table| is_guarded(table)));
    drop_triggers(client, &format_function_prefix(key), &kept_tables, progress).await
}

/// Makes the tables refuse the rows of `muster.list_refused_keys`, if there is such a key, or if one may follow because `is_restored`.
/// A deployment drops the triggers once there is none. It changes the session's settings, and only warns of a failure.
pub(crate) async fn guard_outdated_keys(client: &Client, is_restored: bool) {
    let result =
        tokio::time::timeout(GUARD_TIMEOUT, create_outdated_key_triggers(client, is_restored))
            .await;
    if let Err(error) = result.unwrap_or(Err(ServerError::DatabaseTimeout(GUARD_TIMEOUT))) {
        tracing::warn!(%error, "cannot create the triggers that refuse SQL writes of another shard's keys");
    }
}

async fn create_outdated_key_triggers(
    client: &Client,
    is_restored: bool,
) -> Result<(), ServerError> {
    let sql = "SELECT content FROM muster.shard_layouts WHERE EXISTS (TABLE muster.outdated_keys) OR $1 AND EXISTS (TABLE muster.shard_keys)";
    let Some(row) = client.query_opt(sql, &[&is_restored]).await? else { return Ok(()) };
    client.batch_execute(SESSION_SQL).await?;
    let mut layout = Layout::load(client, row.get(0), "", false).await?;
    for table in Vec::from_iter(layout.iter_moved_tables().cloned()) {
        layout.key_literal = format!("ANY (muster_keys::{}[])", layout.get_key_type(&table)?);
        // What fails here, such as a policy, would fail every write in a trigger.
        let sql = format!(
            "SELECT {} FROM {} AS own LIMIT 0",
            layout.format_shard_key(&table, "own"),
            table.format_relation()
        );
        client.batch_execute(&sql).await?;
        let [was_member, is_member] = layout.format_trigger_memberships(&table);
        let statements = format!(
            "DECLARE muster_keys text[]; muster_attempt integer := 0;
             BEGIN LOOP
                muster_keys := muster.list_refused_keys(TG_OP = 'DELETE');
                EXIT WHEN muster_keys = '{{}}';
                BEGIN EXIT WHEN ({was_member} OR {is_member}) IS NOT TRUE; {RENAME_HANDLER} END;
                muster_attempt := muster_attempt + 1;
                PERFORM muster.wait_for_key_check(muster_keys, muster_attempt);
             END LOOP; END;"
        );
        let (name, function_prefix) =
            ("muster_guard_outdated".to_owned(), format!("guard_key_{:016x}_", 0));
        Trigger { name, function_prefix, statements }
            .create(client, &layout, &table, &|_, _| {})
            .await?;
    }
    Ok(())
}

pub(super) async fn has_guards(client: &Client, key: &str) -> Result<bool, ServerError> {
    let sql = "SELECT EXISTS (SELECT FROM pg_constraint WHERE conname = $1) OR EXISTS (SELECT FROM pg_trigger WHERE tgname = $2)";
    let names = [format_constraint_name(key), format_trigger_name(key)];
    Ok(client.query_one(sql, &[&names[0], &names[1]]).await?.get(0))
}

pub(super) async fn drop_guards(
    client: &Client,
    key: &str,
    progress: Progress<'_>,
) -> Result<(), ServerError> {
    drop_constraints(client, key, progress).await?;
    drop_triggers(client, &format_function_prefix(key), &[], progress).await
}

async fn drop_constraints(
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
