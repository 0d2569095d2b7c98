//! Completes the plan of a derived query, and refuses one that a device cannot evaluate as PostgreSQL does.

use muster_plan::{
    Block, BlockInput, Column, ComposedQuery, DeviceValue, Expr, Formula, Function, OrderExpr,
    Output, Parameter, QueryPlan, SortKey, Type, Value,
};

use crate::diagnostic::{Problem, Result};

/// Under a collation other than `"C"`, a device has the ranks of its parent's texts, and Unicode's
/// case mappings. An argument has the rank of the parent's equal text.
pub(super) fn check_device_evaluation(plan: &QueryPlan, line: usize) -> Result<()> {
    let mut refusal = None;
    for root in plan.iter_expressions() {
        root.visit(&mut |expr| {
            let Some(collation) = expr.get_collation().filter(|collation| !collation.is_exact())
            else {
                return;
            };
            let operation = match expr {
                Expr::Call {
                    function: Function::Lower | Function::Upper | Function::ILike,
                    ..
                } => {
                    if collation.has_default_casing() && collation.is_deterministic() {
                        return;
                    }
                    "change letter case"
                }
                Expr::Compare { comparison, left, right } => {
                    let has_rank =
                        |expr: &Expr| !expr.has_column() || expr.list_outcomes().is_some();
                    if collation.is_deterministic()
                        && comparison.operand_type == Type::Text(None)
                        && has_rank(left)
                        && has_rank(right)
                    {
                        return;
                    }
                    "compare these texts"
                }
                _ => "compare these texts",
            };
            refusal.get_or_insert((operation, collation.to_sql()));
        });
    }
    for (field, collation) in plan.iter_ranked_fields() {
        if plan.fields[field].expr.list_outcomes().is_none() {
            refusal
                .get_or_insert(("sort by a text that an argument is part of", collation.to_sql()));
        }
    }
    let Some((operation, collation)) = refusal else { return Ok(()) };
    let message = format!(
        "a derived query runs on the device, which cannot {operation} under the collation {collation}"
    );
    let fix = "add COLLATE \"C\" to the expression, or select from the table, so that PostgreSQL \
               evaluates it";
    Err(Problem::new(line, message, fix))
}

/// The parameters for `formulas`, whose types are the last of `parameter_types`.
pub(super) fn create_device_parameters(
    plan: &QueryPlan,
    formulas: Vec<Formula>,
    parameter_types: &[Option<Type>],
) -> Vec<Parameter> {
    let indexes = parameter_types.len() - formulas.len()..;
    let create_parameter = |(formula, index): (Formula, usize)| {
        let is_read = |root: &Expr| root.contains(|character| *character == Expr::Parameter(index));
        let is_limit = matches!(formula, Formula::Limit(_));
        let is_intermediate = !is_limit && !plan.iter_expressions().any(is_read);
        Parameter {
            name: format!("device value {index}").into(),
            value_type: parameter_types[index].clone().expect("a formula has a type"),
            is_claim: false,
            has_literal_dots: false,
            device_value: Some(DeviceValue { formula, is_intermediate }.into()),
        }
    };
    formulas.into_iter().zip(indexes).map(create_parameter).collect()
}

/// Returns the derived query `plan` as one more step over the parts of its composed `parent`.
pub(crate) fn compose_derived_query(
    plan: QueryPlan,
    parent: &ComposedQuery,
    line: usize,
) -> Result<ComposedQuery> {
    let refuse = |operation: &str, fix: &str| {
        let message = format!("a query of the composed query {} cannot {operation}", parent.name);
        Err(Problem::new(line, message, fix))
    };
    let Output::Rows { column_count } = plan.output else {
        return refuse("count its rows", "count in that query, or in the application");
    };
    let is_enum = |value_type: &Type| matches!(value_type.get_scalar_type(), Type::Enum(_));
    // The parts have the ranks of texts and follow the order of an enum, and the result does neither.
    let needs_rank = |expr: &Expr| match expr {
        Expr::Compare { comparison, .. } | Expr::CompareArray { comparison, .. }
            if is_enum(&comparison.operand_type) =>
        {
            comparison.operator.is_ordering()
        }
        Expr::Call { function: Function::Greatest | Function::Least, result_type, .. }
            if is_enum(result_type) =>
        {
            true
        }
        other => other.is_delegated(),
    };
    if plan.iter_expressions().any(|root| root.contains(needs_rank))
        || plan.order.iter().any(|key| !key.collation.is_exact() || is_enum(&key.value_type))
    {
        return refuse(
            "use the order of an enum, or the order or letter case of a linguistic collation",
            "add COLLATE \"C\" to a text, or omit ORDER BY to keep the order of that query",
        );
    }
    let is_claim =
        |expr: &Expr| matches!(expr, Expr::Parameter(index) if plan.parameters[*index].is_claim);
    let mut formulas = plan.parameters.iter().flat_map(|parameter| &parameter.device_value);
    if plan.iter_expressions().any(|root| root.contains(is_claim))
        || formulas
            .any(|formula| formula.formula.iter_operands().any(|root| root.contains(is_claim)))
    {
        return refuse("read a claim", "move that condition or value into that query");
    }
    let limit_index = plan
        .parameters
        .iter()
        .position(|parameter| parameter.device_value.is_some() && !parameter.is_clock());
    let constant_limit =
        plan.limit.map(|limit| Expr::Literal(Value::Int(limit.into()), Type::Int8));
    let order = plan.order.iter().map(|key| OrderExpr {
        expr: plan.fields[key.index].expr.clone(),
        key: SortKey { index: 0, ..key.clone() },
        is_collated: false,
    });
    let (fields, conjuncts) = (&plan.fields[..column_count], &plan.sources[0].filter);
    let block = Block {
        input: BlockInput::Union(vec![parent.block.clone()]),
        outer_key: Vec::new(),
        subqueries: Vec::new(),
        filter: (!conjuncts.is_empty()).then(|| Expr::And(conjuncts.clone())),
        grouping: None,
        windows: Vec::new(),
        columns: fields.iter().map(|field| field.expr.clone()).collect(),
        order: order.collect(),
        distinct: Vec::new(),
        offset: None,
        limit: limit_index.map(Expr::Parameter).or(constant_limit),
    };
    let columns = fields.iter().map(|field| Column {
        name: field.name.clone(),
        value_type: field.value_type.clone(),
        is_nullable: field.is_nullable,
    });
    let (columns, parts) = (columns.collect(), parent.parts.clone());
    Ok(ComposedQuery { name: plan.name, parameters: plan.parameters, columns, parts, block })
}
