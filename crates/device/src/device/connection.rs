//! Passes the messages of one connection between the link, the write log and the queries.

use std::time::Duration;

use muster_protocol::{ClientMessage, ErrorCode, Hello, PushReply, ServerMessage, WireError};

use super::Device;
use crate::error::ReceiveError;
use crate::link::{Action, ConnectionId, Failure, Link};
use crate::queries::Queries;
use crate::store::ReserveShare;
use crate::{Error, SERVER_FRAME_SIZE_MAX, Time};

impl Device {
    pub fn poll_action(&mut self, now: Time) -> Option<Action> {
        self.set_time(now);
        self.create_frame().or_else(|| self.link.poll_action(now.monotonic))
    }

    /// The attempt can carry early data. A driver whose transport has none need not call this.
    pub fn handle_writable(&mut self, connection: ConnectionId, now: Time) {
        self.set_time(now);
        self.link.prefer_best_node(connection, now.monotonic);
        if self.link.open(connection, now.monotonic) {
            self.queries.start_connection(now.monotonic);
        }
    }

    /// The attempt's handshakes have ended.
    pub fn handle_connected(&mut self, connection: ConnectionId, now: Time) {
        self.set_time(now);
        self.update_link(|link, now| {
            link.prefer_best_node(connection, now);
            link.end_other_dials(connection, now);
        });
        self.handle_writable(connection, now);
        self.link.finish_dial(connection, now.monotonic);
    }

    /// The operating system reports that an address or an interface has changed.
    pub fn handle_network_change(&mut self, now: Time) {
        self.set_time(now);
        self.update_link(Link::handle_network_change);
        self.finish_input();
    }

    /// No node could be reached, and none has answered since. In this state [`Self::poll_action`]
    /// and [`Self::handle_disconnected`] do not use the store, and suffice to keep dialling.
    pub fn is_link_down(&self) -> bool {
        self.link.is_down()
    }

    /// Part of a frame has arrived. With this input, a large frame on a slow link is no timeout.
    pub fn handle_partial_frame(&mut self, connection: ConnectionId, now: Time) {
        self.link.record_input(connection, 0, now.monotonic);
    }

    pub fn handle_frame(&mut self, connection: ConnectionId, frame: &[u8], now: Time) {
        self.handle_frames(connection, &[frame], now);
    }

    /// Frames that have arrived together. Their checkpoints are stored in one step.
    pub fn handle_frames(
        &mut self,
        connection: ConnectionId,
        frames: &[impl AsRef<[u8]>],
        now: Time,
    ) {
        self.set_time(now);
        let byte_count = frames.iter().map(|frame| frame.as_ref().len()).sum();
        if !self.link.record_input(connection, byte_count, now.monotonic) {
            return;
        }
        let (multiplexer, mut messages) = (&mut self.link.multiplexer, Vec::new());
        let decoded = frames.iter().try_for_each(|frame| {
            let received =
                multiplexer.receive_frame(frame.as_ref(), SERVER_FRAME_SIZE_MAX, now.monotonic);
            received.map(|received| messages.extend(received)).map_err(ReceiveError::from)
        });
        let result = self.receive_messages(messages).and(decoded);
        if let Err(error) = result {
            self.fail_link(error.to_string(), Duration::ZERO);
            if matches!(error, ReceiveError::Store(Error::StoreFull)) {
                self.update_queries(|queries, log| {
                    queries.free_reserved_space(log, ReserveShare::Verdicts)
                });
            }
        }
        self.link.multiplexer.cancel_pushes(|push| self.writes.abandon_push(push, now.monotonic));
        // A step would delay the outputs that the frame has caused.
        if self.queries.has_set_work && self.outputs.is_empty() {
            self.update_queries(Queries::run_set_step);
        }
        self.finish_input();
    }

    /// The attempt failed, or the connection ended.
    pub fn handle_disconnected(&mut self, connection: ConnectionId, reason: &str, now: Time) {
        self.set_time(now);
        let Some(url) = self.link.find_url(connection) else { return };
        self.last_error = Some(format!("{url}: {reason}"));
        if self.link.is_down() {
            return self.link.handle_end(connection, now.monotonic);
        }
        self.update_link(|link, now| link.handle_end(connection, now));
        self.finish_input();
    }

    /// An error ends the connection.
    fn receive_messages(&mut self, messages: Vec<ServerMessage>) -> Result<(), ReceiveError> {
        let last_checkpoint_index =
            messages.iter().rposition(|message| matches!(message, ServerMessage::Checkpoint(_)));
        for (index, message) in messages.into_iter().enumerate() {
            self.receive_message(message)?;
            if Some(index) == last_checkpoint_index {
                self.update_queries(Queries::store_checkpoint_if_ready);
            }
        }
        Ok(())
    }

    fn receive_message(&mut self, message: ServerMessage) -> Result<(), ReceiveError> {
        if !self.link.is_open() {
            return Ok(());
        }
        match message {
            ServerMessage::Welcome { urls, database_id, .. } => {
                if self.database_id.is_none() {
                    self.run_with_disk_space(|device| {
                        device.writes.queue.save_database_id(database_id)
                    })?;
                    self.database_id = Some(database_id);
                }
                (self.connected_database_id, self.last_error) = (database_id, None);
                self.run_with_disk_space(Self::verify_claims)?;
                self.queries.erase_fragments();
                self.link.receive_welcome(&urls);
                self.prefer_urls(urls);
                self.update_queries(|queries, _| queries.record_node_time(0));
            }
            ServerMessage::ClockReading { device_time_ms, time_ms } => {
                self.link.receive_clock_reading(device_time_ms);
                self.update_queries(|queries, log| {
                    queries.receive_clock_reading(log, device_time_ms, time_ms)
                })
            }
            ServerMessage::Commit(commit) => {
                self.queries.store.add_commit(self.connected_database_id, commit)
            }
            ServerMessage::Nodes(urls) => self.prefer_urls(urls),
            ServerMessage::Catalog(json) => self.receive_catalog(&json)?,
            ServerMessage::Checkpoint(checkpoint) => {
                self.link.receive_checkpoint();
                self.attachments.receive_checkpoint(checkpoint.position.epoch);
                self.verify_catalog();
                self.update_queries(|queries, log| queries.receive_checkpoint(log, checkpoint))?;
            }
            ServerMessage::LinkPositions(positions) => {
                self.queries.receive_link_positions(positions)
            }
            ServerMessage::ResultTimes(times) => self.queries.receive_result_times(times),
            ServerMessage::RequestSummary(ids) => {
                self.update_queries(|queries, _| queries.send_summaries(&ids))?
            }
            ServerMessage::SubscriptionError { id, error } => {
                self.update_queries(|queries, _| queries.receive_subscription_error(id, error))
            }
            ServerMessage::PushReply(reply) => self.receive_push_reply(reply),
            ServerMessage::Heartbeat => {
                self.link.receive_heartbeat();
                self.verify_catalog();
            }
            ServerMessage::Confirmation(confirmation) => {
                self.link.receive_heartbeat();
                let has_uplink = self.link.check_uplink(confirmation.time_ms, self.now.monotonic);
                self.update_queries(|queries, _| queries.receive_confirmation(confirmation));
                if !has_uplink {
                    self.last_error = Some("the node has not answered a heartbeat".into());
                    self.close_link();
                }
            }
            ServerMessage::Close { error, urls } => self.receive_close(error, urls),
            ServerMessage::SetData(piece) => self.queries.receive_set_data(piece)?,
            ServerMessage::Paused => self.set_paused(true),
            ServerMessage::RetryQueries => self.queries.retry_failed_queries(),
            ServerMessage::Resumed => self.set_paused(false),
            ServerMessage::Attachment(reply) => self.attachments.receive_reply(reply),
            ServerMessage::Waiting => {}
            ServerMessage::Piece(_)
            | ServerMessage::AcknowledgePieces(_)
            | ServerMessage::RequestLists
            | ServerMessage::Update(_) => {
                unreachable!("the multiplexer consumes these")
            }
        }
        Ok(())
    }

    fn prefer_urls(&mut self, urls: Vec<String>) {
        // Without them the device only starts on another node, so a failure is ignored.
        let _ = self.queries.store.save_node_urls(self.link.dialer.get_configured_urls(), &urls);
        self.link.dialer.prefer_urls(urls);
    }

    fn set_paused(&mut self, is_paused: bool) {
        self.link.set_paused(is_paused);
        self.queries.set_paused(is_paused);
    }

    fn receive_push_reply(&mut self, reply: PushReply) {
        self.link.receive_push_reply();
        if let Some(_committed_id) = self.writes.receive_push_reply(&reply, self.now.monotonic) {
            self.last_error = None;
            #[cfg(feature = "test-faults")]
            self.queries.retire_without_checkpoint(_committed_id);
        } else if let PushReply::Retry(error) = reply {
            self.last_error = Some(error.message);
        }
    }

    fn receive_close(&mut self, error: WireError, urls: Vec<String>) {
        let is_move = error.code == ErrorCode::Redirect;
        let deadlines = if is_move { self.queries.list_status_deadlines() } else { Vec::new() };
        self.update_link(|link, now| link.receive_close(&error, urls, now));
        self.queries.keep_current_during_move(deadlines);
        self.last_error = Some(error.message);
        if error.code == ErrorCode::Revoked
            && let Err(error) = self.receive_revocation()
        {
            self.last_error = Some(error.to_string());
        }
    }

    /// The next frame. The first ones have the Hello, the queries and the backlog.
    fn create_frame(&mut self) -> Option<Action> {
        if !self.link.is_open() {
            return None;
        }
        let subscriptions = self.update_queries(|queries, _| queries.start_subscriptions());
        let (mut hello, mut messages) = (None, Vec::new());
        if let Some((token, attempt)) = self.link.start_hello() {
            hello = Some(ClientMessage::Hello(Hello {
                token,
                device_id: self.device_id,
                catalog: self.get_catalog_request(),
                streams: self.writes.start_upload(),
                subscriptions,
                known_epoch: self.queries.store.load_last_epoch().ok(),
                database_id: self.database_id,
                attempt,
                partial_transfers: Vec::new(),
                repeated_lists: None,
            }));
            messages
                .push(ClientMessage::SeenCommits(self.queries.store.get_seen_commits().clone()));
        } else if !subscriptions.is_empty() {
            messages.push(ClientMessage::Subscribe(subscriptions));
        }
        let measure_proofs = |ids| self.attachments.measure_proofs(ids);
        let result = self.writes.create_pushes(&mut messages, measure_proofs, self.now.monotonic);
        if let Err(error) = result.and_then(|()| self.add_attachment_messages(&mut messages)) {
            self.fail_link(error.to_string(), Duration::ZERO);
            self.publish_changes();
        }
        self.link.create_frame(hello, messages, self.now.monotonic)
    }

    /// Ends the connection, and makes its node wait while the others are tried.
    pub(super) fn fail_link(&mut self, reason: String, retry_after: Duration) {
        self.last_error = Some(reason);
        self.update_link(|link, now| link.fail(Failure::Other, retry_after, now));
    }

    /// Ends the connection or the attempt. The next one starts at once, on the best node.
    pub(super) fn close_link(&mut self) {
        self.update_link(Link::close);
    }

    /// Runs an operation that may end the connection, in which case the write log and the queries
    /// drop their state of it.
    pub(super) fn update_link<T>(&mut self, update: impl FnOnce(&mut Link, Duration) -> T) -> T {
        let result = update(&mut self.link, self.now.monotonic);
        if !self.link.is_open() {
            self.writes.end_upload();
            self.attachments.end_connection();
            self.queries.save_confirmation_times(Duration::ZERO);
            self.queries.end_connection();
        }
        result
    }
}
