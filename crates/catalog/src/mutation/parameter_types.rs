//! Refuses a parameter whose type, which its first use gives it, would change its value for a later statement.

use muster_plan::{MutationPlan, Type, is_rounding_type};

use super::bind_statement;
use crate::binder::{Binder, Mode};
use crate::definition::ParsedDefinition;
use crate::diagnostic::{Problem, Result};
use crate::schema::Schema;

pub(crate) fn check_parameter_types(
    schema: &Schema,
    definition: &ParsedDefinition,
    plan: &MutationPlan,
) -> Result<()> {
    for ((text, statement), planned) in definition.statements.iter().zip(&plan.statements) {
        let binder = Binder::new(schema, Mode::Mutation, None, vec![None; plan.parameters.len()]);
        let Ok(bound) = bind_statement(binder, statement) else { continue };
        let mut own_types = bound.binder.parameter_types.clone();
        // A comparison with a citext column gives a parameter no type.
        for usage in planned.create_outline(&plan.parameters).parameter_uses {
            let is_cast = ["::", "as "]
                .iter()
                .any(|item| planned.sql[usage.range.end..].trim_start().starts_with(item));
            let Some((name, _)) = usage.column.filter(|_| !is_cast) else { continue };
            let columns =
                bound.binder.relations.iter().flat_map(|relation| &relation.table.columns);
            let types = Vec::from_iter(
                columns
                    .filter(|column| column.name == name)
                    .map(|column| column.value_type.clone()),
            );
            if !types.is_empty()
                && types.iter().all(|item| item.as_ref().is_some_and(Type::is_citext))
            {
                own_types[usage.parameter] = types[0].clone();
            }
        }
        for (parameter, own_type) in plan.parameters.iter().zip(&own_types) {
            let Some(own_type) = own_type else { continue };
            if changes_value(&parameter.value_type, own_type) {
                let [first, own] =
                    [&parameter.value_type, own_type].map(|item| item.strip_modifier().to_sql());
                let name = parameter.get_sql_name();
                let message = format!(
                    ":{name} has type {first} from another use, and this statement needs {own}"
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
    match (first.get_scalar_type(), later.get_scalar_type()) {
        (first, later) if is_rounding_type(first, later) => true,
        // The conversion uses the session's time zone.
        (Timestamp, TimestampTz) | (TimestampTz, Timestamp | Date | Time) => true,
        // PostgreSQL compares such a pair as text.
        (Text(_) | Char(_), other) => other.is_citext(),
        _ => false,
    }
}
