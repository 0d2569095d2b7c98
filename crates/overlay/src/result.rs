//! What the overlay gives to the application.

use std::sync::Arc;

use muster_plan::Value;

/// One result row. A row that did not change keeps its `Arc` from one result to the next.
#[derive(Debug, PartialEq)]
pub struct Row {
    /// The entry key followed by the sort key.
    keys: Box<[u8]>,
    /// The result columns, then the other fields, then a confirmed entry's witness lists.
    values: Box<[Value]>,
    key_length: u32,
    column_count: u16,
    has_pending_writes: bool,
}

impl Row {
    /// Identifies the row in its result: the encoded primary key, or the group's values.
    pub fn get_key(&self) -> &[u8] {
        &self.keys[..self.key_length as usize]
    }

    /// Byte order of sort keys is result order. Valid only within one process.
    pub fn get_sort_key(&self) -> &[u8] {
        &self.keys[self.key_length as usize..]
    }

    /// One value per output column. A pending write can leave a value `Unknown`.
    pub fn get_values(&self) -> &[Value] {
        &self.values[..usize::from(self.column_count)]
    }

    pub fn has_pending_writes(&self) -> bool {
        self.has_pending_writes
    }
}

#[derive(Debug, Default, PartialEq)]
pub struct QueryResult {
    pub rows: Vec<Arc<Row>>,
    /// False when pending writes have used up the spare rows, so rows may be missing at the end.
    pub is_complete: bool,
}

/// What pending writes do to one key of a membership that is not in memory.
#[derive(Clone, Debug)]
pub struct PendingRow {
    pub key: Vec<u8>,
    /// The row to show instead of the stored entry, or in addition if there is none. `None` hides it.
    pub row: Option<Arc<Row>>,
}
