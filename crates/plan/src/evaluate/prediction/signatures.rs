//! The calls that a device evaluates in a mutation, beyond those of [`crate::resolve_function`].

use super::is_document_builder;
use crate::{SqlCall, Type};

const TEXT: Type = Type::Text(None);

/// Returns the call without its arguments, which the caller casts to its `argument_types`. A `None`
/// type is that of an untyped literal.
pub fn resolve_write_call(name: &str, types: &[Option<Type>]) -> Option<SqlCall> {
    use Type::*;
    let types = Vec::from_iter(types.iter().map(|given| given.as_ref().map(Type::strip_modifier)));
    let create_call = |argument_types: Vec<Type>, result_type, is_exact| SqlCall {
        is_exact,
        ..SqlCall::new(name, argument_types, result_type)
    };
    let resolve_fixed = |expected: &[Type], result_type| {
        let is_match = |(given, expected): (&Option<Type>, &Type)| {
            given
                .as_ref()
                .is_none_or(|given| given == expected || (given, expected) == (&Int2, &Int4))
        };
        (types.len() == expected.len() && types.iter().zip(expected).all(is_match))
            .then(|| create_call(expected.to_vec(), result_type, true))
    };
    let resolve_variadic = |result_type, is_exact: fn(&Type) -> bool| {
        let types = Vec::from_iter(types.iter().map(|given| given.clone().unwrap_or(TEXT)));
        let is_exact = types.iter().all(|given| is_exact(given.get_scalar_type()));
        (!types.iter().any(Type::is_opaque)).then(|| create_call(types, result_type, is_exact))
    };
    let path = Array(TEXT.into());
    match (name, types.as_slice()) {
        ("||", [Some(Jsonb), _] | [_, Some(Jsonb)]) => resolve_fixed(&[Jsonb, Jsonb], Jsonb),
        ("-", [Some(Jsonb), _]) => {
            [TEXT, Int4, path].into_iter().find_map(|key| resolve_fixed(&[Jsonb, key], Jsonb))
        }
        ("#-" | "#>", [Some(Jsonb), _]) => resolve_fixed(&[Jsonb, path], Jsonb),
        ("#>>", [Some(Jsonb), _]) => resolve_fixed(&[Jsonb, path], TEXT),
        ("jsonb_set" | "jsonb_insert", [_, _, _, ..]) => {
            resolve_fixed([Jsonb, path, Jsonb, Bool].get(..types.len())?, Jsonb)
        }
        ("jsonb_strip_nulls", _) => resolve_fixed(&[Jsonb], Jsonb),
        ("jsonb_typeof", _) => resolve_fixed(&[Jsonb], TEXT),
        ("jsonb_array_length", _) => resolve_fixed(&[Jsonb], Int4),
        ("to_json" | "to_jsonb", [None] | [] | [_, _, ..]) => None,
        _ if is_document_builder(name) && name.contains("jsonb") => {
            resolve_variadic(Jsonb, |given| {
                has_fixed_text(given) || matches!(given, Date | Timestamp)
            })
        }
        _ if is_document_builder(name) => resolve_variadic(Json, |_| false),
        ("concat", [_, ..]) | ("concat_ws", [Some(Text(_)) | None, _, ..]) => {
            resolve_variadic(TEXT, has_fixed_text)
        }
        ("format", [Some(Text(_)) | None, ..]) => resolve_variadic(TEXT, has_fixed_text),
        ("extract", [None, Some(time @ (Date | Time | Timestamp | TimestampTz | Interval))]) => {
            Some(create_call(vec![TEXT, time.clone()], Numeric(None), false))
        }
        ("date_trunc", [None, Some(time @ (Timestamp | TimestampTz))]) => {
            Some(create_call(vec![TEXT, time.clone()], time.clone(), false))
        }
        _ => None,
    }
}

/// Whether no setting and no user-defined cast affects the text of a value of `scalar_type`.
fn has_fixed_text(scalar_type: &Type) -> bool {
    use Type::*;
    matches!(scalar_type, Bool | Int2 | Int4 | Int8 | Numeric(_) | Text(_) | Uuid | Time | Jsonb)
}

/// Like [`resolve_write_call`], for a cast that applies `type_modifier` or that [`crate::can_cast`] lacks.
pub fn resolve_write_cast(from: &Type, to: &Type, type_modifier: Option<i32>) -> Option<SqlCall> {
    use Type::*;
    let is_exact = match (from.strip_modifier(), to.strip_modifier()) {
        // Only PostgreSQL compares bit strings, and the device has their text forms.
        (from, to) if to.is_bit_string() && (from == TEXT || from.is_bit_string()) => false,
        (from, to) if from == to && !to.is_opaque() => true,
        (Text(_), Char(_)) => true,
        (Array(from), Array(to)) if matches!((&*from, &*to), (Text(_), Char(_))) => true,
        (Jsonb, to) if to.is_number() || to == Bool => true,
        // The meaning of such a text can depend on the session's settings.
        (Text(_), Date | Time | Timestamp | TimestampTz | Interval | Float4 | Float8) => false,
        _ => return None,
    };
    let call = SqlCall::new(SqlCall::CAST, vec![from.clone()], to.clone());
    Some(SqlCall { is_exact, type_modifier, ..call })
}
