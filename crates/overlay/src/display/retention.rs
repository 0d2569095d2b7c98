//! Decides whether a shown row stays although the estimate no longer has it.

use std::sync::Arc;

use muster_plan::Truth;

use super::decision::{Decider, Previous};
use super::entry::{PendingEntry, Retention};
use super::window::is_position_known;
use crate::Row;
use crate::evaluator::Evaluator;
use crate::members::Members;
use crate::proof::{Prover, Standard, find_newest_proven_truth, find_newest_truth};
use crate::tables::{Key, RowId};

/// Why a shown row stays.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reason {
    /// It is written, or the writes may make it match.
    Writes,
    /// It may be just beyond the window, and the writes may have made room for it.
    Window,
}

impl<'a> Decider<'a> {
    /// Returns the retention of a shown row, unless something proves that it must leave.
    pub fn find_retention(
        &self,
        key: &'a Key,
        shown: &Arc<Row>,
        previous: &Previous<'a>,
        entry: &mut PendingEntry,
    ) -> Option<(Retention, Reason)> {
        let earlier = previous.entry.and_then(PendingEntry::get_retention);
        let member = self.rows.members.get_row(key).or(previous.member);
        let was_member = member.is_some() || earlier.is_some_and(|own| own.was_member);
        let former_entry = member.or(earlier.map(|own| &own.former_entry));
        // After a write to a link, only the shown row has the link values, unless it is rolled back.
        let is_relinked = previous.entry.is_some_and(|own| own.has_changed_link)
            || earlier.is_some() && entry.has_changed_link;
        let (query, rollbacks) = (self.rows.query, previous.recent.rollbacks);
        let is_link_rolled_back = |row: &RowId| {
            let mut columns =
                query.iter_sources(row.table).flat_map(|source| query.iter_link_columns(source));
            columns.any(|column| rollbacks.has_column(row, column))
        };
        let mut former_entries = [
            (is_relinked || former_entry.is_none()).then_some(shown),
            former_entry.filter(|_| !is_relinked || rollbacks.iter_rows().next().is_some()),
        ];
        if previous.entry.iter().flat_map(|own| &own.written_rows).any(is_link_rolled_back) {
            former_entries.reverse();
        }
        let earlier_entry = earlier.filter(|_| is_relinked).map(|own| &own.former_entry);
        // A retained row can have taken a link from a newer copy that no membership has any more.
        let newer_entry = earlier
            .filter(|own| !is_relinked && own.former_entry.get_fields() != shown.get_fields())
            .filter(|_| rollbacks.iter_rows().all(|row| !is_link_rolled_back(row)))
            .map(|_| shown);
        former_entries.into_iter().flatten().chain(earlier_entry).chain(newer_entry).find_map(
            |former_entry| {
                let retention = Retention { former_entry: former_entry.clone(), was_member };
                let reason = self.find_reason(key, shown, previous, &retention, entry)?;
                Some((retention, reason))
            },
        )
    }

    fn find_reason(
        &self,
        key: &'a Key,
        shown: &Row,
        previous: &Previous<'a>,
        retention: &Retention,
        entry: &mut PendingEntry,
    ) -> Option<Reason> {
        let (rows, members) = (self.rows, self.rows.members);
        let (root, ordinal) = (self.get_root_id(key), members.progress.ordinal);
        // The rejection of a write to a member suggests that its links are outdated too.
        let newer_truth = match entry.member.is_some() && rows.find_dispute(&root).is_some() {
            true => find_newest_proven_truth(self.retention_snapshots, ordinal, key),
            false => find_newest_truth(self.retention_snapshots, ordinal, Standard::Strict, key),
        };
        let mut prover = Prover::new(self.get_retention_snapshot(), Standard::Retention)
            .with_history(rows.query, &retention.former_entry, previous.recent);
        // A member is no ghost, so an assumption is no reason to remove it.
        prover.assumes_links = entry.member.is_none();
        let outcome = prover.test_root(key);
        if !retention.was_member
            && newer_truth != Truth::True
            && self.is_admission_rolled_back(key, previous, retention)
        {
            return None;
        }
        let is_written_after =
            |watermark| rows.log.is_written(&root, &rows.log.get_range(watermark));
        let watermark = members.progress.watermark;
        let is_undecided = is_written_after(self.environment.decided_id.max(watermark));
        let is_disproved = outcome.after == Truth::NotTrue && outcome.is_recent
            || newer_truth == Truth::NotTrue && !is_undecided
            || outcome.after == Truth::Unknown && self.is_removed_by_set(key, previous, retention);
        let may_match = outcome.after != Truth::NotTrue;
        let mut is_order_changed =
            || rows.query.plan.order.iter().any(|key| prover.evaluate_field(key.index).1);
        let mut later_rows = Vec::new();
        // The membership that links a write to the root may have advanced beyond this one.
        let mut may_gain_later = || {
            let mut snapshots =
                self.retention_snapshots.iter().take_while(|own| own.progress.ordinal > ordinal);
            snapshots.any(|own| {
                let mut prover = Prover::new(own, Standard::Strict).with_history(
                    rows.query,
                    &retention.former_entry,
                    previous.recent,
                );
                let may_gain = prover.test_root(key).may_gain;
                later_rows.extend(prover.take_visited_rows());
                may_gain
            })
        };
        let reason = if is_disproved {
            None
        } else if is_written_after(watermark)
            || newer_truth == Truth::True && entry.depends_on_evidence
            || may_match
                && (entry.member.is_some()
                    || outcome.may_gain
                    || may_gain_later()
                    || !members.is_exhaustive && is_order_changed())
        {
            Some(Reason::Writes)
        } else {
            let rollbacks = previous.recent.rollbacks;
            let mut restored = PendingEntry::default();
            if !members.is_exhaustive && rollbacks.iter_rows().next().is_some() {
                let row = Evaluator::new(rows, key, None).create_retained_row(shown, rollbacks);
                restored.row = Some(Arc::new(row));
                restored.history = Some(self.create_history(Some(retention.clone())));
                self.update_values(key, previous, &mut restored);
            }
            // The position that a rejected write gave the row says nothing about why it has left.
            let shown = restored.row.as_deref().unwrap_or(shown);
            // A row that leaves from inside the window has itself changed, as a reassigned one has.
            let may_be_pushed_out = !members.is_inside_window(shown.get_sort_key())
                || !is_position_known(&rows.query.plan, shown);
            let is_kept = outcome.after == Truth::True || may_match && may_be_pushed_out;
            (is_kept && !members.is_exhaustive).then_some(Reason::Window)
        };
        entry.is_disproved = reason.is_some() && !may_match;
        entry.watched_rows.extend(prover.take_visited_rows().into_iter().chain(later_rows));
        reason
    }

    /// Whether a recent write takes a member out, by the values that a large set has for its partners.
    fn is_removed_by_set(&self, key: &Key, previous: &Previous, retention: &Retention) -> bool {
        let (rows, query) = (self.rows, self.rows.query);
        let is_partner_set = |own: &&Members| {
            own.is_partial
                && query.iter_sources(own.query.sources[0].table.id).any(|source| source > 0)
        };
        if rows.members.get_row(key).is_none() || !rows.memberships.iter().any(is_partner_set) {
            return false;
        }
        let snapshot = self.get_current_snapshot().with_sets();
        let mut prover = Prover::new(&snapshot, Standard::Strict).with_history(
            query,
            &retention.former_entry,
            previous.recent,
        );
        prover.assumes_links = false;
        let outcome = prover.test_root(key);
        outcome.after == Truth::NotTrue && outcome.is_recent && outcome.before != Truth::NotTrue
    }

    /// Whether a non-member may have owed its presence to a write that has just been rejected.
    fn is_admission_rolled_back(
        &self,
        key: &'a Key,
        previous: &Previous<'a>,
        retention: &Retention,
    ) -> bool {
        let (query, rollbacks) = (self.rows.query, previous.recent.rollbacks);
        let entries = previous.entry.iter();
        let mut rows = Vec::from_iter(
            entries.flat_map(|entry| entry.written_rows.iter().chain(&entry.watched_rows)).cloned(),
        );
        // A retained row that was loaded from the store does not have its inputs.
        if rows.is_empty() {
            rows.extend(rollbacks.iter_rows().cloned());
        }
        rows.retain(|row| rollbacks.changes_predicate(query, row));
        let ordinal = self.rows.members.progress.ordinal;
        let mut snapshots =
            self.retention_snapshots.iter().take_while(|own| own.progress.ordinal >= ordinal);
        let is_proof = |snapshot| {
            Prover::new(snapshot, Standard::Strict)
                .with_history(query, &retention.former_entry, previous.recent)
                .is_independent_of_rollback(key, &rows)
        };
        if rows.is_empty() || snapshots.any(is_proof) {
            return false;
        }
        match Evaluator::new(self.rows, key, None).with_restored_values().estimate_root().after {
            Truth::True => false,
            // The device's own pending row is no ghost, so it leaves only on some evidence.
            Truth::Unknown if self.rows.get_state(&self.get_root_id(key)).is_new => {
                let ordinal = ordinal.saturating_sub(1);
                find_newest_truth(self.retention_snapshots, ordinal, Standard::Strict, key)
                    == Truth::NotTrue
            }
            _ => true,
        }
    }
}
