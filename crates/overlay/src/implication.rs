//! Decides whether the conditions of one query imply those of another on the same table.

use std::fmt::Debug;

use muster_plan::{
    ColumnRef, CompareOperator, Expr, LinkKind, RowScope, SortKey, SqlNames, Truth, Value,
};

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

/// The conditions of `source`, in which sources appear as their indexes.
fn describe_conditions(query: &CompiledQuery, source: usize) -> impl PartialEq + Debug + use<> {
    let residual = query.plan.sources[source].residual.iter().map(|expr| expr.to_sql(query));
    let read_sources = query.sources[source].residual_reads.iter().flat_map(|reads| &reads.columns);
    (
        query.get_filter_fingerprints(source).to_vec(),
        Vec::from_iter(residual),
        Vec::from_iter(read_sources.map(|column| column.source)),
    )
}

/// Whether the same root rows match both queries, whatever their LIMITs.
pub(crate) fn have_equal_predicates(left: &CompiledQuery, right: &CompiledQuery) -> bool {
    let describe_source = |query: &CompiledQuery, source: usize| {
        let own_source = &query.sources[source];
        (
            (own_source.table.id, own_source.parent, own_source.kind),
            [own_source.parent_link_columns.clone(), own_source.link_columns.clone()],
            describe_conditions(query, source),
        )
    };
    left.sources.len() == right.sources.len()
        && (0..left.sources.len())
            .all(|index| describe_source(left, index) == describe_source(right, index))
}

/// Whether source `index` of `query` is a join that removes no root. `has_value` tells whether a
/// column of the root, by its number, is known not to be NULL.
pub(crate) fn keeps_every_root(
    query: &CompiledQuery,
    index: usize,
    has_value: impl Fn(usize) -> bool,
) -> bool {
    let source = &query.plan.sources[index];
    source.link.as_ref().is_some_and(|link| {
        let is_not_null = |&(column, _): &(usize, usize)| {
            !query.plan.sources[link.parent].table.columns[column].is_nullable
                || link.parent == 0 && has_value(query.sources[0].table.columns[column])
        };
        match link.kind {
            LinkKind::LeftJoin => true,
            LinkKind::InnerJoin => {
                link.has_foreign_key
                    && query.sources[link.parent].is_monotone
                    && source.filter.is_empty()
                    && link.columns.iter().all(is_not_null)
            }
            LinkKind::Subquery => false,
        }
    })
}

/// Whether every root that matches `premise` passes source `index` of `conclusion`. `truths` are those
/// that one row is known to have for the first conjuncts of that source's filter.
pub(crate) fn implies_source(
    premise: &CompiledQuery,
    conclusion: &CompiledQuery,
    index: usize,
    truths: &[Truth],
) -> bool {
    let is_join_harmless = keeps_every_root(conclusion, index, |_| false);
    let [premise, conclusion] =
        [premise, conclusion].map(|query| query.unhashed.as_deref().unwrap_or(query));
    // A subquery counts through the residual that tests it.
    conclusion.sources[index].kind == Some(LinkKind::Subquery)
        || is_join_harmless
        || (0..premise.sources.len())
            .any(|source| is_source_implied((premise, source), (conclusion, index), truths))
}

/// Whether every root that matches `premise` matches `conclusion`, whatever their LIMITs.
pub(crate) fn is_condition_implied(premise: &CompiledQuery, conclusion: &CompiledQuery) -> bool {
    (0..conclusion.sources.len()).all(|index| implies_source(premise, conclusion, index, &[]))
}

/// Whether two queries with the same root table put any two roots in the same order.
pub(crate) fn have_equal_orders(left: &CompiledQuery, right: &CompiledQuery) -> bool {
    let describe_order = |query: &CompiledQuery| {
        Vec::from_iter(query.plan.order.iter().map(|key| {
            let sql = query.plan.fields[key.index].expr.to_sql(&CanonicalNames(query));
            (sql, SortKey { index: 0, ..key.clone() })
        }))
    };
    describe_order(left) == describe_order(right)
}

/// Prints conditions without source indexes, so that equal texts of two queries have one meaning.
struct CanonicalNames<'a>(&'a CompiledQuery);

impl CanonicalNames<'_> {
    /// Describes which rows a root row reaches as `source`, by the links that lead to it.
    fn format_path(&self, source: usize) -> String {
        self.format_path_as(source, self.0.sources[source].kind)
    }

    /// The same if `source` had the link `kind`.
    fn format_path_as(&self, source: usize, kind: Option<LinkKind>) -> String {
        let own_source = &self.0.sources[source];
        let parent_path =
            if source > 0 { self.format_path(own_source.parent) } else { String::new() };
        // The ON of a left join decides whether its columns are NULL.
        let on = (kind == Some(LinkKind::LeftJoin)).then(|| describe_conditions(self.0, source));
        let link =
            (own_source.table.id, kind, &own_source.parent_link_columns, &own_source.link_columns);
        format!("{parent_path}{link:?}{on:?}")
    }
}

impl SqlNames for CanonicalNames<'_> {
    fn get_column_sql(&self, column: ColumnRef) -> String {
        format!("{}.{}", self.format_path(column.source), self.0.get_column_sql(column))
    }

    fn get_parameter_sql(&self, index: usize) -> String {
        self.0.get_parameter_sql(index)
    }

    fn get_exists_sql(&self, source: usize) -> String {
        let residual = self.0.plan.sources[source].residual.iter().map(|item| item.to_sql(self));
        let (path, filter) = (self.format_path(source), self.0.get_filter_fingerprints(source));
        format!("EXISTS ({path} {filter:?} {})", Vec::from_iter(residual).join(" AND "))
    }
}

/// Whether both sources reach the same rows, and each that passes the filter and the residual of `premise`
/// passes those of `conclusion`. `truths` are known for the first conjuncts of the latter's filter.
pub(crate) fn is_source_implied(
    premise: SourceRef,
    conclusion: SourceRef,
    truths: &[Truth],
) -> bool {
    let ((query, source), (other, other_source)) = (premise, conclusion);
    let (known, required) = (&query.plan.sources[source], &other.plan.sources[other_source]);
    // A required witness is the one partner that an inner join with the same link has.
    let is_joined = other.sources[other_source].kind == Some(LinkKind::InnerJoin)
        && query.plan.sources[0].residual.contains(&Expr::Exists(source));
    let kind = if is_joined { Some(LinkKind::InnerJoin) } else { query.sources[source].kind };
    CanonicalNames(query).format_path_as(source, kind)
        == CanonicalNames(other).format_path(other_source)
        && (0..required.filter.len()).all(|index| {
            truths.get(index) == Some(&Truth::True) || is_implied(premise, conclusion, index)
        })
        && required.residual.iter().all(|expr| {
            known.residual.iter().any(|item| is_residual_implied((query, item), (other, expr)))
        })
}

/// Whether `required` is true for each row for which `known` is.
fn is_residual_implied(
    (query, known): (&CompiledQuery, &Expr),
    (other, required): (&CompiledQuery, &Expr),
) -> bool {
    match (known, required) {
        (Expr::Exists(left), Expr::Exists(right)) => {
            is_source_implied((query, *left), (other, *right), &[])
        }
        // EXISTS is never NULL, so contraposition holds.
        (Expr::Not(left), Expr::Not(right)) if matches!(**right, Expr::Exists(_)) => {
            is_residual_implied((other, right), (query, left))
        }
        (Expr::Or(operands), _) => {
            operands.iter().all(|operand| is_residual_implied((query, operand), (other, required)))
        }
        (_, Expr::Or(operands)) => {
            operands.iter().any(|operand| is_residual_implied((query, known), (other, operand)))
        }
        _ => {
            let required_sql = required.to_sql(&CanonicalNames(other));
            let is_required = |expr: &Expr| expr.to_sql(&CanonicalNames(query)) == required_sql;
            is_required(known) || swap_operands(known).as_ref().is_some_and(is_required)
        }
    }
}

/// Returns `b > a` for `a < b`, or `None` if `expr` is no comparison.
fn swap_operands(expr: &Expr) -> Option<Expr> {
    use CompareOperator::{Greater, GreaterOrEqual, Less, LessOrEqual};
    let Expr::Compare { mut comparison, left, right } = expr.clone() else { return None };
    comparison.operator = match comparison.operator {
        Less => Greater,
        Greater => Less,
        LessOrEqual => GreaterOrEqual,
        GreaterOrEqual => LessOrEqual,
        symmetric => symmetric,
    };
    Some(Expr::Compare { comparison, left: right, right: left })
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
            let mut row =
                Vec::from_iter(other_table.columns.iter().map(|&column| get_value(column)));
            values.into_iter().all(|value| {
                row[column] = value;
                let scope = RowScope { row: &row, parameters: &other.parameters };
                evaluate_proven(&other.plan.sources[other_source].filter[index], &scope, &|_| false)
                    == Value::Bool(true)
            })
        },
    )
}
