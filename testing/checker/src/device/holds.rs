//! The rules for a query that a checkpoint has named and not advanced.

use super::Reader;
use crate::interface::Rule;
use crate::log::{LocalId, SubscriptionId};

impl Reader<'_> {
    /// `watermark` is that of the checkpoint.
    pub(super) fn check_hold(&mut self, id: SubscriptionId, watermark: LocalId) {
        let Some(subscription) = self.subscriptions.get(&id) else { return };
        let (view, undecided) = (&subscription.view, self.store.get_writes_after(watermark));
        let mut statements = undecided.iter().flat_map(|write| &write.mutation.statements);
        let problem = if !undecided.iter().any(|write| write.affects_query(&view.query)) {
            "no write to its tables is undecided"
        } else if view.query.is_row_local
            && view.query.key_columns.is_some()
            && statements.all(|statement| statement.key_parameters.is_some() && !statement.is_bulk)
        {
            "it has one table and no limit, and every undecided write names its row"
        } else {
            return;
        };
        let message = format!("{view} is held at the watermark {watermark}, although {problem}");
        self.add_violation(Rule::Hold, message);
    }
}
