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

    /// Gives the results that a checkpoint has just advanced their own `times`.
    pub(super) fn apply_result_times(&mut self, times: &[ResultTime]) {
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
            query.current_until = None;
            query.renew_confirmation(time);
        }
        self.expire_confirmations();
        self.save_confirmation_times(Duration::ZERO);
    }
}
