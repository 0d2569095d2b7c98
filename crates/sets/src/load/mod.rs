//! Gives a set the state from which it follows the stream: from a snapshot, by catching up, or by a scan.

mod catch_up;
mod comparison;
mod range_writer;
mod sorter;

use std::sync::Arc;

use muster_protocol::{Digest, SetKeyEncoder};
use muster_stream::{SetEntries, SetQuery};

pub use self::catch_up::CatchUp;
pub use self::range_writer::RangeWriter;
use crate::blobs::BlobStore;
use crate::pack::PackWriter;
use crate::state::StateReader;
use crate::stored_set::StoredSet;
use crate::{SetError, SetStore, SetVersion, SnapshotFiles};

/// The newest state of a set's log after a load.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SetSummary {
    pub digest: Digest,
    pub row_count: u64,
}

/// One load of a set, which is not evicted meanwhile. A set may have one loader at a time, and
/// gets no records while it has one. The methods block on the disk.
pub struct SetLoader {
    store: SetStore,
    query: SetQuery,
    /// What the node has of the set. It may be outdated, or from a history that a restore has undone.
    stored: Option<Arc<StoredSet>>,
}

impl SetLoader {
    /// Opens the set's files from an earlier run, if there are any.
    pub fn open(store: SetStore, query: SetQuery) -> Result<Self, SetError> {
        let directory = store.get_directory(&query);
        store.set_loading(&directory, true);
        let mut loader = Self { store, query, stored: None };
        std::fs::create_dir_all(loader.store.get_temporary_directory())?;
        loader.store.enforce_budgets()?;
        let open_files =
            || StoredSet::open(loader.query.plan.clone(), &directory).ok().map(Arc::new);
        loader.stored = loader.store.get_set(&loader.query.id).or_else(open_files);
        Ok(loader)
    }

    pub fn has_state(&self, digest: Digest) -> bool {
        self.stored
            .as_ref()
            .is_some_and(|stored| stored.content.lock().find_readable_state(digest).is_some())
    }

    /// Replaces what the node has with a snapshot. [`SetStore::complete_download`] fetches its chunks.
    pub fn restore_snapshot(
        &mut self,
        files: &SnapshotFiles,
        blobs: Arc<dyn BlobStore>,
    ) -> Result<(), SetError> {
        self.store.check_snapshot(&self.query.id, &files.index)?;
        let previous = self.stored.as_ref().map(|stored| stored.content.lock().pack.clone());
        let (pack, log) = files.open(blobs, previous, &self.store.get_temporary_directory())?;
        self.store.enforce_budgets()?;
        let (plan, directory) = (self.query.plan.clone(), self.store.get_directory(&self.query));
        self.stored = Some(StoredSet::create(plan, &directory, pack, Some(log))?.into());
        Ok(())
    }

    /// Ends the load in the state `digest`. The stream repeats the records after it.
    pub fn finish_at(&self, digest: Digest) -> Result<(), SetError> {
        let stored = self.get_stored()?;
        stored.truncate_log(digest)?;
        self.store.insert_set(&self.query.id, stored.clone());
        Ok(())
    }

    /// Starts from `version`, a state that the node has.
    pub fn start_catch_up(&self, version: &SetVersion) -> Result<CatchUp<'_>, SetError> {
        CatchUp::new(self, version)
    }

    pub fn create_range_writer(&self) -> Result<RangeWriter, SetError> {
        RangeWriter::new(self.store.clone(), self.query.clone())
    }

    /// Ends the load with the rows of one snapshot, given as consecutive key ranges.
    pub fn finish_scan(self, ranges: Vec<RangeWriter>) -> Result<SetSummary, SetError> {
        let mut writers = ranges.into_iter().map(RangeWriter::into_pack_writer);
        let mut writer = writers.next().expect("a scan has at least one range")?;
        for range in writers {
            let (pack, _path) = range?.finish()?;
            StateReader::new(self.query.plan.clone(), pack.into(), &[])?
                .copy_entries(&mut writer)?;
        }
        self.replace_base(writer)
    }

    pub fn finish_copy(self, entries: SetEntries) -> Result<SetSummary, SetError> {
        let keys = SetKeyEncoder::new(&self.query.plan);
        let keyed =
            entries.0.map(|entry| Ok((keys.encode_entry(&self.query.plan, &entry)?, entry)));
        let mut entries = keyed.collect::<Result<Vec<_>, SetError>>()?;
        entries.sort_unstable();
        let mut writer = PackWriter::create(&self.store.get_temporary_directory())?;
        entries.iter().try_for_each(|(set_key, entry)| writer.add_entry(set_key, entry))?;
        self.replace_base(writer)
    }

    /// The difference from what the node had becomes one more delta, so devices need not reconcile.
    fn replace_base(self, writer: PackWriter) -> Result<SetSummary, SetError> {
        let (pack, path) = writer.finish()?;
        let row_count = pack.index.chunks.iter().map(|chunk| u64::from(chunk.row_count)).sum();
        let summary = SetSummary { digest: pack.index.digest, row_count };
        let compare = |stored| Some((stored, comparison::find_difference(stored, &pack).ok()?));
        let stored = match self.stored.as_ref().and_then(compare) {
            Some((stored, records)) => {
                stored.replace_base((pack, path), records).map(|()| stored.clone())?
            }
            None => {
                let directory = self.store.get_directory(&self.query);
                StoredSet::create(self.query.plan.clone(), &directory, (pack, path), None)?.into()
            }
        };
        self.store.forget_failures(&self.query.id);
        self.store.insert_set(&self.query.id, stored);
        Ok(summary)
    }

    fn get_stored(&self) -> Result<&Arc<StoredSet>, SetError> {
        self.stored.as_ref().ok_or(SetError::MissingState)
    }
}

impl Drop for SetLoader {
    fn drop(&mut self) {
        self.store.set_loading(&self.store.get_directory(&self.query), false);
    }
}
