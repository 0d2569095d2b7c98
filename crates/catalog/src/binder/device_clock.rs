//! Binds what a derived query computes from the device's clock and time zone.
//!
//! Such a value reads no column, so it becomes a parameter that the device sets.

use muster_plan::{CalendarUnit, Collation, Expr, Formula, Function, Type, Value};

use super::delegation::format_call;
use super::{Binder, Typed};
use crate::diagnostic::{Problem, Result};

impl Binder<'_> {
    /// Returns the parameter that has the value of `formula`.
    pub fn add_formula(&mut self, formula: Formula, value_type: Type) -> Expr {
        let formulas = self.formulas.get_or_insert_default();
        let declared_count = self.parameter_types.len() - formulas.len();
        let index =
            formulas.iter().position(|candidate| *candidate == formula).unwrap_or_else(|| {
                self.parameter_types.push(Some(value_type));
                formulas.push(formula);
                formulas.len() - 1
            });
        Expr::Parameter(declared_count + index)
    }

    /// Returns `None` outside a derived query, or unless the call depends on the clock or the time zone.
    pub(super) fn bind_device_call(
        &mut self,
        name: &str,
        arguments: &[Typed],
        line: usize,
    ) -> Result<Option<Typed>> {
        use Type::{Date, Interval, Timestamp, TimestampTz};
        let types = Vec::from_iter(arguments.iter().map(|argument| argument.value_type.as_ref()));
        if self.formulas.is_none() || arguments.iter().any(|argument| argument.expr.has_column()) {
            return Ok(None);
        }
        let is_overloaded = |binder: &Self| {
            binder.is_overloaded(name, arguments, |operands| format_call(name, operands))
        };
        let (expr, value_type) = match (name, &types[..]) {
            ("now" | "current_timestamp" | "transaction_timestamp" | "statement_timestamp", []) => {
                (self.add_formula(Formula::Now, TimestampTz), TimestampTz)
            }
            ("localtimestamp" | "current_date" | "localtime", []) => {
                let now =
                    Typed::new(self.add_formula(Formula::Now, TimestampTz), TimestampTz, line);
                let target = match name {
                    "current_date" => Date,
                    "localtime" => Type::Time,
                    _ => Timestamp,
                };
                (self.coerce(now, &target)?, target)
            }
            ("+" | "-", [Some(TimestampTz), Some(Interval)]) if !is_overloaded(self) => {
                let [instant, mut interval] = [0, 1].map(|index| arguments[index].expr.clone());
                if name == "-" {
                    interval = Expr::Call {
                        function: Function::Negate,
                        arguments: vec![interval],
                        result_type: Interval,
                        collation: Collation::C,
                    };
                }
                (
                    self.add_formula(Formula::AddInterval(instant, interval), TimestampTz),
                    TimestampTz,
                )
            }
            ("date_trunc", [_, Some(from @ (Date | Timestamp | TimestampTz))])
                if !is_overloaded(self) =>
            {
                let unit = parse_unit(&arguments[0])?;
                // PostgreSQL converts a date to the preferred type.
                let target = if **from == Timestamp { Timestamp } else { TimestampTz };
                let time = self.coerce(arguments[1].clone(), &Timestamp)?;
                let start = self.add_formula(Formula::Truncate(unit, time), Timestamp);
                (self.coerce(Typed::new(start, Timestamp, line), &target)?, target)
            }
            _ => return Ok(None),
        };
        Ok(Some(Typed::new(expr, value_type, line)))
    }

    /// Returns `None` outside a derived query, or unless the cast depends on the time zone alone.
    pub(super) fn bind_device_cast(&mut self, expr: &Expr, from: &Type, to: &Type) -> Option<Expr> {
        use Type::{Date, Time, Timestamp, TimestampTz};
        let cast = |operand: Expr, from: &Type, to: &Type| match from == to {
            true => operand,
            false => Expr::Cast { operand: operand.into(), from: from.clone(), to: to.clone() },
        };
        let formula = match (from, to) {
            _ if self.formulas.is_none() || expr.has_column() => return None,
            (Date | Timestamp, TimestampTz) => {
                Formula::ToInstant(cast(expr.clone(), from, &Timestamp))
            }
            (TimestampTz, Timestamp) => Formula::ToLocalTime(expr.clone()),
            (TimestampTz, Date | Time) => {
                let time = self.add_formula(Formula::ToLocalTime(expr.clone()), Timestamp);
                Formula::Evaluate(cast(time, &Timestamp, to))
            }
            _ => return None,
        };
        Some(self.add_formula(formula, to.clone()))
    }

    /// In a derived query, casts a date or a `timestamp` without a column to the type of the other
    /// operand, if that is the more precise one.
    pub(super) fn unify_time_types(
        &mut self,
        operands: &mut [Typed; 2],
        is_overloaded: impl Fn(&Self, &[Typed]) -> bool,
    ) -> Result<()> {
        use Type::{Date, Timestamp, TimestampTz};
        for index in (0..2).filter(|_| self.formulas.is_some()).collect::<Vec<_>>() {
            let (own, target) = (operands[index].clone(), operands[1 - index].value_type.clone());
            if let (Some(Date), Some(to @ Timestamp))
            | (Some(Date | Timestamp), Some(to @ TimestampTz)) = (&own.value_type, target)
                && !own.expr.has_column()
                && !is_overloaded(self, operands)
            {
                let line = own.line;
                operands[index] = Typed::new(self.coerce(own, &to)?, to, line);
            }
        }
        Ok(())
    }
}

fn parse_unit(unit: &Typed) -> Result<CalendarUnit> {
    let name = match &unit.expr {
        Expr::Literal(Value::Text(text), _) => text.to_ascii_lowercase(),
        _ => String::new(),
    };
    Ok(match name.as_str() {
        "day" => CalendarUnit::Day,
        "week" => CalendarUnit::Week,
        "month" => CalendarUnit::Month,
        "quarter" => CalendarUnit::Quarter,
        "year" => CalendarUnit::Year,
        _ => {
            let message = "this unit of date_trunc is not supported in a derived query";
            let fix = "write 'day', 'week', 'month', 'quarter' or 'year'";
            return Err(Problem::unsupported(unit.line, message, fix));
        }
    })
}
