//! Takes a run through its phases, each as soon as the one before is complete on all machines.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::FutureExt;
use futures_util::future::try_join_all;
use muster_checker::log::get_time_us;
use muster_cluster::SupervisedProcess;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, interval_at};

use super::convergence::ConvergenceProbe;
use super::faults::{inject_faults, save_old_disks};
use super::plan::Roles;
use super::servers::Servers;
use super::{Machine, print_progress};
use crate::child::{Progress, ResultSummary};
use crate::fleet::DevicePlan;
use crate::reservations::Backlog;
use crate::schedule::{Schedule, add_duration, add_seconds, get_deadline_us, sleep_until};
use crate::workload::Views;

const PRINT_INTERVAL: Duration = Duration::from_secs(5);
/// The first sync fails if no device finishes it for this long.
const SYNC_STALL_TIMEOUT: Duration = Duration::from_secs(600);
/// The same for a workload without faults, whose first sync includes indexing.
const INDEXING_STALL_TIMEOUT: Duration = Duration::from_secs(1_800);
/// Lets every process learn the start of the window before it comes.
const START_DELAY: Duration = Duration::from_secs(1);
/// The probe cannot compare a light device's large sets, whose deltas come every 2 s.
const LIGHT_SET_DELAY: Duration = Duration::from_secs(5);
const WARM_VIEW_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// What this machine's child processes have reported so far.
#[derive(Default)]
pub struct RunState {
    synced: HashSet<u32>,
    backlogs: Vec<Backlog>,
    has_outage_writes: bool,
    has_dispatcher_stopped: bool,
    settled: HashSet<u32>,
    idle: HashMap<u32, Vec<ResultSummary>>,
}

impl RunState {
    /// The steps of a role that the machine does not have are complete.
    pub fn new(roles: &Roles) -> Self {
        let has_dispatcher = roles.database_servers.contains(&0);
        Self {
            has_outage_writes: !has_dispatcher,
            has_dispatcher_stopped: !has_dispatcher,
            ..Self::default()
        }
    }
}

/// Never returns.
pub async fn collect_progress(
    mut receiver: mpsc::Receiver<Progress>,
    state: &watch::Sender<RunState>,
) {
    while let Some(progress) = receiver.recv().await {
        state.send_modify(|state| match progress {
            Progress::Synced { device } => _ = state.synced.insert(device),
            Progress::BacklogWritten(backlog) => state.backlogs.push(backlog),
            Progress::OutageWritten => state.has_outage_writes = true,
            Progress::DispatcherStopped => state.has_dispatcher_stopped = true,
            Progress::Settled { device } => _ = state.settled.insert(device),
            Progress::Idle { device, results } => _ = state.idle.insert(device, results),
        });
    }
    std::future::pending().await
}

pub struct Phases<'a> {
    pub machine: &'a Machine,
    pub servers: &'a Servers,
    pub fleet: &'a [DevicePlan],
    /// The devices of this machine.
    pub devices: Vec<&'a DevicePlan>,
    pub schedule: &'a watch::Sender<Schedule>,
    pub state: &'a watch::Sender<RunState>,
}

impl Phases<'_> {
    pub async fn run_phases(&self, probe: ConvergenceProbe<'_>) -> Result<()> {
        print_progress(&format!("first sync of {} devices", self.fleet.len()));
        let describe = |state: &RunState| format!("{} devices have synced", state.synced.len());
        tokio::select! {
            () = self.wait_until(|state| state.synced.len() == self.devices.len(), describe) => {}
            () = self.wait_for_sync_stall() => bail!("the first sync stalled: {}", describe(&self.state.borrow())),
        }
        self.machine.exchange.wait_at_barrier("synced").await?;
        save_old_disks(&self.machine.workload, self.servers).await?;
        self.run_outage().await?;
        if self.machine.workload.server.views == Views::Cold {
            print_progress("restarting every node with an empty disk");
            let processes = || self.servers.nodes.iter().map(|node| &node.process);
            try_join_all(processes().map(|item| item.control(SupervisedProcess::wipe))).await?;
            self.machine.exchange.wait_at_barrier("nodes wiped").await?;
            try_join_all(processes().map(|item| item.control(SupervisedProcess::restart))).await?;
            try_join_all(self.servers.nodes.iter().map(|node| node.wait_until_ready())).await?;
        } else if self.machine.workload.server.views == Views::Warm {
            self.wait_for_warm_views().await?;
        }
        self.run_window(probe).await
    }

    /// Waits until all machines are ready for `phase`, and returns when the last one was.
    async fn agree_on_time(&self, phase: &str) -> Result<u64> {
        let times_us = self.machine.exchange.gather_values(phase, &get_time_us()).await?;
        Ok(times_us.into_iter().fold(0, u64::max))
    }

    fn count_offline_devices(&self) -> usize {
        self.fleet.iter().filter(|plan| plan.arrival_s.is_some()).count()
    }

    async fn run_outage(&self) -> Result<()> {
        let outage_us = self.agree_on_time("outage").await?;
        let write_count: u64 = self.fleet.iter().map(|plan| u64::from(plan.backlog_size)).sum();
        print_progress(&format!(
            "outage: {} devices go offline and make {write_count} writes",
            self.count_offline_devices()
        ));
        self.schedule.send_modify(|schedule| schedule.outage_us = Some(outage_us));
        let describe = |state: &RunState| {
            format!("{} devices are writing", self.devices.len() - state.backlogs.len())
        };
        self.wait_until(|state| state.backlogs.len() == self.devices.len(), describe).await;
        let backlogs = self.state.borrow().backlogs.clone();
        self.machine.share_backlogs(&backlogs).await?;

        let dispatch_us = self.agree_on_time("dispatch").await?;
        print_progress(&format!(
            "outage: dispatchers cause the conflicts and make {} writes",
            self.machine.workload.outage.dispatcher_writes
        ));
        self.schedule.send_modify(|schedule| schedule.dispatch_us = Some(dispatch_us));
        self.wait_until(|state| state.has_outage_writes, |_| "dispatchers are writing".to_owned())
            .await;
        sleep_until(add_seconds(outage_us, self.machine.workload.outage.duration_s)).await;
        self.machine.exchange.wait_at_barrier("dispatched").await
    }

    /// A real outage lasts long enough for the nodes to load their peers' views.
    async fn wait_for_warm_views(&self) -> Result<()> {
        const SQL: &str = "SELECT FROM muster.view_hints WHERE NOT is_loaded";
        for url in self.servers.database_urls.iter().filter(|_| self.machine.index == 0) {
            let (client, mut last_count) = (muster_postgres::connect(url).await?, u64::MAX);
            // A node whose memory is full makes no progress.
            while let count @ 1.. = client.execute(SQL, &[]).await?
                && count < std::mem::replace(&mut last_count, count)
            {
                print_progress(&format!("  the nodes are loading the views of {count} devices"));
                tokio::time::sleep(WARM_VIEW_INTERVAL).await;
            }
        }
        Ok(())
    }

    async fn run_window(&self, probe: ConvergenceProbe<'_>) -> Result<()> {
        let Machine { workload, exchange, .. } = self.machine;
        let start_us = add_duration(self.agree_on_time("window").await?, START_DELAY);
        self.schedule.send_modify(|schedule| schedule.start_us = Some(start_us));
        sleep_until(start_us).await;
        print_progress(&format!(
            "storm: {} devices reconnect within {} s",
            self.count_offline_devices(),
            workload.outage.reconnect_window_s
        ));
        let device_count = self.devices.len();
        let offline_count = self.devices.iter().filter(|plan| plan.arrival_s.is_some()).count();
        let describe = |state: &RunState| {
            format!(
                "{} of {offline_count} devices have settled, {} of {device_count} are idle",
                state.settled.len(),
                state.idle.len()
            )
        };
        let is_quiet =
            |state: &RunState| state.has_dispatcher_stopped && state.idle.len() == device_count;
        let converge = async {
            let wait = self.wait_until(is_quiet, describe).map(Ok);
            let key_move = self.machine.move_key(&self.servers.database_urls, start_us);
            tokio::try_join!(inject_faults(self.machine, self.servers, start_us), key_move, wait)?;
            exchange.wait_at_barrier("quiet").await?;
            self.machine.run_database_step("probed", self.wait_for_convergence(probe)).await?;
            if self.fleet.iter().any(|plan| !plan.is_full) {
                tokio::time::sleep(LIGHT_SET_DELAY).await;
            }
            exchange.wait_at_barrier("converged").await
        };
        tokio::select! {
            result = converge => result?,
            () = sleep_until(get_deadline_us(workload, start_us)) => print_progress("the deadline has passed"),
        }
        self.schedule.send_modify(|schedule| schedule.finish_us = Some(get_time_us()));
        Ok(())
    }

    async fn wait_until(
        &self,
        condition: impl Fn(&RunState) -> bool,
        describe: impl Fn(&RunState) -> String,
    ) {
        let mut state = self.state.subscribe();
        let mut ticks = interval_at(Instant::now() + PRINT_INTERVAL, PRINT_INTERVAL);
        while !condition(&state.borrow_and_update()) {
            tokio::select! {
                _ = state.changed() => {}
                _ = ticks.tick(), if !self.devices.is_empty() => print_progress(&format!("  {}", describe(&self.state.borrow()))),
            }
        }
    }

    async fn wait_for_sync_stall(&self) {
        let mut state = self.state.subscribe();
        let has_faults = !self.machine.workload.faults.is_empty();
        let timeout = if has_faults { SYNC_STALL_TIMEOUT } else { INDEXING_STALL_TIMEOUT };
        while tokio::time::timeout(timeout, state.changed()).await.is_ok() {}
    }

    async fn wait_for_convergence(&self, mut probe: ConvergenceProbe<'_>) -> Result<()> {
        print_progress("the writers have stopped; waiting for every result to equal a fresh query");
        let mut last_text = String::new();
        loop {
            let results = self.state.borrow().idle.clone();
            let text = match probe.count_differences(&results).await {
                Ok(0) => break,
                Ok(count) => format!("  {count} results differ"),
                // The database may still be recovering from the last fault.
                Err(error) => format!("  {error:#}"),
            };
            if text != last_text {
                print_progress(&text);
                last_text = text;
            }
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
        Ok(())
    }
}
