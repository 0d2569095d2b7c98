//! Finds the state of the database from which the arguments of a new mutation may come.

use std::sync::Arc;

use muster_overlay::Mutation;
use muster_plan::{Action, QueryPlan, Table, Value};
use muster_protocol::Position;

use super::Queries;
use crate::{QueryId, QueryResult};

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

/// Whether the first `column_count` fields of `plan` may have a column of `table` without its row's key.
fn may_omit_key(plan: &QueryPlan, column_count: usize, table: &Table) -> bool {
    let original = plan.restore_hashed_tables();
    let sources = &original.as_ref().unwrap_or(plan).sources;
    let has_root_key = plan.key_fields.iter().all(|&index| index < column_count);
    plan.parent.is_some()
        || sources.iter().skip(has_root_key.into()).any(|own| own.table.name == table.name)
}

impl Queries {
    /// `None` for a composed query.
    fn get_shown_plan(&self, id: QueryId) -> Option<&Arc<QueryPlan>> {
        let version = self.get_shown_version(&self.by_id[&id]);
        Some(&version.get_shown_binding().filter(|_| version.get_shown_composed().is_none())?.plan)
    }

    /// The key values of the targets whose rows in `result` may have given `mutation` a version.
    /// `None` if any row may have.
    fn list_version_keys(
        &self,
        mutation: &Mutation,
        (query_key, result, plan): (&str, &QueryResult, Option<&Arc<QueryPlan>>),
    ) -> Option<Vec<Value>> {
        let statements = mutation.plan.statements.iter().filter(|own| own.action != Action::Insert);
        statements.clone().next()?;
        let is_claim = |value: &Value| {
            (mutation.plan.parameters.iter().zip(&mutation.parameters))
                .any(|(parameter, own)| parameter.is_claim && own == value)
        };
        let mut values = Vec::new();
        for statement in statements {
            let (table, key) =
                statement.get_table().zip(statement.evaluate_key(&mutation.parameters))?;
            // A guard can read another row's version, and a result can omit the key.
            if statement.create_outline(&mutation.plan.parameters).relations.len() > 1 {
                return None;
            } else if self.overlay.is_inserted_after(result.watermark, table, &key) {
                continue;
            }
            let omits_key = result.columns.iter().any(|own| is_version_name(&own.0))
                && plan.is_none_or(|own| may_omit_key(own, result.columns.len(), table));
            if omits_key || key.iter().any(|own| may_name_row(query_key, own) || is_claim(own)) {
                return None;
            }
            values.extend(key);
        }
        Some(values)
    }

    pub(super) fn record_closed_result(&mut self, id: QueryId, result: Arc<QueryResult>) {
        let (key, plan) = (self.by_id[&id].key.clone(), self.get_shown_plan(id).cloned());
        self.closed_results.retain(|(own, ..)| *own != key);
        self.closed_results.truncate(CLOSED_RESULT_COUNT_MAX - 1);
        self.closed_results.insert(0, (key, result, plan));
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
        let open = self.by_id.iter().filter_map(|(&id, query)| {
            Some((&query.key, query.shown.as_ref()?, self.get_shown_plan(id)))
        });
        let closed = self.closed_results.iter().filter(|(key, ..)| {
            self.ids_by_key.get(key).is_none_or(|id| self.by_id[id].shown.is_none())
        });
        let older = open
            .chain(closed.map(|(key, result, plan)| (key, result, plan.as_ref())))
            .filter_map(|(key, result, plan)| {
                let position =
                    result.position.filter(|own| Some(own.epoch) != newest.map(|own| own.epoch))?;
                let version_keys = self.list_version_keys(mutation, (key, result, plan));
                let has_argument = |row: &[Value]| {
                    let has_match = |is_version| {
                        row.iter().any(|own| has_scalar(own, &|own| is_argument(own, is_version)))
                    };
                    has_match(false)
                        || version_keys
                            .as_ref()
                            .is_none_or(|keys| keys.iter().any(|own| row.contains(own)))
                            && has_match(true)
                };
                // The application may have read the pages of a large set that `rows` omits.
                (result.large_set.is_some() && result.row_count > result.rows.len() as u64
                    || result.rows.iter_rows().any(|row| has_argument(row.get_values())))
                .then_some(position)
            });
        older.max_by_key(|own| (own.epoch, own.lsn)).or(newest)
    }
}
