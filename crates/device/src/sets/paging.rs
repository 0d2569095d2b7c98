//! Reads a range of a large set's result, from only the pages that have one of its rows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use muster_overlay::Row;

use super::order::split_order_entry;
use super::shown::RowCache;
use super::{Page, SetError, ShownSet};
use crate::store::ConfirmedStore;

/// A row, or the entry key by which an order page refers to it.
enum RowReference<'a> {
    Row(&'a Arc<Row>),
    Key(&'a [u8]),
}

/// Whether `row` sorts before the end of `page`. `None` stands for the rows after the last page.
fn is_within_page(row: &Row, page: Option<&Page>) -> bool {
    // A page's key is a sort key, or the set key with which a sort key starts.
    let sort_key = row.get_sort_key();
    page.is_none_or(|page| sort_key <= &page.last_key[..] || sort_key.starts_with(&page.last_key))
}

impl ShownSet {
    /// Returns the rows with the indexes `range`. Adds each stored row that it uses to `used_rows`,
    /// and decodes only those that `known_rows` lacks.
    pub(super) fn merge_pages(
        &self,
        store: &ConfirmedStore,
        range: Range<u64>,
        known_rows: &RowCache,
        used_rows: &mut RowCache,
    ) -> Result<Vec<Arc<Row>>, SetError> {
        let mut hidden_rows = self.written.stored.iter().peekable();
        let mut shown_rows = self.written.shown.iter().peekable();
        let (mut rows, mut start) = (Vec::new(), 0);
        let pages = self.order_pages.as_ref().unwrap_or(&self.pages);
        for page in pages.iter().map(|page| Some(&**page)).chain([None]) {
            if start >= range.end {
                break;
            }
            let is_within = |row: &&Arc<Row>| is_within_page(row, page);
            let get_count = |end: u64| end.saturating_sub(start).try_into().unwrap_or(usize::MAX);
            let (skipped_count, needed_count) = (get_count(range.start), get_count(range.end));
            let hidden = Vec::from_iter(std::iter::from_fn(|| hidden_rows.next_if(is_within)));
            let shown = std::iter::from_fn(|| shown_rows.next_if(is_within));
            let shown = Vec::from_iter(shown.take(needed_count));
            let stored_count = page.map_or(0, |page| page.row_count);
            start += (stored_count + shown.len() as u64).saturating_sub(hidden.len() as u64);
            if start <= range.start || shown.is_empty() && stored_count == hidden.len() as u64 {
                continue;
            }

            let (order_entries, stored_rows);
            let mut merged = BTreeMap::new();
            let is_visible = |sort_key: &[u8]| {
                hidden.binary_search_by(|row| row.get_sort_key().cmp(sort_key)).is_err()
            };
            // No row after the last of `shown` is within `range` if those alone fill it.
            let last_row = shown.last().filter(|_| shown.len() == needed_count);
            let hidden_count = last_row.map_or(hidden.len(), |last| {
                hidden.partition_point(|row| row.get_sort_key() <= last.get_sort_key())
            });
            let read_count = needed_count.saturating_add(hidden_count);
            match page {
                Some(page) if self.order_pages.is_some() => {
                    order_entries = store.read_page(page)?;
                    for entry in order_entries.iter().take(read_count) {
                        let (sort_key, key) = split_order_entry(entry)?;
                        merged.extend(
                            is_visible(sort_key).then_some((sort_key, RowReference::Key(key))),
                        );
                    }
                }
                Some(page) => {
                    stored_rows = self.decode_page(store, page, known_rows, used_rows)?;
                    let rows = stored_rows.iter().take(read_count).map(create_reference);
                    merged.extend(rows.filter(|(sort_key, _)| is_visible(sort_key)));
                }
                None => {}
            }
            merged.extend(shown.into_iter().map(create_reference));
            for (sort_key, reference) in merged.into_iter().take(needed_count).skip(skipped_count) {
                rows.push(match reference {
                    RowReference::Row(row) => row.clone(),
                    RowReference::Key(key) => self
                        .read_ordered_row(store, (sort_key, key), known_rows, used_rows)?
                        .ok_or(SetError::DamagedPage(page.map_or(0, |page| page.id)))?,
                });
            }
        }
        Ok(rows)
    }

    pub(super) fn decode_page(
        &self,
        store: &ConfirmedStore,
        page: &Page,
        known_rows: &RowCache,
        used_rows: &mut RowCache,
    ) -> Result<Arc<[Arc<Row>]>, SetError> {
        let decode =
            || store.read_page(page)?.iter().map(|item| self.format.decode_row(item)).collect();
        let rows: Arc<[_]> = known_rows.pages.get(&page.digest).cloned().map_or_else(decode, Ok)?;
        used_rows.pages.insert(page.digest, rows.clone());
        Ok(rows)
    }

    /// `None` if the row lacks `sort_key`, as after an upgrade that has changed a collation's keys.
    fn read_ordered_row(
        &self,
        store: &ConfirmedStore,
        (sort_key, key): (&[u8], &[u8]),
        known_rows: &RowCache,
        used_rows: &mut RowCache,
    ) -> Result<Option<Arc<Row>>, SetError> {
        let Some((page, _)) = self.find_page(key) else { return Ok(None) };
        let row = match known_rows.rows.get(sort_key).filter(|(id, _)| *id == page.id) {
            Some((_, row)) => Some(row.clone()),
            None => self
                .read_entry(store, key)?
                .map(|entry| self.format.decode_row(&entry))
                .transpose()?,
        };
        let row = row.filter(|row| row.get_sort_key() == sort_key);
        used_rows.rows.extend(row.clone().map(|row| (sort_key.to_vec(), (page.id, row))));
        Ok(row)
    }
}

fn create_reference(row: &Arc<Row>) -> (&[u8], RowReference<'_>) {
    (row.get_sort_key(), RowReference::Row(row))
}
