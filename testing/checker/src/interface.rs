//! The input and the output of a check.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// Per rule.
const EXAMPLE_COUNT_MAX: usize = 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckInput {
    /// Holds `queries.sql` and `mutations.sql`.
    pub app_directory: PathBuf,
    /// Searched with [`crate::log::find_logs`]: one directory per device host, or one for all.
    pub log_directories: Vec<PathBuf>,
    /// Indexed by [`crate::log::Start::shard`]. `None` is a shard that another machine checks: the
    /// logs of its devices are skipped.
    pub shards: Vec<Option<ShardInput>>,
    pub key_move: Option<KeyMoveInput>,
    pub part: Part,
}

/// A shard key that has moved during the run. Both shards must be in [`CheckInput::shards`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyMoveInput {
    pub key: String,
    /// The devices that have the key.
    pub devices: BTreeSet<u32>,
    pub source: u32,
    pub target: u32,
    /// A position with any other epoch is the source's.
    pub target_epochs: Vec<u64>,
    /// A second private copy of the source as it was before the run.
    pub replay_database_url: String,
}

/// One of `count` disjoint shares of the work, each with its own replay databases. The merged
/// reports of all parts of the same input equal the report of the whole.
///
/// Invariant: `index < count`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Part {
    pub index: usize,
    pub count: usize,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardInput {
    /// The primary after the run. Nothing writes to the application's tables any more.
    pub database_url: String,
    /// A private copy of the database as it was before the run. The checker may change it.
    pub replay_database_url: String,
    /// The space that further copies of that database may take on its server.
    pub copy_byte_count_max: u64,
    /// The transactions that were committed during the run.
    pub history_path: PathBuf,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CheckReport {
    pub results_shown: u64,
    pub results_checked: u64,
    /// The number of violations of each rule.
    pub violation_counts: BTreeMap<Rule, u64>,
    /// The first violations of each rule.
    pub examples: Vec<Violation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
}

/// A part of a promise. `docs/contributing/checker.md` defines each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rule {
    ExactlyOnce,
    Dependency,
    Rollback,
    Membership,
    Ghost,
    Flags,
    Visibility,
    Flicker,
    Watermark,
    Convergence,
    Progress,
    Hold,
    Freshness,
}

impl Rule {
    pub fn get_promise(self) -> Promise {
        match self {
            Self::ExactlyOnce | Self::Dependency | Self::Rollback => Promise::P1,
            Self::Membership | Self::Ghost | Self::Flags => Promise::P2,
            Self::Visibility | Self::Flicker | Self::Watermark => Promise::P3,
            Self::Convergence => Promise::P4,
            Self::Progress | Self::Hold | Self::Freshness => Promise::P5,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    pub rule: Rule,
    pub device: u32,
    /// The [`crate::log::Record::time_us`] of the record that shows the violation.
    pub time_us: u64,
    pub message: String,
}

impl CheckReport {
    pub fn count_violations(&self) -> u64 {
        self.violation_counts.values().sum()
    }

    pub(crate) fn add_violation(&mut self, rule: Rule, device: u32, time_us: u64, message: String) {
        *self.violation_counts.entry(rule).or_default() += 1;
        self.add_example(Violation { rule, device, time_us, message });
    }

    pub fn merge(&mut self, other: Self) {
        self.results_shown += other.results_shown;
        self.results_checked += other.results_checked;
        for (rule, count) in other.violation_counts {
            *self.violation_counts.entry(rule).or_default() += count;
        }
        other.examples.into_iter().for_each(|example| self.add_example(example));
    }

    fn add_example(&mut self, example: Violation) {
        let get_order = |violation: &Violation| (violation.rule, violation.time_us);
        let start = self.examples.partition_point(|other| other.rule < example.rule);
        let end = self.examples.partition_point(|other| other.rule <= example.rule);
        let index = self.examples.partition_point(|other| get_order(other) <= get_order(&example));
        self.examples.insert(index, example);
        if end - start == EXAMPLE_COUNT_MAX {
            self.examples.remove(end);
        }
    }
}
