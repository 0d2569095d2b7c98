//! Finds the state of the database from which the arguments of a new mutation may come.

use std::mem::discriminant;
use std::sync::Arc;

use muster_overlay::Mutation;
use muster_plan::{Action, Value};
use muster_protocol::Position;

use super::Queries;
use crate::QueryResult;

/// An application can close a list when it opens the form for one of its rows.
const CLOSED_RESULT_COUNT_MAX: usize = 4;

/// Whether `value` or an element of it meets `predicate`.
fn has_scalar(value: &Value, predicate: &impl Fn(&Value) -> bool) -> bool {
    match value {
        Value::Array(elements) => elements.iter().any(|own| has_scalar(own, predicate)),
        _ => predicate(value),
    }
}

/// Whether an application may have taken `argument` from `shown`, or from within it.
fn may_come_from(argument: &Value, shown: &Value) -> bool {
    match (argument, shown) {
        (Value::Json(_), _) | (Value::Numeric(_), Value::Json(_)) => true,
        (Value::Int(number), Value::Json(json)) => json.contains(&number.to_string()),
        (Value::Text(text), Value::Json(json)) => json.contains(&**text) || json.contains('\\'),
        (Value::Int(number), Value::Text(text)) | (Value::Text(text), Value::Int(number)) => {
            text.parse() == Ok(*number)
        }
        (Value::Int(_) | Value::Numeric(_) | Value::Text(_), _) => argument == shown,
        _ => false,
    }
}

fn is_version_name(name: &str) -> bool {
    ["version", "revision"].iter().any(|own| name.to_lowercase().ends_with(own))
}

/// Whether the arguments in `query_key` may name the row that has `value` in its key.
fn may_name_row(query_key: &str, value: &Value) -> bool {
    match value {
        Value::Uuid(bytes) => {
            let digits = format!("{:032x}", u128::from_be_bytes(*bytes));
            query_key.to_lowercase().replace('-', "").contains(&digits)
        }
        Value::Int(number) => query_key.contains(&number.to_string()),
        _ => true,
    }
}

impl Queries {
    /// Whether `mutation` may have taken a version from `row` of `result`. It must be a target's row.
    fn may_show_version(
        &self,
        mutation: &Mutation,
        (query_key, result): (&str, &QueryResult),
        row: &[Value],
    ) -> bool {
        let statements = mutation.plan.statements.iter().filter(|own| own.action != Action::Insert);
        let statements = Vec::from_iter(statements);
        statements.is_empty()
            || statements.into_iter().any(|statement| {
                let Some((table, key)) =
                    statement.get_table().zip(statement.evaluate_key(&mutation.parameters))
                else {
                    return true;
                };
                // A guard can read another row's version, and a result can omit the key.
                let has_other_rows =
                    statement.create_outline(&mutation.plan.parameters).relations.len() > 1;
                let omits_key = |value| {
                    row.iter().all(|own| discriminant(own) != discriminant(value))
                        && result.columns.iter().any(|own| is_version_name(&own.0))
                };
                let is_claim = |value| {
                    (mutation.plan.parameters.iter().zip(&mutation.parameters))
                        .any(|(parameter, own)| parameter.is_claim && own == value)
                };
                has_other_rows
                    || key.iter().any(|own| {
                        row.contains(own)
                            || may_name_row(query_key, own)
                            || omits_key(own)
                            || is_claim(own)
                    }) && !self.overlay.is_inserted_after(result.watermark, table, &key)
            })
    }

    pub(super) fn record_closed_result(&mut self, key: String, result: Arc<QueryResult>) {
        self.closed_results.retain(|(own, _)| *own != key);
        self.closed_results.truncate(CLOSED_RESULT_COUNT_MAX - 1);
        self.closed_results.insert(0, (key, result));
    }

    /// The newest position, unless an open or lately closed result of another epoch has an argument.
    pub fn find_shown_position(&self, mutation: &Mutation) -> Option<Position> {
        let newest = self.store.load_newest_checkpoint().ok().map(|own| own.position);
        let is_argument = |shown: &Value, is_version: bool| {
            (mutation.plan.parameters.iter().zip(&mutation.parameters)).any(|(parameter, value)| {
                !parameter.is_claim
                    && has_scalar(value, &|own| may_come_from(own, shown))
                    && is_version_name(&parameter.name) == is_version
            })
        };
        let open =
            self.by_id.values().filter_map(|query| Some((&query.key, query.shown.as_ref()?)));
        let closed = self.closed_results.iter().filter(|(key, _)| {
            self.ids_by_key.get(key).is_none_or(|id| self.by_id[id].shown.is_none())
        });
        let older =
            open.chain(closed.map(|(key, result)| (key, result))).filter_map(|(key, result)| {
                let position =
                    result.position.filter(|own| Some(own.epoch) != newest.map(|own| own.epoch))?;
                let has_argument = |row: &[Value]| {
                    let has_match = |is_version| {
                        row.iter().any(|own| has_scalar(own, &|own| is_argument(own, is_version)))
                    };
                    has_match(false)
                        || has_match(true) && self.may_show_version(mutation, (key, result), row)
                };
                // The application may have read the pages of a large set that `rows` omits.
                (result.large_set.is_some() && result.row_count > result.rows.len() as u64
                    || result.rows.iter_rows().any(|row| has_argument(row.get_values())))
                .then_some(position)
            });
        older.max_by_key(|own| (own.epoch, own.lsn)).or(newest)
    }
}
