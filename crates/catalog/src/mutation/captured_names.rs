//! Finds the names of a stored mutation that a migration may have moved between a subquery's table and
//! an outer one, before any release recorded what they meant.

use std::collections::BTreeSet;

use muster_plan::{Expr, MutationPlan, Name, QualifiedName};

use super::bind_statement;
use crate::binder::{Binder, Mode};
use crate::definition::ParsedDefinition;
use crate::schema::{Schema, TableSchema};
use crate::statement_text::list_scopes;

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
                    && expr.contains(|character| *character == Expr::Column(*column))
                    && expr.contains(
                        |character| matches!(character, Expr::Column(character) if relations.contains(&character.source)),
                    )
            };
            !binder
                .blocks
                .iter()
                .flat_map(|block| &block.conjuncts)
                .any(|item| item.contains(is_correlation))
        })?;
        Some(binder.get_column(*column).name.clone())
    })
}

/// The columns that an unqualified name in `plan` stands for, although the statement would also be
/// valid without them. This reads the text, so it includes the subqueries that the binder leaves to the server.
pub fn list_shadowing_columns(
    schema: &Schema,
    plan: &MutationPlan,
) -> BTreeSet<(QualifiedName, Name)> {
    let mut columns = BTreeSet::new();
    for statement in &plan.statements {
        let is_named = |table: &TableSchema, words: &BTreeSet<String>| {
            let QualifiedName { schema: schema_name, name } = &table.name;
            words.contains(&**name)
                && (words.contains(&**schema_name)
                    || schema.search_path.contains(schema_name)
                    || statement.rows.iter().any(|row| row.table.name.schema == *schema_name))
        };
        for scope in list_scopes(&statement.sql) {
            let outer_tables = Vec::from_iter(
                schema.tables.iter().filter(|table| is_named(table, &scope.outer_words)),
            );
            for table in schema.tables.iter().filter(|table| is_named(table, &scope.words)) {
                let is_shadowing = |name: &&Name| {
                    scope.unqualified_names.as_ref().is_none_or(|names| names.contains(&***name))
                        && (scope.outer_aliases.contains(&***name)
                            || (outer_tables.iter()).any(|outer_table| {
                                outer_table.name != table.name
                                    && outer_table.find_column(name).is_some()
                            }))
                };
                let names = table.columns.iter().map(|column| &column.name).filter(is_shadowing);
                columns.extend(names.map(|name| (table.name.clone(), name.clone())));
            }
        }
    }
    columns
}
