//! Binds a mutation's `now()` and its relatives to the device's clock, for a prediction.

use muster_plan::{Expr, Type, Value};

use super::{Binder, Typed};
use crate::expr_tree::contains_unknown;
use crate::syntax::Node;

impl Binder<'_> {
    /// Returns `node` as a value of `target` if the server's clock is all that a device lacks to
    /// evaluate it. The clock is the parameter after the last.
    pub fn bind_prediction(&self, node: &Node, target: &Type) -> Option<Expr> {
        let clock = Expr::Parameter(self.parameter_types.len());
        // What depends on the session's time zone is predicted in UTC.
        let local_target = if *target == Type::TimestampTz { &Type::Timestamp } else { target };
        [(Type::TimestampTz, target), (Type::Timestamp, local_target)].into_iter().find_map(
            |(clock_type, target)| {
                let mut binder = Binder { clock_type: Some(clock_type), ..self.clone() };
                let typed = binder.bind(node).ok()?;
                let expr = binder.coerce(typed, target).ok()?;
                let reads_clock = expr.contains(|inner| *inner == clock);
                (reads_clock && !contains_unknown(&expr)).then_some(expr)
            },
        )
    }

    /// Returns `None` unless a prediction is being bound and `name` reads the clock.
    pub(super) fn bind_clock_call(
        &self,
        name: &str,
        arguments: &[Typed],
        line: usize,
    ) -> Option<Typed> {
        let (clock_type, clock) =
            (self.clock_type.clone()?, Expr::Parameter(self.parameter_types.len()));
        let cast_clock = |to: Type| {
            let expr = Expr::Cast {
                operand: Box::new(clock.clone()),
                from: Type::Timestamp,
                to: to.clone(),
            };
            Typed::new(expr, to, line)
        };
        let typed = match (name, arguments) {
            (
                "now"
                | "current_timestamp"
                | "clock_timestamp"
                | "statement_timestamp"
                | "transaction_timestamp",
                _,
            ) => Typed::new(clock, clock_type, line),
            ("localtimestamp", _) => Typed::new(clock, Type::Timestamp, line),
            ("timezone", [_, time]) if time.expr == clock => {
                Typed::new(clock, Type::Timestamp, line)
            }
            ("current_date", _) => cast_clock(Type::Date),
            ("localtime" | "current_time", _) => cast_clock(Type::Time),
            _ => return None,
        };
        let precision = match arguments {
            [Typed { expr: Expr::Literal(Value::Int(digits), _), .. }] => {
                i32::try_from(*digits).ok()
            }
            _ => None,
        };
        Some(Typed {
            expr: self.apply_modifier(typed.expr, typed.value_type.as_ref()?, precision),
            ..typed
        })
    }
}
