//! What the application can see of, and do about, the writes that have no verdict.

use std::collections::BTreeSet;

use muster_protocol::Wait;

use super::{WriteLog, format_arguments};
use crate::store::UNDONE_PLAN_ID;
use crate::{BlockedWrite, Error, Event, MutationId, PendingWrite, Verdict};

impl WriteLog {
    /// Oldest first. In a replay it omits the writes that were rejected or have expired.
    pub fn list_pending_writes(&mut self) -> Result<Vec<PendingWrite>, Error> {
        let discarded_ids = self.queue.load_discards()?;
        let stored =
            self.queue.load_mutations(self.verdicts.verified_id + 1..=self.get_last_id())?;
        let mutations =
            stored.into_iter().filter(|item| !item.is_rejected).map(|item| item.mutation);
        let mutations = mutations.filter(|mutation| !self.undone_ids.contains(&mutation.id));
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
        if !(self.verdicts.verified_id + 1..=self.get_last_id()).contains(&id)
            || self.undone_ids.contains(&id)
        {
            return Err(Error::NotPending(id));
        }
        self.upload.window.end_pause();
        self.queue.save_discard(id)
    }

    /// Returns `None` for a pending write, whose verdict then becomes an event.
    pub fn watch_verdict(&mut self, id: MutationId) -> Result<Option<Verdict>, Error> {
        let verdict = self.load_verdict(id)?;
        self.watched_ids.extend(verdict.is_none().then_some(id));
        Ok(verdict)
    }

    /// A write that already counts as applied stays so, also if a query opens with older stored rows.
    pub fn set_reflected_id(&mut self, id: MutationId) {
        let id = id.max(self.verdicts.verified_id.min(self.reflected_id));
        if std::mem::replace(&mut self.reflected_id, id) < id {
            self.report_verdicts();
        }
    }

    /// Emits the verdicts of the watched writes that now have one.
    pub(super) fn report_verdicts(&mut self) {
        let decided_ids = self.watched_ids.range(..=self.verdicts.verified_id);
        let ids = BTreeSet::from_iter(
            decided_ids.chain(self.watched_ids.intersection(&self.undone_ids)).copied(),
        );
        for mutation_id in ids {
            // After a failure, the next checkpoint repeats it.
            if let Ok(Some(verdict)) = self.load_verdict(mutation_id) {
                self.watched_ids.remove(&mutation_id);
                self.events.push(Event::Verdict { mutation_id, verdict });
            }
        }
    }

    fn load_verdict(&mut self, id: MutationId) -> Result<Option<Verdict>, Error> {
        if !(1..=self.get_last_id()).contains(&id) {
            return Err(Error::UnknownWrite(id));
        } else if id > self.verdicts.decided_id {
            return Ok(self.undone_ids.contains(&id).then_some(Verdict::Undone));
        } else if let Some(report) = self.queue.load_reports(id..=id)?.pop() {
            return Ok(Some(Verdict::Rejected(Some(report))));
        }
        match self.queue.load_mutations(id..=id)?.pop() {
            Some(stored) if stored.is_rejected => Ok(Some(Verdict::Rejected(None))),
            Some(stored) if stored.mutation.plan.id == UNDONE_PLAN_ID => Ok(Some(Verdict::Undone)),
            None if !self.queue.is_unreported(id)? => Err(Error::UnknownWrite(id)),
            _ => Ok((id <= self.verdicts.verified_id.min(self.reflected_id))
                .then_some(Verdict::Applied)),
        }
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
            self.upload.window.end_pause();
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
