//! Finds the conditions that 0.3.0 compiled as if `IS NULL` tested a composite value as a whole.

use muster_plan::{Column, ColumnRef, Expr, QueryPlan};
use tokio_postgres::Client;

use crate::error::Error;

const COMPOSITE_SQL: &str = "SELECT FROM pg_type WHERE oid = to_regtype($1) AND typtype = 'c'";

/// Fails if a condition of `plan` tests a composite column of source `index`. The plan does not say
/// whether the SQL had `IS NOT NULL` or `NOT ... IS NULL`.
pub(crate) async fn check_row_tests(
    client: &Client,
    plan: &QueryPlan,
    index: usize,
) -> Result<(), Error> {
    let table = &plan.sources[index].table;
    for column in list_tested_columns(plan, index) {
        if client.query_opt(COMPOSITE_SQL, &[&column.value_type.to_sql()]).await?.is_some() {
            let problem = format!(
                "an earlier version of Muster has miscompiled IS NULL on the composite column {}; run muster deploy",
                column.name
            );
            return Err(Error::UnsupportedTable { table: table.name.to_string(), problem });
        }
    }
    Ok(())
}

/// The opaque columns of `source` that a condition tests for NULL.
fn list_tested_columns(plan: &QueryPlan, source: usize) -> Vec<&Column> {
    let is_tested = |column: usize| {
        let test = Expr::IsNull(Expr::Column(ColumnRef { source, column }).into());
        let mut conditions =
            plan.sources.iter().flat_map(|other| other.filter.iter().chain(&other.residual));
        conditions.any(|condition| condition.contains(|expr| *expr == test))
    };
    let columns = plan.sources[source].table.columns.iter().enumerate();
    columns
        .filter(|(index, column)| column.value_type.is_opaque() && is_tested(*index))
        .map(|pair| pair.1)
        .collect()
}
