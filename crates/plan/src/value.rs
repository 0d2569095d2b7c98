//! SQL values.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// One SQL value. `==` compares representations (`1.0` differs from `1.00`); SQL comparison
/// belongs to the evaluator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    Null,
    /// A value that this side does not know, such as a server-assigned column on a device.
    Unknown,
    Bool(bool),
    /// `smallint`, `integer` and `bigint`.
    Int(i64),
    /// `double precision`, and `real` widened exactly.
    Float(f64),
    Numeric(Numeric),
    /// `text`, `varchar` and enum labels.
    Text(Arc<str>),
    Bytes(Arc<[u8]>),
    Uuid([u8; 16]),
    /// Days since 2000-01-01.
    Date(i32),
    /// Microseconds since midnight.
    Time(i64),
    /// Microseconds since 2000-01-01 00:00:00 (UTC for `timestamptz`).
    Timestamp(i64),
    Interval {
        months: i32,
        days: i32,
        microseconds: i64,
    },
    /// `json` or `jsonb`, as PostgreSQL prints it.
    Json(Arc<str>),
    Array(Arc<[Value]>),
}

/// An exact decimal with its display scale, or NaN or an infinity.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Numeric(Arc<str>);
