//! A copy of the device makes further writes and undoes them. It must then show what the device does.
//!
//! After a checkpoint or an opening in between, only the values must agree, unless a script requires more.

use muster_overlay::{QueryId, QueryResult};
use muster_plan::{Output, Value};

use super::judge::format_result;
use super::steps::Step;
use super::{History, Rule, Violation};
use crate::device::TestDevice;

pub(super) struct Fork {
    device: TestDevice,
    /// The writes that only this copy has, and that are not undone.
    write_count: usize,
    /// A result has had a checkpoint, or has been opened, together with such a write.
    has_other_step: bool,
}

/// Whether both have the same rows, in the same order.
fn have_equal_rows(left: &QueryResult, right: &QueryResult) -> bool {
    let list_rows = |result: &QueryResult| {
        Vec::from_iter(
            result.rows.iter().map(|row| (row.get_values().to_vec(), row.has_pending_writes())),
        )
    };
    list_rows(left) == list_rows(right)
}

/// Whether the rows that both lists have agree in their known values.
fn have_equal_values(left: &QueryResult, right: &QueryResult) -> bool {
    left.rows.iter().all(|row| {
        let others = right.rows.iter().filter(|other| other.get_key() == row.get_key());
        let mut pairs = others.flat_map(|other| row.get_values().iter().zip(other.get_values()));
        pairs.all(|(left, right)| left == right || [left, right].contains(&&Value::Unknown))
    })
}

impl History {
    /// Call it before `step` is applied to the history's own device.
    pub(super) fn apply_fork_step(&mut self, step: &Step) {
        if let Step::TryWrite(..) = step {
            self.fork.get_or_insert_with(|| Fork {
                device: self.device.fork(),
                write_count: 0,
                has_other_step: false,
            });
        }
        let twin_ids = match step {
            Step::SetOpen(name, _) => self.list_twin_ids(name),
            _ => Vec::new(),
        };
        let Some(Fork { device, write_count, has_other_step }) = &mut self.fork else { return };
        *has_other_step |= matches!(step, Step::Checkpoint { .. } | Step::SetOpen(_, true));
        match step {
            Step::TryWrite(plan, parameters) => {
                device.mutate(plan.clone(), parameters.clone());
                *write_count += 1;
            }
            Step::Undo { is_crashed } => {
                device.undo_write(*is_crashed);
                *write_count -= 1;
            }
            Step::SetOpen(_, is_open) => {
                twin_ids.iter().for_each(|&id| device.set_open(id, *is_open))
            }
            Step::Checkpoint { lagging_ids } => {
                let ids = device.queries.keys().copied().filter(|id| !lagging_ids.contains(id));
                device.apply_checkpoint(&self.server, &Vec::from_iter(ids));
            }
            Step::Decide { .. } | Step::Change(_) => {}
            _ => self.fork = None,
        }
    }

    /// Ends a fork whose writes are all undone.
    pub(super) fn judge_fork(&mut self) -> Result<(), Violation> {
        let Some(Fork { device: fork, .. }) = &mut self.fork else { return Ok(()) };
        let list_positions = |device: &TestDevice| {
            Vec::from_iter(
                device.queries.values().map(|item| Some(item.confirmed.as_ref()?.progress)),
            )
        };
        // A write that has held a query has changed which checkpoints it has shown.
        self.fork = match list_positions(fork) == list_positions(&self.device) {
            true => self.fork.take(),
            false => None,
        };
        let Some(mut fork) = self.fork.take_if(|fork| fork.write_count == 0) else { return Ok(()) };
        // The rows that a write loads from a large set stay loaded, and can decide what the device could not.
        // The result must then be that of a device which has loaded them without a write.
        let mut informed = self.device.fork_with_rows(fork.device.written_rows.clone());
        let open = self.device.queries.iter().filter(|(_, query)| query.is_open);
        for id in Vec::<QueryId>::from_iter(open.map(|(&id, _)| id)) {
            let Some((result, other)) = self.device.get_result(id).zip(fork.device.get_result(id))
            else {
                continue;
            };
            let is_exact = !fork.has_other_step || self.requires_exact_undo;
            let is_list = matches!(self.device.queries[&id].plan.output, Output::Rows { .. });
            if is_list && !have_equal_values(&result, &other)
                || is_exact
                    && !have_equal_rows(&result, &other)
                    && !(informed.as_mut().and_then(|device| device.get_result(id)))
                        .is_some_and(|expected| have_equal_rows(&expected, &other))
            {
                let name = &self.device.queries[&id].plan.name;
                let [result, other] = [result, other].map(|item| format_result(&item));
                let detail = format!("{name} shows {result}; after the undo {other}");
                return Err(Violation { rule: Rule::Undo, detail });
            }
        }
        Ok(())
    }
}
