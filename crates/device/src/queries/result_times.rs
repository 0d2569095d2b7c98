//! The times of the re-executed results that are older than the checkpoint which names them.

use std::time::Duration;

use muster_protocol::ResultTime;

use super::Queries;

impl Queries {
    /// They apply to the next checkpoint.
    pub fn receive_result_times(&mut self, times: Vec<ResultTime>) {
        self.connection
            .iter_mut()
            .for_each(|connection| connection.result_times.clone_from(&times));
    }

    fn record_complete_results(&mut self, times: &[ResultTime]) {
        let lagging_ids =
            Vec::from_iter(times.iter().filter_map(|time| self.find_query_id(time.id)));
        for (id, query) in self.by_id.iter_mut().filter(|(_, query)| query.is_current) {
            if let Some(confirmed) = &query.confirmed
                && confirmed.binding.plan.reexecution.is_some()
                && !lagging_ids.contains(id)
            {
                query.complete_checkpoint = Some(confirmed.checkpoint);
            }
        }
    }

    /// Gives the results that a checkpoint has just advanced their own `times`.
    pub(super) fn apply_result_times(&mut self, times: &[ResultTime]) {
        self.record_complete_results(times);
        if times.is_empty() {
            return;
        }
        for &ResultTime { id, time_ms } in times {
            let (id, time) = (self.find_query_id(id), self.convert_time(time_ms));
            let Some(query) =
                id.and_then(|id| self.by_id.get_mut(&id)).filter(|query| query.is_current)
            else {
                continue;
            };
            // Another node's result can be older than the one that was complete.
            query.complete_checkpoint.take_if(|complete| time.unix_ms < complete.confirmed_at_ms);
            query.current_until = None;
            query.renew_confirmation(time);
        }
        self.expire_confirmations();
        self.save_confirmation_times(Duration::ZERO);
    }
}
