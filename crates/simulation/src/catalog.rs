//! The reference application, with further queries for large sets.

use std::sync::LazyLock;

use muster_plan::{Catalog, Name};
use muster_reference::application;

/// Its rows are so wide that a page holds about four.
pub(crate) const WIDE_QUERY: &str = "wide_jobs";
/// Subscribed exactly while its parent, [`WIDE_QUERY`], is.
pub(crate) const DERIVED_QUERY: &str = "wide_jobs_at_site";
/// The index of `site_id` in the rows of the parent, and the value that the derived query selects.
pub(crate) const DERIVED_CONDITION: (usize, i64) = (1, 1);

pub(crate) fn get_catalog() -> &'static Catalog {
    static CATALOG: LazyLock<Catalog> = LazyLock::new(|| {
        let (padding, (_, site_id)) = ("x".repeat(12_000), DERIVED_CONDITION);
        let queries_sql = format!(
            "-- name: owned_jobs
SELECT id, status, priority, tag FROM jobs WHERE owner_id = :auth_user_id AND status <> 3;
-- name: {WIDE_QUERY}
SELECT id, site_id, tag, CAST('{padding}' AS text) AS padding FROM jobs WHERE owner_id = :auth_user_id;
-- name: {DERIVED_QUERY}
SELECT id, site_id, tag FROM {WIDE_QUERY} WHERE site_id = {site_id};"
        );
        let mut catalog = Catalog::clone(application::get_catalog());
        catalog.queries.extend(application::compile_definitions(&queries_sql, "").queries);
        catalog
    });
    &CATALOG
}

/// The queries among which a history chooses. As a list, the wide one would only cost time.
pub(crate) fn list_query_names(has_large_sets: bool) -> Vec<Name> {
    let names = get_catalog().queries.iter().map(|plan| plan.name.clone());
    names
        .filter(|name| &**name != DERIVED_QUERY && (has_large_sets || &**name != WIDE_QUERY))
        .collect()
}

/// `name`, and the query that is subscribed with it.
pub(crate) fn list_subscribed_names(name: &str) -> impl Iterator<Item = String> {
    [name].into_iter().chain((name == WIDE_QUERY).then_some(DERIVED_QUERY)).map(str::to_owned)
}
