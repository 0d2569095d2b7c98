//! The text of a settings file, and the ranges of its numbers.

use serde::de::Error as _;
use serde_json::Value as Json;
use toml::{Table, Value};

/// The most that a key with this suffix may be. For any other it is 2^30. Each is far above any
/// useful value, and low enough that no product or deadline computed from it overflows.
const MAXIMUMS: [(&str, u64); 8] = [
    ("_days", 36_500),
    ("partition_count", super::PARTITION_COUNT_MAX as u64),
    ("_per_s", 10_000_000),
    ("_mb", 1 << 24),
    ("_ms", 365 * 86_400_000),
    ("_s", 365 * 86_400),
    ("_connection_count", 10_000),
    ("_build_count", 10_000),
];
/// The least that these keys may be. For any other it is 1.
const MINIMUMS: [(&str, u64); 9] = [
    ("attachments.orphan_retention_days", 0),
    ("auth.leeway_s", 0),
    ("auth.pause_s_max", 0),
    ("limits.audit_interval_ms", 0),
    ("limits.push_memory_mb", 16),
    ("limits.set_row_count", 0),
    ("limits.stream_lag_ms_max", 0),
    ("limits.subject_set_count_max", 0),
    ("set_snapshots.size_mb", 0),
];

/// Parses TOML whose keys may have any letter case.
pub fn parse_settings(text: &str) -> Result<Table, toml::de::Error> {
    fold_keys(text.parse()?)
}

fn fold_keys(table: Table) -> Result<Table, toml::de::Error> {
    let mut folded = Table::new();
    for (key, value) in table {
        let value = match value {
            Value::Table(inner) => Value::Table(fold_keys(inner)?),
            other => other,
        };
        if folded.insert(key.to_ascii_lowercase(), value).is_some() {
            return Err(toml::de::Error::custom(format!("the key `{key}` is set twice")));
        }
    }
    Ok(folded)
}

/// Checks every number in `value`, which is the setting or the table at `path`.
pub(super) fn check_numbers(path: &str, value: &Json) -> Result<(), String> {
    if let Json::Object(table) = value {
        return table
            .iter()
            .try_for_each(|(key, value)| check_numbers(&format!("{path}.{key}"), value));
    }
    let Some(number) = value.as_u64() else { return Ok(()) };
    let limit = MAXIMUMS.iter().find(|(suffix, _)| path.ends_with(suffix));
    let maximum = limit.map_or(1 << 30, |(_, maximum)| *maximum);
    let minimum = MINIMUMS.iter().find(|(key, _)| *key == path).map_or(1, |(_, minimum)| *minimum);
    match (minimum..=maximum).contains(&number) {
        true => Ok(()),
        false => Err(format!("{path} = {number} must be from {minimum} to {maximum}")),
    }
}
