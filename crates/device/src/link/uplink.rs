//! Detects a connection that still carries the node's bytes, but no longer the device's.
//!
//! A node answers each heartbeat in order with its other messages. A confirmation from long after
//! an unanswered heartbeat therefore proves that the node has not read it, however slow the downlink is.

use muster_protocol::ClientMessage;

const ANSWER_TIMEOUT_MS: u64 = 5000;
/// The bytes that may be ahead of a heartbeat get as much more time as a link of 4 kbit/s needs.
const MS_PER_BYTE: u64 = 2;

#[derive(Default)]
pub(super) struct UplinkMonitor {
    /// The bytes sent after the last heartbeat that was answered.
    unproven_byte_count: u64,
    /// The time of the oldest unanswered heartbeat, and `unproven_byte_count` before it.
    heartbeat: Option<(u64, u64)>,
    /// A push or a subscription has been sent, and neither a heartbeat nor a push's reply has followed.
    has_unanswered_request: bool,
}

impl UplinkMonitor {
    pub fn record_messages(&mut self, messages: &[ClientMessage]) {
        for message in messages {
            match *message {
                ClientMessage::Heartbeat { time_ms } => {
                    self.heartbeat.get_or_insert((time_ms, self.unproven_byte_count));
                    self.has_unanswered_request = false;
                }
                ClientMessage::Push(_) | ClientMessage::Subscribe(_) => {
                    self.has_unanswered_request = true;
                }
                _ => {}
            }
        }
    }

    pub fn record_push_reply(&mut self) {
        self.has_unanswered_request = false;
    }

    /// After many bytes, a heartbeat's timeout would be so long that the periodic one does as well.
    pub fn needs_heartbeat(&self) -> bool {
        self.has_unanswered_request && MS_PER_BYTE * self.unproven_byte_count < ANSWER_TIMEOUT_MS
    }

    pub fn record_frame(&mut self, byte_count: usize) {
        self.unproven_byte_count += byte_count as u64;
    }

    pub fn record_answer(&mut self, device_time_ms: u64) {
        let answered = self.heartbeat.take_if(|&mut (time_ms, _)| time_ms <= device_time_ms);
        self.unproven_byte_count -= answered.map_or(0, |(_, byte_count)| byte_count);
    }

    /// `node_time_ms` is that of a confirmation. The node's clock started after the device's.
    pub fn is_stalled(&self, node_time_ms: u64) -> bool {
        let timeout_ms = ANSWER_TIMEOUT_MS + MS_PER_BYTE * self.unproven_byte_count;
        self.heartbeat.is_some_and(|(time_ms, _)| node_time_ms >= time_ms + timeout_ms)
    }
}
