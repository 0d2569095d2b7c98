//! Creates the functions of the mutations that an earlier release has deployed.

use std::collections::{BTreeMap, BTreeSet};

use muster_catalog::{load_schema, require_guarded_rows};
use muster_plan::{Catalog, DefinitionId, MutationPlan, RowCount, Statement, quote_literal};
use tokio_postgres::Client;

use super::{PlanOrigin, create_functions_sql, create_plan_sql, get_mutation_id};
use crate::error::Error;
use crate::schema::{create_captures_sql, load_captures, load_stored_catalogs};

/// The SQL that follows a migration, and creates the functions of every deployed catalog again with
/// the `search_path` of their deployment. The `muster` schema may have any version. `next_catalog` is
/// about to be deployed.
pub(crate) async fn create_push_upgrade_sql(
    client: &Client,
    next_catalog: Option<&Catalog>,
) -> Result<String, Error> {
    let sql = "SELECT substring(setting FROM '^search_path=(.*)'), proname::text FROM pg_proc, unnest(proconfig) AS setting
        WHERE pronamespace = to_regnamespace('muster') AND proname IN ('apply_pushes', 'apply_push')
          AND setting LIKE 'search_path=%'
        -- After `pg_restore --clean` of an older dump, both exist.
        ORDER BY proname DESC LIMIT 1";
    let Some(row) = client.query_typed_opt(sql, &[]).await? else { return Ok(String::new()) };
    let (schema, current_ids) = (load_schema(client).await?, load_current_ids(client).await?);
    let mut plans_sql = String::new();
    for deployed in load_plans(client).await?.values() {
        let mut plan = deployed.clone();
        if !current_ids.contains(&plan.id.0[..]) {
            require_guarded_rows(&schema, &mut plan);
        }
        plans_sql += &create_guarded_plan_sql(deployed, plan, next_catalog);
    }
    plans_sql += &create_captures_sql(&load_captures(client, &schema).await?);
    Ok(format!(
        "SELECT set_config('muster.search_path', current_setting('search_path'), true);\n\
         SELECT set_config('search_path', {}, true);\n\
         DROP FUNCTION muster.{};\n\n{}\n\
         SELECT set_config('search_path', current_setting('muster.search_path'), true);\n",
        quote_literal(row.get(0)),
        row.get::<_, &str>(1),
        create_functions_sql(&plans_sql, [])
    ))
}

/// The SQL that applies the annotations of `next_catalog` to the statements that need a row since the
/// upgrade. The `muster` schema must have the newest version.
pub(crate) async fn create_row_count_sql(
    client: &Client,
    next_catalog: &Catalog,
) -> Result<String, Error> {
    let sql = "SELECT id, number FROM muster.mutations,
        jsonb_array_elements(statements) WITH ORDINALITY AS own (statement, number)
        WHERE statement ->> 'row_count' = 'AtLeastOne'";
    let rows = client.query_typed(sql, &[]).await?;
    let required =
        BTreeSet::<(i64, i64)>::from_iter(rows.iter().map(|row| (row.get(0), row.get(1))));
    let mut plans_sql = String::new();
    for deployed in load_plans(client).await?.values() {
        let mut plan = deployed.clone();
        for (statement, number) in plan.statements.iter_mut().zip(1..) {
            if required.contains(&(get_mutation_id(deployed), number)) {
                statement.row_count = Some(RowCount::AtLeastOne);
            }
        }
        if plan != *deployed {
            plans_sql += &create_guarded_plan_sql(deployed, plan, Some(next_catalog));
        }
    }
    Ok(plans_sql)
}

/// `plan` is `deployed` with a required row for each unrecognized guard. A catalog does not show whether
/// such a statement had "-- rows: any", so without `next_catalog` a write that finds no row waits.
fn create_guarded_plan_sql(
    deployed: &MutationPlan,
    mut plan: MutationPlan,
    next_catalog: Option<&Catalog>,
) -> String {
    let next = next_catalog.and_then(|next_catalog| find_successor(next_catalog, deployed));
    let mut undecided_numbers = Vec::new();
    for ((statement, earlier), number) in
        plan.statements.iter_mut().zip(&deployed.statements).zip(1..)
    {
        if statement.row_count == earlier.row_count {
            continue;
        }
        // "-- rows: any" also counts for the earlier versions of its mutation, which nobody can annotate.
        if next.is_some_and(|next| allows_any_row_count(next, statement)) {
            statement.row_count = earlier.row_count;
        } else if next_catalog.is_none() {
            undecided_numbers.push(number);
        }
    }
    create_plan_sql(&plan, PlanOrigin::Stored { undecided_numbers: &undecided_numbers })
}

/// The mutation of `catalog` that has the name of `earlier`, or else its SQL.
fn find_successor<'a>(catalog: &'a Catalog, earlier: &MutationPlan) -> Option<&'a MutationPlan> {
    let earlier_texts = || earlier.statements.iter().map(|statement| &statement.sql);
    let mut plans = catalog.mutations.iter();
    let renamed = plans
        .find(|plan| plan.statements.iter().map(|statement| &statement.sql).eq(earlier_texts()));
    catalog.find_mutation(&earlier.name).or(renamed).map(|mutation| &**mutation)
}

/// The mutations of every deployed catalog.
async fn load_plans(client: &Client) -> Result<BTreeMap<DefinitionId, MutationPlan>, Error> {
    let mut plans = BTreeMap::new();
    for catalog in load_stored_catalogs(client).await? {
        plans.extend(catalog.mutations.iter().map(|plan| (plan.id, MutationPlan::clone(plan))));
    }
    Ok(plans)
}

/// Whether the counterparts of `earlier` in `plan` have "-- rows: any". They are the statements with
/// its text, or else those with its action and table.
fn allows_any_row_count(plan: &MutationPlan, earlier: &Statement) -> bool {
    let get_target = |statement: &Statement| {
        (statement.action, statement.get_table().map(|table| table.name.clone()))
    };
    let mut counterparts =
        Vec::from_iter(plan.statements.iter().filter(|statement| statement.sql == earlier.sql));
    if counterparts.is_empty() {
        counterparts.extend(
            plan.statements.iter().filter(|statement| get_target(statement) == get_target(earlier)),
        );
    }
    !counterparts.is_empty()
        && counterparts.iter().all(|counterpart| {
            counterpart.is_row_count_declared && counterpart.row_count == Some(RowCount::Any)
        })
}

/// The ids of the definitions that a release after 5416902 has compiled.
async fn load_current_ids(client: &Client) -> Result<BTreeSet<Vec<u8>>, Error> {
    let sql = "SELECT FROM pg_attribute WHERE attrelid = to_regclass('muster.definitions') AND attname = 'check_version'";
    if client.query_typed_opt(sql, &[]).await?.is_none() {
        return Ok(BTreeSet::new());
    }
    let sql = "SELECT id FROM muster.definitions WHERE check_version IS NOT NULL";
    Ok(client.query_typed(sql, &[]).await?.iter().map(|row| row.get(0)).collect())
}
