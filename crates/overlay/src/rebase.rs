//! Removes the effects of rejected mutations from the images of later ones.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashMap;
use muster_plan::Action;

use crate::MutationId;
use crate::mutation::{LoggedMutation, Write};
use crate::tables::{ANY_ORDINAL, Datum, Image, Presence, RowId, is_unknown};

/// The log as it would be without some rejected mutations.
#[derive(Default)]
pub(crate) struct Rebase {
    pub rolled_back_ids: BTreeSet<MutationId>,
    /// The mutations whose images differ from the stored ones.
    pub mutations: HashMap<MutationId, Arc<LoggedMutation>>,
}

/// The part of a row that a rolled-back mutation affected, directly or through later assignments.
#[derive(Default)]
struct Correction {
    image: Image,
    columns: BTreeSet<usize>,
    /// The part of `columns` that no later write has replaced.
    restored_columns: BTreeSet<usize>,
    replaces_row: bool,
    rejected_id: MutationId,
}

impl Rebase {
    /// `mutations` is the log in order, from the first of `rolled_back_ids`.
    pub fn new<'a>(
        rolled_back_ids: BTreeSet<MutationId>,
        mutations: impl Iterator<Item = &'a Arc<LoggedMutation>>,
    ) -> Self {
        let mut rebase = Self { rolled_back_ids, mutations: HashMap::default() };
        let mut corrections: HashMap<RowId, Correction> = HashMap::default();
        let mut rolled_back: Vec<&LoggedMutation> = Vec::new();
        for stored in mutations {
            let mut images = None;
            let mut rejected_id = 0;
            for row in stored.iter_rows() {
                let Some(correction) = corrections.get(row) else { continue };
                if correction.rejected_id <= stored.decided_id {
                    // The device knew of the rejection when it took this image and every later one.
                    corrections.remove(row);
                    continue;
                }
                rejected_id = rejected_id.max(correction.rejected_id);
                let image = images
                    .get_or_insert_with(|| stored.images.clone())
                    .entry(row.clone())
                    .or_default();
                if stored.late_rows.get(row).is_none_or(|&id| id < correction.rejected_id) {
                    correction.apply(image);
                }
            }
            // A rolled-back write may have taken a row out of a lookup before it was stored.
            let has_incomplete_lookups = !stored.complete_lookups.is_empty()
                && rolled_back.iter().any(|earlier| {
                    earlier.id > stored.decided_id
                        && earlier.writes.iter().any(|write| {
                            !stored.images.contains_key(&write.row)
                                || restores_unknown_value(earlier, write)
                        })
                });
            let rebased = images
                .or_else(|| has_incomplete_lookups.then(|| stored.images.clone()))
                .map(|images| {
                    let mut rebased = stored.with_images(images);
                    rebased.complete_lookups.retain(|_| !has_incomplete_lookups);
                    Arc::new(rebased)
                });
            let is_rolled_back = rebase.rolled_back_ids.contains(&stored.id);
            if is_rolled_back {
                rolled_back.push(stored);
                record_corrections(
                    &mut corrections,
                    rebased.as_ref().unwrap_or(stored),
                    stored.id,
                    true,
                );
            } else if let Some(rebased) = rebased {
                record_corrections(&mut corrections, &rebased, rejected_id, false);
                rebase.mutations.insert(stored.id, rebased);
            }
        }
        rebase
    }
}

/// Whether the rollback of `write` leaves a column of its row unknown.
fn restores_unknown_value(mutation: &LoggedMutation, write: &Write) -> bool {
    let image = mutation.images.get(&write.row);
    let is_restored_unknown =
        |column: usize| image.is_none_or(|image| is_unknown(image.get_value(column)));
    write.action == Action::Update
        && write.assignments.iter().any(|(column, _)| is_restored_unknown(*column))
}

fn record_corrections(
    corrections: &mut HashMap<RowId, Correction>,
    mutation: &LoggedMutation,
    rejected_id: MutationId,
    is_rolled_back: bool,
) {
    for row in mutation.iter_written_rows() {
        let correction = corrections.entry(row.clone()).or_default();
        correction.image = mutation.images.get(row).cloned().unwrap_or_default();
        correction.rejected_id = correction.rejected_id.max(rejected_id);
    }
    for write in &mutation.writes {
        let correction = corrections.entry(write.row.clone()).or_default();
        correction.columns.extend(write.assignments.iter().map(|(column, _)| column));
        correction.replaces_row |= write.action != Action::Update;
        if !is_rolled_back {
            write.apply_to_image(&mut correction.image);
            let constants = write.assignments.iter().filter(|(_, value)| value.is_some());
            correction
                .restored_columns
                .retain(|restored| constants.clone().all(|(column, _)| column != restored));
        } else if write.action == Action::Delete {
            correction
                .restored_columns
                .extend(correction.image.iter_known().map(|(column, _)| column));
        } else if write.action == Action::Update {
            correction.restored_columns.extend(write.assignments.iter().map(|(column, _)| column));
        } else if correction.image.presence == Presence::Unknown {
            correction.image.presence = Presence::Absent;
            write
                .iter_key_columns()
                .for_each(|(column, value)| correction.image.set_value(column, value.clone()));
        }
    }
}

impl Correction {
    fn apply(&self, image: &mut Image) {
        if self.replaces_row {
            *image = self.image.clone();
        } else {
            for &column in &self.columns {
                image.set_datum(column, self.image.get_datum(column).clone());
            }
        }
        // A later query may reflect the write that assigned a value, and then it is no constant.
        for &column in &self.columns {
            let datum = image.get_datum(column).clone();
            if datum.ordinal == ANY_ORDINAL {
                image.set_datum(column, Datum { ordinal: 0, ..datum });
            }
        }
        image.restored_columns = self.restored_columns.iter().copied().collect();
    }
}
