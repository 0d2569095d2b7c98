//! Repairs the tables that give the writes their identity, their definition and their verdict.
//!
//! Two indexes have a copy of each column that no checksum covers, so any two of the three b-trees
//! outvote a damaged one.

use std::collections::BTreeMap;

use rusqlite::types::{Assign, ValueRef};
use rusqlite::{Connection, ToSql, params_from_iter};

use super::Queue;
use crate::Error;

/// Each table with its *payload*: the columns that have a checksum in place of copies.
const COPIED_TABLES: [(&str, &[&str]); 9] = [
    ("device", &[]),
    ("streams", &[]),
    ("catalog", &["json"]),
    ("plans", &["json"]),
    ("mutations", &["parameters", "images"]),
    ("discards", &[]),
    ("rejected_dependencies", &[]),
    ("earlier_claims", &[]),
    ("rejections", &["name", "arguments", "code", "reason", "parameters"]),
];
const INDEX_SUFFIXES: [&str; 2] = ["_copy", "_second_copy"];
pub(super) const INDEX_COUNT: usize = COPIED_TABLES.len() * INDEX_SUFFIXES.len();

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
    /// Creates the indexes that are missing or lack a column. It is no migration, because a store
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
    Ok(transaction.commit()?)
}

/// Rebuilds each damaged table. Fails if no two of its copies agree, because no push is safe then.
pub(super) fn repair_tables(connection: &mut Connection) -> Result<(), Error> {
    let mut has_rebuilt = false;
    for (name, payload_names) in COPIED_TABLES {
        if ignore_corruption(check_integrity(connection, name))?.is_none() {
            let table = CopiedTable::load(connection, name, payload_names)?;
            // With this check, one damaged cell makes every row of its page unreadable.
            connection.pragma_update(None, "cell_size_check", false)?;
            let rows = table.recover_rows(connection)?;
            connection.pragma_update(None, "cell_size_check", true)?;
            table.replace_rows(connection, &rows)?;
            has_rebuilt = true;
        }
    }
    if has_rebuilt {
        // It only frees the pages of the replaced b-trees.
        let _ = connection.execute_batch("VACUUM");
    }
    Ok(())
}

/// Checks the structure of a table, and compares it with its indexes.
fn check_integrity(connection: &Connection, table_name: &str) -> Result<(), Error> {
    let sql =
        "SELECT min(integrity_check) FROM pragma_integrity_check(?) WHERE integrity_check <> 'ok'";
    let problem: Option<String> = connection.query_row(sql, [table_name], |row| row.get(0))?;
    problem.map_or(Ok(()), |problem| Err(Error::from_corruption(problem)))
}

/// Any other error, such as a failed read, may be temporary, so it must not cost a row.
fn ignore_corruption<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::StoreCorrupt(_)) => Ok(None),
        result => result.map(Some),
    }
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
        check_integrity(&transaction, name)?;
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
