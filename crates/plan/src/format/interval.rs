//! Interval text in PostgreSQL's default style: `1 year 2 mons -3 days +04:05:06.7`.

use super::datetime::{format_date, format_time, parse_duration, parse_infinity, parse_quantity};
use crate::Value;
use crate::calendar::{INFINITE_INTERVAL, MICROSECONDS_PER_SECOND, NEGATIVE_INFINITE_INTERVAL};

pub fn format_interval(months: i32, days: i32, microseconds: i64) -> String {
    if [INFINITE_INTERVAL, NEGATIVE_INFINITE_INTERVAL].contains(&(months, days, microseconds)) {
        return format_date(days);
    }
    let mut parts = Vec::new();
    // A positive part that follows a negative one has an explicit sign.
    let mut positive_sign = "";
    for (count, unit) in [(months / 12, "year"), (months % 12, "mon"), (days, "day")] {
        if count != 0 {
            let sign = if count > 0 { positive_sign } else { "" };
            parts.push(format!("{sign}{count} {unit}{}", if count == 1 { "" } else { "s" }));
            positive_sign = if count < 0 { "+" } else { "" };
        }
    }
    if parts.is_empty() || microseconds != 0 {
        let sign = if microseconds < 0 { "-" } else { positive_sign };
        parts.push(format!("{sign}{}", format_time(microseconds)));
    }
    parts.join(" ")
}

pub fn parse_interval(text: &str) -> Option<Value> {
    if let Some(is_positive) = parse_infinity(text) {
        let (months, days, microseconds) =
            if is_positive { INFINITE_INTERVAL } else { NEGATIVE_INFINITE_INTERVAL };
        return Some(Value::Interval { months, days, microseconds });
    }
    let (mut months, mut days, mut microseconds) = (0_i128, 0_i128, 0_i128);
    let mut tokens = text.split_ascii_whitespace().peekable();
    tokens.peek()?;
    while let Some(token) = tokens.next() {
        let sign = if token.starts_with('-') { -1 } else { 1 };
        let token = token.strip_prefix(['+', '-']).unwrap_or(token);
        if token.contains(':') {
            microseconds = microseconds.checked_add(sign * parse_duration(token)?)?;
            continue;
        }
        let (quantity, unit) = match token.find(|character: char| character.is_ascii_alphabetic()) {
            Some(index) => token.split_at(index),
            None => (token, tokens.next()?),
        };
        // A fraction of a day or more would carry into the smaller fields.
        let is_integer = !quantity.contains('.');
        let (field, unit) = match unit.to_ascii_lowercase().as_str() {
            "y" | "yr" | "yrs" | "year" | "years" if is_integer => (&mut months, 12),
            "mon" | "mons" | "month" | "months" if is_integer => (&mut months, 1),
            "w" | "week" | "weeks" if is_integer => (&mut days, 7),
            "d" | "day" | "days" if is_integer => (&mut days, 1),
            "h" | "hr" | "hrs" | "hour" | "hours" => {
                (&mut microseconds, 3600 * MICROSECONDS_PER_SECOND)
            }
            "m" | "min" | "mins" | "minute" | "minutes" => {
                (&mut microseconds, 60 * MICROSECONDS_PER_SECOND)
            }
            "s" | "sec" | "secs" | "second" | "seconds" => {
                (&mut microseconds, MICROSECONDS_PER_SECOND)
            }
            "ms" | "millisecond" | "milliseconds" => (&mut microseconds, 1000),
            "us" | "microsecond" | "microseconds" if is_integer => (&mut microseconds, 1),
            _ => return None,
        };
        *field = field.checked_add(sign * parse_quantity(quantity, unit)?)?;
    }
    Some(Value::Interval {
        months: months.try_into().ok()?,
        days: days.try_into().ok()?,
        microseconds: microseconds.try_into().ok()?,
    })
}
