//! What a caller needs to keep a partial membership: the entries of the root rows that the log has.

use std::sync::Arc;

use muster_plan::{Action, QualifiedName, QueryPlan, Value, decode_row, encode_row};

use crate::affected_roots::AffectedRoots;
use crate::compiled::CompiledQuery;
use crate::members::Members;
use crate::mutation::Write;
use crate::query_rows::QueryRows;
use crate::tables::{RowId, encode_key, is_unknown};
use crate::{MutationId, Overlay, OverlayError, Progress, QueryId};

impl Overlay {
    /// The entry keys of the rows of `table` that the logged mutations up to `last_id` write, have
    /// an image of, or compute a value from. A key may repeat.
    pub fn list_written_keys(&self, table: &QualifiedName, last_id: MutationId) -> Vec<Vec<u8>> {
        let mutations = self.log.iter_after(0).take_while(|mutation| mutation.id <= last_id);
        let is_in_table = |row: &RowId| self.tables.get_table_name(row.table) == table;
        let mut keys = Vec::new();
        for mutation in mutations {
            let writes = mutation.writes.iter().filter(|write| is_in_table(&write.row));
            // An origin has no image if its set has arrived after the mutation.
            let origins = Vec::from_iter(mutation.writes.iter().flat_map(Write::iter_origins));
            let rows = mutation.images.keys().chain(&origins).filter(|row| is_in_table(row));
            keys.extend(
                (writes.map(|write| write.key_values.clone()))
                    .chain(rows.filter_map(|row| decode_row(&row.key).ok()))
                    .filter(|values| !values.iter().any(is_unknown))
                    .map(|values| encode_row(&values)),
            );
        }
        keys
    }

    /// The entry keys of the rows of `table` that have left a written join or subquery since its last
    /// result. A large set may show that they are now linked to a written row.
    pub fn list_deleted_keys(&self, table: &QualifiedName) -> Vec<Vec<u8>> {
        let open = self
            .queries
            .values()
            .filter_map(|query| query.members.as_ref().zip(query.display.as_ref()));
        let open = open.filter(|(Members { query, progress, .. }, _)| {
            query.sources.len() > 1
                && query.plan.sources[0].table.name == *table
                && query.is_written(&self.log, progress.watermark)
        });
        let rows = open.flat_map(|(members, display)| display.iter_deleted_members(members));
        rows.map(|row| row.get_key().to_vec()).collect()
    }

    /// The entry keys of the root rows of `plan` to which the logged mutations link a written row.
    pub fn list_linked_keys(
        &mut self,
        plan: Arc<QueryPlan>,
        parameters: Vec<Value>,
    ) -> Result<Vec<Vec<u8>>, OverlayError> {
        let query = Arc::new(CompiledQuery::new(plan, parameters, &mut self.tables)?);
        let query = query.unhashed.clone().unwrap_or(query);
        let members = Members::new(query, Vec::new(), false, Progress::default());
        let (rows, mut roots) =
            (QueryRows::new(&members, &self.log, &[]), AffectedRoots::default());
        for row in self.log.iter_after(0).flat_map(|mutation| mutation.iter_written_rows()) {
            roots.add_row(&rows, row, None);
        }
        Ok(roots.keys.iter().filter_map(|key| Some(encode_row(&decode_row(key).ok()?))).collect())
    }

    /// Records that the partial membership of `id` has every entry that exists for `entry_keys`.
    pub fn mark_entries_loaded(&mut self, id: QueryId, entry_keys: &[Vec<u8>]) {
        if let Some(members) = self.queries.get_mut(&id).and_then(|query| query.members.as_mut()) {
            let keys = entry_keys.iter().filter_map(|key| decode_row(key).ok());
            members.loaded_roots.extend(keys.map(|values| encode_key(&values)));
        }
    }

    /// Whether mutation `id` is in the log and updates a row of `table`.
    pub fn updates_table(&self, id: MutationId, table: &QualifiedName) -> bool {
        self.log.get_mutation(id).into_iter().flat_map(|mutation| &mutation.writes).any(|write| {
            write.action == Action::Update && self.tables.get_table_name(write.row.table) == table
        })
    }
}
