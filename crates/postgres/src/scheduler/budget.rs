//! A node's part of its shard's database connections.

use muster_stream::SchedulingClass;

use crate::Options;

/// More statements at once only cost the primary CPU (journal/connection-budget.md).
const DEFAULT_CONNECTION_COUNT_MAX: usize = 80;
/// A node has this many connections of each class, so that a slow statement leaves one to the others.
const SIZE_MIN: usize = 2;
/// The read connections beside those for fetches and scans, as for evaluations.
const OTHER_READ_COUNT: usize = 3;

/// What the budget depends on, apart from the node's options.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardSize {
    pub node_count: usize,
    /// The primary's setting.
    pub max_connections: usize,
}

/// The most connections of one class that may be in use for each purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Limits {
    pub size: usize,
    pub slow_count: usize,
    pub scan_count: usize,
}

impl Limits {
    /// Slow statements and scans together leave the other connections to quick statements.
    pub fn get_long_count(&self) -> usize {
        (self.size - self.size.div_ceil(4)).max(1)
    }

    /// The same limits within at most `size` connections.
    pub fn restrict(self, size: usize) -> Self {
        let limits = Self { size: self.size.min(size), ..self };
        Self {
            slow_count: self.slow_count.min(SchedulingClass::get_slow_fetch_count_max(limits.size)),
            scan_count: self.scan_count.min(limits.get_long_count() - 1).max(1),
            ..limits
        }
    }
}

/// The connections of one node, for reads and pushes together.
pub(super) fn get_share(options: &Options, shard: ShardSize) -> usize {
    let default_count = DEFAULT_CONNECTION_COUNT_MAX.min(shard.max_connections / 2);
    options.shard_connection_count.unwrap_or(default_count) / shard.node_count.max(1)
}

/// The limits of each [`super::Class`], in that order. Pushes get `requested_write_count` connections,
/// but at least two fifths of the node's share and at most three quarters.
pub(super) fn divide_budget(
    options: &Options,
    shard: ShardSize,
    requested_write_count: usize,
) -> [Limits; 3] {
    let share = get_share(options, shard);
    // `read_key_count_max` gives each push the lock table entries of three connections.
    let write_count = requested_write_count
        .min(share.saturating_sub((share / 4).max(SIZE_MIN)))
        .min(shard.max_connections / 3 / shard.node_count.max(1))
        .max((share * 2 / 5).max(SIZE_MIN))
        .min(options.push_connection_count.max(1));
    let reads = Limits {
        size: options.fetch_connection_count + options.scan_connection_count + OTHER_READ_COUNT,
        // An engine has one more slow fetch in flight, which makes the others take turns.
        slow_count: SchedulingClass::get_slow_fetch_count_max(options.fetch_connection_count)
            .min(muster_stream::SLOW_READ_COUNT_MAX),
        scan_count: options.scan_connection_count,
    };
    [
        reads.restrict(share.saturating_sub(write_count).max(SIZE_MIN)),
        Limits {
            size: write_count,
            slow_count: SchedulingClass::get_slow_count_max(write_count),
            scan_count: 0,
        },
        Limits { size: 1, slow_count: 1, scan_count: 0 },
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_stay_within_the_budget_and_keep_a_connection_for_quick_statements() {
        let options = Options { push_connection_count: 64, ..Options::new("") };
        for (max_connections, budget) in [(40, 20), (100, 50), (300, 80), (5000, 80)] {
            for (node_count, requested_count) in
                (1..=64).flat_map(|node_count| [0, 5, 1000].map(|count| (node_count, count)))
            {
                let shard = ShardSize { node_count, max_connections };
                let [reads, writes, _] = divide_budget(&options, shard, requested_count);
                let total = node_count * (reads.size + writes.size);
                assert!(total <= budget.max(4 * node_count), "{node_count} nodes have {total}");
                assert!(node_count * writes.size <= (max_connections / 3).max(2 * node_count));
                for limits in [reads, writes] {
                    assert!(limits.get_long_count() < limits.size, "{limits:?}");
                    assert!((1..limits.size).contains(&limits.slow_count), "{limits:?}");
                }
                assert!(reads.scan_count < reads.get_long_count().max(2), "{reads:?}");
            }
        }
    }
}
