//! `extract`, `date_part`, `date_trunc`, `to_char` and `AT TIME ZONE`, with the session in UTC.

use crate::calendar::*;
use crate::{Numeric, SqlCall, Type, Value, cast_value};

const MINUTE: i64 = 60 * MICROSECONDS_PER_SECOND;
const HOUR: i64 = 60 * MINUTE;
const DAYS_FROM_1970_TO_2000: i64 = 10_957;
/// The patterns of `to_char`, each with its field and its number of digits.
const PATTERNS: [(&str, &str, usize); 11] = [
    ("YYYY", "year", 4),
    ("IYYY", "isoyear", 4),
    ("IW", "week", 2),
    ("Q", "quarter", 1),
    ("MM", "month", 2),
    ("DD", "day", 2),
    ("HH24", "hour", 2),
    ("MI", "minute", 2),
    ("SS", "second", 2),
    ("MS", "fraction in milliseconds", 3),
    ("US", "fraction in microseconds", 6),
];

pub fn apply_function(call: &SqlCall, left: &Value, right: &Value) -> Option<Value> {
    match (&*call.name, left, right) {
        (_, Value::Null, _) | (_, _, Value::Null) => Some(Value::Null),
        ("to_char", time, Value::Text(template)) => {
            format_timestamp(get_timestamp(time)?, template)
        }
        ("timezone", Value::Text(zone), Value::Timestamp(_)) => {
            zone.eq_ignore_ascii_case("UTC").then(|| right.clone())
        }
        ("date_trunc", Value::Text(unit), time) => {
            truncate_timestamp(&unit.to_lowercase(), get_timestamp(time)?)
        }
        ("extract" | "date_part", Value::Text(field), time) => {
            let number = Value::Numeric(extract_field(&field.to_lowercase(), time)?);
            cast_value(number, &Type::Numeric(None), &call.result_type).ok()
        }
        _ => None,
    }
}

/// The microseconds of a timestamp, or of the start of a date.
pub fn get_timestamp(value: &Value) -> Option<i64> {
    match value {
        Value::Timestamp(microseconds) => Some(*microseconds),
        Value::Date(_) => {
            get_timestamp(&cast_value(value.clone(), &Type::Date, &Type::Timestamp).ok()?)
        }
        _ => None,
    }
}

/// The day number and the time of day, unless the timestamp is infinite or before the year 2.
fn split_common_timestamp(microseconds: i64) -> Option<(i64, i64)> {
    let (days, time) = split_timestamp(microseconds);
    (TIMESTAMP_RANGE.contains(&microseconds) && days >= join_date(2, 1, 1)).then_some((days, time))
}

/// 0 for a Monday. Day 0 is a Saturday.
fn get_weekday(days: i64) -> i64 {
    (days + 5).rem_euclid(7)
}

/// A field of a timestamp. `second` has no fraction.
fn get_field(field: &str, (days, time): (i64, i64)) -> Option<i64> {
    let (year, month, day) = split_date(days);
    // An ISO week belongs to the year of its Thursday.
    let thursday = days - get_weekday(days) + 3;
    Some(match field {
        "year" => year,
        "quarter" => (month + 2) / 3,
        "month" => month,
        "day" => day,
        "fraction in milliseconds" => time % MICROSECONDS_PER_SECOND / 1000,
        "fraction in microseconds" => time % MICROSECONDS_PER_SECOND,
        "doy" => days - join_date(year, 1, 1) + 1,
        "dow" => (get_weekday(days) + 1) % 7,
        "isodow" => get_weekday(days) + 1,
        "isoyear" => split_date(thursday).0,
        "week" => (thursday - join_date(split_date(thursday).0, 1, 1)) / 7 + 1,
        _ => get_time_field(field, time)?,
    })
}

fn get_time_field(field: &str, microseconds: i64) -> Option<i64> {
    match field {
        "hour" => Some(microseconds / HOUR),
        "minute" => Some(microseconds % HOUR / MINUTE),
        "second" => Some(microseconds % MINUTE / MICROSECONDS_PER_SECOND),
        _ => None,
    }
}

fn extract_field(field: &str, value: &Value) -> Option<Numeric> {
    let create_seconds = |microseconds| Numeric::from_small(microseconds, 6);
    let (months, days, microseconds) = match *value {
        Value::Interval { months, days, microseconds } => {
            (i64::from(months), i64::from(days), microseconds)
        }
        Value::Time(microseconds) => (0, 0, microseconds),
        _ => {
            let (days, time) = split_common_timestamp(get_timestamp(value)?)?;
            let epoch_days = days + DAYS_FROM_1970_TO_2000;
            return match (field, value) {
                ("epoch", Value::Date(_)) => Some((epoch_days * 86_400).into()),
                ("epoch", _) => {
                    create_seconds(epoch_days.checked_mul(MICROSECONDS_PER_DAY)?.checked_add(time)?)
                }
                ("second", _) => create_seconds(time % MINUTE),
                _ => get_field(field, (days, time)).map(Numeric::from),
            };
        }
    };
    match field {
        _ if microseconds.unsigned_abs() >= i64::MAX as u64 => None,
        "epoch" => {
            // A year has 365.25 days, and a month 30.
            let quarter_days = months / 12 * 1461 + (months % 12 * 30 + days) * 4;
            let whole_days = quarter_days.checked_mul(MICROSECONDS_PER_DAY / 4)?;
            create_seconds(whole_days.checked_add(microseconds)?)
        }
        "year" => Some((months / 12).into()),
        "month" => Some((months % 12).into()),
        "day" => Some(days.into()),
        "second" => create_seconds(microseconds % MINUTE),
        _ => get_time_field(field, microseconds).map(Numeric::from),
    }
}

fn truncate_timestamp(unit: &str, microseconds: i64) -> Option<Value> {
    let (days, time) = split_common_timestamp(microseconds)?;
    let (year, month, _) = split_date(days);
    let (days, time) = match unit {
        "year" => (join_date(year, 1, 1), 0),
        "quarter" => (join_date(year, month - (month - 1) % 3, 1), 0),
        "month" => (join_date(year, month, 1), 0),
        "week" => (days - get_weekday(days), 0),
        "day" => (days, 0),
        "hour" => (days, time - time % HOUR),
        "minute" => (days, time - time % MINUTE),
        "second" => (days, time - time % MICROSECONDS_PER_SECOND),
        "millisecond" | "milliseconds" => (days, time - time % 1000),
        _ => return None,
    };
    join_timestamp(days, time).map(Value::Timestamp)
}

/// Supports [`PATTERNS`], with a separator or a quoted text between any two.
fn format_timestamp(microseconds: i64, mut template: &str) -> Option<Value> {
    let (timestamp, mut text) = (split_common_timestamp(microseconds)?, String::new());
    while !template.is_empty() {
        if let Some(quoted) = template.strip_prefix('"') {
            let literal;
            (literal, template) = quoted.split_once('"').filter(|parts| !parts.0.contains('\\'))?;
            text += literal;
        } else if let Some(rest) = template.strip_prefix(['-', '/', ':', '.', ' ']) {
            text += &template[..1];
            template = rest;
        } else {
            let (pattern, field, width) =
                PATTERNS.into_iter().find(|(pattern, ..)| template.starts_with(pattern))?;
            text += &format!("{:0width$}", get_field(field, timestamp)?);
            // A following letter can make it another pattern, such as DDD or SSSS.
            template = Some(&template[pattern.len()..])
                .filter(|rest| !rest.starts_with(pattern.chars().last().unwrap_or_default()))?;
        }
    }
    (!text.is_empty()).then(|| Value::Text(text.into()))
}
