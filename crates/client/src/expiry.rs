//! Ends the status `Current` outside the device, which cannot while it waits for its disk or for a thread.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use muster_device::{Expiration, Output, Response};
use tokio::time::Instant;

use crate::{Event, QueryId, QueryResult, QueryStatus, ResultChange, RowPage};

/// A device's outputs, in which no result is `Current` after its deadline. Every `now` is a
/// monotonic time.
#[derive(Default)]
pub(crate) struct ExpiringOutputs {
    outputs: VecDeque<Output>,
    expirations: BTreeMap<QueryId, Expiration>,
    /// The results that are `Current` for the device, as the application has them.
    results: BTreeMap<QueryId, Arc<QueryResult>>,
}

impl ExpiringOutputs {
    /// `expirations` is the device's state after it has produced `outputs`.
    pub fn add_outputs(
        &mut self,
        outputs: impl Iterator<Item = Output>,
        expirations: BTreeMap<QueryId, Expiration>,
        now: Duration,
    ) {
        let outputs = Vec::from_iter(outputs);
        let mut last_indexes = BTreeMap::new();
        for (index, output) in outputs.iter().enumerate() {
            if let Output::Event(Event::Notification(changes)) = output {
                last_indexes.extend(changes.iter().map(|change| (change.result.query_id, index)));
            }
        }
        for (index, mut output) in outputs.into_iter().enumerate() {
            let expire_result = |result: &mut Arc<QueryResult>| {
                // The time in `expirations` is wrong for rows that a later output replaces.
                let is_latest = last_indexes.get(&result.query_id) <= Some(&index);
                let latest = expirations.get(&result.query_id).filter(|_| is_latest);
                if let Some(expiration) = latest.copied().or(result.expiration)
                    && result.status == QueryStatus::Current
                    && expiration.deadline <= now
                {
                    apply_expiration(result, expiration, now);
                }
            };
            match &mut output {
                Output::Event(Event::Notification(changes)) => {
                    for ResultChange { result, previous } in changes {
                        let shown = self.results.remove(&result.query_id);
                        if result.status == QueryStatus::Current {
                            expire_result(result);
                            self.results.insert(result.query_id, result.clone());
                        }
                        *previous = previous.take().map(|result| shown.unwrap_or(result));
                    }
                }
                Output::Response(Ok(
                    Response::Subscribed { result, .. } | Response::Rows(RowPage { result, .. }),
                )) => expire_result(result),
                _ => {}
            }
            self.outputs.push_back(output);
        }
        self.results.retain(|id, _| expirations.contains_key(id));
        self.expirations = expirations;
        self.update_statuses(now);
    }

    /// Also restores `Current` if a confirmation arrived before the device noticed the deadline.
    pub fn update_statuses(&mut self, now: Duration) {
        self.notify_results(&[], now);
    }

    /// Notifies each result whose status has changed, and those of `repeated_ids` in any case.
    pub fn notify_results(&mut self, repeated_ids: &[QueryId], now: Duration) {
        let mut changes = Vec::new();
        for (id, result) in &mut self.results {
            let expiration = self.expirations[id];
            if result.status != expiration.get_status(now) || repeated_ids.contains(id) {
                let previous = Some(result.clone());
                apply_expiration(result, expiration, now);
                changes.push(ResultChange { result: result.clone(), previous });
            }
        }
        if !changes.is_empty() {
            self.outputs.push_back(Output::Event(Event::Notification(changes)));
        }
    }

    /// When to call [`Self::update_statuses`].
    pub fn get_deadline(&self) -> Option<Duration> {
        let current = self.results.values().filter(|result| result.status == QueryStatus::Current);
        current.map(|current| self.expirations[&current.query_id].deadline).min()
    }

    pub fn find_expiration(&self, id: QueryId) -> Option<Expiration> {
        self.expirations.get(&id).copied()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}

/// A subscription's result. Its reader ends `Current`, because the client's task may not be running.
#[doc(hidden)]
#[derive(Clone)]
pub struct ExpiringResult {
    pub result: Arc<QueryResult>,
    /// When `result` stops being `Current`, and its `confirmed_at_ms` from then on.
    pub deadline: Option<(Instant, u64)>,
    /// The notification of the [`crate::DeliveryLog`] that has brought the rows.
    pub number: u64,
}

impl ExpiringResult {
    pub fn get_result(&self) -> Arc<QueryResult> {
        let mut result = self.result.clone();
        if let Some(status) = self.find_expired_status() {
            Arc::make_mut(&mut result).status = status;
        }
        result
    }

    /// Returns whether the result is `Current` again, after a reader may have seen it expire.
    pub(crate) fn set_deadline(&mut self, deadline: Option<(Instant, u64)>) -> bool {
        let was_expired = self.find_expired_status().is_some();
        self.deadline = deadline;
        was_expired && self.find_expired_status().is_none()
    }

    fn find_expired_status(&self) -> Option<QueryStatus> {
        let (deadline, confirmed_at_ms) = self.deadline?;
        let is_expired = self.result.status == QueryStatus::Current && deadline <= Instant::now();
        is_expired.then_some(QueryStatus::Stale { confirmed_at_ms })
    }
}

/// `expiration` must be of the rows of `result`.
fn apply_expiration(result: &mut Arc<QueryResult>, expiration: Expiration, now: Duration) {
    let result = Arc::make_mut(result);
    result.status = expiration.get_status(now);
    (result.position, result.watermark) = (Some(expiration.position), expiration.watermark);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Position;

    /// The checkpoint at the LSN `number`, which expires after as many seconds.
    fn create_expiration(number: u64) -> Expiration {
        let (deadline, position) =
            (Duration::from_secs(number), Position { epoch: 1, lsn: number });
        Expiration { deadline, confirmed_at_ms: number, position, watermark: number }
    }

    fn create_result(number: u64) -> Arc<QueryResult> {
        let expiration = create_expiration(number);
        Arc::new(QueryResult {
            query_id: 1,
            name: "jobs".into(),
            arguments: Arc::default(),
            status: QueryStatus::Current,
            is_complete: true,
            has_more_rows: false,
            is_awaiting_confirmation: false,
            columns: Arc::default(),
            rows: Default::default(),
            row_count: 0,
            large_set: None,
            position: Some(expiration.position),
            watermark: expiration.watermark,
            expiration: Some(expiration),
        })
    }

    fn create_notification(number: u64) -> Output {
        let change = ResultChange { result: create_result(number), previous: None };
        Output::Event(Event::Notification(vec![change]))
    }

    /// Each step has the checkpoints that changed the rows, and its last checkpoint. Returns each
    /// result's `confirmed_at_ms` if it is stale, and its LSN.
    fn run_steps(steps: &[(&[u64], u64)], now_s: u64) -> Vec<(Option<u64>, u64)> {
        let mut outputs = ExpiringOutputs::default();
        for &(numbers, last_number) in steps {
            let expirations = BTreeMap::from([(1, create_expiration(last_number))]);
            let notifications = numbers.iter().copied().map(create_notification);
            outputs.add_outputs(notifications, expirations, Duration::from_secs(now_s));
        }
        Vec::from_iter(std::iter::from_fn(|| {
            let Output::Event(Event::Notification(changes)) = outputs.poll_output()? else {
                panic!("expected a notification")
            };
            let QueryResult { ref status, position, watermark, .. } = *changes[0].result;
            assert_eq!(position?.lsn, watermark);
            match *status {
                QueryStatus::Stale { confirmed_at_ms } => Some((Some(confirmed_at_ms), watermark)),
                _ => Some((None, watermark)),
            }
        }))
    }

    #[test]
    fn a_restored_result_has_the_position_of_the_checkpoint_that_confirmed_it() {
        assert_eq!(run_steps(&[(&[1], 1), (&[], 3)], 2), [(Some(1), 1), (None, 3)]);
    }

    #[test]
    fn a_result_that_only_its_reader_saw_expire_is_notified_again() {
        let result = create_result(1);
        let (now, period) = (Instant::now(), Duration::from_secs(3600));
        let mut shown = ExpiringResult { result, deadline: Some((now, 1)), number: 1 };
        assert_eq!(shown.get_result().status, QueryStatus::Stale { confirmed_at_ms: 1 });
        assert!(!shown.set_deadline(Some((now, 1))));
        assert!(shown.set_deadline(Some((now + period, 2))));
        assert!(!shown.set_deadline(Some((now + 2 * period, 3))));
        assert_eq!(shown.get_result().status, QueryStatus::Current);

        let mut outputs = ExpiringOutputs::default();
        let expirations = BTreeMap::from([(1, create_expiration(3))]);
        outputs.add_outputs([create_notification(3)].into_iter(), expirations, Duration::ZERO);
        outputs.notify_results(&[1], Duration::ZERO);
        assert_eq!(std::iter::from_fn(|| outputs.poll_output()).count(), 2);
    }

    #[test]
    fn each_result_of_a_slow_step_expires_by_the_time_of_its_rows() {
        assert_eq!(run_steps(&[(&[1, 3], 3)], 4), [(Some(1), 1), (Some(3), 3)]);
        assert_eq!(run_steps(&[(&[1, 3], 3)], 2), [(Some(1), 1), (None, 3)]);
        assert_eq!(run_steps(&[(&[1], 3)], 4), [(Some(3), 3)]);
    }
}
