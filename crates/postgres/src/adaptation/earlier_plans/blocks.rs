//! The ambiguous constructs in what a device computes for a composed query.

use std::collections::BTreeSet;

use muster_plan::{
    Aggregate, AggregateFunction, Block, BlockInput, Catalog, ComposedQuery, Expr, Function,
    QueryPlan, SqlCall, Type, Value, WindowFunction,
};

use super::Construct;
use super::expressions::{
    ROW_TEXT, can_have_value, format_fingerprint, is_json_object, reads_json_text,
};
use super::left_joins::{find_matched_part, reads_null_child};
use crate::adaptation::collations::add_columns;
use crate::adaptation::labels::list_block_exprs;

struct Inspector<'a> {
    catalog: &'a Catalog,
    query: &'a ComposedQuery,
    /// The device converts a `json` value to text.
    reads_json_text: bool,
    constructs: Vec<Construct>,
}

pub(super) fn list_ambiguities(catalog: &Catalog, query: &ComposedQuery) -> Vec<Construct> {
    let reads_json_text = list_block_exprs(&query.block)
        .iter()
        .any(|block_expr| block_expr.contains(reads_json_text));
    let mut inspector = Inspector { catalog, query, reads_json_text, constructs: Vec::new() };
    inspector.inspect_block(&query.block);
    for plan in catalog.iter_parts(&query.name).filter(|_| reads_json_text) {
        for field in plan.fields.iter().filter(|field| field.expr.contains(is_json_object)) {
            inspector.add_construct(ROW_TEXT, format_fingerprint(plan, &field.expr));
        }
    }
    inspector.constructs
}

/// Whether `block` or a block inside it has both a subquery and a condition for the device.
pub(super) fn has_subquery_filter(block: &Block) -> bool {
    (block.filter.is_some() && !block.subqueries.is_empty())
        || block.subqueries.iter().any(|subquery| has_subquery_filter(&subquery.block))
        || matches!(&block.input, BlockInput::Union(union) if union.iter().any(has_subquery_filter))
}

impl<'a> Inspector<'a> {
    fn add_construct(&mut self, description: &'static str, fingerprint: String) {
        self.constructs.push(Construct { description, fingerprint });
    }

    fn find_plan(&self, input: &BlockInput) -> Option<&'a QueryPlan> {
        let part = &self.query.parts[find_matched_part(input)?];
        self.catalog.find_query(&part.queries[0].0).map(|query| &**query)
    }

    /// The field of a part of which `expr` in `block` is the value or the rank.
    fn find_field(&self, block: &Block, expr: &Expr) -> Option<(&'a QueryPlan, usize)> {
        let Expr::Column(column) = expr else { return None };
        if let BlockInput::Union(branches) = &block.input {
            return self.find_field(&branches[0], branches[0].columns.get(column.column)?);
        }
        let part = &self.query.parts[find_matched_part(&block.input)?];
        let mut fields = (0..part.columns.len()).chain(part.ranked_columns.iter().copied());
        self.find_plan(&block.input).zip(fields.nth(column.column))
    }

    fn format_field(&self, block: &Block, expr: &Expr) -> Option<String> {
        let (plan, index) = self.find_field(block, expr)?;
        Some(format_fingerprint(plan, &plan.fields[index].expr))
    }

    fn inspect_block(&mut self, block: &Block) {
        self.inspect_input(&block.input);
        let has_empty_default =
            list_block_exprs(block).iter().any(|block_expr| block_expr.contains(is_array_default));
        for subquery in block.subqueries.iter().map(|subquery| &subquery.block) {
            self.inspect_block(subquery);
            if has_empty_default {
                self.inspect_array_subquery(subquery);
            }
        }
        let aggregates = block.grouping.iter().flat_map(|item| &item.aggregates);
        for aggregate in
            aggregates.filter(|aggregate| aggregate.function == AggregateFunction::Json)
        {
            self.inspect_json_aggregate(block, aggregate);
        }
        // A merged subquery leaves its order to the block, unless that has one or has DISTINCT.
        let may_be_sorted = !block.order.is_empty() || !block.distinct.is_empty();
        for window in block.windows.iter().filter(|_| may_be_sorted && block.grouping.is_none()) {
            let reads_order = match window.function {
                WindowFunction::RowNumber | WindowFunction::Shift { .. } => true,
                WindowFunction::Aggregate { includes_peers, .. } => !includes_peers,
                WindowFunction::Rank | WindowFunction::DenseRank => false,
            };
            if reads_order && window.partition.is_empty() && window.order.is_empty() {
                self.add_construct("a window function without ORDER BY", String::new());
            }
        }
    }

    fn inspect_input(&mut self, input: &BlockInput) {
        match input {
            BlockInput::Part(_) | BlockInput::EmptyRow => {}
            BlockInput::Union(branches) => {
                branches.iter().for_each(|branch| self.inspect_block(branch));
                if (0..branches[0].columns.len()).any(|index| skips_real_type(branches, index)) {
                    self.add_construct("a UNION of three number types", String::new());
                }
            }
            BlockInput::LeftJoin { matched, parents, parent_columns, .. } => {
                if let Some((matched, parents)) =
                    self.find_plan(matched).zip(self.find_plan(parents))
                {
                    self.inspect_left_join(matched, parents, parent_columns);
                }
                self.inspect_input(matched);
                self.inspect_input(parents);
            }
        }
    }

    fn inspect_left_join(&mut self, matched: &QueryPlan, parents: &QueryPlan, columns: &[usize]) {
        if reads_null_child(matched, parents, columns) {
            self.add_construct("a LEFT JOIN whose ON reads a one-to-many table", String::new());
        }
        let pairs = matched.fields.iter().zip(&parents.fields);
        for (matched, item) in pairs.take(parents.get_output_columns().len()) {
            let mut pairs =
                list_collations(&matched.expr).into_iter().zip(list_collations(&item.expr));
            if pairs.any(|(expected, actual)| actual.is_some() && actual != expected) {
                let fingerprint = format_fingerprint(parents, &item.expr);
                self.add_construct("the collation of a row without a partner", fingerprint);
            }
        }
    }

    fn inspect_array_subquery(&mut self, block: &Block) {
        let Some(grouping) = &block.grouping else { return };
        let aggregates = grouping.aggregates.iter();
        let aggregates = aggregates.filter(|aggregate| {
            aggregate.function == AggregateFunction::Array && aggregate.filter.is_none()
        });
        for Aggregate { arguments, order, .. } in aggregates {
            let is_aggregate = |expr: &Expr| matches!(expr, Expr::Column(column) if column.column >= grouping.input_column_count);
            let value = self.format_field(block, &arguments[0]);
            let mut keys =
                Vec::from_iter(order.iter().map(|item| self.format_field(block, &item.expr)));
            if arguments[0].contains(is_aggregate) || keys.iter().any(|key| *key != value) {
                // Today's compiler can build the same value in another way, as for the JSON of a row.
                let mut columns = BTreeSet::new();
                if let Some((plan, index)) = self.find_field(block, &arguments[0]) {
                    add_columns(&plan.fields[index].expr, &mut columns);
                    keys.extend(
                        columns
                            .into_iter()
                            .map(|column| format_fingerprint(plan, &Expr::Column(column)))
                            .collect::<BTreeSet<_>>()
                            .into_iter()
                            .map(Some),
                    );
                }
                self.add_construct("ARRAY(SELECT ...)", format!("{} {keys:?}", order.len()));
            }
        }
    }

    fn inspect_json_aggregate(&mut self, block: &Block, aggregate: &Aggregate) {
        let Some((plan, index)) = self.find_field(block, &aggregate.arguments[0]) else { return };
        let field = &plan.fields[index].expr;
        let converts_type = |predicate: fn(&Type) -> bool| {
            field.contains(|character| {
                matches!(character, Expr::Sql(call) if call.name.starts_with("to_json") && predicate(&call.argument_types[0]))
            })
        };
        let mut sort_fields =
            aggregate.order.iter().filter_map(|item| self.find_field(block, &item.expr));
        let has_equal_values = converts_type(|candidate| {
            candidate.is_citext() || *candidate.get_scalar_type() == Type::Interval
        }) || sort_fields.any(|(plan, index)| {
            plan.order.iter().any(|key| key.index == index && !key.collation.is_deterministic())
        });
        let fingerprint = format_fingerprint(plan, field);
        if aggregate.is_distinct && has_equal_values {
            self.add_construct("DISTINCT in a JSON aggregate", fingerprint);
        } else if self.reads_json_text
            && aggregate.result_type == Type::Json
            && aggregate.arguments.len() == 1
            && converts_type(|item| matches!(item, Type::Array(_)))
        {
            self.add_construct(ROW_TEXT, fingerprint);
        }
    }
}

/// Whether column `index` converts both a real and an exact number to the double of a later branch.
fn skips_real_type(branches: &[Block], index: usize) -> bool {
    let types = Vec::from_iter(branches.iter().map_while(|branch| match &branch.columns[index] {
        Expr::Cast { from, to: Type::Float8, .. } => Some(from),
        _ => None,
    }));
    types.len() < branches.len()
        && types.contains(&&Type::Float4)
        && !types.iter().all(|item| item.is_float())
}

/// Whether `expr` is `coalesce(value, '{}')`, as the compiler makes it of `ARRAY(SELECT ...)`.
fn is_array_default(expr: &Expr) -> bool {
    let Expr::Call { function: Function::Coalesce, arguments, .. } = expr else { return false };
    matches!(&arguments[..], [_, Expr::Literal(Value::Array(own), _)] if own.is_empty())
}

/// The collation of each operation in `root`, or `None` if that cannot affect its result.
fn list_collations(root: &Expr) -> Vec<Option<String>> {
    let mut collations = Vec::new();
    root.visit(&mut |expr| match expr {
        Expr::Sql(call) => {
            let only_copies = ["json", "concat", "format", SqlCall::CAST]
                .iter()
                .any(|item| call.name.contains(item));
            let has_effect = !only_copies && call.arguments.iter().all(can_have_value);
            collations.push(has_effect.then(|| format!("{:?}", call.template)));
        }
        _ => collations.extend(
            expr.get_collation().map(|collation| can_have_value(expr).then(|| collation.to_sql())),
        ),
    });
    collations
}
