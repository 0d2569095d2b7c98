//! Converts the forms that only a query can have. A mutation leaves them to the server.

use muster_plan::CompareOperator;
use sqlparser::ast;

use super::{Aggregate, Converter, Node, NodeKind, OrderItem, SelectItem, infer_name};
use crate::diagnostic::Result;

const AGGREGATE_NAMES: [&str; 12] = [
    "count",
    "sum",
    "avg",
    "min",
    "max",
    "bool_and",
    "bool_or",
    "every",
    "array_agg",
    "json_agg",
    "jsonb_agg",
    "string_agg",
];

impl Converter {
    /// Returns `None` for any other function, and for a plain count.
    pub(super) fn convert_aggregate(
        &mut self,
        name: &str,
        function: &ast::Function,
    ) -> Result<Option<NodeKind>> {
        let ast::FunctionArguments::List(list) = &function.args else { return Ok(None) };
        let is_distinct = list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
        if !self.is_query || !AGGREGATE_NAMES.contains(&name) || (name == "count" && !is_distinct) {
            return Ok(None);
        }
        let mut arguments = Vec::new();
        for argument in &list.args {
            arguments.push(match argument {
                ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(expr)) => {
                    self.convert_expression(expr)?
                }
                ast::FunctionArg::Unnamed(ast::FunctionArgExpr::QualifiedWildcard(table)) => {
                    Node { kind: NodeKind::Column(self.convert_name(table)?), line: self.line }
                }
                _ => return Err(self.create_refusal("this argument", "pass a value by position")),
            });
        }
        let order_by = match list.clauses.as_slice() {
            [] => Vec::new(),
            [ast::FunctionArgumentClause::OrderBy(items)] => self.convert_order(items)?,
            _ => return Err(self.create_refusal("this clause of an aggregate", "remove it")),
        };
        let count = 1 + usize::from(name == "string_agg");
        self.refuse_if(
            arguments.len() != count,
            &format!("this form of {name}()"),
            &format!("pass {count} argument(s)"),
        )?;
        let filter = self.convert_optional(function.filter.as_deref())?;
        Ok(Some(NodeKind::Aggregate(
            Aggregate {
                name: name.into(),
                arguments,
                is_distinct,
                filter,
                order_by,
                is_order_implied: false,
            }
            .into(),
        )))
    }

    pub(super) fn convert_order(&mut self, items: &[ast::OrderByExpr]) -> Result<Vec<OrderItem>> {
        let convert_item = |item: &ast::OrderByExpr| {
            let node = self.convert_expression(&item.expr)?;
            let is_using = matches!(item.options.sort, Some(ast::OrderBySort::Using(_)));
            self.refuse_if(is_using, "ORDER BY ... USING", "use ASC or DESC")?;
            let is_descending = matches!(item.options.sort, Some(ast::OrderBySort::Desc));
            Ok(OrderItem {
                node,
                is_descending,
                nulls_first: item.options.nulls_first.unwrap_or(is_descending),
            })
        };
        items.iter().map(convert_item).collect()
    }

    /// `ARRAY(SELECT value ...)` is `coalesce((SELECT array_agg(value) ...), '{}')`.
    pub(super) fn convert_array_subquery(&mut self, query: &ast::Query) -> Result<NodeKind> {
        let mut select = self.convert_query(query)?;
        let (has_aggregate, has_window) = (select.has_aggregate(), select.has_window());
        let mut order_by = std::mem::take(&mut select.order_by);
        let is_plain = !select.may_group() && select.limit.is_none() && !has_window;
        let ([SelectItem::Expression { node, alias }], true) =
            (select.items.as_mut_slice(), is_plain)
        else {
            return Err(self
                .create_refusal("this form of ARRAY(SELECT ...)", "use array_agg in a subquery"));
        };
        if has_aggregate {
            // The subquery has exactly one row.
            select.order_by = order_by;
            let kind = NodeKind::ScalarSubquery(select.into());
            return Ok(NodeKind::Call("array".into(), vec![Node { kind, line: self.line }]));
        }
        // ORDER BY prefers the result column to a table's column, and an aggregate's does not.
        let output_name = alias.clone().or_else(|| infer_name(node));
        for item in &mut order_by {
            if item.node.is_number("1")
                || matches!(&item.node.kind, NodeKind::Column(name) if output_name.as_slice() == name)
            {
                item.node.clone_from(node);
            }
        }
        let (name, is_distinct) = ("array_agg".into(), std::mem::take(&mut select.is_distinct));
        node.kind = NodeKind::Aggregate(
            Aggregate {
                name,
                arguments: vec![node.clone()],
                is_distinct,
                filter: None,
                order_by,
                is_order_implied: false,
            }
            .into(),
        );
        let operands = [NodeKind::ScalarSubquery(select.into()), NodeKind::String("{}".into())];
        Ok(NodeKind::Call(
            "coalesce".into(),
            operands.map(|kind| Node { kind, line: self.line }).into(),
        ))
    }

    /// `(a, b) < (x, y)` is `a <= x AND (a < x OR (a = x AND b < y))`, whose first part can use an index.
    pub(super) fn convert_row_comparison(
        &mut self,
        operator: CompareOperator,
        left: &[ast::Expr],
        right: &[ast::Expr],
    ) -> Result<NodeKind> {
        use CompareOperator::*;
        const LENGTH_MAX: usize = 8;
        let is_invalid = left.len() != right.len() || !(1..=LENGTH_MAX).contains(&left.len());
        self.refuse_if(
            is_invalid,
            "this row comparison",
            "compare two rows of equal length, with up to 8 values",
        )?;
        let pairs =
            Vec::from_iter(self.convert_list(left)?.into_iter().zip(self.convert_list(right)?));
        let create_node = |kind| Node { kind, line: self.line };
        let compare = |operator, (left, right): &(Node, Node)| {
            create_node(NodeKind::Compare(operator, left.clone().into(), right.clone().into()))
        };
        let compare_all = || pairs.iter().map(|pair| compare(operator, pair)).collect();
        let (strict, weak) = match operator {
            Equal => return Ok(NodeKind::And(compare_all())),
            NotEqual | IsDistinctFrom => return Ok(NodeKind::Or(compare_all())),
            Less | LessOrEqual => (Less, LessOrEqual),
            Greater | GreaterOrEqual => (Greater, GreaterOrEqual),
        };
        let last = compare(operator, &pairs[pairs.len() - 1]);
        let condition = pairs.iter().rev().skip(1).fold(last, |rest, pair| {
            let tie = create_node(NodeKind::And(vec![compare(Equal, pair), rest]));
            create_node(NodeKind::Or(vec![compare(strict, pair), tie]))
        });
        Ok(NodeKind::And(vec![compare(weak, &pairs[0]), condition]))
    }
}
