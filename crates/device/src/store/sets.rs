//! The pages of large sets, in the file of the confirmed data.
//!
//! Changes to working pages are batched in transactions without an fsync: a power loss takes back
//! whole batches, which are downloaded again. A confirmation is durable like any checkpoint.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use muster_plan::{DefinitionId, Value, encode_row};
use muster_protocol::{Digest, apply_patch, decode_items, decompress_items};
use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};

use super::confirmed::{delete_unused_checkpoints, insert_query, write_checkpoint};
use super::parity::{PageTable, StoredValue};
use super::{CheckpointRecord, ConfirmedStore, RecordId, has_checksum, hash_values};
use crate::Error;
use crate::binding::Binding;
use crate::sets::{Page, PageId, SetError, compute_digest};

pub(super) const MIGRATION: &str = "
    ALTER TABLE queries ADD is_set INTEGER NOT NULL DEFAULT 0;
    CREATE TABLE sets (
        id INTEGER PRIMARY KEY, key TEXT NOT NULL, plan_id BLOB NOT NULL, working_digest BLOB);
    CREATE TABLE pages (
        id INTEGER PRIMARY KEY AUTOINCREMENT, first_key BLOB NOT NULL, last_key BLOB NOT NULL,
        digest BLOB NOT NULL, row_count INTEGER NOT NULL, checksum INTEGER NOT NULL,
        index_id INTEGER NOT NULL, document_id INTEGER NOT NULL);
    CREATE TABLE page_data (id INTEGER PRIMARY KEY, entries BLOB NOT NULL);
    CREATE TABLE page_edits (id INTEGER PRIMARY KEY, data_id INTEGER NOT NULL, edits BLOB NOT NULL);
    CREATE INDEX page_edits_by_data ON page_edits (data_id);
    CREATE TABLE set_pages (
        set_id INTEGER NOT NULL, page_id INTEGER NOT NULL,
        is_shown INTEGER NOT NULL, is_working INTEGER NOT NULL,
        PRIMARY KEY (set_id, page_id)) WITHOUT ROWID;
    CREATE INDEX set_pages_by_page ON set_pages (page_id);
    CREATE INDEX set_pages_changed ON set_pages (set_id) WHERE is_shown <> is_working;
    CREATE TABLE unused_pages (id INTEGER PRIMARY KEY);
    CREATE TRIGGER release_page AFTER DELETE ON set_pages
        WHEN NOT EXISTS (SELECT 1 FROM set_pages WHERE page_id = old.page_id)
        BEGIN INSERT OR IGNORE INTO unused_pages VALUES (old.page_id); END;
    CREATE TRIGGER release_set AFTER DELETE ON sets
        BEGIN DELETE FROM set_pages WHERE set_id IN (old.id, -old.id); END;
";

/// A row that an earlier release wrote has NULL in these columns, and is not verified.
pub(super) const CHECKSUM_MIGRATION: &str = "
    ALTER TABLE sets ADD parameters BLOB;
    ALTER TABLE pages ADD range_checksum INTEGER;
    ALTER TABLE pages ADD document_checksum INTEGER;
    ALTER TABLE segments ADD checksum INTEGER;
    ALTER TABLE checkpoints ADD checksum INTEGER;
";

/// A change at an index of a page's entries.
#[derive(Serialize, Deserialize)]
pub(crate) enum PageEdit<'a> {
    Insert(usize, &'a [u8]),
    Patch(usize, &'a [u8]),
    Remove(usize),
}

/// How a page's entries are stored.
pub(crate) enum PageData {
    Compressed(Bytes),
    /// The compressed entries of an earlier page, and encoded [`PageEdit`]s to apply in order.
    Edited {
        data_id: PageId,
        edits: Vec<u8>,
    },
}

/// A row of the `sets` table. Its negation names the order pages of that set.
pub(crate) type SetId = i64;

pub(crate) struct SetRecord {
    pub id: SetId,
    pub plan_id: DefinitionId,
    pub working_digest: Option<Digest>,
    /// The base whose manifest is stored.
    pub manifest_base: Option<Digest>,
    pub shown_pages: Vec<Arc<Page>>,
    pub working_pages: Vec<Arc<Page>>,
    pub shown_order_pages: Vec<Arc<Page>>,
}

impl ConfirmedStore {
    /// Starts a batch unless one is open.
    pub(super) fn get_batch(&self) -> Result<&Connection, Error> {
        if self.connection.is_autocommit() {
            self.is_fsync_off.set(true);
            self.connection.execute_batch("PRAGMA synchronous = NORMAL")?;
            self.connection.prepare_cached("BEGIN")?.execute([])?;
        }
        Ok(&self.connection)
    }

    pub(super) fn execute_in_batch(
        &self,
        sql: &str,
        parameters: impl rusqlite::Params,
    ) -> Result<usize, Error> {
        Ok(self.get_batch()?.prepare_cached(sql)?.execute(parameters)?)
    }

    pub fn is_in_transaction(&self) -> bool {
        !self.connection.is_autocommit()
    }

    /// It must precede every call of a method that is not in this module.
    pub fn finish_batch(&mut self) -> Result<(), Error> {
        if !self.connection.is_autocommit() {
            self.connection.prepare_cached("COMMIT")?.execute([])?;
        }
        if self.is_fsync_off.get() {
            self.connection.execute_batch("PRAGMA synchronous = FULL")?;
            self.is_fsync_off.set(false);
        }
        Ok(())
    }

    /// SQLite may have rolled back already, as it does on a full disk.
    pub fn abort_batch(&mut self) -> Result<(), Error> {
        self.last_group = None;
        if !self.connection.is_autocommit() {
            self.connection.execute_batch("ROLLBACK")?;
        }
        Ok(self.connection.pragma_update(None, "synchronous", "FULL")?)
    }

    pub fn load_set(&self, key: &str) -> Result<Option<SetRecord>, Error> {
        let sql = "SELECT id, plan_id, working_digest FROM sets WHERE key = ?";
        let row = self
            .connection
            .prepare_cached(sql)?
            .query_row([key], |row| row.try_into())
            .optional()?;
        let Some((id, plan_id, working_digest)): Option<(_, _, Option<_>)> = row else {
            return Ok(None);
        };
        let [shown_pages, working_pages] = self.load_pages(id)?;
        let [shown_order_pages, _] = self.load_pages(-id)?;
        let working_digest = working_digest.map(Digest);
        Ok(Some(SetRecord {
            id,
            plan_id: DefinitionId(plan_id),
            working_digest,
            manifest_base: self.load_manifest_base(id)?,
            shown_pages,
            working_pages,
            shown_order_pages,
        }))
    }

    /// The shown pages and the working pages.
    fn load_pages(&self, id: SetId) -> Result<[Vec<Arc<Page>>; 2], Error> {
        let mut statement = self.connection.prepare_cached(
            "SELECT id, first_key, last_key, digest, row_count, checksum, index_id, is_shown, is_working, document_id,
                    range_checksum, document_checksum
             FROM set_pages JOIN pages ON id = page_id WHERE set_id = ?",
        )?;
        let (mut rows, mut shown_pages, mut working_pages) =
            (statement.query([id])?, Vec::new(), Vec::new());
        while let Some(row) = rows.next()? {
            let (page_id, checksum) = (row.get(0)?, row.get_ref(10)?);
            let stored = read_description(row)
                .ok()
                .filter(|page| has_checksum(checksum, compute_range_checksum(page)));
            let Some(page) = stored.or_else(|| self.recover_description(page_id)).map(Arc::new)
            else {
                // The set is then not whole, and downloads this page again.
                self.connection.execute("DELETE FROM set_pages WHERE page_id = ?", [page_id])?;
                continue;
            };
            page.set_document(row.get(6).map(i64::cast_unsigned)?, row.get(9)?);
            if !has_checksum(row.get_ref(11)?, compute_document_checksum(&page)) {
                page.set_document(0, 0);
            }
            shown_pages.extend(row.get::<_, bool>(7)?.then(|| page.clone()));
            working_pages.extend(row.get::<_, bool>(8)?.then_some(page));
        }
        for pages in [&mut shown_pages, &mut working_pages] {
            pages.sort_by(|left, right| left.last_key.cmp(&right.last_key));
            if !pages.iter().flat_map(|page| [&page.first_key, &page.last_key]).is_sorted() {
                return Err(Error::from_corruption("the pages of a large set overlap"));
            }
        }
        Ok([shown_pages, working_pages])
    }

    fn recover_description(&self, id: PageId) -> Option<Page> {
        use StoredValue::{Blob, Integer};
        let [Blob(first_key), Blob(last_key), Blob(digest), Integer(row_count), Integer(checksum)] =
            &self.read_verified_row(PageTable::Descriptions, id)?[..]
        else {
            return None;
        };
        Some(Page {
            id,
            first_key: first_key.to_vec(),
            last_key: last_key.to_vec(),
            digest: Digest(digest[..].try_into().ok()?),
            row_count: row_count.cast_unsigned(),
            checksum: checksum.cast_unsigned(),
            ..Page::default()
        })
    }

    /// Starts the working pages of a set again, as its shown pages or else as none.
    pub fn reset_working_pages(&mut self, id: SetId, from_shown: bool) -> Result<(), Error> {
        let sql = "DELETE FROM set_pages WHERE set_id = ? AND NOT is_shown";
        self.has_unused_space |= self.execute_in_batch(sql, [id])? > 0;
        let sql = "UPDATE set_pages SET is_working = ?2 WHERE set_id = ?1 AND is_working <> ?2";
        self.execute_in_batch(sql, (id, from_shown)).map(drop)
    }

    /// Starts the working pages of `key` again, as those of the newest other set of the same plan.
    /// Returns whether there is such a set.
    pub fn create_working_set(&mut self, key: &str, plan_id: DefinitionId) -> Result<bool, Error> {
        let batch = self.get_batch()?;
        let find_id = |sql, plan_id: Option<[u8; 8]>| {
            batch.query_row(sql, (key, plan_id), |row| row.get::<_, SetId>(0)).optional()
        };
        let source_set_id = find_id(
            "SELECT id FROM sets WHERE key <> ? AND plan_id = ? ORDER BY id DESC",
            Some(plan_id.0),
        )?;
        let id = find_id("SELECT id FROM sets WHERE key = ? AND ? IS NULL", None)?;
        batch.execute("INSERT INTO sets (id, key, plan_id) VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET plan_id = ?3, working_digest = NULL", (id, key, plan_id.0))?;
        let id = id.unwrap_or(batch.last_insert_rowid());
        [id, -id].into_iter().try_for_each(|id| self.reset_working_pages(id, false))?;
        self.execute_in_batch(
            "INSERT INTO set_pages SELECT ?, page_id, 0, 1 FROM set_pages WHERE set_id = ? AND is_working
             ON CONFLICT DO UPDATE SET is_working = 1",
            (id, source_set_id),
        )?;
        self.has_unused_space = true;
        Ok(source_set_id.is_some())
    }

    /// The claims among `parameters` are those for which the set's working pages are downloaded.
    pub fn save_set_parameters(&mut self, id: SetId, parameters: &[Value]) -> Result<(), Error> {
        let sql = "UPDATE sets SET parameters = ?2 WHERE id = ?1 AND parameters IS NOT ?2";
        self.execute_in_batch(sql, (id, encode_row(parameters))).map(drop)
    }

    /// Adds a working page, and gives it its id.
    pub fn insert_page(
        &mut self,
        set_id: SetId,
        mut page: Page,
        data: &PageData,
    ) -> Result<Page, Error> {
        let values = (
            &page.first_key,
            &page.last_key,
            page.digest.0,
            page.row_count,
            page.checksum.cast_signed(),
            page.index_id.load(Ordering::Relaxed).cast_signed(),
            page.document_id.load(Ordering::Relaxed),
            compute_range_checksum(&page),
            compute_document_checksum(&page),
        );
        self.execute_in_batch(
            "INSERT INTO pages VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
            values,
        )?;
        page.id = self.connection.last_insert_rowid();
        match data {
            PageData::Compressed(entries) => self
                .execute_in_batch("INSERT INTO page_data VALUES (?, ?)", (page.id, &entries[..]))?,
            PageData::Edited { data_id, edits } => self.execute_in_batch(
                "INSERT INTO page_edits VALUES (?, ?, ?)",
                (page.id, data_id, edits),
            )?,
        };
        self.execute_in_batch("INSERT INTO set_pages VALUES (?, ?, 0, 1)", (set_id, page.id))?;
        Ok(page)
    }

    pub fn remove_working_page(&mut self, set_id: SetId, page_id: PageId) -> Result<(), Error> {
        for sql in [
            "DELETE FROM set_pages WHERE set_id = ? AND page_id = ? AND NOT is_shown",
            "UPDATE set_pages SET is_working = 0 WHERE set_id = ? AND page_id = ?",
        ] {
            self.execute_in_batch(sql, (set_id, page_id))?;
        }
        self.has_unused_space = true;
        Ok(())
    }

    /// Every set that had the page then lacks its digest, and gets only that chunk again.
    pub fn remove_page(&mut self, page_id: PageId) -> Result<(), Error> {
        self.has_unused_space = true;
        self.execute_in_batch("DELETE FROM set_pages WHERE page_id = ?", [page_id]).map(drop)
    }

    pub fn save_working_digest(&mut self, set_id: SetId, digest: Digest) -> Result<(), Error> {
        self.execute_in_batch("UPDATE sets SET working_digest = ? WHERE id = ?", (digest.0, set_id))
            .map(drop)
    }

    /// The id of the page's compressed entries, and its encoded edits.
    pub fn load_edits(&self, page_id: PageId) -> Result<(PageId, Vec<u8>), Error> {
        if let Some([StoredValue::Integer(data_id), StoredValue::Blob(edits)]) =
            self.read_verified_row(PageTable::Edits, page_id).as_deref()
        {
            return Ok((*data_id, edits.to_vec()));
        }
        let mut statement =
            self.connection.prepare_cached("SELECT data_id, edits FROM page_edits WHERE id = ?")?;
        Ok(statement
            .query_row([page_id], |row| row.try_into())
            .optional()?
            .unwrap_or((page_id, Vec::new())))
    }

    /// The entries, verified against the page's digest.
    pub fn read_page(&self, page: &Page) -> Result<Vec<Bytes>, SetError> {
        self.read_selected_entries(page, &self.load_edits(page.id)?, |_| true)
    }

    /// The second argument is from [`Self::load_edits`].
    pub fn read_selected_entries(
        &self,
        page: &Page,
        (data_id, edits): &(PageId, Vec<u8>),
        is_selected: impl Fn(&[u8]) -> bool,
    ) -> Result<Vec<Bytes>, SetError> {
        let mut statement =
            self.connection.prepare_cached("SELECT entries FROM page_data WHERE id = ?")?;
        let is_intact = |entries: &Vec<Cow<[u8]>>| {
            entries.len() as u64 == page.row_count && compute_digest(entries) == page.digest
        };
        let select_entries = |compressed: &[u8]| {
            let items = decompress_items(compressed).ok()?;
            let entries = decode_entries(&items, edits).filter(is_intact)?.into_iter();
            let convert = |entry| match entry {
                Cow::Borrowed(entry) => items.slice_ref(entry),
                Cow::Owned(entry) => entry.into(),
            };
            Some(entries.filter(|entry| is_selected(entry)).map(convert).collect())
        };
        let read_row =
            |row: &rusqlite::Row| Ok(row.get_ref(0)?.as_blob().ok().and_then(select_entries));
        let error = match statement.query_row([data_id], read_row).optional() {
            Ok(Some(Some(entries))) => return Ok(entries),
            Ok(_) => SetError::DamagedPage(page.id),
            Err(error) => error.into(),
        };
        match self.read_verified_row(PageTable::Data, *data_id).as_deref() {
            Some([StoredValue::Blob(compressed)]) => select_entries(compressed).ok_or(error),
            _ => Err(error),
        }
    }

    /// Makes the working pages the shown ones, in place of any earlier membership of `key`.
    /// [`Self::finish_batch`] commits. Without `needs_fsync`, a power loss may restore that membership.
    pub fn save_confirmation(
        &mut self,
        (key, set_id): (&str, SetId),
        binding: &Binding,
        digest: Digest,
        checkpoint: &CheckpointRecord,
        needs_fsync: bool,
    ) -> Result<RecordId, Error> {
        if needs_fsync {
            self.finish_batch()?;
            self.connection.prepare_cached("BEGIN")?.execute([])?;
        }
        self.save_working_digest(set_id, digest)?;
        let (id, replaced_id) = insert_query(&self.connection, key, binding, (digest, true))?;
        let changed = "set_id IN (?1, -?1) AND is_shown <> is_working";
        let sql = format!(
            "DELETE FROM set_pages INDEXED BY set_pages_changed WHERE {changed} AND is_shown"
        );
        self.has_unused_space |= self.execute_in_batch(&sql, [set_id])? > 0;
        let sql = format!(
            "UPDATE set_pages INDEXED BY set_pages_changed SET is_shown = 1 WHERE {changed}"
        );
        self.execute_in_batch(&sql, [set_id])?;
        self.last_group.take_if(|(_, ids)| replaced_id.is_some_and(|id| ids.contains(&id)));
        let checkpoint_id =
            write_checkpoint(&self.connection, None, checkpoint, &self.seen_commits)?;
        self.execute_in_batch(
            "UPDATE queries SET is_set = 1, checkpoint_id = ? WHERE id = ?",
            (checkpoint_id, id),
        )?;
        delete_unused_checkpoints(&self.connection)?;
        Ok(id)
    }

    /// Deletes a few unused pages, or returns a few free ones to the file system. Returns whether
    /// there was anything to do.
    pub fn reclaim_space(&mut self) -> Result<bool, Error> {
        if !self.has_unused_space {
            return Ok(false);
        }
        if !self.delete_unused_pages(!self.is_scrubbing)? && !self.delete_unused_blocks()? {
            // Rewritten pages reuse the free space that is kept.
            let sql = "SELECT freelist_count > 16 + page_count / 16 FROM pragma_freelist_count, pragma_page_count";
            let has_excess =
                self.is_scrubbing || self.connection.query_row(sql, [], |row| row.get(0))?;
            self.has_unused_space = has_excess && self.vacuum_pages(16)?;
            if !self.has_unused_space {
                self.finish_scrubbing()?;
            }
        }
        Ok(self.has_unused_space)
    }

    /// Makes [`Self::reclaim_space`] wait for the next deletion or maintenance.
    pub fn stop_reclaiming(&mut self) {
        self.has_unused_space = false;
    }

    /// Returns up to `count` free pages to the file system, and whether there was one.
    pub(super) fn vacuum_pages(&mut self, count: u32) -> Result<bool, Error> {
        let has_free_page =
            self.connection.pragma_query_value(None, "freelist_count", |row| row.get(0))?;
        if has_free_page {
            self.get_batch()?.pragma(None, "incremental_vacuum", count, |_| Ok(()))?;
        }
        Ok(has_free_page)
    }

    /// Deletes a few pages that no set has, and returns whether there was one. For `keeps_parity`,
    /// see [`Self::remove_member`].
    pub(super) fn delete_unused_pages(&mut self, keeps_parity: bool) -> Result<bool, Error> {
        let ids: Vec<PageId> = self
            .connection
            .prepare_cached("SELECT id FROM unused_pages LIMIT 8")?
            .query_map([], |row| row.get(0))?
            .collect::<Result<_, _>>()?;
        for &id in &ids {
            let (data_id, _) = self.load_edits(id)?;
            self.remove_member((PageTable::Descriptions, id), keeps_parity)?;
            self.remove_member((PageTable::Edits, id), keeps_parity)?;
            for sql in [
                "DELETE FROM unused_pages WHERE id = ?",
                "DELETE FROM pages WHERE id = ?",
                "DELETE FROM page_edits WHERE id = ?",
            ] {
                self.execute_in_batch(sql, [id])?;
            }
            let sql = "SELECT 1 FROM pages WHERE id = ?1
                       UNION ALL SELECT 1 FROM page_edits WHERE data_id = ?1";
            if !self.connection.prepare_cached(sql)?.exists([data_id])? {
                self.remove_member((PageTable::Data, data_id), keeps_parity)?;
                self.execute_in_batch("DELETE FROM page_data WHERE id = ?", [data_id])?;
            }
        }
        Ok(!ids.is_empty())
    }
}

/// Reads the columns `id, first_key, last_key, digest, row_count, checksum` from the start of `row`.
fn read_description(row: &rusqlite::Row) -> rusqlite::Result<Page> {
    Ok(Page {
        id: row.get(0)?,
        first_key: row.get(1)?,
        last_key: row.get(2)?,
        digest: Digest(row.get(3)?),
        row_count: row.get(4)?,
        checksum: row.get(5).map(i64::cast_unsigned)?,
        ..Page::default()
    })
}

fn compute_range_checksum(page: &Page) -> i64 {
    hash_values(&(&page.first_key, &page.last_key, page.digest.0, page.row_count))
}

fn compute_document_checksum(page: &Page) -> i64 {
    hash_values(&(page.index_id.load(Ordering::Relaxed), page.document_id.load(Ordering::Relaxed)))
}

/// A borrowed entry is a part of `items`.
fn decode_entries<'a>(items: &'a [u8], edits: &[u8]) -> Option<Vec<Cow<'a, [u8]>>> {
    let mut entries: Vec<_> = decode_items(items).ok()?.into_iter().map(Cow::Borrowed).collect();
    for edit in decode_items(edits).ok()? {
        match edit {
            PageEdit::Insert(index, entry) if index <= entries.len() => {
                entries.insert(index, entry.to_vec().into())
            }
            PageEdit::Patch(index, patch) if index < entries.len() => {
                entries[index] = apply_patch(&entries[index], patch).ok()?.into()
            }
            PageEdit::Remove(index) if index < entries.len() => drop(entries.remove(index)),
            _ => return None,
        }
    }
    Some(entries)
}
