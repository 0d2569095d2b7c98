//! Asks the node for more spare rows while pending writes use up those of a list.
//!
//! Without them, the device cannot tell a row that others push out of the window from a reassigned one.

use muster_plan::{DefinitionId, QueryPlan};
use muster_protocol::{ErrorCode, WireError};

use super::Queries;
use crate::query::Query;
use crate::{MutationId, QueryId};

/// The window that a query subscribes to.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum WindowSize {
    #[default]
    Ordinary,
    /// The level for [`QueryPlan::extend_window`].
    Extended(u8),
    /// The node has refused an extended one, as those of earlier releases do.
    Refused,
}

impl WindowSize {
    fn get_level(self) -> u8 {
        if let Self::Extended(level) = self { level } else { 0 }
    }

    pub fn get_definition_id(self, plan: &QueryPlan) -> DefinitionId {
        plan.id.toggle_window_level(self.get_level())
    }
}

impl Queries {
    /// Subscribes query `id` again with a larger window, if the writes after `watermark` use up half
    /// of the spare rows of its staged membership. Returns whether it has.
    pub(super) fn extend_window(&mut self, id: QueryId, watermark: MutationId) -> bool {
        let Some(query) = self.by_id.get(&id) else { return false };
        let is_cut =
            query.get_staged().map_or(self.overlay.has_refill(id), |staged| !staged.is_exhaustive);
        let Some(target) =
            query.target.as_ref().filter(|_| is_cut && query.window_size != WindowSize::Refused)
        else {
            return false;
        };
        let level = target.plan.find_window_level(2 * self.overlay.count_removals(id, watermark));
        if level <= query.window_size.get_level() {
            return false;
        }
        self.end_subscription(id);
        self.get_query(id).window_size = WindowSize::Extended(level);
        true
    }

    /// Returns whether `error` refuses only the extension, so that the query must subscribe without.
    pub(super) fn refuse_window(&mut self, id: QueryId, error: &WireError) -> bool {
        let window_size = &mut self.get_query(id).window_size;
        let is_refusal = window_size.get_level() > 0
            && !matches!(error.code, ErrorCode::Overloaded | ErrorCode::Unavailable);
        if is_refusal {
            *window_size = WindowSize::Refused;
        }
        is_refusal
    }

    /// Gives each query that no pending write removes rows from its ordinary window again.
    pub(super) fn reset_windows(&mut self) {
        for (&id, Query { window_size, .. }) in &mut self.by_id {
            if *window_size == WindowSize::Refused
                || *window_size != WindowSize::Ordinary && self.overlay.count_removals(id, 0) == 0
            {
                *window_size = WindowSize::Ordinary;
            }
        }
    }
}
