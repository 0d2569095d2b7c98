//! Arithmetic on dates, times, timestamps and intervals that does not depend on a time zone.

use super::ValueResult;
use crate::EvaluationError::{InvalidArgument, OutOfRange, TypeMismatch};
use crate::Function::{self, Add, Negate, Subtract};
use crate::Value::{self, Date, Int, Interval, Time, Timestamp};
use crate::calendar::*;

pub fn apply_function(function: Function, arguments: &[Value]) -> ValueResult {
    let sign: i64 = match function {
        Add => 1,
        Subtract | Negate => -1,
        _ => return Err(TypeMismatch),
    };
    if arguments.iter().any(is_infinite_interval) {
        return Err(InvalidArgument("arithmetic on an infinite interval is not supported"));
    }
    match arguments {
        [left @ Int(_), right @ Date(_)] | [left @ Interval { .. }, right @ Timestamp(_)] => {
            apply_function(function, &[right.clone(), left.clone()])
        }
        [Date(i32::MIN | i32::MAX), Date(_)] | [Date(_), Date(i32::MIN | i32::MAX)] => {
            Err(InvalidArgument("cannot subtract infinite dates"))
        }
        [Timestamp(i64::MIN | i64::MAX), Timestamp(_)]
        | [Timestamp(_), Timestamp(i64::MIN | i64::MAX)] => {
            Err(InvalidArgument("cannot subtract infinite timestamps"))
        }
        [infinity @ (Date(i32::MIN | i32::MAX) | Timestamp(i64::MIN | i64::MAX)), _] => {
            Ok(infinity.clone())
        }
        [Date(left), Date(right)] => Ok(Int(i64::from(*left) - i64::from(*right))),
        [Date(days), Int(count)] => {
            let days = i64::from(*days).saturating_add(count.saturating_mul(sign));
            DATE_RANGE.contains(&days).then_some(Date(days as i32)).ok_or(OutOfRange("date"))
        }
        [Timestamp(left), Timestamp(right)] => {
            let difference = left.checked_sub(*right).ok_or(OutOfRange("interval"))?;
            let days = (difference / MICROSECONDS_PER_DAY) as i32;
            Ok(Interval { months: 0, days, microseconds: difference % MICROSECONDS_PER_DAY })
        }
        &[Timestamp(timestamp), Interval { months, days, microseconds }] => {
            let sum = microseconds.checked_mul(sign).and_then(|microseconds| {
                add_interval(
                    timestamp,
                    sign * i64::from(months),
                    sign * i64::from(days),
                    microseconds,
                )
            });
            sum.map(Timestamp).ok_or(OutOfRange("timestamp"))
        }
        [Time(left), Time(right)] => {
            Ok(Interval { months: 0, days: 0, microseconds: left.wrapping_sub(*right) })
        }
        [Time(time), Interval { microseconds, .. }] => Ok(Time(
            time.wrapping_add(microseconds.wrapping_mul(sign)).rem_euclid(MICROSECONDS_PER_DAY),
        )),
        [operand @ Interval { .. }] => apply_function(
            function,
            &[Interval { months: 0, days: 0, microseconds: 0 }, operand.clone()],
        ),
        [left, right] => {
            let (left, right) = left.as_interval().zip(right.as_interval()).ok_or(TypeMismatch)?;
            combine_intervals(left, right, sign)
                .filter(|sum| !is_infinite_interval(sum))
                .ok_or(OutOfRange("interval"))
        }
        _ => Err(TypeMismatch),
    }
}

fn is_infinite_interval(value: &Value) -> bool {
    matches!(value.as_interval(), Some(INFINITE_INTERVAL | NEGATIVE_INFINITE_INTERVAL))
}

/// `left + sign * right`.
fn combine_intervals(left: (i32, i32, i64), right: (i32, i32, i64), sign: i64) -> Option<Value> {
    let combine = |left: i64, right: i64| i128::from(left) + i128::from(sign) * i128::from(right);
    Some(Interval {
        months: combine(left.0.into(), right.0.into()).try_into().ok()?,
        days: combine(left.1.into(), right.1.into()).try_into().ok()?,
        microseconds: combine(left.2, right.2).try_into().ok()?,
    })
}

/// Adds months (keeping the day within its month), then days, then microseconds. Each step must
/// stay in range.
fn add_interval(timestamp: i64, months: i64, days: i64, microseconds: i64) -> Option<i64> {
    let (date, time) = split_timestamp(timestamp);
    let (year, month, day) = split_date(date);
    let month_index = year * 12 + month - 1 + months;
    let (year, month) = (month_index.div_euclid(12), month_index.rem_euclid(12) + 1);
    let date = join_date(year, month, day.min(get_month_length(year, month)));
    join_timestamp(date, time)?;
    join_timestamp(0, join_timestamp(date + days, time)?.checked_add(microseconds)?)
}
