//! The JSON forms of values, which applications send and receive.

use serde_json::Value as Json;

use super::datetime::{OffsetRule, format_timestamp, parse_timestamp};
use crate::{Type, Value, ValueError};

impl Value {
    /// JSON `null` is SQL NULL for every type. The type's length, precision and scale are not applied.
    pub fn from_json(value_type: &Type, json: &Json) -> Result<Value, ValueError> {
        match (value_type, json) {
            (_, Json::Null) => Ok(Value::Null),
            (Type::Json | Type::Jsonb, _) => Value::parse(value_type, &json.to_string()),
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
            (_, Json::Number(number)) if value_type.is_integer() && number.is_f64() => {
                // From 2^53 on, a float may already have been rounded.
                match number.as_f64().filter(|value| value.abs() < (1_u64 << 53) as f64) {
                    Some(value) => Value::parse(value_type, &value.to_string()),
                    None => Err(ValueError::new(value_type, &number.to_string())),
                }
            }
            (_, Json::Number(number)) if value_type.is_number() => {
                Value::parse(value_type, &number.to_string())
            }
            (_, Json::String(text)) if !matches!(value_type, Type::Bool | Type::Array(_)) => {
                Value::parse(value_type, text)
            }
            _ => Err(ValueError::from_json_kind(value_type, json)),
        }
    }

    /// `Unknown` is `null`.
    pub fn to_json(&self, value_type: &Type) -> Json {
        match self {
            Value::Bool(value) => (*value).into(),
            Value::Int(value) => (*value).into(),
            // A real has the digits of its own shortest form: 0.1, not 0.10000000149011612.
            Value::Float(value) if value.is_finite() && *value_type == Type::Float4 => {
                (*value as f32).to_string().parse().unwrap_or(*value).into()
            }
            Value::Float(value) if value.is_finite() => (*value).into(),
            Value::Timestamp(microseconds) => format_timestamp(*microseconds, 'T', "Z").into(),
            // A document that exceeds serde_json's depth or number range is delivered as its text.
            Value::Json(text) => serde_json::from_str(text).unwrap_or_else(|_| Json::from(&**text)),
            Value::Array(elements) => elements
                .iter()
                .map(|element| element.to_json(value_type.get_scalar_type()))
                .collect(),
            _ => self.to_postgres_text(value_type).into(),
        }
    }
}
