//! What pushes and checkpoints say about mutations, beyond their calls and verdicts.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Position, StreamCursor, StreamId};

/// The mutation at `index` of a push is rejected if the earlier one at `cursor` is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dependency {
    pub index: u32,
    pub cursor: StreamCursor,
}

impl Dependency {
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
