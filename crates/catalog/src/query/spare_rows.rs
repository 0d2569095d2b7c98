//! Only the tables that `access.conf` names send the rows after a LIMIT.

use muster_plan::QueryPlan;

use crate::access::{ACCESS_FILE, format_declared_table};
use crate::annotations::SPARE_ROWS;
use crate::diagnostic::Problem;
use crate::schema::Schema;

/// The line that `access.conf` needs before a device may have all rows that `plan` matches.
pub(super) fn find_missing_declaration(schema: &Schema, plan: &QueryPlan) -> Option<String> {
    let table = &plan.sources[0].table.name;
    (!schema.access.allows_spare_rows(table))
        .then(|| format!("{SPARE_ROWS}: {}", format_declared_table(schema, table)))
}

/// Gives `plan` no spare rows if nothing declares them, and then returns the warning that says so.
pub(crate) fn remove_undeclared_spare_rows(
    schema: &Schema,
    plan: &mut QueryPlan,
    line: usize,
) -> Option<Problem> {
    if plan.limit.is_none() || plan.parent.is_some() || plan.is_limit_a_boundary() {
        return None;
    }
    let declaration = find_missing_declaration(schema, plan)?;
    plan.spare_count = Some(0);
    let message = "a device gets no row after the LIMIT, so it cannot refill the list offline";
    let fix = format!(
        "if a user may see every row of {} that a claim restricts, add `{declaration}` to {ACCESS_FILE}. \
         For a ranking, add the line \"-- {SPARE_ROWS}: 0\" after \"-- name:\"",
        plan.sources[0].table.name
    );
    Some(Problem { declaration: Some(declaration), ..Problem::new(line, message, fix) })
}
