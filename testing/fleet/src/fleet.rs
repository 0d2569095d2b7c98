//! What each device is and when it reconnects. Every host computes the same fleet from the
//! workload and the seeded databases.

use anyhow::{Context, Result, bail, ensure};
use muster_plan::JsonObject;
use rand::Rng;
use rand::seq::SliceRandom;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use crate::random::create_random;
use crate::script::Simulation;
use crate::sql::Connection;
use crate::workload::{Arrival, Distribution, KeyMove, SMALL_FLEET_SIZE, Workload};

const FULL_DEVICE_COUNT_MIN: u32 = 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DevicePlan {
    pub index: u32,
    /// At the start of the run.
    pub shard: u32,
    /// The shard to which the workload moves its key.
    pub target_shard: Option<u32>,
    /// The device's row of `simulation.toml`'s `devices`.
    pub variables: JsonObject,
    /// When its link returns, from the start of the window; `None` if it stays online.
    pub arrival_s: Option<f64>,
    /// It has an empty store until it arrives.
    pub is_new: bool,
    pub backlog_size: u32,
    /// It stores everything, on disk.
    pub is_full: bool,
    /// It logs its rows for the checker, and not only their digests.
    pub is_sampled: bool,
}

impl DevicePlan {
    pub fn get_claims(&self) -> JsonObject {
        (self.variables.iter())
            .filter_map(|(name, value)| {
                Some((name.strip_prefix("auth_")?.to_owned(), value.clone()))
            })
            .collect()
    }

    pub fn get_shard_key(&self, claim: &str) -> Result<String> {
        let value = self.get_claims().remove(claim).with_context(|| format!("no claim {claim}"))?;
        Ok(value.as_str().map_or_else(|| value.to_string(), str::to_owned))
    }
}

pub async fn load_fleet(
    workload: &Workload,
    simulation: &Simulation,
    database_urls: &[String],
) -> Result<Vec<DevicePlan>> {
    ensure!(
        database_urls.len() == workload.server.shards as usize,
        "server.shards = {} needs as many --database-url arguments",
        workload.server.shards
    );
    let device_count = workload.dataset.devices as usize;
    let mut missing_count = device_count;
    let mut shard_rows = Vec::new();
    for url in database_urls {
        let resolve = |name: &str| match name {
            "devices" => Ok(device_count.into()),
            _ => bail!("the only parameter is :devices, not :{name}"),
        };
        let mut rows = (Connection::open(url).await?.query(&simulation.devices, resolve).await)
            .context("cannot run `devices` of simulation.toml")?;
        rows.truncate(missing_count);
        missing_count -= rows.len();
        shard_rows.push(rows);
    }
    ensure!(
        missing_count == 0,
        "`devices` of simulation.toml returns {} rows, but dataset.devices = {device_count}",
        device_count - missing_count
    );
    let mut fleet = plan_fleet(workload, simulation.group_claim.as_deref(), shard_rows);
    if let Some(KeyMove { key, shard, .. }) = &workload.key_move {
        let claim = simulation.shard_claim.as_ref().context("key_move needs a shard_claim")?;
        for device in fleet.iter_mut().filter(|device| device.shard != *shard) {
            device.target_shard = (device.get_shard_key(claim)? == *key).then_some(*shard);
        }
        ensure!(
            fleet.iter().any(|device| device.target_shard.is_some()),
            "no device outside key_move.shard = {shard} has key_move.key = {key:?}"
        );
    }
    Ok(fleet)
}

/// The outage takes the first devices of each shard, up to the end of a `group_claim` value.
fn plan_fleet(
    workload: &Workload,
    group_claim: Option<&str>,
    shard_rows: Vec<Vec<JsonObject>>,
) -> Vec<DevicePlan> {
    let mut fleet = Vec::new();
    let mut offline_indexes = Vec::new();
    for (shard, rows) in (0..).zip(shard_rows) {
        let get_group = |index: usize| rows.get(index)?.get(&format!("auth_{}", group_claim?));
        let mut count = (rows.len() as f64 * workload.outage.device_fraction).round() as usize;
        while count > 0 && get_group(count).is_some() && get_group(count) == get_group(count - 1) {
            count += 1;
        }
        offline_indexes.extend(fleet.len()..fleet.len() + count);
        let plans = (fleet.len() as u32..).zip(rows).map(|(index, variables)| DevicePlan {
            index,
            shard,
            target_shard: None,
            variables,
            arrival_s: None,
            is_new: false,
            backlog_size: 0,
            is_full: false,
            is_sampled: false,
        });
        fleet.extend(plans);
    }

    let mut random = create_random(workload.seed, "fleet", 0);
    offline_indexes.shuffle(&mut random);
    for (rank, &index) in offline_indexes.iter().enumerate() {
        let quantile = rank as f64 / offline_indexes.len() as f64;
        let window_fraction = match workload.outage.arrival {
            Arrival::Uniform => quantile,
            Arrival::FrontLoaded if quantile < 0.5 => quantile / 3.0,
            Arrival::FrontLoaded => (5.0 * quantile - 2.0) / 3.0,
            Arrival::Instant => 0.0,
        };
        let backlog = &workload.backlog;
        let size = match backlog.distribution {
            Distribution::Constant => backlog.mean,
            Distribution::Lognormal => {
                backlog.mean * (random.sample::<f64, _>(StandardNormal) - 0.5).exp()
            }
        };
        fleet[index].arrival_s = Some(window_fraction * workload.outage.reconnect_window_s);
        fleet[index].backlog_size = (size.round() as u32).min(backlog.max.unwrap_or(u32::MAX));
    }
    offline_indexes.shuffle(&mut random);
    let new_count = offline_indexes.len() as f64 * workload.outage.new_device_fraction;
    for &index in &offline_indexes[..new_count.round() as usize] {
        (fleet[index].is_new, fleet[index].backlog_size) = (true, 0);
    }

    let device_count = workload.dataset.devices;
    let is_small = device_count <= SMALL_FLEET_SIZE;
    let mut indexes = Vec::from_iter(0..fleet.len());
    indexes.shuffle(&mut random);
    let sample_fraction =
        workload.check.sample_fraction.unwrap_or(if is_small { 1.0 } else { 0.01 });
    for &index in indexes.iter().take((f64::from(device_count) * sample_fraction).ceil() as usize) {
        fleet[index].is_sampled = true;
    }
    // Devices that reconnect come first, so that full devices have settle times.
    indexes.sort_by_key(|&index| fleet[index].arrival_s.is_none());
    let full_count =
        workload.dataset.full_devices.unwrap_or(if is_small { device_count } else { 0 });
    for &index in indexes.iter().take(full_count.max(FULL_DEVICE_COUNT_MIN) as usize) {
        fleet[index].is_full = true;
    }
    fleet
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_fleet(device_count: u32, tables: &str) -> Vec<DevicePlan> {
        let text = format!("app = 'a'\n[dataset]\nrows = 1\ndevices = {device_count}\n{tables}");
        let create_row =
            |index: u32| JsonObject::from_iter([("auth_depot".into(), (index / 70).into())]);
        let rows = (0..device_count).map(create_row).collect();
        plan_fleet(
            &Workload::from_table(text.parse().unwrap(), &[]).unwrap(),
            Some("depot"),
            vec![rows],
        )
    }

    #[test]
    fn outage_takes_whole_depots_and_half_arrive_in_the_first_sixth() {
        let tables =
            "[outage]\ndevice_fraction = 0.5\nreconnect_window_s = 60\narrival = 'front_loaded'";
        let arrivals = Vec::from_iter(create_fleet(200, tables).iter().filter_map(|d| d.arrival_s));
        assert_eq!(arrivals.len(), 140);
        assert_eq!(arrivals.iter().filter(|&&arrival_s| arrival_s < 10.0).count(), 70);
        assert!(arrivals.iter().all(|&arrival_s| arrival_s < 60.0));
    }

    #[test]
    fn large_fleet_has_the_mean_backlog_ten_full_devices_and_a_sample() {
        let tables =
            "[outage]\ndevice_fraction = 1\n[backlog]\ndistribution = 'lognormal'\nmean = 60";
        let fleet = create_fleet(20_000, tables);
        let mean =
            fleet.iter().map(|device| f64::from(device.backlog_size)).sum::<f64>() / 20_000.0;
        assert!((58.0..62.0).contains(&mean), "{mean}");
        assert_eq!(fleet.iter().filter(|device| device.is_full).count(), 10);
        assert_eq!(fleet.iter().filter(|device| device.is_sampled).count(), 200);
    }
}
