//! Deletes confirmed data to free disk space, or because the device may no longer have it.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use foldhash::HashMap;
use muster_plan::{DefinitionId, QueryPlan, Value, decode_row};

use super::confirmed::{delete_query, delete_unused_checkpoints};
use super::entries::merge_log;
use super::parity::{ParityCursor, ParityGroupId};
use super::{ConfirmedStore, RecordId, decode_json, encode_json};
use crate::Error;
use crate::binding::Binding;
use crate::sets::PageId;

/// One transaction's part of the log stays far below the reserve.
const EVICTED_PAGE_COUNT_MAX: usize = 16;
const VACUUMED_PAGE_COUNT_MAX: u32 = 64;

/// How much an eviction may delete. Each scope includes the earlier ones.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum EvictionScope {
    /// No row, only space that is already unused.
    FreePages = -1,
    /// After the parity of all sets.
    ClosedSets = 0,
    UnfinishedDownloads = 1,
    /// Also the sets that are shown, and then the lists that maintenance has found closed.
    UnusedLists = 2,
    AllButOpenLists = 3,
}

/// What one transaction deletes.
pub(crate) enum Victim {
    Parity(Vec<ParityGroupId>),
    /// A set that lacks some pages is `loading`, and downloads only those again.
    Pages(Vec<PageId>),
    List(RecordId),
}

pub(crate) struct Download {
    pub key: String,
    pub plan_id: DefinitionId,
    /// Those of its last manifest. `None` if a release that did not store them has started it.
    pub parameters: Option<Vec<Value>>,
}

impl ConfirmedStore {
    /// What `scope` allows to delete, in the order of eviction.
    pub fn list_victims(
        &self,
        open_keys: &[&str],
        scope: EvictionScope,
    ) -> Result<Vec<Victim>, Error> {
        let values = (encode_json(&open_keys), scope as i8);
        let list_ids = |sql| -> rusqlite::Result<Vec<i64>> {
            self.connection.prepare(sql)?.query_map(values.clone(), |row| row.get(0))?.collect()
        };
        let page_ids = list_ids(
            "SELECT page_id FROM (
                 SELECT page_id, max(key IN (SELECT value FROM json_each(?1))) AS is_open,
                        max(is_shown) AS is_shown
                 FROM set_pages JOIN sets ON sets.id = abs(set_id) GROUP BY page_id)
             WHERE is_open * (1 + is_shown) <= ?2 ORDER BY is_open, is_shown, page_id DESC",
        )?;
        let record_ids = list_ids(
            "SELECT q.id FROM queries AS q LEFT JOIN checkpoints AS c ON c.id = checkpoint_id
             WHERE ?2 >= 2 + (unsubscribed_at_ms IS NULL) AND NOT is_set
               AND key NOT IN (SELECT value FROM json_each(?1))
             ORDER BY unsubscribed_at_ms NULLS LAST, ordinal",
        )?;
        let pages = page_ids.chunks(EVICTED_PAGE_COUNT_MAX).map(|ids| Victim::Pages(ids.into()));
        let mut group_ids = self.list_parity_groups()?;
        group_ids.retain(|_| scope > EvictionScope::FreePages);
        let parity = group_ids.chunks(EVICTED_PAGE_COUNT_MAX).map(|ids| Victim::Parity(ids.into()));
        Ok(parity.chain(pages).chain(record_ids.into_iter().map(Victim::List)).collect())
    }

    /// Whether the file can shrink without an eviction.
    pub fn has_free_pages(&self) -> Result<bool, Error> {
        let sql = "SELECT freelist_count > 0 OR EXISTS (SELECT 1 FROM unused_pages)
                   FROM pragma_freelist_count";
        Ok(self.connection.query_row(sql, [], |row| row.get(0))?)
    }

    /// Deletes a prefix of `victims`, until the file has shrunk by `size` bytes. Returns whether it
    /// has shrunk at all.
    pub fn evict(&mut self, victims: Vec<Victim>, size: u64) -> Result<bool, Error> {
        let (first_size, mut victims) = (self.get_file_size()?, victims.into_iter());
        loop {
            self.finish_batch()?;
            self.truncate_log()?;
            let freed_size = first_size.saturating_sub(self.get_file_size()?);
            if freed_size > size {
                return Ok(true);
            }
            if self.vacuum_pages(VACUUMED_PAGE_COUNT_MAX)? || self.delete_unused_pages(false)? {
                continue;
            }
            match victims.next() {
                Some(Victim::Parity(ids)) => {
                    self.parity_cursor = None;
                    ids.into_iter().try_for_each(|id| self.delete_parity_group(id))?
                }
                Some(Victim::Pages(ids)) => {
                    ids.into_iter().try_for_each(|id| self.remove_page(id))?
                }
                Some(Victim::List(id)) => self.delete_query(id)?,
                None => return Ok(freed_size > 0),
            }
        }
    }

    pub fn get_file_size(&self) -> Result<u64, Error> {
        let sql = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
        Ok(self.connection.query_row(sql, [], |row| row.get(0))?)
    }

    pub fn truncate_log(&self) -> Result<(), Error> {
        Ok(self.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?)
    }

    /// The plan and parameters of every stored query.
    pub fn load_bindings(&self) -> Result<Vec<(RecordId, Binding)>, Error> {
        let sql =
            "SELECT q.id, parameters, json FROM queries AS q JOIN plans AS p ON p.id = plan_id";
        let mut plans = HashMap::<String, Arc<QueryPlan>>::default();
        let mut statement = self.connection.prepare(sql)?;
        let bindings = statement.query_and_then([], |row| {
            let (id, parameters, json): (_, Vec<u8>, String) = row.try_into()?;
            let plan = match plans.entry(json) {
                Entry::Occupied(entry) => entry.get().clone(),
                Entry::Vacant(entry) => {
                    let plan = decode_json(entry.key())?;
                    entry.insert(plan).clone()
                }
            };
            Ok((id, Binding::new(plan, decode_row(&parameters).map_err(Error::from_corruption)?)))
        })?;
        bindings.collect()
    }

    /// The sets that have a page or a manifest beyond their confirmed membership.
    pub fn list_downloads(&self) -> Result<Vec<Download>, Error> {
        let mut statement = self.connection.prepare(
            "SELECT key, plan_id, parameters FROM sets WHERE id IN (SELECT set_id FROM set_manifests)
             OR EXISTS (SELECT 1 FROM set_pages WHERE set_id IN (id, -id) AND NOT is_shown)",
        )?;
        let downloads = statement.query_and_then([], |row| {
            let (key, plan_id, parameters): (_, _, Option<Vec<u8>>) = row.try_into()?;
            let parameters = parameters.and_then(|parameters| decode_row(&parameters).ok());
            Ok(Download { key, plan_id: DefinitionId(plan_id), parameters })
        })?;
        downloads.collect()
    }

    /// Deletes the queries, and the unconfirmed pages of the sets `download_keys`. Their bytes
    /// have left the file when [`Self::is_scrubbing`] is false again.
    pub fn erase_queries(
        &mut self,
        ids: &[RecordId],
        download_keys: &[String],
    ) -> Result<(), Error> {
        self.last_group = None;
        self.start_scrubbing()?;
        let transaction = self.connection.transaction()?;
        for &id in ids {
            transaction.execute(
                "DELETE FROM sets WHERE key = (SELECT key FROM queries WHERE id = ?)",
                [id],
            )?;
            delete_query(&transaction, id)?;
        }
        delete_unused_checkpoints(&transaction)?;
        for key in download_keys {
            for sql in [
                "DELETE FROM sets WHERE key = ?1 AND key NOT IN (SELECT key FROM queries WHERE is_set)",
                "DELETE FROM set_manifests WHERE set_id IN (SELECT id FROM sets WHERE key = ?1)",
                "DELETE FROM set_pages WHERE abs(set_id) IN (SELECT id FROM sets WHERE key = ?1) AND NOT is_shown",
            ] {
                transaction.execute(sql, [key])?;
            }
        }
        transaction.execute("UPDATE owner SET has_fragments = 1", [])?;
        transaction.commit()?;
        self.truncate_log()
    }

    /// After an erasure, rewrites the tables whose used pages can have bytes of rows that were deleted
    /// earlier. It needs space for a copy of them. Returns whether it has started scrubbing.
    pub fn erase_fragments(&mut self) -> Result<bool, Error> {
        if !self
            .connection
            .query_row("SELECT has_fragments FROM owner", [], |row| row.get::<_, bool>(0))?
        {
            return Ok(false);
        }
        self.finish_batch()?;
        self.start_scrubbing()?;
        let transaction = self.connection.transaction()?;
        let rewrites =
            ["entries", "entry_changes", "pages", "page_edits", "set_manifests", "retained_rows"]
                .map(|table| {
                    format!(
                        "CREATE TABLE kept_rows AS SELECT * FROM {table};
                 DELETE FROM {table};
                 INSERT INTO {table} SELECT * FROM kept_rows;
                 DROP TABLE kept_rows;"
                    )
                });
        let sql = rewrites.concat()
            + "DELETE FROM parity_groups; DELETE FROM parity_members;
               UPDATE owner SET has_fragments = 0";
        self.parity_cursor = Some(ParityCursor::default());
        let result = merge_log(&transaction).and_then(|()| {
            Ok(transaction.execute_batch(&sql).and_then(|()| transaction.commit())?)
        });
        self.truncate_log()?;
        result.map(|()| true)
    }

    /// Makes [`Self::reclaim_space`] overwrite what it deletes, and keep no free page.
    pub fn start_scrubbing(&mut self) -> Result<(), Error> {
        (self.is_scrubbing, self.has_unused_space, self.has_unused_segments) = (true, true, true);
        Ok(self.connection.pragma_update(None, "secure_delete", true)?)
    }

    pub fn is_scrubbing(&self) -> bool {
        self.is_scrubbing
    }

    pub(super) fn finish_scrubbing(&mut self) -> Result<(), Error> {
        if self.is_scrubbing {
            self.finish_batch()?;
            self.truncate_log()?;
            self.connection.pragma_update(None, "secure_delete", "FAST")?;
            self.is_scrubbing = false;
        }
        Ok(())
    }
}
