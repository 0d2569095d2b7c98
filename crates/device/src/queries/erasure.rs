//! Stores what the queries that are behind show, before the images that determine it are erased.

use super::Queries;
use crate::sets::SetError;
use crate::write_log::WriteLog;
use crate::{Error, MutationId, QueryId};

impl Queries {
    /// Makes every stored query independent of the images of the mutations up to `through_id`, and
    /// drops those from memory.
    pub fn release_images(
        &mut self,
        log: &mut WriteLog,
        through_id: MutationId,
    ) -> Result<(), Error> {
        for (key, ..) in self.store.list_queries_since(0)? {
            if !self.ids_by_key.contains_key(&key) {
                let id = self.create_query_id();
                // Without these rows the result is still a confirmed membership plus the writes.
                let _ = self.save_closed_decisions(log, id, &key, through_id);
                self.overlay.remove_query(id);
            }
        }
        self.overlay.erase_images(through_id);
        self.save_retained_rows(log)
    }

    /// Loads the closed query `key` into the overlay as `id` if it lacks a mutation up to `through_id`,
    /// and stores what its result has decided.
    fn save_closed_decisions(
        &mut self,
        log: &mut WriteLog,
        id: QueryId,
        key: &str,
        through_id: MutationId,
    ) -> Result<(), SetError> {
        let record = self.store.load_query(key, None)?;
        let Some(record) = record.filter(|record| {
            record.checkpoint.watermark < through_id && self.can_show(&record.binding)
        }) else {
            return Ok(());
        };
        let (record_id, stored_set) = (record.id, self.store.load_set(key)?);
        let confirmed = self.install_record(log, id, record, stored_set)?;
        if !confirmed.is_some_and(|confirmed| confirmed.has_writes(&self.last_write_ids)) {
            return Ok(());
        }
        let (rows, shown_writes) = self.load_retained_rows(log, key, Some(record_id))?;
        self.overlay.set_retained_rows(id, &rows)?;
        shown_writes.into_iter().for_each(|shown| self.overlay.resume_result(id, shown));
        let rows = self.overlay.export_decisions(id, through_id).unwrap_or_default();
        Ok(self.store.save_retained_rows(key, record_id, &rows, log.get_last_id())?)
    }
}
