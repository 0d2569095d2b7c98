//! The JSON forms of values, which applications send and receive.

use serde_json::Value as Json;

use super::datetime::{OffsetRule, format_timestamp, parse_timestamp};
use super::raw_json::{
    NON_FINITE_TEXTS, embed_document, format_document, get_raw_json, is_number, parse_json,
};
use crate::{Numeric, Type, Value, ValueError};

impl Value {
    /// JSON `null` is SQL NULL for every type. The type's length, precision and scale are not applied.
    pub fn from_json(value_type: &Type, json: &Json) -> Result<Value, ValueError> {
        match (value_type, json) {
            (_, Json::Null) => Ok(Value::Null),
            (Type::Json | Type::Jsonb, _) => match format_document(json) {
                Ok(text) => Value::parse(value_type, &text),
                Err(_) => Err(ValueError::new(value_type, &json.to_string())),
            },
            (_, Json::Object(_)) => {
                let text = get_raw_json(json)
                    .ok_or_else(|| ValueError::from_json_kind(value_type, json))?;
                match parse_json(text) {
                    // Unlike a string, such a raw value cannot end up in a document.
                    Err(_) if value_type.is_number() && NON_FINITE_TEXTS.contains(&text) => {
                        Value::parse(value_type, text)
                    }
                    Ok(_) if value_type.is_number() && is_number(text) => {
                        parse_number(value_type, text)
                    }
                    Ok(json) if get_raw_json(&json).is_none() => {
                        Value::from_json(value_type, &json)
                    }
                    _ => Err(ValueError::new(value_type, text)),
                }
            }
            (Type::Bool, Json::Bool(value)) => Ok(Value::Bool(*value)),
            (Type::Array(element_type), Json::Array(elements)) => {
                let elements =
                    elements.iter().map(|element| Value::from_json(element_type, element));
                elements.collect::<Result<_, _>>().map(Value::Array)
            }
            (Type::Timestamp, Json::String(text)) => {
                parse_timestamp(text, OffsetRule::ApplyIfPresent)
                    .map(Value::Timestamp)
                    .ok_or_else(|| ValueError::new(value_type, text))
            }
            (_, Json::Number(number)) if value_type.is_number() => {
                parse_number(value_type, &number.to_string())
            }
            (_, Json::String(text)) if !matches!(value_type, Type::Bool | Type::Array(_)) => {
                Value::parse(value_type, text)
            }
            _ => Err(ValueError::from_json_kind(value_type, json)),
        }
    }

    /// `Unknown` is `null`. A part of a document that would change its value is a raw value.
    pub fn to_json(&self, value_type: &Type) -> Json {
        self.convert_to_json(value_type, false)
    }

    /// Like [`Self::to_json`], but a document's number is also raw if it would lose a trailing zero.
    pub fn to_exact_json(&self, value_type: &Type) -> Json {
        self.convert_to_json(value_type, true)
    }

    fn convert_to_json(&self, value_type: &Type, keeps_zeros: bool) -> Json {
        match self {
            Value::Bool(value) => (*value).into(),
            Value::Int(value) => (*value).into(),
            // A real has the digits of its own shortest form: 0.1, not 0.10000000149011612.
            Value::Float(value) if value.is_finite() && *value_type == Type::Float4 => {
                (*value as f32).to_string().parse().unwrap_or(*value).into()
            }
            Value::Float(value) if value.is_finite() => (*value).into(),
            Value::Timestamp(microseconds) => format_timestamp(*microseconds, 'T', "Z").into(),
            Value::Json(text) => embed_document(text, keeps_zeros),
            Value::Array(elements) => elements
                .iter()
                .map(|element| element.convert_to_json(value_type.get_scalar_type(), keeps_zeros))
                .collect(),
            _ => self.to_postgres_text(value_type).into(),
        }
    }
}

/// `text` is a JSON number. An integer may have a zero fraction or an exponent only below 2^53,
/// because a larger number in that form comes from a float, which may already have been rounded.
fn parse_number(value_type: &Type, text: &str) -> Result<Value, ValueError> {
    if !value_type.is_integer() || !text.contains(['.', 'e', 'E']) {
        return Value::parse(value_type, text);
    }
    let digits = Numeric::parse(text).map(|number| number.normalize().to_string());
    let integer = digits.and_then(|digits| digits.parse::<i64>().ok());
    (integer.filter(|integer| integer.unsigned_abs() < 1 << 53).map(Value::Int))
        .filter(|value| value.has_type(value_type))
        .ok_or_else(|| ValueError::new(value_type, text))
}
