//! What each fault did to the devices and to the primary.

use std::collections::HashSet;
use std::ops::Range;

use serde::Serialize;

use crate::metrics::Metric;
use crate::schedule::add_seconds;
use crate::workload::{Target, Workload};

/// A disturbance that begins within this time after a fault's end still counts for it.
const DETECTION_TIME_S: f64 = 10.0;

#[derive(Debug, Serialize)]
pub struct FaultReport {
    pub at_s: f64,
    pub description: String,
    /// Those with a [`Metric::Disturbed`] during the fault.
    pub disturbed_devices: usize,
    #[serde(skip)]
    index: usize,
    /// The fault must disturb a device, and none of its steps has.
    #[serde(skip)]
    is_ineffective: bool,
}

impl FaultReport {
    pub fn find_failure(&self) -> Option<String> {
        let Self { index, description, .. } = self;
        self.is_ineffective.then(|| format!("faults.{index} ({description}) disturbed no device"))
    }
}

/// In time order. A rolling restart has one report for each node.
pub fn list_faults(
    workload: &Workload,
    metrics: &[Metric],
    to_seconds: impl Fn(u64) -> f64,
) -> Vec<FaultReport> {
    let mut reports = Vec::new();
    for metric in metrics {
        let &Metric::Fault { index, time_us, ref description } = metric else { continue };
        let fault = &workload.faults[index];
        let fault_end_us = add_seconds(time_us, fault.duration_s + DETECTION_TIME_S);
        let devices = metrics.iter().filter_map(|metric| match *metric {
            Metric::Disturbed { device, start_us, end_us } => {
                (start_us <= fault_end_us && end_us >= time_us).then_some(device)
            }
            _ => None,
        });
        reports.push(FaultReport {
            at_s: to_seconds(time_us),
            description: description.clone(),
            disturbed_devices: HashSet::<u32>::from_iter(devices).len(),
            index,
            is_ineffective: fault.must_disturb_devices(workload.server.has_relay),
        });
    }
    let effective_reports = reports.iter().filter(|report| report.disturbed_devices > 0);
    let effective_indexes = HashSet::<usize>::from_iter(effective_reports.map(|item| item.index));
    for report in &mut reports {
        report.is_ineffective &= !effective_indexes.contains(&report.index);
    }
    reports.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
    reports
}

/// From each failure of a primary until the end of the first commit that began at least a second later,
/// which leaves the fault time to take effect.
pub fn list_primary_outages(workload: &Workload, metrics: &[Metric]) -> Vec<Range<u64>> {
    let find_outage = |metric: &Metric| {
        let &Metric::Fault { index, time_us: fault_us, .. } = metric else { return None };
        let fault = &workload.faults[index];
        let ends_us = metrics.iter().filter_map(|metric| match *metric {
            Metric::Committed { time_us, end_us, .. } => {
                (time_us >= add_seconds(fault_us, 1.0)).then_some(end_us)
            }
            _ => None,
        });
        let is_outage = fault.target == Target::DatabasePrimary && !fault.action.is_slowdown();
        Some(fault_us..ends_us.min().filter(|_| is_outage)?)
    };
    metrics.iter().filter_map(find_outage).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_workload(fault: &str) -> Workload {
        let text = "app = 'a'\ndataset = {rows = 10, devices = 4}\nserver = {nodes = 2}";
        let faults = format!("faults=[{{{fault}, duration_s = 4}}]");
        Workload::from_table(text.parse().unwrap(), &[faults]).unwrap()
    }

    fn create_fault(time_s: u64) -> Metric {
        Metric::Fault { index: 0, time_us: time_s * 1_000_000, description: String::new() }
    }

    #[test]
    fn fault_that_devices_must_notice_fails_without_a_disturbance_in_its_time() {
        let hang = "action = 'hang_partition', target = 'node'";
        for (fault, [start_s, end_s], has_failed) in [
            (hang, [9, 11], false),
            (hang, [20, 20], false),
            (hang, [2, 9], true),
            (hang, [25, 30], true),
            ("action = 'kill', target = 'database_standby'", [2, 9], false),
        ] {
            let [start_us, end_us] = [start_s, end_s].map(|time_s| time_s * 1_000_000);
            let metrics = [create_fault(10), Metric::Disturbed { device: 0, start_us, end_us }];
            let reports = list_faults(&create_workload(fault), &metrics, |_| 0.0);
            assert_eq!(reports[0].find_failure().is_some(), has_failed, "{fault}, {start_s} s");
        }
    }

    #[test]
    fn outage_of_the_primary_ends_with_its_first_new_commit() {
        let create_commit =
            |time_us, end_us| Metric::Committed { device: 0, time_us, end_us, end_lsn: 0 };
        let metrics = [
            create_fault(10),
            create_commit(10_000_100, 10_000_200),
            create_commit(16_000_000, 19_000_000),
            create_commit(17_000_000, 18_000_000),
        ];
        for (target, expected) in
            [("database_primary", Some(10_000_000..18_000_000)), ("node", None)]
        {
            let workload = create_workload(&format!("action = 'kill', target = '{target}'"));
            assert_eq!(list_primary_outages(&workload, &metrics), Vec::from_iter(expected));
        }
    }
}
