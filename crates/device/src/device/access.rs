//! Follows the token: new claims, their verification by a node, revocation and signing out.

use super::Device;
use crate::queries::Queries;
use crate::store::{Access, Queue};
use crate::token::{get_subject_claim, read_claims};
use crate::{Error, JsonObject};

impl Access {
    /// The claims that queries and writes are bound to.
    pub(super) fn get_active_claims(&self) -> JsonObject {
        if self.is_signed_out { JsonObject::new() } else { self.claims.clone() }
    }

    /// Stores the claims of `token`, and returns whether they are new.
    pub(super) fn accept_token(&mut self, queue: &mut Queue, token: &str) -> Result<bool, Error> {
        let claims = read_claims(token, &self.claims)?;
        queue.recent_tokens.add_token(&claims, token);
        if claims == self.claims && !self.is_signed_out {
            return Ok(false);
        }
        // A store without claims has no rows that new ones could fail to cover.
        let is_verified = self.is_signed_out || self.claims.is_empty();
        self.replace(queue, Self { claims, is_verified, is_signed_out: false, ..*self })?;
        Ok(true)
    }

    fn replace(&mut self, queue: &mut Queue, access: Self) -> Result<(), Error> {
        queue.save_access(&access)?;
        *self = access;
        Ok(())
    }
}

impl Device {
    pub(super) fn set_token(&mut self, token: String) -> Result<(), Error> {
        let was_signed_out = self.access.is_signed_out;
        let has_new_claims = self.run_with_disk_space(|device| {
            device.access.accept_token(&mut device.writes.queue, &token)
        })?;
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
        let mut access = Access { is_verified: true, ..self.access.clone() };
        if self.update_queries(|queries, _| queries.delete_hidden_queries())? {
            access.erased_through_id = Some(self.writes.get_last_id());
        }
        self.access.replace(&mut self.writes.queue, access)
    }

    /// Continues the deletion that a crash may have interrupted.
    pub(super) fn resume_erasure(&mut self, was_signed_out: bool) -> Result<(), Error> {
        self.queries.is_signed_out = self.access.is_signed_out;
        if was_signed_out {
            self.wipe_confirmed_data()?;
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
        if self.writes.get_verdicts().decided_id < through_id || self.queries.store.is_scrubbing() {
            return Ok(());
        }
        self.writes.queue.wipe_images(through_id)?;
        let access = Access { erased_through_id: None, ..self.access.clone() };
        self.access.replace(&mut self.writes.queue, access)
    }

    pub(super) fn receive_revocation(&mut self) -> Result<(), Error> {
        if !self.is_wiped {
            self.wipe_confirmed_data()?;
            self.is_wiped = true;
        }
        Ok(())
    }

    /// The store is marked first, so that an opening after a crash finishes the deletion.
    pub(super) fn sign_out(&mut self) -> Result<(), Error> {
        let claims = get_subject_claim(&self.access.claims);
        let access = Access { claims, is_signed_out: true, ..self.access.clone() };
        self.run_with_disk_space(|device| {
            device.access.replace(&mut device.writes.queue, access.clone())
        })?;
        self.update_link(|link, now| link.forget_token(now));
        self.writes.queue.recent_tokens = Default::default();
        self.bind_claims()?;
        self.wipe_confirmed_data()
    }

    pub(super) fn wipe_confirmed_data(&mut self) -> Result<(), Error> {
        self.run_with_disk_space(|device| device.update_queries(Queries::wipe_confirmed_data))
    }
}
