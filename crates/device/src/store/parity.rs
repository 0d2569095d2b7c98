//! Restores a damaged page of a large set without a network.
//!
//! The rows that make up the pages are *members* of parity groups. A group stores the XOR of its
//! members' encodings, so the others give any one of them.

use bytes::Bytes;
use muster_protocol::{append_item, decode_items};
use rusqlite::OptionalExtension;
use rusqlite::types::{Value, ValueRef};
use serde::{Deserialize, Serialize};

use super::ConfirmedStore;
use super::damage::hash_bytes;
use crate::Error;
use crate::sets::PageId;

/// The members of a group have one `size_class`, so its parity is less than twice as long as each.
pub(super) const MIGRATION: &str = "
    CREATE TABLE parity_groups (
        id INTEGER PRIMARY KEY, size_class INTEGER NOT NULL, free_count INTEGER NOT NULL,
        parity BLOB NOT NULL);
    CREATE INDEX open_parity_groups ON parity_groups (size_class) WHERE free_count > 0;
    CREATE TABLE parity_members (
        id INTEGER PRIMARY KEY, group_id INTEGER NOT NULL, size INTEGER NOT NULL,
        checksum INTEGER NOT NULL);
    CREATE INDEX parity_members_by_group ON parity_members (group_id);
";

const MEMBER_COUNT_MAX: i64 = 16;
/// The bytes after which a task adds no further member. A deletion rewrites no larger member's parity.
const TASK_SIZE_MAX: usize = 128 << 10;

pub(crate) type ParityGroupId = i64;

/// For each [`PageTable`], the id up to which every row has been added to a group.
pub(super) type ParityCursor = [PageId; 3];

#[derive(Clone, Copy)]
pub(super) enum PageTable {
    Descriptions,
    Data,
    Edits,
}

const PAGE_TABLES: [PageTable; 3] = [PageTable::Descriptions, PageTable::Data, PageTable::Edits];

#[derive(Serialize, Deserialize)]
pub(super) enum StoredValue {
    Integer(i64),
    Blob(Bytes),
}

struct Member {
    id: i64,
    group_id: ParityGroupId,
    size: usize,
    checksum: i64,
}

impl PageTable {
    /// The name of the table, and those of its immutable columns.
    fn get_names(self) -> (&'static str, &'static str) {
        match self {
            Self::Descriptions => ("pages", "first_key, last_key, digest, row_count, checksum"),
            Self::Data => ("page_data", "entries"),
            Self::Edits => ("page_edits", "data_id, edits"),
        }
    }

    fn get_member_id(self, row_id: PageId) -> i64 {
        row_id.wrapping_mul(PAGE_TABLES.len() as i64).wrapping_add(self as i64)
    }
}

impl ConfirmedStore {
    /// Adds a few rows to groups, and returns whether there was one. It uses a transaction of its
    /// own, so that a full disk only pauses it.
    pub fn advance_parity(&mut self) -> Result<bool, Error> {
        let Some(mut cursor) = self.parity_cursor.filter(|_| !self.is_scrubbing) else {
            return Ok(false);
        };
        self.finish_batch()?;
        let result = (self.add_members(&mut cursor))
            .and_then(|has_added| self.finish_batch().map(|()| has_added));
        self.parity_cursor = result.is_ok().then_some(cursor);
        result.or_else(|_| self.abort_batch().map(|()| false))
    }

    /// Ends the pause that follows a failure or an eviction.
    pub fn resume_parity(&mut self) {
        self.parity_cursor.get_or_insert_default();
    }

    fn add_members(&self, cursor: &mut ParityCursor) -> Result<bool, Error> {
        for (table, last_id) in PAGE_TABLES.into_iter().zip(cursor) {
            let sql =
                format!("SELECT id FROM {} WHERE id > ? ORDER BY id LIMIT 64", table.get_names().0);
            let (row_ids, mut size) = (self.list_ids(&sql, [*last_id])?, 0);
            for &row_id in &row_ids {
                if size <= TASK_SIZE_MAX {
                    size += self.add_member(table.get_member_id(row_id))?;
                    *last_id = row_id;
                }
            }
            if !row_ids.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the size of the member, or 0 if it has a group already or cannot be read.
    fn add_member(&self, id: i64) -> Result<usize, Error> {
        if self.find_member(id)?.is_some() {
            return Ok(0);
        }
        let Some(bytes) = self.encode_member(id) else { return Ok(0) };
        let size_class = bytes.len().max(128).ilog2();
        let sql = "SELECT id FROM parity_groups WHERE size_class = ? AND free_count > 0 LIMIT 1";
        let group_id = match self.list_ids(sql, [size_class])?.pop() {
            Some(group_id) => group_id,
            None => {
                let sql = "INSERT INTO parity_groups VALUES (NULL, ?, ?, x'')";
                self.execute_in_batch(sql, (size_class, MEMBER_COUNT_MAX))?;
                self.connection.last_insert_rowid()
            }
        };
        self.update_parity(group_id, self.load_parity(group_id)?, &bytes, -1)?;
        let values = (id, group_id, bytes.len(), hash_bytes(&bytes));
        self.execute_in_batch("INSERT INTO parity_members VALUES (?, ?, ?, ?)", values)?;
        Ok(bytes.len())
    }

    /// Call it before a row is deleted. Without `keeps_group` it needs almost no space, and the other
    /// members have no parity until [`Self::advance_parity`] adds them again.
    pub(super) fn remove_member(
        &mut self,
        (table, row_id): (PageTable, PageId),
        keeps_group: bool,
    ) -> Result<(), Error> {
        let Some(member) = self.find_member(table.get_member_id(row_id))? else { return Ok(()) };
        if keeps_group
            && member.size <= TASK_SIZE_MAX
            && !self.list_other_members(&member)?.is_empty()
            && let Some((bytes, _)) = self.read_member(&member)
            && let Ok(parity) = self.load_parity(member.group_id)
        {
            self.update_parity(member.group_id, parity, &bytes, 1)?;
            self.execute_in_batch("DELETE FROM parity_members WHERE id = ?", [member.id])?;
            return Ok(());
        }
        self.delete_parity_group(member.group_id)
    }

    pub(super) fn list_parity_groups(&self) -> Result<Vec<ParityGroupId>, Error> {
        self.list_ids("SELECT DISTINCT group_id FROM parity_members", [])
    }

    pub(super) fn delete_parity_group(&mut self, id: ParityGroupId) -> Result<(), Error> {
        self.parity_cursor = self.parity_cursor.map(|_| ParityCursor::default());
        self.execute_in_batch("DELETE FROM parity_members WHERE group_id = ?", [id])?;
        self.execute_in_batch("DELETE FROM parity_groups WHERE id = ?", [id]).map(drop)
    }

    /// The values that a row had when it joined its group, even if it is damaged by now. `None` if it
    /// has no group, or if another part of the group is damaged too.
    pub(super) fn read_verified_row(
        &self,
        table: PageTable,
        row_id: PageId,
    ) -> Option<Vec<StoredValue>> {
        let member = self.find_member(table.get_member_id(row_id)).ok()??;
        let (bytes, is_damaged) = self.read_member(&member)?;
        let values = decode_items(&bytes).ok()?;
        // A failure could roll back an open batch. Outside of one, the next read repeats the repair.
        if is_damaged && !self.is_in_transaction() {
            let _ = self.repair_row(table, row_id, &values);
        }
        Some(values)
    }

    fn repair_row(
        &self,
        table: PageTable,
        row_id: PageId,
        values: &[StoredValue],
    ) -> rusqlite::Result<usize> {
        let ((name, columns), placeholders) =
            (table.get_names(), vec!["?"; values.len()].join(","));
        let parameters = values.iter().map(|value| match value {
            StoredValue::Integer(integer) => Value::Integer(*integer),
            StoredValue::Blob(bytes) => Value::Blob(bytes.to_vec()),
        });
        self.connection.execute(
            &format!("UPDATE {name} SET ({columns}) = ({placeholders}) WHERE id = ?"),
            rusqlite::params_from_iter(parameters.chain([row_id.into()])),
        )
    }

    /// The encoding that has the member's checksum, and whether it had to be computed from the parity.
    fn read_member(&self, member: &Member) -> Option<(Vec<u8>, bool)> {
        let is_intact = |bytes: &Vec<u8>| hash_bytes(bytes) == member.checksum;
        if let Some(bytes) = self.encode_member(member.id).filter(is_intact) {
            return Some((bytes, false));
        }
        let mut bytes = self.load_parity(member.group_id).ok()?;
        for id in self.list_other_members(member).ok()? {
            xor_bytes(&mut bytes, &self.encode_member(id)?);
        }
        bytes.truncate(member.size);
        is_intact(&bytes).then_some((bytes, true))
    }

    /// `None` if the row of member `id` is missing or cannot be read.
    fn encode_member(&self, id: i64) -> Option<Vec<u8>> {
        let table_count = PAGE_TABLES.len() as i64;
        let (name, columns) = PAGE_TABLES[id.rem_euclid(table_count) as usize].get_names();
        let sql = format!("SELECT {columns} FROM {name} WHERE id = ?");
        let encode_row = |row: &rusqlite::Row| {
            let mut bytes = Vec::new();
            for index in 0..row.as_ref().column_count() {
                let value = match row.get_ref(index)? {
                    ValueRef::Integer(integer) => StoredValue::Integer(integer),
                    other => StoredValue::Blob(Bytes::copy_from_slice(other.as_blob()?)),
                };
                append_item(&value, &mut bytes);
            }
            Ok(bytes)
        };
        self.connection.prepare_cached(&sql).ok()?.query_row([id / table_count], encode_row).ok()
    }

    fn find_member(&self, id: i64) -> Result<Option<Member>, Error> {
        let sql = "SELECT group_id, size, checksum FROM parity_members WHERE id = ?";
        let row = self.connection.prepare_cached(sql)?.query_row([id], |row| row.try_into());
        Ok(row.optional()?.map(|(group_id, size, checksum)| Member {
            id,
            group_id,
            size,
            checksum,
        }))
    }

    fn list_other_members(&self, member: &Member) -> Result<Vec<i64>, Error> {
        let sql = "SELECT id FROM parity_members WHERE group_id = ? AND id <> ?";
        self.list_ids(sql, (member.group_id, member.id))
    }

    fn load_parity(&self, id: ParityGroupId) -> Result<Vec<u8>, Error> {
        let sql = "SELECT parity FROM parity_groups WHERE id = ?";
        Ok(self.connection.prepare_cached(sql)?.query_row([id], |row| row.get(0))?)
    }

    /// Adds a member's `bytes` to `parity`, which group `id` has, or removes them.
    fn update_parity(
        &self,
        id: ParityGroupId,
        mut parity: Vec<u8>,
        bytes: &[u8],
        free_count_change: i64,
    ) -> Result<(), Error> {
        xor_bytes(&mut parity, bytes);
        let sql = "UPDATE parity_groups SET parity = ?, free_count = free_count + ? WHERE id = ?";
        self.execute_in_batch(sql, (parity, free_count_change, id)).map(drop)
    }

    fn list_ids(&self, sql: &str, parameters: impl rusqlite::Params) -> Result<Vec<i64>, Error> {
        let mut statement = self.connection.prepare_cached(sql)?;
        Ok(statement.query_map(parameters, |row| row.get(0))?.collect::<Result<_, _>>()?)
    }
}

/// The shorter operand counts as padded with zeros.
fn xor_bytes(target: &mut Vec<u8>, bytes: &[u8]) {
    target.resize(target.len().max(bytes.len()), 0);
    target.iter_mut().zip(bytes).for_each(|(left, right)| *left ^= right);
}
