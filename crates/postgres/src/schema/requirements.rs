//! What a plan requires of a table that DDL can change after the plan was compiled.

use muster_plan::{Expr, LinkKind, Source, quote_literal};

use crate::fetch::join;

/// A SQL expression for why `source` cannot be read now. It is empty if nothing prevents that, and
/// NULL if the table is not deployed.
pub(crate) fn create_problem_sql(source: &Source) -> String {
    let table = &source.table;
    let format_names = |columns: &[usize]| {
        let names = join(columns, |&column| quote_literal(&table.columns[column].name));
        format!("ARRAY[{names}]::text[]")
    };
    format!(
        "muster.find_table_problem({}, {}, {}, {}, {}, {})",
        quote_literal(&table.name.schema),
        quote_literal(&table.name.name),
        format_names(&Vec::from_iter(0..table.columns.len())),
        format_names(&[&table.key[..], &source.non_null_columns].concat()),
        format_names(&table.key),
        format_names(&list_join_columns(source).unwrap_or_else(|| table.key.clone())),
    )
}

/// The columns that identify a joined row: those of the link, and those that equal a constant.
fn list_join_columns(source: &Source) -> Option<Vec<usize>> {
    let link = source.link.as_ref().filter(|link| link.kind != LinkKind::Subquery)?;
    let equalities = source.filter.iter().flat_map(Expr::iter_equal_sides);
    let constant_columns = equalities.filter_map(|sides| match sides {
        (Expr::Column(own), other) if !other.has_column() => Some(own.column),
        _ => None,
    });
    Some(link.columns.iter().map(|pair| pair.1).chain(constant_columns).collect())
}
