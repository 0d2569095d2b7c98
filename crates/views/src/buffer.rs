//! Released transactions that a fetch's snapshot may not see.

use std::collections::VecDeque;
use std::sync::Arc;

use muster_stream::{Snapshot, Transaction};

/// Invariant: it has every released transaction that the snapshot of a fetch in flight, or of a
/// later one, may not see. A commit is streamed before it becomes visible, so only a snapshot can
/// show that a transaction is no longer needed.
#[derive(Default)]
pub(crate) struct TransactionBuffer {
    transactions: VecDeque<Buffered>,
    byte_count: usize,
}

struct Buffered {
    xid: u32,
    /// `None` once the buffer has overflowed.
    transaction: Option<Arc<Transaction>>,
    /// Fetches with this id or a higher one start after a snapshot saw the transaction.
    visible_from_fetch: Option<u64>,
}

impl TransactionBuffer {
    pub fn is_empty(&self) -> bool {
        self.transactions.is_empty()
    }

    pub fn push(&mut self, transaction: Arc<Transaction>, byte_count_max: usize) {
        if self.byte_count > byte_count_max {
            // Only a slow fetch needs the oldest. Dropping half makes this scan rare.
            for buffered in &mut self.transactions {
                self.byte_count -=
                    buffered.transaction.take().map_or(0, |transaction| transaction.size_bytes);
                if self.byte_count <= byte_count_max / 2 {
                    break;
                }
            }
        }
        self.byte_count += transaction.size_bytes;
        self.transactions.push_back(Buffered {
            xid: transaction.xid,
            transaction: Some(transaction),
            visible_from_fetch: None,
        });
    }

    /// Notes what `snapshot` sees, and returns the other transactions in commit order, or `None` if
    /// the changes of one were dropped.
    pub fn get_invisible(
        &mut self,
        snapshot: &Snapshot,
        next_fetch_id: u64,
    ) -> Option<Vec<Arc<Transaction>>> {
        let mut invisible = Vec::new();
        for buffered in &mut self.transactions {
            if snapshot.is_visible(buffered.xid) {
                buffered.visible_from_fetch.get_or_insert(next_fetch_id);
            } else {
                invisible.push(buffered.transaction.clone());
            }
        }
        invisible.into_iter().collect()
    }

    /// Drops the transactions that the fetch `oldest_fetch_id` and all later ones see.
    pub fn prune(&mut self, oldest_fetch_id: u64) {
        self.transactions.retain(|buffered| {
            let is_needed = buffered.visible_from_fetch.is_none_or(|id| id > oldest_fetch_id);
            if !is_needed && let Some(transaction) = &buffered.transaction {
                self.byte_count -= transaction.size_bytes;
            }
            is_needed
        });
    }
}
