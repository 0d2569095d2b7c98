//! Ends the status `Current` outside the device, which cannot while it waits for its disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use muster_device::{Expiration, Output, Response};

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
        self.expirations.extend(&expirations);
        for mut output in outputs {
            match &mut output {
                Output::Event(Event::Notification(changes)) => {
                    for ResultChange { result, previous } in changes {
                        let shown = self.results.remove(&result.query_id);
                        if result.status == QueryStatus::Current {
                            self.expire_result(result, now);
                            self.results.insert(result.query_id, result.clone());
                        }
                        *previous = previous.take().map(|own| shown.unwrap_or(own));
                    }
                }
                Output::Response(Ok(
                    Response::Subscribed { result, .. } | Response::Rows(RowPage { result, .. }),
                )) => self.expire_result(result, now),
                _ => {}
            }
            self.outputs.push_back(output);
        }
        self.results.retain(|id, _| expirations.contains_key(id));
        self.expirations = expirations;
        self.update_statuses(now);
    }

    fn expire_result(&self, result: &mut Arc<QueryResult>, now: Duration) {
        if let Some(expiration) = self.expirations.get(&result.query_id)
            && result.status == QueryStatus::Current
            && expiration.deadline <= now
        {
            Arc::make_mut(result).status = expiration.get_status(now);
        }
    }

    /// Also restores `Current` if a confirmation arrived before the device noticed the deadline.
    pub fn update_statuses(&mut self, now: Duration) {
        let mut changes = Vec::new();
        for (id, result) in &mut self.results {
            let expiration = self.expirations[id];
            let status = expiration.get_status(now);
            if result.status != status {
                let previous = Some(result.clone());
                let own = Arc::make_mut(result);
                own.status = status;
                (own.position, own.watermark) = (Some(expiration.position), expiration.watermark);
                changes.push(ResultChange { result: result.clone(), previous });
            }
        }
        if !changes.is_empty() {
            self.outputs.push_back(Output::Event(Event::Notification(changes)));
        }
    }

    /// When to call [`Self::update_statuses`].
    pub fn get_deadline(&self) -> Option<Duration> {
        let current = self.results.values().filter(|own| own.status == QueryStatus::Current);
        current.map(|own| self.expirations[&own.query_id].deadline).min()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Position;

    #[test]
    fn a_restored_result_has_the_position_of_the_checkpoint_that_confirmed_it() {
        let create_expirations = |number| {
            let (deadline, position) =
                (Duration::from_secs(number), Position { epoch: 1, lsn: number });
            BTreeMap::from([(
                1,
                Expiration { deadline, confirmed_at_ms: 0, position, watermark: number },
            )])
        };
        let result = Arc::new(QueryResult {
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
            position: Some(Position { epoch: 1, lsn: 1 }),
            watermark: 1,
        });
        let event = Event::Notification(vec![ResultChange { result, previous: None }]);
        let (mut outputs, now) = (ExpiringOutputs::default(), Duration::from_secs(2));
        outputs.add_outputs([Output::Event(event)].into_iter(), create_expirations(1), now);
        outputs.add_outputs(std::iter::empty(), create_expirations(3), now);
        let states = std::iter::from_fn(|| match outputs.poll_output()? {
            Output::Event(Event::Notification(changes)) => {
                let result = &changes[0].result;
                Some((
                    result.status == QueryStatus::Current,
                    result.position?.lsn,
                    result.watermark,
                ))
            }
            _ => None,
        });
        assert_eq!(Vec::from_iter(states), [(false, 1, 1), (true, 3, 3)]);
    }
}
