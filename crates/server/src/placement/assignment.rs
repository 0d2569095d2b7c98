//! Assigns placement keys to nodes: rendezvous hashing with bounded load.
//!
//! The result depends only on the table of group sizes and the nodes' URLs, so every node computes the same one.

use foldhash::HashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::group_sizes::GroupSizes;

/// A node is first for at most this multiple of an even share of the devices.
const FIRST_LOAD_FACTOR: f64 = 1.05;
/// The same for the second nodes of one node's devices.
const SECOND_LOAD_FACTOR: f64 = 1.15;
/// Differences of this many devices are not worth another copy of a group's views.
const LOAD_SLACK: usize = 8;

/// The indexes of `urls` in the order that `key` prefers.
pub(crate) fn rank_nodes(urls: &[String], key: u64) -> Vec<usize> {
    let mut indexes = Vec::from_iter(0..urls.len());
    indexes.sort_by_cached_key(|&index| xxh3_64_with_seed(urls[index].as_bytes(), key));
    indexes
}

/// Some or all of the devices of one key.
#[derive(Clone, Copy)]
struct Share {
    key: u64,
    device_count: usize,
}

#[derive(Default)]
pub(super) struct Assignment {
    pub urls: Vec<String>,
    /// By key: the first and the second node of each share, and its device count.
    shares: HashMap<u64, Vec<([usize; 2], usize)>>,
}

impl Assignment {
    /// `urls` is sorted.
    pub fn new(urls: Vec<String>, group_sizes: &GroupSizes) -> Self {
        let mut shares = HashMap::<u64, Vec<_>>::default();
        let keys = group_sizes
            .device_counts
            .iter()
            .map(|(&key, &count)| Share { key, device_count: count });
        let firsts = distribute_shares(keys.collect(), &urls, None, FIRST_LOAD_FACTOR);
        for (first, element) in firsts.into_iter().enumerate() {
            let seconds = distribute_shares(element, &urls, Some(first), SECOND_LOAD_FACTOR);
            for (second, item) in seconds.into_iter().enumerate() {
                for Share { key, device_count } in item {
                    shares.entry(key).or_default().push(([first, second], device_count));
                }
            }
        }
        Self { urls, shares }
    }

    /// Every URL, in the order in which the subject's devices should try them.
    pub fn rank_urls(&self, key: u64, subject_hash: u64) -> impl Iterator<Item = &String> {
        let mut ranking = rank_nodes(&self.urls, key);
        if let Some([first, second]) = self.find_share(key, subject_hash) {
            ranking.sort_by_key(|&node| (node != first, node != second));
        }
        ranking.into_iter().map(|node| &self.urls[node])
    }

    fn find_share(&self, key: u64, subject_hash: u64) -> Option<[usize; 2]> {
        let shares = self.shares.get(&key)?;
        let total: usize = shares.iter().map(|(_, count)| count).sum();
        // Unlike a remainder, this moves few subjects when the counts change a little.
        let offset = ((u128::from(subject_hash) * total as u128) >> u64::BITS) as usize;
        let mut end = 0;
        shares.iter().find_map(|&(nodes, count)| {
            end += count;
            (offset < end).then_some(nodes)
        })
    }
}

/// Returns the shares of each node. In round N, whatever has not fitted so far tries its key's Nth
/// node. Small shares go first, so that few keys are split or displaced.
fn distribute_shares(
    mut shares: Vec<Share>,
    urls: &[String],
    excluded_node: Option<usize>,
    load_factor: f64,
) -> Vec<Vec<Share>> {
    let node_count = urls.len() - usize::from(excluded_node.is_some());
    let total: usize = shares.iter().map(|share| share.device_count).sum();
    let capacity = (total as f64 / node_count.max(1) as f64 * load_factor) as usize + LOAD_SLACK;
    let (mut free_counts, mut assigned) = (vec![capacity; urls.len()], vec![vec![]; urls.len()]);
    shares.retain(|share| share.device_count > 0);
    shares.sort_by_key(|share| (share.device_count.ilog2(), share.key));
    for round in 0..node_count {
        shares.retain_mut(|share| {
            let mut ranking = rank_nodes(urls, share.key);
            ranking.retain(|&node| Some(node) != excluded_node);
            let node = ranking[round];
            let device_count = share.device_count.min(free_counts[node]);
            if device_count > 0 {
                assigned[node].push(Share { device_count, ..*share });
            }
            free_counts[node] -= device_count;
            share.device_count -= device_count;
            share.device_count > 0
        });
    }
    assigned
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::Profile;
    use crate::placement::tests::{create_group, create_profile};

    const DEVICE_COUNT: usize = 9000;

    /// Depot 0 has a third of the devices, and 100 others share the rest.
    fn create_fleet() -> Vec<Profile> {
        (0..DEVICE_COUNT as i64)
            .map(|user| create_profile(user, (user % 150 - 49).max(0)))
            .collect()
    }

    /// The first and the second node of each device.
    fn place_fleet(fleet: &[Profile], node_count: usize) -> Vec<[usize; 2]> {
        let claim = Some(create_group("depot", 0).claim);
        let get_key = |profile: &Profile| profile.find_key(claim).unwrap();
        let group_sizes = GroupSizes::new(claim, fleet.iter().map(|profile| (get_key(profile), 1)));
        let assignment =
            Assignment::new((0..node_count).map(|n| n.to_string()).collect(), &group_sizes);
        let place_device = |profile| {
            let mut urls = assignment.rank_urls(get_key(profile), profile.subject_hash);
            std::array::from_fn(|_| urls.next().unwrap().parse().unwrap())
        };
        fleet.iter().map(place_device).collect()
    }

    #[test]
    fn nodes_are_balanced_and_a_dead_nodes_devices_spread_over_the_survivors() {
        for node_count in 2..=8 {
            let mut counts = vec![vec![0; node_count]; node_count];
            for [first, second] in place_fleet(&create_fleet(), node_count) {
                counts[first][second] += 1;
            }
            for (first, seconds) in counts.iter().enumerate() {
                let load: usize = seconds.iter().sum();
                assert!(load <= DEVICE_COUNT / node_count * 115 / 100, "{counts:?}");
                let second_load_max = load / (node_count - 1) * 14 / 10;
                assert!(seconds.iter().all(|&count| count <= second_load_max), "{counts:?}");
                assert_eq!(seconds[first], 0);
            }
        }
    }

    #[test]
    fn few_devices_move_when_a_node_is_added_or_the_fleet_grows() {
        let fleet = create_fleet();
        let before = place_fleet(&fleet[..DEVICE_COUNT * 9 / 10], 4);
        let count_moved = |node_count| {
            let after = place_fleet(&fleet, node_count);
            before.iter().zip(after).filter(|(old, new)| old[0] != new[0]).count()
        };
        assert!(count_moved(4) < before.len() / 50, "{}", count_moved(4));
        // A fifth must move to the new node.
        assert!(count_moved(5) < before.len() * 35 / 100, "{}", count_moved(5));
    }
}
