//! A device's evaluation of a [`SqlCall`] on the values of a pending write. Unless the call
//! [is exact](SqlCall::is_exact), the result is an estimate that assumes UTC.

mod datetime;
mod json;
mod modifiers;
mod signatures;
mod text;

pub(crate) use self::json::{build_document, is_document_builder};
pub use self::modifiers::{encode_interval_modifier, has_type_modifier};
pub use self::signatures::{resolve_write_call, resolve_write_cast};
pub(crate) use self::text::list_format_arguments;
use crate::{Collation, Expr, RowScope, SqlCall, Type, Value, cast_value, resolve_function};

/// Returns `None` if the device has no estimate, and if PostgreSQL raises an error.
pub fn predict_call(call: &SqlCall, values: &[Value]) -> Option<Value> {
    if call.is_user_function() {
        return None;
    }
    match (&*call.name, values) {
        (name, _) if is_document_builder(name) => build_document(call, values),
        ("concat" | "concat_ws" | "format", _) => text::build_text(call, values),
        ("||", _) if matches!(call.result_type, Type::Text(_)) => text::build_text(call, values),
        (SqlCall::CAST, [value]) => predict_cast(call, value),
        (SqlCall::OUTPUT, [value @ (Value::Text(_) | Value::Null)]) => Some(value.clone()),
        ("extract" | "date_part" | "date_trunc" | "to_char" | "timezone", [left, right]) => {
            datetime::apply_function(call, left, right)
        }
        ("=" | "<>" | "<" | "<=" | ">" | ">=", [left, right]) => {
            let ordering = match (left, right) {
                (Value::Text(left), Value::Text(right)) => {
                    left.to_lowercase().cmp(&right.to_lowercase())
                }
                _ => datetime::get_timestamp(left)?.cmp(&datetime::get_timestamp(right)?),
            };
            let sign = ['<', '=', '>'][(ordering as i8 + 1) as usize];
            Some(Value::Bool(call.name.contains(sign)))
        }
        _ if call.argument_types.contains(&Type::Jsonb) || &*call.name == "json_strip_nulls" => {
            json::apply_function(call, values)
        }
        ("+" | "-", _) => {
            let types = Vec::from_iter(call.argument_types.iter().map(remove_time_zone).map(Some));
            let signature = resolve_function(&call.name, &types)?;
            let expr = Expr::Call {
                function: signature.function,
                arguments: (0..values.len()).map(Expr::Parameter).collect(),
                result_type: signature.result_type,
                collation: Collation::C,
            };
            expr.evaluate(&RowScope { row: &[], parameters: values }).ok()
        }
        _ => None,
    }
}

fn predict_cast(call: &SqlCall, value: &Value) -> Option<Value> {
    let [from, to] = [&call.argument_types[0], &call.result_type];
    let converted = match value {
        Value::Null => return Some(Value::Null),
        Value::Json(text) if to.is_number() || *to == Type::Bool => json::cast_scalar(text, to)?,
        Value::Text(_) if to.is_bit_string() => value.clone(),
        _ if from.is_opaque() || to.is_opaque() => return None,
        // The text of a timestamptz has its own offset.
        Value::Text(_) if *to == Type::TimestampTz => cast_value(value.clone(), from, to).ok()?,
        _ => cast_value(value.clone(), &remove_time_zone(from), &remove_time_zone(to)).ok()?,
    };
    modifiers::apply_modifier(converted, to.get_scalar_type(), call.type_modifier)
}

fn remove_time_zone(value_type: &Type) -> Type {
    if *value_type == Type::TimestampTz { Type::Timestamp } else { value_type.clone() }
}
