//! Lists the operators, functions and casts of a query's plans.

use std::mem::discriminant;

use muster_plan::{
    AggregateFunction, BlockItem, Catalog, ColumnRef, CompareOperator, Expr, Function, QueryPlan,
    SqlCall, Type,
};

use super::{Overload, get_lookup_name, may_return_domain};

pub(super) struct Operation {
    /// Each name under which the SQL can have had it.
    names: &'static [&'static str],
    operands: Vec<Operand>,
    /// Present if it is delegated.
    pub call: Option<SqlCall>,
}

#[derive(Default)]
struct Operand {
    /// The types that it can have had in the SQL, of which the first is the plan's. Empty for any type.
    types: Vec<Type>,
    may_have_untracked_domain: bool,
}

impl Operand {
    fn from_type(value_type: &Type) -> Self {
        Self { types: vec![value_type.clone()], ..Self::default() }
    }

    /// Whether PostgreSQL may pass it to a parameter of `parameter_type`.
    fn accepts(&self, parameter_type: &Option<Type>) -> bool {
        let Some(parameter_type) = parameter_type else { return true };
        let is_time =
            |item: &Type| matches!(item, Type::Date | Type::Timestamp | Type::TimestampTz);
        let is_related =
            |item: &Type| match (item.get_scalar_type(), parameter_type.get_scalar_type()) {
                (Type::Enum(left), Type::Enum(right)) => left.name == right.name,
                (Type::Other(left), Type::Other(right)) => left.name == right.name,
                (left, right) => {
                    discriminant(left) == discriminant(right)
                        || (left.is_number() && right.is_number())
                        || (left.is_collatable() && right.is_collatable())
                        || (is_time(left) && is_time(right))
                }
            };
        match self.types.as_slice() {
            [] => !matches!(parameter_type, Type::Other(_)),
            types => types.iter().any(is_related),
        }
    }
}

impl Operation {
    pub fn has_name(&self, name: &str) -> bool {
        self.names.contains(&name)
            || self.call.as_ref().is_some_and(|call| get_lookup_name(&call.name) == name)
    }

    pub fn may_have_untracked_domain(&self) -> bool {
        self.operands.iter().any(|operand| operand.may_have_untracked_domain)
    }

    /// Whether PostgreSQL may prefer `overload` to the built-in operation.
    pub fn accepts(&self, overload: &Overload) -> bool {
        // Every two integer types have built-in operators, and an exact match ends the search.
        let has_exact_match = self.operands.len() == 2
            && self
                .operands
                .iter()
                .all(|operand| matches!(operand.types.as_slice(), [only] if only.is_integer()))
            && !overload
                .parameter_types
                .iter()
                .all(|parameter_type| parameter_type.as_ref().is_some_and(Type::is_integer));
        let mut pairs = self.operands.iter().zip(&overload.parameter_types);
        self.has_name(&overload.name)
            && self.operands.len() <= overload.parameter_types.len()
            && pairs.all(|(operand, parameter_type)| operand.accepts(parameter_type))
            && (!has_exact_match
                || self.names.first().is_none_or(|name| name.contains(char::is_alphabetic)))
    }
}

/// Those of the query `name`, of its parts and of its parent.
pub(super) fn list_operations(catalog: &Catalog, name: &str) -> Vec<Operation> {
    let mut operations = Vec::new();
    for plan in catalog.iter_parts(name) {
        let parents = catalog.queries.iter().filter(|other| Some(other.id) == plan.parent);
        parents.chain([plan]).for_each(|plan| add_plan(plan, &mut operations));
    }
    for query in catalog.iter_composed_queries(name) {
        query.block.visit_items(&mut |item| match item {
            BlockItem::Expression(root) => add_expression(root, None, &mut operations),
            BlockItem::Aggregate(aggregate) => operations.push(Operation {
                names: list_aggregate_names(aggregate.function),
                operands: vec![Operand { may_have_untracked_domain: true, ..Operand::default() }],
                call: None,
            }),
        });
    }
    operations
}

fn add_plan(plan: &QueryPlan, operations: &mut Vec<Operation>) {
    plan.iter_expressions().for_each(|root| add_expression(root, Some(plan), operations));
    let mut add_comparison = |names, types: [&Type; 2]| {
        operations.push(Operation {
            names,
            operands: types.map(Operand::from_type).into(),
            call: None,
        });
    };
    for source in &plan.sources {
        let Some(link) = &source.link else { continue };
        for &(parent_column, column) in &link.columns {
            let parent_type = &plan.sources[link.parent].table.columns[parent_column].value_type;
            add_comparison(&["="], [parent_type, &source.table.columns[column].value_type]);
        }
    }
    // Only an enum can have another default operator class than PostgreSQL's.
    for key in plan.order.iter().filter(|key| matches!(key.value_type, Type::Enum(_))) {
        add_comparison(&["<", ">"], [&key.value_type; 2]);
    }
}

/// `plan` is `None` for an expression of a composed query's block, whose columns have no types.
fn add_expression(root: &Expr, plan: Option<&QueryPlan>, operations: &mut Vec<Operation>) {
    let reads_tables = plan.is_some_and(|plan| plan.parent.is_none());
    let describe = |expr: &Expr, known_type: Option<&Type>| {
        let own_type = match (expr, plan) {
            (&Expr::Column(ColumnRef { source, column }), Some(plan)) => {
                Some(&plan.sources[source].table.columns[column].value_type)
            }
            (Expr::Call { result_type, .. }, _) => Some(result_type),
            (Expr::Sql(call), _) => Some(&call.result_type),
            (Expr::Cast { to, .. }, _) => Some(to),
            // A string or a parameter may have had no type.
            (Expr::Literal(_, value_type), _) if value_type.is_number() => Some(value_type),
            _ => None,
        };
        let mut types = Vec::from_iter(own_type.or(known_type).cloned());
        let mut source = expr;
        while let Expr::Cast { operand, from, .. } = source {
            types.push(from.clone());
            source = operand;
        }
        Operand {
            types,
            may_have_untracked_domain: may_return_domain(source)
                || (!reads_tables && matches!(source, Expr::Column(_))),
        }
    };
    root.visit(&mut |expr| {
        let (names, operands) = match expr {
            Expr::Compare { comparison, left, right }
            | Expr::CompareArray { comparison, left, array: right, .. } => {
                let operands =
                    [left, right].map(|item| describe(item, Some(&comparison.operand_type)));
                (list_comparison_names(comparison.operator), operands.into())
            }
            Expr::Call { function, arguments, .. } => (
                list_function_names(*function),
                arguments.iter().map(|argument| describe(argument, None)).collect(),
            ),
            Expr::Cast { from, to, .. } => {
                (&[SqlCall::CAST][..], [from, to].map(Operand::from_type).into())
            }
            Expr::Sql(call) => {
                let pairs = call.arguments.iter().zip(&call.argument_types);
                (
                    &[][..],
                    pairs.map(|(item, value_type)| describe(item, Some(value_type))).collect(),
                )
            }
            _ => return,
        };
        let call = if let Expr::Sql(call) = expr { Some(SqlCall::clone(call)) } else { None };
        operations.push(Operation { names, operands, call });
    });
}

/// NOT IN and NOT BETWEEN have the negators of the plan's operators.
fn list_comparison_names(operator: CompareOperator) -> &'static [&'static str] {
    match operator {
        CompareOperator::Equal => &["=", "<>"],
        CompareOperator::NotEqual => &["<>"],
        CompareOperator::IsDistinctFrom => &["="],
        CompareOperator::Less => &["<"],
        CompareOperator::Greater => &[">"],
        CompareOperator::LessOrEqual => &["<=", ">"],
        CompareOperator::GreaterOrEqual => &[">=", "<"],
    }
}

fn list_aggregate_names(function: AggregateFunction) -> &'static [&'static str] {
    match function {
        AggregateFunction::Count => &["count"],
        AggregateFunction::Sum => &["sum"],
        AggregateFunction::Average => &["avg"],
        AggregateFunction::First => &["min", "max", "bool_and", "bool_or", "every"],
        AggregateFunction::Array => &["array_agg"],
        AggregateFunction::Json => &["json_agg", "jsonb_agg"],
        AggregateFunction::Text => &["string_agg"],
    }
}

/// The names for which [`muster_plan::resolve_function`] gives `function`, and that PostgreSQL looks up.
fn list_function_names(function: Function) -> &'static [&'static str] {
    use Function::*;
    match function {
        Add => &["+"],
        Subtract | Negate => &["-"],
        Multiply => &["*"],
        Divide => &["/"],
        Modulo => &["%", "mod"],
        Abs => &["abs"],
        Round => &["round"],
        Truncate => &["trunc"],
        Floor => &["floor"],
        Ceiling => &["ceil", "ceiling"],
        Concatenate => &["||"],
        Like => &["~~", "!~~"],
        ILike => &["~~*", "!~~*"],
        Length => &["length", "char_length", "character_length"],
        OctetLength => &["length", "octet_length"],
        Lower => &["lower"],
        Upper => &["upper"],
        Left => &["left"],
        Right => &["right"],
        Substring => &["substring", "substr"],
        Trim => &["btrim"],
        TrimLeft => &["ltrim"],
        TrimRight => &["rtrim"],
        Position => &["strpos"],
        StartsWith => &["starts_with", "^@"],
        Replace => &["replace"],
        NullIf => &["="],
        Coalesce | Greatest | Least | MakeArray => &[],
        Contains => &["@>"],
        ContainedBy => &["<@"],
        Overlaps => &["&&"],
        Cardinality => &["cardinality"],
        ArrayLength => &["array_length"],
        ArrayAppend => &["array_append", "||"],
        ArrayPrepend => &["array_prepend", "||"],
        ArrayConcatenate => &["array_cat", "||"],
        ArrayRemove => &["array_remove"],
        JsonGet => &["->"],
        JsonGetText => &["->>"],
        JsonHasKey => &["?"],
    }
}
