//! Fills a base's file from a snapshot. Deltas need no chunk, so the set is served meanwhile.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;

use super::parts::{Part, list_parts};
use crate::SetError;
use crate::blobs::{BlobStore, read_blob};
use crate::pack::{Pack, PackIndex};

pub(crate) struct Download {
    /// The name of the snapshot's index.
    pub index_name: String,
    blobs: Arc<dyn BlobStore>,
    /// Each with whether it is in the file. Readers of a part wait for the one that fetches it.
    parts: Vec<(Part, Mutex<bool>)>,
    missing_part_count: AtomicUsize,
    previous: Mutex<Option<Arc<PreviousBase>>>,
    /// Counts failed reads, so that the readers that waited for one do not each wait for a timeout.
    failure_count: AtomicUsize,
}

/// The base that the node had before, whose equal parts need no download.
struct PreviousBase {
    pack: Arc<Pack>,
    chunks_by_part: HashMap<String, Range<usize>>,
}

impl Download {
    pub(crate) fn new(
        index: &PackIndex,
        index_name: String,
        blobs: Arc<dyn BlobStore>,
        previous: Option<Arc<Pack>>,
    ) -> Self {
        let parts = Vec::from_iter(list_parts(index).into_iter().map(|part| (part, false.into())));
        let previous = previous.filter(|pack| pack.is_complete()).map(|pack| {
            let parts = list_parts(&pack.index).into_iter().map(|part| (part.name, part.chunks));
            Arc::new(PreviousBase { chunks_by_part: parts.collect(), pack })
        });
        let missing_part_count = parts.len().into();
        Self {
            index_name,
            blobs,
            parts,
            missing_part_count,
            previous: previous.into(),
            failure_count: 0.into(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.missing_part_count.load(Ordering::Acquire) == 0
    }

    /// The chunks of each part.
    pub fn iter_parts(&self) -> impl Iterator<Item = &Range<usize>> {
        self.parts.iter().map(|(part, _)| &part.chunks)
    }

    /// Writes the parts that have `chunks` to the file of `pack`, unless they are there.
    pub fn fetch_chunks(&self, pack: &Pack, chunks: &Range<usize>) -> Result<(), SetError> {
        let first = self.parts.partition_point(|(part, _)| part.chunks.end <= chunks.start);
        let parts =
            self.parts[first..].iter().take_while(|(part, _)| part.chunks.start < chunks.end);
        for (part, is_present) in parts {
            let failure_count = self.failure_count.load(Ordering::Relaxed);
            let mut is_present = is_present.lock();
            if *is_present {
                continue;
            }
            if self.failure_count.load(Ordering::Relaxed) != failure_count {
                return Err(SetError::BlobStore("a concurrent read has failed".into()));
            }
            let content = self.read_part(part).inspect_err(|error| {
                let is_outage = matches!(error, SetError::BlobStore(_));
                self.failure_count.fetch_add(is_outage.into(), Ordering::Relaxed);
            })?;
            pack.index.verify_chunks(&part.chunks, &content)?;
            pack.file.write_all_at(&content, pack.index.get_byte_range(&part.chunks).start)?;
            *is_present = true;
            if self.missing_part_count.fetch_sub(1, Ordering::AcqRel) == 1 {
                self.previous.lock().take();
                pack.write_trailer()?;
            }
        }
        Ok(())
    }

    fn read_part(&self, part: &Part) -> Result<Bytes, SetError> {
        let previous = self.previous.lock().clone();
        let local = previous.and_then(|previous| {
            previous.pack.read_chunks(previous.chunks_by_part.get(&part.name)?).ok()
        });
        local.map_or_else(|| read_blob(&*self.blobs, &part.name), Ok)
    }
}
