//! Messages whose deltas, reconciliations and replacements are not computed yet.
//!
//! They refer only to immutable versions, so a driver builds them on the connection's task.

use muster_protocol::{MembershipChange, MembershipUpdate, ServerMessage};
use muster_stream::sort_by_content;

use crate::subscription::{Base, PendingUpdate};
use crate::version::Version;

pub struct PendingMessage {
    pub(crate) message: ServerMessage,
    /// Empty unless `message` is a checkpoint.
    pub(crate) updates: Vec<PendingUpdate>,
}

impl From<ServerMessage> for PendingMessage {
    fn from(message: ServerMessage) -> Self {
        Self { message, updates: Vec::new() }
    }
}

impl std::fmt::Debug for PendingMessage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?} with {} pending updates", self.message, self.updates.len())
    }
}

impl PendingMessage {
    /// The message without its pending updates.
    pub fn get_header(&self) -> &ServerMessage {
        &self.message
    }

    pub fn is_checkpoint(&self) -> bool {
        matches!(self.message, ServerMessage::Checkpoint(_))
    }

    /// The entries of the lists that it updates, to which the work of [`Self::build`] is proportional.
    pub fn count_entries(&self) -> usize {
        self.updates.iter().map(|update| update.target.entries.len()).sum()
    }

    /// An upper bound of the rows' bytes that [`Self::build`] copies.
    pub fn estimate_size(&self) -> usize {
        self.updates.iter().map(|update| update.base.estimate_update_size(&update.target)).sum()
    }

    pub fn build(mut self) -> ServerMessage {
        if let ServerMessage::Checkpoint(checkpoint) = &mut self.message {
            checkpoint.updates.extend(self.updates.iter().map(PendingUpdate::build));
        }
        self.message
    }
}

impl PendingUpdate {
    fn build(&self) -> MembershipUpdate {
        let change = match &self.shared_change {
            Some(shared) => shared.get_or_init(|| self.create_change()).clone(),
            None => self.create_change(),
        };
        let Version { is_exhaustive, digest, .. } = *self.target;
        MembershipUpdate { id: self.id, change, is_exhaustive, digest }
    }

    fn create_change(&self) -> MembershipChange {
        let change = match &self.base {
            Base::Version(base) => self.target.create_delta(&self.plan, base).ok(),
            Base::Summary(short_hashes) => Some(self.target.create_reconciliation(short_hashes)),
            Base::Absent | Base::Digest(_) | Base::SummaryRequested => None,
        };
        let mut change = change.unwrap_or_else(|| self.target.create_replacement());
        if self.plan.hashing.is_some() {
            sort_by_content(&mut change);
        }
        change
    }
}
