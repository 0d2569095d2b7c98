//! Records the history with a logical slot that nothing reads until the run has ended, so a run
//! pays only for keeping its WAL. A copy of the slot on each standby survives a failover, and then
//! yields exactly the transactions that survived it.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use futures_util::TryStreamExt;
use muster_cluster::{DatabaseCluster, copy_directory};
use serde::Serialize;
use tokio_postgres::Client;

use super::pgoutput::Decoder;
use super::{Column, FORMAT_VERSION, Header, Table};
use crate::database::connect;
use crate::error::{CheckError, Result};

/// Names the slot and the publication.
pub const NAME: &str = "checker_history";
const RESTART_TIMEOUT: Duration = Duration::from_secs(300);

const TABLES_SQL: &str = "
    SELECT n.nspname::text, c.relname::text, c.relreplident = 'f',
           array_agg(a.attname::text ORDER BY a.attnum),
           array_agg(a.attnum = ANY (k.conkey) ORDER BY a.attnum),
           array_agg(a.attgenerated <> '' ORDER BY a.attnum),
           array_agg(a.attidentity <> '' OR coalesce(
               pg_get_expr(d.adbin, d.adrelid) ~* '[a-z_]\\(|^(current_|local)', false)
               ORDER BY a.attnum),
           array_agg(coalesce(pg_get_expr(d.adbin, d.adrelid)
               ~* '^(now\\(\\)|current_timestamp|current_date|localtimestamp)$', false)
               ORDER BY a.attnum)
    FROM pg_class AS c
    JOIN pg_namespace AS n ON n.oid = c.relnamespace
    JOIN pg_constraint AS k ON k.conrelid = c.oid AND k.contype = 'p'
    JOIN pg_attribute AS a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
    LEFT JOIN pg_attrdef AS d ON (d.adrelid, d.adnum) = (c.oid, a.attnum)
    WHERE c.relkind IN ('r', 'p') AND c.relpersistence = 'p' AND NOT c.relispartition
      AND n.nspname NOT IN ('pg_catalog', 'information_schema')
      AND (n.nspname <> 'muster' OR c.relname IN ('write_streams', 'rejections', 'shard_keys', 'shard_devices'))
    GROUP BY 1, 2, 3 ORDER BY 1, 2";

/// Begins the history. Call it after the catalog is deployed and before the first write.
pub async fn start_recording(database_url: &str) -> Result<()> {
    let client = connect(database_url, None).await?;
    let tables = load_tables(&client).await?;
    // With whole old rows, the replay can also run backwards.
    for (table, _) in tables.iter().filter(|(_, has_full_identity)| !has_full_identity) {
        let sql = format!("ALTER TABLE {} REPLICA IDENTITY FULL", table.format_name());
        client.batch_execute(&sql).await?;
    }
    let names = Vec::from_iter(tables.iter().map(|(table, _)| table.format_name())).join(", ");
    let sql =
        format!("CREATE PUBLICATION {NAME} FOR TABLE {names} WITH (publish_via_partition_root)");
    client.batch_execute(&sql).await?;
    client.execute("SELECT pg_create_logical_replication_slot($1, 'pgoutput')", &[&NAME]).await?;
    // Writes the slot's state to its file.
    Ok(client.batch_execute("CHECKPOINT").await?)
}

/// Makes the history survive a failover: copies the slot to each standby, and restarts the standbys
/// one at a time so that they load it. Call it after [`start_recording`]. It blocks.
pub fn copy_recording_to_standbys(cluster: &mut DatabaseCluster) -> Result<()> {
    let primary = cluster.wait_until_healthy(RESTART_TIMEOUT)?;
    let directory = cluster.get_directory().to_owned();
    let get_slot_path = |index| directory.join(format!("member{index}/pg_replslot/{NAME}"));
    for index in (0..cluster.get_member_count()).filter(|&index| index != primary) {
        copy_directory(&get_slot_path(primary), &get_slot_path(index))?;
        cluster.restart(index)?;
        cluster.wait_until_healthy(RESTART_TIMEOUT)?;
    }
    Ok(())
}

/// Writes every transaction since [`start_recording`] to `history_path`. Call it after the last
/// write; `database_url` must lead to the primary.
pub async fn save_history(database_url: &str, history_path: &Path) -> Result<()> {
    let client = connect(database_url, None).await?;
    let sql = "SELECT FROM pg_replication_slots WHERE slot_name = $1";
    if client.execute(sql, &[&NAME]).await? == 0 {
        return Err(CheckError::History(format!(
            "the primary has no slot {NAME}: the slot was not copied to this server, or the \
             server was rebuilt from another before its promotion"
        )));
    }
    let tables = load_tables(&client).await?.into_iter().map(|(table, _)| table).collect();
    let header = Header { format_version: FORMAT_VERSION, tables };
    let create_error = CheckError::for_file(history_path);
    let mut file = BufWriter::new(File::create(history_path).map_err(&create_error)?);
    write_line(&mut file, &header).map_err(&create_error)?;

    let sql = "SELECT data FROM pg_logical_slot_peek_binary_changes(
                   $1, NULL, NULL, 'proto_version', '1', 'publication_names', $1::name::text)";
    let mut messages = pin!(client.query_raw(sql, [NAME]).await?);
    let mut decoder = Decoder::new(&header.tables);
    while let Some(message) = messages.try_next().await? {
        if let Some(transaction) = decoder.decode_message(message.get(0))? {
            write_line(&mut file, &transaction).map_err(&create_error)?;
        }
    }
    file.flush().map_err(&create_error)
}

fn write_line(file: &mut impl Write, value: &impl Serialize) -> std::io::Result<()> {
    serde_json::to_writer(&mut *file, value)?;
    file.write_all(b"\n")
}

/// Returns each recorded table, and whether it has `REPLICA IDENTITY FULL`.
async fn load_tables(client: &Client) -> Result<Vec<(Table, bool)>> {
    let rows = client.query(TABLES_SQL, &[]).await?;
    let tables = rows.iter().map(|row| {
        let [keys, generated, computed, timed] =
            [4, 5, 6, 7].map(|index| row.get::<_, Vec<bool>>(index));
        let columns = row.get::<_, Vec<String>>(3).into_iter().enumerate().map(|(index, name)| {
            let (is_key, is_generated) = (keys[index], generated[index]);
            let (has_computed_default, has_time_default) = (computed[index], timed[index]);
            Column { name, is_key, is_generated, has_computed_default, has_time_default }
        });
        (Table { schema: row.get(0), name: row.get(1), columns: columns.collect() }, row.get(2))
    });
    Ok(tables.collect())
}
