//! Decides what a query shows for one root row.
//!
//! A row enters on an estimate that no newer data disproves. A shown row leaves only on a proof.

use std::cell::Cell;
use std::sync::Arc;

use muster_plan::{Action, LinkKind, Output, Truth, Value};

use super::Environment;
use super::entry::{History, PendingEntry, Retention, ValueOrdinals};
use super::unhashed::Unhashed;
use super::window::{can_displace_rows, count_known_sort_keys};
use crate::entry::EntryPath;
use crate::evaluator::{Estimate, Evaluator};
use crate::members::Members;
use crate::proof::{
    Outcome, Prover, RecentChanges, Snapshot, Standard, find_newest_proven_truth, find_newest_truth,
};
use crate::query_rows::QueryRows;
use crate::rollbacks::Rollbacks;
use crate::row_state::Phase;
use crate::tables::{ANY_ORDINAL, Image, Key, Presence, RowId, is_unknown};
use crate::{MutationId, Row};

/// What the last result had for a root row.
#[derive(Clone, Copy)]
pub(super) struct Previous<'a> {
    pub entry: Option<&'a PendingEntry>,
    pub member: Option<&'a Arc<Row>>,
    /// `None` if the row was not shown.
    pub row: Option<&'a Arc<Row>>,
    pub recent: RecentChanges<'a>,
    /// The ordinal of the membership that has `member`.
    pub ordinal: u64,
}

impl Previous<'_> {
    /// The rows on which the last decision depended. An entry from the store has none.
    pub fn list_input_rows(&self) -> Vec<RowId> {
        let entries = self.entry.iter();
        entries
            .flat_map(|entry| entry.written_rows.iter().chain(&entry.watched_rows))
            .cloned()
            .collect()
    }

    /// The age of the values that `row` has of `source`.
    pub fn get_value_ordinals(&self, source: usize) -> ValueOrdinals {
        let ordinals = self.entry.map_or(&[][..], |entry| &entry.value_ordinals);
        let is_confirmed = self.member.is_some()
            && (source == 0 || self.entry.is_none_or(|entry| !entry.has_changed_link));
        let ordinal = ordinals.get(source).copied().unwrap_or_default();
        ValueOrdinals {
            newest: ordinal.newest.max(if is_confirmed { self.ordinal } else { 0 }),
            ..ordinal
        }
    }
}

pub(super) struct Decider<'a> {
    pub environment: &'a Environment<'a>,
    pub rows: &'a QueryRows<'a>,
    /// The query's membership alone. What it proves does not depend on any other.
    pub own_snapshot: &'a Snapshot<'a>,
    /// One per position, the newest first.
    pub snapshots: &'a [Snapshot<'a>],
    /// As `snapshots`, but for the unhashed query if there is one.
    pub retention_snapshots: &'a [Snapshot<'a>],
    /// `Some` if the query has hashed keys, and a mutation writes one of its tables.
    pub unhashed: Option<Unhashed<'a>>,
    /// A write that the estimate ignores, because its table is hashed, may take rows out.
    pub has_hashed_removal: bool,
    /// The rows that the log alone admits were shown before the query was closed.
    pub is_resumed: bool,
    /// With `is_resumed`, the last mutation that was decided while the query was open.
    pub resumed_id: MutationId,
}

impl<'a> Decider<'a> {
    /// As [`Self::decide_root`], without the writes to hashed tables.
    pub fn decide_keyed_root(&self, key: &'a Key, previous: &Previous<'a>) -> Option<PendingEntry> {
        let mut entry = self.decide_as_stored(key, previous)?;
        self.mark_assumed_fields(key, &mut entry);
        Some(entry)
    }

    fn decide_as_stored(&self, key: &'a Key, previous: &Previous<'a>) -> Option<PendingEntry> {
        let entry = self.decide_from(key, previous)?;
        let has_new_values = |row: &&Arc<Row>| {
            entry.history.is_some()
                && self.rows.query.sources.len() > 1
                && previous.row.is_none_or(|shown| shown.get_fields() != row.get_fields())
        };
        let Some(row) = entry.row.as_ref().filter(has_new_values) else { return Some(entry) };
        // A restart decides from the stored row, whose new links can lead to further values.
        let recent = RecentChanges {
            shown_id: self.rows.log.get_last_id(),
            rollbacks: &Rollbacks::default(),
        };
        let (member, ordinal) = (entry.member.as_ref(), self.rows.members.progress.ordinal);
        let stored = Previous { entry: Some(&entry), member, row: Some(row), recent, ordinal };
        let is_different = |entry: &PendingEntry| {
            entry.row.as_ref().is_some_and(|candidate| candidate.get_fields() != row.get_fields())
        };
        Some(self.decide_from(key, &stored).filter(is_different).unwrap_or(entry))
    }

    fn decide_from(&self, key: &'a Key, previous: &Previous<'a>) -> Option<PendingEntry> {
        let member = self.rows.members.get_row(key);
        let mut evaluator = Evaluator::new(self.rows, key, member);
        let estimate = evaluator.estimate_root();
        if member.is_none() && self.is_replaced_insert(key, estimate) {
            return None;
        }
        let is_disputed = !evaluator.inputs.disputed_rows.is_empty();
        let is_affected = is_disputed || !evaluator.inputs.written_rows.is_empty();
        if !is_affected && (member.is_some() || previous.row.is_none()) {
            return None;
        }
        let mut entry = PendingEntry {
            member: member.cloned(),
            depends_on_evidence: is_disputed,
            is_disputed,
            has_disputed_partner: (evaluator.inputs.disputed_rows.iter())
                .any(|(_, row)| *row != self.get_root_id(key)),
            has_copied_link: member.is_none() && self.has_copied_link(key),
            has_changed_link: evaluator.inputs.has_changed_link,
            ..PendingEntry::default()
        };
        match member {
            Some(_) => self.decide_member(key, estimate, &mut evaluator, previous, &mut entry),
            // The result that is replayed may have preceded the rejection.
            None if is_disputed && self.rows.log.visible_id.is_some() => {}
            // That result lacked the row, whatever the device has learned since.
            None if self.is_refusal_replayed(previous) => {
                entry.history = Some(self.create_history(None));
                (entry.is_undecided, entry.depends_on_evidence) = (true, true);
            }
            None if !evaluator.inputs.written_rows.is_empty() => {
                self.decide_non_member(key, estimate, &mut evaluator, &mut entry);
                // The store would have this admission if the replayed result had made it.
                if entry.history.is_some()
                    && previous.entry.is_none()
                    && self.is_stored_result_replayed(previous)
                {
                    (entry.row, entry.history, entry.is_undecided) = (None, None, true);
                }
            }
            None => {}
        }
        entry.is_undecided |= entry.row.is_some() && evaluator.inputs.has_prediction;
        let estimated_row = entry.row.clone();
        // Any other admission, and any refusal, would have left a history in the store.
        let resumed_row = estimated_row.clone().filter(|row| {
            self.is_resumed
                && (member.is_some() || !self.may_have_been_cut(row))
                && (!is_disputed
                    || member.is_some() && self.was_shown_with_rejected_writes(&evaluator))
                && !self.has_hashed_removal
                && entry.history.is_none()
                && previous.entry.is_none_or(|entry| entry.history.is_none())
        });
        let resumed_row =
            resumed_row.or_else(|| self.resume_written_row(key, &evaluator, previous));
        if entry.row.is_some() && member.is_none() || is_disputed {
            self.apply_newer_data(key, &evaluator, previous, &mut entry);
        }
        if entry.row.is_some() && member.is_none() {
            let has_outdated_partner = self.rests_on_outdated_partner(&evaluator);
            let ordinal = self.rows.members.progress.ordinal.saturating_sub(1);
            let hashed_truth = self.test_with_hashed_writes(key);
            let is_doubtful = has_outdated_partner
                && find_newest_truth(self.snapshots, ordinal, Standard::Strict, key) != Truth::True
                || hashed_truth != Truth::True;
            entry.row.take_if(|_| {
                is_doubtful && previous.row.is_none() || hashed_truth == Truth::NotTrue
            });
            entry.is_undecided |= is_doubtful;
            if has_outdated_partner || self.has_hashed_removal || self.may_rest_on_set(&evaluator) {
                entry.depends_on_evidence = true;
                self.store_admission(key, &mut entry);
            }
            if has_outdated_partner && entry.row.is_none() {
                entry.history = Some(self.create_history(None));
            }
        }
        if entry.row.is_none()
            && !self.environment.faults.skip_hold
            && let Some(shown) = previous.row.or(resumed_row.as_ref())
            && let Some(mut retention) = self.find_retention(key, shown, previous, &mut entry)
        {
            let rollbacks = previous.recent.rollbacks;
            let row = (estimated_row.or_else(|| member.map(|_| evaluator.create_row())))
                .unwrap_or_else(|| Arc::new(evaluator.create_retained_row(shown, rollbacks)));
            // The links of `shown` may be those of a rejected write.
            if Arc::ptr_eq(&retention.former_entry, shown)
                && rollbacks.iter_rows().next().is_some()
                && !retention.was_member
            {
                retention.former_entry = row.clone();
            }
            // The proof may have followed a newer link than the one that gave `row` its values.
            EntryPath::new(self.rows.query, row.get_fields()).visit_all_rows(|source, id, _| {
                entry.watched_rows.extend((source > 0).then_some(id))
            });
            entry.row = Some(row);
            entry.history = Some(self.create_history(Some(retention)));
            (entry.is_undecided, entry.is_omitted, entry.depends_on_evidence) = (true, false, true);
        }
        // Newer values beside the confirmed ones could form a row that never existed, or never matched.
        let outdated_fields = self.rows.list_outdated_fields(&evaluator.inputs.disputed_rows);
        if let Some(row) =
            entry.row.as_mut().filter(|_| member.is_none() && !outdated_fields.is_empty())
        {
            *row = Arc::new(self.remove_values(key, row, &outdated_fields));
        } else if is_disputed && member.is_some() && entry.row.is_some()
            // A composed query would add them to the old values of its other rows.
            && (!outdated_fields.is_empty() || self.rows.query.plan.is_part() || !self.is_newer_match(key))
        {
            let rows = QueryRows::new(self.rows.members, self.rows.log, &[]);
            let mut evaluator = Evaluator::new(&rows, key, member);
            evaluator.estimate_root();
            entry.row = Some(evaluator.create_row());
            entry.is_undecided |= !outdated_fields.is_empty();
        }
        // After a restart, the evidence for a member that the estimate does not have may be gone.
        let has_lookups = self.rows.query.sources.iter().any(|source| source.needs_complete_lookup);
        let needs_history = estimate.after == Truth::NotTrue || has_lookups && entry.is_undecided;
        if let Some(member) = member.filter(|_| {
            needs_history && !is_disputed && entry.row.is_some() && entry.history.is_none()
        }) {
            let former_entry =
                entry.row.as_ref().filter(|_| entry.has_changed_link).unwrap_or(member).clone();
            entry.history =
                Some(self.create_history(Some(Retention { former_entry, was_member: true })));
        }
        // The newer data that resolves a dispute may be gone when the query is opened again.
        if let Some(row) = entry.row.as_ref().filter(|_| is_disputed && entry.history.is_none()) {
            let former_entry = member.filter(|_| !entry.has_changed_link).unwrap_or(row).clone();
            let retention = Retention { former_entry, was_member: member.is_some() };
            entry.history = Some(self.create_history(Some(retention)));
        }
        // A restart takes a member without a history for one that was shown.
        if is_disputed && member.is_some() && entry.row.is_none() && entry.history.is_none() {
            entry.history = Some(self.create_history(None));
        }
        self.update_values(key, previous, &mut entry);
        entry.is_undecided |= entry.row.as_ref().is_some_and(|row| self.has_uncertain_group(row));
        entry.depends_on_evidence &= !self.is_settled(key, &mut evaluator, &entry);
        entry.depends_on_evidence |= entry.has_copied_values;
        if let Some(row) = entry.row.clone().filter(|_| self.rows.query.plan.limit.is_some()) {
            self.prove_position(key, &row, &mut entry);
        }
        entry.written_rows = evaluator.inputs.written_rows;
        let is_needed = member.is_some()
            || entry.row.is_some()
            || entry.is_undecided
            || entry.depends_on_evidence;
        is_needed.then_some(entry)
    }

    /// Whether `row` follows the members within the LIMIT, of which a rejection may have removed one since.
    fn may_have_been_cut(&self, row: &Row) -> bool {
        let QueryRows { query, members, log, range, .. } = self.rows;
        let last_member = query
            .plan
            .limit
            .and_then(|limit| members.iter_rows().nth((limit as usize).checked_sub(1)?));
        log.get_last_rejected_id() > range.watermark
            && last_member.is_some_and(|last| last.get_sort_key() < row.get_sort_key())
    }

    /// Returns the row that the query showed for a root with an undecided write, if the writes that
    /// were rejected since neither admitted nor removed it.
    fn resume_written_row(
        &self,
        key: &Key,
        evaluator: &Evaluator,
        previous: &Previous,
    ) -> Option<Arc<Row>> {
        let (QueryRows { query, members, log, range, .. }, disputed_rows) =
            (self.rows, &evaluator.inputs.disputed_rows);
        let is_unaffected = |(_, row): &(usize, RowId)| {
            log.iter_rollbacks(row, range).all(|rollback| rollback.keeps_conditions(query, row))
        };
        let (root, decided_id) = (self.get_root_id(key), self.environment.decided_id);
        // A write that was made after a rejection has kept no row at it.
        let precedes_rejection = |id: &MutationId| {
            let mut disputes = disputed_rows.iter().map(|(_, row)| self.rows.find_dispute(row));
            log.get_mutation(*id)
                .is_some_and(|mutation| disputes.any(|id| Some(mutation.decided_id) < id))
        };
        let may_have_been_shown = self.is_resumed
            && !self.has_hashed_removal
            && previous.entry.is_none_or(|entry| entry.history.is_none())
            && !disputed_rows.is_empty()
            && disputed_rows.iter().all(is_unaffected)
            && log.get_stored_write_ids(&root, decided_id).iter().any(precedes_rejection)
            && (log.is_written(&root, &log.get_range(decided_id))
                || log.has_hidden_write(&root, decided_id));
        let rows = may_have_been_shown.then(|| QueryRows::new(members, log, &[]))?;
        let member = members.get_row(key);
        let mut evaluator = Evaluator::new(&rows, key, member).with_restored_values();
        let estimate = evaluator.estimate_root();
        let is_match =
            estimate.after == Truth::True && (member.is_some() || estimate.before != Truth::True);
        // A write that the query has not shown has brought no spare row on the screen.
        let was_shown = |row: &Arc<Row>| {
            log.is_written(&root, &log.get_range(decided_id)) || !self.may_have_been_cut(row)
        };
        is_match.then(|| evaluator.create_row()).filter(was_shown)
    }

    /// Whether the query was open at the rejection of the writes to a member's rows, and they left it in the
    /// result. A crash can follow the commit of their verdicts and precede that of the result.
    fn was_shown_with_rejected_writes(&self, evaluator: &Evaluator) -> bool {
        let QueryRows { query, log, range, .. } = self.rows;
        evaluator.inputs.disputed_rows.iter().all(|(source, row)| {
            let mut image = self.rows.members.get_image(row).0.unwrap_or_default();
            let ids = log.get_stored_write_ids(row, range.watermark);
            let mutations = ids.iter().filter_map(|&id| log.get_mutation(id));
            let mut is_tested = false;
            for write in mutations.flat_map(|mutation| mutation.writes.iter_row(row)) {
                write.apply_to_image(&mut image);
                let is_assigned =
                    |column| write.assignments.iter().any(|assignment| assignment.0 == column);
                let compiled = &query.sources[*source];
                let order_columns =
                    compiled.order_columns.iter().filter(|_| query.plan.limit.is_some());
                if compiled.relation_columns.iter().chain(order_columns).copied().any(is_assigned) {
                    return false;
                }
                is_tested |= query.iter_filter_columns(*source).any(is_assigned);
            }
            self.rows.find_dispute(row).is_some_and(|id| id <= self.resumed_id)
                && image.presence == Presence::Present
                && (!is_tested
                    || query.test_filter(*source, |column| image.get_value(column)) == Truth::True)
        })
    }

    fn is_stored_result_replayed(&self, previous: &Previous) -> bool {
        self.rows.log.visible_id.is_some_and(|id| id <= previous.recent.shown_id)
    }

    /// Whether the store says that the result which is being replayed did not have the root.
    fn is_refusal_replayed(&self, previous: &Previous) -> bool {
        // An entry from the store has no inputs.
        let stored = previous.entry.filter(|entry| entry.written_rows.is_empty());
        self.rows.log.visible_id.is_some()
            && stored.is_some_and(|stored| stored.history.is_some() && stored.row.is_none())
    }

    fn has_copied_link(&self, key: &Key) -> bool {
        let state = self.rows.get_state(&self.get_root_id(key));
        let is_copied = |column| state.get_datum(column, Phase::After).ordinal != ANY_ORDINAL;
        state.is_new && self.rows.query.iter_link_columns(0).any(is_copied)
    }

    /// Whether the root stands for a confirmed insert whose real row the result may have.
    fn is_replaced_insert(&self, key: &Key, estimate: Estimate) -> bool {
        let replacement = self.rows.log.find_replacement(&self.get_root_id(key), &self.rows.range);
        replacement.is_some_and(|is_found| is_found || estimate.before != Truth::NotTrue)
    }

    /// Whether a later position than the query's proves that the root matches.
    fn is_newer_match(&self, key: &Key) -> bool {
        let ordinal = self.rows.members.progress.ordinal;
        find_newest_truth(self.snapshots, ordinal, Standard::Strict, key) == Truth::True
    }

    /// Whether `row` is counted by a value that is unknown or predicted.
    fn has_uncertain_group(&self, row: &Row) -> bool {
        let plan = &self.rows.query.plan;
        let is_uncertain = |field| is_unknown(&row.get_fields()[field]) || row.is_predicted(field);
        matches!(plan.output, Output::Groups { .. }) && (0..plan.fields.len()).any(is_uncertain)
    }

    /// Whether an admitted root still matches after the writes that its estimate ignores.
    fn test_with_hashed_writes(&self, key: &Key) -> Truth {
        match self.has_hashed_removal {
            true => {
                Prover::new(self.get_retention_snapshot(), Standard::Strict).test_root(key).after
            }
            false => Truth::True,
        }
    }

    /// Whether only an image from a list that is behind this query says that an unwritten partner or
    /// witness matches. A large set normally trails the lists, so its entries count.
    fn rests_on_outdated_partner(&self, evaluator: &Evaluator) -> bool {
        let ordinal = self.rows.members.progress.ordinal;
        evaluator.inputs.partner_ordinals.iter().any(|(source, row, image_ordinal)| {
            let is_origin = |set: &&Members| {
                set.is_partial
                    && set.query.sources[0].table.id == row.table
                    && set.progress.ordinal == *image_ordinal
            };
            let is_proof = |snapshot| {
                let mut prover = Prover::new(snapshot, Standard::Strict);
                prover.test_partner(*source, &row.key).after == Truth::True
            };
            let mut snapshots =
                self.snapshots.iter().take_while(|snapshot| snapshot.progress.ordinal >= ordinal);
            *image_ordinal < ordinal
                && !self.environment.memberships.iter().any(is_origin)
                && !snapshots.any(is_proof)
        })
    }

    /// Whether a large set may vouch for the outdated image of a partner. After a restart, neither
    /// the set nor that entry need be loaded.
    fn may_rest_on_set(&self, evaluator: &Evaluator) -> bool {
        let mut partners = evaluator.inputs.partner_ordinals.iter();
        partners.any(|(_, row, image_ordinal)| {
            let mut sets =
                self.environment.memberships.iter().filter(|membership| membership.is_partial);
            *image_ordinal < self.rows.members.progress.ordinal
                && sets.any(|set| set.query.sources[0].table.id == row.table)
        })
    }

    /// Whether the estimate read an image from another position than the query's.
    pub fn has_outdated_images(&self, evaluator: &Evaluator) -> bool {
        evaluator
            .inputs
            .oldest_ordinal
            .is_some_and(|ordinal| ordinal != self.rows.members.progress.ordinal)
    }

    /// Whether the writes and the query's own membership prove `entry`. Checkpoints then skip it.
    fn is_settled(&self, key: &Key, evaluator: &mut Evaluator, entry: &PendingEntry) -> bool {
        if !entry.depends_on_evidence
            || entry.is_disputed
            || entry.is_undecided
            || entry.history.is_some()
        {
            return false;
        }
        let mut prover = Prover::new(self.own_snapshot, Standard::Strict);
        prover.assumes_links = false;
        let outcome = prover.test_root(key);
        let is_exhaustive = self.rows.members.is_exhaustive;
        match (&entry.row, &entry.member) {
            _ if prover.has_read_sibling => false,
            (Some(_), member) => {
                outcome.after == Truth::True
                    && (is_exhaustive || member.is_some() || outcome.before == Truth::NotTrue)
            }
            (None, Some(_)) => outcome.after == Truth::NotTrue,
            (None, None) => {
                outcome.after == Truth::NotTrue
                    || !outcome.may_gain && (is_exhaustive || !evaluator.is_order_changed())
            }
        }
    }

    pub fn create_history(&self, retention: Option<Retention>) -> History {
        History { shown_id: self.rows.log.get_last_id(), retention }
    }

    pub fn get_root_id(&self, key: &Key) -> RowId {
        RowId { table: self.rows.query.sources[0].table.id, key: key.clone() }
    }

    /// The snapshot of the query's own position.
    pub fn get_current_snapshot(&self) -> &'a Snapshot<'a> {
        self.snapshots
            .iter()
            .find(|snapshot| snapshot.progress == self.rows.members.progress)
            .unwrap_or(self.own_snapshot)
    }

    pub fn get_retention_snapshot(&self) -> &'a Snapshot<'a> {
        let mut snapshots = self.retention_snapshots.iter();
        snapshots
            .find(|snapshot| snapshot.progress == self.rows.members.progress)
            .unwrap_or(self.own_snapshot)
    }

    /// Runs `prove` on the query's own membership, and if it returns `None`, on its whole position.
    fn prove<T>(
        &self,
        entry: &mut PendingEntry,
        prove: impl Fn(&mut Prover<'a>) -> Option<T>,
    ) -> Option<T> {
        prove(&mut Prover::new(self.own_snapshot, Standard::Strict)).or_else(|| {
            entry.depends_on_evidence = true;
            let mut prover = Prover::new(self.get_current_snapshot(), Standard::Strict);
            let result = prove(&mut prover);
            // A change of the root alone decides it again anyway.
            let rows = prover.take_visited_rows();
            if rows.iter().any(|row| *row != rows[0]) {
                entry.watched_rows.extend(rows);
            }
            result
        })
    }

    fn decide_member(
        &self,
        key: &Key,
        estimate: Estimate,
        evaluator: &mut Evaluator,
        previous: &Previous,
        entry: &mut PendingEntry,
    ) {
        let is_trusted = estimate.after == Truth::True && !self.has_outdated_images(evaluator);
        let mut truth = if is_trusted { Truth::True } else { Truth::Unknown };
        // The estimate may still lack what disproved the root.
        if !is_trusted
            || previous.entry.is_some_and(|entry| entry.row.is_none() && entry.history.is_some())
        {
            let prove = |prover: &mut Prover| {
                prover.assumes_links = false;
                Some(prover.test_root(key).after).filter(|&truth| truth != Truth::Unknown)
            };
            truth = self.prove(entry, prove).unwrap_or(truth);
        }
        entry.is_undecided = truth == Truth::Unknown;
        entry.depends_on_evidence |= evaluator.inputs.oldest_ordinal.is_some();
        match (truth, estimate.after) {
            (Truth::True, _) => entry.row = Some(evaluator.create_row()),
            (_, Truth::NotTrue) => {}
            (Truth::NotTrue, _) => entry.history = Some(self.create_history(None)),
            (Truth::Unknown, _) => {
                entry.history = self.find_earlier_disproof(evaluator, previous).cloned();
                entry.row = entry.history.is_none().then(|| evaluator.create_row());
            }
        }
    }

    /// Returns the history of a root that data which may be gone has disproved, unless a write has
    /// changed a condition's column in one of its rows since.
    fn find_earlier_disproof<'b>(
        &self,
        evaluator: &Evaluator,
        previous: &Previous<'b>,
    ) -> Option<&'b History> {
        previous.entry?.history.as_ref().filter(|history| {
            let mut rows = evaluator.inputs.written_rows.iter();
            history.retention.is_none()
                && rows.all(|row| {
                    let QueryRows { query, log, .. } = self.rows;
                    let ids = log.get_write_ids(row, history.shown_id).iter();
                    ids.filter_map(|&id| log.get_mutation(id))
                        .all(|later| later.keeps_conditions(query, row))
                })
                && !previous
                    .recent
                    .rollbacks
                    .iter_rows()
                    .any(|row| previous.recent.rollbacks.changes_predicate(self.rows.query, row))
        })
    }

    /// The server left the row out, so only a write can bring it in.
    fn decide_non_member(
        &self,
        key: &Key,
        estimate: Estimate,
        evaluator: &mut Evaluator,
        entry: &mut PendingEntry,
    ) {
        let (members, faults) = (self.rows.members, self.environment.faults);
        // An image from another position may differ from the row at this one.
        let has_lookups = self.rows.query.sources.iter().any(|source| source.needs_complete_lookup);
        let needs_proof = has_lookups || evaluator.inputs.has_copied_value;
        let has_images = evaluator.inputs.oldest_ordinal.is_some();
        entry.depends_on_evidence |= has_images;
        if estimate.after == Truth::NotTrue && !self.has_outdated_images(evaluator) && !needs_proof
        {
            return;
        }
        let is_moved = !members.is_exhaustive && evaluator.is_order_changed();
        let is_match = estimate.after == Truth::True
            || faults.admit_unknown && estimate.after == Truth::Unknown;
        if is_match && (estimate.before != Truth::True || faults.skip_admission) {
            entry.row = Some(evaluator.create_row());
            // Whether a lookup is complete depends on rows that no link leads to.
            if has_lookups && !self.rows.get_state(&self.get_root_id(key)).is_new {
                self.store_admission(key, entry);
            }
        } else if is_match && is_moved {
            let (row, previous_row) = (evaluator.create_row(), evaluator.create_previous_row());
            let is_inside = |row: &Row| members.is_inside_window(row.get_sort_key());
            let may_be_inside =
                is_inside(&row) || count_known_sort_keys(&self.rows.query.plan, &row).is_some();
            entry.is_undecided = may_be_inside && is_inside(&previous_row);
            entry.row = (may_be_inside && !entry.is_undecided).then_some(row);
            entry.is_undecided |= self.has_outdated_images(evaluator);
            entry.depends_on_evidence = true;
        } else if estimate.is_changed || is_moved || has_images || needs_proof {
            let is_inside = members.is_exhaustive
                || members.is_inside_window(evaluator.create_row().get_sort_key());
            let is_targeted = self.rows.is_targeted(&self.get_root_id(key));
            let is_known = |row: &RowId| {
                evaluator.inputs.written_rows.contains(row)
                    || !self.rows.log.is_written(row, &self.rows.range)
            };
            let prove = |prover: &mut Prover| {
                prover.assumes_links = false;
                match prover.test_root(key) {
                    Outcome { after: Truth::NotTrue, .. } => Some(false),
                    Outcome { may_gain: false, .. } if !is_moved => Some(false),
                    Outcome { after: Truth::True, before, .. } => {
                        let is_reached = is_targeted || prover.linked_rows.iter().all(is_known);
                        (is_reached && (is_inside || before == Truth::NotTrue)).then_some(true)
                    }
                    _ => None,
                }
            };
            // A write that the estimate does not link to the root would not decide it again.
            let has_cause =
                is_moved || estimate.is_changed || evaluator.inputs.has_changed_predicate;
            let is_match = self.prove(entry, prove).filter(|&is_match| has_cause || !is_match);
            entry.is_undecided = is_match.is_none();
            entry.row = (is_match == Some(true)).then(|| evaluator.create_row());
            // After a restart, the memberships of the proof may not be loaded.
            self.store_admission(key, entry);
        }
    }

    pub fn watch_proof_rows(&self, key: &Key, entry: &mut PendingEntry) {
        let mut prover = Prover::new(self.get_current_snapshot(), Standard::Strict);
        prover.test_root(key);
        entry.watched_rows.extend(prover.take_visited_rows());
    }

    /// Makes an admitted row count as shown after a restart, and follow the rows of its proof.
    fn store_admission(&self, key: &Key, entry: &mut PendingEntry) {
        if entry.row.is_some() {
            self.watch_proof_rows(key, entry);
        }
        let retention =
            entry.row.clone().map(|former_entry| Retention { former_entry, was_member: false });
        entry.history = retention.map(|retention| self.create_history(Some(retention)));
    }

    /// Takes out a row that rests on data which a later position disproves or a rejection disputes.
    fn apply_newer_data(
        &self,
        key: &Key,
        evaluator: &Evaluator,
        previous: &Previous,
        entry: &mut PendingEntry,
    ) {
        let (inputs, faults) = (&evaluator.inputs, self.environment.faults);
        entry.depends_on_evidence |= inputs.oldest_ordinal.is_some();
        let ordinal =
            self.rows.members.progress.ordinal.min(inputs.oldest_ordinal.unwrap_or(u64::MAX));
        let standard = if entry.member.is_some() { Standard::Strict } else { Standard::Admission };
        let truth = find_newest_truth(self.snapshots, ordinal, standard, key);
        // The origin of a copy may by now have another link than the estimate has followed.
        if inputs.has_copied_value
            && self.rows.query.sources.len() > 1
            && self.has_outdated_images(evaluator)
        {
            self.watch_proof_rows(key, entry);
        }
        let earlier_disproof = self
            .find_earlier_disproof(evaluator, previous)
            .filter(|_| entry.row.is_some() && entry.member.is_none() && truth == Truth::Unknown);
        if (truth == Truth::NotTrue || earlier_disproof.is_some()) && !faults.skip_admission {
            if entry.row.take().is_some() && entry.member.is_none() {
                entry.history =
                    Some(earlier_disproof.cloned().unwrap_or_else(|| self.create_history(None)));
                (entry.is_undecided, entry.depends_on_evidence) = (true, true);
            }
            // At the later position, the member may be linked to another row than the disputed one.
            entry.is_omitted = entry.member.is_some()
                && (inputs.disputed_rows.iter().any(|&(source, _)| source > 0)
                    || find_newest_proven_truth(self.snapshots, ordinal, key) != Truth::NotTrue);
            entry.is_undecided |= entry.is_omitted;
            return;
        }
        entry.is_undecided |= entry.row.is_some()
            && truth == Truth::Unknown
            && inputs
                .oldest_ordinal
                .is_some_and(|oldest| oldest < self.rows.members.progress.ordinal);
        let has_other_witnesses = self.prove_other_witnesses(key, evaluator, entry);
        let mut disputes = (inputs.disputed_rows.iter()).filter(|(source, row)| {
            !has_other_witnesses && !self.is_dispute_resolved(*source, row)
        });
        entry.is_omitted = !faults.skip_query_rollback
            && match entry.row.is_some() || entry.is_undecided {
                true => disputes.next().is_some(),
                false => {
                    entry.member.is_none()
                        && disputes.any(|(source, row)| *source == 0 && self.may_have_admitted(row))
                }
            };
        if entry.is_omitted {
            entry.history.take_if(|history| history.retention.is_some());
            (entry.row, entry.is_undecided) = (None, true);
        }
    }

    /// Whether every disputed row is a candidate witness, and the root matches without any of them.
    fn prove_other_witnesses(
        &self,
        key: &Key,
        evaluator: &Evaluator,
        entry: &mut PendingEntry,
    ) -> bool {
        let disputed_rows = &evaluator.inputs.disputed_rows;
        let is_witness = |(source, _): &(usize, RowId)| {
            let compiled = &self.rows.query.sources[*source];
            compiled.kind == Some(LinkKind::Subquery) && compiled.is_monotone
        };
        if entry.row.is_none() || disputed_rows.is_empty() || !disputed_rows.iter().all(is_witness)
        {
            return false;
        }
        let mut prover = Prover::new(self.get_current_snapshot(), Standard::Undisputed);
        let is_match = prover.test_root(key).after == Truth::True;
        entry.watched_rows.extend(prover.take_visited_rows());
        is_match
    }

    /// Whether a position that reflects the rejection shows that `row` passes the filter of `source`.
    fn is_dispute_resolved(&self, source: usize, row: &RowId) -> bool {
        let mut writes = self
            .rows
            .log
            .iter_rollbacks(row, &self.rows.range)
            .flat_map(|rollback| rollback.writes.iter_row(row));
        let is_tested = |column: usize| {
            self.rows
                .query
                .iter_predicate_columns(source)
                .any(|predicate_column| predicate_column == column)
        };
        // The rollback of other columns of a partner or a witness brings no row back.
        source > 0
            && writes.all(|write| {
                write.action == Action::Update
                    && !write.assignments.iter().any(|(column, _)| is_tested(*column))
            })
            || self.test_corrected_row(source, row) == Truth::True
            || self.is_established_by_writes(source, row)
    }

    /// Whether the writes after the rejection make `row` pass the filter of `source` in every state of
    /// the database, as an upsert can.
    fn is_established_by_writes(&self, source: usize, row: &RowId) -> bool {
        let (log, rebase) = (self.rows.log, &self.rows.range.rebase);
        let ids = log.get_write_ids(row, self.rows.find_dispute(row).unwrap_or(MutationId::MAX));
        let mutations = (ids.iter().filter(|id| !rebase.rolled_back_ids.contains(id)))
            .filter_map(|id| rebase.mutations.get(id).or(log.get_mutation(*id)));
        let writes = mutations.flat_map(|mutation| mutation.writes.iter_row(row));
        [Presence::Absent, Presence::Present].into_iter().all(|presence| {
            let mut image = Image::new(presence);
            for write in writes.clone() {
                write.apply_to_image(&mut image);
                write
                    .iter_key_columns()
                    .for_each(|(column, value)| image.set_value(column, value.clone()));
            }
            image.presence == Presence::Present
                && self.rows.query.test_filter(source, |column| image.get_value(column))
                    == Truth::True
        })
    }

    /// Tests `row` against the filter of `source` at the newest position that can tell, among those
    /// that reflect its rejected writes.
    pub fn test_corrected_row(&self, source: usize, row: &RowId) -> Truth {
        let watermark = self.rows.find_dispute(row).unwrap_or(self.rows.range.watermark);
        (self.snapshots.iter().filter(|snapshot| snapshot.progress.watermark >= watermark))
            .map(|snapshot| {
                Prover::new(snapshot, Standard::Strict).test_single_row(source, &row.key).after
            })
            .find(|&truth| truth != Truth::Unknown)
            .unwrap_or(Truth::Unknown)
    }

    /// Whether a rejected write to the root `row` could have brought it into the result. The server
    /// may have done the same by another write.
    fn may_have_admitted(&self, row: &RowId) -> bool {
        let query = self.rows.query;
        let writes = self
            .rows
            .log
            .iter_rollbacks(row, &self.rows.range)
            .flat_map(|rollback| rollback.writes.iter_row(row));
        writes.filter(|write| write.action == Action::Update).any(|write| {
            let mut image = Image::default();
            write.apply_to_image(&mut image);
            query.iter_predicate_columns(0).any(|column| !is_unknown(image.get_value(column)))
                && query.test_filter(0, |column| image.get_value(column)) != Truth::NotTrue
        })
    }

    /// Sets what a LIMIT may conclude from the sort values of `row`.
    fn prove_position(&self, key: &Key, row: &Row, entry: &mut PendingEntry) {
        let (is_member, order) = (entry.member.is_some(), &self.rows.query.plan.order);
        let known_count = count_known_sort_keys(&self.rows.query.plan, row).unwrap_or(order.len());
        let is_ordered = Cell::new(false);
        let prove = |prover: &mut Prover| {
            prover.assumes_links = false;
            let is_match = prover.test_root(key).after == Truth::True;
            is_ordered.set(order[..known_count].iter().all(|key| {
                match prover.evaluate_field(key.index) {
                    (Value::Unknown, is_changed) => is_member && !is_changed,
                    (value, _) => value == row.get_fields()[key.index],
                }
            }));
            (is_match && is_ordered.get()).then_some(())
        };
        let is_proven = self.prove(entry, prove).is_some();
        entry.is_displacing =
            is_proven && can_displace_rows(&self.rows.query.plan, row) && !entry.is_undecided;
        entry.is_position_unproven = !is_ordered.get();
    }
}
