//! How a shard's device hosts share its devices, the check and the database's connections.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use muster_plan::Catalog;

use super::Machine;
use crate::fleet::DevicePlan;
use crate::reservations::Backlog;
use crate::workload::SMALL_FLEET_SIZE;

/// Above [`SMALL_FLEET_SIZE`].
const LARGE_FLEET_DEVICES_PER_PROCESS: usize = 250;
/// Each checker copies all logs of its shard and has a replay database. Also the number of device
/// hosts that query a shard's database at the same time.
const CHECKER_COUNT_MAX: usize = 5;

impl Machine {
    pub fn list_device_hosts(&self) -> Vec<usize> {
        self.list_shard_machines(|roles| roles.device_host.is_some())
    }

    /// The first device hosts of a shard check it.
    pub fn get_checker_index(&self) -> Option<usize> {
        self.get_roles().device_host.filter(|&index| index < CHECKER_COUNT_MAX)
    }

    pub fn count_checkers(&self) -> usize {
        self.list_device_hosts().len().min(CHECKER_COUNT_MAX)
    }

    /// The devices of each of this machine's processes. Consecutive devices share their large sets,
    /// which each process downloads once. Full and light devices are in separate processes.
    pub fn assign_processes<'a>(
        &self,
        fleet: &'a [DevicePlan],
    ) -> Result<Vec<Vec<&'a DevicePlan>>> {
        let Some(host_index) = self.get_roles().device_host else { return Ok(Vec::new()) };
        let process_size = match self.plan.devices_per_process {
            Some(count) => count.get() as usize,
            None if fleet.len() <= SMALL_FLEET_SIZE as usize => 1,
            None => LARGE_FLEET_DEVICES_PER_PROCESS,
        };
        let plans = fleet.iter().filter(|plan| self.get_roles().shards.contains(&plan.shard));
        let (full, light): (Vec<_>, Vec<_>) = plans.partition(|plan| plan.is_full);
        let processes = light.chunks(process_size).chain(full.chunks(process_size));
        let processes = processes.skip(host_index).step_by(self.list_device_hosts().len());
        let processes = Vec::from_iter(processes.map(Vec::from));
        ensure!(
            !processes.is_empty(),
            "host {host_index} has no devices: lower devices_per_process"
        );
        Ok(processes)
    }

    /// Writes the input files of the `devices` role, and returns the arguments that name them.
    pub fn write_host_input(
        &self,
        processes: &[Vec<&DevicePlan>],
        catalog: &Catalog,
    ) -> Result<[String; 2]> {
        let [processes_path, catalog_path] =
            ["processes.json", "catalog.json"].map(|name| self.get_data_directory().join(name));
        std::fs::write(&processes_path, serde_json::to_vec(processes)?)?;
        std::fs::write(&catalog_path, catalog.to_json())?;
        Ok([
            format!("--processes-path={}", processes_path.display()),
            format!("--catalog-path={}", catalog_path.display()),
        ])
    }

    pub fn get_backlogs_path(&self) -> PathBuf {
        self.get_data_directory().join("backlogs.json")
    }

    /// Publishes this machine's `backlogs`. A dispatcher's machine collects those of its shards.
    pub async fn share_backlogs(&self, backlogs: &[Backlog]) -> Result<()> {
        self.exchange.publish_value("backlogs", &backlogs);
        if self.find_primary_machine() != self.index {
            return Ok(());
        }
        let fetch = |host| self.exchange.fetch_value::<Vec<Backlog>>(host, "backlogs");
        let mut backlogs =
            try_join_all(self.list_device_hosts().into_iter().map(fetch)).await?.concat();
        backlogs.sort_by_key(|backlog| backlog.device);
        Ok(std::fs::write(self.get_backlogs_path(), serde_json::to_vec(&backlogs)?)?)
    }

    /// Runs `step` on at most [`CHECKER_COUNT_MAX`] device hosts of a shard at a time, so that any
    /// number of them stays within `max_connections`.
    pub async fn run_database_step(
        &self,
        name: &str,
        step: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let host_index = self.get_roles().device_host;
        if let Some(previous) = host_index.and_then(|index| index.checked_sub(CHECKER_COUNT_MAX)) {
            self.exchange.fetch_value::<()>(self.list_device_hosts()[previous], name).await?;
        }
        step.await?;
        self.exchange.publish_value(name, &());
        Ok(())
    }
}
