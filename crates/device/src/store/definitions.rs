//! The derived and composed definitions through which stored rows were shown, so that they can be
//! shown in the same way after the catalog has changed.

use std::sync::Arc;

use muster_plan::DefinitionId;
use rusqlite::{Connection, OptionalExtension};

use super::confirmed::{delete_query, delete_unused_checkpoints};
use super::shown_writes::hash_key;
use super::{ConfirmedStore, RecordId, decode_json, encode_json};
use crate::Error;
use crate::definition::Definition;

/// `input_ids` joins the ids of the input plans. A higher `version` is a later catalog.
/// `parent_name` is NULL for a composed query, and for one that has left the catalog.
pub(super) const MIGRATION: &str = "
    CREATE TABLE definitions (
        id INTEGER PRIMARY KEY, name TEXT NOT NULL, version INTEGER NOT NULL,
        is_current INTEGER NOT NULL, parent_name TEXT, input_ids BLOB NOT NULL, json TEXT NOT NULL);
    CREATE INDEX definitions_by_name ON definitions (name);
    CREATE TABLE shown_definitions (key_hash INTEGER NOT NULL UNIQUE, definition_id INTEGER NOT NULL);
";

const SHOWN_DEFINITION_COUNT_MAX: u64 = 2000;

impl ConfirmedStore {
    /// Makes these the current definitions. If that changes anything, it is a part of the batch.
    pub fn save_definitions<'a>(
        &mut self,
        definitions: impl Iterator<Item = &'a (i64, Arc<Definition>)>,
        query_names: &[&str],
    ) -> Result<(), Error> {
        let mut definitions = Vec::from_iter(definitions);
        definitions.sort_by_key(|(id, _)| *id);
        let sql = "SELECT id FROM definitions WHERE is_current ORDER BY id";
        let stored_ids: Vec<i64> = self
            .connection
            .prepare(sql)?
            .query_map([], |row| row.get(0))?
            .collect::<Result<_, _>>()?;
        if stored_ids.iter().eq(definitions.iter().map(|(id, _)| id)) {
            return Ok(());
        }
        let sql = "SELECT coalesce(max(version), 0) + 1 FROM definitions";
        let version: i64 = self.connection.query_row(sql, [], |row| row.get(0))?;
        self.execute_in_batch("UPDATE definitions SET is_current = 0 WHERE is_current", [])?;
        self.execute_in_batch(
            "UPDATE definitions SET parent_name = NULL WHERE name NOT IN (SELECT value FROM json_each(?))",
            [encode_json(&query_names)],
        )?;
        for (id, definition) in definitions {
            let parent_name = match &**definition {
                Definition::Derived { parent, .. } => Some(&*parent.name),
                Definition::Composed { .. } => None,
            };
            let input_ids =
                Vec::from_iter(definition.get_input_plans().iter().flat_map(|plan| plan.id.0));
            let (name, json) = (&**definition.get_name(), encode_json(definition));
            self.execute_in_batch(
                "REPLACE INTO definitions VALUES (?, ?, ?, 1, ?, ?, ?)",
                (id, name, version, parent_name, input_ids, json),
            )?;
        }
        Ok(())
    }

    /// The definitions of `name` other than `current_id`, with whether the query `key` has last
    /// shown each. That one is first, and the others follow from the newest.
    pub fn load_earlier_definitions(
        &self,
        (name, key): (&str, &str),
        current_id: Option<i64>,
    ) -> Result<Vec<(Definition, bool)>, Error> {
        let mut statement = self.connection.prepare_cached(
            "SELECT json, id IS (SELECT definition_id FROM shown_definitions WHERE key_hash = ?) AS is_shown
             FROM definitions WHERE name = ? AND id IS NOT ? ORDER BY is_shown DESC, version DESC",
        )?;
        let definitions = statement.query_and_then((hash_key(key), name, current_id), |row| {
            Ok((decode_json(&row.get::<_, String>(0)?)?, row.get(1)?))
        })?;
        definitions.collect()
    }

    /// The query `key` shows this definition, or without one its own membership. It is a part of the batch.
    pub fn save_shown_definition(&self, key: &str, id: Option<i64>) -> Result<(), Error> {
        let sql = "SELECT definition_id FROM shown_definitions WHERE key_hash = ?";
        let key_hash = hash_key(key);
        let stored_id =
            self.connection.prepare_cached(sql)?.query_row([key_hash], |row| row.get(0));
        match id {
            _ if stored_id.optional()? == id => 0,
            None => self
                .execute_in_batch("DELETE FROM shown_definitions WHERE key_hash = ?", [key_hash])?,
            Some(id) => self
                .execute_in_batch("REPLACE INTO shown_definitions VALUES (?, ?)", (key_hash, id))?,
        };
        Ok(())
    }

    /// The key under which the store has a membership of the query `key` with this plan.
    pub fn find_stored_key(
        &self,
        key: &str,
        plan_id: DefinitionId,
    ) -> Result<Option<String>, Error> {
        let sql = "SELECT key FROM queries WHERE key IN (?1, ?1 || hex(?2)) AND plan_id = ?2 ORDER BY key";
        let mut statement = self.connection.prepare_cached(sql)?;
        Ok(statement.query_row((key, plan_id.0), |row| row.get(0)).optional()?)
    }

    /// Deletes what the query `key` has stored for its earlier versions. `own_id` is its record if
    /// its current version has a membership. It is a part of the batch.
    pub fn delete_earlier_rows(
        &mut self,
        key: &str,
        own_id: Option<RecordId>,
    ) -> Result<(), Error> {
        let sql = "SELECT id FROM queries WHERE key = ? AND id IS NOT ?";
        let id = self.connection.query_row(sql, (key, own_id), |row| row.get(0)).optional()?;
        if let Some(id) = id {
            (self.last_group, self.has_unused_space, self.has_unused_segments) = (None, true, true);
            retire_query(self.get_batch()?, id)?;
            self.execute_in_batch("DELETE FROM sets WHERE key = ?", [key])?;
            delete_unused_checkpoints(&self.connection)?;
        }
        let sql = "DELETE FROM retained_rows WHERE key = ? AND query_id IS NOT ?";
        self.execute_in_batch(sql, (key, own_id)).map(drop)
    }

    /// Deletes the record that [`retire_query`] has kept under `retired_key`. It is a part of the batch.
    pub fn delete_retired_query(&mut self, retired_key: &str) -> Result<(), Error> {
        let mut statement =
            self.connection.prepare_cached("SELECT id FROM queries WHERE key = ?")?;
        let id = statement.query_row([retired_key], |row| row.get(0)).optional()?;
        drop(statement);
        let Some(id) = id else { return Ok(()) };
        (self.last_group, self.has_unused_space, self.has_unused_segments) = (None, true, true);
        delete_query(self.get_batch()?, id)?;
        self.execute_in_batch("DELETE FROM sets WHERE key = ?", [retired_key])?;
        delete_unused_checkpoints(&self.connection)
    }

    /// Deletes the earlier definitions that no query would show. `plan_ids` are the catalog's.
    pub fn expire_definitions(&mut self, plan_ids: &[DefinitionId]) -> Result<(), Error> {
        self.connection.execute(
            "DELETE FROM shown_definitions WHERE rowid IN (
                 SELECT rowid FROM shown_definitions ORDER BY rowid DESC LIMIT -1 OFFSET ?)",
            [SHOWN_DEFINITION_COUNT_MAX],
        )?;
        self.connection.execute(
            "DELETE FROM definitions WHERE NOT is_current AND NOT EXISTS (
                 SELECT 1 FROM queries WHERE instr(input_ids, plan_id) AND (NOT instr(?, plan_id)
                     OR definitions.id IN (SELECT definition_id FROM shown_definitions)))",
            [Vec::from_iter(plan_ids.iter().flat_map(|id| id.0))],
        )?;
        Ok(())
    }
}

/// The key under which [`retire_query`] keeps the rows that the query `key` had with this plan.
pub(crate) fn format_retired_key(key: &str, plan_id: DefinitionId) -> String {
    format!("{key}{:016X}", u64::from_be_bytes(plan_id.0))
}

/// Frees the key of record `id` for another plan. Its rows stay under another key, as a closed query
/// does, if a query was derived from it whose next version does not arrive together with its successor.
pub(super) fn retire_query(transaction: &Connection, id: RecordId) -> Result<(), Error> {
    let mut find_keys = transaction.prepare_cached(
        "SELECT key, key || hex(plan_id) FROM queries WHERE id = ? AND EXISTS (
             SELECT 1 FROM definitions AS old
             WHERE input_ids = plan_id AND parent_name IS NOT NULL AND NOT EXISTS (
                 SELECT 1 FROM definitions AS new
                 WHERE is_current AND new.name = old.name AND new.parent_name = old.parent_name))",
    )?;
    let keys: Option<(String, String)> =
        find_keys.query_row([id], |row| row.try_into()).optional()?;
    let Some((key, new_key)) = keys else { return delete_query(transaction, id) };
    let sql = "SELECT id FROM queries WHERE key = ?";
    if let Some(older_id) = transaction.query_row(sql, [&new_key], |row| row.get(0)).optional()? {
        delete_query(transaction, older_id)?;
    }
    transaction.execute("DELETE FROM sets WHERE key = ?", [&new_key])?;
    let sql =
        "INSERT INTO sets (key, plan_id) SELECT ?, plan_id FROM queries WHERE id = ? AND is_set";
    if transaction.execute(sql, (&new_key, id))? > 0 {
        transaction.execute(
            "INSERT INTO set_pages SELECT sign(set_id) * ?, page_id, 1, 1 FROM sets, set_pages
             WHERE key = ? AND set_id IN (id, -id) AND is_shown",
            (transaction.last_insert_rowid(), &key),
        )?;
    }
    for sql in [
        "UPDATE queries SET key = ? WHERE key = ?",
        "UPDATE retained_rows SET key = ? WHERE key = ?",
    ] {
        transaction.execute(sql, (&new_key, &key))?;
    }
    Ok(())
}
