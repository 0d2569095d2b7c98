//! The forms of a statement without a key that record the keys of its rows, or repeat them in a replay.

use muster_catalog::order_guards;
use muster_plan::{
    Action, MutationPlan, Statement, StatementOutline, Type, quote_identifier, quote_literal,
};

use super::description::find_counted_source;
use crate::sql::join;

/// Bounds the size of an insert's effect. A row count that stops here still tells one row from several.
const RECORDED_KEY_COUNT_MAX: usize = 16;
const UUID_FUNCTIONS: [&str; 4] = ["gen_random_uuid", "uuid_generate_v", "uuidv4", "uuidv7"];

/// The primary key of a statement whose effect has the keys of its rows.
pub(super) fn list_returned_columns<'a>(
    plan: &MutationPlan,
    statement: &'a Statement,
) -> Option<Vec<&'a str>> {
    let table =
        statement.get_table().filter(|_| !statement.has_key() && plan.policy_role.is_none())?;
    let outline = statement.create_outline(&plan.parameters);
    (!table.key.is_empty() && find_counted_source(statement, &outline).is_none())
        .then(|| table.key.iter().map(|&index| &*table.columns[index].name).collect())
}

/// The first branches of an IF, for a statement without a key. An insert also adds its rows' keys to the
/// setting `muster.inserted_keys`, and another statement appends their hash to `muster.row_hashes`. A
/// policy's role may be unable to read those, so its insert gets the key of [`create_key_preparation`].
pub(super) fn create_hashing_sql(plan: &MutationPlan, index: usize) -> Option<String> {
    let statement = &plan.statements[index];
    if let Some((_, insert_sql)) = create_role_insert(plan, index) {
        return Some(format!(
            "IF muster_keys ? '{index}' THEN\n{}\n;\nGET DIAGNOSTICS muster_row_count = ROW_COUNT;\n",
            order_guards(&insert_sql, &plan.parameters)
        ));
    }
    let (table, names) = (statement.get_table()?, list_returned_columns(plan, statement)?);
    let outline = statement.create_outline(&plan.parameters);
    let alias = quote_identifier(&outline.relations.first()?.alias);
    let recording_sql = match statement.action {
        Action::Insert => format!(
            "jsonb_agg(jsonb_build_object({})) INTO muster_row_count, muster_keys \
             FROM (TABLE muster_rows LIMIT {RECORDED_KEY_COUNT_MAX}) AS muster_rows;\n\
             PERFORM set_config('muster.inserted_keys', (jsonb_build_object('{index}', muster_keys) || \
                 coalesce(nullif(current_setting('muster.inserted_keys', true), ''), '{{}}')::jsonb)::text, true)",
            join(&names, |name| format!(
                "{}, muster_rows.{}::text",
                quote_literal(name),
                quote_identifier(name)
            )),
        ),
        _ => "bit_xor(hashtextextended(muster_rows.*::text COLLATE \"C\", 0)) \
             INTO muster_row_count, muster_hash FROM muster_rows;\n\
             PERFORM set_config('muster.row_hashes', \
                 concat(current_setting('muster.row_hashes', true), to_hex(muster_hash), ' '), true)"
            .to_owned(),
    };
    let create_branch = |sql: &str| {
        format!(
            "WITH muster_rows AS ({}\nRETURNING {}) SELECT count(*), {recording_sql};\n",
            order_guards(sql, &plan.parameters),
            join(&names, |name| format!("{alias}.{}", quote_identifier(name))),
        )
    };
    let table_sql = format!("{}::regclass", quote_literal(&table.name.to_sql()));
    let mut sql = "IF ".to_owned();
    if let Some(insert) = create_insert_with_first_key(
        statement,
        &outline,
        index,
        "current_setting('muster.first_keys')::jsonb",
        |sql| UUID_FUNCTIONS.iter().any(|name| sql.contains(name)),
    ) {
        sql += &format!(
            "coalesce(current_setting('muster.first_keys', true), '') <> '' \
             AND muster.can_supply_key({index}, {table_sql}, ARRAY[{}]::name[]) THEN\n{}ELSIF ",
            join(&insert.default_names, |name| quote_literal(name)),
            create_branch(&insert.sql)
        );
    }
    Some(format!(
        "{sql}muster.can_return_keys({table_sql}, ARRAY[{}]::name[]) THEN\n{}",
        join(&names, |name| quote_literal(name)),
        create_branch(&statement.sql)
    ))
}

/// The statements that fill `muster_keys` before a mutation assumes its policy's role.
pub(super) fn create_key_preparation(plan: &MutationPlan, role_name: &str) -> String {
    let create_call = |index: usize| {
        Some(format!(
            "muster_keys := muster.add_random_key(muster_keys, {index}, {}::regclass, {}, {});\n",
            quote_literal(&plan.statements[index].get_table()?.name.to_sql()),
            quote_literal(create_role_insert(plan, index)?.0),
            quote_literal(role_name)
        ))
    };
    (0..plan.statements.len()).filter_map(create_call).collect()
}

/// For an insert under a policy's role that omits one `uuid` of the primary key: that column, and the SQL
/// that takes its value from `muster_keys`.
fn create_role_insert(plan: &MutationPlan, index: usize) -> Option<(&str, String)> {
    let statement = &plan.statements[index];
    let table =
        statement.get_table().filter(|_| plan.policy_role.is_some() && !statement.has_key())?;
    let outline = statement.create_outline(&plan.parameters);
    if statement.action != Action::Insert || find_counted_source(statement, &outline).is_some() {
        return None;
    }
    let KeyedInsert { names, sql, .. } =
        create_insert_with_first_key(statement, &outline, index, "muster_keys", |sql| {
            sql.replace(' ', "") == "gen_random_uuid()"
        })?;
    let [name] = names[..] else { return None };
    (table.columns.iter().any(|own| &*own.name == name && own.value_type == Type::Uuid))
        .then_some((name, sql))
}

/// For an insert of one row, its SQL with the values that the JSON of `keys_sql` has for the primary key. They
/// replace the defaults, and each expression that `is_random`.
fn create_insert_with_first_key<'a>(
    statement: &'a Statement,
    outline: &StatementOutline,
    index: usize,
    keys_sql: &str,
    is_random: impl Fn(&str) -> bool,
) -> Option<KeyedInsert<'a>> {
    let has_one_row = statement.row_count.is_none() || outline.source_range.is_none();
    let (list_start, values_start) = outline.list_starts.filter(|_| has_one_row)?;
    let table = statement.get_table()?;
    let (mut insert, mut edits) = (KeyedInsert::default(), Vec::new());
    for column in table.key.iter().map(|&index| &table.columns[index]) {
        let value_sql = format!(
            " ({keys_sql} -> '{index}' -> 0 ->> {})::{} ",
            quote_literal(&column.name),
            column.value_type.strip_modifier().to_sql()
        );
        match outline.inserted_ranges.iter().find(|(name, _)| *name == column.name) {
            // A wildcard has its value.
            None if outline.assigned_columns.contains(&column.name) => continue,
            None => {
                edits.push((list_start..list_start, quote_identifier(&column.name) + " , "));
                edits.push((values_start..values_start, value_sql + ", "));
                insert.default_names.push(&column.name);
            }
            Some((_, range)) => {
                match &statement.sql[range.clone()] {
                    "default" => insert.default_names.push(&column.name),
                    sql if is_random(sql) => {}
                    _ => continue,
                }
                edits.push((range.clone(), value_sql));
            }
        }
        insert.names.push(&column.name);
    }
    insert.sql = statement.sql.clone();
    edits.sort_by_key(|(range, _)| (range.start, range.end));
    edits.into_iter().rev().for_each(|(range, sql)| insert.sql.replace_range(range, &sql));
    (!insert.names.is_empty()).then_some(insert)
}

#[derive(Default)]
struct KeyedInsert<'a> {
    sql: String,
    /// The columns whose values it supplies.
    names: Vec<&'a str>,
    /// Those of them that would get their defaults.
    default_names: Vec<&'a str>,
}
