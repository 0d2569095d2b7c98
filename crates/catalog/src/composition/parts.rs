//! Compiles the parts of a block.

use muster_plan::{BlockInput, ColumnRef, PART_SEPARATOR, Part, QueryPlan};

use super::Composer;
use super::joins::{Joins, reads_tables};
use super::lowering::LoweredBlock;
use crate::annotations::{INPUTS, format_table_name};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::collect_columns;
use crate::query::compile_select;
use crate::schema::ColumnSchema;
use crate::syntax::{FromItem, Node, NodeKind, OrderItem, Select, SelectItem};
use crate::unmatched_values::list_unmatched_columns;

/// With a LIMIT that is not constant, a device uses the first of these that has enough rows.
const LIMITS: [Option<u32>; 5] = [Some(25), Some(100), Some(500), Some(5000), None];

/// The rows that the parts of one block give.
pub(super) struct PartRows {
    pub input: BlockInput,
    /// One per input.
    pub columns: Vec<ColumnSchema>,
    /// The inputs whose ranks come from more than one part.
    pub mixed_inputs: Vec<usize>,
}

/// A tree of one-to-many left joins, before the inputs are final.
enum Branch<'a> {
    /// The columns of these tables are NULL.
    Part(Joins<'a>, Vec<FromItem>),
    LeftJoin {
        matched: Box<Branch<'a>>,
        parents: Box<Branch<'a>>,
        key: Vec<usize>,
        children: Vec<FromItem>,
        dependents: Vec<FromItem>,
        has_every_parent: bool,
    },
}

/// The ORDER BY of a block's parts, and the LIMIT of each of their queries.
struct Window {
    order_by: Vec<OrderItem>,
    limits: Vec<Option<u32>>,
}

impl<'a> Composer<'_, 'a> {
    /// Moves the outermost block's ORDER BY and LIMIT to its part where that gives the same rows.
    pub(super) fn compile_parts(
        &mut self,
        block: &mut LoweredBlock<'a>,
        is_outermost: bool,
    ) -> Result<PartRows> {
        let branch = split_joins(block.joins.clone(), Vec::new(), block)?;
        if block.inputs.is_empty() {
            block.add_input(&Node { kind: NodeKind::Bool(true), line: block.select.line }, true);
        }
        let subquery = block.joins.find_subquery().cloned();
        let has_tables = subquery.is_none() && !block.joins.from.is_empty();
        let is_part_limited = is_outermost
            && has_tables
            && matches!(branch, Branch::Part(..))
            && block.is_limited_by_inputs();
        self.check_inputs(block, is_part_limited)?;
        match subquery {
            Some(item) => return self.compile_branches(block, &item, is_outermost),
            None if has_tables => {}
            None => {
                block.inputs.clear();
                return Ok(PartRows {
                    input: BlockInput::EmptyRow,
                    columns: Vec::new(),
                    mixed_inputs: Vec::new(),
                });
            }
        }
        let mut window = match is_part_limited {
            true => take_window(&mut block.select),
            // As a large set, the part is read in its own order.
            false
                if is_outermost
                    && block.joins.from.len() == 1
                    && block.joins.reads_clock()
                    && block.is_ordered_by_inputs() =>
            {
                Window { order_by: block.select.order_by.clone(), limits: vec![None] }
            }
            false => Window { order_by: Vec::new(), limits: vec![None] },
        };
        // A part has ranks only for the values by which it sorts.
        for (index, input) in block.inputs.iter().enumerate().filter(|(_, item)| item.is_ranked) {
            if window.order_by.iter().all(|item| block.find_input(&item.node) != Some(index)) {
                let node = Node {
                    kind: NodeKind::Column(vec![input.name.clone()]),
                    line: input.node.line,
                };
                window.order_by.push(OrderItem { node, is_descending: false, nulls_first: false });
            }
        }
        self.compile_branch(&branch, block, &window)
    }

    /// Refuses to send a value that the result does not contain, unless the definition allows it.
    fn check_inputs(&self, block: &mut LoweredBlock, is_part_limited: bool) -> Result<()> {
        let select = &block.select;
        let is_selected = |column: &Node| {
            block.inputs.iter().any(|input| {
                input.is_selected && input.node.format_fingerprint() == column.format_fingerprint()
            })
        };
        for input in block.inputs.iter().filter(|input| !input.is_selected) {
            input.node.list_columns().iter().filter(|column| !is_selected(column)).try_for_each(
                |column| self.require_input(column, "which the result does not contain"),
            )?;
        }
        // A device can ask for any page, so a parameter hides no row.
        let is_fixed = |count: &Option<Node>| {
            count
                .as_ref()
                .is_some_and(|count| !matches!(count.kind, NodeKind::Parameter(_) | NodeKind::Null))
        };
        // Only a plain number becomes the LIMIT of a part, and an OFFSET argument reaches every row.
        let is_bounded = is_part_limited
            && (find_constant_limit(select).is_some()
                || matches!(select.offset, Some(Node { kind: NodeKind::Parameter(_), .. })));
        block.has_hidden_rows |= select.having.is_some()
            || select.condition.is_some()
            || !select.distinct_on.is_empty()
            || is_fixed(&select.offset)
            || (is_fixed(&select.limit) && !is_bounded);
        for subquery in &mut block.subqueries {
            // An uncorrelated subquery has its rows even if the result has none.
            let is_uncorrelated = subquery.key.is_empty() && !block.joins.from.is_empty();
            subquery.block.has_hidden_rows =
                block.has_hidden_rows || is_fixed(&select.limit) || is_uncorrelated;
        }
        let inputs = block.inputs.iter().filter(|_| block.has_hidden_rows);
        inputs.flat_map(|input| input.node.list_columns()).try_for_each(|column| {
            self.require_input(&column, "also for the rows that the result leaves out")
        })
    }

    /// Refuses to send what `plan`, a part with the parents of a LEFT JOIN, computes for a missing child.
    fn check_unmatched_values(
        &self,
        plan: &QueryPlan,
        block: &LoweredBlock,
        parent_columns: &[usize],
    ) -> Result<()> {
        for (index, input) in block.inputs.iter().enumerate() {
            for column in list_unmatched_columns(plan, parent_columns, index) {
                let (table, aliases) =
                    (&plan.sources[column.source].table, input.node.list_aliases());
                let relations = self.relations.iter().filter(|relation| {
                    relation.table.name == table.name && aliases.contains(&relation.alias)
                });
                for relation in relations {
                    let name = &table.columns[column.column].name;
                    let column = Node::from_column(&relation.alias, name, input.node.line);
                    self.require_input(&column, "also for the rows that the LEFT JOIN matches")?;
                }
            }
        }
        Ok(())
    }

    fn require_input(&self, column: &Node, reason: &str) -> Result<()> {
        let (NodeKind::Column(name), annotations) = (&column.kind, &self.definition.annotations)
        else {
            return Ok(());
        };
        let Some(relation) = self.relations.iter().find(|relation| relation.alias == name[0])
        else {
            // It is the clock's, or that of a subquery in FROM, whose own inputs are checked.
            return Ok(());
        };
        let is_key = relation
            .table
            .find_column(&name[1])
            .is_some_and(|column| relation.table.primary_key.contains(&column));
        if annotations.inputs.has_table(relation)
            || (is_key && annotations.keys.has_table(relation))
        {
            return Ok(());
        }
        let table = format_table_name(&relation.table.name);
        let message = format!(
            "a device computes this query, and would receive {table}.{}, {reason}",
            name[1]
        );
        let fix = format!(
            "if its user may see those values, add the line \"-- {INPUTS}: {table}\" after \"-- name:\"; otherwise keep the result in a table, and select from that"
        );
        Err(Problem::new(column.line, message, fix))
    }

    fn compile_branch(
        &mut self,
        branch: &Branch<'a>,
        block: &LoweredBlock,
        window: &Window,
    ) -> Result<PartRows> {
        let ranked_columns =
            Vec::from_iter((0..block.inputs.len()).filter(|&index| block.inputs[index].is_ranked));
        let (matched, parents, key, children, dependents, has_every_parent) = match branch {
            Branch::LeftJoin { matched, parents, key, children, dependents, has_every_parent } => {
                (matched, parents, key, children, dependents, *has_every_parent)
            }
            Branch::Part(joins, null_tables) => {
                let items = block.inputs.iter().map(|input| {
                    let mut node = input.node.clone();
                    joins.replace_with_nulls(&mut node, null_tables);
                    SelectItem::Expression { node, alias: Some(input.name.clone()) }
                });
                let select = Select {
                    items: items.collect(),
                    order_by: window.order_by.clone(),
                    ..joins.to_select()
                };
                // The definition has had to declare the tables of these inputs.
                let declared_inputs =
                    (0..block.inputs.len()).filter(|&index| !block.inputs[index].is_selected);
                return self.add_part(
                    &select,
                    &window.limits,
                    &ranked_columns,
                    &Vec::from_iter(declared_inputs),
                );
            }
        };
        let mut rows = self.compile_branch(matched, block, window)?;
        let first_parent_query = self.queries.len();
        let parents = self.compile_branch(parents, block, window)?;
        let mut parent_columns = Vec::new();
        for (index, input) in block.inputs.iter().enumerate() {
            rows.columns[index].is_nullable |= parents.columns[index].is_nullable;
            if has_every_parent && !reads_tables(&input.node, dependents) {
                let rank = ranked_columns.iter().position(|&column| column == index);
                parent_columns
                    .extend([index].into_iter().chain(rank.map(|rank| block.inputs.len() + rank)));
            } else if !input
                .node
                .list_aliases()
                .iter()
                .all(|alias| children.iter().any(|child| child.get_alias() == alias))
            {
                rows.mixed_inputs.push(index);
            }
        }
        for query in &self.queries[first_parent_query..] {
            self.check_unmatched_values(&query.plan, block, &parent_columns)?;
        }
        rows.mixed_inputs.extend(parents.mixed_inputs);
        rows.input = BlockInput::LeftJoin {
            matched: rows.input.into(),
            parents: parents.input.into(),
            key: key.clone(),
            parent_columns,
        };
        Ok(rows)
    }

    /// Adds the fields from which a device computes the first `column_count` fields after a write: their
    /// members, and for `declared_inputs` the operands that `-- inputs:` allows.
    fn add_operands(&self, plan: &mut QueryPlan, column_count: usize, declared_inputs: &[usize]) {
        let is_declared = |column: ColumnRef| {
            let mut relations = self
                .relations
                .iter()
                .filter(|relation| relation.table.name == plan.sources[column.source].table.name);
            relations
                .next()
                .is_some_and(|relation| self.definition.annotations.inputs.has_table(relation))
        };
        let operands = declared_inputs.iter().flat_map(|&field| plan.list_operands(field));
        let operands =
            operands.filter(|operand| collect_columns(operand).into_iter().all(is_declared));
        let members = (0..column_count).flat_map(|field| plan.list_members(field));
        Vec::from_iter(members.chain(operands))
            .into_iter()
            .for_each(|expr| plan.add_hidden_field(expr));
    }

    /// `select` sorts by each of `ranked_inputs`. The result does not contain `declared_inputs`.
    pub(super) fn add_part(
        &mut self,
        select: &Select,
        limits: &[Option<u32>],
        ranked_inputs: &[usize],
        declared_inputs: &[usize],
    ) -> Result<PartRows> {
        let mut query = compile_select(
            self.schema,
            &self.definition,
            select,
            None,
            &mut self.parameter_types,
            self.references,
        )?;
        let columns = query.result_table.columns.clone();
        self.add_operands(&mut query.plan, columns.len(), declared_inputs);
        let find_sort_key = |&input: &usize| {
            let is_own = |item: &OrderItem| matches!(&item.node.kind, NodeKind::Column(name) if *name[0] == *columns[input].name);
            query.plan.order[select.order_by.iter().position(is_own).expect("the part sorts by it")]
                .index
        };
        let mut part = Part {
            queries: Vec::new(),
            columns: query.plan.get_output_columns(),
            ranked_columns: ranked_inputs.iter().map(find_sort_key).collect(),
        };
        for &limit in limits {
            let mut query = query.clone();
            query.plan.name =
                format!("{}{PART_SEPARATOR}{}", query.plan.name, self.queries.len()).into();
            query.plan.limit = limit;
            part.queries.push((query.plan.name.clone(), limit));
            self.queries.push(query);
        }
        self.parts.push(part);
        Ok(PartRows {
            input: BlockInput::Part(self.parts.len() - 1),
            columns,
            mixed_inputs: Vec::new(),
        })
    }
}

fn split_joins<'a>(
    joins: Joins<'a>,
    null_tables: Vec<FromItem>,
    block: &mut LoweredBlock<'a>,
) -> Result<Branch<'a>> {
    let Some(split) = joins.split_left_join()? else { return Ok(Branch::Part(joins, null_tables)) };
    let matched = split
        .matched
        .map(|matched| split_joins(matched, null_tables.clone(), block))
        .transpose()?;
    let parents =
        split_joins(split.parents, [null_tables, split.children.clone()].concat(), block)?;
    let Some(matched) = matched else { return Ok(parents) };
    let key = split.parent_key.iter().map(|column| block.add_input(column, false)).collect();
    Ok(Branch::LeftJoin {
        matched: matched.into(),
        parents: parents.into(),
        key,
        children: split.children,
        dependents: split.dependents,
        has_every_parent: split.has_every_parent,
    })
}

fn find_constant_limit(select: &Select) -> Option<u32> {
    match (&select.limit, &select.offset) {
        (Some(Node { kind: NodeKind::Number(digits), .. }), None) => {
            digits.parse().ok().filter(|&limit| limit > 0)
        }
        _ => None,
    }
}

/// A constant LIMIT leaves `select` with its order. Any other applies again on the device.
fn take_window(select: &mut Select) -> Window {
    if let Some(limit) = find_constant_limit(select) {
        select.limit = None;
        return Window {
            order_by: std::mem::take(&mut select.order_by),
            limits: vec![Some(limit)],
        };
    }
    Window { order_by: select.order_by.clone(), limits: LIMITS.into() }
}
