//! Finds the composed queries that release 5416902 has compiled wrongly: a LEFT JOIN whose ON reads
//! a one-to-many child takes its columns from the part in which that child is NULL.

use std::collections::BTreeSet;

use muster_plan::{BlockInput, Expr, LinkKind, QueryPlan, Source, Value};

/// `columns` are those that a row of the part `matched` takes from the part `parents`.
pub(super) fn reads_null_child(
    matched: &QueryPlan,
    parents: &QueryPlan,
    columns: &[usize],
) -> bool {
    let sources = list_dependent_sources(matched, parents);
    let column_count = parents.get_output_columns().len();
    let fields = columns.iter().filter(|&&column| column < column_count);
    let mut exprs =
        fields.map(|&field| &parents.fields[field].expr).chain(&parents.sources[0].residual);
    !columns.is_empty() && exprs.any(|expr| reads_sources(expr, &sources))
}

/// The part of `input` in which every one-to-many join has a partner.
pub(super) fn find_matched_part(input: &BlockInput) -> Option<usize> {
    match input {
        BlockInput::Part(index) => Some(*index),
        BlockInput::LeftJoin { matched, .. } => find_matched_part(matched),
        BlockInput::EmptyRow | BlockInput::Union(_) => None,
    }
}

/// The sources of `parents` whose conditions have NULL where those of `matched` read the child, and
/// the sources that depend on these.
fn list_dependent_sources(matched: &QueryPlan, parents: &QueryPlan) -> BTreeSet<usize> {
    let mut dependents = BTreeSet::new();
    for (index, source) in parents.sources.iter().enumerate() {
        let Some(link) = &source.link else { continue };
        let is_unchanged = matched.sources.iter().any(|other| {
            other.table.name == source.table.name && count_nulls(other) == count_nulls(source)
        });
        if (link.kind == LinkKind::LeftJoin && count_nulls(source) > 0 && !is_unchanged)
            || dependents.contains(&link.parent)
            || source.residual.iter().any(|item| reads_sources(item, &dependents))
        {
            dependents.insert(index);
        }
    }
    dependents
}

fn count_nulls(source: &Source) -> usize {
    let mut count = 0;
    for conjunct in source.filter.iter().chain(&source.residual) {
        conjunct
            .visit(&mut |item| count += usize::from(matches!(item, Expr::Literal(Value::Null, _))));
    }
    count
}

fn reads_sources(expr: &Expr, sources: &BTreeSet<usize>) -> bool {
    expr.contains(|character| match character {
        Expr::Column(column) => sources.contains(&column.source),
        Expr::Exists(source) => sources.contains(source),
        _ => false,
    })
}
