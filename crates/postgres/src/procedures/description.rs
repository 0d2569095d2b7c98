//! Describes a mutation's statements to the SQL that classifies errors and checks conditions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use muster_catalog::{
    create_forwarding_select, has_wildcard, list_statement_names, order_guards,
    order_guards_without_repeated_calls,
};
use muster_plan::{
    Action, ArgumentComparison, Expr, Function, MutationPlan, Name, Operand, OperandRows,
    Parameter, ParameterUse, PolicyRole, Statement, StatementOutline, Type, Value,
    quote_identifier,
};
use serde_json::{Value as Json, json};

use super::create_executed_plan;
use super::returned_keys::list_returned_columns;
use super::timestamps::{list_element_times, remove_timestamp_casts};
use crate::sql::join;

/// The argument of `muster.assume_role`, if `plan` has a role.
pub(super) fn describe_role(plan: &MutationPlan) -> Option<Json> {
    let PolicyRole { name, tables } = plan.policy_role.as_ref()?;
    let tables = Vec::from_iter(tables.iter().map(|table| table.to_sql()));
    let has_calls =
        plan.statements.iter().any(|item| item.action == Action::Call && !item.is_guard_only);
    Some(json!({"name": name, "tables": tables, "has_calls": has_calls}))
}

/// The SELECT of an insert with DO NOTHING, whose rows count in place of the inserted ones.
pub(super) fn find_counted_source(
    statement: &Statement,
    outline: &StatementOutline,
) -> Option<Range<usize>> {
    statement
        .conflict
        .as_ref()
        .filter(|conflict| !conflict.is_update)
        .and(outline.source_range.clone())
}

/// What takes the place of the counted SELECT in its insert, so that it runs only once.
pub(super) fn create_counted_select(source_sql: &str) -> String {
    create_forwarding_select(source_sql, "muster_source")
}

/// With `-- rows: all` or counted elements, a query for the number of rows that `statement` must affect. NULL counts as a key,
/// which no row has. `format_parameter` gives the SQL of the parameter with an index.
pub(super) fn create_key_count_sql(
    plan: &MutationPlan,
    statement: &Statement,
    format_parameter: impl Fn(usize) -> String,
) -> Option<String> {
    if let Some(source) = statement.element_source.as_ref().filter(|source| source.is_counted) {
        let lengths = join(&source.parameters, |&index| {
            let function = match plan.parameters[index].value_type {
                Type::Json => "json_array_length",
                Type::Jsonb => "jsonb_array_length",
                _ => "cardinality",
            };
            format!("{function} ( {} )", format_parameter(index))
        });
        return Some(format!("select coalesce ( greatest ( {lengths} ) , 1 )"));
    }
    let first_type = &plan.parameters[*statement.listed_keys.first()?].value_type;
    let values = join(&statement.listed_keys, |&index| format_parameter(index));
    let array = match first_type {
        Type::Array(_) => format!("coalesce ( {values} , '{{NULL}}' )"),
        _ => format!("array [ {values} ]"),
    };
    Some(format!("select count ( * ) from ( select distinct unnest ( {array} ) ) as muster_list"))
}

/// One element of `muster.mutations.statements`. For an insert, `columns` are those that the table
/// had when the plan was compiled, and `required` those that were NOT NULL.
pub(super) fn describe_statement(plan: &MutationPlan, index: usize) -> Json {
    let (statement, parameters) = (&plan.statements[index], &plan.parameters);
    let (outline, table) = (statement.create_outline(parameters), statement.get_table());
    let columns = || table.into_iter().flat_map(|item| &item.columns);
    let key = statement.rows.first().filter(|_| statement.has_key()).map(|target| {
        Json::from_iter(target.table.key.iter().zip(&target.key).map(|(&column, expr)| {
            let number = if let Expr::Parameter(index) = expr { Some(index + 1) } else { None };
            (&*target.table.columns[column].name, number)
        }))
    });
    let written = statement.iter_inserted_columns().chain(&outline.updated_columns);
    let mut description = json!({
        "sql": statement.sql,
        "trial": needs_trial(plan).then(|| describe_trial(plan, index)),
        "table": table.map(|item| item.name.to_sql()),
        "alias": outline.relations.first().map(|relation| &relation.alias),
        "role": describe_role(plan),
        "key": key,
        "has_unknown_targets": !statement.iter_branches().all(Statement::has_key),
        "row_count": statement.row_count,
        "has_conflict_clause": statement.conflict.is_some(),
        // A guard has none of the effects that a call can have.
        "action": if statement.is_guard_only { json!("Guard") } else { json!(statement.action) },
        "assigned": outline.assigned_columns,
        "unlisted_count": outline.omitted_list.map(|(_, count)| count),
        "written": Vec::from_iter(written.chain(&statement.generated_columns)),
        "updated": outline.updated_columns,
        "columns": Vec::from_iter(columns().map(|column| &column.name)),
        "required": Vec::from_iter(columns().filter(|column| !column.is_nullable).map(|item| &item.name)),
    });
    description["inserted"] = describe_inserted_values(statement, &outline);
    if let Some(code) = &statement.rejection_code {
        description["rejection_code"] = json!(code);
    }
    description["generated"] = json!(statement.generated_columns);
    let arguments = statement.assignments.iter().filter_map(|(column, expr)| match expr {
        Expr::Parameter(index) => Some((&*table?.columns[*column].name, index + 1)),
        _ => None,
    });
    description["inserted_arguments"] = arguments.collect();
    let equalities =
        outline.relations.iter().take(1).flat_map(|relation| &relation.approximate_equalities);
    description["equalities"] = equalities
        .filter(|(name, _)| {
            !outline.updated_columns.contains(name)
                && !statement.generated_columns.contains(name)
                && columns().any(|candidate| candidate.name == *name)
        })
        .map(|(name, index)| (&**name, index + 1))
        .collect();
    let equalities = outline.relations.iter().take(1).flat_map(|relation| &relation.equalities);
    description["exact_equalities"] = equalities
        .filter(|(name, _)| {
            statement.action != Action::Insert && columns().any(|candidate| candidate.name == *name)
        })
        .map(|(name, index)| (&**name, index + 1))
        .collect();
    let constants = statement.assignments.iter().filter_map(|(column, expr)| match expr {
        Expr::Literal(value, value_type) if !matches!(value, Value::Unknown) => {
            Some((&*table?.columns[*column].name, value.to_postgres_text(value_type)))
        }
        _ => None,
    });
    description["inserted_constants"] =
        constants.filter(|_| statement.action == Action::Insert).collect();
    description["returned_key"] = json!(list_returned_columns(plan, statement));
    let is_argument = |parameter_use: &ParameterUse| !parameters[parameter_use.parameter].is_claim;
    description["has_arguments"] = outline.parameter_uses.iter().any(is_argument).into();
    description["has_returning_clause"] = statement.returning_clause.is_some().into();
    description["relation_count"] = outline.relations.len().into();
    description["relations"] = (outline.relations.iter())
        .map(|relation| {
            let numbers = relation.equalities.iter().map(|(name, index)| (&**name, index + 1));
            json!({"table": relation.table_sql, "equalities": Json::from_iter(numbers)})
        })
        .collect();
    let paired = outline.relations.iter().enumerate().flat_map(|(index, relation)| {
        (relation.paired_columns.iter()).map(
            move |name| json!({"table": relation.table_sql, "name": name, "is_target": index == 0}),
        )
    });
    description["paired_columns"] = paired.collect();
    let compared = outline.relations.iter().enumerate().flat_map(|(index, relation)| {
        let names = relation.compared_columns.iter().map(move |name| (name, index == 0));
        let names = names.chain(relation.indirect_columns.iter().map(|name| (name, false)));
        BTreeSet::from_iter(names).into_iter().map(|(name, is_target)| {
            // The relation's own name stands for its whole row.
            let name = (*name != relation.alias).then_some(name);
            json!({"table": relation.table_sql, "name": name, "is_target": is_target})
        })
    });
    description["compared_columns"] = compared.collect();
    description["mixed_arguments"] = json!(list_mixed_arguments(plan, statement));
    description["incremented"] = json!(outline.incremented_columns);
    description["skippable_columns"] = json!(list_skippable_columns(statement, &outline));
    description["inexact_columns"] = json!(list_inexact_columns(statement, &outline));
    description["stepped"] = json!(list_stepped_columns(statement, &outline));
    description["conditional"] = json!(list_conditional_columns(statement, &outline));
    description["stored_arguments"] = (statement.assignments.iter())
        .filter_map(|(column, expr)| {
            Some((&*table?.columns[*column].name, find_cast_parameter(expr)? + 1))
        })
        .collect();
    let element_form = statement.device_form.iter().filter(|_| statement.element_source.is_some());
    description["element_columns"] = (element_form.flat_map(|form| iter_assignments(form)))
        .filter_map(|(name, expr)| find_cast_parameter(expr).map(|_| &**name))
        .collect();
    description["list_arguments"] = describe_list_arguments(plan, statement, &outline);
    description["written_arguments"] = json!(list_written_arguments(plan, &outline));
    description["assigned_parameters"] = describe_assigned_parameters(&outline);
    let uncast = &remove_timestamp_casts(plan.clone()).statements[index];
    description["names"] = describe_names(plan, uncast, &uncast.create_outline(parameters));
    let executed = remove_timestamp_casts(create_executed_plan(plan));
    let executed_outline = executed.statements[index].create_outline(parameters);
    let mut texts = Template::describe(&executed, index, &executed_outline, &[]);
    if let (Some(clause), Json::String(suffix)) =
        (&statement.returning_clause, &mut texts["suffix"])
    {
        *suffix += &format!(" {clause}");
    }
    for key in ["uses", "suffix", "source", "key_count"] {
        description[key] = texts[key].take();
    }
    if statement.is_continued || index > 0 && plan.statements[index - 1].is_continued {
        description["combined"] = describe_combined_form(plan, index);
    }
    description
}

/// The statement at `index` as a part of one statement with WITH. See `with_queries.sql`.
fn describe_combined_form(plan: &MutationPlan, index: usize) -> Json {
    let (mut combined, statement) = (plan.clone(), &plan.statements[index]);
    combined.statements[index].sql =
        statement.combined_sql.as_ref().unwrap_or(&statement.sql).clone();
    let combined = remove_timestamp_casts(combined);
    let outline = combined.statements[index].create_outline(&plan.parameters);
    let mut description = Template::describe(&combined, index, &outline, &[]);
    description["is_continued"] = statement.is_continued.into();
    description["is_read"] = statement.returning_clause.is_some().into();
    description
}

/// The statement at `index` in the form in which a trial can replace the results of its comparisons.
pub(super) fn describe_trial(plan: &MutationPlan, index: usize) -> Json {
    let outline = plan.statements[index].create_outline(&plan.parameters);
    Template::describe(plan, index, &outline, &outline.comparisons)
}

/// The indexes of the parameters in `range` of a statement.
fn list_parameters(outline: &StatementOutline, range: &Range<usize>) -> Vec<usize> {
    let uses = outline
        .parameter_uses
        .iter()
        .filter(|parameter_use| range.contains(&parameter_use.range.start));
    uses.map(|item| item.parameter).collect()
}

/// The numbers of the parameters that the statement may write, and that could be versions which only a trigger compares.
/// An amount is none, and nor is a value that the guard equates with a column.
fn list_written_arguments(plan: &MutationPlan, outline: &StatementOutline) -> BTreeSet<usize> {
    let is_written = |usage: &&ParameterUse| {
        let has_parameter = |range| list_parameters(outline, range).contains(&usage.parameter);
        let mut comparisons =
            outline.comparisons.iter().filter(|comparison| has_parameter(&comparison.range));
        match outline.assigned_values.iter().find(|value| value.range.contains(&usage.range.start))
        {
            Some(value) => {
                !outline.incremented_columns.contains(&value.column)
                    && comparisons.all(|comparison| comparison.result_if_different != Some(false))
            }
            // It may be in a subquery or a VALUES list from which the statement assigns. If it is
            // assigned itself, that use decides.
            None => {
                comparisons.next().is_none()
                    && plan.may_be_version(usage.parameter)
                    && !outline.assigned_values.iter().any(|value| has_parameter(&value.range))
            }
        }
    };
    let indexes = outline
        .parameter_uses
        .iter()
        .filter(is_written)
        .map(|parameter_use| parameter_use.parameter);
    indexes.filter(|index| !plan.parameters[*index].is_claim).map(|index| index + 1).collect()
}

/// Whether the operation at the root of `expr` neither branches nor fails on a comparison of two values.
/// `is_mixed` says that an operand has both a column and an argument.
fn is_plain_computation(expr: &Expr, is_mixed: impl Fn(&Expr) -> bool) -> bool {
    use Function::*;
    match expr {
        Expr::Cast { from, to, .. } => {
            from.is_number() && to.is_number() || matches!(to, Type::Text(None))
        }
        Expr::Call { function: Divide | Modulo, arguments, .. } => !is_mixed(&arguments[1]),
        Expr::Call { function, .. } => matches!(
            function,
            Add | Subtract
                | Multiply
                | Negate
                | Abs
                | Round
                | Truncate
                | Floor
                | Ceiling
                | Greatest
                | Least
                | Coalesce
                | Concatenate
                | Lower
                | Upper
                | Trim
                | ArrayAppend
                | ArrayPrepend
                | ArrayConcatenate
                | ArrayRemove
        ),
        _ => false,
    }
}

/// The numbers of the arguments that could be versions, and that an assigned value may compare with a column.
fn list_mixed_arguments(plan: &MutationPlan, statement: &Statement) -> BTreeSet<usize> {
    let get_version = |expr: &Expr| match expr {
        Expr::Parameter(index) if plan.may_be_version(*index) => Some(index + 1),
        _ => None,
    };
    let is_mixed =
        |expr: &Expr| expr.has_column() && expr.contains(|part| get_version(part).is_some());
    let mut numbers = BTreeSet::new();
    for (_, expr) in iter_assignments(statement) {
        if expr.contains(|part| is_mixed(part) && !is_plain_computation(part, is_mixed)) {
            expr.visit(&mut |part| numbers.extend(get_version(part)));
        }
    }
    numbers
}

/// The index of the parameter that `expr` is, apart from casts.
fn find_cast_parameter(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Parameter(index) => Some(*index),
        Expr::Cast { operand, .. } => find_cast_parameter(operand),
        _ => None,
    }
}

/// Each assignment of `statement` and of its `DO UPDATE`, with the name of its column.
fn iter_assignments(statement: &Statement) -> impl Iterator<Item = (&Name, &Expr)> {
    statement.iter_branches().flat_map(|branch| {
        (branch.assignments.iter())
            .map(|(column, expr)| (&branch.rows[0].table.columns[*column].name, expr))
    })
}

/// The updated columns to whose values `statement` adds a constant.
fn list_stepped_columns<'a>(statement: &Statement, outline: &'a StatementOutline) -> Vec<&'a Name> {
    let is_constant = |expr: &Expr| {
        !expr.contains(|operand| matches!(operand, Expr::Column(_) | Expr::Parameter(_)))
    };
    let is_step = |expr: &Expr| {
        matches!(expr, Expr::Call { function: Function::Add | Function::Subtract, arguments, .. }
            if arguments.iter().any(is_constant))
    };
    let has_step = |name: &&Name| {
        iter_assignments(statement).any(|(column, expr)| column == *name && expr.contains(is_step))
    };
    outline.updated_columns.iter().filter(has_step).collect()
}

/// The columns whose new values depend on a column, other than by an increment.
fn list_conditional_columns<'a>(
    statement: &'a Statement,
    outline: &StatementOutline,
) -> BTreeSet<&'a Name> {
    let is_increment = |name: &Name, expr: &Expr| {
        outline.incremented_columns.contains(name)
            && !expr.contains(|operand| matches!(operand, Expr::Case { .. } | Expr::Compare { .. }))
    };
    // In `coalesce(:title, title)`, only the argument decides.
    let is_optional = |expr: &Expr| {
        matches!(expr, Expr::Call { function: Function::Coalesce, arguments, .. }
            if matches!(&arguments[..], [value, Expr::Column(_)] if !value.has_column()))
    };
    iter_assignments(statement)
        .filter(|(name, expr)| expr.has_column() && !is_increment(name, expr) && !is_optional(expr))
        .map(|(name, _)| name)
        .collect()
}

/// Whether `statement` can leave out a row without a rejection.
fn may_skip_rows(statement: &Statement) -> bool {
    let is_counted = !statement.listed_keys.is_empty()
        || statement.element_source.as_ref().is_some_and(|source| source.is_counted);
    statement.row_count.is_some() && !is_counted
}

/// The columns that `statement` may fail to assign, although no row count shows that.
fn list_inexact_columns<'a>(
    statement: &'a Statement,
    outline: &'a StatementOutline,
) -> BTreeSet<&'a Name> {
    if statement.conflict.as_ref().is_some_and(|conflict| !conflict.is_update) {
        return outline.assigned_columns.iter().collect();
    }
    let names_rows = statement.has_key() || statement.element_source.is_some();
    let counted = list_skippable_columns(statement, outline);
    let is_inexact =
        |name: &&Name| may_skip_rows(statement) && !(names_rows && counted.contains(name));
    outline.updated_columns.iter().filter(is_inexact).collect()
}

/// The columns that can be versions of the rows which `statement` may skip without a rejection: those to which it
/// adds a constant, or that it equates with an argument and assigns. If it names its rows, a trigger may assign any that it compares.
pub(super) fn list_skippable_columns<'a>(
    statement: &Statement,
    outline: &'a StatementOutline,
) -> BTreeSet<&'a Name> {
    let (Some(table), Some(target), true) =
        (statement.get_table(), outline.relations.first(), may_skip_rows(statement))
    else {
        return BTreeSet::new();
    };
    let names_rows = statement.has_key() || statement.element_source.is_some();
    let is_key = |name: &Name| table.key.iter().any(|&index| table.columns[index].name == *name);
    let is_equated = |name: &Name| {
        outline.comparisons.iter().any(|comparison| {
            comparison.result_if_different == Some(false)
                && comparison.operands.iter().any(|operand| operand.name == *name)
        }) || target.joined_columns.contains(name)
    };
    let compared = (target.compared_columns.iter().chain(&target.indirect_columns)).filter(
        |name| match outline.updated_columns.contains(name) {
            true => is_equated(name),
            false => names_rows && !is_key(name),
        },
    );
    // `WHERE quantity > :minimum` chooses the rows of a statement that names none.
    let is_threshold = |name: &Name| !names_rows && target.compared_columns.contains(name);
    let stepped = list_stepped_columns(statement, outline).into_iter();
    let columns = compared.chain(stepped.filter(|name| !is_threshold(name)));
    columns.filter(|_| !outline.updated_columns.is_empty()).collect()
}

/// The arguments whose elements may each name a row of `statement`.
fn describe_list_arguments(
    plan: &MutationPlan,
    statement: &Statement,
    outline: &StatementOutline,
) -> Json {
    let is_list = |usage: &&ParameterUse| {
        let Parameter { value_type, is_claim, .. } = &plan.parameters[usage.parameter];
        matches!(value_type, Type::Array(_))
            && !(*is_claim || statement.has_key())
            && !outline.assigned_values.iter().any(|value| value.range.contains(&usage.range.start))
    };
    let indexes = match &statement.element_source {
        Some(source) => source.parameters.clone(),
        None => {
            outline.parameter_uses.iter().filter(is_list).map(|usage| usage.parameter).collect()
        }
    };
    Json::from_iter(indexes.into_iter().map(|index| {
        let is_json = matches!(plan.parameters[index].value_type, Type::Json | Type::Jsonb);
        json!({"number": index + 1, "is_json": is_json})
    }))
}

/// For each assigned column, the numbers of the parameters in its values.
fn describe_assigned_parameters(outline: &StatementOutline) -> Json {
    let mut numbers = BTreeMap::<&str, BTreeSet<usize>>::new();
    for value in &outline.assigned_values {
        let indexes = list_parameters(outline, &value.range);
        numbers.entry(&value.column).or_default().extend(indexes.iter().map(|index| index + 1));
    }
    json!(numbers)
}

/// For each column whose value an insert determines, the number of its parameter if it has one.
fn describe_inserted_values(statement: &Statement, outline: &StatementOutline) -> Json {
    let assignments = statement.assignments.iter();
    let known = assignments.filter(|(_, expr)| !matches!(expr, Expr::Literal(Value::Unknown, _)));
    let names = known.map(|(column, _)| &statement.rows[0].table.columns[*column].name);
    let names =
        names.chain(&outline.assigned_columns).filter(|_| statement.action == Action::Insert);
    Json::from_iter(names.map(|name| {
        let parameter = outline.inserted_parameters.iter().find(|(candidate, _)| candidate == name);
        (&**name, parameter.map(|(_, index)| index + 1))
    }))
}

/// What `bindings.sql` needs. `probe` is a format string for the statement, whose arguments are the
/// column list of an insert without one, and then the type of each of `parameter_uses`.
fn describe_names(plan: &MutationPlan, statement: &Statement, outline: &StatementOutline) -> Json {
    let (sql, parameters) = (&statement.sql, &plan.parameters);
    let (ranges, parameter_uses): (Vec<_>, Vec<_>) = (outline.parameter_uses.iter())
        .map(|usage| (usage.range.clone(), describe_use(plan, outline, usage)))
        .chain(list_element_times(statement, outline))
        .unzip();
    let arguments =
        ranges.into_iter().zip(&parameter_uses).zip(2..).map(|((range, item), number)| {
            let dimensions = item["dimensions"].as_str().unwrap_or_default();
            (range, format!("(NULL::%{number}$s{dimensions})"))
        });
    let column_list =
        outline.omitted_list.map(|(position, _)| (position..position, "%1$s ".to_owned()));
    let names = list_statement_names(sql);
    // In a binding, such a wildcard would count as a use of every column.
    let wildcards = names.unused_wildcards.iter().map(|range| (range.clone(), String::new()));
    let mut replacements =
        Vec::from_iter(column_list.into_iter().chain(arguments).chain(wildcards));
    replacements.sort_by_key(|(range, _)| range.start);
    let (mut probe, mut text_start) = (String::new(), 0);
    for (range, placeholder) in replacements {
        probe += &(sql[text_start..range.start].replace('%', "%%") + &placeholder);
        text_start = range.end;
    }
    let labels =
        parameters.iter().filter_map(|parameter| match parameter.value_type.get_scalar_type() {
            Type::Enum(item) => Some(item.labels.clone()),
            _ => None,
        });
    json!({
        "probe": probe + &sql[text_start..].replace('%', "%%"),
        "parameter_uses": parameter_uses,
        "target": outline.relations.first().map(|relation| &relation.table_sql),
        "words": names.words,
        "calls": names.calls,
        "labels": Vec::from_iter(labels.flatten()),
        "has_time_literal": names.has_time_literal,
        "is_procedure_call": names.is_procedure_call,
        "passes_only_parameters": names.passes_only_parameters,
        "has_wildcard": outline.source_range.clone().is_some_and(|range| has_wildcard(&sql[range])),
        "has_repeated_calls":
            order_guards(sql, parameters) != order_guards_without_repeated_calls(sql, parameters),
    })
}

fn describe_use(plan: &MutationPlan, outline: &StatementOutline, usage: &ParameterUse) -> Json {
    let value_type = plan.parameters[usage.parameter].value_type.strip_modifier();
    let relations = usage.column.iter().flat_map(|(_, relations)| relations);
    json!({
        "number": usage.parameter + 1,
        "type": value_type.get_scalar_type().to_sql(),
        "dimensions": if matches!(value_type, Type::Array(_)) { "[]" } else { "" },
        "column": usage.column.as_ref().map(|(name, _)| name),
        "tables": Vec::from_iter(relations.map(|&relation| &outline.relations[relation].table_sql)),
    })
}

/// Whether a write can be independent of one that its device names as a dependency. A device knows
/// the key of a target, but not the other rows that a guard reads, or which alternative holds.
fn needs_trial(plan: &MutationPlan) -> bool {
    plan.statements.iter().any(|statement| {
        let is_target = |operand: &Operand| statement.has_key() && operand.relations == [0];
        let comparisons = statement.create_outline(&plan.parameters).comparisons;
        !comparisons
            .iter()
            .all(|comparison| comparison.is_decisive() && comparison.operands.iter().all(is_target))
    })
}

/// A statement's SQL in the form that `muster.format_statement` completes.
struct Template<'a> {
    sql: &'a str,
    outline: &'a StatementOutline,
    /// The comparisons whose results a trial can replace.
    comparisons: &'a [ArgumentComparison],
    statement_index: usize,
    has_role: bool,
    element_times: Vec<(Range<usize>, Json)>,
    /// What each placeholder stands for. It keeps its number when a guard is copied.
    uses: Vec<Json>,
    /// The parameter of each of the outline's uses, which are the first placeholders.
    parameters: Vec<Parameter>,
}

impl<'a> Template<'a> {
    /// The statement, and its counted SELECT as `source`, whose rows it reads from `muster_source`.
    fn describe(
        plan: &'a MutationPlan,
        statement_index: usize,
        outline: &'a StatementOutline,
        comparisons: &'a [ArgumentComparison],
    ) -> Json {
        let (uses, parameters) = (outline.parameter_uses.iter())
            .map(|usage| {
                (describe_use(plan, outline, usage), plan.parameters[usage.parameter].clone())
            })
            .unzip();
        let statement @ Statement { sql, .. } = &plan.statements[statement_index];
        let has_role = plan.policy_role.is_some();
        let element_times = list_element_times(statement, outline);
        let mut template = Self {
            sql,
            outline,
            comparisons,
            statement_index,
            has_role,
            element_times,
            uses,
            parameters,
        };
        let key_count_sql = create_key_count_sql(plan, statement, |index| {
            let position = outline
                .parameter_uses
                .iter()
                .position(|parameter_use| parameter_use.parameter == index);
            format!("${}", position.expect("the statement has its list") + 1)
        });
        let mut description = match find_counted_source(statement, outline) {
            None => {
                let text = template.format_range(0..sql.len(), comparisons.len());
                let mut description = template.describe_text(&text);
                description["source"] = Json::Null;
                description
            }
            Some(source) => {
                let [start, source_text, end] =
                    [0..source.start, source.clone(), source.end..sql.len()]
                        .map(|range| template.format_range(range, comparisons.len()));
                let mut description = template.describe_text(&format!(
                    "{start} {} {end}",
                    create_counted_select(&sql[source])
                ));
                description["source"] = template.describe_text(&source_text);
                description
            }
        };
        description["key_count"] = key_count_sql.map(|sql| template.describe_text(&sql)).into();
        description
    }

    /// `sql` with its guards in order: the `prefix` and the value of each of `uses`, and then `suffix`.
    fn describe_text(&self, sql: &str) -> Json {
        let sql = order_guards_without_repeated_calls(sql, &self.parameters);
        let mut text_start = 0;
        let uses = muster_plan::list_placeholders(&sql).into_iter().map(|(index, range)| {
            let mut usage = self.uses[index].clone();
            usage["prefix"] =
                sql[std::mem::replace(&mut text_start, range.end)..range.start].into();
            usage
        });
        let uses = Vec::from_iter(uses);
        json!({"uses": uses, "suffix": sql[text_start..]})
    }

    /// Only the first `comparison_count` comparisons become replaceable.
    fn format_range(&mut self, range: Range<usize>, comparison_count: usize) -> String {
        let contains = |item: &Range<usize>| range.start <= item.start && item.end <= range.end;
        let comparisons = &self.comparisons[..comparison_count];
        if let Some(index) = comparisons.iter().rposition(|comparison| contains(&comparison.range))
        {
            let Range { start, end } = comparisons[index].range;
            return self.format_range(range.start..start, index)
                + &self.format_comparison(index)
                + &self.format_range(end..range.end, index);
        }
        let mut sql = self.sql[..range.end].to_owned();
        let uses = self.outline.parameter_uses.iter().zip(1..);
        let uses = uses.filter(|(item, _)| contains(&item.range));
        let mut replacements =
            Vec::from_iter(uses.map(|(item, number)| (item.range.clone(), format!("${number}"))));
        for (value_range, usage) in self.element_times.clone() {
            if contains(&value_range) {
                replacements
                    .push((value_range.end..value_range.end, format!(" {}", self.add_use(usage))));
            }
        }
        for (index, relation) in self.outline.relations.iter().enumerate() {
            let names = BTreeSet::from_iter(self.iter_operands(index).map(|operand| &operand.name));
            let Some(name_range) = relation
                .name_range
                .clone()
                .filter(|name_range| contains(name_range) && !names.is_empty())
            else {
                continue;
            };
            let placeholder = self.add_relation_use(
                index,
                json!({"traced_columns": names, "has_role": self.has_role}),
            );
            let alias = if relation.has_alias {
                String::new()
            } else {
                format!(" as {}", quote_identifier(&relation.alias))
            };
            replacements.push((name_range, placeholder + &alias));
        }
        replacements.sort_by_key(|(item, _)| item.start);
        for (item, text) in replacements.into_iter().rev() {
            sql.replace_range(item, &text);
        }
        if let Some((position, _)) = self.outline.omitted_list.filter(|_| range.start == 0) {
            sql.insert_str(position, &(self.add_use(json!({"is_column_list": true})) + " "));
        }
        sql.split_off(range.start)
    }

    fn format_comparison(&mut self, index: usize) -> String {
        let comparison = &self.comparisons[index];
        let id = format!("{} {index}", self.statement_index);
        let mut tests = Vec::new();
        for Operand { name, relations, outer_relations, subquery_ranges, rows } in
            &comparison.operands
        {
            for &relation in relations.iter().chain(outer_relations) {
                let inner = relations.iter().filter(|_| outer_relations.contains(&relation));
                let guarded = &self.outline.relations[relation];
                let equated = guarded.approximate_equalities.iter().map(|(item, _)| item);
                let equated =
                    Vec::from_iter(equated.chain(guarded.joins.iter().map(|(item, ..)| item)));
                let test = self.add_relation_use(relation, json!({
                    "is_any_row": *rows != OperandRows::Current || guarded.is_hidden,
                    "equated_columns": (*rows == OperandRows::AnyUnlessUnique).then_some(equated),
                    "written_column": name,
                    "inner_tables": Vec::from_iter(inner.map(|&item| &self.outline.relations[item].table_sql)),
                    "optional_number": comparison.optional_parameter.map(|item| item + 1),
                    "open_comparison": comparison.result_if_different.is_none().then_some(&id),
                }));
                tests.push(subquery_ranges.iter().fold(test, |test, range| {
                    format!("true in ( select {test} {} )", self.format_range(range.clone(), 0))
                }));
            }
        }
        let is_written = tests.join(" or ");
        let condition = self.format_range(comparison.range.clone(), index);
        match comparison.result_if_different {
            _ if comparison.is_value => {
                format!(" case when {is_written} then null else {condition} end ")
            }
            Some(false) => format!(" ( {condition} and not ( {is_written} ) ) "),
            Some(true) => format!(" ( {condition} or {is_written} ) "),
            None => {
                let result = self.add_use(json!({"assumed_comparison": id}));
                format!(" case when {is_written} then {result} else {condition} end ")
            }
        }
    }

    /// The operands that may be columns of the relation at `index`.
    fn iter_operands(&self, index: usize) -> impl Iterator<Item = &'a Operand> + use<'a> {
        let operands = self.comparisons.iter().flat_map(|comparison| &comparison.operands);
        operands.filter(move |operand| {
            operand.relations.contains(&index) || operand.outer_relations.contains(&index)
        })
    }

    /// Like [`Self::add_use`], for a use of the relation at `index`.
    fn add_relation_use(&mut self, index: usize, mut usage: Json) -> String {
        let relation = &self.outline.relations[index];
        let reads_other_rows = relation.is_hidden
            || self.iter_operands(index).any(|operand| operand.rows != OperandRows::Current);
        usage["table"] = json!(relation.table_sql);
        usage["alias"] = json!(relation.alias);
        usage["is_traceable"] = relation.name_range.is_some().into();
        usage["reads_other_rows"] = reads_other_rows.into();
        self.add_use(usage)
    }

    /// Returns the placeholder.
    fn add_use(&mut self, usage: Json) -> String {
        self.uses.push(usage);
        format!("${}", self.uses.len())
    }
}
