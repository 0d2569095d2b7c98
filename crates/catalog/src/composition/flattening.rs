//! Removes the subqueries of a FROM clause whose names are qualified.
//!
//! One that only joins and filters is merged into the clause. A joined one with at most one row for
//! each outer row becomes a scalar subquery per column. Any other must be the clause's single item.

use super::joins::{Joins, list_equal_sides, list_on_conjuncts};
use crate::diagnostic::{Problem, Result};
use crate::schema::Schema;
use crate::syntax::{FromItem, JoinConstraint, Node, NodeKind, OrderItem, Select, SelectItem};

/// What stands for the columns of a removed subquery.
pub(super) struct Replacement {
    pub columns: Vec<Node>,
    /// NULL exactly if a LEFT JOIN has found no partner.
    pub marker: Node,
}

#[derive(Default)]
pub(super) struct FlatFrom {
    has_single_item: bool,
    has_left_join: bool,
    items: Vec<FromItem>,
    /// For WHERE.
    conjuncts: Vec<Node>,
    /// That of a merged single item, in which PostgreSQL passes its rows on.
    order_by: Vec<OrderItem>,
}

/// Exchanges a first item that is a grouped subquery with the table that it joins, if it can.
pub(super) fn move_grouped_subquery(items: &mut [FromItem]) -> bool {
    let [first, second, ..] = items else { return false };
    let has_keys = |select: &Select| !select.group_by.is_empty() || !select.distinct_on.is_empty();
    let is_moved = first.get_branches().iter().any(has_keys)
        && second.subquery.is_none()
        && !second.is_left_join;
    if is_moved {
        std::mem::swap(first, second);
        std::mem::swap(&mut first.constraint, &mut second.constraint);
    }
    is_moved
}

/// Replaces each column of the subquery `alias` in `root` with its expression in `branch`.
pub(super) fn substitute_columns(root: &Node, alias: &str, branch: &Select) -> Node {
    let (mut root, values) = (root.clone(), branch.list_values());
    root.visit_mut(&mut |node| {
        if let NodeKind::Column(name) = &node.kind
            && name[0] == alias
        {
            *node = values
                [name[1].parse::<usize>().expect("a subquery's column is named by its index")]
            .clone();
        }
    });
    root
}

impl FlatFrom {
    pub fn new(items: &[FromItem]) -> Self {
        let has_left_join = items.iter().any(|item| item.is_left_join);
        Self { has_single_item: items.len() == 1, has_left_join, ..Self::default() }
    }

    /// Whether a LEFT JOIN would have no table before it, if the next item added none.
    fn needs_table(&self) -> bool {
        self.items.is_empty() && self.has_left_join
    }

    /// Returns `None` if `item` stays in the clause.
    pub fn add_item(&mut self, schema: &Schema, item: FromItem) -> Result<Option<Replacement>> {
        if let [branch] = item.get_branches()
            && let Some(replacement) = self
                .merge_subquery(schema, &item, branch)
                .or_else(|| self.join_one_row(&item, branch))
        {
            return Ok(Some(replacement));
        }
        if item.subquery.is_some() && !self.has_single_item {
            let fix = "join it with ON on all of its GROUP BY columns, aggregate it in a subquery of the select list, \
                       or move the joins into it";
            return Err(Problem::new(
                item.line,
                "the join with this subquery is not supported",
                fix,
            ));
        }
        self.items.push(item);
        Ok(None)
    }

    pub fn move_into(mut self, select: &mut Select) {
        // A merged ON clause can read any earlier table.
        for (index, item) in self.items.iter_mut().enumerate() {
            match (index, std::mem::replace(&mut item.constraint, JoinConstraint::NewTree)) {
                (0, JoinConstraint::On(condition)) => self.conjuncts.push(condition),
                (0, _) => {}
                (_, JoinConstraint::NewTree) => item.constraint = JoinConstraint::Cross,
                (_, constraint) => item.constraint = constraint,
            }
        }
        select.from = self.items;
        select.condition = Node::conjoin(self.conjuncts.into_iter().chain(select.condition.take()));
        if select.is_grouped() {
            select
                .list_nodes_mut()
                .into_iter()
                .for_each(|node| order_collections(node, &self.order_by));
            return;
        }
        select.list_nodes_mut().into_iter().for_each(|node| order_windows(node, &self.order_by));
        if select.order_by.is_empty() && !select.is_distinct {
            select.order_by = self.order_by;
        }
    }

    fn merge_subquery(
        &mut self,
        schema: &Schema,
        item: &FromItem,
        select: &Select,
    ) -> Option<Replacement> {
        let is_limited = select.limit.as_ref().is_some_and(|limit| {
            !limit.is_number("1") || !Joins::new(schema, select).has_one_row_at_most()
        });
        if is_limited
            || select.is_grouped()
            || select.is_distinct
            || select.has_late_clause()
            || select.has_window()
        {
            return None;
        }
        let conjuncts = list_on_conjuncts(item)
            .into_iter()
            .map(|on_conjunct| substitute_columns(on_conjunct, item.get_alias(), select));
        let conjuncts = select.condition.iter().cloned().chain(conjuncts);
        let (columns, line) = (select.list_values().into_iter().cloned(), item.line);
        if !item.is_left_join {
            let has_subquery = select.from.iter().any(|item| item.subquery.is_some());
            if self.has_single_item {
                self.order_by.clone_from(&select.order_by);
            } else if has_subquery || (select.from.is_empty() && self.needs_table()) {
                return None;
            }
            self.items.extend_from_slice(&select.from);
            self.conjuncts.extend(
                conjuncts.filter(|conjunct| !matches!(conjunct.kind, NodeKind::Bool(true))),
            );
            return Some(Replacement {
                columns: columns.collect(),
                marker: Node { kind: NodeKind::Bool(true), line },
            });
        }
        let [inner] = select.from.as_slice() else { return None };
        let table = schema.find_table(&inner.name)?;
        let marker =
            Node::from_column(inner.get_alias(), &table.columns[table.primary_key[0]].name, line);
        let constraint = JoinConstraint::On(Node::conjoin(conjuncts)?);
        self.items.push(FromItem { is_left_join: true, constraint, ..inner.clone() });
        let columns = columns.map(|column| match &column.kind {
            NodeKind::Column(name) if name[0] == inner.get_alias() => column,
            _ => column.make_null_with(marker.clone()),
        });
        Some(Replacement { columns: columns.collect(), marker })
    }

    fn join_one_row(&mut self, item: &FromItem, select: &Select) -> Option<Replacement> {
        let (mut select, line) = (select.clone(), item.line);
        // Each scalar subquery selects only one of the columns.
        if std::mem::take(&mut select.is_distinct) {
            select.distinct_on = select.list_values().into_iter().cloned().collect();
        }
        let on = list_on_conjuncts(item)
            .into_iter()
            .filter(|on_conjunct| !matches!(on_conjunct.kind, NodeKind::Bool(true)));
        let on = Vec::from_iter(on);
        let is_single_group = select.is_grouped() && select.group_by.is_empty();
        let has_one_row = match on.is_empty() {
            true => {
                is_single_group || select.limit.as_ref().is_some_and(|limit| limit.is_number("1"))
            }
            false => equates_every_key(&on, item.get_alias(), &select),
        };
        if !has_one_row || self.has_single_item || self.needs_table() {
            return None;
        }
        let on = Vec::from_iter(
            on.iter().map(|element| substitute_columns(element, item.get_alias(), &select)),
        );
        select.condition = Node::conjoin(select.condition.take().into_iter().chain(on));
        let select_value = |node: &Node| {
            let items = vec![SelectItem::Expression { node: node.clone(), alias: None }];
            let mut select = Select { items, ..select.clone() };
            // It must remain one group, although this column has no aggregate.
            if is_single_group && !select.is_grouped() {
                select.having = Some(Node { kind: NodeKind::Bool(true), line });
            }
            Node { kind: NodeKind::ScalarSubquery(select.into()), line }
        };
        let marker = select_value(&Node { kind: NodeKind::Bool(true), line });
        if !item.is_left_join {
            let rows = Select {
                line,
                from: select.from.clone(),
                condition: select.condition.clone(),
                ..Select::default()
            };
            self.conjuncts.extend(
                (!is_single_group).then(|| Node { kind: NodeKind::Exists(rows.into()), line }),
            );
            let has_other_limit = select.limit.as_ref().is_some_and(|limit| !limit.is_number("1"));
            let can_lose_row =
                select.having.is_some() || select.offset.is_some() || has_other_limit;
            self.conjuncts.extend(can_lose_row.then(|| marker.clone()));
        }
        Some(Replacement {
            columns: select.list_values().into_iter().map(select_value).collect(),
            marker,
        })
    }
}

/// Whether `conjuncts` do nothing but equate all keys of the GROUP BY or DISTINCT ON of the subquery
/// `alias` with outer values. They then select the same rows before it as after it.
fn equates_every_key(conjuncts: &[&Node], alias: &str, select: &Select) -> bool {
    let keys = match (select.group_by.as_slice(), select.distinct_on.as_slice()) {
        (keys, []) | ([], keys) => Vec::from_iter(keys.iter().map(Node::format_fingerprint)),
        _ => return false,
    };
    let find_key = |conjunct: &&Node| {
        let sides = list_equal_sides(conjunct)
            .into_iter()
            .filter(|(_, outer)| !outer.list_aliases().contains(alias));
        let mut values =
            sides.map(|(item, _)| substitute_columns(item, alias, select).format_fingerprint());
        values.find(|value| keys.contains(value))
    };
    let reads_other_keys = select.limit.is_some() || select.offset.is_some() || select.has_window();
    let equated: Option<Vec<_>> = conjuncts.iter().map(find_key).collect();
    !reads_other_keys && equated.is_some_and(|equated| keys.iter().all(|key| equated.contains(key)))
}

/// Gives `order_by` to each aggregate of `node` that collects its values and has no order.
fn order_collections(node: &mut Node, order_by: &[OrderItem]) {
    match &mut node.kind {
        NodeKind::Aggregate(aggregate)
            if aggregate.name.ends_with("_agg")
                && !aggregate.is_distinct
                && aggregate.order_by.is_empty() =>
        {
            aggregate.order_by = order_by.to_vec();
        }
        _ => node.get_parts_mut().0.into_iter().for_each(|item| order_collections(item, order_by)),
    }
}

/// Gives `order_by` to each window function of `node` that takes the rows in their input order.
fn order_windows(node: &mut Node, order_by: &[OrderItem]) {
    let NodeKind::Window(window) = &mut node.kind else {
        return node.get_parts_mut().0.into_iter().for_each(|item| order_windows(item, order_by));
    };
    // For the others all rows are peers, which an order would change.
    let reads_order = match &window.function {
        NodeKind::Call(name, _) => matches!(name.as_str(), "row_number" | "lag" | "lead"),
        _ => !window.includes_peers,
    };
    if reads_order && window.partition_by.is_empty() && window.order_by.is_empty() {
        window.order_by = order_by.to_vec();
    }
}
