//! The status of a query, whatever its source.

use std::time::Duration;

use muster_protocol::{ClientMessage, Confirmation};

use super::{Effect, Queries};
use crate::query::Query;
use crate::write_log::WriteLog;
use crate::{QueryId, QueryStatus, Time};

/// After a crash, an unchanged result looks older than it is by up to this much.
const UNSAVED_DURATION_MAX: Duration = Duration::from_secs(10);

impl Queries {
    /// Whether a subscribed or preloaded query waits for a node. One that has failed does not.
    pub fn has_unconfirmed_query(&self) -> bool {
        let subscribed = self.by_id.values().filter(|query| query.is_requested());
        subscribed
            .map(|query| self.get_query_status(query))
            .any(|status| !matches!(status, QueryStatus::Current | QueryStatus::Error { .. }))
    }

    pub(super) fn get_query_status(&self, query: &Query) -> QueryStatus {
        let status = self.get_current_version_status(query);
        if status == QueryStatus::Loading && query.has_hidden_version {
            return QueryStatus::Hidden;
        }
        if !query.shows_earlier_version() || matches!(status, QueryStatus::Error { .. }) {
            return status;
        }
        let version = self.get_shown_version(query);
        match &self.get_source(query).confirmed {
            None => status,
            Some(_) if version.confirmed.is_none() && !version.has_computed_rows() => {
                QueryStatus::Loading
            }
            Some(confirmed) => {
                QueryStatus::Stale { confirmed_at_ms: confirmed.checkpoint.confirmed_at_ms }
            }
        }
    }

    fn get_current_version_status(&self, query: &Query) -> QueryStatus {
        if let Some(composed) = &query.composed {
            return self.get_composed_status(composed);
        }
        let source = self.get_current_source(query);
        if self.is_signed_out || source.is_hidden && source.confirmed.is_none() {
            return QueryStatus::Hidden;
        }
        let is_paused = self.connection.as_ref().is_some_and(|connection| connection.is_paused);
        let Some(derived) = &query.derived else {
            return query.get_status(is_paused, self.now.monotonic);
        };
        match (
            derived.get_error(),
            self.by_id[&derived.parent_id].get_status(is_paused, self.now.monotonic),
        ) {
            (Some(message), _) => QueryStatus::Error { message },
            (None, status @ QueryStatus::Error { .. }) => status,
            (None, _) if derived.rows.0.is_none() => QueryStatus::Loading,
            (None, status) => status,
        }
    }

    pub fn set_paused(&mut self, is_paused: bool) {
        self.connection.iter_mut().for_each(|connection| connection.is_paused = is_paused);
    }

    /// The node's clock has reached `time_ms`.
    pub fn record_node_time(&mut self, time_ms: u64) {
        let Some(connection) = &mut self.connection else { return };
        let now_ms = (self.now.monotonic - connection.opened_at).as_millis() as u64;
        let [node_time, now] = [time_ms, now_ms].map(Duration::from_millis);
        if connection.clock.record_arrival(node_time, now) {
            self.effects.push_back(Effect::Send(ClientMessage::Heartbeat { time_ms: now_ms }));
        }
    }

    pub fn receive_clock_reading(&mut self, log: &mut WriteLog, device_time_ms: u64, time_ms: u64) {
        let Some(connection) = &mut self.connection else { return };
        let [device_time, node_time] = [device_time_ms, time_ms].map(Duration::from_millis);
        connection.clock.record_reading(device_time, node_time);
        self.has_set_work |= connection.set_inbox.is_waiting();
        self.record_node_time(time_ms);
        self.start_answer_deadlines(device_time_ms, time_ms);
        self.store_checkpoint_if_ready(log);
    }

    /// The device's time for `time_ms`, which a node has sent on the open connection. It is in the
    /// past by the age of the data and by every delay on the way.
    pub(super) fn convert_time(&self, time_ms: u64) -> Time {
        let time = self.connection.as_ref().map_or(Duration::ZERO, |connection| {
            connection.opened_at + connection.clock.convert_time(Duration::from_millis(time_ms))
        });
        let age = self.now.monotonic.saturating_sub(time);
        Time {
            monotonic: self.now.monotonic - age,
            unix_ms: self.now.unix_ms.saturating_sub(age.as_millis() as u64),
        }
    }

    pub fn receive_confirmation(&mut self, confirmation: Confirmation) {
        let Some(connection) = &mut self.connection else { return };
        let position = connection.positions.add_confirmation(&confirmation, self.now.monotonic);
        let Some(connection) = &self.connection else { return };
        let is_applied = |query: &&Query| query.is_current && query.get_staged().is_none();
        let mut renewals = Vec::new();
        for (subscription_id, id) in &connection.query_ids {
            let Some(query) = self.by_id.get(id).filter(is_applied) else { continue };
            let renewal = match confirmation.sets.iter().find(|set| set.id == *subscription_id) {
                Some(set) => (query.confirmed.as_ref())
                    .filter(|confirmed| confirmed.digest.shorten() == set.short_digest)
                    .map(|_| self.convert_time(set.time_ms))
                    .map(|time| (time, connection.positions.find_position(time.monotonic))),
                None if confirmation.behind.contains(subscription_id) => None,
                None => Some((self.convert_time(confirmation.time_ms), position)),
            };
            renewals.extend(renewal.map(|renewal| (*id, renewal)));
        }
        for (id, (time, position)) in renewals {
            self.get_query(id).renew_confirmation(time, position);
        }
        self.save_confirmation_times(UNSAVED_DURATION_MAX);
        self.restart_lost_subscriptions(&confirmation);
    }

    /// Stores the renewed times if one is later than the store's by more than `duration_max`, so that
    /// a result has its true age after a restart too.
    pub fn save_confirmation_times(&mut self, duration_max: Duration) {
        if self.by_id.values().all(|query| query.unsaved_duration <= duration_max) {
            return;
        }
        let renewed = self.by_id.values_mut().filter_map(|query| {
            let is_renewed = !std::mem::take(&mut query.unsaved_duration).is_zero();
            let confirmed = query.confirmed.as_ref().filter(|_| is_renewed)?;
            Some((confirmed.record_id?, confirmed.checkpoint))
        });
        // A failure or a power loss only leaves the earlier times, and the next checkpoint reports its cause.
        let result = self.store.save_own_checkpoints(&Vec::from_iter(renewed));
        if result.and_then(|()| self.store.finish_batch()).is_err() {
            let _ = self.store.abort_batch();
        }
    }

    /// When the next result stops being current, unless a node confirms it first.
    pub(super) fn get_status_deadline(&self) -> Option<Duration> {
        self.by_id.values().filter_map(|query| query.current_until).min()
    }

    /// When each membership that is current expires.
    pub fn list_status_deadlines(&self) -> Vec<(QueryId, Duration)> {
        let is_paused = self.connection.as_ref().is_some_and(|connection| connection.is_paused);
        (self.by_id.iter())
            .filter(|(_, item)| {
                item.get_status(is_paused, self.now.monotonic) == QueryStatus::Current
            })
            .filter_map(|(&id, query)| Some((id, query.current_until?)))
            .collect()
    }

    /// A node has sent the device to another one. That is no failure, and the data is as recent as before.
    pub fn keep_current_during_move(&mut self, deadlines: Vec<(QueryId, Duration)>) {
        for (id, deadline) in deadlines {
            let query = self.get_query(id);
            (query.is_moving, query.current_until) = (true, Some(deadline));
        }
    }

    pub(super) fn expire_confirmations(&mut self) {
        for query in self.by_id.values_mut() {
            query.current_until.take_if(|until| *until <= self.now.monotonic);
        }
    }
}
