//! Parsed `jsonb` documents, with exact numbers and PostgreSQL's key order.

use std::collections::BTreeMap;
use std::fmt;

use serde_json::value::RawValue;

use crate::{Numeric, Type, Value, ValueError};

/// The deepest nesting that can be parsed.
pub const JSONB_DEPTH_MAX: usize = 127;
/// How many bytes the exponents of a document's numbers may add to its printed form.
const EXPANSION_SIZE_MAX: usize = 1 << 20;

/// `==` compares representations; after [`Jsonb::normalize`] it is SQL equality.
#[derive(Clone, Debug, PartialEq)]
pub enum Jsonb {
    Null,
    Bool(bool),
    Number(Numeric),
    String(String),
    Array(Vec<Jsonb>),
    /// Keys are unique, and ordered by length and then by bytes.
    Object(Vec<(String, Jsonb)>),
}

impl Jsonb {
    pub fn parse(text: &str) -> Option<Jsonb> {
        Self::parse_raw(serde_json::from_str(text).ok()?, 0, &mut 0)
    }

    pub fn parse_argument(text: &str) -> Result<Jsonb, ValueError> {
        Self::parse(text).ok_or_else(|| ValueError::new(&Type::Jsonb, text))
    }

    // Raw values keep the digits of numbers, which `serde_json::Value` would round.
    fn parse_raw(raw: &RawValue, depth: usize, expansion_size: &mut usize) -> Option<Jsonb> {
        let text = raw.get();
        let mut parse_child = |raw| Self::parse_raw(raw, depth + 1, expansion_size);
        let check_string = |string: String| (!string.contains('\0')).then_some(string);
        Some(match text.as_bytes().first()? {
            b'n' => Jsonb::Null,
            b't' | b'f' => Jsonb::Bool(text == "true"),
            b'"' => Jsonb::String(check_string(serde_json::from_str(text).ok()?)?),
            b'[' | b'{' if depth == JSONB_DEPTH_MAX => return None,
            b'[' => {
                let elements: Vec<&RawValue> = serde_json::from_str(text).ok()?;
                Jsonb::Array(elements.into_iter().map(parse_child).collect::<Option<_>>()?)
            }
            b'{' => {
                let members: BTreeMap<String, &RawValue> = serde_json::from_str(text).ok()?;
                let members = members
                    .into_iter()
                    .map(|(key, raw)| Some((check_string(key)?, parse_child(raw)?)));
                let mut members: Vec<_> = members.collect::<Option<_>>()?;
                members.sort_by_key(|(key, _)| key.len());
                Jsonb::Object(members)
            }
            _ => {
                if let Some((_, exponent)) = text.split_once(['e', 'E']) {
                    *expansion_size += exponent.parse::<i32>().ok()?.unsigned_abs() as usize;
                }
                (*expansion_size <= EXPANSION_SIZE_MAX)
                    .then(|| Numeric::parse(text).map(Jsonb::Number))??
            }
        })
    }

    pub fn to_value(&self) -> Value {
        Value::Json(self.to_string().into())
    }

    /// The result of `->>` for this child.
    pub fn to_text(&self) -> Value {
        match self {
            Jsonb::Null => Value::Null,
            Jsonb::String(text) => Value::Text(text.as_str().into()),
            _ => Value::Text(self.to_string().into()),
        }
    }

    /// Removes the trailing zeros of every number.
    pub fn normalize(&mut self) {
        match self {
            Jsonb::Number(number) => *number = number.normalize(),
            Jsonb::Array(elements) => elements.iter_mut().for_each(Jsonb::normalize),
            Jsonb::Object(members) => members.iter_mut().for_each(|(_, member)| member.normalize()),
            _ => {}
        }
    }

    pub fn get_member(&self, key: &str) -> Option<&Jsonb> {
        let Jsonb::Object(members) = self else { return None };
        Some(&members[Self::search_members(members, key).ok()?].1)
    }

    /// The index of `key`, or else the index at which it belongs.
    pub fn search_members(members: &[(String, Jsonb)], key: &str) -> Result<usize, usize> {
        members.binary_search_by_key(&(key.len(), key), |(key, _)| (key.len(), key))
    }

    /// The elements of an array. PostgreSQL treats a top-level scalar as an array of itself.
    fn get_elements(&self) -> &[Jsonb] {
        match self {
            Jsonb::Array(elements) => elements,
            Jsonb::Object(_) => &[],
            scalar => std::slice::from_ref(scalar),
        }
    }

    /// A negative `index` counts from the end.
    pub fn get_element(&self, index: i64) -> Option<&Jsonb> {
        let elements = self.get_elements();
        let index = if index < 0 { index + elements.len() as i64 } else { index };
        elements.get(usize::try_from(index).ok()?)
    }

    /// The `?` operator.
    pub fn has_key(&self, key: &str) -> bool {
        self.get_member(key).is_some()
            || self
                .get_elements()
                .iter()
                .any(|element| matches!(element, Jsonb::String(text) if text == key))
    }

    /// The `@>` operator on whole documents.
    pub fn contains(&self, other: &Jsonb) -> bool {
        match other {
            Jsonb::Array(_) | Jsonb::Object(_) => self.contains_nested(other),
            scalar => self.get_elements().iter().any(|element| element.contains_nested(scalar)),
        }
    }

    fn contains_nested(&self, other: &Jsonb) -> bool {
        match (self, other) {
            (Jsonb::Object(_), Jsonb::Object(members)) => members.iter().all(|(key, member)| {
                self.get_member(key).is_some_and(|item| item.contains_nested(member))
            }),
            (Jsonb::Array(own_elements), Jsonb::Array(elements)) => {
                elements.iter().all(|element| {
                    own_elements.iter().any(|own_element| own_element.contains_nested(element))
                })
            }
            (Jsonb::Number(item), Jsonb::Number(number)) => item.compare(number).is_eq(),
            _ => self == other,
        }
    }
}

impl fmt::Display for Jsonb {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let quote = |text: &str| serde_json::Value::from(text);
        let get_separator = |index| if index == 0 { "" } else { ", " };
        match self {
            Jsonb::Null => formatter.write_str("null"),
            Jsonb::Bool(value) => write!(formatter, "{value}"),
            Jsonb::Number(number) => write!(formatter, "{number}"),
            Jsonb::String(text) => write!(formatter, "{}", quote(text)),
            Jsonb::Array(elements) => {
                formatter.write_str("[")?;
                for (index, element) in elements.iter().enumerate() {
                    write!(formatter, "{}{element}", get_separator(index))?;
                }
                formatter.write_str("]")
            }
            Jsonb::Object(members) => {
                formatter.write_str("{")?;
                for (index, (key, member)) in members.iter().enumerate() {
                    write!(formatter, "{}{}: {member}", get_separator(index), quote(key))?;
                }
                formatter.write_str("}")
            }
        }
    }
}
