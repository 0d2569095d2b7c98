//! Explicit casts.

use crate::calendar::{join_timestamp, split_timestamp};
use crate::{EvaluationError, Numeric, Type, Value};

/// Whether `CAST(from AS to)` exists and is independent of the session's settings.
pub fn can_cast(from: &Type, to: &Type) -> bool {
    use Type::*;
    match (from, to) {
        (Array(from), Array(to)) => can_cast(from, to),
        (Bool, Int4) | (Int4, Bool) => true,
        (Date, Timestamp) | (Timestamp, Date | Time) => true,
        (Char(_), Char(_) | Text(_)) => true,
        (other @ Other(_), Text(_)) | (Text(_), other @ Other(_)) => other.is_citext(),
        (Json, Jsonb) | (Jsonb, Json) => true,
        (Text(_), other) | (other, Text(_)) => {
            matches!(
                other,
                Bool | Int2 | Int4 | Int8 | Numeric(_) | Text(_) | Uuid | Json | Jsonb | Enum(_)
            )
        }
        _ => from == to || (from.is_number() && to.is_number()),
    }
}

/// Whether the cast gives each value of `from` back unchanged.
fn keeps_values(from: &Type, to: &Type) -> bool {
    use Type::*;
    matches!((from, to), (Int2, Int4) | (Int2 | Int4, Int8) | (Text(_), Text(None)))
}

/// `CAST(value AS to)`: it rounds to a numeric's scale and truncates to a varchar's length. Besides
/// the casts of [`can_cast`], it converts text to any type with [`Value::parse`].
pub fn cast_value(value: Value, from: &Type, to: &Type) -> Result<Value, EvaluationError> {
    let converted = match (value, to) {
        (value @ (Value::Null | Value::Unknown), _) => return Ok(value),
        // The array keeps its index.
        (value @ Value::Array(_), Type::Array(to)) if keeps_values(from.get_scalar_type(), to) => {
            return Ok(value);
        }
        (Value::Array(elements), Type::Array(to)) => {
            let cast_element =
                |element: &Value| cast_value(element.clone(), from.get_scalar_type(), to);
            Value::Array(elements.iter().map(cast_element).collect::<Result<_, _>>()?)
        }
        (Value::Text(text), Type::Text(_)) if matches!(from, Type::Char(_)) => {
            Value::Text(text.trim_end_matches(' ').into())
        }
        (value @ Value::Text(_), Type::Text(_)) | (value @ Value::Numeric(_), Type::Numeric(_)) => {
            value
        }
        (value, _) if from == to => value,
        // Unlike an explicit cast, which PostgreSQL evaluates, this removes nothing but padding.
        (Value::Text(text), Type::Char(length @ 1..)) => {
            let text = text.trim_end_matches(' ');
            let padding = " ".repeat((*length as usize).saturating_sub(text.chars().count()));
            Value::Text(format!("{text}{padding}").into())
        }
        (Value::Text(text), _) => Value::parse(to, &text)?,
        (Value::Json(text), Type::Json | Type::Jsonb) => Value::parse(to, &text)?,
        (Value::Bool(value), Type::Text(_)) => Value::Text(value.to_string().into()),
        (value, Type::Text(_)) => {
            Value::Text(value.to_postgres_text(from).unwrap_or_default().into())
        }
        (Value::Bool(value), Type::Int4) => Value::Int(value.into()),
        (Value::Int(value), Type::Bool) => Value::Bool(value != 0),
        (value, Type::Int2 | Type::Int4 | Type::Int8) => {
            create_integer(round_to_integer(&value)?, to)?
        }
        (Value::Int(value), Type::Float4) => Value::Float((value as f32).into()),
        (Value::Int(value), Type::Float8) => Value::Float(value as f64),
        (Value::Int(value), Type::Numeric(_)) => Value::Numeric(value.into()),
        (Value::Float(value), Type::Float4 | Type::Float8) => {
            create_float(value, to, !value.is_finite(), value == 0.0)?
        }
        (Value::Float(value), Type::Numeric(_)) => {
            // PostgreSQL keeps only the digits that the float type guarantees.
            let precision =
                if *from == Type::Float4 { f32::DIGITS } else { f64::DIGITS } as usize - 1;
            Value::Numeric(format!("{value:.precision$e}").parse::<Numeric>()?.normalize())
        }
        (Value::Numeric(value), Type::Float4 | Type::Float8) => {
            Value::parse(to, &value.to_string())?
        }
        (Value::Date(i32::MIN), Type::Timestamp) => Value::Timestamp(i64::MIN),
        (Value::Date(i32::MAX), Type::Timestamp) => Value::Timestamp(i64::MAX),
        (Value::Date(days), Type::Timestamp) => Value::Timestamp(
            join_timestamp(days.into(), 0).ok_or(EvaluationError::OutOfRange("timestamp"))?,
        ),
        (Value::Timestamp(i64::MIN), Type::Date) => Value::Date(i32::MIN),
        (Value::Timestamp(i64::MAX), Type::Date) => Value::Date(i32::MAX),
        (Value::Timestamp(i64::MIN | i64::MAX), Type::Time) => Value::Null,
        (Value::Timestamp(microseconds), Type::Date) => {
            Value::Date(split_timestamp(microseconds).0 as i32)
        }
        (Value::Timestamp(microseconds), Type::Time) => {
            Value::Time(split_timestamp(microseconds).1)
        }
        _ => return Err(EvaluationError::TypeMismatch),
    };
    Ok(match (&converted, to) {
        (Value::Numeric(value), Type::Numeric(Some((precision, scale)))) => {
            Value::Numeric(value.apply_modifier(*precision, *scale)?)
        }
        (Value::Text(text), Type::Text(Some(length))) if text.len() > *length as usize => {
            Value::Text(text.chars().take(*length as usize).collect::<String>().into())
        }
        _ => converted,
    })
}

/// `None` if the result is not finite or exceeds 64 bits.
fn round_to_integer(value: &Value) -> Result<Option<i64>, EvaluationError> {
    match value {
        Value::Int(value) => Ok(Some(*value)),
        Value::Float(value) => Ok(num_traits::ToPrimitive::to_i64(&value.round_ties_even())),
        Value::Numeric(value) => Ok(value.to_integer()),
        _ => Err(EvaluationError::TypeMismatch),
    }
}

/// The result of a checked operation, which must also fit `integer_type`.
pub(crate) fn create_integer(
    value: Option<i64>,
    integer_type: &Type,
) -> Result<Value, EvaluationError> {
    value.map(Value::Int).filter(|value| value.has_type(integer_type)).ok_or(
        EvaluationError::OutOfRange(match integer_type {
            Type::Int2 => "smallint",
            Type::Int4 => "integer",
            _ => "bigint",
        }),
    )
}

/// Rounds `value` to `float_type`. An infinity or a zero that the operands do not explain is an
/// overflow or an underflow.
pub(crate) fn create_float(
    value: f64,
    float_type: &Type,
    allows_infinity: bool,
    allows_zero: bool,
) -> Result<Value, EvaluationError> {
    let value = if *float_type == Type::Float4 { (value as f32).into() } else { value };
    if (value.is_infinite() && !allows_infinity) || (value == 0.0 && !allows_zero) {
        return Err(EvaluationError::OutOfRange("floating-point value"));
    }
    Ok(Value::Float(value))
}
