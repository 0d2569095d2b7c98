//! Adds wide rows, derived queries and a second version of the catalog to an application.

use muster_plan::Catalog;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;

use super::Version;

/// Its rows are so wide that a page holds about four, and that one is a transfer on a slow link.
pub(super) const WIDE_QUERY: &str = "wide_rows";
/// Only these have derived queries or change with the catalog, so devices choose them more often.
pub(crate) const FAVOURED_QUERIES: [&str; 3] = [WIDE_QUERY, "owned_rows", "tracked_rows"];
const WIDE_CONDITION: &str = "owner_id = :auth_user_id";
const OWNED_CONDITION: &str = "owner_id = :auth_user_id AND status <> 3";

/// Names in the application's schema.
pub(super) struct Extension {
    /// Has the columns `id`, `owner_id`, `status` and `tag`.
    table: &'static str,
    /// Two further columns of `table`, which mutations assign.
    number: &'static str,
    link: &'static str,
    /// The last value of the order of the limited derived query.
    order: &'static str,
    /// Another table, and its column that refers to `table`.
    child: (&'static str, &'static str),
}

impl Extension {
    pub const REFERENCE: Self = Self {
        table: "jobs",
        number: "priority",
        link: "site_id",
        order: "asset_id",
        child: ("tasks", "job_id"),
    };
    pub const GENERATED: Self = Self {
        table: "t1",
        number: "amount",
        link: "parent_id",
        order: "touched_at",
        child: ("t2", "parent_id"),
    };

    /// The second version adds a subquery to `tracked_rows`.
    pub fn create_versions(
        &self,
        base: &Catalog,
        compile: impl Fn(&str, &str) -> Catalog,
    ) -> Vec<Version> {
        let Self { table, number, link, order, child: (child, child_link) } = self;
        let padding = Alphanumeric.sample_string(&mut SmallRng::seed_from_u64(0), 12_000);
        let mut queries_sql = format!(
            "-- name: owned_rows
SELECT id, status, {number}, {order}, tag FROM {table} WHERE {OWNED_CONDITION};
-- name: {WIDE_QUERY}
SELECT id, {link}, tag, CAST('{padding}' AS text) AS padding FROM {table} WHERE {WIDE_CONDITION};\n"
        );
        let mut equivalents_sql = String::new();
        for (name, parent, columns, rest) in [
            ("linked_wide_rows", WIDE_QUERY, *link, format!("{link} = 1")),
            (
                "first_owned_rows",
                "owned_rows",
                order,
                format!("status = 1 ORDER BY {order} DESC, id LIMIT 2"),
            ),
            ("small_owned_rows", "owned_rows", "status", format!("{number} < 2")),
        ] {
            let inherited = if parent == WIDE_QUERY { WIDE_CONDITION } else { OWNED_CONDITION };
            let start = format!("-- name: {name}\nSELECT id, {columns}, tag FROM");
            queries_sql += &format!("{start} {parent} WHERE {rest};\n");
            equivalents_sql += &format!("{start} {table} WHERE {inherited} AND {rest};\n");
        }
        let equivalents = compile(&equivalents_sql, "").queries;
        let subquery =
            format!("AND EXISTS (SELECT 1 FROM {child} AS c WHERE c.{child_link} = r.id)");
        let create_version = |annotation: &str, added_condition: &str| {
            let sql = format!(
                "{queries_sql}-- name: tracked_rows\n-- keys: all{annotation}
SELECT r.id, r.status, r.tag FROM {table} AS r WHERE r.owner_id = :auth_user_id {added_condition};"
            );
            let mut catalog = base.clone();
            catalog.queries.extend(compile(&sql, "").queries);
            Version { catalog, equivalents: equivalents.clone() }
        };
        // A generated schema may have no foreign key on `child_link`, so `r` does not restrict `c`.
        let annotation = format!("\n-- unrestricted: {child}");
        vec![create_version("", ""), create_version(&annotation, &subquery)]
    }
}
