//! The constructs that release 5416902 left out of a plan without a trace.

use std::collections::{BTreeMap, BTreeSet};

use muster_plan::{
    Catalog, Column, Expr, GroupValue, Output, QualifiedName, QueryPlan, SqlCall, Type, Value,
};

use super::Construct;
use super::expressions::{
    can_have_value, format_fingerprint, has_template_text, is_generated, iter_typed_arguments,
};
use crate::schema::TableFacts;

pub(super) const COLLATION: &str = "the collation of a comparison";
pub(super) const WIDENED_CAST: &str = "a cast of a column that has since been widened";
pub(super) const NULLABLE_COUNT: &str = "the count of a column that can now be NULL";
pub(super) const DOMAIN_CAST: &str = "a cast to a domain with a time precision";
pub(super) const OVERLOAD: &str = "the overload of a function for a varchar";
pub(super) const SUBQUERY_TEXT: &str = "a subquery's text beside a citext or a char(n)";

/// Describes a construct that the query `name` has in `reference`, and lacks in `catalog`.
pub(super) fn find_omission<'a>(
    catalog: &Catalog,
    reference: &Catalog,
    name: &str,
    get_facts: &impl Fn(&QualifiedName) -> Option<&'a TableFacts>,
) -> Option<&'static str> {
    let [old, new] = [catalog, reference].map(|item| list_collations(item, name));
    if old
        .iter()
        .any(|(operands, item)| new.get(operands).is_some_and(|other| item.is_disjoint(other)))
    {
        return Some(COLLATION);
    }
    let get_column_facts =
        |table: &QualifiedName, column: &Column| get_facts(table)?.columns.get(&column.name);
    let sources = catalog.queries.iter().flat_map(|plan| &plan.sources);
    let planned = sources
        .flat_map(|source| source.table.columns.iter().map(|column| (&source.table.name, column)));
    let (mut widened, mut nullable) = (Vec::new(), Vec::new());
    for (table, column) in planned {
        let Some(facts) = get_column_facts(table, column) else { continue };
        if facts.type_description.to_type() != column.value_type {
            widened.push((table, &column.name, &column.value_type));
        }
        if facts.is_nullable && !column.is_nullable {
            nullable.push((table, &column.name));
        }
    }
    let list_constructs = |catalog: &Catalog| {
        let mut constructs = BTreeSet::new();
        for plan in catalog.iter_parts(name) {
            let mut add_construct = |expr: &Expr| {
                if let Expr::Cast { operand, to, .. } = expr
                    && !to.get_scalar_type().is_integer()
                    && let Some((table, column)) = find_column(catalog, plan, operand)
                    && widened.contains(&(table, &column.name, to))
                {
                    let description = WIDENED_CAST;
                    let fingerprint = format_fingerprint(plan, operand);
                    constructs.insert(Construct { description, fingerprint });
                } else if let Some(description) = describe_call(expr) {
                    let fingerprint = format_fingerprint(plan, expr);
                    constructs.insert(Construct { description, fingerprint });
                }
            };
            for root in plan.iter_expressions() {
                root.visit(&mut |expr| {
                    if !is_generated(plan, expr) {
                        add_construct(expr)
                    }
                });
            }
            for operand in list_counted_values(plan).into_iter().filter(|_| plan.parent.is_some()) {
                let column = find_column(catalog, plan, operand);
                if column.is_some_and(|(table, item)| nullable.contains(&(table, &item.name))) {
                    let description = NULLABLE_COUNT;
                    let fingerprint = format_fingerprint(plan, operand);
                    constructs.insert(Construct { description, fingerprint });
                }
            }
        }
        constructs
    };
    list_constructs(reference)
        .difference(&list_constructs(catalog))
        .next()
        .map(|item| item.description)
}

/// The collations of the comparisons of the query `name`, by their operands.
fn list_collations(catalog: &Catalog, name: &str) -> BTreeMap<[String; 2], BTreeSet<String>> {
    let mut collations = BTreeMap::<_, BTreeSet<_>>::new();
    for plan in catalog.iter_parts(name) {
        for root in plan.iter_expressions() {
            root.visit(&mut |expr| {
                if let Expr::Compare { comparison, left, right } = expr
                    && can_have_value(expr)
                {
                    let operands = [left, right].map(|item| format_fingerprint(plan, item));
                    collations.entry(operands).or_default().insert(comparison.collation.to_sql());
                }
            });
        }
    }
    collations
}

/// Whether a domain over `value_type` can have a time precision.
pub(super) fn has_precision(value_type: &Type) -> bool {
    use Type::{Interval, Time, Timestamp, TimestampTz};
    matches!(value_type.get_scalar_type(), Interval | Time | Timestamp | TimestampTz)
}

fn describe_call(expr: &Expr) -> Option<&'static str> {
    let Expr::Sql(call) = expr else { return None };
    let is_text_constant =
        |item| matches!(item, (&Expr::Literal(Value::Text(_), _), &Type::Text(_)));
    // Only a name that is not built in is qualified.
    if &*call.name == SqlCall::CAST
        && has_precision(&call.result_type)
        && has_template_text(call, ".")
    {
        return Some(DOMAIN_CAST);
    }
    if has_template_text(call, ".") && has_template_text(call, ")::character varying") {
        return Some(OVERLOAD);
    }
    (call
        .argument_types
        .iter()
        .any(|argument_type| argument_type.is_citext() || matches!(argument_type, Type::Char(_)))
        && iter_typed_arguments(call).any(is_text_constant))
    .then_some(SUBQUERY_TEXT)
}

/// The column of a table that `expr` consists of, also through the parent of a derived `plan`.
fn find_column<'a>(
    catalog: &'a Catalog,
    plan: &'a QueryPlan,
    expr: &Expr,
) -> Option<(&'a QualifiedName, &'a Column)> {
    let Expr::Column(column) = expr else { return None };
    let table = &plan.sources[column.source].table;
    match catalog.queries.iter().find(|other| Some(other.id) == plan.parent) {
        Some(parent) => find_column(catalog, parent, &parent.fields[column.column].expr),
        None => Some((&table.name, &table.columns[column.column])),
    }
}

/// The argument of each `count(value)` of `plan` that tests it for NULL.
fn list_counted_values(plan: &QueryPlan) -> Vec<&Expr> {
    let Output::Groups { columns, .. } = &plan.output else { return Vec::new() };
    let values = columns.iter().filter_map(|column| {
        let GroupValue::CountIf(index) = column.value else { return None };
        let condition = match &plan.fields[index].expr {
            Expr::And(operands) => operands.first()?,
            other => other,
        };
        let Expr::Not(test) = condition else { return None };
        let Expr::IsNull(value) = &**test else { return None };
        Some(&**value)
    });
    values.collect()
}
