//! Draws the steps of a history from a seed.

use std::ops::Range;
use std::sync::Arc;

use muster_overlay::{Faults, QueryId};
use muster_plan::{MutationPlan, Output, Value, encode_row};
use muster_reference::{Cell, RowChange, RowValues};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::steps::Step;
use super::workload::{FIRST_HASHED_COUNT_SEED, Workload, add_future_times};
use super::{History, Violation};
use crate::device::list_targets;

const STEP_COUNT: usize = 60;
const QUERY_COUNT: usize = 5;
const FORK_PROBABILITY: f64 = 0.1;
const CLOCK_ERROR_DAYS: i64 = 30;

pub struct Generator {
    pub history: History,
    pub step_count: usize,
    rng: SmallRng,
    /// Draws the writes that are undone, which change no other step.
    fork_rng: SmallRng,
    has_other_writers: bool,
    has_rejections: bool,
    subscribes_tables: bool,
}

impl Generator {
    /// The remainder of `seed` modulo 4 selects rejections and other writers.
    pub fn new(seed: u64, faults: Faults) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let workload = Workload::new(seed);
        let mut database = workload.create_database(&mut rng);
        add_future_times(seed, &workload, &mut database);
        let clock_error_days = (rng.random_range(0..3u64) as i64 - 1) * CLOCK_ERROR_DAYS;
        Self {
            step_count: STEP_COUNT,
            has_other_writers: seed % 4 >= 2,
            has_rejections: seed % 2 == 1,
            subscribes_tables: !matches!(workload, Workload::Wicklow)
                && (rng.random_bool(0.25) || seed >= FIRST_HASHED_COUNT_SEED),
            history: History::new(workload, database, clock_error_days, faults),
            rng,
            fork_rng: SmallRng::seed_from_u64(!seed),
        }
    }

    pub fn run(&mut self) -> Result<(), Violation> {
        for _ in 0..QUERY_COUNT {
            let step = self.choose_subscription();
            self.history.apply_step(step);
        }
        if self.subscribes_tables {
            self.history.apply_step(Step::SubscribeTables);
        }
        self.run_checkpoint(1.0)?;
        (0..self.step_count).try_for_each(|_| self.run_random_step())?;
        while self.history.has_undecided_write() {
            self.decide_mutation();
        }
        let closed = self.history.device.queries.values().filter(|query| !query.is_open);
        for name in Vec::from_iter(closed.map(|query| query.plan.name.clone())) {
            self.history.apply_step(Step::SetOpen(name, true));
        }
        self.run_checkpoint(1.0)
    }

    /// Now and then, a copy of the device makes some writes, and undoes them at once or after other steps.
    fn run_fork_step(&mut self) -> Result<(), Violation> {
        let has_faults = self.history.device.options.faults != Faults::default();
        if self.history.fork.is_none() && !has_faults && self.fork_rng.random_bool(FORK_PROBABILITY)
        {
            for _ in 0..self.fork_rng.random_range(1..3) {
                std::mem::swap(&mut self.rng, &mut self.fork_rng);
                let step = self.choose_write(Step::TryWrite);
                std::mem::swap(&mut self.rng, &mut self.fork_rng);
                self.history.apply_step(step);
            }
        }
        if self.fork_rng.random_bool(0.3) { self.undo_writes() } else { Ok(()) }
    }

    fn undo_writes(&mut self) -> Result<(), Violation> {
        while self.history.fork.is_some() {
            self.history.apply_step(Step::Undo { is_crashed: self.fork_rng.random_bool(0.3) });
            self.history.judge_fork()?;
        }
        Ok(())
    }

    fn run_random_step(&mut self) -> Result<(), Violation> {
        self.run_fork_step()?;
        match self.rng.random_range(0..20) {
            0..=6 => {
                let step = self.choose_write(Step::Write);
                self.run_device_step(step)?;
            }
            7..=10 if self.history.has_undecided_write() => self.decide_mutation(),
            11..=13 if self.has_other_writers => {
                let (count, attempt_count) =
                    (self.history.device.mutations.len(), self.rng.random_range(1..8));
                self.change_row(count.saturating_sub(4)..count, attempt_count);
            }
            14..=16 => {
                let is_total = self.subscribes_tables || self.rng.random_bool(0.5);
                self.run_checkpoint(if is_total { 1.0 } else { 0.6 })?;
            }
            17 | 18 if !self.subscribes_tables => {
                let step = self.choose_subscription_change();
                self.run_device_step(step)?;
            }
            19 if self.rng.random_bool(0.5) => self.run_device_step(Step::Restart)?,
            _ => {}
        }
        Ok(())
    }

    fn run_device_step(&mut self, step: Step) -> Result<(), Violation> {
        if !matches!(step, Step::Checkpoint { .. } | Step::SetOpen(..)) {
            self.undo_writes()?;
        }
        self.history.apply_step(step);
        let has_faults = self.history.device.options.faults != Faults::default();
        self.history.judge_step(self.rng.random_bool(0.08) && !has_faults)
    }

    fn choose_subscription(&mut self) -> Step {
        let workload = &self.history.workload;
        let plans = workload.get_catalog().queries.iter().filter(|plan| workload.is_usable(plan));
        let plan = plans.choose(&mut self.rng).unwrap();
        Step::Subscribe {
            name: plan.name.clone(),
            spare_row_count: plan.limit.map_or(0, |_| self.rng.random_range(0..3)),
            is_paged: !self.subscribes_tables
                && (plan.name.starts_with("all_") || &*plan.name == "region_sites")
                && self.rng.random_bool(0.5),
        }
    }

    /// Closes or reopens a query, deletes one, or adds one that earlier mutations stored no images for.
    fn choose_subscription_change(&mut self) -> Step {
        let existing = self.history.device.queries.values().choose(&mut self.rng);
        match (existing, self.rng.random_range(0..8)) {
            (None, _) | (_, 0) => self.choose_subscription(),
            (Some(query), 1) => Step::Unsubscribe(query.plan.name.clone()),
            (Some(query), _) => Step::SetOpen(query.plan.name.clone(), !query.is_open),
        }
    }

    fn choose_write(&mut self, create_step: fn(Arc<MutationPlan>, Vec<Value>) -> Step) -> Step {
        let History { workload, device, shown, .. } = &self.history;
        let tag = self.history.get_next_tag();
        let (plan, parameters) = workload.create_mutation(&mut self.rng, tag, &mut |rng, table| {
            let is_on_table = |id: &QueryId| {
                let plan = &device.queries[id].plan;
                &*plan.sources[0].table.name.name == table
                    && matches!(plan.output, Output::Rows { .. })
            };
            let results = shown.iter().filter(|(id, _)| is_on_table(id));
            let row = results.flat_map(|(_, shown)| shown.result.rows.iter()).choose(rng);
            row.map(|row| row.get_values()[0].clone()).filter(|_| rng.random_bool(0.95))
        });
        create_step(plan, parameters)
    }

    fn decide_mutation(&mut self) {
        let index = self.history.server.watermark as usize;
        let is_rejected = self.has_rejections && self.rng.random_bool(0.25);
        // The usual cause of a rejection is another writer's change to the same row.
        if is_rejected && self.has_other_writers {
            self.change_row(index..index + 1, 30);
        }
        self.history.apply_step(Step::Decide { is_rejected });
    }

    /// Another writer changes a row. It tries `attempt_count` times to pick one that the mutations
    /// at `indexes` write, and changes a link between rows only now and then.
    fn change_row(&mut self, indexes: Range<usize>, attempt_count: usize) {
        let History { workload, device, server, .. } = &self.history;
        let recent = device.mutations[indexes].iter();
        let targets: Vec<_> = recent.flat_map(|(mutation, _)| list_targets(mutation)).collect();
        let is_target = |change: &RowChange| {
            let get_key =
                |row: &RowValues| encode_row(&server.database.get_key(&change.table, row));
            change.old.iter().any(|row| targets.contains(&(change.table.clone(), get_key(row))))
        };
        let change = (1..=attempt_count).find_map(|attempt| {
            let change = workload.change_random_row(&mut self.rng, &mut server.database.clone())?;
            (attempt == attempt_count || is_target(&change)).then_some(change)
        });
        let Some(change) = change else { return };
        let is_link = |Cell { column, .. }: &Cell| {
            column.ends_with("_id") && &**column != "owner_id" && &**column != "technician_id"
        };
        if !self.history.list_changed_cells(&change).iter().any(is_link)
            || !self.rng.random_bool(0.8)
        {
            self.history.apply_step(Step::Change(change));
        }
    }

    /// Each query advances with `probability`, and a count with its list.
    fn run_checkpoint(&mut self, probability: f64) -> Result<(), Violation> {
        let mut lagging_ids: Vec<QueryId> = Vec::new();
        for (&id, query) in &self.history.device.queries {
            let is_lagging = match self.history.list_twin_ids(&query.plan.name)[0] {
                list_id if list_id != id => lagging_ids.contains(&list_id),
                _ => !self.rng.random_bool(probability),
            };
            lagging_ids.extend(is_lagging.then_some(id));
        }
        self.run_device_step(Step::Checkpoint { lagging_ids })
    }
}
