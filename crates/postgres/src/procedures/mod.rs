//! Generates the PL/pgSQL that runs a catalog's mutations.

mod description;
mod returned_keys;
mod upgrade;

use std::collections::BTreeSet;

use muster_catalog::{create_set_statement, order_guards};
use muster_plan::{
    Action, Catalog, MutationPlan, Parameter, RowCount, Statement, Type, quote_literal,
};

use self::description::{
    create_counted_select, create_key_count_sql, describe_role, describe_statement,
    find_counted_source,
};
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

/// The key of `plan` in `muster.mutations`.
pub(crate) fn get_mutation_id(plan: &MutationPlan) -> i64 {
    i64::from_be_bytes(plan.id.0)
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
            "column_lists = excluded.column_lists, applies_after_restore = excluded.applies_after_restore",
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
    let key_counts = Vec::from_iter(plan.statements.iter().map(|own| {
        create_key_count_sql(plan, own, |index| {
            format!(
                "(${} :: {})",
                index + 1,
                plan.parameters[index].value_type.strip_modifier().to_sql()
            )
        })
    }));
    let plan = &move_enum_casts(plan);
    let function_name = format!("muster.mutation_{id:016x}");
    let arguments = join(plan.parameters.iter().zip(1..), |(parameter, number)| {
        let value_type = parameter.value_type.strip_modifier().to_sql();
        format!("arguments[argument_offset + {number}]::{value_type}")
    });
    let names = join(&plan.parameters, |parameter| quote_literal(&parameter.get_sql_name()));
    let mut sql =
        create_mutation_function(plan, &function_name, undecided_numbers, &key_counts) + ";\n";
    sql.extend(create_set_function(plan, &format!("muster.mutation_set_{id:016x}")));
    if let PlanOrigin::Stored { .. } = origin {
        // If the type of a parameter has been moved or dropped, the mutation's writes wait.
        let block =
            format!("BEGIN {sql} EXCEPTION WHEN undefined_object OR invalid_schema_name THEN END");
        sql = format!("DO {};\n", quote_literal(&block));
    }
    format!(
        "{sql}INSERT INTO muster.mutations (id, name, parameter_names, call_sql, statements, column_lists, applies_after_restore)\n\
         SELECT '{id}', {}, ARRAY[{names}]::text[], {}, own, muster.format_column_lists(own), {}\n\
         FROM CAST({statements} AS jsonb) AS own\n\
         ON CONFLICT (id) DO UPDATE \
         SET call_sql = excluded.call_sql, statements = excluded.statements, \
         {assignments};\n\n",
        quote_literal(&plan.name),
        quote_literal(&format!("{function_name}({arguments})")),
        plan.applies_after_restore,
    )
}

/// `plans_sql` comes from [`create_plan_sql`], and `compiled_ids` are its plans of [`PlanOrigin::Compiled`].
fn create_functions_sql(plans_sql: &str, compiled_ids: impl IntoIterator<Item = i64>) -> String {
    let sql = SEARCH_PATH_SQL.to_owned() + include_str!("independence.sql") + plans_sql;
    sql + include_str!("error_causes.sql")
        + include_str!("errors.sql")
        + include_str!("dependencies.sql")
        + include_str!("read_tracing.sql")
        + include_str!("hidden_dependencies.sql")
        + include_str!("trigger_guards.sql")
        + include_str!("argument_types.sql")
        + include_str!("targets.sql")
        + include_str!("effects.sql")
        + include_str!("lost_history.sql")
        + include_str!("unique_keys.sql")
        + include_str!("sequences.sql")
        + include_str!("deletions.sql")
        + include_str!("version_ages.sql")
        + include_str!("restore_rule.sql")
        + include_str!("checks.sql")
        + include_str!("sharing.sql")
        + include_str!("leading_writes.sql")
        + include_str!("bindings.sql")
        + include_str!("claims.sql")
        + include_str!("states.sql")
        + &format!(
            "CALL muster.bind_mutations('{{{}}}');\n",
            join(compiled_ids, |id| id.to_string())
        )
        + "CALL muster.expire_restore_records();\n"
        + include_str!("dispatch.sql")
        + include_str!("apply_pushes.sql")
}

/// Makes each enum parameter text, which the statements cast. A signature or a variable of the
/// application's type would keep that type from being dropped or replaced.
fn move_enum_casts(plan: &MutationPlan) -> MutationPlan {
    let is_enum = |own: &Parameter| matches!(own.value_type.get_scalar_type(), Type::Enum(_));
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
    for parameter in moved.parameters.iter_mut().filter(|own| is_enum(own)) {
        parameter.value_type = Type::Text(None);
    }
    moved
}

/// The function's parameters have no names, so `$n` in a statement refers to them unchanged. It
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
        "#variable_conflict use_column\nDECLARE muster_row_count bigint; muster_key_count bigint; muster_hash bigint; muster_role text := current_setting('role');\nBEGIN\n".to_owned();
    if let Some(role) = &plan.policy_role {
        body += &format!(
            "muster_role := muster.assume_role({});\n",
            quote_literal(&describe_role(role).to_string())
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
        if let Some(count_sql) = &key_counts[number - 1] {
            body += &format!(
                "muster_key_count := ({count_sql});\nIF muster_row_count <> muster_key_count THEN \
                     {LEAVE_ROLE_SQL}RETURN muster.report_key_count({}, {number}, muster_row_count, muster_key_count); \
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
                 {LEAVE_ROLE_SQL}RETURN muster.report_row_count({}, {number}, muster_row_count); \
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
        "CREATE OR REPLACE FUNCTION {function_name}({}) RETURNS text LANGUAGE plpgsql AS {}",
        join(&plan.parameters, |parameter| parameter.value_type.strip_modifier().to_sql()),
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
    if let Some(calls) = sql.strip_prefix("select ") {
        sql = format!("PERFORM {calls}");
    } else if statement.action == Action::Call {
        // PL/pgSQL's own CALL assigns the procedure's outputs to its arguments.
        let arguments = join(1..=parameters.len(), |number| format!("${number}"));
        let clause = if parameters.is_empty() { "" } else { "USING" };
        sql = format!("EXECUTE {} {clause} {arguments}", quote_literal(&sql));
    }
    format!("{sql}\n;\nGET DIAGNOSTICS muster_row_count = ROW_COUNT;\n")
}

/// The function runs each statement once for all calls, whose arguments follow the offsets `$2` in
/// the array `$1` and whose claims are equal. A call affects at most one row, because its arguments
/// give the primary key, so the total proves that each affected exactly one and no two the same.
/// Returns `None` if the text of the statements lets one call read what another writes.
fn create_set_function(plan: &MutationPlan, function_name: &str) -> Option<String> {
    if plan.policy_role.is_some() || !plan.statements.iter().all(Statement::is_plain) {
        return None;
    }
    let (mut claims, mut columns) = (String::new(), Vec::new());
    for (parameter, number) in plan.parameters.iter().zip(1..) {
        let value_type = parameter.value_type.strip_modifier().to_sql();
        if parameter.is_claim {
            claims +=
                &format!(" muster_{number} {value_type} := $1[$2[1] + {number}]::{value_type};");
        } else {
            columns.push(format!("$1[muster_offset + {number}]::{value_type} AS muster_{number}"));
        }
    }
    let (columns, check) = (columns.join(", "), create_independence_check(plan)?);
    // The check is a constant of each statement's plan too, because only that plan is discarded when
    // a function or a table that the statement reads is redefined. OFFSET keeps the planner from
    // repeating a cast at each use of its column.
    let source = format!(
        "(SELECT {columns} FROM unnest($2) AS muster_offset WHERE {check} OFFSET 0) \
         AS muster_arguments"
    );
    let mut statements = String::new();
    for statement in &plan.statements {
        statements += &format!(
            "{}\n;\nGET DIAGNOSTICS muster_row_count = ROW_COUNT;\n\
             IF muster_row_count <> cardinality($2) THEN RETURN NULL; END IF;\n",
            create_set_statement(&statement.sql, &plan.parameters, &source)?.sql
        );
    }
    // The lock keeps triggers and constraints from being added after the check.
    let body = format!(
        "#variable_conflict use_column\nDECLARE muster_row_count bigint;{claims}\nBEGIN\n\
         LOCK {} IN ROW EXCLUSIVE MODE;\n\
         IF NOT {check} THEN RETURN false; END IF;\n{statements}RETURN true;\nEND",
        join(&plan.statements, |own| format!("ONLY {}", own.rows[0].table.name.to_sql())),
    );
    Some(format!(
        "CREATE OR REPLACE FUNCTION {function_name}(text[], integer[]) RETURNS boolean \
         LANGUAGE plpgsql AS {};\n\n",
        quote_literal(&body)
    ))
}

/// The call of `muster.are_calls_independent`. Returns `None` if a statement names a target other
/// than as its own target, or has no set-based form.
fn create_independence_check(plan: &MutationPlan) -> Option<String> {
    let mut words = Vec::new();
    for statement in &plan.statements {
        words.extend(create_set_statement(&statement.sql, &plan.parameters, "")?.words);
    }
    let targets = Vec::from_iter(plan.statements.iter().map(|own| &own.rows[0].table));
    let count_mentions = |name: &str| words.iter().filter(|word| *word == name).count();
    if targets.iter().any(|table| count_mentions(&table.name.name) != 1) {
        return None;
    }
    let events = join(&plan.statements, |statement| match statement.action {
        Action::Insert => "4".to_owned(),
        Action::Delete => "8".to_owned(),
        Action::Update => "16".to_owned(),
        Action::Call => unreachable!("a call has no set-based form"),
    });
    let keys = join(&targets, |table| {
        let names = table.key.iter().map(|&index| &*table.columns[index].name);
        quote_literal(&serde_json::Value::from_iter(names).to_string())
    });
    Some(format!(
        "muster.are_calls_independent(ARRAY[{events}], ARRAY[{keys}]::jsonb[], ARRAY[{}]::name[], {})",
        join(BTreeSet::from_iter(&words), |word| quote_literal(word)),
        join(&targets, |table| format!("{}::regclass", quote_literal(&table.name.to_sql()))),
    ))
}
