//! What the rows have in common that a pending statement finds by a condition.

use muster_plan::{Action, Expr, Truth, Value};

use super::{BoundStatement, LoggedMutation, StatementScope, evaluate_or_unknown};
use crate::compiled::{CompiledQuery, Reads};
use crate::query_rows::QueryRows;
use crate::row_state::Phase;
use crate::tables::{Presence, RowId, TableId, encode_key};

/// An update or a deletion with a filter, the update of a conflict, or an insert of a query's result.
pub(crate) struct FilteredStatement<'a> {
    pub table: TableId,
    mutation: &'a LoggedMutation,
    statement: &'a BoundStatement,
    /// The column numbers and the values that the filter requires.
    equalities: Vec<(usize, Value)>,
    assignments: Vec<(usize, Value)>,
}

impl LoggedMutation {
    pub fn list_filtered_statements(&self) -> Vec<FilteredStatement<'_>> {
        let filtered =
            self.plan.statements.iter().filter(|statement| statement.plan.filter.is_some());
        let conflict_updates =
            self.plan.statements.iter().flat_map(|statement| &statement.conflict_updates);
        let scope = StatementScope { target: &[], rows: &[], parameters: &self.parameters };
        let statements = filtered
            .filter(|filtered| filtered.plan.action != Action::Call)
            .chain(conflict_updates)
            .map(|statement| {
                let (plan, table) = (&statement.plan, &statement.tables[0]);
                let evaluate = |column: usize, expr: &Expr| {
                    (table.columns[column], evaluate_or_unknown(expr, &scope))
                };
                let conjuncts =
                    plan.filter.iter().flatten().filter(|_| plan.action != Action::Insert);
                FilteredStatement {
                    table: table.id,
                    mutation: self,
                    statement,
                    equalities: (conjuncts.filter_map(Expr::find_parameter_equality))
                        .map(|(column, expr)| evaluate(column.column, expr))
                        .collect(),
                    assignments: plan
                        .assignments
                        .iter()
                        .map(|assignment| evaluate(assignment.0, &assignment.1))
                        .collect(),
                }
            });
        statements.collect()
    }
}

impl FilteredStatement<'_> {
    pub fn is_deletion(&self) -> bool {
        self.statement.plan.action == Action::Delete
    }

    /// Whether it acts on rows that exist.
    pub fn can_change_rows(&self) -> bool {
        self.statement.plan.action != Action::Insert
    }

    pub fn is_assigned(&self, column: usize) -> bool {
        self.assignments.iter().any(|assignment| assignment.0 == column)
    }

    /// The value that each of its rows has in the column with this number, or `Unknown`.
    pub fn get_value(&self, column: usize, phase: Phase) -> &Value {
        let assignments = self.assignments.iter().filter(|_| phase != Phase::Before);
        let mut values = assignments.chain(&self.equalities);
        values.find(|value| value.0 == column).map_or(&Value::Unknown, |value| &value.1)
    }

    /// Whether the values of a row decide its filter. A condition on another row is unknown.
    pub fn has_decidable_filter(&self) -> bool {
        let is_unknown = |expr: &Expr| matches!(expr, Expr::Literal(Value::Unknown, _));
        let mut conjuncts = self.statement.plan.filter.iter().flatten();
        conjuncts.all(|conjunct| conjunct.is_exact() && !conjunct.contains(is_unknown))
    }

    /// The numbers of the columns that its filter reads.
    pub fn list_filter_columns(&self) -> Vec<usize> {
        let reads = Reads::new(self.statement.plan.filter.iter().flatten());
        let columns = reads.columns.iter().filter(|column| column.source == 0);
        columns.map(|column| self.statement.tables[0].columns[column.column]).collect()
    }

    /// Whether it has a key, and the device knows whether that row passes the filter.
    pub fn is_resolved(&self, rows: &QueryRows) -> bool {
        let (parameters, plan) = (&self.mutation.parameters, &self.statement.plan);
        let key = plan.evaluate_key(parameters).filter(|_| self.can_change_rows());
        key.is_some_and(|key| {
            let row = RowId { table: self.table, key: encode_key(&key) };
            let state = rows.get_state(&row);
            let fails_filter = |phase| {
                self.statement.test_filter(parameters, |column| state.get_datum(column, phase))
                    == Truth::NotTrue
            };
            // Without an image, an upsert has only guessed that it inserts its row. A late one is not stored.
            let LoggedMutation { images, late_rows, .. } = self.mutation;
            let image = images.get(&row).filter(|_| !late_rows.contains_key(&row));
            image.is_some_and(|image| {
                image.presence == Presence::Absent || self.mutation.changes_row(&row)
            }) || fails_filter(Phase::Before)
                || fails_filter(Phase::After)
        })
    }

    /// Whether it may make a root of `query` match, or move it, through a row of `source`.
    pub fn may_improve_source(&self, query: &CompiledQuery, source: usize) -> bool {
        !self.can_change_rows() || self.mutation.may_improve_source(self.statement, query, source)
    }
}
