//! The mutations that need a transaction of their own, as the database has reported them.

use foldhash::HashSet;

use super::request::Mutation;
use crate::error::Error;
use crate::procedures::get_mutation_id;

/// A cache: `muster.apply_pushes` refuses any shared transaction that has an exclusive mutation.
#[derive(Default)]
pub(super) struct ExclusiveMutations {
    ids: HashSet<i64>,
}

impl ExclusiveMutations {
    /// Records the mutations that `error` names, and returns whether it is such a refusal.
    pub fn record_refusal(&mut self, error: &Error) -> bool {
        let Error::Postgres(error) = error else { return false };
        let refusal = error
            .as_db_error()
            .filter(|own| own.code().code() == "MU102" && own.constraint().is_none());
        let Some(ids) = refusal.and_then(|own| own.detail()) else { return false };
        self.ids.extend(ids.split(' ').filter_map(|id| id.parse::<i64>().ok()));
        true
    }

    /// Records what a committed transaction has shown about one of its mutations.
    pub fn record_commit(&mut self, mutation: &Mutation, is_exclusive: bool) {
        let Mutation::Run { plan, .. } = mutation else { return };
        match is_exclusive {
            true => self.ids.insert(get_mutation_id(plan)),
            false => self.ids.remove(&get_mutation_id(plan)),
        };
    }

    /// The index of the first exclusive one of `mutations`.
    pub fn find_first(&self, mutations: &[Mutation]) -> Option<usize> {
        mutations.iter().position(
            |own| matches!(own, Mutation::Run { plan, .. } if self.ids.contains(&get_mutation_id(plan))),
        )
    }
}
