//! Shows the writes to tables whose keys a query has only as hashes.
//!
//! The entries cannot be matched with such a write. The same query on the real tables can, with the
//! rows that the other memberships and the images have.

use std::sync::Arc;

use muster_plan::{Action, Output, Truth, Value, copy_ranks};

use super::decision::{Decider, Previous};
use super::entry::{PendingEntry, Retention};
use super::identities::{Identities, Identity};
use super::window::can_displace_rows;
use crate::Row;
use crate::compiled::Reads;
use crate::evaluator::Evaluator;
use crate::implication::have_equal_predicates;
use crate::mutation::LoggedMutation;
use crate::proof::{Outcome, Prover, Snapshot, Standard};
use crate::query_rows::QueryRows;
use crate::tables::{Key, is_unknown};

#[derive(Clone, Copy)]
pub(super) struct Unhashed<'a> {
    /// It has no members, so it decides each root as a non-member.
    pub decider: &'a Decider<'a>,
    pub identities: &'a Identities,
}

impl<'a> Decider<'a> {
    /// Returns `None` if the root is shown, or not, exactly as the membership has it.
    pub fn decide_root(&self, key: &'a Key, previous: &Previous<'a>) -> Option<PendingEntry> {
        let Some(Unhashed { decider, identities }) = self.unhashed else {
            return self.decide_keyed_root(key, previous);
        };
        let (plan, member) = (&self.rows.query.plan, self.rows.members.get_row(key));
        if self.rows.query.get_hashed_root_table().is_none() {
            let is_affected = identities.find_identity(key).is_some();
            if member.is_none() && is_affected {
                let unshown = Previous { row: None, member: None, ..*previous };
                match decider.decide_keyed_root(key, &unshown) {
                    Some(admitted) if admitted.row.is_some() => {
                        // The store would have this row, so the closed query has shown the other one.
                        let is_unstored = self.is_resumed
                            && previous.entry.is_none()
                            && admitted.is_undecided
                            && admitted.history.is_some();
                        let keyed =
                            is_unstored.then(|| self.decide_keyed_root(key, previous)).flatten();
                        return Some(
                            keyed
                                .filter(|keyed| keyed.row.is_some() && keyed.history.is_none())
                                .unwrap_or(admitted),
                        );
                    }
                    // Without the stored refusal, a restart would take the row for a shown one.
                    Some(PendingEntry { history: Some(refusal), .. }) => {
                        let mut entry = self.decide_keyed_root(key, previous).unwrap_or_default();
                        if entry.row.is_none() {
                            entry.history.get_or_insert(refusal);
                        }
                        return Some(entry);
                    }
                    _ => {}
                }
            }
            let entry = self.decide_keyed_root(key, previous);
            return match member.filter(|_| is_affected) {
                Some(member) => self.apply_hashed_writes(decider, key, member, previous, entry),
                None => entry,
            };
        }
        if let Some((real_key, member)) = identities.find_real_key(key).zip(member) {
            return self.apply_hashed_writes(decider, real_key, member, previous, None);
        }
        let has_real_key = |row: &Arc<Row>| {
            plan.key_fields.iter().any(|&field| is_unknown(&row.get_fields()[field]))
        };
        match (identities.find_identity(key), identities.former_rows.get(key)) {
            (Some(Identity::Member(_)), _) => None,
            (Some(_), _) if self.has_hashed_group() => None,
            (Some(Identity::NonMember), Some(row)) => {
                let previous =
                    Previous { entry: None, member: Some(row), row: Some(row), ..*previous };
                decider.decide_keyed_root(key, &previous)
            }
            (Some(Identity::NonMember), None) => decider.decide_keyed_root(key, previous),
            (Some(Identity::Unknown), _) => {
                previous.row.and_then(|_| decider.decide_keyed_root(key, previous))
            }
            (None, _) if previous.row.is_some_and(has_real_key) => None,
            (None, _) => self.decide_keyed_root(key, previous),
        }
    }

    /// Lets the root `key` push other rows beyond the LIMIT only if it is proven to match after the writes to hashed tables.
    pub fn require_hashed_proof(
        &self,
        key: &Key,
        entry: Option<PendingEntry>,
    ) -> Option<PendingEntry> {
        let mut prover = Prover::without_assumptions(self.get_retention_snapshot());
        if prover.test_root(key).after == Truth::True {
            return entry;
        }
        let entry = entry.or_else(|| {
            let member = Some(self.rows.members.get_row(key)?.clone());
            Some(PendingEntry { row: member.clone(), member, ..PendingEntry::default() })
        })?;
        Some(PendingEntry { is_displacing: false, depends_on_evidence: true, ..entry })
    }

    /// Whether a new write to a partner takes out a member whose own key is hashed. The entry has that partner's real
    /// key, and no write can give the member another.
    pub fn is_removed_by_partner(&self, key: &Key, previous: &Previous<'a>) -> bool {
        let QueryRows { query, members, log, range, .. } = self.rows;
        let (Some(table), Some(Unhashed { decider, .. })) =
            (query.get_hashed_root_table(), self.unhashed)
        else {
            return false;
        };
        let unhashed = decider.rows.query;
        let has_real_partners = (1..query.sources.len())
            .all(|source| query.sources[source].table.id == unhashed.sources[source].table.id);
        if !has_real_partners || members.get_row(key).is_none() {
            return false;
        }
        let outcome = Prover::without_assumptions(self.own_snapshot)
            .with_recent(previous.recent)
            .test_root(key);
        let columns = &unhashed.sources[0].relation_columns;
        let may_relink = |mutation: &Arc<LoggedMutation>| {
            let mut writes = mutation
                .writes
                .iter()
                .filter(|write| write.row.table == table && write.action == Action::Update);
            writes.any(|write| write.assignments.iter().any(|(column, _)| columns.contains(column)))
                || mutation.list_filtered_statements().iter().any(|statement| {
                    statement.table == table
                        && statement.can_change_rows()
                        && columns.iter().any(|&column| statement.is_assigned(column))
                })
        };
        outcome.after == Truth::NotTrue
            && outcome.is_recent
            && !log.iter_after(range.watermark).any(may_relink)
    }

    /// Whether the query counts by a value that the entries have only as a hash.
    pub fn has_hashed_group(&self) -> bool {
        let plan = &self.rows.query.plan;
        matches!(&plan.output, Output::Groups { group_fields, .. } if group_fields.iter().any(|&field| plan.is_hash_field(field)))
    }

    /// The proof and the estimate of a list with the same predicate, whose entry has the witnesses of the
    /// hashed root `real_key`.
    fn test_in_list(
        &self,
        unhashed: &Decider,
        real_key: &Key,
        previous: &Previous,
    ) -> Option<(Outcome, Truth)> {
        self.rows.query.get_hashed_root_table().filter(|_| self.rows.query.sources.len() > 1)?;
        let peers = unhashed.get_current_snapshot().get_memberships();
        let list = peers.iter().find(|peer| {
            !peer.is_partial
                && peer.query.hashed_tables.is_empty()
                && have_equal_predicates(&peer.query, unhashed.rows.query)
        })?;
        let rows = QueryRows::new(list, self.rows.log, self.rows.memberships);
        let estimate =
            Evaluator::new(&rows, real_key, Some(list.get_row(real_key)?)).estimate_root();
        let snapshot = Snapshot::new(&rows, peers, true);
        let mut prover = Prover::without_assumptions(&snapshot).with_recent(previous.recent);
        Some((prover.test_root(real_key), estimate.after))
    }

    /// Adds to `entry` what the writes to hashed tables do to `member`, whose root has `real_key`.
    fn apply_hashed_writes(
        &self,
        unhashed: &Decider<'a>,
        real_key: &Key,
        member: &Arc<Row>,
        previous: &Previous<'a>,
        mut entry: Option<PendingEntry>,
    ) -> Option<PendingEntry> {
        let (query, plan) = (self.rows.query, &self.rows.query.plan);
        let mut evaluator = Evaluator::new(unhashed.rows, real_key, None);
        let estimate = evaluator.estimate_whole_root();
        if !evaluator.inputs.disputed_rows.is_empty() {
            return entry;
        }
        let mut prover = Prover::new(unhashed.get_current_snapshot(), Standard::Strict)
            .with_recent(previous.recent);
        prover.assumes_links = false;
        let mut outcome = prover.test_root(real_key);
        let mut is_doubted = false;
        if outcome.after == Truth::Unknown
            && let Some((listed, estimate)) = self.test_in_list(unhashed, real_key, previous)
        {
            is_doubted = listed.after == Truth::Unknown && estimate == Truth::NotTrue;
            outcome = listed;
        }
        // A write to a hashed table can make up for the one that has removed the member.
        if let Some(removed) =
            entry.as_mut().filter(|entry| entry.row.is_none() && outcome.after == Truth::True)
        {
            let mut evaluator = Evaluator::new(self.rows, real_key, Some(member));
            evaluator.estimate_root();
            let former_entry = removed.row.insert(evaluator.create_row()).clone();
            removed.history =
                Some(self.create_history(Some(Retention { former_entry, was_member: true })));
        }
        let Some(row) = entry.as_ref().map_or(Some(member), |entry| entry.row.as_ref()).cloned()
        else {
            // The stored disproof alone leaves the root undecided.
            let is_proven = outcome.after == Truth::NotTrue;
            return entry.map(|entry| PendingEntry {
                is_undecided: entry.is_undecided && !is_proven,
                ..entry
            });
        };
        // An entry that stands for a root is itself an estimate. Otherwise an estimate only continues
        // what a proof has shown, after the other memberships have lost the rows of that proof.
        let has_hashed_root = query.get_hashed_root_table().is_some();
        let was_removed =
            previous.entry.is_some_and(|entry| entry.history.is_some() && entry.row.is_none());
        let is_removed = outcome.after == Truth::NotTrue
            || is_doubted
            || outcome.after == Truth::Unknown
                && estimate.after == Truth::NotTrue
                && estimate.is_changed
                && !evaluator.inputs.has_prediction
                && (has_hashed_root || was_removed);
        let is_written =
            unhashed.rows.log.is_written(&unhashed.get_root_id(real_key), &unhashed.rows.range);
        let was_shown = match self.unhashed.filter(|_| has_hashed_root) {
            Some(unhashed) => {
                unhashed.identities.former_rows.contains_key(real_key)
                    || previous.entry.is_some_and(|entry| entry.get_retention().is_some())
            }
            None => previous.row.is_some(),
        };
        let is_retained =
            is_written && was_shown && outcome.after == Truth::NotTrue && !outcome.is_recent
                || is_doubted && (was_shown || previous.row.is_some());
        if is_removed && !is_retained {
            return Some(PendingEntry {
                member: Some(member.clone()),
                history: (!has_hashed_root).then(|| self.create_history(None)),
                ..PendingEntry::default()
            });
        }

        let (mut values, mut predicted_fields) =
            (row.get_fields()[..plan.fields.len()].to_vec(), row.get_predicted_fields().to_vec());
        let is_estimate_current = !self.has_outdated_images(&evaluator);
        let estimated_row = evaluator.create_row();
        let may_read_hashed_row = |field: usize| {
            let Reads { columns, subqueries } = &query.field_reads[field];
            has_hashed_root
                || !subqueries.is_empty()
                || columns.iter().any(|column| column.source > 0)
        };
        let fields = (0..values.len())
            .filter(|&index| !plan.is_hash_field(index) && may_read_hashed_row(index));
        for field in fields.filter(|_| !is_removed || has_hashed_root) {
            let estimated = &estimated_row.get_fields()[field];
            let is_shown =
                previous.row.is_some_and(|shown| shown.get_fields()[field] == *estimated);
            let is_trusted = has_hashed_root
                || !is_unknown(estimated)
                    && (is_shown || is_estimate_current && estimated_row.is_predicted(field));
            let (value, is_predicted) = match prover.evaluate_field(field) {
                (Value::Unknown, _)
                    if is_trusted
                        && (evaluator.is_field_changed(field) || is_unknown(&values[field])) =>
                {
                    (estimated.clone(), estimated_row.is_predicted(field))
                }
                (Value::Unknown, _) => continue,
                (value, is_changed) if is_changed || is_unknown(&values[field]) => (value, false),
                _ => continue,
            };
            if value != values[field] {
                values[field] = value;
                predicted_fields.retain(|predicted_field| *predicted_field != field);
                predicted_fields.extend(is_predicted.then_some(field));
            }
        }
        let is_changed = values != row.get_fields()[..values.len()];
        if !(is_changed || is_removed || has_hashed_root && is_written) {
            return entry;
        }
        predicted_fields.sort_unstable();
        copy_ranks(row.get_fields(), &mut values);
        let changed_row = Arc::new(
            Row::from_fields(plan, values, &[], true).with_predicted_fields(predicted_fields),
        );
        let mut entry = entry.unwrap_or_else(|| PendingEntry {
            member: Some(member.clone()),
            is_displacing: true,
            ..PendingEntry::default()
        });
        let is_moved = changed_row.get_sort_key() != row.get_sort_key();
        entry.is_position_unproven |= is_moved && !is_estimate_current;
        entry.is_displacing &= !is_removed
            && (!has_hashed_root && !is_moved
                || outcome.after == Truth::True && !entry.is_position_unproven)
            && can_displace_rows(plan, &changed_row);
        entry.is_disproved |= is_removed;
        if (is_removed || !has_hashed_root) && entry.history.is_none() {
            let retention = Retention { former_entry: member.clone(), was_member: true };
            entry.history = Some(self.create_history(Some(retention)));
        }
        Some(PendingEntry { row: Some(changed_row), ..entry })
    }
}
