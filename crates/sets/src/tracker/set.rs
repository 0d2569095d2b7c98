//! One set in the tracker: while it is loaded, and once it follows the stream.

use std::collections::VecDeque;

use muster_protocol::{Digest, Position};
use muster_stream::{SetDelivery, SetRecord, SetRecordWriter, SetStatus, Transaction};

use super::{LoadedSet, TrackerOutput};
use crate::SetVersion;
use crate::log::RECORD_OVERHEAD;

/// An engine that is more of a set's transactions behind the tracker gets no digest for it.
const TIMELINE_LENGTH_MAX: usize = 4096;

/// What one transaction did to one set. The records' digests start from `Digest::new(false)`.
pub(super) struct SetTransaction {
    xid: u32,
    lsn: u64,
    row_count_change: i64,
    pub records: Vec<SetRecord>,
}

impl SetTransaction {
    pub fn new(transaction: &Transaction, writer: SetRecordWriter) -> Self {
        let (xid, lsn) = (transaction.xid, transaction.position.lsn);
        Self { xid, lsn, row_count_change: writer.get_row_count_change(), records: writer.finish() }
    }
}

/// A set that collects its changes until its load tells which of them it lacks.
pub(super) struct LoadingSet {
    /// `transactions` has every change after this LSN.
    pub start_lsn: u64,
    pub byte_count: usize,
    pub stage: LoadStage,
    transactions: Vec<SetTransaction>,
}

pub(super) enum LoadStage {
    /// A snapshot may still miss a transaction before `start_lsn`, or an earlier load is running.
    Waiting,
    Running,
    /// The load may have commits that the stream has not released.
    Finished(LoadedSet),
}

impl LoadingSet {
    pub fn new(start_lsn: u64) -> Self {
        Self { start_lsn, byte_count: 0, stage: LoadStage::Waiting, transactions: Vec::new() }
    }

    /// Returns the added memory.
    pub fn add_transaction(&mut self, transaction: SetTransaction) -> usize {
        let sizes = transaction
            .records
            .iter()
            .map(|record| record.changes.len() + RECORD_OVERHEAD as usize);
        let size = size_of::<SetTransaction>() + sizes.sum::<usize>();
        self.byte_count += size;
        self.transactions.push(transaction);
        size
    }

    /// Whether the load caught up from a state with a commit that its snapshot does not see.
    pub fn has_base_ahead_of_snapshot(&self) -> bool {
        let LoadStage::Finished(LoadedSet { snapshot: Some(snapshot), base_lsn, .. }) = &self.stage
        else {
            return false;
        };
        let mut in_base =
            self.transactions.iter().take_while(|transaction| transaction.lsn <= *base_lsn);
        in_base.any(|item| !snapshot.is_visible(item.xid))
    }

    /// The set at `lsn` and the records that follow its load, once the stream has passed that load.
    pub fn poll_ready(&mut self, lsn: u64, generation: u64) -> Option<(ReadySet, Vec<SetRecord>)> {
        let LoadStage::Finished(LoadedSet { anchor, snapshot, .. }) = &self.stage else {
            return None;
        };
        if anchor.position.lsn > lsn {
            return None;
        }
        let version = anchor.version.clone();
        let mut set = ReadySet { generation, version, timeline: [].into(), deliveries: Vec::new() };
        let is_missing = |transaction: &SetTransaction| match snapshot {
            Some(snapshot) => !snapshot.is_visible(transaction.xid),
            None => transaction.lsn > anchor.position.lsn,
        };
        let missing = self.transactions.drain(..).filter(is_missing);
        let records = missing.flat_map(|transaction| set.apply_transaction(transaction)).collect();
        set.timeline = [(lsn, set.version.digest)].into();
        Some((set, records))
    }
}

/// A set whose digest is known at the tracker's position.
pub(super) struct ReadySet {
    pub generation: u64,
    pub version: SetVersion,
    /// Recent digests, each with the LSN from which the set had it. It is never empty.
    timeline: VecDeque<(u64, Digest)>,
    /// Those of engines that are ahead of the tracker.
    pub deliveries: Vec<SetDelivery>,
}

impl ReadySet {
    /// Returns the records for the set's log.
    pub fn apply_transaction(&mut self, transaction: SetTransaction) -> Vec<SetRecord> {
        let SetTransaction { lsn, row_count_change, mut records, .. } = transaction;
        let base = self.version.digest;
        for record in &mut records {
            record.digest.add_digest(base);
            self.version.digest = record.digest;
        }
        self.version.row_count = self.version.row_count.wrapping_add_signed(row_count_change);
        self.timeline.push_back((lsn, self.version.digest));
        self.timeline.drain(..self.timeline.len().saturating_sub(TIMELINE_LENGTH_MAX));
        records
    }

    pub fn get_status(&self) -> SetStatus {
        let (changed_lsn, digest) = self.timeline[self.timeline.len() - 1];
        SetStatus { generation: self.generation, digest, changed_lsn }
    }

    /// Gives each delivery that `position` has reached its digest.
    pub fn resolve_deliveries(
        &mut self,
        position: Position,
    ) -> impl Iterator<Item = TrackerOutput> {
        self.deliveries.retain(|delivery| delivery.target.position.epoch == position.epoch);
        let due = self
            .deliveries
            .extract_if(.., move |delivery| delivery.target.position.lsn <= position.lsn);
        due.filter_map(|delivery| {
            let count =
                self.timeline.partition_point(|(lsn, _)| *lsn <= delivery.target.position.lsn);
            Some(TrackerOutput::Send(delivery, self.timeline[count.checked_sub(1)?].1))
        })
    }
}
