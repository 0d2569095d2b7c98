//! Results as JSON that `JSON.parse` reads without loss. `sdks/web/src/messages.ts` declares these forms.

use std::collections::HashMap;
use std::sync::Arc;

use muster_plan::{Name, Type, Value};
use serde_json::{Value as Json, json};

use crate::{Diff, QueryId, QueryResult, QueryStatus, ResultChange, Row};

/// A JavaScript string has at most 512 MB, and the rows of one change travel in one.
const CHANGE_SIZE_MAX: usize = 256 << 20;
/// As for a large set with too many rows.
const PREFIX_ROW_COUNT: usize = 100;

/// Formats results, of which the tabs get only the first rows if all would be too large.
#[derive(Default)]
pub struct ResultFormatter {
    /// The queries whose tabs may lack rows, with the row count at which they were too large.
    cut_row_counts: HashMap<QueryId, usize>,
}

impl ResultFormatter {
    /// `result` as a change that replaces all rows.
    pub fn format_result(&mut self, result: &QueryResult) -> Json {
        let (id, rows) = (result.query_id, &*result.rows);
        if self.cut_row_counts.get(&id).is_none_or(|&count| rows.len() < count) {
            if let Some(change) = format_rows(result, rows) {
                return change;
            }
            self.cut_row_counts.insert(id, rows.len());
        }
        let mut change = ((0..=PREFIX_ROW_COUNT.ilog2() + 1)
            .map(|shift| PREFIX_ROW_COUNT >> shift))
        .find_map(|count| format_rows(result, &rows[..count.min(rows.len())]))
        .expect("the last count is 0");
        change["state"]["isComplete"] = false.into();
        change
    }

    /// Returns `None` for the first result of a query, which its response has already delivered.
    pub fn format_change(&mut self, change: &ResultChange) -> Option<Json> {
        let ResultChange { result, previous } = change;
        previous.as_ref()?;
        let diff = (!self.cut_row_counts.contains_key(&result.query_id))
            .then(|| format_diff(result, &result.rows, change.compute_diff()));
        Some(diff.flatten().unwrap_or_else(|| self.format_result(result)))
    }
}

/// Some or all rows of `result`, as a change that replaces all rows. `None` if they are too large.
pub fn format_rows(result: &QueryResult, rows: &[Arc<Row>]) -> Option<Json> {
    let diff = Diff { added: (0..rows.len()).collect(), ..Diff::default() };
    let mut change = format_diff(result, rows, diff)?;
    change["isReplacement"] = true.into();
    Some(change)
}

fn format_diff(result: &QueryResult, rows: &[Arc<Row>], diff: Diff) -> Option<Json> {
    let Diff { mut removed, mut added, changed } = diff;
    removed.extend(changed.iter().map(|(previous_index, _)| previous_index));
    added.extend(changed.iter().map(|(_, index)| index));
    added.sort_unstable();
    let mut size = 0;
    let format_insertion = |index: usize| {
        let row = format_row(&result.columns, &rows[index]);
        size += get_size_bound(&row);
        (size <= CHANGE_SIZE_MAX).then(|| Json::from(vec![index.into(), row]))
    };
    let mut change = json!({
        "queryId": result.query_id,
        "state": format_state(result),
        "columns": format_columns(&result.columns),
        "removed": removed,
    });
    change["inserted"] = added.into_iter().map(format_insertion).collect::<Option<_>>()?;
    Some(change)
}

/// At least the length of `json` as text.
fn get_size_bound(json: &Json) -> usize {
    let get_text_size = |text: &str| {
        let is_escaped = |byte: &u8| matches!(byte, 0..0x20 | b'"' | b'\\');
        text.len() + 5 * text.bytes().filter(is_escaped).count() + 4
    };
    match json {
        Json::String(text) => get_text_size(text),
        Json::Array(elements) => 3 + elements.iter().map(get_size_bound).sum::<usize>(),
        Json::Object(members) => {
            let sizes = members.iter().map(|(key, item)| get_text_size(key) + get_size_bound(item));
            3 + sizes.sum::<usize>()
        }
        _ => 25,
    }
}

fn format_state(result: &QueryResult) -> Json {
    let mut state = match &result.status {
        QueryStatus::Loading => json!({"status": "loading"}),
        QueryStatus::Hidden => json!({"status": "hidden"}),
        QueryStatus::Stale { confirmed_at_ms } => {
            json!({"status": "stale", "confirmedAtMs": confirmed_at_ms})
        }
        QueryStatus::Current => json!({"status": "current"}),
        QueryStatus::Error { message } => json!({"status": "error", "error": message}),
    };
    state["isComplete"] = result.is_complete.into();
    state["hasMoreRows"] = result.has_more_rows.into();
    state["isAwaitingConfirmation"] = result.is_awaiting_confirmation.into();
    state["rowCount"] = result.row_count.into();
    if let Some(set) = result.large_set {
        state["revision"] = set.revision.into();
    }
    state
}

fn format_columns(columns: &[(Name, Type)]) -> Json {
    let get_conversion = |value_type: &Type| match value_type.get_scalar_type() {
        Type::Int8 => "bigint",
        Type::Float4 | Type::Float8 => "float",
        Type::Bytes => "bytes",
        Type::Json | Type::Jsonb => "json",
        _ => "none",
    };
    columns.iter().map(|(name, value_type)| json!([name, get_conversion(value_type)])).collect()
}

/// The key, the values, the indexes of the unknown values if there are any, and for a row with
/// pending writes both those and the indexes of its predicted values, and `true` if its rank is unknown.
fn format_row(columns: &[(Name, Type)], row: &Row) -> Json {
    let values = row.read_values();
    let typed_values = values.iter().zip(columns);
    let mut parts: Vec<Json> = vec![
        hex::encode(row.get_key()).into(),
        typed_values.map(|(value, (_, value_type))| format_value(value, value_type)).collect(),
    ];
    if row.has_pending_writes() || values.contains(&Value::Unknown) {
        parts.push((0..values.len()).filter(|&index| values[index] == Value::Unknown).collect());
    }
    if row.has_pending_writes() {
        parts.push(row.iter_provisional_columns().collect());
    }
    if row.has_unknown_rank() {
        parts.push(true.into());
    }
    parts.into()
}

fn format_value(value: &Value, value_type: &Type) -> Json {
    match (value, value_type) {
        (Value::Int(value), Type::Int8) => value.to_string().into(),
        (Value::Array(elements), Type::Array(element_type)) => {
            elements.iter().map(|element| format_value(element, element_type)).collect()
        }
        // `JSON.stringify`, by which the page compares rows, prints -0 as 0.
        (Value::Float(value), _) if *value == 0.0 && value.is_sign_negative() => "-0".into(),
        (Value::Json(_), _) => {
            let mut document = value.to_exact_json(value_type);
            protect_numbers(&mut document, true);
            document
        }
        _ => value.to_json(value_type),
    }
}

/// Makes a raw value of each integer that `JSON.parse` would round, and with `keeps_zeros` of
/// each number such as `1.0`.
pub fn protect_numbers(json: &mut Json, keeps_zeros: bool) {
    match json {
        Json::Number(number) => {
            let is_changed = match number.as_i128() {
                Some(integer) => integer.unsigned_abs() >= 1 << 53,
                None => keeps_zeros && number.to_string().ends_with(".0"),
            };
            if is_changed {
                *json = muster_plan::create_raw_json(&number.to_string());
            }
        }
        Json::Array(elements) => {
            elements.iter_mut().for_each(|element| protect_numbers(element, keeps_zeros))
        }
        Json::Object(members) => {
            members.values_mut().for_each(|member| protect_numbers(member, keeps_zeros))
        }
        _ => {}
    }
}
