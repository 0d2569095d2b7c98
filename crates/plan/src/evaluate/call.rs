//! Calls: the rules for NULL and `Unknown` arguments, and the dispatch on argument types.

use std::cmp::Ordering;

use smallvec::SmallVec;

use super::{ValueResult, arithmetic, collections, datetime, text};
use crate::compare::{compare_values, is_equal};
use crate::{Collation, EvaluationError, Expr, Function, Scope, Type, Value};

pub fn evaluate_call(
    function: Function,
    arguments: &[Expr],
    result_type: &Type,
    collation: &Collation,
    scope: &impl Scope,
) -> ValueResult {
    let mut values = arguments.iter().map(|argument| argument.evaluate(scope));
    if function == Function::Coalesce {
        return values.find(|value| !matches!(value, Ok(Value::Null))).unwrap_or(Ok(Value::Null));
    }
    let values: SmallVec<[Value; 3]> = values.collect::<Result<_, _>>()?;
    if is_strict(function) && values.iter().any(|value| matches!(value, Value::Null)) {
        return Ok(Value::Null);
    }
    if values.iter().any(|value| matches!(value, Value::Unknown)) {
        return Ok(Value::Unknown);
    }
    match (function, values.as_slice()) {
        // See `Expr::create_failure`.
        (Function::Divide, []) => Err(EvaluationError::FAILED_OPERATION),
        (Function::MakeArray, _) => Ok(Value::Array(values.into_iter().collect())),
        (Function::NullIf, [left, right]) => {
            Ok(if is_equal(left, right)? { Value::Null } else { left.clone() })
        }
        (Function::Greatest | Function::Least, _) => {
            let better =
                if function == Function::Greatest { Ordering::Greater } else { Ordering::Less };
            let mut candidates = values.into_iter().filter(|value| !matches!(value, Value::Null));
            let first = candidates.next().unwrap_or(Value::Null);
            candidates.try_fold(first, |best, value| {
                Ok(if compare_values(&value, &best, result_type, collation)? == better {
                    value
                } else {
                    best
                })
            })
        }
        (_, values) if !is_strict(function) => collections::apply_array_function(function, values),
        (_, values @ [Value::Array(_), ..]) => collections::apply_array_function(function, values),
        (_, [Value::Json(document), argument]) => {
            collections::apply_jsonb_function(function, document, argument)
        }
        (_, [Value::Text(text), rest @ ..]) => {
            text::apply_text_function(function, text, rest, collation)
        }
        (_, [Value::Bytes(bytes), rest @ ..]) => text::apply_bytes_function(function, bytes, rest),
        (_, values @ [Value::Int(_) | Value::Float(_) | Value::Numeric(_), ..])
            if result_type.is_number() =>
        {
            arithmetic::apply_function(function, values, result_type)
        }
        (_, values) => datetime::apply_function(function, values),
    }
}

/// Whether a NULL argument makes the result NULL.
fn is_strict(function: Function) -> bool {
    use Function::*;
    !matches!(
        function,
        Coalesce
            | NullIf
            | Greatest
            | Least
            | MakeArray
            | ArrayAppend
            | ArrayPrepend
            | ArrayConcatenate
            | ArrayRemove
    )
}
