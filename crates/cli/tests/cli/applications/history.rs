//! A random history of one device. The checker judges every result that the device shows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use muster_catalog::rewrite_parameters;
use muster_checker::log::Row;
use muster_checker::{PendingWrites, ResultStep, Rule};
use muster_plan::JsonObject;
use rand::prelude::*;

use super::database::*;
use crate::harness::*;

const PENDING_COUNT_MAX: usize = 6;

pub struct History {
    pub application: Application,
    device: DeviceProcess,
    /// The claims, and the arguments of the queries.
    query_values: JsonObject,
    /// Kept for several writes, so that they name the same rows.
    write_values: JsonObject,
    /// The indexes of the mutations that this round has not tried yet.
    remaining_mutations: Vec<usize>,
    pending_writes: Vec<Write>,
    decided_count: usize,
    rejected_texts: Vec<String>,
    is_contested: bool,
    has_blocked_write: bool,
    /// The number of transactions that the test has committed.
    step: usize,
    /// By query: its last result.
    previous: Vec<Option<ResultStep>>,
    /// The queries that pending writes have kept at an earlier position than the last one.
    held_names: BTreeSet<String>,
    judged_event_count: usize,
    /// What has happened, for the message of a failure.
    log: Vec<String>,
    /// The queries that have shown the effect of a pending write.
    pub predicting_queries: BTreeSet<String>,
    pub rejection_count: usize,
    /// The first of each query.
    pub violations: BTreeMap<String, String>,
}

impl History {
    pub fn start(mut application: Application) -> Self {
        let query_values = application.draw_values();
        let claims = query_values
            .iter()
            .filter_map(|(name, value)| Some((name.strip_prefix("auth_")?.into(), value.clone())));
        let token = application.cluster.credentials.create_token(
            SUBJECT,
            &claims.collect(),
            Duration::from_secs(3600),
        );
        let mut device = DeviceProcess::start(DeviceOptions {
            token: token.ok(),
            ..application.cluster.get_device_options(1)
        });
        device.subscribe("step", json!({}));
        for query in &application.queries {
            device.subscribe(&query.name, select_arguments(query, &query_values));
        }
        let mut history = Self {
            previous: vec![None; application.queries.len()],
            application,
            device,
            write_values: query_values.clone(),
            query_values,
            remaining_mutations: Vec::new(),
            pending_writes: Vec::new(),
            decided_count: 0,
            rejected_texts: Vec::new(),
            is_contested: false,
            has_blocked_write: false,
            step: 0,
            held_names: BTreeSet::new(),
            judged_event_count: 0,
            log: Vec::new(),
            predicting_queries: BTreeSet::new(),
            rejection_count: 0,
            violations: BTreeMap::new(),
        };
        history.synchronize();
        history
    }

    pub fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            match self.application.random.random_range(0..20) {
                0 => self.restart_device(),
                1 | 2 => self.commit_other_changes(),
                3 | 4 => self.decide_writes(1),
                5 | 6 => self.decide_writes(usize::MAX),
                _ if self.pending_writes.len() == PENDING_COUNT_MAX => self.decide_writes(2),
                _ => self.make_write(),
            }
        }
        self.decide_writes(usize::MAX);
    }

    fn make_write(&mut self) {
        let application = &mut self.application;
        if self.remaining_mutations.is_empty() {
            self.remaining_mutations.extend((0..application.mutations.len()).rev());
            self.write_values = application.draw_values();
            if application.random.random_bool(0.5) {
                self.remaining_mutations.shuffle(&mut application.random);
            }
        }
        let text = format!("Typed {}.", self.log.len());
        self.write_values.extend(["title", "body"].map(|name| (name.into(), json!(text))));
        let mutation = &application.mutations[self.remaining_mutations.pop().unwrap()];
        self.pending_writes.push(application.create_write(mutation, &self.write_values));
        let results = application.compute_results(&self.query_values, &self.pending_writes);
        // PostgreSQL cannot say what a write that fails would have shown.
        if results.successes.last() == Some(&false) {
            self.pending_writes.pop();
            return;
        }
        let arguments = select_arguments(mutation, &self.write_values);
        self.log.push(format!("write {} {arguments}", mutation.name));
        self.device
            .mutate("pass_gate", json!({"gate": self.decided_count + self.pending_writes.len()}));
        self.device.mutate(&mutation.name, arguments);
        self.judge_results(&results);
    }

    fn decide_writes(&mut self, count: usize) {
        for _ in 0..count.min(self.pending_writes.len()) {
            // A restart also ends the delay of a second after a push that had to wait.
            if self.has_blocked_write && self.application.random.random_bool(0.7) {
                self.restart_device();
            }
            let is_rejected = self.rejection_count == 0 || self.application.random.random_bool(0.3);
            let write = self.pending_writes.remove(0);
            self.rejected_texts.extend(is_rejected.then_some(write.text));
            self.decided_count += 1;
            self.step += 1;
            self.application.cluster.run_sql(&format!(
                "UPDATE test_control SET step = {}, open_gate = {}, rejects_writes = {is_rejected}",
                self.step, self.decided_count
            ));
            self.log.push(format!(
                "{} the first pending write",
                if is_rejected { "reject" } else { "push" }
            ));
            self.synchronize();
        }
    }

    fn commit_other_changes(&mut self) {
        self.step += 1;
        self.application
            .run_file("changes.sql", &format!("UPDATE test_control SET step = {}", self.step));
        self.log.push("run changes.sql".into());
        self.is_contested = true;
        self.synchronize();
    }

    fn restart_device(&mut self) {
        self.log.push("restart".into());
        self.device.stop();
        self.device.restart(false);
        self.judge_results(
            &self.application.compute_results(&self.query_values, &self.pending_writes),
        );
    }

    /// Connects the device until it has the last transaction, and the verdicts up to the next gate.
    fn synchronize(&mut self) {
        self.device.set_online(true);
        let may_be_held = |name: &str| {
            let mut writes = self.pending_writes.iter();
            writes.any(|write| write.is_unresolved || !self.application.is_plain_query(name))
        };
        self.device.wait_until("the device has caught up", |device, status| {
            status["pending_write_count"] == 2 * self.pending_writes.len()
                && device.get_result("step")["rows"][0]["step"] == self.step
                && device.get_result("step")["status"] == "current"
                && self.application.queries.iter().all(|query| {
                    let result = device.get_result(&query.name);
                    assert_ne!(result["status"], "error", "{result}");
                    result["status"] == "current"
                        || result["status"] == "stale" && may_be_held(&query.name)
                })
        });
        let names = self.application.queries.iter().map(|query| query.name.clone());
        self.held_names =
            names.filter(|name| self.device.get_result(name)["status"] == "stale").collect();
        self.device.set_online(false);
        self.rejection_count = self.device.get_rejections().len();
        self.has_blocked_write = !self.pending_writes.is_empty();
        self.is_contested &= self.has_blocked_write;
        self.judge_results(
            &self.application.compute_results(&self.query_values, &self.pending_writes),
        );
    }

    /// Judges each query's last result, and every other one since the last call that had new rows.
    fn judge_results(&mut self, results: &Results) {
        let writes = match (
            self.pending_writes.is_empty(),
            self.is_contested || results.successes.contains(&false),
        ) {
            (true, _) => PendingWrites::None,
            (_, false) => PendingWrites::Uncontested,
            (_, true) => PendingWrites::Contested,
        };
        let start = std::mem::replace(&mut self.judged_event_count, self.device.events.len());
        for (index, query) in self.application.queries.iter().enumerate() {
            let events = self.device.events[start..]
                .iter()
                .filter(|event| event["query"] == *query.name && event["status"] != "loading");
            let is_held = self.held_names.contains(&query.name);
            let last_event = self.device.get_result(&query.name);
            let is_ordered =
                find_order(&rewrite_parameters(&query.sql).unwrap().statements[0]).is_some();
            for (event, is_last) in events.map(|event| (event, false)).chain([(last_event, true)]) {
                let step = ResultStep {
                    writes,
                    is_ordered,
                    has_unresolved_write: self
                        .pending_writes
                        .iter()
                        .any(|write| write.is_unresolved),
                    ..read_step(event, &results.confirmed[index], &results.expected[index])
                };
                let previous = &mut self.previous[index];
                if !is_last
                    && previous.as_ref().is_some_and(|previous| previous.shown == step.shown)
                {
                    continue;
                }
                let rows = event["rows"].to_string();
                let verdict = match self.rejected_texts.iter().find(|&text| rows.contains(text)) {
                    Some(text) => Err((Rule::Rollback, format!("it shows {text:?}"))),
                    // PostgreSQL no longer has the state that a held query shows.
                    None if is_held => Ok(()),
                    None => step.check_result(previous.as_ref()),
                };
                if let Err((rule, message)) = verdict {
                    let (log, expected) = (
                        self.log[self.log.len().saturating_sub(14)..].join("\n"),
                        json!(results.expected[index]),
                    );
                    let pending_count = self.pending_writes.len();
                    let message = format!(
                        "{rule:?} in {}: {message}\n{log}\n{pending_count} pending, {writes:?}\nshown: {event}\nexpected: {expected}",
                        query.name
                    );
                    self.violations.entry(query.name.clone()).or_insert(message);
                }
                if writes == PendingWrites::Uncontested
                    && !is_held
                    && step.shown != step.confirmed
                    && step.expected != step.confirmed
                {
                    self.predicting_queries.insert(query.name.clone());
                }
                *previous = Some(step).filter(|_| !is_held);
            }
        }
    }
}

fn read_step(event: &Json, confirmed: &[Json], expected: &[Json]) -> ResultStep {
    let lists = [event["rows"].as_array().unwrap(), confirmed, expected];
    let first_rows = lists.iter().filter_map(|rows| rows.first()?.as_object());
    let names = Vec::from_iter(BTreeSet::from_iter(first_rows.flat_map(|row| row.keys())));
    let read_row = |row: &Json| Row {
        values: names.iter().map(|&name| normalize_json(&row[name])).collect(),
        ..Row::default()
    };
    let [mut shown, confirmed, expected] =
        lists.map(|rows| Vec::from_iter(rows.iter().map(read_row)));
    let find_column = |name: &str| names.iter().position(|candidate| *candidate == name);
    for marks in event["pending_rows"].as_array().unwrap() {
        let [unknown, predicted] = ["unknown_columns", "predicted_columns"].map(|member| {
            // No migration runs here, so a default must be exact.
            let defaults = marks["default_columns"].as_array().unwrap();
            let names =
                marks[member].as_array().unwrap().iter().filter(|array| !defaults.contains(array));
            names.map(|name| find_column(name.as_str().unwrap()).unwrap() as u32).collect()
        });
        let row = &mut shown[marks["index"].as_u64().unwrap() as usize];
        (row.unknown, row.predicted, row.has_pending_writes) = (unknown, predicted, true);
    }
    ResultStep {
        is_complete: event["is_complete"] == true,
        is_awaiting_confirmation: event["is_awaiting_confirmation"] == true,
        has_more_rows: event["has_more_rows"] == true,
        id_column: find_column("id"),
        shown,
        confirmed,
        expected,
        ..ResultStep::default()
    }
}
