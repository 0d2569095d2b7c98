//! What the application can see of, and do about, the writes that have no verdict.

use muster_protocol::Wait;

use super::{WriteLog, format_arguments};
use crate::{BlockedWrite, Error, Event, MutationId, PendingWrite};

impl WriteLog {
    /// Oldest first. In a replay it omits the writes that were rejected or have expired.
    pub fn list_pending_writes(&mut self) -> Result<Vec<PendingWrite>, Error> {
        let discarded_ids = self.queue.load_discards()?;
        let stored =
            self.queue.load_mutations(self.verdicts.verified_id + 1..=self.get_last_id())?;
        let mutations = stored.into_iter().filter(|own| !own.is_rejected).map(|own| own.mutation);
        let writes = mutations.map(|mutation| PendingWrite {
            mutation_id: mutation.id,
            name: mutation.plan.name.clone(),
            arguments: format_arguments(&mutation),
            is_replay: mutation.id <= self.verdicts.decided_id,
            is_discard_requested: discarded_ids.binary_search(&mutation.id).is_ok(),
        });
        Ok(writes.collect())
    }

    /// Later pushes ask the server to reject the write. An earlier one may still apply it.
    pub fn request_discard(&mut self, id: MutationId) -> Result<(), Error> {
        if !(self.verdicts.verified_id + 1..=self.get_last_id()).contains(&id) {
            return Err(Error::NotPending(id));
        }
        self.queue.save_discard(id)
    }

    pub fn has_undecided_write(&self) -> bool {
        self.verdicts.decided_id < self.get_last_id()
    }

    pub fn get_blocked_write(&self) -> Option<&BlockedWrite> {
        self.blocked_write.as_ref()
    }

    /// Returns the mutation that waits, unless it is already decided.
    pub(super) fn record_wait(&mut self, wait: &Wait) -> Option<MutationId> {
        let id = self.streams.find_id(wait.cursor).filter(|&id| id > self.verdicts.verified_id)?;
        let Wait { code, reason, .. } = wait.clone();
        self.set_blocked_write(Some(BlockedWrite { mutation_id: id, code, reason }));
        Some(id)
    }

    /// No mutation up to `id` waits any longer.
    pub(super) fn end_wait(&mut self, id: MutationId) {
        if self.blocked_write.as_ref().is_some_and(|blocked| blocked.mutation_id <= id) {
            self.set_blocked_write(None);
        }
    }

    fn set_blocked_write(&mut self, blocked_write: Option<BlockedWrite>) {
        if self.blocked_write != blocked_write {
            self.events.push(Event::Blocked(blocked_write.clone()));
            self.blocked_write = blocked_write;
        }
    }
}
