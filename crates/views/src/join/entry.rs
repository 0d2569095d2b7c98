//! Evaluates the entries of root rows from the source rows that a view holds.

use std::borrow::Cow;
use std::task::Poll;

use foldhash::HashSet;
use muster_plan::{ColumnRef, EvaluationError, Expr, LinkKind, Scope, Value, decode_row};

use super::JoinState;
use crate::error::ViewError;
use crate::program::{Program, is_true};
use crate::row::{Key, KeyedRow, SortedRows};
use crate::set_state::SetState;

impl JoinState {
    /// Evaluates the outdated entries again, apart from those that must wait for PostgreSQL. If one of
    /// them changed, tells `set`, and returns the memory of the removed ones.
    pub fn update_entries(
        &mut self,
        program: &Program,
        parameters: &[Value],
        (entries, boundary): (&mut SortedRows, &mut Option<Box<[u8]>>),
        mut set: Option<&mut SetState>,
    ) -> Result<Option<usize>, ViewError> {
        if let Some(delegation) = &mut self.delegation {
            *boundary = delegation.take_boundary(&program.plan, parameters)?.or(boundary.take());
        }
        let (mut removed, mut added) = (Vec::new(), Vec::new());
        if !std::mem::replace(&mut self.has_entries, true) {
            self.entries_by_root.reserve(self.outdated_roots.len());
        }
        self.outdated_links = HashSet::default();
        let mut unranked = std::mem::take(&mut self.unranked_roots);
        unranked.retain(|(key, ..)| !self.outdated_roots.contains_key(key));
        let unranked =
            unranked.into_iter().map(|(key, root, values)| (key, Some(root), Some(values)));
        let outdated = std::mem::take(&mut self.outdated_roots).into_iter();
        for (key, root, values) in outdated.map(|(key, root)| (key, root, None)).chain(unranked) {
            (program.report_progress)();
            let entry = match root {
                Some(root) => self.create_entry(
                    program,
                    parameters,
                    (&key, root, values),
                    boundary.as_deref(),
                )?,
                None => Poll::Ready(None),
            };
            let Poll::Ready(entry) = entry else { continue };
            let old = self.entries_by_root.get(&key);
            if let Some(set) = &mut set {
                set.copy_change(
                    &program.plan,
                    [old, entry.as_ref()].map(|item| item.map(KeyedRow::get_row)),
                )?;
            }
            match (entry, old) {
                (Some(entry), Some(old)) if entry.is_same(old) => {}
                (Some(entry), _) => {
                    added.push(entry.clone());
                    removed.extend(self.entries_by_root.insert(key, entry));
                }
                (None, _) => removed.extend(self.entries_by_root.remove(&key)),
            }
        }
        let has_changes = !removed.is_empty() || !added.is_empty();
        let removed_bytes = removed.iter().map(KeyedRow::get_memory_bytes).sum();
        entries.replace_many(removed, added);
        Ok(has_changes.then_some(removed_bytes))
    }

    /// The entry of `root`, if it is a member inside `boundary`. `values` is its last evaluation, if
    /// that still holds. A pending root is kept for the next call.
    fn create_entry(
        &mut self,
        program: &Program,
        parameters: &[Value],
        (key, root, values): (&Key, KeyedRow, Option<Vec<Value>>),
        boundary: Option<&[u8]>,
    ) -> Result<Poll<Option<KeyedRow>>, ViewError> {
        let result = values.map_or_else(
            || evaluate_entry(self, program, parameters, &root),
            |values| Ok(Some(values)),
        );
        // A row that some conjunct excludes needs no answer about the others.
        let is_needed = !matches!(result, Ok(None));
        if self
            .delegation
            .as_mut()
            .is_some_and(|delegation| !delegation.finish_evaluation(is_needed))
        {
            self.outdated_roots.insert(key.clone(), Some(root));
            return Ok(Poll::Pending);
        }
        let Some(values) = result? else { return Ok(Poll::Ready(None)) };
        let ranks = match &mut self.delegation {
            Some(delegation) => {
                delegation.create_ranks(&values).filter(|_| delegation.boundary_row.is_none())
            }
            None => Some(Vec::new()),
        };
        let Some(ranks) = ranks else {
            self.unranked_roots.push((key.clone(), root, values));
            return Ok(Poll::Pending);
        };
        let entry = program.encode_entry(values, parameters, self.delegation.as_deref(), &ranks)?;
        if boundary.is_some_and(|last| entry.get_key() > last) {
            self.remove_row(program, 0, &decode_row(root.get_row())?)?;
            return Ok(Poll::Ready(None));
        }
        Ok(Poll::Ready(Some(entry)))
    }
}

/// The fields and witness lists of the entry of `root`, or `None` if the row is not a member.
fn evaluate_entry(
    state: &JoinState,
    program: &Program,
    parameters: &[Value],
    root: &KeyedRow,
) -> Result<Option<Vec<Value>>, ViewError> {
    let mut joined_rows = vec![None; program.plan.sources.len()];
    joined_rows[0] = Some(decode_row(root.get_row())?);
    evaluate_joins(JoinScope { state, program, parameters, rows: joined_rows }, 1, None)
}

/// Continues [`evaluate_entry`] with the source `first_source`. `deferred_error` counts only if no
/// other condition excludes the row, which the token may not be allowed to read.
fn evaluate_joins(
    mut scope: JoinScope,
    first_source: usize,
    mut deferred_error: Option<ViewError>,
) -> Result<Option<Vec<Value>>, ViewError> {
    let program = scope.program;
    let sources = &program.plan.sources;
    for (index, source) in sources.iter().enumerate().skip(first_source) {
        let Some(link) = source.link.as_ref().filter(|link| link.kind != LinkKind::Subquery) else {
            continue;
        };
        if let Some(partner) = scope.get_children(index).first() {
            scope.rows[index] = Some(decode_row(partner.get_row())?);
            match is_true(&program.sources[index].residual, &scope) {
                Ok(true) => {}
                Ok(false) => scope.rows[index] = None,
                Err(error) if link.kind == LinkKind::LeftJoin => {
                    return evaluate_undecided_join(scope, index, error);
                }
                Err(error) => deferred_error = Some(error),
            }
        }
        if scope.rows[index].is_none() && link.kind == LinkKind::InnerJoin {
            return Ok(None);
        }
    }
    let mut defer_error = |error| deferred_error = Some(error);
    let subqueries = Vec::from_iter((0..sources.len()).filter(|&index| {
        scope.is_subquery(index)
            && sources[index].link.as_ref().is_some_and(|link| !scope.is_subquery(link.parent))
    }));
    let witness_lists: Vec<Value> = (subqueries.iter())
        .map(|&subquery| scope.create_witness_list(subquery).map_err(&mut defer_error))
        .map(|list| list.unwrap_or(Value::Unknown))
        .collect();
    let scope = EvaluatedScope { scope, subqueries: &subqueries, witness_lists: &witness_lists };
    match (is_true(&program.sources[0].residual, &scope), deferred_error) {
        (Ok(false), _) => return Ok(None),
        (_, Some(error)) | (Err(error), None) => return Err(error),
        (Ok(true), None) => {}
    }
    let mut values = Vec::with_capacity(program.plan.fields.len() + witness_lists.len());
    for field in &program.plan.fields {
        values.push(field.expr.evaluate(&scope)?);
    }
    values.extend(witness_lists);
    Ok(Some(values))
}

/// The ON condition of the left join `source` has failed with `error`, or awaits PostgreSQL. The
/// row is excluded only if it is excluded both with the partner and without it.
fn evaluate_undecided_join(
    scope: JoinScope,
    source: usize,
    error: ViewError,
) -> Result<Option<Vec<Value>>, ViewError> {
    let mut unmatched = scope.clone();
    unmatched.rows[source] = None;
    let delegation = scope.state.delegation.as_deref();
    let is_excluded = || {
        let mut scopes = [scope, unmatched].into_iter();
        scopes.all(|scope| matches!(evaluate_joins(scope, source + 1, None), Ok(None)))
    };
    let is_excluded = match delegation {
        Some(delegation) => delegation.run_without_questions(is_excluded),
        None => is_excluded(),
    };
    if is_excluded { Ok(None) } else { Err(error) }
}

#[derive(Clone)]
struct JoinScope<'a> {
    state: &'a JoinState,
    program: &'a Program,
    parameters: &'a [Value],
    /// The current row of each source; `None` reads as NULLs.
    rows: Vec<Option<Vec<Value>>>,
}

impl<'a> JoinScope<'a> {
    fn is_subquery(&self, source: usize) -> bool {
        let link = &self.program.plan.sources[source].link;
        link.as_ref().is_some_and(|link| link.kind == LinkKind::Subquery)
    }

    /// The rows of `source` that are linked to the current row of its parent.
    fn get_children(&self, source: usize) -> Cow<'a, [KeyedRow]> {
        let Some(link) = &self.program.plan.sources[source].link else { return Cow::default() };
        let Some(parent) = &self.rows[link.parent] else { return Cow::default() };
        self.state.get_linked_rows(self.program, link.parent, parent, source)
    }

    fn create_witness_list(&mut self, subquery: usize) -> Result<Value, ViewError> {
        let sources = &self.program.plan.sources;
        let mut witnesses = Vec::new();
        for row in self.get_children(subquery).iter() {
            self.rows[subquery] = Some(decode_row(row.get_row())?);
            if !is_true(&self.program.sources[subquery].residual, self)? {
                continue;
            }
            let mut witness = decode_row(row.get_key())?;
            witness.truncate(sources[subquery].table.key.len());
            for (nested, source) in sources.iter().enumerate() {
                if source.link.as_ref().is_some_and(|link| link.parent == subquery) {
                    witness.push(self.create_witness_list(nested)?);
                }
            }
            witnesses.push(Value::Array(witness.into()));
        }
        self.rows[subquery] = None;
        Ok(Value::Array(witnesses.into()))
    }
}

impl Scope for JoinScope<'_> {
    fn get_column(&self, column: ColumnRef) -> Value {
        self.rows[column.source].as_ref().map_or(Value::Null, |row| row[column.column].clone())
    }

    fn get_parameter(&self, index: usize) -> Value {
        self.parameters[index].clone()
    }

    fn has_witness(&self, source: usize) -> Value {
        self.clone().create_witness_list(source).map_or(Value::Unknown, |list| is_nonempty(&list))
    }

    fn evaluate_delegated(&self, expr: &Expr) -> Option<Result<Value, EvaluationError>> {
        Some(self.state.delegation.as_ref()?.evaluate(expr, self))
    }
}

/// A root row's scope with its witness lists already evaluated.
struct EvaluatedScope<'a> {
    scope: JoinScope<'a>,
    subqueries: &'a [usize],
    witness_lists: &'a [Value],
}

impl Scope for EvaluatedScope<'_> {
    fn get_column(&self, column: ColumnRef) -> Value {
        self.scope.get_column(column)
    }

    fn get_parameter(&self, index: usize) -> Value {
        self.scope.get_parameter(index)
    }

    fn has_witness(&self, source: usize) -> Value {
        let index = self.subqueries.iter().position(|&subquery| subquery == source);
        index.map_or(Value::Unknown, |index| is_nonempty(&self.witness_lists[index]))
    }

    fn evaluate_delegated(&self, expr: &Expr) -> Option<Result<Value, EvaluationError>> {
        self.scope.evaluate_delegated(expr)
    }
}

fn is_nonempty(witness_list: &Value) -> Value {
    match witness_list {
        Value::Array(witnesses) => Value::Bool(!witnesses.is_empty()),
        _ => Value::Unknown,
    }
}
