//! Applies the statements that find their rows by a condition to the rows that arrive later.
//!
//! The server runs such a statement on the rows that it has by then. Among them is the real row of
//! an earlier insert whose key the server generates.

use std::sync::Arc;

use foldhash::HashMap;
use muster_plan::{Action, decode_row};

use crate::compiled::CompiledQuery;
use crate::entry::EntryPath;
use crate::images::{LateImages, StoredImage};
use crate::log::Log;
use crate::members::{MemberChanges, Members};
use crate::mutation::LoggedMutation;
use crate::tables::{ANY_ORDINAL, Datum, Image, Presence, RowId, encode_key};
use crate::target_search::identify_unstored_search;
use crate::{MutationId, Overlay};

/// Each pass follows one more link of a chain of upserts that conflict with each other.
const PASS_COUNT_MAX: usize = 8;

/// The base rows of the new entries among `changes` that a mutation after `watermark` may target.
pub(crate) fn list_arriving_rows(
    query: &CompiledQuery,
    log: &Log,
    changes: &MemberChanges,
    watermark: MutationId,
) -> Vec<RowId> {
    let (is_targeted, mut rows) = (|table| log.has_unpredicted_write(table, watermark), Vec::new());
    if query.sources.iter().any(|source| is_targeted(source.table.id)) {
        for entry in changes.iter().filter_map(|(_, row)| row.as_ref()) {
            EntryPath::new(query, &entry.read_fields())
                .visit_all_rows(|_, row, _| rows.extend(is_targeted(row.table).then_some(row)));
        }
    }
    rows
}

impl Overlay {
    /// Returns all late images of each mutation that has got new ones. Its stored images need them, because a
    /// row can leave every membership again. The targets that a large set had no space for are found at each opening.
    pub fn take_late_images(&mut self) -> Vec<(MutationId, LateImages)> {
        let ids = std::mem::take(&mut self.revised_ids).into_iter();
        let export_images = |mutation: &Arc<LoggedMutation>| {
            let is_unstored = |row: &RowId| {
                let fingerprint = identify_unstored_search(self.tables.get_table_name(row.table));
                mutation.complete_lookups.iter().any(|lookup| lookup.fingerprint == fingerprint)
            };
            let rows = mutation.late_rows.iter().filter(|(row, _)| !is_unstored(row));
            let images = rows.filter_map(|(row, &decided_id)| {
                let key = decode_row(&row.key).ok().filter(|key| encode_key(key) == row.key)?;
                Some((StoredImage::new(&self.tables, row, key, &mutation.images[row]), decided_id))
            });
            (mutation.id, LateImages(images.collect()))
        };
        let images = ids.filter_map(|id| self.log.get_mutation(id)).map(export_images);
        images.filter(|(_, images)| !images.0.is_empty()).collect()
    }

    /// The highest ordinal of a value in the late images of the log.
    pub fn find_newest_late_ordinal(&self) -> u64 {
        let images = (self.log.iter_after(0))
            .flat_map(|mutation| mutation.late_rows.keys().map(|row| &mutation.images[row]));
        let ordinals = images.flat_map(Image::iter_known).map(|(_, datum)| datum.ordinal);
        ordinals.filter(|&ordinal| ordinal != ANY_ORDINAL).max().unwrap_or(0)
    }

    /// The rows that decided mutations after `watermark` write, and that a later statement may target.
    /// While no open query was behind those mutations, that statement could not find their rows.
    pub(crate) fn list_decided_rows(&self, watermark: MutationId) -> Vec<RowId> {
        let decided_id = self.get_decided_id();
        let mutations = self.log.iter_after(watermark).take_while(|item| item.id <= decided_id);
        let rows = mutations.flat_map(|mutation| {
            mutation
                .iter_written_rows()
                .filter(|row| self.log.has_unpredicted_write(row.table, mutation.id))
        });
        rows.cloned().collect()
    }

    /// Tests the statements on the memberships that were loaded since the last call. That waits until a result
    /// needs it, because a membership that is loaded later can have a newer copy of a row.
    pub(crate) fn add_loaded_targets(&mut self) {
        if let Some(rows) = self.loaded_rows.take() {
            self.add_late_targets(rows);
        }
    }

    /// Adds an image of each of `rows` to the mutations whose conditions it passes.
    pub(crate) fn add_late_targets(&mut self, mut rows: Vec<RowId>) {
        let memberships = self.list_memberships();
        // The device loads a large set's entry when a write names it, and the set is wrong without it.
        let is_in_set = |row: &RowId, members: &Members| {
            members.is_partial && members.query.sources[0].table.id == row.table
        };
        rows.retain(|row| !memberships.iter().any(|members| is_in_set(row, members)));
        self.add_target_images(rows);
    }

    /// The same for rows of large sets too. The caller then loads the sets' entries of the written rows.
    pub(crate) fn add_target_images(&mut self, mut rows: Vec<RowId>) {
        let rebase = self.log.get_range(0).rebase;
        // Without a rejected write, its rows can pass the condition of a later statement.
        for mutation in rebase.rolled_back_ids.iter().filter_map(|&id| self.log.get_mutation(id)) {
            let after_id = mutation.id.max(self.get_decided_id());
            rows.extend(
                mutation
                    .iter_written_rows()
                    .filter(|row| self.log.has_unpredicted_write(row.table, after_id))
                    .cloned(),
            );
        }
        // A row that arrived after an upsert, and has prevented its insert, may have left again.
        for mutation in self.log.iter_after(self.get_decided_id()) {
            rows.extend(
                mutation.late_rows.keys().take_while(|_| mutation.has_conflict_clause()).cloned(),
            );
        }
        for (&id, rebased) in &rebase.mutations {
            rows.extend(
                self.log
                    .get_mutation(id)
                    .into_iter()
                    .flat_map(|item| iter_changed_inserts(item, rebased)),
            );
        }
        // An insert that a conflict now prevents, or no longer prevents, changes the targets of later statements.
        for _ in 0..PASS_COUNT_MAX {
            let revised = self.revise_mutations(&mut rows);
            if revised.is_empty() {
                return;
            }
            let row_count = rows.len();
            for mutation in &revised {
                rows.extend(
                    self.log
                        .get_mutation(mutation.id)
                        .into_iter()
                        .flat_map(|item| iter_changed_inserts(item, mutation)),
                );
            }
            self.revised_ids.extend(revised.iter().map(|mutation| mutation.id));
            self.log.replace_mutations(revised);
            let displays = self.queries.values_mut().filter_map(|query| query.display.as_mut());
            displays.for_each(|display| display.invalidate());
            if rows.len() == row_count {
                return;
            }
        }
    }

    /// Replays the log on `rows`, and returns the mutations that so get other targets.
    fn revise_mutations(&self, rows: &mut Vec<RowId>) -> Vec<LoggedMutation> {
        let (memberships, mut revised) = (self.list_memberships(), Vec::new());
        let decided_id = self.get_decided_id();
        rows.sort_unstable();
        rows.dedup();
        let rebase = self.log.get_range(0).rebase;
        let oldest_watermark = memberships
            .iter()
            .map(|membership| membership.progress.watermark)
            .fold(decided_id, MutationId::min);
        let create_target = |row: &RowId| {
            find_newest_copy(&self.log, &memberships, row.clone()).unwrap_or_else(|| {
                // A membership that is behind an accepted insert has the row only from the log.
                let is_accepted_insert = |id: &&MutationId| {
                    let mut writes = self
                        .log
                        .get_mutation(**id)
                        .into_iter()
                        .flat_map(|item| item.writes.iter_row(row));
                    **id <= decided_id
                        && !rebase.rolled_back_ids.contains(id)
                        && writes.any(|write| write.action == Action::Insert)
                };
                let insert_id =
                    self.log.get_write_ids(row, oldest_watermark).iter().find(is_accepted_insert);
                (row.clone(), Image::default(), insert_id.map_or(decided_id, |id| id - 1))
            })
        };
        let mut targets = Vec::from_iter(rows.iter().map(create_target));
        let Some(first_id) = targets.iter().map(|(_, _, watermark)| *watermark).min() else {
            return revised;
        };
        for stored in self
            .log
            .iter_after(first_id)
            .filter(|after| !rebase.rolled_back_ids.contains(&after.id))
        {
            let (current, mut images) =
                (rebase.mutations.get(&stored.id).unwrap_or(stored), HashMap::default());
            let find_target = |targets: &[(RowId, Image, MutationId)], row: &RowId| {
                let index = targets.binary_search_by(|(item, ..)| item.cmp(row));
                index.ok().filter(|&index| targets[index].2 < stored.id)
            };
            for (row, image, _) in targets
                .iter()
                .take_while(|_| stored.has_filter())
                .filter(|target| target.2 < stored.id)
            {
                if changes_targets(current, row, image) {
                    images.insert(row.clone(), image.clone());
                }
            }
            // The mutation has seen a row whose insert a conflict now prevents.
            for (row, _) in current
                .images
                .iter()
                .filter(|(_, candidate)| candidate.presence == Presence::Present)
            {
                let image = find_target(&targets, row).map(|index| &targets[index].1);
                images.extend(
                    image
                        .filter(|image| image.presence == Presence::Absent)
                        .map(|image| (row.clone(), image.clone())),
                );
            }
            let mutation =
                (!images.is_empty()).then(|| current.with_late_images(images.clone(), decided_id));
            for write in &mutation.as_ref().unwrap_or(current).writes {
                let Some(index) = find_target(&targets, &write.row) else { continue };
                let image = &mut targets[index].1;
                write.apply_to_image(image);
                if write.is_skipped && image.presence == Presence::Unknown {
                    *image = Image::new(Presence::Absent);
                }
            }
            revised.extend(mutation.map(|mutation| {
                if Arc::ptr_eq(current, stored) {
                    mutation
                } else {
                    stored.with_late_images(images, decided_id)
                }
            }));
        }
        revised
    }
}

/// The rows whose insert a conflict prevents in only one of two forms of a mutation.
fn iter_changed_inserts<'a>(
    left: &'a LoggedMutation,
    right: &'a LoggedMutation,
) -> impl Iterator<Item = RowId> + 'a {
    let writes = left.writes.iter().chain(right.writes.iter()).filter(|write| write.is_skipped);
    writes
        .map(|write| write.row.clone())
        .filter(|row| left.changes_row(row) != right.changes_row(row))
}

/// Returns `row` with its values at the newest position that has it, and that position's watermark. The
/// other columns come from older copies, as for a new mutation, unless the row is known to have changed since.
fn find_newest_copy(
    log: &Log,
    memberships: &[&Members],
    row: RowId,
) -> Option<(RowId, Image, MutationId)> {
    let positions = memberships.chunk_by(|left, right| left.progress == right.progress);
    let mut copies = positions.filter_map(|position| {
        let image = Image::merge_all(position.iter().filter_map(|item| item.get_image(&row).0))?;
        Some((image, position[0].progress.watermark))
    });
    let (mut image, watermark) = copies.next()?;
    for (older, older_watermark) in copies {
        let mut decided = log.iter_after(older_watermark).take_while(|item| item.id <= watermark);
        let is_contradicted =
            |(column, datum): (usize, &Datum)| datum.contradicts_older(older.get_datum(column));
        if decided.any(|item| item.has_filter() || item.writes.has_row(&row))
            || image.iter_known().any(is_contradicted)
        {
            break;
        }
        image.merge_older(&older);
    }
    Some((row, image, watermark))
}

/// Whether `mutation` has other targets with `image` in place of the one that it has of `row`.
fn changes_targets(mutation: &LoggedMutation, row: &RowId, image: &Image) -> bool {
    let is_match =
        |image: &Image| image.presence == Presence::Present && mutation.is_filter_match(row, image);
    match mutation.images.get(row).filter(|image| is_match(image)) {
        Some(_) if !mutation.has_conflict_clause() => false,
        Some(_)
            if image.presence == Presence::Unknown
                && mutation.late_rows.contains_key(row)
                && mutation.writes.iter().any(|write| write.is_skipped) =>
        {
            true
        }
        // An upsert inserts after all if another writer has changed the row that it conflicted with.
        Some(stored) => {
            let mut merged = image.clone();
            merged.merge_older(stored);
            !is_match(&merged)
        }
        None => is_match(image),
    }
}
