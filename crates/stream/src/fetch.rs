//! Reads that the engine asks the database for.

use std::sync::Arc;
use std::time::Duration;

use muster_plan::{Operation, QueryPlan, SortKey, Value};

use crate::Snapshot;

/// Rows of one source, for several views or link values at once, in one snapshot.
///
/// Each slice is `SELECT columns FROM table WHERE filter AND lookup_columns = lookup_values
/// [ORDER BY order] [LIMIT row_limit]`. A request with no slices only takes a snapshot.
#[derive(Clone, Debug)]
pub struct FetchRequest {
    pub id: u64,
    pub plan: Arc<QueryPlan>,
    /// Index into `plan.sources`.
    pub source: usize,
    /// Indexes into the source's columns.
    pub lookup_columns: Vec<usize>,
    /// Sort keys whose `index` names a field of `plan` that reads only this source. Empty: any order.
    pub order: Vec<SortKey>,
    pub row_limit: Option<usize>,
    pub limits: FetchLimits,
    pub slices: Vec<SliceRequest>,
}

impl FetchRequest {
    /// A copy without slices.
    pub fn to_statement(&self) -> Self {
        Self {
            plan: self.plan.clone(),
            lookup_columns: self.lookup_columns.clone(),
            order: self.order.clone(),
            slices: Vec::new(),
            ..*self
        }
    }

    /// Whether it asks for the result of a re-executed query, and not for the rows of a source.
    pub fn is_reexecution(&self) -> bool {
        self.plan.reexecution.is_some() && !self.slices.is_empty()
    }
}

/// The rows that one fetch should return: enough to amortise a statement, few enough to keep an
/// engine's thread responsive while it installs them.
pub const BATCH_ROW_COUNT: usize = 4_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FetchPriority {
    /// A connected device's results are stale until the fetch ends.
    Update,
    /// A hydration for a connected device's new query, or for a device that connects with a backlog.
    Urgent,
    Background,
}

/// What a fetch may take of the node.
#[derive(Clone, Copy, Debug)]
pub struct FetchLimits {
    pub scheduling_class: SchedulingClass,
    pub priority: FetchPriority,
    /// When the oldest of its hydrations began, on a clock that the engines of a node share.
    pub requested_at: Duration,
    /// The expected size of the result, in which a wide row counts as several.
    pub row_count_estimate: usize,
    /// A larger result is abandoned with [`FetchError::TooLarge`].
    pub byte_count_max: usize,
}

impl Default for FetchLimits {
    fn default() -> Self {
        Self {
            scheduling_class: SchedulingClass::Single,
            priority: FetchPriority::Update,
            requested_at: Duration::ZERO,
            row_count_estimate: 0,
            byte_count_max: usize::MAX,
        }
    }
}

#[derive(Clone, Debug)]
pub struct SliceRequest {
    /// Every parameter of the plan.
    pub parameters: Arc<[Value]>,
    pub lookup_values: Vec<Value>,
}

#[derive(Clone, Debug)]
pub struct FetchResult {
    /// The epoch of the server that took the snapshot.
    pub epoch: u64,
    pub snapshot: Snapshot,
    /// For each slice, its rows with the source's columns.
    pub slices: Vec<Vec<Vec<Value>>>,
}

/// The quick evaluations that an engine has in flight.
pub const EVALUATION_COUNT_MAX: usize = 3;
/// The slow fetches and evaluations that a node runs at once.
pub const SLOW_READ_COUNT_MAX: usize = 3;
/// Only a slow evaluation has more rows.
pub const EVALUATION_ROW_COUNT_MAX: usize = 8_000;

/// One operation on rows of operands. It reads no table, so it has no snapshot.
#[derive(Clone, Debug)]
pub struct EvaluationRequest {
    pub id: u64,
    pub operation: Arc<Operation>,
    pub rows: Vec<Vec<Value>>,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum FetchError {
    /// A lost connection, a timeout or a lack of resources. The engine asks again.
    #[error("{0}")]
    Transient(String),
    /// The statement failed, for example on a dropped column or a division by zero. The engine
    /// retries the slices one at a time and fails only the views that cause it.
    #[error("{0}")]
    Query(String),
    /// The schema has changed so that the plan needs an adapted one, which devices get shortly.
    #[error("the plan predates a change of the schema")]
    Outdated,
    /// The engine retries each view on its own, in the next [`SchedulingClass`].
    #[error("the statement was slow, and gave up its connection")]
    Preempted,
    #[error("the result exceeds the byte limit of its fetch")]
    TooLarge,
}

/// The subject for whose device a statement runs. It is empty for a view without subscribers.
pub type Owner = Arc<str>;

/// How a statement shares the connections of its pool with the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SchedulingClass {
    /// It serves several views or devices, so it is preempted as soon as it is slow.
    Shared,
    /// It serves one, and continues in the slow scheduling class if that has room.
    Single,
    /// Like `Single`, after a failure. These wait for a share of the connections.
    Retry,
    /// It waits for a smaller share, and is preempted only to take turns with other owners.
    Slow,
}

impl SchedulingClass {
    pub fn get_retry_count_max(connection_count: usize) -> usize {
        (connection_count / 2).max(1)
    }

    /// Below the share of retries, so that those which turn out to be slow cannot fill that.
    pub fn get_slow_count_max(connection_count: usize) -> usize {
        (Self::get_retry_count_max(connection_count) - 1).max(1)
    }

    /// At least two if that leaves a connection to quick fetches, so that no [`Owner`] has all.
    pub fn get_slow_fetch_count_max(connection_count: usize) -> usize {
        Self::get_slow_count_max(connection_count).max(connection_count.saturating_sub(1).min(2))
    }

    /// The part of a share of `count` connections that one [`Owner`] or table may have.
    pub fn get_owner_count_max(count: usize) -> usize {
        count.saturating_sub(1).max(1)
    }
}
