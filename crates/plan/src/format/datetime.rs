//! ISO 8601 text of dates, times and timestamps.

use crate::calendar::*;

pub fn format_date(days: i32) -> String {
    match days {
        i32::MAX => "infinity".to_owned(),
        i32::MIN => "-infinity".to_owned(),
        _ => format_day(days.into(), ""),
    }
}

/// `separator` goes between the date and the time, and `zone` after the time.
pub fn format_timestamp(microseconds: i64, separator: char, zone: &str) -> String {
    match microseconds {
        i64::MAX => format_date(i32::MAX),
        i64::MIN => format_date(i32::MIN),
        _ => {
            let (days, time) = split_timestamp(microseconds);
            format_day(days, &format!("{separator}{}{zone}", format_time(time)))
        }
    }
}

fn format_day(days: i64, time: &str) -> String {
    let (year, month, day) = split_date(days);
    let (year, era) = if year > 0 { (year, "") } else { (1 - year, " BC") };
    format!("{year:04}-{month:02}-{day:02}{time}{era}")
}

/// The magnitude of `microseconds` as hours, minutes and seconds.
pub fn format_time(microseconds: i64) -> String {
    let seconds = (microseconds / MICROSECONDS_PER_SECOND).abs();
    let fraction = format!(".{:06}", (microseconds % MICROSECONDS_PER_SECOND).abs());
    let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
    format!("{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}

/// Whether `text` is an infinity, and if so whether it is the positive one.
pub fn parse_infinity(text: &str) -> Option<bool> {
    let unsigned = text.strip_prefix('-').unwrap_or(text);
    unsigned.eq_ignore_ascii_case("infinity").then_some(unsigned.len() == text.len())
}

pub fn parse_date(text: &str) -> Option<i32> {
    if let Some(is_positive) = parse_infinity(text) {
        return Some(if is_positive { i32::MAX } else { i32::MIN });
    }
    let (days, time) = parse_day(text)?;
    (time.is_none() && DATE_RANGE.contains(&days)).then_some(days as i32)
}

pub fn parse_time(text: &str) -> Option<i64> {
    parse_duration(text)?.try_into().ok().filter(|time| *time <= MICROSECONDS_PER_DAY)
}

/// What to do with the UTC offset of a timestamp.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OffsetRule {
    Require,
    ApplyIfPresent,
    Ignore,
}

pub fn parse_timestamp(text: &str, rule: OffsetRule) -> Option<i64> {
    if let Some(is_positive) = parse_infinity(text) {
        return Some(if is_positive { i64::MAX } else { i64::MIN });
    }
    let (days, time) = parse_day(text)?;
    let time = time.unwrap_or("00:00");
    let (time, zone) = time.split_at(time.find(['+', '-', 'Z', 'z', ' ']).unwrap_or(time.len()));
    let offset = match zone.trim_start() {
        "" if rule == OffsetRule::Require => return None,
        "" | "Z" | "z" | "UTC" => 0,
        zone => parse_offset(zone)?,
    };
    join_timestamp(days, parse_time(time)? - if rule == OffsetRule::Ignore { 0 } else { offset })
}

/// The day number, and the text between the date and the era.
fn parse_day(text: &str) -> Option<(i64, Option<&str>)> {
    let (text, is_before_christ) =
        text.strip_suffix(" BC").map_or((text, false), |text| (text, true));
    let (date, time) =
        text.split_once([' ', 'T', 't']).map_or((text, None), |(date, time)| (date, Some(time)));
    let mut fields = date.splitn(3, '-');
    // PostgreSQL reads a shorter first field according to DateStyle.
    let year =
        parse_digits(fields.next().filter(|year| year.len() >= 4)?).filter(|year| *year > 0)?;
    let year = if is_before_christ { 1 - year } else { year };
    let mut parse_field = || parse_digits(fields.next().filter(|field| field.len() <= 2)?);
    let (month, day) = (parse_field()?, parse_field()?);
    ((1..=12).contains(&month) && (1..=get_month_length(year, month)).contains(&day))
        .then(|| (join_date(year, month, day), time))
}

fn parse_offset(zone: &str) -> Option<i64> {
    let unsigned = zone.strip_prefix(['+', '-']).filter(|unsigned| unsigned.is_ascii())?;
    let offset = match unsigned.len() {
        _ if unsigned.contains(':') => parse_time(unsigned)?,
        4 => parse_time(&format!("{}:{}", &unsigned[..2], &unsigned[2..]))?,
        1 | 2 => parse_time(&format!("{unsigned}:00"))?,
        _ => return None,
    };
    (offset < 16 * 3600 * MICROSECONDS_PER_SECOND).then_some(if zone.starts_with('-') {
        -offset
    } else {
        offset
    })
}

/// The microseconds of `hours:minutes[:seconds[.fraction]]`.
pub fn parse_duration(text: &str) -> Option<i128> {
    let mut fields = text.splitn(3, ':');
    let (hours, minutes) = (parse_digits(fields.next()?)?, parse_digits(fields.next()?)?);
    let seconds = fields.next().unwrap_or("0");
    let microseconds = parse_quantity(seconds, MICROSECONDS_PER_SECOND)?;
    let second = i128::from(MICROSECONDS_PER_SECOND);
    (minutes < 60 && microseconds < 61 * second)
        .then(|| i128::from(hours * 60 + minutes) * 60 * second + microseconds)
}

/// An unsigned decimal times `unit`, rounded to an integer.
pub fn parse_quantity(text: &str, unit: i64) -> Option<i128> {
    let (integer, fraction) = text.split_at(text.find('.').unwrap_or(text.len()));
    if !text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.') {
        return None;
    }
    let fraction: f64 = if fraction.is_empty() { 0.0 } else { fraction.parse().ok()? };
    let integer = i128::from(integer.parse::<u64>().ok()?);
    Some(integer * i128::from(unit) + (fraction * unit as f64).round_ties_even() as i128)
}

fn parse_digits(text: &str) -> Option<i64> {
    text.parse::<u32>().ok().filter(|_| !text.starts_with('+')).map(i64::from)
}
