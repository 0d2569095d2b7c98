//! Whether a checkpoint can remove a row that an undecided write then brings back.
//!
//! A caller that waits briefly for the verdicts keeps its queries at one position, and avoids most holds.

use muster_plan::{Action, Output};

use crate::registered_query::RegisteredQuery;
use crate::{MutationId, Overlay, QueryId};

impl Overlay {
    /// Whether the mutations after `watermark` may undo a change to the membership of query `id`.
    /// `has_deletion` says that the change may delete an entry.
    pub fn may_restore_row(&self, id: QueryId, watermark: MutationId, has_deletion: bool) -> bool {
        let Some(members) = self.get_members(id) else { return false };
        let (query, log) = (&members.query, &self.log);
        // A keyed write to the only table keeps its own row and no other, unless a window ends.
        let has_other_rows = query.sources.len() > 1 || query.plan.limit.is_some();
        query.is_hashed_table_written(log, watermark)
            || query.has_unpredicted_write(log, watermark)
            || has_deletion && has_other_rows && query.is_written(log, watermark)
    }

    /// How many members of query `id` the mutations after `watermark` may take out of their positions.
    pub fn count_removals(&self, id: QueryId, watermark: MutationId) -> usize {
        let Some(RegisteredQuery { query, display: Some(display), .. }) = self.queries.get(&id)
        else {
            return 0;
        };
        if query.is_written(&self.log, watermark) {
            display.count_removals(&self.log, watermark)
        } else {
            0
        }
    }

    /// The last mutation after `watermark` that writes a row which mutation `id` updates. The rejection of `id` can
    /// take that row out of a result, and the later verdict can bring it back. That needs a column of a condition or
    /// of a window's order, or any column of a query that `is_input` of another.
    pub fn find_dependent_write(
        &self,
        id: MutationId,
        watermark: MutationId,
        is_input: impl Fn(QueryId) -> bool,
    ) -> Option<MutationId> {
        let may_admit = |table, column| {
            self.queries.iter().any(|(&query_id, RegisteredQuery { query, .. })| {
                let query = query.unhashed.as_ref().unwrap_or(query);
                query.is_predicate_column(table, column)
                    || query.iter_sources(table).any(|source| {
                        let compiled = &query.sources[source];
                        query.plan.limit.is_some() && compiled.order_columns.contains(&column)
                            || (is_input(query_id)
                                || matches!(query.plan.output, Output::Groups { .. }))
                                && compiled.table.columns.contains(&column)
                    })
            })
        };
        let writes = self.log.get_mutation(id)?.writes.iter();
        let updates = writes.filter(|write| {
            write.action == Action::Update
                && write.assignments.iter().any(|&(column, _)| may_admit(write.row.table, column))
        });
        updates
            .filter_map(|write| self.log.get_write_ids(&write.row, watermark).last().copied())
            .max()
    }

    /// Whether the mutations after `watermark` may bring back a row that the rejection of mutation
    /// `id` removes.
    pub fn may_restore_rollback(&self, id: MutationId, watermark: MutationId) -> bool {
        let mut rows =
            self.log.get_mutation(id).into_iter().flat_map(|item| item.iter_written_rows());
        rows.any(|row| {
            let may_restore =
                |(&query_id, RegisteredQuery { query, .. }): (_, &RegisteredQuery)| {
                    (query.reads_table(row.table) || query.hashed_tables.contains(&row.table))
                        && (!self.log.get_write_ids(row, watermark).is_empty()
                            || self.may_restore_row(query_id, watermark, true))
                };
            self.queries.iter().any(may_restore)
        })
    }
}
