//! The sizes of the groups, on which the nodes of a shard agree through `muster.censuses`.
//!
//! Each node reports its connected devices there. Placement uses only the *active* table of group sizes, which
//! any node replaces with the sum of the reports once the fleet has grown and settled. An outage
//! and the storm after it therefore move no device.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio_postgres::types::Type;

use crate::ServerError;
use crate::connections::session::lock;
use crate::node::Node;

const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
/// Smaller groups than the largest this many are spread evenly enough by their hashes.
const KEY_COUNT_MAX: usize = 2048;
/// A table of group sizes is active if more than this fraction of the devices is new in it.
const GROWTH_MIN: f64 = 0.1;
/// The fleet has settled if at most this fraction has connected since the last exchange.
const SETTLED_GROWTH_MAX: f64 = 0.02;
/// The `url` of the active table of group sizes.
const ACTIVE_GROUP_SIZES: &str = "";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct GroupSizes {
    /// The hash of the placement claim's name.
    pub claim: Option<u64>,
    /// By [`super::profile::Group::key`].
    pub device_counts: BTreeMap<u64, usize>,
}

impl GroupSizes {
    pub fn new(claim: Option<u64>, counts: impl Iterator<Item = (u64, usize)>) -> Self {
        let mut sums = foldhash::HashMap::<u64, usize>::default();
        counts.for_each(|(key, count)| *sums.entry(key).or_default() += count);
        let mut largest = Vec::from_iter(sums);
        largest.sort_unstable_by_key(|&(key, count)| (std::cmp::Reverse(count), key));
        Self { claim, device_counts: largest.into_iter().take(KEY_COUNT_MAX).collect() }
    }

    pub fn count_devices(&self) -> usize {
        self.device_counts.values().sum()
    }

    /// The sum of the reports that have the claim of the largest one.
    fn sum_reports(reports: &[Self]) -> Self {
        let largest = reports.iter().max_by_key(|report| (report.count_devices(), report.claim));
        let claim = largest.and_then(|report| report.claim);
        let matching = reports.iter().filter(|report| report.claim == claim);
        Self::new(claim, matching.flat_map(|report| report.device_counts.clone()))
    }

    /// The fraction of its devices that `earlier` lacks.
    fn measure_growth(&self, earlier: &Self) -> f64 {
        let count_new = |(key, count): (&u64, &usize)| {
            count.saturating_sub(*earlier.device_counts.get(key).unwrap_or(&0))
        };
        let new_count: usize = self.device_counts.iter().map(count_new).sum();
        new_count as f64 / self.count_devices().max(1) as f64
    }

    /// A few devices in an outage, or at night, say little about the fleet.
    fn should_replace(&self, active: &Self, previous: &Self) -> bool {
        self.measure_growth(active) > GROWTH_MIN
            && self.measure_growth(previous) <= SETTLED_GROWTH_MAX
            && 2 * self.count_devices() >= active.count_devices()
    }

    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a map of known length can be serialized")
    }
}

pub(crate) async fn exchange_censuses(node: Arc<Node>) {
    let mut previous = GroupSizes::default();
    loop {
        // The registry reports this connection's failures.
        previous = exchange_group_sizes(&node, &previous).await.unwrap_or_default();
        tokio::time::sleep(EXCHANGE_INTERVAL).await;
    }
}

/// Returns the sum of the reports. `previous` is the result of the last call.
async fn exchange_group_sizes(
    node: &Node,
    previous: &GroupSizes,
) -> Result<GroupSizes, ServerError> {
    let (claim, sessions) = (node.find_placement_claim(), node.sessions.list_sessions());
    let keys = sessions.iter().filter_map(|session| session.profile.find_key(claim));
    write_group_sizes(node, &node.url, &GroupSizes::new(claim, keys.map(|key| (key, 1)))).await?;

    let sql = "SELECT url = $1, census FROM muster.censuses
        WHERE url = $1 OR url IN (SELECT url FROM muster.live_nodes)";
    let (mut active, mut reports) = (None, Vec::new());
    for row in node.control.query(sql, &[(&ACTIVE_GROUP_SIZES, Type::TEXT)]).await? {
        let group_sizes = postcard::from_bytes::<GroupSizes>(row.get(1)).ok();
        if row.get(0) { active = group_sizes } else { reports.extend(group_sizes) }
    }
    let current = GroupSizes::sum_reports(&reports);
    // A failover empties the table.
    let mut group_sizes =
        active.clone().unwrap_or_else(|| lock(&node.router).get_group_sizes().clone());
    if current.should_replace(&group_sizes, previous) {
        group_sizes = current.clone();
    }
    if active.as_ref() != Some(&group_sizes) && group_sizes.claim.is_some() {
        write_group_sizes(node, ACTIVE_GROUP_SIZES, &group_sizes).await?;
    }
    lock(&node.router).set_group_sizes(group_sizes);
    Ok(current)
}

async fn write_group_sizes(
    node: &Node,
    url: &str,
    group_sizes: &GroupSizes,
) -> Result<(), ServerError> {
    let sql = "
        WITH expiry AS (
            DELETE FROM muster.censuses WHERE url IN (
                SELECT url FROM muster.censuses
                WHERE url NOT IN ($1, $3) AND url NOT IN (SELECT url FROM muster.nodes)
                FOR UPDATE SKIP LOCKED))
        INSERT INTO muster.censuses AS old VALUES ($1, $2)
        ON CONFLICT (url) DO UPDATE SET census = $2 WHERE old.census <> $2";
    let encoded = group_sizes.encode();
    let parameters = [
        (&url as _, Type::TEXT),
        (&encoded as _, Type::BYTEA),
        (&ACTIVE_GROUP_SIZES as _, Type::TEXT),
    ];
    node.control.query(sql, &parameters).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_group_sizes(group_size: usize) -> GroupSizes {
        GroupSizes::new(Some(1), (0..10).map(|key| (key, group_size)))
    }

    #[test]
    fn group_sizes_are_replaced_only_after_the_fleet_has_grown_and_settled() {
        let active = create_group_sizes(100);
        let is_replaced = |previous, current| {
            create_group_sizes(current).should_replace(&active, &create_group_sizes(previous))
        };
        assert!(!is_replaced(0, 0) && !is_replaced(60, 60) && !is_replaced(105, 105));
        assert!(!is_replaced(150, 200));
        assert!(is_replaced(200, 200));
    }
}
