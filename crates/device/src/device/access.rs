//! Follows the token: new claims, their verification by a node, revocation and signing out.

use super::{Device, MAINTENANCE_INTERVAL};
use crate::queries::Queries;
use crate::store::{Access, Queue};
use crate::token::{get_subject_claim, read_claims};
use crate::{Error, JsonObject};

impl Access {
    /// The claims that queries and writes are bound to.
    pub(super) fn get_active_claims(&self) -> JsonObject {
        if self.is_signed_out { JsonObject::new() } else { self.claims.clone() }
    }

    /// The access with the claims of `token`, or `None` if they are not new.
    pub(super) fn accept_token(
        &self,
        queue: &mut Queue,
        token: &str,
    ) -> Result<Option<Self>, Error> {
        let claims = read_claims(token, &self.claims)?;
        queue.recent_tokens.add_token(&claims, token);
        if claims == self.claims && !self.is_signed_out {
            return Ok(None);
        }
        // A store without claims has no rows that new ones could fail to cover.
        let is_verified = self.is_signed_out || self.claims.is_empty();
        Ok(Some(Self { claims, is_verified, is_signed_out: false, ..*self }))
    }
}

impl Device {
    fn replace_access(&mut self, access: Access) -> Result<(), Error> {
        self.run_with_disk_space(|device| device.writes.queue.save_access(&access))?;
        (self.access, self.has_unsaved_access) = (access, false);
        Ok(())
    }

    pub(super) fn flush_access(&mut self) -> Result<(), Error> {
        if self.has_unsaved_access { self.replace_access(self.access.clone()) } else { Ok(()) }
    }

    pub(super) fn set_token(&mut self, token: String) -> Result<(), Error> {
        let was_signed_out = self.access.is_signed_out;
        let new_access = self.access.accept_token(&mut self.writes.queue, &token)?;
        let has_new_claims = new_access.is_some();
        if let Some(access) = new_access {
            // The erasure may have failed for lack of space.
            let is_verified = access.is_verified && self.access.erased_through_id.is_none();
            self.replace_access(Access { is_verified, ..access })?;
        }
        if has_new_claims && self.link.is_open() {
            self.close_link();
        }
        self.update_link(|link, now| link.replace_token(token, now));
        self.restart_catalog_timeout();
        if was_signed_out {
            self.repeat_rejections()?;
        }
        if has_new_claims {
            self.bind_claims()?;
        }
        Ok(())
    }

    pub(super) fn require_signed_in(&self) -> Result<(), Error> {
        if self.access.is_signed_out { Err(Error::SignedOut) } else { Ok(()) }
    }

    fn bind_claims(&mut self) -> Result<(), Error> {
        let claims = self.access.get_active_claims();
        self.queries.is_signed_out = self.access.is_signed_out;
        self.update_queries(|queries, log| queries.set_claims(log, claims))
    }

    /// A node has accepted the token, so the rows that its claims hide are deleted.
    pub(super) fn verify_claims(&mut self) -> Result<(), Error> {
        self.is_wiped = false;
        if self.access.is_verified && !self.queries.has_hidden_queries() {
            return Ok(());
        }
        let mut is_verified = true;
        if !self.access.is_verified {
            match self.erase_attachments() {
                // Damage to the attachments must not stop the writes and the lists.
                Err(error @ Error::StoreCorrupt(_)) => self.last_error = Some(error.to_string()),
                // The next connection repeats the erasure.
                Err(error) if error.is_read_failure() => {
                    (self.last_error, is_verified) = (Some(error.to_string()), false)
                }
                result => result?,
            }
        }
        let hidden = self.queries.list_hidden_data()?;
        if !hidden.is_empty() {
            // The store is marked first, because nothing else tells of the deletion after a crash.
            let erased_through_id = Some(self.writes.get_last_id());
            self.replace_access(Access { erased_through_id, ..self.access.clone() })?;
        }
        self.update_queries(|queries, log| queries.delete_hidden_queries(log, hidden))?;
        self.replace_access(Access { is_verified, ..self.access.clone() })
    }

    /// Continues the deletion that a crash may have interrupted.
    pub(super) fn resume_erasure(&mut self, was_signed_out: bool) -> Result<(), Error> {
        self.queries.is_signed_out = self.access.is_signed_out;
        // The store must open without space too, so that its writes can be pushed.
        if was_signed_out && let Err(error) = self.wipe_confirmed_data() {
            self.last_error = Some(error.to_string());
        }
        if self.access.erased_through_id.is_some() {
            self.queries.store.start_scrubbing()?;
            self.queries.has_set_work = true;
        }
        Ok(())
    }

    /// The writes made before a loss of access have images of the deleted rows. The results need
    /// those until the verdicts arrive.
    pub(super) fn finish_erasure(&mut self) -> Result<(), Error> {
        let Some(through_id) = self.access.erased_through_id else { return Ok(()) };
        if self.writes.get_verdicts().decided_id < through_id
            || self.queries.store.is_scrubbing()
            || self.now.monotonic < self.erasure_retry_at
        {
            return Ok(());
        }
        self.erasure_retry_at = self.now.monotonic + MAINTENANCE_INTERVAL;
        // The erasure must not wait for space for the rows that the results keep.
        if let Err(error) =
            self.update_queries(|queries, log| queries.release_images(log, through_id))
        {
            self.last_error = Some(error.to_string());
        }
        if self.run_with_disk_space(|device| device.writes.queue.wipe_images(through_id))? {
            // A later write may have copied the images of one that was pending.
            let erased_through_id = Some(self.writes.get_last_id()).filter(|id| *id > through_id);
            self.replace_access(Access { erased_through_id, ..self.access.clone() })?;
            self.erasure_retry_at = self.now.monotonic;
        }
        Ok(())
    }

    /// The store counts as signed out during the deletion, so that an opening after a crash finishes it.
    pub(super) fn receive_revocation(&mut self) -> Result<(), Error> {
        if !self.is_wiped {
            let marked = Access { is_signed_out: true, ..self.access.clone() };
            self.has_unsaved_access = true;
            // The deletion must run also if the disk refuses the mark.
            let _ = self.run_with_disk_space(|device| device.writes.queue.save_access(&marked));
            self.wipe_confirmed_data()?;
            self.is_wiped = true;
        }
        Ok(())
    }

    /// The store is marked first, so that an opening after a crash finishes the deletion.
    pub(super) fn sign_out(&mut self) -> Result<(), Error> {
        let claims = get_subject_claim(&self.access.claims);
        let access = Access { claims, is_signed_out: true, ..self.access.clone() };
        self.replace_access(access)?;
        self.update_link(|link, now| link.forget_token(now));
        self.writes.queue.recent_tokens = Default::default();
        self.bind_claims()?;
        self.wipe_confirmed_data()
    }

    /// What does not fit on the disk is left to [`Self::finish_erasure`] and to the next `Welcome`.
    pub(super) fn wipe_confirmed_data(&mut self) -> Result<(), Error> {
        let result =
            self.run_with_disk_space(|device| device.update_queries(Queries::wipe_confirmed_data));
        self.attachments.cancel_downloads();
        let result = self.erase_attachments().and(result);
        if result != Ok(true) {
            self.access.erased_through_id = Some(self.writes.get_last_id());
            (self.access.is_verified, self.has_unsaved_access) = (false, true);
        }
        result.and_then(|_| self.flush_access())
    }
}
