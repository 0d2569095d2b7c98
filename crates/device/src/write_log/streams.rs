//! Translates between mutation ids and the sequences of write streams.

use std::ops::Range;

use muster_protocol::{StreamCursor, StreamId, StreamState};

use crate::MutationId;
use crate::store::Stream;

/// The most streams that one connection pushes. Later ones need another connection.
const CONNECTION_STREAM_COUNT_MAX: usize = 256;

/// Invariant: the streams partition consecutive mutation ids up to `last_id`, oldest first. The
/// last one is this opening's, and only it may be empty.
pub(crate) struct Streams {
    streams: Vec<Stream>,
    last_id: MutationId,
}

impl Streams {
    pub fn new(mut stored: Vec<Stream>, last_id: MutationId, open_stream_id: StreamId) -> Self {
        stored.push(Stream { id: open_stream_id, first_id: last_id + 1 });
        Self { streams: stored, last_id }
    }

    pub fn get_last_id(&self) -> MutationId {
        self.last_id
    }

    pub fn append_mutation(&mut self) {
        self.last_id += 1;
    }

    /// The stream and sequence of a saved mutation, or of the next one.
    pub fn get_cursor(&self, id: MutationId) -> StreamCursor {
        let stream = self.streams[self.find_index(id)];
        StreamCursor { stream_id: stream.id, sequence: (id + 1).saturating_sub(stream.first_id) }
    }

    /// The mutation before the first one of the stream that contains `id`.
    pub fn get_previous_cursor(&self, id: MutationId) -> Option<StreamCursor> {
        let index = self.find_index(id);
        (index > 0).then(|| self.get_cursor(self.streams[index].first_id - 1))
    }

    /// The last mutation of the stream that contains `id`.
    pub fn get_stream_end(&self, id: MutationId) -> MutationId {
        self.get_last_id_of(self.find_index(id))
    }

    /// This store's last mutation at or before `cursor`. The server is further along a stream than
    /// the store if the store was restored from a backup.
    pub fn get_id_at(&self, cursor: StreamCursor) -> Option<MutationId> {
        let index = self.streams.iter().rposition(|stream| stream.id == cursor.stream_id)?;
        Some(self.clamp_sequence(index, cursor.sequence))
    }

    /// The mutation at exactly `cursor`, if this store has made it.
    pub fn find_id(&self, cursor: StreamCursor) -> Option<MutationId> {
        self.get_id_at(cursor).filter(|&id| cursor.sequence > 0 && self.get_cursor(id) == cursor)
    }

    /// The streams that a connection reports. The first one contains `verified_id`, so that a
    /// checkpoint reveals whether the database has lost that mutation.
    pub fn select_range(&self, verified_id: MutationId) -> Range<usize> {
        let start = self.find_index(verified_id);
        start..self.streams.len().min(start + CONNECTION_STREAM_COUNT_MAX)
    }

    /// The streams before `range` that a replay reports too, so that one checkpoint shows how many
    /// of them the database has lost.
    pub fn select_earlier_range(range: &Range<usize>) -> Range<usize> {
        range.start.saturating_sub(CONNECTION_STREAM_COUNT_MAX)..range.start
    }

    pub fn get_states(&self, range: Range<usize>, verified_id: MutationId) -> Vec<StreamState> {
        let create_state = |index: usize| {
            let Stream { id, first_id } = self.streams[index];
            let last_id = self.get_last_id_of(index);
            StreamState {
                stream_id: id,
                decided_sequence: (verified_id.min(last_id) + 1).saturating_sub(first_id),
                last_sequence: last_id + 1 - first_id,
            }
        };
        range.map(create_state).collect()
    }

    /// The last mutation of the streams in `range`.
    pub fn get_range_end(&self, range: &Range<usize>) -> MutationId {
        self.get_last_id_of(range.end - 1)
    }

    /// The end of the prefix of mutations that `sequences`, one per stream of `range`, cover.
    pub fn get_watermark(&self, range: Range<usize>, sequences: &[u64]) -> MutationId {
        let range_end = self.get_range_end(&range);
        let reached =
            range.zip(sequences).map(|(i, &sequence)| (i, self.clamp_sequence(i, sequence)));
        let mut incomplete = reached.filter(|&(index, id)| id < self.get_last_id_of(index));
        incomplete.next().map_or(range_end, |(_, id)| id)
    }

    fn find_index(&self, id: MutationId) -> usize {
        self.streams.partition_point(|stream| stream.first_id <= id).saturating_sub(1)
    }

    fn get_last_id_of(&self, index: usize) -> MutationId {
        self.streams.get(index + 1).map_or(self.last_id, |next| next.first_id - 1)
    }

    fn clamp_sequence(&self, index: usize, sequence: u64) -> MutationId {
        (self.streams[index].first_id - 1).saturating_add(sequence).min(self.get_last_id_of(index))
    }
}
