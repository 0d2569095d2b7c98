//! JSON without loss, inside a `serde_json::Value`.
//!
//! That type rounds long numbers, and cannot hold a repeated key or a lone surrogate. A *raw value*,
//! the object `{"$json": text}`, stands for the JSON `text` wherever it appears. It also tells a
//! document that is `null` from SQL NULL.

use std::fmt;

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use serde_json::{Number, Value as Json};

use crate::{JsonObject, Numeric};

const RAW_KEY: &str = "$json";
/// A deeper value is raw, so that a message around it stays below the usual limit of 128 levels.
const DEPTH_MAX: usize = 100;
/// JSON lacks these numbers, so only a parameter of a number type accepts their raw values.
pub(crate) const NON_FINITE_TEXTS: [&str; 3] = ["NaN", "Infinity", "-Infinity"];

/// The raw value that stands for `text`.
pub fn create_raw_json(text: &str) -> Json {
    Json::Object(JsonObject::from_iter([(RAW_KEY.to_owned(), text.into())]))
}

/// The text that `json` stands for, if it is a raw value.
pub fn get_raw_json(json: &Json) -> Option<&str> {
    json.as_object().and_then(get_raw_text)
}

pub(crate) fn get_raw_text(object: &JsonObject) -> Option<&str> {
    (object.len() == 1).then(|| object.get(RAW_KEY)?.as_str())?
}

/// Parses JSON, with a raw value for each part that `serde_json::from_str` would change.
pub fn parse_json(text: &str) -> serde_json::Result<Json> {
    Ok(Embedding { is_document: false, keeps_zeros: true }.embed(serde_json::from_str(text)?, 0))
}

/// The JSON form of a `json` or `jsonb` document. With `keeps_zeros`, `12.50` is raw too.
pub(crate) fn embed_document(text: &str, keeps_zeros: bool) -> Json {
    match serde_json::from_str::<&RawValue>(text) {
        Ok(raw) if raw.get() != "null" => {
            Embedding { is_document: true, keeps_zeros }.embed(raw, 0)
        }
        _ => create_raw_json(text),
    }
}

#[derive(Clone, Copy)]
struct Embedding {
    /// An object that looks like a raw value is data.
    is_document: bool,
    keeps_zeros: bool,
}

impl Embedding {
    fn embed(self, raw: &RawValue, depth: usize) -> Json {
        self.parse(raw.get(), depth).unwrap_or_else(|| create_raw_json(raw.get()))
    }

    fn parse(self, text: &str, depth: usize) -> Option<Json> {
        match text.as_bytes().first()? {
            b'[' | b'{' if depth == DEPTH_MAX => None,
            b'[' => {
                let elements: Vec<&RawValue> = serde_json::from_str(text).ok()?;
                Some(elements.into_iter().map(|raw| self.embed(raw, depth + 1)).collect())
            }
            b'{' => {
                let mut object = JsonObject::new();
                let members = serde_json::Deserializer::from_str(text).deserialize_map(Members);
                for (key, raw) in members.ok()? {
                    // serde_json gives its own meaning to such keys.
                    if key.starts_with("$serde_json::")
                        || object.insert(key, self.embed(raw, depth + 1)).is_some()
                    {
                        return None;
                    }
                }
                (!self.is_document || get_raw_text(&object).is_none()).then_some(object.into())
            }
            b'-' | b'0'..=b'9' => parse_number(text, self.keeps_zeros).map(Json::Number),
            _ => serde_json::from_str(text).ok(),
        }
    }
}

/// `None` if a `Number` has another value, or with `keeps_zeros` another scale.
fn parse_number(text: &str, keeps_zeros: bool) -> Option<Number> {
    let number: Number = text.parse().ok()?;
    let printed = number.to_string();
    let is_same = || {
        let (printed, original) = (Numeric::parse(&printed)?, Numeric::parse(text)?);
        Some(if keeps_zeros { printed == original } else { printed.compare(&original).is_eq() })
    };
    (printed == text || is_same()?).then_some(number)
}

/// Reads every member of an object, whereas a map keeps one per key.
struct Members;

impl<'de> Visitor<'de> for Members {
    type Value = Vec<(String, &'de RawValue)>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).collect()
    }
}

pub(crate) fn is_number(text: &str) -> bool {
    text.starts_with(|first: char| first == '-' || first.is_ascii_digit())
}

/// Prints `json` on one line, with the digits of each raw number in place of its raw value.
pub fn format_json(json: &Json) -> String {
    let is_spliced = |text: &str| is_number(text) && !text.contains(char::is_whitespace);
    serde_json::to_string(&Spliced(json, &is_spliced)).unwrap_or_else(|_| json.to_string())
}

/// The text of the document that `json` stands for. Fails if a raw value is not JSON.
pub(crate) fn format_document(json: &Json) -> serde_json::Result<String> {
    match get_raw_json(json) {
        Some(text) => Ok(text.to_owned()),
        None => serde_json::to_string(&Spliced(json, &|_| true)),
    }
}

/// Serializes as their text the raw values that the function accepts.
struct Spliced<'a>(&'a Json, &'a dyn Fn(&str) -> bool);

impl serde::Serialize for Spliced<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self(json, is_spliced) = *self;
        match (get_raw_json(json).filter(|text| is_spliced(text)), json) {
            (Some(text), _) => serde_json::from_str::<&RawValue>(text)
                .map_err(serde::ser::Error::custom)?
                .serialize(serializer),
            (None, Json::Array(elements)) => {
                serializer.collect_seq(elements.iter().map(|element| Self(element, is_spliced)))
            }
            (None, Json::Object(members)) => serializer
                .collect_map(members.iter().map(|(key, item)| (key, Self(item, is_spliced)))),
            (None, _) => json.serialize(serializer),
        }
    }
}

/// Replaces each raw value with its `serde_json::Value`, where that has the same value.
pub fn simplify_json(json: &mut Json) {
    if let Some(text) = get_raw_json(json).filter(|text| NON_FINITE_TEXTS.contains(text)) {
        *json = text.into();
    } else if let Some(Ok(raw)) = get_raw_json(json).map(serde_json::from_str::<&RawValue>) {
        *json = embed_document(raw.get(), false);
    } else if let Json::Array(elements) = json {
        elements.iter_mut().for_each(simplify_json);
    } else if let Json::Object(members) = json {
        members.values_mut().for_each(simplify_json);
    }
}
