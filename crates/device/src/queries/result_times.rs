//! The times of the re-executed results that are older than the checkpoint which names them.

use std::collections::BTreeMap;

use muster_protocol::ResultTime;

use super::Queries;
use crate::store::CheckpointRecord;
use crate::{QueryId, Time};

impl Queries {
    /// They apply to the next checkpoint.
    pub fn receive_result_times(&mut self, times: Vec<ResultTime>) {
        self.connection
            .iter_mut()
            .for_each(|connection| connection.result_times.clone_from(&times));
    }

    /// The record and the time that each result of `times` has in place of those of `checkpoint`.
    pub(super) fn describe_lagging_results(
        &self,
        checkpoint: CheckpointRecord,
        times: &[ResultTime],
    ) -> BTreeMap<QueryId, (CheckpointRecord, Time)> {
        let describe_result = |&ResultTime { id, time_ms }: &ResultTime| {
            let (id, time) = (self.find_query_id(id)?, self.convert_time(time_ms));
            // A subscription's first result has every earlier commit, so no result loses one.
            let previous = self.by_id[&id].confirmed.as_ref();
            let positions = (previous.map(|previous| previous.get_complete_position()).into_iter())
                .chain(self.connection.as_ref()?.positions.find_position(time.monotonic))
                .filter(|position| position.epoch == checkpoint.position.epoch);
            let complete_lsn = positions.map(|position| position.lsn).max();
            let record =
                CheckpointRecord { confirmed_at_ms: time.unix_ms, complete_lsn, ..checkpoint };
            Some((id, (record, time)))
        };
        times.iter().filter_map(describe_result).collect()
    }
}
