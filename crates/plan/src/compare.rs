//! SQL equality and order, and the byte keys that have the same equality and order.

use std::cmp::Ordering;

use crate::calendar::get_interval_span;
use crate::encoding::write_array_header;
use crate::jsonb::Jsonb;
use crate::numeric::Repr;
use crate::rank::RowRanks;
use crate::value::get_float_bits;
use crate::{
    Collation, EnumType, EvaluationError, Numeric, SortKey, Type, Value, ValueError, encode_value,
};

/// The order of two values of one type. NULL is greater than every value, as it is inside arrays.
pub(crate) fn compare_values(
    left: &Value,
    right: &Value,
    value_type: &Type,
    collation: &Collation,
) -> Result<Ordering, EvaluationError> {
    Ok(match (left, right) {
        (Value::Text(left), Value::Text(right)) => match value_type {
            Type::Enum(enum_type) => {
                get_label_index(enum_type, left)?.cmp(&get_label_index(enum_type, right)?)
            }
            _ => collation.compare(left, right),
        },
        (Value::Array(left), Value::Array(right)) => {
            for (left, right) in left.iter().zip(right.iter()) {
                let ordering =
                    compare_values(left, right, value_type.get_scalar_type(), collation)?;
                if ordering.is_ne() {
                    return Ok(ordering);
                }
            }
            left.len().cmp(&right.len())
        }
        (Value::Int(left), Value::Int(right))
        | (Value::Time(left), Value::Time(right))
        | (Value::Timestamp(left), Value::Timestamp(right)) => left.cmp(right),
        (Value::Bool(left), Value::Bool(right)) => left.cmp(right),
        (Value::Float(left), Value::Float(right)) => {
            get_float_key(*left).cmp(&get_float_key(*right))
        }
        (Value::Numeric(left), Value::Numeric(right)) => left.compare(right),
        (Value::Bytes(left), Value::Bytes(right)) => left.cmp(right),
        (Value::Uuid(left), Value::Uuid(right)) => left.cmp(right),
        (Value::Date(left), Value::Date(right)) => left.cmp(right),
        (Value::Interval { .. }, Value::Interval { .. }) => {
            let get_span =
                |(months, days, microseconds)| get_interval_span(months, days, microseconds);
            left.as_interval().map(get_span).cmp(&right.as_interval().map(get_span))
        }
        (Value::Null, Value::Null) => Ordering::Equal,
        (Value::Null, _) => Ordering::Greater,
        (_, Value::Null) => Ordering::Less,
        _ => return Err(EvaluationError::TypeMismatch),
    })
}

/// `IS NOT DISTINCT FROM`. It needs no type, so it also works for an enum label added later.
pub(crate) fn is_equal(left: &Value, right: &Value) -> Result<bool, EvaluationError> {
    match (left, right) {
        (Value::Int(left), Value::Int(right)) => Ok(left == right),
        (Value::Text(left), Value::Text(right)) => Ok(left == right),
        (Value::Json(left), Value::Json(right)) => {
            Ok(left == right || parse_normalized(left)? == parse_normalized(right)?)
        }
        (Value::Array(left), Value::Array(right)) => (left.iter().zip(right.iter()))
            .try_fold(left.len() == right.len(), |is_same, (left, right)| {
                Ok(is_same && is_equal(left, right)?)
            }),
        _ => compare_values(left, right, &Type::Bool, &Collation::C).map(Ordering::is_eq),
    }
}

fn parse_normalized(text: &str) -> Result<Jsonb, ValueError> {
    let mut jsonb = Jsonb::parse_argument(text)?;
    jsonb.normalize();
    Ok(jsonb)
}

fn get_label_index(enum_type: &std::sync::Arc<EnumType>, label: &str) -> Result<u32, ValueError> {
    let index = enum_type.labels.iter().position(|known| **known == *label);
    index
        .map(|index| index as u32)
        .ok_or_else(|| ValueError::new(&Type::Enum(enum_type.clone()), label))
}

/// An integer in the order of PostgreSQL's floats: -0 equals 0, and NaN is the greatest value.
fn get_float_key(value: f64) -> u64 {
    let bits = get_float_bits(value + 0.0);
    if bits >> 63 == 1 { !bits } else { bits | 1 << 63 }
}

/// Appends bytes that are equal exactly if the values are not distinct in SQL. They are an encoded
/// value, and for a value without alternative representations the same as [`encode_value`] gives.
pub fn encode_equality_key(value: &Value, output: &mut Vec<u8>) {
    let normalized = match value {
        Value::Float(value) => Value::Float(value + 0.0),
        Value::Numeric(numeric) => match numeric.normalize() {
            Numeric(Repr::Small { mantissa, scale: 0 }) => Value::Int(mantissa),
            numeric => Value::Numeric(numeric),
        },
        Value::Interval { months, days, microseconds } => {
            Value::Bytes(get_interval_span(*months, *days, *microseconds).to_le_bytes().into())
        }
        Value::Json(text) => {
            parse_normalized(text).map_or_else(|_| value.clone(), |jsonb| jsonb.to_value())
        }
        Value::Array(elements) => {
            write_array_header(elements.len(), output);
            return elements.iter().for_each(|element| encode_equality_key(element, output));
        }
        _ => return encode_value(value, output),
    };
    encode_value(&normalized, output);
}

// The first byte of each key and of each array element.
const ARRAY_END: u8 = 0;
const NULL_FIRST: u8 = 0;
const VALUE: u8 = 1;
const NULL_LAST: u8 = 2;
const UNKNOWN: u8 = 3;

/// Appends bytes whose order is that of ORDER BY. `Unknown` sorts last in either direction, after
/// NULL too. No key is a prefix of another. A text sorts by its rank, if `row` has one for it.
pub fn encode_sort_key(
    order: &[SortKey],
    row: &[Value],
    output: &mut Vec<u8>,
) -> Result<(), EvaluationError> {
    let ranks = RowRanks::new(row);
    encode_sort_key_with(order, row, output, &|collation, text, output| {
        ranks.write_sort_key(collation, text, output)
    })
}

/// [`encode_sort_key`], with `write_text` to append the key of each text.
pub fn encode_sort_key_with(
    order: &[SortKey],
    row: &[Value],
    output: &mut Vec<u8>,
    write_text: &impl Fn(&Collation, &str, &mut Vec<u8>),
) -> Result<(), EvaluationError> {
    for key in order {
        match row.get(key.index).ok_or(EvaluationError::TypeMismatch)? {
            Value::Null => output.push(if key.nulls_first { NULL_FIRST } else { NULL_LAST }),
            Value::Unknown => output.push(UNKNOWN),
            value => {
                output.push(VALUE);
                let start = output.len();
                write_ascending(value, key, write_text, output)?;
                if key.is_descending {
                    invert_bytes(&mut output[start..]);
                }
            }
        }
    }
    Ok(())
}

/// Appends bytes in PostgreSQL's order of `jsonb` under the collation `"C"`, which differs only for
/// a whole document that is an empty array.
pub fn encode_jsonb_sort_key(document: &str, output: &mut Vec<u8>) {
    Jsonb::parse(document).iter().for_each(|item| write_jsonb(item, output));
}

fn write_jsonb(document: &Jsonb, output: &mut Vec<u8>) {
    match document {
        Jsonb::Null => output.push(0),
        Jsonb::String(text) => output.extend([&[1], text.as_bytes(), &[0]].concat()),
        Jsonb::Number(number) => {
            output.push(2);
            write_numeric(number, output);
        }
        Jsonb::Bool(value) => output.extend([3, (*value).into()]),
        Jsonb::Array(elements) => {
            output.push(4);
            output.extend((elements.len() as u32).to_be_bytes());
            elements.iter().for_each(|element| write_jsonb(element, output));
        }
        Jsonb::Object(members) => {
            output.push(5);
            output.extend((members.len() as u32).to_be_bytes());
            for (key, member) in members {
                output.extend(key.bytes().chain([0]));
                write_jsonb(member, output);
            }
        }
    }
}

fn invert_bytes(bytes: &mut [u8]) {
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
}

fn write_ascending(
    value: &Value,
    key: &SortKey,
    write_text: &impl Fn(&Collation, &str, &mut Vec<u8>),
    output: &mut Vec<u8>,
) -> Result<(), EvaluationError> {
    match value {
        Value::Bool(value) => output.push((*value).into()),
        Value::Int(value) | Value::Time(value) | Value::Timestamp(value) => {
            output.extend((value ^ i64::MIN).to_be_bytes());
        }
        Value::Date(days) => output.extend((days ^ i32::MIN).to_be_bytes()),
        Value::Float(value) => output.extend(get_float_key(*value).to_be_bytes()),
        Value::Numeric(numeric) => write_numeric(numeric, output),
        Value::Text(text) => match key.value_type.get_scalar_type() {
            Type::Enum(enum_type) => output.extend(get_label_index(enum_type, text)?.to_be_bytes()),
            _ => write_text(&key.collation, text, output),
        },
        Value::Bytes(bytes) => {
            // A zero byte becomes `0, 1`, so that the terminator `0, 0` sorts before it.
            for &byte in bytes.iter() {
                output.push(byte);
                output.extend((byte == 0).then_some(1));
            }
            output.extend([0, 0]);
        }
        Value::Uuid(bytes) => output.extend(bytes),
        Value::Interval { months, days, microseconds } => {
            output.extend(
                (get_interval_span(*months, *days, *microseconds) ^ i128::MIN).to_be_bytes(),
            );
        }
        Value::Array(elements) => {
            for element in elements.iter() {
                match element {
                    Value::Null => output.push(NULL_LAST),
                    _ => {
                        output.push(VALUE);
                        write_ascending(element, key, write_text, output)?;
                    }
                }
            }
            output.push(ARRAY_END);
        }
        Value::Null | Value::Unknown | Value::Json(_) => return Err(EvaluationError::TypeMismatch),
    }
    Ok(())
}

/// The class, the sign, and for a nonzero number its exponent and significant digits.
fn write_numeric(numeric: &Numeric, output: &mut Vec<u8>) {
    use std::io::Write;
    let sign = numeric.get_sign();
    output.extend([numeric.get_rank(), (sign as i8 + 1) as u8]);
    let (start, digits_start) = (output.len(), output.len() + size_of::<i32>());
    output.resize(digits_start, 0);
    // Writing to a Vec cannot fail.
    let (_, scale) = match &numeric.0 {
        Repr::Small { mantissa: 0, .. } | Repr::Infinity { .. } | Repr::NaN => return,
        Repr::Small { mantissa, scale } => (write!(output, "{}", mantissa.unsigned_abs()), scale),
        Repr::Big { mantissa, scale } => (write!(output, "{}", mantissa.magnitude()), scale),
    };
    let exponent = (output.len() - digits_start) as i32 - i32::from(*scale);
    output[start..digits_start].copy_from_slice(&(exponent ^ i32::MIN).to_be_bytes());
    while output.pop_if(|digit| *digit == b'0').is_some() {}
    output.push(0);
    if sign.is_lt() {
        invert_bytes(&mut output[start..]);
    }
}
