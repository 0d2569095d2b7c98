//! Runs the engine's fetches on a snapshot of the primary.

use muster_plan::{RowScope, Truth, Value, encode_sort_key, evaluate_conjuncts};
use muster_reference::Database;
use muster_stream::{EvaluationRequest, FetchError, FetchRequest, FetchResult, SchedulingClass};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::Branch;
use crate::partitions::EngineId;
use crate::world::{Step, World};

fn select_slices(
    tables: &Database,
    request: &FetchRequest,
    rng: &mut impl Rng,
) -> Vec<Vec<Vec<Value>>> {
    let source = &request.plan.sources[request.source];
    let mut table_rows =
        if request.slices.is_empty() { Vec::new() } else { tables.project_rows(&source.table) };
    table_rows.shuffle(rng);
    let select_slice = |slice: &muster_stream::SliceRequest| {
        let is_selected = |row: &&Vec<Value>| {
            let scope = RowScope { row, parameters: &slice.parameters };
            request
                .lookup_columns
                .iter()
                .zip(&slice.lookup_values)
                .all(|(&column, value)| *value != Value::Null && row[column] == *value)
                && evaluate_conjuncts(&source.filter, &scope).expect("the filter cannot fail")
                    == Truth::True
        };
        let mut rows: Vec<Vec<Value>> = table_rows.iter().filter(is_selected).cloned().collect();
        rows.sort_by_cached_key(|row| {
            let mut fields = vec![Value::Null; request.plan.fields.len()];
            for key in &request.order {
                let scope = RowScope { row, parameters: &slice.parameters };
                fields[key.index] = request.plan.fields[key.index]
                    .expr
                    .evaluate(&scope)
                    .expect("the field cannot fail");
            }
            let mut sort_key = Vec::new();
            encode_sort_key(&request.order, &fields, &mut sort_key)
                .expect("the fields are sortable");
            sort_key
        });
        rows.truncate(request.row_limit.unwrap_or(usize::MAX));
        rows
    };
    request.slices.iter().map(select_slice).collect()
}

impl World {
    /// The snapshot is taken after one delay, and the result arrives after another.
    pub fn start_fetch(
        &mut self,
        node: usize,
        request: FetchRequest,
        handle_result: impl FnOnce(&mut World, Result<FetchResult, FetchError>) -> Step + 'static,
    ) {
        let incarnation = self.nodes[node].incarnation;
        let table = &request.plan.sources[request.source].table.name.name;
        let unlocked_at = self.primary.locks.get(table).copied().unwrap_or_default();
        self.coverage.record_if(unlocked_at > self.now, Branch::FetchWaitedForLock);
        self.nodes[node].lock_ends.extend((unlocked_at > self.now).then_some(unlocked_at));
        let time = unlocked_at.max(self.now) + self.draw_delay();
        self.schedule_at(time, move |world| {
            let result = world.run_fetch(node, &request);
            world.schedule(move |world| {
                if world.nodes[node].incarnation != incarnation {
                    return Ok(());
                }
                let epoch = world.nodes[node].stream.position.epoch;
                world.coverage.record_if(
                    result.as_ref().is_ok_and(|result| result.epoch != epoch),
                    Branch::FetchFromOtherEpoch,
                );
                handle_result(world, result)
            });
            Ok(())
        });
    }

    /// The simulated database's collations are the predicted ones.
    pub fn start_evaluation(&mut self, id: EngineId, request: EvaluationRequest) {
        let result = match self.draw_fault(self.profile.error_probability) {
            true => Err(FetchError::Transient("the connection was lost".into())),
            false => (request.operation.predict_results(&request.rows))
                .map_err(|error| FetchError::Query(error.to_string())),
        };
        self.schedule(move |world| {
            world.drive_engine(id, |engine| engine.handle_evaluation(request.id, result))
        });
    }

    fn run_fetch(
        &mut self,
        node: usize,
        request: &FetchRequest,
    ) -> Result<FetchResult, FetchError> {
        if self.draw_fault(self.profile.error_probability) {
            self.coverage.record(Branch::FetchRetried);
            return Err(FetchError::Transient("the connection was lost".into()));
        }
        if request.limits.scheduling_class != SchedulingClass::Slow
            && self.draw_fault(self.profile.error_probability)
        {
            return Err(FetchError::Preempted);
        }
        if self.draw_fault(self.profile.query_failure_probability) {
            return Err(FetchError::Query("the statement failed".into()));
        }
        let (tables, snapshot, last_lsn) = self.primary.take_snapshot();
        let released_lsn = self.nodes[node].stream.position.lsn as usize;
        self.coverage.record_if(
            self.primary.has_invisible_until(released_lsn),
            Branch::SnapshotMissesReleasedCommit,
        );
        self.coverage.record_if(last_lsn > released_lsn, Branch::SnapshotAheadOfStream);
        let slices = select_slices(&tables, request, &mut self.rng);
        self.trace(format_args!(
            "node {node} fetch {} of {} source {}: {snapshot:?} {slices:?}",
            request.id, request.plan.name, request.source
        ));
        Ok(FetchResult { epoch: self.primary.get_epoch(), snapshot, slices })
    }
}
