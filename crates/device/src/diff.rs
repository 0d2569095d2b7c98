//! The difference between two results of one query.

use foldhash::HashMap;
use muster_overlay::{RowDifference, RowList};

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
    /// The previous and the new index of each row whose contents or sort key changed, by new index.
    pub changed: Vec<(usize, usize)>,
}

impl ResultChange {
    /// The cost follows the changed rows, because successive results share the others. If the
    /// columns have changed, every row is removed and added.
    pub fn compute_diff(&self) -> Diff {
        let no_rows = RowList::default();
        let [previous, rows] = [self.previous.as_ref(), Some(&self.result)].map(|result| {
            result.and_then(|result| result.rows.0.as_ref()).map_or(&no_rows, |item| &item.rows)
        });
        if self.previous.as_ref().is_some_and(|previous| previous.columns != self.result.columns) {
            let [removed, added] = [previous, rows].map(|item| (0..item.len()).collect());
            return Diff { removed, added, changed: Vec::new() };
        }
        let (mut unmatched, mut new_rows) = (HashMap::default(), Vec::new());
        for RowDifference { old, new } in RowList::iter_differences(previous, rows) {
            if !old.zip(new).is_some_and(|((_, old), (_, new))| is_equal(old, new)) {
                unmatched.extend(old.map(|(index, row)| (row.get_key(), index)));
                new_rows.extend(new);
            }
        }
        let mut diff = Diff::default();
        for (index, row) in new_rows {
            match unmatched.remove(row.get_key()) {
                None => diff.added.push(index),
                Some(previous_index) => diff.changed.push((previous_index, index)),
            }
        }
        diff.removed = unmatched.into_values().collect();
        diff.removed.sort_unstable();
        diff
    }
}

fn is_equal(left: &Row, right: &Row) -> bool {
    left.has_pending_writes() == right.has_pending_writes()
        && left.has_unknown_rank() == right.has_unknown_rank()
        && left.read_values() == right.read_values()
        && left.iter_provisional_columns().eq(right.iter_provisional_columns())
}
