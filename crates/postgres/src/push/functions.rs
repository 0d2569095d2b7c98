//! Generates the PL/pgSQL that runs a catalog's mutations.

use muster_plan::{Catalog, MutationPlan, quote_literal};

use crate::fetch::join;

/// The key of `plan` in `muster.mutations`.
pub(super) fn get_mutation_id(plan: &MutationPlan) -> i64 {
    i64::from_be_bytes(plan.id.0)
}

/// The SQL that creates a function for each mutation of `catalog`, and the functions that call
/// those of every deployed catalog.
pub(crate) fn create_push_sql(catalog: &Catalog) -> String {
    let mut sql = String::new();
    for plan in &catalog.mutations {
        let id = get_mutation_id(plan);
        let function_name = format!("muster.mutation_{id:016x}");
        let arguments = join(plan.parameters.iter().zip(1..), |(parameter, number)| {
            let value_type = parameter.value_type.strip_modifier().to_sql();
            format!("arguments[argument_offset + {number}]::{value_type}")
        });
        let names = join(&plan.parameters, |parameter| quote_literal(&parameter.get_sql_name()));
        sql += &format!(
            "{};\nINSERT INTO muster.mutations VALUES ('{id}', {}, ARRAY[{names}]::text[], {})\n\
             ON CONFLICT (id) DO UPDATE SET call_sql = excluded.call_sql;\n\n",
            create_mutation_function(plan, &function_name),
            quote_literal(&plan.name),
            quote_literal(&format!("{function_name}({arguments})")),
        );
    }
    sql + include_str!("dispatch.sql") + include_str!("apply_pushes.sql")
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
