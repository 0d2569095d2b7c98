//! Nothing is missing that PostgreSQL has with the device's writes, and no written row vanishes.

use super::{Comparison, Problem, format_row};
use crate::application::{ValueSource, WriteKind};
use crate::connection::Row;
use crate::device::Write;
use crate::interface::Rule;

impl Comparison<'_> {
    /// Nothing is missing before the last shown row, or at all if the limit hides nothing.
    pub(super) fn check_missing_rows(&self) -> Result<(), Problem> {
        let (is_full, is_complete) = (self.result.is_full(), self.result.is_complete);
        let placed_ranks = self.result.get_rows().iter().filter_map(|row| {
            let &(rank, expected) = self.expected.get(&row.key)?;
            let is_certain = (is_complete && self.is_placed(row.key)) || !self.is_affected(row.key);
            let is_retained = rank >= self.limit && self.may_exceed_limit(row);
            let is_equal = expected.hash == row.hash || self.is_refilled(row, expected);
            (is_equal && is_certain && !is_retained).then_some(rank + 1)
        });
        let covered_count = match !is_full && (is_complete || self.confirmed.len() <= self.limit) {
            true => usize::MAX,
            false => placed_ranks.max().unwrap_or(0),
        };
        // Even in an incomplete result, a row must not skip one that precedes it both before and
        // after the writes: it would have come from beyond the boundary without a cause.
        let get_ranks = |key| Some((self.confirmed.get(&key)?.0, self.expected.get(&key)?.0));
        let is_skipped = |key| {
            let mut shown_ranks = (self.shown.iter())
                .filter(|(_, (_, row))| !self.may_exceed_limit(row))
                .filter_map(|(&key, _)| get_ranks(key));
            get_ranks(key).is_some_and(|ranks| {
                shown_ranks.any(|other| ranks.0 < other.0 && ranks.1 < other.1)
            })
        };
        for (rank, row) in self.evidence.expected.iter().enumerate() {
            let key = row.key;
            if self.shown.contains_key(&key) {
                continue;
            }
            let was_shown = self.previous_keys.contains(&key);
            let has_room = !is_full && rank < self.limit;
            let is_required = match self.is_affected(key) {
                false => {
                    rank < covered_count
                        || (self.is_member(key) && !is_full)
                        || (!is_complete && is_skipped(key))
                }
                true => (rank < covered_count || (was_shown && has_room)) && !self.may_omit(row),
            };
            if is_required {
                let rule = match (self.is_affected(key), was_shown) {
                    (false, _) => Rule::Membership,
                    (true, false) => Rule::Visibility,
                    (true, true) => Rule::Flicker,
                };
                let message =
                    format!("it has {} rows, and lacks {}", self.shown.len(), format_row(row));
                return Err(self.create_problem(key, rule, message));
            }
        }
        Ok(())
    }

    /// Whether the result may lack the expected `row`, which a write concerns.
    pub(super) fn may_omit(&self, row: &Row) -> bool {
        let (key, verdicts) = (row.key, &self.evidence.verdicts);
        let is_awaiting = self.result.is_awaiting_confirmation;
        let is_counted = self.query.is_count() && self.confirmed.contains_key(&key);
        let is_new = !self.previous_keys.contains(&key) && !self.is_member(key) && !is_counted;
        let mut variants = self.evidence.variants.iter();
        let has_left = variants
            .any(|variant| variant.state > self.result.state && !self.has_row(variant, key));
        (verdicts.rejected_keys.contains(&key) && is_awaiting && !self.result.is_complete)
            || (has_left && (is_new || verdicts.decided_keys.contains(&key)))
            || (is_new && is_awaiting && !self.must_admit(key))
    }

    /// A row with a write that has no verdict stays when a checkpoint removes it from the membership.
    pub(super) fn check_retained_rows(&self) -> Result<(), Problem> {
        let (Some(previous), Some(overlay)) =
            (&self.observation.previous, &self.observation.overlay)
        else {
            return Ok(());
        };
        let rows = previous.get_rows();
        let removed = rows.iter().enumerate().find(|&(index, row)| {
            let is_undecided = |(write, _): (&Write, _)| write.local_id > self.result.decided_id;
            let is_kept = |later: &Row| {
                self.shown.get(&later.key).is_some_and(|(_, shown)| shown.hash == later.hash)
            };
            // A rejection rolls back what admitted the row, if its write names the row or its parent.
            let is_rolled_back = |write: &Write| {
                (write.local_id <= self.result.decided_id && write.is_rejected())
                    && write.parameters.values().any(|value| row.content.values.contains(value))
            };
            previous.last_id == self.result.last_id
                && !self.shown.contains_key(&row.key)
                && !self.expected.contains_key(&row.key)
                && self.list_writes(row.key).any(is_undecided)
                && (!self.result.is_full() || rows[index..].iter().any(|later| is_kept(later)))
                && !overlay.list_writes_after(previous.decided_id).iter().any(|w| is_rolled_back(w))
        });
        removed.map_or(Ok(()), |(_, row)| {
            let message = format!("a checkpoint removed {} before its verdict", format_row(row));
            Err(self.create_problem(row.key, Rule::Flicker, message))
        })
    }

    /// Whether the device had every value that decides the entry and the rank of the row `key`.
    fn must_admit(&self, key: u64) -> bool {
        let first_write = self.list_writes(key).next().filter(|_| self.query.sources.len() == 1);
        let Some((write, statement)) = first_write else { return false };
        let shown_columns = match statement.kind {
            WriteKind::Insert => Vec::new(),
            _ => self.list_shown_columns(write, key),
        };
        let has_image = statement.kind == WriteKind::Insert || !shown_columns.is_empty();
        let is_known =
            |column: usize, is_prediction_enough: bool| match self.find_assignment(key, column) {
                Some(ValueSource::Arguments) => true,
                Some(ValueSource::Clock) => is_prediction_enough,
                _ => shown_columns.contains(&column),
            };
        has_image
            && self.query.sort_columns.iter().all(|&(_, column)| is_known(column, true))
            && self.query.conjuncts.iter().all(|conjunct| {
                conjunct.columns.iter().all(|&(_, column)| is_known(column, conjunct.is_null_test))
            })
    }

    /// The columns of the root row `key` that results at this position revealed when `write` was made.
    fn list_shown_columns(&self, write: &Write, key: u64) -> Vec<usize> {
        let mut columns = Vec::new();
        for result in write.context.get().iter().flat_map(|context| &context.results) {
            let query = &result.view.query;
            if query.get_root_table() == self.query.get_root_table()
                && result.get_position() == self.result.get_position()
                && let Some(row) = result.get_rows().iter().find(|row| row.key == key)
            {
                columns.extend((0..).zip(&query.outputs).filter_map(|(index, output)| {
                    let (source, column) = (*output)?;
                    (source == 0 && row.content.is_known(index)).then_some(column)
                }));
                columns.extend(&query.fixed_columns);
            }
        }
        columns
    }
}
