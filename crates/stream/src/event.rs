//! The change stream as the engine receives it: committed, durable and in commit order.

use std::sync::Arc;

use muster_plan::{Name, QualifiedName, Table, Type, Value};
use muster_protocol::Position;

use crate::BulkChange;

#[derive(Clone, Debug)]
pub enum StreamEvent {
    /// The stream starts at this position and earlier state is void. Every commit at or before it
    /// is visible to every later snapshot, and every commit after it follows as a transaction.
    Reset(Position),
    /// The stream continues without a gap in a new epoch. Views that are ready stay valid.
    Resume(Position),
    /// The stream is lost until the next `Reset` or `Resume`.
    Interrupted,
    Transaction(Arc<Transaction>),
}

#[derive(Clone, Debug)]
pub struct Transaction {
    pub xid: u32,
    /// The end of the commit record.
    pub position: Position,
    pub changes: Vec<Change>,
    /// An estimate of the memory of `changes`.
    pub size_bytes: usize,
    /// The number of the barrier of this node that the transaction carries. It implies all lower ones.
    pub barrier: Option<u64>,
}

#[derive(Clone, Debug)]
pub enum Change {
    /// An insert has no `old` and a delete has no `new`. Both hold every column of `relation`,
    /// unchanged TOAST values included. A partition's rows are reported under its root table.
    Row { relation: Arc<Relation>, old: Option<Vec<Value>>, new: Option<Vec<Value>> },
    /// Rows that were too many to buffer. It precedes the transaction's rows, which can be of
    /// the same table if that has partitions.
    Bulk(Arc<BulkChange>),
    /// The table changed without row events, as by TRUNCATE or DDL.
    Invalidate(QualifiedName),
}

impl Change {
    pub fn get_table(&self) -> &QualifiedName {
        match self {
            Self::Row { relation, .. } => &relation.name,
            Self::Bulk(bulk) => &bulk.relation.name,
            Self::Invalidate(name) => name,
        }
    }
}

/// The columns of a table in the stream. The same `Arc` is reused until they change.
#[derive(Clone, Debug, PartialEq)]
pub struct Relation {
    pub name: QualifiedName,
    /// A column of an unsupported type has no type, and its values are `Value::Unknown`.
    pub columns: Vec<(Name, Option<Type>)>,
}

impl Relation {
    /// The index in this relation of each column that a plan's `table` has.
    pub fn map_columns(&self, table: &Table) -> Result<Arc<[usize]>, String> {
        let indexes = table.columns.iter().map(|column| {
            let index = self.columns.iter().position(|(name, actual)| {
                *name == column.name
                    && actual.as_ref().is_some_and(|actual| is_compatible(&column.value_type, actual))
            });
            index.ok_or_else(|| {
                format!(
                    "table {} no longer has a column {} of type {}; deploy a catalog for the new schema",
                    self.name,
                    column.name,
                    column.value_type.to_sql()
                )
            })
        });
        indexes.collect()
    }
}

/// Whether values of the two types have one representation and compare alike.
fn is_compatible(planned: &Type, actual: &Type) -> bool {
    match (planned, actual) {
        (Type::Int2 | Type::Int4 | Type::Int8, Type::Int2 | Type::Int4 | Type::Int8)
        | (Type::Numeric(_), Type::Numeric(_))
        | (Type::Other(_), Type::Other(_))
        | (Type::Text(_), Type::Text(_)) => true,
        (Type::Enum(planned), Type::Enum(actual)) => planned.name == actual.name,
        (Type::Array(planned), Type::Array(actual)) => is_compatible(planned, actual),
        _ => planned == actual,
    }
}

/// `pg_current_snapshot()`, truncated to the stream's 32-bit xids.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    pub xmax: u32,
    pub in_progress: Vec<u32>,
}

impl Snapshot {
    /// Whether the committed transaction `xid` is visible. Xids compare modulo 2^32.
    pub fn is_visible(&self, xid: u32) -> bool {
        xid.wrapping_sub(self.xmax).cast_signed() < 0 && !self.in_progress.contains(&xid)
    }
}
