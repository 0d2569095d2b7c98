//! The mutations that cannot freely share a transaction, as the database has reported them.

use std::ops::Range;
use std::time::{Duration, Instant};

use foldhash::HashMap;

use super::request::{Mutation, PushRequest};
use crate::error::Error;
use crate::procedures::get_mutation_id;

const SUSPENSION_MIN: Duration = Duration::from_secs(1);
const SUSPENSION_MAX: Duration = Duration::from_secs(32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sharing {
    Unrestricted,
    /// It must be its device's first write in the transaction, and the only one of its target rows.
    /// See `leading_writes.sql`.
    Leading,
    /// It needs a transaction of its own.
    Exclusive,
}

/// A cache: `muster.apply_pushes` refuses any transaction that a mutation may not share.
#[derive(Default)]
pub(super) struct ExclusiveMutations {
    by_id: HashMap<i64, Sharing>,
    /// The start and the length of the time in which leading mutations count as exclusive.
    suspension: Option<(Instant, Duration)>,
}

impl ExclusiveMutations {
    /// Records the mutations that `error` names, and returns whether it is such a refusal.
    pub fn record_refusal(&mut self, error: &Error) -> bool {
        let Error::Postgres(error) = error else { return false };
        let refusal = error
            .as_db_error()
            .filter(|own| own.code().code() == "MU102" && own.constraint().is_none());
        let Some(refusal) = refusal.filter(|own| own.detail().is_some()) else { return false };
        for (ids, sharing) in
            [(refusal.detail(), Sharing::Exclusive), (refusal.hint(), Sharing::Leading)]
        {
            let ids = ids.unwrap_or_default().split(' ').filter_map(|id| id.parse::<i64>().ok());
            self.by_id.extend(ids.map(|id| (id, sharing)));
        }
        true
    }

    /// Records what a committed transaction has shown about its only mutation.
    pub fn record_commit(&mut self, mutation: &Mutation, sharing: Sharing) {
        if let Mutation::Run { plan, .. } = mutation {
            self.by_id.insert(get_mutation_id(plan), sharing);
        }
    }

    /// For a failed transaction of several devices. Triggers lock rows in no common order, so their
    /// shared transactions can deadlock at every attempt. The time doubles while failures recur.
    pub fn suspend_leading_writes(&mut self, now: Instant) {
        let length = match self.suspension {
            Some((start, length)) if now < start + length => return,
            Some((start, length)) if now < start + length + 4 * SUSPENSION_MIN => 2 * length,
            _ => SUSPENSION_MIN,
        };
        self.suspension = Some((now, length.min(SUSPENSION_MAX)));
    }

    /// The longest start of `range` that can be in one transaction, and the sharing of its first write.
    pub fn limit_range(
        &self,
        request: &PushRequest,
        range: Range<usize>,
    ) -> (Range<usize>, Sharing) {
        let mut sharings = range.clone().map(|index| self.get_sharing(request, index));
        match sharings.next().unwrap_or(Sharing::Unrestricted) {
            Sharing::Exclusive => (range.start..range.start + 1, Sharing::Exclusive),
            first => {
                let index = sharings.position(|own| own != Sharing::Unrestricted);
                (range.start..index.map_or(range.end, |own| range.start + 1 + own), first)
            }
        }
    }

    pub fn get_sharing(&self, request: &PushRequest, index: usize) -> Sharing {
        let Mutation::Run { plan, .. } = &request.mutations[index] else {
            return Sharing::Unrestricted;
        };
        match self.by_id.get(&get_mutation_id(plan)) {
            Some(Sharing::Leading)
                if request
                    .conditions
                    .get(&index)
                    .is_some_and(|own| !own.can_run_in_set() || own.known_state.is_some())
                    || self.suspension.is_some_and(|(start, length)| start.elapsed() < length) =>
            {
                Sharing::Exclusive
            }
            sharing => sharing.copied().unwrap_or(Sharing::Unrestricted),
        }
    }
}
