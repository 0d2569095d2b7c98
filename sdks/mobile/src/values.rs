//! Values as they cross the foreign function interface.

use std::collections::HashMap;

use muster_client::{Error, Value};
use muster_plan::Type;
use serde_json::Value as Json;

#[derive(uniffi::Enum)]
pub enum CoreValue {
    SqlNull,
    /// A pending write set it to something that only the database can compute.
    Unknown,
    Logical {
        value: bool,
    },
    Integer {
        value: i64,
    },
    Real {
        value: f64,
    },
    /// Also decimals, UUIDs, times and bytes, in the text forms of `Value::to_json`.
    Text {
        value: String,
    },
    Document {
        json: String,
    },
    Elements {
        values: Vec<CoreValue>,
    },
}

impl CoreValue {
    pub(crate) fn new(value: &Value, value_type: &Type) -> Self {
        match value {
            Value::Unknown => Self::Unknown,
            Value::Bool(value) => Self::Logical { value: *value },
            Value::Int(value) => Self::Integer { value: *value },
            Value::Float(value) => Self::Real { value: *value },
            Value::Json(text) => Self::Document { json: text.to_string() },
            Value::Array(elements) => {
                let convert = |element| Self::new(element, value_type.get_scalar_type());
                Self::Elements { values: elements.iter().map(convert).collect() }
            }
            _ => match value.to_json(value_type) {
                Json::String(value) => Self::Text { value },
                _ => Self::SqlNull,
            },
        }
    }

    fn into_json(self) -> Result<Json, String> {
        Ok(match self {
            Self::SqlNull => Json::Null,
            Self::Unknown => return Err("an unknown value is not an argument".into()),
            Self::Logical { value } => value.into(),
            Self::Integer { value } => value.into(),
            Self::Real { value } if value.is_finite() => value.into(),
            Self::Real { value } => value.to_string().replace("inf", "Infinity").into(),
            Self::Text { value } => value.into(),
            Self::Document { json } => muster_plan::create_raw_json(&json),
            Self::Elements { values } => {
                values.into_iter().map(Self::into_json).collect::<Result<_, _>>()?
            }
        })
    }
}

pub(crate) fn encode_arguments(
    definition: &str,
    arguments: HashMap<String, CoreValue>,
) -> Result<Json, Error> {
    let mut arguments = Vec::from_iter(arguments);
    arguments.sort_by(|left, right| left.0.cmp(&right.0));
    let members = arguments.into_iter().map(|(name, value)| match value.into_json() {
        Ok(json) => Ok((name, json)),
        Err(reason) => Err(Error::InvalidArguments {
            definition: definition.into(),
            reason: format!("{name}: {reason}"),
        }),
    });
    members.collect::<Result<_, _>>().map(Json::Object)
}

/// The microseconds since 2000 in UTC. The least and the greatest value are the infinities.
#[uniffi::export]
pub fn parse_timestamp(text: String) -> Option<i64> {
    match Value::from_json(&Type::TimestampTz, &text.into()) {
        Ok(Value::Timestamp(microseconds)) => Some(microseconds),
        _ => None,
    }
}

/// The inverse of [`parse_timestamp`]. Foundation's calendar is Julian before 1582, unlike PostgreSQL's.
#[uniffi::export]
pub fn format_timestamp(microseconds: i64) -> CoreValue {
    CoreValue::new(&Value::Timestamp(microseconds), &Type::TimestampTz)
}

/// Decodes the text of a `bytea`.
#[uniffi::export]
pub fn parse_bytes(text: String) -> Option<Vec<u8>> {
    hex::decode(text.strip_prefix("\\x")?).ok()
}

#[uniffi::export]
pub fn format_bytes(bytes: Vec<u8>) -> CoreValue {
    CoreValue::new(&Value::Bytes(bytes.into()), &Type::Bytes)
}
