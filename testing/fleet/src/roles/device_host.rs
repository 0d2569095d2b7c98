//! The `devices` role: runs a share of the fleet as processes, and injects their faults.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use muster_checker::log::StoreOrigin;
use muster_cluster::{TemporaryDirectory, copy_directory};
use nix::sys::signal::Signal;
use rand::seq::IteratorRandom;
use tokio::sync::{mpsc, watch};

use super::{RoleArguments, TestFault};
use crate::child::{ChildRole, Progress};
use crate::device::ProcessConfig;
use crate::fleet::{DevicePlan, load_fleet};
use crate::metrics::{HostMetric, Metric, MetricsWriter};
use crate::process_faults::throttle_processes;
use crate::random::create_random;
use crate::reservations::{Backlog, store_backlogs};
use crate::schedule::{ScheduleReceiver, add_seconds, sleep_until};
use crate::script::Simulation;
use crate::workload::{Action, Fault, SMALL_FLEET_SIZE, Target, Workload};

/// Above [`SMALL_FLEET_SIZE`].
const LARGE_FLEET_DEVICES_PER_PROCESS: usize = 250;
/// The stores of light devices are here, on tmpfs.
pub const MEMORY_DIRECTORY: &str = "/dev/shm";

#[derive(Debug, clap::Args)]
pub struct DeviceHostArguments {
    #[command(flatten)]
    role: RoleArguments,
    /// The nodes of one shard, separated by commas. Repeat it for each shard.
    #[arg(long = "node-urls", required = true)]
    node_urls: Vec<String>,
    #[arg(long)]
    credentials_directory: PathBuf,
    #[command(flatten)]
    share: DeviceShare,
    /// Holds the stores of the full devices during the run.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    data_directory: PathBuf,
    #[arg(long = "test-fault", value_parser = TestFault::parse_argument)]
    test_faults: Vec<TestFault>,
}

/// The devices that one host runs.
#[derive(Debug, clap::Args)]
pub struct DeviceShare {
    /// Defaults to all shards.
    #[arg(long)]
    pub shard: Option<u32>,
    /// The host runs the processes whose index modulo `host_count` is `host_index`.
    #[arg(long)]
    pub host_index: usize,
    #[arg(long)]
    pub host_count: usize,
    #[arg(long)]
    pub devices_per_process: Option<NonZeroU32>,
}

impl DeviceShare {
    /// The devices of each of the host's processes. Consecutive devices share their large sets,
    /// which each process downloads once. Full and light devices are in separate processes.
    pub fn assign_processes<'a>(&self, fleet: &'a [DevicePlan]) -> Vec<Vec<&'a DevicePlan>> {
        let process_size = match self.devices_per_process {
            Some(count) => count.get() as usize,
            None if fleet.len() <= SMALL_FLEET_SIZE as usize => 1,
            None => LARGE_FLEET_DEVICES_PER_PROCESS,
        };
        let plans = fleet.iter().filter(|plan| self.shard.is_none_or(|shard| shard == plan.shard));
        let (full, light): (Vec<_>, Vec<_>) = plans.partition(|plan| plan.is_full);
        let processes = light.chunks(process_size).chain(full.chunks(process_size));
        let processes = processes.skip(self.host_index).step_by(self.host_count);
        processes.map(Vec::from).collect()
    }

    pub fn to_arguments(&self) -> Vec<String> {
        let Self { shard, host_index, host_count, devices_per_process } = self;
        let mut arguments =
            vec![format!("--host-index={host_index}"), format!("--host-count={host_count}")];
        arguments.extend(shard.map(|shard| format!("--shard={shard}")));
        arguments.extend(devices_per_process.map(|count| format!("--devices-per-process={count}")));
        arguments
    }
}

pub async fn run_device_host(arguments: DeviceHostArguments) -> Result<()> {
    let (role, host_index) = (&arguments.role, arguments.share.host_index);
    let schedule = ScheduleReceiver::read_standard_input();
    let workload = role.workload.load_workload()?;
    let app_directory = role.workload.find_app_directory(&workload)?;
    let simulation = Simulation::load(&app_directory)?;
    let fleet = load_fleet(&workload, &simulation, &role.databases.urls).await?;
    ensure!(
        arguments.node_urls.len() == role.databases.urls.len(),
        "--node-urls must be given once per shard"
    );
    let catalog = super::load_catalog(&role.databases.urls[0]).await?;
    let groups = arguments.share.assign_processes(&fleet);
    let plans = groups.concat();
    ensure!(!plans.is_empty(), "host {host_index} has no devices: lower devices_per_process");

    let disk_directory = TemporaryDirectory::create_in(&arguments.data_directory)?;
    let memory_directory = (plans.iter().any(|plan| !plan.is_full))
        .then(|| TemporaryDirectory::create_in(Path::new(MEMORY_DIRECTORY)))
        .transpose()?;
    let catalog_path = disk_directory.get_path().join("catalog.json");
    std::fs::write(&catalog_path, catalog.to_json())?;
    let add_store_directory = |plan: &&DevicePlan| {
        let parent = memory_directory.as_ref().filter(|_| !plan.is_full).unwrap_or(&disk_directory);
        ((*plan).clone(), parent.get_path().join(format!("store-{}", plan.index)))
    };
    let process_count = groups.len();

    let metrics = MetricsWriter::create(&role.output_directory, "host")?;
    let (sender, receiver) = mpsc::channel(1_024);
    let (backlogs_written, has_backlogs) = watch::channel(false);
    let split_urls = |urls: &String| urls.split(',').map(str::to_owned).collect();
    let faults = assign_faults(&workload, host_index, process_count);
    let processes = groups.iter().zip(faults).enumerate().map(|(index, (devices, faults))| {
        let process = DeviceProcess {
            config: ProcessConfig {
                workload: workload.clone(),
                app_directory: app_directory.clone(),
                catalog_path: catalog_path.clone(),
                credentials_directory: arguments.credentials_directory.clone(),
                output_directory: role.output_directory.clone(),
                node_urls: arguments.node_urls.iter().map(split_urls).collect(),
                test_faults: arguments.test_faults.clone(),
                devices: devices.iter().map(add_store_directory).collect(),
                restart_count: 0,
                store: StoreOrigin::Empty,
            },
            config_path: disk_directory.get_path().join(format!("process-{index}.json")),
            schedule: schedule.clone(),
            progress: sender.clone(),
        };
        process.supervise(faults, has_backlogs.clone())
    });
    // Unlike `try_join_all`, this reports a failure before the earlier processes have ended.
    let processes = FuturesUnordered::from_iter(processes).try_collect::<()>();
    drop(sender);
    let record_host = async {
        let reconnecting = || plans.iter().filter(|plan| plan.arrival_s.is_some());
        metrics.append(&Metric::Host(HostMetric {
            start_us: schedule.wait_for_time(|schedule| schedule.start_us).await,
            core_count: std::thread::available_parallelism()?.get(),
            device_count: plans.len(),
            full_device_count: plans.iter().filter(|plan| plan.is_full).count(),
            process_count,
            query_count: simulation.list_queries(&catalog).len(),
            reconnecting_devices: reconnecting().map(|plan| plan.index).collect(),
            reconnecting_full_devices: reconnecting()
                .filter(|p| p.is_full)
                .map(|p| p.index)
                .collect(),
        }))
    };
    let forward = forward_progress(receiver, role, &fleet, plans.len(), backlogs_written);
    tokio::try_join!(processes, record_host, forward)?;
    Ok(())
}

/// Stores the backlogs once all are written, and passes the other messages on.
async fn forward_progress(
    mut receiver: mpsc::Receiver<Progress>,
    role: &RoleArguments,
    fleet: &[DevicePlan],
    device_count: usize,
    backlogs_written: watch::Sender<bool>,
) -> Result<()> {
    let mut backlogs: Vec<Backlog> = Vec::new();
    while let Some(mut message) = receiver.recv().await {
        if let Progress::BacklogWritten(backlog) = &mut message {
            let reservations = std::mem::take(&mut backlog.reservations);
            backlogs.push(Backlog { reservations, ..*backlog });
            if backlogs.len() == device_count {
                for (shard, url) in (0..).zip(&role.databases.urls) {
                    let is_in_shard =
                        |backlog: &&Backlog| fleet[backlog.device as usize].shard == shard;
                    let shard_backlogs = Vec::from_iter(backlogs.iter().filter(is_in_shard));
                    store_backlogs(&muster_postgres::connect(url).await?, &shard_backlogs).await?;
                }
                backlogs_written.send_replace(true);
                message = Progress::BacklogsStored;
            }
        }
        message.print();
    }
    Ok(())
}

/// The faults of each process, in time order. A partition is the link's job.
fn assign_faults(workload: &Workload, host_index: usize, process_count: usize) -> Vec<Vec<&Fault>> {
    let mut random = create_random(workload.seed, "device faults", host_index as u64);
    let mut assigned = vec![Vec::new(); process_count];
    let mut faults = Vec::from_iter(&workload.faults);
    faults.retain(|fault| fault.target == Target::Devices && !fault.is_on_device_links());
    faults.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
    for fault in faults {
        let count = (process_count as f64 * fault.fraction).ceil() as usize;
        for index in (0..process_count).choose_multiple(&mut random, count) {
            assigned[index].push(fault);
        }
    }
    assigned
}

struct DeviceProcess {
    config: ProcessConfig,
    config_path: PathBuf,
    schedule: ScheduleReceiver,
    progress: mpsc::Sender<Progress>,
}

impl DeviceProcess {
    fn start(&self) -> Result<ChildRole> {
        std::fs::write(&self.config_path, serde_json::to_vec(&self.config)?)?;
        let mut command = ChildRole::create_command(None);
        command.arg("device-process").arg(&self.config_path);
        let name = format!("the process of device {}", self.config.devices[0].0.index);
        ChildRole::start(name, command, self.schedule.clone(), self.progress.clone())
    }

    async fn supervise(
        mut self,
        faults: Vec<&Fault>,
        mut has_backlogs: watch::Receiver<bool>,
    ) -> Result<()> {
        let mut child = self.start()?;
        if faults.iter().any(|fault| fault.action == Action::RestoreOldDisk) {
            child.run_while(has_backlogs.wait_for(|&has_backlogs| has_backlogs)).await??;
            child.send_signal(Signal::SIGSTOP)?;
            self.change_stores(|store| Ok(copy_directory(store, &store.with_extension("old"))?))
                .await?;
            child.send_signal(Signal::SIGCONT)?;
        }
        for fault in faults {
            let start_us = child.run_while(self.schedule.wait_for_time(|s| s.start_us)).await?;
            child.run_while(sleep_until(add_seconds(start_us, fault.at_s))).await?;
            let end_us = add_seconds(start_us, fault.at_s + fault.duration_s);
            if fault.action == Action::Pause {
                child.send_signal(Signal::SIGSTOP)?;
                sleep_until(end_us).await;
                child.send_signal(Signal::SIGCONT)?;
                continue;
            }
            if fault.action == Action::SlowCpu {
                throttle_processes(child.get_process_id()?, fault.cpu_fraction, end_us).await;
                continue;
            }
            child.kill().await?;
            self.config.restart_count += 1;
            self.config.store = match fault.action {
                Action::Wipe => {
                    self.change_stores(|store| Ok(std::fs::remove_dir_all(store)?)).await?;
                    StoreOrigin::Empty
                }
                Action::RestoreOldDisk => {
                    self.change_stores(|store| {
                        Ok(copy_directory(&store.with_extension("old"), store)?)
                    })
                    .await?;
                    // The device reads the id from the store.
                    StoreOrigin::Restored { last_local_id: 0 }
                }
                _ => StoreOrigin::Kept,
            };
            sleep_until(end_us).await;
            child = self.start()?;
        }
        child.wait_for_exit().await
    }

    async fn change_stores(&self, change: fn(&Path) -> Result<()>) -> Result<()> {
        let stores = Vec::from_iter(self.config.devices.iter().map(|device| device.1.clone()));
        let change_all = move || {
            (stores.iter())
                .try_for_each(|store| change(store).with_context(|| store.display().to_string()))
        };
        tokio::task::spawn_blocking(change_all).await?
    }
}
