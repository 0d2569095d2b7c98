//! The time from a dispatcher's commit until its device shows the change.

use std::collections::{HashMap, HashSet};

use super::Percentiles;
use crate::metrics::Metric;

/// A commit counts unless its device is still in the outage: a stalled stream also keeps devices from
/// connecting and settling. If its change was never shown, it is infinite on a device that did not
/// converge. On any other, it changed no list. A checkpoint from before the commit shows another
/// change of the row.
pub fn measure_freshness(
    metrics: &[Metric],
    get_link_delay_ms: impl Fn(u32) -> f64,
) -> Percentiles {
    let (mut online_us, mut converged) = (HashMap::new(), HashSet::new());
    let (mut commits, mut failed_commits) = (Vec::new(), HashSet::new());
    let mut changes = HashMap::<_, Vec<(u64, u64)>>::new();
    for metric in metrics {
        match *metric {
            Metric::LinkReturned { device, time_us } => _ = online_us.insert(device, time_us),
            Metric::Commit { device, time_us, lsn, key } => {
                commits.push((device, time_us, lsn, key))
            }
            Metric::CommitFailed { device, time_us } => {
                failed_commits.insert((device, time_us));
            }
            Metric::Changed { device, time_us, lsn, ref keys } => keys
                .iter()
                .for_each(|&key| changes.entry((device, key)).or_default().push((time_us, lsn))),
            Metric::Finished(ref finished) if finished.problem.is_none() => {
                converged.insert(finished.device);
            }
            _ => {}
        }
    }
    commits.retain(|&(device, commit_us, ..)| {
        online_us.get(&device).is_none_or(|&time_us| time_us <= commit_us)
            && !failed_commits.contains(&(device, commit_us))
    });
    Percentiles::new(commits.into_iter().filter_map(|(device, commit_us, commit_lsn, key)| {
        let changes = changes.get(&(device, key)).into_iter().flatten();
        let times_us = changes.filter(|(_, lsn)| *lsn > commit_lsn).map(|(time_us, _)| time_us);
        match times_us.filter_map(|time_us| time_us.checked_sub(commit_us)).min() {
            Some(delay_us) => Some((delay_us as f64 / 1e3 - get_link_delay_ms(device)).max(0.0)),
            None => (!converged.contains(&device)).then_some(f64::INFINITY),
        }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::metrics::Finished;

    #[test]
    fn a_stalled_change_counts_on_every_device_that_is_online() {
        let commit = Metric::Commit { device: 0, time_us: 1_000_000, lsn: 50, key: 7 };
        let change = || Metric::Changed { device: 0, time_us: 9_000_000, lsn: 60, keys: vec![7] };
        let earlier_change =
            Metric::Changed { device: 0, time_us: 1_050_000, lsn: 50, keys: vec![7] };
        let return_at = |time_us| Metric::LinkReturned { device: 0, time_us };
        let failure = Metric::CommitFailed { device: 0, time_us: 1_000_000 };
        let convergence = Metric::Finished(Finished {
            device: 0,
            problem: None,
            saved_count: 0,
            decided_count: 0,
            rejected_count: 0,
        });
        for (name, mut metrics, expected) in [
            ("not settled", vec![return_at(500_000), change()], Some(7_960.0)),
            ("behind an earlier change", vec![earlier_change, change()], Some(7_960.0)),
            ("in the outage", vec![return_at(2_000_000), change()], None),
            ("not committed", vec![return_at(500_000), change(), failure], None),
            ("never shown", vec![return_at(500_000)], Some(f64::INFINITY)),
            ("no list changed", vec![return_at(500_000), convergence], None),
        ] {
            metrics.push(commit.clone());
            assert_eq!(measure_freshness(&metrics, |_| 40.0).max, expected, "{name}");
        }
    }
}
