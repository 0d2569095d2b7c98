//! Binds EXISTS, IN and scalar subqueries.

use muster_plan::{ColumnRef, CompareOperator, Expr, Type, Value};

use super::{Binder, Mode, Typed};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::{contains_subquery, contains_unknown};
use crate::syntax::{Node, NodeKind, Select, SelectItem};

/// How the value of a condition decides whether a row matches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Polarity {
    /// Only whether it is true matters, so NULL may be replaced by false.
    Positive,
    /// Only whether it is false matters.
    Negative,
    /// True, false and NULL all differ.
    Exact,
}

impl Binder<'_> {
    /// Binds `EXISTS (select)`, or `(operands) IN (select)` if there are operands.
    pub(super) fn bind_exists(
        &mut self,
        operands: Vec<Typed>,
        select: &Select,
        polarity: Polarity,
    ) -> Result<Typed> {
        let line = select.line;
        // EXISTS does not evaluate `*`, which may include columns of unsupported types.
        let is_needed = |item: &&SelectItem| {
            !operands.is_empty() || matches!(item, SelectItem::Expression { .. })
        };
        let items: Vec<_> = select.items.iter().filter(is_needed).cloned().collect();
        let (index, outputs) = self.bind_subquery(select, &items)?;
        let mut block = self.blocks[index].clone();
        let has_harmless_limit = match select.limit.as_ref().map(|limit| &limit.kind) {
            None | Some(NodeKind::Null) => true,
            Some(NodeKind::Number(count)) => operands.is_empty() && count == "1",
            Some(_) => false,
        };
        // In a mutation an unknown output may be an aggregate, which has a row even without input.
        let has_unknown_output = outputs.iter().any(|output| {
            contains_unknown(&output.expr)
                || (contains_subquery(&output.expr) && self.may_aggregate_outer_rows)
        });
        let is_plain = has_harmless_limit && !select.may_group() && !has_unknown_output;

        if !operands.is_empty() && operands.len() != outputs.len() {
            let message = format!("the subquery must return {} column(s)", operands.len());
            return Err(Problem::new(line, message, "select one column per value before IN"));
        }
        for (operand, mut output) in operands.into_iter().zip(outputs) {
            // A selected string is a text, whatever it is compared with.
            if matches!(output.expr, Expr::Literal(Value::Text(_), _)) && self.mode == Mode::Query {
                output.value_type.get_or_insert(Type::Text(None));
            }
            let is_excluded = Expr::Not(Box::new(Expr::IsNull(Box::new(output.expr.clone()))));
            let is_exact = polarity == Polarity::Positive
                || (self.rely_on_not_null(&operand.expr)
                    && (block.conjuncts.contains(&is_excluded)
                        || self.rely_on_not_null(&output.expr)));
            block.conjuncts.push(self.compare(CompareOperator::Equal, operand, output)?);
            if !is_exact {
                let message = "NOT IN (SELECT ...), or IN used as a value, over operands that may \
                               be NULL is not supported";
                return Err(Problem::unsupported(line, message, "use NOT EXISTS or EXISTS"));
            }
        }
        if !is_plain || block.relations.is_empty() {
            let message =
                "a subquery with LIMIT, GROUP BY or ORDER BY, or without FROM, is not supported";
            return Err(Problem::unsupported(
                line,
                message,
                "write SELECT ... FROM ... WHERE ..., or compare with a scalar subquery",
            ));
        }
        self.promote_left_joins(&mut block);
        self.blocks[index] = block;
        Ok(Typed::new(Expr::Exists(index), Type::Bool, line))
    }

    pub(super) fn bind_scalar_subquery(&mut self, select: &Select) -> Result<Typed> {
        if self.mode == Mode::Query {
            let message = "a scalar subquery is not supported in ON or in a derived query";
            return Err(Problem::new(
                select.line,
                message,
                "move it to the WHERE of a query of tables, or use a join, IN or EXISTS",
            ));
        }
        let (_, outputs) = self.bind_subquery(select, &select.items)?;
        Ok(match outputs.into_iter().next().and_then(|output| output.value_type) {
            Some(value_type) => {
                let unknown = Expr::Literal(Value::Unknown, value_type.clone());
                Typed::new(unknown, value_type, select.line)
            }
            None => Typed::create_unknown(select.line),
        })
    }

    /// If `node` is a scalar subquery that selects a column, what that column will be once `node` is bound.
    pub fn find_selected_column(&self, node: &Node) -> Option<ColumnRef> {
        let NodeKind::ScalarSubquery(select) = &node.kind else { return None };
        match self.clone().bind_subquery(select, &select.items).ok()?.1.as_slice() {
            [Typed { expr: Expr::Column(column), .. }] => Some(*column),
            _ => None,
        }
    }

    /// Returns the index of its block, which the access check reads even if no expression does.
    fn bind_subquery(
        &mut self,
        select: &Select,
        items: &[SelectItem],
    ) -> Result<(usize, Vec<Typed>)> {
        let outer_count = self.possible_aggregate_count;
        let block = self.open_block(&select.from, select.condition.as_ref())?;
        let outputs = self.bind_items(items)?.into_iter().map(|(_, typed)| typed).collect();
        self.close_block();
        self.possible_aggregate_count = outer_count;
        if let Some(Node { kind: NodeKind::Parameter(index), .. }) = &select.limit {
            self.parameter_types[*index].get_or_insert(Type::Int8);
        }
        self.blocks.push(block);
        Ok((self.blocks.len() - 1, outputs))
    }
}
