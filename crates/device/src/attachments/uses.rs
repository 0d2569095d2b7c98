//! The writes that name files: their proofs, and what their verdicts mean for the files.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use muster_plan::{AttachmentHash, NamedAttachment};
use muster_protocol::{AttachmentProof, QueryReference};

use super::Attachments;
use crate::store::{AttachmentStore, FileState, Queue, UseState};
use crate::{Error, MutationId};

pub(crate) type Uses = Vec<(AttachmentHash, Vec<AttachmentProof>)>;

impl Attachments {
    /// Why a write may name a file. `find_queries` lists the queries that may return a hash.
    pub fn create_proofs(
        &mut self,
        NamedAttachment { hash, is_stored }: NamedAttachment,
        find_queries: impl FnOnce() -> Vec<QueryReference>,
    ) -> Result<Vec<AttachmentProof>, Error> {
        let Some(file) = self.find_whole_file(hash)? else {
            let proofs = Vec::from_iter(
                find_queries().into_iter().map(|query| AttachmentProof::Query(hash, query)),
            );
            return if proofs.is_empty() { Err(Error::AttachmentDenied(hash)) } else { Ok(proofs) };
        };
        // The server would delete the file as an orphan.
        if !is_stored && file.state == FileState::Local && !self.has_use(hash, UseState::Pending)? {
            return Err(Error::InvalidRequest(format!(
                "the write stores {hash} in no attachment column; declare the column in access.conf"
            )));
        }
        Ok(vec![AttachmentProof::Content(self.load_outline(file)?.1)])
    }

    /// Precedes the saving of the write, so that no crash leaves a write whose files can be deleted.
    pub fn save_uses(&mut self, id: MutationId, uses: &Uses) -> Result<(), Error> {
        if uses.is_empty() {
            // An earlier write with this id may have failed after its uses were saved.
            return match std::mem::take(&mut self.has_unsaved_write) {
                true => self
                    .get_store()?
                    .save_uses(id, uses)
                    .inspect_err(|_| self.has_unsaved_write = true),
                false => Ok(()),
            };
        }
        self.get_store()?.save_uses(id, uses)?;
        self.has_unsaved_write = true;
        self.changed_hashes.extend(uses.iter().map(|(hash, _)| hash));
        Ok(())
    }

    pub fn load_proofs(
        &mut self,
        first_id: MutationId,
        last_id: MutationId,
    ) -> Result<Vec<AttachmentProof>, Error> {
        let read = |store: &AttachmentStore| store.load_proofs(first_id, last_id);
        let proofs = self.read_proofs(read)?;
        if !self.store.as_ref().is_some_and(|store| store.is_damaged.get()) {
            return Ok(proofs);
        }
        self.salvage_store()?;
        self.read_proofs(read)
    }

    /// The encoded size of the proofs of each write that has any.
    pub fn measure_proofs(
        &self,
        ids: RangeInclusive<MutationId>,
    ) -> Result<BTreeMap<MutationId, usize>, Error> {
        self.read_proofs(|store| store.measure_proofs(ids))
    }

    fn read_proofs<T: Default>(
        &self,
        read: impl FnOnce(&AttachmentStore) -> Result<T, Error>,
    ) -> Result<T, Error> {
        match self.store.as_ref().map(read) {
            // The write is then rejected and reported, and does not block the later ones.
            None | Some(Err(Error::StoreCorrupt(_))) => Ok(T::default()),
            Some(result) => result,
        }
    }

    /// A rejection was acknowledged or withdrawn.
    pub fn invalidate_uses(&mut self) {
        self.updated_id = None;
    }

    /// Follows the verdicts, which `queue` has up to `verified_id`.
    pub fn update_uses(&mut self, queue: &Queue, verified_id: MutationId) -> Result<(), Error> {
        let Some(store) = self.store.as_ref().filter(|_| self.updated_id != Some(verified_id))
        else {
            return Ok(());
        };
        // The database has lost writes, and so perhaps files.
        if Some(verified_id) < self.updated_id.take() {
            self.uploads.request_check();
        }
        // An undone write needs its files no more than an acknowledged one.
        let undone =
            queue.load_undone_ids(verified_id)?.into_iter().map(|id| (id, UseState::Pending));
        for (id, old_state) in store.list_open_uses(verified_id)?.into_iter().chain(undone) {
            let state = match (queue.load_use_state(id)?, old_state) {
                (Some(UseState::Accepted), _) if id > verified_id => UseState::Pending,
                (Some(state), _) => state,
                (None, UseState::Reported | UseState::Acknowledged) => UseState::Acknowledged,
                (None, UseState::Pending | UseState::Accepted) => UseState::Accepted,
            };
            if state != old_state {
                self.changed_hashes.extend(store.set_use_state(id, state)?);
                self.uploads.may_have_due_files = true;
                self.trim_at = Some(self.now.monotonic);
            }
        }
        self.updated_id = Some(verified_id);
        Ok(())
    }
}
