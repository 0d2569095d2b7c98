//! Decides whether the filter of one query implies a conjunct of another on the same table.

use muster_plan::{CompareOperator, Expr, RowScope, Value};

use crate::compiled::{CompiledQuery, find_column, find_implied_value};
use crate::mutation::evaluate_or_unknown;
use crate::prediction::evaluate_proven;

/// One source of a query.
pub(crate) type SourceRef<'a> = (&'a CompiledQuery, usize);

/// Returns the column and every value for which `conjunct` is true, if it lists them.
fn find_allowed_values(conjunct: &Expr, parameters: &[Value]) -> Option<(usize, Vec<Value>)> {
    match conjunct {
        Expr::CompareArray { comparison, is_all: false, left, array }
            if comparison.operator == CompareOperator::Equal
                && !array.has_column()
                && conjunct.is_exact() =>
        {
            match evaluate_or_unknown(array, &RowScope { row: &[], parameters }) {
                Value::Array(values) => Some((find_column(left)?, values.to_vec())),
                _ => None,
            }
        }
        _ => find_implied_value(conjunct, parameters).map(|(column, value)| (column, vec![value])),
    }
}

/// Whether the same root rows match both queries, whatever their LIMITs.
pub(crate) fn have_equal_predicates(left: &CompiledQuery, right: &CompiledQuery) -> bool {
    let describe_source = |query: &CompiledQuery, source: usize| {
        let own = &query.sources[source];
        let residual = query.plan.sources[source].residual.iter().map(|expr| expr.to_sql(query));
        let read_sources = own.residual_reads.iter().flat_map(|reads| &reads.columns);
        (
            (own.table.id, own.parent, own.kind),
            [own.parent_link_columns.clone(), own.link_columns.clone()],
            query.get_filter_fingerprints(source).to_vec(),
            (Vec::from_iter(residual), Vec::from_iter(read_sources.map(|column| column.source))),
        )
    };
    left.sources.len() == right.sources.len()
        && (0..left.sources.len())
            .all(|own| describe_source(left, own) == describe_source(right, own))
}

/// Whether every row that passes the filter of `premise` passes conjunct `index` of `conclusion`.
/// `false` means that it is not proven.
pub(crate) fn is_implied(premise: SourceRef, conclusion: SourceRef, index: usize) -> bool {
    is_implied_for_row(premise, conclusion, index, |_| Value::Unknown)
}

/// The same for a row with the values that `get_value` returns by column number.
pub(crate) fn is_implied_for_row(
    premise: SourceRef,
    conclusion: SourceRef,
    index: usize,
    get_value: impl Fn(usize) -> Value,
) -> bool {
    let ((query, source), (other, other_source)) = (premise, conclusion);
    let fingerprint = other.get_filter_fingerprints(other_source)[index];
    if query.get_filter_fingerprints(source).contains(&fingerprint) {
        return true;
    }
    let (table, other_table) = (&query.sources[source].table, &other.sources[other_source].table);
    let filter = query.plan.sources[source].filter.iter();
    filter.filter_map(|conjunct| find_allowed_values(conjunct, &query.parameters)).any(
        |(column, values)| {
            let Some(column) = other_table.find_plan_column(table.columns[column]) else {
                return false;
            };
            let mut row = Vec::from_iter(other_table.columns.iter().map(|&own| get_value(own)));
            values.into_iter().all(|value| {
                row[column] = value;
                let scope = RowScope { row: &row, parameters: &other.parameters };
                evaluate_proven(&other.plan.sources[other_source].filter[index], &scope, &|_| false)
                    == Value::Bool(true)
            })
        },
    )
}
