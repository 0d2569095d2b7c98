//! The type modifiers that [`Type`] does not have: the precision of a time, the fields of an interval,
//! and the length of a bit string or of a cast to `char(n)`. A modifier has PostgreSQL's encoding.

use crate::calendar::{INFINITE_INTERVAL, MICROSECONDS_PER_SECOND, NEGATIVE_INFINITE_INTERVAL};
use crate::{Type, Value};

/// The fields of an interval, from the largest, each with its bit in the upper half of a modifier.
const INTERVAL_FIELDS: [(&str, i32); 6] =
    [("year", 2), ("month", 1), ("day", 3), ("hour", 10), ("minute", 11), ("second", 12)];
const ALL_INTERVAL_FIELDS: i32 = 0x7FFF;
const FULL_INTERVAL_PRECISION: i32 = 0xFFFF;
const PRECISION_MAX: i32 = 6;
/// The modifier of `char(n)` includes the size of a varlena header.
const HEADER_SIZE: i32 = 4;

/// Whether a [`crate::SqlCall::type_modifier`] applies to a cast to `value_type`.
pub fn has_type_modifier(value_type: &Type) -> bool {
    use Type::*;
    matches!(value_type.get_scalar_type(), Time | Timestamp | TimestampTz | Interval | Char(_))
        || value_type.is_bit_string()
}

/// The modifier of `interval FIELDS (precision)`. `fields` is empty, a name, or `NAME to NAME`.
pub fn encode_interval_modifier(fields: &str, precision: Option<i32>) -> Option<i32> {
    let find_field = |name| INTERVAL_FIELDS.iter().position(|field| field.0 == name);
    let (first, last) = fields.split_once(" to ").unwrap_or((fields, fields));
    let mask = match fields {
        "" => ALL_INTERVAL_FIELDS,
        _ => {
            let range = INTERVAL_FIELDS.get(find_field(first)?..=find_field(last)?)?;
            range.iter().map(|(_, bit)| 1 << bit).sum()
        }
    };
    Some(mask << 16 | precision.unwrap_or(FULL_INTERVAL_PRECISION))
}

/// Rounds, cuts or pads `value` as an explicit cast does.
pub fn apply_modifier(value: Value, scalar_type: &Type, modifier: Option<i32>) -> Option<Value> {
    if let (Value::Text(text), true) = (&value, scalar_type.is_bit_string()) {
        return convert_to_bits(text, scalar_type, modifier);
    }
    let Some(modifier) = modifier else { return Some(value) };
    Some(match value {
        Value::Array(elements) => {
            let apply =
                |element: &Value| apply_modifier(element.clone(), scalar_type, Some(modifier));
            Value::Array(elements.iter().map(apply).collect::<Option<_>>()?)
        }
        Value::Null | Value::Timestamp(i64::MIN | i64::MAX) => value,
        Value::Time(time) => Value::Time(round_microseconds(time, modifier)?),
        Value::Timestamp(time) => Value::Timestamp(round_microseconds(time, modifier)?),
        Value::Interval { .. } => adjust_interval(value.as_interval()?, modifier)?,
        Value::Text(text) => resize_text(&text, modifier - HEADER_SIZE, Some(' '))?,
        _ => return None,
    })
}

/// Rounds to `precision` decimal places of a second, and a tie away from zero.
fn round_microseconds(microseconds: i64, precision: i32) -> Option<i64> {
    let unit = 10_i64.pow((PRECISION_MAX - precision.clamp(0, PRECISION_MAX)) as u32);
    Some(microseconds.checked_add(microseconds.signum() * (unit / 2))? / unit * unit)
}

/// Drops what is smaller than the smallest field of `modifier`.
fn adjust_interval(interval: (i32, i32, i64), modifier: i32) -> Option<Value> {
    const MINUTE: i64 = 60 * MICROSECONDS_PER_SECOND;
    let (months, days, microseconds) = interval;
    let smallest_field = INTERVAL_FIELDS.iter().rfind(|(_, bit)| modifier >> 16 & 1 << bit != 0)?;
    let (months, days, microseconds) = match smallest_field.0 {
        _ if [INFINITE_INTERVAL, NEGATIVE_INFINITE_INTERVAL].contains(&interval) => interval,
        "year" => (months - months % 12, 0, 0),
        "month" => (months, 0, 0),
        "day" => (months, days, 0),
        "hour" => (months, days, microseconds - microseconds % (60 * MINUTE)),
        "minute" => (months, days, microseconds - microseconds % MINUTE),
        _ => (months, days, round_microseconds(microseconds, modifier & FULL_INTERVAL_PRECISION)?),
    };
    Some(Value::Interval { months, days, microseconds })
}

/// A device has a bit string as its text form.
fn convert_to_bits(text: &str, bit_type: &Type, length: Option<i32>) -> Option<Value> {
    let is_varying = matches!(bit_type, Type::Other(other) if &*other.name.name == "varbit");
    let is_binary = text.bytes().all(|digit| matches!(digit, b'0' | b'1'));
    is_binary.then(|| match length {
        Some(length) => resize_text(text, length, (!is_varying).then_some('0')),
        None => Some(Value::Text(text.into())),
    })?
}

fn resize_text(text: &str, length: i32, padding: Option<char>) -> Option<Value> {
    let characters = text.chars().chain(padding.into_iter().cycle());
    Some(Value::Text(characters.take(length.try_into().ok()?).collect::<String>().into()))
}
