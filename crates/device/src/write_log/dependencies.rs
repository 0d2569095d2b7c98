//! Which pending mutations rest on a value that an earlier one has assigned.
//!
//! A mutation depends on an earlier one if its guard compares an argument with a column that the
//! earlier one assigned in that row: the application has read the argument from the predicted row.
//! Everything here follows from the stored mutations, so a store of any version has dependencies.
//! Two statements count as having the same row unless their rows are known to be different, so a
//! mutation that has lost its images loses no dependency.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::HashMap;
use muster_overlay::{Mutation, MutationImages};
use muster_plan::{
    Action, DefinitionId, ExpandedWrite, Expr, MutationPlan, Name, Operand, ROW_SET, RowCount,
    StatementOutline, Table, Value,
};
use muster_protocol::ShownRow;

use super::column_logs::{ColumnLog, Writer};
use super::row_selectors::{Call, RowKey, RowSelector, is_relation_of};
use super::writer_chains::{ChainPrefix, ColumnWriters, WriterChains};
use crate::MutationId;

#[derive(Default)]
pub(super) struct Dependencies {
    outlines: HashMap<DefinitionId, Arc<[StatementOutline]>>,
    /// Each table that a mutation has written.
    tables: Vec<TableWriters>,
    by_mutation: BTreeMap<MutationId, Vec<MutationId>>,
    /// For a mutation that does not list all its dependencies, the last of the others.
    awaited_ids: BTreeMap<MutationId, MutationId>,
    rejected_ids: BTreeSet<MutationId>,
    chains: WriterChains,
    /// The mutations whose guards may rest on what a function or a trigger assigns.
    pub unshown_guard_ids: BTreeSet<MutationId>,
}

struct TableWriters {
    table: Table,
    updated_columns: Vec<Name>,
    rows: HashMap<RowKey, RowWriters>,
    logs: BTreeMap<(Name, WriterKind), ColumnLog>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum WriterKind {
    /// It is also in [`TableWriters::rows`].
    Keyed,
    KeylessUpdate,
    KeylessUpsert,
    KeylessInsert,
}

#[derive(Default)]
struct RowWriters {
    /// The last insert, with its plan and statement index.
    insert: Option<(MutationId, Arc<MutationPlan>, usize)>,
    updates: Vec<(Name, ColumnWriters)>,
}

impl Dependencies {
    /// Mutations are added in order. One does not rest on the rejected ones up to `decided_id`.
    /// `has_unshown_images` says that the application may not have had the rows of `images`.
    pub fn add_mutation(
        &mut self,
        mutation: &Mutation,
        images: &MutationImages,
        decided_id: MutationId,
        has_unshown_images: bool,
    ) {
        let Mutation { id, plan, .. } = mutation;
        let create_outlines = || {
            plan.statements
                .iter()
                .map(|statement| statement.create_outline(&plan.parameters))
                .collect()
        };
        // The plans of transactions have no bound.
        let outlines = match plan.is_transaction() {
            true => create_outlines(),
            false => self.outlines.entry(plan.id).or_insert_with(create_outlines).clone(),
        };
        let calls = (plan.statements.iter().zip(outlines.iter()))
            .map(|(statement, outline)| Call { mutation, statement, outline, images });
        let shown_images = if has_unshown_images { &MutationImages::default() } else { images };
        if calls.clone().any(|call| Call { images: shown_images, ..call }.has_unshown_guard()) {
            self.unshown_guard_ids.insert(*id);
        }
        let mut earlier_ids = Vec::new();
        calls.clone().for_each(|call| self.add_reader(&call, decided_id, &mut earlier_ids));
        earlier_ids.retain(|earlier_id| {
            *earlier_id > decided_id || !self.rejected_ids.contains(earlier_id)
        });
        earlier_ids.sort_unstable();
        earlier_ids.dedup();
        if !earlier_ids.is_empty() {
            self.by_mutation.insert(*id, earlier_ids);
        }
        let counts = Vec::from_iter(self.tables.iter().map(|table| table.updated_columns.len()));
        let Some(ExpandedWrite { plan, parameters, origins }) =
            plan.expand_elements(&mutation.parameters)
        else {
            return calls
                .enumerate()
                .for_each(|(index, call)| self.add_writer(&call, index, &counts));
        };
        // Each element writes its own row.
        let mutation = &Mutation { id: *id, plan: plan.into(), parameters };
        for (index, (statement, origin)) in mutation.plan.statements.iter().zip(origins).enumerate()
        {
            self.add_writer(
                &Call { mutation, statement, outline: &outlines[origin], images },
                index,
                &counts,
            );
        }
    }

    /// Adds the writers of the columns that the guard of `call` compares to `earlier_ids`.
    fn add_reader(
        &mut self,
        call: &Call,
        decided_id: MutationId,
        earlier_ids: &mut Vec<MutationId>,
    ) {
        let id = call.mutation.id;
        let tables = Vec::from_iter(self.tables.iter().map(|table| &table.table));
        let mut reads = Vec::new();
        let relations = call.outline.relations.iter().enumerate();
        for (index, relation) in relations
            .filter(|(_, item)| item.compared_columns.len() + item.indirect_columns.len() > 0)
        {
            // Only the server knows which values it shows.
            let is_indirect = call.statement.may_read_indirectly(&relation.table_name);
            for (table_index, table) in tables.iter().enumerate() {
                if is_indirect {
                    reads.push((table_index, None, Arc::default()));
                } else if is_relation_of(relation, &table.name) {
                    let selector = Arc::new(call.select_guard_rows(index, table, &tables));
                    reads.push((table_index, Some(relation), selector));
                }
            }
        }
        let mut awaited_id = None;
        for (table_index, relation, selector) in reads {
            let TableWriters { updated_columns, rows, logs, .. } = &mut self.tables[table_index];
            // The table's own name stands for its whole row.
            let is_compared = |name: &Name| {
                relation.is_none_or(|relation| {
                    let mut names =
                        relation.compared_columns.iter().chain(&relation.indirect_columns);
                    names.any(|candidate| {
                        candidate == name || *candidate == relation.alias && **name != *ROW_SET
                    })
                })
            };
            if let Some(writers) = selector.key.as_ref().and_then(|key| rows.get(key)) {
                earlier_ids.extend(writers.iter_ids(is_compared));
                for prefix in writers.iter_prefixes(is_compared) {
                    earlier_ids.extend(self.chains.add_dependent(id, prefix, decided_id));
                    awaited_id = awaited_id.max(Some(prefix.last_id));
                }
            }
            for ((_, kind), log) in logs.iter_mut().filter(|((name, _), _)| is_compared(name)) {
                let may_have_row = match kind {
                    WriterKind::Keyed => selector.key.is_none(),
                    WriterKind::KeylessUpdate | WriterKind::KeylessUpsert => true,
                    WriterKind::KeylessInsert => {
                        selector.key.is_none() || selector.is_key_predicted
                    }
                };
                if may_have_row {
                    let (ids, rejected_ids) = ((id, decided_id), &self.rejected_ids);
                    let last_id =
                        log.add_reader(ids, &selector, updated_columns, rejected_ids, earlier_ids);
                    awaited_id = awaited_id.max(last_id);
                }
            }
        }
        let awaited_id = awaited_id.max(self.awaited_ids.get(&id).copied());
        self.awaited_ids.extend(awaited_id.map(|awaited_id| (id, awaited_id)));
    }

    /// `index` is that of the statement of `call`. `updated_counts` has the number of updated columns of
    /// each table before its mutation.
    fn add_writer(&mut self, call: &Call, index: usize, updated_counts: &[usize]) {
        let (id, statement) = (call.mutation.id, call.statement);
        let Some(table) = statement.get_table() else { return };
        let position = self.tables.iter().position(|candidate| candidate.table.name == table.name);
        let position = position.unwrap_or_else(|| {
            let (updated_columns, rows, logs) = Default::default();
            self.tables.push(TableWriters { table: table.clone(), updated_columns, rows, logs });
            self.tables.len() - 1
        });
        let TableWriters { updated_columns, rows, logs, .. } = &mut self.tables[position];
        let is_insert = statement.action == Action::Insert;
        let updated_column_count = updated_counts.get(position).copied().unwrap_or(0);
        let mut add_to_log =
            |name: &Name, keyless_kind, selector: &Arc<RowSelector>, is_decisive| {
                let kind = if selector.key.is_some() { WriterKind::Keyed } else { keyless_kind };
                let writer = Writer {
                    id,
                    selector: selector.clone(),
                    is_decisive,
                    is_insert,
                    is_new_row: keyless_kind == WriterKind::KeylessInsert,
                    updated_column_count,
                };
                logs.entry((name.clone(), kind)).or_default().writers.push(writer);
            };
        let is_rejected = self.rejected_ids.contains(&id);
        if is_insert {
            let selector = Arc::new(call.select_inserted_row(table));
            // A key that the statement assigns can be any row's, unlike one that the server generates.
            let is_assigned =
                |&index: &usize| call.outline.assigned_columns.contains(&table.columns[index].name);
            let kind = match selector.key.is_none()
                && table.key.iter().all(is_assigned)
                && statement.element_source.is_some()
            {
                true => WriterKind::KeylessUpsert,
                false => WriterKind::KeylessInsert,
            };
            for name in statement.iter_inserted_columns().chain([&ROW_SET.into()]) {
                add_to_log(name, kind, &selector, false);
            }
            let writers = selector.key.clone().map(|key| rows.entry(key).or_default());
            if let Some(writers) = writers.filter(|writer| !is_rejected || writer.insert.is_none())
            {
                writers.insert = Some((id, call.mutation.plan.clone(), index));
            }
        } else if statement.action == Action::Delete {
            let selector = Arc::new(call.select_target_rows(table));
            add_to_log(&ROW_SET.into(), WriterKind::KeylessUpdate, &selector, false);
        }
        if call.outline.updated_columns.is_empty() {
            return;
        }
        let selector = Arc::new(call.select_target_rows(table));
        // A statement that need not find a row can be accepted without having replaced the value.
        let needs_row = statement.row_count != Some(RowCount::Any);
        for name in call.outline.updated_columns.iter().chain(&statement.generated_columns) {
            if !updated_columns.contains(name) {
                updated_columns.push(name.clone());
            }
            // A mutation that is rejected with the earlier ones stands for them. If its guard has an
            // alternative, it can be applied without them.
            let is_compared =
                |operand: &Operand| operand.name == *name && operand.relations.contains(&0);
            let mut comparisons = call.outline.comparisons.iter();
            let is_decisive = needs_row
                && comparisons.any(|comparison| {
                    comparison.is_decisive() && comparison.operands.iter().any(is_compared)
                });
            let is_single = statement.row_count.is_none();
            let kind =
                if is_insert { WriterKind::KeylessUpsert } else { WriterKind::KeylessUpdate };
            add_to_log(name, kind, &selector, is_decisive && is_single);
            let Some(key) = &selector.key else { continue };
            let is_unknown = |expr: &Expr| matches!(expr, Expr::Literal(Value::Unknown, _));
            let mut values = statement.assignments.iter().enumerate();
            let is_replaced = needs_row
                && statement.conflict.is_none()
                && values.any(|(index, (column, expr))| {
                    let expr = statement.find_prediction(index).unwrap_or(expr);
                    table.columns[*column].name == *name
                        && !expr.has_column()
                        && !expr.contains(is_unknown)
                });
            let writers = rows.entry(key.clone()).or_default().get_column_writers(name);
            if !is_rejected && (is_decisive || is_replaced) {
                *writers = ColumnWriters::default();
            }
            writers.listed_ids.push(id);
            self.chains.extend_prefix(writers, &self.rejected_ids);
        }
    }

    pub fn add_rejection(&mut self, id: MutationId) {
        self.rejected_ids.insert(id);
        self.chains.add_rejection(id);
    }

    /// For a rejected mutation that may have expired from the store.
    pub fn add_rejected_dependency(&mut self, id: MutationId, rejected_id: MutationId) {
        self.rejected_ids.insert(rejected_id);
        self.add_dependency(id, rejected_id);
    }

    fn add_dependency(&mut self, id: MutationId, earlier_id: MutationId) {
        let earlier_ids = self.by_mutation.entry(id).or_default();
        if let Err(index) = earlier_ids.binary_search(&earlier_id) {
            earlier_ids.insert(index, earlier_id);
        }
    }

    /// Each `(mutation, one of rejected_ids that it may rest on)` of the mutations after `watermark`.
    pub fn list_dependents(
        &mut self,
        watermark: MutationId,
        rejected_ids: &[MutationId],
    ) -> Vec<(MutationId, MutationId)> {
        let mut unlisted = Vec::new();
        for TableWriters { logs, updated_columns, .. } in &mut self.tables {
            for log in logs.values_mut() {
                unlisted.extend(log.list_rejections(watermark, rejected_ids, updated_columns));
            }
        }
        unlisted.into_iter().for_each(|(id, earlier_id)| self.add_dependency(id, earlier_id));
        let dependents = self.by_mutation.range(watermark + 1..).flat_map(|(&id, earlier_ids)| {
            let rejected = earlier_ids
                .iter()
                .filter(|earlier_id| rejected_ids.binary_search(earlier_id).is_ok());
            rejected.map(move |&rejected| (id, rejected))
        });
        dependents
            .chain(self.chains.list_dependents(watermark, rejected_ids, &self.by_mutation))
            .collect()
    }

    /// The first of `ids` that cannot be pushed until the device has verdicts after `watermark`.
    pub fn find_deferred_id(
        &self,
        ids: RangeInclusive<MutationId>,
        watermark: MutationId,
    ) -> Option<MutationId> {
        let awaited_ids = self.awaited_ids.range(ids.start()..);
        let mut awaited_ids = awaited_ids.take_while(|(id, _)| ids.contains(id));
        awaited_ids.find(|(_, awaited_id)| **awaited_id > watermark).map(|(&id, _)| id)
    }

    /// Those dependencies of `id` that are rejected, or have no verdict at `watermark`.
    pub fn iter_open(
        &self,
        id: MutationId,
        watermark: MutationId,
    ) -> impl Iterator<Item = MutationId> {
        let earlier_ids = self.by_mutation.get(&id).into_iter().flatten().copied();
        earlier_ids.filter(move |earlier_id| {
            *earlier_id > watermark || self.rejected_ids.contains(earlier_id)
        })
    }

    /// The rows with which the server tells whether a guard depends on mutation `id`.
    pub fn list_shown_rows(&self, id: MutationId) -> Vec<ShownRow> {
        let mut rows = Vec::new();
        for TableWriters { table, logs, updated_columns, .. } in &self.tables {
            for selector in logs.values().flat_map(|log| log.iter_compared_rows(id)) {
                let row = selector
                    .describe_row(table, updated_columns)
                    .filter(|item| !item.values.is_empty() && !rows.contains(item));
                rows.extend(row);
            }
        }
        rows
    }

    pub fn clear_mutations(&mut self) {
        *self = Self { outlines: std::mem::take(&mut self.outlines), ..Self::default() };
    }
}

impl RowWriters {
    fn get_column_writers(&mut self, name: &Name) -> &mut ColumnWriters {
        let position =
            self.updates.iter().position(|(candidate, _)| candidate == name).unwrap_or_else(|| {
                self.updates.push((name.clone(), ColumnWriters::default()));
                self.updates.len() - 1
            });
        &mut self.updates[position].1
    }

    fn iter_ids(
        &self,
        is_compared: impl Fn(&Name) -> bool + Copy,
    ) -> impl Iterator<Item = MutationId> {
        let insert = self.insert.iter().filter(move |(_, plan, index)| {
            plan.statements[*index].iter_inserted_columns().any(is_compared)
        });
        let updates = self.iter_columns(is_compared).flat_map(|column| &column.listed_ids);
        insert.map(|(id, ..)| id).chain(updates).copied()
    }

    fn iter_prefixes(
        &self,
        is_compared: impl Fn(&Name) -> bool,
    ) -> impl Iterator<Item = ChainPrefix> {
        self.iter_columns(is_compared).filter_map(|column| column.prefix)
    }

    fn iter_columns(
        &self,
        is_compared: impl Fn(&Name) -> bool,
    ) -> impl Iterator<Item = &ColumnWriters> {
        self.updates.iter().filter(move |(name, _)| is_compared(name)).map(|(_, writers)| writers)
    }
}
