//! One machine's part of a run, from the seed to the report. All machines take the same steps, and
//! wait for each other between them.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use muster_cluster::TemporaryDirectory;
use muster_plan::Catalog;
use muster_server::DevelopmentCredentials;
use tokio::sync::{mpsc, watch};

use super::RunOptions;
use super::convergence::ConvergenceProbe;
use super::exchange::Exchange;
use super::phases::{Phases, RunState, collect_progress};
use super::plan::{Plan, Roles};
use super::servers::Servers;
use super::shards::assign_shard_keys;
use crate::child::ChildRole;
use crate::fleet::{DevicePlan, load_fleet};
use crate::metrics::MetricsWriter;
use crate::roles::{DatabaseUrls, load_catalog};
use crate::schedule::{Schedule, ScheduleReceiver};
use crate::script::Simulation;
use crate::workload::Workload;

pub struct Machine {
    pub index: usize,
    pub plan: Plan,
    pub exchange: Exchange,
    pub options: RunOptions,
    pub workload: Workload,
    pub app_directory: PathBuf,
    pub output_directory: PathBuf,
    pub metrics: MetricsWriter,
    data_directory: TemporaryDirectory,
}

impl Machine {
    pub fn create(
        options: RunOptions,
        workload: Workload,
        plan: Plan,
        index: usize,
        exchange: Exchange,
    ) -> Result<Self> {
        if let Some(path) = options.report.as_ref().filter(|_| index == 0) {
            // A report from an earlier run must not pass for this one's.
            std::fs::write(path, "")
                .and_then(|()| std::fs::remove_file(path))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        let app_directory = options.workload.find_app_directory(&workload)?;
        let data_directory = TemporaryDirectory::create_in(&options.data_directory)?;
        let output_directory =
            options.output_directory.clone().unwrap_or(data_directory.get_path().join("output"));
        std::fs::create_dir_all(&output_directory)?;
        let is_empty = output_directory.read_dir()?.next().is_none();
        ensure!(is_empty, "--output-directory {} is not empty", output_directory.display());
        let metrics = MetricsWriter::create(&output_directory, "run")?;
        Ok(Self {
            index,
            plan,
            exchange,
            options,
            workload,
            app_directory,
            output_directory,
            metrics,
            data_directory,
        })
    }

    pub fn get_roles(&self) -> &Roles {
        &self.plan.machines[self.index]
    }

    pub fn get_host(&self) -> Ipv4Addr {
        self.exchange.list_hosts()[self.index]
    }

    pub fn get_data_directory(&self) -> &Path {
        self.data_directory.get_path()
    }

    fn get_credentials_directory(&self) -> PathBuf {
        self.get_data_directory().join("credentials")
    }

    /// The indexes of the machines of this machine's shards whose roles satisfy `is_selected`.
    pub fn list_shard_machines(&self, is_selected: fn(&Roles) -> bool) -> Vec<usize> {
        let is_listed =
            |roles: &Roles| roles.shards == self.get_roles().shards && is_selected(roles);
        (0..self.plan.machines.len()).filter(|&i| is_listed(&self.plan.machines[i])).collect()
    }

    pub fn find_primary_machine(&self) -> usize {
        self.list_shard_machines(|roles| roles.database_servers.contains(&0))[0]
    }

    /// Fails on every machine if it fails on one.
    pub async fn run_plan(&self) -> Result<()> {
        if self.plan.machines.len() > 1 {
            super::print_progress("waiting for the other machines to start with the same secret");
        }
        self.exchange.wait_for_start().await?;
        let mut exits = self.exchange.watch_exits();
        let failures = tokio::select! {
            biased;
            failures = self.run_steps() => failures?,
            Some(machine) = exits.next() => bail!("machine {machine} has failed"),
        };
        if self.index == 0 {
            // The others still have to read the outcome.
            exits.count().await;
        }
        ensure!(failures.is_empty(), "the run failed: {}", failures.join("; "));
        Ok(())
    }

    async fn run_steps(&self) -> Result<Vec<String>> {
        let input_digest = blake3::hash(format!("{:?}", (&self.workload, &self.plan)).as_bytes());
        let digests = self.exchange.gather_values("input", &input_digest.to_string()).await?;
        if let Some(machine) = digests.iter().position(|digest| *digest != digests[0]) {
            return Ok(vec![format!("machines 0 and {machine} have different workloads or plans")]);
        }
        let simulation = Simulation::load(&self.app_directory)?;
        self.share_credentials().await?;
        let mut servers = Servers::start_databases(self).await?;
        if self.index == 0 {
            let fleet = load_fleet(&self.workload, &simulation, &servers.database_urls).await?;
            assign_shard_keys(&simulation, &fleet, &servers.database_urls).await?;
            let catalog = load_catalog(&servers.database_urls[0]).await?;
            self.exchange.publish_value("fleet", &(fleet, String::from_utf8(catalog.to_json())?));
        }
        let (fleet, catalog): (Vec<DevicePlan>, String) =
            self.exchange.fetch_value(0, "fleet").await?;
        let catalog = Arc::new(Catalog::from_json(catalog.as_bytes())?);
        let node_urls = servers.start_nodes(self).await?;
        self.run_fleet(&servers, &fleet, catalog, &node_urls).await?;
        servers.stop_nodes().await?;
        self.exchange.wait_at_barrier("nodes stopped").await?;
        self.check_run(&fleet, &servers.database_urls).await
    }

    async fn share_credentials(&self) -> Result<()> {
        let directory = self.get_credentials_directory();
        if self.index > 0 {
            return self.fetch_directory(0, "credentials", &directory).await;
        }
        let hosts = self.exchange.list_hosts().into_iter().zip(&self.plan.machines);
        let hosts = hosts.filter(|(_, roles)| !roles.nodes.is_empty());
        DevelopmentCredentials::create(
            &directory,
            &Vec::from_iter(hosts.map(|h| h.0.to_string())),
        )?;
        self.publish_directory("credentials", &directory, &[""]).await
    }

    /// The arguments that every child process needs.
    pub fn list_role_arguments(&self, role: &str) -> Vec<String> {
        let output_directory = format!("--output-directory={}", self.output_directory.display());
        [vec![role.to_owned(), output_directory], self.options.workload.to_arguments()].concat()
    }

    /// The arguments that nodes and device hosts need.
    pub fn list_endpoint_arguments(&self, role: &str, data_directory: &Path) -> Vec<String> {
        let mut arguments = self.list_role_arguments(role);
        let credentials_directory = self.get_credentials_directory();
        arguments.push(format!("--credentials-directory={}", credentials_directory.display()));
        arguments.push(format!("--data-directory={}", data_directory.display()));
        arguments.extend(self.options.test_faults.iter().map(|fault| fault.to_argument()));
        arguments
    }

    /// `None` if this machine has all of several shards.
    fn get_only_shard(&self) -> Option<u32> {
        let shards = &self.get_roles().shards;
        (shards.len() == 1).then_some(shards.start)
    }

    /// The arguments of the device host and of the dispatcher, if this machine has them.
    fn list_writers(
        &self,
        processes: &[Vec<&DevicePlan>],
        catalog: &Catalog,
        node_urls: &[Vec<String>],
    ) -> Result<Vec<Vec<String>>> {
        let host = self.get_roles().device_host.map(|host_index| {
            let mut arguments = self.list_endpoint_arguments("devices", self.get_data_directory());
            arguments.push(format!("--host-index={host_index}"));
            arguments.extend(self.write_host_input(processes, catalog)?);
            arguments
                .extend(node_urls.iter().map(|urls| format!("--node-urls={}", urls.join(","))));
            anyhow::Ok(arguments)
        });
        let dispatcher = (self.find_primary_machine() == self.index).then(|| {
            let mut arguments = self.list_role_arguments("dispatcher");
            arguments.extend(self.get_only_shard().map(|shard| format!("--shard={shard}")));
            arguments.push(format!("--backlogs-path={}", self.get_backlogs_path().display()));
            let concurrency = self.plan.outage_concurrency;
            arguments.extend(concurrency.map(|count| format!("--outage-concurrency={count}")));
            arguments
        });
        Ok(host.transpose()?.into_iter().chain(dispatcher).collect())
    }

    /// Returns when the devices and the dispatchers of all machines have exited.
    async fn run_fleet(
        &self,
        servers: &Servers,
        fleet: &[DevicePlan],
        catalog: Arc<Catalog>,
        node_urls: &[Vec<String>],
    ) -> Result<()> {
        let database_urls = &servers.database_urls;
        let processes = self.assign_processes(fleet)?;
        let writers = self.list_writers(&processes, &catalog, node_urls)?;
        let queries_sql =
            std::fs::read_to_string(self.app_directory.join(muster_catalog::QUERIES_FILE))?;
        let probe = ConvergenceProbe::new(&queries_sql, catalog, fleet, database_urls);
        let schedule = &watch::Sender::new(Schedule::default());
        let state = &watch::Sender::new(RunState::new(self.get_roles()));
        let (sender, receiver) = mpsc::channel(1_024);
        let writers = writers.into_iter().map(async |arguments| {
            let mut command = ChildRole::create_command(self.get_roles().cpus.devices.as_deref());
            command.args(&arguments).envs([DatabaseUrls::to_variable(database_urls)]);
            let schedule = ScheduleReceiver(schedule.subscribe());
            let name = format!("muster-sim {}", arguments[0]);
            ChildRole::start(name, command, schedule, sender.clone())?.wait_for_exit().await
        });
        let devices = processes.concat();
        let phases = Phases { machine: self, servers, fleet, devices, schedule, state };
        let run_writers = async {
            tokio::try_join!(try_join_all(writers), phases.run_phases(probe))?;
            self.exchange.wait_at_barrier("writers exited").await
        };
        let watch = servers.watch_processes(ScheduleReceiver(schedule.subscribe()), &self.metrics);
        tokio::select! {
            result = run_writers => result,
            result = watch => result,
            () = collect_progress(receiver, state) => Ok(()),
        }
    }
}
