//! Decides whether a membership holds every row that a join or a subquery of another query could match.

use muster_plan::{LinkKind, RowScope, Truth, Value, evaluate_conjuncts};

use crate::compiled::{CompiledQuery, CompiledSource, Origin, Reads};
use crate::members::Members;
use crate::tables::{Image, Presence, encode_key};

/// Whether `other` holds every row that has the link values `values` and passes the filter of `source`.
/// `has_partners` says whether a root of `other` with these values is proven to pass its joins.
pub(crate) fn holds_every_match(
    other: &Members,
    query: &CompiledQuery,
    source: usize,
    values: &[Value],
    has_partners: &dyn Fn() -> bool,
) -> bool {
    let needed = &query.sources[source];
    other.query.iter_sources(needed.table.id).any(|other_source| {
        let filter = query.get_filter_fingerprints(source);
        match other_source {
            0 => holds_every_root(other, needed, filter, values, has_partners),
            _ => holds_every_witness(other, other_source, needed, filter, values),
        }
    })
}

/// Whether rows with the same link values and a true `filter` are all members or all not, and are.
fn holds_every_root(
    other: &Members,
    needed: &CompiledSource,
    filter: &[u64],
    values: &[Value],
    has_partners: &dyn Fn() -> bool,
) -> bool {
    let (query, root) = (&other.query, &other.query.sources[0]);
    let Some(columns) = root.table.find_plan_columns(&needed.link_columns) else { return false };
    let conjuncts = query.plan.sources[0].filter.iter().zip(query.get_filter_fingerprints(0));
    let extra_conjuncts: Vec<_> = conjuncts
        .filter(|(_, fingerprint)| !filter.contains(fingerprint))
        .map(|(expr, _)| expr.clone())
        .collect();
    let reads = Reads::new(
        query.plan.sources.iter().flat_map(|source| &source.residual).chain(&extra_conjuncts),
    );
    let depends_on_link_only =
        reads.columns.iter().all(|column| column.source > 0 || columns.contains(&column.column))
            && root.children.iter().all(|&child| {
                query.sources[child]
                    .parent_link_columns
                    .iter()
                    .all(|column| needed.link_columns.contains(column))
            });
    if !other.is_exhaustive || other.is_partial || !depends_on_link_only {
        return false;
    }
    let has_joins = query.sources.len() > 1;
    if has_joins && other.find_first_match(0, &columns, &encode_key(values)).is_some() {
        return true;
    }
    // The caller finds the matches by their link values, so the entries must have those.
    let is_joined_by = |column: &usize| {
        let mut joins = root.children.iter().map(|&child| &query.sources[child]);
        joins.any(|join| {
            join.kind == Some(LinkKind::InnerJoin)
                && join.parent_link_columns.contains(&root.table.columns[*column])
        })
    };
    if columns
        .iter()
        .any(|column| root.origins[*column] == Origin::Missing && !is_joined_by(column))
    {
        return false;
    }
    let mut image = Image::new(Presence::Present);
    needed
        .link_columns
        .iter()
        .zip(values)
        .for_each(|(&column, value)| image.set_value(column, value.clone()));
    let scope =
        RowScope { row: &image.get_values(&root.table.columns), parameters: &query.parameters };
    evaluate_conjuncts(&extra_conjuncts, &scope).is_ok_and(|truth| truth == Truth::True)
        && (!has_joins || has_partners())
}

/// Whether an entry has a list for the same link values under a filter that is no stricter.
fn holds_every_witness(
    other: &Members,
    source: usize,
    needed: &CompiledSource,
    filter: &[u64],
    values: &[Value],
) -> bool {
    let (query, compiled) = (&other.query, &other.query.sources[source]);
    compiled.link_columns == needed.link_columns
        && compiled.residual_reads.is_empty()
        && query
            .get_filter_fingerprints(source)
            .iter()
            .all(|fingerprint| filter.contains(fingerprint))
        && query.sources[compiled.parent]
            .table
            .find_plan_columns(&compiled.parent_link_columns)
            .is_some_and(|columns| {
                other.find_first_match(compiled.parent, &columns, &encode_key(values)).is_some()
            })
}
