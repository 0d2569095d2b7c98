//! The end of a run. Each checker takes a part of its shard's logs, and machine 0 merges the
//! parts and the metrics into the report.

use std::any::Any;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use muster_checker::{CheckInput, CheckReport, Part, ShardInput};
use muster_cluster::{
    ClusterOptions, MemberOptions, PortReservation, TemporaryDirectory, get_memory_size,
};
use nix::sys::statvfs::statvfs;

use super::database::Database;
use super::member::start_member;
use super::shards::describe_move;
use super::{Machine, print_progress};
use crate::fleet::DevicePlan;
use crate::metrics::{Metric, read_metrics};
use crate::report::Report;
use crate::roles::MEMORY_DIRECTORY;
use crate::workload::SMALL_FLEET_SIZE;

/// The replay database is disposable.
const REPLAY_SETTINGS: [(&str, &str); 4] = [
    ("fsync", "off"),
    ("full_page_writes", "off"),
    ("max_wal_size", "1GB"),
    ("min_wal_size", "80MB"),
];

fn get_history_path(directory: &Path, shard: u32) -> PathBuf {
    directory.join(format!("history-{shard}.jsonl"))
}

impl Machine {
    /// Returns the reasons why the run failed, on every machine.
    pub async fn check_run(
        &self,
        fleet: &[DevicePlan],
        database_urls: &[String],
    ) -> Result<Vec<String>> {
        print_progress("checking the logs");
        let (metrics, part) =
            tokio::try_join!(self.collect_metrics(), self.check_part(fleet, database_urls))?;
        let parts = self.exchange.gather_lists("check", part).await?;
        if self.index > 0 {
            return self.exchange.fetch_value(0, "failures").await;
        }
        let mut check = CheckReport::default();
        parts.into_iter().for_each(|part| check.merge(part));
        let report = Report::create(&self.workload, &metrics, check)?;
        if let Some(path) = &self.options.report {
            std::fs::write(path, serde_json::to_string_pretty(&report)? + "\n")
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        print_progress("the check has ended");
        print!("{report}");
        self.exchange.publish_value("failures", &report.failures);
        Ok(report.failures)
    }

    /// Returns the metrics of all machines on machine 0, and none on the others.
    async fn collect_metrics(&self) -> Result<Vec<Metric>> {
        let (mut metrics, output_directory) = (Vec::new(), &self.output_directory);
        if self.index > 0 {
            self.publish_directory("metrics", output_directory, &["metrics-"]).await?;
            return Ok(metrics);
        }
        try_join_all((1..self.plan.machines.len()).map(async |machine| {
            let directory = output_directory.join(format!("machine-{machine}"));
            self.fetch_directory(machine, "metrics", &directory).await
        }))
        .await?;
        read_metrics(output_directory, &mut metrics)?;
        if self.plan.machines.len() > 1 {
            let report = Report::create(&self.workload, &metrics, CheckReport::default())?;
            print_progress(&format!("measured, but not yet checked:{}", report.get_measurements()));
        }
        Ok(metrics)
    }

    /// Returns `None` unless this machine is a checker.
    async fn check_part(
        &self,
        fleet: &[DevicePlan],
        database_urls: &[String],
    ) -> Result<Option<CheckReport>> {
        let Some(index) = self.get_checker_index() else {
            if self.get_roles().device_host.is_some() {
                self.publish_logs().await?;
            }
            return Ok(None);
        };
        let own_shards = self.get_roles().shards.clone();
        let directory = TemporaryDirectory::create_in(self.get_replay_parent())?;
        let mut key_move = match &self.workload.key_move {
            Some(key_move) => Some(describe_move(key_move, fleet, database_urls).await?),
            None => None,
        };
        let seeds = own_shards.clone().chain(key_move.as_ref().map(|key_move| key_move.source));
        let replays = seeds.enumerate().map(|(index, shard)| {
            self.start_replay(shard, directory.get_path().join(format!("replay-{index}")))
        });
        let replays = try_join_all(replays);
        let (replays, log_directories) =
            tokio::try_join!(replays, self.collect_logs(database_urls))?;
        let file_system = statvfs(directory.get_path())?;
        let free_byte_count = file_system.blocks_available() * file_system.fragment_size();
        // The rest is for the growth of the copies, their WAL and the checker's own memory.
        let copy_byte_count_max = free_byte_count.min(get_memory_size()) / 2 / replays.len() as u64;
        let mut shards = vec![None; database_urls.len()];
        for (shard, (replay_database_url, _)) in own_shards.zip(&replays) {
            shards[shard as usize] = Some(ShardInput {
                database_url: database_urls[shard as usize].clone(),
                replay_database_url: replay_database_url.clone(),
                copy_byte_count_max,
                history_path: get_history_path(&log_directories[0], shard),
            });
        }
        if let Some(key_move) = &mut key_move {
            key_move.replay_database_url = replays[replays.len() - 1].0.clone();
        }
        print_progress("replaying the history");
        let part = Part { index, count: self.count_checkers() };
        let app_directory = self.app_directory.clone();
        let input = CheckInput { app_directory, log_directories, shards, key_move, part };
        Ok(Some(muster_checker::check(&input).await?))
    }

    /// A large fleet has just freed the tmpfs of its light devices, where a copy is fastest.
    fn get_replay_parent(&self) -> &Path {
        let is_large = self.workload.dataset.devices > SMALL_FLEET_SIZE;
        match is_large && self.plan.machines.len() == 1 {
            true => Path::new(MEMORY_DIRECTORY),
            false => self.get_data_directory(),
        }
    }

    /// Returns a directory with the logs of each device host. The first also has the histories.
    async fn collect_logs(&self, database_urls: &[String]) -> Result<Vec<PathBuf>> {
        let hosts = self.list_device_hosts();
        try_join_all(hosts.iter().map(async |&host| {
            if host != self.index {
                let directory = self.get_data_directory().join(format!("logs-{host}"));
                self.fetch_directory(host, "logs", &directory).await?;
                return Ok(directory);
            }
            for shard in self.get_roles().shards.clone().filter(|_| host == hosts[0]) {
                let path = get_history_path(&self.output_directory, shard);
                muster_checker::save_history(&database_urls[shard as usize], &path).await?;
            }
            self.publish_logs().await?;
            Ok(self.output_directory.clone())
        }))
        .await
    }

    async fn publish_logs(&self) -> Result<()> {
        self.publish_directory("logs", &self.output_directory, &["device-", "history-"]).await
    }

    /// Returns the URL of a new copy of the seed, and its server, which stops on drop.
    async fn start_replay(&self, shard: u32, directory: PathBuf) -> Result<(String, Box<dyn Any>)> {
        let settings = REPLAY_SETTINGS.map(|(name, value)| (name.into(), value.into())).into();
        if self.plan.has_separate_servers() {
            let port = PortReservation::reserve()?;
            let addresses = vec![SocketAddrV4::new(Ipv4Addr::LOCALHOST, port.get_port())];
            let options =
                MemberOptions { directory, addresses, index: 0, settings, cpu_affinity: None };
            let member = start_member(&self.obtain_seed_archive().await?, options).await?;
            return Ok((member.get_url().to_owned(), Box::new((member, port))));
        }
        let options =
            ClusterOptions { directory: Some(directory), settings, ..ClusterOptions::default() };
        let database =
            Database::start_from_seed(&self.workload, &self.app_directory, shard, options).await?;
        Ok((database.url.clone(), Box::new(database)))
    }
}
