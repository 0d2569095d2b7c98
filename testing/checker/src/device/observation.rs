//! What a device showed at one moment, with the writes and the other results that it had then.

use std::collections::HashSet;
use std::sync::Arc;

use super::Write;
use crate::connection::{Row, Rows};
use crate::history::State;
use crate::log::{LocalId, ResultDigest};
use crate::shard::View;

/// A state of the database, and the device's last write that is decided in it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    pub state: State,
    pub watermark: LocalId,
}

/// One query's result at one moment.
pub(crate) struct Snapshot {
    pub view: Arc<View>,
    pub lsn: u64,
    pub state: State,
    pub watermark: LocalId,
    pub is_complete: bool,
    pub has_more_rows: Option<bool>,
    pub is_awaiting_confirmation: bool,
    pub digest: Option<ResultDigest>,
    pub rows: Option<Rows>,
    /// The store's last write.
    pub last_id: LocalId,
    /// The last write whose verdict the store has.
    pub decided_id: LocalId,
    /// The checkpoints that the store has applied to any query.
    pub checkpoint_count: u64,
}

impl Snapshot {
    pub fn get_position(&self) -> Position {
        Position { state: self.state, watermark: self.watermark }
    }

    pub fn get_rows(&self) -> &[Arc<Row>] {
        self.rows.as_deref().unwrap_or_default()
    }

    /// Whether its LIMIT may hide rows.
    pub fn is_full(&self) -> bool {
        self.view.get_limit().is_some_and(|limit| self.get_rows().len() >= limit)
    }
}

/// A result that a device showed, or kept showing after a checkpoint, a rejection or a write.
pub(crate) struct Observation {
    pub device: u32,
    pub time_us: u64,
    pub result: Arc<Snapshot>,
    /// The store's previous result of the same view, also from before it was closed.
    pub previous: Option<Arc<Snapshot>>,
    /// It is the first confirmed result of its subscription.
    pub is_first: bool,
    /// Its index among the device's observations of this view.
    pub ordinal: usize,
    /// `None` if the membership reflects every write to the query's tables.
    pub overlay: Option<Overlay>,
    /// The device logged it. Otherwise it is implied by the lack of a notification.
    pub is_logged: bool,
}

/// What can make a result differ from its membership.
pub(crate) struct Overlay {
    /// The writes after the watermark, without those whose rejection is stored.
    pub pending: Arc<[Arc<Write>]>,
    /// It links to all earlier writes of the store.
    pub last_write: Arc<Write>,
    /// The positions after the result's own from which the device has data.
    pub newer_positions: Vec<Position>,
    /// Those of the results with the same root table that are behind this one, unless it is a count.
    pub older_positions: Vec<Position>,
    /// The subscribed results with the same root table that are not older than this one.
    pub peers: Vec<Arc<Snapshot>>,
    /// For a derived result that may have taken a retained row from its parent, the parent's positions since it last
    /// reflected every write. Otherwise empty.
    pub parent_steps: Vec<Step>,
}

/// A membership has advanced to `position`, when the store had the writes up to `last_id`.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    pub position: Position,
    pub last_id: LocalId,
}

impl Overlay {
    /// The store's writes after `watermark`, in order, rejected or not.
    pub fn list_writes_after(&self, watermark: LocalId) -> Vec<Arc<Write>> {
        let get_previous = |write: &Arc<Write>| write.context.get()?.previous.clone();
        let writes = std::iter::successors(Some(self.last_write.clone()), get_previous);
        let mut writes = Vec::from_iter(writes.take_while(|write| write.local_id > watermark));
        writes.reverse();
        writes
    }
}

impl Observation {
    pub fn get_pending_writes(&self) -> &[Arc<Write>] {
        self.overlay.as_ref().map_or(&[], |overlay| &overlay.pending)
    }

    /// The keys of the pending rows that the subscription has not shown just before.
    pub fn list_new_pending_keys(&self) -> HashSet<u64> {
        let rows = self.result.get_rows().iter().filter(|row| row.content.has_pending_writes);
        let mut keys = HashSet::from_iter(rows.map(|row| row.key));
        let previous = self.previous.iter().filter(|_| !self.is_first);
        for row in previous.flat_map(|previous| previous.get_rows()) {
            keys.remove(&row.key);
        }
        keys
    }

    pub fn describe(&self) -> String {
        let Snapshot { view, lsn, watermark, decided_id, .. } = &*self.result;
        let position = format!("{:X}/{:X}", lsn >> 32, *lsn as u32);
        let verb = if self.is_logged { "shown" } else { "left unchanged" };
        let mut text = format!("{view}, {verb} at {position} with watermark {watermark}");
        if decided_id > watermark {
            text += &format!(", verdicts up to {decided_id}");
        }
        if let pending @ [first, ..] = self.get_pending_writes() {
            text += &format!(" and {} pending writes from {}", pending.len(), first.local_id);
        }
        text
    }
}
