//! Refuses a count whose entries tell a device more than its result does.

use std::collections::BTreeSet;

use muster_plan::{GroupValue, Output, QueryPlan};

use super::spare_rows::find_missing_declaration;
use crate::access::ACCESS_FILE;
use crate::annotations::{INPUTS, format_table_name};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::collect_columns;
use crate::schema::Schema;

/// A device gets an entry per counted row, and groups, sorts and limits them itself.
pub(super) fn check_count(schema: &Schema, plan: &QueryPlan, line: usize) -> Result<()> {
    let Output::Groups { group_fields, columns, limit, .. } = &plan.output else { return Ok(()) };
    let condition_inputs = columns.iter().filter_map(|column| match column.value {
        GroupValue::CountIf(field) => Some(collect_columns(&plan.fields[field].expr)),
        _ => None,
    });
    let has_hidden_groups = limit.is_some() && !group_fields.is_empty();
    let declaration = find_missing_declaration(schema, plan)
        .filter(|_| has_hidden_groups && plan.has_only_own_rows());
    let revealed = if declaration.is_some() || (has_hidden_groups && !plan.has_only_own_rows()) {
        "the groups after the LIMIT"
    } else if plan.hashing.is_some() && BTreeSet::from_iter(condition_inputs).len() > 1 {
        "which of the counts each row belongs to"
    } else {
        return Ok(());
    };
    let table = format_table_name(&plan.sources[0].table.name);
    let mut fix = format!("if it may, add the line \"-- {INPUTS}: {table}\" after \"-- name:\"");
    fix.extend(declaration.iter().map(|line| format!(", or `{line}` to {ACCESS_FILE}")));
    Err(Problem {
        declaration,
        ..Problem::new(line, format!("a device would learn {revealed}"), fix)
    })
}
