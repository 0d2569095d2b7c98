//! Continues the result that a query showed before it was closed, or before a crash.
//!
//! The store has no row that the log alone admits. If a later write has made such a row undecided,
//! or newer data has disproved it, only the log as it then was says that the row was shown.

use muster_plan::Action;

use crate::display::Display;
use crate::{DerivedResult, Overlay, QueryId, ShownWrites};

impl Overlay {
    /// Call it before the first result of query `id`.
    pub fn resume_result(&mut self, id: QueryId, shown: ShownWrites) {
        self.replay_results(id, shown, |overlay| drop(overlay.get_result(id)));
    }

    /// Calls `read_result` on the log up to `shown.retained_id` and then up to `shown.last_id`,
    /// except on the whole log. The later mutations become changes of the query's display.
    fn replay_results(
        &mut self,
        id: QueryId,
        shown: ShownWrites,
        mut read_result: impl FnMut(&mut Self),
    ) -> Option<()> {
        self.add_loaded_targets();
        let registered = self.queries.get_mut(&id)?;
        let display = registered.take_display(&self.log)?;
        registered.display.insert(display).assume_estimates_shown(shown.decided_id);
        let (members, last_id) = (self.get_members(id)?, self.log.get_last_id());
        let shown_id = shown.retained_id.max(members.progress.watermark);
        let is_written = members.query.is_written(&self.log, shown_id);
        let next = self.log.iter_after(shown_id).next().filter(|_| is_written)?.clone();
        self.log.visible_id = Some(shown_id);
        read_result(self);
        if let Some((members, display)) =
            self.queries.get_mut(&id).and_then(|query| query.get_open_parts())
        {
            let changed_rows = display.prepare_write(members, &self.log, &next);
            self.log.visible_id = Some(next.id);
            display.record_changed_rows(members, &self.log, changed_rows);
            // A crash can precede the first result of a write that is still undecided.
            if next.id <= shown.last_id.min(shown.decided_id) {
                display.assume_estimates_shown(shown.decided_id);
            }
        }
        if next.id < last_id && next.id <= shown.last_id {
            read_result(self);
        }
        self.log.visible_id = None;
        // A replayed result also has refusals that the device's current data would not repeat.
        self.queries.get_mut(&id)?.display.as_mut()?.invalidate();
        Some(())
    }
}

impl DerivedResult {
    /// The counterpart of [`Overlay::resume_result`] for a new result over `parent_id`.
    pub fn resume_from(
        mut self,
        overlay: &mut Overlay,
        parent_id: QueryId,
        shown: ShownWrites,
    ) -> Self {
        // The replay has only the written rows of a large set, so it cannot tell which are beyond the LIMIT.
        let is_partial = overlay.get_members(parent_id).is_some_and(|members| members.is_partial);
        let stored = is_partial.then(|| self.copy_stored_rows(&overlay.log));
        let Some(rows) = self.encode_rows_at(overlay, parent_id, shown) else { return self };
        let mut result = Self::new(self.query, &rows);
        stored.into_iter().for_each(|stored| result.adopt_ranks(stored));
        result
    }

    /// Returns `None` if no later write can change the values of a row of the parent.
    fn encode_rows_at(
        &mut self,
        overlay: &mut Overlay,
        parent_id: QueryId,
        shown: ShownWrites,
    ) -> Option<Vec<u8>> {
        let (members, display) = overlay.queries.get_mut(&parent_id)?.get_open_parts()?;
        let log = &overlay.log;
        log.iter_after(shown.retained_id.max(members.progress.watermark))
            .flat_map(|mutation| &mutation.writes)
            .find(|candidate| {
                candidate.action != Action::Insert && members.query.reads_table(candidate.row.table)
            })?;
        let earlier = Display::new(members, log, display.export_rows(log, false));
        let current = std::mem::replace(display, earlier);
        let mut rows = None;
        overlay.replay_results(parent_id, shown, |overlay| {
            let parent = overlay.get_result(parent_id);
            let result = parent.and_then(|parent| self.get_result(overlay, parent_id, parent));
            rows = result.map(|_| self.encode_shown_writes(overlay));
        });
        overlay.queries.get_mut(&parent_id)?.display = Some(current);
        rows
    }
}
