//! The entries of lists: a table by key, and a log of the later changes.
//!
//! The rows that a checkpoint changes are scattered over a list, so each would rewrite a page. A
//! checkpoint appends them to the log instead. Merging the log writes each page, and each row that
//! changes often, once (journal/device-work.md).

use std::collections::BTreeMap;

use bytes::Bytes;
use muster_protocol::{append_item, decode_items};
use rusqlite::Connection;

use super::RecordId;
use crate::Error;

/// `end_offset` is the size of the log with that row.
pub(super) const MIGRATION: &str = "CREATE TABLE entry_changes (
    end_offset INTEGER PRIMARY KEY, query_id INTEGER NOT NULL, changes BLOB NOT NULL)";

/// A write can wait for a merge, and each opening list reads the log.
const LOG_SIZE_MAX: u64 = 128 << 10;

/// By key; `None` deletes.
type Changes = BTreeMap<Bytes, Option<Bytes>>;

/// Appends `changes` to the log, or merges both into the table.
pub(super) fn save_changes(
    transaction: &Connection,
    id: RecordId,
    changes: &Changes,
) -> Result<(), Error> {
    let sql = "SELECT coalesce(max(end_offset), 0) FROM entry_changes";
    let log_size: i64 = transaction.prepare_cached(sql)?.query_row([], |row| row.get(0))?;
    let mut bytes = Vec::new();
    for (key, entry) in changes {
        append_item(&(key, entry), &mut bytes);
        if log_size.cast_unsigned().saturating_add(bytes.len() as u64) > LOG_SIZE_MAX {
            return merge_log(transaction).and_then(|()| write_entries(transaction, id, changes));
        }
    }
    if !bytes.is_empty() {
        let mut insert =
            transaction.prepare_cached("INSERT INTO entry_changes VALUES (?, ?, ?)")?;
        insert.execute((log_size + bytes.len() as i64, id, bytes))?;
    }
    Ok(())
}

/// The log must have no change of query `id`.
pub(super) fn write_entries(
    transaction: &Connection,
    id: RecordId,
    changes: &Changes,
) -> Result<(), Error> {
    let mut put = transaction.prepare_cached("REPLACE INTO entries VALUES (?, ?, ?)")?;
    let mut delete =
        transaction.prepare_cached("DELETE FROM entries WHERE query_id = ? AND key = ?")?;
    for (key, entry) in changes {
        match entry {
            Some(entry) => put.execute((id, &key[..], &entry[..]))?,
            None => delete.execute((id, &key[..]))?,
        };
    }
    Ok(())
}

/// Moves the log into the table, which then no longer has the rows that have left.
pub(super) fn merge_log(transaction: &Connection) -> Result<(), Error> {
    let sql =
        "SELECT DISTINCT query_id FROM entry_changes WHERE query_id IN (SELECT id FROM queries)";
    let ids: Vec<RecordId> =
        transaction.prepare(sql)?.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
    for id in ids {
        write_entries(transaction, id, &load_changes(transaction, id)?)?;
    }
    transaction.execute("DELETE FROM entry_changes WHERE true", [])?;
    Ok(())
}

/// A damaged row is skipped, so the entries do not have their query's digest.
fn load_changes(connection: &Connection, id: RecordId) -> Result<Changes, Error> {
    let sql = "SELECT changes FROM entry_changes WHERE query_id = ? ORDER BY end_offset";
    let mut statement = connection.prepare_cached(sql)?;
    let (mut rows, mut changes) = (statement.query([id])?, Changes::new());
    while let Some(row) = rows.next()? {
        let bytes = Bytes::copy_from_slice(row.get_ref(0)?.as_blob().unwrap_or_default());
        let items: Vec<(&[u8], Option<&[u8]>)> = decode_items(&bytes).unwrap_or_default();
        let share = |part| bytes.slice_ref(part);
        changes.extend(items.into_iter().map(|(key, entry)| (share(key), entry.map(share))));
    }
    Ok(changes)
}

/// Visits the key and the entry of each row, in the order of the keys.
pub(super) fn scan_entries(
    connection: &Connection,
    id: RecordId,
    mut visit: impl FnMut(&[u8], &[u8]),
) -> Result<(), Error> {
    let mut changes = load_changes(connection, id)?.into_iter().peekable();
    let sql = "SELECT key, entry FROM entries WHERE query_id = ? ORDER BY key";
    let mut statement = connection.prepare_cached(sql)?;
    let mut rows = statement.query([id])?;
    while let Some(row) = rows.next()? {
        let read_blob = |index| row.get_ref(index)?.as_blob().map_err(Error::from_corruption);
        let (key, mut is_changed) = (read_blob(0)?, false);
        while let Some((changed_key, entry)) = changes.next_if(|change| change.0[..] <= *key) {
            entry.inspect(|entry| visit(&changed_key, entry));
            is_changed = changed_key == key;
        }
        if !is_changed {
            visit(key, read_blob(1)?);
        }
    }
    changes.for_each(|(key, entry)| entry.iter().for_each(|entry| visit(&key, entry)));
    Ok(())
}

pub(super) fn delete_entries(transaction: &Connection, id: RecordId) -> Result<(), Error> {
    for sql in
        ["DELETE FROM entries WHERE query_id = ?", "DELETE FROM entry_changes WHERE query_id = ?"]
    {
        transaction.prepare_cached(sql)?.execute([id])?;
    }
    Ok(())
}
