//! The report of a run, computed from the metrics of all roles and the checker's verdict.

mod faults;
mod freshness;
mod latency;
mod set_change;
mod summary;
mod usage;

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use faults::{FaultReport, list_faults};
use freshness::measure_freshness;
pub use latency::{CURVE_PERCENTS, Percentiles};
use latency::{Stage, count_transports, measure_stages};
use muster_checker::{CheckReport, Promise, Rule, Violation};
use serde::Serialize;
use set_change::SetChangeReport;
use usage::measure_usage;

use crate::metrics::{Cause, Finished, HostMetric, Metric, Role, Settled};
use crate::schedule::{get_deadline_us, get_stop_us};
use crate::workload::Workload;

/// Above this share of their cores, the device hosts delay the devices that they measure.
const DEVICE_CPU_FRACTION_MAX: f64 = 0.7;
const THROUGHPUT_INTERVAL_S: u64 = 10;
const EXAMPLE_COUNT_MAX: usize = 5;

#[derive(Debug, Serialize)]
pub struct Report {
    /// Empty if the run passed.
    pub failures: Vec<String>,
    devices: usize,
    full_devices: usize,
    light_devices: usize,
    device_processes: usize,
    reconnected_devices: usize,
    unsettled_devices: usize,
    queries_per_device: usize,
    mutations: Mutations,
    lists_settle_ms: Percentiles,
    all_settle_ms: Percentiles,
    full_lists_settle_ms: Percentiles,
    full_all_settle_ms: Percentiles,
    /// For each of `network.classes`, and last for the remaining devices.
    class_lists_settle_ms: Vec<Percentiles>,
    /// From the loss of a connection, on a device whose lists had settled.
    lists_recovery_ms: Percentiles,
    all_recovery_ms: Percentiles,
    /// From the start of the window until the last arrival or recovery of lists has ended.
    last_lists_settled_s: f64,
    last_all_settled_s: f64,
    lists_stages_ms: Vec<Stage>,
    transports: BTreeMap<String, usize>,
    freshness_ms: Percentiles,
    /// The same without the time for which the primary was down.
    available_freshness_ms: Percentiles,
    #[serde(skip_serializing_if = "Option::is_none")]
    set_change: Option<SetChangeReport>,
    results_shown: u64,
    results_checked: u64,
    violations: Violations,
    /// The mean WebSocket payload from a link's return until the device has settled.
    bytes_per_reconnect: u64,
    /// The same with TLS, and with the TLS and WebSocket handshakes.
    wire_bytes_per_reconnect: u64,
    /// With `check.measures_changes`: the full devices' payload over their compressed changes.
    bytes_per_change_byte: Option<f64>,
    /// From the start of the window until the last device has settled and the writers have stopped.
    measured_s: f64,
    cpu_s: CpuSeconds,
    peak_rss_mb: PeakRss,
    node_cpu_ms_per_device: f64,
    node_rss_kb_per_device: f64,
    /// The backlogs' writes over the time until the last device's lists have settled.
    mutations_per_s: f64,
    /// The same for each 10 s of the window. A backlog counts when its device's lists settle.
    interval_mutations_per_s: Vec<u64>,
    device_host_cores: usize,
    device_host_cpu_fraction: f64,
    is_timing_valid: bool,
    dispatcher: DispatcherCounts,
    faults: Vec<FaultReport>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    move_steps: Vec<TimedEvent>,
    table_rows: BTreeMap<String, u64>,
    violation_examples: Vec<Violation>,
    unsettled_examples: Vec<String>,
    workload: Workload,
}

#[derive(Debug, Default, Serialize)]
struct Mutations {
    pushed: u64,
    applied: u64,
    rejected: u64,
    in_backlogs: u64,
    /// The backlog writes for which the dispatcher caused a conflict.
    conflicts: u64,
}

#[derive(Debug, Serialize)]
struct Violations {
    total: u64,
    #[serde(flatten)]
    by_promise: BTreeMap<Promise, u64>,
    by_rule: BTreeMap<Rule, u64>,
}

#[derive(Debug, Serialize)]
struct CpuSeconds {
    nodes: f64,
    database: f64,
    devices: f64,
}

/// The largest of any one node, and of any process of full or of light devices divided by its devices.
#[derive(Debug, Serialize)]
struct PeakRss {
    node: f64,
    device: f64,
    light_device: f64,
}

#[derive(Debug, Default, Serialize)]
struct DispatcherCounts {
    transactions: u64,
    failures: u64,
}

#[derive(Debug, Serialize)]
struct TimedEvent {
    at_s: f64,
    description: String,
}

/// The metrics, by kind.
#[derive(Default)]
struct Collected<'a> {
    hosts: Vec<&'a HostMetric>,
    /// The first settling of each device's lists (`false`) and of all its queries (`true`).
    settled: HashMap<(u32, bool), &'a Settled>,
    /// For each lost connection, by device and time: the end of its lists' and its full recovery.
    recoveries: HashMap<(u32, u64), [Option<u64>; 2]>,
    /// The sums of [`Metric::ReconnectSize`].
    frame_bytes: u64,
    change_bytes: u64,
    finished: HashMap<u32, &'a Finished>,
    /// Device and write count.
    backlogs: Vec<(u32, u64)>,
    mutations: Mutations,
    dispatcher: DispatcherCounts,
    move_steps: Vec<(u64, &'a String)>,
    table_rows: BTreeMap<String, u64>,
}

impl<'a> Collected<'a> {
    fn add_metric(&mut self, metric: &'a Metric) {
        match metric {
            Metric::Host(host) => self.hosts.push(host),
            &Metric::Disconnected { device, time_us } => {
                self.recoveries.entry((device, time_us)).or_default();
            }
            Metric::Settled(settled) if settled.cause == Cause::ConnectionLost => {
                let ends_us =
                    self.recoveries.entry((settled.device, settled.start_us)).or_default();
                ends_us[usize::from(settled.is_all)] = Some(settled.time_us);
            }
            Metric::ReconnectSize { frame_bytes, change_bytes } => {
                self.frame_bytes += frame_bytes;
                self.change_bytes += change_bytes;
            }
            Metric::Settled(settled) => {
                let first = self.settled.entry((settled.device, settled.is_all)).or_insert(settled);
                *first = std::cmp::min_by_key(*first, settled, |settled| settled.time_us);
            }
            Metric::Finished(finished) => {
                self.finished.insert(finished.device, finished);
                self.mutations.pushed += finished.saved_count;
                self.mutations.applied +=
                    finished.decided_count.saturating_sub(finished.rejected_count);
                self.mutations.rejected += finished.rejected_count;
            }
            &Metric::Backlog { device, write_count } => {
                self.mutations.in_backlogs += write_count;
                self.backlogs.push((device, write_count));
            }
            Metric::Conflicts { write_count } => self.mutations.conflicts += write_count,
            Metric::Dispatched { transaction_count, failure_count } => {
                self.dispatcher.transactions += transaction_count;
                self.dispatcher.failures += failure_count;
            }
            Metric::MoveStep { time_us, description } => {
                self.move_steps.push((*time_us, description))
            }
            Metric::TableRows(counts) => {
                counts.iter().for_each(|(name, count)| {
                    *self.table_rows.entry(name.clone()).or_default() += count
                });
            }
            Metric::FormatVersion(_)
            | Metric::Usage(_)
            | Metric::LinkReturned { .. }
            | Metric::Fault { .. }
            | Metric::Disturbed { .. }
            | Metric::Commit { .. }
            | Metric::Committed { .. }
            | Metric::CommitFailed { .. }
            | Metric::Changed { .. }
            | Metric::SetChanging { .. }
            | Metric::SetConfirmed(_) => {}
        }
    }

    fn measure_settling<'d>(
        &self,
        devices: impl IntoIterator<Item = &'d u32>,
        is_all: bool,
    ) -> Percentiles {
        Percentiles::new(devices.into_iter().map(
            |&device| match self.settled.get(&(device, is_all)) {
                Some(settled) => settled.get_duration_us() as f64 / 1e3,
                None => f64::INFINITY,
            },
        ))
    }

    /// A recovery is infinite if it never ended, also because its device's process was killed.
    fn measure_recovery(&self, is_all: bool) -> Percentiles {
        Percentiles::new(self.recoveries.iter().map(|(&(_, start_us), ends_us)| {
            let end_us = ends_us[usize::from(is_all)];
            end_us.map_or(f64::INFINITY, |end_us| end_us.saturating_sub(start_us) as f64 / 1e3)
        }))
    }

    fn measure_throughput(&self, start_us: u64) -> Vec<u64> {
        let mut counts = Vec::new();
        for &(device, write_count) in &self.backlogs {
            let Some(settled) = self.settled.get(&(device, false)) else { continue };
            let time_s = settled.time_us.saturating_sub(start_us) / 1_000_000;
            let index = (time_s / THROUGHPUT_INTERVAL_S) as usize;
            counts.resize(counts.len().max(index + 1), 0);
            counts[index] += write_count;
        }
        counts.into_iter().map(|count| count / THROUGHPUT_INTERVAL_S).collect()
    }

    fn list_unsettled(&self, device_count: u32, reconnecting: &[u32]) -> Vec<String> {
        let describe = |device: u32| {
            let is_reconnecting = reconnecting.binary_search(&device).is_ok();
            let problem = match self.finished.get(&device) {
                None => "it has no final results",
                Some(Finished { problem: Some(problem), .. }) => problem,
                _ if is_reconnecting && !self.settled.contains_key(&(device, true)) => {
                    "it never settled"
                }
                _ => return None,
            };
            Some(format!("device {device}: {problem}"))
        };
        (0..device_count).filter_map(describe).collect()
    }
}

fn round(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}

impl Report {
    pub fn create(workload: &Workload, metrics: &[Metric], check: CheckReport) -> Result<Self> {
        let mut collected = Collected::default();
        metrics.iter().for_each(|metric| collected.add_metric(metric));
        collected.move_steps.sort_unstable();
        let hosts = &collected.hosts;
        let first_host =
            hosts.first().context("the output directory has no device host's metrics")?;
        let start_us = first_host.start_us;
        let sum_hosts =
            |get: fn(&HostMetric) -> usize| hosts.iter().map(|host| get(host)).sum::<usize>();
        let mut reconnecting =
            Vec::from_iter(hosts.iter().flat_map(|host| &host.reconnecting_devices).copied());
        reconnecting.sort_unstable();
        let full = || hosts.iter().flat_map(|host| &host.reconnecting_full_devices);
        let unsettled = collected.list_unsettled(workload.dataset.devices, &reconnecting);

        let list_settled = |is_all| collected.settled.values().filter(move |s| s.is_all == is_all);
        let find_last_us = |is_all| match list_settled(is_all).count() < reconnecting.len() {
            true => get_deadline_us(workload, start_us),
            false => list_settled(is_all).map(|settled| settled.time_us).max().unwrap_or(start_us),
        };
        let find_recovered_us = |is_all: bool| {
            let ends_us =
                collected.recoveries.values().filter_map(|ends| ends[usize::from(is_all)]);
            ends_us.fold(find_last_us(is_all), u64::max)
        };
        let end_us = find_recovered_us(true).max(get_stop_us(workload, start_us));
        let to_seconds = |time_us: u64| (time_us as f64 - start_us as f64) / 1e6;
        let [nodes, database, full_devices, light_devices] =
            [Role::Node, Role::Database, Role::FullDevices, Role::LightDevices]
                .map(|role| measure_usage(metrics, role, start_us, end_us));
        let device_cpu_s = full_devices.cpu_s + light_devices.cpu_s;
        let settled_count = list_settled(true).count().max(1) as u64;
        let device_count = sum_hosts(|host| host.device_count);
        let core_count = sum_hosts(|host| host.core_count);
        let device_cpu_fraction = device_cpu_s / (to_seconds(end_us) * core_count as f64);
        let promises = [Promise::P1, Promise::P2, Promise::P3, Promise::P4, Promise::P5];
        let mut by_promise = BTreeMap::from(promises.map(|promise| (promise, 0)));
        for (rule, count) in &check.violation_counts {
            *by_promise.entry(rule.get_promise()).or_default() += count;
        }

        let classes = workload.network.resolve_classes()?;
        let get_class = |device| workload.network.choose_class(workload.seed, device);
        let measure_class = |class| {
            let devices = reconnecting.iter().filter(|&&device| get_class(device) == class);
            collected.measure_settling(devices, false)
        };

        let get_link_delay_ms = |device| classes[get_class(device)].round_trip_ms / 2.0;
        let move_steps = collected.move_steps.iter().map(|&(time_us, text)| TimedEvent {
            at_s: round(to_seconds(time_us)),
            description: text.clone(),
        });

        let mut report = Self {
            failures: Vec::new(),
            devices: device_count,
            full_devices: sum_hosts(|host| host.full_device_count),
            light_devices: sum_hosts(|host| host.device_count - host.full_device_count),
            device_processes: sum_hosts(|host| host.process_count),
            reconnected_devices: reconnecting.len(),
            unsettled_devices: unsettled.len(),
            queries_per_device: first_host.query_count,
            lists_settle_ms: collected.measure_settling(&reconnecting, false),
            all_settle_ms: collected.measure_settling(&reconnecting, true),
            full_lists_settle_ms: collected.measure_settling(full(), false),
            full_all_settle_ms: collected.measure_settling(full(), true),
            class_lists_settle_ms: (0..classes.len()).map(measure_class).collect(),
            lists_recovery_ms: collected.measure_recovery(false),
            all_recovery_ms: collected.measure_recovery(true),
            last_lists_settled_s: round(to_seconds(find_recovered_us(false))),
            last_all_settled_s: round(to_seconds(find_recovered_us(true))),
            lists_stages_ms: measure_stages(
                list_settled(false).copied().collect(),
                &workload.network,
            ),
            transports: count_transports(list_settled(false).copied()),
            freshness_ms: measure_freshness(metrics, &[], get_link_delay_ms),
            available_freshness_ms: measure_freshness(
                metrics,
                &faults::list_primary_outages(workload, metrics),
                get_link_delay_ms,
            ),
            set_change: workload.set_change.as_ref().map(|_| {
                SetChangeReport::new(
                    metrics,
                    device_count,
                    sum_hosts(|host| host.full_device_count),
                )
            }),
            results_shown: check.results_shown,
            results_checked: check.results_checked,
            violations: Violations {
                total: check.count_violations(),
                by_promise,
                by_rule: check.violation_counts,
            },
            bytes_per_reconnect: list_settled(true)
                .map(|s| s.traffic.get_frame_bytes())
                .sum::<u64>()
                / settled_count,
            wire_bytes_per_reconnect: list_settled(true).map(|s| s.traffic.wire_bytes).sum::<u64>()
                / settled_count,
            bytes_per_change_byte: (collected.change_bytes > 0)
                .then(|| round(collected.frame_bytes as f64 / collected.change_bytes as f64)),
            measured_s: round(to_seconds(end_us)),
            cpu_s: CpuSeconds {
                nodes: round(nodes.cpu_s),
                database: round(database.cpu_s),
                devices: round(device_cpu_s),
            },
            peak_rss_mb: PeakRss {
                node: round(nodes.peak_rss_bytes / 1e6),
                device: round(full_devices.peak_rss_bytes / 1e6),
                light_device: round(light_devices.peak_rss_bytes / 1e6),
            },
            node_cpu_ms_per_device: round(nodes.cpu_s * 1e3 / settled_count as f64),
            node_rss_kb_per_device: round(nodes.peak_total_rss_bytes / 1e3 / device_count as f64),
            mutations_per_s: round(
                collected.mutations.in_backlogs as f64 / to_seconds(find_last_us(false)).max(1e-6),
            ),
            interval_mutations_per_s: collected.measure_throughput(start_us),
            device_host_cores: core_count,
            device_host_cpu_fraction: round(device_cpu_fraction),
            is_timing_valid: device_cpu_fraction <= DEVICE_CPU_FRACTION_MAX,
            faults: list_faults(workload, metrics, |time_us| round(to_seconds(time_us))),
            move_steps: move_steps.collect(),
            violation_examples: check.examples,
            unsettled_examples: unsettled.into_iter().take(EXAMPLE_COUNT_MAX).collect(),
            workload: workload.clone(),
            mutations: collected.mutations,
            dispatcher: collected.dispatcher,
            table_rows: collected.table_rows,
        };
        report.failures = report.list_failures();
        Ok(report)
    }

    fn list_failures(&self) -> Vec<String> {
        let mut failures = Vec::new();
        if self.violations.total > 0 {
            failures.push(format!("{} violations", self.violations.total));
        }
        if self.results_checked == 0 {
            failures.push("no result was checked".to_owned());
        }
        if self.unsettled_devices > 0 {
            failures.push(format!("{} unsettled devices", self.unsettled_devices));
        }
        if self.set_change.as_ref().is_some_and(|change| !change.has_settled()) {
            failures.push("the set change did not reach every device".to_owned());
        }
        failures.extend(self.faults.iter().filter_map(FaultReport::find_failure));
        if let Some(timeout_s) = self.workload.check.freshness_timeout_s {
            match self.available_freshness_ms.max.map(|time_ms| time_ms / 1e3) {
                Some(time_s) if time_s <= timeout_s => {}
                Some(time_s) => failures.push(format!(
                    "a change took {time_s:.1} s, which is above check.freshness_timeout_s = {timeout_s}"
                )),
                None => failures.push("check.freshness_timeout_s has no sample".to_owned()),
            }
        }
        let has_moved = self.move_steps.iter().any(|step| step.description.starts_with("finished"));
        if self.workload.key_move.is_some() && !has_moved {
            failures.push("the move of the key did not finish".to_owned());
        }
        let Mutations { pushed, rejected, in_backlogs, .. } = self.mutations;
        let fraction = self.workload.backlog.conflict_fraction;
        if !is_rejection_count_plausible(rejected, pushed, in_backlogs.min(pushed), fraction) {
            failures.push(format!(
                "{rejected} of {pushed} writes were rejected, which is far from conflict_fraction = {fraction}"
            ));
        }
        failures
    }
}

/// The slack is for the writes that devices and the live dispatcher reject for each other.
fn is_rejection_count_plausible(
    rejected: u64,
    pushed: u64,
    in_backlogs: u64,
    fraction: f64,
) -> bool {
    let expected = in_backlogs as f64 * fraction;
    let minimum = 0.5 * expected - 20.0;
    let maximum =
        1.5 * expected + 0.02 * in_backlogs as f64 + 0.2 * (pushed - in_backlogs) as f64 + 20.0;
    (minimum..=maximum).contains(&(rejected as f64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejecting_every_write_or_none_is_implausible() {
        let is_plausible = |rejected| is_rejection_count_plausible(rejected, 6_000, 6_000, 0.05);
        assert_eq!([0, 300, 6_000].map(is_plausible), [false, true, false]);
    }
}
