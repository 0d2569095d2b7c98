//! What an engine knows of one large set.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use muster_plan::{DecodeError, QueryPlan};
use muster_protocol::Digest;
use muster_stream::{SetEntries, SetId, SetRecord, SetRecordWriter, SetStatus};

use crate::row::KeyedRow;

/// A digest that the set had at every LSN of a range.
struct DigestRange {
    digest: Digest,
    lsns: RangeInclusive<u64>,
    /// The range's end includes every commit before this time.
    time: Duration,
}

pub(crate) struct SetState {
    pub id: SetId,
    /// The tracker has been asked for the set since the view was last cleared.
    pub is_requested: bool,
    /// The tracker's, or `None` while the set is not ready there.
    pub generation: Option<u64>,
    latest: Option<DigestRange>,
    copy: CopyState,
}

/// How far the set store is with copying a set that the view holds.
enum CopyState {
    None,
    Requested,
    /// With the changes that the store lacks, and the LSN of the last that it has.
    Started(SetRecordWriter, u64),
}

struct Entry(KeyedRow);

impl AsRef<[u8]> for Entry {
    fn as_ref(&self) -> &[u8] {
        self.0.get_row()
    }
}

impl SetState {
    pub fn new(id: SetId) -> Self {
        Self { id, is_requested: false, generation: None, latest: None, copy: CopyState::None }
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.id.clone());
    }

    pub fn is_loading(&self) -> bool {
        self.is_requested && self.generation.is_none()
    }

    pub fn get_digest(&self) -> Option<Digest> {
        Some(self.latest.as_ref()?.digest)
    }

    pub fn has_changed_after(&self, lsn: u64) -> bool {
        self.latest.as_ref().is_some_and(|latest| *latest.lsns.start() > lsn)
    }

    /// The set's digest at `lsn`, and the latest time until which it is known to have kept it.
    pub fn find_digest(&self, lsn: u64) -> Option<(Digest, Duration)> {
        let range = self.latest.as_ref().filter(|range| range.lsns.contains(&lsn))?;
        Some((range.digest, range.time))
    }

    /// `status` holds at `lsn`, whose time is `time`. Returns whether the set has changed.
    pub fn apply_status(&mut self, status: SetStatus, (lsn, time): (u64, Duration)) -> bool {
        let range = DigestRange { digest: status.digest, lsns: status.changed_lsn..=lsn, time };
        self.generation = Some(status.generation);
        self.latest
            .replace(range)
            .is_some_and(|candidate| *candidate.lsns.start() != status.changed_lsn)
    }

    /// Returns false if the copy was already requested.
    pub fn request_copy(&mut self) -> bool {
        let is_new = matches!(self.copy, CopyState::None);
        if is_new {
            self.copy = CopyState::Requested;
        }
        is_new
    }

    /// `None` unless the copy is requested. `entries` are the view's at `lsn`.
    pub fn start_copy(&mut self, entries: &[KeyedRow], lsn: u64) -> Option<SetEntries> {
        matches!(self.copy, CopyState::Requested).then_some(())?;
        let mut digest = Digest::new(true);
        entries.iter().for_each(|entry| digest.add_entry(entry.get_row()));
        self.copy = CopyState::Started(SetRecordWriter::new(digest), lsn);
        let entries = Vec::from(entries).into_iter();
        Some(SetEntries(Box::new(entries.map(|entry| Bytes::from_owner(Entry(entry))))))
    }

    /// Records a change to an entry of the view, unless the copy will include it.
    pub fn copy_change(
        &mut self,
        plan: &QueryPlan,
        [old, new]: [Option<&[u8]>; 2],
    ) -> Result<(), DecodeError> {
        match &mut self.copy {
            CopyState::Started(writer, _) => writer.add_change(plan, old, new),
            CopyState::None | CopyState::Requested => Ok(()),
        }
    }

    /// The changes that the copy lacks at `lsn`.
    pub fn take_records(&mut self, lsn: u64) -> Option<Vec<SetRecord>> {
        let CopyState::Started(writer, changed_lsn) = &mut self.copy else { return None };
        (writer.get_byte_count() > 0).then(|| {
            *changed_lsn = lsn;
            std::mem::replace(writer, SetRecordWriter::new(writer.get_digest())).finish()
        })
    }

    /// The status of a copy, which the engine knows better than the tracker.
    pub fn get_copy_status(&self, generation: u64) -> Option<SetStatus> {
        let CopyState::Started(writer, changed_lsn) = &self.copy else { return None };
        Some(SetStatus { generation, digest: writer.get_digest(), changed_lsn: *changed_lsn })
    }
}
