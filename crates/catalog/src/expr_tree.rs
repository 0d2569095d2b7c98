//! Inspection and rewriting of bound expressions.

use std::collections::BTreeSet;

pub(crate) use muster_plan::rewrite_leaves;
use muster_plan::{Column, ColumnRef, Expr, Table, Value};

use crate::schema::TableSchema;

pub(crate) fn push_conjuncts(expr: Expr, conjuncts: &mut Vec<Expr>) {
    match expr {
        Expr::And(operands) => {
            operands.into_iter().for_each(|operand| push_conjuncts(operand, conjuncts));
        }
        other => conjuncts.push(other),
    }
}

/// If `expr` equates a column of `relation` with another expression, returns both.
pub(crate) fn get_column_equality(expr: &Expr, relation: usize) -> Option<(usize, &Expr)> {
    expr.iter_equal_sides().find_map(|sides| match sides {
        (Expr::Column(column), other) if column.source == relation => Some((column.column, other)),
        _ => None,
    })
}

pub(crate) fn contains_unknown(expr: &Expr) -> bool {
    expr.contains(|inner| matches!(inner, Expr::Literal(Value::Unknown, _)))
}

pub(crate) fn contains_subquery(expr: &Expr) -> bool {
    expr.contains(|inner| matches!(inner, Expr::Exists(_)))
}

/// The value of `expr` without the check that raises its deferred error, if it has one.
pub(crate) fn strip_error_check(expr: &Expr) -> &Expr {
    if let Expr::Case { branches, .. } = expr
        && let [(Expr::Case { branches, .. }, value)] = branches.as_slice()
        && branches.iter().any(|(_, result)| *result == Expr::create_failure())
    {
        return value;
    }
    expr
}

/// Whether `expr` depends on anything but parameters and literals.
pub(crate) fn reads_rows(expr: &Expr) -> bool {
    expr.contains(|inner| matches!(inner, Expr::Column(_) | Expr::Exists(_)))
}

/// The columns that `expr` reads outside its subqueries.
pub(crate) fn collect_columns(expr: &Expr) -> BTreeSet<ColumnRef> {
    let mut columns = BTreeSet::new();
    expr.visit(&mut |inner| {
        if let Expr::Column(column) = inner {
            columns.insert(*column);
        }
    });
    columns
}

/// Builds the [`Table`] of a plan from the columns that the plan uses: the primary key, then the
/// others in order of first use, so that a plan does not depend on the table's column order.
pub(crate) struct TableBuilder<'a> {
    schema: &'a TableSchema,
    /// Indexes into the schema's columns, all of supported types.
    columns: Vec<usize>,
}

impl<'a> TableBuilder<'a> {
    /// Every column of the primary key must have a supported type.
    pub fn new(schema: &'a TableSchema) -> Self {
        Self { schema, columns: schema.primary_key.clone() }
    }

    /// Returns the plan's index for a column of the schema, which must have a supported type.
    pub fn add_column(&mut self, column: usize) -> usize {
        self.columns.iter().position(|&known| known == column).unwrap_or_else(|| {
            self.columns.push(column);
            self.columns.len() - 1
        })
    }

    pub fn build(&self) -> Table {
        let columns = self.columns.iter().map(|&index| {
            let column = &self.schema.columns[index];
            let value_type = column.get_query_type().cloned().expect("the binder checked the type");
            Column { name: column.name.clone(), value_type, is_nullable: column.is_nullable }
        });
        let key = (0..self.schema.primary_key.len()).collect();
        Table { name: self.schema.name.clone(), columns: columns.collect(), key }
    }
}
