//! The file that holds the confirmed memberships. All of it can be downloaded again.

use std::cell::Cell;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use muster_overlay::Progress;
use muster_plan::{DefinitionId, QueryPlan, decode_row, encode_row};
use muster_protocol::{DeviceId, Digest, Position, SeenCommits, get_short_hash};
use rusqlite::{Connection, OptionalExtension, params};

use super::definitions::retire_query;
use super::entries::{delete_entries, merge_log, save_changes, scan_entries, write_entries};
use super::parity::ParityCursor;
use super::{
    Format, decode_json, encode_json, has_checksum, hash_values, open_connection, prepare_file,
    reset_file,
};
use crate::binding::Binding;
use crate::staged_change::StagedChange;
use crate::{Error, MutationId};

const FORMAT: Format = Format {
    application_id: i32::from_be_bytes(*b"MstC"),
    migrations: &[
        "
        CREATE TABLE owner (device_id BLOB NOT NULL);
        CREATE TABLE plans (id BLOB PRIMARY KEY, json TEXT NOT NULL);
        CREATE TABLE checkpoints (
            id INTEGER PRIMARY KEY, ordinal INTEGER NOT NULL, epoch INTEGER NOT NULL,
            lsn INTEGER NOT NULL, watermark INTEGER NOT NULL, confirmed_at_ms INTEGER NOT NULL);
        CREATE TABLE queries (
            id INTEGER PRIMARY KEY, key TEXT NOT NULL UNIQUE, plan_id BLOB NOT NULL,
            parameters BLOB NOT NULL, digest BLOB NOT NULL, is_exhaustive INTEGER NOT NULL,
            checkpoint_id INTEGER NOT NULL, rolled_back_id INTEGER NOT NULL DEFAULT 0,
            unsubscribed_at_ms INTEGER);
        CREATE TABLE entries (
            query_id INTEGER NOT NULL, key BLOB NOT NULL, entry BLOB NOT NULL,
            PRIMARY KEY (query_id, key)) WITHOUT ROWID;
    ",
        super::sets::MIGRATION,
        super::segments::MIGRATION,
        "CREATE TABLE nodes (
            id INTEGER PRIMARY KEY CHECK (id = 1), configured_urls TEXT NOT NULL, urls TEXT NOT NULL)",
        super::retained::MIGRATION,
        super::manifests::MIGRATION,
        super::definitions::MIGRATION,
        super::sets::CHECKSUM_MIGRATION,
        super::clock::MIGRATION,
        "ALTER TABLE owner ADD has_fragments INTEGER NOT NULL DEFAULT 0",
        super::parity::MIGRATION,
        super::commits::MIGRATION,
        super::entries::MIGRATION,
        super::retained::CHECKSUM_MIGRATION,
        "ALTER TABLE checkpoints ADD complete_lsn INTEGER",
    ],
};

/// The most unsubscribed queries that stay in the file. A change of the open queries scans them.
const RETAINED_QUERY_COUNT_MAX: u64 = 10_000;

/// A row of the `queries` table.
pub(crate) type RecordId = i64;

/// Invariant: each query's entries have its digest, and are its membership at its checkpoint.
pub(crate) struct ConfirmedStore {
    pub(super) connection: Connection,
    device_id: DeviceId,
    /// The last row written to `checkpoints`, and exactly the queries that refer to it. While they
    /// advance together, a checkpoint updates that row and not one row per query.
    pub(super) last_group: Option<(i64, Vec<RecordId>)>,
    /// Whether `reclaim_space` may find anything.
    pub(super) has_unused_space: bool,
    /// Whether an index segment may have lost its last page.
    pub(super) has_unused_segments: bool,
    /// Whether the file may still have bytes of rows to which the device has lost access.
    pub(super) is_scrubbing: bool,
    /// `None` while no parity is computed, for lack of space.
    pub(super) parity_cursor: Option<ParityCursor>,
    pub(super) seen_commits: SeenCommits,
    /// A batch has turned off the fsync of commits.
    pub(super) is_fsync_off: Cell<bool>,
}

/// Where a membership stands.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CheckpointRecord {
    pub ordinal: u64,
    pub position: Position,
    pub watermark: MutationId,
    pub confirmed_at_ms: u64,
    /// The membership lacks no commit up to this LSN of the position's epoch. It exceeds the position's if the
    /// membership has stayed the same, and is lower if a re-executed result lags. An earlier release has none.
    pub complete_lsn: Option<u64>,
}

pub(crate) struct QueryRecord {
    pub id: RecordId,
    pub binding: Binding,
    pub digest: Digest,
    pub is_exhaustive: bool,
    pub is_set: bool,
    pub checkpoint: CheckpointRecord,
    /// Its retention period has started.
    is_unsubscribed: bool,
}

/// One query that a checkpoint advances.
pub(crate) enum QueryWrite<'a> {
    Unchanged(RecordId),
    Delta(RecordId, &'a StagedChange),
    Replace { key: &'a str, binding: &'a Binding, change: &'a StagedChange },
}

impl CheckpointRecord {
    pub fn get_progress(&self) -> Progress {
        let Self { watermark, ordinal, .. } = *self;
        Progress { watermark, ordinal }
    }

    fn compute_checksum(&self) -> i64 {
        let Self { ordinal, position, watermark, confirmed_at_ms, complete_lsn } = *self;
        let checksum =
            hash_values(&(ordinal, position.epoch, position.lsn, watermark, confirmed_at_ms));
        complete_lsn.map_or(checksum, |lsn| hash_values(&(checksum, lsn)))
    }

    /// Reads the columns `ordinal, epoch, lsn, watermark, confirmed_at_ms, complete_lsn` from the start of `row`.
    fn from_row(row: &rusqlite::Row) -> rusqlite::Result<Self> {
        let read_bits = |index| row.get(index).map(i64::cast_unsigned);
        Ok(Self {
            ordinal: row.get(0)?,
            position: Position { epoch: read_bits(1)?, lsn: read_bits(2)? },
            watermark: row.get(3)?,
            confirmed_at_ms: row.get(4)?,
            complete_lsn: row.get::<_, Option<i64>>(5)?.map(i64::cast_unsigned),
        })
    }
}

impl ConfirmedStore {
    /// Empties a file that is damaged, has an unknown format or does not match the write queue.
    /// Also returns the highest checkpoint ordinal.
    pub fn open(
        path: &Path,
        device_id: DeviceId,
        decided_id: MutationId,
    ) -> Result<(Self, u64), Error> {
        let mut store = Self {
            connection: open_connection(path)?,
            device_id,
            last_group: None,
            has_unused_space: false,
            has_unused_segments: false,
            is_scrubbing: false,
            parity_cursor: Some(ParityCursor::default()),
            seen_commits: SeenCommits::default(),
            is_fsync_off: Cell::new(false),
        };
        match store.prepare(decided_id).and_then(|ordinal| Ok((ordinal, store.load_commits()?))) {
            Ok((ordinal, seen_commits)) => Ok((Self { seen_commits, ..store }, ordinal)),
            Err(Error::StoreCorrupt(_) | Error::StoreVersion { .. }) => {
                store.reset().map(|()| (store, 0))
            }
            // A damaged header can do this. If the permissions do, the reset fails too.
            Err(_) if store.connection.is_readonly(rusqlite::MAIN_DB)? => {
                store.reset().map(|()| (store, 0))
            }
            Err(error) => Err(error),
        }
    }

    fn prepare(&mut self, decided_id: MutationId) -> Result<u64, Error> {
        // Setting `auto_vacuum` again would write and flush at every opening.
        if !self.connection.pragma_query_value(None, "auto_vacuum", |row| row.get::<_, bool>(0))? {
            self.connection.pragma_update(None, "auto_vacuum", "INCREMENTAL")?;
        }
        prepare_file(&mut self.connection, &FORMAT)?;
        let sql = "INSERT INTO owner (device_id) SELECT ? WHERE NOT EXISTS (SELECT 1 FROM owner)";
        self.connection.execute(sql, [self.device_id.0])?;
        let (owner, watermark, ordinal): (_, MutationId, _) = self.connection.query_row(
            "SELECT (SELECT device_id FROM owner), coalesce(max(watermark), 0), coalesce(max(ordinal), 0)
             FROM checkpoints",
            [],
            |row| row.try_into(),
        )?;
        if DeviceId(owner) != self.device_id || watermark > decided_id {
            return Err(Error::from_corruption(
                "the confirmed data belongs to another write queue",
            ));
        }
        Ok(ordinal)
    }

    /// Fails if no checkpoint is stored.
    pub fn load_newest_checkpoint(&self) -> Result<CheckpointRecord, Error> {
        let sql = "SELECT ordinal, epoch, lsn, watermark, confirmed_at_ms, complete_lsn
                   FROM checkpoints ORDER BY ordinal DESC LIMIT 1";
        Ok(self.connection.prepare_cached(sql)?.query_row([], CheckpointRecord::from_row)?)
    }

    /// Fails if no checkpoint is stored.
    pub fn load_last_epoch(&self) -> Result<u64, Error> {
        Ok(self.load_newest_checkpoint()?.position.epoch)
    }

    /// The key, the definition and the ordinal of each query whose ordinal is at least `ordinal`.
    pub fn list_queries_since(
        &self,
        ordinal: u64,
    ) -> Result<Vec<(String, DefinitionId, u64)>, Error> {
        let mut statement = self.connection.prepare_cached(
            "SELECT key, plan_id, ordinal FROM checkpoints AS c CROSS JOIN queries ON c.id = checkpoint_id
             WHERE ordinal >= ?",
        )?;
        let read_row =
            |row: &rusqlite::Row| Ok((row.get(0)?, DefinitionId(row.get(1)?), row.get(2)?));
        Ok(statement.query_map([ordinal], read_row)?.collect::<Result<_, _>>()?)
    }

    /// The keys that start with `prefix` and have a membership, a download or retained rows, newest first.
    pub fn list_keys(&self, prefix: &str) -> Result<Vec<String>, Error> {
        let mut statement = self.connection.prepare_cached(
            "SELECT key FROM (
                 SELECT key, ordinal FROM queries JOIN checkpoints AS c ON c.id = checkpoint_id
                 UNION ALL SELECT key, 0 FROM sets UNION ALL SELECT key, 0 FROM retained_rows)
             WHERE key > ?1 AND key < ?1 || '~' ORDER BY ordinal DESC, key",
        )?;
        Ok(statement.query_map([prefix], |row| row.get(0))?.collect::<Result<_, _>>()?)
    }

    /// The URLs of the last `Welcome`. Fails if the device had other `configured_urls` then.
    pub fn load_node_urls(&self, configured_urls: &[String]) -> Result<Vec<String>, Error> {
        let sql = "SELECT urls FROM nodes WHERE configured_urls = ?";
        let mut statement = self.connection.prepare_cached(sql)?;
        let urls: String =
            statement.query_row([encode_json(&configured_urls)], |row| row.get(0))?;
        decode_json(&urls)
    }

    pub fn save_node_urls(&self, configured_urls: &[String], urls: &[String]) -> Result<(), Error> {
        if !self.load_node_urls(configured_urls).is_ok_and(|stored| stored == urls) {
            let values = [encode_json(&configured_urls), encode_json(&urls)];
            self.connection.execute("REPLACE INTO nodes VALUES (1, ?, ?)", values)?;
        }
        Ok(())
    }

    /// Deletes everything, even from a file that cannot be read.
    pub fn reset(&mut self) -> Result<(), Error> {
        (self.last_group, self.parity_cursor) = (None, Some(ParityCursor::default()));
        reset_file(&self.connection)?;
        // This shortens the file. SQLite would otherwise read its old pages, which may be unreadable.
        let _ = self.truncate_log();
        self.prepare(0)?;
        self.truncate_log()
    }

    /// `known_plan` saves parsing an equal one.
    pub fn load_query(
        &self,
        key: &str,
        known_plan: Option<&Arc<QueryPlan>>,
    ) -> Result<Option<QueryRecord>, Error> {
        let mut statement = self.connection.prepare_cached(
            "SELECT ordinal, epoch, lsn, watermark, confirmed_at_ms, complete_lsn, q.id, plan_id, parameters,
                    digest, is_exhaustive, is_set, unsubscribed_at_ms IS NOT NULL, checksum
             FROM queries AS q JOIN checkpoints AS c ON c.id = checkpoint_id WHERE key = ?",
        )?;
        let mut rows = statement.query([key])?;
        let Some(row) = rows.next()? else { return Ok(None) };
        let checkpoint = CheckpointRecord::from_row(row)?;
        if !has_checksum(row.get_ref(13)?, checkpoint.compute_checksum()) {
            return Err(Error::from_corruption("a checkpoint does not match its checksum"));
        }
        let plan_id: [u8; 8] = row.get(7)?;
        let plan = match known_plan {
            Some(plan) if plan.id.0 == plan_id => plan.clone(),
            _ => {
                let sql = "SELECT json FROM plans WHERE id = ?";
                decode_json(
                    &self.connection.query_row(sql, [plan_id], |row| row.get::<_, String>(0))?,
                )?
            }
        };
        let parameters = decode_row(&row.get::<_, Vec<u8>>(8)?).map_err(Error::from_corruption)?;
        Ok(Some(QueryRecord {
            id: row.get(6)?,
            binding: Binding::new(plan, parameters),
            digest: Digest(row.get(9)?),
            is_exhaustive: row.get(10)?,
            is_set: row.get(11)?,
            checkpoint,
            is_unsubscribed: row.get(12)?,
        }))
    }

    pub fn end_retention_period(&self, record: &QueryRecord) {
        if record.is_unsubscribed {
            let sql = "UPDATE queries SET unsubscribed_at_ms = NULL WHERE id = ?";
            // The list must open on a full disk too, and `expire_queries` repeats this update.
            let _ = self.connection.execute(sql, [record.id]);
        }
    }

    /// Returns `None` if the entries do not have the record's digest.
    pub fn load_entries(&self, record: &QueryRecord) -> Result<Option<Vec<Bytes>>, Error> {
        let mut digest = Digest::new(record.is_exhaustive);
        let mut entries = Vec::new();
        let mut has_valid_keys = true;
        scan_entries(&self.connection, record.id, |key, entry| {
            has_valid_keys &=
                record.binding.plan.get_entry_key(entry).is_ok_and(|actual| actual == key);
            digest.add_entry(entry);
            entries.push(Bytes::copy_from_slice(entry));
        })?;
        Ok((has_valid_keys && digest == record.digest).then_some(entries))
    }

    /// The key and the short hash of each entry.
    pub fn load_summary(&self, id: RecordId) -> Result<(Vec<Bytes>, Vec<u32>), Error> {
        let (mut keys, mut short_hashes) = (Vec::new(), Vec::new());
        scan_entries(&self.connection, id, |key, entry| {
            keys.push(Bytes::copy_from_slice(key));
            short_hashes.push(get_short_hash(entry));
        })?;
        Ok((keys, short_hashes))
    }

    /// Advances the queries and returns their records. [`Self::finish_batch`] commits and syncs.
    pub fn save_checkpoint(
        &mut self,
        checkpoint: &CheckpointRecord,
        writes: &[QueryWrite],
    ) -> Result<Vec<RecordId>, Error> {
        let last_group = self.last_group.take();
        let transaction = &self.connection;
        transaction.prepare_cached("BEGIN")?.execute([])?;
        let ids = writes
            .iter()
            .map(|write| write_query(transaction, write))
            .collect::<Result<Vec<_>, _>>()?;
        let has_replacement =
            writes.iter().any(|write| matches!(write, QueryWrite::Replace { .. }));
        let reused_id =
            last_group.filter(|(_, last)| *last == ids && !has_replacement).map(|group| group.0);
        let checkpoint_id =
            write_checkpoint(transaction, reused_id, checkpoint, &self.seen_commits)?;
        if reused_id.is_none() {
            let mut statement =
                transaction.prepare_cached("UPDATE queries SET checkpoint_id = ? WHERE id = ?")?;
            for id in &ids {
                statement.execute((checkpoint_id, id))?;
            }
            delete_unused_checkpoints(transaction)?;
        }
        self.last_group = Some((checkpoint_id, ids.clone()));
        Ok(ids)
    }

    /// Gives each membership a checkpoint of its own. [`Self::finish_batch`] commits, and syncs only
    /// after [`Self::save_checkpoint`].
    pub fn save_own_checkpoints(
        &mut self,
        checkpoints: &[(RecordId, CheckpointRecord)],
    ) -> Result<(), Error> {
        if checkpoints.is_empty() {
            return Ok(());
        }
        self.last_group = None;
        let transaction = self.get_batch()?;
        for (id, checkpoint) in checkpoints {
            let checkpoint_id =
                write_checkpoint(transaction, None, checkpoint, &self.seen_commits)?;
            let sql = "UPDATE queries SET checkpoint_id = ? WHERE id = ?";
            transaction.prepare_cached(sql)?.execute((checkpoint_id, id))?;
        }
        delete_unused_checkpoints(transaction)
    }

    pub fn get_lowest_watermark(&self) -> Result<Option<MutationId>, Error> {
        Ok(self
            .connection
            .query_row("SELECT min(watermark) FROM checkpoints", [], |row| row.get(0))?)
    }

    pub fn delete_query(&mut self, id: RecordId) -> Result<(), Error> {
        self.last_group = None;
        let transaction = self.connection.transaction()?;
        delete_query(&transaction, id)?;
        delete_unused_checkpoints(&transaction)?;
        Ok(transaction.commit()?)
    }

    /// Starts the retention period of the queries that are not in `subscribed_keys`, and deletes
    /// those whose period started before `before_ms`.
    pub fn expire_queries(
        &mut self,
        subscribed_keys: &[&str],
        now_ms: u64,
        before_ms: u64,
    ) -> Result<(), Error> {
        let transaction = self.connection.transaction()?;
        // Expiry precedes marking, so that no query is deleted by the call that first finds it unused.
        // Of those that one call marks, the one with the oldest checkpoint was closed first.
        let expired_ids: Vec<RecordId> = transaction
            .prepare(
                "WITH retained AS (
                     SELECT q.id, unsubscribed_at_ms,
                            row_number() OVER (ORDER BY unsubscribed_at_ms DESC, ordinal DESC) AS rank
                     FROM queries AS q LEFT JOIN checkpoints AS c ON c.id = checkpoint_id
                     WHERE unsubscribed_at_ms IS NOT NULL AND key NOT IN (SELECT value FROM json_each(?)))
                 SELECT id FROM retained WHERE unsubscribed_at_ms < ? OR rank > ?",
            )?
            .query_map((encode_json(&subscribed_keys), before_ms, RETAINED_QUERY_COUNT_MAX), |row| row.get(0))?
            .collect::<Result<_, _>>()?;
        transaction.execute(
            "UPDATE queries SET unsubscribed_at_ms = iif(unsubscribed_at_ms IS NULL, ?, NULL)
             WHERE (unsubscribed_at_ms IS NULL) <> (key IN (SELECT value FROM json_each(?)))",
            (now_ms, encode_json(&subscribed_keys)),
        )?;
        if !expired_ids.is_empty() {
            self.last_group = None;
            expired_ids.iter().try_for_each(|&id| delete_query(&transaction, id))?;
            delete_unused_checkpoints(&transaction)?;
            transaction
                .execute("DELETE FROM plans WHERE id NOT IN (SELECT plan_id FROM queries)", [])?;
        }
        transaction.execute(
            "DELETE FROM sets WHERE key NOT IN (SELECT key FROM queries UNION SELECT value FROM json_each(?))",
            [encode_json(&subscribed_keys)],
        )?;
        (self.has_unused_space, self.has_unused_segments) = (true, true);
        transaction.commit()?;
        let transaction = self.connection.transaction()?;
        match merge_log(&transaction).and_then(|()| Ok(transaction.commit()?)) {
            Err(Error::StoreFull) => Ok(()),
            result => result,
        }
    }
}

fn write_query(transaction: &Connection, write: &QueryWrite) -> Result<RecordId, Error> {
    match *write {
        QueryWrite::Unchanged(id) => Ok(id),
        QueryWrite::Delta(id, change) => {
            transaction
                .prepare_cached("UPDATE queries SET digest = ?, is_exhaustive = ? WHERE id = ?")?
                .execute((change.digest.0, change.is_exhaustive, id))?;
            save_changes(transaction, id, &change.entries).map(|()| id)
        }
        QueryWrite::Replace { key, binding, change } => {
            let (id, _) =
                insert_query(transaction, key, binding, (change.digest, change.is_exhaustive))?;
            transaction.prepare_cached("DELETE FROM sets WHERE key = ?")?.execute([key])?;
            write_entries(transaction, id, &change.entries).map(|()| id)
        }
    }
}

/// Creates a record without entries. Returns its id, and that of the record that it replaces. One
/// with the same binding keeps its id and its retained rows.
pub(super) fn insert_query(
    transaction: &Connection,
    key: &str,
    binding: &Binding,
    (digest, is_exhaustive): (Digest, bool),
) -> Result<(RecordId, Option<RecordId>), Error> {
    let (plan_id, parameters) = (binding.plan.id.0, encode_row(&binding.parameters));
    let values = params![key, plan_id, parameters, digest.0, is_exhaustive];
    let mut reuse_query = transaction.prepare_cached(
        "UPDATE queries SET digest = ?4, is_exhaustive = ?5, is_set = 0
         WHERE key = ?1 AND plan_id = ?2 AND parameters = ?3 RETURNING id",
    )?;
    if let Some(id) = reuse_query.query_row(values, |row| row.get(0)).optional()? {
        delete_entries(transaction, id)?;
        return Ok((id, Some(id)));
    }
    let mut find_query = transaction.prepare_cached("SELECT id FROM queries WHERE key = ?")?;
    let replaced_id = find_query.query_row([key], |row| row.get(0)).optional()?;
    replaced_id.map(|id| retire_query(transaction, id)).transpose()?;
    if !transaction.prepare_cached("SELECT 1 FROM plans WHERE id = ?")?.exists([plan_id])? {
        let mut insert_plan = transaction.prepare_cached("INSERT INTO plans VALUES (?, ?)")?;
        insert_plan.execute((plan_id, encode_json(&binding.plan)))?;
    }
    let id = transaction
        .prepare_cached(
            "INSERT INTO queries (key, plan_id, parameters, digest, is_exhaustive, checkpoint_id)
             VALUES (?, ?, ?, ?, ?, 0)",
        )?
        .insert(values)?;
    Ok((id, replaced_id))
}

/// Writes row `id` of `checkpoints`, or a new one, and returns its id.
pub(super) fn write_checkpoint(
    transaction: &Connection,
    id: Option<i64>,
    checkpoint: &CheckpointRecord,
    seen_commits: &SeenCommits,
) -> Result<i64, Error> {
    super::commits::write_commits(transaction, seen_commits)?;
    let CheckpointRecord { ordinal, position, watermark, confirmed_at_ms, complete_lsn } =
        checkpoint;
    let (epoch, lsn) = (position.epoch.cast_signed(), position.lsn.cast_signed());
    let mut statement =
        transaction.prepare_cached("REPLACE INTO checkpoints VALUES (?, ?, ?, ?, ?, ?, ?, ?)")?;
    Ok(statement.insert((
        id,
        ordinal,
        epoch,
        lsn,
        watermark,
        confirmed_at_ms,
        checkpoint.compute_checksum(),
        complete_lsn.map(u64::cast_signed),
    ))?)
}

pub(super) fn delete_query(transaction: &Connection, id: RecordId) -> Result<(), Error> {
    delete_entries(transaction, id)?;
    transaction.prepare_cached("DELETE FROM retained_rows WHERE query_id = ?")?.execute([id])?;
    transaction.prepare_cached("DELETE FROM queries WHERE id = ?")?.execute([id])?;
    Ok(())
}

pub(super) fn delete_unused_checkpoints(transaction: &Connection) -> Result<(), Error> {
    let sql = "DELETE FROM checkpoints WHERE id NOT IN (SELECT checkpoint_id FROM queries)";
    transaction.prepare_cached(sql)?.execute([])?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_created_query_outlasts_those_with_older_checkpoints() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("confirmed");
        let (mut store, _) = ConfirmedStore::open(&path, DeviceId([1; 16]), 0).unwrap();
        let count = RETAINED_QUERY_COUNT_MAX + 1;
        let sql = format!(
            "WITH RECURSIVE numbers (id) AS (VALUES (1) UNION SELECT id + 1 FROM numbers WHERE id < {count})
             INSERT INTO checkpoints (id, ordinal, epoch, lsn, watermark, confirmed_at_ms)
             SELECT id, iif(id = 1, {count} + 1, id), 1, 1, 0, 0 FROM numbers;
             INSERT INTO queries (id, key, plan_id, parameters, digest, is_exhaustive, checkpoint_id)
             SELECT id, id, x'', x'', x'', 1, id FROM checkpoints"
        );
        store.connection.execute_batch(&sql).unwrap();
        (0..2).for_each(|_| store.expire_queries(&[], 1, 0).unwrap());
        let sql = "SELECT count(*), min(id), sum(id = 2) FROM queries";
        let actual = store.connection.query_row(sql, [], |row| row.try_into());
        assert_eq!(actual, Ok((RETAINED_QUERY_COUNT_MAX, 1, 0)));
    }
}
