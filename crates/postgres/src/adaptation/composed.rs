//! Gives a composed query the number types that it would have if it were compiled again.

use muster_plan::{
    Aggregate, AggregateFunction, Block, BlockInput, ComposedQuery, Expr, Function, OrderExpr,
    Type, WindowFunction,
};

/// A value has the number type `new` in place of `old`, or is an array of such numbers.
#[derive(Clone)]
pub(super) struct Widening {
    old: Type,
    new: Type,
    /// A `numeric` in place of an integer can have a fraction: it results from a division.
    has_fraction: bool,
    is_array: bool,
}

/// By column of a block's row.
pub(super) type Widenings = Vec<Option<Widening>>;

impl Widening {
    pub fn new(old: &Type, new: &Type) -> Self {
        Self { old: old.clone(), new: new.clone(), has_fraction: false, is_array: false }
    }

    /// Changes `value_type`, and returns the widening of a value that had this type.
    fn apply(&self, value_type: &mut Type) -> Self {
        let is_array = matches!(value_type, Type::Array(_));
        *value_type = create_type(self.new.clone(), is_array);
        Self { is_array, ..self.clone() }
    }
}

fn create_type(scalar_type: Type, is_array: bool) -> Type {
    if is_array { Type::Array(scalar_type.into()) } else { scalar_type }
}

/// A type converts implicitly to one of a higher rank.
fn get_rank(value_type: &Type) -> Option<usize> {
    use Type::*;
    let value_type = value_type.get_scalar_type().strip_modifier();
    [Int2, Int4, Int8, Numeric(None), Float4, Float8]
        .iter()
        .position(|candidate| *candidate == value_type)
}

/// `parts` has the widenings of each part's columns and ranks.
pub(super) fn widen_query(query: &mut ComposedQuery, parts: &[Widenings]) {
    let widenings = widen_block(&mut query.block, parts);
    let outputs = query.columns.iter_mut().zip(&mut query.block.columns);
    for ((column, expr), widening) in outputs.zip(widenings) {
        // An installed application would get a wider integer as another type of its language.
        let Some(widening) = widening.filter(|widening| !widening.new.is_integer()) else {
            continue;
        };
        if widening.old.is_integer() && !widening.has_fraction {
            let mut from = column.value_type.clone();
            widening.apply(&mut from);
            add_cast(expr, from, column.value_type.clone());
        } else {
            widening.apply(&mut column.value_type);
        }
    }
}

/// Returns the widenings of the block's result.
fn widen_block(block: &mut Block, parts: &[Widenings]) -> Widenings {
    let mut row = widen_input(&mut block.input, parts);
    for subquery in &mut block.subqueries {
        row.extend(widen_block(&mut subquery.block, parts));
    }
    widen_all(&mut block.filter, &row);
    if let Some(grouping) = &mut block.grouping {
        widen_all(&mut grouping.keys, &row);
        for aggregate in &mut grouping.aggregates {
            row.push(widen_aggregate(aggregate, &row));
        }
        widen_all(&mut grouping.having, &row);
    }
    for window in &mut block.windows {
        widen_all(&mut window.partition, &row);
        widen_order(&mut window.order, &row);
        row.push(match &mut window.function {
            WindowFunction::Shift { value, default, .. } => {
                widen_operands(vec![value, default], None, &row)
            }
            WindowFunction::Aggregate { aggregate, .. } => widen_aggregate(aggregate, &row),
            WindowFunction::RowNumber | WindowFunction::Rank | WindowFunction::DenseRank => None,
        });
    }
    widen_order(&mut block.order, &row);
    widen_all(&mut block.distinct, &row);
    block.columns.iter_mut().map(|expr| widen_expr(expr, &row)).collect()
}

fn widen_input(input: &mut BlockInput, parts: &[Widenings]) -> Widenings {
    match input {
        BlockInput::Part(index) => parts[*index].clone(),
        BlockInput::EmptyRow => Vec::new(),
        BlockInput::LeftJoin { matched, parents, .. } => {
            let pairs = widen_input(matched, parts).into_iter().zip(widen_input(parents, parts));
            pairs.map(|(matched, parent)| matched.or(parent)).collect()
        }
        BlockInput::Union(blocks) => {
            let results = Vec::from_iter(blocks.iter_mut().map(|block| widen_block(block, parts)));
            let unify_column = |index: usize| {
                let columns = blocks.iter_mut().map(|block| &mut block.columns[index]);
                unify_types(
                    columns.zip(results.iter().map(|result| result[index].clone())).collect(),
                    None,
                )
            };
            (0..results[0].len()).map(unify_column).collect()
        }
    }
}

fn widen_aggregate(aggregate: &mut Aggregate, row: &Widenings) -> Option<Widening> {
    widen_all(&mut aggregate.filter, row);
    widen_order(&mut aggregate.order, row);
    widen_all(&mut aggregate.arguments[1..], row);
    let argument = &mut aggregate.arguments[0];
    let mut widening = widen_expr(argument, row);
    match (aggregate.function, argument) {
        // The sum of integers is a bigint, and that of bigints a numeric.
        (AggregateFunction::Sum, Expr::Cast { from: Type::Int8, to: to @ Type::Int8, .. }) => {
            *to = Type::Numeric(None);
            widening = Some(Widening::new(&Type::Int8, to));
        }
        (AggregateFunction::Sum | AggregateFunction::First | AggregateFunction::Array, _) => {}
        _ => return None,
    }
    widening.map(|widening| widening.apply(&mut aggregate.result_type))
}

fn widen_order(order: &mut [OrderExpr], row: &Widenings) {
    for OrderExpr { expr, key, .. } in order {
        if let Some(widening) = widen_expr(expr, row) {
            widening.apply(&mut key.value_type);
        }
    }
}

fn widen_all<'a>(exprs: impl IntoIterator<Item = &'a mut Expr>, row: &Widenings) {
    exprs.into_iter().for_each(|expr| drop(widen_expr(expr, row)));
}

/// Returns the widening of the expression's own type.
fn widen_expr(expr: &mut Expr, row: &Widenings) -> Option<Widening> {
    use Function::*;
    let array_index = match expr {
        Expr::Call { function: ArrayAppend | ArrayRemove, .. } => Some(0),
        Expr::Call { function: ArrayPrepend, .. } | Expr::CompareArray { .. } => Some(1),
        _ => None,
    };
    match expr {
        Expr::Column(column) => row[column.column].clone(),
        Expr::Literal(..) | Expr::Parameter(_) | Expr::Exists(_) | Expr::Sql(_) => None,
        Expr::Not(operand) | Expr::IsNull(operand) => widen_expr(operand, row).and(None),
        Expr::And(operands) | Expr::Or(operands) => {
            widen_all(operands, row);
            None
        }
        Expr::Compare { comparison, left, right }
        | Expr::CompareArray { comparison, left, array: right, .. } => {
            let widening = widen_operands(vec![left, right], array_index, row)?;
            // Integers of any width compare directly.
            if get_rank(&widening.new) > get_rank(&comparison.operand_type) {
                widening.apply(&mut comparison.operand_type);
            }
            None
        }
        Expr::Cast { operand, from, to } => {
            let widening = widen_expr(operand, row)?;
            // The compiler widens the narrower operand of an operator, which is now the wider.
            let is_outgrown = get_rank(from) < get_rank(to)
                && get_rank(to) < get_rank(&widening.new)
                && to.get_scalar_type().is_integer();
            widening.apply(from);
            let own = Widening { old: to.get_scalar_type().clone(), ..widening };
            is_outgrown.then(|| own.apply(to))
        }
        Expr::Case { branches, otherwise } => {
            let mut results = vec![&mut **otherwise];
            for (condition, result) in branches {
                widen_expr(condition, row);
                results.push(result);
            }
            widen_operands(results, None, row)
        }
        Expr::Call { function, arguments, result_type, .. } => {
            let is_predicate = matches!(function, Contains | ContainedBy | Overlaps);
            let is_polymorphic = super::retyping::POLYMORPHIC_FUNCTIONS.contains(function);
            if !is_polymorphic || !(is_predicate || get_rank(result_type).is_some()) {
                widen_all(arguments, row);
                return None;
            }
            let mut widening = widen_operands(arguments.iter_mut().collect(), array_index, row)
                .filter(|_| !is_predicate)?;
            widening.has_fraction |= *function == Divide && !widening.new.is_integer();
            (get_rank(&widening.new) > get_rank(result_type)).then(|| widening.apply(result_type))
        }
    }
}

fn widen_operands(
    mut operands: Vec<&mut Expr>,
    array_index: Option<usize>,
    row: &Widenings,
) -> Option<Widening> {
    let widenings = Vec::from_iter(operands.iter_mut().map(|operand| widen_expr(operand, row)));
    unify_types(operands.into_iter().zip(widenings).collect(), array_index)
}

/// Converts expressions that had one type to the widest of their types. With an `array_index`, that
/// operand is an array of the others' type.
fn unify_types(
    operands: Vec<(&mut Expr, Option<Widening>)>,
    array_index: Option<usize>,
) -> Option<Widening> {
    let widenings = operands.iter().filter_map(|(_, widening)| widening.as_ref());
    let widest =
        widenings.max_by_key(|widening| (get_rank(&widening.new), widening.has_fraction))?.clone();
    // All integers have one representation, and so have all floats.
    if matches!(widest.new, Type::Numeric(_)) {
        for (index, (operand, widening)) in operands.into_iter().enumerate() {
            if widening.is_none_or(|widening| widening.new != widest.new) {
                let is_array =
                    array_index.map_or(widest.is_array, |array_index| array_index == index);
                let [from, to] =
                    [Type::Int8, widest.new.clone()].map(|item| create_type(item, is_array));
                add_cast(operand, from, to);
            }
        }
    }
    Some(widest)
}

fn add_cast(expr: &mut Expr, from: Type, to: Type) {
    *expr = Expr::Cast { operand: expr.clone().into(), from, to };
}
