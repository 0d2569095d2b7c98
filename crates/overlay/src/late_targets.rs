//! Applies the statements that find their rows by a condition to the rows that arrive later.
//!
//! The server runs such a statement on the rows that it has by then. Among them is the real row of
//! an earlier insert whose key the server generates.

use foldhash::HashMap;

use crate::compiled::CompiledQuery;
use crate::entry::EntryPath;
use crate::log::Log;
use crate::members::{MemberChanges, Members};
use crate::mutation::LoggedMutation;
use crate::tables::{Image, Presence, RowId};
use crate::{MutationId, Overlay};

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
        let memberships = self.list_memberships();
        rows.sort_unstable_by(|left, right| {
            (left.table, &left.key).cmp(&(right.table, &right.key))
        });
        rows.dedup();
        let mut targets: Vec<_> =
            rows.into_iter().filter_map(|row| find_newest_copy(&memberships, row)).collect();
        let Some(first_id) = targets.iter().map(|(_, _, watermark)| *watermark).min() else {
            return;
        };

        let rebase = self.log.get_range(0).rebase;
        let mut revised = Vec::new();
        for stored in
            self.log.iter_after(first_id).filter(|own| !rebase.rolled_back_ids.contains(&own.id))
        {
            let is_pending = |watermark: MutationId| watermark < stored.id;
            let mut images = HashMap::default();
            for (row, image, _) in
                targets.iter().take_while(|_| stored.has_filter()).filter(|own| is_pending(own.2))
            {
                if is_new_target(stored, row, image) {
                    images.insert(row.clone(), image.clone());
                }
            }
            let mutation = (!images.is_empty()).then(|| stored.with_late_images(images));
            for write in &mutation
                .as_ref()
                .unwrap_or(rebase.mutations.get(&stored.id).unwrap_or(stored))
                .writes
            {
                let index = targets.binary_search_by(|(row, ..)| {
                    (row.table, &row.key).cmp(&(write.row.table, &write.row.key))
                });
                if let Some((_, image, _)) =
                    index.ok().map(|index| &mut targets[index]).filter(|own| is_pending(own.2))
                {
                    write.apply_to_image(image);
                }
            }
            revised.extend(mutation);
        }
        if !revised.is_empty() {
            self.log.replace_mutations(revised);
            let displays = self.queries.values_mut().filter_map(|query| query.display.as_mut());
            displays.for_each(|display| display.invalidate());
        }
    }
}

/// Returns `row` with its values at the newest position that has it, and that position's watermark.
fn find_newest_copy(memberships: &[&Members], row: RowId) -> Option<(RowId, Image, MutationId)> {
    let mut positions = memberships.chunk_by(|left, right| left.progress == right.progress);
    let (image, watermark) = positions.find_map(|position| {
        let image = Image::merge_all(position.iter().filter_map(|own| own.get_image(&row).0))?;
        Some((image, position[0].progress.watermark))
    })?;
    Some((row, image, watermark))
}

fn is_new_target(mutation: &LoggedMutation, row: &RowId, image: &Image) -> bool {
    image.presence == Presence::Present
        && mutation.is_filter_match(row, image)
        && !mutation.writes.has_row(row)
}
