//! Explicit casts.

use crate::Type;
use crate::function::is_number;

/// Whether `CAST(from AS to)` exists and is independent of the session's settings.
pub fn can_cast(from: &Type, to: &Type) -> bool {
    use Type::*;
    match (from, to) {
        (Array(from), Array(to)) => can_cast(from, to),
        (Bool, Int4) | (Int4, Bool) => true,
        (Date, Timestamp) | (Timestamp, Date | Time) => true,
        (Json, Jsonb) | (Jsonb, Json) => true,
        (Text(_), other) | (other, Text(_)) => {
            matches!(
                other,
                Bool | Int2 | Int4 | Int8 | Numeric(_) | Text(_) | Uuid | Json | Jsonb | Enum(_)
            )
        }
        _ => from == to || (is_number(from) && is_number(to)),
    }
}
