//! Decides whether a shown result is one that the device may show, given what PostgreSQL returned.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use serde_json::Value;

use super::oracle::WrittenRows;
use crate::application::{Query, WriteKind};
use crate::connection::{Row, Rows};
use crate::device::{Observation, Snapshot, Write};
use crate::interface::Promise;

pub(super) type Problem = (Promise, String);

/// The characters of a row that a message quotes.
const QUOTED_LENGTH_MAX: usize = 600;

/// What PostgreSQL says about a result with pending writes.
pub(super) struct Evidence {
    /// The members at the result's position.
    pub confirmed: Rows,
    /// The members after the effects of the pending writes.
    pub expected: Rows,
    pub written_rows: Arc<WrittenRows>,
    /// The rows that the pending writes brought into the query at the positions where they were
    /// made. A device keeps those before-images until the verdict.
    pub admitted: Vec<Arc<Row>>,
}

fn format_row(row: &Row) -> String {
    let text = Value::from(row.content.values.clone()).to_string();
    text.chars().take(QUOTED_LENGTH_MAX).collect()
}

fn index_rows(rows: &[Arc<Row>]) -> HashMap<u64, (usize, &Row)> {
    rows.iter().enumerate().map(|(rank, row)| (row.key, (rank, &**row))).collect()
}

/// Compares a result that no pending write can affect with the SQL's.
pub(super) fn compare_exactly(
    result: &Snapshot,
    shown: &[Arc<Row>],
    expected: &[Arc<Row>],
) -> Option<String> {
    let is_marked =
        |row: &&Arc<Row>| row.content.has_pending_writes || !row.content.unknown.is_empty();
    if let Some(row) = shown.iter().find(is_marked) {
        return Some(format!(
            "{} is marked as pending or unknown without a write",
            format_row(row)
        ));
    }
    if !result.is_complete {
        return Some("it is incomplete without a pending write".into());
    }
    describe_difference(shown, expected, result.view.query.is_ordered)
}

fn describe_difference(
    shown: &[Arc<Row>],
    expected: &[Arc<Row>],
    is_ordered: bool,
) -> Option<String> {
    if shown.iter().map(|row| row.hash).eq(expected.iter().map(|row| row.hash)) {
        return None;
    }
    let find_extra = |rows: &[Arc<Row>], others: &[Arc<Row>]| {
        let hashes: HashSet<u64> = others.iter().map(|row| row.hash).collect();
        rows.iter().find(|row| !hashes.contains(&row.hash)).map(|row| format_row(row))
    };
    match (find_extra(expected, shown), find_extra(shown, expected)) {
        (None, None) if shown.len() == expected.len() => {
            is_ordered.then(|| "its rows are not in the order of the SQL".into())
        }
        (missing, extra) => Some(format!(
            "it has {} rows and the SQL {}; the first missing row is {}; the first extra row is {}",
            shown.len(),
            expected.len(),
            missing.as_deref().unwrap_or("none"),
            extra.as_deref().unwrap_or("none"),
        )),
    }
}

/// Compares a result that has pending writes with its evidence.
pub(super) struct Comparison<'a> {
    observation: &'a Observation,
    query: &'a Query,
    shown: &'a [Arc<Row>],
    evidence: &'a Evidence,
    confirmed: HashMap<u64, (usize, &'a Row)>,
    expected: HashMap<u64, (usize, &'a Row)>,
    limit: usize,
}

impl<'a> Comparison<'a> {
    pub fn check(
        observation: &'a Observation,
        shown: &'a [Arc<Row>],
        evidence: &'a Evidence,
    ) -> Result<(), Problem> {
        let view = &observation.result.view;
        let comparison = Self {
            observation,
            query: &view.query,
            shown,
            evidence,
            confirmed: index_rows(&evidence.confirmed),
            expected: index_rows(&evidence.expected),
            limit: view.get_limit().unwrap_or(usize::MAX),
        };
        if view.query.is_count() {
            return comparison.check_counts();
        }
        comparison.check_shown_rows()?;
        comparison.check_missing_rows()
    }

    /// The first pending write to the root row `key`.
    fn find_write(&self, key: u64) -> Option<&'a (Arc<Write>, usize)> {
        self.evidence.written_rows.get(&(self.query.get_root_table(), key))
    }

    fn is_affected(&self, key: u64) -> bool {
        let get_hash = |rows: &HashMap<u64, (usize, &Row)>| rows.get(&key).map(|(_, row)| row.hash);
        self.find_write(key).is_some()
            || (self.query.sources.len() > 1
                && get_hash(&self.confirmed) != get_hash(&self.expected))
    }

    fn create_problem(&self, key: u64, promise: Promise, message: String) -> Problem {
        match self.find_write(key) {
            Some((write, _)) => (promise, format!("{message}; its first pending write is {write}")),
            None => (promise, message),
        }
    }

    /// A member stays unless its predicate is definitely not true. That can be undecidable if a
    /// conjunct reads both an assigned column and one that the device does not have.
    fn may_keep_member(&self, key: u64) -> bool {
        let statements = self.observation.pending.iter().flat_map(|w| &w.mutation.statements);
        let is_assigned = |(table, column): (usize, usize)| {
            statements.clone().any(|statement| {
                matches!(&statement.kind, WriteKind::Update { assigned_columns }
                    if statement.table == table && assigned_columns.contains(&column))
            })
        };
        self.confirmed.contains_key(&key)
            && self.query.conjuncts.iter().any(|columns| {
                let is_unknown =
                    |&column| !self.query.selects_column(column) && !is_assigned(column);
                columns.iter().any(|&column| is_assigned(column)) && columns.iter().any(is_unknown)
            })
    }

    /// Nothing appears that the membership and the pending writes do not explain.
    fn check_shown_rows(&self) -> Result<(), Problem> {
        if self.shown.len() > self.limit || index_rows(self.shown).len() < self.shown.len() {
            return Err((Promise::P2, "it has more rows than its limit, or a row twice".into()));
        }
        let mut last_rank = None;
        for row in self.shown {
            let expected = self.expected.get(&row.key);
            match expected {
                Some(&(rank, other))
                    if other.hash == row.hash && row.content.unknown.is_empty() =>
                {
                    if self.query.is_ordered && last_rank.replace(rank) > Some(rank) {
                        return Err((Promise::P2, format!("{} is out of order", format_row(row))));
                    }
                }
                _ => self.check_differing_row(row, expected.map(|&(_, other)| other))?,
            }
        }
        Ok(())
    }

    fn check_differing_row(&self, row: &Row, expected: Option<&Row>) -> Result<(), Problem> {
        let confirmed = self.confirmed.get(&row.key);
        let is_member = confirmed.is_some_and(|&(rank, _)| rank < self.limit);
        let admitted = self.evidence.admitted.iter().map(|other| &**other);
        let admitted = admitted.filter(|other| other.key == row.key && !is_member);
        let candidates = Vec::from_iter(
            expected.filter(|_| self.is_affected(row.key)).into_iter().chain(admitted),
        );
        let is_explained = |(index, value): (u32, &Value)| {
            row.content.unknown.contains(&index)
                || candidates
                    .iter()
                    .any(|other| other.content.values.get(index as usize) == Some(value))
        };
        let has_unknown_key = (self.query.key_columns.iter().flatten())
            .any(|&index| row.content.unknown.contains(&(index as u32)));
        if (!candidates.is_empty() && (0..).zip(&row.content.values).all(is_explained))
            || (expected.is_none() && self.may_keep_member(row.key))
            || (has_unknown_key && row.content.has_pending_writes)
        {
            return Ok(());
        }
        let text = format_row(row);
        let (promise, message) = match (expected, confirmed) {
            (None, None) => (Promise::P2, format!("{text} is no member, and no write admits it")),
            (None, Some(_)) => (Promise::P3, format!("{text} is shown, but a write removes it")),
            (Some(expected), _) => {
                let promise = if self.is_affected(row.key) { Promise::P3 } else { Promise::P2 };
                (promise, format!("it shows {text}; expected {}", format_row(expected)))
            }
        };
        Err(self.create_problem(row.key, promise, message))
    }

    /// Nothing is missing before the last shown row, or at all if the result claims to be whole.
    fn check_missing_rows(&self) -> Result<(), Problem> {
        let Observation { result, rows_before_checkpoint, rows_before_write, .. } =
            self.observation;
        let shown = index_rows(self.shown);
        let is_full = self.shown.len() >= self.limit;
        let placed_ranks = self.shown.iter().filter_map(|row| {
            let &(rank, expected) = self.expected.get(&row.key)?;
            let is_placed =
                expected.hash == row.hash && (result.is_complete || !self.is_affected(row.key));
            is_placed.then_some(rank + 1)
        });
        let covered_count = match result.is_complete && !is_full {
            true => usize::MAX,
            false => placed_ranks.max().unwrap_or(0),
        };
        let previous_rows =
            rows_before_checkpoint.iter().chain(rows_before_write).flat_map(|rows| rows.iter());
        let previous_keys: HashSet<u64> = previous_rows.map(|row| row.key).collect();
        // Even in an incomplete result, a row must not skip one that precedes it both before and
        // after the writes: it would have come from beyond the boundary without a cause.
        let get_ranks = |key| Some((self.confirmed.get(&key)?.0, self.expected.get(&key)?.0));
        let is_skipped = |key| {
            let mut shown_ranks = self.shown.iter().filter_map(|row| get_ranks(row.key));
            get_ranks(key)
                .is_some_and(|own| shown_ranks.any(|other| own.0 < other.0 && own.1 < other.1))
        };
        for (rank, row) in self.evidence.expected.iter().enumerate() {
            if shown.contains_key(&row.key) {
                continue;
            }
            let is_member =
                self.confirmed.get(&row.key).is_some_and(|&(rank, _)| rank < self.limit);
            let is_covered = rank < covered_count;
            let (promise, is_required) = match self.is_affected(row.key) {
                false => (
                    Promise::P2,
                    is_covered
                        || (is_member && !is_full)
                        || (!result.is_complete && is_skipped(row.key)),
                ),
                true => {
                    let was_shown = previous_keys.contains(&row.key)
                        && (rows_before_write.is_some() || self.find_write(row.key).is_some());
                    (
                        Promise::P3,
                        is_covered && (is_member || was_shown || self.must_admit(row.key)),
                    )
                }
            };
            if is_required {
                let message = format!("it has {} rows, and lacks {}", shown.len(), format_row(row));
                return Err(self.create_problem(row.key, promise, message));
            }
        }
        // The hold: a checkpoint must not remove a row whose write it does not reflect.
        let mut rows = rows_before_checkpoint.iter().flat_map(|rows| rows.iter());
        let removed = rows.find(|row| {
            !shown.contains_key(&row.key)
                && !self.expected.contains_key(&row.key)
                && self.find_write(row.key).is_some()
        });
        removed.map_or(Ok(()), |row| {
            let message = format!("a checkpoint removed {} before its verdict", format_row(row));
            Err(self.create_problem(row.key, Promise::P3, message))
        })
    }

    /// Whether the device had every value that decides the entry and the rank of the row `key`.
    fn must_admit(&self, key: u64) -> bool {
        let Some((write, index)) = self.find_write(key).filter(|_| self.query.sources.len() == 1)
        else {
            return false;
        };
        let known_columns = match &write.mutation.statements[*index].kind {
            WriteKind::Insert { known_columns } => known_columns.clone(),
            _ => self.list_shown_columns(write, key),
        };
        let mut columns = self.query.conjuncts.iter().flatten().chain(&self.query.sort_columns);
        !known_columns.is_empty() && columns.all(|(_, column)| known_columns.contains(column))
    }

    /// The columns of the root row `key` that results at this position revealed when `write` was made.
    fn list_shown_columns(&self, write: &Write, key: u64) -> Vec<usize> {
        let own = &self.observation.result;
        let mut columns = Vec::new();
        for result in write.context.get().iter().flat_map(|context| &context.results) {
            let query = &result.view.query;
            if query.get_root_table() == self.query.get_root_table()
                && (result.state, result.watermark) == (own.state, own.watermark)
                && let Some(row) =
                    result.rows.iter().flat_map(|rows| rows.iter()).find(|row| row.key == key)
            {
                columns.extend((0..).zip(&query.outputs).filter_map(|(index, output)| {
                    let (source, column) = (*output)?;
                    (source == 0 && !row.content.unknown.contains(&index)).then_some(column)
                }));
                columns.extend(&query.fixed_columns);
            }
        }
        columns
    }

    /// Each count is at least that of the rows that the device must count, and at most that of the
    /// rows that it may count.
    fn check_counts(&self) -> Result<(), Problem> {
        let get_group = |row: &Row| {
            let columns =
                (0..self.query.outputs.len()).filter(|i| !self.query.count_columns.contains(i));
            Value::from_iter(columns.map(|index| row.content.values[index].clone())).to_string()
        };
        let mut counted_hashes = HashSet::new();
        let kept =
            self.evidence.confirmed.iter().filter(|row| {
                !self.expected.contains_key(&row.key) && self.may_keep_member(row.key)
            });
        let admitted =
            self.evidence.admitted.iter().filter(|row| !self.confirmed.contains_key(&row.key));
        // By group and count column: the minimum, the maximum and the shown count.
        let mut counts = BTreeMap::<(String, usize), [i64; 3]>::new();
        let mut add_row = |row: &Row, weights: [i64; 3]| {
            for &column in &self.query.count_columns {
                let value = row.content.values[column].as_i64().unwrap_or(0);
                let sums = counts.entry((get_group(row), column)).or_default();
                sums.iter_mut().zip(weights).for_each(|(sum, weight)| *sum += value * weight);
            }
        };
        for row in self.evidence.expected.iter() {
            let is_required = self.confirmed.contains_key(&row.key) || self.must_admit(row.key);
            counted_hashes.insert(row.hash);
            add_row(row, [is_required.into(), 1, 0]);
        }
        kept.chain(admitted)
            .filter(|row| counted_hashes.insert(row.hash))
            .for_each(|row| add_row(row, [0, 1, 0]));
        self.shown.iter().for_each(|row| add_row(row, [0, 0, 1]));
        for ((group, _), [minimum, maximum, shown]) in counts {
            let is_beyond_limit = shown == 0 && self.shown.len() >= self.limit;
            if !(minimum..=maximum).contains(&shown) && !is_beyond_limit {
                let message =
                    format!("the count of {group} is {shown}; expected {minimum} to {maximum}");
                return Err((Promise::P2, message));
            }
        }
        Ok(())
    }
}
