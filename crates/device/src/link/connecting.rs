//! How a link's attempts and connections start, time out and end.

use std::time::Duration;

use super::{Action, ConnectionId, Failure, HEARTBEAT_INTERVAL, Link, OpenConnection};

/// For the oldest attempt, from its last progress. The others end with it.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// A browser runs one WebSocket handshake at a time per address. The other attempts may not have
/// started when the oldest one times out, so there they do not end with it.
const HAS_SERIAL_HANDSHAKES: bool = cfg!(target_family = "wasm");
/// A node sends a heartbeat after 2.2 s without another message.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// Both timeouts grow up to this factor while they keep firing, so that a slow link works.
const TIMEOUT_FACTOR_MAX: u32 = 4;
/// An older attempt probably belongs to the network that a change has replaced.
const RECENT_DIAL_AGE_MAX: Duration = Duration::from_millis(500);

impl Link {
    /// The next `Disconnect` or `Dial`.
    pub fn poll_action(&mut self, now: Duration) -> Option<Action> {
        if self.is_down() {
            self.check_timeout(now);
        }
        if let Some(connection) = self.ended_ids.pop() {
            return Some(Action::Disconnect { connection });
        }
        if !self.needs_dial() {
            return None;
        }
        let url = self.dialer.select_url(&self.dials, now)?;
        Some(Action::Dial { connection: self.dials.start(url.clone(), now), url })
    }

    /// No node could be reached, and none has answered since.
    pub fn is_down(&self) -> bool {
        self.dialer.is_link_down() && !self.is_open()
    }

    fn needs_dial(&self) -> bool {
        self.can_dial() && (!self.is_open() || self.dials.get_oldest().is_some())
    }

    /// The node of `id`, unless that has ended.
    pub fn find_url(&self, id: ConnectionId) -> Option<&str> {
        let connection = self.connection.as_ref().filter(|connection| connection.id == id);
        connection.map(|connection| &*connection.url).or_else(|| Some(&self.dials.get(id)?.url))
    }

    /// Starts to send on the attempt `id`, unless it has ended or another one sends.
    pub fn open(&mut self, id: ConnectionId, now: Duration) -> bool {
        self.dials.record_progress(id, now);
        let Some(dial) = self.dials.get(id).filter(|_| !self.is_open()) else { return false };
        self.multiplexer.has_same_node = self.last_node_url.as_ref() == Some(&dial.url);
        self.connection = Some(OpenConnection {
            id,
            url: dial.url.clone(),
            active_at: now,
            opened_at: now,
            heartbeat_sent_at: now,
            ..OpenConnection::default()
        });
        true
    }

    /// Which attempt gets through first when a link returns is chance. If `id` is not the oldest,
    /// the round starts again, so that the device returns to the node that has its views.
    pub fn prefer_best_node(&mut self, id: ConnectionId, now: Duration) {
        let is_oldest = self.dials.get_oldest().is_some_and(|dial| dial.id == id);
        if self.is_down() && !is_oldest && self.dials.get(id).is_some() {
            self.close(now);
            self.dialer.clear_link_failures();
        }
    }

    /// The handshake of `id` has ended, so the other attempts end. The older ones have failed.
    pub fn end_other_dials(&mut self, id: ConnectionId, now: Duration) {
        if self.dials.get(id).is_none() {
            return;
        }
        if self.dialer.is_link_down() {
            self.dialer.clear_link_failures();
        }
        for url in self.end_connections(|other_id| other_id < id, now) {
            self.dialer.record_failure(&url, Failure::Other, Duration::ZERO, &mut self.random, now);
        }
        self.end_connections(|other_id| other_id > id, now);
    }

    pub fn finish_dial(&mut self, id: ConnectionId, now: Duration) {
        if let Some(dial) = self.dials.remove_if(|other_id| other_id == id).pop() {
            self.dial_duration = now - dial.started_at;
        }
    }

    /// Returns false if `id` is not the open connection.
    pub fn record_input(&mut self, id: ConnectionId, byte_count: usize, now: Duration) -> bool {
        self.dials.record_progress(id, now);
        let Some(connection) = self.connection.as_mut().filter(|open| open.id == id) else {
            return false;
        };
        if connection.active_at < now {
            (connection.active_at, connection.has_network_changed) = (now, false);
        }
        self.received_byte_count += byte_count as u64;
        true
    }

    pub fn handle_network_change(&mut self, now: Duration) {
        self.dialer.clear_link_failures();
        self.timeout_count = 0;
        match (self.dials.get_oldest(), &mut self.connection) {
            (Some(dial), _) if dial.active_at + RECENT_DIAL_AGE_MAX <= now => self.close(now),
            (None, Some(open)) if open.active_at + SILENCE_TIMEOUT / 2 <= now => self.close(now),
            (None, Some(open)) => {
                open.has_network_changed = true;
                // Sending moves a QUIC connection, and resets a TCP connection whose path is gone.
                open.queue_heartbeat(Duration::ZERO, now);
            }
            _ => {}
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let deadlines = [
            self.dialer.get_deadline(&self.dials).filter(|_| self.needs_dial()),
            self.connection.as_ref().map(|open| open.heartbeat_sent_at + HEARTBEAT_INTERVAL),
            self.get_timeout().map(|(active_at, timeout)| active_at + timeout),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Fails the silent attempts or the silent connection, and returns the reason.
    pub fn check_timeout(&mut self, now: Duration) -> Option<String> {
        let (_, timeout) =
            self.get_timeout().filter(|&(active_at, timeout)| active_at + timeout <= now)?;
        let reason = format!("{}: nothing received for {} s", self.get_url()?, timeout.as_secs());
        if let Some(oldest_id) = self.dials.get_oldest().map(|dial| dial.id) {
            self.timeout_count += self.dialer.get_node_count();
            for url in self.end_connections(|id| id == oldest_id || !HAS_SERIAL_HANDSHAKES, now) {
                self.dialer.record_failure(
                    &url,
                    Failure::Unreachable,
                    Duration::ZERO,
                    &mut self.random,
                    now,
                );
            }
            if let Some(next_id) = self.dials.get_oldest().map(|dial| dial.id) {
                self.dials.record_progress(next_id, now);
            }
            // The timeout has paced the round, and a pause would only delay noticing the link.
            if self.is_down() {
                self.dialer.postpone_attempts(now);
            }
        } else if self.connection.as_ref().is_some_and(|open| open.has_network_changed) {
            self.close(now);
        } else {
            self.timeout_count += 1;
            self.fail(Failure::Other, Duration::ZERO, now);
        }
        Some(reason)
    }

    /// The time of the last progress, and how long the next may take.
    fn get_timeout(&self) -> Option<(Duration, Duration)> {
        let round_count = self.timeout_count / self.dialer.get_node_count();
        let factor = (1 + round_count).min(TIMEOUT_FACTOR_MAX as usize) as u32;
        if let Some(dial) = self.dials.get_oldest() {
            let timeout = (self.dial_duration * 3 / 2)
                .clamp(DIAL_TIMEOUT * factor, DIAL_TIMEOUT * TIMEOUT_FACTOR_MAX);
            return Some((dial.active_at, timeout));
        }
        let open = self.connection.as_ref()?;
        let timeout =
            if open.has_network_changed { SILENCE_TIMEOUT / 2 } else { SILENCE_TIMEOUT * factor };
        Some((open.active_at, timeout))
    }

    /// The driver reports that the attempt or the connection `id` has ended.
    pub fn handle_end(&mut self, id: ConnectionId, now: Duration) {
        if self.is_stable(now) {
            return self.close(now);
        }
        let failure =
            if self.dials.get(id).is_some() { Failure::Unreachable } else { Failure::Other };
        for url in self.end_connections(|other_id| other_id == id, now) {
            self.dialer.record_failure(&url, failure, Duration::ZERO, &mut self.random, now);
        }
    }

    /// Ends the connection or the attempts, and makes their nodes wait while the others are tried.
    pub fn fail(&mut self, failure: Failure, retry_after: Duration, now: Duration) {
        for url in self.end_connections(|_| true, now) {
            self.dialer.record_failure(&url, failure, retry_after, &mut self.random, now);
        }
    }

    /// Ends the connection or the attempts. The next one starts at once, on the best node.
    pub fn close(&mut self, now: Duration) {
        self.end_connections(|_| true, now);
    }

    /// Returns the URLs of the attempts and of the connection that have ended.
    fn end_connections(
        &mut self,
        is_selected: impl Fn(ConnectionId) -> bool,
        now: Duration,
    ) -> Vec<String> {
        if self.is_stable(now) {
            self.dialer.clear_failures();
        }
        let dials = self.dials.remove_if(&is_selected);
        let mut ended = Vec::from_iter(dials.into_iter().map(|dial| (dial.id, dial.url)));
        if let Some(connection) = self.connection.take_if(|open| is_selected(open.id)) {
            self.multiplexer.end_connection(now);
            if ended.is_empty() {
                ended.push((connection.id, connection.url));
            }
        }
        self.ended_ids.extend(ended.iter().map(|(id, _)| id));
        ended.into_iter().map(|(_, url)| url).collect()
    }
}
