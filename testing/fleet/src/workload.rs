//! The workload file: the size of a run, its traffic and its faults.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::link::Network;

/// Up to this fleet size, each device is full, has its own process and logs its rows.
pub const SMALL_FLEET_SIZE: u32 = 1_000;
/// The limit of PostgreSQL's `commit_delay`.
const FLUSH_MS_MAX: f64 = 100.0;
const MOVE_STEPS: [&str; 4] = ["copying", "comparing", "compared", "switched"];

#[derive(Clone, Debug, clap::Args)]
pub struct WorkloadArguments {
    /// The workload file.
    pub workload: PathBuf,
    /// Overrides a workload key, such as `dataset.devices=50` or `faults.0.at_s=2`.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub overrides: Vec<String>,
    /// Holds the directory that the workload's `app` names. Defaults to the `examples` directory
    /// beside the workload file or one of its parents, then to `./examples`.
    #[arg(long)]
    pub apps_directory: Option<PathBuf>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(default)]
    pub seed: u64,
    pub app: String,
    pub dataset: Dataset,
    #[serde(default)]
    pub server: Server,
    #[serde(default)]
    pub outage: Outage,
    #[serde(default)]
    pub backlog: Backlog,
    #[serde(default)]
    pub dispatcher: Dispatcher,
    #[serde(default)]
    pub online: Online,
    #[serde(default)]
    pub network: Network,
    #[serde(default)]
    pub check: Check,
    #[serde(default)]
    pub faults: Vec<Fault>,
    pub key_move: Option<KeyMove>,
    /// An entry of `[set_changes]` in `simulation.toml`, which happens at the start of the window.
    pub set_change: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dataset {
    pub rows: u64,
    pub devices: u32,
    /// The devices that the data is seeded for, if only the first `devices` of them run.
    pub seeded_devices: Option<u32>,
    /// The shards that the data is divided among, if only the first `server.shards` of them run.
    pub seeded_shards: Option<u32>,
    /// The seed of the data, so that runs with different seeds can share one database.
    pub seed: Option<u64>,
    pub regions: Option<u32>,
    #[serde(default)]
    pub depot_size_zipf: f64,
    pub full_devices: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Server {
    pub nodes: u32,
    pub shards: u32,
    pub standbys: Option<u32>,
    /// Between a primary and each of its standbys.
    pub standby_round_trip_ms: f64,
    /// Deploys the mutations without their `-- shared transaction:`.
    pub ignores_shared_transactions: bool,
    pub views: Views,
    /// The nodes of a shard share one replication slot.
    pub has_relay: bool,
    /// The `[limits]` table of each node's configuration.
    pub limits: toml::Table,
    /// Overrides settings of the PostgreSQL servers.
    pub database_settings: BTreeMap<String, String>,
}

impl Default for Server {
    fn default() -> Self {
        Self {
            nodes: 1,
            shards: 1,
            standbys: None,
            standby_round_trip_ms: 0.0,
            ignores_shared_transactions: false,
            views: Views::Warm,
            has_relay: muster_server::Limits::default().relay,
            limits: toml::Table::new(),
            database_settings: Default::default(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Views {
    Warm,
    /// The storm does not wait until the nodes have loaded their peers' views.
    Loading,
    Cold,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Outage {
    pub device_fraction: f64,
    pub new_device_fraction: f64,
    pub dispatcher_writes: u64,
    /// The least time from the start of the outage until the window.
    pub duration_s: f64,
    pub reconnect_window_s: f64,
    pub arrival: Arrival,
    /// How long the writers continue after the window and the last fault.
    pub tail_s: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Arrival {
    #[default]
    Uniform,
    FrontLoaded,
    Instant,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Backlog {
    pub distribution: Distribution,
    pub mean: f64,
    pub max: Option<u32>,
    pub conflict_fraction: f64,
    pub row_zipf: f64,
    /// The chance of a `[[query_changes]]` activity after each write.
    pub query_change_fraction: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Distribution {
    #[default]
    Constant,
    Lognormal,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Dispatcher {
    pub writes_per_s: f64,
    pub technician_zipf: f64,
    pub bulk_transaction_rows: u64,
    pub bulk_interval_s: f64,
    /// One transaction writes at the start of the window and commits this much later.
    pub open_transaction_s: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Online {
    pub writes_per_device_per_hour: f64,
    pub query_changes_per_device_per_hour: f64,
    /// Each device's clock is wrong by up to this much, in either direction.
    pub clock_error_s: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Check {
    /// The fraction of the devices that log their rows and not only digests.
    pub sample_fraction: Option<f64>,
    /// The time that the devices have to converge after the writers stop.
    pub convergence_timeout_s: Option<f64>,
    /// The longest that a change may take to a connected device, without the time for which the primary was down.
    pub freshness_timeout_s: Option<f64>,
    /// Full devices read all their rows before and after their reconnect, to size its changes.
    pub measures_changes: bool,
    /// Sampled devices log the rows of a large set that has at most this many.
    pub set_row_count_max: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyMove {
    /// A value of the application's `shard_claim`.
    pub key: String,
    /// The target.
    pub shard: u32,
    /// By step of the move: the time until which it pauses there, from the start of the window.
    #[serde(default)]
    pub pause_until_s: BTreeMap<String, f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    #[serde(default)]
    pub at_s: f64,
    pub action: Action,
    pub target: Target,
    #[serde(default)]
    pub fraction: f64,
    #[serde(default)]
    pub duration_s: f64,
    /// The shard of a node or database target.
    #[serde(default)]
    pub shard: u32,
    /// The table that a `lock` takes, as SQL.
    pub table: Option<String>,
    /// The share of the time in which the target of `slow_cpu` runs.
    #[serde(default)]
    pub cpu_fraction: f64,
    /// What `slow_link` adds to the round trip.
    #[serde(default)]
    pub round_trip_ms: f64,
    /// The rate of each direction under `slow_link`.
    #[serde(default)]
    pub kbit_per_s: f64,
    /// What `slow_disk` adds to each flush of the WAL.
    #[serde(default)]
    pub flush_ms: f64,
}

impl Fault {
    /// `name` is the fault's key in the workload.
    fn validate_slowdown(&self, name: &str) -> Result<()> {
        let Self { action, target, cpu_fraction, round_trip_ms, kbit_per_s, flush_ms, .. } = *self;
        for (slowdown, action_name, keys, is_set) in [
            (Action::SlowCpu, "slow_cpu", "cpu_fraction", cpu_fraction > 0.0),
            (
                Action::SlowLink,
                "slow_link",
                "round_trip_ms or kbit_per_s",
                round_trip_ms + kbit_per_s > 0.0,
            ),
            (Action::SlowDisk, "slow_disk", "flush_ms", flush_ms > 0.0),
        ] {
            ensure!(
                (action == slowdown) == is_set,
                "{name} needs {keys} above 0 if action = {action_name:?}, and only then"
            );
        }
        ensure!(
            action != Action::SlowLink || target.is_node() || target == Target::DatabaseStandby,
            "{name}.target must be a node or \"database_standby\" if action = \"slow_link\""
        );
        ensure!(
            action != Action::SlowDisk || target == Target::DatabasePrimary,
            "{name}.target must be \"database_primary\" if action = \"slow_disk\""
        );
        ensure!(flush_ms <= FLUSH_MS_MAX, "{name}.flush_ms = {flush_ms} is above {FLUSH_MS_MAX}");
        Ok(())
    }

    /// Whether the run fails unless a device notices the fault. The others cannot miss the devices, as a fault of the
    /// primary, of the relay or of their own processes, or must not disturb them, as that of one standby.
    pub fn must_disturb_devices(&self, has_relay: bool) -> bool {
        match self.target {
            Target::StreamLeader if has_relay => false,
            Target::Node | Target::StreamLeader => {
                !matches!(self.action, Action::Add | Action::PanicSetTracker)
            }
            Target::Table => true,
            Target::Devices => self.is_on_device_links(),
            Target::DatabasePrimary | Target::DatabaseStandby | Target::Mover => false,
        }
    }

    /// Each device injects such a fault into its own link.
    pub fn is_on_device_links(&self) -> bool {
        self.target == Target::Devices
            && matches!(self.action, Action::Partition | Action::StallUplink)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Pause,
    Partition,
    Wipe,
    RestoreOldDisk,
    StallUplink,
    Lock,
    /// SIGTERM, and a restart at the fault's end.
    Drain,
    /// Each node of the shard in turn is drained and restarted.
    RollingRestart,
    /// The shard's last node runs only from the fault on.
    Add,
    /// The thread of one of the node's partitions panics.
    PanicPartition,
    /// That thread blocks, until the partition is so far behind the others that it is reset.
    OverflowPartition,
    /// That thread blocks until the end of the run.
    HangPartition,
    PanicSetTracker,
    /// The target's processes are stopped for most of every 100 ms, as under a CPU quota.
    SlowCpu,
    /// A node's link to its database, or the primary's link to its standbys.
    SlowLink,
    /// The primary's flushes of its WAL.
    SlowDisk,
}

impl Action {
    pub fn is_slowdown(self) -> bool {
        matches!(self, Self::SlowCpu | Self::SlowLink | Self::SlowDisk)
    }

    pub fn is_thread_fault(self) -> bool {
        matches!(
            self,
            Self::PanicPartition
                | Self::OverflowPartition
                | Self::HangPartition
                | Self::PanicSetTracker
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Node,
    StreamLeader,
    DatabasePrimary,
    DatabaseStandby,
    Devices,
    Table,
    /// The process that runs the workload's `key_move`.
    Mover,
}

impl Target {
    pub fn is_database(self) -> bool {
        matches!(self, Self::DatabasePrimary | Self::DatabaseStandby)
    }

    pub fn is_node(self) -> bool {
        matches!(self, Self::Node | Self::StreamLeader)
    }
}

impl WorkloadArguments {
    pub fn load_workload(&self) -> Result<Workload> {
        let (mut path, mut visited_paths) = (self.workload.clone(), Vec::new());
        let mut document = read_table(&path)?;
        while let Some(base) = document.remove("base") {
            visited_paths.push(path.canonicalize()?);
            path.set_file_name(base.as_str().context("base must be a path")?);
            let changes = std::mem::replace(&mut document, read_table(&path)?);
            ensure!(!visited_paths.contains(&path.canonicalize()?), "{path:?} is its own base");
            merge_tables(&mut document, changes);
        }
        Workload::from_table(document, &self.overrides)
            .with_context(|| format!("invalid workload {}", self.workload.display()))
    }

    pub fn find_app_directory(&self, workload: &Workload) -> Result<PathBuf> {
        let workload_path = std::path::absolute(&self.workload)?;
        let candidates: Vec<PathBuf> = match &self.apps_directory {
            Some(directory) => vec![directory.clone()],
            None => (workload_path.ancestors().skip(1).map(|parent| parent.join("examples")))
                .chain(["examples".into()])
                .collect(),
        };
        let directory = (candidates.iter().map(|directory| directory.join(&workload.app)))
            .find(|directory| directory.is_dir())
            .with_context(|| {
                format!(
                    "app = {:?} is in none of {candidates:?}; set --apps-directory",
                    workload.app
                )
            })?;
        Ok(std::path::absolute(directory)?)
    }

    /// The arguments that give a child process the same workload and application.
    pub fn to_arguments(&self) -> Vec<String> {
        let mut arguments = vec![self.workload.display().to_string()];
        arguments.extend(self.overrides.iter().map(|entry| format!("--set={entry}")));
        let apps_directory = self.apps_directory.iter();
        arguments.extend(apps_directory.map(|path| format!("--apps-directory={}", path.display())));
        arguments
    }
}

impl Workload {
    pub fn from_table(document: toml::Table, overrides: &[String]) -> Result<Self> {
        let mut document = toml::Value::Table(document);
        for entry in overrides {
            apply_override(&mut document, entry).with_context(|| format!("--set {entry}"))?;
        }
        let workload: Self = document.try_into()?;
        workload.validate()?;
        Ok(workload)
    }

    fn validate(&self) -> Result<()> {
        validate_numbers("", &toml::Value::try_from(self)?)?;
        self.network.resolve_classes()?;
        let Server { nodes, shards, .. } = self.server;
        ensure!(nodes > 0 && shards > 0, "server.nodes and server.shards must be at least 1");
        ensure!(self.dataset.devices >= shards, "dataset.devices must be at least server.shards");
        ensure!(self.dataset.regions != Some(0), "dataset.regions must be at least 1");
        ensure!(
            self.dataset.seeded_shards.is_none_or(|seeded_count| seeded_count >= shards),
            "dataset.seeded_shards must be at least server.shards"
        );
        if let Some(key_move) = &self.key_move {
            ensure!(key_move.shard < shards, "key_move.shard must be below server.shards");
            ensure!(
                key_move.pause_until_s.keys().all(|step| MOVE_STEPS.contains(&step.as_str())),
                "the keys of key_move.pause_until_s must be among {MOVE_STEPS:?}"
            );
        }
        for (index, fault) in self.faults.iter().enumerate() {
            ensure!(
                fault.target != Target::Mover
                    || fault.action == Action::Kill && self.key_move.is_some(),
                "faults.{index} needs action = \"kill\" and [key_move] if target = \"mover\""
            );
            ensure!(fault.shard < shards, "faults.{index}.shard must be below server.shards");
            fault.validate_slowdown(&format!("faults.{index}"))?;
            ensure!(
                (fault.target == Target::Devices) == (fault.fraction > 0.0),
                "faults.{index}.fraction must be above 0 if target = \"devices\", and only then"
            );
            ensure!(
                [fault.action == Action::Lock, fault.table.is_some()]
                    == [fault.target == Target::Table; 2],
                "faults.{index} needs all or none of action = \"lock\", target = \"table\" and table"
            );
            ensure!(
                fault.action != Action::StallUplink || fault.target == Target::Devices,
                "faults.{index}.target must be \"devices\" if action = \"stall_uplink\""
            );
            ensure!(
                !matches!(fault.action, Action::Drain | Action::RollingRestart | Action::Add)
                    || fault.target.is_node() && nodes > 1,
                "faults.{index}.action needs a node as its target, and server.nodes of at least 2"
            );
            ensure!(
                !fault.action.is_thread_fault() || fault.target.is_node(),
                "faults.{index}.action needs a node as its target"
            );
            ensure!(
                !fault.target.is_database() || self.get_standby_count() > 0,
                "faults.{index} targets the database, so server.standbys must be at least 1"
            );
        }
        Ok(())
    }

    /// Whether a fault may need a failover.
    pub fn has_database_failure(&self) -> bool {
        self.faults.iter().any(|fault| fault.target.is_database() && !fault.action.is_slowdown())
    }

    /// Whether a device may open a store that it has not closed.
    pub fn has_device_crash(&self) -> bool {
        self.faults.iter().any(|fault| {
            fault.target == Target::Devices
                && matches!(fault.action, Action::Kill | Action::RestoreOldDisk)
        })
    }

    pub fn needs_standby_link(&self) -> bool {
        let is_slow_link =
            |fault: &Fault| fault.action == Action::SlowLink && fault.target.is_database();
        self.server.standby_round_trip_ms > 0.0 || self.faults.iter().any(is_slow_link)
    }

    /// Whether an `add` fault starts the node at `index` of `shard`.
    pub fn is_node_added(&self, shard: u32, index: u32) -> bool {
        index + 1 == self.server.nodes
            && self.faults.iter().any(|fault| (fault.action, fault.shard) == (Action::Add, shard))
    }

    pub fn get_standby_count(&self) -> u32 {
        self.server.standbys.unwrap_or(if self.has_database_failure() { 2 } else { 1 })
    }

    pub fn get_region_count(&self) -> u32 {
        self.dataset
            .regions
            .unwrap_or((self.dataset.devices / 2_000).max(2).max(self.server.shards))
    }

    /// The time from the start of the window until the writers stop.
    pub fn get_writing_duration(&self) -> Duration {
        let fault_ends = self.faults.iter().map(|fault| fault.at_s + fault.duration_s);
        let pause_ends = self.key_move.iter().flat_map(|item| item.pause_until_s.values().copied());
        let end_s = fault_ends.chain(pause_ends).fold(self.outage.reconnect_window_s, f64::max);
        Duration::from_secs_f64(end_s.max(self.dispatcher.open_transaction_s) + self.outage.tail_s)
    }

    /// P4's 30 s apply to a quiet server, so the backlogs get 1 s per 10,000 writes, up to 120 s.
    pub fn get_convergence_timeout(&self) -> Duration {
        let write_count =
            f64::from(self.dataset.devices) * self.outage.device_fraction * self.backlog.mean;
        let default_s = 30.0 + (write_count / 10_000.0).floor().min(120.0);
        Duration::from_secs_f64(self.check.convergence_timeout_s.unwrap_or(default_s))
    }
}

fn read_table(path: &Path) -> Result<toml::Table> {
    let read = || anyhow::Ok(std::fs::read_to_string(path)?.parse()?);
    read().with_context(|| format!("cannot read the workload {}", path.display()))
}

fn merge_tables(base: &mut toml::Table, changes: toml::Table) {
    for (key, value) in changes {
        match (base.get_mut(&key), value) {
            (Some(toml::Value::Table(base)), toml::Value::Table(changes)) => {
                merge_tables(base, changes)
            }
            (_, value) => _ = base.insert(key, value),
        }
    }
}

fn apply_override(document: &mut toml::Value, entry: &str) -> Result<()> {
    let (key, text) = entry.split_once('=').context("expected KEY=VALUE")?;
    let mut target = document;
    for name in key.trim().split('.') {
        target = match target {
            toml::Value::Table(table) => table.entry(name).or_insert(toml::Table::new().into()),
            toml::Value::Array(array) => (name.parse().ok())
                .and_then(|index: usize| array.get_mut(index))
                .with_context(|| format!("{name} is not an index of the array"))?,
            _ => bail!("the key before {name} is not a table"),
        };
    }
    // A shell removes the quotes of a string.
    *target = text.trim().parse().unwrap_or_else(|_| text.into());
    Ok(())
}

/// Every float is a rate, a time or a fraction.
fn validate_numbers(key: &str, value: &toml::Value) -> Result<()> {
    match value {
        toml::Value::Float(number) => {
            let maximum = if key.ends_with("fraction") { 1.0 } else { 1e9 };
            let key = key.trim_start_matches('.');
            ensure!((0.0..=maximum).contains(number), "{key} = {number} is not in 0 to {maximum}");
            Ok(())
        }
        toml::Value::Table(table) => (table.iter())
            .try_for_each(|(name, value)| validate_numbers(&format!("{key}.{name}"), value)),
        toml::Value::Array(array) => (array.iter().enumerate())
            .try_for_each(|(index, value)| validate_numbers(&format!("{key}.{index}"), value)),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINIMAL: &str = "app = 'a'\n[dataset]\nrows = 10\ndevices = 4\n";

    fn get_error(text: &str, entry: &str) -> String {
        format!(
            "{:#}",
            Workload::from_table(text.parse().unwrap(), &[entry.to_owned()]).unwrap_err()
        )
    }

    #[test]
    fn overrides_set_numbers_strings_and_array_elements() {
        let text = format!("\u{feff}{MINIMAL}[[faults]]\r\naction = 'kill'\r\ntarget = 'node'\r\n");
        let overrides = ["dataset.devices=50", "server.views=cold", "faults.0.at_s=2"];
        let workload =
            Workload::from_table(text.parse().unwrap(), &overrides.map(str::to_owned)).unwrap();
        assert_eq!(workload.dataset.devices, 50);
        assert_eq!(workload.server.views, Views::Cold);
        assert_eq!(workload.get_writing_duration(), Duration::from_secs(2));
    }

    #[test]
    fn errors_name_the_key() {
        assert!(get_error(&format!("{MINIMAL}row = 1\n"), "seed=1").contains("`row`"));
        assert!(get_error(MINIMAL, "network.latency=1").contains("`latency`"));
        assert!(get_error(MINIMAL, "outage.device_fraction=2").contains("outage.device_fraction"));
        assert!(get_error(MINIMAL, "backlog.mean=nan").contains("backlog.mean"));
        assert!(get_error(MINIMAL, "seed.value=1").contains("seed"));
        for (fault, expected) in [
            ("action = 'slow_cpu', target = 'node'", "faults.0 needs cpu_fraction"),
            ("action = 'kill', target = 'node', kbit_per_s = 8", "faults.0 needs round_trip_ms"),
            ("action = 'slow_disk', target = 'node', flush_ms = 8", "faults.0.target"),
            ("action = 'slow_disk', target = 'database_primary', flush_ms = 101", "above 100"),
            (
                "action = 'slow_link', target = 'database_primary', kbit_per_s = 8",
                "faults.0.target",
            ),
        ] {
            let error = get_error(MINIMAL, &format!("faults=[{{{fault}}}]"));
            assert!(error.contains(expected), "{error}");
        }
    }
}
