//! The steps of a history. A seed generates them, or a script lists them.

use std::sync::Arc;

use muster_overlay::QueryId;
use muster_plan::{MutationPlan, Name, Value};
use muster_reference::{Cell, RowChange, RowValues};

use super::{History, TAG_OFFSET};
use crate::device::TestQuery;

/// A step on a query also applies to its count, or to its list.
pub enum Step {
    Subscribe {
        name: Name,
        spare_row_count: usize,
        is_paged: bool,
    },
    /// Subscribes to every `all_*` query. No query may lag or close in such a history.
    SubscribeTables,
    Unsubscribe(Name),
    SetOpen(Name, bool),
    Write(Arc<MutationPlan>, Vec<Value>),
    /// A copy of the device makes the write, and follows the next checkpoints. No server gets that write.
    TryWrite(Arc<MutationPlan>, Vec<Value>),
    /// The copy undoes its last write.
    Undo {
        is_crashed: bool,
    },
    /// The server decides the next write. It also rejects one that cannot run.
    Decide {
        is_rejected: bool,
    },
    /// A change by another writer.
    Change(RowChange),
    Checkpoint {
        lagging_ids: Vec<QueryId>,
    },
    Restart,
}

impl History {
    pub(super) fn apply_step(&mut self, step: Step) {
        self.record_line(|history| history.format_step(&step));
        self.apply_fork_step(&step);
        match step {
            Step::TryWrite(..) | Step::Undo { .. } => {}
            Step::Subscribe { name, spare_row_count, is_paged } => {
                self.subscribe(&name, spare_row_count, is_paged)
            }
            Step::SubscribeTables => {
                self.knows_every_row = true;
                let mut plans = self.workload.get_catalog().queries.clone();
                plans.retain(|plan| plan.name.starts_with("all_"));
                plans.iter().for_each(|plan| self.subscribe(&plan.name, 0, false));
            }
            Step::Unsubscribe(name) => {
                for id in self.list_twin_ids(&name) {
                    self.device.unsubscribe(id);
                    self.shown.remove(&id);
                }
            }
            Step::SetOpen(name, is_open) => {
                for id in self.list_twin_ids(&name) {
                    self.device.set_open(id, is_open);
                    self.shown.entry(id).and_modify(|shown| shown.is_interrupted = true);
                }
            }
            Step::Write(plan, parameters) => drop(self.device.mutate(plan, parameters)),
            Step::Decide { is_rejected } => {
                self.server.decide_mutation(&self.device, is_rejected);
                self.versions.push(self.server.clone());
            }
            Step::Change(change) => {
                let cells = self.list_changed_cells(&change).into_iter();
                self.foreign_cells.extend(cells.map(|cell| (cell, self.versions.len())));
                self.has_foreign_change = true;
                self.server.database.apply_change(change);
                self.versions.push(self.server.clone());
            }
            Step::Checkpoint { lagging_ids } => {
                let ids = self.device.queries.keys().copied();
                let ids = Vec::from_iter(ids.filter(|id| !lagging_ids.contains(id)));
                self.checkpoint_versions.push(self.versions.len() - 1);
                self.device.apply_checkpoint(&self.server, &ids);
                self.hold_count +=
                    self.device.queries.values().filter(|query| query.is_held).count();
                self.record_line(|History { device, .. }| {
                    let held = device.queries.values().filter(|query| query.is_held);
                    format!(
                        "#   ordinal {}, watermark {}, rejected {:?}, held {:?}",
                        device.ordinal,
                        device.decided_id,
                        device.rejected_ids,
                        Vec::from_iter(held.map(|query| &query.plan.name))
                    )
                });
            }
            Step::Restart => {
                self.device.restart();
                self.is_restarted = true;
            }
        }
    }

    pub(super) fn has_undecided_write(&self) -> bool {
        self.server.watermark < self.device.mutations.len() as u64
    }

    /// The value that the next write stores in a `tag` column.
    pub(super) fn get_next_tag(&self) -> i64 {
        TAG_OFFSET + self.device.mutations.len() as i64 + 1
    }

    /// The query `name`, with its count or its list if the catalog has both.
    pub(super) fn list_twin_ids(&self, name: &str) -> Vec<QueryId> {
        let queries = (0..).zip(&self.workload.get_catalog().queries);
        let twins = queries.filter(|(_, plan)| {
            plan.name.trim_end_matches("_count") == name.trim_end_matches("_count")
        });
        twins.map(|(id, _)| id).collect()
    }

    fn subscribe(&mut self, name: &str, spare_row_count: usize, is_paged: bool) {
        for id in self.list_twin_ids(name) {
            if !self.device.queries.contains_key(&id) {
                let plan = self.workload.get_catalog().queries[id as usize].clone();
                let mut query = TestQuery::new(plan.clone(), self.workload.bind_query(&plan));
                query.window_size = plan.limit.map(|limit| limit as usize + spare_row_count);
                query.is_paged = is_paged;
                self.device.subscribe(id, query);
            }
        }
    }

    /// The values that `change` replaces in a row that some version has had.
    pub(super) fn list_changed_cells(&self, change: &RowChange) -> Vec<Cell> {
        let (database, table) = (&self.server.database, &change.table);
        let key = change.new.as_ref().map(|row| database.get_key(table, row));
        let was_present = |key: &Vec<Value>| {
            self.versions.iter().any(|version| version.database.get_row(table, key).is_some())
        };
        let Some(key) = key.filter(was_present) else { return Vec::new() };
        let get_value =
            |row: &Option<RowValues>, index: usize| row.as_ref().map(|row| row[index].clone());
        (database.get_table(table).columns.iter().enumerate())
            .filter(|(index, _)| get_value(&change.old, *index) != get_value(&change.new, *index))
            .map(|(_, item)| Cell {
                table: table.clone(),
                key: key.clone(),
                column: item.name.clone(),
            })
            .collect()
    }
}
