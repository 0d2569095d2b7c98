//! Says who evaluates each definition of a catalog, and what that costs.

use std::collections::BTreeSet;

use muster_plan::{
    AggregateFunction, Block, BlockInput, Catalog, ColumnRef, ComposedQuery, Expr, MutationPlan,
    Output, QueryPlan, Reexecution,
};

use crate::catalog_source::CatalogSource;
use crate::expr_tree::contains_unknown;

/// One paragraph per definition: its name and class, and then its costs.
pub fn explain_catalog(catalog: &Catalog) -> String {
    let source =
        catalog.source.as_deref().and_then(|json| serde_json::from_str::<CatalogSource>(json).ok());
    let find_renewal = |name: &str| source.as_ref()?.executables.get(name)?.renewal.as_ref();
    let queries = (catalog.queries.iter().filter(|plan| !plan.is_part()))
        .map(|plan| explain_query(find_renewal(&plan.name).map_or(plan, |renewal| &renewal.plan)));
    let queries = queries
        .chain(catalog.composed_queries.iter().map(|query| explain_composed_query(catalog, query)));
    queries.chain(catalog.mutations.iter().map(|plan| explain_mutation(plan))).collect()
}

fn format_paragraph(name: &str, class: &str, lines: &[String]) -> String {
    let lines: String = lines.iter().map(|line| format!("  {line}\n")).collect();
    format!("{name}: {class}\n{lines}")
}

/// Its own paragraph, and then one for each part.
fn explain_composed_query(catalog: &Catalog, query: &ComposedQuery) -> String {
    if query.find_parent_name().is_some() {
        let line = "cost: none on the node; the device composes its parent's rows again".into();
        return format_paragraph(&query.name, "derived", &[line]);
    }
    let plans = Vec::from_iter(
        query.parts.iter().filter_map(|part| catalog.find_query(&part.queries[0].0)),
    );
    let describe_part = |(part, plan): (&muster_plan::Part, &&std::sync::Arc<QueryPlan>)| {
        let table = &plan.sources[0].table.name;
        match (part.queries.len(), plan.limit) {
            _ if *table == crate::schema::CLOCK_TABLE.name => {
                "cost: the node holds the rows that match the other conditions, and tests them when the time advances".to_owned()
            }
            (1, None) => format!("cost: the device stores an entry for every matching row of {}", table.name),
            _ => format!("cost: the device stores the first rows of {}, as many as the LIMIT needs", table.name),
        }
    };
    let mut lines = Vec::from_iter(query.parts.iter().zip(&plans).map(describe_part));
    lines.dedup();
    let mut costs =
        BTreeSet::from(["a changed row updates only its own result row, group or parent"]);
    add_block_costs(&query.block, &mut costs);
    lines.extend(costs.into_iter().map(|cost| format!("cost: on the device, {cost}")));
    plans.iter().fold(format_paragraph(&query.name, "composed", &lines), |text, plan| {
        text + &explain_query(plan)
    })
}

/// Adds each step of `block` whose time for one changed row grows with the number of rows.
fn add_block_costs(block: &Block, costs: &mut BTreeSet<&str>) {
    use AggregateFunction::{Array, Json, Text};
    let mut aggregates = block.grouping.iter().flat_map(|grouping| &grouping.aggregates);
    let has_collection =
        aggregates.any(|aggregate| matches!(aggregate.function, Array | Json | Text));
    let has_shared_value = block.subqueries.iter().any(|subquery| subquery.key.is_empty());
    for (applies, cost) in [
        (
            has_collection,
            "a collected array, JSON or text is built again from all values of its group",
        ),
        (
            !block.windows.is_empty(),
            "a window function reads all rows of the changed row's partition",
        ),
        (
            has_shared_value,
            "a new value of the time or of an uncorrelated subquery updates every row",
        ),
        (
            block.limit.is_some() || block.offset.is_some(),
            "a page is read again up to its last row",
        ),
    ] {
        costs.extend(applies.then_some(cost));
    }
    block.subqueries.iter().for_each(|subquery| add_block_costs(&subquery.block, costs));
    if let BlockInput::Union(branches) = &block.input {
        branches.iter().for_each(|branch| add_block_costs(branch, costs));
    }
}

fn explain_reexecuted_query(plan: &QueryPlan, reexecution: &Reexecution) -> String {
    let mut lines = vec![format!("a node cannot maintain it: {}", reexecution.cause)];
    for read in &reexecution.reads {
        let equalities = read.equalities.iter().map(|(column, index)| {
            format!("{column} = :{}", plan.parameters[*index].get_sql_name())
        });
        let line = match Vec::from_iter(equalities).join(" and ") {
            _ if read.table == crate::schema::CLOCK_TABLE.name => {
                "cost: PostgreSQL runs every view again each minute".into()
            }
            condition if condition.is_empty() => format!(
                "cost: PostgreSQL runs every view again after any change to {}",
                read.table.name
            ),
            condition => format!(
                "cost: PostgreSQL runs a view again after a change to {} where {condition}",
                read.table.name
            ),
        };
        lines.extend((!lines.contains(&line)).then_some(line));
    }
    let indexes = reexecution.origins.iter().flat_map(|origin| &origin.result_columns);
    let names = Vec::from_iter(
        BTreeSet::from_iter(indexes).into_iter().map(|&index| &*plan.fields[index].name),
    );
    lines.push(match names.is_empty() {
        true => "a pending write changes no row, and the result awaits confirmation".into(),
        false => format!(
            "a pending write adds no row, changes only {}, and the result awaits confirmation",
            names.join(", ")
        ),
    });
    format_paragraph(&plan.name, "re-executed", &lines)
}

fn explain_query(plan: &QueryPlan) -> String {
    if let Some(reexecution) = &plan.reexecution {
        return explain_reexecuted_query(plan, reexecution);
    }
    let mut lines = Vec::new();
    for root in plan.iter_expressions() {
        root.visit(&mut |expr| {
            if let Expr::Sql(call) = expr {
                lines.push(format!("evaluates {}: {}", call.name, list_inputs(plan, expr)));
            }
            let name = expr
                .get_collation()
                .filter(|_| expr.is_delegated())
                .map(|collation| collation.to_sql());
            lines.extend(
                name.map(|name| format!("evaluates under {name}: {}", list_inputs(plan, expr))),
            );
        });
    }
    for value in plan.list_ranked_values() {
        let mut inputs = Vec::new();
        value.expr.visit(&mut |expr| {
            if let Expr::Column(column) = expr {
                inputs.push(list_inputs(plan, &plan.fields[column.column].expr));
            }
        });
        lines.push(format!("orders under {}: {}", value.collation.to_sql(), inputs.join(", ")));
    }
    lines.dedup();
    let is_delegated = !lines.is_empty();
    if plan.parent.is_some() {
        lines.push("cost: none on the node; the device reads its parent's rows".into());
        return format_paragraph(&plan.name, "derived", &lines);
    }
    lines.iter_mut().for_each(|line| line.insert_str(0, "PostgreSQL "));
    lines.push(match plan.sources.iter().any(|source| source.filter.iter().any(is_routed)) {
        true => "cost: a changed row finds its views by an equality with a parameter".into(),
        false => "cost: every view tests each changed row, as no column equals a parameter".into(),
    });
    if is_delegated {
        lines.push(
            "cost: a new value of these inputs takes one batched statement, and a change to other \
             columns none"
                .into(),
        );
        if plan.sources.len() == 1
            && !plan.is_part()
            && plan.limit.is_none()
            && matches!(plan.output, Output::Rows { .. })
        {
            lines.push("cost: as a large set, its rows are also in the node's memory".into());
        }
    }
    format_paragraph(&plan.name, if is_delegated { "delegated" } else { "exact" }, &lines)
}

fn is_routed(conjunct: &Expr) -> bool {
    conjunct.find_parameter_equality().is_some()
}

/// The columns and parameters that `expr` reads.
fn list_inputs(plan: &QueryPlan, expr: &Expr) -> String {
    let mut inputs = Vec::new();
    expr.visit(&mut |expr| match expr {
        Expr::Column(ColumnRef { source, column }) => {
            let table = &plan.sources[*source].table;
            inputs.push(format!("{}.{}", table.name.name, table.columns[*column].name));
        }
        Expr::Parameter(index) => {
            inputs.push(format!(":{}", plan.parameters[*index].get_sql_name()))
        }
        _ => {}
    });
    inputs.join(", ")
}

fn explain_mutation(plan: &MutationPlan) -> String {
    let (mut unknown_columns, mut estimated_columns) = (Vec::new(), Vec::new());
    for statement in
        plan.statements.iter().flat_map(|statement| statement.get_device_form().iter_branches())
    {
        let Some(table) = statement.get_table() else { continue };
        for (index, (column, expr)) in statement.assignments.iter().enumerate() {
            let columns = match statement.find_prediction(index) {
                None if contains_unknown(expr) => &mut unknown_columns,
                None if expr.is_exact() => continue,
                _ => &mut estimated_columns,
            };
            let name = format!("{}.{}", table.name.name, table.columns[*column].name);
            if !columns.contains(&name) {
                columns.push(name);
            }
        }
    }
    let mut lines = Vec::new();
    for (description, columns) in [
        ("a device cannot predict what only PostgreSQL computes", unknown_columns),
        ("a device estimates, and marks as predicted", estimated_columns),
    ] {
        lines.extend(
            (!columns.is_empty()).then(|| format!("{description}: {}", columns.join(", "))),
        );
    }
    lines.push(format!("cost: {} statement(s) in PostgreSQL", plan.statements.len()));
    for (statement, number) in plan.statements.iter().zip(1..).filter(|(item, _)| !item.is_plain())
    {
        let prediction = match (statement.get_table(), &statement.filter, &statement.conflict) {
            (None, ..) => {
                "a device does not predict it, and all its results await confirmation".to_owned()
            }
            (Some(_), None, None) => "a device shows the row with an unknown key".to_owned(),
            (Some(table), ..) => format!(
                "a device searches its rows of {}, and results that read that table await confirmation",
                table.name.name
            ),
        };
        lines.push(format!("cost: calls run singly because of statement {number}; {prediction}"));
    }
    lines.extend(
        plan.policy_role
            .iter()
            .map(|item| format!("cost: calls run singly, as the role {}", item.name)),
    );
    format_paragraph(&plan.name, "mutation", &lines)
}
