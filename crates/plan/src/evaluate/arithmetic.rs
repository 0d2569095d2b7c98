//! Functions of integers, floats and numerics.

use super::ValueResult;
use crate::EvaluationError::{DivisionByZero, TypeMismatch};
use crate::Function::{self, *};
use crate::cast::{create_float, create_integer};
use crate::numeric::Rounding;
use crate::{Numeric, Type, Value};

pub fn apply_function(function: Function, arguments: &[Value], result_type: &Type) -> ValueResult {
    match arguments {
        [Value::Int(left), Value::Int(right)] => {
            let result = match function {
                Add => left.checked_add(*right),
                Subtract => left.checked_sub(*right),
                Multiply => left.checked_mul(*right),
                Divide | Modulo if *right == 0 => return Err(DivisionByZero),
                Divide => left.checked_div(*right),
                Modulo => Some(left.wrapping_rem(*right)),
                _ => return Err(TypeMismatch),
            };
            create_integer(result, result_type)
        }
        [Value::Int(operand)] if function == Negate => {
            create_integer(operand.checked_neg(), result_type)
        }
        [Value::Int(operand)] if function == Abs => {
            create_integer(operand.checked_abs(), result_type)
        }
        // One f64 operation rounded to f32 equals the f32 operation, so `real` needs no path of its own.
        &[Value::Float(left), Value::Float(right)] => {
            let (result, allows_zero) = match function {
                Add => (left + right, true),
                Subtract => (left - right, true),
                Multiply => (left * right, left == 0.0 || right == 0.0),
                Divide if right == 0.0 && !left.is_nan() => return Err(DivisionByZero),
                Divide => (left / right, left == 0.0 || right.is_infinite()),
                _ => return Err(TypeMismatch),
            };
            create_float(
                result,
                result_type,
                left.is_infinite() || right.is_infinite(),
                allows_zero,
            )
        }
        [Value::Float(operand)] => Ok(Value::Float(match function {
            Negate => -operand,
            Abs => operand.abs(),
            Round => operand.round_ties_even(),
            Truncate => operand.trunc(),
            Floor => operand.floor(),
            Ceiling => operand.ceil(),
            _ => return Err(TypeMismatch),
        })),
        [Value::Numeric(operand), rest @ ..] => apply_numeric_function(function, operand, rest),
        _ => Err(TypeMismatch),
    }
}

fn apply_numeric_function(function: Function, left: &Numeric, rest: &[Value]) -> ValueResult {
    let scale = match rest {
        [Value::Int(scale)] => i32::try_from(*scale).map_err(|_| TypeMismatch)?,
        _ => 0,
    };
    let result = match (function, rest) {
        (Add, [Value::Numeric(right)]) => left.add(right),
        (Subtract, [Value::Numeric(right)]) => left.subtract(right),
        (Multiply, [Value::Numeric(right)]) => left.multiply(right),
        (Divide, [Value::Numeric(right)]) => left.divide(right),
        (Modulo, [Value::Numeric(right)]) => left.compute_remainder(right),
        (Abs, []) if left.get_sign().is_ge() => Ok(left.clone()),
        (Abs | Negate, []) => left.negate(),
        (Round, [] | [Value::Int(_)]) => left.round(scale, Rounding::HalfAwayFromZero),
        (Truncate, [] | [Value::Int(_)]) => left.round(scale, Rounding::TowardZero),
        (Floor, []) => left.round(0, Rounding::Floor),
        (Ceiling, []) => left.round(0, Rounding::Ceiling),
        _ => Err(TypeMismatch),
    };
    result.map(Value::Numeric)
}
