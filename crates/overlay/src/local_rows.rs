//! The device's best knowledge of base rows: every query's copies, newest first, plus the log.

use std::cmp::Reverse;
use std::rc::Rc;

use foldhash::HashMap;
use muster_plan::{Value, decode_row};

use crate::compiled::CompiledQuery;
use crate::completeness::holds_every_match;
use crate::entry::EntryPath;
use crate::log::{Log, LogRange};
use crate::members::Members;
use crate::row_state::Phase;
use crate::tables::{
    BoundTable, Datum, Image, Presence, RowId, Tables, encode_key, encode_lookup_key, is_unknown,
};
use crate::{MutationId, OverlayError, Progress, Row, RowLookup};

pub(crate) struct LocalRows<'a> {
    pub tables: &'a mut Tables,
    pub log: &'a Log,
    pub memberships: Vec<&'a Members>,
    pub lookup: &'a dyn RowLookup,
    pub decided_id: MutationId,
    pub images: HashMap<RowId, Rc<Image>>,
    /// An image ignores what preceded a rejection, so a lookup may have missed its row.
    pub has_ignored_copies: bool,
    /// The first stored entry that could not be decoded.
    pub error: Option<OverlayError>,
}

impl LocalRows<'_> {
    fn get_oldest_range(&self) -> LogRange {
        let watermarks = self.memberships.iter().map(|members| members.progress.watermark);
        self.log.get_range(watermarks.fold(self.decided_id, MutationId::min))
    }

    /// `key_values` is `None` for a row that was found in memory.
    pub fn get_image(
        &mut self,
        table: &BoundTable,
        row: &RowId,
        key_values: Option<&[Value]>,
    ) -> Rc<Image> {
        if let Some(image) = self.images.get(row) {
            return image.clone();
        }
        let mut copies: Vec<(Progress, Image)> = self
            .memberships
            .iter()
            .filter_map(|members| Some((members.progress, members.get_image(row).0?)))
            .collect();
        let key_values = key_values
            .map(<[Value]>::to_vec)
            .or_else(|| Some(copies.first()?.1.get_values(&table.key)))
            .or_else(|| decode_row(&row.key).ok());
        if let Some(key_values) = key_values
            && let Err(error) = self.add_stored_copies(row, &key_values, &mut copies)
        {
            self.error.get_or_insert(error);
        }
        // A rejected write to the row suggests that all earlier knowledge of it is stale.
        let mut oldest_range = self.get_oldest_range();
        let rejected_id =
            self.log.iter_rollbacks(row, &oldest_range).next().map(|mutation| mutation.id);
        if let Some(rejected_id) = rejected_id {
            copies.retain(|(progress, _)| progress.watermark >= rejected_id);
            oldest_range.watermark = rejected_id;
            self.has_ignored_copies = true;
        }
        copies.sort_by_key(|(progress, _)| Reverse(progress.ordinal));
        for copy in std::mem::take(&mut copies) {
            let get_datum = |column| copy.1.get_datum(column);
            if !self.is_contradicted(row, copy.0.watermark, get_datum, &copies) {
                copies.push(copy);
            }
        }

        let mut image = Image::default();
        for same_watermark in copies.chunk_by(|left, right| left.0.watermark == right.0.watermark) {
            let mut confirmed = Image::default();
            same_watermark.iter().for_each(|(_, copy)| confirmed.merge_older(copy));
            let Progress { watermark, ordinal, .. } = same_watermark[0].0;
            let range = self.log.get_range(watermark);
            image.merge_older(
                &self.log.replay_row(row, Some(confirmed), &range).into_image(ordinal),
            );
        }
        // The log also has the rows that older memberships lack, such as inserted ones.
        if copies.iter().all(|(progress, _)| progress.watermark > oldest_range.watermark) {
            let state = self.log.replay_row(row, None, &oldest_range);
            let get_datum = |column| state.get_datum(column, Phase::Before);
            if !self.is_contradicted(row, oldest_range.watermark, get_datum, &copies) {
                image.merge_older(&state.into_image(0));
            }
        }
        self.images.entry(row.clone()).or_insert(Rc::new(image)).clone()
    }

    /// Whether one of `newer_copies` shows that another writer has changed `row` since the copy
    /// with `watermark`, whose other values may then be outdated too.
    fn is_contradicted<'b>(
        &self,
        row: &RowId,
        watermark: MutationId,
        get_datum: impl Fn(usize) -> &'b Datum,
        newer_copies: &[(Progress, Image)],
    ) -> bool {
        let range = self.log.get_range(watermark);
        newer_copies.iter().any(|(progress, newer)| {
            newer.iter_known().any(|(column, datum)| {
                datum.contradicts_older(get_datum(column))
                    && self
                        .log
                        .find_last_assignment(row, column, &range, progress.watermark)
                        .is_none()
            })
        })
    }

    fn add_stored_copies(
        &mut self,
        row: &RowId,
        key_values: &[Value],
        copies: &mut Vec<(Progress, Image)>,
    ) -> Result<(), OverlayError> {
        if key_values.iter().any(is_unknown) {
            return Ok(());
        }
        for stored in self.lookup.find_entries(self.tables.get_table_name(row.table), key_values) {
            let entry = Row::from_entry(&stored.query.plan, &stored.entry)?;
            let query =
                CompiledQuery::new(stored.query.plan, stored.query.parameters, self.tables)?;
            copies.push((
                stored.query.progress,
                EntryPath::new(&query, entry.get_fields())
                    .get_image(0, stored.query.progress.ordinal),
            ));
        }
        Ok(())
    }

    /// Returns a superset of the known rows whose `columns` have `values`, in key order, and
    /// whether it includes those that pending mutations insert.
    pub fn find_rows(
        &mut self,
        table: &BoundTable,
        columns: &[usize],
        values: &[Value],
        insert_count_max: usize,
    ) -> (Vec<(RowId, Rc<Image>)>, bool) {
        if encode_lookup_key(values).is_none() {
            return (Vec::new(), true);
        }
        let key_values = table.extract_key(columns, values);
        let mut keys = Vec::from_iter(key_values.iter().map(encode_key));
        let mut has_every_insert = true;
        if key_values.is_none() {
            let range = self.get_oldest_range();
            let find_keys = |insert_count_max, keys: &mut Vec<_>| {
                self.log.find_keys(table.id, (columns, values), &range, insert_count_max, keys)
            };
            has_every_insert = find_keys(insert_count_max, &mut keys);
            if !has_every_insert {
                keys.clear();
                find_keys(0, &mut keys);
            }
            for members in &self.memberships {
                members.find_keys(table.id, columns, values, &mut keys);
            }
            keys.sort_unstable();
            keys.dedup();
            // The order of encoded keys is not that of pages. `get_image` keeps each result.
            let (mut paged_keys, name) = (keys.clone(), self.tables.get_table_name(table.id));
            paged_keys.sort_by_cached_key(|key| self.lookup.find_page_ids(name, key));
            for key in paged_keys {
                self.get_image(table, &RowId { table: table.id, key }, None);
            }
        }
        let rows = keys.into_iter().map(|key| {
            let row = RowId { table: table.id, key };
            let image = self.get_image(table, &row, key_values.as_deref());
            (row, image)
        });
        (rows.collect(), has_every_insert)
    }

    /// Returns the highest ordinal of a membership that holds every row that has these link values
    /// and passes the filter.
    pub fn find_complete_ordinal(
        &self,
        query: &CompiledQuery,
        source: usize,
        values: &[Value],
    ) -> Option<u64> {
        // A row that was written without its link values may have become a match.
        let (compiled, range, mut keys) =
            (&query.sources[source], self.get_oldest_range(), Vec::new());
        self.log.find_unlinked_keys(compiled.table.id, &compiled.link_columns, &range, &mut keys);
        let may_match = |key| {
            let row = RowId { table: compiled.table.id, key };
            query.may_be_unlinked_match(source, &self.log.replay_row(&row, None, &range))
        };
        // So may a row that was moved here without an image.
        let mut moved_keys = Vec::new();
        self.log.find_keys(
            compiled.table.id,
            (&compiled.link_columns, values),
            &range,
            0,
            &mut moved_keys,
        );
        let lacks_image = |key| {
            let image = self.images.get(&RowId { table: compiled.table.id, key });
            image.is_none_or(|image| image.presence == Presence::Unknown)
        };
        if keys.into_iter().any(may_match) || moved_keys.into_iter().any(lacks_image) {
            return None;
        }
        (self.memberships.iter())
            .filter(|other| {
                // No image has the effect of a write to a hashed table.
                !self.has_ignored_copies
                    && !query.is_hashed_table_written(self.log, other.progress.watermark)
                    && holds_every_match(other, query, source, values, &|| false)
            })
            .map(|other| other.progress.ordinal)
            .max()
    }
}
