//! The device's best knowledge of base rows: every query's copies, newest first, plus the log.

use std::cmp::Reverse;
use std::rc::Rc;

use foldhash::HashMap;
use muster_plan::{RowScope, Truth, Value, evaluate_conjuncts};

use crate::compiled::{CompiledQuery, CompiledSource, Reads};
use crate::entry::EntryPath;
use crate::log::{Log, LogRange};
use crate::query::ConfirmedQuery;
use crate::tables::{
    BoundTable, Image, Presence, RowId, Tables, encode_key, encode_lookup_key, is_unknown,
};
use crate::{MutationId, OverlayError, Progress, Row, RowLookup};

pub(crate) struct LocalRows<'a> {
    pub tables: &'a mut Tables,
    pub log: &'a Log,
    pub queries: Vec<&'a ConfirmedQuery>,
    pub lookup: &'a dyn RowLookup,
    pub decided_id: MutationId,
    pub images: HashMap<RowId, Rc<Image>>,
    /// An image ignores what preceded a rejection, so a lookup may have missed its row.
    pub has_ignored_copies: bool,
    /// The first stored entry that could not be decoded.
    pub error: Option<OverlayError>,
}

impl LocalRows<'_> {
    /// Every known rejection is rolled back, even where a query still shows it.
    pub fn get_range(&self, watermark: MutationId) -> LogRange {
        self.log.get_range(watermark, MutationId::MAX)
    }

    fn get_oldest_range(&self) -> LogRange {
        self.get_range(
            self.queries
                .iter()
                .map(|query| query.progress.watermark)
                .fold(self.decided_id, MutationId::min),
        )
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
            .queries
            .iter()
            .filter_map(|query| Some((query.progress, query.members.get_image(row).0?)))
            .collect();
        let key_values = key_values
            .map(<[Value]>::to_vec)
            .or_else(|| Some(copies.first()?.1.get_values(&table.key)));
        if let Some(key_values) = key_values
            && let Err(error) = self.add_stored_copies(row, &key_values, &mut copies)
        {
            self.error.get_or_insert(error);
        }
        // A rejected write to the row suggests that all earlier knowledge of it is stale.
        let mut oldest_range = self.get_oldest_range();
        if let Some(rejected_id) = self.log.find_last_rollback(row, &oldest_range) {
            copies.retain(|(progress, _)| progress.watermark >= rejected_id);
            oldest_range.watermark = rejected_id;
            self.has_ignored_copies = true;
        }
        copies.sort_by_key(|(progress, _)| Reverse(progress.ordinal));

        let mut image = Image::default();
        for same_watermark in copies.chunk_by(|left, right| left.0.watermark == right.0.watermark) {
            let mut confirmed = Image::default();
            same_watermark.iter().for_each(|(_, copy)| confirmed.merge_older(copy));
            let range = self.get_range(same_watermark[0].0.watermark);
            image.merge_older(&self.log.replay_row(row, Some(confirmed), &range).into_image());
        }
        // The log also has the rows that older memberships lack, such as inserted ones.
        if copies.iter().all(|(progress, _)| progress.watermark > oldest_range.watermark) {
            image.merge_older(&self.log.replay_row(row, None, &oldest_range).into_image());
        }
        self.images.entry(row.clone()).or_insert(Rc::new(image)).clone()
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
                EntryPath::new(&query, entry.get_fields()).get_image(0),
            ));
        }
        Ok(())
    }

    /// Returns a superset of the known rows whose `columns` have `values`, in key order.
    pub fn find_rows(
        &mut self,
        table: &BoundTable,
        columns: &[usize],
        values: &[Value],
    ) -> Vec<(RowId, Rc<Image>)> {
        if encode_lookup_key(values).is_none() {
            return Vec::new();
        }
        let key_values = table.extract_key(columns, values);
        let mut keys = Vec::from_iter(key_values.iter().map(encode_key));
        if key_values.is_none() {
            self.queries
                .iter()
                .for_each(|query| query.members.find_keys(table.id, columns, values, &mut keys));
            self.log.find_keys(table.id, columns, values, &self.get_oldest_range(), &mut keys);
            keys.sort_unstable();
            keys.dedup();
        }
        keys.into_iter()
            .map(|key| {
                let row = RowId { table: table.id, key };
                let image = self.get_image(table, &row, key_values.as_deref());
                (row, image)
            })
            .collect()
    }

    /// Whether some membership holds every row that has these link values and passes the filter.
    pub fn is_lookup_complete(
        &self,
        query: &CompiledQuery,
        source: usize,
        values: &[Value],
    ) -> bool {
        if self.has_ignored_copies {
            return false;
        }
        let (needed, filter) = (&query.sources[source], query.get_filter_fingerprints(source));
        self.queries.iter().any(|other| {
            other.query.iter_sources(needed.table.id).any(|other_source| match other_source {
                0 => holds_every_root(other, needed, &filter, values),
                _ => holds_every_witness(other, other_source, needed, &filter, values),
            })
        })
    }
}

/// Whether rows with the same link values and a true `filter` are all members or all not, and are.
fn holds_every_root(
    other: &ConfirmedQuery,
    needed: &CompiledSource,
    filter: &[u64],
    values: &[Value],
) -> bool {
    let (query, root) = (&other.query, &other.query.sources[0]);
    let Some(columns) = root.table.find_plan_columns(&needed.link_columns) else { return false };
    let conjuncts = query.plan.sources[0].filter.iter().zip(query.get_filter_fingerprints(0));
    let extra_conjuncts: Vec<_> = conjuncts
        .filter(|(_, fingerprint)| !filter.contains(fingerprint))
        .map(|(expr, _)| expr.clone())
        .collect();
    let reads = Reads::new(
        query.plan.sources.iter().flat_map(|source| &source.residual).chain(&extra_conjuncts),
    );
    let depends_on_link_only =
        reads.columns.iter().all(|column| column.source > 0 || columns.contains(&column.column))
            && root.children.iter().all(|&child| {
                query.sources[child]
                    .parent_link_columns
                    .iter()
                    .all(|column| needed.link_columns.contains(column))
            });
    if !other.members.is_exhaustive || !depends_on_link_only {
        return false;
    }
    if query.sources.len() > 1 {
        return other.members.find_first_match(0, &columns, &encode_key(values)).is_some();
    }
    let mut image = Image::new(Presence::Present);
    needed
        .link_columns
        .iter()
        .zip(values)
        .for_each(|(&column, value)| image.set_value(column, value.clone()));
    let scope =
        RowScope { row: &image.get_values(&root.table.columns), parameters: &query.parameters };
    evaluate_conjuncts(&extra_conjuncts, &scope).is_ok_and(|truth| truth == Truth::True)
}

/// Whether an entry has a list for the same link values under a filter that is no stricter.
fn holds_every_witness(
    other: &ConfirmedQuery,
    source: usize,
    needed: &CompiledSource,
    filter: &[u64],
    values: &[Value],
) -> bool {
    let (query, compiled) = (&other.query, &other.query.sources[source]);
    compiled.link_columns == needed.link_columns
        && compiled.residual_reads.is_empty()
        && query
            .get_filter_fingerprints(source)
            .iter()
            .all(|fingerprint| filter.contains(fingerprint))
        && query.sources[compiled.parent]
            .table
            .find_plan_columns(&compiled.parent_link_columns)
            .is_some_and(|columns| {
                other
                    .members
                    .find_first_match(compiled.parent, &columns, &encode_key(values))
                    .is_some()
            })
}
