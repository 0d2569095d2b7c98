//! The values that a device computes for a derived query: those of its clock, and the LIMIT.
//!
//! They are parameters after the declared ones. Each reads only earlier parameters.

use serde::{Deserialize, Serialize};

use super::ValueResult;
use super::datetime::apply_function;
use crate::EvaluationError::{InvalidArgument, OutOfRange, TypeMismatch};
use crate::calendar::*;
use crate::{EvaluationError, Expr, Function, Parameter, RowScope, Value};

pub const LIMIT_MAX: u32 = 1_000_000_000;
/// The Unix time of 2000-01-01, from which timestamps count.
const EPOCH_UNIX_S: i64 = 946_684_800;
const MICROSECONDS_PER_HOUR: i64 = 3600 * MICROSECONDS_PER_SECOND;

/// The seconds by which a time zone is ahead of UTC at the Unix time `unix_s`.
pub type TimeZone = fn(unix_s: i64) -> i32;

#[derive(Clone, Copy)]
pub struct DeviceClock {
    /// The minutes since 1970 in UTC.
    pub unix_minute: u64,
    pub time_zone: TimeZone,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeviceValue {
    pub formula: Formula,
    /// Only later values read it. It ends as NULL, so that its change alone changes no parameter.
    pub is_intermediate: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Formula {
    /// The start of the current minute.
    Now,
    Evaluate(Expr),
    /// The cast of a `timestamptz` to `timestamp`.
    ToLocalTime(Expr),
    /// The cast of a `timestamp` to `timestamptz`.
    ToInstant(Expr),
    /// `date_trunc` of a `timestamp`.
    Truncate(CalendarUnit, Expr),
    /// The sum of a `timestamptz` and an `interval`.
    AddInterval(Expr, Expr),
    Limit(Expr),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CalendarUnit {
    Day,
    Week,
    Month,
    Quarter,
    Year,
}

impl Formula {
    pub fn iter_operands(&self) -> impl Iterator<Item = &Expr> {
        let operands = match self {
            Self::Now => [None, None],
            Self::Evaluate(operand)
            | Self::ToLocalTime(operand)
            | Self::ToInstant(operand)
            | Self::Truncate(_, operand)
            | Self::Limit(operand) => [Some(operand), None],
            Self::AddInterval(instant, interval) => [Some(instant), Some(interval)],
        };
        operands.into_iter().flatten()
    }
}

impl Parameter {
    /// Whether the application passes its value.
    pub fn is_argument(&self) -> bool {
        !self.is_claim && self.device_value.is_none()
    }

    pub fn is_clock(&self) -> bool {
        self.device_value
            .as_ref()
            .is_some_and(|device_value| !matches!(device_value.formula, Formula::Limit(_)))
    }
}

/// The value of the LIMIT among `parameters`, unless there is none or it is NULL.
pub fn find_limit(parameters: &[Parameter], values: &[Value]) -> Option<u32> {
    parameters.iter().zip(values).find_map(|(parameter, value)| {
        match (&parameter.device_value.as_ref()?.formula, value) {
            (Formula::Limit(_), &Value::Int(row_count)) => u32::try_from(row_count).ok(),
            _ => None,
        }
    })
}

impl DeviceClock {
    /// Returns the values of all `parameters`. `declared` starts with those of the arguments and claims.
    pub fn bind_parameters(
        self,
        parameters: &[Parameter],
        declared: &[Value],
    ) -> Result<Vec<Value>, EvaluationError> {
        let mut values = Vec::with_capacity(parameters.len());
        for (index, parameter) in parameters.iter().enumerate() {
            values.push(match &parameter.device_value {
                Some(device_value) => self.evaluate_formula(&device_value.formula, &values)?,
                None => declared[index].clone(),
            });
        }
        for (parameter, value) in parameters.iter().zip(&mut values) {
            if parameter
                .device_value
                .as_ref()
                .is_some_and(|device_value| device_value.is_intermediate)
            {
                *value = Value::Null;
            }
        }
        Ok(values)
    }

    fn evaluate_formula(self, formula: &Formula, parameters: &[Value]) -> ValueResult {
        let evaluate = |expr: &Expr| expr.evaluate(&RowScope { row: &[], parameters });
        match formula {
            Formula::Now => {
                let seconds = self.unix_minute.cast_signed().saturating_mul(60) - EPOCH_UNIX_S;
                let time = Value::Timestamp(0);
                convert_timestamp(time, |_| seconds.saturating_mul(MICROSECONDS_PER_SECOND))
            }
            Formula::Evaluate(expr) => evaluate(expr),
            Formula::ToLocalTime(expr) => self.convert_to_local_time(evaluate(expr)?),
            Formula::ToInstant(expr) => self.convert_to_instant(evaluate(expr)?),
            Formula::Truncate(unit, expr) => {
                convert_timestamp(evaluate(expr)?, |time| truncate_time(*unit, time))
            }
            Formula::AddInterval(instant, interval) => {
                self.add_interval(evaluate(instant)?, evaluate(interval)?)
            }
            Formula::Limit(expr) => match evaluate(expr)? {
                Value::Int(..0) => Err(InvalidArgument("LIMIT must not be negative")),
                Value::Int(row_count) => Ok(Value::Int(row_count.min(LIMIT_MAX.into()))),
                value => Ok(value),
            },
        }
    }

    /// In microseconds.
    fn get_offset(self, instant: i64) -> i64 {
        let unix_s = instant.div_euclid(MICROSECONDS_PER_SECOND) + EPOCH_UNIX_S;
        i64::from((self.time_zone)(unix_s)) * MICROSECONDS_PER_SECOND
    }

    fn convert_to_local_time(self, instant: Value) -> ValueResult {
        convert_timestamp(instant, |instant| instant + self.get_offset(instant))
    }

    /// As in PostgreSQL, a skipped time has the offset before the transition, and a repeated time
    /// the one after it.
    fn convert_to_instant(self, local_time: Value) -> ValueResult {
        convert_timestamp(local_time, |time| {
            let [before, after] =
                [-24, 24].map(|hours| self.get_offset(time + hours * MICROSECONDS_PER_HOUR));
            time - if self.get_offset(time - after) == after { after } else { before }
        })
    }

    /// The months and then the days are added to the local time, and the rest to the instant.
    fn add_interval(self, mut instant: Value, interval: Value) -> ValueResult {
        let (Value::Timestamp(_), Some((months, days, microseconds))) =
            (&instant, interval.as_interval())
        else {
            return Ok(Value::Null);
        };
        let add = |time, months, days, microseconds| {
            apply_function(Function::Add, &[time, Value::Interval { months, days, microseconds }])
        };
        for (months, days) in
            [(months, 0), (0, days)].into_iter().filter(|candidate| *candidate != (0, 0))
        {
            let local_time = add(self.convert_to_local_time(instant)?, months, days, 0)?;
            instant = self.convert_to_instant(local_time)?;
        }
        add(instant, 0, 0, microseconds)
    }
}

/// Applies `convert` to a finite timestamp.
fn convert_timestamp(value: Value, convert: impl FnOnce(i64) -> i64) -> ValueResult {
    match value {
        Value::Null | Value::Timestamp(i64::MIN | i64::MAX) => Ok(value),
        Value::Timestamp(time) => {
            join_timestamp(0, convert(time)).map(Value::Timestamp).ok_or(OutOfRange("timestamp"))
        }
        _ => Err(TypeMismatch),
    }
}

fn truncate_time(unit: CalendarUnit, time: i64) -> i64 {
    let date = split_timestamp(time).0;
    let (year, month, _) = split_date(date);
    let date = match unit {
        CalendarUnit::Day => date,
        // Day 0 is a Saturday, and a week starts on Monday.
        CalendarUnit::Week => date - (date + 5).rem_euclid(7),
        CalendarUnit::Month => join_date(year, month, 1),
        CalendarUnit::Quarter => join_date(year, month - (month - 1) % 3, 1),
        CalendarUnit::Year => join_date(year, 1, 1),
    };
    date * MICROSECONDS_PER_DAY
}
