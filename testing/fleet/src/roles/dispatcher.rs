//! The `dispatcher` role: the office's plain SQL during the outage and the window.

use std::collections::{HashMap, HashSet};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use muster_checker::log::get_time_us;
use muster_plan::JsonObject;
use rand::seq::SliceRandom;
use serde_json::Value;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::PgLsn;

use super::{DatabaseUrls, RoleArguments};
use crate::child::Progress;
use crate::fleet::{DevicePlan, load_fleet};
use crate::metrics::{Metric, MetricsWriter, hash_key};
use crate::random::{create_random, sample_interval, sample_zipf_index};
use crate::reservations::Backlog;
use crate::schedule::{ScheduleReceiver, add_duration, add_seconds, get_stop_us, sleep_until};
use crate::script::{
    Activity, Generator, GeneratorState, Request, Script, Simulation, Step, choose_activity,
};
use crate::sql::Connection;
use crate::workload::{KeyMove, Workload};

const CONNECTION_COUNT: usize = 16;
/// A live transaction that takes longer is abandoned, because its server may be paused or cut off.
const LIVE_TRANSACTION_TIMEOUT: Duration = Duration::from_secs(5);
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(60);
/// After this many activities in a row without a row to work on, a write is given up.
const ATTEMPT_COUNT_MAX: usize = 50;

#[derive(Debug, clap::Args)]
pub struct DispatcherArguments {
    #[command(flatten)]
    role: RoleArguments,
    #[command(flatten)]
    databases: DatabaseUrls,
    /// A JSON array of the backlogs of its shards, which exists from the dispatch phase on.
    #[arg(long)]
    backlogs_path: PathBuf,
    /// The concurrent transactions during the outage, over all shards. Raise it if the databases
    /// are on other machines.
    #[arg(long, default_value_t = NonZeroUsize::new(CONNECTION_COUNT).expect("it is not 0"))]
    outage_concurrency: NonZeroUsize,
    /// Makes only the writes of this shard, so that each shard can have a dispatcher near it.
    #[arg(long)]
    shard: Option<u32>,
}

struct Dispatcher {
    /// The only shard that it writes to, if the others have their own dispatchers.
    shard: Option<u32>,
    workload: Workload,
    simulation: Simulation,
    /// The statements of `dispatcher.sql`.
    statements: HashMap<String, String>,
    database_urls: Vec<String>,
    /// The idle connections of each shard.
    connections: Vec<Mutex<Vec<Connection>>>,
    fleet: Vec<DevicePlan>,
    /// Device indexes, from the most to the least often chosen.
    ranking: Vec<usize>,
    /// The reserved values of each shard.
    reserved: Vec<HashSet<Value>>,
    clock_offset_us: i64,
    metrics: MetricsWriter,
    transaction_count: AtomicU64,
    failure_count: AtomicU64,
    /// The target of the workload's move serves the key.
    has_key_moved: AtomicBool,
}

struct Transaction<'a> {
    device: &'a DevicePlan,
    steps: &'a [Step],
    extra_variable: (&'static str, Value),
    observe: Option<&'a Generator>,
    is_set_change: bool,
    timeout: Duration,
    commit_at_us: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum WriteKind {
    Outage,
    Live,
    Bulk,
    /// Commits at this time.
    Open(u64),
}

pub async fn run_dispatcher(arguments: DispatcherArguments) -> Result<()> {
    let (role, concurrency) = (arguments.role, arguments.outage_concurrency.get());
    let schedule = ScheduleReceiver::read_standard_input();
    let workload = role.workload.load_workload()?;
    let shard = arguments.shard;
    ensure!(shard.unwrap_or(0) < workload.server.shards, "--shard must be below server.shards");
    let app_directory = role.workload.find_app_directory(&workload)?;
    let simulation = Simulation::load(&app_directory)?;
    let path = app_directory.join("dispatcher.sql");
    let sql = if path.exists() { std::fs::read_to_string(path)? } else { String::new() };
    let definitions = muster_catalog::split_definitions(&sql).into_iter();
    let fleet = load_fleet(&workload, &simulation, &arguments.databases.urls).await?;
    let mut ranking = Vec::from_iter(0..fleet.len());
    ranking.shuffle(&mut create_random(workload.seed, "ranking", 0));

    schedule.wait_for_phase(|schedule| schedule.dispatch_us).await;
    let backlogs: Vec<Backlog> = serde_json::from_slice(&std::fs::read(arguments.backlogs_path)?)?;
    let mut reserved = vec![HashSet::new(); arguments.databases.urls.len()];
    for backlog in &backlogs {
        let values = backlog.reservations.iter().map(|reservation| reservation.value.clone());
        reserved[fleet[backlog.device as usize].shard as usize].extend(values);
    }
    let outage_us = schedule.wait_for_time(|schedule| schedule.outage_us).await;
    let dispatcher = &Dispatcher {
        clock_offset_us: simulation.get_clock_offset_us(outage_us),
        statements: definitions.map(|definition| (definition.name, definition.sql)).collect(),
        connections: arguments.databases.urls.iter().map(|_| Mutex::default()).collect(),
        database_urls: arguments.databases.urls,
        metrics: MetricsWriter::create(&role.output_directory, "dispatcher")?,
        transaction_count: AtomicU64::new(0),
        failure_count: AtomicU64::new(0),
        has_key_moved: AtomicBool::new(false),
        shard,
        workload,
        simulation,
        fleet,
        ranking,
        reserved,
    };
    dispatcher.cause_conflicts(&backlogs, concurrency).await?;
    stream::iter(0..dispatcher.workload.outage.dispatcher_writes)
        .map(Ok)
        .try_for_each_concurrent(concurrency, |index| {
            dispatcher.make_write(WriteKind::Outage, index)
        })
        .await?;
    Progress::OutageWritten.print();

    dispatcher.run_window(schedule.wait_for_time(|schedule| schedule.start_us).await).await?;
    dispatcher.metrics.append(&Metric::Dispatched {
        transaction_count: dispatcher.transaction_count.load(Relaxed),
        failure_count: dispatcher.failure_count.load(Relaxed),
    })?;
    Progress::DispatcherStopped.print();
    Ok(())
}

impl Dispatcher {
    fn create_state(&self, purpose: &str, index: u64) -> GeneratorState {
        let mut state = GeneratorState::new(create_random(self.workload.seed, purpose, index));
        state.clock_offset_us = self.clock_offset_us;
        state
    }

    /// Causes conflicts at random until they cover `conflict_fraction` of the backlogs' writes.
    async fn cause_conflicts(&self, backlogs: &[Backlog], concurrency: usize) -> Result<()> {
        let mut candidates: Vec<(u32, &Value, &String, u64)> = Vec::new();
        for backlog in backlogs {
            let first_index = candidates.len();
            for reservation in &backlog.reservations {
                let Some(conflict) = &reservation.conflict else { continue };
                let count = reservation.conflicting_write_count;
                match candidates[first_index..].iter_mut().find(|c| *c.1 == reservation.value) {
                    Some(candidate) => candidate.3 += count,
                    None => candidates.push((backlog.device, &reservation.value, conflict, count)),
                }
            }
        }
        candidates.shuffle(&mut create_random(self.workload.seed, "conflicts", 0));
        let total: u64 = backlogs.iter().map(|backlog| backlog.write_count).sum();
        let target = (total as f64 * self.workload.backlog.conflict_fraction).round() as u64;
        // A conflict changes nothing if its row exists only on the device.
        let write_count = &AtomicU64::new(0);
        let cause_conflict = async |(index, (device, value, conflict, count)): (
            u64,
            (u32, &Value, &String, u64),
        )| {
            if write_count.load(Relaxed) >= target {
                return anyhow::Ok(());
            }
            write_count.fetch_add(count, Relaxed);
            let transaction = Transaction {
                device: &self.fleet[device as usize],
                steps: &self.simulation.conflicts[conflict],
                extra_variable: ("reserved", value.clone()),
                observe: None,
                is_set_change: false,
                timeout: TRANSACTION_TIMEOUT,
                commit_at_us: 0,
            };
            let mut state = self.create_state("conflict", index);
            if self.run_transaction(transaction, &mut state).await? != Some(true) {
                write_count.fetch_sub(count, Relaxed);
            }
            Ok(())
        };
        let candidates = stream::iter((0..).zip(candidates)).map(Ok);
        candidates.try_for_each_concurrent(concurrency, cause_conflict).await?;
        self.metrics.append(&Metric::Conflicts { write_count: write_count.load(Relaxed) })
    }

    async fn run_window(&self, start_us: u64) -> Result<()> {
        let settings = &self.workload.dispatcher;
        let stop_us = get_stop_us(&self.workload, start_us);
        let mut random = create_random(self.workload.seed, "dispatcher times", 0);
        let live_times = std::iter::successors(Some(start_us), |&time_us| {
            Some(add_duration(time_us, sample_interval(&mut random, settings.writes_per_s)))
        });
        let live = live_times.skip(1).take_while(|&time_us| time_us < stop_us);
        let live =
            self.make_timed_writes(WriteKind::Live, live.collect(), CONNECTION_COUNT, stop_us);

        // The first bulk transaction is at the start of the window, and is the only one if the
        // interval is 0.
        let bulk_times = std::iter::successors(Some(start_us), |&time_us| {
            let next_us = add_seconds(time_us, settings.bulk_interval_s);
            (time_us < next_us && next_us < stop_us).then_some(next_us)
        });
        let bulk = bulk_times.take_while(|_| settings.bulk_transaction_rows > 0);
        let bulk = self.make_timed_writes(WriteKind::Bulk, bulk.collect(), 1, stop_us);

        let open = Vec::from_iter((settings.open_transaction_s > 0.0).then_some(start_us));
        let kind = WriteKind::Open(add_seconds(start_us, settings.open_transaction_s));
        let writes = try_join_all([live, bulk, self.make_timed_writes(kind, open, 1, stop_us)]);
        tokio::try_join!(writes, self.make_set_change(start_us)).map(drop)
    }

    /// Uses the variables of each shard's first device.
    async fn make_set_change(&self, start_us: u64) -> Result<()> {
        let change = self.simulation.find_set_change(&self.workload)?;
        let Some(change) = change.filter(|change| !change.dispatcher.is_empty()) else {
            return Ok(());
        };
        sleep_until(start_us).await;
        let change_shard = async |device: &DevicePlan| {
            let transaction = Transaction {
                device,
                steps: &change.dispatcher,
                extra_variable: (
                    "row_count",
                    self.workload.dispatcher.bulk_transaction_rows.into(),
                ),
                observe: None,
                is_set_change: true,
                timeout: TRANSACTION_TIMEOUT,
                commit_at_us: 0,
            };
            let outcome =
                self.run_transaction(transaction, &mut self.create_state("set", 0)).await?;
            ensure!(
                outcome == Some(true),
                "the set change on shard {} changed no row",
                device.shard
            );
            Ok(())
        };
        let devices = self.fleet.chunk_by(|left, right| left.shard == right.shard).map(|d| &d[0]);
        let devices = devices.filter(|device| self.shard.is_none_or(|shard| shard == device.shard));
        try_join_all(devices.map(change_shard)).await.map(drop)
    }

    /// A write that is still waiting for a connection at `stop_us` is not made.
    async fn make_timed_writes(
        &self,
        kind: WriteKind,
        times_us: Vec<u64>,
        concurrency: usize,
        stop_us: u64,
    ) -> Result<()> {
        stream::iter((0..).zip(times_us))
            .map(Ok)
            .try_for_each_concurrent(concurrency, async |(index, time_us)| {
                if get_time_us() > stop_us {
                    return Ok(());
                }
                sleep_until(time_us).await;
                self.make_write(kind, index).await
            })
            .await
    }

    async fn make_write(&self, kind: WriteKind, index: u64) -> Result<()> {
        let settings = &self.workload.dispatcher;
        let (purpose, table, activities): (_, _, &[Activity]) = match kind {
            WriteKind::Outage => ("outage", "dispatcher", &self.simulation.dispatcher),
            WriteKind::Live => ("live", "dispatcher", &self.simulation.dispatcher),
            WriteKind::Open(_) => ("open", "dispatcher", &self.simulation.dispatcher),
            WriteKind::Bulk => ("bulk", "bulk", &self.simulation.bulk),
        };
        let mut state = self.create_state(purpose, index);
        let choose_device = |state: &mut GeneratorState| {
            let rank =
                sample_zipf_index(&mut state.random, self.fleet.len(), settings.technician_zipf);
            &self.fleet[self.ranking[rank.unwrap_or_default()]]
        };
        let is_foreign =
            |device: &DevicePlan| self.shard.is_some_and(|shard| shard != device.shard);
        for attempt in 0..ATTEMPT_COUNT_MAX {
            let activity = choose_activity(table, activities, &mut state.random)?;
            let mut device = choose_device(&mut state);
            // All dispatchers draw the same first device, and its shard's dispatcher makes the write.
            if attempt == 0 && is_foreign(device) {
                return Ok(());
            }
            while is_foreign(device) {
                device = choose_device(&mut state);
            }
            let transaction = Transaction {
                device,
                steps: &activity.steps,
                extra_variable: ("row_count", settings.bulk_transaction_rows.into()),
                observe: activity.observe.as_ref().filter(|_| kind == WriteKind::Live),
                is_set_change: false,
                timeout: match kind {
                    WriteKind::Live => LIVE_TRANSACTION_TIMEOUT,
                    _ => TRANSACTION_TIMEOUT + Duration::from_secs_f64(settings.open_transaction_s),
                },
                commit_at_us: if let WriteKind::Open(time_us) = kind { time_us } else { 0 },
            };
            match self.run_transaction(transaction, &mut state).await? {
                Some(true) => return Ok(()),
                // The database is failing; the next live write tries again.
                None if kind == WriteKind::Live => return Ok(()),
                _ => {}
            }
        }
        self.failure_count.fetch_add(1, Relaxed);
        Ok(())
    }

    /// Returns whether it changed a row, or `None` if the database failed or aborted it.
    async fn run_transaction(
        &self,
        transaction: Transaction<'_>,
        state: &mut GeneratorState,
    ) -> Result<Option<bool>> {
        let device = transaction.device;
        let target_shard = device.target_shard.filter(|_| self.has_key_moved.load(Relaxed));
        let shard = target_shard.unwrap_or(device.shard) as usize;
        let get_pool = || self.connections[shard].lock().expect("no holder panics");
        let attempt = async {
            let idle = get_pool().pop();
            let mut connection = match idle {
                Some(connection) => connection,
                None => match Connection::open(&self.database_urls[shard]).await {
                    Ok(connection) => connection,
                    Err(_) => return Ok(None),
                },
            };
            match self.run_steps(&mut connection, &transaction, state).await {
                Ok(has_changed) => {
                    get_pool().push(connection);
                    Ok(Some(has_changed))
                }
                Err(error) if is_transient(&error) => Ok(None),
                Err(error) if device.target_shard.is_some() && is_refused_by_move(&error) => {
                    self.has_key_moved.fetch_or(self.is_key_on_target().await, Relaxed);
                    Ok(None)
                }
                Err(error) => Err(error),
            }
        };
        let outcome =
            tokio::time::timeout(transaction.timeout, attempt).await.unwrap_or(Ok(None))?;
        match outcome {
            Some(has_changed) => self.transaction_count.fetch_add(has_changed.into(), Relaxed),
            None => {
                // The other connections may lead to the same failed server.
                get_pool().clear();
                self.failure_count.fetch_add(1, Relaxed)
            }
        };
        Ok(outcome)
    }

    /// False if the target's database cannot be asked.
    async fn is_key_on_target(&self) -> bool {
        const SQL: &str = "SELECT FROM muster.shard_keys WHERE shard_key = $1 AND NOT is_fenced";
        let Some(KeyMove { key, shard, .. }) = &self.workload.key_move else { return false };
        let Ok(target) = Connection::open(&self.database_urls[*shard as usize]).await else {
            return false;
        };
        target.client.execute(SQL, &[key]).await.is_ok_and(|row_count| row_count > 0)
    }

    async fn run_steps(
        &self,
        connection: &mut Connection,
        transaction: &Transaction<'_>,
        state: &mut GeneratorState,
    ) -> Result<bool> {
        let mut variables = transaction.device.variables.clone();
        let (name, value) = transaction.extra_variable.clone();
        variables.insert(name.to_owned(), value);
        let mut script = Script::new(transaction.steps, variables);
        let mut row_count = 0;
        connection.client.batch_execute("BEGIN").await?;
        while let Some(request) = script.poll_request(state)? {
            let resolve =
                |name: &str| self.simulation.resolve_parameter(name, &script.variables, state);
            match request {
                Request::Pick(pick) => {
                    let mut rows = connection.query(pick.source, resolve).await?;
                    let get_value =
                        |row: &JsonObject, name: &str| row.get(name).cloned().unwrap_or_default();
                    if let Some(column) = &pick.step.unreserved {
                        let reserved = &self.reserved[transaction.device.shard as usize];
                        rows.retain(|row| !reserved.contains(&get_value(row, column)));
                    }
                    script.supply_rows(pick.select_rows(
                        rows.into_iter(),
                        get_value,
                        0.0,
                        &mut state.random,
                    ));
                }
                Request::Call(step) => {
                    let sql = match (&step.execute, &step.run) {
                        (Some(sql), _) => sql,
                        (None, Some(name)) if self.statements.contains_key(name) => {
                            &self.statements[name]
                        }
                        (None, name) => bail!("dispatcher.sql has no statement {name:?}"),
                    };
                    row_count += (connection.execute(sql, resolve).await).with_context(|| {
                        format!("cannot run {}", step.run.as_ref().unwrap_or(sql))
                    })?;
                }
            }
        }
        sleep_until(transaction.commit_at_us).await;
        let observe = transaction.observe.filter(|_| row_count > 0);
        let mut lsn = 0;
        if transaction.is_set_change || observe.is_some() {
            lsn = read_insert_lsn(connection).await?;
        }
        let time_us = get_time_us();
        if transaction.is_set_change {
            let shard = transaction.device.shard;
            self.metrics.append(&Metric::SetChanging { shard, time_us, lsn })?;
        }
        let device = transaction.device.index;
        // A COMMIT that outlasts the timeout still takes effect, and its change is the latest.
        if let Some(generator) = observe {
            let key = hash_key(&generator.generate(&script.variables, state)?);
            self.metrics.append(&Metric::Commit { device, time_us, lsn, key })?;
        }
        let outcome = connection.client.batch_execute("COMMIT").await;
        if observe.is_some() && outcome.is_err() {
            self.metrics.append(&Metric::CommitFailed { device, time_us })?;
        }
        outcome?;
        if observe.is_some() {
            let (end_us, end_lsn) = (get_time_us(), read_insert_lsn(connection).await?);
            self.metrics.append(&Metric::Committed { device, time_us, end_us, end_lsn })?;
        }
        Ok(row_count > 0)
    }
}

async fn read_insert_lsn(connection: &Connection) -> Result<u64> {
    let rows = connection.client.query_typed("SELECT pg_current_wal_insert_lsn()", &[]).await?;
    Ok(rows[0].get::<_, PgLsn>(0).into())
}

fn is_refused_by_move(error: &anyhow::Error) -> bool {
    let error = error.downcast_ref::<tokio_postgres::Error>();
    error.is_some_and(|error| error.code() == Some(&SqlState::OBJECT_IN_USE))
}

/// A lost connection, a deadlock, a shutdown or a deposed primary, and not a mistake in the SQL.
fn is_transient(error: &anyhow::Error) -> bool {
    let Some(error) = error.downcast_ref::<tokio_postgres::Error>() else { return false };
    error.code().is_none_or(|code| {
        ["08", "40", "57"].contains(&&code.code()[..2])
            || *code == SqlState::READ_ONLY_SQL_TRANSACTION
    })
}
