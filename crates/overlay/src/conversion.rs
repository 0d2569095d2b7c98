//! Values from before and after a migration that changed the type of their column.
//!
//! Columns are matched by name, and a write or an image keeps the type that its catalog had.

use muster_plan::{Table, Type, Value, cast_value};

use crate::row_state::RowState;
use crate::tables::{BoundTable, encode_key};

fn has_type(value: &Value, value_type: &Type) -> bool {
    match (value, value_type) {
        (Value::Array(elements), Type::Array(element_type)) => {
            elements.iter().all(|element| has_type(element, element_type))
        }
        (Value::Null | Value::Unknown, _)
        | (_, Type::Other(_))
        | (Value::Bool(_), Type::Bool)
        | (Value::Int(_), Type::Int2 | Type::Int4 | Type::Int8)
        | (Value::Float(_), Type::Float4 | Type::Float8)
        | (Value::Numeric(_), Type::Numeric(_))
        | (Value::Text(_), Type::Text(_) | Type::Char(_) | Type::Enum(_))
        | (Value::Bytes(_), Type::Bytes)
        | (Value::Uuid(_), Type::Uuid)
        | (Value::Date(_), Type::Date)
        | (Value::Time(_), Type::Time)
        | (Value::Timestamp(_), Type::Timestamp | Type::TimestampTz)
        | (Value::Interval { .. }, Type::Interval)
        | (Value::Json(_), Type::Json | Type::Jsonb) => true,
        _ => false,
    }
}

/// Gives `value` the type `value_type`. It becomes unknown if a cast would lose something.
pub(crate) fn convert_value(value: &mut Value, value_type: &Type) {
    if has_type(value, value_type) {
        return;
    }
    let own_type = match value {
        Value::Int(_) => Some(Type::Int8),
        Value::Float(_) => Some(Type::Float8),
        Value::Numeric(_) => Some(Type::Numeric(None)),
        Value::Text(_) => Some(Type::Text(None)),
        Value::Uuid(_) => Some(Type::Uuid),
        _ => None,
    };
    let converted = own_type.and_then(|own_type| {
        let converted = cast_value(value.clone(), &own_type, value_type).ok()?;
        let restored = cast_value(converted.clone(), value_type, &own_type).ok()?;
        (encode_key([&restored]) == encode_key([&*value])).then_some(converted)
    });
    *value = converted.unwrap_or(Value::Unknown);
}

/// Gives the values of `state` the types of the columns of `table`.
pub(crate) fn convert_state(state: &mut RowState, table: &Table, bound: &BoundTable) {
    for (column, &number) in table.columns.iter().zip(&bound.columns) {
        state.iter_values_mut(number).for_each(|value| convert_value(value, &column.value_type));
    }
}
