//! An undone write has a reserved plan id, and neither parameters nor images.

use std::collections::BTreeSet;
use std::sync::Arc;

use muster_overlay::{Mutation, MutationImages};
use muster_plan::{DefinitionId, MutationPlan};

use super::Queue;
use super::damage::hash_bytes;
use super::reported_writes::set_reported;
use crate::{Error, MutationId};

pub(crate) const UNDONE_PLAN_ID: DefinitionId = DefinitionId([0; 8]);

pub(super) fn create_undone_plan() -> Arc<MutationPlan> {
    MutationPlan { id: UNDONE_PLAN_ID, ..MutationPlan::default() }.into()
}

pub(crate) fn create_undone_mutation(id: MutationId) -> Mutation {
    Mutation { id, plan: create_undone_plan(), parameters: Vec::new() }
}

impl Queue {
    /// Returns after the fsync.
    pub fn save_undo(&mut self, id: MutationId) -> Result<(), Error> {
        let transaction = self.connection.transaction()?;
        let sql = "SELECT base_id FROM mutations WHERE id = ?";
        let images =
            MutationImages::create_empty(transaction.query_row(sql, [id], |row| row.get(0))?)
                .to_bytes();
        transaction.execute(
            "UPDATE mutations SET plan_id = ?, parameters = x'', parameters_checksum = ?, images = ?, images_checksum = ?
             WHERE id = ?",
            (UNDONE_PLAN_ID.0, hash_bytes(b""), &images, hash_bytes(&images), id),
        )?;
        transaction.execute("DELETE FROM discards WHERE mutation_id = ?", [id])?;
        // After its expiry, a restore must not report it as lost.
        set_reported(&transaction, id, true)?;
        transaction.commit()?;
        self.flush_log();
        Ok(())
    }

    /// The undone writes after `watermark`.
    pub fn load_undone_ids(&self, watermark: MutationId) -> Result<BTreeSet<MutationId>, Error> {
        let mut statement = self
            .connection
            .prepare_cached("SELECT id FROM mutations WHERE id > ? AND plan_id = ?")?;
        let ids = statement.query_map((watermark, UNDONE_PLAN_ID.0), |row| row.get(0))?;
        Ok(ids.collect::<Result<_, _>>()?)
    }
}
