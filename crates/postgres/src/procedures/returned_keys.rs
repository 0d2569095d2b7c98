//! The form of an update or a delete without a key that records a hash of the keys of its rows.

use muster_catalog::order_guards;
use muster_plan::{Action, MutationPlan, Statement, quote_identifier, quote_literal};

use crate::sql::join;

/// The primary key of a statement whose effect has a hash of the keys of its rows. A policy's role may be
/// unable to read those.
pub(super) fn list_returned_columns<'a>(
    plan: &MutationPlan,
    statement: &'a Statement,
) -> Option<Vec<&'a str>> {
    let is_hashed =
        statement.action != Action::Insert && !statement.has_key() && plan.policy_role.is_none();
    let table = statement.get_table().filter(|table| is_hashed && !table.key.is_empty())?;
    Some(table.key.iter().map(|&index| &*table.columns[index].name).collect())
}

/// The first branch of an IF, which runs `statement` and appends the hash to the setting `muster.row_hashes`.
pub(super) fn create_hashing_sql(plan: &MutationPlan, statement: &Statement) -> Option<String> {
    let (table, names) = (statement.get_table()?, list_returned_columns(plan, statement)?);
    let outline = statement.create_outline(&plan.parameters);
    let alias = quote_identifier(&outline.relations.first()?.alias);
    Some(format!(
        "IF muster.can_return_keys({}::regclass, ARRAY[{}]::name[]) THEN\n\
         WITH muster_rows AS ({}\nRETURNING {}) \
         SELECT count(*), bit_xor(hashtextextended(muster_rows.*::text COLLATE \"C\", 0)) \
         INTO muster_row_count, muster_hash FROM muster_rows;\n\
         PERFORM set_config('muster.row_hashes', \
             concat(current_setting('muster.row_hashes', true), to_hex(muster_hash), ' '), true);\n",
        quote_literal(&table.name.to_sql()),
        join(&names, |name| quote_literal(name)),
        order_guards(&statement.sql, &plan.parameters),
        join(&names, |name| format!("{alias}.{}", quote_identifier(name))),
    ))
}
