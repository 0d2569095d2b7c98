//! Decides what the pending mutations do to the entry of one root row.
//!
//! Every predicate is evaluated in two phases, before and after the query's range of the log. What
//! the membership confirms is a fact about the phase before, and it holds in the phase after until
//! a write changes one of its inputs.

mod links;
mod verdict;

use std::rc::Rc;
use std::sync::Arc;

use muster_plan::{ColumnRef, Expr, LinkKind, Scope, Truth, Value, evaluate_conjuncts};

use self::verdict::Verdict;
use crate::Row;
use crate::compiled::Reads;
use crate::entry::EntryPath;
use crate::faults::Faults;
use crate::mutation::evaluate_or_unknown;
use crate::query_rows::QueryRows;
use crate::row_state::{Phase, RowState};
use crate::tables::{Key, RowId, is_unknown};

/// The entry of a root row that depends on a pending write.
pub(crate) struct PendingEntry {
    pub member: Option<Arc<Row>>,
    /// `None` if the writes remove the member.
    pub row: Option<Arc<Row>>,
    /// For a non-member that already matched, its row before the writes. It is admitted only while
    /// that row is beyond the boundary and `row` is inside it.
    pub previous_row: Option<Row>,
    pub written_rows: Vec<RowId>,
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

struct Evaluator<'a> {
    rows: &'a QueryRows<'a>,
    bindings: Vec<Binding<'a>>,
    /// Whether each subquery has a witness under the current bindings; computed on first use.
    witnesses: Vec<Option<Verdict>>,
    written_rows: Vec<RowId>,
}

struct PhaseScope<'a, 'b>(&'a Evaluator<'b>, Phase);

impl Scope for PhaseScope<'_, '_> {
    fn get_column(&self, column: ColumnRef) -> Value {
        let PhaseScope(evaluator, phase) = *self;
        let state = evaluator.bindings[column.source].get_state(phase);
        state.map_or(Value::Null, |state| {
            state.get_value(evaluator.rows.query.get_column_number(column), phase).clone()
        })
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

/// Returns `None` if the root row is shown, or not, exactly as the membership has it.
pub(crate) fn evaluate_root(rows: &QueryRows, key: &Key, faults: Faults) -> Option<PendingEntry> {
    let query = rows.query;
    let id = RowId { table: query.sources[0].table.id, key: key.clone() };
    let state = rows.get_state(&id);
    let member = rows.members.get_row(key);
    let is_shown = |verdict: Verdict| match verdict.after {
        Truth::True => true,
        Truth::Unknown => member.is_some() || faults.admit_unknown,
        Truth::NotTrue => false,
    };
    let mut evaluator = Evaluator {
        rows,
        bindings: vec![Binding::default(); query.sources.len()],
        witnesses: vec![None; query.sources.len()],
        written_rows: if state.is_written { vec![id] } else { Vec::new() },
    };
    evaluator.bindings[0] =
        Binding::new(state.clone(), member.map(|row| EntryPath::new(query, row.get_fields())));

    let mut verdict =
        Verdict::from_presence(&state).and(evaluator.test_filter(0, member.is_some()));
    if is_shown(verdict) {
        verdict =
            verdict.and(evaluator.bind_joins()).and(evaluator.test_residual(0, member.is_some()));
    }
    if !is_shown(verdict) {
        return member.map(|member| PendingEntry {
            member: Some(member.clone()),
            row: None,
            previous_row: None,
            written_rows: Vec::new(),
        });
    }
    evaluator.test_remaining_subqueries();
    if evaluator.written_rows.is_empty() {
        return None;
    }
    let needs_window = member.is_none() && verdict.before == Truth::True && !faults.skip_admission;
    if needs_window && query.plan.limit.is_none() {
        return None;
    }
    let row = match member {
        Some(member) => evaluator.update_member(member),
        None => Arc::new(evaluator.project_row(key, Phase::After)),
    };
    let previous_row = needs_window.then(|| evaluator.project_row(key, Phase::Before));
    Some(PendingEntry {
        member: member.cloned(),
        row: Some(row),
        previous_row,
        written_rows: evaluator.written_rows,
    })
}

impl Evaluator<'_> {
    /// Returns whether every inner join has its partner.
    fn bind_joins(&mut self) -> Verdict {
        let mut verdict = Verdict::TRUE;
        for (source, compiled) in self.rows.query.sources.iter().enumerate() {
            if let Some(kind @ (LinkKind::InnerJoin | LinkKind::LeftJoin)) = compiled.kind {
                let has_partner = self.bind_partner(source);
                if kind == LinkKind::InnerJoin {
                    verdict = verdict.and(has_partner);
                }
            }
        }
        verdict
    }

    /// Tests the subqueries that only fields read.
    fn test_remaining_subqueries(&mut self) {
        for reads in &self.rows.query.field_reads {
            self.is_changed(reads);
        }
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
        let mut verdict = Verdict::TRUE;
        for (conjunct, reads) in conjuncts.iter().zip(reads) {
            let is_changed = self.is_changed(reads);
            let test = |phase| {
                evaluate_conjuncts(std::slice::from_ref(conjunct), &PhaseScope(self, phase))
                    .unwrap_or(Truth::Unknown)
            };
            let before = if is_fact { Truth::True } else { test(Phase::Before) };
            let after = match (is_changed, is_fact) {
                // A rollback must not admit a row on the evidence of the image that it disproved.
                (_, false) if is_changed || !self.rows.range.rebase.mutations.is_empty() => {
                    test(Phase::AfterWithoutRollbacks)
                }
                (false, _) => before,
                (true, _) => match test(Phase::AfterWithoutImages) {
                    // Images that contradict the fact are stale, and cannot decide.
                    Truth::Unknown if test(Phase::Before) != Truth::NotTrue => test(Phase::After),
                    truth => truth,
                },
            };
            verdict = verdict.and(Verdict::new(before, after, is_changed));
        }
        verdict
    }

    fn update_member(&mut self, member: &Arc<Row>) -> Arc<Row> {
        let query = self.rows.query;
        let mut values = member.get_fields()[..query.plan.fields.len()].to_vec();
        let mut has_pending_writes =
            query.sources.iter().zip(&self.bindings).any(|(source, binding)| {
                source.kind != Some(LinkKind::Subquery)
                    && binding.after.as_ref().is_some_and(|state| state.is_written)
            });
        for ((value, field), reads) in
            values.iter_mut().zip(&query.plan.fields).zip(&query.field_reads)
        {
            if self.is_changed(reads) {
                *value = evaluate_or_unknown(&field.expr, &PhaseScope(self, Phase::After));
                has_pending_writes = true;
            }
        }
        if has_pending_writes {
            Arc::new(Row::from_fields(&query.plan, values, &[], true))
        } else {
            member.clone()
        }
    }

    fn project_row(&self, key: &Key, phase: Phase) -> Row {
        let plan = &self.rows.query.plan;
        let values: Vec<Value> = plan
            .fields
            .iter()
            .map(|field| evaluate_or_unknown(&field.expr, &PhaseScope(self, phase)))
            .collect();
        let has_unknown_key = plan.key_fields.iter().any(|&field| is_unknown(&values[field]));
        Row::from_fields(plan, values, if has_unknown_key { key } else { &[] }, true)
    }
}
