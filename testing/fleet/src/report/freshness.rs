//! The time from a dispatcher's commit until its device shows the change.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use super::Percentiles;
use crate::metrics::Metric;

/// A commit counts unless its device is still in the outage: a stalled stream also keeps devices from
/// connecting and settling. If its change was never shown, it is infinite on a device that did not
/// converge. On any other, it changed no list. A checkpoint from before the commit shows another
/// change of the row, and so does one of a list that already had the commit. The time in `outages` does not count.
pub fn measure_freshness(
    metrics: &[Metric],
    outages: &[Range<u64>],
    get_link_delay_ms: impl Fn(u32) -> f64,
) -> Percentiles {
    let (mut online_us, mut converged) = (HashMap::new(), HashSet::new());
    let (mut commits, mut failed_commits) = (Vec::new(), HashSet::new());
    let (mut changes, mut end_lsns) = (HashMap::<_, Vec<_>>::new(), HashMap::new());
    for metric in metrics {
        match *metric {
            Metric::LinkReturned { device, time_us } => _ = online_us.insert(device, time_us),
            Metric::Commit { device, time_us, lsn, key } => {
                commits.push((device, time_us, lsn, key))
            }
            Metric::CommitFailed { device, time_us } => {
                failed_commits.insert((device, time_us));
            }
            Metric::Committed { device, time_us, end_lsn, .. } => {
                end_lsns.insert((device, time_us), end_lsn);
            }
            Metric::Changed { device, time_us, previous_lsn, lsn, ref keys } => {
                for &key in keys {
                    changes.entry((device, key)).or_default().push((time_us, previous_lsn, lsn));
                }
            }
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
        let end_lsn = end_lsns.get(&(device, commit_us)).copied().unwrap_or(u64::MAX);
        let times_us = changes.filter_map(|&(time_us, previous_lsn, lsn)| {
            (time_us >= commit_us && lsn > commit_lsn && previous_lsn < Some(end_lsn))
                .then_some(time_us)
        });
        match times_us.min() {
            Some(time_us) => {
                let overlaps_us = outages.iter().map(|outage| {
                    outage.end.min(time_us).saturating_sub(outage.start.max(commit_us))
                });
                let delay_us = (time_us - commit_us).saturating_sub(overlaps_us.sum());
                Some((delay_us as f64 / 1e3 - get_link_delay_ms(device)).max(0.0))
            }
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
        let create_change = |time_us, previous_lsn, lsn| Metric::Changed {
            device: 0,
            time_us,
            previous_lsn: Some(previous_lsn),
            lsn,
            keys: vec![7],
        };
        let (change, earlier_change) =
            (|| create_change(9_000_000, 55, 60), create_change(1_050_000, 40, 50));
        let end_at =
            |end_lsn| Metric::Committed { device: 0, time_us: 1_000_000, end_us: 0, end_lsn };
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
            ("no list changed", vec![return_at(500_000), convergence.clone()], None),
            ("a later change", vec![change(), end_at(55), convergence.clone()], None),
            ("a slow commit", vec![change(), end_at(56), convergence], Some(7_960.0)),
        ] {
            metrics.push(commit.clone());
            assert_eq!(measure_freshness(&metrics, &[], |_| 40.0).max, expected, "{name}");
            let outages = [0..2_000_000, 8_000_000..20_000_000];
            let expected = expected.map(|time_ms| time_ms - 2_000.0);
            assert_eq!(measure_freshness(&metrics, &outages, |_| 40.0).max, expected, "{name}");
        }
    }
}
