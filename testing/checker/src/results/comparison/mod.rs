//! Decides whether a result with writes keeps the promises, given what PostgreSQL returned.

mod counts;
mod missing;
mod shown;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use serde_json::Value;

use super::evidence::{Evidence, Variant, collect_keys, get_window_size};
use crate::application::{MutationStatement, Query, ValueSource, WriteKind};
use crate::connection::Row;
use crate::device::{Observation, Snapshot, Write};
use crate::history::State;
use crate::interface::Rule;

pub(super) type Problem = (Rule, String);

/// By key: a row and its rank.
type RowIndex<'a> = HashMap<u64, (usize, &'a Row)>;

/// The characters of a row that a message quotes.
const QUOTED_LENGTH_MAX: usize = 600;

pub(super) fn format_row(row: &Row) -> String {
    let text = Value::from(row.content.values.clone()).to_string();
    text.chars().take(QUOTED_LENGTH_MAX).collect()
}

fn index_rows(rows: &[Arc<Row>]) -> RowIndex<'_> {
    rows.iter().enumerate().map(|(rank, row)| (row.key, (rank, &**row))).collect()
}

pub(super) struct Comparison<'a> {
    observation: &'a Observation,
    result: &'a Snapshot,
    query: &'a Query,
    evidence: &'a Evidence,
    shown: RowIndex<'a>,
    confirmed: RowIndex<'a>,
    expected: RowIndex<'a>,
    /// The rows of the view's previous result, and the shown ones that its parent has retained.
    previous_keys: HashSet<u64>,
    limit: usize,
}

impl<'a> Comparison<'a> {
    pub fn new(observation: &'a Observation, evidence: &'a Evidence) -> Self {
        let result = &*observation.result;
        let previous_rows = observation.previous.as_ref().map(|previous| previous.get_rows());
        let mut previous_keys = collect_keys(previous_rows.unwrap_or_default());
        previous_keys.extend(evidence.inherited_rows.keys());
        Self {
            observation,
            result,
            query: &result.view.query,
            evidence,
            shown: index_rows(result.get_rows()),
            confirmed: index_rows(&evidence.confirmed),
            expected: index_rows(&evidence.expected),
            previous_keys,
            limit: result.view.get_limit().unwrap_or(usize::MAX),
        }
    }

    pub fn check(&self) -> Result<(), Problem> {
        if self.query.is_count() {
            return self.check_counts();
        }
        self.check_shown_rows()?;
        self.check_missing_rows()?;
        self.check_retained_rows()?;
        self.check_flags()
    }

    fn check_flags(&self) -> Result<(), Problem> {
        let Snapshot { is_complete, is_awaiting_confirmation, has_more_rows, .. } = *self.result;
        let has_hidden_members = self.confirmed.len() > self.limit;
        if !is_complete && !is_awaiting_confirmation && !has_hidden_members {
            return Err((Rule::Flags, "it is incomplete, but its limit hides no member".into()));
        }
        let is_hidden = |key: &&u64| !self.shown.contains_key(key);
        let is_certain = |key: &u64| self.confirmed.contains_key(key) && !self.is_affected(*key);
        let mut hidden_keys = self.expected.keys().filter(is_hidden).peekable();
        let variants = self.evidence.variants.iter();
        let may_have_more = has_hidden_members
            || hidden_keys.peek().is_some()
            || (self.result.is_full()
                && variants.flat_map(|v| v.rows.keys()).any(|k| is_hidden(&k)));
        match has_more_rows {
            Some(true) if !may_have_more => Err((Rule::Flags, "has_more_rows is not false".into())),
            Some(false) if hidden_keys.any(is_certain) => {
                Err((Rule::Flags, "has_more_rows is not true".into()))
            }
            _ => Ok(()),
        }
    }

    /// The shown rows that the previous result lacked, if a write or a rollback can be the cause.
    pub fn list_entering_rows(&self) -> impl Iterator<Item = &'a Row> {
        let has_verdicts = self.result.decided_id > self.result.watermark;
        let rows = self.result.get_rows().iter().map(|row| &**row);
        rows.filter(move |row| {
            !self.query.is_count()
                && !self.previous_keys.contains(&row.key)
                && (has_verdicts || self.is_affected(row.key) || !self.is_member(row.key))
        })
    }

    /// Whether a rejected write had removed the row, and it was no member since the rejection.
    pub fn is_restored_ghost(&self, key: u64) -> bool {
        let mut newer = self.evidence.variants.iter().filter(|v| v.origin.is_newer).peekable();
        self.evidence.verdicts.restored_keys.contains(&key)
            && newer.peek().is_some()
            && newer.all(|variant| !self.has_row(variant, key))
    }

    /// Whether only a write puts the row in the result, and it is not there at `state`.
    pub fn is_admitted_but_absent(&self, key: u64, state: State) -> bool {
        let variant = self.evidence.variants.iter().find(|variant| variant.state == state);
        !self.confirmed.contains_key(&key)
            && !variant.map_or(self.expected.contains_key(&key), |v| self.has_row(v, key))
    }

    /// The last state at which the device has shown the row, and at which it matches with the writes.
    /// It is that of another result, either now or when a pending write to the row was made.
    pub fn find_newest_match(&self, key: u64) -> Option<State> {
        let peers = self.observation.overlay.iter().flat_map(|overlay| &overlay.peers);
        let contexts = self.list_writes(key).filter_map(|(write, _)| write.context.get());
        let has_row = |other: &&Arc<Snapshot>| {
            let query = &other.view.query;
            query.get_root_table() == self.query.get_root_table()
                && !query.is_count()
                && other.get_rows().iter().any(|row| row.key == key)
                && !self.is_admitted_but_absent(key, other.state)
        };
        let results = peers.chain(contexts.flat_map(|context| &context.results));
        results.filter(has_row).map(|other| other.state).max()
    }

    pub fn create_problem(&self, key: u64, rule: Rule, mut message: String) -> Problem {
        if let Some((write, _)) = self.list_writes(key).next() {
            message += &format!("; its first pending write is {write}");
        }
        let is_rolled_back =
            rule != Rule::Ghost && self.evidence.verdicts.rejected_keys.contains(&key);
        (if is_rolled_back { Rule::Rollback } else { rule }, message)
    }

    fn has_row(&self, variant: &Variant, key: u64) -> bool {
        variant.rows.contains_key(&key)
            || (self.expected.contains_key(&key) && !variant.absent_keys.contains(&key))
    }

    /// Whether the row is confirmed within the limit.
    fn is_member(&self, key: u64) -> bool {
        self.confirmed.get(&key).is_some_and(|&(rank, _)| rank < self.limit)
    }

    /// The pending writes to the root row `key`, in order, each with its statement.
    fn list_writes(
        &self,
        key: u64,
    ) -> impl DoubleEndedIterator<Item = (&'a Write, &'a MutationStatement)> + use<'a> {
        let row = self.evidence.written_rows.get(&(self.query.get_root_table(), key));
        let writes = row.into_iter().flat_map(|row| &row.writes);
        writes.map(|(write, index)| (&**write, &write.mutation.statements[*index]))
    }

    /// Where the last pending assignment to a column of the root row `key` takes its value from.
    fn find_assignment(&self, key: u64, column: usize) -> Option<ValueSource> {
        self.evidence.written_rows.get(&(self.query.get_root_table(), key))?.find_assignment(column)
    }

    /// Whether a write that the membership does not reflect concerns the row.
    fn is_affected(&self, key: u64) -> bool {
        let get_hash = |rows: &RowIndex| rows.get(&key).map(|(_, row)| row.hash);
        self.list_writes(key).next().is_some()
            || self.evidence.verdicts.decided_keys.contains(&key)
            || (self.query.sources.len() > 1
                && get_hash(&self.confirmed) != get_hash(&self.expected))
    }

    /// Whether the result awaits a write that the device cannot match with any of its rows.
    fn has_opaque_write(&self) -> bool {
        self.result.is_awaiting_confirmation
            && self.evidence.written_rows.keys().any(|(t, _)| self.query.opaque_tables.contains(t))
    }

    /// Whether the device cannot tell that a write removes the row: a conjunct compares a predicted
    /// time or a value that the database computes, or reads both an assigned column and one that the
    /// query does not select.
    fn is_removal_undecidable(&self, row: &Row) -> bool {
        let key = row.key;
        let pending = self.observation.get_pending_writes();
        let statements = pending.iter().flat_map(|write| &write.mutation.statements);
        let is_assigned = |(table, column): (usize, usize)| {
            statements.clone().any(|statement| {
                (statement.kind, statement.table) == (WriteKind::Update, table)
                    && statement.find_assignment(column).is_some()
            })
        };
        let is_unknown = |&column: &_| !self.query.selects_column(column) && !is_assigned(column);
        let is_predicted = |&(table, column): &(usize, usize)| {
            table == self.query.get_root_table()
                && self.find_assignment(key, column) == Some(ValueSource::Clock)
        };
        let is_computed = |&(table, column): &(usize, usize)| {
            let index = self.query.outputs.iter().position(|&output| output == Some((0, column)));
            table == self.query.get_root_table()
                && self.find_assignment(key, column) == Some(ValueSource::Database)
                && index.is_some_and(|index| !row.content.is_known(index as u32))
        };
        self.query.conjuncts.iter().any(|conjunct| {
            let columns = &conjunct.columns;
            (!conjunct.is_null_test && columns.iter().any(is_predicted))
                || columns.iter().any(is_computed)
                || (self.confirmed.contains_key(&key)
                    && columns.iter().any(|&column| is_assigned(column))
                    && columns.iter().any(is_unknown))
        })
    }

    /// The written root row `key` with the pending writes, at each position of the device from `state_min` on.
    fn list_images(
        &self,
        key: u64,
        state_min: State,
    ) -> impl Iterator<Item = &'a Row> + Clone + use<'a> {
        let variants =
            self.evidence.variants.iter().map(|variant| (variant.state, &variant.images));
        (variants.chain([(self.result.state, &self.evidence.images)]))
            .filter(move |(state, _)| *state >= state_min)
            .filter_map(move |(_, images)| images.iter().find(|image| image.key == key))
            .map(|image| &**image)
    }

    /// Whether a write sorts the row into a full window, which cannot tell that the row has stopped matching.
    fn may_return_to_window(&self, key: u64) -> bool {
        self.result.is_awaiting_confirmation
            && self.confirmed.len() > get_window_size(&self.result.view)
            && self.query.sort_columns.iter().any(|&(table, column)| {
                table == self.query.get_root_table() && self.find_assignment(key, column).is_some()
            })
    }

    /// The versions of the row from other positions that the result may show.
    fn list_variant_rows(&self, key: u64) -> impl Iterator<Item = &'a Row> {
        self.list_variants(key).map(|(_, row)| row)
    }

    /// Each of [`Self::list_variant_rows`] with its state.
    fn list_variants(&self, key: u64) -> impl Iterator<Item = (State, &'a Row)> {
        let may_return = !self.confirmed.contains_key(&key) && self.may_return_to_window(key);
        let is_member = self.is_member(key) && !self.query.is_count();
        // A retained row does not return, but it may wait beyond the limit or inside a count.
        let may_be_retained =
            self.previous_keys.contains(&key) || self.limit != usize::MAX || self.query.is_count();
        let is_decided = self.evidence.verdicts.decided_keys.contains(&key);
        let is_unconfirmed =
            self.evidence.variants.iter().any(|variant| variant.origin.has_last_copy)
                && self.evidence.list_unconfirmed_keys(self.observation).contains(&key);
        self.evidence.variants.iter().filter_map(move |variant| {
            let row = variant.rows.get(&key)?;
            let is_written = variant.written_keys.contains(&key);
            // A count does not tell which rows it had.
            let was_shown_there = variant.origin.is_own || self.query.is_count();
            let is_allowed = (variant.state > self.result.state && (is_written || is_decided))
                || (is_unconfirmed && variant.origin.has_last_copy)
                || (!is_member && variant.admitted_keys.contains(&key))
                || (may_return && variant.origin.image_write_id.is_some())
                || (!is_member && is_written && was_shown_there && may_be_retained);
            is_allowed.then_some((variant.state, &**row))
        })
    }
}
