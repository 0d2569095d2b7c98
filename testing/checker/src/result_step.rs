//! Judges a result of any query from PostgreSQL's results alone, without reading the query's SQL.

use std::collections::HashSet;

use crate::interface::Rule;
use crate::log::Row;

type Problem = (Rule, String);

/// One shown result, with what PostgreSQL returns at its position.
#[derive(Clone, Debug, Default)]
pub struct ResultStep {
    pub shown: Vec<Row>,
    pub is_complete: bool,
    pub is_awaiting_confirmation: bool,
    pub has_more_rows: bool,
    /// The rows without the pending writes.
    pub confirmed: Vec<Row>,
    /// The rows with them. A write whose rejection the device has stored is not pending.
    pub expected: Vec<Row>,
    pub writes: PendingWrites,
    /// One of them is an upsert, a call or a statement on many rows, whose rows a device may not find.
    pub has_unresolved_write: bool,
    pub is_ordered: bool,
    /// It identifies a row if its values are unique. Otherwise all of a row's values do.
    pub id_column: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum PendingWrites {
    #[default]
    None,
    /// No other writer has committed since the first of them was made.
    Uncontested,
    /// A write may be keeping a row on the screen that PostgreSQL no longer returns.
    Contested,
}

impl ResultStep {
    /// `previous` is the step of the result that was on the screen before.
    pub fn check_result(&self, previous: Option<&Self>) -> Result<(), Problem> {
        let has_duplicates = |column: usize| {
            let count_values = |rows: &[Row]| {
                HashSet::<_>::from_iter(rows.iter().map(|row| &row.values[column])).len()
            };
            [&self.confirmed, &self.expected].iter().any(|rows| count_values(rows) < rows.len())
        };
        if self.id_column.is_some_and(has_duplicates) {
            return Self { id_column: None, ..self.clone() }.check_result(previous);
        }
        previous.map_or(Ok(()), |previous| self.check_flicker(previous))?;
        self.check_ghosts()?;
        let is_vouched_for = self.is_complete && !self.is_awaiting_confirmation;
        match self.writes {
            PendingWrites::None => {
                self.check_equality(Rule::Membership)?;
                let is_marked = |row: &Row| row.has_pending_writes || !row.is_all_known();
                if !is_vouched_for || self.shown.iter().any(is_marked) {
                    return Err((
                        Rule::Flags,
                        "it has a flag or a mark without a pending write".into(),
                    ));
                }
                Ok(())
            }
            PendingWrites::Uncontested if is_vouched_for => self.check_equality(Rule::Visibility),
            _ => self.check_unaffected_rows(previous),
        }
    }

    /// A shown row stays while PostgreSQL returns it.
    fn check_flicker(&self, previous: &Self) -> Result<(), Problem> {
        let is_lost = |row: &&Row| {
            [&previous.expected, &self.expected].iter().all(|rows| self.has_identity(rows, row))
                && !self.has_identity(&self.shown, row)
                && !self.has_marked_version(row)
        };
        report_row(
            Rule::Flicker,
            "has left, and the SQL still has it",
            previous.shown.iter().find(is_lost),
        )
    }

    /// A row that PostgreSQL returns neither with nor without the writes is marked as pending,
    /// in a result that awaits confirmation or has a contested write.
    fn check_ghosts(&self) -> Result<(), Problem> {
        let is_ghost = |row: &&Row| {
            let may_differ =
                self.is_awaiting_confirmation || self.writes == PendingWrites::Contested;
            self.id_column.is_some()
                && [&self.confirmed, &self.expected]
                    .iter()
                    .all(|rows| !self.has_identity(rows, row))
                && !(row.has_pending_writes && may_differ)
        };
        report_row(
            Rule::Ghost,
            "is no member, and no write admits it",
            self.shown.iter().find(is_ghost),
        )
    }

    /// The rows equal the expected ones, apart from the values and positions that they mark.
    fn check_equality(&self, rule: Rule) -> Result<(), Problem> {
        let mut remaining = Vec::from_iter(self.expected.iter().enumerate());
        let mut rows = Vec::from_iter(&self.shown);
        rows.sort_by_key(|row| row.unknown.len() + row.predicted.len());
        let mut last_rank = None;
        for row in rows {
            let Some(index) =
                remaining.iter().position(|(_, other)| are_compatible(row, other, None))
            else {
                return report_row(rule, "is shown, and the SQL lacks it", Some(row));
            };
            let rank = remaining.remove(index).0;
            if self.is_ordered && !row.has_pending_writes && last_rank.replace(rank) > Some(rank) {
                return report_row(Rule::Membership, "is out of order", Some(row));
            }
        }
        report_row(rule, "is missing", remaining.first().map(|(_, row)| *row))
    }

    /// A row that the writes do not change is shown, and only a marked row differs from PostgreSQL's.
    /// A row that a write has removed stays out until the verdict, also if it no longer applies.
    /// An unresolved write can have found its row in another result.
    fn check_unaffected_rows(&self, previous: Option<&Self>) -> Result<(), Problem> {
        let has_row =
            |rows: &[Row], row: &Row| rows.iter().any(|item| are_compatible(item, row, None));
        let may_hide_new_row = self.writes == PendingWrites::Contested
            && self.has_unresolved_write
            && self.is_awaiting_confirmation;
        let was_removed = |row: &Row| {
            previous.is_some_and(|previous| {
                (may_hide_new_row || self.has_identity(&previous.confirmed, row))
                    && !self.has_identity(&previous.shown, row)
            })
        };
        let may_be_displaced =
            self.has_more_rows && self.shown.iter().any(|row| row.has_pending_writes);
        let is_missing = |row: &&Row| {
            self.is_complete
                && has_row(&self.confirmed, row)
                && !(has_row(&self.shown, row)
                    || self.has_marked_version(row)
                    || was_removed(row)
                    || may_be_displaced)
        };
        report_row(
            Rule::Membership,
            "is missing, and no write changes it",
            self.expected.iter().find(is_missing),
        )?;
        // A row from beyond the limit can take the place of one that the device cannot admit.
        let may_be_cut = self.has_more_rows || !self.is_complete;
        let is_unexplained = |row: &&Row| {
            !((self.is_awaiting_confirmation && may_be_cut)
                || row.has_pending_writes
                || has_row(&self.expected, row)
                || has_row(&self.confirmed, row))
        };
        report_row(
            Rule::Flags,
            "is not in the SQL, and not marked as pending",
            self.shown.iter().find(is_unexplained),
        )
    }

    /// Without an id, any marked row can be `row` with other values.
    fn has_marked_version(&self, row: &Row) -> bool {
        let mut marked = self.shown.iter().filter(|item| item.has_pending_writes);
        marked.any(|item| self.id_column.is_none() || are_compatible(item, row, self.id_column))
    }

    fn has_identity(&self, rows: &[Row], row: &Row) -> bool {
        rows.iter().any(|other| {
            let is_known =
                |&column: &usize| [row, other].iter().all(|item| item.is_known(column as u32));
            are_compatible(row, other, self.id_column.filter(is_known))
        })
    }
}

/// Whether the rows agree in `column`, or in all columns, wherever both know the value.
fn are_compatible(left: &Row, right: &Row, column: Option<usize>) -> bool {
    column.map_or(0..left.values.len(), |column| column..column + 1).all(|index| {
        left.values[index] == right.values[index]
            || !left.is_known(index as u32)
            || !right.is_known(index as u32)
    })
}

fn report_row(rule: Rule, problem: &str, row: Option<&Row>) -> Result<(), Problem> {
    row.map_or(Ok(()), |row| Err((rule, format!("{} {problem}", serde_json::json!(row)))))
}

#[cfg(test)]
mod tests {
    use super::PendingWrites::{Contested, Uncontested};
    use super::*;

    /// Each word is a row: its id, its value, and `*` if it is marked as pending. `|` separates the
    /// shown, the confirmed and the expected rows, and a last `|?` awaits confirmation.
    fn parse_step(text: &str, writes: PendingWrites) -> ResultStep {
        let parse_row = |word: &str| Row {
            values: vec![word[..1].into(), word[1..2].into()],
            has_pending_writes: word.ends_with('*'),
            ..Row::default()
        };
        let mut lists =
            text.split('|').map(|list| list.split_whitespace().map(parse_row).collect());
        let [shown, confirmed, expected] = std::array::from_fn(|_| lists.next().unwrap());
        let is_awaiting_confirmation = text.ends_with('?');
        let step = ResultStep {
            is_complete: true,
            is_ordered: true,
            id_column: Some(0),
            ..ResultStep::default()
        };
        ResultStep { shown, confirmed, expected, writes, is_awaiting_confirmation, ..step }
    }

    #[test]
    fn each_rule_fails_a_wrong_screen_and_passes_the_right_one() {
        let previous = parse_step("1a 2b* | 1a 2a | 1a 2b", Uncontested);
        for (writes, wrong, right, rule) in [
            (PendingWrites::None, "1a 2b | 1a 2a | 1a 2a", "1a 2a", Rule::Membership),
            (PendingWrites::None, "2a 1a | 1a 2a | 1a 2a", "1a 2a", Rule::Membership),
            (PendingWrites::None, "1a 2a* | 1a 2a | 1a 2a", "1a 2a", Rule::Flags),
            (Uncontested, "1a 2a | 1a 2a | 1a 2c", "1a 2c*", Rule::Visibility),
            (Contested, "1a | 1a | 1a 2b |?", "1a 2b*", Rule::Flicker),
            (Contested, "1a 2b* | 2a | 2b |?", "2b*", Rule::Ghost),
            (Contested, "1a 2b* | 1a 2a 3a | 1a 2b 3a |?", "1a 2b* 3a", Rule::Membership),
            (Contested, "1c* 2b | 1a 2a | 1c 2a", "1c* 2a", Rule::Membership),
            (Contested, "1a 2d | 1a 2a | 1a 2b", "1a 2b*", Rule::Flags),
        ] {
            let step = parse_step(wrong, writes);
            assert_eq!(
                step.check_result(Some(&previous)).map_err(|error| error.0),
                Err(rule),
                "{wrong}"
            );
            let shown = parse_step(&format!("{right}||"), writes).shown;
            assert_eq!(
                ResultStep { shown, ..step }.check_result(Some(&previous)),
                Ok(()),
                "{wrong}"
            );
        }
    }
}
