//! The order of a set whose result is not in the order of its primary key.
//!
//! Such a set has *order pages* too, with one entry per row: its sort key, which ends with its entry
//! key, and that key's length. The device makes them from the difference between the shown pages and
//! the next ones, and one transaction confirms both lists.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use muster_protocol::EntryChange;

use super::{Page, Pages, SetError, SetFormat, ShownSet, WorkingSet, count_rows};
use crate::store::ConfirmedStore;

fn create_order_entry(format: &SetFormat, entry: &[u8]) -> Result<Bytes, SetError> {
    let row = format.decode_row(entry)?;
    Ok([row.get_sort_key(), &(row.get_key().len() as u32).to_le_bytes()].concat().into())
}

/// The sort key and the entry key.
pub(super) fn split_order_entry(entry: &[u8]) -> Result<(&[u8], &[u8]), SetError> {
    let (sort_key, length) = entry.split_last_chunk().ok_or(SetError::Mismatch)?;
    let start = sort_key.len().checked_sub(u32::from_le_bytes(*length) as usize);
    Ok((sort_key, &sort_key[start.ok_or(SetError::Mismatch)?..]))
}

/// Invariant: `set` with its buffer has the rows of `target`, except those that `new` has left, and
/// also those that `old` has left.
pub(super) struct OrderBuilder {
    target: Pages,
    set: WorkingSet,
    old: PageReader,
    new: PageReader,
}

/// The entries of the pages that one list has and another lacks.
struct PageReader {
    pages: VecDeque<Arc<Page>>,
    entries: VecDeque<Bytes>,
}

impl PageReader {
    fn new(pages: &[Arc<Page>], others: &[Arc<Page>]) -> Self {
        let other_ids: HashSet<_> = others.iter().map(|page| page.id).collect();
        let pages = pages.iter().filter(|page| !other_ids.contains(&page.id));
        Self { pages: pages.cloned().collect(), entries: VecDeque::new() }
    }

    fn needs_page(&self) -> bool {
        self.entries.is_empty() && !self.pages.is_empty()
    }
}

impl WorkingSet {
    /// Reads or writes about one page. Returns the order pages of `pages` once they are complete.
    pub fn advance_order(
        &mut self,
        store: &mut ConfirmedStore,
        shown: Option<&ShownSet>,
        pages: &Pages,
    ) -> Result<Option<Pages>, SetError> {
        let mut builder = match self.order.take().filter(|order| Arc::ptr_eq(&order.target, pages))
        {
            Some(builder) => builder,
            None => {
                let shown = shown.filter(|shown| shown.query.plan.id == self.format.plan.id);
                let base = shown
                    .and_then(|shown| Some((&shown.pages[..], &shown.order_pages.as_ref()?[..])));
                store.reset_working_pages(-self.id, base.is_some())?;
                let (old_pages, order_pages) = base.unwrap_or_default();
                Box::new(OrderBuilder {
                    target: pages.clone(),
                    set: Self::new(
                        -self.id,
                        self.format.to_order_format(),
                        order_pages.to_vec(),
                        None,
                    ),
                    old: PageReader::new(old_pages, pages),
                    new: PageReader::new(pages, old_pages),
                })
            }
        };
        let is_finished = !builder.advance(store, &self.format)?;
        let order_pages = builder.set.get_pages();
        // A removal that found no entry shows that the stored sort keys are of another version.
        if is_finished && count_rows(order_pages) != count_rows(pages) {
            let shown_page = shown.and_then(|shown| shown.order_pages.as_ref()?.first());
            return Err(
                shown_page.map_or(SetError::Mismatch, |page| SetError::DamagedPage(page.id))
            );
        }
        let order_pages = is_finished.then(|| order_pages.into());
        self.order = Some(builder);
        Ok(order_pages)
    }
}

impl OrderBuilder {
    /// Returns false if nothing is left to do.
    fn advance(
        &mut self,
        store: &mut ConfirmedStore,
        format: &SetFormat,
    ) -> Result<bool, SetError> {
        let reader = [&mut self.old, &mut self.new].into_iter().find(|reader| reader.needs_page());
        match reader.filter(|_| !self.set.is_buffer_full()) {
            Some(reader) => {
                let page = reader.pages.pop_front().ok_or(SetError::Mismatch)?;
                reader.entries = store.read_page(&page)?.into();
                self.compare_entries(format)?;
            }
            None if self.set.has_buffered_changes() => self.set.flush_page(store, None)?,
            None => return Ok(false),
        }
        Ok(true)
    }

    /// Merges the two readers until one of them needs a page.
    fn compare_entries(&mut self, format: &SetFormat) -> Result<(), SetError> {
        while !self.old.needs_page() && !self.new.needs_page() {
            let ordering = match (self.old.entries.front(), self.new.entries.front()) {
                (None, None) => break,
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
                (Some(old), Some(new)) if old == new => Ordering::Equal,
                (Some(old), Some(new)) => format.get_key(old)?.cmp(&format.get_key(new)?),
            };
            let old = self.old.entries.pop_front_if(|_| ordering.is_le());
            let new = self.new.entries.pop_front_if(|_| ordering.is_ge());
            if old == new {
                continue;
            }
            let [old, new] =
                [old, new].map(|entry| entry.map(|entry| create_order_entry(format, &entry)));
            let (old, new) = (old.transpose()?, new.transpose()?);
            if old != new {
                for (entry, is_new) in [(old, false), (new, true)] {
                    let Some(entry) = entry else { continue };
                    let key = self.set.format.get_key(&entry)?;
                    let change =
                        if is_new { EntryChange::Put(entry) } else { EntryChange::Delete(entry) };
                    self.set.buffer_change(key, change);
                }
            }
        }
        Ok(())
    }
}
