//! Repairs the tables that give the writes their identity, their definition and their verdict.
//!
//! Two indexes have a copy of each column that no checksum covers, so any two of the three b-trees
//! outvote a damaged one.

use std::collections::BTreeMap;

use rusqlite::types::{Assign, ValueRef};
use rusqlite::{Connection, ErrorCode, ToSql, params_from_iter};

use super::Queue;
use super::damage::{check_integrity, ignore_corruption};
use super::schema_copy::save_schema_copy;
use crate::Error;

/// Each table with its *payload*: the columns that have a checksum in place of copies.
const COPIED_TABLES: [(&str, &[&str]); 9] = [
    ("device", &[]),
    ("streams", &[]),
    ("catalog", &["json"]),
    ("plans", &[]),
    ("mutations", &["parameters", "images"]),
    ("discards", &[]),
    ("rejected_dependencies", &[]),
    ("earlier_claims", &[]),
    ("rejections", &["name", "arguments", "code", "reason", "parameters"]),
];
/// The tables without copies, each with the condition that an intact row meets. Losing a row costs no pending
/// write: a decided one expires later, its replay has no receipt, or a query shows its writes anew.
const BOOKKEEPING_TABLES: [(&str, &str); 4] = [
    ("decisions", "typeof(decided_at_ms) = 'integer' AND decided_at_ms >= 0 AND through_id BETWEEN 0 AND (SELECT decided_id FROM device)"),
    (
        "receipts",
        "typeof(first_id) || typeof(first_sequence) || typeof(last_sequence) || typeof(decided_at_us) = 'integerintegerintegerinteger'
         AND min(first_id, first_sequence, last_sequence) >= 0 AND is_time_exact IN (0, 1)
         AND typeof(stream_id) = 'blob' AND length(stream_id) = 16 AND typeof(proof) = 'blob'
         AND decided_at_us <= (SELECT decided_at_us FROM device)",
    ),
    ("shown_writes", "(shown_id IS NULL OR typeof(shown_id) = 'integer' AND shown_id >= 0) AND was_open IN (0, 1)"),
    ("schema_copy", "true"),
];
const INDEX_SUFFIXES: [&str; 2] = ["_copy", "_second_copy"];
/// The root pages of the indexes, and the copy of the schema.
pub(super) const COPY_PAGE_COUNT: usize = COPIED_TABLES.len() * INDEX_SUFFIXES.len() + 1;

/// Unlike [`rusqlite::types::Value`], it can hold a text that is not UTF-8.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum RawValue {
    Null,
    Integer(i64),
    Text(Vec<u8>),
    Blob(Vec<u8>),
}

type RawRow = Vec<RawValue>;

struct Column {
    name: String,
    is_nullable: bool,
}

struct CopiedTable {
    name: &'static str,
    /// The first column of the primary key.
    key_name: String,
    /// The first `copied_count` ones have copies, and the others are the payload.
    columns: Vec<Column>,
    copied_count: usize,
}

impl Queue {
    /// Creates the indexes that are missing or lack a column, and the copy of the schema. It is no migration, because a store
    /// must open on a full disk.
    pub fn create_copies(&mut self) -> Result<(), Error> {
        let result = create_indexes(&mut self.connection);
        self.flush_log();
        result
    }
}

fn create_indexes(connection: &mut Connection) -> Result<(), Error> {
    let transaction = connection.transaction()?;
    for (name, payload_names) in COPIED_TABLES {
        let table = CopiedTable::load(&transaction, name, payload_names)?;
        for suffix in INDEX_SUFFIXES {
            if !table.has_index(&transaction, suffix)? {
                transaction.execute_batch(&format!("DROP INDEX IF EXISTS {name}{suffix}"))?;
                transaction.execute_batch(&table.format_index(suffix))?;
            }
        }
    }
    save_schema_copy(&transaction)?;
    Ok(transaction.commit()?)
}

/// Rebuilds each damaged table. Fails if no two of its copies agree, because no push is safe then.
pub(super) fn repair_tables(connection: &mut Connection) -> Result<(), Error> {
    let bookkeeping = BOOKKEEPING_TABLES.map(|(name, _)| (name, None));
    let copied = COPIED_TABLES.map(|(name, payload_names)| (name, Some(payload_names)));
    // The copy of the schema comes first, because each replacement updates it.
    for (name, payload_names) in bookkeeping.into_iter().rev().chain(copied) {
        if connection.table_exists(None, name)?
            && ignore_corruption(check_integrity(connection, Some(name)))?.is_none()
        {
            let table = CopiedTable::load(connection, name, payload_names.unwrap_or_default())?;
            // With this check, one damaged cell makes every row of its page unreadable.
            connection.pragma_update(None, "cell_size_check", false)?;
            let rows = match payload_names {
                Some(_) => table.recover_rows(connection)?,
                None => table.salvage_rows(connection)?,
            };
            connection.pragma_update(None, "cell_size_check", true)?;
            table.replace_rows(connection, &rows)?;
        }
    }
    // It only frees the pages of the replaced b-trees.
    let _ = connection.execute_batch("VACUUM").map(|()| save_schema_copy(connection));
    Ok(())
}

/// Deletes the rows of bookkeeping whose values a reader would refuse, or that would block a replay.
pub(super) fn delete_damaged_bookkeeping(connection: &Connection) -> Result<(), Error> {
    for (name, condition) in BOOKKEEPING_TABLES {
        if connection.table_exists(None, name)? {
            connection
                .execute(&format!("DELETE FROM {name} WHERE ({condition}) IS NOT TRUE"), [])?;
        }
    }
    Ok(())
}

/// The rows of `sql` that precede the first unreadable one, and whether those are all.
fn read_rows(
    connection: &Connection,
    sql: &str,
    parameters: &[RawValue],
) -> Result<(Vec<RawRow>, bool), Error> {
    let mut statement = connection.prepare(sql)?;
    let column_count = statement.column_count();
    let read_row = |row: &rusqlite::Row| -> rusqlite::Result<RawRow> {
        (0..column_count).map(|index| row.get_ref(index).map(RawValue::from)).collect()
    };
    let mut rows = Vec::new();
    for row in statement.query_map(params_from_iter(parameters), read_row)? {
        // SQLite refuses a cell whose damaged size exceeds 2 GB with this error, and allocates nothing.
        if row
            .as_ref()
            .is_err_and(|error| error.sqlite_error_code() == Some(ErrorCode::OutOfMemory))
        {
            return Ok((rows, false));
        }
        match ignore_corruption(row.map_err(Error::from))? {
            Some(row) => rows.push(row),
            None => return Ok((rows, false)),
        }
    }
    Ok((rows, true))
}

fn join_names(columns: &[Column]) -> String {
    Vec::from_iter(columns.iter().map(|column| &*column.name)).join(", ")
}

impl CopiedTable {
    fn load(
        connection: &Connection,
        name: &'static str,
        payload_names: &[&str],
    ) -> Result<Self, Error> {
        // SQLite ignores NOT INDEXED for a table without rowids. Its key has two columns, which the
        // indexes have in reverse, so only the table can be scanned in the order of `key_name`.
        let sql =
            r#"SELECT name, NOT "notnull", pk FROM pragma_table_info(?) ORDER BY pk DESC, cid"#;
        let mut statement = connection.prepare(sql)?;
        let mut rows: Vec<(String, bool, u32)> =
            statement.query_map([name], |row| row.try_into())?.collect::<Result<_, _>>()?;
        rows.sort_by_key(|row| payload_names.contains(&&*row.0));
        Ok(Self {
            name,
            key_name: rows.iter().find(|row| row.2 == 1).map_or("rowid", |row| &row.0).to_owned(),
            copied_count: rows.partition_point(|row| !payload_names.contains(&&*row.0)),
            columns: Vec::from_iter(
                rows.into_iter().map(|(name, is_nullable, _)| Column { name, is_nullable }),
            ),
        })
    }

    fn format_index(&self, suffix: &str) -> String {
        let (name, columns) = (self.name, join_names(&self.columns[..self.copied_count]));
        format!("CREATE INDEX {name}{suffix} ON {name} ({columns})")
    }

    fn has_index(&self, connection: &Connection, suffix: &str) -> Result<bool, Error> {
        let mut statement = connection.prepare("SELECT 1 FROM sqlite_schema WHERE sql = ?")?;
        Ok(statement.exists([self.format_index(suffix)])?)
    }

    /// The rows of a table without copies that can be read and stored again. A damaged row ends a scan in either direction.
    fn salvage_rows(&self, connection: &Connection) -> Result<Vec<RawRow>, Error> {
        let Self { name, key_name, columns, .. } = self;
        let mut rows = BTreeMap::new();
        for direction in ["ASC", "DESC"] {
            let sql = format!(
                "SELECT {} FROM {name} ORDER BY {key_name} {direction}",
                join_names(columns)
            );
            rows.extend(
                read_rows(connection, &sql, &[])?.0.into_iter().map(|row| (row[0].clone(), row)),
            );
        }
        let is_storable = |row: &RawRow| {
            matches!(row[0], RawValue::Integer(_))
                && row
                    .iter()
                    .zip(columns)
                    .all(|(value, column)| column.is_nullable || *value != RawValue::Null)
        };
        Ok(rows.into_values().filter(is_storable).collect())
    }

    /// The rows that two copies have, each with its payload if the table still has that.
    fn recover_rows(&self, connection: &Connection) -> Result<Vec<RawRow>, Error> {
        let Self { name, key_name, columns, copied_count } = self;
        let select = format!("SELECT {} FROM {name} NOT INDEXED", join_names(columns));
        let (mut stored_rows, is_complete) =
            read_rows(connection, &format!("{select} ORDER BY {key_name}"), &[])?;
        let table_copy = stored_rows.iter().map(|row| row[..*copied_count].to_vec());
        let agreed_rows =
            self.find_majority(connection, is_complete.then(|| table_copy.collect()))?;
        if *copied_count == columns.len() {
            return Ok(agreed_rows);
        }
        // A damaged row ends a scan in either direction, and can also misdirect a search by key.
        if !is_complete {
            let sql = format!("{select} ORDER BY {key_name} DESC");
            stored_rows.extend(read_rows(connection, &sql, &[])?.0);
            let sql = format!("{select} WHERE {key_name} = ?");
            for row in &agreed_rows {
                stored_rows.extend(read_rows(connection, &sql, &row[..1])?.0);
            }
        }
        let mut payloads = BTreeMap::from_iter(stored_rows.into_iter().map(|mut row| {
            let payload = row.split_off(*copied_count);
            (row, payload)
        }));
        let own_payloads = Vec::from_iter(agreed_rows.iter().map(|row| payloads.remove(row)));
        let rows = agreed_rows.into_iter().zip(own_payloads);
        Ok(rows.map(|(row, payload)| self.append_payload(row, payload, &payloads)).collect())
    }

    /// `table_copy` has the copied columns as the table has them, if all of its rows are readable.
    fn find_majority(
        &self,
        connection: &Connection,
        table_copy: Option<Vec<RawRow>>,
    ) -> Result<Vec<RawRow>, Error> {
        let (name, columns) = (self.name, join_names(&self.columns[..self.copied_count]));
        let mut copies = Vec::from_iter(table_copy);
        for suffix in INDEX_SUFFIXES {
            if self.has_index(connection, suffix)? {
                let sql = format!("SELECT {columns} FROM {name} INDEXED BY {name}{suffix}");
                let (rows, is_complete) = read_rows(connection, &sql, &[])?;
                copies.extend(is_complete.then_some(rows));
            }
        }
        copies.iter_mut().for_each(|rows| rows.sort_unstable());
        while let Some(rows) = copies.pop() {
            if copies.contains(&rows) {
                return Ok(rows);
            }
        }
        Err(Error::from_corruption(format!("no two copies of table {name} agree")))
    }

    /// Without a `payload`, `row` gets that of the most similar one of the `damaged_rows`. Its
    /// checksums refuse a wrong one when it is read.
    fn append_payload(
        &self,
        mut row: RawRow,
        payload: Option<RawRow>,
        damaged_rows: &BTreeMap<RawRow, RawRow>,
    ) -> RawRow {
        let is_exact = payload.is_some();
        let count_equal_values =
            |other: &RawRow| row.iter().zip(other).filter(|(left, right)| left == right).count();
        let payload = payload.or_else(|| {
            Some(damaged_rows.iter().max_by_key(|(other, _)| count_equal_values(other))?.1.clone())
        });
        row.extend(payload.unwrap_or_default());
        row.resize(self.columns.len(), RawValue::Null);
        for (value, column) in row.iter_mut().zip(&self.columns) {
            match value {
                RawValue::Null if !column.is_nullable => *value = RawValue::Text(Vec::new()),
                // The NULL of an earlier release would accept any payload.
                RawValue::Null if !is_exact && column.name.ends_with("checksum") => {
                    *value = RawValue::Integer(0)
                }
                _ => {}
            }
        }
        row
    }

    /// Creates the table, its indexes and its triggers again. `DROP TABLE` would follow damaged
    /// pointers, and could free the pages of another table.
    fn replace_rows(&self, connection: &mut Connection, rows: &[RawRow]) -> Result<(), Error> {
        let (name, columns) = (self.name, join_names(&self.columns));
        let transaction = connection.transaction()?;
        let sql = "SELECT group_concat(sql, ';' ORDER BY type <> 'table') FROM sqlite_schema WHERE tbl_name = ?";
        let definitions: String = transaction.query_row(sql, [name], |row| row.get(0))?;
        transaction.execute_batch(&format!(
            "PRAGMA writable_schema = ON;
             DELETE FROM sqlite_schema WHERE tbl_name = '{name}';
             PRAGMA writable_schema = RESET;
             {definitions}"
        ))?;
        let placeholders = vec!["?"; self.columns.len()].join(", ");
        let sql = format!("INSERT INTO {name} ({columns}) VALUES ({placeholders})");
        for row in rows {
            transaction.prepare_cached(&sql)?.execute(params_from_iter(row))?;
        }
        check_integrity(&transaction, Some(name))?;
        save_schema_copy(&transaction)?;
        Ok(transaction.commit()?)
    }
}

impl From<ValueRef<'_>> for RawValue {
    fn from(value: ValueRef) -> Self {
        match value {
            // Only damage gives a column of the queue a floating-point value.
            ValueRef::Null | ValueRef::Real(_) => Self::Null,
            ValueRef::Integer(integer) => Self::Integer(integer),
            ValueRef::Text(bytes) => Self::Text(bytes.to_vec()),
            ValueRef::Blob(bytes) => Self::Blob(bytes.to_vec()),
        }
    }
}

impl ToSql for RawValue {
    fn to_sql(&self, target: Assign) -> rusqlite::Result<()> {
        let value = match self {
            Self::Null => ValueRef::Null,
            Self::Integer(integer) => ValueRef::Integer(*integer),
            Self::Text(bytes) => ValueRef::Text(bytes),
            Self::Blob(bytes) => ValueRef::Blob(bytes),
        };
        value.to_sql(target)
    }
}
