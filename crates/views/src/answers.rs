//! Gives PostgreSQL's answers to the views that asked.

use muster_plan::Value;
use muster_stream::{FetchError, SchedulingClass};

use crate::engine::Engine;
use crate::error::ViewError;
use crate::evaluation::{Queued, RETRY_DELAY};

impl Engine {
    /// Takes one value for each row of the [`EvaluationRequest`] with this id.
    pub fn handle_evaluation(&mut self, id: u64, result: Result<Vec<Value>, FetchError>) {
        let registry = &mut self.maintainer.registry;
        let Some((batch, _)) = registry.evaluations.in_flight.remove(&id) else { return };
        match result {
            Ok(results) => {
                let mut results = results.as_slice();
                for Queued { view, question, .. } in batch {
                    let own;
                    (own, results) = results.split_at(question.rows.len());
                    registry.update_view(view, |view, _| view.handle_answer(&question, own));
                }
            }
            Err(FetchError::Query(message)) if batch.len() == 1 => {
                if batch[0].is_needed() {
                    registry.fail_view(batch[0].view, &ViewError::Query(message));
                }
            }
            // One view's operands can fail or delay a statement that other views share.
            Err(FetchError::Query(_) | FetchError::Preempted) => {
                let scheduling_class =
                    if batch.len() == 1 { SchedulingClass::Slow } else { SchedulingClass::Retry };
                let isolated = batch.into_iter().map(|item| Queued { scheduling_class, ..item });
                registry.evaluations.queued.extend(isolated);
            }
            Err(_) => {
                registry.evaluations.queued.extend(batch);
                registry.evaluations.next_request_at = registry.now + RETRY_DELAY;
            }
        }
    }
}
