//! Compares a result with the one that a checkpoint would make of it, and finds the guesses.

use std::sync::Arc;

use foldhash::HashMap;
use muster_plan::{Truth, Value};

use super::{Display, Environment};
use crate::entry::EntryPath;
use crate::implication::have_equal_predicates;
use crate::members::{MemberChanges, Members, get_root_key};
use crate::mutation::LoggedMutation;
use crate::proof::{Prover, RecentChanges, Snapshot, Standard};
use crate::query_rows::QueryRows;
use crate::rollbacks::Rollbacks;
use crate::row_state::Phase;
use crate::tables::{Key, RowId};
use crate::{MutationId, QueryResult, Row};

/// What a checkpoint would do to a result, if some of that has no proof.
pub(crate) struct Transition {
    /// The roots whose presence would be a guess, each with whether it is shown now.
    guesses: Vec<(Key, bool)>,
    /// The members that would be shown, and that a hold must not lack: those that are shown now, and
    /// those that a rollback brings back.
    confirmed_keys: Vec<Key>,
}

impl Transition {
    /// Drops each shown root that is still gone after the verdicts on the writes that were pending when it first
    /// left. A later write was made after that change, so it holds no query for it. `awaited_ids` has the last
    /// of those writes for each root, and gets `last_id` for a new one. Returns `None` if no guess remains.
    pub fn remove_decided(
        mut self,
        awaited_ids: &mut HashMap<Key, MutationId>,
        watermark: MutationId,
        last_id: MutationId,
    ) -> Option<Self> {
        let shown = self.guesses.iter().filter(|(_, was_shown)| *was_shown);
        *awaited_ids = shown
            .map(|(key, _)| (key.clone(), awaited_ids.get(key).copied().unwrap_or(last_id)))
            .collect();
        self.guesses.retain(|(key, _)| awaited_ids.get(key).is_none_or(|&id| id > watermark));
        (!self.guesses.is_empty()).then_some(self)
    }
}

/// One query before and after a checkpoint.
struct ResultComparison<'a> {
    former: &'a Display,
    /// The former entry of each root that the checkpoint changes.
    former_members: HashMap<&'a Key, Option<&'a Arc<Row>>>,
    trial: &'a Display,
    members: &'a Members,
    /// The query on the real tables, at the new position.
    rows: &'a QueryRows<'a>,
    snapshot: &'a Snapshot<'a>,
    /// The mutations after the new watermark that can do more than their writes say.
    unpredicted: Vec<&'a LoggedMutation>,
    link_ordinal: u64,
}

impl Display {
    /// `self` has the result on the new `members`, and `former` the one that is shown.
    pub fn test_transition(
        &self,
        (former, former_members): (&Display, &MemberChanges),
        members: &Members,
        environment: &Environment,
        link_ordinal: u64,
    ) -> Option<Transition> {
        former.result.as_ref()?;
        let (log, progress) = (environment.log, members.progress);
        let unhashed = members.create_unhashed();
        let rows =
            QueryRows::new(unhashed.as_ref().unwrap_or(members), log, environment.memberships);
        let peers = environment
            .memberships
            .iter()
            .copied()
            .filter(|membership| membership.progress == progress);
        let peers = Vec::from_iter(peers);
        let comparison = ResultComparison {
            former,
            former_members: former_members.iter().map(|(key, row)| (key, row.as_ref())).collect(),
            trial: self,
            members,
            rows: &rows,
            snapshot: &Snapshot::new(&rows, &peers, true),
            unpredicted: log.list_unpredicted_mutations(&rows.range),
            link_ordinal,
        };
        let has_hashed_root = self.query.get_hashed_root_table().is_some();
        let is_ambiguous = has_hashed_root && comparison.is_hashed_change_ambiguous();
        let is_guess = |key: &&Key| match has_hashed_root {
            true => is_ambiguous && comparison.former_members.get(key).is_some_and(Option::is_some),
            false => comparison.is_guess(key),
        };
        let unchanged =
            former.entries.keys().filter(|key| !comparison.former_members.contains_key(key));
        let keys = comparison.former_members.keys().copied().chain(unchanged);
        let guesses =
            keys.clone().filter(is_guess).map(|key| (key.clone(), comparison.was_shown(key)));
        let guesses = Vec::from_iter(guesses);
        let is_confirmed = |key: &&Key| {
            (comparison.was_shown(key) || comparison.is_removal_rejected(key))
                && members.get_row(key).is_some()
                && self.is_shown(key, members)
        };
        (!guesses.is_empty()).then(|| Transition {
            guesses,
            confirmed_keys: keys.filter(is_confirmed).cloned().collect(),
        })
    }

    /// Whether this result on the old `members` avoids a guess of `transition`, and lacks no row
    /// that `transition` confirms.
    pub fn is_better_than(&self, transition: &Transition, members: &Members) -> bool {
        let mut guesses = transition.guesses.iter();
        guesses.any(|(key, was_shown)| self.is_shown(key, members) == *was_shown)
            && transition.confirmed_keys.iter().all(|key| self.is_shown(key, members))
    }

    /// The next result is that of `trial` if it has the inputs with `input_hash`.
    pub fn set_trial(&mut self, trial: Option<(u64, Box<Display>)>) {
        self.changes.trial = trial;
    }

    /// Continues from the trial, and returns its result, if that has had the same inputs.
    pub(super) fn adopt_trial(&mut self, environment: &Environment) -> Option<Arc<QueryResult>> {
        let (input_hash, trial) = self.changes.trial.take()?;
        (trial.hash_inputs(environment) == input_hash).then(|| *self = *trial)?;
        self.evidence_version.set(environment.evidence_version);
        self.result.clone()
    }

    /// Whether a write that the last result shows has been rejected since.
    pub fn has_new_rollback(&self) -> bool {
        self.changes.rollbacks.iter().any(|rollback| !rollback.mutations.is_empty())
    }

    fn is_shown(&self, key: &Key, members: &Members) -> bool {
        self.find_shown_row(self.entries.get(key), members.get_row(key)).is_some()
    }

    /// Whether a row that follows the members may belong within the LIMIT.
    fn is_window_exhausted(&self, members: &Members) -> bool {
        let Some((window, result)) = self.window.as_ref().zip(self.result.as_ref()) else {
            return false;
        };
        let removal_count = self.unknown_target_writes.get_removal_count_max();
        !members.is_exhaustive
            && (!result.is_complete
                || result.is_awaiting_confirmation && !window.is_filled_by(members, removal_count))
    }
}

impl ResultComparison<'_> {
    fn get_former_member(&self, key: &Key) -> Option<&Arc<Row>> {
        self.former_members.get(key).map_or_else(|| self.members.get_row(key), |row| *row)
    }

    fn find_former_row(&self, key: &Key) -> Option<&Arc<Row>> {
        self.former.find_shown_row(self.former.entries.get(key), self.get_former_member(key))
    }

    fn was_shown(&self, key: &Key) -> bool {
        self.find_former_row(key).is_some()
    }

    fn get_root_id(&self, key: &Key) -> RowId {
        RowId { table: self.rows.query.sources[0].table.id, key: key.clone() }
    }

    /// Whether the writes have removed the member `key`, and the checkpoint rejects one of those to it.
    fn is_removal_rejected(&self, key: &Key) -> bool {
        let (entry, root) = (self.former.entries.get(key), self.get_root_id(key));
        let mut rows =
            self.former.changes.rollbacks.iter().flat_map(|rollback| rollback.iter_rows());
        entry.is_some_and(|entry| entry.member.is_some() && entry.row.is_none())
            && rows.any(|row| *row == root)
    }

    fn is_guess(&self, key: &Key) -> bool {
        let is_member = self.members.get_row(key).is_some();
        self.has_lost_conflict(key)
            || match self.find_former_row(key) {
                Some(shown) => !is_member && !self.is_non_member_decided(key, shown),
                None => is_member && self.returns_without_proof(key),
            }
    }

    /// Whether the root was the conflicting row of a remaining upsert, and may be so no longer.
    fn has_lost_conflict(&self, key: &Key) -> bool {
        let root = self.get_root_id(key);
        let is_conflict = |mutation: &LoggedMutation, entry: Option<&Arc<Row>>| {
            entry.is_some_and(|entry| {
                let image = EntryPath::new(&self.trial.query, entry.get_fields()).get_image(0, 0);
                mutation.is_unkeyed_conflict(&root, &image)
            })
        };
        self.former_members.get(key).is_some_and(|&former| {
            self.unpredicted.iter().any(|mutation| {
                // The log resolves a conflict again whose row has arrived since the write.
                let image =
                    mutation.images.get(&root).filter(|_| !mutation.late_rows.contains_key(&root));
                image.is_some_and(|image| mutation.is_unkeyed_conflict(&root, image))
                    && match self.members.get_row(key) {
                        None => former.is_some(),
                        member => is_conflict(mutation, former) && !is_conflict(mutation, member),
                    }
            })
        })
    }

    /// Whether a member that a write has removed would return, although it is not known to match.
    fn returns_without_proof(&self, key: &Key) -> bool {
        let was_removed = self.former.entries.get(key).is_some_and(|entry| {
            entry.row.is_none() && entry.member.is_some() && !entry.is_omitted
        });
        was_removed
            && self.rows.query.sources.len() > 1
            && self.trial.is_shown(key, self.members)
            && self.trial.entries.get(key).is_none_or(|entry| entry.is_undecided)
            && self.trial.result.iter().any(|result| result.is_awaiting_confirmation)
            && self.create_prover(key).test_root(key).after != Truth::True
    }

    /// A prover that takes a link for unchanged only if the link position says so.
    fn create_prover(&self, key: &Key) -> Prover<'_> {
        let mut prover = Prover::new(self.snapshot, Standard::Retention);
        let has_current_links = self.former.shown_progress.ordinal >= self.link_ordinal;
        if let Some(entry) = self.get_former_member(key).filter(|_| has_current_links) {
            prover = prover.with_former_entry(&self.trial.query, entry);
        }
        prover.link_ordinal = Some(self.link_ordinal);
        prover
    }

    /// Whether the root of `shown`, which the new membership lacks, stays for a pin or by a proof,
    /// or leaves by a proof.
    fn is_non_member_decided(&self, key: &Key, shown: &Arc<Row>) -> bool {
        let QueryRows { query, log, range, .. } = self.rows;
        if log.is_written(&self.get_root_id(key), range) {
            return true;
        }
        let former_entry = self.former.entries.get(key);
        let mut prover = self.create_prover(key);
        if self.trial.is_shown(key, self.members) {
            let is_new_retention = self.trial.entries[key].is_unproven
                && former_entry.is_none_or(|entry| !entry.is_unproven);
            let is_kept = self.get_former_member(key).is_none() && !is_new_retention
                || self.has_written_parent(key, shown);
            return is_kept && self.has_known_links(key)
                || prover.test_root(key).after == Truth::True;
        }
        if self.unpredicted.iter().any(|mutation| mutation.may_admit_root(query, Some(key))) {
            return false;
        }
        let outcome = prover.test_root(key);
        let mut is_order_changed =
            || query.plan.order.iter().any(|key| prover.evaluate_field(key.index).1);
        outcome.after == Truth::NotTrue
            || !outcome.may_gain
                && (self.members.is_exhaustive
                    || !self.trial.is_window_exhausted(self.members) && !is_order_changed())
    }

    /// Whether a former member is known to lead to the rows for which it stays. A later write to
    /// one of those would take it out.
    fn has_known_links(&self, key: &Key) -> bool {
        let retention = self.trial.entries[key].get_retention();
        let columns = Vec::from_iter(self.rows.query.iter_link_columns(0));
        self.former.shown_progress.ordinal >= self.link_ordinal
            || retention.is_none_or(|retention| !retention.was_member)
            || !(self.snapshot.get_proven_values(&self.get_root_id(key), &columns, Phase::After))
                .contains(&Value::Unknown)
    }

    fn has_written_parent(&self, key: &Key, shown: &Row) -> bool {
        let rollbacks = Rollbacks::default();
        let recent = RecentChanges { shown_id: self.former.shown_id, rollbacks: &rollbacks };
        let entry = self.get_former_member(key).map_or(shown, |member| member);
        let mut prover = Prover::new(self.snapshot, Standard::Retention).with_history(
            &self.trial.query,
            entry,
            recent,
        );
        prover.test_root(key);
        prover.has_pinning_parent
    }

    /// Whether an entry with a hashed key that changes may be that of a row which the writes affect.
    fn is_hashed_change_ambiguous(&self) -> bool {
        let QueryRows { query, log, range, .. } = self.rows;
        // Such a list advances only if it has decided each root, and the hashed query follows it.
        let has_equal_list = self.snapshot.get_memberships().iter().any(|list| {
            list.is_exhaustive
                && list.query.hashed_tables.is_empty()
                && have_equal_predicates(&list.query, query)
        });
        let mutations = log.iter_after(range.watermark);
        let is_ambiguous = |row: &RowId| {
            let is_ambiguous_at = |source: usize| match source {
                0 => [self.former, self.trial]
                    .iter()
                    .any(|item| !item.identities.is_proven(&row.key)),
                _ => !has_equal_list,
            };
            let is_unreferenced = |source: usize| {
                let compiled = &query.sources[source];
                self.rows.get_state(row).is_new
                    && (source == 0 || compiled.table.is_key_covered(&compiled.link_columns))
            };
            log.is_written(row, range)
                && query
                    .iter_sources(row.table)
                    .any(|source| !is_unreferenced(source) && is_ambiguous_at(source))
        };
        let has_lost_row = |(key, entry): (&&Key, &Option<&Arc<Row>>)| {
            entry.is_some_and(|entry| self.was_shown(&get_root_key(&self.trial.query, entry)))
                && self.members.get_row(key).is_none()
        };
        mutations.flat_map(|mutation| mutation.iter_written_rows()).any(is_ambiguous)
            || self.unpredicted.iter().any(|mutation| mutation.may_admit_root(query, None))
            || self.trial.is_window_exhausted(self.members)
                && self.former_members.iter().any(has_lost_row)
    }
}
