//! The proleptic Gregorian calendar over PostgreSQL's range, which exceeds that of the date crates.
//! Days and microseconds count from 2000-01-01, and year 0 is 1 BC.

use std::ops::Range;

pub const MICROSECONDS_PER_SECOND: i64 = 1_000_000;
pub const MICROSECONDS_PER_DAY: i64 = 86_400 * MICROSECONDS_PER_SECOND;
/// The finite dates: 4714-11-24 BC to 5874897-12-31.
pub const DATE_RANGE: Range<i64> = -2_451_545..2_145_031_949;
/// The finite timestamps: 4714-11-24 BC to the end of 294276.
pub const TIMESTAMP_RANGE: Range<i64> =
    DATE_RANGE.start * MICROSECONDS_PER_DAY..106_751_983 * MICROSECONDS_PER_DAY;

/// The infinite intervals of PostgreSQL 17 and later, as months, days and microseconds.
pub const INFINITE_INTERVAL: (i32, i32, i64) = (i32::MAX, i32::MAX, i64::MAX);
pub const NEGATIVE_INFINITE_INTERVAL: (i32, i32, i64) = (i32::MIN, i32::MIN, i64::MIN);

pub fn get_month_length(year: i64, month: i64) -> i64 {
    match month {
        2 => 28 + i64::from(year % 4 == 0 && (year % 100 != 0 || year % 400 == 0)),
        4 | 6 | 9 | 11 => 30,
        _ => 31,
    }
}

fn get_year_start(year: i64) -> i64 {
    let years = year - 2000;
    years * 365 + (years + 3).div_euclid(4) - (years + 99).div_euclid(100)
        + (years + 399).div_euclid(400)
}

pub fn join_date(year: i64, month: i64, day: i64) -> i64 {
    get_year_start(year) + (1..month).map(|month| get_month_length(year, month)).sum::<i64>() + day
        - 1
}

/// The year, month and day of a day number.
pub fn split_date(days: i64) -> (i64, i64, i64) {
    const DAYS_PER_400_YEARS: i64 = 146_097;
    let mut year = 2001 + (days * 400).div_euclid(DAYS_PER_400_YEARS);
    while get_year_start(year) > days {
        year -= 1;
    }
    let (mut month, mut day) = (1, days - get_year_start(year) + 1);
    while day > get_month_length(year, month) {
        day -= get_month_length(year, month);
        month += 1;
    }
    (year, month, day)
}

/// The day number and the time of day.
pub fn split_timestamp(microseconds: i64) -> (i64, i64) {
    (microseconds.div_euclid(MICROSECONDS_PER_DAY), microseconds.rem_euclid(MICROSECONDS_PER_DAY))
}

/// The timestamp `time` microseconds after the start of a day, if it is in range.
pub fn join_timestamp(days: i64, time: i64) -> Option<i64> {
    let microseconds = days.checked_mul(MICROSECONDS_PER_DAY)?.checked_add(time)?;
    TIMESTAMP_RANGE.contains(&microseconds).then_some(microseconds)
}

/// The length by which intervals compare: a month has 30 days and a day has 24 hours.
pub fn get_interval_span(months: i32, days: i32, microseconds: i64) -> i128 {
    (i128::from(months) * 30 + i128::from(days)) * i128::from(MICROSECONDS_PER_DAY)
        + i128::from(microseconds)
}
