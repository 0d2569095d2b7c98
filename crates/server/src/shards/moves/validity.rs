//! The constraints that a copy bypasses, as conditions on the target's rows.

use muster_plan::quote_literal;
use muster_postgres::Client;

use crate::ServerError;
use crate::shards::layout::{ForeignKey, Layout, Sequence, Table};

/// The bounds of the values that `sequence` has yet to issue, lowest first.
fn format_unissued_bounds(sequence: &Sequence) -> [String; 2] {
    let (name, end) = (&sequence.name, sequence.end.to_string());
    match sequence.is_ascending {
        true => [format!("(SELECT last_value::numeric + is_called::integer FROM {name})"), end],
        false => [end, format!("(SELECT last_value::numeric - is_called::integer FROM {name})")],
    }
}

/// The condition that the target's `sequence` can give its column the value of the row `own`. If the default computes with
/// the sequence, the row can have any value that the same default has issued on the source. A possible source of
/// the column counts only for a value that it has issued there.
async fn format_collision(
    source: &Client,
    source_table: &Table,
    sequence: &Sequence,
) -> Result<String, ServerError> {
    let [low, high] = format_unissued_bounds(sequence);
    let is_unissued = format!("own.{} BETWEEN {low} AND {high}", sequence.column);
    if sequence.expression.is_none() && !sequence.is_possible_source {
        return Ok(is_unissued);
    }
    let Some(Sequence { name, start, .. }) = source_table.sequences.iter().find(|other| {
        (&other.name, &other.column, &other.expression)
            == (&sequence.name, &sequence.column, &sequence.expression)
    }) else {
        return Ok("false".to_owned());
    };
    let row = source
        .query_typed_opt(&format!("SELECT last_value FROM {name} WHERE is_called"), &[])
        .await?;
    Ok(row.map_or("false".to_owned(), |row| {
        let last_value: i64 = row.get(0);
        let (first, last) = (last_value.min(*start), last_value.max(*start));
        if sequence.is_possible_source {
            return format!("own.{} BETWEEN {first} AND {last} AND {is_unissued}", sequence.column);
        }
        format!("num_nulls(own.{}) = 0 AND {first} <= {high} AND {last} >= {low}", sequence.column)
    }))
}

/// An expression for what is wrong with the row `own` of `source_table` on the target, which has `layout`, or NULL.
pub(super) async fn format_row_problem(
    source: &Client,
    source_table: &Table,
    layout: &Layout,
) -> Result<String, ServerError> {
    let Some(table) = layout.find_table(&source_table.name).filter(|table| table.is_moved()) else {
        return Ok("NULL".to_owned());
    };
    let mut cases = Vec::new();
    for reference in &table.foreign_keys {
        let parent = layout.find_table(&reference.table_name);
        // A row that does not move has no guard, so it is locked as by PostgreSQL's own check.
        let (membership, lock) = match parent.filter(|parent| parent.is_moved()) {
            Some(parent) => (layout.format_membership(parent, "referenced"), ""),
            None => ("true".to_owned(), "FOR KEY SHARE"),
        };
        let condition = format!(
            "{} AND (SELECT {membership} FROM {} AS referenced WHERE {} {lock}) IS NOT TRUE",
            reference.format_presence("own"),
            parent.map_or(reference.table_name.clone(), Table::format_relation),
            reference.format_join("own", "referenced"),
        );
        cases.push((condition, describe_dangling_reference(reference)));
    }
    for constraint in &table.deferrable_constraints {
        let problem = format!(" conflicts by {} with another row of the target", constraint.name);
        cases.push((constraint.conflict.clone(), problem));
    }
    for sequence in &table.sequences {
        let problem = format!(
            " {} a value of {} that the target's sequence {} has yet to issue; give each shard's sequence its own range, with START and MAXVALUE",
            if sequence.expression.is_some() { "may have" } else { "has" },
            sequence.column,
            sequence.name
        );
        cases.push((format_collision(source, source_table, sequence).await?, problem));
    }
    let cases = cases
        .iter()
        .map(|(condition, text)| format!(" WHEN {condition} THEN {}", quote_literal(text)));
    Ok(format!("CASE WHEN state.is_member IS NOT TRUE THEN NULL{} END", String::from_iter(cases)))
}

fn describe_dangling_reference(reference: &ForeignKey) -> String {
    format!(" refers by {} to a row that has another key or that the target lacks", reference.name)
}

/// An aggregate of the deleted rows `own` of `table`, for [`check_referrers`].
pub(super) fn format_referenced_values(layout: &Layout, table: &Table) -> String {
    let values = layout.iter_references_to(table).map(|(_, reference)| {
        let texts = reference.columns.iter().map(|(_, name)| format!("own.{name}::text"));
        format!("json_agg(ARRAY[{}])::text", Vec::from_iter(texts).join(", "))
    });
    format!("ARRAY[{}]::text[]", Vec::from_iter(values).join(", "))
}

/// Fails if a row of the target refers to one of `deleted_values` that `table` no longer has. A child's table is read only
/// if there is such a value, because it may lack an index.
pub(super) async fn check_referrers(
    target: &Client,
    layout: &Layout,
    table: &Table,
    deleted_values: &[Option<String>],
) -> Result<(), ServerError> {
    for ((child, reference), values) in layout.iter_references_to(table).zip(deleted_values) {
        let Some(values) = values else { continue };
        let (mut casts, mut conditions, mut joins) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (from, to)) in reference.columns.iter().enumerate() {
            casts
                .push(format!("(texts ->> {index})::{} AS {to}", table.find_column(to)?.type_name));
            conditions.push(format!("own.{to} = deleted.{to}"));
            joins.push(format!("own.{from} = missing.{to}"));
        }
        let sql = format!(
            "WITH missing AS MATERIALIZED (
                SELECT * FROM (SELECT {} FROM json_array_elements({}) AS texts) AS deleted
                WHERE NOT EXISTS (SELECT FROM {} AS own WHERE {}))
             SELECT {}::text FROM missing JOIN {} AS own ON {} WHERE EXISTS (TABLE missing) AND {} LIMIT 1",
            casts.join(", "),
            quote_literal(values),
            table.format_relation(),
            conditions.join(" AND "),
            child.format_key_texts("own"),
            child.format_relation(),
            joins.join(" AND "),
            reference.format_presence("own"),
        );
        if let Some(row) = target.query_typed_opt(&sql, &[]).await? {
            return Err(ServerError::Operation(format!(
                "{}: the row {}{}; correct that and repeat the move, or cancel it",
                child.name,
                row.get::<_, &str>(0),
                describe_dangling_reference(reference)
            )));
        }
    }
    Ok(())
}
