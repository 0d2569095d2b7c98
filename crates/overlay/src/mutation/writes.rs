//! The writes of one mutation, indexed by row.

use std::ops::Deref;

use super::Write;
use crate::tables::RowId;

/// Up to this many writes are searched without an index.
const UNINDEXED_COUNT_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct Writes {
    /// In the order of their statements.
    writes: Vec<Write>,
    /// The indexes of `writes`, sorted by row and then by index. Empty up to `UNINDEXED_COUNT_MAX`.
    indexes: Vec<usize>,
}

impl Writes {
    pub fn append_writes(&mut self, writes: Vec<Write>) {
        self.writes.reserve_exact(writes.len());
        self.writes.extend(writes);
        if self.writes.len() > UNINDEXED_COUNT_MAX {
            self.indexes.extend(self.indexes.len()..self.writes.len());
            self.indexes.sort_by_key(|&index| &self.writes[index].row);
        }
    }

    /// The writes to `row`, in order.
    pub fn iter_row<'a>(&'a self, row: &RowId) -> impl Iterator<Item = &'a Write> + Clone {
        let get_write = |&index: &usize| &self.writes[index];
        let start = self.indexes.partition_point(|index| get_write(index).row < *row);
        let indexed = self.indexes[start..].iter().map(get_write);
        let unindexed = self.writes.iter().take_while(|_| self.indexes.is_empty());
        indexed
            .take_while(move |candidate| candidate.row == *row)
            .chain(unindexed.filter(move |unindexed| unindexed.row == *row))
    }

    pub fn has_row(&self, row: &RowId) -> bool {
        self.iter_row(row).next().is_some()
    }
}

impl Deref for Writes {
    type Target = [Write];

    fn deref(&self) -> &[Write] {
        &self.writes
    }
}

impl<'a> IntoIterator for &'a Writes {
    type Item = &'a Write;
    type IntoIter = std::slice::Iter<'a, Write>;

    fn into_iter(self) -> Self::IntoIter {
        self.writes.iter()
    }
}
