//! A confirmed set: its pages, the entries that it gives to the overlay, and its result.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use muster_overlay::{Progress, QueryResult, Row, StoredQuery};
use muster_plan::{QualifiedName, decode_row, encode_equality_key};
use muster_protocol::Digest;

use super::targets::SearchedPages;
use super::{MergedRows, Page, PageId, Pages, SetError, SetFormat, WrittenRows, count_rows};
use crate::binding::Binding;
use crate::store::ConfirmedStore;
use crate::{LargeSet, Rows};

/// The rows in the result of a set that is too large to have them all there.
const PREFIX_ROW_COUNT: u64 = 100;

pub(crate) struct ShownSet {
    pub format: SetFormat,
    pub query: StoredQuery,
    pub pages: Pages,
    /// If the result is not in set key order: the sort key of every entry, in that order.
    pub order_pages: Option<Pages>,
    pub written: WrittenRows,
    pub row_count: u64,
    pub summary: LargeSet,
    pub rows: Rows,
    pub(super) searched: SearchedPages,
    /// What the pages have for each entry key that the overlay was given.
    loaded_entries: HashMap<Vec<u8>, LoadedEntry>,
    /// The overlay's result that `rows` was computed from.
    overlay_result: Option<Arc<QueryResult>>,
    /// See [`Self::has_every_written_row`].
    has_every_write: bool,
    /// The `written` rows that `summary.checksum` includes.
    summed_rows: WrittenRows,
    /// `Some` while the result has every row.
    all_rows: Option<MergedRows>,
    cache: RowCache,
    /// A write reads its row for the images and for the overlay, and sorted keys share their pages.
    last_page: RefCell<Option<(PageId, Vec<Bytes>)>>,
}

#[derive(Clone, Default)]
struct LoadedEntry {
    /// The page whose key range has the key.
    page_id: Option<PageId>,
    stored: Option<(Bytes, Arc<Row>)>,
}

/// The stored rows that a result was made from, so that an unchanged row keeps its `Arc`.
#[derive(Default)]
pub(super) struct RowCache {
    pub pages: HashMap<Digest, Arc<[Arc<Row>]>>,
    /// For a set with order pages: by sort key, each with its page.
    pub rows: HashMap<Vec<u8>, (PageId, Arc<Row>)>,
}

/// Whether the entry key `key` equals that of `row` as in SQL, where `5` equals `5.00`.
pub(crate) fn has_equal_key(row: &Row, key: &[u8]) -> bool {
    let normalize = |key| {
        let mut normalized = Vec::new();
        decode_row(key).ok()?.iter().for_each(|value| encode_equality_key(value, &mut normalized));
        Some(normalized)
    };
    row.get_key() == key || normalize(row.get_key()) == normalize(key)
}

impl ShownSet {
    /// It has no rows until [`Self::update_rows`].
    pub fn new(
        format: SetFormat,
        binding: &Binding,
        progress: Progress,
        (pages, order_pages): (Pages, Option<Pages>),
    ) -> Self {
        let checksum = pages.iter().map(|page| page.checksum).fold(0, u64::wrapping_add);
        Self {
            format,
            query: StoredQuery {
                plan: binding.plan.clone(),
                parameters: binding.parameters.to_vec(),
                progress,
            },
            pages,
            order_pages,
            written: WrittenRows::default(),
            row_count: 0,
            summary: LargeSet { revision: 0, checksum },
            rows: Rows::default(),
            searched: SearchedPages::default(),
            loaded_entries: HashMap::default(),
            overlay_result: None,
            has_every_write: false,
            summed_rows: WrittenRows::default(),
            all_rows: None,
            cache: RowCache::default(),
            last_page: RefCell::default(),
        }
    }

    pub fn get_table_name(&self) -> &QualifiedName {
        &self.query.plan.sources[0].table.name
    }

    /// The page that may have this entry key, and its set key.
    pub fn find_page(&self, key: &[u8]) -> Option<(&Page, Vec<u8>)> {
        let set_key = self.format.keys.encode_entry_key(key).ok()?;
        let index = self.pages.partition_point(|page| page.last_key < set_key);
        Some((self.pages.get(index).filter(|page| page.first_key <= set_key)?, set_key))
    }

    /// The confirmed entry with this entry key.
    pub fn read_entry(
        &self,
        store: &ConfirmedStore,
        key: &[u8],
    ) -> Result<Option<Bytes>, SetError> {
        let Some((page, set_key)) = self.find_page(key) else { return Ok(None) };
        let mut last_page = self.last_page.borrow_mut();
        let (_, entries) = match &mut *last_page {
            Some(cached) if cached.0 == page.id => cached,
            other => other.insert((page.id, store.read_page(page)?)),
        };
        // The copy releases the rest of the page.
        let index = self.format.find_entry(entries, &set_key).ok();
        Ok(index.map(|index| Bytes::copy_from_slice(&entries[index])))
    }

    pub fn read_row(
        &self,
        store: &ConfirmedStore,
        key: &[u8],
    ) -> Result<Option<Arc<Row>>, SetError> {
        if let Some(row) = self.written.shown.iter().find(|row| has_equal_key(row, key)) {
            return Ok(Some(row.clone()));
        }
        let row = self.read_entry(store, key)?.map(|entry| self.format.decode_row(&entry));
        Ok(row.transpose()?.filter(|row| !self.is_loaded(row.get_key())))
    }

    /// Whether the overlay decides what the result has for this entry key.
    pub fn is_loaded(&self, key: &[u8]) -> bool {
        self.loaded_entries.contains_key(key)
    }

    /// False while the overlay omits the row of a rejected write, or a statement has too many targets.
    pub fn has_every_written_row(&self) -> bool {
        self.has_every_write
    }

    /// Returns the entries of those `keys` that were not loaded before. The caller gives them to the
    /// overlay. `previous` saves reading the pages that it shares with this set.
    pub fn load_entries(
        &mut self,
        store: &ConfirmedStore,
        keys: Vec<Vec<u8>>,
        previous: Option<&Self>,
    ) -> Result<Vec<Bytes>, SetError> {
        let locate = |key: Vec<u8>| (self.find_page(&key).map(|(page, _)| page.id), key);
        let mut keys =
            Vec::from_iter(keys.into_iter().filter(|key| !self.is_loaded(key)).map(locate));
        keys.sort_unstable();
        keys.dedup();
        let mut entries = Vec::new();
        for (page_id, key) in keys {
            let known = previous.and_then(|previous| previous.loaded_entries.get(&key));
            let stored = match known.filter(|known| known.page_id == page_id) {
                Some(known) => known.stored.clone(),
                None => match self.read_entry(store, &key)? {
                    Some(entry) => Some((entry.clone(), self.format.decode_row(&entry)?)),
                    None => None,
                },
            };
            if let Some((entry, row)) = &stored {
                entries.push(entry.clone());
                self.written.stored.insert_row(row.clone());
            }
            self.loaded_entries.insert(key, LoadedEntry { page_id, stored });
        }
        Ok(entries)
    }

    /// Takes the rows that `previous` has decoded.
    pub fn continue_from(&mut self, previous: Self) {
        if previous.query.plan.id == self.query.plan.id {
            self.cache = previous.cache;
            self.searched = previous.searched;
        }
    }

    /// Computes the next revision of the result, unless nothing has changed. The result has every
    /// row if there are at most `row_count_max`.
    pub fn update_rows(
        &mut self,
        store: &ConfirmedStore,
        overlay_result: Arc<QueryResult>,
        row_count_max: u64,
        last_revision: &mut u64,
    ) -> Result<(), SetError> {
        let has_every_write = overlay_result.is_complete && !self.has_skipped_statement();
        if std::mem::replace(&mut self.has_every_write, has_every_write) == has_every_write
            && self.overlay_result.as_ref().is_some_and(|last| Arc::ptr_eq(last, &overlay_result))
            && self.summed_rows.stored.len() == self.written.stored.len()
        {
            return Ok(());
        }
        self.written.shown = overlay_result.rows.clone();
        let LargeSet { revision, checksum } = &mut self.summary;
        *last_revision += 1;
        *revision = *last_revision;
        self.written.visit_changes(&self.summed_rows, |row, is_added| {
            let hash = self.format.hash_row(row);
            *checksum = checksum.wrapping_add(if is_added { hash } else { hash.wrapping_neg() });
        });
        self.summed_rows = self.written.clone();
        self.row_count = (count_rows(&self.pages) + self.written.shown.len() as u64)
            .saturating_sub(self.written.stored.len() as u64);

        let has_every_row = self.row_count <= row_count_max && !self.format.faults.is_light();
        let mut cache = RowCache::default();
        let rows = match self.all_rows.take().filter(|_| has_every_row) {
            None if !has_every_row => {
                let range = 0..PREFIX_ROW_COUNT;
                let rows = self.merge_pages(store, range, &self.cache, &mut cache)?;
                self.cache = cache;
                rows.into()
            }
            all_rows => {
                let mut all_rows = all_rows.map_or_else(|| self.decode_all_rows(store), Ok)?;
                all_rows.merge(&self.written);
                self.all_rows.insert(all_rows).rows.clone()
            }
        };
        let is_complete = has_every_row && has_every_write;
        self.rows = Rows(Some(Arc::new(QueryResult { rows, is_complete, ..*overlay_result })));
        self.overlay_result = Some(overlay_result);
        Ok(())
    }

    fn decode_all_rows(&mut self, store: &ConfirmedStore) -> Result<MergedRows, SetError> {
        let (mut rows, mut cache) = (Vec::new(), RowCache::default());
        for page in self.pages.iter() {
            rows.extend_from_slice(&self.decode_page(store, page, &self.cache, &mut cache)?);
        }
        self.cache = cache;
        Ok(MergedRows::new(rows))
    }

    pub fn read_rows(
        &self,
        store: &ConfirmedStore,
        offset: u64,
        limit: u64,
    ) -> Result<Vec<Arc<Row>>, SetError> {
        let range = offset..offset.saturating_add(limit);
        self.merge_pages(store, range, &self.cache, &mut RowCache::default())
    }
}
