//! Dialling, timeouts, and the frames of one connection.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;
use muster_protocol::{
    ClientMessage, ErrorCode, Hello, ServerMessage, SubscriptionId, WireError, decode_server_frame,
    encode_client_frame,
};

use super::Device;
use super::checkpoints::HeldCheckpoint;
use super::sets::SetInbox;
use crate::dialer::Failure;
use crate::push_window::PushWindow;
use crate::{ConnectionStatus, QueryId, SERVER_FRAME_SIZE_MAX, Time};

/// TCP, TLS and the WebSocket handshake together.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// A node sends a heartbeat after 2 s without another message.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// Both timeouts grow up to this factor while they keep firing, so that a slow link works.
const TIMEOUT_FACTOR_MAX: usize = 4;
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(15);
/// A connection that is lost after this time is no sign of a fault in its node.
const STABLE_DURATION: Duration = Duration::from_secs(1);
/// A refused token is tried again, because the node's clock or keys may have been at fault.
const TOKEN_RETRY_DELAY: Duration = Duration::from_secs(10);

/// Names one attempt to connect. The device ignores the inputs of all but the last one.
pub type ConnectionId = u64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Open a WebSocket, then call [`Device::handle_connected`] or [`Device::handle_disconnected`].
    Dial { connection: ConnectionId, url: String },
    /// Send one binary frame.
    Send(Vec<u8>),
    /// Drop the connection or the attempt.
    Disconnect,
}

#[derive(Default)]
pub(super) struct Link {
    id: ConnectionId,
    /// `Some` while dialling or open.
    url: Option<String>,
    /// When the attempt started, or when bytes last arrived.
    active_at: Duration,
    /// Timeouts since the last heartbeat from a node.
    timeout_count: usize,
    needs_disconnect: bool,
}

impl Link {
    pub fn get_url(&self) -> Option<&str> {
        self.url.as_deref()
    }
}

/// Everything that is lost with the connection.
#[derive(Default)]
pub(super) struct Session {
    opened_at: Duration,
    sent_at: Duration,
    has_sent_hello: bool,
    is_welcomed: bool,
    /// The node sends nothing until the token is refreshed, so no result is current.
    pub is_paused: bool,
    /// The epoch of the last checkpoint.
    pub checkpoint_epoch: Option<u64>,
    /// A reply has set the push epoch, and no checkpoint has had that epoch yet.
    pub is_push_epoch_ahead: bool,
    /// The streams that the checkpoints report. No other stream is pushed.
    pub stream_range: Range<usize>,
    pub push_window: PushWindow,
    pub query_ids: HashMap<SubscriptionId, QueryId>,
    pub next_subscription_id: SubscriptionId,
    pub held: Option<HeldCheckpoint>,
    pub set_inbox: SetInbox,
    pub outbox: VecDeque<ClientMessage>,
}

impl Device {
    pub fn poll_action(&mut self, now: Time) -> Option<Action> {
        self.now = now;
        if let Some(frame) = self.create_frame() {
            self.sent_byte_count += frame.len() as u64;
            return Some(Action::Send(frame));
        }
        if std::mem::take(&mut self.link.needs_disconnect) {
            return Some(Action::Disconnect);
        }
        if self.link.url.is_some() || !self.can_dial() {
            return None;
        }
        let url = self.dialer.select_url(now.monotonic)?.to_owned();
        self.link.id += 1;
        self.link.url = Some(url.clone());
        self.link.active_at = now.monotonic;
        Some(Action::Dial { connection: self.link.id, url })
    }

    pub fn handle_connected(&mut self, connection: ConnectionId, now: Time) {
        self.now = now;
        if self.is_active(connection) && self.session.is_none() {
            self.link.active_at = now.monotonic;
            self.session = Some(Session { opened_at: now.monotonic, ..Session::default() });
        }
    }

    /// Part of a frame has arrived. With this input, a large frame on a slow link is no timeout.
    pub fn handle_partial_frame(&mut self, connection: ConnectionId, now: Time) {
        if self.is_active(connection) && self.session.is_some() {
            self.link.active_at = self.link.active_at.max(now.monotonic);
        }
    }

    pub fn handle_frame(&mut self, connection: ConnectionId, frame: &[u8], now: Time) {
        self.now = now;
        if !self.is_active(connection) || self.session.is_none() {
            return;
        }
        self.link.active_at = now.monotonic;
        self.received_byte_count += frame.len() as u64;
        let result = decode_server_frame(frame, SERVER_FRAME_SIZE_MAX)
            .map_err(|error| error.to_string())
            .and_then(|messages| {
                messages.into_iter().try_for_each(|message| self.receive_message(message))
            });
        if let Err(reason) = result {
            self.fail_link(reason, Duration::ZERO);
        }
        // A step would delay the outputs that the frame has caused.
        if self.has_set_work && self.outputs.is_empty() {
            self.run_set_step();
        }
        self.finish_input();
    }

    /// The attempt failed, or the connection ended.
    pub fn handle_disconnected(&mut self, connection: ConnectionId, reason: &str, now: Time) {
        self.now = now;
        let Some(url) = self.link.get_url().filter(|_| self.link.id == connection) else { return };
        let reason = format!("{url}: {reason}");
        if self.is_stable() {
            self.last_error = Some(reason);
            self.close_link();
        } else {
            self.fail_link(reason, Duration::ZERO);
        }
        self.finish_input();
    }

    /// The attempt failed without an answer from the node's host, as it does while the link is down.
    /// It does not use the store. A driver that cannot tell calls [`Self::handle_disconnected`].
    pub fn handle_unreachable(&mut self, connection: ConnectionId, reason: &str, now: Time) {
        self.now = now;
        let Some(url) = self.link.get_url().filter(|_| self.link.id == connection) else { return };
        self.fail_link_with(format!("{url}: {reason}"), Failure::Unreachable, Duration::ZERO);
    }

    /// An error ends the connection.
    fn receive_message(&mut self, message: ServerMessage) -> Result<(), String> {
        let Some(session) = &mut self.session else { return Ok(()) };
        match message {
            ServerMessage::Welcome { urls, database_id } => {
                if self.database_id.is_none() {
                    self.queue.save_database_id(database_id).map_err(|error| error.to_string())?;
                    self.database_id = Some(database_id);
                }
                session.is_welcomed = true;
                (self.is_token_refused, self.is_database_wrong, self.is_wiped) =
                    (false, false, false);
                self.last_error = None;
                // Without them the device only starts on another node, so a failure is ignored.
                let _ = self.confirmed.save_node_urls(self.dialer.get_configured_urls(), &urls);
                self.dialer.prefer_urls(urls);
            }
            ServerMessage::Catalog(json) => self.receive_catalog(&json)?,
            ServerMessage::Checkpoint(checkpoint) => {
                session.outbox.push_back(ClientMessage::AcknowledgeCheckpoint);
                self.verify_catalog();
                self.receive_checkpoint(checkpoint)?;
            }
            ServerMessage::RequestSummary(ids) => {
                self.send_summaries(&ids).map_err(|error| error.to_string())?
            }
            ServerMessage::SubscriptionError { id, error } => {
                self.receive_subscription_error(id, error)
            }
            ServerMessage::PushReply(reply) => self.receive_push_reply(reply),
            ServerMessage::Heartbeat => {
                self.link.timeout_count = 0;
                self.verify_catalog();
                self.renew_confirmation_times();
            }
            ServerMessage::Close { error, urls } => self.receive_close(error, urls),
            ServerMessage::SetData(piece) => self.receive_set_data(piece)?,
            ServerMessage::Paused => (session.is_paused, self.is_token_refused) = (true, true),
            ServerMessage::Resumed => (session.is_paused, self.is_token_refused) = (false, false),
            ServerMessage::Waiting => {}
        }
        Ok(())
    }

    fn receive_close(&mut self, error: WireError, urls: Vec<String>) {
        let failure =
            if error.code == ErrorCode::StreamLost { Failure::StreamLost } else { Failure::Other };
        let retry_after = Duration::from_millis(error.retry_after_ms.into());
        self.fail_link_with(error.message, failure, retry_after);
        if error.code == ErrorCode::Redirect {
            self.dialer.prefer_urls(urls);
        } else {
            self.dialer.add_urls(urls);
        }
        if matches!(
            error.code,
            ErrorCode::InvalidToken | ErrorCode::TokenExpired | ErrorCode::Revoked
        ) {
            self.is_token_refused = true;
            self.dialer.postpone_attempts(self.now.monotonic + TOKEN_RETRY_DELAY);
        }
        self.is_database_wrong |= error.code == ErrorCode::WrongDatabase;
        if error.code == ErrorCode::Revoked && !self.is_wiped {
            match self.wipe_confirmed_data() {
                Ok(()) => self.is_wiped = true,
                Err(error) => self.last_error = Some(error.to_string()),
            }
        }
    }

    /// Everything that can be sent now. The first frame has the Hello, the queries and the backlog.
    fn create_frame(&mut self) -> Option<Vec<u8>> {
        let mut messages = Vec::from(std::mem::take(&mut self.session.as_mut()?.outbox));
        let subscriptions = self.start_subscriptions();
        let catalog = self.get_catalog_request();
        let session = self.session.as_mut()?;
        if !std::mem::replace(&mut session.has_sent_hello, true) {
            let verified_id = self.verdicts.verified_id;
            session.stream_range = self.streams.select_range(verified_id);
            session.push_window.skip_through(verified_id);
            let streams = self.streams.get_states(session.stream_range.clone(), verified_id);
            let (token, device_id) = (self.token.clone()?, self.device_id);
            messages.insert(
                0,
                ClientMessage::Hello(Hello {
                    token,
                    device_id,
                    catalog,
                    streams,
                    subscriptions,
                    known_epoch: self.confirmed.load_last_epoch().ok(),
                    database_id: self.database_id,
                    attempt: self.dialer.classify_attempt(self.link.get_url()?),
                }),
            );
        } else if !subscriptions.is_empty() {
            messages.push(ClientMessage::Subscribe(subscriptions));
        }
        if let Err(error) = self.create_pushes(&mut messages) {
            self.fail_link(error.to_string(), Duration::ZERO);
            self.publish_changes();
        }
        let session = self.session.as_mut()?;
        if messages.is_empty() {
            if self.now.monotonic < session.sent_at + HEARTBEAT_INTERVAL {
                return None;
            }
            messages.push(ClientMessage::Heartbeat);
        }
        session.sent_at = self.now.monotonic;
        Some(encode_client_frame(&messages))
    }

    pub(super) fn set_online(&mut self, is_online: bool) {
        self.is_online = is_online;
        self.dialer.clear_failures();
        self.link.timeout_count = 0;
        // An attempt or a connection that is overdue probably belongs to the link that was lost.
        let overdue_after =
            if self.session.is_some() { SILENCE_TIMEOUT / 2 } else { Duration::from_millis(500) };
        if !is_online || self.link.active_at + overdue_after <= self.now.monotonic {
            self.close_link();
        }
    }

    /// `token` has the claims that the open connection has, if there is one.
    pub(super) fn replace_token(&mut self, token: String) {
        if std::mem::take(&mut self.is_token_refused) {
            self.dialer.clear_failures();
        }
        match &mut self.session {
            Some(session) if session.is_welcomed => {
                session.outbox.push_back(ClientMessage::RefreshToken(token.clone()))
            }
            // The node may be about to refuse the old token, which would delay the next attempt.
            Some(session) if session.has_sent_hello && self.token.as_ref() != Some(&token) => {
                self.close_link()
            }
            _ => {}
        }
        self.token = Some(token);
    }

    pub(super) fn can_dial(&self) -> bool {
        self.is_online && self.token.is_some()
    }

    pub(super) fn get_connection_status(&self) -> ConnectionStatus {
        match &self.session {
            _ if !self.is_online => ConnectionStatus::Offline,
            _ if self.token.is_none() || self.is_token_refused => ConnectionStatus::TokenRequired,
            _ if self.is_database_wrong => ConnectionStatus::WrongDatabase,
            Some(session) if session.is_welcomed && !session.is_paused => {
                ConnectionStatus::Connected
            }
            _ => ConnectionStatus::Connecting,
        }
    }

    pub(super) fn get_link_deadline(&self) -> Option<Duration> {
        if self.link.url.is_none() {
            return self.dialer.get_deadline().filter(|_| self.can_dial());
        }
        let timeout_at = self.link.active_at + self.get_link_timeout();
        let Some(session) = &self.session else { return Some(timeout_at) };
        let retries = self.queries.values().filter_map(|query| query.retry_at);
        let deadlines = retries.chain(session.push_window.get_deadline());
        deadlines.chain([timeout_at, session.sent_at + HEARTBEAT_INTERVAL]).min()
    }

    pub(super) fn check_link_timeout(&mut self) {
        let timeout = self.get_link_timeout();
        if let Some(url) = self.link.get_url()
            && self.link.active_at + timeout <= self.now.monotonic
        {
            let reason = format!("{url}: nothing received for {} s", timeout.as_secs());
            self.link.timeout_count += 1;
            self.fail_link(reason, Duration::ZERO);
        }
    }

    fn get_link_timeout(&self) -> Duration {
        let round_count = self.link.timeout_count / self.dialer.get_node_count();
        let timeout = if self.session.is_some() { SILENCE_TIMEOUT } else { DIAL_TIMEOUT };
        timeout * (1 + round_count).min(TIMEOUT_FACTOR_MAX) as u32
    }

    fn is_active(&self, connection: ConnectionId) -> bool {
        self.link.id == connection && self.link.url.is_some()
    }

    fn is_stable(&self) -> bool {
        self.session.as_ref().is_some_and(|session| {
            session.checkpoint_epoch.is_some()
                && session.opened_at + STABLE_DURATION <= self.now.monotonic
        })
    }

    /// Ends the connection, and makes its node wait while the others are tried.
    pub(super) fn fail_link(&mut self, reason: String, retry_after: Duration) {
        self.fail_link_with(reason, Failure::Other, retry_after);
    }

    fn fail_link_with(&mut self, reason: String, failure: Failure, retry_after: Duration) {
        let url = self.link.url.clone();
        self.last_error = Some(reason);
        self.close_link();
        if let Some(url) = url {
            self.dialer.record_failure(
                &url,
                failure,
                retry_after,
                &mut self.random,
                self.now.monotonic,
            );
        }
    }

    /// Ends the connection or the attempt. The next one starts at once, on the best node.
    pub(super) fn close_link(&mut self) {
        if self.is_stable() {
            self.dialer.clear_failures();
        }
        self.link.needs_disconnect |= self.link.url.take().is_some();
        self.session = None;
        for query in self.queries.values_mut() {
            query.take_subscription();
            query.retry_at = None;
        }
    }
}
