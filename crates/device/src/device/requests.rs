//! The application's requests, and the catalog that some of them wait for.

use std::time::Duration;

use muster_plan::Catalog;
use muster_protocol::CatalogRequest;

use super::Device;
use super::writes::has_unknown_mutation;
use crate::error::ReceiveError;
use crate::queries::Queries;
use crate::{Error, Output, Request, Response, SyncStatus, Time, WriteBasis};

const CATALOG_TIMEOUT: Duration = Duration::from_secs(10);
/// Beyond this count the requests stop waiting.
const WAITING_REQUEST_COUNT_MAX: usize = 10_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CatalogState {
    Bundled,
    /// The stored catalog is missing or may be outdated. A request for a name that it lacks waits.
    Waiting {
        deadline: Duration,
    },
    /// A node has sent or confirmed the catalog during this opening.
    Verified,
}

impl CatalogState {
    pub fn start_waiting(now: Time) -> Self {
        Self::Waiting { deadline: now.monotonic + CATALOG_TIMEOUT }
    }
}

impl Device {
    /// The response is an [`Output`]. It is delayed only while an earlier request, or this one,
    /// names a definition that a catalog on its way may have.
    pub fn handle_request(&mut self, request: Request, now: Time) {
        self.set_time(now);
        self.waiting_requests.push_back(request.with_basis(self.get_basis()));
        self.run_waiting_requests();
    }

    /// Like [`Self::handle_request`], but returns as soon as a write is durable and shown, after one
    /// fsync. If [`Self::has_unfinished_request`], the next input must be [`Self::finish_request`].
    pub fn start_request(&mut self, request: Request, now: Time) {
        if !self.waiting_requests.is_empty() {
            return self.handle_request(request, now);
        }
        self.set_time(now);
        self.waiting_requests.push_back(request.with_basis(self.get_basis()));
        self.run_next_request();
        self.writes.queue.prepares_log |= self.has_unfinished_request();
    }

    pub fn has_unfinished_request(&self) -> bool {
        self.write_response.is_some()
    }

    /// Makes the shown write survive damage to the WAL too, and outputs its response.
    pub fn finish_request(&mut self) {
        if let Some(response) = self.write_response.take() {
            self.flush_write();
            self.outputs.push_back(Output::Response(Ok(response)));
        }
    }

    pub(super) fn run_waiting_requests(&mut self) {
        while self.run_next_request() {
            self.finish_request();
        }
    }

    /// Returns false if no request can run.
    fn run_next_request(&mut self) -> bool {
        if self.get_request_deadline().is_some_and(|deadline| deadline > self.now.monotonic) {
            return false;
        }
        let Some(request) = self.waiting_requests.pop_front() else { return false };
        let is_subscribe = matches!(request, Request::Subscribe { .. });
        let is_write = matches!(request, Request::MutateAt { .. });
        let last_id = self.writes.get_last_id();
        let mut response = self.run_request(request);
        if let Err(error @ Error::Store(_)) = &response
            && self.writes.queue.overwrite_failed_commit().is_err()
            && is_write
            && error.is_fsync_failure()
        {
            response = Err(Error::WriteOutcomeUnknown);
        }
        if !is_subscribe {
            self.publish_changes();
        }
        match response {
            Ok(response) if self.writes.get_last_id() > last_id => {
                self.write_response = Some(response)
            }
            response => self.outputs.push_back(Output::Response(response)),
        }
        if is_subscribe {
            self.publish_changes();
        }
        true
    }

    /// Until when the first request waits for the catalog.
    pub(super) fn get_request_deadline(&self) -> Option<Duration> {
        let CatalogState::Waiting { deadline } = self.catalog_state else { return None };
        let catalog = self.queries.get_catalog();
        let is_waiting = match self.waiting_requests.front()? {
            // It can show `loading` instead, so it does not wait for a second round of attempts.
            Request::Subscribe { name, .. } | Request::Preload { name, .. } => {
                !catalog.is_some_and(|catalog| catalog.has_query(name))
                    && !self.link.dialer.has_every_node_failed()
            }
            Request::MutateAt { name, arguments, .. } => {
                catalog.is_none_or(|catalog| has_unknown_mutation(catalog, name, arguments))
            }
            Request::Attachment(crate::AttachmentCommand::Add { .. }) => {
                self.queries.get_attachment_columns().is_empty()
            }
            _ => false,
        };
        let can_arrive = self.link.can_connect();
        (is_waiting && can_arrive && self.waiting_requests.len() < WAITING_REQUEST_COUNT_MAX)
            .then_some(deadline)
    }

    fn run_request(&mut self, request: Request) -> Result<Response, Error> {
        match request {
            Request::Subscribe { name, arguments } => {
                return self
                    .update_queries(|queries, log| queries.subscribe_query(log, &name, arguments));
            }
            Request::Mutate { .. } => {
                return self.run_request(request.with_basis(self.get_basis()));
            }
            Request::MutateAt { name, arguments, basis } => {
                return self.save_write(&name, arguments, basis).map(Response::Saved);
            }
            Request::GetPage { name, arguments, offset, limit } => {
                return self.update_queries(|queries, log| {
                    queries.read_page(log, &name, &arguments, offset, limit)
                });
            }
            Request::GetRow { name, arguments, key } => {
                return self
                    .update_queries(|queries, log| queries.read_row(log, &name, &arguments, &key));
            }
            Request::GetRejections => {
                return self.load_rejections().map(Response::Rejections);
            }
            Request::GetPendingWrites => {
                self.require_signed_in()?;
                return self.writes.list_pending_writes().map(Response::PendingWrites);
            }
            Request::DiscardWrite(id) => {
                self.require_signed_in()?;
                self.run_with_disk_space(|device| device.writes.request_discard(id))?
            }
            Request::UndoWrite(id) => self.undo_write(id)?,
            Request::GetVerdict(id) => {
                self.require_signed_in()?;
                return self.writes.watch_verdict(id).map(Response::Verdict);
            }
            Request::Attachment(command) => return self.run_attachment_command(command),
            Request::GetStatus => return self.get_status().map(Response::Status),
            Request::Unsubscribe { name, arguments } => {
                self.update_queries(|queries, _| queries.unsubscribe_query(&name, &arguments))?
            }
            Request::Preload { name, arguments } => {
                self.update_queries(|queries, log| queries.preload_query(log, &name, arguments))?
            }
            Request::EndPreload { name, arguments } => {
                self.update_queries(|queries, _| queries.end_preload(&name, &arguments))?
            }
            Request::AcknowledgeRejection(id) => {
                self.require_signed_in()?;
                self.attachments.invalidate_uses();
                self.run_with_disk_space(|device| device.writes.queue.delete_rejection(id))?
            }
            Request::SignOut => self.sign_out()?,
            Request::SetToken(token) => self.set_token(token)?,
            Request::SetOnline(is_online) => {
                self.update_link(|link, now| link.set_online(is_online, now));
                self.restart_catalog_timeout();
            }
        }
        Ok(Response::Done)
    }

    /// The basis of a write of an application that has all outputs so far.
    pub fn get_basis(&self) -> WriteBasis {
        WriteBasis {
            decided_id: self.writes.get_verdicts().decided_id,
            ordinal: self.queries.get_ordinal(),
            oldest_position: (self.queries.find_oldest_position())
                .unwrap_or(WriteBasis::NEWEST.oldest_position),
        }
    }

    /// Unlike a request, this never waits for the catalog.
    pub fn get_status(&self) -> Result<SyncStatus, Error> {
        let last_mutation_id = self.writes.get_last_id();
        // A damaged file of attachments must not hide the state of the writes.
        let (pending_upload_count, pending_upload_size) =
            self.attachments.measure_unsent_files().unwrap_or_default();
        Ok(SyncStatus {
            connection: self.get_connection_status(),
            url: self.link.get_url().map(str::to_owned),
            last_error: self.last_error.clone(),
            pending_write_count: self.writes.count_pending_writes(),
            blocked_write: self
                .writes
                .get_blocked_write()
                .filter(|_| !self.access.is_signed_out)
                .cloned(),
            rejection_count: self.writes.queue.count_rejections()?,
            pending_upload_count,
            pending_upload_size,
            is_synced: self.get_connection_status() == crate::ConnectionStatus::Connected
                && self.writes.get_verdicts().verified_id == last_mutation_id
                && pending_upload_count == 0
                && !self.attachments.has_running_download()
                && !self.queries.has_unconfirmed_query(),
            last_mutation_id,
            watermark: self.writes.get_verdicts().verified_id,
            confirmed_at_ms: self.queries.find_oldest_confirmation_time(),
            has_background_work: self.queries.has_set_work,
            sent_byte_count: self.link.sent_byte_count,
            received_byte_count: self.link.received_byte_count,
        })
    }

    /// Whether a newer catalog is expected, although no node could be reached.
    pub(super) fn is_catalog_overdue(&self) -> bool {
        matches!(self.catalog_state, CatalogState::Waiting { .. })
            && self.link.dialer.has_every_node_failed()
    }

    pub(super) fn restart_catalog_timeout(&mut self) {
        if matches!(self.catalog_state, CatalogState::Waiting { .. }) {
            self.catalog_state = CatalogState::start_waiting(self.now);
        }
    }

    pub(super) fn get_catalog_request(&self) -> CatalogRequest {
        let get_whole_id = |catalog: &Catalog| catalog.is_served_whole().then_some(catalog.id);
        match (self.catalog_state, self.queries.get_catalog()) {
            (CatalogState::Bundled, Some(catalog)) => {
                let id = catalog.adapted_from.unwrap_or(catalog.id);
                CatalogRequest::Bundled { id, known_id: get_whole_id(catalog).unwrap_or(id) }
            }
            (_, catalog) => CatalogRequest::Newest(catalog.and_then(get_whole_id)),
        }
    }

    pub(super) fn receive_catalog(&mut self, json: &[u8]) -> Result<(), ReceiveError> {
        let catalog = Catalog::from_json(json)?;
        match self.get_catalog_request() {
            CatalogRequest::Newest(_) => self.catalog_state = CatalogState::Verified,
            CatalogRequest::Bundled { id, .. }
                if id == catalog.adapted_from.unwrap_or(catalog.id) => {}
            CatalogRequest::Bundled { .. } => return Ok(()),
        }
        // Without it the next opening downloads the catalog again.
        if let Err(error) =
            self.run_with_disk_space(|device| device.writes.queue.save_catalog(json))
        {
            self.last_error = Some(error.to_string());
        }
        self.update_queries(|queries, log| queries.set_catalog(log, catalog));
        Ok(())
    }

    /// A node sends a newer catalog before its first checkpoint or heartbeat.
    pub(super) fn verify_catalog(&mut self) {
        if self.queries.get_catalog().is_some()
            && matches!(self.catalog_state, CatalogState::Waiting { .. })
        {
            self.catalog_state = CatalogState::Verified;
            self.update_queries(Queries::confirm_catalog);
        }
    }
}
