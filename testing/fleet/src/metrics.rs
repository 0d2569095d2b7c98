//! Measurements. Each process appends JSON lines to its own `metrics-NAME.jsonl`, with times from
//! its host's clock, so the files of many hosts merge by being listed together.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use muster_checker::log::get_time_us;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    FormatVersion(u32),
    Host(HostMetric),
    Usage(Usage),
    Backlog {
        device: u32,
        write_count: u64,
    },
    /// The dispatcher caused conflicts for this many backlog writes.
    Conflicts {
        write_count: u64,
    },
    Settled(Settled),
    /// The device's outage has ended.
    LinkReturned {
        device: u32,
        time_us: u64,
    },
    /// A connection was lost while the link was up.
    Disconnected {
        device: u32,
        time_us: u64,
    },
    /// While its link was up, the device lost a connection or waited for a verdict or a confirmation.
    Disturbed {
        device: u32,
        start_us: u64,
        end_us: u64,
    },
    /// A reconnect's WebSocket payload, and the compressed size of its writes and changed rows.
    ReconnectSize {
        frame_bytes: u64,
        change_bytes: u64,
    },
    /// A dispatcher is about to commit a change to a row of `device`'s lists. It ends after `lsn`.
    Commit {
        device: u32,
        time_us: u64,
        lsn: u64,
        key: u64,
    },
    /// The [`Self::Commit`] with these values returned an error.
    CommitFailed {
        device: u32,
        time_us: u64,
    },
    /// The [`Self::Commit`] with `device` and `time_us` returned at `end_us`, and ends before `end_lsn`.
    Committed {
        device: u32,
        time_us: u64,
        end_us: u64,
        end_lsn: u64,
    },
    /// The checkpoint at `lsn` changed the shown rows with these keys.
    Changed {
        device: u32,
        time_us: u64,
        /// That of their lists' checkpoint before, if their subscriptions have had one.
        previous_lsn: Option<u64>,
        lsn: u64,
        keys: Vec<u64>,
    },
    /// The dispatcher is about to commit the workload's set change, which ends after `lsn`.
    SetChanging {
        shard: u32,
        time_us: u64,
        lsn: u64,
    },
    SetConfirmed(SetConfirmed),
    Dispatched {
        transaction_count: u64,
        failure_count: u64,
    },
    Finished(Finished),
    TableRows(BTreeMap<String, u64>),
    /// The move of the workload's key has begun another step.
    MoveStep {
        time_us: u64,
        description: String,
    },
    Fault {
        /// In the workload's `faults`.
        index: usize,
        time_us: u64,
        description: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostMetric {
    pub start_us: u64,
    pub core_count: usize,
    pub device_count: usize,
    pub full_device_count: usize,
    pub process_count: usize,
    pub query_count: usize,
    pub reconnecting_devices: Vec<u32>,
    pub reconnecting_full_devices: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Node,
    Database,
    FullDevices,
    LightDevices,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub role: Role,
    /// Identifies the series: one run of one process.
    pub series: u64,
    pub time_us: u64,
    pub cpu_s: f64,
    pub rss_bytes: u64,
    /// The devices that the process holds.
    pub device_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settled {
    pub device: u32,
    /// The large sets have settled too.
    pub is_all: bool,
    pub cause: Cause,
    pub start_us: u64,
    pub time_us: u64,
    /// Since `start_us`.
    pub traffic: Traffic,
    pub stages_us: Option<Stages>,
    /// Of the connection on which it settled.
    pub transport: muster_client::Transport,
    pub has_early_data: bool,
}

impl Settled {
    pub fn get_duration_us(&self) -> u64 {
        self.time_us.saturating_sub(self.start_us)
    }
}

/// Why a device has to settle.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    LinkReturned,
    ConnectionLost,
}

pub const STAGE_NAMES: [&str; 7] =
    ["backoff", "tcp", "tls", "websocket", "hello", "sync", "device"];

/// The duration of each of [`STAGE_NAMES`].
pub type Stages = [u64; STAGE_NAMES.len()];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Traffic {
    /// WebSocket payload from the device.
    pub sent_bytes: u64,
    /// WebSocket payload to the device.
    pub received_bytes: u64,
    /// TCP payload in both directions, with the TLS and WebSocket handshakes.
    pub wire_bytes: u64,
}

impl Traffic {
    pub fn subtract(self, earlier: Self) -> Self {
        Self {
            sent_bytes: self.sent_bytes - earlier.sent_bytes,
            received_bytes: self.received_bytes - earlier.received_bytes,
            wire_bytes: self.wire_bytes - earlier.wire_bytes,
        }
    }

    pub fn get_frame_bytes(self) -> u64 {
        self.sent_bytes + self.received_bytes
    }
}

/// A device has stored a confirmation of the query of the workload's set change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetConfirmed {
    pub device: u32,
    pub shard: u32,
    pub is_full: bool,
    pub time_us: u64,
    pub lsn: u64,
    /// When it subscribed with other arguments, if that is the change.
    pub subscribed_us: Option<u64>,
    /// WebSocket payload since the start of the window, in both directions.
    pub frame_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finished {
    pub device: u32,
    /// Why the device has not converged, if it has not.
    pub problem: Option<String>,
    pub saved_count: u64,
    pub decided_count: u64,
    pub rejected_count: u64,
}

/// The key of a row in [`Metric::Commit`] and [`Metric::Changed`], from its first column.
pub fn hash_key(value: &serde_json::Value) -> u64 {
    muster_checker::log::hash_row(std::slice::from_ref(value))
}

#[derive(Clone)]
pub struct MetricsWriter(Arc<File>);

impl MetricsWriter {
    pub fn create(directory: &Path, name: &str) -> Result<Self> {
        fs::create_dir_all(directory)?;
        let path = directory.join(format!("metrics-{name}-{:08x}.jsonl", rand::random::<u32>()));
        let file = (File::options().append(true).create_new(true).open(&path))
            .with_context(|| format!("cannot create {}", path.display()))?;
        let writer = Self(Arc::new(file));
        writer.append(&Metric::FormatVersion(FORMAT_VERSION))?;
        Ok(writer)
    }

    pub fn append(&self, metric: &Metric) -> Result<()> {
        let mut line = serde_json::to_vec(metric)?;
        line.push(b'\n');
        (&*self.0).write_all(&line).context("cannot write a metric")
    }

    /// Records this process's CPU time and resident set until it exits.
    pub fn sample_own_usage(&self, role: Role, device_count: usize, interval: Duration) {
        let writer = self.clone();
        let series = rand::random();
        std::thread::spawn(move || -> Result<()> {
            loop {
                let usage = getrusage(UsageWho::RUSAGE_SELF)?;
                let cpu_s =
                    (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6;
                let (time_us, rss_bytes) = (get_time_us(), read_rss_bytes()?);
                let usage = Usage { role, series, time_us, cpu_s, rss_bytes, device_count };
                writer.append(&Metric::Usage(usage))?;
                std::thread::sleep(interval);
            }
        });
    }
}

fn read_rss_bytes() -> Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).context("no VmRSS")?;
    Ok(line.trim_end_matches("kB").trim().parse::<u64>()? * 1024)
}

/// Reads the metrics files in `directory` and below it.
pub fn read_metrics(directory: &Path, metrics: &mut Vec<Metric>) -> Result<()> {
    let entries =
        directory.read_dir().with_context(|| format!("cannot read {}", directory.display()))?;
    for entry in entries {
        let path: PathBuf = entry?.path();
        if path.is_dir() {
            read_metrics(&path, metrics)?;
        } else if path
            .file_name()
            .is_some_and(|name| name.as_encoded_bytes().starts_with(b"metrics-"))
        {
            for line in BufReader::new(File::open(&path)?).lines() {
                match serde_json::from_str(&line?) {
                    Ok(Metric::FormatVersion(version)) => anyhow::ensure!(
                        version == FORMAT_VERSION,
                        "{} has format version {version}; expected {FORMAT_VERSION}",
                        path.display()
                    ),
                    Ok(metric) => metrics.push(metric),
                    // SIGKILL can cut the last line short.
                    Err(error) if error.is_eof() => {}
                    Err(error) => return Err(error).context(format!("invalid {}", path.display())),
                }
            }
        }
    }
    Ok(())
}
