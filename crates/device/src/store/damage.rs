//! Finds damage in the queue's file, whose pages SQLite stores without checksums.

use muster_plan::{Catalog, DefinitionId, MutationPlan, decode_call_ids, decode_row};
use rusqlite::Connection;
use rusqlite::types::ValueRef;
use xxhash_rust::xxh3::xxh3_64;

use super::raw_file::RawFile;
use super::{Queue, encode_json, has_checksum, hash_values};
use crate::Error;

pub(super) const MIGRATION: &str = "
    ALTER TABLE mutations ADD parameters_checksum INTEGER;
    ALTER TABLE mutations ADD images_checksum INTEGER;
    ALTER TABLE plans ADD checksum INTEGER;
    ALTER TABLE catalog ADD checksum INTEGER;
    ALTER TABLE rejections ADD arguments_checksum INTEGER;
    ALTER TABLE rejections ADD verdict_checksum INTEGER;
    ALTER TABLE rejections ADD parameters BLOB;
    ALTER TABLE rejections ADD parameters_checksum INTEGER";

/// How `integrity_check` reports a page that the disk has not returned.
const READ_FAILURE_REPORTS: [&str; 2] = ["unable to get the page", "failed to get page"];

/// Checks the structure of a table or of the whole file, and compares the tables with their indexes.
pub(super) fn check_integrity(
    connection: &Connection,
    table_name: Option<&str>,
) -> Result<(), Error> {
    let argument = table_name.map_or(i32::MAX.to_string(), |name| format!("'{name}'"));
    let mut statement = connection.prepare(&format!("PRAGMA integrity_check({argument})"))?;
    // A repair leaves unused pages if the disk has no room for its `VACUUM`.
    let is_problem =
        |line: &&str| *line != "ok" && !line.starts_with("***") && !line.ends_with("never used");
    // The first problem ends the check, whose later steps would read the damaged cells.
    for report in statement.query_map([], |row| row.get::<_, String>(0))? {
        if let Some(problem) = report?.lines().find(is_problem) {
            if READ_FAILURE_REPORTS.iter().any(|text| problem.contains(text)) {
                return Err(Error::from_read_failure());
            }
            return Err(Error::from_corruption(problem));
        }
    }
    scan_partial_indexes(connection, table_name)
}

/// `integrity_check` accepts an empty interior page whose child is 0, and reads a partial index only
/// for the rows that it must have.
fn scan_partial_indexes(connection: &Connection, table_name: Option<&str>) -> Result<(), Error> {
    let sql = "SELECT format('SELECT count(*) FROM %s INDEXED BY %s', tbl_name, name)
                      || substr(sql, instr(sql, ' WHERE '))
               FROM sqlite_schema
               WHERE type = 'index' AND instr(sql, ' WHERE ') AND tbl_name = coalesce(?, tbl_name)";
    for scan in connection.prepare(sql)?.query_map([table_name], |row| row.get::<_, String>(0))? {
        connection.query_row(&scan?, [], |_| Ok(()))?;
    }
    Ok(())
}

/// Any other error, such as a failed read, may be temporary, so it must not cost a row.
pub(super) fn ignore_corruption<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::StoreCorrupt(_)) => Ok(None),
        result => result.map(Some),
    }
}

pub(super) fn hash_bytes(bytes: impl AsRef<[u8]>) -> i64 {
    xxh3_64(bytes.as_ref()).cast_signed()
}

/// Column `index` of `row`, or `None` if the next column is not its checksum.
pub(super) fn read_verified_bytes<'a>(row: &'a rusqlite::Row, index: usize) -> Option<&'a [u8]> {
    let (ValueRef::Blob(bytes) | ValueRef::Text(bytes)) = row.get_ref(index).ok()? else {
        return None;
    };
    has_checksum(row.get_ref(index + 1).ok()?, hash_bytes(bytes)).then_some(bytes)
}

/// Columns `index` and `index + 1` of `row`, or `None` if the next column is not their checksum.
pub(super) fn read_verified_texts<'a>(
    row: &'a rusqlite::Row,
    index: usize,
) -> Option<(&'a str, &'a str)> {
    let read_text = |index: usize| row.get_ref(index).ok()?.as_str().ok();
    let texts = (read_text(index)?, read_text(index + 1)?);
    has_checksum(row.get_ref(index + 2).ok()?, hash_values(&texts)).then_some(texts)
}

impl Queue {
    /// Reads from the disk, past SQLite's cache.
    pub fn check_readable(&self) -> Result<(), Error> {
        RawFile::new(&self.connection)?.read_bytes::<1>(0).map(drop)
    }

    /// Gives checksums to the pending writes and the reports of an earlier release.
    pub fn add_missing_checksums(&mut self) -> Result<(), Error> {
        let condition = "id > (SELECT verified_id FROM device) AND parameters_checksum IS NULL";
        self.rewrite_mutations(condition, |connection, id| {
            let mut select = connection
                .prepare_cached("SELECT parameters, images FROM mutations WHERE id = ?")?;
            let (parameters, images): (Vec<u8>, Vec<u8>) =
                select.query_row([id], |row| row.try_into())?;
            let sql =
                "UPDATE mutations SET parameters_checksum = ?, images_checksum = ? WHERE id = ?";
            connection.prepare_cached(sql)?.execute((
                hash_bytes(parameters),
                hash_bytes(images),
                id,
            ))
        })?;
        let transaction = self.connection.transaction()?;
        let hash_report = |row: &rusqlite::Row| {
            let hash_texts =
                |index| read_verified_texts(row, index).map_or(0, |texts| hash_values(&texts));
            Ok([hash_texts(0), hash_texts(3), row.get(6)?])
        };
        let sql = "SELECT name, arguments, NULL, code, reason, NULL, mutation_id FROM rejections
                   WHERE arguments_checksum IS NULL AND verdict_checksum IS NULL";
        let rows: Vec<_> =
            transaction.prepare(sql)?.query_map([], hash_report)?.collect::<Result<_, _>>()?;
        for values in rows {
            let sql = "UPDATE rejections SET arguments_checksum = ?, verdict_checksum = ? WHERE mutation_id = ?";
            transaction.prepare_cached(sql)?.execute(values)?;
        }
        Ok(transaction.commit()?)
    }

    /// Replaces each damaged plan that `catalog` has too, or all of whose calls it has.
    pub fn repair_plans(&self, catalog: &Catalog) -> Result<(), Error> {
        let mut statement = self.connection.prepare("SELECT id, json, checksum FROM plans")?;
        let plans: Vec<([u8; 8], bool)> = statement
            .query_map([], |row| Ok((row.get(0)?, read_verified_bytes(row, 1).is_none())))?
            .collect::<Result<_, _>>()?;
        let find_plan = |id| catalog.mutations.iter().find(|plan| plan.id == id).cloned();
        let compose_plan = |id: DefinitionId| {
            let sql = "SELECT parameters FROM mutations WHERE plan_id = ? ORDER BY id DESC LIMIT 1";
            let parameters: Vec<u8> =
                self.connection.query_row(sql, [id.0], |row| row.get(0)).ok()?;
            let call_ids = decode_call_ids(id, &decode_row(&parameters).ok()?)?;
            let calls: Vec<_> = call_ids.into_iter().map(find_plan).collect::<Option<_>>()?;
            MutationPlan::create_transaction(&calls).ok().map(Into::into)
        };
        let damaged_ids = plans.into_iter().filter(|plan| plan.1).map(|(id, _)| DefinitionId(id));
        for plan in damaged_ids.filter_map(|id| find_plan(id).or_else(|| compose_plan(id))) {
            let (sql, json) =
                ("UPDATE plans SET json = ?, checksum = ? WHERE id = ?", encode_json(&plan));
            self.connection.execute(sql, (&json, hash_bytes(&json), plan.id.0))?;
        }
        Ok(())
    }
}
