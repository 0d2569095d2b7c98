//! The rules for a query that a checkpoint has named and not advanced.
//!
//! The other rules judge its rows at its old position, as they do for a query that lags.

use muster_overlay::RowList;
use muster_plan::Output;

use super::{Case, Rule, Violation, get_limit};
use crate::history::History;

impl History {
    /// Call it after each step is judged.
    pub(super) fn record_holds(&mut self) {
        let version = self.checkpoint_versions[self.device.ordinal as usize];
        for (&id, query) in &self.device.queries {
            let checkpoints = self.withheld.entry(id).or_default();
            if query.confirmed.iter().all(|item| item.progress.ordinal == self.device.ordinal) {
                checkpoints.clear();
            } else if query.is_held && checkpoints.last().is_none_or(|last| last.0 != version) {
                checkpoints.push((version, self.device.mutations.len() as u64));
            }
        }
    }
}

impl Case<'_> {
    /// Whether a checkpoint that held the query lacked the row `key`, and the membership lacks it after the
    /// verdicts on all writes of that time. Only a write that was made after it had left can then bring it back.
    pub(super) fn has_left_during_hold(&self, key: &[u8]) -> bool {
        let mut checkpoints = self.history.withheld.get(&self.id).into_iter().flatten();
        let is_member = |version: usize| {
            self.query.fetch_entries(&self.history.versions[version].database).0.contains_key(key)
        };
        checkpoints.any(|&(version, last_id)| {
            last_id <= self.confirmed.progress.watermark
                && self.result.is_awaiting_confirmation
                && (0..version).any(is_member)
                && !is_member(version)
                && !self.confirmed.entries.contains_key(key)
        })
    }

    pub(super) fn check_hold(&self) -> Result<(), Violation> {
        if !self.query.is_held {
            return Ok(());
        }
        let (history, plan) = (self.history, &self.query.plan);
        let has_undecided_write =
            self.targets.iter().any(|(_, id)| *id > history.device.decided_id);
        self.check(has_undecided_write, Rule::EndlessHold, || "it is held".to_owned())?;

        // A count with hashed keys loses the other lists as evidence when they advance.
        if let Some(previous) = self.previous.filter(|previous| {
            self.has_one_writer()
                && previous.writes == *self.writes
                && previous.version == self.version
                && matches!(plan.output, Output::Groups { .. })
        }) {
            let list_values =
                |rows: &RowList| Vec::from_iter(rows.iter().map(|row| row.get_values().to_vec()));
            let is_unchanged = list_values(&previous.result.rows) == list_values(&self.result.rows);
            self.check(is_unchanged, Rule::Count, || "it has changed while it is held".to_owned())?;
        }

        let version = history.checkpoint_versions[history.device.ordinal as usize];
        let (entries, is_exhaustive) =
            self.query.fetch_entries(&history.versions[version].database);
        let unwritten_count = entries.keys().filter(|key| !self.has_undecided_write(key)).count();
        let mut statements = (history.iter_pending(history.device.decided_id, self.writes))
            .flat_map(|mutation| &mutation.plan.statements)
            .filter(|item| {
                item.get_table().is_none_or(|table| table.name == plan.sources[0].table.name)
            });
        let is_plain = plan.sources.len() == 1
            && plan.hashing.is_none()
            && (is_exhaustive || unwritten_count >= get_limit(plan))
            && statements.all(|statement| {
                statement.has_key() && statement.filter.is_none() && statement.conflict.is_none()
            });
        self.check(!is_plain, Rule::NeedlessHold, || "it is held".to_owned())
    }
}
