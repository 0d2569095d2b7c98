//! A confirmed set with the pending writes applied: its count, its pages and its rows by key.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use muster_overlay::{Overlay, Progress, QueryResult, Row, StoredQuery};
use muster_protocol::Digest;

use super::{Pages, SetError, SetFormat};
use crate::query::Binding;
use crate::store::ConfirmedStore;
use crate::{LargeSet, Rows};

/// The rows in the result of a set that is too large to have them all there.
const PREFIX_ROW_COUNT: u64 = 100;

pub(crate) struct ShownSet {
    pub format: SetFormat,
    pub query: StoredQuery,
    pub pages: Pages,
    /// In set key order.
    pub pending: Vec<PendingChange>,
    pub row_count: u64,
    pub summary: LargeSet,
    pub rows: Rows,
    /// The stored entry, if any, of each entry key that a pending mutation writes.
    written_entries: HashMap<Vec<u8>, Option<Bytes>>,
    /// The pages that `rows` was made from, so that an unchanged row keeps its `Arc`.
    decoded_pages: HashMap<Digest, Arc<[Arc<Row>]>>,
}

/// What the pending writes do to one key.
pub(crate) struct PendingChange {
    pub key: Vec<u8>,
    set_key: Vec<u8>,
    stored: Option<Arc<Row>>,
    pub row: Option<Arc<Row>>,
}

impl ShownSet {
    /// It has no rows until [`Self::apply_pending_writes`] and [`Self::update_rows`].
    pub fn new(format: SetFormat, binding: &Binding, progress: Progress, pages: Pages) -> Self {
        Self {
            format,
            query: StoredQuery {
                plan: binding.plan.clone(),
                parameters: binding.parameters.to_vec(),
                progress,
            },
            pages,
            pending: Vec::new(),
            row_count: 0,
            summary: LargeSet::default(),
            rows: Rows::default(),
            written_entries: HashMap::default(),
            decoded_pages: HashMap::default(),
        }
    }

    /// The confirmed entry with this entry key.
    pub fn read_entry(
        &self,
        store: &ConfirmedStore,
        key: &[u8],
    ) -> Result<Option<Bytes>, SetError> {
        let Ok(set_key) = self.format.keys.encode_entry_key(key) else { return Ok(None) };
        let index = self.pages.partition_point(|page| page.last_key < set_key);
        let Some(page) = self.pages.get(index).filter(|page| page.first_key <= set_key) else {
            return Ok(None);
        };
        let entries = store.read_page(page)?;
        // The copy releases the rest of the page.
        Ok(self
            .format
            .find_entry(&entries, &set_key)
            .ok()
            .map(|index| Bytes::copy_from_slice(&entries[index])))
    }

    pub fn read_row(
        &self,
        store: &ConfirmedStore,
        key: &[u8],
    ) -> Result<Option<Arc<Row>>, SetError> {
        match self.pending.iter().find(|change| change.key == key) {
            Some(change) => Ok(change.row.clone()),
            None => {
                self.read_entry(store, key)?.map(|entry| self.format.decode_row(&entry)).transpose()
            }
        }
    }

    pub fn apply_pending_writes(
        &mut self,
        overlay: &mut Overlay,
        store: &ConfirmedStore,
    ) -> Result<(), SetError> {
        if !self.format.faults.is_light() {
            self.pending = self.compute_pending(overlay, store)?;
        }
        Ok(())
    }

    /// The keys of the rows that are shown with pending writes.
    pub fn iter_pending_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.pending.iter().filter(|change| change.row.is_some()).map(|change| &change.key[..])
    }

    /// Whether this new set lacks one of `shown_keys` although it does not reflect a mutation of
    /// that row: display rule 5.
    pub fn must_hold<'a>(&self, mut shown_keys: impl Iterator<Item = &'a [u8]>) -> bool {
        let kept_keys = HashSet::from_iter(self.iter_pending_keys());
        shown_keys.any(|key| self.written_entries.contains_key(key) && !kept_keys.contains(key))
    }

    fn compute_pending(
        &mut self,
        overlay: &mut Overlay,
        store: &ConfirmedStore,
    ) -> Result<Vec<PendingChange>, SetError> {
        let (mut entries, mut failure) = (std::mem::take(&mut self.written_entries), None);
        let rows = overlay.get_pending_rows(&self.query, &mut |key| {
            let read = || {
                self.read_entry(store, key).unwrap_or_else(|error| failure.replace(error).and(None))
            };
            entries.entry(key.to_vec()).or_insert_with(read).clone()
        })?;
        failure.map_or(Ok(()), Err)?;
        let mut changes = Vec::with_capacity(rows.len());
        for pending in rows {
            let stored = entries.get(&pending.key).cloned().flatten();
            // A key that the server assigns is unknown, and sorts last.
            let sort_last = |_| [&[u8::MAX; 2], &pending.key[..]].concat();
            changes.push(PendingChange {
                set_key: self.format.keys.encode_entry_key(&pending.key).unwrap_or_else(sort_last),
                stored: stored.map(|entry| self.format.decode_row(&entry)).transpose()?,
                key: pending.key,
                row: pending.row,
            });
        }
        changes.sort_by(|left, right| left.set_key.cmp(&right.set_key));
        self.written_entries = entries;
        Ok(changes)
    }

    /// Takes the rows that `previous` has decoded, and its revision.
    pub fn continue_from(&mut self, previous: &mut Self) {
        if previous.query.plan.id == self.query.plan.id {
            self.decoded_pages = std::mem::take(&mut previous.decoded_pages);
        }
        self.summary = previous.summary;
    }

    /// Computes the next revision of the result, which has every row if there are at most `row_count_max`.
    pub fn update_rows(
        &mut self,
        store: &ConfirmedStore,
        row_count_max: u64,
    ) -> Result<(), SetError> {
        let hash_row =
            |row: &Option<Arc<Row>>| row.as_ref().map_or(0, |row| self.format.hash_row(row));
        let pending_sums = self
            .pending
            .iter()
            .map(|change| hash_row(&change.row).wrapping_sub(hash_row(&change.stored)));
        let checksum = self
            .pages
            .iter()
            .map(|page| page.checksum)
            .chain(pending_sums)
            .fold(0, u64::wrapping_add);
        let stored_count = self.pages.iter().map(|page| page.row_count).sum();
        self.row_count = add_pending_count(stored_count, &self.pending);
        self.summary = LargeSet { revision: self.summary.revision + 1, checksum };

        let is_complete = self.row_count <= row_count_max && !self.format.faults.is_light();
        let (mut previous, mut decoded) =
            (std::mem::take(&mut self.decoded_pages), HashMap::default());
        let limit = if is_complete { self.row_count } else { PREFIX_ROW_COUNT };
        let rows = self.merge_rows(0, limit, |index| {
            let page = &self.pages[index];
            let rows =
                previous.remove(&page.digest).map_or_else(|| self.decode_page(store, index), Ok)?;
            decoded.insert(page.digest, rows.clone());
            Ok(rows)
        })?;
        self.decoded_pages = decoded;
        self.rows = Rows(Some(Arc::new(QueryResult { rows, is_complete })));
        Ok(())
    }

    pub fn read_rows(
        &self,
        store: &ConfirmedStore,
        offset: u64,
        limit: u64,
    ) -> Result<Vec<Arc<Row>>, SetError> {
        self.merge_rows(offset, limit, |index| self.decode_page(store, index))
    }

    fn decode_page(
        &self,
        store: &ConfirmedStore,
        index: usize,
    ) -> Result<Arc<[Arc<Row>]>, SetError> {
        store
            .read_page(&self.pages[index])?
            .iter()
            .map(|entry| self.format.decode_row(entry))
            .collect()
    }

    /// Calls `get_page` only for the pages that have one of the requested rows.
    fn merge_rows(
        &self,
        mut offset: u64,
        limit: u64,
        mut get_page: impl FnMut(usize) -> Result<Arc<[Arc<Row>]>, SetError>,
    ) -> Result<Vec<Arc<Row>>, SetError> {
        let (mut rows, mut later_changes) = (Vec::new(), &self.pending[..]);
        // The index after the last page stands for the pending rows beyond it.
        for index in 0..=self.pages.len() {
            let page = self.pages.get(index);
            let change_count = later_changes
                .partition_point(|change| page.is_none_or(|page| change.set_key <= page.last_key));
            let changes = later_changes.split_off(..change_count).unwrap_or_default();
            let row_count = add_pending_count(page.map_or(0, |page| page.row_count), changes);
            if rows.len() as u64 >= limit {
                break;
            } else if offset >= row_count {
                offset -= row_count;
                continue;
            }
            let mut merged = if page.is_some() { get_page(index)?.to_vec() } else { Vec::new() };
            if !changes.is_empty() {
                merged.retain(|row| changes.iter().all(|change| change.key != row.get_key()));
                merged.extend(changes.iter().filter_map(|change| change.row.clone()));
                merged.sort_by(|left, right| left.get_sort_key().cmp(right.get_sort_key()));
            }
            let missing_count = limit as usize - rows.len();
            rows.extend(
                merged.into_iter().skip(std::mem::take(&mut offset) as usize).take(missing_count),
            );
        }
        Ok(rows)
    }
}

fn add_pending_count(stored_count: u64, changes: &[PendingChange]) -> u64 {
    let count =
        |is_counted: fn(&&PendingChange) -> bool| changes.iter().filter(is_counted).count() as u64;
    stored_count + count(|change| change.row.is_some()) - count(|change| change.stored.is_some())
}
