//! Chooses the rows that a new mutation stores: those that its assignments and admissions read.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use muster_plan::{Action, Expr, Truth, Value};

use crate::compiled::{CompiledQuery, Reads};
use crate::images::{CompleteLookup, StoredImage};
use crate::local_rows::LocalRows;
use crate::members::Members;
use crate::mutation::{BoundMutation, BoundStatement, ImageSource, Write, Writes, append_time};
use crate::tables::{
    BoundTable, Datum, Image, Presence, RowId, TableId, encode_key, encode_lookup_key,
};
use crate::{Mutation, MutationImages, OverlayError};

/// A join's lookup leaves out the rows that pending mutations insert if there are more than this many.
/// The log has them anyway, and storing them with each further sibling would take quadratic space.
const INSERT_COUNT_MAX: usize = 32;
/// Above this many affected roots, those that are members are not stored. If one later leaves the
/// membership while the mutation is pending, its query retains it.
const STORED_MEMBER_COUNT_MAX: usize = 64;

pub(crate) struct Capture<'a> {
    local: LocalRows<'a>,
    writes: Writes,
    /// The key values and the stored part of each row.
    images: HashMap<RowId, (Vec<Value>, Image)>,
    complete_lookups: BTreeSet<CompleteLookup>,
    /// Whether every search of each large set has stored all its targets.
    set_searches: BTreeMap<CompleteLookup, bool>,
    unix_ms: Option<u64>,
    /// The `(source, row)` pairs that the current query has visited in the current direction.
    visited: HashSet<(usize, RowId)>,
}

/// A row before and after the new mutation.
#[derive(Clone)]
struct LocalRow {
    id: RowId,
    before: Rc<Image>,
    after: Rc<Image>,
}

impl LocalRow {
    /// The distinct values of `columns` in the two phases.
    fn get_distinct_values(&self, columns: &[usize]) -> Vec<Vec<Value>> {
        let mut values = vec![self.before.get_values(columns), self.after.get_values(columns)];
        values.dedup();
        values
    }
}

fn test_filter(query: &CompiledQuery, source: usize, image: &Image) -> Truth {
    if image.presence == Presence::Absent {
        return Truth::NotTrue;
    }
    query.test_filter(source, |column| {
        let datum = image.get_datum(column);
        if datum.is_predicted { &Value::Unknown } else { &datum.value }
    })
}

/// Whether `write` assigns a column that links, residuals, computed fields or the window read.
fn changes_structure(query: &CompiledQuery, source: usize, write: &Write) -> bool {
    let (plan, compiled) = (&query.plan, &query.sources[source]);
    let is_assigned =
        |column: &usize| write.assignments.iter().any(|(assigned, _)| assigned == column);
    let is_read = |reads: &Reads| {
        reads
            .columns
            .iter()
            .any(|&column| column.source == source && is_assigned(&query.get_column_number(column)))
    };
    let orders_window =
        |field: usize| plan.limit.is_some() && plan.order.iter().any(|key| key.index == field);
    write.action != Action::Update
        || compiled.link_columns.iter().any(is_assigned)
        || compiled
            .children
            .iter()
            .any(|&child| query.sources[child].parent_link_columns.iter().any(is_assigned))
        || query.sources.iter().flat_map(|source| &source.residual_reads).any(is_read)
        || query.field_reads.iter().enumerate().any(|(field, reads)| {
            is_read(reads)
                && (orders_window(field) || !matches!(plan.fields[field].expr, Expr::Column(_)))
        })
}

impl ImageSource for Capture<'_> {
    fn get_image(
        &mut self,
        table: &BoundTable,
        row: &RowId,
        key_values: &[Value],
        is_target: bool,
    ) -> Image {
        let image = self.local.get_image(table, row, Some(key_values));
        // A query that is registered later may need any column of the target.
        let columns = match is_target {
            true => image.iter_known().map(|(column, _)| column).collect(),
            false => table.columns.clone(),
        };
        self.store_image(table, row, &row.list_values(key_values), &image, &columns);
        Image::clone(&image)
    }

    fn list_keys(
        &mut self,
        statement: &BoundStatement,
        parameters: &[Value],
    ) -> Vec<(RowId, Vec<Value>)> {
        let table = &statement.tables[0];
        let mut find_rows = |columns: &[usize], values: &[Value]| {
            self.local.find_rows(table, columns, values, usize::MAX).0
        };
        let mut images: Vec<_> = match statement.find_lookup(parameters) {
            Some((column, values)) => {
                values.chunks(1).flat_map(|chunk| find_rows(&[column], chunk)).collect()
            }
            None => find_rows(&[], &[]),
        };
        // Only the search finds a set's other rows, whichever of them happen to be loaded.
        images.retain(|(row, _)| {
            let mut lists =
                self.local.memberships.iter().filter(|membership| !membership.is_partial);
            self.local.log.has_row(row) || lists.any(|list| list.get_image(row).0.is_some())
        });
        match self.local.list_stored_targets(statement, parameters, &mut self.set_searches) {
            Ok(keys) => images.extend(keys.iter().map(|key| {
                let row = RowId { table: table.id, key: encode_key(key) };
                let image = self.local.get_image(table, &row, Some(key));
                (row, image)
            })),
            Err(error) => self.local.error = Some(error),
        }
        let is_match = |image: &Image| {
            statement.test_filter(parameters, |column| image.get_datum(column)) == Truth::True
        };
        // A rejection puts a list's copy in doubt, but not its key, by which the statement may name it.
        for (row, image) in
            images.iter_mut().filter(|(_, image)| image.presence == Presence::Unknown)
        {
            let Some(copy) = self.local.memberships.iter().find_map(|list| list.get_image(row).0)
            else {
                continue;
            };
            let mut keyed = Image::clone(image);
            keyed.presence = Presence::Present;
            table
                .key
                .iter()
                .for_each(|&column| keyed.set_datum(column, copy.get_datum(column).clone()));
            if is_match(&keyed) {
                *image = Rc::new(keyed);
                self.local.images.insert(row.clone(), image.clone());
            }
        }
        images
            .into_iter()
            .filter(|(_, image)| is_match(image))
            .map(|(row, image)| (row, image.get_values(&table.key)))
            .collect()
    }
}

impl<'a> Capture<'a> {
    /// Resolves the mutation's writes and stores the rows that its statements read.
    pub fn new(
        local: LocalRows<'a>,
        mutation: &Mutation,
        plan: &Arc<BoundMutation>,
        unix_ms: Option<u64>,
    ) -> Self {
        let mut capture = Self {
            local,
            writes: Writes::default(),
            images: HashMap::default(),
            complete_lookups: BTreeSet::new(),
            set_searches: BTreeMap::new(),
            unix_ms,
            visited: HashSet::default(),
        };
        let parameters = append_time(&mutation.parameters, unix_ms);
        capture.writes = plan.resolve_writes(mutation.id, &parameters, &mut capture);
        capture
    }

    /// Stores the key of `row` and its `columns`, if the device knows whether it exists.
    fn store_image(
        &mut self,
        table: &BoundTable,
        row: &RowId,
        key_values: &[Value],
        image: &Image,
        columns: &[usize],
    ) {
        if image.presence != Presence::Unknown && encode_key(key_values) == row.key {
            let (_, stored) = self
                .images
                .entry(row.clone())
                .or_insert_with(|| (key_values.to_vec(), Image::new(image.presence)));
            for &column in columns.iter().chain(&table.key) {
                stored.set_datum(column, image.get_datum(column).clone());
            }
            for (&column, value) in table.key.iter().zip(key_values) {
                let ordinal = image.get_datum(column).ordinal;
                stored.set_datum(column, Datum::new(value.clone(), ordinal));
            }
        }
    }

    fn create_row(&self, id: RowId, before: Rc<Image>) -> LocalRow {
        let mut after = before.clone();
        self.writes.iter_row(&id).for_each(|write| write.apply_to_image(Rc::make_mut(&mut after)));
        LocalRow { id, before, after }
    }

    /// The existing rows whose `columns` have one of `value_lists` in either phase, and whether
    /// they include every row that a pending mutation inserts.
    fn find_rows(
        &mut self,
        table: &BoundTable,
        columns: &[usize],
        value_lists: &[Vec<Value>],
    ) -> (Vec<LocalRow>, bool) {
        let (mut rows, mut has_every_insert) = (Vec::new(), true);
        for values in value_lists {
            let Some(key) = encode_lookup_key(values) else { continue };
            let (found, has_all) = self.local.find_rows(table, columns, values, INSERT_COUNT_MAX);
            has_every_insert &= has_all;
            rows.extend(found.into_iter().map(|(id, image)| self.create_row(id, image)).filter(
                |row| {
                    row.before.presence == Presence::Absent
                        || [&row.before, &row.after]
                            .iter()
                            .any(|image| image.get_lookup_key(columns).as_ref() == Some(&key))
                },
            ));
        }
        (rows, has_every_insert)
    }

    /// Stores the rows around each write from which `query` could admit, keep or project an entry.
    pub fn add_query(&mut self, query: &CompiledQuery, members: Option<&Members>) {
        self.add_plan(query, members, &[]);
        query.unhashed.iter().for_each(|item| self.add_plan(item, members, &query.hashed_tables));
    }

    /// No entry links a root to a row of `hashed_tables`, so every write to one needs its roots.
    fn add_plan(
        &mut self,
        query: &CompiledQuery,
        members: Option<&Members>,
        hashed_tables: &[TableId],
    ) {
        if query.sources.len() == 1 {
            return;
        }
        let mut roots = Vec::new();
        self.visited.clear();
        for index in 0..self.writes.len() {
            let (id, key_values) =
                (self.writes[index].row.clone(), self.writes[index].key_values.clone());
            for source in query.iter_sources(id.table) {
                let image =
                    self.local.get_image(&query.sources[source].table, &id, Some(&key_values));
                let row = self.create_row(id.clone(), image);
                let needs_other_rows = match (
                    test_filter(query, source, &row.before),
                    test_filter(query, source, &row.after),
                ) {
                    (Truth::NotTrue, Truth::NotTrue) => false,
                    _ if hashed_tables.contains(&id.table) => true,
                    (_, Truth::NotTrue) => {
                        !query.sources[source].is_monotone
                            || query.sources[source].needs_complete_lookup
                    }
                    (before, after) => {
                        before != after || changes_structure(query, source, &self.writes[index])
                    }
                };
                if needs_other_rows {
                    self.find_roots(query, source, row, &mut roots);
                }
            }
        }
        if let Some(members) = members.filter(|_| roots.len() > STORED_MEMBER_COUNT_MAX) {
            roots.retain(|root| members.get_row(&root.id.key).is_none());
        }
        self.visited.clear();
        roots.iter().for_each(|root| self.store_subtree(query, 0, root));
    }

    fn find_roots(
        &mut self,
        query: &CompiledQuery,
        source: usize,
        row: LocalRow,
        roots: &mut Vec<LocalRow>,
    ) {
        if !self.visited.insert((source, row.id.clone())) {
            return;
        }
        if source == 0 {
            return roots.push(row);
        }
        let compiled = &query.sources[source];
        let value_lists = row.get_distinct_values(&compiled.link_columns);
        let parent_table = &query.sources[compiled.parent].table;
        for parent in self.find_rows(parent_table, &compiled.parent_link_columns, &value_lists).0 {
            if test_filter(query, compiled.parent, &parent.after) != Truth::NotTrue {
                self.find_roots(query, compiled.parent, parent, roots);
            }
        }
    }

    fn store_subtree(&mut self, query: &CompiledQuery, source: usize, row: &LocalRow) {
        if !self.visited.insert((source, row.id.clone())) {
            return;
        }
        let table = &query.sources[source].table;
        self.store_image(
            table,
            &row.id,
            &row.before.get_values(&table.key),
            &row.before,
            &table.columns,
        );
        for &child in &query.sources[source].children {
            let compiled = &query.sources[child];
            let value_lists = row.get_distinct_values(&compiled.parent_link_columns);
            let (child_rows, has_every_insert) =
                self.find_rows(&compiled.table, &compiled.link_columns, &value_lists);
            // A row that was written without an image has none to store.
            let is_storable = has_every_insert
                && child_rows.iter().all(|row| {
                    row.before.presence != Presence::Unknown
                        || row.after.presence != Presence::Unknown
                });
            // A row that fails the filter is stored too: it shows that there is no other match, and
            // the rejection of an earlier mutation could make it pass.
            child_rows.iter().for_each(|child_row| self.store_subtree(query, child, child_row));
            if !is_storable || compiled.table.is_key_covered(&compiled.link_columns) {
                continue;
            }
            for values in value_lists.iter().filter(|values| encode_lookup_key(*values).is_some()) {
                if let Some(ordinal) = self.local.find_complete_ordinal(query, child, values) {
                    let fingerprint = query.get_lookup_fingerprint(child, values);
                    self.complete_lookups.insert(CompleteLookup { fingerprint, ordinal });
                }
            }
        }
    }

    pub fn into_images(self) -> Result<MutationImages, OverlayError> {
        if let Some(error) = self.local.error {
            return Err(error);
        }
        let mut images = Vec::from_iter(self.images);
        images.sort_unstable_by(|(left, _), (right, _)| {
            (left.table, &left.key).cmp(&(right.table, &right.key))
        });
        Ok(MutationImages {
            decided_id: self.local.decided_id,
            rows: images
                .into_iter()
                .map(|(row, (key_values, image))| {
                    StoredImage::new(self.local.tables, &row, key_values, &image)
                })
                .collect(),
            complete_lookups: self
                .complete_lookups
                .into_iter()
                .chain(
                    self.set_searches
                        .into_iter()
                        .filter_map(|(lookup, has_all)| has_all.then_some(lookup)),
                )
                .collect(),
            unix_ms: self.unix_ms,
            late_images: Default::default(),
        })
    }
}
