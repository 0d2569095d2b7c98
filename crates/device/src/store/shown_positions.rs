//! What the device showed of the database when it made each mutation. A restore to an earlier position
//! can issue the generated keys in its arguments again.

use std::ops::RangeInclusive;

use muster_protocol::Position;

use super::{CheckpointRecord, Queue};
use crate::{Error, MutationId};

/// 0 stands for an unknown value.
pub(super) const MIGRATION: &str = "
    ALTER TABLE mutations ADD shown_epoch INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE mutations ADD shown_lsn INTEGER NOT NULL DEFAULT 0;";

/// `oldest_lsn` is the lowest position of `shown_epoch` from which the arguments may come. Unlike `base_id`,
/// `first_undecided_id` outlasts a sign-out. Both are NULL in the mutations of earlier versions.
pub(super) const BASIS_MIGRATION: &str = "
    ALTER TABLE mutations ADD oldest_lsn INTEGER;
    ALTER TABLE mutations ADD first_undecided_id INTEGER;";

/// What the device showed when it made a mutation.
#[derive(Clone, Copy)]
pub(crate) struct ShownState {
    pub ordinal: u64,
    pub position: Position,
    /// The lowest LSN of that epoch from which the arguments may come, or 0 if they may be older.
    pub oldest_lsn: u64,
    /// The application had the verdicts up to this mutation.
    pub decided_id: MutationId,
    /// The mutation's images may be newer than the rows that the application had.
    pub has_unshown_images: bool,
}

/// A version before 0.3.0 made the mutation after it had stored a checkpoint.
const HAS_UNKNOWN_POSITION: &str =
    "shown_epoch = 0 AND parameters_checksum IS NULL AND ordinal > 0";

impl Queue {
    /// Gives a position to the undecided mutations that have none. Versions before 0.3.0 stored
    /// neither that nor a checksum, and only a mutation's ordinal shows that it is from the epoch of `newest`.
    pub fn fill_shown_positions(&mut self, newest: &CheckpointRecord) -> Result<(), Error> {
        let epoch_start = newest.ordinal.checked_sub(newest.position.lsn).unwrap_or(newest.ordinal);
        let is_earlier = format!("{HAS_UNKNOWN_POSITION} AND ordinal < {epoch_start}");
        self.set_shown_positions(&is_earlier, Position::UNKNOWN)?;
        self.set_shown_positions("shown_epoch = 0", newest.position)
    }

    fn set_shown_positions(&mut self, condition: &str, position: Position) -> Result<(), Error> {
        let condition = format!("id > (SELECT decided_id FROM device) AND {condition}");
        self.rewrite_mutations(&condition, |connection, id| {
            let sql = "UPDATE mutations SET shown_epoch = ?, shown_lsn = ? WHERE id = ?";
            connection.prepare_cached(sql)?.execute((
                position.epoch.cast_signed(),
                position.lsn.cast_signed(),
                id,
            ))
        })
    }

    /// For each of `ids`, the first mutation that had no verdict when it was made, and the oldest position that it showed.
    pub fn load_bases(
        &self,
        ids: RangeInclusive<MutationId>,
    ) -> Result<Vec<(MutationId, MutationId, Position)>, Error> {
        let mut statement = self.connection.prepare_cached(
            "SELECT id, coalesce(first_undecided_id, base_id + 1), shown_epoch, coalesce(oldest_lsn, shown_lsn)
             FROM mutations WHERE id BETWEEN ? AND ? ORDER BY id",
        )?;
        let rows = statement.query_map(ids.into_inner(), |row| {
            let (id, first_id, epoch, lsn): (_, _, i64, i64) = row.try_into()?;
            Ok((id, first_id, Position { epoch: epoch.cast_unsigned(), lsn: lsn.cast_unsigned() }))
        })?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    /// The first rejected mutation after `decided_id`.
    pub fn find_rejected_id(&self, decided_id: MutationId) -> Result<Option<MutationId>, Error> {
        let sql = "SELECT min(id) FROM mutations WHERE id > ? AND is_rejected";
        Ok(self.connection.prepare_cached(sql)?.query_row([decided_id], |row| row.get(0))?)
    }

    /// For each run of `ids` with one epoch, its first id and its highest position.
    pub fn load_shown_positions(
        &self,
        ids: RangeInclusive<MutationId>,
    ) -> Result<Vec<(MutationId, Position)>, Error> {
        // A full disk can delay `fill_shown_positions`.
        let mut statement = self.connection.prepare_cached(&format!(
            "SELECT id, iif({HAS_UNKNOWN_POSITION}, {}, shown_epoch), shown_lsn
             FROM mutations WHERE id BETWEEN ? AND ? ORDER BY id",
            Position::UNKNOWN.epoch
        ))?;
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
