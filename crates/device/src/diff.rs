//! The difference between two results of one query.

use std::sync::Arc;

use foldhash::HashMap;

use crate::{ResultChange, Row};

/// Rows are matched by key, and every list is ascending. To turn the previous rows into the new
/// ones, delete `removed` and the first index of each `changed` pair, then insert the new rows at
/// `added` and at the second indexes, in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Diff {
    /// Indexes into the previous rows.
    pub removed: Vec<usize>,
    /// Indexes into the new rows.
    pub added: Vec<usize>,
    /// The previous and the new index of each row whose contents or relative order changed, by new index.
    pub changed: Vec<(usize, usize)>,
}

impl ResultChange {
    pub fn compute_diff(&self) -> Diff {
        match &self.previous {
            Some(previous) if previous.rows.is_same(&self.result.rows) => Diff::default(),
            Some(previous) => compute_diff(&previous.rows, &self.result.rows),
            None => compute_diff(&[], &self.result.rows),
        }
    }
}

fn compute_diff(previous: &[Arc<Row>], rows: &[Arc<Row>]) -> Diff {
    let mut unmatched: HashMap<&[u8], usize> =
        previous.iter().enumerate().map(|(index, row)| (row.get_key(), index)).collect();
    let mut diff = Diff::default();
    let mut last_kept_index = None;
    for (index, row) in rows.iter().enumerate() {
        match unmatched.remove(row.get_key()) {
            None => diff.added.push(index),
            Some(old) if Some(old) > last_kept_index && is_equal(&previous[old], row) => {
                last_kept_index = Some(old);
            }
            Some(old) => diff.changed.push((old, index)),
        }
    }
    diff.removed = unmatched.into_values().collect();
    diff.removed.sort_unstable();
    diff
}

fn is_equal(left: &Arc<Row>, right: &Arc<Row>) -> bool {
    Arc::ptr_eq(left, right)
        || (left.has_pending_writes() == right.has_pending_writes()
            && left.get_values() == right.get_values())
}
