//! Proves that a root row matches, or does not, at one position with the later writes applied.
//!
//! The evaluator in [`crate::evaluator`] estimates: it trusts images of any age and ignores rows that
//! it cannot link. That suffices to admit a row. Removing a shown row needs a proof, which uses only
//! the writes and what the memberships of one position confirm. With `assumes_links`, an unwritten
//! link column also has its last known value.

mod copies;
mod links;
mod outcome;
mod rollback;
mod siblings;
mod snapshot;

use std::borrow::Cow;
use std::cell::RefCell;
use std::rc::Rc;

use foldhash::HashMap;
use muster_plan::{ColumnRef, Expr, LinkKind, Scope, Truth, Value, strip_ranks};

pub(crate) use self::outcome::Outcome;
pub(crate) use self::snapshot::Snapshot;
use self::snapshot::SnapshotRow;
use crate::compiled::{CompiledQuery, Origin, Reads};
use crate::entry::EntryPath;
use crate::implication::{is_implied, is_implied_for_row};
use crate::prediction::{evaluate_proven, get_truth};
use crate::rollbacks::Rollbacks;
use crate::row_state::Phase;
use crate::tables::{Datum, Image, Key, RowId, UNKNOWN_DATUM};
use crate::{MutationId, Row};

/// The changes since a row was last shown.
#[derive(Clone, Copy)]
pub(crate) struct RecentChanges<'a> {
    /// Later mutations are recent.
    pub shown_id: MutationId,
    pub rollbacks: &'a Rollbacks,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Standard {
    #[default]
    Strict,
    /// A membership that lacks a row counts against it unless an image explains the absence.
    Admission,
    /// A written row that the former entry links to by key passes its filter unless the writes fail it.
    Retention,
    /// A row with a rejected write that the query does not reflect may or may not pass its filter.
    Undisputed,
}

/// The row of one source after the writes.
#[derive(Clone, Default)]
struct Binding<'a> {
    /// `None` if it is not known which row that is.
    row: Option<Rc<SnapshotRow>>,
    /// A left join has no partner.
    is_null: bool,
    /// Another row, or none, may have been bound before the writes.
    is_replaced: bool,
    /// The writes can at most take the partner of this left join away.
    may_only_be_lost: bool,
    /// A recent change may have replaced it.
    is_recent: bool,
    /// The rollback that is being tested may have replaced it.
    is_rolled_back: bool,
    /// Where the root's own entry holds the row.
    confirmed: Option<EntryPath<'a>>,
}

pub(crate) struct Prover<'a> {
    snapshot: &'a Snapshot<'a>,
    query: &'a CompiledQuery,
    standard: Standard,
    /// A link that is not proven has its last known value.
    pub assumes_links: bool,
    /// If set, that holds only for a value from this ordinal or later, when the links last changed.
    pub link_ordinal: Option<u64>,
    /// The proof has met a written row that the former entry links to by its key, and that pins the root.
    pub has_pinning_parent: bool,
    recent: Option<RecentChanges<'a>>,
    /// The rows of an entry that has left the membership, for their link values, with their sources.
    former_rows: HashMap<RowId, (Image, Vec<usize>)>,
    /// That entry had hashes, or no witness lists, so only the links say which rows it had.
    has_partial_entry: bool,
    bindings: Vec<Binding<'a>>,
    /// The outcome of each subquery under the current bindings; computed on first use.
    witnesses: Vec<Option<Outcome>>,
    /// Every row that the proof has read.
    visited_rows: RefCell<Vec<RowId>>,
    /// The partners and witnesses whose link the proof has established, before or after the writes.
    pub linked_rows: Vec<RowId>,
    /// The proof has read another member's entry, which can leave without a change of the root.
    pub has_read_sibling: bool,
    /// The rows whose rollback is being tested.
    rolled_back_rows: Vec<RowId>,
}

struct PhaseScope<'a, 'b>(&'a Prover<'b>, Phase);

impl PhaseScope<'_, '_> {
    fn get_datum(&self, column: ColumnRef) -> Cow<'_, Datum> {
        let (binding, number) =
            (&self.0.bindings[column.source], self.0.query.get_column_number(column));
        match (&binding.row, self.1) {
            (_, Phase::Before) if binding.is_replaced => Cow::Borrowed(&UNKNOWN_DATUM),
            _ if binding.is_null => Cow::Owned(Datum::new(Value::Null, 0)),
            (Some(row), Phase::Before) => {
                Cow::Borrowed(row.get_proven_datum(number, Phase::Before))
            }
            (Some(row), _) => self.0.prove_datum(row, number),
            (None, _) => Cow::Borrowed(&UNKNOWN_DATUM),
        }
    }

    fn evaluate(&self, expr: &Expr) -> Value {
        evaluate_proven(expr, self, &|column| self.get_datum(column).is_predicted)
    }
}

impl Scope for PhaseScope<'_, '_> {
    fn get_column(&self, column: ColumnRef) -> Value {
        self.get_datum(column).value.clone()
    }

    fn get_parameter(&self, index: usize) -> Value {
        self.0.query.parameters[index].clone()
    }

    fn has_witness(&self, source: usize) -> Value {
        let get_truth =
            |outcome: Outcome| if self.1 == Phase::Before { outcome.before } else { outcome.after };
        convert_to_value(self.0.witnesses[source].map(get_truth))
    }
}

fn convert_to_value(truth: Option<Truth>) -> Value {
    match truth {
        Some(Truth::True) => Value::Bool(true),
        Some(Truth::NotTrue) => Value::Bool(false),
        _ => Value::Unknown,
    }
}

/// Returns the newest definite answer to whether root `key` matches, among the positions after `ordinal`.
pub(crate) fn find_newest_truth<'a>(
    snapshots: &'a [Snapshot<'a>],
    ordinal: u64,
    standard: Standard,
    key: &Key,
) -> Truth {
    test_newest_first(snapshots, ordinal, key, |snapshot| Prover::new(snapshot, standard))
}

/// As [`find_newest_truth`], but no link is assumed to have its last known value.
pub(crate) fn find_newest_proven_truth<'a>(
    snapshots: &'a [Snapshot<'a>],
    ordinal: u64,
    key: &Key,
) -> Truth {
    test_newest_first(snapshots, ordinal, key, Prover::without_assumptions)
}

fn test_newest_first<'a>(
    snapshots: &'a [Snapshot<'a>],
    ordinal: u64,
    key: &Key,
    create_prover: impl Fn(&'a Snapshot<'a>) -> Prover<'a>,
) -> Truth {
    (snapshots.iter().take_while(|snapshot| snapshot.progress.ordinal > ordinal))
        .map(|snapshot| create_prover(snapshot).test_root(key).after)
        .find(|&truth| truth != Truth::Unknown)
        .unwrap_or(Truth::Unknown)
}

impl<'a> Prover<'a> {
    pub fn new(snapshot: &'a Snapshot<'a>, standard: Standard) -> Self {
        let query = snapshot.rows.query;
        Self {
            snapshot,
            query,
            standard,
            assumes_links: true,
            link_ordinal: None,
            has_pinning_parent: false,
            recent: None,
            former_rows: HashMap::default(),
            has_partial_entry: false,
            bindings: vec![Binding::default(); query.sources.len()],
            witnesses: vec![None; query.sources.len()],
            visited_rows: RefCell::default(),
            linked_rows: Vec::new(),
            has_read_sibling: false,
            rolled_back_rows: Vec::new(),
        }
    }

    pub fn without_assumptions(snapshot: &'a Snapshot<'a>) -> Self {
        Self { assumes_links: false, ..Self::new(snapshot, Standard::Strict) }
    }

    pub fn with_history(
        self,
        query: &CompiledQuery,
        former_entry: &Row,
        recent: RecentChanges<'a>,
    ) -> Self {
        self.with_former_entry(query, former_entry).with_recent(recent)
    }

    /// `former_entry` is the last entry that the root had in `query`.
    pub fn with_former_entry(mut self, query: &CompiledQuery, former_entry: &Row) -> Self {
        EntryPath::new(query, former_entry.get_fields()).visit_all_rows(|source, row, path| {
            let (image, sources) = self.former_rows.entry(row).or_default();
            image.merge_older(&path.get_image(source, 0));
            sources.push(source);
        });
        self.has_partial_entry = std::ptr::eq(query, self.query)
            && query.plan.key_fields.iter().any(|&field| query.plan.is_hash_field(field))
            || strip_ranks(former_entry.get_fields()).len() == query.plan.fields.len()
                && query.sources.iter().any(|source| source.kind == Some(LinkKind::Subquery));
        self
    }

    pub fn with_recent(self, recent: RecentChanges<'a>) -> Self {
        Self { recent: Some(recent), ..self }
    }

    /// Tests whether the root row matches the query, whatever its LIMIT.
    pub fn test_root(&mut self, key: &Key) -> Outcome {
        let (query, members) = (self.query, self.snapshot.rows.members);
        let member = members.get_row(key).filter(|_| self.snapshot.has_judged_query());
        let row = self.get_row(0, key.clone());
        let confirmed = member.map(|member| EntryPath::new(query, member.get_fields()));
        self.bind_row(0, Binding { row: Some(row.clone()), confirmed, ..Binding::default() });
        let mut outcome = self.test_filter(0, &row, false);
        if outcome.after == Truth::NotTrue && (outcome.is_recent || self.recent.is_none()) {
            return outcome;
        }
        for (source, compiled) in query.sources.iter().enumerate() {
            match compiled.kind {
                Some(LinkKind::InnerJoin) => outcome = outcome.and(self.bind_partner(source)),
                Some(LinkKind::LeftJoin) => drop(self.bind_partner(source)),
                _ => {}
            }
        }
        outcome.and(self.test_residual(0, member.is_some()))
    }

    /// Tests whether `row` exists and passes the filter of `source`.
    pub fn test_single_row(&mut self, source: usize, key: &Key) -> Outcome {
        self.test_row(source, key, source > 0)
    }

    /// As `test_single_row`, but only a foreign key guarantees that the row exists.
    pub fn test_partner(&mut self, source: usize, key: &Key) -> Outcome {
        let link = self.query.plan.sources[source].link.as_ref();
        self.test_row(source, key, link.is_some_and(|link| link.has_foreign_key))
    }

    fn test_row(&mut self, source: usize, key: &Key, is_referenced: bool) -> Outcome {
        let row = self.get_row(source, key.clone());
        self.bind_row(source, Binding { row: Some(row.clone()), ..Binding::default() });
        self.test_filter(source, &row, is_referenced)
    }

    /// After `test_root`, returns the proven value of a field and whether a write may have changed it.
    pub fn evaluate_field(&mut self, field: usize) -> (Value, bool) {
        let (is_changed, _) = self.test_inputs(&self.query.field_reads[field]);
        (PhaseScope(self, Phase::After).evaluate(&self.query.plan.fields[field].expr), is_changed)
    }

    pub fn take_visited_rows(&mut self) -> Vec<RowId> {
        self.visited_rows.take()
    }

    fn get_row(&self, source: usize, key: Key) -> Rc<SnapshotRow> {
        self.visit_row(RowId { table: self.query.sources[source].table.id, key })
    }

    fn visit_row(&self, id: RowId) -> Rc<SnapshotRow> {
        self.visited_rows.borrow_mut().push(id.clone());
        self.snapshot.get_row(id)
    }

    fn bind_row(&mut self, source: usize, binding: Binding<'a>) {
        self.bindings[source] = binding;
        for &child in &self.query.sources[source].children {
            self.witnesses[child] = None;
        }
    }

    fn is_recent(&self, row: &SnapshotRow, column: usize) -> bool {
        self.recent.is_some_and(|recent| {
            row.state.get_write_id(column) > recent.shown_id
                || recent.rollbacks.has_column(&row.id, column)
        })
    }

    /// Returns whether a write may have changed an input, and whether a recent change may have.
    /// It also tests the subqueries of `reads`, so that their expression can be evaluated.
    fn test_inputs(&mut self, reads: &Reads) -> (bool, bool) {
        let (mut is_changed, mut is_recent) = (false, false);
        for &source in &reads.subqueries {
            let outcome = self.test_subquery(source);
            is_changed |= outcome.may_gain || outcome.may_lose;
            is_recent |= outcome.is_recent;
        }
        for &column in &reads.columns {
            let (binding, number) =
                (&self.bindings[column.source], self.query.get_column_number(column));
            is_changed |=
                binding.is_replaced || binding.row.iter().any(|row| row.is_changed(number));
            is_recent |=
                binding.is_recent || binding.row.iter().any(|row| self.is_recent(row, number));
        }
        (is_changed, is_recent)
    }

    fn test_leaf(&mut self, expr: &Expr, reads: &Reads) -> Outcome {
        let (is_changed, is_recent) = self.test_inputs(reads);
        let test = |phase| get_truth(&PhaseScope(self, phase).evaluate(expr));
        let after = self.assume_predicted_truth(reads, test(Phase::After));
        let before = if is_changed { test(Phase::Before) } else { after };
        let mut outcome = Outcome::new(before, after, is_changed, is_recent);
        outcome.may_gain = outcome.may_gain && !self.fails_without_partner(expr, reads);
        outcome.with_rollback(self.test_leaf_rollback(expr, reads))
    }

    /// Whether `expr` reads only a partner that the writes can at most take away, and then fails.
    fn fails_without_partner(&self, expr: &Expr, reads: &Reads) -> bool {
        let Some(&ColumnRef { source, .. }) = reads.columns.first() else { return false };
        self.bindings[source].may_only_be_lost
            && reads.subqueries.is_empty()
            && reads.columns.iter().all(|column| column.source == source)
            && {
                let row = vec![Value::Null; self.query.sources[source].origins.len()];
                let scope = muster_plan::RowScope { row: &row, parameters: &self.query.parameters };
                get_truth(&evaluate_proven(expr, &scope, &|_| false)) == Truth::NotTrue
            }
    }

    /// Follows the operators that keep the direction of a change.
    fn test_condition(&mut self, expr: &Expr) -> Outcome {
        match expr {
            Expr::Exists(source) => self.test_subquery(*source),
            Expr::Not(operand) if matches!(**operand, Expr::Exists(_)) => {
                self.test_condition(operand).negate()
            }
            Expr::And(operands) => operands
                .iter()
                .fold(Outcome::TRUE, |outcome, operand| outcome.and(self.test_condition(operand))),
            Expr::Or(operands) => operands.iter().fold(Outcome::NOT_TRUE, |outcome, operand| {
                outcome.or(self.test_condition(operand))
            }),
            _ => self.test_leaf(expr, &Reads::new([expr])),
        }
    }

    /// `is_fact` says that the root's entry confirms the residual in the phase before.
    fn test_residual(&mut self, source: usize, is_fact: bool) -> Outcome {
        let residual = &self.query.plan.sources[source].residual;
        residual.iter().fold(Outcome::TRUE, |outcome, conjunct| {
            let own = match source {
                0 => self.test_root_conjunct(conjunct),
                _ => self.test_condition(conjunct),
            };
            outcome.and(if is_fact { own.with_fact(Truth::True) } else { own })
        })
    }

    /// Tests whether the bound `row` exists and passes the filter of `source`. `is_referenced` says
    /// that a foreign key guarantees the row in the phase before.
    fn test_filter(&mut self, source: usize, row: &SnapshotRow, is_referenced: bool) -> Outcome {
        if self.standard == Standard::Undisputed && row.estimate.is_disputed {
            return Outcome::new(Truth::Unknown, Truth::Unknown, true, false);
        }
        let (query, compiled) = (self.query, &self.query.sources[source]);
        let [before, after] = row.test_presence(compiled.table.key[0]);
        let is_recent = self.recent.is_some_and(|recent| {
            row.state.replacement_id > recent.shown_id || recent.rollbacks.has_replacement(&row.id)
        });
        let outcome = Outcome::new(before, after, row.state.replacement_id > 0, is_recent);
        let mut outcome = self.add_presence_rollback(&row.id, outcome);
        if is_referenced && outcome.before == Truth::Unknown {
            outcome = outcome.with_fact(Truth::True);
        }
        let mut is_failed_by_writes = after == Truth::NotTrue;
        for (index, conjunct) in query.plan.sources[source].filter.iter().enumerate() {
            let reads = &compiled.filter_reads[index];
            let mut own = self.test_leaf(conjunct, reads);
            let is_confirmed = || {
                row.holders.iter().any(|&(holder, own_source)| {
                    is_implied_for_row(
                        (&self.snapshot.memberships[holder].query, own_source),
                        (query, source),
                        index,
                        |column| {
                            row.get_proven_datum(column, Phase::Before).get_certain_value().clone()
                        },
                    )
                })
            };
            if own.before == Truth::Unknown && is_confirmed() {
                own = own.with_fact(Truth::True);
            }
            let is_written =
                |&column: &ColumnRef| row.state.get_write_id(query.get_column_number(column)) > 0;
            is_failed_by_writes |=
                own.after == Truth::NotTrue && reads.columns.iter().any(is_written);
            outcome = outcome.and(own);
        }
        let is_retained = self.standard == Standard::Retention
            && source > 0
            && row.state.is_written
            && compiled.is_monotone
            && self.was_linked(source, row, outcome)
            && compiled.table.is_key_covered(&compiled.link_columns)
            && !compiled.filter_reads.is_empty();
        if is_retained && outcome.before != Truth::True && !is_failed_by_writes {
            self.has_pinning_parent = true;
            return Outcome::new(Truth::NotTrue, Truth::Unknown, true, false);
        }
        if outcome.after == Truth::Unknown
            && (!row.state.is_new && self.is_excluded(source, row)
                || self.is_filter_unsatisfiable(source, row))
        {
            return outcome.with_disproof();
        }
        outcome
    }

    /// Whether the former entry had `row` at `source`, which is linked by its key. `filter` is the outcome
    /// of its filter.
    fn was_linked(&self, source: usize, row: &SnapshotRow, filter: Outcome) -> bool {
        let compiled = &self.query.sources[source];
        let has_same_link = |parent: &Rc<SnapshotRow>| {
            let columns = &compiled.parent_link_columns;
            !self.bindings[compiled.parent].is_recent
                && !columns.iter().any(|&column| self.is_recent(parent, column))
                && (columns.iter().zip(&compiled.link_columns)).all(|(&candidate, &other)| {
                    let expected = row.estimate.get_value(other, Phase::After);
                    match parent.estimate.get_value(candidate, Phase::After) {
                        Value::Unknown => self.prove_datum(parent, candidate).value == *expected,
                        value => value == expected,
                    }
                })
        };
        self.former_rows.get(&row.id).is_some_and(|(_, sources)| sources.contains(&source))
            || self.has_partial_entry
                && !(filter.is_recent && filter.after == Truth::NotTrue)
                && self.bindings[compiled.parent].row.iter().any(has_same_link)
    }

    /// Whether `row` fails the filter of `source` even with the only values that some conjuncts allow.
    fn is_filter_unsatisfiable(&self, source: usize, row: &SnapshotRow) -> bool {
        let compiled = &self.query.sources[source];
        let get_value = |column| match compiled
            .table
            .find_plan_column(column)
            .map(|plan_column| &compiled.origins[plan_column])
        {
            Some(Origin::Constant(value)) => value,
            _ => row.get_proven_datum(column, Phase::After).get_certain_value(),
        };
        compiled.filter_reads.len() > 1
            && self.query.test_filter(source, get_value) == Truth::NotTrue
    }

    /// Whether some membership lacks `row` for a reason that also fails it at `source`.
    fn is_excluded(&self, source: usize, row: &SnapshotRow) -> bool {
        self.snapshot.iter_exclusions(row).any(|members| {
            let other = &*members.query;
            let test_conjunct = |index: usize, get_datum: &dyn Fn(usize) -> Datum| {
                let data: Vec<Datum> = other.sources[0]
                    .table
                    .columns
                    .iter()
                    .map(|&column| get_datum(column))
                    .collect();
                let values: Vec<Value> = data.iter().map(|datum| datum.value.clone()).collect();
                let scope = muster_plan::RowScope { row: &values, parameters: &other.parameters };
                let conjunct = &other.plan.sources[0].filter[index];
                get_truth(&evaluate_proven(conjunct, &scope, &|column| {
                    data[column.column].is_predicted
                }))
            };
            let mut has_reason = false;
            // A row that passes every conjunct is absent only if it does not exist.
            let mut may_not_exist = row.holders.is_empty()
                && row.state.replacement_id == 0
                && !row.is_superseded(other.sources[0].table.key[0]);
            for (index, reads) in other.sources[0].filter_reads.iter().enumerate() {
                let mut columns =
                    reads.columns.iter().map(|&column| other.get_column_number(column));
                let proven = test_conjunct(index, &|column| {
                    row.get_proven_datum(column, Phase::Before).clone()
                });
                // A condition that the query has on another table, such as one on the tenant, is
                // an unlikely reason.
                let is_shared = || {
                    let fingerprint = other.get_filter_fingerprints(0)[index];
                    let mut sources = (0..self.query.sources.len())
                        .filter(|&index| self.query.sources[index].table.id != row.id.table);
                    sources.any(|source| {
                        self.query.get_filter_fingerprints(source).contains(&fingerprint)
                    }) && !is_implied((self.query, source), (other, 0), index)
                        && test_conjunct(index, &|column| {
                            row.estimate.get_datum(column, Phase::Before).clone()
                        }) != Truth::NotTrue
                };
                if proven == Truth::True || self.standard == Standard::Admission && is_shared() {
                    continue;
                }
                if columns.clone().any(|column| row.is_superseded(column))
                    || !is_implied((self.query, source), (other, 0), index)
                {
                    return false;
                }
                if !columns.any(|column| row.is_changed(column)) {
                    has_reason = true;
                    continue;
                }
                may_not_exist = false;
                if self.standard != Standard::Admission
                    || test_conjunct(index, &|column| {
                        row.state.get_datum(column, Phase::Before).clone()
                    }) == Truth::NotTrue
                {
                    return false;
                }
            }
            has_reason || may_not_exist
        })
    }
}
