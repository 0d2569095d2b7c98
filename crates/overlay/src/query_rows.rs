//! The base rows as one query estimates them: from its own membership and its range of the log.

use std::rc::Rc;

use muster_plan::{Action, Value, decode_row};

use crate::MutationId;
use crate::compiled::CompiledQuery;
use crate::log::{Log, LogRange};
use crate::members::Members;
use crate::row_cache::RowCache;
use crate::row_state::{Phase, RowState};
use crate::tables::{
    BoundTable, Image, Key, Presence, RowId, encode_key, encode_lookup_key, is_unknown,
};

pub(crate) struct QueryRows<'a> {
    pub query: &'a CompiledQuery,
    pub members: &'a Members,
    pub log: &'a Log,
    pub range: LogRange,
    /// The memberships that can correct a disputed row, the newest first.
    pub memberships: &'a [&'a Members],
    /// Memberships at the same position whose rows count as those of `members`.
    peers: &'a [&'a Members],
    /// A row that only the last result has.
    shown_row: Option<(RowId, Image)>,
    states: RowCache<RowState>,
}

impl<'a> QueryRows<'a> {
    pub fn new(members: &'a Members, log: &'a Log, memberships: &'a [&'a Members]) -> Self {
        let range = log.get_range(members.progress.watermark);
        Self {
            query: &members.query,
            members,
            log,
            range,
            memberships,
            peers: &[],
            shown_row: None,
            states: RowCache::new(),
        }
    }

    pub fn with_peers(self, peers: &'a [&'a Members]) -> Self {
        Self { peers, ..self }
    }

    pub fn with_shown_row(self, shown_row: Option<(RowId, Image)>) -> Self {
        Self { shown_row, ..self }
    }

    pub fn get_state(&self, row: &RowId) -> Rc<RowState> {
        if let Some(state) = self.states.find_row(row) {
            return state;
        }
        let (image, confirmed_sources) = self.members.get_image(row);
        let images =
            image.into_iter().chain(self.peers.iter().filter_map(|peer| peer.get_image(row).0));
        let shown = self
            .shown_row
            .iter()
            .filter(|candidate| candidate.0 == *row)
            .map(|item| item.1.clone());
        let images = images.chain(shown);
        let mut state = self.log.replay_row(row, Image::merge_all(images), &self.range);
        state.confirmed_sources = confirmed_sources;
        if state.presence_before == Presence::Unknown
            && let Some(source) = self.query.iter_sources(row.table).next()
        {
            let key_columns = self.query.sources[source].table.key.iter();
            for (&column, value) in key_columns.zip(decode_row(&row.key).unwrap_or_default()) {
                state.set_key_value(column, &value);
            }
        }
        if let Some(rejected_id) = self.find_dispute(row) {
            state.is_disputed = true;
            for newer in self.list_corrections(row, rejected_id).iter().rev() {
                state.apply_correction(newer, self.members.progress.ordinal);
            }
        }
        let state = Rc::new(self.query.convert_state(row.table, state));
        self.states.insert_row(row.clone(), state.clone());
        state
    }

    /// Returns the last rejected mutation after the watermark that updated or deleted `row`, and whose
    /// rejection suggests that another writer has changed it.
    pub fn find_dispute(&self, row: &RowId) -> Option<MutationId> {
        let mut rollbacks = self.log.iter_rollbacks(row, &self.range);
        let dispute = rollbacks.find(|mutation| {
            !self.log.conflict_free_ids.contains(&mutation.id)
                && mutation.writes.iter_row(row).any(|write| write.action != Action::Insert)
        });
        dispute.map(|mutation| mutation.id)
    }

    /// Returns `row` after the log, as the memberships that reflect `rejected_id` have it, the newest first.
    fn list_corrections(&self, row: &RowId, rejected_id: MutationId) -> Vec<Image> {
        let newer = self.memberships.iter().filter(|other| other.progress.watermark >= rejected_id);
        let images = newer.filter_map(|other| {
            let range = self.log.get_range(other.progress.watermark);
            let state = self.log.replay_row(row, Some(other.get_image(row).0?), &range);
            Some(state.into_image(other.progress.ordinal))
        });
        images.collect()
    }

    /// Whether a mutation after the watermark writes `row`, even if it is rejected.
    pub fn is_targeted(&self, row: &RowId) -> bool {
        !self.log.get_stored_write_ids(row, self.range.watermark).is_empty()
    }

    /// Whether `row` can affect roots that its links do not lead to. A root alone cannot, nor can a
    /// row that has only been inserted with known links, and that can only make roots match.
    pub fn may_affect_any_root(&self, row: &RowId) -> bool {
        self.query.iter_sources(row.table).filter(|&source| source > 0).any(|source| {
            let (compiled, state) = (&self.query.sources[source], self.get_state(row));
            !(state.is_new
                && compiled.is_monotone
                && compiled.parent == 0
                && self.log.get_stored_write_ids(row, 0).len() == 1
                && !state.get_values(&compiled.link_columns, Phase::After).iter().any(is_unknown))
        })
    }

    /// Appends a superset of the keys of the rows whose `columns` have `values` in either phase.
    /// `insert_count_max` and the result are as in [`Log::find_keys`].
    pub fn find_keys(
        &self,
        table: &BoundTable,
        columns: &[usize],
        values: &[Value],
        insert_count_max: usize,
        keys: &mut Vec<Key>,
    ) -> bool {
        if encode_lookup_key(values).is_none() {
            return true;
        }
        if let Some(key_values) = table.extract_key(columns, values) {
            keys.push(encode_key(&key_values));
            return true;
        }
        for members in self.peers.iter().chain([&self.members]) {
            members.find_keys(table.id, columns, values, keys);
        }
        self.log.find_keys(table.id, (columns, values), &self.range, insert_count_max, keys)
    }
}
