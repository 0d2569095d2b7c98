//! The rows that a result leaves out although a write may bring them in. A total must not omit them.

use std::sync::Arc;

use super::Display;
use crate::Row;
use crate::evaluator::Evaluator;
use crate::log::Log;
use crate::members::Members;
use crate::query_rows::QueryRows;

#[derive(Default)]
pub struct UndecidedRows {
    /// With the values that the device has of each.
    pub rows: Vec<Arc<Row>>,
    /// A write may also bring in, or take out, rows that the device cannot name.
    pub has_unnamed_rows: bool,
}

impl Display {
    /// `members` and `log` are those of the last result.
    pub fn list_undecided_rows(&self, members: &Members, log: &Log) -> UndecidedRows {
        // The writes name the real tables, and not those of the hashes.
        let unhashed = (self.query.unhashed.clone())
            .map(|query| Members::new(query, Vec::new(), members.is_exhaustive, members.progress));
        let members = unhashed.as_ref().unwrap_or(members);
        let rows = QueryRows::new(members, log, &[]);
        let create_row = |key| {
            let mut evaluator = Evaluator::new(&rows, key, members.get_row(key));
            evaluator.estimate_whole_root();
            evaluator.create_row()
        };
        UndecidedRows {
            rows: self.hidden_roots.iter().map(create_row).collect(),
            has_unnamed_rows: !self.unplaced_writes.is_empty(),
        }
    }
}
