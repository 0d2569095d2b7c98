//! Keeps the results of the queries that are behind when the images of decided mutations are erased.
//!
//! Such a result has the effects of those mutations, which only their images determine. It therefore
//! continues from its retained rows, which have no other values than the query's own fields.

use crate::registered_query::RegisteredQuery;
use crate::{MutationId, Overlay, QueryId};

impl Overlay {
    /// Returns retained rows from which the result of query `id` continues without the images of the
    /// mutations up to `through_id`.
    pub fn export_decisions(&mut self, id: QueryId, through_id: MutationId) -> Option<Vec<u8>> {
        self.get_result(id)?;
        let registered = self.queries.get(&id)?;
        let rows = registered.display.as_ref()?.export_decisions(&self.log, through_id);
        Some(registered.encode_retained_rows(rows))
    }

    /// Drops the images of the mutations up to `through_id`, and changes no open result. Store
    /// `take_changed_retained_rows` before the images are erased from the store.
    pub fn erase_images(&mut self, through_id: MutationId) {
        let is_behind = |registered: &RegisteredQuery| {
            let watermark = registered.members.as_ref().map(|members| members.progress.watermark);
            registered.display.is_some()
                && watermark
                    .is_some_and(|id| id < through_id && registered.query.is_written(&self.log, id))
        };
        let behind = self.queries.iter().filter(|(_, registered)| is_behind(registered));
        let ids = Vec::from_iter(behind.map(|(&id, _)| id));
        for &id in &ids {
            self.get_result(id);
        }
        for (_, registered) in self.queries.iter_mut().filter(|(id, _)| ids.contains(id)) {
            registered.retain_decisions(&self.log, through_id);
        }
        let erased = self.log.iter_after(0).take_while(|mutation| mutation.id <= through_id);
        let erased = Vec::from_iter(erased.map(|mutation| mutation.without_images()));
        if !erased.is_empty() {
            self.log.replace_mutations(erased);
            self.evidence_version += 1;
        }
        for id in ids {
            self.get_result(id);
        }
    }
}
