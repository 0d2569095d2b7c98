//! Finds the state of the database from which the arguments of a new mutation may come.

use std::sync::Arc;

use muster_overlay::Mutation;
use muster_plan::Value;
use muster_protocol::Position;
use serde_json::Value as Json;

use super::Queries;
use crate::query::{Confirmed, Query};
use crate::{QueryId, QueryResult};

/// An application can close a list when it opens the form for one of its rows.
const CLOSED_RESULT_COUNT_MAX: usize = 4;

/// Whether `value` or an element of it meets `predicate`.
fn has_scalar(value: &Value, predicate: &impl Fn(&Value) -> bool) -> bool {
    match value {
        Value::Array(elements) => elements.iter().any(|element| has_scalar(element, predicate)),
        _ => predicate(value),
    }
}

/// Whether `text` is a whole key or string of `json`, or the JSON form of any of its values.
/// A document that exceeds the parser's limits may have any value.
fn has_json_value(json: &str, text: &str) -> bool {
    let Ok(root) = serde_json::from_str::<Json>(json) else { return true };
    let parsed = serde_json::from_str::<Json>(text).ok();
    let number = parsed.as_ref().and_then(Json::as_f64);
    let mut nodes = vec![&root];
    while let Some(node) = nodes.pop() {
        if Some(node) == parsed.as_ref() || number.is_some() && node.as_f64() == number {
            return true;
        }
        match node {
            Json::String(string) if string == text => return true,
            Json::Object(members) if members.contains_key(text) => return true,
            Json::Object(members) => nodes.extend(members.values()),
            Json::Array(elements) => nodes.extend(elements),
            _ => {}
        }
    }
    false
}

/// Whether an application may have taken `argument` from `shown`, or from within it.
fn may_come_from(argument: &Value, shown: &Value) -> bool {
    match (argument, shown) {
        (Value::Json(_), _) | (Value::Numeric(_), Value::Json(_)) => true,
        (Value::Int(number), Value::Json(json)) => has_json_value(json, &number.to_string()),
        (Value::Text(text), Value::Json(json)) => has_json_value(json, text),
        (Value::Int(number), Value::Text(text)) | (Value::Text(text), Value::Int(number)) => {
            text.parse() == Ok(*number)
        }
        (Value::Int(_) | Value::Numeric(_) | Value::Text(_), _) => argument == shown,
        _ => false,
    }
}

/// The key of a query, its last result, and the result of [`Queries::find_complete_position`].
pub(super) type ClosedResult = (String, Arc<QueryResult>, Option<Position>);

impl Queries {
    /// A position of which `result`, the last one of `query`, lacks no commit.
    fn find_complete_position(&self, query: &Query, result: &QueryResult) -> Option<Position> {
        let version = self.get_shown_version(query);
        let input_ids = version.confirmed.is_none().then(|| version.list_input_ids());
        let inputs = input_ids.iter().flatten().map(|id| &self.by_id[id]);
        let memberships =
            inputs.chain([query]).filter_map(|query| self.get_source(query).confirmed.as_ref());
        let positions = memberships.map(Confirmed::get_complete_position);
        positions.min_by_key(|position| (position.epoch, position.lsn)).or(result.position)
    }

    pub(super) fn record_closed_result(&mut self, id: QueryId, result: Arc<QueryResult>) {
        let query = &self.by_id[&id];
        let (key, position) = (query.key.clone(), self.find_complete_position(query, &result));
        self.closed_results.retain(|(closed_key, ..)| *closed_key != key);
        self.closed_results.truncate(CLOSED_RESULT_COUNT_MAX - 1);
        self.closed_results.insert(0, (key, result, position));
    }

    /// The newest position, unless an open or lately closed result of another epoch has an argument.
    pub fn find_shown_position(&self, mutation: &Mutation) -> Option<Position> {
        let newest = self.store.load_newest_checkpoint().ok().map(|checkpoint| checkpoint.position);
        let is_older =
            |position: Position| Some(position.epoch) != newest.map(|newest| newest.epoch);
        let is_argument = |shown: &Value| {
            (mutation.plan.parameters.iter().zip(&mutation.parameters)).any(|(parameter, value)| {
                !parameter.is_claim && has_scalar(value, &|item| may_come_from(item, shown))
            })
        };
        let has_argument = |row: &[Value]| row.iter().any(|item| has_scalar(item, &is_argument));
        let older = self.iter_shown_results().filter_map(|(result, position)| {
            // The application may have read the pages of a large set that `rows` omits.
            (is_older(position)
                && (result.large_set.is_some() && result.row_count > result.rows.len() as u64
                    || result.rows.iter_rows().any(|row| has_argument(row.get_values()))))
            .then_some(position)
        });
        older.max_by_key(|item| (item.epoch, item.lsn)).or(newest)
    }

    /// The epoch and the LSN up to which no open or lately closed result lacks a commit. An application can compute a version from any of them.
    pub fn find_oldest_position(&self) -> Option<(u64, u64)> {
        let positions = (self.by_id.values())
            .filter_map(|query| self.find_complete_position(query, query.shown.as_ref()?))
            .chain(self.iter_closed_results().filter_map(|(.., position)| *position));
        positions.map(|position| (position.epoch, position.lsn)).min()
    }

    fn iter_closed_results(&self) -> impl Iterator<Item = &ClosedResult> {
        self.closed_results.iter().filter(|(key, ..)| {
            self.ids_by_key.get(key).is_none_or(|id| self.by_id[id].shown.is_none())
        })
    }

    /// The open and lately closed results, with their positions.
    fn iter_shown_results(&self) -> impl Iterator<Item = (&Arc<QueryResult>, Position)> {
        // A checkpoint that changes no row does not replace the result.
        let open = self.by_id.values().filter_map(|query| {
            let (result, confirmed) =
                (query.shown.as_ref()?, self.get_source(query).confirmed.as_ref());
            Some((
                result,
                confirmed.map(|confirmed| confirmed.checkpoint.position).or(result.position),
            ))
        });
        let closed = self.iter_closed_results().map(|(_, result, _)| (result, result.position));
        let results = open.chain(closed);
        results.filter_map(|(result, position)| Some((result, position?)))
    }
}

#[cfg(test)]
mod tests {
    use super::has_json_value;

    #[test]
    fn argument_matches_only_a_whole_json_value() {
        let json = r#"{"code": "A1200", "7": [{"id": 31.0}, "45", "say \"new\"", [1, 2000]]}"#;
        for text in ["code", "A1200", "7", "31", "45", r#"say "new""#, "[1,2000]"] {
            assert!(has_json_value(json, text), "{text}");
        }
        for text in ["cod", "A", "1200", "2", "3", "4", "new", ""] {
            assert!(!has_json_value(json, text), "{text}");
        }
        assert!(has_json_value("[1e999]", "2"));
    }
}
