//! The history that the devices of a moved shard key see.

use super::{History, State};
use crate::error::{CheckError, Result};
use crate::interface::KeyMoveInput;

/// Where such a history passes from the source to the target.
pub(super) struct Switch {
    /// The number of the source's transactions.
    pub state: State,
    pub target_epochs: Vec<u64>,
}

impl History {
    /// Appends the transactions of `target`, from the one in which it takes the key.
    ///
    /// The source's later transactions count as committed before that one. If one of them changes a
    /// row of the key, the devices' results on the target therefore differ from the expected ones.
    pub fn join_target(mut self, mut target: Self, input: &KeyMoveInput) -> Result<Self> {
        if self.tables != target.tables {
            return Err(CheckError::History("the shards of a move have different tables".into()));
        }
        let index = target.transactions.iter().position(|transaction| {
            transaction.changes.iter().any(|change| {
                let table = &target.tables[change.table];
                let column = table.find_column("shard_key").zip(change.new.as_ref());
                table.is_internal()
                    && table.name == "shard_keys"
                    && column.is_some_and(|(index, row)| row[index].as_ref() == Some(&input.key))
            })
        });
        let index = index.ok_or_else(|| {
            CheckError::History(format!("shard {} never took the key {}", input.target, input.key))
        })?;
        let switch_us = target.transactions[index].time_us;
        self.transactions
            .iter_mut()
            .for_each(|transaction| transaction.time_us = transaction.time_us.min(switch_us));
        let (state, target_epochs) = (self.transactions.len(), input.target_epochs.clone());
        self.transactions.extend(target.transactions.drain(index..));
        let switch = Some(Switch { state, target_epochs });
        Ok(Self { switch, ..Self::new(self.tables, self.transactions) })
    }
}
