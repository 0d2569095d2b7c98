//! Tracks which written values are computed from a column's default, through any number of rows.

use foldhash::HashMap;

use crate::MutationId;
use crate::mutation::{LoggedMutation, Write};
use crate::tables::RowId;

/// From the mutation `first_id` on, a value rests on the default that the mutation `origin_id` has
/// assigned. If it rests on several, that is the last of them, and if on none, 0.
struct Origin {
    first_id: MutationId,
    origin_id: MutationId,
}

#[derive(Default)]
pub(crate) struct DefaultOrigins {
    /// The last mutation that was added.
    pub last_id: MutationId,
    /// By row and column number, in order. A value that never rested on a default has no entry.
    origins: HashMap<(RowId, usize), Vec<Origin>>,
}

impl DefaultOrigins {
    /// `mutation` follows those that were added, and is not rolled back.
    pub fn add_mutation(&mut self, mutation: &LoggedMutation) {
        self.last_id = mutation.id;
        for write in &mutation.writes {
            // Every assignment reads the values from before its statement.
            let origin_ids = Vec::from_iter(
                (write.assignments.iter())
                    .map(|&(column, _)| (column, self.trace_origin(write, column))),
            );
            for (column, origin_id) in origin_ids {
                if origin_id != self.find_origin_id(&write.row, column, mutation.id) {
                    let origins = self.origins.entry((write.row.clone(), column)).or_default();
                    origins.push(Origin { first_id: mutation.id, origin_id });
                }
            }
        }
    }

    /// The `origin_id` of the value that `write`, of the last mutation, assigns to `column`.
    fn trace_origin(&self, write: &Write, column: usize) -> MutationId {
        if write.assigns_default(column) {
            return self.last_id;
        }
        let inputs = (!self.origins.is_empty()).then(|| write.list_inputs(column));
        let origin_ids = (inputs.iter().flatten())
            .map(|(row, column)| self.find_origin_id(row, *column, self.last_id));
        origin_ids.max().unwrap_or(0)
    }

    /// The [`Origin::origin_id`] of `column` of `row` after the mutation `last_id`.
    pub fn find_origin_id(&self, row: &RowId, column: usize, last_id: MutationId) -> MutationId {
        let origins = self.origins.get(&(row.clone(), column)).map_or(&[][..], Vec::as_slice);
        let origin = origins.iter().rfind(|origin| origin.first_id <= last_id);
        origin.map_or(0, |origin| origin.origin_id)
    }
}
