//! Decides from PostgreSQL's unique indexes whether an UPDATE or a DELETE names one row.
//!
//! It reads the syntax tree, because a bound condition has only what a device can evaluate.

mod key_lists;

use std::collections::BTreeSet;

use muster_plan::{CompareOperator, Operand, StatementOutline};

pub(crate) use self::key_lists::{KeyList, find_key_list};
use super::TARGET;
use crate::schema::{IndexSchema, Schema, TableSchema};
use crate::syntax::{FromItem, JoinConstraint, Node, NodeKind, Statement, parse_expression};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TargetRows {
    /// Its conditions equate a whole unique key.
    One,
    /// It may be meant for one row, for this reason.
    Unclear(&'static str),
    Any,
}

/// `statement` has `outline`. It is [`TargetRows::Any`] unless it is an update or a delete.
pub(crate) fn classify_target_rows(
    schema: &Schema,
    statement: &Statement,
    outline: &StatementOutline,
) -> TargetRows {
    let (Statement::Update { from, condition, .. } | Statement::Delete { from, condition }) =
        statement
    else {
        return TargetRows::Any;
    };
    let has_key = |is_strict| {
        let mut guard =
            Guard { schema, outline, is_strict, relations: Vec::new(), conjuncts: Vec::new() };
        guard.add_block(from, condition.as_ref(), &[], true);
        // The tree does not show the elements of a row comparison.
        for (column, _) in &outline.relations[TARGET].equalities {
            let column = Node::from_column(&TARGET.to_string(), column, 1);
            guard.conjuncts.push(equate_with_parameter(column));
        }
        guard.has_unique_target()
    };
    if has_key(true) {
        TargetRows::One
    } else if has_key(false) {
        TargetRows::Unclear("its conditions may name one row by a unique key")
    } else if has_version_guard(outline) {
        TargetRows::Unclear("it compares a version, but no unique key")
    } else {
        TargetRows::Any
    }
}

/// Whether the statement equates an argument with a column that it increments.
pub(crate) fn has_version_guard(outline: &StatementOutline) -> bool {
    let is_version = |operand: &Operand| {
        operand.relations.contains(&TARGET) && outline.incremented_columns.contains(&operand.name)
    };
    let mut equalities = outline
        .comparisons
        .iter()
        .filter(|comparison| comparison.result_if_different == Some(false));
    equalities.any(|equality| equality.is_required && equality.operands.iter().any(is_version))
}

struct Relation<'a> {
    table: Option<&'a TableSchema>,
    alias: String,
    /// An expression can read it and still have one value.
    is_single: bool,
}

/// Each column in its nodes has the index of its relation as its qualifier.
struct Guard<'a> {
    schema: &'a Schema,
    outline: &'a StatementOutline,
    /// Otherwise a form that resembles an equality counts as one.
    is_strict: bool,
    relations: Vec<Relation<'a>>,
    conjuncts: Vec<Node>,
}

impl Guard<'_> {
    /// Adds the tables of a block, and its conditions if `is_joined`. Returns the visible relations.
    fn add_block(
        &mut self,
        from: &[FromItem],
        condition: Option<&Node>,
        outer: &[usize],
        is_joined: bool,
    ) -> Vec<usize> {
        let start = self.relations.len();
        self.relations.extend(from.iter().map(|item| Relation {
            table: self.schema.find_table(&item.name),
            alias: item.get_alias().to_owned(),
            is_single: !is_joined,
        }));
        let visible = Vec::from_iter((start..self.relations.len()).chain(outer.iter().copied()));
        let joins = from.iter().filter_map(|item| match &item.constraint {
            JoinConstraint::On(on) if !item.is_left_join => Some(on),
            _ => None,
        });
        for conjunct in joins.chain(condition).filter(|_| is_joined).flat_map(list_conjuncts) {
            self.add_conjunct(conjunct, &visible);
        }
        visible
    }

    fn add_conjunct(&mut self, mut conjunct: Node, visible: &[usize]) {
        match &mut conjunct.kind {
            NodeKind::Exists(select) if !self.is_strict => {
                self.add_block(&select.from, select.condition.as_ref(), visible, true);
            }
            // An ORM filters an update through a subquery on the target's own table.
            NodeKind::InSubquery(operands, select)
                if !self.is_strict
                    || select.from.first().is_some_and(|item| self.is_target_table(item)) =>
            {
                let inner = self.add_block(&select.from, select.condition.as_ref(), visible, true);
                for (operand, value) in operands.iter_mut().zip(select.list_values()) {
                    let mut value = value.clone();
                    self.resolve_columns(operand, visible);
                    self.resolve_columns(&mut value, &inner);
                    let kind = NodeKind::Compare(
                        CompareOperator::Equal,
                        operand.clone().into(),
                        value.into(),
                    );
                    self.conjuncts.push(Node { kind, line: conjunct.line });
                }
            }
            _ => {
                self.resolve_columns(&mut conjunct, visible);
                self.conjuncts.push(conjunct);
            }
        }
    }

    fn is_target_table(&self, item: &FromItem) -> bool {
        let table = self.schema.find_table(&item.name);
        table.map(|table| &table.name) == self.relations[TARGET].table.map(|table| &table.name)
    }

    /// Also removes the casts that PostgreSQL adds when it prints an index.
    fn resolve_columns(&mut self, node: &mut Node, visible: &[usize]) {
        while let NodeKind::Cast(operand, type_name) = &node.kind
            && (matches!(operand.kind, NodeKind::String(_) | NodeKind::Number(_))
                || matches!(&*type_name.to_sql(), "text" | "varchar" | "character varying"))
        {
            *node = (**operand).clone();
        }
        if let NodeKind::Column(parts) = &mut node.kind {
            let (name, qualifier) = parts.split_last().expect("a column has a name");
            let relation = visible.iter().find(|&&item| match qualifier.last() {
                Some(alias) => self.relations[item].alias == *alias,
                None => self.relations[item]
                    .table
                    .is_some_and(|table| table.find_column(name).is_some()),
            });
            *parts = vec![relation.map(usize::to_string).unwrap_or_default(), name.clone()];
        }
        let (operands, select) = node.get_parts_mut();
        operands.into_iter().for_each(|operand| self.resolve_columns(operand, visible));
        if let Some(select) = select {
            let inner = self.add_block(&select.from, None, visible, false);
            select.list_nodes_mut().into_iter().for_each(|node| self.resolve_columns(node, &inner));
        }
    }

    fn has_unique_target(&mut self) -> bool {
        while let Some(relation) = (0..self.relations.len()).find(|&relation| {
            let Relation { table, is_single, .. } = self.relations[relation];
            let mut indexes = table.into_iter().flat_map(|item| &item.indexes);
            !is_single && indexes.any(|index| self.is_key_equated(relation, index))
        }) {
            self.relations[relation].is_single = true;
        }
        self.relations[TARGET].is_single
    }

    fn is_key_equated(&mut self, relation: usize, index: &IndexSchema) -> bool {
        let table = self.relations[relation].table.expect("it has the index");
        let create_column = |&index: &usize| {
            Node::from_column(&relation.to_string(), &table.columns[index].name, 1)
        };
        let mut parse = |sql: &String| {
            let mut node = parse_expression(sql)?;
            self.resolve_columns(&mut node, &[relation]);
            Some(node)
        };
        let key: Option<Vec<_>> = match index.is_unique && index.key_sql.is_empty() {
            true => index.columns.iter().map(|column| column.as_ref().map(create_column)).collect(),
            false => index.key_sql.iter().map(&mut parse).collect(),
        };
        let predicate = index.predicate.as_ref().map(parse);
        let Some(key) = key.filter(|key| !key.is_empty()) else { return false };
        let is_equated = |part: &Node| {
            self.conjuncts.iter().any(|conjunct| self.equates(conjunct, relation, part))
        };
        if !key.iter().all(is_equated) {
            return false;
        }
        let Some(predicate) = predicate else { return true };
        // `SET is_default = false WHERE user_id = :id AND is_default` is also right without such a row.
        let is_assigned = |(_, name): &(String, String)| {
            self.outline.updated_columns.iter().any(|column| **column == **name)
        };
        if self.is_strict && predicate.iter().flat_map(list_columns).any(|item| is_assigned(&item))
        {
            return false;
        }
        let conjuncts = BTreeSet::from_iter(self.conjuncts.iter().map(Node::format_fingerprint));
        let is_implied = |node: &Node| {
            conjuncts.contains(&node.format_fingerprint())
                || matches!(&node.kind, NodeKind::Not(test) if matches!(&test.kind, NodeKind::NullTest(operand, _)
                    if key.iter().any(|part| part.format_fingerprint() == operand.format_fingerprint())))
        };
        predicate.is_some_and(|predicate| list_conjuncts(&predicate).iter().all(is_implied))
            || !self.is_strict
                && key.iter().any(|part| self.is_compared_with_argument(relation, part))
    }

    /// Whether `condition` gives `part` of a key of `relation` one value.
    fn equates(&self, condition: &Node, relation: usize, part: &Node) -> bool {
        let columns = list_columns(part);
        let has_part = |node: &Node| match self.is_strict {
            true => node.format_fingerprint() == part.format_fingerprint(),
            false => !columns.is_disjoint(&list_columns(node)),
        };
        let is_equality = |left: &Node, right: &Node| {
            has_part(left) && self.has_one_value(right)
                || has_part(right) && self.has_one_value(left)
        };
        let is_boolean = |node: &Node| matches!(node.kind, NodeKind::Bool(_));
        match &condition.kind {
            NodeKind::Compare(CompareOperator::Equal, left, right) if is_equality(left, right) => {
                true
            }
            NodeKind::InList(left, list) => {
                matches!(&list[..], [right] if is_equality(left, right))
                    || self.is_hidden_comparison(left, relation, part)
            }
            NodeKind::Not(operand) => match &operand.kind {
                NodeKind::Compare(CompareOperator::IsDistinctFrom, left, right)
                    if is_boolean(right) =>
                {
                    matches!(right.kind, NodeKind::Bool(true)) && self.equates(left, relation, part)
                }
                NodeKind::Compare(CompareOperator::IsDistinctFrom, left, right) => {
                    is_equality(left, right)
                        && (!self.is_strict || !self.is_nullable(relation, part))
                }
                NodeKind::Compare(CompareOperator::NotEqual, left, right) => {
                    is_equality(left, right)
                }
                _ => false,
            },
            NodeKind::And(operands) => {
                operands.iter().any(|operand| self.equates(operand, relation, part))
            }
            _ if self.is_strict => false,
            // Each alternative names a row, possibly by another key.
            NodeKind::Or(operands) => {
                let has_key = |node: &Node| {
                    self.equates(node, relation, part) || self.equates_key_column(node, relation)
                };
                operands.iter().any(|operand| self.equates(operand, relation, part))
                    && operands.iter().all(has_key)
            }
            NodeKind::Compare(
                CompareOperator::Equal | CompareOperator::IsDistinctFrom,
                left,
                right,
            ) => {
                is_boolean(right) && self.equates(left, relation, part)
                    || self.is_hidden_comparison(left, relation, part)
            }
            NodeKind::Case { .. } | NodeKind::Call(..) => {
                let mut condition = condition.clone();
                condition.get_parts_mut().0.iter().any(|item| self.equates(item, relation, part))
            }
            _ => self.is_hidden_comparison(condition, relation, part),
        }
    }

    fn equates_key_column(&self, condition: &Node, relation: usize) -> bool {
        let table = self.relations[relation].table.expect("it has an index");
        let columns =
            (0..table.columns.len()).filter(|&index| table.has_unique_key_within(&[index]));
        let mut parts = columns
            .map(|column| Node::from_column(&relation.to_string(), &table.columns[column].name, 1));
        parts.any(|part| self.equates(condition, relation, &part))
    }

    /// Whether `node` is one that the syntax tree does not show, and may compare `part`.
    fn is_hidden_comparison(&self, node: &Node, relation: usize, part: &Node) -> bool {
        !self.is_strict
            && matches!(node.kind, NodeKind::Unsupported(_))
            && self.outline.comparisons.iter().any(|comparison| {
                let is_part = |operand: &Operand| {
                    list_columns(part).iter().any(|(_, name)| **name == *operand.name)
                };
                relation == TARGET
                    && comparison.is_required
                    && comparison.result_if_different == Some(false)
                    && comparison.operands.iter().any(is_part)
            })
    }

    fn is_compared_with_argument(&self, relation: usize, part: &Node) -> bool {
        let compared = &self.outline.relations[TARGET].compared_columns;
        relation == TARGET
            && list_columns(part)
                .iter()
                .any(|(_, name)| compared.iter().any(|candidate| **candidate == **name))
    }

    fn has_one_value(&self, node: &Node) -> bool {
        let is_single = |index: usize| self.relations[index].is_single;
        list_columns(node).iter().all(|(relation, _)| relation.parse().is_ok_and(is_single))
            && !(self.is_strict
                && node.contains(|character| matches!(character, NodeKind::Unsupported(_))))
    }

    /// Any number of rows can have NULL in a unique key.
    fn is_nullable(&self, relation: usize, part: &Node) -> bool {
        let (NodeKind::Column(name), Some(table)) = (&part.kind, self.relations[relation].table)
        else {
            return true;
        };
        table.find_column(&name[1]).is_none_or(|column| table.columns[column].is_nullable)
    }
}

/// The condition that `operand` has one value. Which parameter gives it does not matter.
fn equate_with_parameter(operand: Node) -> Node {
    let (line, value) = (operand.line, Node { kind: NodeKind::Parameter(0), line: operand.line });
    Node { kind: NodeKind::Compare(CompareOperator::Equal, operand.into(), value.into()), line }
}

fn list_conjuncts(condition: &Node) -> Vec<Node> {
    match &condition.kind {
        NodeKind::And(operands) => operands.iter().flat_map(list_conjuncts).collect(),
        _ => vec![condition.clone()],
    }
}

/// `(relation, name)` of each resolved column in `node`.
fn list_columns(node: &Node) -> BTreeSet<(String, String)> {
    let columns = node.list_columns().into_iter().filter_map(|column| match column.kind {
        NodeKind::Column(parts) => <[String; 2]>::try_from(parts).ok().map(Into::into),
        _ => None,
    });
    columns.collect()
}
