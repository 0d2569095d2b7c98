//! The `devices` role: runs a share of the fleet as processes, and injects their faults.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, TryStreamExt};
use muster_checker::log::StoreOrigin;
use muster_cluster::{TemporaryDirectory, copy_directory};
use muster_plan::Catalog;
use nix::sys::signal::Signal;
use rand::seq::IteratorRandom;
use tokio::sync::{mpsc, watch};

use super::{RoleArguments, TestFault};
use crate::child::{ChildRole, Progress};
use crate::device::ProcessConfig;
use crate::fleet::DevicePlan;
use crate::metrics::{HostMetric, Metric, MetricsWriter};
use crate::process_faults::throttle_processes;
use crate::random::create_random;
use crate::schedule::{ScheduleReceiver, add_seconds, sleep_until};
use crate::script::Simulation;
use crate::workload::{Action, Fault, Target, Workload};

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
    /// Among the device hosts of its shards.
    #[arg(long)]
    host_index: usize,
    /// A JSON array with the devices of each process. A host needs no database connection.
    #[arg(long)]
    processes_path: PathBuf,
    #[arg(long)]
    catalog_path: PathBuf,
    /// Holds the stores of the full devices during the run.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    data_directory: PathBuf,
    #[arg(long = "test-fault", value_parser = TestFault::parse_argument)]
    test_faults: Vec<TestFault>,
}

pub async fn run_device_host(arguments: DeviceHostArguments) -> Result<()> {
    let (role, host_index) = (&arguments.role, arguments.host_index);
    let schedule = ScheduleReceiver::read_standard_input();
    let workload = role.workload.load_workload()?;
    let app_directory = role.workload.find_app_directory(&workload)?;
    let simulation = Simulation::load(&app_directory)?;
    let catalog = Catalog::from_json(&std::fs::read(&arguments.catalog_path)?)?;
    let groups: Vec<Vec<DevicePlan>> =
        serde_json::from_slice(&std::fs::read(&arguments.processes_path)?)?;
    let plans = groups.concat();

    let disk_directory = TemporaryDirectory::create_in(&arguments.data_directory)?;
    let memory_directory = (plans.iter().any(|plan| !plan.is_full))
        .then(|| TemporaryDirectory::create_in(Path::new(MEMORY_DIRECTORY)))
        .transpose()?;
    let add_store_directory = |plan: &DevicePlan| {
        let parent = memory_directory.as_ref().filter(|_| !plan.is_full).unwrap_or(&disk_directory);
        (plan.clone(), parent.get_path().join(format!("store-{}", plan.index)))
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
                catalog_path: arguments.catalog_path.clone(),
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
    let forward = forward_progress(receiver, plans.len(), backlogs_written).map(Ok);
    tokio::try_join!(processes, record_host, forward)?;
    Ok(())
}

/// Passes the messages on, and sets `backlogs_written` when all devices have written theirs.
async fn forward_progress(
    mut receiver: mpsc::Receiver<Progress>,
    device_count: usize,
    backlogs_written: watch::Sender<bool>,
) {
    let mut backlog_count = 0;
    while let Some(message) = receiver.recv().await {
        if let Progress::BacklogWritten(_) = message {
            backlog_count += 1;
            backlogs_written.send_replace(backlog_count == device_count);
        }
        message.print();
    }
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
