//! Types the expressions that a device evaluates over the rows of a block's parts.

use muster_plan::{
    Aggregate, AggregateFunction, Block, Collation, ColumnRef, Expr, Grouping, OrderExpr,
    QualifiedName, SortKey, Subquery, Type,
};

use super::Composer;
use super::lowering::{LoweredBlock, format_aggregate_column, format_subquery_column};
use crate::access::Restriction;
use crate::binder::{Binder, CollationUse, Mode, Typed};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::strip_error_check;
use crate::schema::{ColumnSchema, TableSchema};
use crate::syntax::{self, FromItem, Node, OrderItem};

const TABLE_NAME: &str = "the composed rows";
const DEVICE_FIX: &str = "apply it inside the aggregate or the subquery, add COLLATE \"C\" to a text, or leave it to the application";

/// The columns of one block's rows so far.
pub(super) struct RowLayout {
    pub table: TableSchema,
    /// By input: the column of its rank, if its ranks can be compared.
    ranks: Vec<Option<usize>>,
}

impl RowLayout {
    fn find_rank(&self, expr: &Expr) -> Option<Expr> {
        let &Expr::Column(ColumnRef { source, column }) = strip_error_check(expr) else {
            return None;
        };
        Some(Expr::Column(ColumnRef { source, column: (*self.ranks.get(column)?)? }))
    }
}

pub(super) struct BoundBlock {
    pub block: Block,
    /// They have no names yet.
    pub columns: Vec<ColumnSchema>,
    /// By column.
    pub ranks: Vec<Option<Expr>>,
}

impl<'a> Composer<'_, 'a> {
    pub(super) fn compile_block(
        &mut self,
        mut block: LoweredBlock<'a>,
        is_outermost: bool,
    ) -> Result<BoundBlock> {
        let first_query = self.queries.len();
        let rows = self.compile_parts(&mut block, is_outermost)?;
        let columns = rows.columns.into_iter().zip(&block.inputs);
        let columns =
            columns.map(|(item, input)| ColumnSchema { name: input.name.as_str().into(), ..item });
        let table =
            TableSchema::from_columns(QualifiedName::new("", TABLE_NAME), columns.collect());
        let mut layout = RowLayout { table, ranks: vec![None; block.inputs.len()] };
        for index in (0..block.inputs.len()).filter(|&index| block.inputs[index].is_ranked) {
            layout.ranks[index] =
                (!rows.mixed_inputs.contains(&index)).then_some(layout.table.columns.len());
            layout.table.columns.push(ColumnSchema::new("".into(), Type::Bytes, true, None));
        }
        let outer_rules = self.definition.access_rules;
        let restrictions = self.queries[first_query..].iter().map(|query| query.restriction);
        self.definition.access_rules.outer_restriction =
            restrictions.fold(outer_rules.outer_restriction, Ord::max);
        let (mut subqueries, first_subquery) = (Vec::new(), self.queries.len());
        for (index, subquery) in std::mem::take(&mut block.subqueries).into_iter().enumerate() {
            let BoundBlock { block, columns, .. } = self.compile_block(subquery.block, false)?;
            let has_row = block
                .grouping
                .as_ref()
                .is_some_and(|grouping| grouping.keys.is_empty() && grouping.having.is_none())
                && block.limit.is_none()
                && block.offset.is_none();
            layout.table.columns.extend(columns.into_iter().enumerate().map(|(column, item)| {
                ColumnSchema {
                    name: format_subquery_column(index, column).into(),
                    is_nullable: item.is_nullable || !has_row,
                    ..item
                }
            }));
            subqueries.push(Subquery { block, key: subquery.key });
        }
        self.definition.access_rules = outer_rules;
        let (own, inner) = self.queries[first_query..].split_at(first_subquery - first_query);
        if own.iter().any(|query| query.restriction == Restriction::Role)
            && inner.iter().any(|query| query.restriction > Restriction::Role)
        {
            let message = "a role grants no table beside a claim that restricts a subquery";
            return Err(Problem::new(
                block.select.line,
                message,
                "restrict each table with a claim",
            ));
        }
        let filter = self.bind_optional(&layout, &block.select.condition, &Type::Bool)?;
        let grouping =
            block.is_grouped().then(|| self.bind_grouping(&block, &mut layout)).transpose()?;
        let windows = block.windows.iter().enumerate();
        let windows = windows
            .map(|(index, item)| self.bind_window(&mut layout, index, item))
            .collect::<Result<_>>()?;
        let (select, mut columns, mut schemas) = (&block.select, Vec::new(), Vec::new());
        let mut distinct = select.distinct_on.clone();
        for node in select.list_values() {
            let (expr, schema) = self.bind_output(&layout, node)?;
            distinct.extend(select.is_distinct.then(|| node.clone()));
            columns.push(expr);
            schemas.push(schema);
        }
        let ranks = columns.iter().map(|expr| layout.find_rank(expr)).collect();
        let block = Block {
            input: rows.input,
            outer_key: block.outer_key.clone(),
            subqueries,
            filter,
            grouping,
            windows,
            columns,
            order: self.bind_order(&layout, &select.order_by)?,
            distinct: self.bind_keys(&layout, &distinct)?,
            offset: self.bind_row_count(&layout, &select.offset)?,
            limit: self.bind_row_count(&layout, &select.limit)?,
        };
        Ok(BoundBlock { block, columns: schemas, ranks })
    }

    fn bind_row_count(&mut self, layout: &RowLayout, node: &Option<Node>) -> Result<Option<Expr>> {
        if let Some(column) = node.iter().flat_map(Node::list_columns).next() {
            let message = "LIMIT and OFFSET cannot read a column or a subquery";
            return Err(Problem::new(column.line, message, "pass the number as a parameter"));
        }
        self.bind_optional(layout, node, &Type::Int8)
    }

    pub(super) fn bind_output(
        &mut self,
        layout: &RowLayout,
        node: &Node,
    ) -> Result<(Expr, ColumnSchema)> {
        self.bind_node(layout, node, |binder, typed| {
            let (collation, opaque_type) =
                (Some(typed.collation.get_name()), binder.find_printed_row_type(&typed));
            let (expr, value_type) = binder.resolve_output(typed)?;
            let schema =
                ColumnSchema::new("".into(), value_type, binder.is_nullable(&expr), collation);
            Ok((expr, ColumnSchema { opaque_type, ..schema }))
        })
    }

    /// Refuses what the device would only predict.
    fn bind_node<T>(
        &mut self,
        layout: &RowLayout,
        node: &Node,
        finish: impl FnOnce(&mut Binder, Typed) -> Result<T>,
    ) -> Result<T> {
        let line = node.line;
        let mut binder = Binder::new(
            self.schema,
            Mode::Query,
            Some(&layout.table),
            self.parameter_types.clone(),
        );
        binder.open_block(&[FromItem::new(line, vec![TABLE_NAME.into()], None)], None)?;
        let typed =
            binder.bind(node).map_err(|problem| Problem { fix: DEVICE_FIX.into(), ..problem })?;
        let claims = self.definition.get_access().claims;
        let needs_server = typed.expr.contains(|expr| match expr {
            Expr::Parameter(index) => claims.iter().any(|claim| &claim.0 == index),
            // A new label changes an enum's order, and only parts follow that.
            Expr::Compare { comparison, .. }
                if matches!(comparison.operand_type, Type::Enum(_)) =>
            {
                comparison.operator.is_ordering()
            }
            other => other.is_delegated(),
        });
        if needs_server {
            return Err(Problem::new(
                line,
                "a device cannot evaluate this expression as PostgreSQL does",
                DEVICE_FIX,
            ));
        }
        let result = finish(&mut binder, typed)?;
        self.parameter_types = binder.parameter_types;
        Ok(result)
    }

    pub(super) fn bind_optional(
        &mut self,
        layout: &RowLayout,
        node: &Option<Node>,
        value_type: &Type,
    ) -> Result<Option<Expr>> {
        node.as_ref()
            .map(|node| {
                self.bind_node(layout, node, |binder, typed| binder.coerce(typed, value_type))
            })
            .transpose()
    }

    pub(super) fn bind_keys(&mut self, layout: &RowLayout, nodes: &[Node]) -> Result<Vec<Expr>> {
        let bind_key = |binder: &mut Binder, typed: Typed| match typed.value_type {
            Some(Type::Jsonb) => Ok(typed.expr),
            _ => binder.check_grouping(&typed).map(|()| typed.expr),
        };
        nodes.iter().map(|node| self.bind_node(layout, node, bind_key)).collect()
    }

    pub(super) fn bind_order(
        &mut self,
        layout: &RowLayout,
        items: &[OrderItem],
    ) -> Result<Vec<OrderExpr>> {
        let bind_value = |binder: &mut Binder, typed: Typed| {
            let (derivation, line) = (typed.collation.clone(), typed.line);
            let (expr, value_type) = binder.resolve_output(typed)?;
            let is_exact = match value_type.get_scalar_type() {
                Type::Text(_) => {
                    binder.resolve_collation(&derivation, CollationUse::Order, line)?.is_exact()
                }
                other => other.is_sortable() && !matches!(other, Type::Enum(_)),
            };
            if let Some(rank) = layout.find_rank(&expr) {
                return Ok((rank, Type::Bytes, !is_exact && !matches!(value_type, Type::Enum(_))));
            }
            let message = "a device cannot sort by this value as PostgreSQL does";
            is_exact
                .then_some((expr, value_type, false))
                .ok_or_else(|| Problem::new(line, message, DEVICE_FIX))
        };
        let bind_item = |&OrderItem { ref node, is_descending, nulls_first }: &OrderItem| {
            let (expr, value_type, is_collated) = self.bind_node(layout, node, bind_value)?;
            Ok(OrderExpr {
                is_collated,
                expr,
                key: SortKey {
                    index: 0,
                    value_type,
                    collation: Collation::C,
                    is_descending,
                    nulls_first,
                },
            })
        };
        items.iter().map(bind_item).collect()
    }

    /// Adds the aggregates to `layout`.
    fn bind_grouping(&mut self, block: &LoweredBlock, layout: &mut RowLayout) -> Result<Grouping> {
        let input_column_count = layout.table.columns.len();
        let keys = self.bind_keys(layout, &block.select.group_by)?;
        let mut aggregates = Vec::new();
        for (index, item) in block.aggregates.iter().enumerate() {
            let (aggregate, column) = self.bind_aggregate(layout, item)?;
            aggregates.push(aggregate);
            layout
                .table
                .columns
                .push(ColumnSchema { name: format_aggregate_column(index).into(), ..column });
        }
        let having = self.bind_optional(layout, &block.select.having, &Type::Bool)?;
        Ok(Grouping { input_column_count, keys, aggregates, having })
    }

    pub(super) fn bind_aggregate(
        &mut self,
        layout: &RowLayout,
        own_aggregate: &syntax::Aggregate,
    ) -> Result<(Aggregate, ColumnSchema)> {
        let (function, argument, column) =
            self.bind_node(layout, &own_aggregate.arguments[0], |binder, typed| {
                bind_argument(binder, &own_aggregate.name, typed)
            })?;
        // Such an aggregate sorts by its argument before the conversion to JSON.
        let is_converted = own_aggregate.is_distinct && own_aggregate.name.starts_with("json");
        if own_aggregate.is_distinct && !is_converted {
            self.bind_keys(layout, &own_aggregate.arguments)?;
        }
        for item in own_aggregate.order_by.iter().filter(|_| is_converted) {
            self.bind_node(layout, &item.node, check_distinct_json)?;
        }
        let separator = self.bind_optional(
            layout,
            &own_aggregate.arguments.get(1).cloned(),
            &Type::Text(None),
        )?;
        let order = match own_aggregate.is_order_implied {
            true => own_aggregate
                .order_by
                .chunks(1)
                .map_while(|item| self.bind_order(layout, item).ok())
                .flatten()
                .collect(),
            false => self.bind_order(layout, &own_aggregate.order_by)?,
        };
        let aggregate = Aggregate {
            function,
            arguments: [argument].into_iter().chain(separator).collect(),
            result_type: column.value_type.clone().expect("an aggregate has a type"),
            filter: self.bind_optional(layout, &own_aggregate.filter, &Type::Bool)?,
            order,
            is_distinct: own_aggregate.is_distinct,
        };
        Ok((aggregate, column))
    }
}

/// Returns the aggregate `name` for `typed`, its converted argument and its result.
fn bind_argument(
    binder: &mut Binder,
    name: &str,
    typed: Typed,
) -> Result<(AggregateFunction, Expr, ColumnSchema)> {
    use AggregateFunction::*;
    const NUMERIC: Type = Type::Numeric(None);
    let own_type = typed.value_type.as_ref().map_or(Type::Text(None), Type::strip_modifier);
    let (function, argument_type) = match (name, &own_type) {
        ("count", _) => (Count, own_type),
        ("sum", Type::Int2 | Type::Int4) => (Sum, Type::Int8),
        ("sum", Type::Int8 | Type::Numeric(_)) => (Sum, NUMERIC),
        ("sum", Type::Float4 | Type::Float8 | Type::Interval) => (Sum, own_type),
        ("avg", Type::Float4 | Type::Float8) => (Average, Type::Float8),
        ("avg", _) if own_type.is_number() => (Average, NUMERIC),
        ("min" | "max" | "bool_and" | "bool_or" | "every", _) => (First, own_type),
        ("array_agg", _) if !matches!(own_type, Type::Array(_)) => (Array, own_type),
        ("json_agg" | "jsonb_agg", _) => (Json, own_type),
        ("string_agg", _) if own_type != Type::Bytes => (Text, Type::Text(None)),
        _ => {
            let message = format!("{name}({}) is not supported", own_type.to_sql());
            return Err(Problem::new(
                typed.line,
                message,
                "aggregate a number or a text, or use json_agg",
            ));
        }
    };
    let result_type = match function {
        Count => Type::Int8,
        Array => Type::Array(argument_type.clone().into()),
        _ => argument_type.clone(),
    };
    let column = ColumnSchema::new(
        "".into(),
        result_type,
        function != Count,
        Some(typed.collation.get_name()),
    );
    Ok((function, binder.coerce(typed, &argument_type)?, column))
}

/// Refuses a value that can equal another although their JSON differs.
fn check_distinct_json(binder: &mut Binder, typed: Typed) -> Result<()> {
    let is_exact = match typed.value_type.as_ref().map(Type::get_scalar_type) {
        Some(Type::Jsonb) => true,
        Some(Type::Interval) => false,
        _ => binder.check_grouping(&typed).is_ok(),
    };
    let message = "DISTINCT in a JSON aggregate cannot recognize the equal values of this type";
    let fix = "aggregate a text that is the same for equal values, such as lower(value::text)";
    is_exact.then_some(()).ok_or_else(|| Problem::new(typed.line, message, fix))
}
