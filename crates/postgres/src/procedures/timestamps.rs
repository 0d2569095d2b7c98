//! Keeps the instant of a timestamp from a device when its column gains or loses its time zone.

use std::ops::Range;

use muster_plan::{Expr, FIRST_ELEMENT_PARAMETER, MutationPlan, Statement, StatementOutline, Type};
use serde_json::{Value as Json, json};

/// Removes the casts of timestamp parameters to their own type. Once a column's new type parses the argument,
/// such a cast would convert it back through the session's time zone.
pub(super) fn remove_timestamp_casts(mut plan: MutationPlan) -> MutationPlan {
    for statement in &mut plan.statements {
        for usage in statement.create_outline(&plan.parameters).parameter_uses.into_iter().rev() {
            let value_type = &plan.parameters[usage.parameter].value_type;
            let names = match value_type.get_scalar_type() {
                Type::Timestamp => ["timestamp without time zone", "timestamp"],
                Type::TimestampTz => ["timestamp with time zone", "timestamptz"],
                _ => continue,
            };
            let (before, after) =
                (&statement.sql[..usage.range.start], &statement.sql[usage.range.end..]);
            let dimensions = if matches!(value_type, Type::Array(_)) { " [ ]" } else { "" };
            let remove_cast = |name: &str| {
                let Some(end) = after.strip_prefix(&format!(" :: {name}{dimensions}")) else {
                    return before
                        .strip_suffix("cast (")
                        .zip(after.strip_prefix(&format!(" as {name}{dimensions})")));
                };
                let has_longer_type =
                    ["tz", " (", " [", " with"].iter().any(|text| end.starts_with(text));
                (!has_longer_type).then_some((before, end))
            };
            if let Some((start, end)) =
                names.into_iter().find_map(remove_cast).filter(|_| usage.column.is_some())
            {
                statement.sql = format!("{start}{}{end}", &statement.sql[usage.range]);
            }
        }
    }
    plan
}

/// The range in the SQL of each timestamp that is assigned from an element, with its description as a use of a
/// parameter. `muster.format_element_conversion` converts such a value as UTC.
pub(super) fn list_element_times(
    statement: &Statement,
    outline: &StatementOutline,
) -> Vec<(Range<usize>, Json)> {
    let form = statement.get_device_form();
    let describe_assignment = |(column, expr): &(usize, Expr)| {
        let column = &form.get_table()?.columns[*column];
        let is_element =
            matches!(expr, Expr::Parameter(index) if *index >= FIRST_ELEMENT_PARAMETER);
        // A later value of the column is that of ON CONFLICT.
        let value = outline.assigned_values.iter().find(|value| value.column == column.name)?;
        let text = &statement.sql[value.range.clone()];
        let is_name = !text.contains(['(', ':']);
        let is_timestamp = matches!(column.value_type, Type::Timestamp | Type::TimestampTz);
        (is_element && is_timestamp && is_name).then(|| {
            // An alias can follow the name.
            let mut is_quoted = false;
            let length = text.find(|character| {
                is_quoted ^= character == '"';
                character == ' ' && !is_quoted
            });
            let range = value.range.start..value.range.start + length.unwrap_or(text.len());
            let (type_name, table_sql) = (column.value_type.to_sql(), &outline.relations[0].table_sql);
            (range, json!({"is_element": true, "type": type_name, "column": column.name, "tables": [table_sql]}))
        })
    };
    form.assignments.iter().filter_map(describe_assignment).collect()
}
