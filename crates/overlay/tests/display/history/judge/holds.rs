//! The rules for a query that a checkpoint has named and not advanced.
//!
//! The other rules judge its rows at its old position, as they do for a query that lags.

use muster_overlay::RowList;
use muster_plan::Output;

use super::{Case, Rule, Violation, get_limit};

impl Case<'_> {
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
