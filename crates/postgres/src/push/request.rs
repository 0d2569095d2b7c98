//! What a push asks for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use muster_plan::{MutationPlan, Value};
use muster_protocol::{Basis, DeviceId, StreamCursor, StreamId};
use muster_writes::{LockSet, Push};

use super::conditions::Conditions;
use crate::procedures::get_procedure_id;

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
    /// The device's last push had to wait, so the first write runs alone.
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

impl PushRequest {
    /// Appends the mutations of `next`, which must continue this push. Returns `next` if they would not run
    /// as in their own push.
    pub(super) fn append(&mut self, next: Self) -> Option<Self> {
        // A basis applies until the next one, so `next` must not inherit the last of this push.
        let has_own_bases = match self.bases.is_empty() {
            true => next.bases.is_empty(),
            false => next.bases.contains_key(&0),
        };
        let can_append = has_own_bases
            && (&next.claims_json, next.epoch, next.lost_after_us)
                == (&self.claims_json, self.epoch, self.lost_after_us)
            && next.previous.is_none_or(|previous| self.previous == Some(previous));
        if !can_append {
            return Some(next);
        }
        // Without `..`, so that a new field needs a rule here.
        let Self {
            mutations,
            conditions,
            bases,
            subject: _,
            claims_json: _,
            device_id: _,
            contention_key: _,
            epoch: _,
            stream_id: _,
            previous: _,
            first_sequence: _,
            lost_after_us: _,
            is_isolated: _,
            pending_since: _,
        } = next;
        let offset = self.mutations.len();
        self.mutations.extend(mutations);
        self.conditions.extend(conditions.into_iter().map(|(index, item)| (offset + index, item)));
        self.bases.extend(bases.into_iter().map(|(index, basis)| (offset + index, basis)));
        None
    }

    /// What the queue needs to know of it. Arrival times count from `start_time`.
    pub(super) fn create_push<T>(
        self,
        start_time: Instant,
        create_payload: impl FnOnce(Self) -> T,
    ) -> Push<T> {
        let calls = self.mutations.iter().map(|mutation| match mutation {
            Mutation::Run { plan, parameters } => Some((&**plan, &parameters[..])),
            _ => None,
        });
        let indexed_calls = (calls.clone().enumerate())
            .filter_map(|(index, call)| call.map(|(plan, parameters)| (index, plan, parameters)));
        Push {
            device: (self.subject.clone(), self.device_id),
            stream_id: self.stream_id,
            first_sequence: self.first_sequence,
            locks: LockSet::new(self.contention_key, indexed_calls),
            mutation_ids: calls.map(|call| call.map(|(plan, _)| get_procedure_id(plan))).collect(),
            is_isolated: self.is_isolated,
            arrival_time: self.pending_since.unwrap_or_else(Instant::now) - start_time,
            payload: create_payload(self),
        }
    }
}
