//! The fields of a composed query's part that have a value only for the rows that pass a FILTER.

use muster_plan::{Expr, Value};

use super::{Evaluator, PhaseScope};
use crate::Row;
use crate::compiled::Reads;
use crate::prediction::evaluate_field;
use crate::row_state::Phase;

impl Evaluator<'_> {
    /// The value of `field`, and whether it is predicted, if an earlier field has its condition and that
    /// is true in `values`. The device may lack the condition's columns. `base` is the row before the writes.
    pub(super) fn evaluate_guarded_field(
        &mut self,
        field: usize,
        values: &[Value],
        base: &Row,
    ) -> Option<(Value, bool)> {
        let plan = &self.rows.query.plan;
        let Expr::Case { branches, .. } = &plan.fields[field].expr else { return None };
        let (condition, result) = branches.first().filter(|_| plan.is_part())?;
        let guard = plan.fields[..field].iter().position(|other| other.expr == *condition)?;
        if values[guard] != Value::Bool(true) {
            return None;
        }
        if base.get_fields()[guard] == Value::Bool(true) && !self.is_changed(&Reads::new([result]))
        {
            return Some((base.get_fields()[field].clone(), base.is_predicted(field)));
        }
        let scope = PhaseScope(self, Phase::After);
        Some(evaluate_field(result, &scope, &|column| scope.is_predicted(column)))
    }
}
