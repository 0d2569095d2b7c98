//! Warns of a source that hydration can read only by scanning its whole table.

use muster_plan::{CompareOperator, Expr, Function, LinkKind, Value};

use super::output::OutputPlan;
use super::sources::{BoundSource, SourceTree};
use crate::binder::{Binder, Mode};
use crate::diagnostic::Problem;
use crate::expr_tree::{reads_rows, rewrite_leaves};
use crate::schema::IndexSchema;
use crate::syntax::{FromItem, parse_expression};

pub(super) fn check_indexes(
    binder: &Binder,
    tree: &SourceTree,
    output: &OutputPlan,
) -> Vec<Problem> {
    let mut warnings = Vec::new();
    for source in &tree.sources {
        let mut columns: Vec<usize> =
            source.filter.iter().filter_map(get_searched_column).collect();
        match &source.link {
            // The lookup of a join uses its unique key.
            Some(link) if link.kind != LinkKind::Subquery => continue,
            Some(link) => columns.extend(link.columns.iter().map(|pair| pair.1)),
            None => {
                // The rows of a filtered child lead to the root's.
                let children = tree.sources.iter().filter(|child| !child.filter.is_empty());
                let links = children.filter_map(|child| child.link.as_ref());
                let links = links.filter(|link| link.parent == source.relation);
                let links = links.filter(|link| link.kind != LinkKind::LeftJoin);
                columns.extend(links.flat_map(|link| &link.columns).map(|pair| pair.0));
                let first_key = output.order.first().filter(|_| output.limit.is_some());
                if let Some(Expr::Column(column)) =
                    first_key.map(|key| &output.fields[key.index].expr)
                    && columns.is_empty()
                    && column.source == source.relation
                {
                    columns.push(column.column);
                }
            }
        }
        let relation = &binder.relations[source.relation];
        let mut indexes: Vec<_> = relation.table.indexes.iter().collect();
        indexes.retain(|index| is_predicate_implied(binder, source, index));
        let indexed: Vec<_> = indexes.iter().filter_map(|index| index.columns[0]).collect();
        let has_index = columns.iter().any(|column| indexed.contains(column))
            || source.filter.iter().any(|expr| is_searchable(expr, &indexed))
            || (columns.is_empty() && indexes.iter().any(|index| index.predicate.is_some()));
        let is_whole_table = columns.is_empty() && source.filter.is_empty();
        if !is_whole_table && !has_index {
            let table = &relation.table.name;
            let fix = match columns.first() {
                Some(&column) => {
                    let column =
                        muster_plan::quote_identifier(&relation.table.columns[column].name);
                    format!("CREATE INDEX ON {} ({column})", table.to_sql())
                }
                None => "compare an indexed column with a parameter".to_owned(),
            };
            let message = format!("no index of {table} is usable, so each hydration scans it");
            warnings.push(Problem::new(relation.line, message, fix));
        }
    }
    warnings
}

/// Whether indexes that start with `indexed` columns find every row for which `expr` is true.
fn is_searchable(expr: &Expr, indexed: &[usize]) -> bool {
    match expr {
        Expr::And(operands) => operands.iter().any(|operand| is_searchable(operand, indexed)),
        Expr::Or(operands) => operands.iter().all(|operand| is_searchable(operand, indexed)),
        Expr::IsNull(operand) => {
            matches!(**operand, Expr::Column(column) if indexed.contains(&column.column))
        }
        _ => get_searched_column(expr).is_some_and(|column| indexed.contains(&column)),
    }
}

/// The column that `expr` compares with constants in a way that an index can search.
fn get_searched_column(expr: &Expr) -> Option<usize> {
    use CompareOperator::{IsDistinctFrom, NotEqual};
    let operands = match expr {
        Expr::Compare { comparison, left, right }
        | Expr::CompareArray { comparison, left, array: right, is_all: false }
            if !matches!(comparison.operator, NotEqual | IsDistinctFrom) =>
        {
            [&**left, right]
        }
        Expr::Call {
            function: Function::Contains | Function::ContainedBy | Function::Overlaps,
            arguments,
            ..
        } => [&arguments[0], &arguments[1]],
        _ => return None,
    };
    match operands {
        [Expr::Column(column), other] | [other, Expr::Column(column)] if !reads_rows(other) => {
            Some(column.column)
        }
        _ => None,
    }
}

fn is_predicate_implied(binder: &Binder, source: &BoundSource, index: &IndexSchema) -> bool {
    let Some(predicate) = &index.predicate else { return true };
    let table = &binder.relations[source.relation].table.name;
    let from = FromItem::new(0, vec![table.schema.to_string(), table.name.to_string()], None);
    let Some(predicate) = parse_expression(predicate) else { return false };
    let mut index_binder = Binder::new(binder.get_schema(), Mode::Query, None, Vec::new());
    let Ok(block) = index_binder.open_block(&[from], Some(&predicate)) else { return false };
    block.conjuncts.into_iter().all(|mut required| {
        rewrite_leaves(&mut required, &mut |leaf| {
            if let Expr::Column(column) = leaf {
                column.source = source.relation;
            }
        });
        let mut link_columns = source.link.iter().flat_map(|link| &link.columns);
        source.filter.iter().any(|known| implies(known, &required))
            || link_columns.any(|pair| get_not_null_column(&required) == Some(pair.1))
    })
}

fn implies(known: &Expr, required: &Expr) -> bool {
    if let (Some((left, values)), Some((right, allowed))) =
        (get_allowed_values(known), get_allowed_values(required))
    {
        return left == right && values.iter().all(|value| allowed.contains(value));
    }
    known == required
        || get_not_null_column(required)
            .is_some_and(|column| get_searched_column(known) == Some(column))
}

fn get_not_null_column(expr: &Expr) -> Option<usize> {
    let Expr::Not(operand) = expr else { return None };
    let Expr::IsNull(operand) = &**operand else { return None };
    let Expr::Column(column) = **operand else { return None };
    Some(column.column)
}

/// The operand and the constants of `operand = constant` or `operand IN (constants)`.
fn get_allowed_values(expr: &Expr) -> Option<(&Expr, &[Value])> {
    match expr {
        Expr::Compare { comparison, left, right }
        | Expr::CompareArray { comparison, left, array: right, is_all: false }
            if comparison.operator == CompareOperator::Equal =>
        {
            match &**right {
                Expr::Literal(Value::Array(values), _) => Some((left, values)),
                Expr::Literal(value, _) => Some((left, std::slice::from_ref(value))),
                _ => None,
            }
        }
        _ => None,
    }
}
