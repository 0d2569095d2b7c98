//! Keeps one set's blobs up to date.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use muster_protocol::{Digest, compress_items};
use muster_stream::SetId;

use super::SnapshotFiles;
use crate::blobs::{BlobStore, create_blob_name};
use crate::pack::{Pack, list_parts};
use crate::stored_set::Content;
use crate::{SetError, SetStore};

/// Keeps each transaction of a store in the database short.
const DELETION_BATCH_SIZE: usize = 64;

/// One node at a time should write a set's blobs. A second writer can delete blobs of the first,
/// which costs a scan. The methods block.
pub struct SnapshotWriter {
    blobs: Arc<dyn BlobStore>,
    stored_names: BTreeSet<String>,
    /// Stored blobs that may be damaged, and are written again if they are needed.
    suspect_names: BTreeSet<String>,
    /// The blobs of the last result of `write_files`, and of the one before, which a node may be reading.
    used_names: [BTreeSet<String>; 2],
    base: Option<SavedBase>,
    /// The id of the log that `segments` are runs of.
    log_id: u64,
    segments: Vec<Segment>,
}

struct SavedBase {
    digest: Digest,
    index_name: String,
    part_names: Vec<String>,
    byte_count: u64,
}

struct Segment {
    name: String,
    states: Range<u64>,
    byte_count: u64,
}

impl SnapshotWriter {
    /// With `overwrites`, the writer relies on no blob that is in the store now.
    pub fn open(blobs: Arc<dyn BlobStore>, overwrites: bool) -> Result<Self, SetError> {
        let stored_names = BTreeSet::from_iter(blobs.list_blobs()?);
        Ok(Self {
            blobs,
            suspect_names: if overwrites { stored_names.clone() } else { BTreeSet::new() },
            used_names: [stored_names.clone(), BTreeSet::new()],
            stored_names,
            base: None,
            log_id: 0,
            segments: Vec::new(),
        })
    }

    /// Writes what the store lacks of the set's state `digest`. `None` if the node has lost that state.
    pub fn write_files(
        &mut self,
        store: &SetStore,
        set: &SetId,
        digest: Digest,
    ) -> Result<Option<SnapshotFiles>, SetError> {
        let Some(stored) = store.get_set(set) else { return Ok(None) };
        let content = stored.content.lock();
        let Some(end) = content.find_readable_state(digest) else { return Ok(None) };
        let (pack, start) = (content.pack.clone(), self.merge_segments(&content, end));
        let records = content.log.copy_records(start..end);
        drop(content);
        if start < end || self.segments.is_empty() {
            let content = compress_items(&records.encode(self.segments.is_empty()));
            let (name, byte_count) = self.write_named_blob(content)?;
            self.segments.push(Segment { name, states: start..end, byte_count });
        }
        let base = match self.base.take().filter(|base| base.digest == pack.index.digest) {
            Some(base) => base,
            None => self.write_base(&pack)?,
        };
        let files = SnapshotFiles {
            index: base.index_name.clone(),
            segments: self.segments.iter().map(|segment| segment.name.clone()).collect(),
            byte_count: self
                .segments
                .iter()
                .fold(base.byte_count, |sum, item| sum + item.byte_count),
        };
        let names = base.part_names.iter().chain(&files.segments).chain([&files.index]);
        self.used_names[1] = std::mem::replace(&mut self.used_names[0], names.cloned().collect());
        self.base = Some(base);
        Ok(Some(files))
    }

    /// Deletes the blobs that neither of the last two results of [`Self::write_files`] needs.
    pub fn delete_unused_blobs(&mut self) -> Result<(), SetError> {
        let is_unused = |name: &String| self.used_names.iter().all(|names| !names.contains(name));
        let names = Vec::from_iter(self.stored_names.extract_if(.., is_unused));
        names.chunks(DELETION_BATCH_SIZE).try_for_each(|names| self.blobs.delete_blobs(names))
    }

    pub fn delete_all_blobs(mut self) -> Result<(), SetError> {
        self.used_names = Default::default();
        self.delete_unused_blobs()
    }

    /// Drops the segments that the next one replaces, and returns the state at which it starts. Each
    /// segment stays twice as long as its successor, so there are few and each record is rewritten rarely.
    fn merge_segments(&mut self, content: &Content, end: u64) -> u64 {
        let first_state = content.log.get_states().start;
        if std::mem::replace(&mut self.log_id, content.log_id) != content.log_id
            || self.segments.first().is_some_and(|first| first.states.start != first_state)
        {
            self.segments.clear();
        }
        let is_replaced = |Segment { states, .. }: &mut Segment| {
            states.end > end || states.end - states.start < 2 * (end - states.end)
        };
        while self.segments.pop_if(is_replaced).is_some() {}
        self.segments.last().map_or(first_state, |last| last.states.end)
    }

    fn write_base(&mut self, pack: &Pack) -> Result<SavedBase, SetError> {
        let parts = list_parts(&pack.index);
        for part in &parts {
            self.write_missing_blob(&part.name, || pack.read_chunks(&part.chunks))?;
        }
        let (index_name, index_size) =
            self.write_named_blob(postcard::to_allocvec(&pack.index)?.into())?;
        let part_names = parts.into_iter().map(|part| part.name).collect();
        let byte_count = pack.get_chunk_byte_count() + index_size;
        Ok(SavedBase { digest: pack.index.digest, index_name, part_names, byte_count })
    }

    /// Returns the blob's name and size.
    fn write_named_blob(&mut self, content: Bytes) -> Result<(String, u64), SetError> {
        let (name, byte_count) = (create_blob_name(&content), content.len() as u64);
        self.write_missing_blob(&name, || Ok(content)).map(|()| (name, byte_count))
    }

    fn write_missing_blob(
        &mut self,
        name: &str,
        read_content: impl FnOnce() -> Result<Bytes, SetError>,
    ) -> Result<(), SetError> {
        if !self.stored_names.contains(name) || self.suspect_names.contains(name) {
            self.blobs.write_blob(name, read_content()?)?;
            self.suspect_names.remove(name);
            self.stored_names.insert(name.to_owned());
        }
        Ok(())
    }
}
