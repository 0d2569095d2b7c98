//! PostgreSQL's text forms, as with `DateStyle = ISO`, `IntervalStyle = postgres` and UTC.

use std::iter::Peekable;
use std::str::Chars;

use super::datetime::*;
use super::interval::{format_interval, parse_interval};
use crate::jsonb::Jsonb;
use crate::{Numeric, Type, Value, ValueError};

impl Value {
    /// Parses a literal. It does not apply the type's length, precision or scale, and it refuses
    /// input whose meaning depends on the session, such as a `timestamptz` without an offset.
    pub fn parse(value_type: &Type, text: &str) -> Result<Value, ValueError> {
        let trimmed = text.trim_matches(is_space);
        let value = match value_type {
            Type::Bool => parse_bool(trimmed).map(Value::Bool),
            Type::Int2 | Type::Int4 | Type::Int8 => trimmed.parse().ok().map(Value::Int),
            Type::Float4 | Type::Float8 => parse_float(value_type, trimmed).map(Value::Float),
            Type::Numeric(_) => Numeric::parse(trimmed).map(Value::Numeric),
            Type::Text(_) | Type::Enum(_) | Type::Char(_) | Type::Other(_) => {
                Some(Value::Text(text.into()))
            }
            Type::Bytes => parse_bytes(text).map(|bytes| Value::Bytes(bytes.into())),
            Type::Uuid => parse_uuid(text).map(Value::Uuid),
            Type::Date => parse_date(trimmed).map(Value::Date),
            Type::Time => parse_time(trimmed).map(Value::Time),
            Type::Timestamp => parse_timestamp(trimmed, OffsetRule::Ignore).map(Value::Timestamp),
            Type::TimestampTz => {
                parse_timestamp(trimmed, OffsetRule::Require).map(Value::Timestamp)
            }
            Type::Interval => parse_interval(trimmed),
            Type::Json => Some(Value::Json(text.into())),
            Type::Jsonb => Jsonb::parse(text).map(|jsonb| jsonb.to_value()),
            Type::Array(element_type) => match split_array(trimmed) {
                Some(elements) => {
                    let parse_element = |element: Option<String>| {
                        element.map_or(Ok(Value::Null), |text| Value::parse(element_type, &text))
                    };
                    return elements
                        .into_iter()
                        .map(parse_element)
                        .collect::<Result<_, _>>()
                        .map(Value::Array);
                }
                None => None,
            },
        };
        value
            .filter(|value| value.has_type(value_type))
            .ok_or_else(|| ValueError::new(value_type, text))
    }

    /// The text that PostgreSQL prints and accepts; `None` for NULL and for `Unknown`.
    pub fn to_postgres_text(&self, value_type: &Type) -> Option<String> {
        Some(match self {
            Value::Null | Value::Unknown => return None,
            Value::Bool(value) => if *value { "t" } else { "f" }.to_owned(),
            Value::Int(value) => value.to_string(),
            Value::Float(value) => format_float(value_type, *value),
            Value::Numeric(value) => value.to_string(),
            Value::Text(text) | Value::Json(text) => (**text).to_owned(),
            Value::Bytes(bytes) => format!("\\x{}", hex::encode(bytes)),
            Value::Uuid(bytes) => {
                [0..4, 4..6, 6..8, 8..10, 10..16].map(|range| hex::encode(&bytes[range])).join("-")
            }
            Value::Date(days) => format_date(*days),
            Value::Time(microseconds) => format_time(*microseconds),
            Value::Timestamp(microseconds) => format_timestamp(
                *microseconds,
                ' ',
                if *value_type == Type::TimestampTz { "+00" } else { "" },
            ),
            Value::Interval { months, days, microseconds } => {
                format_interval(*months, *days, *microseconds)
            }
            Value::Array(elements) => {
                let format_element = |element: &Value| {
                    element
                        .to_postgres_text(value_type.get_scalar_type())
                        .map_or("NULL".to_owned(), quote_element)
                };
                format!("{{{}}}", elements.iter().map(format_element).collect::<Vec<_>>().join(","))
            }
        })
    }
}

fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t'..='\r')
}

fn parse_bool(text: &str) -> Option<bool> {
    match text.to_ascii_lowercase().as_str() {
        "" => None,
        "1" | "on" => Some(true),
        "0" | "of" | "off" => Some(false),
        prefix if "true".starts_with(prefix) || "yes".starts_with(prefix) => Some(true),
        prefix => ("false".starts_with(prefix) || "no".starts_with(prefix)).then_some(false),
    }
}

/// Overflow to infinity and underflow to zero are errors, as in PostgreSQL.
fn parse_float(float_type: &Type, text: &str) -> Option<f64> {
    let value: f64 = match float_type {
        Type::Float4 => text.parse::<f32>().ok()?.into(),
        _ => text.parse().ok()?,
    };
    let has_nonzero_digit =
        text.split(['e', 'E']).next()?.contains(|digit| matches!(digit, '1'..='9'));
    (!has_nonzero_digit || (value.is_finite() && value != 0.0)).then_some(value)
}

/// The shortest text that parses to `value`.
fn format_float(float_type: &Type, value: f64) -> String {
    if !value.is_finite() {
        return value.to_string().replace("inf", "Infinity");
    }
    let is_real = |number: f64| f64::from(number as f32) == number;
    let (fixed, scientific, fixed_exponent_end) = match float_type {
        // See `MutationPlan::bind_arguments`.
        Type::Float4 if !is_real(value) && is_real(value.next_down()) => {
            return format_float(&Type::Float8, value.next_down());
        }
        Type::Float4 if is_real(value) => {
            ((value as f32).to_string(), format!("{:e}", value as f32), 6)
        }
        _ => (value.to_string(), format!("{value:e}"), 15),
    };
    match scientific.split_once('e').map(|(mantissa, exponent)| (mantissa, exponent.parse::<i32>()))
    {
        Some((mantissa, Ok(exponent))) if !(-4..fixed_exponent_end).contains(&exponent) => {
            format!("{mantissa}e{exponent:+03}")
        }
        _ => fixed,
    }
}

fn parse_bytes(text: &str) -> Option<Vec<u8>> {
    match text.strip_prefix("\\x") {
        Some(digits) => hex::decode(digits).ok(),
        None => (!text.contains('\\')).then(|| text.into()),
    }
}

/// 32 hexadecimal digits, optionally in braces and with a hyphen after any group of four.
fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let text = text.strip_prefix('{').and_then(|text| text.strip_suffix('}')).unwrap_or(text);
    if text.split('-').any(|group| group.is_empty() || group.len() % 4 != 0) {
        return None;
    }
    hex::FromHex::from_hex(text.replace('-', "")).ok()
}

fn quote_element(text: String) -> String {
    let is_special = |character| is_space(character) || "{},\"\\".contains(character);
    if text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(is_special) {
        return format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
    }
    text
}

/// The elements of a one-dimensional array literal; `None` stands for NULL.
fn split_array(text: &str) -> Option<Vec<Option<String>>> {
    let content = text.strip_prefix('{')?.strip_suffix('}')?.trim_start_matches(is_space);
    let mut elements = Vec::new();
    let mut characters = content.chars().peekable();
    let mut has_more = !content.is_empty();
    while has_more {
        while characters.next_if(|character| is_space(*character)).is_some() {}
        elements.push(read_element(&mut characters)?);
        match characters.find(|character| !is_space(*character)) {
            Some(',') => {}
            Some(_) => return None,
            None => has_more = false,
        }
    }
    Some(elements)
}

fn read_element(characters: &mut Peekable<Chars<'_>>) -> Option<Option<String>> {
    let mut element = String::new();
    if characters.next_if_eq(&'"').is_some() {
        loop {
            match characters.next()? {
                '"' => return Some(Some(element)),
                '\\' => element.push(characters.next()?),
                character => element.push(character),
            }
        }
    }
    element.extend(std::iter::from_fn(|| {
        characters.next_if(|character| !"{},\"\\".contains(*character))
    }));
    match element.trim_end_matches(is_space) {
        "" => None,
        text => Some((!text.eq_ignore_ascii_case("null")).then(|| text.to_owned())),
    }
}
