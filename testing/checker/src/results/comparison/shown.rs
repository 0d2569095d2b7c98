//! Nothing is shown that the membership and the pending writes do not explain.

use serde_json::Value;

use super::{Comparison, Problem, format_row};
use crate::application::ValueSource;
use crate::connection::Row;
use crate::interface::Rule;
use crate::results::evidence::get_window_size;

impl Comparison<'_> {
    pub(super) fn check_shown_rows(&self) -> Result<(), Problem> {
        let rows = self.result.get_rows();
        let counted_rows = rows.iter().filter(|row| !self.may_exceed_limit(row));
        if counted_rows.count() > self.limit || self.shown.len() < rows.len() {
            let problem = "it has more rows than its limit, or a row twice";
            return Err((Rule::Membership, problem.into()));
        }
        let mut last_rank = None;
        for row in rows {
            match self.expected.get(&row.key) {
                Some(&(rank, other))
                    if other.hash == row.hash && row.content.is_all_known()
                        || self.is_refilled(row, other) =>
                {
                    if self.query.is_ordered
                        && self.is_placed(row.key)
                        && last_rank.replace(rank) > Some(rank)
                    {
                        let problem = format!("{} is out of order", format_row(row));
                        return Err((Rule::Membership, problem));
                    }
                }
                expected => self.check_differing_row(row, expected.map(|&(_, other)| other))?,
            }
        }
        Ok(())
    }

    /// Whether `row` is the unwritten member `expected` from beyond the window. The device has it from
    /// another list, which may lack some columns. It is then marked as pending.
    pub(super) fn is_refilled(&self, row: &Row, expected: &Row) -> bool {
        let (content, window_size) = (&row.content, get_window_size(&self.result.view));
        let is_equal = |(index, value): (u32, &Value)| {
            content.unknown.contains(&index) || expected.content.values[index as usize] == *value
        };
        content.has_pending_writes
            && content.predicted.is_empty()
            && !self.is_affected(row.key)
            && self.confirmed.get(&row.key).is_some_and(|&(rank, _)| rank >= window_size)
            && (0..).zip(&content.values).all(is_equal)
    }

    /// A written row stays on the screen while the device cannot place it.
    pub(super) fn may_exceed_limit(&self, row: &Row) -> bool {
        self.result.is_awaiting_confirmation
            && (row.content.has_pending_writes
                || self.evidence.verdicts.rejected_keys.contains(&row.key))
    }

    /// A window does not grow for removals that the device cannot name. A shown row that others push
    /// out of it may then still be within the limit. It stays as pending, and the result is incomplete.
    fn may_be_beyond_window(&self, row: &Row) -> bool {
        let window_size = get_window_size(&self.result.view);
        let window = self.evidence.confirmed.iter().take(window_size);
        // A row that sorts before a member of the window has left because it was changed.
        let mut later_rows =
            self.result.get_rows().iter().skip_while(|candidate| candidate.key != row.key);
        !self.result.is_complete
            && self.may_exceed_limit(row)
            && self.previous_keys.contains(&row.key)
            && self.confirmed.len() > window_size
            && window.clone().all(|member| member.key != row.key)
            && !later_rows.any(|later| window.clone().any(|member| member.hash == later.hash))
            && self.has_opaque_write()
    }

    /// Whether no predicted time decides the row's rank.
    pub(super) fn is_placed(&self, key: u64) -> bool {
        !self.query.sort_columns.iter().any(|&(table, column)| {
            table == self.query.get_root_table()
                && self.find_assignment(key, column) == Some(ValueSource::Clock)
        })
    }

    fn check_differing_row(&self, row: &Row, expected: Option<&Row>) -> Result<(), Problem> {
        let (key, content, text) = (row.key, &row.content, format_row(row));
        let has_unknown_key = (self.query.key_columns.iter().flatten())
            .any(|&index| content.unknown.contains(&(index as u32)));
        if content.has_pending_writes
            && (has_unknown_key
                || (expected.is_none()
                    && self.result.is_awaiting_confirmation
                    && self.is_removal_undecidable(row)))
        {
            return Ok(());
        }
        if self.may_be_beyond_window(row) {
            return Ok(());
        }
        let member = self.confirmed.get(&key).map(|&(_, member)| member);
        let is_written = member.is_some() || self.list_writes(key).next().is_some();
        let is_confirmed = member.is_some_and(|member| member.hash == row.hash);
        if (is_confirmed || (is_written && content.has_pending_writes)) && self.has_opaque_write() {
            return Ok(());
        }
        if member.is_none() && self.is_retained(row, expected.is_some()) {
            return Ok(());
        }
        let own_expected = expected.filter(|_| self.is_affected(key));
        let candidates =
            Vec::from_iter(own_expected.into_iter().chain(self.list_variant_rows(key)));
        // A row that stays for its write follows the newest copy of its root, which need not match.
        let is_newer_copy = member.is_none() && self.is_one_image(row, expected.is_some());
        let is_explained = |(index, value): (u32, &Value)| {
            if is_newer_copy && matches!(self.query.outputs[index as usize], Some((0, _))) {
                return true;
            }
            let mut values = candidates.iter().filter_map(|c| c.content.values.get(index as usize));
            match content.predicted.contains(&index) {
                true => !value.is_null() && values.any(|other| !other.is_null()),
                false => content.unknown.contains(&index) || values.any(|other| other == value),
            }
        };
        let is_decided = self.evidence.verdicts.decided_keys.contains(&key);
        let (rule, message) = match (expected, member) {
            _ if !candidates.is_empty() && (0..).zip(&content.values).all(is_explained) => {
                if let Some(index) = self.find_withheld_column(row) {
                    (Rule::Visibility, format!("{text} lacks the value of column {index}"))
                } else if !content.has_pending_writes && !is_decided {
                    (Rule::Flags, format!("{text} is not confirmed, and not marked as pending"))
                } else {
                    return Ok(());
                }
            }
            (None, None) => (Rule::Ghost, format!("{text} is no member, and no write admits it")),
            (None, Some(_)) => {
                (Rule::Visibility, format!("{text} is shown, but a write removes it"))
            }
            (Some(expected), _) => {
                let rule = if own_expected.is_some() { Rule::Visibility } else { Rule::Membership };
                (rule, format!("it shows {text}; expected {}", format_row(expected)))
            }
        };
        Err(self.create_problem(key, rule, message))
    }

    /// A shown row that a pending write targets may stay although it is no member, if the device cannot
    /// tell what its writes to the other tables do: a row that is no member has no list of witnesses,
    /// and no write names a hashed key.
    fn is_retained(&self, row: &Row, is_expected: bool) -> bool {
        let has_witness_write = || {
            let mut tables = self.query.sources[1..].iter().map(|source| source.table);
            tables.any(|table| {
                self.evidence.written_rows.keys().any(|(candidate, _)| *candidate == table)
            })
        };
        self.previous_keys.contains(&row.key)
            && row.content.has_pending_writes
            && self.result.is_awaiting_confirmation
            && self.query.sources.len() > 1
            && (!self.query.opaque_tables.is_empty() || (!is_expected && has_witness_write()))
            && !self.evidence.removed_keys.contains(&row.key)
            && self.has_values_of_image(row)
    }

    /// Whether a pending write targets `row`, and each of its root's values is that of a position of
    /// the device with the pending writes.
    fn has_values_of_image(&self, row: &Row) -> bool {
        let images = self.list_images(row.key, 0);
        let is_explained = |(index, value): (u32, &Value)| {
            let Some((0, column)) = self.query.outputs[index as usize] else { return true };
            !row.content.is_known(index)
                || images.clone().any(|image| image.content.values[column] == *value)
        };
        self.evidence.images.iter().any(|image| image.key == row.key)
            && (0..).zip(&row.content.values).all(is_explained)
            && self.find_withheld_column(row).is_none()
    }

    /// Whether `row` was shown before, and all its root's values are those of one position of the
    /// device with the pending writes. If the row `is_expected`, that position is after the result's.
    fn is_one_image(&self, row: &Row, is_expected: bool) -> bool {
        let state_min = if is_expected { self.result.state + 1 } else { 0 };
        let mut images = self.list_images(row.key, state_min);
        let has_values = |image: &Row| {
            (0..).zip(&row.content.values).all(|(index, value)| {
                let Some((0, column)) = self.query.outputs[index as usize] else { return true };
                !row.content.is_known(index) || image.content.values[column] == *value
            })
        };
        // A derived query that opens takes the row as its parent shows it.
        (self.previous_keys.contains(&row.key)
            || (is_expected && self.result.view.parent.is_some()))
            && self.result.is_awaiting_confirmation
            && !self.evidence.removed_keys.contains(&row.key)
            && images.any(has_values)
    }

    /// A column of the root that is unknown or predicted, although the device has its value.
    fn find_withheld_column(&self, row: &Row) -> Option<u32> {
        let is_withheld = |&index: &u32| {
            let Some(&Some((0, column))) = self.query.outputs.get(index as usize) else {
                return false;
            };
            match self.find_assignment(row.key, column) {
                Some(ValueSource::Arguments) => true,
                Some(ValueSource::Clock) => row.content.unknown.contains(&index),
                Some(ValueSource::Database) => false,
                None => self.is_member(row.key),
            }
        };
        row.content.unknown.iter().chain(&row.content.predicted).copied().find(is_withheld)
    }
}
