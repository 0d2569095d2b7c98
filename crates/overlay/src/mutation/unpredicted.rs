//! What a mutation may do to the rows for which the device has predicted no write.

use muster_plan::{Action, Truth, Value};

use super::{BoundStatement, LoggedMutation, StatementScope, evaluate_or_unknown};
use crate::compiled::CompiledQuery;
use crate::tables::{Image, Key, RowId, encode_key};

impl LoggedMutation {
    /// Whether it may make a root of `query` match, or move it, through such a row. `key` is that of
    /// the root, if the device knows it.
    pub fn may_admit_root(&self, query: &CompiledQuery, key: Option<&Key>) -> bool {
        let may_insert_row = |statement: &BoundStatement| match statement.plan.action {
            Action::Call => true,
            Action::Insert => {
                statement.plan.filter.is_some() && query.reads_table(statement.tables[0].id)
            }
            Action::Update | Action::Delete => false,
        };
        self.plan.statements.iter().any(|statement| may_insert_row(statement))
            || self.plan.iter_filtered_statements().any(|statement| {
                let target_key = statement.plan.evaluate_key(&self.parameters);
                let has_other_key =
                    target_key.zip(key).is_some_and(|(target, key)| encode_key(&target) != *key);
                (query.iter_sources(statement.tables[0].id))
                    .filter(|&source| source > 0 || !has_other_key)
                    .any(|source| self.may_improve_source(statement, query, source))
            })
    }

    /// Whether the update or deletion `statement` may help a root through a row of `source`.
    pub(super) fn may_improve_source(
        &self,
        statement: &BoundStatement,
        query: &CompiledQuery,
        source: usize,
    ) -> bool {
        let compiled = &query.sources[source];
        if statement.plan.action == Action::Delete {
            return !compiled.is_monotone;
        }
        let scope = StatementScope { target: &[], rows: &[], parameters: &self.parameters };
        let assignments =
            Vec::from_iter(statement.plan.assignments.iter().map(|(column, expr)| {
                (statement.tables[0].columns[*column], evaluate_or_unknown(expr, &scope))
            }));
        let find_value = |column| {
            assignments
                .iter()
                .find(|assignment| assignment.0 == column)
                .map(|assignment| &assignment.1)
        };
        let fails_filter = || {
            query.test_filter(source, |column| find_value(column).unwrap_or(&Value::Unknown))
                == Truth::NotTrue
        };
        (query.iter_predicate_columns(source).chain(compiled.order_columns.iter().copied()))
            .any(|column| find_value(column).is_some())
            && !(compiled.is_monotone && fails_filter())
    }

    /// Whether an insert conflicts with `row`, whose values are `image`, in other columns than its key.
    pub fn is_unkeyed_conflict(&self, row: &RowId, image: &Image) -> bool {
        self.plan.statements.iter().flat_map(|statement| &statement.conflict_updates).any(
            |update| {
                !update.plan.has_key()
                    && update.tables[0].id == row.table
                    && update.test_filter(&self.parameters, |column| image.get_datum(column))
                        == Truth::True
            },
        )
    }
}
