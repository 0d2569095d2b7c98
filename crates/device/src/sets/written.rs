//! The rows of a large set that the log writes. The overlay has them, and replaces the stored ones.

use std::sync::Arc;

use muster_overlay::{Row, RowList};

#[derive(Clone, Default)]
pub(crate) struct WrittenRows {
    /// As the pages have them.
    pub stored: RowList,
    /// As the overlay shows them.
    pub shown: RowList,
}

impl WrittenRows {
    /// Visits each row that leaves the set's result (`false`) between `previous` and `self`, and
    /// then each row that enters it (`true`). `previous.stored` is a subset of `self.stored`.
    pub fn visit_changes(&self, previous: &Self, mut visitor: impl FnMut(&Arc<Row>, bool)) {
        let shown = Vec::from_iter(RowList::iter_differences(&previous.shown, &self.shown));
        let hidden = RowList::iter_differences(&previous.stored, &self.stored)
            .map(|difference| difference.new);
        let removed = hidden.chain(shown.iter().map(|difference| difference.old));
        removed.flatten().for_each(|(_, row)| visitor(row, false));
        shown
            .iter()
            .filter_map(|difference| difference.new)
            .for_each(|(_, row)| visitor(row, true));
    }
}

/// Stored rows in memory, with the written ones replaced.
pub(crate) struct MergedRows {
    pub rows: RowList,
    written: WrittenRows,
}

impl MergedRows {
    pub fn new(mut stored_rows: Vec<Arc<Row>>) -> Self {
        stored_rows.sort_by(|left, right| left.get_sort_key().cmp(right.get_sort_key()));
        Self { rows: stored_rows.into(), written: WrittenRows::default() }
    }

    /// The cost follows the difference from the last call.
    pub fn merge(&mut self, written: &WrittenRows) {
        written.visit_changes(&self.written, |row, is_added| match is_added {
            true => self.rows.insert_row(row.clone()),
            false => drop(self.rows.remove_row(row.get_sort_key())),
        });
        self.written = written.clone();
    }
}
