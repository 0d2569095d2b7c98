//! Bounds the dependencies of a mutation on a long chain of updates to one value.
//!
//! An update whose guard has an alternative or does not compare the value can be applied although the one before it was rejected,
//! so a later mutation depends on the whole chain. Listing it for each mutation would be quadratic.
//! A mutation lists only the latest updates, and is not pushed until the older ones have verdicts.
//! It then also lists one of those that were rejected, which stands for all: they assign one column.

use std::collections::{BTreeMap, BTreeSet};

use crate::MutationId;

pub(super) const LISTED_UPDATE_COUNT_MAX: usize = 64;

type ChainId = usize;

/// The updates of a chain up to `last_id`.
#[derive(Clone, Copy)]
pub(super) struct ChainPrefix {
    chain_id: ChainId,
    pub last_id: MutationId,
}

impl ChainPrefix {
    /// The first of `members` in this prefix whose id is above `after_id`.
    fn find_member(
        self,
        members: &BTreeSet<(ChainId, MutationId)>,
        after_id: MutationId,
    ) -> Option<MutationId> {
        let &(chain_id, id) = members.range((self.chain_id, after_id + 1)..).next()?;
        (chain_id == self.chain_id && id <= self.last_id).then_some(id)
    }
}

/// The updates from which the value of one column of one row derives.
#[derive(Default)]
pub(super) struct ColumnWriters {
    pub listed_ids: Vec<MutationId>,
    /// Those before `listed_ids`.
    pub prefix: Option<ChainPrefix>,
}

#[derive(Default)]
pub(super) struct WriterChains {
    members: BTreeSet<(MutationId, ChainId)>,
    rejected_members: BTreeSet<(ChainId, MutationId)>,
    prefixes_by_dependent: BTreeMap<MutationId, Vec<ChainPrefix>>,
}

impl WriterChains {
    /// Moves all but the latest of `writers.listed_ids` to `writers.prefix`.
    pub fn extend_prefix(
        &mut self,
        writers: &mut ColumnWriters,
        rejected_ids: &BTreeSet<MutationId>,
    ) {
        let chain_id = writers.prefix.map_or(self.members.len(), |prefix| prefix.chain_id);
        let excess_count = writers.listed_ids.len().saturating_sub(LISTED_UPDATE_COUNT_MAX);
        for id in writers.listed_ids.drain(..excess_count) {
            self.members.insert((id, chain_id));
            self.rejected_members.extend(rejected_ids.contains(&id).then_some((chain_id, id)));
            writers.prefix = Some(ChainPrefix { chain_id, last_id: id });
        }
    }

    /// Makes `id` depend on `prefix`. Returns a rejected update of `prefix` after `decided_id`.
    pub fn add_dependent(
        &mut self,
        id: MutationId,
        prefix: ChainPrefix,
        decided_id: MutationId,
    ) -> Option<MutationId> {
        self.prefixes_by_dependent.entry(id).or_default().push(prefix);
        prefix.find_member(&self.rejected_members, decided_id)
    }

    pub fn add_rejection(&mut self, id: MutationId) {
        let members = Vec::from_iter(self.iter_members(id));
        self.rejected_members.extend(members);
    }

    /// `(mutation, one of rejected_ids)` for each prefix of a mutation after `watermark`, unless
    /// `listed_ids` already has a rejected update of that prefix for the mutation.
    pub fn list_dependents(
        &self,
        watermark: MutationId,
        rejected_ids: &[MutationId],
        listed_ids: &BTreeMap<MutationId, Vec<MutationId>>,
    ) -> Vec<(MutationId, MutationId)> {
        let rejected = rejected_ids.iter().flat_map(|&id| self.iter_members(id)).collect();
        let mut dependents = Vec::new();
        for (&id, prefixes) in self.prefixes_by_dependent.range(watermark + 1..) {
            for prefix in prefixes {
                let Some(rejected_id) = prefix.find_member(&rejected, 0) else { continue };
                let is_rejected = |&mutation_id: &MutationId| {
                    mutation_id <= prefix.last_id
                        && self.rejected_members.contains(&(prefix.chain_id, mutation_id))
                };
                if !listed_ids.get(&id).into_iter().flatten().any(is_rejected) {
                    dependents.push((id, rejected_id));
                }
            }
        }
        dependents
    }

    fn iter_members(&self, id: MutationId) -> impl Iterator<Item = (ChainId, MutationId)> {
        self.members.range((id, 0)..=(id, ChainId::MAX)).map(|&(id, chain_id)| (chain_id, id))
    }
}
