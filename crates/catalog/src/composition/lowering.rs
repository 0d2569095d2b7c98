//! Separates the values that a block's parts select from what the device computes from them.

use std::collections::BTreeSet;

use super::guards::{
    GuardMode, add_guards, can_fail, catch_errors, catch_item_errors, create_failure_test,
    create_not_true, defer_second_row, guard_subquery, list_skip_conditions, may_have_two_rows,
    require_validity, split_condition, strip_validity_check,
};
use super::joins::{Joins, OuterRows, reads_tables, take_device_condition};
use super::json::complete_aggregate;
use crate::binder::JSON_ROW;
use crate::diagnostic::{Problem, Result};
use crate::schema::Schema;
use crate::syntax::{Aggregate, Node, NodeKind, OrderItem, Select, SelectItem, Window};

/// One SELECT. In `select`, `aggregates` and `windows`, each column names an input, a subquery's
/// column, an aggregate or a window function.
pub(super) struct LoweredBlock<'a> {
    pub outer_rows: Option<OuterRows<'a>>,
    /// The inputs that are the key of `outer_rows`.
    pub outer_key: Vec<usize>,
    /// They include `outer_rows`.
    pub joins: Joins<'a>,
    pub inputs: Vec<Input>,
    pub subqueries: Vec<LoweredSubquery<'a>>,
    pub aggregates: Vec<Aggregate>,
    /// Each with its line.
    pub windows: Vec<(Window, usize)>,
    pub select: Select,
    /// The query's result can leave out some of its input rows.
    pub has_hidden_rows: bool,
    pub guard_mode: GuardMode,
}

pub(super) struct LoweredSubquery<'a> {
    pub block: LoweredBlock<'a>,
    /// The outer inputs that equal the block's `outer_key`.
    pub key: Vec<usize>,
}

/// A value that the parts select.
pub(super) struct Input {
    pub node: Node,
    /// A hash of the expression.
    pub name: String,
    /// The query's result contains it, so a device may have it.
    pub is_selected: bool,
    /// Something sorts by it.
    pub is_ranked: bool,
}

pub(super) fn format_subquery_column(subquery: usize, column: usize) -> String {
    format!("subquery {subquery} {column}")
}

pub(super) fn format_aggregate_column(index: usize) -> String {
    format!("aggregate {index}")
}

pub(super) fn format_window_column(index: usize) -> String {
    format!("window {index}")
}

impl<'a> LoweredBlock<'a> {
    /// `are_selected` says for each item whether the query's result contains it.
    pub fn new(
        schema: &'a Schema,
        outer_rows: Option<OuterRows<'a>>,
        mut select: Select,
        are_selected: &[bool],
        guard_mode: GuardMode,
    ) -> Result<Self> {
        let has_rows = !(select.is_grouped() && select.group_by.is_empty());
        let mut condition = take_device_condition(&mut select);
        let mut joins = Joins::new(schema, &select);
        if let Some(outer) = &outer_rows {
            joins = outer.joins.clone().join_subquery(joins);
        }
        // A branch would evaluate an expression before the condition, and before its types are converted.
        let takes_only_columns = joins
            .find_subquery()
            .is_some_and(|subquery| condition.is_some() || subquery.get_branches().len() > 1);
        let block = Self {
            outer_rows,
            outer_key: Vec::new(),
            joins,
            inputs: Vec::new(),
            subqueries: Vec::new(),
            aggregates: Vec::new(),
            windows: Vec::new(),
            select: select.clone(),
            has_hidden_rows: false,
            guard_mode,
        };
        let mut lowerer = Lowerer {
            schema,
            condition_columns: None,
            block,
            subqueries: Vec::new(),
            has_rows: true,
            takes_only_columns,
            row_guard: None,
            skip_conditions: Vec::new(),
        };
        let [row_guard, group_guard] =
            [&condition, &select.having].map(|item| item.as_ref().map(create_not_true));
        let output_count = select.items.len() + select.order_by.len();
        condition.iter_mut().try_for_each(|item| lowerer.lower_node(item, false))?;
        lowerer.row_guard.clone_from(&row_guard);
        (select.from, select.condition, lowerer.has_rows) = (Vec::new(), None, has_rows);
        for (index, node) in select.list_nodes_mut().into_iter().enumerate() {
            let guards =
                row_guard.iter().chain(group_guard.iter().filter(|_| index < output_count));
            lowerer.skip_conditions = guards.cloned().collect();
            lowerer.lower_node(node, are_selected.get(index) == Some(&true))?;
        }
        let Lowerer { mut block, subqueries, .. } = lowerer;
        select.order_by.iter().for_each(|item| block.mark_ranked(&item.node));
        block.select = Select { condition, ..select };
        for (select, are_selected) in subqueries {
            block.add_subquery(schema, select, &are_selected)?;
        }
        let key = block.outer_rows.clone().into_iter().flat_map(|outer| outer.key);
        block.outer_key = key.map(|column| block.add_input(&column, true)).collect();
        Ok(block)
    }

    /// Whether its LIMIT takes the first of its input rows, in an order of the inputs.
    pub fn is_limited_by_inputs(&self) -> bool {
        self.select.limit.is_some() && self.is_ordered_by_inputs()
    }

    /// Whether it has one row per input row before its LIMIT, in an order of the inputs.
    pub fn is_ordered_by_inputs(&self) -> bool {
        let select = &self.select;
        select.condition.is_none()
            && self.windows.is_empty()
            && !(self.is_grouped() || select.is_distinct || !select.distinct_on.is_empty())
            && select.order_by.iter().all(|item| self.find_input(&item.node).is_some())
    }

    pub fn is_grouped(&self) -> bool {
        !self.aggregates.is_empty()
            || !self.select.group_by.is_empty()
            || self.select.having.is_some()
    }

    pub fn add_input(&mut self, node: &Node, is_selected: bool) -> usize {
        let name = blake3::hash(node.format_fingerprint().as_bytes()).to_hex()[..12].to_owned();
        let index = self.inputs.iter().position(|input| input.name == name).unwrap_or_else(|| {
            self.inputs.push(Input { node: node.clone(), name, is_selected, is_ranked: false });
            self.inputs.len() - 1
        });
        self.inputs[index].is_selected |= is_selected;
        index
    }

    /// The input that a lowered node consists of.
    pub fn find_input(&self, node: &Node) -> Option<usize> {
        self.inputs
            .iter()
            .position(|input| matches!(&node.kind, NodeKind::Column(name) if name[0] == input.name))
    }

    pub fn mark_ranked(&mut self, node: &Node) {
        self.find_input(strip_validity_check(node))
            .into_iter()
            .for_each(|index| self.inputs[index].is_ranked = true);
    }

    fn add_subquery(
        &mut self,
        schema: &'a Schema,
        select: Select,
        are_selected: &[bool],
    ) -> Result<()> {
        let whole =
            Node { kind: NodeKind::ScalarSubquery(select.clone().into()), line: select.line };
        let is_correlated = reads_tables(&whole, &self.joins.from);
        let outer_rows = is_correlated
            .then(|| self.joins.select_outer_rows(whole.list_aliases()))
            .transpose()?;
        let key = outer_rows.iter().flat_map(|outer| &outer.key);
        let key = key.map(|column| self.add_input(column, false)).collect();
        let block = Self::new(schema, outer_rows, select, are_selected, self.guard_mode)?;
        self.subqueries.push(LoweredSubquery { block, key });
        Ok(())
    }
}

struct Lowerer<'a> {
    schema: &'a Schema,
    block: LoweredBlock<'a>,
    /// Those that differ only in their select list are one, with whether each item is selected.
    subqueries: Vec<(Select, Vec<bool>)>,
    /// False outside the aggregates of a block that has a row even without input.
    has_rows: bool,
    takes_only_columns: bool,
    /// The columns of the first FILTER.
    condition_columns: Option<BTreeSet<String>>,
    /// True for the rows that the device's part of WHERE excludes.
    row_guard: Option<Node>,
    /// PostgreSQL does not evaluate the current node if one of these is true.
    skip_conditions: Vec<Node>,
}

impl Lowerer<'_> {
    fn lower_node(&mut self, node: &mut Node, is_selected: bool) -> Result<()> {
        let line = node.line;
        let needs_guard = !self.skip_conditions.is_empty()
            && (can_fail(node)
                || matches!(&node.kind, NodeKind::ScalarSubquery(subquery) if may_have_two_rows(self.schema, subquery)));
        let name = match &node.kind {
            NodeKind::Unsupported(problem) => return Err((**problem).clone()),
            NodeKind::Aggregate(_) | NodeKind::Count { .. } => {
                let outer = self.take_skip_conditions();
                let aggregate = self.lower_aggregate(node, is_selected)?;
                self.skip_conditions = outer;
                self.block.aggregates.push(aggregate);
                format_aggregate_column(self.block.aggregates.len() - 1)
            }
            NodeKind::Window(window) => {
                let outer = self.take_skip_conditions();
                let name = self.lower_window((**window).clone(), line)?;
                self.skip_conditions = outer;
                name
            }
            NodeKind::InSubquery(..) => {
                return Err(Problem::new(
                    line,
                    "IN (SELECT ...) is supported only in WHERE and ON",
                    "use EXISTS",
                ));
            }
            NodeKind::Exists(select) => {
                node.kind = convert_exists(select)?;
                return self.lower_node(node, is_selected);
            }
            NodeKind::ScalarSubquery(select)
                if select.from.is_empty() || select.items.len() != 1 =>
            {
                return Err(Problem::new(
                    line,
                    "a subquery needs FROM and one column here",
                    "write its value directly",
                ));
            }
            NodeKind::ScalarSubquery(select) if self.has_rows => {
                if needs_guard && self.block.guard_mode == GuardMode::Device {
                    node.kind = self.add_guarded_subquery(node, select, is_selected);
                    return Ok(());
                }
                self.add_subquery_column(select, is_selected)
            }
            kind if self.has_rows
                && is_input(node)
                && (!self.takes_only_columns || matches!(kind, NodeKind::Column(_))) =>
            {
                if needs_guard {
                    node.kind = self.add_guarded_input(node, is_selected);
                    return Ok(());
                }
                let index = self.block.add_input(node, is_selected);
                self.block.inputs[index].name.clone()
            }
            NodeKind::ScalarSubquery(_) | NodeKind::Column(_) => {
                let message = "without GROUP BY, a column, a subquery or the time is supported only inside an aggregate";
                return Err(Problem::new(
                    line,
                    message,
                    "move it to the enclosing query, or to another query",
                ));
            }
            kind => {
                let is_transparent = matches!(kind, NodeKind::Call(name, _) if name == "coalesce");
                let mut skip_conditions = list_skip_conditions(node).into_iter();
                let outer_count = self.skip_conditions.len();
                for (index, operand) in node.get_parts_mut().0.into_iter().enumerate() {
                    self.skip_conditions.extend(skip_conditions.next().unwrap_or_default());
                    // The result shows a later operand of `coalesce` only for some rows.
                    self.lower_node(operand, is_selected && is_transparent && index == 0)?;
                    self.skip_conditions.truncate(outer_count);
                }
                return Ok(());
            }
        };
        node.kind = NodeKind::Column(vec![name]);
        Ok(())
    }

    /// Makes an input of `node`, which can fail, and returns the expression that reads it.
    fn add_guarded_input(&mut self, node: &Node, is_selected: bool) -> NodeKind {
        let (guards, device_conditions): (Vec<_>, Vec<_>) =
            self.skip_conditions.iter().flat_map(split_condition).partition(is_row_value);
        // The guards would show more about the row than the value does.
        let is_selected = is_selected && !guards.iter().any(is_input);
        let mut group_keys = self.block.select.group_by.iter().map(Node::format_fingerprint);
        let is_always_evaluated = self.row_guard.is_none()
            && group_keys.any(|group_key| group_key == node.format_fingerprint());
        let is_deferred = self.block.guard_mode == GuardMode::Device
            && !device_conditions.is_empty()
            && !is_always_evaluated;
        let mut add_input = |value: &Node| {
            let index = self.block.add_input(value, is_selected);
            let name = self.block.inputs[index].name.clone();
            Node { kind: NodeKind::Column(vec![name]), line: node.line }
        };
        let value = add_guards(node, guards.into_iter());
        match is_deferred {
            true => require_validity(
                add_input(&catch_errors(&value)),
                add_input(&create_failure_test(&value)),
            ),
            false => add_input(&value).kind,
        }
    }

    /// Adds the scalar subquery `node`, which can fail, and returns the expression that reads it.
    fn add_guarded_subquery(
        &mut self,
        node: &Node,
        select: &Select,
        is_selected: bool,
    ) -> NodeKind {
        let is_correlated = reads_tables(node, &self.block.joins.from);
        let conditions = self.skip_conditions.iter().flat_map(split_condition);
        let (guards, device_conditions): (Vec<_>, Vec<_>) =
            conditions.partition(|condition| is_correlated && is_input(condition));
        let (item, mut select) = (select.list_values()[0], guard_subquery(select, guards.iter()));
        let is_deferred = !device_conditions.is_empty();
        let has_second_row = (is_deferred && may_have_two_rows(self.schema, &select))
            .then(|| defer_second_row(&mut select))
            .flatten();
        let mut add_column = |item: Node| {
            let items = vec![SelectItem::Expression { node: item, alias: None }];
            let name = self.add_subquery_column(&Select { items, ..select.clone() }, is_selected);
            Node { kind: NodeKind::Column(vec![name]), line: node.line }
        };
        if !(is_deferred && can_fail(item)) && has_second_row.is_none() {
            return add_column(item.clone()).kind;
        }
        let [value, has_failed] = catch_item_errors(item, has_second_row).map(add_column);
        require_validity(value, has_failed)
    }

    /// An aggregate or a window function reads every row that passes WHERE, whatever is around it.
    fn take_skip_conditions(&mut self) -> Vec<Node> {
        std::mem::replace(&mut self.skip_conditions, self.row_guard.iter().cloned().collect())
    }

    fn add_subquery_column(&mut self, select: &Select, is_selected: bool) -> String {
        let format_clauses = |select: &Select| {
            let kind =
                NodeKind::ScalarSubquery(Select { items: Vec::new(), ..select.clone() }.into());
            (select.has_aggregate(), Node { kind, line: 0 }.format_fingerprint())
        };
        let is_same = |(candidate, _): &(Select, _)| {
            !select.is_distinct && format_clauses(candidate) == format_clauses(select)
        };
        let index = self.subqueries.iter().position(is_same).unwrap_or_else(|| {
            self.subqueries.push((Select { items: Vec::new(), ..select.clone() }, Vec::new()));
            self.subqueries.len() - 1
        });
        let (shared, are_selected) = &mut self.subqueries[index];
        shared.items.extend_from_slice(&select.items);
        are_selected.push(is_selected);
        format_subquery_column(index, shared.items.len() - 1)
    }

    fn lower_window(&mut self, mut window: Window, line: usize) -> Result<String> {
        match &mut window.function {
            NodeKind::Call(_, arguments) => {
                arguments.iter_mut().try_for_each(|argument| self.lower_node(argument, false))?
            }
            kind => {
                *kind = NodeKind::Aggregate(
                    self.lower_aggregate(&Node { kind: kind.clone(), line }, false)?.into(),
                )
            }
        }
        window.partition_by.iter_mut().try_for_each(|item| self.lower_node(item, false))?;
        self.lower_order(&mut window.order_by, false)?;
        self.block.windows.push((window, line));
        Ok(format_window_column(self.block.windows.len() - 1))
    }

    fn lower_order(&mut self, items: &mut [OrderItem], is_selected: bool) -> Result<()> {
        for item in items {
            self.lower_node(&mut item.node, is_selected)?;
            self.block.mark_ranked(&item.node);
        }
        Ok(())
    }

    fn lower_aggregate(&mut self, node: &Node, is_selected: bool) -> Result<Aggregate> {
        let line = node.line;
        if !node.list_aliases().is_empty() && !reads_tables(node, &self.block.select.from) {
            return Err(Problem::new(
                line,
                "this aggregate reads no table of its own SELECT",
                "move it to the enclosing query",
            ));
        }
        let mut node = node.clone();
        if let NodeKind::Aggregate(aggregate) = &mut node.kind {
            complete_aggregate(self.schema, &self.block.joins.from, aggregate);
        }
        let mut aggregate = normalize_aggregate(&node);
        let is_count = matches!(node.kind, NodeKind::Count { .. });
        let has_rows = std::mem::replace(&mut self.has_rows, true);
        // As for any count, a device may know how many rows there are and which of them pass a FILTER.
        // A second condition on other columns would show which rows meet both.
        let columns = aggregate.filter.iter().flat_map(|item| item.list_columns());
        let columns = BTreeSet::from_iter(columns.map(|column| column.format_fingerprint()));
        let is_known =
            columns.is_empty() || *self.condition_columns.get_or_insert(columns.clone()) == columns;
        aggregate.filter.iter_mut().try_for_each(|filter| self.lower_node(filter, is_known))?;
        let is_filtered_on_device =
            aggregate.filter.as_ref().is_some_and(|filter| self.block.find_input(filter).is_none());
        let is_collected =
            is_selected && aggregate.name.ends_with("_agg") && !is_filtered_on_device;
        aggregate
            .arguments
            .iter_mut()
            .try_for_each(|argument| self.lower_node(argument, is_collected || is_count))?;
        self.lower_order(&mut aggregate.order_by, is_collected && aggregate.is_order_implied)?;
        self.has_rows = has_rows;
        Ok(aggregate)
    }
}

/// Whether a part can select it.
fn is_input(node: &Node) -> bool {
    !node.list_aliases().is_empty() && is_row_value(node)
}

/// Whether it reads nothing but the columns of one row, and constants.
pub(super) fn is_row_value(node: &Node) -> bool {
    use NodeKind::*;
    !node.contains(|kind| {
        matches!(
            kind,
            Aggregate(_)
                | Count { .. }
                | Window(_)
                | Exists(_)
                | InSubquery(..)
                | ScalarSubquery(_)
        )
    })
}

/// `EXISTS (SELECT ...)` is `(SELECT count(*) ...) > 0`.
fn convert_exists(select: &Select) -> Result<NodeKind> {
    let line = select.line;
    let has_limit = select.limit.as_ref().is_some_and(|limit| !limit.is_number("1"));
    if select.may_group() || select.has_aggregate() || has_limit {
        return Err(Problem::new(
            line,
            "this form of EXISTS is not supported",
            "write SELECT 1 FROM ... WHERE ...",
        ));
    }
    let create_node = |kind| Node { kind, line };
    let items = vec![SelectItem::Expression {
        node: create_node(NodeKind::Count { argument: None, filter: None }),
        alias: None,
    }];
    let count = create_node(NodeKind::ScalarSubquery(
        Select { items, limit: None, ..select.clone() }.into(),
    ));
    Ok(NodeKind::Compare(
        muster_plan::CompareOperator::Greater,
        count.into(),
        create_node(NodeKind::Number("0".into())).into(),
    ))
}

/// Gives an aggregate the order and the argument from which a device computes it.
fn normalize_aggregate(node: &Node) -> Aggregate {
    let create_node = |kind| Node { kind, line: node.line };
    let mut aggregate = match node.kind.clone() {
        NodeKind::Aggregate(aggregate) => *aggregate,
        NodeKind::Count { argument, filter } => {
            let is_present = argument.map(|argument| {
                create_node(NodeKind::Not(create_node(NodeKind::IsNull(argument)).into()))
            });
            let filter = Node::conjoin(is_present.into_iter().chain(filter.map(|filter| *filter)));
            let arguments = vec![create_node(NodeKind::Bool(true))];
            return Aggregate {
                name: "count".into(),
                arguments,
                is_distinct: false,
                filter,
                order_by: Vec::new(),
                is_order_implied: false,
            };
        }
        _ => unreachable!("the caller has matched an aggregate"),
    };
    let (name, mut argument) = (aggregate.name.as_str(), aggregate.arguments[0].clone());
    let json_type = name.strip_suffix("_agg").filter(|prefix| prefix.starts_with("json"));
    // The argument is not evaluated, and so not sent, for a row that fails the FILTER.
    let apply_filter = |value: Node| match &aggregate.filter {
        Some(filter) => create_node(NodeKind::Case {
            operand: None,
            branches: vec![(filter.clone(), value)],
            otherwise: None,
        }),
        None => value,
    };
    let is_extreme = ["min", "max", "bool_and", "every", "bool_or"].contains(&name);
    let is_object = json_type.is_some_and(|json_type| matches!(&argument.kind, NodeKind::Call(name, _) if *name == format!("{json_type}_build_object") || name == JSON_ROW));
    // PostgreSQL finds distinct values by sorting them, and applications rely on that order.
    if is_extreme
        || (aggregate.is_distinct
            && aggregate.order_by.is_empty()
            && name.ends_with("_agg")
            && !is_object)
    {
        let is_descending = matches!(name, "max" | "bool_or");
        aggregate.order_by =
            vec![OrderItem { node: argument.clone(), is_descending, nulls_first: false }];
    }
    aggregate.order_by.iter_mut().for_each(|item| item.node = apply_filter(item.node.clone()));
    if let Some(json_type) = json_type.filter(|_| !is_object) {
        argument = create_node(NodeKind::Call(format!("to_{json_type}"), vec![argument]));
    }
    aggregate.arguments[0] = apply_filter(argument);
    for separator in aggregate.arguments[1..]
        .iter_mut()
        .filter(|argument| can_fail(argument) && is_input(argument))
    {
        *separator = apply_filter(separator.clone());
    }
    aggregate
}
