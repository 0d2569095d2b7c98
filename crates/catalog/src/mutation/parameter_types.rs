//! Refuses a parameter whose type, which its first use gives it, would change its value for a later statement.

use muster_plan::{Parameter, Type};

use super::bind_statement;
use crate::binder::{Binder, Mode};
use crate::definition::ParsedDefinition;
use crate::diagnostic::{Problem, Result};
use crate::schema::Schema;

pub(crate) fn check_parameter_types(
    schema: &Schema,
    definition: &ParsedDefinition,
    parameters: &[Parameter],
) -> Result<()> {
    for (text, statement) in definition.statements.iter().skip(1) {
        let binder = Binder::new(schema, Mode::Mutation, None, vec![None; parameters.len()]);
        let Ok(bound) = bind_statement(binder, statement) else { continue };
        for (parameter, own_type) in parameters.iter().zip(&bound.binder.parameter_types) {
            let Some(own_type) = own_type else { continue };
            if changes_value(parameter.value_type.get_scalar_type(), own_type.get_scalar_type()) {
                let [first, own] =
                    [&parameter.value_type, own_type].map(|own| own.strip_modifier().to_sql());
                let name = parameter.get_sql_name();
                let message = format!(
                    ":{name} has type {first} from an earlier statement, and this one needs {own}"
                );
                let fix = format!(
                    "use two parameters, or convert it here: CAST(:{name} AS {first})::{own}"
                );
                return Err(Problem::new(text.get_line(0), message, fix));
            }
        }
    }
    Ok(())
}

/// Whether an argument of type `first` can act differently from the same text as a value of `later`.
fn changes_value(first: &Type, later: &Type) -> bool {
    use Type::*;
    match (first, later) {
        (Float4, Float8 | Numeric(_)) | (Float8, Numeric(_)) => true,
        // The conversion uses the session's time zone.
        (Timestamp, TimestampTz) | (TimestampTz, Timestamp | Date | Time) => true,
        // PostgreSQL compares such a pair as text.
        (Text(_) | Char(_), other) => other.is_citext(),
        _ => false,
    }
}
