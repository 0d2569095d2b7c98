//! Comparisons of a derived query under a collation other than `"C"`.
//!
//! The parent's entries carry the ranks of their own texts. An argument takes the rank of an equal
//! text in the parent, which it has in keyset paging. Without one, its position is a prediction.

use std::sync::Arc;

use crate::rank::RowRanks;
use crate::{
    Collation, ColumnRef, Comparison, EvaluationError, Expr, QueryPlan, RankedValue, RowScope,
    Scope, Type, Value,
};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ArgumentRanks {
    /// Each compared argument, with its sort key once a row of the parent has supplied it.
    arguments: Vec<(Collation, Arc<str>, Option<Vec<u8>>)>,
    ranked_values: Vec<RankedValue>,
}

impl ArgumentRanks {
    pub fn new(plan: &QueryPlan, parameters: &[Value]) -> Self {
        let mut arguments = Vec::new();
        let mut add_argument = |operand: &Expr, collation: &Collation| {
            // The empty text precedes every other under any collation.
            if operand.list_outcomes().is_none()
                && let Ok(Value::Text(text)) = operand.evaluate(&RowScope { row: &[], parameters })
                && !text.is_empty()
            {
                arguments.push((collation.clone(), text, None));
            }
        };
        for root in plan.iter_expressions() {
            root.visit(&mut |expr| match expr {
                Expr::Compare { comparison, left, right } if expr.is_delegated() => {
                    add_argument(left, &comparison.collation);
                    add_argument(right, &comparison.collation);
                }
                _ => {}
            });
        }
        let ranked_values =
            if arguments.is_empty() { Vec::new() } else { plan.list_parent_orders() };
        Self { arguments, ranked_values }
    }

    /// Whether every comparison of a confirmed row gives PostgreSQL's result.
    pub fn is_complete(&self) -> bool {
        self.arguments.iter().all(|(.., sort_key)| sort_key.is_some())
    }

    /// Takes the missing ranks that this entry of the parent has.
    pub fn add_entry(&mut self, entry: &[Value]) {
        for (collation, text, sort_key) in
            self.arguments.iter_mut().filter(|argument| argument.2.is_none())
        {
            let has_text = |value: &RankedValue| {
                let own = value.expr.evaluate(&RowScope { row: entry, parameters: &[] });
                value.collation == *collation && matches!(own, Ok(Value::Text(own)) if own == *text)
            };
            if self.ranked_values.iter().any(has_text) {
                RowRanks::new(entry).write_sort_key(collation, text, sort_key.insert(Vec::new()));
            }
        }
    }

    /// `scope`, with comparisons by the ranks of the arguments and of the parent's `entry`.
    pub fn extend_scope<'a>(&'a self, scope: impl Scope, entry: &'a [Value]) -> impl Scope {
        RankedScope { scope, arguments: self, row_ranks: RowRanks::new(entry) }
    }
}

struct RankedScope<'a, S> {
    scope: S,
    arguments: &'a ArgumentRanks,
    row_ranks: RowRanks<'a>,
}

impl<S: Scope> RankedScope<'_, S> {
    /// For a text, bytes that compare as it does.
    fn create_operand(
        &self,
        operand: &Expr,
        collation: &Collation,
    ) -> Result<Value, EvaluationError> {
        let text = match operand.evaluate(self)? {
            Value::Text(text) => text,
            other => return Ok(other),
        };
        let mut arguments = self.arguments.arguments.iter();
        let known = arguments.find(|argument| argument.0 == *collation && argument.1 == text);
        let mut sort_key = known.and_then(|known| known.2.clone()).unwrap_or_default();
        if sort_key.is_empty() && !text.is_empty() {
            self.row_ranks.write_sort_key(collation, &text, &mut sort_key);
        }
        Ok(Value::Bytes(sort_key.into()))
    }
}

impl<S: Scope> Scope for RankedScope<'_, S> {
    fn get_column(&self, column: ColumnRef) -> Value {
        self.scope.get_column(column)
    }

    fn get_parameter(&self, index: usize) -> Value {
        self.scope.get_parameter(index)
    }

    fn has_witness(&self, source: usize) -> Value {
        self.scope.has_witness(source)
    }

    fn evaluate_delegated(&self, expr: &Expr) -> Option<Result<Value, EvaluationError>> {
        let Expr::Compare { comparison, left, right } = expr else { return None };
        let Comparison { operator, operand_type: Type::Text(_), collation } = comparison else {
            return None;
        };
        let bytewise =
            Comparison { operator: *operator, operand_type: Type::Bytes, collation: Collation::C };
        let [left, right] = [left, right].map(|operand| self.create_operand(operand, collation));
        Some(left.and_then(|left| bytewise.evaluate(&left, &right?)))
    }
}
