//! The functions that build a JSON document, and those that read or edit a part of a `jsonb`.

use crate::format::datetime::format_timestamp;
use crate::jsonb::Jsonb;
use crate::{SqlCall, Type, Value, cast_value};

pub fn is_document_builder(name: &str) -> bool {
    matches!(
        name,
        "to_json"
            | "to_jsonb"
            | "json_build_object"
            | "jsonb_build_object"
            | "json_build_array"
            | "jsonb_build_array"
    )
}

/// An object omits a member whose value is unknown, and an array has `null` for such an element.
pub fn build_document(call: &SqlCall, values: &[Value]) -> Option<Value> {
    let arguments = Vec::from_iter(values.iter().zip(&call.argument_types));
    // A call without arguments has a placeholder that its SQL does not read.
    let arguments = if call.has_placeholder_argument() { &[] } else { arguments.as_slice() };
    let text = match (call.name.rsplit_once('_')?.1, arguments) {
        ("object", _) => {
            let (pairs, []) = arguments.as_chunks() else { return None };
            let mut members = Vec::new();
            for [(key, key_type), (value, value_type)] in pairs {
                let key = match (key, format_value(key, key_type)?) {
                    (Value::Null | Value::Unknown | Value::Json(_) | Value::Array(_), _) => {
                        return None;
                    }
                    (_, text) if text.starts_with('"') => text,
                    (_, text) => quote_text(&text),
                };
                if **value != Value::Unknown {
                    members.push(format!("{key} : {}", format_value(value, value_type)?));
                }
            }
            format!("{{{}}}", members.join(", "))
        }
        ("array", _) => {
            let elements = arguments.iter().map(|(value, own_type)| format_value(value, own_type));
            format!("[{}]", elements.collect::<Option<Vec<_>>>()?.join(", "))
        }
        (_, [(value @ (Value::Null | Value::Unknown), _)]) => return Some((*value).clone()),
        (_, [(value, value_type)]) => format_value(value, value_type)?,
        _ => return None,
    };
    Value::parse(&call.result_type, &text).ok()
}

fn quote_text(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

/// As `to_json` does. It differs from a result's JSON form in numerics and timestamps.
fn format_value(value: &Value, value_type: &Type) -> Option<String> {
    Some(match value {
        Value::Null | Value::Unknown => "null".to_owned(),
        _ if value_type.is_opaque() && !value_type.is_bit_string() => return None,
        Value::Bool(value) => value.to_string(),
        Value::Json(text) => text.to_string(),
        Value::Timestamp(microseconds) => {
            let offset = if *value_type == Type::TimestampTz { "+00:00" } else { "" };
            quote_text(&format_timestamp(*microseconds, 'T', offset))
        }
        Value::Array(elements) => {
            let element_type = value_type.get_scalar_type();
            let elements = elements.iter().map(|element| format_value(element, element_type));
            format!("[{}]", elements.collect::<Option<Vec<_>>>()?.join(","))
        }
        _ => {
            let text = value.to_postgres_text(value_type)?;
            let is_finite = text.ends_with(|last: char| last.is_ascii_digit());
            if value_type.is_number() && is_finite { text } else { quote_text(&text) }
        }
    })
}

/// The cast of the `jsonb` with `text` to a number or a boolean.
pub fn cast_scalar(text: &str, to: &Type) -> Option<Value> {
    match (Jsonb::parse(text)?, to) {
        (Jsonb::Bool(value), Type::Bool) => Some(Value::Bool(value)),
        (Jsonb::Number(number), _) if to.is_number() => {
            cast_value(Value::Numeric(number), &Type::Numeric(None), to).ok()
        }
        _ => None,
    }
}

/// What to do at the end of a path.
enum Edit {
    Replace(Jsonb),
    /// Like `Replace`, but it also adds a missing member or element.
    Set(Jsonb),
    Insert {
        value: Jsonb,
        is_after: bool,
    },
    Delete,
}

pub fn apply_function(call: &SqlCall, values: &[Value]) -> Option<Value> {
    let name = &*call.name;
    let is_supported = matches!(name, "||" | "-" | "#-" | "#>" | "#>>" | "json_strip_nulls")
        || name.strip_prefix("jsonb_").is_some_and(|function| {
            matches!(function, "set" | "insert" | "strip_nulls" | "typeof" | "array_length")
        });
    if !is_supported || values.contains(&Value::Null) {
        return is_supported.then_some(Value::Null);
    }
    let mut document = read_document(&values[0])?;
    let read_flag = |default| match values.get(3) {
        Some(value) => Some(read_argument(value, &Type::Bool)? == Value::Bool(true)),
        None => Some(default),
    };
    match (name, &values[1..]) {
        ("||", [other]) => document = concatenate_documents(document, read_document(other)?),
        ("-", [removed]) => remove_children(&mut document, removed)?,
        ("#-", [path]) => edit_document(&mut document, path, Edit::Delete)?,
        ("jsonb_set", [path, value, ..]) => {
            let create_edit = if read_flag(true)? { Edit::Set } else { Edit::Replace };
            edit_document(&mut document, path, create_edit(read_document(value)?))?
        }
        ("jsonb_insert", [path, value, ..]) => {
            let edit = Edit::Insert { value: read_document(value)?, is_after: read_flag(false)? };
            edit_document(&mut document, path, edit)?
        }
        ("json_strip_nulls" | "jsonb_strip_nulls", []) => strip_nulls(&mut document),
        ("#>" | "#>>", [path]) => {
            let child = find_descendant(&document, &read_path(path)?);
            return Some(match child {
                Some(child) if name == "#>" => child.to_value(),
                _ => child.map_or(Value::Null, Jsonb::to_text),
            });
        }
        ("jsonb_typeof", []) => return Some(Value::Text(get_type_name(&document).into())),
        ("jsonb_array_length", []) => {
            let Jsonb::Array(elements) = document else { return None };
            return Some(Value::Int(elements.len() as i64));
        }
        _ => return None,
    }
    // The result can exceed the depth that a device can read.
    Some(document.to_value()).filter(|value| value.has_type(&Type::Jsonb))
}

/// The plan of a query has a literal without a type as a text.
fn read_argument(value: &Value, value_type: &Type) -> Option<Value> {
    match value {
        Value::Text(text) => Value::parse(value_type, text).ok(),
        _ => Some(value.clone()),
    }
}

fn read_document(value: &Value) -> Option<Jsonb> {
    let (Value::Json(text) | Value::Text(text)) = value else { return None };
    Jsonb::parse(text)
}

fn read_path(value: &Value) -> Option<Vec<Value>> {
    match read_argument(value, &Type::Array(Type::Text(None).into()))? {
        Value::Array(steps) => Some(steps.to_vec()),
        _ => None,
    }
}

fn parse_index(step: &str) -> Option<i64> {
    step.trim_start_matches([' ', '\t', '\n', '\r']).parse::<i32>().ok().map(i64::from)
}

fn get_type_name(document: &Jsonb) -> &'static str {
    match document {
        Jsonb::Null => "null",
        Jsonb::Bool(_) => "boolean",
        Jsonb::Number(_) => "number",
        Jsonb::String(_) => "string",
        Jsonb::Array(_) => "array",
        Jsonb::Object(_) => "object",
    }
}

fn find_descendant<'a>(document: &'a Jsonb, path: &[Value]) -> Option<&'a Jsonb> {
    path.iter().try_fold(document, |parent, step| match (parent, step) {
        (Jsonb::Array(_), Value::Text(step)) => parent.get_element(parse_index(step)?),
        (_, Value::Text(key)) => parent.get_member(key),
        _ => None,
    })
}

fn concatenate_documents(left: Jsonb, right: Jsonb) -> Jsonb {
    let into_elements = |document| match document {
        Jsonb::Array(elements) => elements,
        other => vec![other],
    };
    match (left, right) {
        (Jsonb::Object(mut members), Jsonb::Object(others)) => {
            // The sort is stable, so the first of two equal keys is the right document's.
            members.splice(..0, others);
            members.sort_by(|(left, _), (right, _)| (left.len(), left).cmp(&(right.len(), right)));
            members.dedup_by(|later, first| later.0 == first.0);
            Jsonb::Object(members)
        }
        (left, right) => Jsonb::Array([into_elements(left), into_elements(right)].concat()),
    }
}

/// The operator `-`. `removed` is an index, a key, or an array of keys.
fn remove_children(document: &mut Jsonb, removed: &Value) -> Option<()> {
    let keys = if let Value::Array(keys) = removed { keys } else { std::slice::from_ref(removed) };
    let is_removed =
        |key: &str| keys.iter().any(|other| matches!(other, Value::Text(text) if **text == *key));
    match (document, removed) {
        (Jsonb::Array(elements), &Value::Int(index)) => {
            edit_array(elements, index, Edit::Delete);
        }
        (Jsonb::Array(elements), _) => {
            elements.retain(|element| !matches!(element, Jsonb::String(text) if is_removed(text)))
        }
        (Jsonb::Object(members), Value::Text(_) | Value::Array(_)) => {
            members.retain(|(key, _)| !is_removed(key))
        }
        _ => return None,
    }
    Some(())
}

fn edit_document(document: &mut Jsonb, path: &Value, edit: Edit) -> Option<()> {
    let is_empty = match &*document {
        Jsonb::Array(elements) => elements.is_empty(),
        Jsonb::Object(members) => members.is_empty(),
        _ => return None,
    };
    // PostgreSQL does not validate the path then.
    if is_empty && matches!(edit, Edit::Replace(_) | Edit::Delete) {
        return Some(());
    }
    edit_descendant(document, &read_path(path)?, edit)
}

/// A path that leaves the document changes nothing.
fn edit_descendant(parent: &mut Jsonb, path: &[Value], edit: Edit) -> Option<()> {
    let Some((step, rest)) = path.split_first() else { return Some(()) };
    let Value::Text(step) = step else { return None };
    let child = match parent {
        Jsonb::Array(elements) if rest.is_empty() => {
            edit_array(elements, parse_index(step)?, edit);
            return Some(());
        }
        Jsonb::Object(members) if rest.is_empty() => return edit_object(members, step, edit),
        Jsonb::Array(elements) => {
            let index = resolve_index(parse_index(step)?, elements.len());
            index.ok().map(|index| &mut elements[index])
        }
        Jsonb::Object(members) => {
            Jsonb::search_members(members, step).ok().map(|index| &mut members[index].1)
        }
        _ => None,
    };
    child.map_or(Some(()), |child| edit_descendant(child, rest, edit))
}

/// A negative `index` counts from the end. The error is the nearer end of the array.
fn resolve_index(index: i64, length: usize) -> Result<usize, usize> {
    match usize::try_from(if index < 0 { index + length as i64 } else { index }) {
        Ok(index) if index < length => Ok(index),
        Ok(_) => Err(length),
        Err(_) => Err(0),
    }
}

fn edit_array(elements: &mut Vec<Jsonb>, index: i64, edit: Edit) {
    match (resolve_index(index, elements.len()), edit) {
        (Ok(index), Edit::Replace(value) | Edit::Set(value)) => elements[index] = value,
        (Ok(index), Edit::Insert { value, is_after }) => {
            elements.insert(index + usize::from(is_after), value)
        }
        (Ok(index), Edit::Delete) => drop(elements.remove(index)),
        (Err(index), Edit::Set(value) | Edit::Insert { value, .. }) => {
            elements.insert(index, value)
        }
        (Err(_), Edit::Replace(_) | Edit::Delete) => {}
    }
}

fn edit_object(members: &mut Vec<(String, Jsonb)>, key: &str, edit: Edit) -> Option<()> {
    match (Jsonb::search_members(members, key), edit) {
        (Ok(index), Edit::Replace(value) | Edit::Set(value)) => members[index].1 = value,
        (Ok(_), Edit::Insert { .. }) => return None,
        (Ok(index), Edit::Delete) => drop(members.remove(index)),
        (Err(index), Edit::Set(value) | Edit::Insert { value, .. }) => {
            members.insert(index, (key.to_owned(), value))
        }
        (Err(_), Edit::Replace(_) | Edit::Delete) => {}
    }
    Some(())
}

fn strip_nulls(document: &mut Jsonb) {
    match document {
        Jsonb::Array(elements) => elements.iter_mut().for_each(strip_nulls),
        Jsonb::Object(members) => {
            members.retain(|(_, member)| *member != Jsonb::Null);
            members.iter_mut().for_each(|(_, member)| strip_nulls(member));
        }
        _ => {}
    }
}
