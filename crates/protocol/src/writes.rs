//! What pushes and checkpoints say about mutations, beyond their calls and verdicts.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Position, StreamCursor, StreamId};

/// The first eight bytes of the stream id of [`Dependency::from_shown_rows`].
const SHOWN_ROWS_PREFIX: u128 = 1;
/// Those of the result of [`Dependency::from_basis`], and of the one before it that has another epoch than the push.
const BASIS_PREFIX: u128 = 2;
const BASIS_EPOCH_PREFIX: u128 = 3;
/// The most bytes of one mutation's encoded rows.
const SHOWN_ROWS_SIZE_MAX: usize = 4 << 10;

/// The mutation at `index` of a push is rejected if the earlier one at `cursor` is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dependency {
    pub index: u32,
    pub cursor: StreamCursor,
}

impl Dependency {
    /// Says that the next push continues this one, so that both are in the connection's dictionary.
    /// The nodes of earlier versions take it for a position that applies to no mutation.
    pub const CONTINUATION: Self = Self {
        index: u32::MAX,
        cursor: StreamCursor { stream_id: StreamId([0; 16]), sequence: 0 },
    };

    /// Says that the device showed `position` when it made the mutations from `index` on. No stream
    /// has an id that begins with eight zero bytes, so the nodes of earlier versions ignore it.
    pub fn from_position(index: u32, position: Position) -> Self {
        let stream_id = StreamId(u128::from(position.epoch).to_be_bytes());
        Self { index, cursor: StreamCursor { stream_id, sequence: position.lsn } }
    }

    /// The argument of [`Self::from_position`], if that has created the dependency.
    pub fn get_position(&self) -> Option<Position> {
        let epoch = u64::try_from(u128::from_be_bytes(self.cursor.stream_id.0)).ok()?;
        Some(Position { epoch, lsn: self.cursor.sequence })
    }

    /// Says that the device predicted the mutation at `index` for `rows`. Each result has 16 bytes of their
    /// encoding under a reserved stream id, which the nodes of earlier versions ignore too.
    pub fn from_shown_rows(index: u32, rows: &[ShownRow]) -> Vec<Self> {
        let bytes = postcard::to_allocvec(rows).ok();
        let mut bytes = bytes
            .filter(|byte| !rows.is_empty() && byte.len() <= SHOWN_ROWS_SIZE_MAX)
            .unwrap_or_default();
        bytes.resize(bytes.len().next_multiple_of(16), 0);
        let create_part = |chunk: &[u8; 16]| {
            let content = u128::from_be_bytes(*chunk);
            let stream_id = StreamId((SHOWN_ROWS_PREFIX << 64 | content >> 64).to_be_bytes());
            Self { index, cursor: StreamCursor { stream_id, sequence: content as u64 } }
        };
        bytes.as_chunks().0.iter().map(create_part).collect()
    }

    /// The arguments of each call of [`Self::from_shown_rows`] that has created some of `dependencies`.
    pub fn iter_shown_rows(dependencies: &[Self]) -> impl Iterator<Item = (u32, Vec<ShownRow>)> {
        dependencies.chunk_by(|left, right| left.index == right.index).filter_map(|parts| {
            let bytes = parts.iter().filter_map(Self::get_shown_bytes).flatten();
            let rows =
                postcard::from_bytes(&Vec::from_iter(bytes.take(SHOWN_ROWS_SIZE_MAX))).ok()?;
            Some((parts[0].index, rows))
        })
    }

    /// Says that the mutations from `index` on have `basis`, in a push of `push_epoch`.
    pub fn from_basis(index: u32, basis: Basis, push_epoch: u64) -> impl Iterator<Item = Self> {
        let create = |prefix: u128, content: u64, sequence| {
            let stream_id = StreamId((prefix << 64 | u128::from(content)).to_be_bytes());
            Self { index, cursor: StreamCursor { stream_id, sequence } }
        };
        let Position { epoch, lsn } = basis.position;
        let flags =
            u64::from(basis.has_unshown_guard) | u64::from(basis.precedes_unshown_guard) << 1;
        let other_epoch = (epoch != push_epoch).then(|| create(BASIS_EPOCH_PREFIX, epoch, 0));
        other_epoch.into_iter().chain([create(
            BASIS_PREFIX,
            lsn,
            basis.first_undecided_sequence << 2 | flags,
        )])
    }

    /// The arguments of each call of [`Self::from_basis`] that has created some of `dependencies`.
    pub fn iter_bases(
        dependencies: &[Self],
        push_epoch: u64,
    ) -> impl Iterator<Item = (u32, Basis)> {
        let mut other_epoch = None;
        dependencies.iter().filter_map(move |&Self { index, cursor }| {
            let id = u128::from_be_bytes(cursor.stream_id.0);
            let epoch = std::mem::replace(
                &mut other_epoch,
                (id >> 64 == BASIS_EPOCH_PREFIX).then_some(id as u64),
            );
            let basis = Basis {
                position: Position { epoch: epoch.unwrap_or(push_epoch), lsn: id as u64 },
                first_undecided_sequence: cursor.sequence >> 2,
                has_unshown_guard: cursor.sequence & 1 != 0,
                precedes_unshown_guard: cursor.sequence & 2 != 0,
            };
            (id >> 64 == BASIS_PREFIX).then_some((index, basis))
        })
    }

    fn get_shown_bytes(&self) -> Option<[u8; 16]> {
        let id = u128::from_be_bytes(self.cursor.stream_id.0);
        (id >> 64 == SHOWN_ROWS_PREFIX)
            .then(|| (id << 64 | u128::from(self.cursor.sequence)).to_be_bytes())
    }

    /// Whether `cursor` is that of a mutation, and has no reserved stream id.
    pub fn names_mutation(&self) -> bool {
        u128::from_be_bytes(self.cursor.stream_id.0) >> 64 > BASIS_EPOCH_PREFIX
    }
}

/// What a device knew when it made a mutation. If an earlier one is rejected, the node decides with it
/// whether a function or a trigger may have made this one depend on that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Basis {
    /// The oldest one from which the arguments may come.
    pub position: Position,
    /// The first mutation of the stream that had no verdict, or 0 if one of an earlier stream had none.
    pub first_undecided_sequence: u64,
    /// The mutation calls a function, or compares an argument with a value that the device did not show.
    pub has_unshown_guard: bool,
    /// It or a later pending mutation does.
    pub precedes_unshown_guard: bool,
}

/// An existing row as a device showed it when it predicted a mutation that changes it. If the mutation is
/// rejected, a guard that reads only other rows does not depend on it. Values are in PostgreSQL's text format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShownRow {
    /// As SQL, with its schema.
    pub table: String,
    /// The primary key. It is empty if the statement's arguments give it, or if it has many rows, whose common values these are.
    pub predicted_key: BTreeMap<String, String>,
    pub values: BTreeMap<String, String>,
}

/// Consecutive mutations that were made under other claims than those of the connection's token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedClaims {
    pub stream_id: StreamId,
    pub first_sequence: u64,
    pub last_sequence: u64,
    /// A JSON object, without the claims that differ in every token.
    pub claims: String,
    /// A token with those claims, as proof, if the device has had one since it was opened.
    pub token: Option<String>,
}

/// When the database decided consecutive mutations. The device keeps it for a replay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub stream_id: StreamId,
    pub first_sequence: u64,
    pub last_sequence: u64,
    /// Unix microseconds on the database's clock.
    pub decided_at_us: i64,
    /// If false, the mutations were decided at some time before `decided_at_us`.
    pub is_time_exact: bool,
    /// The token's claims at that time, signed by a node. It is opaque to the device.
    pub proof: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replay {
    /// The latest `decided_at_us` that the device had when it noticed the loss. The replay waits
    /// for a restore that is declared after this time.
    pub lost_after_us: i64,
    /// The first receipt of each mutation of the push that has one.
    pub receipts: Vec<Receipt>,
}

/// Why a mutation is neither applied nor rejected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    pub cursor: StreamCursor,
    /// A SQLSTATE, or one of Muster's own codes such as `restore_not_declared`.
    pub code: String,
    pub reason: String,
}
