//! What the device showed of the database when it made each mutation. A restore to an earlier position
//! can issue the generated keys in its arguments again.

use std::ops::RangeInclusive;

use muster_protocol::Position;

use super::Queue;
use crate::{Error, MutationId};

/// 0 stands for an unknown value.
pub(super) const MIGRATION: &str = "
    ALTER TABLE mutations ADD shown_epoch INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE mutations ADD shown_lsn INTEGER NOT NULL DEFAULT 0;";

impl Queue {
    /// Gives `position` to the undecided mutations that an earlier version has stored without one.
    pub fn fill_shown_positions(&mut self, position: Position) -> Result<(), Error> {
        let condition = "id > (SELECT decided_id FROM device) AND shown_epoch = 0";
        self.rewrite_mutations(condition, |connection, id| {
            let sql = "UPDATE mutations SET shown_epoch = ?, shown_lsn = ? WHERE id = ?";
            connection.prepare_cached(sql)?.execute((
                position.epoch.cast_signed(),
                position.lsn.cast_signed(),
                id,
            ))
        })
    }

    /// For each run of `ids` with one epoch, its first id and its highest position.
    pub fn load_shown_positions(
        &self,
        ids: RangeInclusive<MutationId>,
    ) -> Result<Vec<(MutationId, Position)>, Error> {
        let mut statement = self.connection.prepare_cached(
            "SELECT id, shown_epoch, shown_lsn FROM mutations WHERE id BETWEEN ? AND ? ORDER BY id",
        )?;
        let mut runs = Vec::<(MutationId, Position)>::new();
        for row in statement.query_map(ids.into_inner(), |row| row.try_into())? {
            let (id, epoch, lsn): (MutationId, i64, i64) = row?;
            let position = Position { epoch: epoch.cast_unsigned(), lsn: lsn.cast_unsigned() };
            match runs.last_mut() {
                Some((_, last)) if last.epoch == position.epoch => {
                    last.lsn = last.lsn.max(position.lsn)
                }
                _ => runs.push((id, position)),
            }
        }
        Ok(runs)
    }
}
