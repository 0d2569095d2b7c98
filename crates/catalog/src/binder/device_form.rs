//! Binds what only the [device form](muster_plan::Statement::device_form) of a statement has.

use muster_plan::{
    ColumnRef, Expr, QualifiedName, SqlCall, Type, Value, encode_interval_modifier,
    resolve_write_call, resolve_write_cast,
};

use super::{Binder, Derivation, Typed};
use crate::diagnostic::{Problem, Result};
use crate::syntax::TypeName;

/// The modifier of `char(n)` includes the size of a varlena header.
const HEADER_SIZE: i32 = 4;

impl Binder<'_> {
    /// Returns `None` outside a device form, and unless a device evaluates the call.
    pub(super) fn bind_write_call(
        &mut self,
        name: &str,
        arguments: &[Typed],
        line: usize,
    ) -> Option<Typed> {
        let types = Vec::from_iter(arguments.iter().map(|argument| argument.value_type.clone()));
        // An application's function of that name can be a better match.
        let is_built_in = self.schema.iter_routines(name).next().is_none();
        let mut call =
            resolve_write_call(name, &types).filter(|_| self.is_device_form && is_built_in)?;
        for (argument, target) in arguments.iter().zip(&call.argument_types) {
            call.arguments.push(self.coerce(argument.clone(), target).ok()?);
        }
        let (collation, result_type) = (Derivation::combine(arguments), call.result_type.clone());
        let collation = if result_type.is_collatable() { collation } else { Derivation::Default };
        Some(Typed { collation, ..Typed::new(Expr::Sql(call.into()), result_type, line) })
    }

    /// Like [`Self::bind_write_call`], for a cast that [`muster_plan::can_cast`] lacks.
    pub(super) fn bind_write_cast(&self, operand: &Expr, from: &Type, to: &Type) -> Option<Expr> {
        let modifier = match to.get_scalar_type() {
            &Type::Char(length @ 1..) => Some(length as i32 + HEADER_SIZE),
            _ => None,
        };
        create_cast(operand.clone(), (from, to), modifier).filter(|_| self.is_device_form)
    }

    /// Converts `typed` to `target`, and rounds, cuts or pads it for `modifier`.
    pub fn coerce_with_modifier(
        &mut self,
        typed: Typed,
        target: &Type,
        modifier: Option<i32>,
    ) -> Result<Expr> {
        // PostgreSQL reads the literal '1:30' as minutes and seconds for such a column.
        let is_ambiguous = typed.value_type.is_none()
            && matches!(typed.expr, Expr::Literal(Value::Text(_), _))
            && *target.get_scalar_type() == Type::Interval
            && modifier.map(|fields| fields >> 16)
                == encode_interval_modifier("minute to second", None).map(|fields| fields >> 16);
        if is_ambiguous && self.is_device_form {
            return Err(Problem::unsupported(typed.line, "the interval is ambiguous", ""));
        }
        let expr = self.coerce(typed, target)?;
        Ok(self.apply_modifier(expr, target, modifier))
    }

    /// `expr` has the type `value_type`. It stays as it is outside a device form.
    pub fn apply_modifier(&self, expr: Expr, value_type: &Type, modifier: Option<i32>) -> Expr {
        let has_modifier = |column: ColumnRef| {
            let column = self.get_column(column);
            column.type_modifier == modifier && column.get_query_type() == Some(value_type)
        };
        match expr {
            _ if modifier.is_none() || !self.is_device_form => expr,
            Expr::Literal(Value::Null | Value::Unknown, _) => expr,
            Expr::Column(column) if has_modifier(column) => expr,
            _ => create_cast(expr, (value_type, value_type), modifier)
                .unwrap_or_else(|| Expr::Literal(Value::Unknown, value_type.clone())),
        }
    }

    /// In a device form, the type and the modifier of a cast that [`Self::resolve_type`] cannot describe.
    pub(super) fn resolve_modified_type(&self, name: &TypeName) -> Option<(Type, Option<i32>)> {
        let number = match name.modifiers.as_slice() {
            _ if !self.is_device_form => return None,
            [] => None,
            [digits] => Some(digits.parse::<i32>().ok()?),
            _ => return None,
        };
        let create_bit_type = |name| Type::from_other_name(QualifiedName::new("pg_catalog", name));
        let (scalar_type, modifier) = match name.name.join(".").as_str() {
            "time" | "time without time zone" => (Type::Time, Some(number?)),
            "timestamp" | "timestamp without time zone" => (Type::Timestamp, Some(number?)),
            "timestamptz" | "timestamp with time zone" => (Type::TimestampTz, Some(number?)),
            "char" | "character" => (Type::Char(0), Some(number.unwrap_or(1) + HEADER_SIZE)),
            "bit" => (create_bit_type("bit"), number.or(Some(1))),
            "varbit" | "bit varying" => (create_bit_type("varbit"), number),
            "interval" => (Type::Interval, encode_interval_modifier("", Some(number?))),
            text => match text.strip_prefix("interval ") {
                Some(fields) => (Type::Interval, Some(encode_interval_modifier(fields, number)?)),
                None => {
                    let domain = self.schema.find_type(&name.name)?;
                    (domain.value_type.clone(), Some(domain.type_modifier?))
                }
            },
        };
        match name.is_array {
            true if matches!(scalar_type, Type::Array(_) | Type::Other(_)) => None,
            true => Some((Type::Array(scalar_type.into()), modifier)),
            false => Some((scalar_type, modifier)),
        }
    }
}

fn create_cast(operand: Expr, (from, to): (&Type, &Type), modifier: Option<i32>) -> Option<Expr> {
    let call = SqlCall { arguments: vec![operand], ..resolve_write_cast(from, to, modifier)? };
    Some(Expr::Sql(call.into()))
}
