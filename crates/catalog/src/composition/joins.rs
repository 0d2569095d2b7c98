//! The FROM and WHERE of a block, and their split into many-to-one joins.

use std::collections::BTreeSet;

use muster_plan::CompareOperator;

use crate::diagnostic::{Problem, Result};
use crate::schema::{CLOCK_NAME, Schema, TableSchema};
use crate::syntax::{FromItem, JoinConstraint, Node, NodeKind, Select, TypeName};

/// Its names are qualified.
#[derive(Clone)]
pub(super) struct Joins<'a> {
    schema: &'a Schema,
    pub from: Vec<FromItem>,
    conjuncts: Vec<Node>,
}

/// A one-to-many LEFT JOIN, as an inner join and as no join.
pub(super) struct Split<'a> {
    /// `None` if WHERE keeps only the parents without a child.
    pub matched: Option<Joins<'a>>,
    pub parents: Joins<'a>,
    pub parent_key: Vec<Node>,
    /// The tables whose columns are NULL in `parents`.
    pub children: Vec<FromItem>,
    /// `children`, and the tables whose ON condition reads one of these. Their columns can differ
    /// between the matched rows of one parent.
    pub dependents: Vec<FromItem>,
    /// WHERE does not read a dependent, so `parents` also has the parents of the matched rows.
    pub has_every_parent: bool,
}

/// The rows of the query around a correlated subquery.
#[derive(Clone)]
pub(super) struct OuterRows<'a> {
    pub joins: Joins<'a>,
    /// The columns that identify one.
    pub key: Vec<Node>,
}

impl<'a> Joins<'a> {
    pub fn new(schema: &'a Schema, select: &Select) -> Self {
        let conjuncts = select.condition.iter().flat_map(list_conjuncts).cloned().collect();
        Self { schema, from: select.from.clone(), conjuncts }
    }

    pub fn to_select(&self) -> Select {
        let condition = Node::conjoin(self.conjuncts.iter().cloned());
        Select { line: self.from[0].line, from: self.from.clone(), condition, ..Select::default() }
    }

    /// These rows for a correlated subquery, which reads the tables `aliases`.
    pub fn select_outer_rows(&self, mut aliases: BTreeSet<String>) -> Result<OuterRows<'a>> {
        if let Some(item) = self.find_subquery() {
            let message = "a correlated subquery cannot read this subquery in FROM";
            return Err(Problem::new(
                item.line,
                message,
                "move it into that subquery's select list",
            ));
        }
        let mut outer = self.clone();
        aliases.extend(outer.conjuncts.iter().flat_map(Node::list_aliases));
        for index in (0..outer.from.len()).rev() {
            let item = &outer.from[index];
            match item.is_left_join && !aliases.contains(item.get_alias()) {
                true => drop(outer.from.remove(index)),
                false => {
                    aliases.extend(list_on_conjuncts(item).into_iter().flat_map(Node::list_aliases))
                }
            }
        }
        Ok(OuterRows { key: outer.find_key(outer.from.len())?, joins: outer })
    }

    pub fn join_subquery(mut self, inner: Self) -> Self {
        self.from.extend(inner.from);
        self.conjuncts.extend(inner.conjuncts);
        // An ON clause of the subquery can read any outer table.
        for item in self
            .from
            .iter_mut()
            .skip(1)
            .filter(|item| matches!(item.constraint, JoinConstraint::NewTree))
        {
            item.constraint = JoinConstraint::Cross;
        }
        self
    }

    pub fn reads_clock(&self) -> bool {
        let is_clock = |kind: &NodeKind| matches!(kind, NodeKind::Exists(exists) if exists.from.iter().any(|item| item.name == CLOCK_NAME));
        self.conjuncts.iter().any(|conjunct| conjunct.contains(is_clock))
    }

    pub fn find_subquery(&self) -> Option<&FromItem> {
        self.from.last().filter(|item| item.subquery.is_some())
    }

    /// Whether it is one table, a unique key of which equals values from outside.
    pub fn has_one_row_at_most(&self) -> bool {
        let ([item], None) = (self.from.as_slice(), self.find_subquery()) else { return false };
        self.is_determined(item, &self.list_row_conjuncts(), |alias| alias != item.get_alias())
    }

    /// Returns `None` if every LEFT JOIN is many-to-one.
    pub fn split_left_join(&self) -> Result<Option<Split<'a>>> {
        let is_one_to_many = |item: &FromItem| {
            item.is_left_join
                && !self.is_determined(item, &list_on_conjuncts(item), |alias| {
                    alias != item.get_alias()
                })
                && !self
                    .list_row_conjuncts()
                    .into_iter()
                    .any(|row_conjunct| is_equality_on(row_conjunct, item))
        };
        let Some(index) = self.from.iter().position(is_one_to_many) else { return Ok(None) };
        let (mut matched, mut parents) = (self.clone(), self.clone());
        matched.from[index].is_left_join = false;
        let mut children = vec![parents.from.remove(index)];
        parents.from.retain(|item| {
            let needs_child =
                |node: &&Node| children.iter().any(|child| is_equality_on(node, child));
            let is_child = item.is_left_join && list_on_conjuncts(item).iter().any(needs_child);
            children.extend(is_child.then(|| item.clone()));
            !is_child
        });
        let mut dependents = children.clone();
        for item in &parents.from {
            if list_on_conjuncts(item)
                .iter()
                .any(|on_conjunct| reads_tables(on_conjunct, &dependents))
            {
                dependents.push(item.clone());
            }
        }
        let child = &children[0];
        let has_every_parent = !self
            .list_row_conjuncts()
            .into_iter()
            .any(|row_conjunct| reads_tables(row_conjunct, &dependents));
        let is_anti_join = parents
            .conjuncts
            .extract_if(.., |conjunct| self.is_missing_test(conjunct, child))
            .count()
            > 0;
        let mut select = parents.to_select();
        select
            .list_nodes_mut()
            .into_iter()
            .for_each(|node| self.replace_with_nulls(node, &children));
        let mut parents = Self::new(self.schema, &select);
        if !has_every_parent {
            let from = vec![FromItem {
                is_left_join: false,
                constraint: JoinConstraint::NewTree,
                ..child.clone()
            }];
            let conjuncts = list_on_conjuncts(child).into_iter().cloned().collect();
            let exists =
                NodeKind::Exists(Self { schema: self.schema, from, conjuncts }.to_select().into());
            let line = child.line;
            parents
                .conjuncts
                .push(Node { kind: NodeKind::Not(Node { kind: exists, line }.into()), line });
        }
        let (matched, parent_key) = ((!is_anti_join).then_some(matched), self.find_key(index)?);
        Ok(Some(Split { matched, parents, parent_key, children, dependents, has_every_parent }))
    }

    pub fn replace_with_nulls(&self, root: &mut Node, tables: &[FromItem]) {
        root.visit_mut(&mut |node| {
            let column = tables.iter().find_map(|item| {
                Some(&self.get_table(item).columns[self.find_column(node, item)?])
            });
            if let Some(column) = column
                && let Some(value_type) = column.get_query_type()
            {
                node.kind = NodeKind::TypedNull(value_type.clone(), column.collation.clone());
                if column.type_name == "character varying" {
                    let name = vec![column.type_name.to_string()];
                    let type_name = TypeName { name, modifiers: Vec::new(), is_array: false };
                    node.kind = NodeKind::Cast(node.clone().into(), type_name);
                }
            }
        });
    }

    fn get_table(&self, item: &FromItem) -> &'a TableSchema {
        self.schema.find_table(&item.name).expect("qualifying the names has found the table")
    }

    fn find_column(&self, node: &Node, item: &FromItem) -> Option<usize> {
        self.get_table(item).find_column(get_column_name(node, item)?)
    }

    /// Whether `node` is true exactly for the rows in which `item` has no partner.
    fn is_missing_test(&self, node: &Node, item: &FromItem) -> bool {
        let (NodeKind::IsNull(operand) | NodeKind::NullTest(operand, _)) = &node.kind else {
            return false;
        };
        self.find_column(operand, item)
            .is_some_and(|column| self.get_table(item).primary_key.contains(&column))
    }

    /// Those of WHERE and of the inner joins.
    fn list_row_conjuncts(&self) -> Vec<&Node> {
        let inner_joins = self.from.iter().filter(|item| !item.is_left_join);
        inner_joins.flat_map(list_on_conjuncts).chain(&self.conjuncts).collect()
    }

    /// Whether `conjuncts` equate a unique key of `item` with values of the tables that are known.
    fn is_determined(
        &self,
        item: &FromItem,
        conjuncts: &[&Node],
        is_known: impl Fn(&str) -> bool,
    ) -> bool {
        let sides = conjuncts.iter().flat_map(|conjunct| list_equal_sides(conjunct));
        let sides =
            sides.filter(|(_, value)| value.list_aliases().iter().all(|alias| is_known(alias)));
        let columns =
            Vec::from_iter(sides.filter_map(|(column, _)| self.find_column(column, item)));
        self.get_table(item).has_unique_key_within(&columns)
    }

    /// The primary key that identifies a row of the first `table_count` tables.
    fn find_key(&self, table_count: usize) -> Result<Vec<Node>> {
        let items = &self.from[..table_count];
        let conjuncts =
            Vec::from_iter(items.iter().flat_map(list_on_conjuncts).chain(&self.conjuncts));
        let determines_all = |root: &&FromItem| {
            let mut known = vec![root.get_alias()];
            while let Some(next) = items.iter().find(|item| {
                !known.contains(&item.get_alias())
                    && self.is_determined(item, &conjuncts, |alias| known.contains(&alias))
            }) {
                known.push(next.get_alias());
            }
            known.len() == items.len()
        };
        let root = items.iter().filter(|item| !item.is_left_join).find(determines_all).ok_or_else(|| {
            let fix = "keep the many-to-one joins, and aggregate each other table in a subquery of the select list";
            Problem::new(items[0].line, "no table's key identifies the rows of this join", fix)
        })?;
        let table = self.get_table(root);
        Ok(table
            .primary_key
            .iter()
            .map(|&column| {
                Node::from_column(root.get_alias(), &table.columns[column].name, root.line)
            })
            .collect())
    }
}

pub(super) fn reads_tables(node: &Node, tables: &[FromItem]) -> bool {
    let aliases = node.list_aliases();
    tables.iter().any(|item| aliases.contains(item.get_alias()))
}

/// Removes and returns the conjuncts of WHERE that no part can test.
pub(super) fn take_device_condition(select: &mut Select) -> Option<Node> {
    let has_tables = select.from.iter().any(|item| item.subquery.is_none());
    let condition = select.condition.take();
    let (for_parts, for_device): (Vec<_>, Vec<_>) =
        (condition.iter().flat_map(list_conjuncts).cloned()).partition(|item| {
            has_tables && !item.contains(|kind| matches!(kind, NodeKind::ScalarSubquery(_)))
        });
    select.condition = Node::conjoin(for_parts);
    Node::conjoin(for_device)
}

fn list_conjuncts(node: &Node) -> Vec<&Node> {
    match &node.kind {
        NodeKind::And(operands) => operands.iter().flat_map(list_conjuncts).collect(),
        _ => vec![node],
    }
}

pub(super) fn list_on_conjuncts(item: &FromItem) -> Vec<&Node> {
    match &item.constraint {
        JoinConstraint::On(condition) => list_conjuncts(condition),
        _ => Vec::new(),
    }
}

pub(super) fn list_equal_sides(node: &Node) -> Vec<(&Node, &Node)> {
    match &node.kind {
        NodeKind::Compare(CompareOperator::Equal, left, right) => {
            vec![(left, right), (right, left)]
        }
        _ => Vec::new(),
    }
}

/// Such a conjunct is not true for a row in which `item` has no partner.
fn is_equality_on(conjunct: &Node, item: &FromItem) -> bool {
    list_equal_sides(conjunct).iter().any(|(side, _)| get_column_name(side, item).is_some())
}

fn get_column_name<'n>(node: &'n Node, item: &FromItem) -> Option<&'n str> {
    match &node.kind {
        NodeKind::Column(name) if name[0] == item.get_alias() => Some(&name[1]),
        _ => None,
    }
}
