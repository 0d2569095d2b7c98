//! The evaluator. The result is `Unknown` only if it may depend on an unknown operand.

mod arithmetic;
mod call;
mod collections;
mod datetime;
mod device_values;
mod prediction;
mod text;

pub use self::device_values::{
    CalendarUnit, DeviceClock, DeviceValue, Formula, LIMIT_MAX, TimeZone, find_limit,
};
pub(crate) use self::prediction::{
    build_document, is_document_builder, list_format_arguments, predict_call,
};
pub use self::prediction::{
    encode_interval_modifier, has_type_modifier, resolve_write_call, resolve_write_cast,
};
use crate::compare::{compare_values, is_equal};
use crate::{
    CompareOperator, Comparison, EvaluationError, Expr, Function, Scope, Value, cast_value,
};

type ValueResult = Result<Value, EvaluationError>;

/// Whether a row passes a predicate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Truth {
    True,
    /// False or NULL.
    NotTrue,
    Unknown,
}

/// Evaluates a WHERE clause. A conjunct that is not true overrides the errors of the others.
pub fn evaluate_conjuncts(
    conjuncts: &[Expr],
    scope: &impl Scope,
) -> Result<Truth, EvaluationError> {
    let results = conjuncts.iter().map(|conjunct| match conjunct.evaluate(scope) {
        Ok(Value::Null) => Ok(Value::Bool(false)),
        result => result,
    });
    Ok(match combine_booleans(false, results)? {
        Value::Bool(true) => Truth::True,
        Value::Unknown => Truth::Unknown,
        _ => Truth::NotTrue,
    })
}

/// AND if `decisive` is false, and OR if it is true. PostgreSQL may evaluate operands in any order,
/// so an error is reported only if no order avoids it.
fn combine_booleans(decisive: bool, operands: impl Iterator<Item = ValueResult>) -> ValueResult {
    let (mut has_null, mut has_unknown, mut first_error) = (false, false, None);
    for operand in operands {
        match operand {
            Ok(Value::Bool(value)) if value == decisive => return Ok(Value::Bool(decisive)),
            Ok(Value::Bool(_)) => {}
            Ok(Value::Null) => has_null = true,
            Ok(Value::Unknown) => has_unknown = true,
            Ok(_) => return Err(EvaluationError::TypeMismatch),
            Err(error) => first_error = first_error.or(Some(error)),
        }
    }
    match first_error {
        _ if has_unknown => Ok(Value::Unknown),
        Some(error) => Err(error),
        None if has_null => Ok(Value::Null),
        None => Ok(Value::Bool(!decisive)),
    }
}

impl Expr {
    pub fn evaluate(&self, scope: &impl Scope) -> Result<Value, EvaluationError> {
        if self.is_delegated()
            && let Some(result) = scope.evaluate_delegated(self)
        {
            return result;
        }
        match self {
            Expr::Literal(value, _) => Ok(value.clone()),
            Expr::Parameter(index) => Ok(scope.get_parameter(*index)),
            Expr::Column(column) => Ok(scope.get_column(*column)),
            Expr::Exists(source) => Ok(scope.has_witness(*source)),
            Expr::Not(operand) => match operand.evaluate(scope)? {
                Value::Bool(value) => Ok(Value::Bool(!value)),
                value @ (Value::Null | Value::Unknown) => Ok(value),
                _ => Err(EvaluationError::TypeMismatch),
            },
            Expr::And(operands) => {
                combine_booleans(false, operands.iter().map(|operand| operand.evaluate(scope)))
            }
            Expr::Or(operands) => {
                combine_booleans(true, operands.iter().map(|operand| operand.evaluate(scope)))
            }
            Expr::IsNull(operand) => Ok(match operand.evaluate(scope)? {
                Value::Unknown => Value::Unknown,
                value => Value::Bool(matches!(value, Value::Null)),
            }),
            Expr::Compare { comparison, left, right } => {
                let left = match **left {
                    Expr::Column(column) => scope.get_column(column),
                    _ => left.evaluate(scope)?,
                };
                comparison.evaluate_right(&left, right, scope)
            }
            Expr::CompareArray { comparison, is_all, left, array } => {
                let left = left.evaluate(scope)?;
                // The known elements of a list can decide the result although another is unknown.
                if let Expr::Call { function: Function::MakeArray, arguments, .. } = &**array {
                    let results = arguments
                        .iter()
                        .map(|right| comparison.evaluate_right(&left, right, scope));
                    return combine_booleans(!is_all, results);
                }
                let deciding_operator =
                    if *is_all { CompareOperator::NotEqual } else { CompareOperator::Equal };
                let is_search = comparison.operator == deciding_operator
                    && comparison.collation.is_deterministic();
                match array.evaluate(scope)? {
                    Value::Array(elements) if is_search => combine_booleans(
                        !is_all,
                        (elements.iter_candidates(&left))
                            .map(|right| comparison.evaluate(&left, right)),
                    ),
                    Value::Array(elements) => combine_booleans(
                        !is_all,
                        elements.iter().map(|right| comparison.evaluate(&left, right)),
                    ),
                    value @ (Value::Null | Value::Unknown) => Ok(value),
                    _ => Err(EvaluationError::TypeMismatch),
                }
            }
            Expr::Cast { operand, from, to } => cast_value(operand.evaluate(scope)?, from, to),
            Expr::Case { otherwise, .. } if self.catches_errors() => {
                match otherwise.evaluate(scope) {
                    Err(
                        error @ (EvaluationError::Unpredictable | EvaluationError::TypeMismatch),
                    ) => Err(error),
                    result => Ok(result.unwrap_or(Value::Null)),
                }
            }
            Expr::Case { branches, otherwise } => {
                for (condition, result) in branches {
                    match condition.evaluate(scope)? {
                        Value::Bool(true) => return result.evaluate(scope),
                        Value::Unknown => return Ok(Value::Unknown),
                        _ => {}
                    }
                }
                otherwise.evaluate(scope)
            }
            Expr::Sql(call) => {
                let values = call.arguments.iter().map(|argument| argument.evaluate(scope));
                let values: Vec<Value> = values.collect::<Result<_, _>>()?;
                let is_known = !values.contains(&Value::Unknown);
                Ok(is_known
                    .then(|| predict_call(call, &values))
                    .flatten()
                    .unwrap_or(Value::Unknown))
            }
            Expr::Call { function, arguments, result_type, collation } => {
                call::evaluate_call(*function, arguments, result_type, collation, scope)
            }
        }
    }
}

impl Comparison {
    /// Borrows a literal, because cloning it would write to a reference count that threads share.
    fn evaluate_right(&self, left: &Value, right: &Expr, scope: &impl Scope) -> ValueResult {
        match right {
            Expr::Literal(right, _) => self.evaluate(left, right),
            _ => self.evaluate(left, &right.evaluate(scope)?),
        }
    }

    #[inline]
    pub fn evaluate(&self, left: &Value, right: &Value) -> Result<Value, EvaluationError> {
        let is_strict = self.operator != CompareOperator::IsDistinctFrom;
        match (left, right) {
            (Value::Null, _) | (_, Value::Null) if is_strict => return Ok(Value::Null),
            (Value::Unknown, _) | (_, Value::Unknown) => return Ok(Value::Unknown),
            _ => {}
        }
        let get_ordering = || compare_values(left, right, &self.operand_type, &self.collation);
        let are_equal = || match self.collation.is_deterministic() {
            true => is_equal(left, right),
            false => get_ordering().map(std::cmp::Ordering::is_eq),
        };
        Ok(Value::Bool(match self.operator {
            CompareOperator::Equal => are_equal()?,
            CompareOperator::NotEqual | CompareOperator::IsDistinctFrom => !are_equal()?,
            CompareOperator::Less => get_ordering()?.is_lt(),
            CompareOperator::LessOrEqual => get_ordering()?.is_le(),
            CompareOperator::Greater => get_ordering()?.is_gt(),
            CompareOperator::GreaterOrEqual => get_ordering()?.is_ge(),
        }))
    }
}
