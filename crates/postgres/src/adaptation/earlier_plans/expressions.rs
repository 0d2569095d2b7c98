//! The ambiguous expressions of a plan.

use muster_plan::{
    Expr, Function, QueryPlan, RowScope, SqlCall, TemplatePart, Type, Value, rewrite_leaves,
};

use super::Construct;

pub(super) const ROW_TEXT: &str = "the JSON text of a row or of an array";

pub(super) fn list_ambiguities(plan: &QueryPlan) -> Vec<Construct> {
    let mut constructs = Vec::new();
    let conditions =
        plan.sources.iter().flat_map(|source| source.filter.iter().chain(&source.residual));
    let fields = plan.fields.iter().map(|field| (&field.expr, Some(&field.name)));
    for (root, name) in conditions.map(|condition| (condition, None)).chain(fields) {
        root.visit(&mut |expr| {
            if let Some(column) = find_converted_column(plan, expr) {
                let is_reader = |expr: &Expr| expr.contains(|leaf| leaf == column);
                let readers = plan.iter_expressions().filter(|expression| *expression != expr && is_reader(expression));
                // An integer that is only shown or compared has the same value in any number type.
                let is_integer = matches!(expr, Expr::Compare { comparison, .. } if matches!(comparison.operand_type, Type::Numeric(_)));
                let computes_value = |expr: &Expr| {
                    matches!(expr, Expr::Call { .. } | Expr::Sql(_) | Expr::Cast { to: Type::Text(_), .. }) && is_reader(expr)
                };
                let readers = readers.filter(|reader| !is_integer || plan.is_part() || reader.contains(computes_value));
                constructs.extend(readers.map(|reader| Construct {
                    description: "a USING column that has two types",
                    fingerprint: format_fingerprint(plan, reader),
                }));
            }
            let is_condition = || (name.is_none() && expr == root) || is_condition_in(root, expr);
            if let Some(description) = describe_ambiguity(expr, is_condition)
                && !is_generated(plan, expr)
            {
                let name = name.filter(|name| !plan.is_part() && !name.starts_with('#'));
                let fingerprint = format!("{name:?} {}", format_fingerprint(plan, expr));
                constructs.push(Construct { description, fingerprint });
            }
        });
    }
    constructs
}

/// Whether `expr` is part of a generated column. PostgreSQL has printed that with all its parentheses
/// and casts, and each fetch checks its type.
pub(super) fn is_generated(plan: &QueryPlan, expr: &Expr) -> bool {
    plan.generated_columns.iter().any(|column| column.expr.contains(|character| character == expr))
}

/// See [`Construct::fingerprint`].
pub(super) fn format_fingerprint(plan: &QueryPlan, expr: &Expr) -> String {
    let mut expr = expr.clone();
    rewrite_leaves(&mut expr, &mut |leaf| {
        let name = match leaf {
            Expr::Column(column) => {
                let table = &plan.sources[column.source].table;
                format!("{}.{}", table.name, table.columns[column.column].name)
            }
            Expr::Parameter(index) => plan.parameters[*index].get_sql_name(),
            Expr::Exists(source) => plan.sources[*source].table.name.to_string(),
            _ => return,
        };
        *leaf = Expr::Literal(Value::Text(name.into()), Type::Bytes);
    });
    remove_notation(&mut expr);
    format!("{expr:?}")
}

/// Removes what today's compiler adds to an expression without changing its value.
fn remove_notation(expr: &mut Expr) {
    expr.list_operands_mut().into_iter().for_each(remove_notation);
    if let Expr::Sql(call) = expr {
        call.type_modifier = None;
    }
    match expr {
        Expr::Case { branches, otherwise } if branches.is_empty() => *expr = (**otherwise).clone(),
        // It converts a varchar argument to the text that the release has passed.
        Expr::Sql(call) => {
            let parts = call.template.iter().map(|part| match part {
                TemplatePart::Text(text) => text.as_str(),
                TemplatePart::Argument(_) => "$",
            });
            call.template =
                vec![TemplatePart::Text(String::from_iter(parts).replace("($)::text", "$"))];
        }
        _ => {}
    }
}

/// False if `expr` is NULL for every row.
pub(super) fn can_have_value(expr: &Expr) -> bool {
    expr.evaluate(&RowScope { row: &[], parameters: &[] }) != Ok(Value::Null)
}

fn describe_ambiguity(expr: &Expr, is_condition: impl Fn() -> bool) -> Option<&'static str> {
    let has_operator =
        |expr: &Expr, name: &str| find_operator(expr).is_some_and(|operator| operator.0 == name);
    let is_regrouped = match find_operator(expr) {
        Some(("-", [operand])) => has_operator(operand, "^"),
        Some(("+" | "-", [left, _])) => ends_with_prefix_operator(left),
        // PostgreSQL's grouping gives a text, so it has refused that SQL as a condition.
        Some(("~" | "~*" | "!~" | "!~*", [_, right])) => {
            has_operator(right, "||") && !is_condition()
        }
        _ => false,
    };
    let has_type = |call: &SqlCall, predicate: fn(&Type) -> bool| {
        iter_typed_arguments(call).any(|(_, item)| predicate(item.get_scalar_type()))
    };
    Some(match expr {
        _ if is_regrouped => "the precedence of two operators",
        _ if reads_json_text(expr) && expr.contains(is_json_object) => ROW_TEXT,
        Expr::Sql(call)
            if &*call.name == SqlCall::CAST
                && ["character(1)", "bit(1)"].iter().any(|item| has_template_text(call, item)) =>
        {
            "a cast to \"char\" or \"bit\""
        }
        Expr::Sql(call)
            if has_type(call, |item| matches!(item, Type::Char(_)))
                && has_type(call, |item| matches!(item, Type::Text(_)))
                && !["concat", "format", "json"].iter().any(|item| call.name.starts_with(item)) =>
        {
            "a char(n) beside a varchar"
        }
        _ => return None,
    })
}

/// The arguments that are not constants in the template.
pub(super) fn iter_typed_arguments(call: &SqlCall) -> impl Iterator<Item = (&Expr, &Type)> {
    call.template.iter().filter_map(|part| match *part {
        TemplatePart::Argument(index) => {
            Some((&call.arguments[index], &call.argument_types[index]))
        }
        TemplatePart::Text(_) => None,
    })
}

pub(super) fn has_template_text(call: &SqlCall, expected: &str) -> bool {
    call.template
        .iter()
        .any(|item| matches!(item, TemplatePart::Text(text) if text.contains(expected)))
}

/// Whether the result of `expr` depends on the whitespace in a `json` operand.
pub(super) fn reads_json_text(expr: &Expr) -> bool {
    let (operand_types, result_type) = match expr {
        Expr::Cast { from, to, .. } => (std::slice::from_ref(from), to),
        Expr::Sql(call)
            if !matches!(&*call.name, "json_array_length" | "json_typeof")
                && !extracts_column(call) =>
        {
            (call.argument_types.as_slice(), &call.result_type)
        }
        _ => return false,
    };
    operand_types.iter().any(|operand_type| *operand_type.get_scalar_type() == Type::Json)
        && !matches!(result_type.get_scalar_type(), Type::Json | Type::Jsonb)
}

/// Whether `call` takes a member out of an object that contains no other.
fn extracts_column(call: &SqlCall) -> bool {
    let mut object_count = 0;
    call.arguments[0].visit(&mut |item| object_count += usize::from(is_json_object(item)));
    call.name.ends_with(">>") && object_count < 2
}

/// The release built the JSON of a whole row with this function.
pub(super) fn is_json_object(expr: &Expr) -> bool {
    matches!(expr, Expr::Sql(call) if &*call.name == "json_build_object")
}

/// The name and the operands of the operator below the casts of `expr`. The name is empty for a
/// built-in operator that no ambiguity depends on.
fn find_operator(expr: &Expr) -> Option<(&str, &[Expr])> {
    match expr {
        Expr::Cast { operand, .. } => find_operator(operand),
        Expr::Sql(call) if !call.name.contains(char::is_alphanumeric) => {
            Some((&call.name, &call.arguments))
        }
        Expr::Call { function, arguments, .. } => match function {
            Function::Add => Some(("+", arguments)),
            Function::Subtract | Function::Negate => Some(("-", arguments)),
            Function::Concatenate => Some(("||", arguments)),
            Function::Multiply | Function::Divide | Function::Modulo => Some(("", arguments)),
            _ => None,
        },
        _ => None,
    }
}

/// Whether the text of `expr` can end with the operand of an operator such as `@`, which in
/// PostgreSQL also takes a following sum.
fn ends_with_prefix_operator(expr: &Expr) -> bool {
    match find_operator(expr) {
        Some((name, [_])) if name != "+" && name != "-" => true,
        Some((_, [.., last])) => ends_with_prefix_operator(last),
        _ => false,
    }
}

/// Whether the operation of `root` that has `expr` as an operand requires it to be boolean.
fn is_condition_in(root: &Expr, expr: &Expr) -> bool {
    let is_own = |operand: &Expr| std::ptr::eq(operand, expr);
    root.contains(|parent| match parent {
        Expr::Not(operand) => is_own(operand),
        Expr::And(operands) | Expr::Or(operands) => operands.iter().any(is_own),
        Expr::Case { branches, .. } => branches.iter().any(|(condition, _)| is_own(condition)),
        _ => false,
    })
}

/// If `expr` equates columns of two tables and converts the left one, that column.
fn find_converted_column<'a>(plan: &QueryPlan, expr: &'a Expr) -> Option<&'a Expr> {
    let (left, right) = match expr {
        Expr::Sql(call) if &*call.name == "=" => (&call.arguments[0], &call.arguments[1]),
        _ => match expr.iter_equal_sides().next() {
            Some((Expr::Cast { operand, .. }, Expr::Cast { operand: right, .. })) => {
                (&**operand, &**right)
            }
            Some((Expr::Cast { operand, .. }, right)) => (&**operand, right),
            _ => return None,
        },
    };
    let (Expr::Column(first), Expr::Column(second)) = (left, right) else { return None };
    let types = [first, second].map(|item| {
        plan.sources[item.source].table.columns[item.column].value_type.strip_modifier()
    });
    (first.source != second.source && types[0] != types[1]).then_some(left)
}
