//! The memberships of one position. Together they describe one state of the database.

use std::rc::Rc;

use muster_plan::{LinkKind, Truth, Value, encode_row};
use smallvec::SmallVec;

use crate::Progress;
use crate::log::LogRange;
use crate::members::Members;
use crate::query_rows::QueryRows;
use crate::row_cache::RowCache;
use crate::row_state::{Phase, RowState};
use crate::tables::{ANY_ORDINAL, Datum, Image, Presence, RowId, UNKNOWN_DATUM, is_unknown};

pub(crate) struct Snapshot<'a> {
    /// The query that is judged.
    pub(super) rows: &'a QueryRows<'a>,
    pub(super) memberships: &'a [&'a Members],
    pub progress: Progress,
    pub(super) range: LogRange,
    /// Values in images, and those computed from them, count if they were taken at this position.
    pub(super) uses_images: bool,
    cached_rows: RowCache<SnapshotRow>,
}

pub(super) struct SnapshotRow {
    pub id: RowId,
    pub state: RowState,
    /// The row as the judged query estimates it.
    pub estimate: Rc<RowState>,
    /// The index of each membership that holds the row, with the source at which it does.
    pub holders: SmallVec<[(usize, usize); 4]>,
    /// The key values by column number. They are the same at every position.
    key: SmallVec<[(usize, Datum); 2]>,
    ordinal: u64,
    uses_images: bool,
    /// The columns of the clock, whose values a query at another position has supplied.
    clock_columns: Vec<usize>,
}

impl<'a> Snapshot<'a> {
    /// `memberships` is not empty, and all have the same progress.
    pub fn new(rows: &'a QueryRows<'a>, memberships: &'a [&'a Members], uses_images: bool) -> Self {
        let progress = memberships[0].progress;
        let range = rows.log.get_range(progress.watermark);
        let cached_rows = RowCache::new();
        Self { rows, memberships, progress, range, uses_images, cached_rows }
    }

    /// This position as the memberships confirm it.
    pub fn without_writes(&self) -> Self {
        let range =
            self.rows.log.get_range(self.rows.log.get_last_id().max(self.progress.watermark));
        Self { range, ..Self::new(self.rows, self.memberships, false) }
    }

    pub fn get_memberships(&self) -> &'a [&'a Members] {
        self.memberships
    }

    /// Adds the clock of a large set to `image`, and returns its columns. Another query has its value, and
    /// never at the set's position.
    fn merge_clock(&self, id: &RowId, image: &mut Option<Image>) -> Vec<usize> {
        let query = self.rows.query;
        let is_clock = self.rows.members.is_partial
            && query.iter_sources(id.table).any(|source| query.plan.sources[source].is_clock());
        let mut columns = Vec::new();
        for members in self.rows.memberships.iter().take_while(|_| is_clock) {
            let Some(mut entry) = members.get_image(id).0 else { continue };
            entry.set_ordinal(self.progress.ordinal);
            image.get_or_insert_with(|| entry.clone()).merge_older(&entry);
            columns.extend(entry.iter_known().map(|(column, _)| column));
        }
        columns
    }

    /// One snapshot per position of `memberships`, which are in the order of their positions.
    pub fn group_by_position(rows: &'a QueryRows<'a>, memberships: &'a [&'a Members]) -> Vec<Self> {
        let get_position =
            |members: &Members| (members.progress.ordinal, members.progress.watermark);
        let groups = memberships.chunk_by(|left, right| get_position(left) == get_position(right));
        groups.map(|memberships| Self::new(rows, memberships, true)).collect()
    }

    pub fn has_judged_query(&self) -> bool {
        self.memberships.iter().any(|members| std::ptr::eq(*members, self.rows.members))
    }

    /// The values that `columns` of `row` are proven to have in `phase`.
    pub fn get_proven_values(&self, row: &RowId, columns: &[usize], phase: Phase) -> Vec<Value> {
        let row = self.get_row(row.clone());
        let get_value = |&column: &usize| row.get_proven_datum(column, phase).value.clone();
        columns.iter().map(get_value).collect()
    }

    pub(super) fn get_row(&self, id: RowId) -> Rc<SnapshotRow> {
        if let Some(row) = self.cached_rows.find_row(&id) {
            return row;
        }
        let (mut merged, mut holders) = (None::<Image>, SmallVec::new());
        for (index, members) in self.memberships.iter().enumerate() {
            let (Some(image), sources) = members.get_image(&id) else { continue };
            holders.extend(sources.into_iter().map(|source| (index, source)));
            match &mut merged {
                Some(merged) => merged.merge_older(&image),
                None => merged = Some(image),
            }
        }
        let clock_columns = self.merge_clock(&id, &mut merged);
        let (estimate, query) = (self.rows.get_state(&id), self.rows.query);
        let key_columns = query
            .iter_sources(id.table)
            .take(1)
            .flat_map(|source| &query.sources[source].table.key);
        let get_key_datum = |&column: &usize| {
            (column, Datum::new(estimate.get_value(column, Phase::Before).clone(), ANY_ORDINAL))
        };
        let row = Rc::new(SnapshotRow {
            key: key_columns.map(get_key_datum).collect(),
            state: query
                .convert_state(id.table, self.rows.log.replay_row(&id, merged, &self.range)),
            estimate,
            holders,
            ordinal: self.progress.ordinal,
            uses_images: self.uses_images,
            clock_columns,
            id: id.clone(),
        });
        self.cached_rows.insert_row(id, row.clone());
        row
    }

    /// The memberships that lack `row` as a root, which proves that it fails their root's filter.
    pub(super) fn iter_exclusions(&self, row: &SnapshotRow) -> impl Iterator<Item = &'a Members> {
        // The entry for an image is loaded by its `RowId`, in which a number has lost its scale.
        let has_image = move || {
            let key = Vec::from_iter(row.key.iter().map(|(_, datum)| datum.value.clone()));
            self.rows.log.has_row(&row.id)
                && row.estimate.presence_before == Presence::Present
                && encode_row(&key)[..] == row.id.key[..]
        };
        // A membership that reflects an insert whose key the server generates has the row under that key.
        let has_generated_key =
            row.estimate.is_new && row.key.iter().any(|(_, datum)| is_unknown(&datum.value));
        let is_exclusion = move |&(index, members): &(usize, &Members)| {
            !has_generated_key
                && members.query.sources[0].table.id == row.id.table
                && members.is_exhaustive
                && !row.holders.contains(&(index, 0))
                && (!members.is_partial
                    || !self.rows.log.get_stored_write_ids(&row.id, 0).is_empty()
                    || has_image()
                    || members.loaded_roots.contains(&row.id.key))
                && depends_on_root_filter_only(members)
        };
        self.memberships
            .iter()
            .copied()
            .enumerate()
            .filter(is_exclusion)
            .map(|(_, members)| members)
    }
}

fn depends_on_root_filter_only(members: &Members) -> bool {
    let sources = &members.query.plan.sources;
    sources[0].residual.is_empty()
        && sources.iter().all(|source| {
            source.link.iter().filter(|link| link.kind == LinkKind::InnerJoin).all(|link| {
                let parent = &sources[link.parent];
                link.has_foreign_key
                    && source.filter.is_empty()
                    && parent.link.iter().all(|link| link.kind == LinkKind::InnerJoin)
                    && link
                        .columns
                        .iter()
                        .all(|&(column, _)| !parent.table.columns[column].is_nullable)
            })
        })
}

impl SnapshotRow {
    /// Whether the judged query has a value of `column` from a later position.
    pub fn is_superseded(&self, column: usize) -> bool {
        let datum = self.estimate.get_datum(column, Phase::Before);
        !is_unknown(&datum.value) && datum.ordinal > self.ordinal && datum.ordinal != ANY_ORDINAL
    }

    /// Whether the judged query's value of `column` equals the one that a membership of this position has.
    fn is_repeated(&self, column: usize) -> bool {
        !self.state.is_borrowed(column)
            && self.state.get_value(column, Phase::Before)
                == self.estimate.get_value(column, Phase::Before)
    }

    /// Returns the value that `column` has at this position, or after the writes that follow it.
    pub fn get_proven_datum(&self, column: usize, phase: Phase) -> &Datum {
        if let Some((_, datum)) = self.key.iter().find(|(candidate, _)| *candidate == column) {
            return datum;
        }
        let datum = self.state.get_datum(column, phase);
        let is_computed = phase != Phase::Before && self.state.get_write_id(column) > 0;
        let is_proven = datum.ordinal == ANY_ORDINAL
            || datum.ordinal == self.ordinal
                && (!self.is_superseded(column)
                    || self.clock_columns.contains(&column)
                    || self.is_repeated(column))
                && (self.uses_images || !self.state.is_borrowed(column) && !is_computed);
        if is_proven { datum } else { &UNKNOWN_DATUM }
    }

    /// Whether a write may have changed the value of `column`.
    pub fn is_changed(&self, column: usize) -> bool {
        let [before, after] =
            [Phase::Before, Phase::After].map(|phase| self.get_proven_datum(column, phase));
        self.state.get_write_id(column) > 0
            && (after.is_predicted || after.value == Value::Unknown || before.value != after.value)
    }

    /// Whether the row exists before and after the writes.
    pub fn test_presence(&self, key_column: usize) -> [Truth; 2] {
        let has_current_image = self.uses_images
            && self.state.presence_before == Presence::Present
            && self.state.get_datum(key_column, Phase::Before).ordinal == self.ordinal;
        let before = match () {
            _ if !self.holders.is_empty() || has_current_image => Truth::True,
            _ if self.state.is_new => Truth::NotTrue,
            _ => Truth::Unknown,
        };
        match self.state.presence_after {
            _ if self.state.replacement_id == 0 => [before, before],
            Presence::Absent => [before, Truth::NotTrue],
            _ => [before, Truth::True],
        }
    }
}
