//! Generates the PL/pgSQL that runs a catalog's mutations.

mod call_forms;
mod description;
mod observers;
mod returned_keys;
mod timestamps;
mod upgrade;

use muster_catalog::order_guards;
use muster_plan::{
    Action, Catalog, DefinitionId, MutationPlan, Parameter, RowCount, Statement, Type,
    quote_literal,
};

use self::call_forms::create_call_forms_sql;
use self::description::{
    create_counted_select, create_key_count_sql, describe_role, describe_statement,
    find_counted_source, list_skippable_columns,
};
pub use self::observers::{SolitaryMutation, list_solitary_mutations};
use self::returned_keys::create_hashing_sql;
pub(crate) use self::upgrade::{create_push_upgrade_sql, create_row_count_sql};
use crate::sql::join;

/// Undoes `muster.assume_role`, or a trigger's `SET ROLE`. The role may not use the `muster` schema, so
/// this is no function of it.
const LEAVE_ROLE_SQL: &str =
    "PERFORM set_config('role', muster_role, true), set_config('row_security', 'off', true); ";

/// Names the schemas themselves, because `"$user"` would mean the role of the nodes in a push.
const SEARCH_PATH_SQL: &str =
    "SELECT set_config('search_path', coalesce(string_agg(quote_ident(name), ', '), ''), true)
FROM unnest(current_schemas(false)) AS name WHERE name !~ '^pg_temp_';\n";

/// The id by which the procedures know `plan`. All transactions have the same one.
pub(crate) fn get_procedure_id(plan: &MutationPlan) -> DefinitionId {
    if plan.is_transaction() { DefinitionId::default() } else { plan.id }
}

/// The key of `plan` in `muster.mutations`, or 0 for a transaction.
pub(crate) fn get_mutation_id(plan: &MutationPlan) -> i64 {
    i64::from_be_bytes(get_procedure_id(plan).0)
}

/// The SQL that creates a function for each mutation of `catalog`, and the functions that call
/// those of every deployed catalog.
pub(crate) fn create_push_sql(catalog: &Catalog) -> String {
    let plans = catalog.mutations.iter();
    let plans_sql =
        String::from_iter(plans.clone().map(|plan| create_plan_sql(plan, PlanOrigin::Compiled)));
    create_functions_sql(&plans_sql, plans.map(|plan| get_mutation_id(plan)))
}

#[derive(Clone, Copy)]
enum PlanOrigin<'a> {
    /// It was compiled for the schema as it is now.
    Compiled,
    /// A write waits if one of the statements `undecided_numbers` affects no row.
    Stored { undecided_numbers: &'a [usize] },
}

/// The SQL that creates the functions of `plan`, and its row in `muster.mutations`.
fn create_plan_sql(plan: &MutationPlan, origin: PlanOrigin) -> String {
    let (assignments, undecided_numbers) = match origin {
        PlanOrigin::Compiled => (
            "column_lists = excluded.column_lists, applies_after_restore = excluded.applies_after_restore, \
             shared_functions = excluded.shared_functions, versionless_functions = excluded.versionless_functions",
            &[][..],
        ),
        PlanOrigin::Stored { undecided_numbers } => (
            "column_lists = coalesce(mutations.column_lists, excluded.column_lists)",
            undecided_numbers,
        ),
    };
    let id = get_mutation_id(plan);
    let statements = (0..plan.statements.len()).map(|index| {
        let mut description = describe_statement(plan, index);
        if undecided_numbers.contains(&(index + 1)) {
            description["undecided_message"] = format_undecided_message(plan, index + 1).into();
        }
        description
    });
    let statements = quote_literal(&serde_json::Value::from_iter(statements).to_string());
    let key_counts = Vec::from_iter(plan.statements.iter().map(|statement| {
        create_key_count_sql(plan, statement, |index| {
            format!(
                "(${} :: {})",
                index + 1,
                plan.parameters[index].value_type.strip_modifier().to_sql()
            )
        })
    }));
    let call_forms = create_call_forms_sql(plan);
    let plan = &move_enum_casts(&create_executed_plan(plan));
    let function_name = format!("muster.mutation_{id:016x}");
    let names = join(&plan.parameters, |parameter| quote_literal(&parameter.get_sql_name()));
    let mut sql =
        create_mutation_function(plan, &function_name, undecided_numbers, &key_counts) + ";\n";
    if let PlanOrigin::Stored { .. } = origin {
        // If the type of a parameter has been moved or dropped, the mutation's writes wait.
        let block =
            format!("BEGIN {sql} EXCEPTION WHEN undefined_object OR invalid_schema_name THEN END");
        sql = format!("DO {};\n", quote_literal(&block));
    }
    if let PlanOrigin::Compiled = origin {
        // A change of a column's type has given the same SQL another id.
        sql += &format!(
            "UPDATE muster.mutations SET applies_after_restore = {0} WHERE name = {1} AND applies_after_restore <> {0}\n\
             AND jsonb_path_query_array(statements, '$[*].sql') = jsonb_path_query_array({statements}, '$[*].sql');\n",
            plan.applies_after_restore,
            quote_literal(&plan.name)
        );
    }
    format!(
        "{sql}INSERT INTO muster.mutations (id, name, parameter_names, call_sql, statements, column_lists, applies_after_restore, shared_functions, versionless_functions, call_forms)\n\
         SELECT '{id}', {}, ARRAY[{names}]::text[], {}, own, muster.format_column_lists(own), {}, {}, {}, {call_forms}\n\
         FROM CAST({statements} AS jsonb) AS own\n\
         ON CONFLICT (id) DO UPDATE \
         SET call_sql = excluded.call_sql, statements = excluded.statements, call_forms = excluded.call_forms, \
         {assignments};\n\n",
        quote_literal(&plan.name),
        quote_literal(&format!("{function_name}(arguments, argument_offset)")),
        plan.applies_after_restore,
        quote_literal(&serde_json::json!(plan.shared_functions).to_string()),
        quote_literal(&serde_json::json!(plan.versionless_functions).to_string()),
    )
}

/// `plans_sql` comes from [`create_plan_sql`], and `compiled_ids` are its plans of [`PlanOrigin::Compiled`].
fn create_functions_sql(plans_sql: &str, compiled_ids: impl IntoIterator<Item = i64>) -> String {
    let sql = SEARCH_PATH_SQL.to_owned() + plans_sql;
    sql + include_str!("transactions.sql")
        + include_str!("error_causes.sql")
        + include_str!("violations.sql")
        + include_str!("errors.sql")
        + include_str!("dependencies.sql")
        + include_str!("read_tracing.sql")
        + include_str!("guards.sql")
        + include_str!("skipped_rows.sql")
        + include_str!("argument_types.sql")
        + include_str!("with_queries.sql")
        + include_str!("suppressed_updates.sql")
        + include_str!("targets.sql")
        + include_str!("effects.sql")
        + include_str!("lost_history.sql")
        + include_str!("unique_keys.sql")
        + include_str!("sequences.sql")
        + include_str!("deletions.sql")
        + include_str!("version_ages.sql")
        + include_str!("divergences.sql")
        + include_str!("seen_versions.sql")
        + include_str!("replaced_rows.sql")
        + include_str!("hidden_skips.sql")
        + include_str!("traces.sql")
        + include_str!("phantoms.sql")
        + include_str!("restore_rule.sql")
        + include_str!("checks.sql")
        + include_str!("sharing.sql")
        + include_str!("declarations.sql")
        + include_str!("sessions.sql")
        + include_str!("schema_versions.sql")
        + include_str!("bindings.sql")
        + include_str!("claims.sql")
        + include_str!("states.sql")
        + include_str!("stored_states.sql")
        + &format!(
            "CALL muster.bind_mutations('{{{0}}}');\nCALL muster.bind_declarations('{{{0}}}');\n",
            join(compiled_ids, |id| id.to_string())
        )
        + "CALL muster.expire_restore_records();\n"
        + include_str!("dispatch.sql")
        + include_str!("keyed_targets.sql")
        + include_str!("streams.sql")
        + include_str!("plain_writes.sql")
        + include_str!("apply_push.sql")
        + include_str!("released_push.sql")
}

/// `plan` with the SQL that runs in the place of that which is analysed.
fn create_executed_plan(plan: &MutationPlan) -> MutationPlan {
    let mut executed = plan.clone();
    for statement in &mut executed.statements {
        if let Some(sql) = statement.executed_sql.take() {
            statement.sql = sql;
        }
    }
    executed
}

/// Makes each enum parameter text, which the statements cast. A session keeps the type of a variable,
/// also after that type is replaced.
fn move_enum_casts(plan: &MutationPlan) -> MutationPlan {
    let is_enum =
        |parameter: &Parameter| matches!(parameter.value_type.get_scalar_type(), Type::Enum(_));
    let mut moved = plan.clone();
    for statement in &mut moved.statements {
        for usage in statement.create_outline(&plan.parameters).parameter_uses.into_iter().rev() {
            let parameter = &plan.parameters[usage.parameter];
            if is_enum(parameter) {
                let cast =
                    format!("(${} :: {})", usage.parameter + 1, parameter.value_type.to_sql());
                statement.sql.replace_range(usage.range, &cast);
            }
        }
    }
    for parameter in moved.parameters.iter_mut().filter(|parameter| is_enum(parameter)) {
        parameter.value_type = Type::Text(None);
    }
    moved
}

/// The function has the parameters of `muster.run_mutation`, because PostgreSQL allows only 100, and
/// because a type in its signature could not be dropped. PL/pgSQL looks `$n` up by that name, so the
/// statements find its variables unchanged. It
/// returns NULL, or why the caller must roll it back if a statement affected no row. It does not
/// raise that error, because PL/pgSQL evaluates each expression that an error has interrupted
/// through the whole executor until the transaction ends.
fn create_mutation_function(
    plan: &MutationPlan,
    function_name: &str,
    undecided_numbers: &[usize],
    key_counts: &[Option<String>],
) -> String {
    let mut body =
        "#variable_conflict use_column\nDECLARE muster_row_count bigint; muster_key_count bigint; \
        muster_hash bigint; muster_row text; muster_role text := current_setting('role');\n"
            .to_owned();
    for (parameter, number) in plan.parameters.iter().zip(1..) {
        let value_type = parameter.value_type.strip_modifier().to_sql();
        body += &format!(
            "\"${number}\" {value_type} := muster_arguments[muster_offset + {number}]::{value_type};\n"
        );
    }
    body += "BEGIN\n";
    if let Some(role) = describe_role(plan) {
        body += &format!(
            "muster_role := muster.assume_role({});\nIF muster_role IS NULL THEN \
                 RETURN muster.run_observed_mutation({} || muster_offset || ')', muster_arguments, NULL); \
             END IF;\n",
            quote_literal(&role.to_string()),
            quote_literal(&format!("SELECT {function_name}($1, ")),
        );
    }
    for (statement, number) in plan.statements.iter().zip(1..) {
        let counting_sql = create_counting_sql(statement, &plan.parameters);
        body += &match create_hashing_sql(plan, statement) {
            Some(branch_sql) => format!("{branch_sql}ELSE\n{counting_sql}END IF;\n"),
            None => counting_sql,
        };
        if undecided_numbers.contains(&number) {
            let message = quote_literal(&format_undecided_message(plan, number));
            body += &format!(
                "IF muster_row_count = 0 THEN \
                     RAISE object_in_use USING MESSAGE = {message}, CONSTRAINT = 'muster_wait'; \
                 END IF;\n"
            );
        }
        if !list_skippable_columns(statement, &statement.create_outline(&plan.parameters))
            .is_empty()
        {
            body += "PERFORM set_config('muster.row_counts', \
                concat_ws(' ', nullif(current_setting('muster.row_counts', true), ''), muster_row_count), true);\n";
        }
        let prefix = (statement.rejection_code.as_ref())
            .map(|code| format!("muster.format_code({}) || ", quote_literal(code)))
            .unwrap_or_default();
        if let Some(count_sql) = &key_counts[number - 1] {
            body += &format!(
                "muster_key_count := ({count_sql});\nIF muster_row_count <> muster_key_count THEN \
                     {LEAVE_ROLE_SQL}RETURN {prefix}muster.report_key_count({}, {number}, muster_row_count, muster_key_count); \
                 END IF;\n",
                quote_literal(&plan.name),
            );
        }
        let refused_count = match statement.row_count {
            None => "<> 1",
            Some(RowCount::AtLeastOne) => "= 0",
            Some(RowCount::Any) => continue,
        };
        body += &format!(
            "IF muster_row_count {refused_count} THEN \
                 {LEAVE_ROLE_SQL}RETURN {prefix}muster.report_row_count({}, {number}, muster_row_count); \
             END IF;\n",
            quote_literal(&plan.name),
        );
    }
    // Deferred triggers run under the role too.
    body += &format!(
        "IF current_setting('role') <> muster_role OR {} THEN SET CONSTRAINTS ALL IMMEDIATE; {LEAVE_ROLE_SQL}END IF;\n\
         RETURN NULL;\nEND",
        plan.policy_role.is_some()
    );
    format!(
        "CREATE OR REPLACE FUNCTION {function_name}(muster_arguments text[], muster_offset integer) \
         RETURNS text LANGUAGE plpgsql AS {}",
        quote_literal(&body)
    )
}

fn format_undecided_message(plan: &MutationPlan, number: usize) -> String {
    format!(
        "statement {number} of {} found no row, and the upgrade has yet to decide whether it needs one; run muster deploy",
        plan.name
    )
}

/// PL/pgSQL that runs `statement` and sets `muster_row_count`.
fn create_counting_sql(statement: &Statement, parameters: &[Parameter]) -> String {
    if let Some(range) = find_counted_source(statement, &statement.create_outline(parameters)) {
        let (mut sql, source) = (statement.sql.clone(), &statement.sql[range.clone()]);
        sql.replace_range(range, &format!(" {} ", create_counted_select(source)));
        return format!(
            "WITH muster_source AS MATERIALIZED ({}), muster_insert AS ({sql}) \
             SELECT count(*) INTO muster_row_count FROM muster_source;\n",
            order_guards(source, parameters)
        );
    }
    let mut sql = order_guards(&statement.sql, parameters);
    if let Some(clause) = &statement.returning_clause {
        sql = format!("{sql} {clause} INTO muster_row");
    } else if let Some(calls) = sql.strip_prefix("select ") {
        sql = format!("PERFORM {calls}");
    } else if statement.action == Action::Call {
        // PL/pgSQL's own CALL assigns the procedure's outputs to its arguments.
        let arguments = join(1..=parameters.len(), |number| format!("${number}"));
        let clause = if parameters.is_empty() { "" } else { "USING" };
        sql = format!("EXECUTE {} {clause} {arguments}", quote_literal(&sql));
    }
    format!("{sql}\n;\nGET DIAGNOSTICS muster_row_count = ROW_COUNT;\n")
}
