//! The SQLite files of a device; `docs/contributing/device-store.md` describes them.

mod attachments;
mod clock;
mod commits;
mod confirmed;
mod copies;
mod damage;
mod definitions;
mod directory;
mod earlier_claims;
pub mod encryption;
mod entries;
mod erasure;
mod eviction;
mod files;
mod late_images;
mod manifests;
mod parity;
mod queue;
mod raw_file;
mod raw_records;
mod reported_writes;
mod reserve;
mod retained;
mod rewrites;
mod schema_copy;
mod segments;
mod sets;
mod shown_positions;
mod shown_writes;
mod undone_writes;
mod verdicts;
mod wal;

use std::path::Path;
use std::time::Duration;

pub(crate) use attachments::{AttachmentStore, FileId, FileRecord, FileState, UseState};
pub(crate) use confirmed::*;
pub(crate) use definitions::format_retired_key;
pub use directory::{Directory, set_directory};
pub(crate) use eviction::{Download, EvictionScope};
pub(crate) use files::{
    ATTACHMENTS_SUFFIX, RESERVE_SUFFIX, append_suffix, open_readable_confirmed_store,
};
pub use files::{delete_encrypted_store, delete_store, get_ticket_path};
pub(crate) use queue::*;
pub(crate) use reserve::{Reserve, ReserveShare};
use rusqlite::config::DbConfig;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, OpenFlags, TransactionBehavior};
pub(crate) use sets::{PageData, PageEdit, SetId, SetRecord};
pub(crate) use shown_positions::ShownState;
pub(crate) use undone_writes::{UNDONE_PLAN_ID, create_undone_mutation};
pub(crate) use verdicts::{VerdictRecords, Verdicts, is_conflict_free};

use crate::Error;

/// One kind of file.
struct Format {
    application_id: i32,
    /// Element `n` upgrades format version `n` to `n + 1`. Append only.
    migrations: &'static [&'static str],
}

fn open_connection(path: &Path) -> Result<Connection, Error> {
    let flags = OpenFlags::default().difference(OpenFlags::SQLITE_OPEN_URI);
    let connection = encryption::open_connection(path, flags)?;
    if connection.path() == Some("") {
        return Err(Error::InvalidOption(format!("store_path {path:?} does not name a file")));
    }
    #[cfg(unix)]
    files::restrict_permissions(path);
    // If this precedes the first read, WAL mode needs no shared memory, which a browser lacks.
    connection.pragma_update(None, "locking_mode", "EXCLUSIVE")?;
    // Long enough for a process that was just killed to release its lock.
    connection.busy_timeout(Duration::from_millis(250))?;
    connection.set_prepared_statement_cache_capacity(64);
    Ok(connection)
}

/// Locks the file until the connection closes, and upgrades it in one transaction.
fn prepare_file(connection: &mut Connection, format: &Format) -> Result<(), Error> {
    let version = read_version(connection, format)?;
    connection.execute_batch(
        "PRAGMA journal_mode = WAL;
         PRAGMA synchronous = FULL;
         PRAGMA fullfsync = ON;
         PRAGMA cell_size_check = ON;
         PRAGMA secure_delete = FAST;
         PRAGMA cache_size = -128;",
    )?;
    wal::set_wal_size(connection, wal::SHORT_WAL_SIZE)?;
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Exclusive)?;
    if version < format.migrations.len() {
        for migration in &format.migrations[version..] {
            transaction.execute_batch(migration)?;
        }
        transaction.pragma_update(None, "application_id", format.application_id)?;
        transaction.pragma_update(None, "user_version", format.migrations.len())?;
    }
    Ok(transaction.commit()?)
}

/// Deletes everything, even from a file that cannot be read.
fn reset_file(connection: &Connection) -> Result<(), Error> {
    connection.flush_prepared_statement_cache();
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_RESET_DATABASE, true)?;
    let result = connection.execute_batch("VACUUM");
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_RESET_DATABASE, false)?;
    Ok(result?)
}

/// Returns 0 for an empty file, and refuses another program's file or a newer format.
fn read_version(connection: &Connection, format: &Format) -> Result<usize, Error> {
    let (application_id, version, table_count): (i32, usize, u64) = connection.query_row(
        "SELECT application_id, user_version, (SELECT count(*) FROM sqlite_schema)
         FROM pragma_application_id, pragma_user_version",
        [],
        |row| row.try_into(),
    )?;
    if application_id != format.application_id && table_count > 0 {
        return Err(Error::from_corruption(format!("its application_id is {application_id}")));
    }
    if version > format.migrations.len() {
        return Err(Error::StoreVersion { actual: version, supported: format.migrations.len() });
    }
    Ok(version)
}

/// The checksum of the columns of a row that no digest covers.
fn hash_values(values: &impl serde::Serialize) -> i64 {
    let mut bytes = Vec::new();
    muster_protocol::append_item(values, &mut bytes);
    xxhash_rust::xxh3::xxh3_64(&bytes).cast_signed()
}

/// `stored` is NULL in a row that an earlier release wrote.
fn has_checksum(stored: ValueRef, expected: i64) -> bool {
    stored == ValueRef::Null || stored == ValueRef::Integer(expected)
}

fn encode_json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("plans and JSON objects have only string keys")
}

fn decode_json<T: serde::de::DeserializeOwned>(text: &str) -> Result<T, Error> {
    serde_json::from_str(text).map_err(Error::from_corruption)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CREATE: &str = "CREATE TABLE rows (value); INSERT INTO rows VALUES (1);";

    fn open_file(path: &Path, migrations: &'static [&'static str]) -> Result<Connection, Error> {
        let mut connection = open_connection(path)?;
        prepare_file(&mut connection, &Format { application_id: 7, migrations })?;
        Ok(connection)
    }

    fn read_value(connection: Connection) -> i64 {
        connection.query_row("SELECT value FROM rows", [], |row| row.get(0)).unwrap()
    }

    #[test]
    fn an_upgrade_that_stops_midway_changes_nothing() {
        const UPDATE: &str = "UPDATE rows SET value = value + 1";
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("store");
        open_file(&path, &[CREATE]).unwrap();

        assert!(open_file(&path, &[CREATE, UPDATE, "SELECT missing"]).is_err());
        assert_eq!(read_value(open_file(&path, &[CREATE]).unwrap()), 1);

        assert_eq!(read_value(open_file(&path, &[CREATE, UPDATE]).unwrap()), 2);
        assert_eq!(read_value(open_file(&path, &[CREATE, UPDATE]).unwrap()), 2);
        let expected = Error::StoreVersion { actual: 2, supported: 1 };
        assert_eq!(open_file(&path, &[CREATE]).err(), Some(expected));
    }
}
