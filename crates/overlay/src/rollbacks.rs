//! The columns whose values a set of rejections changes.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use muster_plan::{Action, Value};

use crate::MutationId;
use crate::compiled::CompiledQuery;
use crate::log::Log;
use crate::mutation::{LoggedMutation, Write};
use crate::tables::{Datum, Image, Presence, RowId, UNKNOWN_DATUM};

#[derive(Clone, Default)]
pub(crate) struct Rollbacks {
    /// `None` stands for the row's existence.
    rows: HashMap<RowId, HashSet<Option<usize>>>,
    /// As `rows`, for writes that the query had confirmed before a restore. Their rejection changes
    /// values, but removes a row no more than another writer's change does.
    confirmed_rows: HashMap<RowId, HashSet<Option<usize>>>,
    /// What the writes alone said about each row that a rejected one wrote, before the rollback.
    former_images: HashMap<RowId, Image>,
    /// For a column that the writes only add to, the sum that the rejected ones added, and zero.
    increments: HashMap<(RowId, usize), [Value; 2]>,
    /// The rejected mutations.
    pub mutations: Vec<Arc<LoggedMutation>>,
    /// The mutations that were rejected earlier, and whose values the images of `mutations` can have.
    pub earlier_mutations: Vec<Arc<LoggedMutation>>,
}

/// Returns the entry of [`Rollbacks::increments`] for the mutations `ids` that write `row`.
fn sum_increments(
    log: &Log,
    (row, column): (&RowId, usize),
    ids: &[MutationId],
    rejected_ids: &HashSet<&MutationId>,
) -> Option<[Value; 2]> {
    let mut increment = None;
    for mutation in ids.iter().filter_map(|&id| log.get_mutation(id)) {
        let writes = mutation.writes.iter_row(row);
        for write in
            writes.filter(|write| write.assignments.iter().any(|assignment| assignment.0 == column))
        {
            let zero = write.find_increment_zero(column)?;
            if rejected_ids.contains(&mutation.id) {
                let [sum, _] = increment.get_or_insert([zero.clone(), zero]);
                *sum = write.evaluate_from_rows(column, |_, _| Datum::new(sum.clone(), 0))?.value;
            }
        }
    }
    increment
}

/// Whether a write to `row` after mutation `id` assigns `column` without reading the row.
fn is_overwritten(log: &Log, row: &RowId, column: usize, id: MutationId) -> bool {
    let rebase = log.get_range(id).rebase;
    let ids = log.get_write_ids(row, id).iter().filter(|id| !rebase.rolled_back_ids.contains(id));
    let writes =
        ids.filter_map(|&id| log.get_mutation(id)).flat_map(|later| later.writes.iter_row(row));
    let mut assignments = writes.flat_map(|write| &write.assignments);
    assignments.any(|(candidate, value)| *candidate == column && value.is_some())
}

/// Whether `write` of mutation `id` deletes a row that was already absent on the device.
fn is_repeated_deletion(log: &Log, write: &Write, id: MutationId) -> bool {
    let image = log.get_mutation(id).and_then(|mutation| mutation.images.get(&write.row));
    write.action == Action::Delete
        && image.is_some_and(|image| image.presence == Presence::Absent)
        && log.iter_rollbacks(&write.row, &log.get_range(0)).all(|other| other.id >= id)
}

impl Rollbacks {
    /// What the mutations `rejected_ids` assigned, and what later ones computed from that.
    pub fn new(log: &Log, rejected_ids: &[MutationId]) -> Self {
        let mut rollbacks = Self::default();
        rollbacks.add_rejections(log, rejected_ids);
        rollbacks
    }

    pub fn with_confirmed(self, confirmed: Rollbacks) -> Self {
        Self { confirmed_rows: confirmed.rows, ..self }
    }

    /// Whether a shown value of `column` may be that of a rejected write.
    pub fn changes_value(&self, row: &RowId, column: usize) -> bool {
        self.has_column(row, column)
            || self.confirmed_rows.get(row).is_some_and(|columns| columns.contains(&Some(column)))
    }

    pub fn merge(&mut self, other: &Rollbacks) {
        self.mutations.extend_from_slice(&other.mutations);
        self.earlier_mutations.extend_from_slice(&other.earlier_mutations);
        for (row, columns) in &other.confirmed_rows {
            self.confirmed_rows.entry(row.clone()).or_default().extend(columns);
        }
        self.increments.retain(|(row, column), _| !other.has_column(row, *column));
        for (row, columns) in &other.rows {
            self.rows.entry(row.clone()).or_default().extend(columns);
        }
        for (row, image) in &other.former_images {
            self.former_images.entry(row.clone()).or_insert_with(|| image.clone());
        }
    }

    fn add_rejections(&mut self, log: &Log, rejected_ids: &[MutationId]) {
        let Some(&first_id) = rejected_ids.iter().min() else { return };
        let rejected = rejected_ids.iter().filter_map(|&id| log.get_mutation(id));
        self.mutations.extend(rejected.clone().cloned());
        let decided_id =
            rejected.clone().map(|rejected| rejected.decided_id).min().unwrap_or(first_id);
        let earlier_ids =
            log.list_rejections_after(decided_id).into_iter().filter(|&id| id < first_id);
        self.earlier_mutations.extend(earlier_ids.filter_map(|id| log.get_mutation(id).cloned()));
        let mut last_ids = HashMap::<_, MutationId>::default();
        for (id, write) in
            rejected.flat_map(|item| item.writes.iter().map(|write| (item.id, write)))
        {
            if write.action != Action::Update && !is_repeated_deletion(log, write, id) {
                self.rows.entry(write.row.clone()).or_default().insert(None);
            }
            for &(column, _) in &write.assignments {
                let last_id = last_ids.entry((&write.row, column)).or_default();
                *last_id = id.max(*last_id);
            }
        }
        // A write that overwrites the last rejected value overwrites the earlier ones too.
        for ((row, column), last_id) in last_ids {
            if !is_overwritten(log, row, column, last_id) {
                self.add_column(row, column);
            }
        }
        let rebase = log.get_range(0).rebase;
        let new_ids: HashSet<&MutationId> = rejected_ids.iter().collect();
        for (row, columns) in &self.rows {
            let mut ids = log.get_write_ids(row, first_id - 1).to_vec();
            ids.retain(|id| new_ids.contains(id) || !rebase.rolled_back_ids.contains(id));
            self.increments.extend(columns.iter().flatten().filter_map(|&column| {
                Some(((row.clone(), column), sum_increments(log, (row, column), &ids, &new_ids)?))
            }));
            let writes = ids
                .iter()
                .filter_map(|&id| log.get_mutation(id))
                .flat_map(|item| item.writes.iter_row(row));
            let image = self.former_images.entry(row.clone()).or_default();
            writes.for_each(|write| write.apply_to_image(image));
        }
        // A mutation that reads none of these rows differs only through earlier rejections.
        let rejected = rejected_ids.iter().filter_map(|&id| log.get_mutation(id));
        let mut affected_rows: HashSet<&RowId> =
            rejected.flat_map(|item| item.iter_written_rows()).collect();
        let mut mutations =
            Vec::from_iter(rebase.mutations.iter().filter(|mutation| *mutation.0 > first_id));
        mutations.sort_unstable_by_key(|mutation| mutation.0);
        for (&id, rebased) in mutations {
            let Some(stored) = log.get_mutation(id) else { continue };
            if !stored.iter_rows().any(|row| affected_rows.contains(row)) {
                continue;
            }
            affected_rows.extend(stored.iter_written_rows().chain(rebased.iter_written_rows()));
            // Without the rejected writes, a condition or a conflict can select other rows.
            let rows = HashSet::from_iter(rebased.iter_written_rows());
            let pairs = rows
                .into_iter()
                .flat_map(|row| rebased.writes.iter_row(row).zip(stored.writes.iter_row(row)));
            for (write, stored_write) in pairs {
                let [new, old] = [(rebased, write), (stored, stored_write)].map(|(item, write)| {
                    let mut image = item.images.get(&write.row).cloned().unwrap_or_default();
                    write.apply_to_image(&mut image);
                    image
                });
                // An earlier rejection has taken the row away.
                if new.presence == Presence::Absent && !self.has_replacement(&write.row) {
                    continue;
                }
                for &(column, _) in &write.assignments {
                    if new.get_value(column) != old.get_value(column) {
                        self.add_column(&write.row, column);
                    }
                }
            }
        }
    }

    fn add_column(&mut self, row: &RowId, column: usize) {
        self.rows.entry(row.clone()).or_default().insert(Some(column));
    }

    pub fn has_column(&self, row: &RowId, column: usize) -> bool {
        self.rows.get(row).is_some_and(|columns| columns.contains(&Some(column)))
    }

    /// Whether an insertion or a deletion of `row` is rolled back.
    pub fn has_replacement(&self, row: &RowId) -> bool {
        self.rows.get(row).is_some_and(|columns| columns.contains(&None))
    }

    pub fn iter_columns(&self, row: &RowId) -> impl Iterator<Item = usize> {
        self.rows.get(row).into_iter().flatten().flatten().copied()
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = &RowId> {
        self.rows.keys()
    }

    /// What the writes alone said about `column` of `row`, if the rollbacks change it.
    pub fn find_former_datum(&self, row: &RowId, column: usize) -> Option<&Datum> {
        let image = self.former_images.get(row);
        self.has_column(row, column)
            .then(|| image.map_or(&UNKNOWN_DATUM, |image| image.get_datum(column)))
    }

    pub fn find_increment(&self, row: &RowId, column: usize) -> Option<&[Value; 2]> {
        self.increments.get(&(row.clone(), column))
    }

    /// Whether `row` existed only through a rolled-back insert.
    pub fn has_insertion(&self, row: &RowId) -> bool {
        self.has_replacement(row)
            && self
                .former_images
                .get(row)
                .is_some_and(|former_image| former_image.presence == Presence::Present)
    }

    /// Whether the rollbacks change something in `row` that decides which rows match `query`.
    pub fn changes_predicate(&self, query: &CompiledQuery, row: &RowId) -> bool {
        query.iter_sources(row.table).any(|source| {
            self.has_replacement(row)
                || query.iter_predicate_columns(source).any(|column| self.has_column(row, column))
        })
    }
}
