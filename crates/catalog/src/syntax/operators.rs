//! Groups operators by PostgreSQL's precedence, which the parser has only for comparisons and
//! logical operators.

use std::iter::Peekable;

use sqlparser::ast::{BinaryOperator, Expr, UnaryOperator};

use super::expression::convert_comparison;
use super::{Converter, DEPTH_MAX, Node, NodeKind};
use crate::diagnostic::{Problem, Result};
use crate::overloads::get_lookup_name;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Precedence {
    /// Every operator without a level of its own, such as `||`, `~` and the prefix `@`.
    Other,
    Sum,
    Product,
    Power,
    Sign,
}

/// One element of a sequence of operators without parentheses.
enum Item<'e> {
    Operand(&'e Expr),
    Prefix(&'e UnaryOperator),
    Infix(&'e BinaryOperator),
}

enum Tree<'e> {
    Operand(&'e Expr),
    Prefix(&'e UnaryOperator, Box<Tree<'e>>),
    Infix(&'e BinaryOperator, Box<[Tree<'e>; 2]>),
}

/// Whether `expression` applies an operator that binds more tightly than `LIKE` and comparisons.
pub(super) fn is_value_operator(expression: &Expr) -> bool {
    match expression {
        Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => false,
        Expr::BinaryOp { op, .. } => convert_comparison(op).is_none(),
        Expr::UnaryOp { op, .. } => *op != UnaryOperator::Not,
        _ => false,
    }
}

impl Converter {
    /// `expression` satisfies [`is_value_operator`].
    pub(super) fn convert_operators(&mut self, expression: &Expr) -> Result<NodeKind> {
        let items = list_items(expression);
        // PostgreSQL would apply the next operator to the last operand of such a condition.
        let is_ambiguous = items.iter().any(|item| {
            matches!(
                item,
                Item::Operand(
                    Expr::BinaryOp { .. }
                        | Expr::Like { .. }
                        | Expr::ILike { .. }
                        | Expr::Between { .. }
                        | Expr::IsDistinctFrom(..)
                        | Expr::IsNotDistinctFrom(..)
                )
            )
        });
        let tree = parse_tree(&mut items.into_iter().peekable(), None, 0);
        let kind = self.convert_tree(&tree.ok_or_else(|| Problem::too_deep(self.line))?.0)?;
        self.refuse_if(is_ambiguous, "a condition before another operator", "add parentheses")?;
        Ok(kind)
    }

    fn convert_tree(&mut self, tree: &Tree) -> Result<NodeKind> {
        Ok(match tree {
            Tree::Operand(expression) => self.convert_expression(expression)?.kind,
            Tree::Prefix(operator, operand) => match (operator, self.convert_subtree(operand)?) {
                (UnaryOperator::Minus, Node { kind: NodeKind::Number(digits), .. }) => {
                    let positive = digits.strip_prefix('-').map(str::to_owned);
                    NodeKind::Number(positive.unwrap_or_else(|| format!("-{digits}")))
                }
                (_, operand) => NodeKind::Call(operator.to_string(), vec![operand]),
            },
            Tree::Infix(operator, operands) => {
                let operands = operands.iter().map(|operand| self.convert_subtree(operand));
                let operands = operands.collect::<Result<_>>()?;
                let name = match operator {
                    BinaryOperator::PGNotLikeMatch => "like",
                    BinaryOperator::PGNotILikeMatch => "ilike",
                    _ => return Ok(NodeKind::Call(operator.to_string(), operands)),
                };
                self.record_rewritten_names(&[&operator.to_string(), get_lookup_name(name)]);
                let kind = NodeKind::Call(name.into(), operands);
                NodeKind::Not(Node { kind, line: self.line }.into())
            }
        })
    }

    fn convert_subtree(&mut self, tree: &Tree) -> Result<Node> {
        if let Tree::Operand(expression) = tree {
            return self.convert_expression(expression);
        }
        let kind = self.convert_nested(|converter| converter.convert_tree(tree))?;
        Ok(Node { kind, line: self.line })
    }
}

/// The operators and operands of `expression`, in the order of its text.
fn list_items(expression: &Expr) -> Vec<Item<'_>> {
    let (mut items, mut stack) = (Vec::new(), vec![Item::Operand(expression)]);
    while let Some(item) = stack.pop() {
        match item {
            Item::Operand(operand @ Expr::BinaryOp { left, op, right })
                if is_value_operator(operand) =>
            {
                stack.extend([Item::Operand(right), Item::Infix(op), Item::Operand(left)]);
            }
            Item::Operand(operand @ Expr::UnaryOp { op, expr }) if is_value_operator(operand) => {
                stack.extend([Item::Operand(expr), Item::Prefix(op)]);
            }
            item => items.push(item),
        }
    }
    items
}

/// Takes an operand, and the infix operators that bind more tightly than `outer`. Returns the tree
/// with its height, or `None` if that or `depth` exceeds [`DEPTH_MAX`].
fn parse_tree<'e>(
    items: &mut Peekable<impl Iterator<Item = Item<'e>>>,
    outer: Option<Precedence>,
    depth: usize,
) -> Option<(Tree<'e>, usize)> {
    let (mut tree, mut height) = match items.next().filter(|_| depth <= DEPTH_MAX)? {
        Item::Operand(expression) => (Tree::Operand(expression), 0),
        Item::Prefix(operator) => {
            let is_sign = matches!(operator, UnaryOperator::Plus | UnaryOperator::Minus);
            let precedence = if is_sign { Precedence::Sign } else { Precedence::Other };
            let (operand, height) = parse_tree(items, Some(precedence), depth + 1)?;
            (Tree::Prefix(operator, operand.into()), height + 1)
        }
        Item::Infix(_) => unreachable!("an infix operator follows an operand"),
    };
    while let Some(&Item::Infix(operator)) = items.peek()
        && let precedence = Some(get_precedence(operator))
        && precedence > outer
    {
        items.next();
        let (right, right_height) = parse_tree(items, precedence, depth + 1)?;
        height = Some(height.max(right_height) + 1).filter(|item| *item <= DEPTH_MAX)?;
        tree = Tree::Infix(operator, [tree, right].into());
    }
    Some((tree, height))
}

fn get_precedence(operator: &BinaryOperator) -> Precedence {
    match operator.to_string().as_str() {
        "+" | "-" => Precedence::Sum,
        "*" | "/" | "%" => Precedence::Product,
        "^" => Precedence::Power,
        _ => Precedence::Other,
    }
}
