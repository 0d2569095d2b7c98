//! The device's connection to a node: dialling, timeouts, the token and the outgoing messages.

mod connecting;
mod dialer;
mod dials;
mod uplink;

use std::time::Duration;

pub(crate) use dialer::{Dialer, Failure};
use dials::Dials;
use muster_protocol::{Attempt, ClientMessage, DeviceMultiplexer, ErrorCode, WireError};
use uplink::UplinkMonitor;

use crate::ConnectionStatus;
use crate::random::Random;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(15);
/// A connection that is lost after this time is no sign of a fault in its node.
const STABLE_DURATION: Duration = Duration::from_secs(1);
/// A refused token is tried again, because the node's clock or keys may have been at fault.
const TOKEN_RETRY_DELAY: Duration = Duration::from_secs(10);

/// Names one attempt to connect, and the connection that it becomes.
pub type ConnectionId = u64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Start to connect, beside any other attempts. Then call [`crate::Device::handle_connected`] or
    /// [`crate::Device::handle_disconnected`].
    Dial {
        connection: ConnectionId,
        url: String,
    },
    Send {
        connection: ConnectionId,
        frame: Vec<u8>,
    },
    /// Drop the connection or the attempt. The device ignores its later inputs.
    Disconnect {
        connection: ConnectionId,
    },
}

/// Knows nothing of writes and queries. Every `now` is a monotonic time.
pub(crate) struct Link {
    pub dialer: Dialer,
    pub multiplexer: DeviceMultiplexer,
    random: Random,
    is_online: bool,
    token: Option<String>,
    is_token_refused: bool,
    /// A node of an unrelated database has refused the store since the last `Welcome`.
    is_database_wrong: bool,

    dials: Dials,
    /// While it sends early data, it is also one of `dials`.
    connection: Option<OpenConnection>,
    /// The node of the last `Welcome`, unless the URL may lead to several nodes.
    last_node_url: Option<String>,
    /// Timeouts since the last heartbeat from a node.
    timeout_count: usize,
    /// How long the last successful attempt took.
    dial_duration: Duration,
    /// The driver has yet to drop these.
    ended_ids: Vec<ConnectionId>,

    pub sent_byte_count: u64,
    pub received_byte_count: u64,
}

#[derive(Default)]
struct OpenConnection {
    id: ConnectionId,
    url: String,
    /// When bytes last arrived.
    active_at: Duration,
    /// The network has changed since then.
    has_network_changed: bool,
    opened_at: Duration,
    heartbeat_sent_at: Duration,
    has_sent_hello: bool,
    is_welcomed: bool,
    has_checkpoint: bool,
    /// The node sends nothing until the token is refreshed, so no result is current.
    is_paused: bool,
    outbox: Vec<ClientMessage>,
    uplink: UplinkMonitor,
}

impl OpenConnection {
    /// Queues a heartbeat if there was none for `interval`.
    fn queue_heartbeat(&mut self, interval: Duration, now: Duration) {
        if self.heartbeat_sent_at + interval <= now {
            self.heartbeat_sent_at = now;
            let time_ms = (now - self.opened_at).as_millis() as u64;
            self.outbox.push(ClientMessage::Heartbeat { time_ms });
        }
    }
}

impl Link {
    pub fn new(dialer: Dialer, token: Option<String>, is_online: bool, random: Random) -> Self {
        Self {
            dialer,
            multiplexer: DeviceMultiplexer::default(),
            random,
            is_online,
            token,
            is_token_refused: false,
            is_database_wrong: false,
            dials: Dials::default(),
            connection: None,
            last_node_url: None,
            timeout_count: 0,
            dial_duration: Duration::ZERO,
            ended_ids: Vec::new(),
            sent_byte_count: 0,
            received_byte_count: 0,
        }
    }

    /// The node of the open connection or of the oldest attempt.
    pub fn get_url(&self) -> Option<&str> {
        let open_url = self.connection.as_ref().map(|connection| &*connection.url);
        open_url.or_else(|| Some(&self.dials.get_oldest()?.url))
    }

    pub fn is_open(&self) -> bool {
        self.connection.is_some()
    }

    pub fn is_stable(&self, now: Duration) -> bool {
        self.connection.as_ref().is_some_and(|connection| {
            connection.has_checkpoint && connection.opened_at + STABLE_DURATION <= now
        })
    }

    /// Whether a node may accept the device without an action of the application.
    pub fn can_connect(&self) -> bool {
        self.can_dial() && !self.is_token_refused
    }

    fn can_dial(&self) -> bool {
        self.is_online && self.token.is_some()
    }

    pub fn get_status(&self) -> ConnectionStatus {
        match &self.connection {
            _ if !self.is_online => ConnectionStatus::Offline,
            _ if self.token.is_none() || self.is_token_refused => ConnectionStatus::TokenRequired,
            _ if self.is_database_wrong => ConnectionStatus::WrongDatabase,
            Some(connection) if connection.is_welcomed && !connection.is_paused => {
                ConnectionStatus::Connected
            }
            _ => ConnectionStatus::Connecting,
        }
    }

    /// Queues `message` for the next frame of the open connection, if there is one.
    pub fn send_message(&mut self, message: ClientMessage) {
        if let Some(connection) = &mut self.connection {
            connection.outbox.push(message);
        }
    }

    /// The token and the kind of attempt for `Hello`, once per connection.
    pub fn start_hello(&mut self) -> Option<(String, Attempt)> {
        if std::mem::replace(&mut self.connection.as_mut()?.has_sent_hello, true) {
            return None;
        }
        Some((self.token.clone()?, self.dialer.classify_attempt(self.get_url()?)))
    }

    /// Sends `hello`, the queued messages, a due heartbeat and `messages`. Returns the next frame's action.
    pub fn create_frame(
        &mut self,
        hello: Option<ClientMessage>,
        messages: Vec<ClientMessage>,
        now: Duration,
    ) -> Option<Action> {
        let connection = self.connection.as_mut()?;
        connection.queue_heartbeat(HEARTBEAT_INTERVAL, now);
        let messages: Vec<_> =
            hello.into_iter().chain(connection.outbox.drain(..)).chain(messages).collect();
        connection.uplink.record_messages(&messages);
        self.multiplexer.send_messages(messages, now);
        let frame = self.multiplexer.poll_frame(now)?;
        connection.uplink.record_frame(frame.len());
        self.sent_byte_count += frame.len() as u64;
        Some(Action::Send { connection: connection.id, frame })
    }

    pub fn receive_welcome(&mut self, node_urls: &[String]) {
        let Some(connection) = &mut self.connection else { return };
        connection.is_welcomed = true;
        self.last_node_url = node_urls.iter().find(|url| **url == connection.url).cloned();
        (self.is_token_refused, self.is_database_wrong) = (false, false);
    }

    pub fn receive_checkpoint(&mut self) {
        let Some(connection) = &mut self.connection else { return };
        connection.has_checkpoint = true;
        connection.outbox.push(ClientMessage::AcknowledgeCheckpoint);
    }

    pub fn receive_heartbeat(&mut self) {
        self.timeout_count = 0;
    }

    pub fn receive_clock_reading(&mut self, device_time_ms: u64) {
        self.connection.iter_mut().for_each(|open| open.uplink.record_answer(device_time_ms));
    }

    pub fn receive_push_reply(&mut self) {
        self.connection.iter_mut().for_each(|open| open.uplink.record_push_reply());
    }

    /// Call it for each confirmation. Returns false if the node no longer gets this connection's bytes.
    pub fn check_uplink(&mut self, node_time_ms: u64, now: Duration) -> bool {
        let Some(connection) = &mut self.connection else { return true };
        if connection.uplink.needs_heartbeat() {
            connection.queue_heartbeat(Duration::ZERO, now);
        }
        !connection.uplink.is_stalled(node_time_ms)
    }

    pub fn set_paused(&mut self, is_paused: bool) {
        let Some(connection) = &mut self.connection else { return };
        (connection.is_paused, self.is_token_refused) = (is_paused, is_paused);
    }

    pub fn receive_close(&mut self, error: &WireError, urls: Vec<String>, now: Duration) {
        let failure =
            if error.code == ErrorCode::StreamLost { Failure::StreamLost } else { Failure::Other };
        self.fail(failure, Duration::from_millis(error.retry_after_ms.into()), now);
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
            self.dialer.postpone_attempts(now + TOKEN_RETRY_DELAY);
        }
        self.is_database_wrong |= error.code == ErrorCode::WrongDatabase;
    }

    pub fn set_online(&mut self, is_online: bool, now: Duration) {
        self.is_online = is_online;
        self.dialer.clear_failures();
        if is_online { self.handle_network_change(now) } else { self.close(now) }
    }

    /// `token` has the claims that the open connection has, if there is one.
    pub fn replace_token(&mut self, token: String, now: Duration) {
        if std::mem::take(&mut self.is_token_refused) {
            self.dialer.clear_failures();
        }
        match &mut self.connection {
            Some(connection) if connection.is_welcomed => {
                connection.outbox.push(ClientMessage::RefreshToken(token.clone()))
            }
            // The node may be about to refuse the old token, which would delay the next attempt.
            Some(connection)
                if connection.has_sent_hello && self.token.as_ref() != Some(&token) =>
            {
                self.close(now)
            }
            _ => {}
        }
        self.token = Some(token);
    }

    pub fn forget_token(&mut self, now: Duration) {
        self.token = None;
        self.close(now);
    }
}
