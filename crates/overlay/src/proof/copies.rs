//! Proves the values that writes compute from other rows, as in `INSERT ... SELECT`.
//!
//! The write has the values that the device saw. The server reads those that it has at that time.

use std::borrow::Cow;
use std::cell::Cell;

use foldhash::HashSet;

use super::Prover;
use super::snapshot::SnapshotRow;
use crate::MutationId;
use crate::row_state::Phase;
use crate::tables::{ANY_ORDINAL, Datum, Key, RowId, UNKNOWN_DATUM, is_unknown};

/// The proof of one value evaluates at most this many assignments.
const ASSIGNMENT_COUNT_MAX: usize = 8;

impl Prover<'_> {
    /// Returns the value that `column` of `row` is proven to have after the writes.
    pub(super) fn prove_datum<'b>(&self, row: &'b SnapshotRow, column: usize) -> Cow<'b, Datum> {
        let datum = row.get_proven_datum(column, Phase::After);
        let is_computed = is_unknown(&datum.value)
            && self.snapshot.uses_images
            && row.state.get_write_id(column) > 0;
        let remaining_count = Cell::new(ASSIGNMENT_COUNT_MAX);
        (is_computed.then(|| self.compute_datum(row, column, MutationId::MAX, &remaining_count)))
            .flatten()
            .map_or(Cow::Borrowed(datum), Cow::Owned)
    }

    /// Returns the value that the writes copy to `column` of `row` at this position.
    pub fn prove_copy(&self, row: &RowId, column: usize) -> Datum {
        self.prove_datum(&self.snapshot.get_row(row.clone()), column).into_owned()
    }

    /// The rows of `source` whose link a write may have copied from one of `keys`. The log indexes
    /// such a row by the value that the device saw, which may be outdated.
    pub(super) fn list_copies(&self, source: usize, keys: &HashSet<Key>) -> Vec<Key> {
        let (compiled, log) = (&self.query.sources[source], self.snapshot.rows.log);
        let is_copied = |(column, datum): &(usize, Option<Datum>)| {
            compiled.link_columns.contains(column)
                && datum.iter().any(|candidate| candidate.ordinal != ANY_ORDINAL)
        };
        let mut copies = Vec::new();
        for origin in keys.iter().map(|key| RowId { table: compiled.table.id, key: key.clone() }) {
            copies.extend(
                (log.iter_reading_writes(&origin, self.snapshot.range.watermark))
                    .filter(|write| {
                        write.row.table == origin.table && write.assignments.iter().any(is_copied)
                    })
                    .map(|write| write.row.key.clone()),
            );
        }
        copies.sort_unstable();
        copies
    }

    /// Returns the row whose confirmed value of `column` the writes copy to that column of `row`.
    pub(super) fn find_origin(&self, row: &RowId, column: usize) -> Option<RowId> {
        let (log, range) = (self.snapshot.rows.log, &self.snapshot.range);
        let (mut row, mut last_id) = (self.visit_row(row.clone()), MutationId::MAX);
        for _ in 0..ASSIGNMENT_COUNT_MAX {
            last_id = last_id.min(row.state.get_write_id(column));
            let Some(mutation) = log.find_last_assignment(&row.id, column, range, last_id) else {
                return Some(row.id.clone());
            };
            let (origin, _) = (mutation.find_only_write(&row.id)?.find_copied_column(column))
                .filter(|copied_column| {
                    (copied_column.0.table, copied_column.1) == (row.id.table, column)
                })
                .filter(|column| !mutation.writes.has_row(&column.0))?;
            (row, last_id) = (self.visit_row(origin), mutation.id - 1);
        }
        None
    }

    /// Returns the value of `column` before the mutation `end_id`.
    fn compute_datum(
        &self,
        row: &SnapshotRow,
        column: usize,
        end_id: MutationId,
        remaining_count: &Cell<usize>,
    ) -> Option<Datum> {
        let (log, range) = (self.snapshot.rows.log, &self.snapshot.range);
        if row.state.is_deleted() && row.state.replacement_id < end_id {
            return None;
        }
        let last_id = row.state.get_write_id(column).min(end_id - 1);
        let Some(mutation) = log.find_last_assignment(&row.id, column, range, last_id) else {
            return Some(row.get_proven_datum(column, Phase::Before).clone());
        };
        remaining_count.set(remaining_count.get().checked_sub(1)?);
        mutation.find_only_write(&row.id)?.evaluate_from_rows(column, |origin: RowId, column| {
            let mut earlier =
                mutation.iter_written_rows().take_while(|written_row| **written_row != row.id);
            let is_written_first = origin != row.id
                && mutation.writes.has_row(&origin)
                && earlier.any(|candidate| *candidate == origin);
            let end_id = mutation.id + u64::from(is_written_first);
            let datum =
                self.compute_datum(&self.visit_row(origin), column, end_id, remaining_count);
            datum.unwrap_or_else(|| UNKNOWN_DATUM.clone())
        })
    }
}
