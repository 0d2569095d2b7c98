//! The events of a replication connection, and their encoding on a relay.

use bytes::{Buf, Bytes};
use muster_protocol::Position;

/// The start of the year 2000, in Unix microseconds.
const POSTGRES_EPOCH_US: i64 = 946_684_800_000_000;

/// Identifies a commit. Another history may reuse its LSN and xid, but not also its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Commit {
    /// The start of the commit record. A stream that starts here sends this transaction first.
    pub lsn: u64,
    pub xid: u32,
    /// Since `POSTGRES_EPOCH_US`.
    pub time_microseconds: i64,
}

impl Commit {
    /// The commit that ends at `position`. The stream has no time for one whose replication origin gave none.
    pub fn describe(self, position: Position) -> Option<muster_protocol::Commit> {
        let time_us = self.time_microseconds.checked_add(POSTGRES_EPOCH_US)?;
        (self.time_microseconds != 0).then_some(muster_protocol::Commit {
            position,
            xid: self.xid,
            time_us,
        })
    }
}

/// The parts of a transaction, in the server's order.
#[derive(Debug, PartialEq)]
pub(super) enum Event {
    /// A message of pgoutput.
    Data(Bytes),
    /// A relation's id and a `RowSummary`, in place of that relation's rows.
    Summary(Bytes),
    /// A relay's heartbeat is one without content, and its durable LSN one with only that.
    Barrier(Bytes),
    Invalidation(Bytes),
    Commit {
        commit: Commit,
        end_lsn: u64,
    },
}

/// Writes a 32-bit length and a frame.
pub(super) fn encode_event(event: &Event, mut write: impl FnMut(&[u8])) {
    let commit_bytes;
    let (tag, content): (u8, &[u8]) = match event {
        Event::Data(content) => (b'D', content),
        Event::Summary(content) => (b'S', content),
        Event::Barrier(content) => (b'B', content),
        Event::Invalidation(content) => (b'I', content),
        Event::Commit { commit: Commit { lsn, xid, time_microseconds }, end_lsn } => {
            let fields = [*lsn, (*xid).into(), time_microseconds.cast_unsigned(), *end_lsn];
            commit_bytes = fields.map(u64::to_be_bytes);
            (b'C', commit_bytes.as_flattened())
        }
    };
    write(&(content.len() as u32 + 1).to_be_bytes());
    write(&[tag]);
    write(content);
}

/// `frame` is without its length. Returns `None` if it is malformed.
pub(super) fn decode_event(mut frame: Bytes) -> Option<Event> {
    Some(match frame.try_get_u8().ok()? {
        b'D' => Event::Data(frame),
        b'S' => Event::Summary(frame),
        b'B' => Event::Barrier(frame),
        b'I' => Event::Invalidation(frame),
        b'C' => {
            let mut read = || frame.try_get_u64().ok();
            let (lsn, xid, time_microseconds) = (read()?, read()? as u32, read()?.cast_signed());
            Event::Commit { commit: Commit { lsn, xid, time_microseconds }, end_lsn: read()? }
        }
        _ => return None,
    })
}
