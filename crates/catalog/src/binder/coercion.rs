//! Types of literals, parameters and casts.

use std::sync::Arc;

use muster_plan::{Expr, Type, Value, can_cast, cast_value};

use super::overloads::create_overload_problem;
use super::{Binder, Derivation, Mode, Typed};
use crate::diagnostic::{Problem, Result};
use crate::syntax::TypeName;

impl Binder<'_> {
    /// Converts `typed` to `target`. An untyped literal or parameter takes that type.
    pub fn coerce(&mut self, typed: Typed, target: &Type) -> Result<Expr> {
        let Typed { expr, value_type, is_varchar, line, .. } = typed;
        let base = target.strip_modifier();
        let (expr, from) = match (expr, value_type) {
            (expr, Some(from)) => (expr, from),
            (Expr::Parameter(index), None) => {
                let from = self.parameter_types[index].get_or_insert_with(|| base.clone()).clone();
                (Expr::Parameter(index), from)
            }
            (Expr::Literal(Value::Text(text), _), None) => {
                (parse_literal(&text, &base, line)?, base.clone())
            }
            (Expr::Literal(value, _), None) => return Ok(Expr::Literal(value, target.clone())),
            (expr, None) => (expr, base.clone()),
        };
        if from == *target || from.strip_modifier() == *target {
            return Ok(expr);
        }
        let is_overloaded = self.has_application_cast(&from, target);
        if (is_overloaded || !can_cast(&from, target)) && self.can_delegate() {
            let operand =
                Typed { is_varchar: is_varchar && is_overloaded, ..Typed::new(expr, from, line) };
            return Ok(self.delegate_cast(operand, &target.to_sql())?.expr);
        }
        if is_overloaded {
            return Err(create_overload_problem("the cast", line));
        }
        if !can_cast(&from, target) {
            let cast = self.bind_device_cast(&expr, &from, target);
            if let Some(cast) = cast.or_else(|| self.bind_write_cast(&expr, &from, target)) {
                return Ok(cast);
            }
            let message =
                format!("the cast from {} to {} is not supported", from.to_sql(), target.to_sql());
            let fix = match (&from, target) {
                (Type::TimestampTz, Type::Date) if self.formulas.is_some() => {
                    "compare the column with the day's bounds, as in due_at >= current_date AND \
                     due_at < current_date + 1"
                }
                _ => {
                    "use a value of the target type; a cast that depends on the session's time zone \
                     or formats cannot be evaluated on a device"
                }
            };
            return Err(Problem::unsupported(line, message, fix));
        }
        if let Expr::Literal(value, _) = &expr
            && let Ok(value) = cast_value(value.clone(), &from, target)
        {
            return Ok(Expr::Literal(value, target.clone()));
        }
        Ok(Expr::Cast { operand: Box::new(expr), from, to: target.clone() })
    }

    /// Converts an operand of a comparison, in which integers of any width need no cast.
    pub(super) fn coerce_operand(&mut self, typed: Typed, target: &Type) -> Result<Expr> {
        let is_integer = |value_type: &Type| value_type.get_scalar_type().is_integer();
        match typed.value_type.as_ref().is_some_and(is_integer) && is_integer(target) {
            true => Ok(typed.expr),
            false => self.coerce(typed, target),
        }
    }

    /// Gives an expression whose context determines no type its own, or text.
    pub fn resolve_output(&mut self, typed: Typed) -> Result<(Expr, Type)> {
        let value_type = match (&typed.value_type, &typed.expr) {
            (None, Expr::Parameter(index)) => self.parameter_types[*index].clone(),
            (value_type, _) => value_type.clone(),
        };
        let value_type = value_type.unwrap_or(Type::Text(None));
        Ok((self.coerce(typed, &value_type)?, value_type))
    }

    /// Like [`Self::coerce_with_modifier`], but in a mutation a conversion that only the server has is `Unknown`.
    pub fn coerce_or_defer(
        &mut self,
        typed: Typed,
        target: &Type,
        modifier: Option<i32>,
    ) -> Result<Expr> {
        match self.coerce_with_modifier(typed, target, modifier) {
            Err(problem) if problem.is_unsupported && self.mode == Mode::Mutation => {
                Ok(Expr::Literal(Value::Unknown, target.clone()))
            }
            result => result,
        }
    }

    /// Returns the type that a cast names, and the collation of a domain.
    pub(super) fn resolve_type(&self, name: &TypeName, line: usize) -> Result<(Type, Derivation)> {
        let built_in = match name.name.as_slice() {
            [base] => find_built_in_type(base, &name.modifiers),
            [schema, base] if schema == "pg_catalog" => find_built_in_type(base, &name.modifiers),
            _ => None,
        };
        let (value_type, collation) = match (built_in, self.schema.find_type(&name.name)) {
            (Some(value_type), _) => (value_type, None),
            (None, Some(named))
                if !(name.is_array && matches!(named.value_type, Type::Array(_))) =>
            {
                (named.value_type.clone(), named.collation.as_ref())
            }
            _ => {
                let message = format!("the type {} is unknown or unsupported", name.name.join("."));
                let fix = "use a supported type, without a precision for times";
                return Err(Problem::unsupported(line, message, fix));
            }
        };
        let value_type = if name.is_array { Type::Array(Arc::new(value_type)) } else { value_type };
        Ok((value_type, Derivation::from_name(collation)))
    }
}

fn find_built_in_type(name: &str, modifiers: &[String]) -> Option<Type> {
    Some(match (name, modifiers) {
        ("bool" | "boolean", []) => Type::Bool,
        ("int2" | "smallint", []) => Type::Int2,
        ("int4" | "int" | "integer", []) => Type::Int4,
        ("int8" | "bigint", []) => Type::Int8,
        ("float4" | "real", []) => Type::Float4,
        ("float8" | "float" | "double precision", []) => Type::Float8,
        ("numeric" | "decimal" | "dec", []) => Type::Numeric(None),
        ("numeric" | "decimal" | "dec", [precision, scale @ ..]) => {
            let scale = scale.first().map_or(Ok(0), |scale| scale.parse()).ok();
            let precision = precision.parse().ok().filter(|value| (1..=1000).contains(value))?;
            Type::Numeric(Some((precision, scale.filter(|value| (-1000..=1000).contains(value))?)))
        }
        ("text" | "varchar" | "character varying", []) => Type::Text(None),
        ("varchar" | "character varying", [length]) => Type::Text(Some(length.parse().ok()?)),
        ("bytea", []) => Type::Bytes,
        ("uuid", []) => Type::Uuid,
        ("date", []) => Type::Date,
        ("time" | "time without time zone", []) => Type::Time,
        ("timestamp" | "timestamp without time zone", []) => Type::Timestamp,
        ("timestamptz" | "timestamp with time zone", []) => Type::TimestampTz,
        ("interval", []) => Type::Interval,
        ("json", []) => Type::Json,
        ("jsonb", []) => Type::Jsonb,
        _ => return None,
    })
}

fn parse_literal(text: &str, value_type: &Type, line: usize) -> Result<Expr> {
    let value = Value::parse(value_type, text).map_err(|error| {
        let fix = "write a constant in the type's standard form, with a UTC offset for a \
                   timestamptz, or pass a parameter";
        // PostgreSQL accepts more forms than the evaluator, such as 'now'.
        let is_unsupported = !matches!(value_type, Type::Enum(_));
        Problem { is_unsupported, ..Problem::new(line, error.to_string(), fix) }
    })?;
    Ok(Expr::Literal(value, value_type.clone()))
}

/// Types a number as PostgreSQL does: the first of integer, bigint and numeric that holds it.
pub(super) fn bind_number(digits: &str, line: usize) -> Result<Typed> {
    let value_type = match digits.parse::<i64>() {
        Ok(value) if i32::try_from(value).is_ok() => Type::Int4,
        Ok(_) => Type::Int8,
        Err(_) => Type::Numeric(None),
    };
    Ok(Typed::new(parse_literal(digits, &value_type, line)?, value_type, line))
}
