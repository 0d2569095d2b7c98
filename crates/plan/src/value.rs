//! SQL values.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::numeric::Repr;
use crate::{ArrayElements, Numeric};

/// One SQL value. `==` compares representations (`1.0` differs from `1.00`); SQL comparison
/// belongs to the evaluator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Value {
    Null,
    /// A value that this side does not know, such as a server-assigned column on a device.
    Unknown,
    Bool(bool),
    /// `smallint`, `integer` and `bigint`.
    Int(i64),
    /// `double precision`, and `real` widened exactly.
    Float(#[serde(with = "float_bits")] f64),
    Numeric(Numeric),
    /// `text`, `varchar` and enum labels.
    Text(Arc<str>),
    Bytes(Arc<[u8]>),
    Uuid([u8; 16]),
    /// Days since 2000-01-01. `i32::MIN` and `i32::MAX` are the infinities.
    Date(i32),
    /// Microseconds since midnight.
    Time(i64),
    /// Microseconds since 2000-01-01 00:00:00 (UTC for `timestamptz`). `i64::MIN` and `i64::MAX`
    /// are the infinities.
    Timestamp(i64),
    Interval {
        months: i32,
        days: i32,
        microseconds: i64,
    },
    /// `json` or `jsonb`, as PostgreSQL prints it.
    Json(Arc<str>),
    Array(ArrayElements),
}

impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        use Value::*;
        match (self, other) {
            (Null, Null) | (Unknown, Unknown) => true,
            (Bool(left), Bool(right)) => left == right,
            (Int(left), Int(right))
            | (Time(left), Time(right))
            | (Timestamp(left), Timestamp(right)) => left == right,
            (Float(left), Float(right)) => get_float_bits(*left) == get_float_bits(*right),
            (Numeric(left), Numeric(right)) => left == right,
            (Text(left), Text(right)) | (Json(left), Json(right)) => left == right,
            (Bytes(left), Bytes(right)) => left == right,
            (Uuid(left), Uuid(right)) => left == right,
            (Date(left), Date(right)) => left == right,
            (Interval { .. }, Interval { .. }) => self.as_interval() == other.as_interval(),
            (Array(left), Array(right)) => **left == **right,
            _ => false,
        }
    }
}

impl Eq for Value {}

impl Hash for Value {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            Value::Null | Value::Unknown => std::mem::discriminant(self).hash(state),
            Value::Bool(value) => value.hash(state),
            Value::Int(value) | Value::Time(value) | Value::Timestamp(value) => value.hash(state),
            Value::Float(value) => get_float_bits(*value).hash(state),
            Value::Numeric(value) => value.hash(state),
            Value::Text(value) | Value::Json(value) => value.hash(state),
            Value::Bytes(value) => value.hash(state),
            Value::Uuid(value) => value.hash(state),
            Value::Date(value) => value.hash(state),
            Value::Interval { .. } => self.as_interval().hash(state),
            Value::Array(value) => value.hash(state),
        }
    }
}

impl Value {
    /// An estimate of the memory that the value takes, or its text if that is larger. It can be
    /// many times the size of its encoding.
    pub fn estimate_size(&self) -> usize {
        size_of::<Value>()
            + match self {
                Value::Text(text) | Value::Json(text) => text.len() + 16,
                Value::Bytes(bytes) => bytes.len() + 16,
                Value::Numeric(Numeric(Repr::Small { scale, .. })) => usize::from(*scale),
                Value::Numeric(Numeric(Repr::Big { mantissa, scale })) => {
                    usize::from(*scale) + mantissa.bits() as usize / 3
                }
                Value::Array(elements) => elements.iter().map(Value::estimate_size).sum(),
                _ => 0,
            }
    }

    /// The months, days and microseconds of an interval.
    pub(crate) fn as_interval(&self) -> Option<(i32, i32, i64)> {
        match *self {
            Value::Interval { months, days, microseconds } => Some((months, days, microseconds)),
            _ => None,
        }
    }
}

/// The bits of `value`, with one pattern for every NaN.
pub(crate) fn get_float_bits(value: f64) -> u64 {
    if value.is_nan() { 0x7ff8 << 48 } else { value.to_bits() }
}

/// JSON has no NaN or infinity, so a float is serialized as its bits.
mod float_bits {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(value: &f64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u64(super::get_float_bits(*value))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
        u64::deserialize(deserializer).map(f64::from_bits)
    }
}
