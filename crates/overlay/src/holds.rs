//! Finds the queries that a checkpoint must not advance, because the device would have to guess.
//!
//! Such a query is *held*: it shows its old membership plus the writes, which is right in any case.
//! The test is a trial. It computes each result on the new memberships, and then restores the old ones.

use std::collections::BTreeMap;

use crate::display::{Display, Environment, Transition};
use crate::members::{Members, sort_memberships};
use crate::registered_query::{Backup, RegisteredQuery};
use crate::{Checkpoint, MutationId, Overlay, OverlayError, QueryId};

impl Overlay {
    /// Whether [`Self::list_held_queries`] can return query `id` for a checkpoint with `watermark`.
    pub fn can_hold(&self, id: QueryId, watermark: MutationId) -> bool {
        let Some(RegisteredQuery { query, members: Some(members), display: Some(_), .. }) =
            self.queries.get(&id)
        else {
            return false;
        };
        let is_unpredicted = query.has_unpredicted_write(&self.log, watermark);
        let is_plain =
            query.sources.len() == 1 && query.plan.limit.is_none() && query.unhashed.is_none();
        !members.is_partial
            && !self.faults.skip_query_hold
            && (is_unpredicted
                || (!is_plain || self.faults.hold_written_queries)
                    && query.is_written(&self.log, watermark)
                || self.faults.hold_after_verdicts
                    && query.is_written(&self.log, members.progress.watermark))
    }

    /// Rolls back the rejections of `checkpoint`, and returns those of its queries that it must not
    /// advance. Call it again without them, because the others may need their rows for a proof.
    ///
    /// `link_ordinals` has, for each query, the ordinal since which no row has changed one of its links.
    pub fn list_held_queries(
        &mut self,
        mut checkpoint: Checkpoint,
        link_ordinals: &BTreeMap<QueryId, u64>,
    ) -> Result<Vec<QueryId>, OverlayError> {
        let (ordinal, watermark) = (checkpoint.ordinal, checkpoint.watermark);
        let ids = checkpoint.updates.iter().map(|update| update.query);
        let candidate_ids = Vec::from_iter(ids.filter(|&id| self.can_hold(id, watermark)));
        checkpoint.updates.retain(|update| {
            self.queries.get(&update.query).is_some_and(|RegisteredQuery { query, .. }| {
                candidate_ids.iter().any(|id| self.queries[id].query.shares_table(query))
            })
        });
        let checkpoint = self.prepare_checkpoint(checkpoint)?;
        self.apply_verdicts(&checkpoint);
        if self.faults.hold_written_queries || self.faults.hold_after_verdicts {
            return Ok(candidate_ids);
        }

        let mut backups = Vec::new();
        for update in checkpoint.updates {
            let (id, registered) = (update.query, self.queries.get_mut(&update.query));
            let start_trial = |query: &mut RegisteredQuery| {
                (id, query.start_trial(&self.log, update, candidate_ids.contains(&id)))
            };
            backups.extend(registered.map(start_trial));
        }
        let mut transitions = BTreeMap::new();
        for (id, backup) in backups.iter_mut().filter(|backup| candidate_ids.contains(&backup.0)) {
            let link_ordinal = link_ordinals.get(id).copied().unwrap_or(ordinal);
            transitions
                .extend(self.test_transition(*id, backup, link_ordinal).map(|item| (*id, item)));
        }
        let copy_members = |(id, _): &(QueryId, _)| Some((*id, self.get_members(*id)?.clone()));
        let new_members = match transitions.is_empty() {
            true => BTreeMap::new(),
            false => backups.iter().filter_map(copy_members).collect(),
        };
        backups.into_iter().for_each(|backup| self.end_trial(backup));
        let ids = transitions.keys().copied();
        Ok(ids.filter(|&id| self.try_hold(id, &transitions, &new_members).is_some()).collect())
    }

    fn end_trial(&mut self, (id, backup): (QueryId, Backup)) {
        self.queries.get_mut(&id).expect("a trial removes no query").end_trial(&self.log, backup);
    }

    /// Returns what the trial does to a query, if that rests on a guess. Otherwise the checkpoint reuses its result.
    fn test_transition(
        &mut self,
        id: QueryId,
        backup: &mut Backup,
        link_ordinal: u64,
    ) -> Option<Transition> {
        let former = backup.display.as_mut()?;
        if self.queries.get(&id)?.display.is_none() {
            let memberships = self.list_memberships();
            former.has_outdated_evidence(&self.create_environment(&memberships)).then_some(())?;
            self.queries.get_mut(&id)?.display = Some(former.clone());
        }
        self.refill_window(id);
        let mut display = self.queries.get_mut(&id)?.display.take()?;
        let (members, memberships) = (self.get_members(id)?, self.list_memberships());
        let environment = self.create_environment(&memberships);
        display.refresh(members, &environment);
        let changes = (&*former, &backup.former_members);
        let transition = display.test_transition(changes, members, &environment, link_ordinal);
        let (input_hash, watermark) =
            (display.hash_inputs(&environment), members.progress.watermark);
        let awaited_ids = &mut self.queries.get_mut(&id)?.awaited_ids;
        let transition = transition
            .and_then(|item| item.remove_decided(awaited_ids, watermark, self.log.get_last_id()));
        if transition.is_none() {
            former.set_trial(Some((input_hash, Box::new(display))));
        }
        transition
    }

    /// Returns `None` unless the result of query `id` on its old membership is better than its transition.
    ///
    /// A rollback does not wait, so it can remove from a held query what the hold was to keep. It is
    /// therefore decided now, while the device has the memberships of both positions, even those that
    /// it will not store.
    fn try_hold(
        &mut self,
        id: QueryId,
        transitions: &BTreeMap<QueryId, Transition>,
        new_members: &BTreeMap<QueryId, Members>,
    ) -> Option<()> {
        self.evidence_version += 2;
        let (members, mut display) = (self.get_members(id)?, self.queries[&id].display.clone()?);
        let refresh = |display: &mut Display, mut memberships: Vec<&Members>, evidence_version| {
            sort_memberships(&mut memberships);
            let environment =
                Environment { evidence_version, ..self.create_environment(&memberships) };
            display.refresh(members, &environment);
        };
        let has_rollback = display.has_new_rollback();
        if has_rollback {
            let memberships = self.list_memberships().into_iter().chain(new_members.values());
            refresh(&mut display, memberships.collect(), self.evidence_version - 1);
        }
        let get_stored_members = |id: &QueryId| {
            new_members.get(id).filter(|_| !transitions.contains_key(id)).or(self.get_members(*id))
        };
        let memberships = self.queries.keys().filter_map(get_stored_members);
        refresh(&mut display, memberships.collect(), self.evidence_version);
        display.is_better_than(&transitions[&id], members).then_some(())?;
        if has_rollback {
            self.queries.get_mut(&id)?.display.as_mut()?.continue_from(display);
        }
        Some(())
    }
}
