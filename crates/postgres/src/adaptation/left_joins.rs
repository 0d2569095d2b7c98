//! Finds the composed queries that release 5416902 has compiled wrongly: a LEFT JOIN whose ON reads
//! a one-to-many child takes its columns from the part in which that child is NULL.

use std::collections::BTreeSet;

use muster_plan::{
    Block, BlockInput, Catalog, ComposedQuery, Expr, LinkKind, QueryPlan, Source, Value,
};

pub(super) const PROBLEM: &str = "an earlier version compiled a LEFT JOIN of the query wrongly, \
                                  whose ON reads a one-to-many table; run muster deploy";

pub(super) fn is_miscompiled(catalog: &Catalog, query: &ComposedQuery) -> bool {
    let find_plan =
        |part: usize| catalog.find_query(&query.parts[part].queries[0].0).map(|own| &**own);
    has_wrong_block(&query.block, &find_plan)
}

fn has_wrong_block<'a>(block: &Block, find_plan: &impl Fn(usize) -> Option<&'a QueryPlan>) -> bool {
    has_wrong_input(&block.input, find_plan)
        || block.subqueries.iter().any(|own| has_wrong_block(&own.block, find_plan))
}

fn has_wrong_input<'a>(
    input: &BlockInput,
    find_plan: &impl Fn(usize) -> Option<&'a QueryPlan>,
) -> bool {
    let (matched, parents, columns) = match input {
        BlockInput::Part(_) | BlockInput::EmptyRow => return false,
        BlockInput::Union(blocks) => {
            return blocks.iter().any(|own| has_wrong_block(own, find_plan));
        }
        BlockInput::LeftJoin { matched, parents, parent_columns, .. } => {
            (matched, parents, parent_columns)
        }
    };
    let plans = [matched, parents].map(|own| find_matched_part(own).and_then(find_plan));
    let reads_child = match plans {
        [Some(matched), Some(parents)] if !columns.is_empty() => {
            let sources = list_dependent_sources(matched, parents);
            let column_count = parents.get_output_columns().len();
            let columns = columns.iter().filter(|&&own| own < column_count);
            let fields = columns.map(|&own| &parents.fields[own].expr);
            fields.chain(&parents.sources[0].residual).any(|own| reads_sources(own, &sources))
        }
        _ => false,
    };
    reads_child || has_wrong_input(matched, find_plan) || has_wrong_input(parents, find_plan)
}

/// The part of `input` in which every one-to-many join has a partner.
fn find_matched_part(input: &BlockInput) -> Option<usize> {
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
            || source.residual.iter().any(|own| reads_sources(own, &dependents))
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
            .visit(&mut |own| count += usize::from(matches!(own, Expr::Literal(Value::Null, _))));
    }
    count
}

fn reads_sources(expr: &Expr, sources: &BTreeSet<usize>) -> bool {
    expr.contains(|own| match own {
        Expr::Column(column) => sources.contains(&column.source),
        Expr::Exists(source) => sources.contains(source),
        _ => false,
    })
}
