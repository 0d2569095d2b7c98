//! The rules for a query that a checkpoint has named and not advanced.
//!
//! The other rules judge its rows at its old position, as they do for a query that lags.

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

        let version = history.checkpoint_versions[history.device.ordinal as usize];
        let (entries, is_exhaustive) =
            self.query.fetch_entries(&history.versions[version].database);
        let unwritten_count = entries.keys().filter(|key| !self.has_undecided_write(key)).count();
        let mut statements = (history.iter_pending(history.device.decided_id, self.writes))
            .flat_map(|mutation| &mutation.plan.statements);
        let is_plain = plan.sources.len() == 1
            && plan.hashing.is_none()
            && (is_exhaustive || unwritten_count >= get_limit(plan))
            && statements
                .all(|own| own.has_key() && own.filter.is_none() && own.conflict.is_none());
        self.check(!is_plain, Rule::NeedlessHold, || "it is held".to_owned())
    }
}
