//! The index of a set: a Bloom filter of each page's terms, in immutable bit-sliced segments.
//!
//! A segment has the filters of up to 1,024 pages. Its *slice* `n` has bit `n` of each of them, so a
//! lookup reads one slice per probe and segment, however many pages or matches there are.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;

use super::{IndexDefinition, Lookup, Page, PageId, Probe, Search, SetError, WorkingSet};
use crate::store::ConfirmedStore;

/// A document id is `segment id * SLOT_COUNT_MAX + slot`.
pub(crate) const SLOT_COUNT_MAX: i64 = 1024;
/// A segment is built in memory.
const SEGMENT_SIZE_MAX: usize = 4 << 20;
/// A filter has this many bits per distinct probe of a sampled page, so that 28% of them are set.
const BITS_PER_PROBE: usize = 3;
const FILTER_BIT_COUNTS: (usize, usize) = (1 << 10, 1 << 19);
const SAMPLE_COUNT: usize = 3;
/// Four blocks of slices fit one SQLite page.
const BLOCK_SIZE_MAX: usize = 1000;
const TASK_BLOCK_COUNT: usize = 32;
/// A lookup reads this many pages sooner than a segment is built for each change to them.
const UNINDEXED_COUNT_MAX: usize = 4;

#[derive(Clone, Copy)]
pub(crate) struct Segment {
    pub id: i64,
    /// Of each filter.
    pub bit_count: usize,
    /// The bytes of a slice.
    pub width: usize,
}

impl Segment {
    fn find_slice(&self, probe: Probe) -> usize {
        ((u64::from(probe) * self.bit_count as u64) >> 32) as usize
    }

    fn get_block_size(&self) -> usize {
        BLOCK_SIZE_MAX / self.width * self.width
    }

    /// Clears the slots whose filters do not meet `search`. A damaged block clears none.
    fn narrow_slots(
        &self,
        store: &ConfirmedStore,
        search: &Search,
        slots: &mut [u8],
    ) -> Result<(), SetError> {
        match search {
            Search::Probes(probes) => {
                for &probe in probes {
                    if slots.iter().all(|&byte| byte == 0) {
                        break;
                    }
                    let (offset, size) =
                        (self.find_slice(probe) * self.width, self.get_block_size());
                    store.read_block(self.id, offset / size, |block| {
                        let slice = block.iter().skip(offset % size);
                        slots.iter_mut().zip(slice).for_each(|(slots, bits)| *slots &= bits);
                    })?;
                }
            }
            Search::All(parts) => {
                parts.iter().try_for_each(|part| self.narrow_slots(store, part, slots))?
            }
            Search::Any(parts) => {
                let candidates = slots.to_vec();
                slots.fill(0);
                for part in parts {
                    let mut matches = candidates.clone();
                    self.narrow_slots(store, part, &mut matches)?;
                    slots.iter_mut().zip(matches).for_each(|(slots, bits)| *slots |= bits);
                }
            }
        }
        Ok(())
    }
}

/// Tells which pages may match a lookup. It reads a segment when it is first asked about it.
pub(crate) struct PageFilter {
    index_id: u64,
    search: Search,
    /// By id, each with one bit per slot that may match.
    segments: HashMap<i64, (Segment, Option<Vec<u8>>)>,
}

impl PageFilter {
    pub fn new(
        store: &ConfirmedStore,
        definition: &IndexDefinition,
        lookup: &Lookup,
    ) -> Result<Self, SetError> {
        let segments = store.load_segments(definition.id)?.into_iter();
        Ok(Self {
            index_id: definition.id,
            search: definition.create_search(lookup),
            segments: segments.map(|segment| (segment.id, (segment, None))).collect(),
        })
    }

    /// The index of the first of `pages` from `start` on that may match, or else their count.
    pub fn find_candidate(
        &mut self,
        store: &ConfirmedStore,
        pages: &[Arc<Page>],
        start: usize,
    ) -> Result<usize, SetError> {
        let mut index = start;
        while let Some(page) = pages.get(index) {
            let segment_id = page.get_document(self.index_id).map(|id| id / SLOT_COUNT_MAX);
            let Some((segment, slots)) = segment_id.and_then(|id| self.segments.get_mut(&id))
            else {
                break;
            };
            let slots = match slots {
                Some(slots) => slots,
                None => {
                    let mut all_slots = vec![u8::MAX; segment.width];
                    segment.narrow_slots(store, &self.search, &mut all_slots)?;
                    slots.insert(all_slots)
                }
            };
            // Neighbours are mostly in one segment. A short loop lets their cache misses overlap.
            let is_excluded = |page: &&Arc<Page>| {
                let slot =
                    page.get_document(self.index_id).map(|id| id - segment.id * SLOT_COUNT_MAX);
                let slot = slot.and_then(|slot| usize::try_from(slot).ok()).unwrap_or(usize::MAX);
                slots.get(slot / 8).is_some_and(|bits| bits >> (slot % 8) & 1 == 0)
            };
            match pages[index..].iter().take_while(is_excluded).count() {
                0 => break,
                count => index += count,
            }
        }
        Ok(index)
    }
}

pub(crate) enum IndexProgress {
    Idle,
    Working,
    Saved(Documents),
}

/// The documents that a new segment has given to its pages in the store.
pub(crate) struct Documents {
    index_id: u64,
    ids: HashMap<PageId, i64>,
}

impl Documents {
    pub fn apply(&self, pages: &[Arc<Page>]) {
        for page in pages {
            self.ids.get(&page.id).inspect(|&&id| page.set_document(self.index_id, id));
        }
    }
}

#[derive(Default)]
pub(super) struct Indexer {
    /// The definition under which the present pages need no further segment; 0 for none.
    checked_index_id: u64,
    builder: Option<SegmentBuilder>,
}

impl Indexer {
    pub fn request_check(&mut self) {
        self.checked_index_id = 0;
    }
}

impl WorkingSet {
    /// Reads about one page, or writes a few blocks.
    pub fn advance_index(
        &mut self,
        store: &mut ConfirmedStore,
        definition: Option<&IndexDefinition>,
    ) -> Result<IndexProgress, SetError> {
        if let Some(mut builder) = self.indexer.builder.take() {
            let progress = builder.advance(store)?;
            self.indexer.builder = matches!(progress, IndexProgress::Working).then_some(builder);
            return Ok(progress);
        }
        let is_changing = self.reconciliation.is_some() || self.has_buffered_changes();
        let is_due = |index: &&IndexDefinition| index.id != self.indexer.checked_index_id;
        let Some(definition) = definition.filter(is_due).filter(|_| !is_changing) else {
            return Ok(IndexProgress::Idle);
        };
        let pages = select_pages(&self.pages, definition.id, &store.load_segments(definition.id)?);
        if pages.is_empty() {
            self.indexer.checked_index_id = definition.id;
            return Ok(IndexProgress::Idle);
        }
        self.indexer.builder = Some(SegmentBuilder::new(store, definition, pages)?);
        Ok(IndexProgress::Working)
    }
}

/// The pages of the next segment: those in none, then those of the segments that are not much
/// larger. So there are few small segments, and a page is indexed a logarithmic number of times.
fn select_pages(pages: &[Arc<Page>], index_id: u64, segments: &[Segment]) -> Vec<Arc<Page>> {
    let mut groups: BTreeMap<i64, Vec<&Arc<Page>>> =
        segments.iter().map(|segment| (segment.id, Vec::new())).collect();
    let mut selected = Vec::new();
    for page in pages {
        let group =
            page.get_document(index_id).and_then(|id| groups.get_mut(&(id / SLOT_COUNT_MAX)));
        group.unwrap_or(&mut selected).push(page);
    }
    if selected.len() <= UNINDEXED_COUNT_MAX {
        return Vec::new();
    }
    let mut groups: Vec<_> = segments.iter().zip(groups.into_values()).collect();
    groups.sort_by_key(|(_, group)| group.len());
    for (segment, group) in groups {
        if group.len() <= selected.len() * 2
            && group.len() + selected.len() <= get_slot_count_max(segment.bit_count)
        {
            selected.extend(group);
        }
    }
    selected.into_iter().take(SLOT_COUNT_MAX as usize).cloned().collect()
}

fn get_slot_count_max(bit_count: usize) -> usize {
    (SEGMENT_SIZE_MAX / bit_count * 8).min(SLOT_COUNT_MAX as usize)
}

struct SegmentBuilder {
    definition: IndexDefinition,
    segment: Segment,
    /// By slot.
    pages: Vec<Arc<Page>>,
    slices: Vec<u8>,
    added_page_count: usize,
    saved_block_count: usize,
}

impl SegmentBuilder {
    /// Takes as many of `pages` as fit.
    fn new(
        store: &mut ConfirmedStore,
        definition: &IndexDefinition,
        mut pages: Vec<Arc<Page>>,
    ) -> Result<Self, SetError> {
        let mut probe_count = 0;
        for page in pages.iter().step_by(pages.len().div_ceil(SAMPLE_COUNT)) {
            let mut probes = Vec::new();
            definition.visit_probes(&store.read_page(page)?, |probe| probes.push(probe));
            probes.sort_unstable();
            probes.dedup();
            probe_count = probe_count.max(probes.len());
        }
        let bit_count =
            (probe_count * BITS_PER_PROBE).clamp(FILTER_BIT_COUNTS.0, FILTER_BIT_COUNTS.1);
        pages.truncate(get_slot_count_max(bit_count));
        let width = pages.len().div_ceil(8);
        let id = store.insert_segment(definition.id, bit_count, width)?;
        Ok(Self {
            definition: definition.clone(),
            segment: Segment { id, bit_count, width },
            pages,
            slices: vec![0; bit_count * width],
            added_page_count: 0,
            saved_block_count: 0,
        })
    }

    fn advance(&mut self, store: &mut ConfirmedStore) -> Result<IndexProgress, SetError> {
        let (segment, slot) = (self.segment, self.added_page_count);
        if let Some(page) = self.pages.get(slot) {
            self.definition.visit_probes(&store.read_page(page)?, |probe| {
                self.slices[segment.find_slice(probe) * segment.width + slot / 8] |=
                    1 << (slot % 8);
            });
            self.added_page_count += 1;
            return Ok(IndexProgress::Working);
        }
        let blocks = self.slices.chunks(segment.get_block_size());
        if self.saved_block_count < blocks.len() {
            for block in blocks.skip(self.saved_block_count).take(TASK_BLOCK_COUNT) {
                store.insert_block(segment.id, self.saved_block_count, block)?;
                self.saved_block_count += 1;
            }
            return Ok(IndexProgress::Working);
        }
        let (index_id, mut ids) = (self.definition.id, HashMap::default());
        for (page, document_id) in self.pages.iter().zip(segment.id * SLOT_COUNT_MAX..) {
            store.save_document(page.id, index_id, document_id)?;
            ids.insert(page.id, document_id);
        }
        Ok(IndexProgress::Saved(Documents { index_id, ids }))
    }
}
