//! What a push asks for, and how it ends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use muster_plan::{MutationPlan, Value};
use muster_protocol::{Basis, DeviceId, StreamCursor, StreamId, Wait};

use super::conditions::Conditions;

/// Consecutive mutations of one write stream, any number of them.
#[derive(Clone, Debug, Default)]
pub struct PushRequest {
    pub subject: Arc<str>,
    /// The payload of the verified token, which SQL reads as `request.jwt.claims`.
    pub claims_json: Arc<str>,
    pub device_id: DeviceId,
    /// Pushes with equal keys never run at the same time, on any node. Nor do those that update the
    /// same row, so this is for rows that triggers update.
    pub contention_key: u64,
    /// The only epoch in which the push may run. A device's push always has one.
    pub epoch: Option<u64>,
    pub stream_id: StreamId,
    pub previous: Option<StreamCursor>,
    pub first_sequence: u64,
    pub mutations: Vec<Mutation>,
    /// By index into `mutations`, for those that have any.
    pub conditions: BTreeMap<usize, Conditions>,
    /// Each applies from its index into `mutations` to the next.
    pub bases: BTreeMap<usize, Basis>,
    /// The push is a replay, which waits for a restore that is declared after this time.
    pub lost_after_us: Option<i64>,
    /// The device's last push had to wait, so this one shares no transaction that it could fail.
    pub is_isolated: bool,
    /// It queues as if it had arrived then, so that a retry after a failover keeps its turn.
    pub pending_since: Option<Instant>,
}

#[derive(Clone, Debug)]
pub enum Mutation {
    /// `parameters` has every parameter of `plan`, type-checked.
    Run { plan: Arc<MutationPlan>, parameters: Vec<Value> },
    /// The node has decided to reject it. `call` is recorded with the rejection if it is known.
    Reject { code: String, reason: String, call: Option<(Arc<MutationPlan>, Vec<Value>)> },
    /// Only advances the sequence.
    Tombstone,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PushOutcome {
    /// Every mutation is decided; the stream is at this sequence or later.
    Committed(StreamCursor),
    /// The push left a gap in its own stream or the previous one, which is only at this sequence.
    Behind(StreamCursor),
    /// Every earlier mutation is decided, and this one meets a condition of the database. `detail`
    /// is for operators, and can quote any value.
    Waiting { wait: Wait, detail: String },
    /// A prefix of the push may be decided. Pushing it again is safe.
    Retry(String),
    /// The database is in this epoch and not in the request's.
    OtherEpoch(u64),
}
