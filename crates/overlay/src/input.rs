//! What the device gives to the overlay.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use muster_plan::{MutationPlan, Name, QualifiedName, QueryPlan, Value};

/// Orders a store's mutations across its write streams. Ids start at 1; watermark 0 reflects none.
pub type MutationId = u64;

/// Chosen by the caller; names one query with bound parameters.
pub type QueryId = u64;

/// Returns [`crate::Row::from_entry`] of its arguments, or `None` if that fails.
pub type SharedRowDecoder = fn(&muster_plan::QueryPlan, &[u8]) -> Option<Arc<crate::Row>>;

#[derive(Clone, Debug, Default)]
pub struct OverlayOptions {
    /// Lets a simulator keep one copy of a confirmed row for many devices.
    pub decode_shared_row: Option<SharedRowDecoder>,
    #[cfg(feature = "test-faults")]
    pub faults: crate::Faults,
}

/// A mutation with its arguments.
#[derive(Clone, Debug)]
pub struct Mutation {
    pub id: MutationId,
    pub plan: Arc<MutationPlan>,
    /// Every parameter in plan order, claims included.
    pub parameters: Vec<Value>,
}

/// How far a membership has advanced. The store keeps it with the membership.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The last mutation that the membership reflects.
    pub watermark: MutationId,
    /// The [`Checkpoint::ordinal`] that last advanced the query. Higher means newer rows.
    pub ordinal: u64,
}

/// How much of the log a query had shown when it was closed.
#[derive(Clone, Copy, Debug)]
pub struct ShownWrites {
    /// The last mutation that its result showed.
    pub last_id: MutationId,
    /// The last mutation that its stored retained rows reflect: `last_id`, or the one before.
    pub retained_id: MutationId,
    /// If it was open when the process ended, the last mutation that was decided then. Otherwise 0.
    pub decided_id: MutationId,
}

/// A whole membership, read from the store.
#[derive(Clone, Debug, Default)]
pub struct Membership {
    /// Encoded entries, in any order.
    pub entries: Vec<Bytes>,
    pub is_exhaustive: bool,
    pub progress: Progress,
}

/// A verified checkpoint, or several merged ones.
#[derive(Clone, Debug, Default)]
pub struct Checkpoint {
    /// Orders the positions of all epochs. A large set's can be lower than an earlier checkpoint's.
    pub ordinal: u64,
    pub watermark: MutationId,
    /// Mutations up to `watermark` that the server rejected. Repeating one is harmless.
    pub rejected_ids: Vec<MutationId>,
    /// Every query that advances, once each, unchanged ones included.
    pub updates: Vec<QueryUpdate>,
}

#[derive(Clone, Debug)]
pub struct QueryUpdate {
    pub query: QueryId,
    pub change: EntriesChange,
}

/// A change relative to the membership that the overlay holds.
#[derive(Clone, Debug)]
pub enum EntriesChange {
    Unchanged,
    /// Entries that equal the current ones keep their result rows.
    Replace {
        entries: Vec<Bytes>,
        is_exhaustive: bool,
    },
    /// Deletes `deleted_keys` (absent ones are ignored), then inserts or replaces `entries`.
    Delta {
        deleted_keys: Vec<Bytes>,
        entries: Vec<Bytes>,
        is_exhaustive: bool,
    },
}

/// Finds confirmed rows that are not in memory, such as those of large sets.
pub trait RowLookup {
    /// Returns the entry with primary key `key` of each single-table query on `table` that has
    /// one. `encode_row(key)` is its entry key. A row that is not returned counts as unknown.
    fn find_entries(&self, table: &QualifiedName, key: &[Value]) -> Vec<StoredEntry>;

    /// Returns the queries whose entries [`Self::find_entries`] reads for `table`.
    fn list_queries(&self, table: &QualifiedName) -> Vec<StoredQuery>;

    /// Returns the page that has the entry key `key`, for each query on `table`. [`Self::find_entries`]
    /// decodes a page once for consecutive keys in it.
    fn find_page_ids(&self, _table: &QualifiedName, _key: &[u8]) -> Vec<Option<i64>> {
        Vec::new()
    }

    /// False if a statement without a key has no space for the images of its targets among those entries.
    fn can_store_targets(&self) -> bool {
        true
    }

    /// Visits the entries of the query with `index` in [`Self::list_queries`], until `visitor` breaks.
    fn visit_entries(&self, table: &QualifiedName, index: usize, visitor: &mut EntryVisitor);
}

pub type EntryVisitor<'a> = dyn FnMut(&Bytes) -> ControlFlow<()> + 'a;

/// The [`RowLookup`] of a device that has every membership in memory.
pub struct NoStoredRows;

impl RowLookup for NoStoredRows {
    fn find_entries(&self, _: &QualifiedName, _: &[Value]) -> Vec<StoredEntry> {
        Vec::new()
    }

    fn list_queries(&self, _: &QualifiedName) -> Vec<StoredQuery> {
        Vec::new()
    }

    fn visit_entries(&self, _: &QualifiedName, _: usize, _: &mut EntryVisitor) {}
}

/// A single-table query whose membership is not in memory.
#[derive(Clone, Debug)]
pub struct StoredQuery {
    pub plan: Arc<QueryPlan>,
    /// Every parameter in plan order, claims included.
    pub parameters: Vec<Value>,
    pub progress: Progress,
}

#[derive(Clone, Debug)]
pub struct StoredEntry {
    pub query: StoredQuery,
    pub entry: Bytes,
}

#[derive(Debug, thiserror::Error)]
pub enum OverlayError {
    #[error("query {0} is not registered")]
    UnknownQuery(QueryId),
    #[error("query {0} has no membership, so only a whole membership can advance it")]
    NoMembership(QueryId),
    #[error("an entry of query {query} is malformed: {reason}")]
    MalformedEntry { query: Name, reason: String },
    #[error("the stored images of a mutation are malformed: {0}")]
    MalformedImages(String),
    #[error("{definition} has {expected} parameters, but {actual} were given")]
    ParameterCount { definition: Name, expected: usize, actual: usize },
}

impl OverlayError {
    pub(crate) fn check_parameter_count(
        definition: &Name,
        expected: usize,
        actual: usize,
    ) -> Result<(), Self> {
        if expected == actual {
            return Ok(());
        }
        Err(Self::ParameterCount { definition: definition.clone(), expected, actual })
    }

    pub(crate) fn for_entry(plan: &QueryPlan, reason: impl ToString) -> Self {
        Self::MalformedEntry { query: plan.name.clone(), reason: reason.to_string() }
    }
}
