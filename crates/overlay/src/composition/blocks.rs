//! Passes the changes of the parts through the clauses of each block, in SQL's order.

use muster_plan::{Block, BlockInput, Expr, Value};

use super::Result;
use super::changes::{Changes, Counter};
use super::groups::Groups;
use super::joins::Join;
use super::selection::{Distinct, Pages};
use super::tuple::{Role, Tuple};
use super::uncertainty::Uncertainty;
use super::windows::Partitions;

/// One pass through a query's blocks.
pub(super) struct Update<'a> {
    /// By part. Each is taken once.
    pub parts: Vec<Changes>,
    pub parameters: &'a [Value],
    /// The states are empty.
    pub is_first: bool,
    pub ignores_errors: bool,
    /// An output: a predicted or unknown value takes part in deciding which rows there are.
    pub is_uncertain: bool,
}

/// The state of a [`BlockInput`], whose kind decides which fields are used.
#[derive(Default)]
struct InputState {
    join: Join,
    sides: Option<Box<[InputState; 2]>>,
    branches: Vec<BlockState>,
    /// Those that the branches pass on.
    undecided_rows: Counter,
}

impl InputState {
    fn read_changes(&mut self, input: &BlockInput, update: &mut Update) -> Result<Changes> {
        let mut output = Changes::default();
        match input {
            BlockInput::Part(index) => output = std::mem::take(&mut update.parts[*index]),
            BlockInput::EmptyRow => output.added.extend(update.is_first.then(Tuple::default)),
            BlockInput::Union(blocks) => {
                self.branches.resize_with(blocks.len(), BlockState::default);
                for ((state, block), index) in self.branches.iter_mut().zip(blocks).zip(0..) {
                    for (mut tuple, is_added) in state.update_result(block, update)?.into_tuples() {
                        self.undecided_rows.count_change(tuple.is_undecided(), is_added);
                        tuple.key.insert(0, index);
                        tuple.sort_key.insert(0, index);
                        output.push_tuple(tuple, is_added);
                    }
                }
                update.is_uncertain |= self.undecided_rows.is_positive();
            }
            BlockInput::LeftJoin { matched, parents, key, parent_columns } => {
                let sides = self.sides.get_or_insert_default();
                let mut matched = sides[0].read_changes(matched, update)?;
                let mut parents = sides[1].read_changes(parents, update)?;
                let markers = [matched.take_markers(), parents.take_markers()];
                output = self.join.join_parents(matched, parents, key, parent_columns)?;
                for (side, changes) in (2..).zip(markers) {
                    for (mut tuple, is_added) in changes.into_tuples() {
                        tuple.key.push(side);
                        output.push_tuple(tuple, is_added);
                    }
                }
            }
        }
        Ok(output)
    }
}

#[derive(Default)]
pub(super) struct BlockState {
    input: InputState,
    subqueries: Vec<(BlockState, Join)>,
    groups: Groups,
    windows: Vec<Partitions>,
    distinct: Distinct,
    pub pages: Pages,
    /// Conditions and keys that have a predicted or unknown value.
    uncertain_decisions: Counter,
}

impl BlockState {
    pub fn has_more_rows(&self) -> bool {
        self.pages.has_more_rows || self.input.branches.iter().any(Self::has_more_rows)
    }

    /// Returns the changes to the result of a query, or of a subquery in FROM.
    pub fn update_result(&mut self, block: &Block, update: &mut Update) -> Result<Changes> {
        if let Some(grouping) = block.grouping.as_ref().filter(|_| update.is_first) {
            self.groups.count_outer_row(grouping, &[], true);
        }
        self.update_rows(block, false, update)?.convert_tuples(|tuple, _| {
            tuple.select_columns(&block.columns, update.parameters).map(Some)
        })
    }

    /// Evaluates every clause but the select list.
    fn update_rows(
        &mut self,
        block: &Block,
        is_scalar: bool,
        update: &mut Update,
    ) -> Result<Changes> {
        let parameters = update.parameters;
        let mut changes = self.read_input(block, update)?;
        changes = self.filter_tuples(&block.filter, changes, parameters)?;
        if let Some(grouping) = &block.grouping {
            changes = self.mark_uncertain_keys(&grouping.keys, changes, parameters)?;
            self.groups.ignores_errors = update.ignores_errors;
            changes = self.groups.apply_changes(grouping, changes, parameters)?;
            if update.ignores_errors {
                let mark = |tuple, _| Ok(Some(Tuple { ignores_errors: true, ..tuple }));
                changes = changes.convert_tuples(mark)?;
            }
            changes = self.filter_tuples(&grouping.having, changes, parameters)?;
        }
        self.windows.resize_with(block.windows.len(), Partitions::default);
        for (index, window) in block.windows.iter().enumerate() {
            changes = self.mark_uncertain_keys(&window.partition, changes, parameters)?;
            changes = self.windows[index].apply_changes(window, changes, parameters)?;
        }
        let range = block.get_row_range(parameters)?;
        let selects_rows = !block.distinct.is_empty() || range != (0..usize::MAX);
        let mut markers = changes.take_markers().convert_tuples(|tuple, _| {
            let is_undecided = tuple.is_undecided();
            Ok(is_undecided.then(|| if selects_rows { tuple.create_wildcard() } else { tuple }))
        })?;
        if let Some(tuple) = changes.added.first() {
            self.pages.has_computed_order = has_computed_order(block, tuple.values.len());
        }
        changes = changes.convert_tuples(|tuple, is_added| {
            let position = tuple.encode_order(&block.order, parameters)?;
            // Ties keep their present order.
            let sort_key = [&position.sort_key[..], &tuple.sort_key].concat();
            let uncertainty = tuple.uncertainty.max(position.uncertainty);
            // The page of a scalar subquery marks its only row if another may precede it.
            let doubt = if is_scalar { tuple.presence } else { uncertainty.max(tuple.presence) };
            if selects_rows && doubt == Uncertainty::Unknown {
                markers.push_tuple(tuple.create_wildcard(), is_added);
            }
            Ok(Some(Tuple { sort_key, uncertainty, ..tuple }))
        })?;
        if !block.distinct.is_empty() {
            changes = self.mark_uncertain_keys(&block.distinct, changes, parameters)?;
            changes = self.distinct.apply_changes(block, changes, parameters)?;
        }
        if range != (0..usize::MAX) {
            changes = self.pages.apply_changes(&range, is_scalar, changes);
        }
        update.is_uncertain |= self.uncertain_decisions.is_positive()
            || self.groups.has_undecided_input()
            || self.windows.iter().any(Partitions::has_undecided_member)
            || self.pages.is_uncertain();
        changes.removed.extend(markers.removed);
        changes.added.extend(markers.added);
        Ok(changes)
    }

    /// The input of `block`, with the columns of its subqueries.
    fn read_input(&mut self, block: &Block, update: &mut Update) -> Result<Changes> {
        let mut changes =
            self.input.read_changes(&block.input, update)?.convert_tuples(|tuple, _| {
                let is_read = tuple.role != Role::Former
                    || block.grouping.is_some()
                    || !block.windows.is_empty();
                // A row with an unknown link can belong to any outer row. No row refers to a new key.
                let is_unlinked = block.outer_key.iter().any(|column| {
                    tuple.values[*column] == Value::Unknown
                        && !(tuple.is_row() && tuple.new_key_columns.contains(column))
                });
                let (outer_key, role) = match is_unlinked {
                    true => (Vec::new(), Role::Undecided),
                    false => (tuple.encode_columns(&block.outer_key), tuple.role),
                };
                let ignores_errors = update.ignores_errors;
                Ok(is_read.then_some(Tuple { outer_key, role, ignores_errors, ..tuple }))
            })?;
        self.subqueries.resize_with(block.subqueries.len(), Default::default);
        for ((state, join), subquery) in self.subqueries.iter_mut().zip(&block.subqueries) {
            if let Some(grouping) = &subquery.block.grouping {
                changes = changes.convert_tuples(|tuple, is_added| {
                    state.groups.count_outer_row(
                        grouping,
                        &tuple.encode_columns(&subquery.key),
                        is_added,
                    );
                    Ok(Some(tuple))
                })?;
            }
            let results = state.update_rows(&subquery.block, true, update)?;
            changes = join.append_subquery(subquery, changes, results, update.parameters)?;
        }
        Ok(changes)
    }

    /// Keeps the tuples for which `condition` is true or uncertain.
    fn filter_tuples(
        &mut self,
        condition: &Option<Expr>,
        changes: Changes,
        parameters: &[Value],
    ) -> Result<Changes> {
        let Some(condition) = condition else { return Ok(changes) };
        changes.convert_tuples(|mut tuple, is_added| {
            let cell = tuple.evaluate(condition, parameters)?;
            let uncertainty = cell.get_uncertainty();
            self.uncertain_decisions
                .count_change(uncertainty.is_uncertain() && tuple.is_row(), is_added);
            let is_true = cell.value == Value::Bool(true);
            let is_kept = is_true || uncertainty.is_uncertain();
            tuple.is_unproven |= !is_true && tuple.is_pending;
            // A tuple that stays against its prediction counts as neither present nor absent.
            tuple.doubt_presence(if is_true { uncertainty } else { Uncertainty::Unknown });
            Ok(is_kept.then_some(tuple))
        })
    }

    fn mark_uncertain_keys(
        &mut self,
        keys: &[Expr],
        changes: Changes,
        parameters: &[Value],
    ) -> Result<Changes> {
        changes.convert_tuples(|mut tuple, is_added| {
            if tuple.is_pending {
                tuple.uncertainty.raise_to(tuple.encode_key(keys, parameters)?.1);
            }
            let is_uncertain = tuple.uncertainty.is_uncertain() && tuple.is_row();
            self.uncertain_decisions.count_change(is_uncertain, is_added);
            Ok(Some(tuple))
        })
    }
}

/// Whether the order of `block`, whose tuples have `column_count` values, reads one of several rows.
fn has_computed_order(block: &Block, column_count: usize) -> bool {
    let subquery_columns = block.subqueries.iter().map(|subquery| subquery.block.columns.len());
    let aggregate_count = block.grouping.as_ref().map_or(0, |grouping| grouping.aggregates.len());
    let input_count = match &block.input {
        BlockInput::Union(blocks) if blocks.iter().any(|block| block.grouping.is_some()) => 0,
        _ => column_count - subquery_columns.sum::<usize>() - aggregate_count - block.windows.len(),
    };
    let is_computed =
        |expr: &Expr| matches!(expr, Expr::Column(column) if column.column >= input_count);
    block.order.iter().any(|item| item.expr.contains(is_computed))
}
