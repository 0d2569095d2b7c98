//! Makes the working set equal to a manifest, by requesting only what differs.

use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use muster_protocol::{
    BucketMask, ChunkInfo, ChunkRequest, Digest, SetRequest, Sketch, SubscriptionId, decode_chunk,
    get_chunk_hash,
};

use super::editor::{PageEditor, write_page};
use super::{IndexDefinition, SetError, WorkingSet, compute_digest, count_rows};
use crate::DownloadProgress;
use crate::store::ConfirmedStore;

/// With sketches these are 13 kB, or half a second of a 200 kbit/s link that pushes share.
const UNANSWERED_COUNT_MAX: usize = 128;
const REQUEST_BATCH_SIZE: usize = 32;
/// Reading more stored rows than this to describe one chunk costs more than downloading it.
const COMPARED_ROW_COUNT_MAX: u64 = 20_000;

pub(super) struct Reconciliation {
    pub base: Digest,
    pub chunks: Vec<ChunkInfo>,
    /// The chunks before this one are equal or requested.
    next_index: usize,
    /// Whether the request had a sketch, by chunk index.
    unanswered: HashMap<u32, bool>,
    unsent: Vec<ChunkRequest>,
    progress: DownloadProgress,
    #[cfg(feature = "simulator")]
    pub light_role: Option<super::digest_only::Role>,
}

/// How the stored entries in a chunk's range relate to the chunk.
pub(super) enum Comparison {
    Equal,
    Different(Option<Sketch>),
}

/// Above `start` and at most `end`. `None` is unbounded.
struct KeyRange {
    start: Option<Bytes>,
    end: Option<Bytes>,
}

impl KeyRange {
    fn contains(&self, key: &[u8]) -> bool {
        self.start.as_ref().is_none_or(|start| key > start)
            && self.end.as_ref().is_none_or(|end| key <= end)
    }
}

impl Reconciliation {
    fn get_range(&self, index: usize) -> KeyRange {
        let get_last_key = |index: usize| Some(self.chunks.get(index)?.last_key.clone());
        KeyRange { start: index.checked_sub(1).and_then(get_last_key), end: get_last_key(index) }
    }

    fn request_chunk(&mut self, index: u32, sketch: Option<Sketch>) {
        self.unanswered.insert(index, sketch.is_some());
        self.unsent.push(ChunkRequest { index, sketch });
    }

    fn can_compare(&self) -> bool {
        self.next_index < self.chunks.len() && self.unanswered.len() < UNANSWERED_COUNT_MAX
    }

    fn complete_chunk(&mut self, index: usize) {
        self.progress.stored_row_count += u64::from(self.chunks[index].row_count);
    }
}

impl WorkingSet {
    pub fn start_reconciliation(
        &mut self,
        store: &mut ConfirmedStore,
        base: Digest,
        chunks: Vec<ChunkInfo>,
    ) -> Result<(), SetError> {
        if !chunks.is_sorted_by(|left, right| left.last_key < right.last_key) {
            return Err(SetError::Mismatch);
        }
        if self.manifest_base != Some(base) {
            store.save_manifest(self.id, base, &chunks)?;
        }
        let row_count = chunks.iter().map(|chunk| u64::from(chunk.row_count)).sum();
        let reconciliation = Reconciliation {
            base,
            next_index: 0,
            unanswered: HashMap::default(),
            unsent: Vec::new(),
            progress: DownloadProgress { stored_row_count: 0, row_count },
            #[cfg(feature = "simulator")]
            light_role: None,
            chunks,
        };
        self.forget_digest();
        self.manifest_base = Some(base);
        self.replace_range(
            store,
            &reconciliation.get_range(reconciliation.chunks.len()),
            &[],
            None,
        )?;
        self.reconciliation = Some(reconciliation);
        Ok(())
    }

    /// The requests of the reconciliation are lost with its subscription.
    pub fn stop_reconciliation(&mut self) {
        self.reconciliation = None;
    }

    pub fn get_download_progress(&self) -> Option<DownloadProgress> {
        self.reconciliation.as_ref().map(|reconciliation| reconciliation.progress)
    }

    /// Compares chunks up to the first one that needs a page read. Returns whether there was any.
    pub fn compare_chunks(&mut self, store: &mut ConfirmedStore) -> Result<bool, SetError> {
        let Some(mut reconciliation) = self.reconciliation.take_if(|r| r.can_compare()) else {
            return Ok(false);
        };
        let mut has_read = false;
        while reconciliation.can_compare() && !has_read {
            let index = reconciliation.next_index;
            reconciliation.next_index += 1;
            match self.compare_chunk(store, &reconciliation, index, &mut has_read)? {
                Comparison::Equal => reconciliation.complete_chunk(index),
                Comparison::Different(sketch) => reconciliation.request_chunk(index as u32, sketch),
            }
        }
        self.reconciliation = Some(reconciliation);
        Ok(true)
    }

    fn compare_chunk(
        &self,
        store: &ConfirmedStore,
        reconciliation: &Reconciliation,
        index: usize,
        has_read: &mut bool,
    ) -> Result<Comparison, SetError> {
        #[cfg(feature = "simulator")]
        if let Some(role) = &reconciliation.light_role {
            return Ok(role.compare_chunk(&reconciliation.chunks, index));
        }
        let (chunk, range) = (&reconciliation.chunks[index], reconciliation.get_range(index));
        let pages = &self.pages[self.find_pages(&range)];
        if let [page] = pages
            && (get_chunk_hash(page.digest), &page.last_key[..]) == (chunk.hash, &chunk.last_key)
        {
            return Ok(Comparison::Equal);
        }
        if pages.is_empty()
            || count_rows(pages) > COMPARED_ROW_COUNT_MAX + u64::from(chunk.row_count)
        {
            return Ok(Comparison::Different(None));
        }
        *has_read = true;
        let entries = self.read_range(store, &range)?;
        if get_chunk_hash(compute_digest(&entries)) == chunk.hash {
            return Ok(Comparison::Equal);
        }
        Ok(Comparison::Different(
            (!entries.is_empty()).then(|| self.create_sketch(&entries)).transpose()?,
        ))
    }

    pub(super) fn create_sketch(&self, entries: &[Bytes]) -> Result<Sketch, SetError> {
        let mut sketch = Sketch::default();
        for entry in entries {
            sketch.add_entry(&self.format.get_key(entry)?, entry);
        }
        Ok(sketch)
    }

    pub fn receive_chunk(
        &mut self,
        store: &mut ConfirmedStore,
        index: u32,
        (mask, compressed): (BucketMask, Bytes),
        definition: Option<&IndexDefinition>,
    ) -> Result<(), SetError> {
        let mut reconciliation = self.reconciliation.take().ok_or(SetError::Mismatch)?;
        let has_sketch = reconciliation.unanswered.remove(&index).ok_or(SetError::Mismatch)?;
        let answer = (mask, compressed);
        match self.store_chunk(store, &mut reconciliation, index as usize, answer, definition)? {
            true => reconciliation.complete_chunk(index as usize),
            false if has_sketch => reconciliation.request_chunk(index, None),
            false => return Err(SetError::Mismatch),
        }
        self.reconciliation = Some(reconciliation);
        Ok(())
    }

    /// Returns false, and changes nothing, if the result would not have the chunk's hash.
    fn store_chunk(
        &mut self,
        store: &mut ConfirmedStore,
        reconciliation: &mut Reconciliation,
        index: usize,
        (mask, compressed): (BucketMask, Bytes),
        definition: Option<&IndexDefinition>,
    ) -> Result<bool, SetError> {
        let (mut entries, range) = (decode_chunk(&compressed)?, reconciliation.get_range(index));
        #[cfg(feature = "simulator")]
        if let Some(role) = &mut reconciliation.light_role {
            return role.receive_chunk(self, &reconciliation.chunks, index, &entries);
        }
        let (indexes, hash) = (self.find_pages(&range), reconciliation.chunks[index].hash);
        if mask != BucketMask::ALL
            && let [page] = &self.pages[indexes.clone()]
            && range.contains(&page.first_key)
            && range.contains(&page.last_key)
        {
            let mut editor = PageEditor::open(store, &self.format, Some(page), definition)?;
            editor.replace_buckets(mask, entries)?;
            if get_chunk_hash(editor.get_digest()) != hash {
                return Ok(false);
            }
            let pages = editor.save_pages(store, self.id)?;
            return self.replace_pages(store, indexes, pages).map(|()| true);
        }
        if mask != BucketMask::ALL {
            let mut keyed = Vec::new();
            for (is_stored, source) in [(true, self.read_range(store, &range)?), (false, entries)] {
                for entry in source {
                    let key = self.format.get_key(&entry)?;
                    keyed.extend((!is_stored || !mask.selects(&key)).then_some((key, entry)));
                }
            }
            keyed.sort();
            entries = keyed.into_iter().map(|(_, entry)| entry).collect();
        }
        let has_hash = get_chunk_hash(compute_digest(&entries)) == hash;
        if has_hash {
            self.replace_range(
                store,
                &range,
                &entries,
                (mask == BucketMask::ALL).then_some(compressed),
            )?;
        }
        Ok(has_hash)
    }

    /// A batch of chunk requests, or the report that the base is complete, if either is due.
    pub fn poll_request(
        &mut self,
        store: &mut ConfirmedStore,
        id: SubscriptionId,
    ) -> Result<Option<SetRequest>, SetError> {
        let Some(reconciliation) = &mut self.reconciliation else { return Ok(None) };
        let (base, unsent_count) = (reconciliation.base, reconciliation.unsent.len());
        let is_compared = reconciliation.next_index == reconciliation.chunks.len();
        if unsent_count >= REQUEST_BATCH_SIZE || (is_compared && unsent_count > 0) {
            return Ok(Some(SetRequest::Chunks {
                id,
                base,
                requests: std::mem::take(&mut reconciliation.unsent),
            }));
        }
        if !is_compared || !reconciliation.unanswered.is_empty() {
            return Ok(None);
        }
        (self.reconciliation, self.manifest_base, self.digest) = (None, None, Some(base));
        store.delete_manifest(self.id)?;
        self.save_digest(store)?;
        Ok(Some(SetRequest::BaseComplete { id, base }))
    }

    /// The indexes of the pages that may have a key in `range`.
    fn find_pages(&self, range: &KeyRange) -> Range<usize> {
        let start = self.pages.partition_point(|page| {
            range.start.as_ref().is_some_and(|start| page.last_key[..] <= start[..])
        });
        start..self.pages.partition_point(|page| {
            range.end.as_ref().is_none_or(|end| page.first_key[..] <= end[..])
        })
    }

    /// The indexes of the entries that are in `range`.
    fn find_entries(&self, entries: &[Bytes], range: &KeyRange) -> Range<usize> {
        let count_through = |key: &Bytes| self.format.count_through(entries, key);
        range.start.as_ref().map_or(0, count_through)
            ..range.end.as_ref().map_or(entries.len(), count_through)
    }

    fn read_range(&self, store: &ConfirmedStore, range: &KeyRange) -> Result<Vec<Bytes>, SetError> {
        let mut selected = Vec::new();
        for page in &self.pages[self.find_pages(range)] {
            let mut entries = store.read_page(page)?;
            selected.extend(entries.drain(self.find_entries(&entries, range)));
        }
        Ok(selected)
    }

    /// It reads only the two pages that may extend beyond `range`.
    fn replace_range(
        &mut self,
        store: &mut ConfirmedStore,
        range: &KeyRange,
        entries: &[Bytes],
        compressed: Option<Bytes>,
    ) -> Result<(), SetError> {
        let indexes = self.find_pages(range);
        let overlapping = &self.pages[indexes.clone()];
        let (mut before, mut after) = (Vec::new(), Vec::new());
        if let (Some(page), Some(start)) = (overlapping.first(), &range.start)
            && page.first_key[..] <= start[..]
        {
            before = store.read_page(page)?;
            before.truncate(self.format.count_through(&before, start));
        }
        if let (Some(page), Some(end)) = (overlapping.last(), &range.end)
            && page.last_key[..] > end[..]
        {
            after = store.read_page(page)?;
            after.drain(..self.format.count_through(&after, end));
        }
        let parts = [(&before[..], None), (entries, compressed), (&after[..], None)];
        let parts = parts.into_iter().filter(|(entries, _)| !entries.is_empty());
        let pages = parts
            .map(|(entries, data)| write_page(store, self.id, &self.format, entries, data))
            .collect::<Result<_, _>>()?;
        self.replace_pages(store, indexes, pages)
    }
}
