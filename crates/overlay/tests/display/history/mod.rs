//! Histories of one device and one server. [`judge`] checks every result at each step.

mod fork;
mod generator;
mod judge;
mod script;
mod shrinker;
mod steps;
mod truth;
pub mod workload;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_overlay::{Faults, MutationId, QueryId, QueryResult};
use muster_reference::{Cell, Database};

pub use self::generator::Generator;
pub use self::judge::{Rule, Violation};
pub use self::script::assert_script_passes;
pub use self::shrinker::describe_failure;
use self::workload::Workload;
use crate::device::{Server, TestDevice};

const TAG_OFFSET: i64 = 100;
/// The server's clock.
pub const UNIX_MS_OF_2000: u64 = 946_684_800_000;
const DAY_MS: i64 = 86_400_000;

/// What the judge remembers of a query's last result.
struct Shown {
    result: Arc<QueryResult>,
    /// The index in `History::versions` of the membership.
    version: usize,
    member_keys: BTreeSet<Vec<u8>>,
    /// The last version at which each row was a member.
    member_versions: BTreeMap<Vec<u8>, usize>,
    /// For each shown row that is no member, the rejections from before it was first shown as such.
    earlier_rejections: BTreeMap<Vec<u8>, BTreeSet<MutationId>>,
    is_interrupted: bool,
    writes: Writes,
    /// The device's last checkpoint, and the number of the writes after the watermark to its tables.
    inputs: (u64, usize),
}

/// The device's writes as of some step.
#[derive(Clone, Default, PartialEq)]
struct Writes {
    last_id: MutationId,
    rejected_ids: BTreeSet<MutationId>,
}

pub struct History {
    workload: Workload,
    server: Server,
    device: TestDevice,
    fork: Option<fork::Fork>,
    /// Each state that the server has had.
    versions: Vec<Server>,
    /// The index in `versions` of each checkpoint, by its ordinal.
    checkpoint_versions: Vec<usize>,
    /// Whole tables are subscribed and every query always advances.
    knows_every_row: bool,
    /// A row may stay for a write to an unlinked row only if a twin returns it. That search is slow.
    requires_retention_twins: bool,
    /// An undo must restore the same rows also after a checkpoint or an opening.
    requires_exact_undo: bool,
    has_foreign_change: bool,
    /// Each value that another writer has changed, with the index in `versions` of the change.
    foreign_cells: Vec<(Cell, usize)>,
    shown: BTreeMap<QueryId, Shown>,
    /// For each query, the version and the last write of each checkpoint that has held it since it last advanced.
    withheld: BTreeMap<QueryId, Vec<(usize, MutationId)>>,
    /// As of the previous step.
    previous_writes: Writes,
    /// This step is a restart.
    is_restarted: bool,
    /// The steps as lines of a script, with the results as comments. `None` if they are not recorded.
    trace: Option<Vec<String>>,
    /// How many times a result showed a row that its membership had lost.
    pub retention_count: usize,
    /// How many times a checkpoint held a query.
    pub hold_count: usize,
}

impl History {
    fn new(workload: Workload, database: Database, clock_error_days: i64, faults: Faults) -> Self {
        let server = Server { database, ..Server::default() };
        let mut device = TestDevice::new(faults);
        device.unix_ms = UNIX_MS_OF_2000.saturating_add_signed(clock_error_days * DAY_MS);
        Self {
            requires_retention_twins: matches!(workload, Workload::Wicklow),
            workload,
            versions: vec![server.clone()],
            checkpoint_versions: vec![0],
            server,
            device,
            fork: None,
            knows_every_row: false,
            requires_exact_undo: std::env::var_os("MUSTER_EXACT_UNDO").is_some(),
            has_foreign_change: false,
            foreign_cells: Vec::new(),
            shown: BTreeMap::new(),
            withheld: BTreeMap::new(),
            previous_writes: Writes::default(),
            is_restarted: false,
            trace: None,
            retention_count: 0,
            hold_count: 0,
        }
    }

    fn record_line(&mut self, format_line: impl FnOnce(&Self) -> String) {
        if let Some(mut trace) = self.trace.take() {
            trace.push(format_line(self));
            self.trace = Some(trace);
        }
    }
}
