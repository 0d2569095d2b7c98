//! Finds the names of a stored mutation that a migration may have moved from a subquery's table to an
//! outer one, before any release recorded what they meant.

use muster_plan::{Expr, Name};

use super::bind_statement;
use crate::binder::{Binder, Mode};
use crate::definition::ParsedDefinition;
use crate::schema::Schema;

/// An unqualified outer column counts as intended only if a comparison relates it to its subquery's rows.
pub(crate) fn find_captured_name(schema: &Schema, definition: &ParsedDefinition) -> Option<Name> {
    definition.statements.iter().find_map(|(_, statement)| {
        let types = vec![None; definition.parameter_names.len()];
        let binder = bind_statement(Binder::new(schema, Mode::Mutation, None, types), statement)
            .ok()?
            .binder;
        let (column, _) = binder.unqualified_outer_columns.iter().find(|(column, relations)| {
            let is_correlation = |expr: &Expr| {
                !matches!(expr, Expr::And(_) | Expr::Or(_) | Expr::Not(_))
                    && expr.contains(|own| *own == Expr::Column(*column))
                    && expr.contains(
                        |own| matches!(own, Expr::Column(own) if relations.contains(&own.source)),
                    )
            };
            !binder
                .blocks
                .iter()
                .flat_map(|own| &own.conjuncts)
                .any(|own| own.contains(is_correlation))
        })?;
        Some(binder.get_column(*column).name.clone())
    })
}
