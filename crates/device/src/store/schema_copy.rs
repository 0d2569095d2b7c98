//! Repairs the header, the schema and the free list of the queue's file, without which SQLite reads no table.
//!
//! One page of the same file has a copy of the schema. It is found by its shape, so no other page must
//! be intact. The layouts are those of sqlite.org/fileformat.html.

use std::path::Path;

use muster_protocol::{append_item, compress_items, decode_items, decompress_items};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OptionalExtension, TransactionBehavior};
use serde::{Deserialize, Serialize};

use super::damage::{check_integrity, hash_bytes, ignore_corruption};
use super::open_connection;
use super::raw_file::RawFile;
use crate::Error;

const PAGE_SIZE: usize = 4096;
const HEADER_SIZE: usize = 100;
const MAGIC: &[u8] = b"SQLite format 3\0";
const TABLE_LEAF_TYPE: u8 = 13;
/// The offsets of fields of the header.
const PAGE_COUNT_OFFSET: usize = 28;
const COOKIE_OFFSET: usize = 40;
const USER_VERSION_OFFSET: usize = 60;
const APPLICATION_ID_OFFSET: usize = 68;
/// The parts of the header that are equal in every queue's file.
const CONSTANT_RANGES: [std::ops::Range<usize>; 3] = [0..24, 44..60, 64..68];

/// The copy is padded to this size, so it is always at the same offset of a page of its own.
const BLOB_SIZE: usize = 4000;
/// The cell's payload size, its rowid -1, which no other table has, and the record's header.
const CELL_PREFIX: [u8; 14] =
    [0x9f, 0x23, 255, 255, 255, 255, 255, 255, 255, 255, 255, 3, 0xbe, 0x4c];
const CELL_OFFSET: usize = PAGE_SIZE - BLOB_SIZE - CELL_PREFIX.len();

/// The columns of `sqlite_schema`.
type SchemaRow = (String, String, String, u32, Option<String>);

#[derive(PartialEq, Serialize, Deserialize)]
struct Schema {
    /// SQLite increments it with each change of the schema, also by `VACUUM`.
    cookie: u32,
    user_version: i32,
    application_id: i32,
    rows: Vec<SchemaRow>,
}

impl Schema {
    fn load(connection: &Connection) -> Result<Self, Error> {
        let sql = "SELECT schema_version & 0xffffffff, user_version, application_id
                   FROM pragma_schema_version, pragma_user_version, pragma_application_id";
        let (cookie, user_version, application_id) =
            connection.query_row(sql, [], |row| row.try_into())?;
        let mut statement = connection.prepare("SELECT * FROM sqlite_schema ORDER BY rowid")?;
        let rows = statement.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
        Ok(Self { cookie, user_version, application_id, rows })
    }

    /// A checksum, and the length and the bytes of the compressed schema.
    fn encode(&self) -> Vec<u8> {
        let (mut items, mut content) = (Vec::new(), Vec::new());
        append_item(self, &mut items);
        let compressed = compress_items(&items);
        content.extend((compressed.len() as u16).to_be_bytes().iter().chain(&compressed));
        debug_assert!(
            content.len() <= BLOB_SIZE - 8,
            "the schema's copy has {} bytes",
            content.len()
        );
        content.resize(BLOB_SIZE - 8, 0);
        [&hash_bytes(&content).to_be_bytes()[..], &content].concat()
    }

    fn decode(blob: &[u8]) -> Option<Self> {
        let (checksum, content) = blob.split_first_chunk()?;
        let (length, rest) = content
            .split_first_chunk()
            .filter(|_| hash_bytes(content).to_be_bytes() == *checksum)?;
        let items = decompress_items(rest.get(..u16::from_be_bytes(*length).into())?).ok()?;
        decode_items(&items).ok()?.pop()
    }

    /// The header with an empty free list, and an empty `sqlite_schema`.
    fn create_first_page(&self, page_count: u32) -> [u8; PAGE_SIZE] {
        let mut page = create_constant_page();
        for (offset, value) in [
            (PAGE_COUNT_OFFSET, page_count),
            (COOKIE_OFFSET, self.cookie),
            (USER_VERSION_OFFSET, self.user_version.cast_unsigned()),
            (APPLICATION_ID_OFFSET, self.application_id.cast_unsigned()),
        ] {
            page[offset..offset + 4].copy_from_slice(&value.to_be_bytes());
        }
        page
    }
}

fn create_constant_page() -> [u8; PAGE_SIZE] {
    let mut page = [0; PAGE_SIZE];
    let [high, low] = (PAGE_SIZE as u16).to_be_bytes();
    page[..16].copy_from_slice(MAGIC);
    // The page size, WAL mode, no reserved bytes, and the payload fractions.
    page[16..24].copy_from_slice(&[high, low, 2, 2, 0, 64, 32, 32]);
    // The schema's format, and UTF-8.
    (page[47], page[59]) = (4, 1);
    page[HEADER_SIZE..HEADER_SIZE + 8].copy_from_slice(&[
        TABLE_LEAF_TYPE,
        0,
        0,
        0,
        0,
        high,
        low,
        0,
    ]);
    page
}

/// Call it after each change of the schema or of its root pages.
pub(super) fn save_schema_copy(connection: &Connection) -> Result<(), Error> {
    connection.execute_batch("CREATE TABLE IF NOT EXISTS schema_copy (content BLOB)")?;
    let schema = Schema::load(connection)?;
    if load_copy(connection)?.as_ref() != Some(&schema) {
        let sql = "REPLACE INTO schema_copy (rowid, content) VALUES (-1, ?)";
        connection.execute(sql, [schema.encode()])?;
    }
    Ok(())
}

/// `None` if the file has no intact one.
fn load_copy(connection: &Connection) -> Result<Option<Schema>, Error> {
    let sql = "SELECT content FROM schema_copy WHERE rowid = -1";
    let blob = connection.query_row(sql, [], |row| row.get::<_, Vec<u8>>(0)).optional();
    Ok(ignore_corruption(blob.map_err(Error::from))?
        .flatten()
        .and_then(|blob| Schema::decode(&blob)))
}

/// Also returns whether the file is intact. If it was not, its header and its schema are now those of
/// the copy if there is one, and its tables need a repair.
pub(super) fn open_repaired_file(path: &Path) -> Result<(Connection, bool), Error> {
    let connection = open_connection(path)?;
    if ignore_corruption(check_file(&connection))?.is_some() {
        return Ok((connection, true));
    }
    // That moves the WAL into the file.
    drop(connection);
    let schema = replace_first_page(&open_connection(path)?)?;
    let mut connection = open_connection(path)?;
    match schema {
        Some(schema) => insert_rows(&mut connection, &schema.rows)?,
        None => check_header(&connection)?,
    }
    Ok((connection, false))
}

/// Fails for a file that SQLite does not recognize, such as an encrypted one, and keeps its WAL, which
/// closing the connection would take for empty and delete.
fn check_header(connection: &Connection) -> Result<(), Error> {
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    connection.pragma_query_value(None, "schema_version", |_| Ok(()))?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false)?;
    Ok(())
}

fn check_file(connection: &Connection) -> Result<(), Error> {
    let file = RawFile::new(connection)?;
    let size = file.get_size()?;
    if size >= PAGE_SIZE as u64 {
        let (actual, expected) = (file.read_bytes::<HEADER_SIZE>(0)?, create_constant_page());
        if CONSTANT_RANGES.into_iter().any(|range| actual[range.clone()] != expected[range]) {
            return Err(Error::from_corruption("its header is damaged"));
        }
    }
    let schema = Schema::load(connection)?;
    // A crash has followed `replace_first_page`.
    let is_emptied = schema.rows.is_empty() && size > PAGE_SIZE as u64;
    if is_emptied
        || load_copy(connection)?.is_some_and(|copy| copy.cookie == schema.cookie && copy != schema)
    {
        return Err(Error::from_corruption("its schema differs from its copy"));
    }
    check_integrity(connection, None)
}

/// Returns the schema whose rows must be inserted, unless the file has no current copy.
fn replace_first_page(connection: &Connection) -> Result<Option<Schema>, Error> {
    let file = RawFile::new(connection)?;
    file.lock_exclusively()?;
    let page_count = file.get_size()? / PAGE_SIZE as u64;
    let mut newest: Option<Schema> = None;
    for index in 1..page_count {
        // A free page can have an older copy.
        let copy = decode_page(&file.read_bytes(index * PAGE_SIZE as u64)?);
        newest = newest.into_iter().chain(copy).max_by_key(|schema| schema.cookie);
    }
    let Some(schema) = newest else { return Ok(None) };
    let (header, page) =
        (file.read_bytes::<HEADER_SIZE>(0)?, schema.create_first_page(page_count as u32));
    let get_field = |bytes: &[u8], offset: usize| bytes[offset..].first_chunk::<4>().copied();
    // The tables may have moved, if a crash has preceded the update of the copy.
    let is_outdated = header.starts_with(MAGIC)
        && get_field(&header, APPLICATION_ID_OFFSET) == get_field(&page, APPLICATION_ID_OFFSET)
        && get_field(&header, COOKIE_OFFSET) > get_field(&page, COOKIE_OFFSET);
    if is_outdated {
        return Ok(None);
    }
    file.write_bytes(&page, 0).map(|()| Some(schema))
}

/// The bytes of a write or of a row cannot pass for a copy, because they never begin a cell.
fn decode_page(page: &[u8; PAGE_SIZE]) -> Option<Schema> {
    let is_only_cell = page[0] == TABLE_LEAF_TYPE
        && page[3..5] == [0, 1]
        && page[8..10] == (CELL_OFFSET as u16).to_be_bytes();
    Schema::decode(page[CELL_OFFSET..].strip_prefix(&CELL_PREFIX).filter(|_| is_only_cell)?)
}

fn insert_rows(connection: &mut Connection, rows: &[SchemaRow]) -> Result<(), Error> {
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Exclusive)?;
    // Another process may have finished the repair.
    if !transaction.prepare("SELECT 1 FROM sqlite_schema")?.exists([])? {
        transaction.execute_batch("PRAGMA writable_schema = ON")?;
        for (kind, name, table_name, root_page, sql) in rows {
            let values = (kind, name, table_name, root_page, sql);
            transaction.execute("INSERT INTO sqlite_schema VALUES (?, ?, ?, ?, ?)", values)?;
        }
    }
    transaction.commit()?;
    Ok(connection.execute_batch("PRAGMA writable_schema = RESET")?)
}
