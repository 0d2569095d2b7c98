//! The parts of the syntax tree's nodes, for rewriting it.

use std::collections::BTreeSet;

use muster_plan::Type;

use super::{DEPTH_MAX, JoinConstraint, Node, NodeKind, Select, SelectItem, TypeName};
use crate::diagnostic::{Problem, Result};

impl NodeKind {
    fn get_parts_mut(&mut self) -> (Vec<&mut Node>, Option<&mut Select>) {
        use NodeKind::*;
        let operands: Vec<&mut Node> = match self {
            Exists(select) | ScalarSubquery(select) => return (Vec::new(), Some(select)),
            InSubquery(operands, select) => return (operands.iter_mut().collect(), Some(select)),
            Not(operand)
            | IsNull(operand)
            | NullTest(operand, _)
            | Cast(operand, _)
            | Collate(operand, _)
            | NamedArgument(_, operand) => {
                vec![operand]
            }
            And(operands) | Or(operands) | Call(_, operands) => operands.iter_mut().collect(),
            Compare(_, left, right) | CompareArray { left, array: right, .. } => vec![left, right],
            Between { operand, low, high } => vec![operand, low, high],
            InList(operand, list) => list.iter_mut().chain([&mut **operand]).collect(),
            Case { operand, branches, otherwise } => {
                let branches =
                    branches.iter_mut().flat_map(|(condition, result)| [condition, result]);
                branches.chain(operand.as_deref_mut()).chain(otherwise.as_deref_mut()).collect()
            }
            Count { argument, filter } => {
                argument.as_deref_mut().into_iter().chain(filter.as_deref_mut()).collect()
            }
            Aggregate(aggregate) => {
                let order = aggregate.order_by.iter_mut().map(|item| &mut item.node);
                aggregate.arguments.iter_mut().chain(&mut aggregate.filter).chain(order).collect()
            }
            Window(window) => {
                let order = window.order_by.iter_mut().map(|item| &mut item.node);
                let arguments = window.function.get_parts_mut().0.into_iter();
                arguments.chain(&mut window.partition_by).chain(order).collect()
            }
            TypedNull(..) | Column(_) | Parameter(_) | Null | Bool(_) | Number(_) | String(_)
            | Default | Unsupported(_) => Vec::new(),
        };
        (operands, None)
    }
}

impl Node {
    /// Returns the operands, and the subquery if the node has one.
    pub fn get_parts_mut(&mut self) -> (Vec<&mut Node>, Option<&mut Select>) {
        self.kind.get_parts_mut()
    }

    pub fn is_number(&self, expected: &str) -> bool {
        matches!(&self.kind, NodeKind::Number(digits) if digits == expected)
    }

    /// This value, or NULL if `marker` is NULL.
    pub fn make_null_with(self, marker: Node) -> Self {
        if matches!(marker.kind, NodeKind::Bool(_)) {
            return self;
        }
        let line = self.line;
        let create_node = |kind| Node { kind, line };
        let branches =
            vec![(create_node(NodeKind::IsNull(marker.into())), create_node(NodeKind::Null))];
        create_node(NodeKind::Case { operand: None, branches, otherwise: Some(self.into()) })
    }

    /// `value_type` is built in, and has no modifier.
    pub fn cast_to(self, value_type: &Type) -> Self {
        let name = vec![value_type.get_scalar_type().to_sql()];
        let (is_array, line) = (matches!(value_type, Type::Array(_)), self.line);
        let type_name = TypeName { name, modifiers: Vec::new(), is_array };
        Self { kind: NodeKind::Cast(self.into(), type_name), line }
    }

    pub fn from_column(alias: &str, column: &str, line: usize) -> Self {
        Self { kind: NodeKind::Column(vec![alias.into(), column.into()]), line }
    }

    /// `None` without operands.
    pub fn conjoin(operands: impl IntoIterator<Item = Node>) -> Option<Self> {
        let mut operands = Vec::from_iter(operands);
        let line = operands.last()?.line;
        if operands.len() == 1 {
            operands.pop()
        } else {
            Some(Self { kind: NodeKind::And(operands), line })
        }
    }

    /// Calls `visitor` on this node and then on every node inside it, those of subqueries too.
    pub fn visit_mut(&mut self, visitor: &mut impl FnMut(&mut Node)) {
        visitor(self);
        let (mut operands, subquery) = self.get_parts_mut();
        operands.extend(subquery.into_iter().flat_map(Select::list_all_nodes_mut));
        operands.into_iter().for_each(|operand| operand.visit_mut(visitor));
    }

    fn measure_depth(&mut self) -> usize {
        let (mut operands, subquery) = self.get_parts_mut();
        operands.extend(subquery.into_iter().flat_map(Select::list_all_nodes_mut));
        1 + operands.into_iter().map(Node::measure_depth).max().unwrap_or(0)
    }

    pub fn contains(&self, predicate: impl Fn(&NodeKind) -> bool) -> bool {
        let mut is_found = false;
        self.clone().visit_mut(&mut |node| is_found |= predicate(&node.kind));
        is_found
    }

    pub fn list_columns(&self) -> Vec<Node> {
        let mut columns = Vec::new();
        self.clone().visit_mut(&mut |node| {
            columns.extend(matches!(node.kind, NodeKind::Column(_)).then(|| node.clone()))
        });
        columns
    }

    /// The qualifiers of its columns.
    pub fn list_aliases(&self) -> BTreeSet<String> {
        let aliases = self.list_columns().into_iter().filter_map(|column| match column.kind {
            NodeKind::Column(name) => name.into_iter().nth_back(1),
            _ => None,
        });
        aliases.collect()
    }

    /// Equal for two nodes exactly if they differ only in their lines.
    pub fn format_fingerprint(&self) -> String {
        let mut copy = self.clone();
        copy.visit_mut(&mut |node| {
            node.line = 0;
            node.get_parts_mut().1.into_iter().for_each(Select::clear_lines);
        });
        format!("{copy:?}")
    }

    /// Like [`Self::contains`], without its subqueries.
    fn has_own_node(&mut self, predicate: fn(&NodeKind) -> bool) -> bool {
        predicate(&self.kind)
            || self.get_parts_mut().0.into_iter().any(|item| item.has_own_node(predicate))
    }
}

impl Select {
    fn has_own_node(&self, predicate: fn(&NodeKind) -> bool) -> bool {
        self.clone().list_nodes_mut().into_iter().any(|node| node.has_own_node(predicate))
    }

    pub fn has_aggregate(&self) -> bool {
        self.has_own_node(|kind| matches!(kind, NodeKind::Aggregate(_) | NodeKind::Count { .. }))
    }

    pub fn has_window(&self) -> bool {
        self.has_own_node(|kind| matches!(kind, NodeKind::Window(_)))
    }

    pub fn is_grouped(&self) -> bool {
        !self.group_by.is_empty() || self.having.is_some() || self.has_aggregate()
    }

    /// Whether its FROM, or that of a subquery, has a subquery.
    pub fn has_from_subquery(&self) -> bool {
        let has_item = |select: &Select| select.from.iter().any(|item| item.subquery.is_some());
        let is_found = |kind: &NodeKind| match kind {
            NodeKind::Exists(in_subquery)
            | NodeKind::ScalarSubquery(in_subquery)
            | NodeKind::InSubquery(_, in_subquery) => has_item(in_subquery),
            _ => false,
        };
        has_item(self) || self.clone().list_nodes_mut().iter().any(|node| node.contains(is_found))
    }

    /// Refuses a tree that has become too deep through substitutions.
    pub fn check_depth(&mut self) -> Result<()> {
        match self.list_nodes_mut().into_iter().any(|node| node.measure_depth() > DEPTH_MAX) {
            true => Err(Problem::too_deep(self.line)),
            false => Ok(()),
        }
    }

    fn clear_lines(&mut self) {
        self.line = 0;
        self.from.iter_mut().for_each(|item| item.line = 0);
        self.iter_branches_mut().for_each(Self::clear_lines);
    }

    /// The expressions of the select list.
    pub fn list_values(&self) -> Vec<&Node> {
        let values = self.items.iter().filter_map(|item| match item {
            SelectItem::Expression { node, .. } => Some(node),
            SelectItem::Wildcard { .. } => None,
        });
        values.collect()
    }

    /// Those of the subqueries in its FROM.
    pub fn iter_branches_mut(&mut self) -> impl Iterator<Item = &mut Select> {
        self.from.iter_mut().flat_map(|item| &mut item.subquery).flat_map(|item| &mut item.branches)
    }

    /// Like [`Self::list_nodes_mut`], with those of the subqueries in its FROM.
    pub fn list_all_nodes_mut(&mut self) -> Vec<&mut Node> {
        let (mut nodes, branches) = self.split_clauses_mut();
        nodes.extend(branches.into_iter().flat_map(Self::list_all_nodes_mut));
        nodes
    }

    /// The outermost expression of every clause. Those of the select list come first.
    pub fn list_nodes_mut(&mut self) -> Vec<&mut Node> {
        self.split_clauses_mut().0
    }

    fn split_clauses_mut(&mut self) -> (Vec<&mut Node>, Vec<&mut Select>) {
        let items = self.items.iter_mut().filter_map(|item| match item {
            SelectItem::Expression { node, .. } => Some(node),
            SelectItem::Wildcard { .. } => None,
        });
        let (mut joins, mut branches) = (Vec::new(), Vec::new());
        for item in &mut self.from {
            branches.extend(item.subquery.iter_mut().flat_map(|item| &mut item.branches));
            if let JoinConstraint::On(condition) = &mut item.constraint {
                joins.push(condition);
            }
        }
        let order = self.order_by.iter_mut().map(|item| &mut item.node);
        let clauses = self.condition.iter_mut().chain(&mut self.group_by).chain(&mut self.limit);
        let clauses =
            clauses.chain(&mut self.having).chain(&mut self.distinct_on).chain(&mut self.offset);
        (items.chain(joins).chain(order).chain(clauses).collect(), branches)
    }
}
