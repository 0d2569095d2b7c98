//! The pages that the node's messages change, and its deltas.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use muster_protocol::{
    Digest, EntryChange, append_entry, append_item, apply_patch, compress_items, decode_changes,
    is_chunk_boundary,
};

use super::reconciliation::Reconciliation;
use super::{IndexDefinition, Page, Pages, SetError, SetFormat, compute_digest, sum_digests};
use crate::store::{ConfirmedStore, PageData, PageEdit, SetId};

/// Changes wait in memory up to this size, so that a page that several of them touch is written once.
const BUFFER_SIZE_MAX: usize = 8 << 20;
/// The memory of a buffered change beyond its own bytes.
const CHANGE_OVERHEAD_SIZE: usize = 200;
/// A changed page shares the compressed entries of its predecessor until its edits exceed this.
const EDITS_SIZE_MAX: usize = 8 << 10;
/// A page that has grown beyond this is split where a node would split it.
const PAGE_SIZE_MAX: usize = 128 << 10;

/// Invariant: `pages` equals the store's working pages of the set.
pub(crate) struct WorkingSet {
    pub id: SetId,
    pub format: SetFormat,
    pub(super) pages: Vec<Arc<Page>>,
    /// Of the pages with the buffered changes applied, if that is a state that a node has named.
    pub(super) digest: Option<Digest>,
    pub(super) reconciliation: Option<Reconciliation>,
    /// By set key, each in the order of arrival.
    buffer: BTreeMap<Vec<u8>, Vec<EntryChange>>,
    /// Reset only when the buffer is empty, so that a flush sweeps all of it.
    buffer_size: usize,
    /// `pages`, shared, until they change.
    snapshot: Option<Pages>,
}

impl WorkingSet {
    /// `digest` is the last one that was saved, which the pages may have left since.
    pub fn new(
        id: SetId,
        format: SetFormat,
        pages: Vec<Arc<Page>>,
        digest: Option<Digest>,
    ) -> Self {
        let digest =
            digest.filter(|&digest| format.faults.is_light() || digest == sum_digests(&pages));
        Self {
            id,
            format,
            pages,
            digest,
            reconciliation: None,
            buffer: BTreeMap::new(),
            buffer_size: 0,
            snapshot: None,
        }
    }

    /// What a subscription resumes from.
    pub fn get_digest(&self) -> Option<Digest> {
        self.digest
    }

    pub fn is_buffer_full(&self) -> bool {
        self.buffer_size > BUFFER_SIZE_MAX
    }

    pub fn has_buffered_changes(&self) -> bool {
        !self.buffer.is_empty()
    }

    /// Keeps the pages, which the next manifest is compared with.
    pub fn forget_digest(&mut self) {
        (self.digest, self.reconciliation, self.buffer_size) = (None, None, 0);
        self.buffer.clear();
    }

    pub fn buffer_delta(
        &mut self,
        base: Digest,
        digest: Digest,
        changes: &[u8],
    ) -> Result<(), SetError> {
        if self.digest != Some(base) {
            return Err(SetError::Mismatch);
        }
        let changes = decode_changes(changes)?;
        for change in changes.into_iter().filter(|_| !self.format.faults.is_light()) {
            let (key, size) = match &change {
                EntryChange::Put(entry) => (self.format.get_key(entry)?, entry.len()),
                EntryChange::Patch { key, patch } => {
                    (self.format.keys.encode_entry_key(key)?, patch.len())
                }
                EntryChange::Delete(key) => (self.format.keys.encode_entry_key(key)?, 0),
            };
            self.buffer_size += size + CHANGE_OVERHEAD_SIZE;
            self.buffer.entry(key).or_insert_with(|| Vec::with_capacity(1)).push(change);
        }
        self.digest = Some(digest);
        Ok(())
    }

    /// Replaces the first page that has buffered changes.
    pub fn flush_page(
        &mut self,
        store: &mut ConfirmedStore,
        definition: Option<&IndexDefinition>,
    ) -> Result<(), SetError> {
        let Some((first_key, _)) = self.buffer.first_key_value() else { return Ok(()) };
        // The last page also takes the keys after it.
        let last_index = self.pages.len().saturating_sub(1);
        let index = self.pages.partition_point(|page| page.last_key < *first_key).min(last_index);
        let page = self.pages.get(index).cloned();
        let (mut entries, mut checksum) = match &page {
            Some(page) => (store.read_page(page)?, page.checksum),
            None => (Vec::new(), 0),
        };
        let (data_id, mut edits) =
            page.as_ref().map(|page| store.load_edits(page.id)).transpose()?.unwrap_or_default();
        // `Some` while the page's tokens stay the same.
        let mut definition = definition.filter(|definition| {
            page.as_ref().is_some_and(|page| page.index_id.load(Ordering::Relaxed) == definition.id)
        });
        let is_in_page = |key: &Vec<u8>| {
            index == last_index || page.as_ref().is_some_and(|page| *key <= page.last_key)
        };
        while let Some(buffered) =
            self.buffer.first_entry().filter(|buffered| is_in_page(buffered.key()))
        {
            let (key, changes) = buffered.remove_entry();
            let (position, old) = match self.format.find_entry(&entries, &key) {
                Ok(position) => (position, Some(entries[position].clone())),
                Err(position) => (position, None),
            };
            let new = changes
                .into_iter()
                .try_fold(old.clone(), apply_change)
                .ok_or(SetError::Mismatch)?;
            checksum = checksum
                .wrapping_sub(self.format.hash_entries(old.as_slice())?)
                .wrapping_add(self.format.hash_entries(new.as_slice())?);
            definition = definition.filter(|definition| {
                old.as_ref()
                    .zip(new.as_ref())
                    .is_some_and(|(old, new)| definition.has_equal_fields(old, new))
            });
            let edit: PageEdit = (position, old.is_some(), new.clone());
            append_item(&edit, &mut edits);
            entries.splice(position..position + usize::from(old.is_some()), new);
        }
        let pages = if let Some(previous) = &page
            && !entries.is_empty()
            && edits.len() <= EDITS_SIZE_MAX
        {
            let mut edited = self.describe_page(&entries, Some(checksum))?;
            if let Some(definition) = definition {
                edited.index_id = definition.id.into();
                edited.document_id = previous.document_id.load(Ordering::Relaxed).into();
            }
            vec![Arc::new(store.insert_page(
                self.id,
                edited,
                &PageData::Edited { data_id, edits },
            )?)]
        } else {
            let parts = self.split_entries(&entries)?;
            let checksum = (parts.len() == 1).then_some(checksum);
            parts
                .iter()
                .map(|part| self.write_page(store, part, None, checksum))
                .collect::<Result<_, _>>()?
        };
        self.replace_pages(store, index..index + usize::from(page.is_some()), pages)?;
        if self.buffer.is_empty() {
            self.buffer_size = 0;
            self.save_digest(store)?;
        }
        Ok(())
    }

    fn split_entries<'a>(&self, entries: &'a [Bytes]) -> Result<Vec<&'a [Bytes]>, SetError> {
        let (mut parts, mut start) = (Vec::new(), 0);
        if entries.iter().map(Bytes::len).sum::<usize>() > PAGE_SIZE_MAX {
            for (index, entry) in entries.iter().enumerate() {
                if is_chunk_boundary(&self.format.get_key(entry)?, entry) {
                    parts.push(&entries[start..=index]);
                    start = index + 1;
                }
            }
        }
        parts.extend((start < entries.len()).then(|| &entries[start..]));
        Ok(parts)
    }

    /// `entries` is not empty. `checksum` is computed unless the caller has it.
    fn describe_page(&self, entries: &[Bytes], checksum: Option<u64>) -> Result<Page, SetError> {
        Ok(Page {
            first_key: self.format.get_key(&entries[0])?,
            last_key: self.format.get_key(&entries[entries.len() - 1])?,
            digest: compute_digest(entries),
            row_count: entries.len() as u64,
            checksum: checksum.map_or_else(|| self.format.hash_entries(entries), Ok)?,
            ..Page::default()
        })
    }

    /// `compressed` is computed unless the caller has it.
    pub(super) fn write_page(
        &self,
        store: &mut ConfirmedStore,
        entries: &[Bytes],
        compressed: Option<Bytes>,
        checksum: Option<u64>,
    ) -> Result<Arc<Page>, SetError> {
        let compressed = compressed.unwrap_or_else(|| {
            let mut items = Vec::with_capacity(entries.iter().map(|entry| entry.len() + 3).sum());
            entries.iter().for_each(|entry| append_entry(entry, &mut items));
            compress_items(&items)
        });
        let page = self.describe_page(entries, checksum)?;
        Ok(Arc::new(store.insert_page(self.id, page, &PageData::Compressed(compressed))?))
    }

    /// `pages` are from [`Self::write_page`].
    pub(super) fn replace_pages(
        &mut self,
        store: &mut ConfirmedStore,
        range: Range<usize>,
        pages: Vec<Arc<Page>>,
    ) -> Result<(), SetError> {
        self.pages[range.clone()]
            .iter()
            .try_for_each(|page| store.remove_working_page(self.id, page.id))?;
        self.pages.splice(range, pages);
        self.snapshot = None;
        Ok(())
    }

    /// Checks that the pages have the digest that the node has named, and stores it.
    pub(super) fn save_digest(&self, store: &mut ConfirmedStore) -> Result<(), SetError> {
        match self.digest {
            Some(digest) if self.format.faults.is_light() || digest == sum_digests(&self.pages) => {
                Ok(store.save_working_digest(self.id, digest)?)
            }
            _ => Err(SetError::Mismatch),
        }
    }

    /// The pages of a set whose changes are all flushed, if they have `digest`.
    pub fn get_snapshot(&mut self, digest: Digest) -> Result<Pages, SetError> {
        if self.digest != Some(digest) {
            return Err(SetError::Mismatch);
        }
        Ok(self.snapshot.get_or_insert_with(|| self.pages[..].into()).clone())
    }

    pub fn get_pages(&self) -> &[Arc<Page>] {
        &self.pages
    }
}

/// The outer `None` means that the change does not fit `entry`.
fn apply_change(entry: Option<Bytes>, change: EntryChange) -> Option<Option<Bytes>> {
    Some(match change {
        EntryChange::Put(entry) => Some(entry),
        EntryChange::Patch { patch, .. } => Some(apply_patch(&entry?, &patch).ok()?.into()),
        EntryChange::Delete(_) => None,
    })
}
