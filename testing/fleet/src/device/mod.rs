//! One simulated device, from its first sync to its final results.

mod changes;
mod logged_client;
mod results;
mod settling;
mod shared_rows;
mod user;

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::FutureExt;
use futures_util::future::join_all;
use logged_client::LoggedClient;
use muster_checker::log::{self, LogWriter, StoreOrigin, get_time_us};
use muster_client::{Client, DigestOnlySets, Options};
use muster_plan::Catalog;
use muster_server::DevelopmentCredentials;
use rand::Rng;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use user::User;

use crate::child::Progress;
use crate::fleet::DevicePlan;
use crate::link::{Link, LinkState, OutageKind};
use crate::metrics::{Cause, Metric, MetricsWriter};
use crate::random::{Random, create_random, sample_interval};
use crate::reservations::Backlog;
use crate::roles::TestFault;
use crate::schedule::{ScheduleReceiver, add_duration, add_seconds, get_stop_us, sleep_until};
use crate::script::{GeneratorState, Simulation};
use crate::workload::{Action, Workload};

const TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 3_600);
/// The `unique_integer` values that one process can generate for one device.
const UNIQUE_INTEGERS_PER_START: i64 = 5_000;
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// An idle device reports its results at most this often.
const IDLE_REPORT_INTERVAL: Duration = Duration::from_secs(1);

static DIGEST_ONLY_SETS: DigestOnlySets = DigestOnlySets::new();

/// What a host gives to one process of devices.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessConfig {
    pub workload: Workload,
    pub app_directory: PathBuf,
    pub catalog_path: PathBuf,
    pub credentials_directory: PathBuf,
    pub output_directory: PathBuf,
    /// The URLs of each shard's nodes.
    pub node_urls: Vec<Vec<String>>,
    pub test_faults: Vec<TestFault>,
    /// Each device, with the directory of its store.
    pub devices: Vec<(DevicePlan, PathBuf)>,
    /// The processes that ran these devices before this one.
    pub restart_count: u32,
    pub store: StoreOrigin,
}

/// What the devices of one process share.
pub struct DeviceContext {
    pub config: ProcessConfig,
    pub simulation: Simulation,
    pub catalog: Catalog,
    pub credentials: DevelopmentCredentials,
    pub certificate: CertificateDer<'static>,
    pub metrics: MetricsWriter,
    pub schedule: ScheduleReceiver,
    /// Each device waits here once it has logged its final results.
    pub finish_barrier: tokio::sync::Barrier,
}

struct Device<'a> {
    context: &'a DeviceContext,
    workload: &'a Workload,
    plan: &'a DevicePlan,
    logged_client: LoggedClient<'a>,
    user: User<'a>,
    link: Link,
    clock_error_us: i64,
    /// What the SDK was last told.
    is_online: bool,
}

pub async fn run_device(context: &DeviceContext, index: usize) -> Result<()> {
    let (plan, store_directory) = &context.config.devices[index];
    let mut device = Device::open(context, plan, store_directory).await?;
    let is_first_start = context.config.restart_count == 0;
    if is_first_start && !plan.is_new {
        device.set_link(LinkState::Unlimited).await?;
        device.wait_for_first_sync().await?;
    }
    Progress::Synced { device: plan.index }.print();

    let outage = context.schedule.wait_for_phase(|schedule| schedule.outage_us);
    device.logged_client.wait_for(outage).await?;
    let outage_us = context.schedule.wait_for_time(|schedule| schedule.outage_us).await;
    device.user.state.clock_offset_us =
        context.simulation.get_clock_offset_us(outage_us) + device.clock_error_us;
    let is_offline = plan.arrival_s.is_some();
    device.set_link(if is_offline { LinkState::Down } else { LinkState::Limited }).await?;
    if is_first_start {
        device.write_backlog().await?;
    }

    let start = context.schedule.wait_for_time(|schedule| schedule.start_us);
    let start_us = device.logged_client.wait_for(start).await?;
    let faults = inject_link_faults(context, plan, device.link.clone(), start_us);
    tokio::try_join!(device.run_window(start_us), faults.map(Ok))?;
    device.report_until_finish().await?;
    device.logged_client.finish().await
}

impl<'a> Device<'a> {
    /// Opens the store with the link down, and subscribes.
    async fn open(
        context: &'a DeviceContext,
        plan: &'a DevicePlan,
        store_directory: &Path,
    ) -> Result<Self> {
        let config = &context.config;
        let workload = &config.workload;
        let log_cell = Arc::new(OnceLock::<Arc<LogWriter>>::new());
        let link_log = log_cell.clone();
        let random = create_device_random(config, plan, "link");
        let class = workload.network.choose_class(workload.seed, plan.index);
        let network = workload.network.resolve_classes()?.swap_remove(class);
        let link = Link::new(network, LinkState::Down, random, move |event| {
            // A full disk also fails the device's next record, which ends the run.
            let _ = link_log.get().map(|log| log.append(log::Event::Link(event)));
        });

        let error_us = (workload.online.clock_error_s * 1e6) as i64;
        let clock_error_us =
            create_device_random(config, plan, "clock").random_range(-error_us..=error_us);
        let (subject, claims) = (format!("device-{}", plan.index), plan.get_claims());
        let token = context.credentials.create_token(&subject, &claims, TOKEN_LIFETIME)?;
        std::fs::create_dir_all(store_directory)?;
        let urls = config.node_urls[plan.shard as usize].clone();
        let mut options = Options::new(store_directory.join("store.db"), urls, Some(token));
        options.catalog = Some(context.catalog.clone());
        options.root_certificates = vec![context.certificate.clone()];
        options.connector = Arc::new(link.clone());
        options.transport = link.get_network().transport;
        options.is_online = false;
        #[cfg(feature = "test-faults")]
        {
            options.faults.retire_on_ack = config.test_faults.contains(&TestFault::RetireOnAck);
            options.faults.skip_hold = config.test_faults.contains(&TestFault::SkipHold);
            options.faults.skip_admission = config.test_faults.contains(&TestFault::SkipAdmission);
        }
        if !plan.is_full {
            options.faults.digest_only_sets = Some(&DIGEST_ONLY_SETS);
            options.faults.decode_shared_row = Some(shared_rows::decode_shared_row);
            options.faults.skips_confirmed_wal = !workload.has_device_crash();
            options.storage.reserved_size = 0;
        }
        options.faults.hash_set_row = Some(results::hash_values);
        options.storage.result_row_count_max = workload.check.set_row_count_max;
        options.faults.clock_offset_ms = clock_error_us / 1_000;
        let (client, events) = Client::open_with_events(options).await?;

        let last_local_id = client.get_status().await?.last_mutation_id;
        let start = log::Start {
            format_version: log::FORMAT_VERSION,
            device: plan.index,
            shard: plan.shard,
            subject,
            claims,
            store: match config.store {
                StoreOrigin::Restored { .. } => StoreOrigin::Restored { last_local_id },
                store => store,
            },
        };
        let log = Arc::new(LogWriter::open(&config.output_directory, start)?);
        log_cell.get_or_init(|| log.clone());
        let offset_ms = clock_error_us / 1_000;
        let mut logged_client =
            LoggedClient::new(context, plan, (client, events), log, link.clone(), offset_ms)
                .await?;

        let mut state = GeneratorState::new(create_device_random(config, plan, "user"));
        state.unique_stride = workload.dataset.devices.into();
        state.unique_offset = i64::from(plan.index)
            + i64::from(config.restart_count) * UNIQUE_INTEGERS_PER_START * state.unique_stride;
        let mut user = User::new(context, plan, state);
        user.subscribe_to_all(&mut logged_client).await?;
        Ok(Self {
            context,
            workload,
            plan,
            logged_client,
            user,
            link,
            clock_error_us,
            is_online: false,
        })
    }

    async fn set_link(&mut self, state: LinkState) -> Result<()> {
        self.link.set_state(state);
        let is_online =
            state != LinkState::Down || self.link.get_network().outage != OutageKind::Reported;
        // Every call clears the SDK's backoff.
        if std::mem::replace(&mut self.is_online, is_online) != is_online {
            self.logged_client.client.set_online(is_online).await?;
        }
        Ok(())
    }

    /// The indexes of large sets are built after the sets are current. A measurement waits for
    /// them, and a workload with faults does not, so that its faults can interrupt that work.
    async fn wait_for_first_sync(&mut self) -> Result<()> {
        let outage = self.context.schedule.wait_for_phase(|schedule| schedule.outage_us).shared();
        self.logged_client.wait_until(LoggedClient::is_idle, outage.clone()).await?;
        while self.workload.faults.is_empty()
            && outage.peek().is_none()
            && self.logged_client.client.get_status().await?.has_background_work
        {
            let _ = self.logged_client.wait_for(timeout(STATUS_INTERVAL, outage.clone())).await?;
        }
        Ok(())
    }

    async fn write_backlog(&mut self) -> Result<()> {
        let mut write_count = 0;
        // Arrivals follow the schedule, so a backlog that is late is cut short.
        while write_count < self.plan.backlog_size.into() && !self.context.schedule.has_started() {
            ensure!(
                self.user.make_write(&mut self.logged_client).await?,
                "no [[writes]] activity of simulation.toml finds a row in the device's results"
            );
            write_count += 1;
            let fraction = self.workload.backlog.query_change_fraction;
            if fraction > 0.0 && self.user.state.random.random_bool(fraction) {
                self.user.change_queries(&mut self.logged_client).await?;
            }
        }
        let device = self.plan.index;
        if self.workload.check.measures_changes && self.plan.is_full && self.link.is_down() {
            self.logged_client.save_rows().await?;
        }
        self.context.metrics.append(&Metric::Backlog { device, write_count })?;
        let reservations = self.user.reservations.clone();
        Progress::BacklogWritten(Backlog { device, write_count, reservations }).print();
        Ok(())
    }

    /// Reconnects on schedule, then writes and changes queries until the writers stop.
    async fn run_window(&mut self, start_us: u64) -> Result<()> {
        let arrival_us = add_seconds(start_us, self.plan.arrival_s.unwrap_or(0.0));
        if self.plan.arrival_s.is_some() {
            self.logged_client.wait_for(sleep_until(arrival_us)).await?;
            self.logged_client.begin_settling(Cause::LinkReturned, arrival_us).await?;
            self.set_link(LinkState::Limited).await?;
            let (device, time_us) = (self.plan.index, arrival_us);
            self.context.metrics.append(&Metric::LinkReturned { device, time_us })?;
        }
        if let Some(change) = self.context.simulation.find_set_change(self.workload)? {
            self.logged_client.wait_for(sleep_until(start_us)).await?;
            self.user.change_set(&mut self.logged_client, change).await?;
        }
        let online = &self.workload.online;
        let rates = [online.writes_per_device_per_hour, online.query_changes_per_device_per_hour];
        let stop_us = get_stop_us(self.workload, start_us);
        let mut time_us = arrival_us.max(get_time_us());
        while let Some(kind) =
            sample_event(&mut self.user.state.random, rates, 3_600.0, &mut time_us)
            && time_us.max(get_time_us()) < stop_us
        {
            self.logged_client.wait_for(sleep_until(time_us)).await?;
            match kind {
                0 => _ = self.user.make_write(&mut self.logged_client).await?,
                _ => self.user.change_queries(&mut self.logged_client).await?,
            }
        }
        self.logged_client.wait_for(sleep_until(stop_us)).await
    }

    /// Reports the results whenever they change, so that `run` can finish before the deadline.
    async fn report_until_finish(&mut self) -> Result<()> {
        let finish = self.context.schedule.wait_for_finish(self.workload).shared();
        let mut reported_event_count = None;
        while finish.peek().is_none() {
            if self.logged_client.is_idle() {
                let results = self.logged_client.summarize_results();
                Progress::Idle { device: self.plan.index, results }.print();
                reported_event_count = Some(self.logged_client.get_event_count());
                let interval = timeout(IDLE_REPORT_INTERVAL, finish.clone());
                let _ = self.logged_client.wait_for(interval).await?;
            }
            let has_changed = |logged_client: &LoggedClient| {
                logged_client.is_idle()
                    && reported_event_count != Some(logged_client.get_event_count())
            };
            self.logged_client.wait_until(has_changed, finish.clone()).await?;
        }
        Ok(())
    }
}

fn create_device_random(config: &ProcessConfig, plan: &DevicePlan, purpose: &str) -> Random {
    let index = u64::from(config.restart_count) << 32 | u64::from(plan.index);
    create_random(config.workload.seed, purpose, index)
}

/// Advances `time_us` to the next event of two Poisson processes, and returns the index of its
/// rate. The rates are per `period_s`.
fn sample_event(
    random: &mut Random,
    rates: [f64; 2],
    period_s: f64,
    time_us: &mut u64,
) -> Option<usize> {
    let total = Some(rates[0] + rates[1]).filter(|&total| total > 0.0)?;
    *time_us = add_duration(*time_us, sample_interval(random, total / period_s));
    Some(usize::from(!random.random_bool(rates[0] / total)))
}

/// Returns after the last fault.
async fn inject_link_faults(context: &DeviceContext, plan: &DevicePlan, link: Link, start_us: u64) {
    let (workload, link) = (&context.config.workload, &link);
    let mut partitions = Vec::new();
    let mut random = create_random(workload.seed, "partitions", plan.index.into());
    for fault in &workload.faults {
        if fault.is_on_device_links() && random.random_bool(fault.fraction) {
            partitions.push(async move {
                let is_upstream_only = fault.action == Action::StallUplink;
                sleep_until(add_seconds(start_us, fault.at_s)).await;
                link.begin_partition(is_upstream_only);
                sleep_until(add_seconds(start_us, fault.at_s + fault.duration_s)).await;
                link.end_partition(is_upstream_only);
            });
        }
    }
    let connection_faults = async {
        let network = link.get_network();
        let rates =
            [network.disconnects_per_device_per_minute, network.half_open_per_device_per_minute];
        let mut random = create_device_random(&context.config, plan, "connection faults");
        let mut time_us = start_us.max(get_time_us());
        while let Some(kind) = sample_event(&mut random, rates, 60.0, &mut time_us)
            && time_us < get_stop_us(workload, start_us)
        {
            sleep_until(time_us).await;
            match kind {
                0 => link.cut_connections(),
                _ => link.silence_connections(),
            }
        }
    };
    tokio::join!(join_all(partitions), connection_faults);
}
