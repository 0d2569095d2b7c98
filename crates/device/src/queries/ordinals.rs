//! Numbers the positions of all epochs, so that the overlay can tell which membership is newer.

use std::collections::BTreeMap;

use muster_protocol::Position;

use crate::store::CheckpointRecord;

/// Within an epoch, ordinals differ as LSNs do. A large set that is confirmed after the lists but at
/// an earlier position therefore has a lower ordinal.
pub(super) struct Ordinals {
    /// The last epoch, and the ordinal of its LSN 0.
    base: Option<(u64, u64)>,
    /// The ordinal of LSN 0 in each epoch of this connection. A large set can be confirmed in an
    /// epoch that the lists have left.
    connection_bases: BTreeMap<u64, u64>,
    pub highest: u64,
}

impl Ordinals {
    /// `mutation_ordinal` is the highest ordinal when the last mutation was made.
    pub fn new(newest: Option<CheckpointRecord>, mutation_ordinal: u64) -> Self {
        let newest = newest.filter(|newest| newest.ordinal >= mutation_ordinal);
        let get_base = |CheckpointRecord { ordinal, position, .. }| {
            Some((position.epoch, ordinal.checked_sub(position.lsn)?))
        };
        let highest = newest.map_or(mutation_ordinal, |newest| newest.ordinal);
        Self { base: newest.and_then(get_base), connection_bases: BTreeMap::new(), highest }
    }

    /// After a restore of the database, the epochs of earlier connections can occur again.
    pub fn start_connection(&mut self) {
        self.connection_bases.clear();
    }

    pub fn assign_ordinal(&mut self, position: Position) -> u64 {
        let base = *self.connection_bases.entry(position.epoch).or_insert_with(|| {
            self.base.take_if(|(epoch, _)| *epoch != position.epoch);
            self.base.get_or_insert((position.epoch, self.highest + 1)).1
        });
        // SQLite's integers are signed.
        let ordinal = base.saturating_add(position.lsn).min(i64::MAX.cast_unsigned());
        self.highest = self.highest.max(ordinal);
        ordinal
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn set_that_is_confirmed_in_an_earlier_epoch_is_older_than_the_lists() {
        let mut ordinals = Ordinals::new(None, 0);
        let [first, list, set] = [(7, 10), (3, 5), (7, 12)]
            .map(|(epoch, lsn)| ordinals.assign_ordinal(Position { epoch, lsn }));
        assert!(first < set && set < list, "{first}, {set}, {list}");
    }
}
