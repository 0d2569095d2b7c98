//! The collations that a plan has taken from its columns. A plan does not say whether its SQL named
//! a collation, so it cannot be adapted to a column's new one.

use std::collections::BTreeSet;

use muster_plan::{Catalog, ColumnRef, Expr, Function, Name, QualifiedName, QueryPlan};
use serde::Deserialize;

use crate::schema::TableFacts;

/// An element of `muster.catalogs.collations`.
#[derive(Clone, Debug, Deserialize)]
pub(super) struct CompiledCollation {
    table: QualifiedName,
    column: Name,
    collation: String,
    is_deterministic: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct CollationRequirement {
    compiled: CompiledCollation,
    /// The plan depends on the column's order or letter case, and not only on bytewise equality.
    needs_locale: bool,
}

impl CollationRequirement {
    /// Fails with the reason if the column is one of table `name` and does not meet this.
    pub fn check(&self, name: &QualifiedName, facts: &TableFacts) -> Result<(), String> {
        let CompiledCollation { table, column, collation, is_deterministic } = &self.compiled;
        let Some(actual) = facts.columns.get(column).filter(|_| table == name) else {
            return Ok(());
        };
        let is_bytewise = *is_deterministic && actual.is_deterministic != Some(false);
        match &actual.collation {
            Some(other)
                if actual.is_deterministic != Some(*is_deterministic)
                    || other != collation && (self.needs_locale || !is_bytewise) =>
            {
                let kind =
                    if actual.is_deterministic == Some(false) { "nondeterministic " } else { "" };
                Err(format!(
                    "column {column} now has the {kind}collation {other}, and the query was compiled \
                     for {collation}; deploy a catalog for the new schema"
                ))
            }
            _ => Ok(()),
        }
    }
}

/// The requirements of `plan`, and of its derived queries in `catalog`.
pub(super) fn list_requirements(
    catalog: &Catalog,
    plan: &QueryPlan,
    collations: &[CompiledCollation],
) -> Vec<CollationRequirement> {
    let mut columns = list_collated_columns(plan);
    for derived in catalog.queries.iter().filter(|other| other.parent == Some(plan.id)) {
        for column in list_collated_columns(derived) {
            let name = &derived.sources[0].table.columns[column.column].name;
            let fields = plan.fields.iter().filter(|field| field.name == *name);
            fields.for_each(|field| add_columns(&field.expr, &mut columns));
        }
    }
    let mut requirements = Vec::new();
    for (source, table) in plan.sources.iter().map(|source| &source.table).enumerate() {
        for compiled in collations.iter().filter(|compiled| compiled.table == table.name) {
            if let Some(column) =
                table.columns.iter().position(|column| column.name == compiled.column)
            {
                let needs_locale = columns.contains(&ColumnRef { source, column });
                requirements
                    .push(CollationRequirement { compiled: compiled.clone(), needs_locale });
            }
        }
    }
    requirements
}

/// The columns that reach an order of texts or a mapping of letter case.
fn list_collated_columns(plan: &QueryPlan) -> BTreeSet<ColumnRef> {
    let mut columns = BTreeSet::new();
    let group_fields = match &plan.output {
        muster_plan::Output::Groups { group_fields, .. } => &group_fields[..],
        muster_plan::Output::Rows { .. } => &[],
    };
    let sorted_fields = plan.order.iter().map(|key| &key.index).chain(group_fields);
    for field in sorted_fields.map(|&index| &plan.fields[index]) {
        if field.value_type.is_collatable() {
            add_columns(&field.expr, &mut columns);
        }
    }
    for root in plan.iter_expressions() {
        root.visit(&mut |expr| {
            use Function::{Greatest, ILike, Least, Lower, Upper};
            let is_collated = match expr {
                Expr::Compare { comparison, .. } | Expr::CompareArray { comparison, .. } => {
                    comparison.operand_type.is_collatable() && comparison.operator.is_ordering()
                }
                Expr::Call { function, .. } => {
                    matches!(function, ILike | Lower | Upper | Greatest | Least)
                }
                other => matches!(other, Expr::Sql(_)),
            };
            if is_collated {
                add_columns(expr, &mut columns);
            }
        });
    }
    columns
}

pub(super) fn add_columns(expr: &Expr, columns: &mut BTreeSet<ColumnRef>) {
    expr.visit(&mut |inner| {
        if let Expr::Column(column) = inner {
            columns.insert(*column);
        }
    });
}
