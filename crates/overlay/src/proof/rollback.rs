//! Proves that a root does not owe its match to writes that have just been rejected.
//!
//! Even where the device cannot evaluate a condition, it can often show that a rollback leaves the
//! condition as it was, or can only make it true. [`RollbackEffect`] carries that through a proof.

use muster_plan::{ColumnRef, Expr, LinkKind, Scope, Truth, Value};

use super::outcome::RollbackEffect;
use super::snapshot::SnapshotRow;
use super::{Outcome, PhaseScope, Prover, convert_to_value};
use crate::compiled::Reads;
use crate::prediction::{evaluate_proven, get_truth};
use crate::row_state::Phase;
use crate::tables::{Datum, Key, RowId, UNKNOWN_DATUM, encode_key, is_unknown};

/// The bound rows with the rejected writes applied.
struct FormerScope<'a, 'b>(&'a Prover<'b>);

impl FormerScope<'_, '_> {
    fn get_datum(&self, column: ColumnRef) -> Datum {
        let former =
            self.0.find_bound_former_datum(column.source, self.0.query.get_column_number(column));
        former
            .cloned()
            .unwrap_or_else(|| PhaseScope(self.0, Phase::After).get_datum(column).into_owned())
    }
}

impl Scope for FormerScope<'_, '_> {
    fn get_column(&self, column: ColumnRef) -> Value {
        self.get_datum(column).value
    }

    fn get_parameter(&self, index: usize) -> Value {
        self.0.query.parameters[index].clone()
    }

    fn has_witness(&self, source: usize) -> Value {
        convert_to_value(self.0.witnesses[source].map(|outcome| outcome.rollback.former))
    }
}

impl<'a> Prover<'a> {
    /// Whether the root `key` may match, and does so whenever it did before the rollback of `rows`.
    pub fn is_independent_of_rollback(&mut self, key: &Key, rows: &[RowId]) -> bool {
        self.rolled_back_rows = rows.to_vec();
        let outcome = self.test_root(key);
        outcome.after != Truth::NotTrue && !outcome.rollback.may_lose
    }

    /// Returns the value that `column` of `row` had, unless the rollback leaves it unchanged.
    pub(super) fn find_former_datum(&self, row: &SnapshotRow, column: usize) -> Option<&'a Datum> {
        let recent = self.recent.filter(|_| self.rolled_back_rows.contains(&row.id))?;
        recent.rollbacks.find_former_datum(&row.id, column).filter(|former| {
            let value = former.get_certain_value();
            (is_unknown(value) || value != self.prove_datum(row, column).get_certain_value())
                && recent
                    .rollbacks
                    .find_increment(&row.id, column)
                    .is_none_or(|[sum, zero]| sum != zero)
        })
    }

    /// The same for the row that is bound to `source`, which may be any if it is not identified.
    pub(super) fn find_bound_former_datum(
        &self,
        source: usize,
        column: usize,
    ) -> Option<&'a Datum> {
        let (binding, rollbacks) = (&self.bindings[source], self.recent?.rollbacks);
        match &binding.row {
            _ if binding.is_rolled_back => Some(&UNKNOWN_DATUM),
            _ if binding.is_null => None,
            Some(row) => self.find_former_datum(row, column),
            None => {
                (self.iter_rolled_back_rows(source).any(|row| rollbacks.has_column(row, column)))
                    .then_some(&UNKNOWN_DATUM)
            }
        }
    }

    pub(super) fn iter_rolled_back_rows(&self, source: usize) -> impl Iterator<Item = &RowId> {
        let table = self.query.sources[source].table.id;
        self.rolled_back_rows.iter().filter(move |row| row.table == table)
    }

    /// Call `test_inputs` first.
    pub(super) fn has_rolled_back_input(&self, reads: &Reads) -> bool {
        let mut subqueries = reads.subqueries.iter().filter_map(|&source| self.witnesses[source]);
        subqueries.any(|subquery| subquery.rollback.may_gain || subquery.rollback.may_lose)
            || reads.columns.iter().any(|&column| {
                self.find_bound_former_datum(column.source, self.query.get_column_number(column))
                    .is_some()
            })
    }

    /// A predicted value removes no row. So in the test of a rollback, a condition that only a
    /// prediction leaves unknown has the truth that the root needs.
    pub(super) fn assume_predicted_truth(&self, reads: &Reads, truth: Truth) -> Truth {
        if self.rolled_back_rows.is_empty()
            || truth != Truth::Unknown
            || !reads.subqueries.is_empty()
        {
            return truth;
        }
        let (scope, mut columns) = (PhaseScope(self, Phase::After), reads.columns.iter().copied());
        let is_known = columns.clone().all(|column| !is_unknown(&scope.get_datum(column).value));
        let predicted = columns.find(|&column| is_known && scope.get_datum(column).is_predicted);
        match predicted.and_then(|column| self.query.sources[column.source].is_positive) {
            Some(true) => Truth::True,
            Some(false) => Truth::NotTrue,
            None => truth,
        }
    }

    pub(super) fn test_leaf_rollback(&self, expr: &Expr, reads: &Reads) -> RollbackEffect {
        if !self.has_rolled_back_input(reads) {
            return RollbackEffect::NONE;
        }
        let scope = FormerScope(self);
        let is_predicted = |column| scope.get_datum(column).is_predicted;
        let former = get_truth(&evaluate_proven(expr, &scope, &is_predicted));
        let is_relaxed = self.is_comparison_relaxed(expr);
        RollbackEffect {
            former,
            may_gain: is_relaxed != Some(false),
            may_lose: is_relaxed != Some(true),
        }
    }

    /// If the rollback moves one side of an ordering comparison in a known direction, returns whether
    /// that is the direction in which the comparison becomes true.
    fn is_comparison_relaxed(&self, expr: &Expr) -> Option<bool> {
        let Expr::Compare { comparison, left, right } = expr else { return None };
        let is_fixed = |side: &Expr| !self.has_rolled_back_input(&Reads::new([side]));
        let operands = match (&**left, &**right) {
            _ if !comparison.operator.is_ordering() => return None,
            (other, Expr::Column(column)) if is_fixed(other) => self.find_change(*column)?,
            (Expr::Column(column), other) if is_fixed(other) => {
                self.find_change(*column).map(|[former, restored]| [restored, former])?
            }
            _ => return None,
        };
        let [left, right] = operands
            .map(|operand| Box::new(Expr::Literal(operand, comparison.operand_type.clone())));
        let expr = Expr::Compare { comparison: comparison.clone(), left, right };
        match PhaseScope(self, Phase::After).evaluate(&expr) {
            Value::Bool(is_relaxed) => Some(is_relaxed),
            _ => None,
        }
    }

    /// Returns two values that compare as those of `column` before and after the rollback do.
    fn find_change(&self, column: ColumnRef) -> Option<[Value; 2]> {
        let (binding, number) =
            (&self.bindings[column.source], self.query.get_column_number(column));
        let row = binding.row.as_ref().filter(|_| !binding.is_rolled_back)?;
        self.recent?.rollbacks.find_increment(&row.id, number).cloned().or_else(|| {
            let data = [self.find_former_datum(row, number)?, &self.prove_datum(row, number)];
            Some(data.map(|datum| datum.get_certain_value().clone()))
        })
    }

    /// Adds the rollback of an insert or a delete to `presence`, which says whether `row` exists.
    pub(super) fn add_presence_rollback(&self, row: &RowId, presence: Outcome) -> Outcome {
        match self
            .recent
            .filter(|_| self.rolled_back_rows.contains(row))
            .map(|recent| recent.rollbacks)
        {
            Some(rollbacks) if rollbacks.has_insertion(row) => {
                presence.with_fact(Truth::NotTrue).with_rollback(RollbackEffect::new(Truth::True))
            }
            Some(rollbacks) if rollbacks.has_replacement(row) => {
                presence.with_rollback(RollbackEffect::new(Truth::NotTrue))
            }
            _ => presence,
        }
    }

    /// Appends the rows of the subquery `source` that have a rolled-back row below them, and returns
    /// the effect on those that it cannot name.
    pub(super) fn find_parents_of_rollbacks(
        &mut self,
        source: usize,
        keys: &mut Vec<Key>,
    ) -> RollbackEffect {
        let (sources, mut effect) = (&self.query.sources, RollbackEffect::NONE);
        if self.rolled_back_rows.is_empty() || sources[source].kind != Some(LinkKind::Subquery) {
            return effect;
        }
        let mut descendants = sources[source].children.clone();
        while let Some(inner) = descendants.pop() {
            let compiled = &sources[inner];
            descendants.extend(&compiled.children);
            for RowId { key, .. } in Vec::from_iter(self.iter_rolled_back_rows(inner).cloned()) {
                let mut outcome = self.test_row(inner, &key, false);
                let row = self.get_row(inner, key);
                let mut columns = compiled.relation_columns.iter();
                if columns.any(|&column| self.find_former_datum(&row, column).is_some()) {
                    let relation = Outcome::from_truth(Truth::Unknown);
                    outcome =
                        outcome.and(relation.with_rollback(RollbackEffect::new(Truth::Unknown)));
                }
                let side = self.get_side(&row, &compiled.link_columns);
                let parent_key =
                    (compiled.parent == source && side.former_values.is_none()).then(|| {
                        sources[source]
                            .table
                            .extract_key(&compiled.parent_link_columns, &side.values)
                    });
                if let Some(values) =
                    parent_key.flatten().filter(|item| !item.iter().any(is_unknown))
                {
                    keys.push(encode_key(&values));
                    continue;
                }
                let RollbackEffect { may_gain, may_lose, .. } = outcome.rollback;
                let is_positive = compiled
                    .is_positive
                    .zip(sources[source].is_positive)
                    .map(|(candidate, outer)| candidate == outer);
                let (is_kept, is_negated) = (is_positive != Some(false), is_positive != Some(true));
                effect.may_gain |= is_kept && may_gain || is_negated && may_lose;
                effect.may_lose |= is_kept && may_lose || is_negated && may_gain;
            }
        }
        effect
    }
}
