//! Undoes a write that no node can have. It stays in the queue without statements, so no id or sequence is used twice.

use muster_overlay::Mutation;

use super::WriteLog;
use crate::store::create_undone_mutation;
use crate::{Error, MutationId};

impl WriteLog {
    /// Returns what takes the write's place. It changes nothing for a write that is undone already.
    pub fn undo_write(&mut self, id: MutationId) -> Result<Mutation, Error> {
        let last_id = self.get_last_id();
        if !(self.verdicts.verified_id + 1..=last_id).contains(&id) {
            return Err(Error::NotPending(id));
        } else if self.undone_ids.contains(&id) {
            return Ok(create_undone_mutation(id));
        } else if id <= self.sent_id {
            return Err(Error::MayBeSent(id));
        }
        // A later write has copies of the rows as this one left them, and its arguments may come from them.
        if let Some(later_id) = (id + 1..=last_id).rfind(|index| !self.undone_ids.contains(index)) {
            return Err(Error::HasLaterWrite { mutation_id: id, later_id });
        }
        self.queue.save_undo(id)?;
        self.undone_ids.insert(id);
        // The undo is durable. Dependencies on the write could only reject more, and it is never rejected.
        let _ = self.load_dependencies();
        self.report_verdicts();
        Ok(create_undone_mutation(id))
    }

    /// The writes that have no verdict and are not undone.
    pub fn count_pending_writes(&self) -> u64 {
        let verified_id = self.verdicts.verified_id;
        self.get_last_id() - verified_id - self.undone_ids.range(verified_id + 1..).count() as u64
    }
}
