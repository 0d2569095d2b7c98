//! What a query shows for a root row that pending writes affect.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::tables::RowId;
use crate::{MutationId, Row};

#[derive(Clone, Default)]
pub(crate) struct PendingEntry {
    pub member: Option<Arc<Row>>,
    /// `None` if the root is not in the result, whatever the LIMIT.
    pub row: Option<Arc<Row>>,
    /// One per source.
    pub value_ordinals: Vec<ValueOrdinals>,
    /// `row` has values of a base row that the membership lacks, and another one may have.
    pub has_copied_values: bool,
    /// A sort value of `row` is unknown, and another membership may get it.
    pub lacks_sort_value: bool,
    /// The written rows that the estimate has read.
    pub written_rows: Vec<RowId>,
    /// The rows that the last proof has read, if a write to one of them can change the entry.
    pub watched_rows: Vec<RowId>,
    pub history: Option<History>,
    /// A write has changed a link, so `member` no longer says what the root is linked to.
    pub has_changed_link: bool,
    /// An insert has copied a link of the root from an image, which may have been outdated.
    pub has_copied_link: bool,
    /// It depends on a row with a rejected write that the membership does not reflect.
    pub is_disputed: bool,
    /// One such row is a partner or a witness.
    pub has_disputed_partner: bool,
    /// `row` is proven not to match, and stays only because its root is written.
    pub is_disproved: bool,
    /// The device cannot tell whether the root is in the result.
    pub is_undecided: bool,
    /// The root is left out because the query is behind a rejection that concerns it.
    pub is_omitted: bool,
    /// `row` is proven to match at its position, so it may push another row beyond the LIMIT.
    pub is_displacing: bool,
    /// The sort values of `row` may be outdated, so they cannot put a shown row beyond the LIMIT.
    pub is_position_unproven: bool,
    /// `row` stays only because the writes may make it match.
    pub is_unproven: bool,
    /// A change of any membership can change the entry.
    pub depends_on_evidence: bool,
    /// The write with which the shown `member` has left the result, or 0.
    pub removal_id: MutationId,
    /// The display's `link_version` when the entry was decided.
    pub link_version: u64,
}

/// The age of the values that a shown row has of one base row. It is a stored format.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ValueOrdinals {
    /// The ordinal of the newest copy.
    pub newest: u64,
    /// The copies up to this ordinal precede a change of the row.
    pub outdated: Option<u64>,
}

/// What an entry keeps from earlier results, because memberships and the log no longer determine it.
#[derive(Clone)]
pub(crate) struct History {
    /// The last mutation when the entry was decided.
    pub shown_id: MutationId,
    /// `None` if newer data once disproved the row, which so stays out when that data is gone.
    pub retention: Option<Retention>,
}

/// A shown row that stays although the estimate no longer has it.
#[derive(Clone)]
pub(crate) struct Retention {
    /// The last entry of the root, for its link values.
    pub former_entry: Arc<Row>,
    /// The server once confirmed the row, so it does not owe its presence to a write.
    pub was_member: bool,
}

impl PendingEntry {
    pub fn get_retention(&self) -> Option<&Retention> {
        self.history.as_ref()?.retention.as_ref()
    }
}
