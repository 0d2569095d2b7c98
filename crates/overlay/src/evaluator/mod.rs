//! Estimates what the pending mutations do to the entry of one root row.
//!
//! Every predicate is evaluated in two phases, before and after the query's range of the log. What
//! the membership confirms is a fact about the phase before, and it holds in the phase after until
//! a write changes one of its inputs.

mod guarded_fields;
mod links;
mod verdict;

use std::rc::Rc;
use std::sync::Arc;

use muster_plan::{ColumnRef, Expr, LinkKind, Scope, Truth, Value, copy_ranks};

pub(crate) use self::links::{FIRST_INSERT_COUNT, compare_link};
use self::verdict::Verdict;
pub(crate) use self::verdict::combine_truths;
use crate::Row;
use crate::compiled::{CompiledQuery, Reads};
use crate::entry::EntryPath;
use crate::prediction::{evaluate_field, rests_on_prediction, test_conjunct};
use crate::query_rows::QueryRows;
use crate::rollbacks::Rollbacks;
use crate::row_state::{Phase, RowState};
use crate::tables::{ANY_ORDINAL, Datum, Key, RowId, is_unknown};

/// What an estimate has read.
#[derive(Default)]
pub(crate) struct Inputs {
    pub written_rows: Vec<RowId>,
    /// Each row whose [`RowState::is_disputed`] is set, with its source.
    pub disputed_rows: Vec<(usize, RowId)>,
    /// The lowest ordinal of the values that came from images.
    pub oldest_ordinal: Option<u64>,
    /// The source, the row and the ordinal of each image that makes an unwritten partner or witness
    /// match, or a written row together with a newer image.
    pub partner_ordinals: Vec<(usize, RowId, u64)>,
    /// An insert has copied a value of the predicate from another row.
    pub has_copied_value: bool,
    /// A conjunct is true only by a prediction.
    pub has_prediction: bool,
    /// A write has changed a link column.
    pub has_changed_link: bool,
    /// A write has inserted or deleted a row, or changed a column that the predicate reads.
    pub has_changed_predicate: bool,
}

impl Inputs {
    fn add_row(&mut self, query: &CompiledQuery, source: usize, row: &RowId, state: &RowState) {
        self.written_rows.extend(state.is_written.then(|| row.clone()));
        self.disputed_rows.extend(state.is_disputed.then(|| (source, row.clone())));
        self.has_changed_link |=
            query.iter_link_columns(source).any(|column| state.is_changed(column));
        self.has_changed_predicate |= state.replacement_id > 0
            || state.is_written
                && (query.iter_filter_columns(source))
                    .chain(query.list_matching_relation_columns(source))
                    .any(|column| state.is_changed(column));
        let is_copied = |column| state.get_datum(column, Phase::After).ordinal != ANY_ORDINAL;
        self.has_copied_value |=
            state.is_new && query.iter_predicate_columns(source).any(is_copied);
        // The membership confirms the filter and the links of its unwritten rows.
        let is_confirmed = !state.is_written && state.confirmed_sources.contains(&source);
        let is_open = |column: &usize| {
            !is_confirmed
                || query.sources[source].relation_columns.contains(column)
                    && query.iter_link_columns(source).all(|link_column| link_column != *column)
        };
        let compiled = &query.sources[source];
        let columns = (query.iter_predicate_columns(source))
            .chain(compiled.order_columns.iter().copied())
            .chain([compiled.table.key[0]]);
        let ordinals = (columns.filter(|&column| state.is_borrowed(column)).filter(is_open))
            .map(|column| state.get_datum(column, Phase::Before).ordinal);
        let copied_ordinals = (query.iter_predicate_columns(source))
            .filter(|&column| state.is_new && is_copied(column))
            .map(|column| state.get_datum(column, Phase::After))
            .filter(|datum| !is_unknown(&datum.value))
            .map(|datum| datum.ordinal);
        self.oldest_ordinal =
            self.oldest_ordinal.into_iter().chain(ordinals).chain(copied_ordinals).min();
        let mixed_ordinal = find_mixed_ordinal(query, source, state);
        self.partner_ordinals.extend(mixed_ordinal.map(|ordinal| (source, row.clone(), ordinal)));
    }
}

/// Returns the ordinal of a value by which a written row passes the filter of `source`, if a value
/// that the writes replace is newer. Whoever set the newer one may have changed both.
fn find_mixed_ordinal(query: &CompiledQuery, source: usize, state: &RowState) -> Option<u64> {
    let iter_ordinals = |is_written: bool| {
        (query.iter_filter_columns(source).filter(|&column| state.is_borrowed(column)))
            .filter(move |&column| (state.get_write_id(column) > 0) == is_written)
            .map(|column| state.get_base_ordinal(column))
    };
    let (replaced_ordinal, ordinal) = (iter_ordinals(true).max()?, iter_ordinals(false).min()?);
    let get_value = |column| state.get_value(column, Phase::After);
    (ordinal < replaced_ordinal && query.test_filter(source, get_value) == Truth::True)
        .then_some(ordinal)
}

/// Whether the root row matches.
#[derive(Clone, Copy)]
pub(crate) struct Estimate {
    pub before: Truth,
    pub after: Truth,
    /// A write may have changed an operand of the predicate.
    pub is_changed: bool,
}

/// The row of one source in each phase; `None` is a left join without a partner.
#[derive(Clone, Default)]
struct Binding<'a> {
    before: Option<Rc<RowState>>,
    after: Option<Rc<RowState>>,
    /// Where the root's own entry holds `before`.
    confirmed: Option<EntryPath<'a>>,
}

impl<'a> Binding<'a> {
    fn new(state: Rc<RowState>, confirmed: Option<EntryPath<'a>>) -> Self {
        Self { before: Some(state.clone()), after: Some(state), confirmed }
    }

    fn get_state(&self, phase: Phase) -> Option<&RowState> {
        if phase == Phase::Before { self.before.as_deref() } else { self.after.as_deref() }
    }

    fn is_changed(&self, column: usize) -> bool {
        match (&self.before, &self.after) {
            (Some(before), Some(after)) => !Rc::ptr_eq(before, after) || after.is_changed(column),
            (before, after) => before.is_some() || after.is_some(),
        }
    }
}

pub(crate) struct Evaluator<'a> {
    rows: &'a QueryRows<'a>,
    key: &'a Key,
    member: Option<&'a Arc<Row>>,
    /// The phase in which a non-member's predicate is tested after the writes.
    admission_phase: Phase,
    bindings: Vec<Binding<'a>>,
    /// Whether each subquery has a witness under the current bindings; computed on first use.
    witnesses: Vec<Option<Verdict>>,
    /// Whether every inner join has its partner; `None` until the joins are bound.
    joins: Option<Verdict>,
    pub inputs: Inputs,
}

struct PhaseScope<'a, 'b>(&'a Evaluator<'b>, Phase);

impl PhaseScope<'_, '_> {
    fn find_datum(&self, column: ColumnRef) -> Option<&Datum> {
        let PhaseScope(evaluator, phase) = *self;
        let state = evaluator.bindings[column.source].get_state(phase)?;
        Some(state.get_datum(evaluator.rows.query.get_column_number(column), phase))
    }

    fn is_predicted(&self, column: ColumnRef) -> bool {
        self.find_datum(column).is_some_and(|datum| datum.is_predicted)
    }
}

impl Scope for PhaseScope<'_, '_> {
    fn get_column(&self, column: ColumnRef) -> Value {
        self.find_datum(column).map_or(Value::Null, |datum| datum.value.clone())
    }

    fn get_parameter(&self, index: usize) -> Value {
        self.0.rows.query.parameters[index].clone()
    }

    fn has_witness(&self, source: usize) -> Value {
        match self.0.witnesses[source].map(|verdict| verdict.get_truth(self.1)) {
            Some(Truth::True) => Value::Bool(true),
            Some(Truth::NotTrue) => Value::Bool(false),
            _ => Value::Unknown,
        }
    }
}

impl<'a> Evaluator<'a> {
    pub fn new(rows: &'a QueryRows<'a>, key: &'a Key, member: Option<&'a Arc<Row>>) -> Self {
        let query = rows.query;
        let id = RowId { table: query.sources[0].table.id, key: key.clone() };
        let state = rows.get_state(&id);
        let mut evaluator = Self {
            rows,
            key,
            member,
            // A rollback must not admit a row on the evidence of the image that it disproved.
            admission_phase: Phase::AfterWithoutRollbacks,
            bindings: vec![Binding::default(); query.sources.len()],
            witnesses: vec![None; query.sources.len()],
            joins: None,
            inputs: Inputs::default(),
        };
        evaluator.inputs.add_row(query, 0, &id, &state);
        evaluator.bindings[0] =
            Binding::new(state, member.map(|row| EntryPath::new(query, row.get_fields())));
        evaluator
    }

    /// Makes the values that rollbacks have restored count like any others.
    pub fn with_restored_values(self) -> Self {
        Self { admission_phase: Phase::After, ..self }
    }

    pub fn estimate_root(&mut self) -> Estimate {
        self.estimate_phases(false)
    }

    /// As `estimate_root`, but the joins and subqueries also count for a root that the writes take out.
    pub fn estimate_whole_root(&mut self) -> Estimate {
        self.estimate_phases(true)
    }

    fn estimate_phases(&mut self, is_whole: bool) -> Estimate {
        let is_member = self.member.is_some();
        let presence =
            self.bindings[0].after.as_deref().map_or(Verdict::TRUE, Verdict::from_presence);
        let mut verdict = presence.and(self.test_filter(0, is_member));
        // An image that fails the filter may be outdated, so the writes to linked rows still count.
        if is_whole
            || verdict.after != Truth::NotTrue
            || self.inputs.written_rows.is_empty() && self.inputs.oldest_ordinal.is_some()
        {
            verdict = verdict.and(self.bind_joins()).and(self.test_residual(0, is_member));
            // The subqueries that only fields read are inputs too.
            for reads in &self.rows.query.field_reads {
                self.is_changed(reads);
            }
        }
        let Verdict { before, after, is_changed } = verdict;
        Estimate { before, after, is_changed }
    }

    /// Returns whether every inner join has its partner.
    fn bind_joins(&mut self) -> Verdict {
        if let Some(verdict) = self.joins {
            return verdict;
        }
        let mut verdict = Verdict::TRUE;
        for (source, compiled) in self.rows.query.sources.iter().enumerate() {
            if let Some(kind @ (LinkKind::InnerJoin | LinkKind::LeftJoin)) = compiled.kind {
                let has_partner = self.bind_partner(source, kind == LinkKind::InnerJoin);
                if kind == LinkKind::InnerJoin {
                    verdict = verdict.and(has_partner);
                }
            }
        }
        *self.joins.insert(verdict)
    }

    /// Whether a write may have changed the value of `field`.
    pub fn is_field_changed(&mut self, field: usize) -> bool {
        self.is_changed(&self.rows.query.field_reads[field])
    }

    /// Whether a write may have moved the row in the order.
    pub fn is_order_changed(&mut self) -> bool {
        let query = self.rows.query;
        // The estimate binds no partner of a root whose image fails the filter.
        if query.sources[1..].iter().any(|source| !source.order_columns.is_empty()) {
            self.bind_joins();
        }
        query.plan.order.iter().any(|key| self.is_changed(&query.field_reads[key.index]))
    }

    /// Also tests the subqueries of `reads`, so that its expression can be evaluated.
    fn is_changed(&mut self, reads: &Reads) -> bool {
        let mut is_changed = false;
        for &source in &reads.subqueries {
            let verdict = self.witnesses[source].unwrap_or_else(|| self.test_subquery(source));
            self.witnesses[source] = Some(verdict);
            is_changed |=
                Verdict::new(verdict.before, verdict.after, verdict.is_changed).is_changed;
        }
        is_changed
            || reads.columns.iter().any(|&column| {
                self.bindings[column.source].is_changed(self.rows.query.get_column_number(column))
            })
    }

    fn test_filter(&mut self, source: usize, is_fact: bool) -> Verdict {
        let query = self.rows.query;
        self.test_conjuncts(
            &query.plan.sources[source].filter,
            &query.sources[source].filter_reads,
            is_fact,
        )
    }

    fn test_residual(&mut self, source: usize, is_fact: bool) -> Verdict {
        let query = self.rows.query;
        self.test_conjuncts(
            &query.plan.sources[source].residual,
            &query.sources[source].residual_reads,
            is_fact,
        )
    }

    /// `is_fact` says that the membership confirms the conjuncts in the phase before.
    fn test_conjuncts(&mut self, conjuncts: &[Expr], reads: &[Reads], is_fact: bool) -> Verdict {
        let (mut verdict, had_prediction) = (Verdict::TRUE, self.inputs.has_prediction);
        for (conjunct, reads) in conjuncts.iter().zip(reads) {
            let is_changed = self.is_changed(reads);
            let test = |phase| {
                let scope = PhaseScope(self, phase);
                test_conjunct(conjunct, &scope, &|column| scope.is_predicted(column))
            };
            let before = if is_fact { Truth::True } else { test(Phase::Before) };
            let after = match (is_changed, is_fact) {
                (_, false) if is_changed || !self.rows.range.rebase.mutations.is_empty() => {
                    test(self.admission_phase)
                }
                (false, _) => before,
                (true, _) => match test(Phase::AfterWithoutImages) {
                    // Images that contradict the fact are stale, and cannot decide.
                    Truth::Unknown if test(Phase::Before) != Truth::NotTrue => test(Phase::After),
                    truth => truth,
                },
            };
            if after == Truth::True && (is_changed || !is_fact) {
                let scope = PhaseScope(self, Phase::After);
                self.inputs.has_prediction |=
                    rests_on_prediction(conjunct, &scope, &|column| scope.is_predicted(column));
            }
            verdict = verdict.and(Verdict::new(before, after, is_changed));
        }
        // A row that fails another conjunct does so whatever the prediction is.
        if verdict.after == Truth::NotTrue && reads.iter().all(|read| read.subqueries.is_empty()) {
            self.inputs.has_prediction = had_prediction;
        }
        verdict
    }

    /// Returns the member with the fields that the writes change, or else a row from the images.
    pub fn create_row(&mut self) -> Arc<Row> {
        self.bind_joins();
        let has_writes = !self.inputs.written_rows.is_empty();
        let Some(member) = self.member else {
            return Arc::new(self.project_row(Phase::After, has_writes, None, |_, _| false));
        };
        let query = self.rows.query;
        let has_written_partner =
            query.sources.iter().zip(&self.bindings).any(|(source, binding)| {
                source.kind != Some(LinkKind::Subquery)
                    && binding.after.as_ref().is_some_and(|state| state.is_written)
            });
        if !has_written_partner && !query.field_reads.iter().any(|reads| self.is_changed(reads)) {
            return member.clone();
        }
        Arc::new(self.project_row(Phase::After, has_writes, Some(member), |evaluator, field| {
            !evaluator.is_changed(&query.field_reads[field])
        }))
    }

    /// Returns the row before the writes, from the images.
    pub fn create_previous_row(&mut self) -> Row {
        self.project_row(Phase::Before, true, None, |_, _| false)
    }

    /// Returns `shown`, which no longer matches for certain, with the fields that writes or
    /// `rollbacks` change.
    pub fn create_retained_row(&mut self, shown: &Row, rollbacks: &Rollbacks) -> Row {
        let query = self.rows.query;
        self.bind_joins();
        // The bindings lack a partner that only `shown` still links to.
        let mut rows = Vec::new();
        EntryPath::new(query, shown.get_fields())
            .visit_all_rows(|source, row, _| rows.push((source, row)));
        self.project_row(Phase::After, true, Some(shown), |evaluator, field| {
            let reads = &query.field_reads[field];
            let is_outdated = |&column: &ColumnRef| {
                let is_affected = |source: usize, number| {
                    let is_written = |state: &Rc<RowState>| {
                        state.get_write_id(number) > 0
                            || state.is_deleted()
                                && query.sources[source].kind == Some(LinkKind::LeftJoin)
                    };
                    evaluator.bindings[source].after.iter().any(is_written)
                        || rows.iter().filter(|row| row.0 == source).any(|(_, row)| {
                            rollbacks.changes_value(row, number)
                                || is_written(&evaluator.rows.get_state(row))
                        })
                };
                let is_root_key =
                    column.source == 0 && query.plan.sources[0].table.key.contains(&column.column);
                !is_root_key && is_affected(column.source, query.get_column_number(column))
                    || (query.iter_partner_columns(column.source))
                        .any(|(source, number)| is_affected(source, number))
            };
            let is_current =
                !reads.columns.iter().any(is_outdated) && !is_unknown(&shown.get_fields()[field]);
            let has_subquery = !reads.subqueries.is_empty();
            is_current
                && !(has_subquery
                    && (evaluator.is_changed(reads) || rollbacks.iter_rows().next().is_some()))
        })
    }

    /// Evaluates the fields, except those that `is_copied` takes from `base`.
    fn project_row(
        &mut self,
        phase: Phase,
        has_pending_writes: bool,
        base: Option<&Row>,
        is_copied: impl Fn(&mut Self, usize) -> bool,
    ) -> Row {
        let (query, plan) = (self.rows.query, &self.rows.query.plan);
        let (mut values, mut predicted_fields) =
            (Vec::with_capacity(plan.fields.len()), Vec::new());
        for (index, field) in plan.fields.iter().enumerate() {
            let (value, is_predicted) = match base.filter(|_| is_copied(self, index)) {
                Some(row) => (row.get_fields()[index].clone(), row.is_predicted(index)),
                None => {
                    self.is_changed(&query.field_reads[index]);
                    let scope = PhaseScope(self, phase);
                    let evaluated =
                        evaluate_field(&field.expr, &scope, &|column| scope.is_predicted(column));
                    // A retained row can be older than a rollback, which `is_changed` does not count.
                    let member = self
                        .member
                        .filter(|member| base.is_some_and(|base| std::ptr::eq(base, &***member)));
                    let member = member.filter(|_| is_unknown(&evaluated.0));
                    member
                        .and_then(|member| self.evaluate_guarded_field(index, &values, member))
                        .unwrap_or(evaluated)
                }
            };
            values.push(value);
            predicted_fields.extend(is_predicted.then_some(index));
        }
        base.iter().for_each(|base| copy_ranks(base.get_fields(), &mut values));
        Row::from_root(plan, values, self.key, has_pending_writes)
            .with_predicted_fields(predicted_fields)
    }
}
