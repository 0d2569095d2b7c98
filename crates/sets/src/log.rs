//! A set's recent changes. They are served from memory, and mirrored in a file for restarts.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use muster_protocol::Digest;
use muster_views::SetRecord;
use xxhash_rust::xxh3::Xxh3;

use crate::pack::FORMAT_VERSION;

/// Deltas end at multiples of this many bytes of changes, so devices that start at different
/// digests share all their deltas but the first and the last.
const SEGMENT_SIZE: u64 = 64 << 10;
const RECORD_OVERHEAD: u64 = 64;

/// A chain of digests. State `n` is the set after `n` records; old records are dropped.
pub(crate) struct Log {
    first_state: u64,
    first_digest: Digest,
    first_offset: u64,
    /// Each record with the total size of the changes up to its end.
    records: VecDeque<(SetRecord, u64)>,
}

impl Log {
    pub fn new(digest: Digest) -> Self {
        Self { first_state: 0, first_digest: digest, first_offset: 0, records: VecDeque::new() }
    }

    /// The oldest and the newest state.
    pub fn get_states(&self) -> Range<u64> {
        self.first_state..self.first_state + self.records.len() as u64
    }

    pub fn get_digest(&self, state: u64) -> Digest {
        self.get_record_before(state).map_or(self.first_digest, |(record, _)| record.digest)
    }

    /// The newest state up to `state_max` that has `digest`.
    pub fn find_state(&self, digest: Digest, state_max: u64) -> Option<u64> {
        let Range { start, end } = self.get_states();
        (start..=end.min(state_max)).rev().find(|&state| self.get_digest(state) == digest)
    }

    /// The memory of the records after `state`.
    pub fn get_byte_count(&self, state: u64) -> u64 {
        let end = self.get_states().end;
        self.get_offset(end) - self.get_offset(state) + (end - state) * RECORD_OVERHEAD
    }

    pub fn append(&mut self, records: Vec<SetRecord>) {
        for record in records {
            let offset = self.get_offset(self.get_states().end) + record.changes.len() as u64;
            self.records.push_back((record, offset));
        }
    }

    pub fn drop_oldest(&mut self) {
        if let Some((record, offset)) = self.records.pop_front() {
            (self.first_digest, self.first_offset) = (record.digest, offset);
            self.first_state += 1;
        }
    }

    /// The state at which a delta from `states.start` ends.
    pub fn find_segment_end(&self, states: Range<u64>) -> u64 {
        let segment = self.get_offset(states.start) / SEGMENT_SIZE;
        let index = self.records.partition_point(|(_, offset)| offset / SEGMENT_SIZE <= segment);
        states.end.min(self.first_state + index as u64 + 1)
    }

    pub fn get_records(&self, states: Range<u64>) -> impl Iterator<Item = &SetRecord> {
        let indexes =
            (states.start - self.first_state) as usize..(states.end - self.first_state) as usize;
        self.records.range(indexes).map(|(record, _)| record)
    }

    /// The file's bytes for the records after `state`; with `None`, the whole file. The file is the
    /// first digest, then a postcard `(digest, changes, checksum)` per record.
    pub fn encode_file(&self, state: Option<u64>) -> Vec<u8> {
        let mut output = state.map_or_else(|| self.first_digest.0.to_vec(), |_| Vec::new());
        let start = state.unwrap_or(self.first_state);
        let mut previous = self.get_digest(start);
        for record in self.get_records(start..self.get_states().end) {
            let item = (record.digest, &record.changes, get_checksum(previous, record));
            muster_protocol::append_item(&item, &mut output);
            previous = record.digest;
        }
        output
    }

    /// Reads the records up to the first that is incomplete or does not continue the chain.
    pub fn decode_file(bytes: &[u8]) -> Option<Self> {
        let (digest, mut rest) = bytes.split_first_chunk()?;
        let (mut previous, mut records) = (Digest(*digest), Vec::new());
        while let Ok((item, next)) = postcard::take_from_bytes::<(Digest, Bytes, u64)>(rest) {
            let record = SetRecord { digest: item.0, changes: item.1 };
            if item.2 != get_checksum(previous, &record) {
                break;
            }
            (previous, rest) = (record.digest, next);
            records.push(record);
        }
        let mut log = Self::new(Digest(*digest));
        log.append(records);
        Some(log)
    }

    fn get_offset(&self, state: u64) -> u64 {
        self.get_record_before(state).map_or(self.first_offset, |(_, offset)| *offset)
    }

    fn get_record_before(&self, state: u64) -> Option<&(SetRecord, u64)> {
        self.records.get(state.checked_sub(self.first_state + 1)? as usize)
    }
}

fn get_checksum(previous: Digest, record: &SetRecord) -> u64 {
    let mut hasher = Xxh3::with_seed(FORMAT_VERSION);
    for part in [&previous.0[..], &record.digest.0, &record.changes] {
        hasher.update(part);
    }
    hasher.digest()
}
