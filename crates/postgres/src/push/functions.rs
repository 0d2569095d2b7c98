//! Generates the PL/pgSQL that runs a catalog's mutations.

use muster_plan::{Catalog, MutationPlan, quote_literal};
use tokio_postgres::Transaction;

use crate::error::Error;
use crate::fetch::join;

/// The key of `plan` in `muster.mutations`.
pub(super) fn get_mutation_id(plan: &MutationPlan) -> i64 {
    i64::from_be_bytes(plan.id.0)
}

/// Creates a function for each mutation of `catalog`, and the functions that call those of every
/// deployed catalog.
pub(crate) async fn create_push_functions(
    transaction: &Transaction<'_>,
    catalog: &Catalog,
) -> Result<(), Error> {
    for plan in &catalog.mutations {
        let function_name = format!("muster.mutation_{:016x}", get_mutation_id(plan));
        transaction.batch_execute(&create_mutation_function(plan, &function_name)).await?;
        let arguments = join(plan.parameters.iter().zip(1..), |(parameter, number)| {
            let value_type = parameter.value_type.strip_modifier().to_sql();
            format!("arguments[argument_offset + {number}]::{value_type}")
        });
        let names: Vec<String> = (plan.parameters.iter())
            .map(|parameter| {
                format!("{}{}", if parameter.is_claim { "auth_" } else { "" }, parameter.name)
            })
            .collect();
        let call_sql = format!("{function_name}({arguments})");
        let sql = "INSERT INTO muster.mutations VALUES ($1, $2, $3, $4)
                   ON CONFLICT (id) DO UPDATE SET call_sql = excluded.call_sql";
        transaction
            .execute(sql, &[&get_mutation_id(plan), &&*plan.name, &names, &call_sql])
            .await?;
    }

    let mut body = "BEGIN\n".to_owned();
    for row in transaction.query("SELECT id, call_sql FROM muster.mutations", &[]).await? {
        let (id, call_sql): (i64, &str) = (row.get(0), row.get(1));
        body += &format!("IF mutation_id = '{id}'::bigint THEN RETURN {call_sql}; END IF;\n");
    }
    body += "RAISE undefined_function USING MESSAGE = 'mutation ' || mutation_id || \
             ' is not deployed';\nEND";
    let sql = format!(
        "CREATE OR REPLACE FUNCTION muster.run_mutation(
             mutation_id bigint, arguments text[], argument_offset integer)
         RETURNS boolean LANGUAGE plpgsql AS {}",
        quote_literal(&body)
    );
    transaction.batch_execute(&sql).await?;

    // The statements name their tables as they did when they were checked, whatever a node's role.
    let sql = "SELECT set_config('search_path', coalesce(string_agg(quote_ident(name), ', '), ''),
                                 true) FROM unnest(current_schemas(false)) AS name";
    transaction.batch_execute(sql).await?;
    Ok(transaction.batch_execute(include_str!("apply_pushes.sql")).await?)
}

/// The function's parameters have no names, so `$n` in a statement refers to them unchanged.
fn create_mutation_function(plan: &MutationPlan, function_name: &str) -> String {
    let mut body =
        "#variable_conflict use_column\nDECLARE muster_row_count bigint;\nBEGIN\n".to_owned();
    for (statement, number) in plan.statements.iter().zip(1..) {
        body += &format!(
            "{}\n;\nGET DIAGNOSTICS muster_row_count = ROW_COUNT;\n\
             IF muster_row_count <> 1 THEN \
                 RETURN muster.raise_row_count({}, {number}, muster_row_count); \
             END IF;\n",
            statement.sql.trim_end().trim_end_matches(';'),
            quote_literal(&plan.name),
        );
    }
    body += "RETURN true;\nEND";
    format!(
        "CREATE OR REPLACE FUNCTION {function_name}({}) RETURNS boolean LANGUAGE plpgsql AS {}",
        join(&plan.parameters, |parameter| parameter.value_type.strip_modifier().to_sql()),
        quote_literal(&body)
    )
}
