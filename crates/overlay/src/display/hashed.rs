//! Retention of a root whose key is a hash, so that the device cannot match it with a write.
//!
//! Such a result shows no write to a root that it cannot identify. It must not show half of a row's
//! writes either: if a checkpoint confirms that a job was closed while its reopening is pending,
//! the job would leave and return.

use std::sync::Arc;

use muster_plan::{Output, Truth, Value};

use super::decision::{Decider, Previous};
use super::entry::{PendingEntry, Retention};
use super::identities::Identity;
use crate::Row;
use crate::proof::{Prover, Standard};
use crate::tables::Key;

impl Decider<'_> {
    /// Keeps the shown row if a checkpoint has removed, regrouped or moved it, and a pending write
    /// may undo that.
    pub fn retain_hashed_root(&self, key: &Key, previous: &Previous) -> Option<PendingEntry> {
        let (rows, plan) = (self.rows, &self.rows.query.plan);
        let table = rows.query.get_hashed_root_table()?;
        let (shown, member) = (previous.row?, rows.members.get_row(key));
        let mut candidates = Vec::from_iter(self.split_roots.iter().cloned());
        if previous.entry.is_some_and(|entry| entry.get_retention().is_some()) {
            rows.log.find_keys(table, (&[], &[]), &rows.range, 0, &mut candidates);
        }
        candidates.retain(|candidate| {
            let identity = self.unhashed.and_then(|own| own.identities.find_identity(candidate));
            self.has_hashed_group() || identity.is_none_or(|own| *own == Identity::Unknown)
        });
        let fields: Vec<usize> = match &plan.output {
            Output::Groups { group_fields, .. } => group_fields.clone(),
            Output::Rows { .. } => {
                plan.order.iter().filter(|_| plan.limit.is_some()).map(|key| key.index).collect()
            }
        };
        let is_unchanged = |member: &Arc<Row>| {
            fields.iter().all(|&field| member.get_fields()[field] == shown.get_fields()[field])
        };
        if candidates.is_empty() || member.is_some_and(is_unchanged) {
            return None;
        }
        candidates.iter().find_map(|candidate| {
            let mut prover = Prover::new(self.get_retention_snapshot(), Standard::Strict);
            let outcome = prover.test_root(candidate);
            let mut is_changed = member.is_none() && outcome.may_gain;
            let may_be_equal = fields.iter().all(|&field| {
                let (value, is_written) = prover.evaluate_field(field);
                is_changed |= is_written;
                value == Value::Unknown || value == shown.get_fields()[field]
            });
            let retention = Retention { former_entry: shown.clone(), was_member: true };
            (outcome.after != Truth::NotTrue && may_be_equal && is_changed).then(|| PendingEntry {
                member: member.cloned(),
                row: Some(Arc::new(Row::from_fields(plan, shown.get_fields().to_vec(), &[], true))),
                watched_rows: prover.take_visited_rows(),
                history: Some(self.create_history(Some(retention))),
                is_undecided: true,
                is_position_unproven: true,
                depends_on_evidence: true,
                ..PendingEntry::default()
            })
        })
    }
}
