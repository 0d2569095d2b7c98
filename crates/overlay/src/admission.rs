//! Whether a write could bring a row into a result, judged by the images that it stored.

use std::sync::Arc;

use muster_plan::{Action, Truth, Value};

use crate::compiled::CompiledQuery;
use crate::evaluator::combine_truths;
use crate::mutation::{LoggedMutation, Write};
use crate::tables::{Image, RowId, is_unknown};

impl LoggedMutation {
    /// Tests whether a write to a row that `is_relevant` has changed a condition of `query` in the
    /// direction that adds rows. `Unknown` means that the image lacks the replaced value.
    pub fn test_admission(
        &self,
        query: &CompiledQuery,
        is_relevant: impl Fn(&RowId) -> bool,
    ) -> Truth {
        self.test_effect(query, is_relevant, true)
    }

    /// Whether the writes to `row` leave every condition of `query` as it was.
    pub fn keeps_conditions(&self, query: &CompiledQuery, row: &RowId) -> bool {
        let test_effect =
            |adds_rows| self.test_effect(query, |candidate| candidate == row, adds_rows);
        [true, false].map(test_effect) == [Truth::NotTrue; 2]
    }

    /// Whether `others` assign each column of the predicate of `query` that the writes to `row` assign.
    pub fn is_repeated_by(&self, others: &[Arc<Self>], query: &CompiledQuery, row: &RowId) -> bool {
        let iter_columns = |mutation| Self::iter_assigned_columns(mutation, row);
        (iter_columns(self).filter(|&column| query.is_predicate_column(row.table, column))).all(
            |column| {
                others.iter().any(|other| iter_columns(other).any(|candidate| candidate == column))
            },
        )
    }

    pub fn iter_assigned_columns(&self, row: &RowId) -> impl Iterator<Item = usize> {
        self.writes.iter_row(row).flat_map(|write| &write.assignments).map(|item| item.0)
    }

    fn test_effect(
        &self,
        query: &CompiledQuery,
        is_relevant: impl Fn(&RowId) -> bool,
        adds_rows: bool,
    ) -> Truth {
        let query = query.unhashed.as_deref().unwrap_or(query);
        let mut truth = Truth::NotTrue;
        for write in self.writes.iter().filter(|write| is_relevant(&write.row)) {
            let before = self.images.get(&write.row).cloned().unwrap_or_default();
            for source in query.iter_sources(write.row.table) {
                let own = test_write(query, source, write, &before, adds_rows);
                truth = combine_truths(truth, own, Truth::True);
            }
        }
        truth
    }
}

fn test_write(
    query: &CompiledQuery,
    source: usize,
    write: &Write,
    before: &Image,
    adds_rows: bool,
) -> Truth {
    let compiled = &query.sources[source];
    let [counts_gain, counts_loss] =
        [!adds_rows, adds_rows].map(|item| compiled.is_positive != Some(item));
    let mut after = before.clone();
    write.apply_to_image(&mut after);
    let is_changed = |column: usize| {
        let [old, new] = [before, &after].map(|item| item.get_datum(column).get_certain_value());
        write.assignments.iter().any(|assignment| assignment.0 == column)
            && (old != new || is_unknown(new))
    };
    let mut columns = compiled.relation_columns.iter().chain(&compiled.order_columns).copied();
    match write.action {
        Action::Insert if counts_gain => return Truth::True,
        Action::Delete if counts_loss => return Truth::True,
        Action::Update if columns.any(is_changed) => return Truth::True,
        Action::Update => {}
        _ => return Truth::NotTrue,
    }
    let test_change = |index: usize| {
        let [old, new] = [before, &after].map(|image| {
            let get_value = |column| -> &Value { image.get_datum(column).get_certain_value() };
            query.test_filter_conjuncts(source, index..index + 1, get_value)
        });
        let may_gain = counts_gain && old != Truth::True && new != Truth::NotTrue;
        let may_lose = counts_loss && old != Truth::NotTrue && new != Truth::True;
        match old {
            // Several increments can change a condition that none of them changes alone.
            Truth::NotTrue if counts_gain && new == old => Truth::Unknown,
            Truth::True if counts_loss && adds_rows && new == old => Truth::Unknown,
            _ if !may_gain && !may_lose => Truth::NotTrue,
            Truth::Unknown => Truth::Unknown,
            _ => Truth::True,
        }
    };
    (compiled.filter_reads.iter().enumerate())
        .filter(|(_, reads)| {
            reads.columns.iter().any(|&column| is_changed(query.get_column_number(column)))
        })
        .fold(Truth::NotTrue, |truth, (index, _)| {
            combine_truths(truth, test_change(index), Truth::True)
        })
}
