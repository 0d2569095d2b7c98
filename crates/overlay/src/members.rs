//! One query's confirmed entries, in order and indexed by the base rows that they hold.

use std::borrow::Cow;
use std::cell::{OnceCell, RefCell};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use hashbrown::HashTable;
use muster_plan::{Expr, LinkKind, Value};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::compiled::{CompiledQuery, Origin};
use crate::entry::EntryPath;
use crate::result::mask_fields;
use crate::tables::{Image, Key, RowId, TableId, encode_key};
use crate::{Progress, Row};

/// `order` and every index cover exactly the occupied slots.
#[derive(Clone)]
pub(crate) struct Members {
    pub query: Arc<CompiledQuery>,
    slots: Vec<Option<Arc<Row>>>,
    free_slots: Vec<u32>,
    /// Slots by sort key.
    order: Vec<u32>,
    /// The slots by the hash of their root's key. Built on first use.
    root_slots: OnceCell<HashTable<u32>>,
    /// The other ones are also built on first use, so a query that no mutation reads has none.
    indexes: RefCell<Vec<Index>>,
    pub is_exhaustive: bool,
    /// How many of the last entries are a [`crate::refill::Refill`], and not from the node.
    pub refill_count: usize,
    /// The last entry of the window, if this membership stands in for another and has no entries.
    pub window_end: Option<Arc<Row>>,
    /// Only the entries of the root rows that the log writes are loaded.
    pub is_partial: bool,
    /// Other roots that were looked up at `progress`, so that a missing entry is no member.
    pub loaded_roots: foldhash::HashSet<Key>,
    pub progress: Progress,
    pub change_counts: ChangeCounts,
}

#[derive(Clone, Default)]
pub(crate) struct ChangeCounts {
    /// How many times an entry has been replaced.
    pub total: u64,
    /// For each source, how many of those have changed its row, and the fields that show that.
    by_source: Vec<(u64, u64)>,
}

impl ChangeCounts {
    fn count_change(&mut self, query: &CompiledQuery, changed_mask: u64) {
        for source in self.by_source.len()..query.sources.len() {
            // A computed field can reveal a column together with any other field.
            let mask =
                match query.plan.fields.iter().all(|field| matches!(field.expr, Expr::Column(_))) {
                    true => {
                        mask_source_fields(query, source, 0..query.sources[source].origins.len())
                    }
                    false => u64::MAX,
                };
            self.by_source.push((0, mask));
        }
        self.total += 1;
        for (count, mask) in &mut self.by_source {
            *count += u64::from(*mask & changed_mask != 0 || changed_mask == u64::MAX);
        }
    }

    pub fn get_count(&self, source: usize) -> u64 {
        self.by_source.get(source).map_or(0, |item| item.0)
    }
}

#[derive(Clone)]
struct Index {
    source: usize,
    /// Indexes into the plan's table.
    columns: Vec<usize>,
    /// `(hash of the columns' values, slot)`.
    postings: BTreeSet<(u32, u32)>,
    /// See [`mask_source_fields`].
    field_mask: u64,
}

/// For each root key, the new entry or `None` to delete it. Changes apply in order.
pub(crate) type MemberChanges = Vec<(Key, Option<Arc<Row>>)>;

fn hash_key(key: &[u8]) -> u32 {
    xxh3_64(key) as u32
}

fn visit_hashes<'a>(
    query: &CompiledQuery,
    (source, columns): (usize, &[usize]),
    row: &'a Row,
    fields: &OnceCell<Cow<'a, [Value]>>,
    mut visitor: impl FnMut(u32),
) {
    let fields = fields.get_or_init(|| row.read_fields());
    let _ = EntryPath::new(query, fields).visit_rows(source, &mut |path| {
        path.get_lookup_key(source, columns).iter().for_each(|key| visitor(hash_key(key)));
        ControlFlow::Continue(())
    });
}

/// The fields of an entry that say which row `source` has, and what its `columns` are.
fn mask_source_fields(
    query: &CompiledQuery,
    source: usize,
    columns: impl Iterator<Item = usize>,
) -> u64 {
    if query.sources.iter().any(|source| source.kind == Some(LinkKind::Subquery)) {
        return u64::MAX;
    }
    // A column that is not selected can have the value of another source's column that it is joined to.
    let links = query.plan.sources.iter().enumerate().flat_map(|(index, element)| {
        let pairs = element.link.iter().flat_map(move |link| {
            link.columns
                .iter()
                .flat_map(move |&(parent, item)| [(link.parent, parent), (index, item)])
        });
        pairs.chain(element.table.key.iter().map(move |&column| (index, column)))
    });
    let columns = columns.map(|column| (source, column)).chain(links);
    mask_fields(columns.filter_map(|(source, column)| {
        match query.sources[source].origins[column] {
            Origin::Field(field) => Some(field),
            _ => None,
        }
    }))
}

fn hash_slot(query: &CompiledQuery, slots: &[Option<Arc<Row>>], slot: u32) -> u64 {
    slots[slot as usize].as_ref().map_or(0, |row| xxh3_64(&get_root_key(query, row)))
}

pub(crate) fn get_root_key(query: &CompiledQuery, row: &Row) -> Key {
    row.get_root_key(&query.plan)
}

/// Puts the newest position first.
pub(crate) fn sort_memberships(memberships: &mut [&Members]) {
    memberships.sort_by_key(|membership| {
        Reverse((membership.progress.ordinal, membership.progress.watermark))
    });
}

impl Members {
    pub fn new(
        query: Arc<CompiledQuery>,
        mut rows: Vec<Arc<Row>>,
        is_exhaustive: bool,
        progress: Progress,
    ) -> Self {
        rows.sort_unstable_by(|left, right| left.get_sort_key().cmp(right.get_sort_key()));
        rows.dedup_by(|left, right| left.get_sort_key() == right.get_sort_key());
        // A vector that was collected in place has the capacity of its larger source elements.
        rows.shrink_to_fit();
        Self {
            query,
            order: (0..rows.len() as u32).collect(),
            slots: rows.into_iter().map(Some).collect(),
            free_slots: Vec::new(),
            root_slots: OnceCell::new(),
            indexes: RefCell::default(),
            is_exhaustive,
            refill_count: 0,
            window_end: None,
            is_partial: false,
            loaded_roots: Default::default(),
            change_counts: ChangeCounts::default(),
            progress,
        }
    }

    /// An empty membership of the same query on its real tables, if it has hashed keys.
    pub fn create_unhashed(&self) -> Option<Self> {
        let query = self.query.unhashed.clone()?;
        let window_end = self.iter_rows().next_back().cloned();
        Some(Self { window_end, ..Self::new(query, Vec::new(), self.is_exhaustive, self.progress) })
    }

    fn get_slot(&self, slot: u32) -> &Arc<Row> {
        self.slots[slot as usize]
            .as_ref()
            .expect("the order and the indexes hold only occupied slots")
    }

    pub fn iter_rows(&self) -> impl DoubleEndedIterator<Item = &Arc<Row>> + ExactSizeIterator {
        self.order.iter().map(|&slot| self.get_slot(slot))
    }

    /// The entries that the node has sent.
    pub fn iter_received_rows(&self) -> impl Iterator<Item = &Arc<Row>> {
        self.iter_rows().take(self.order.len() - self.refill_count)
    }

    /// The other entries.
    pub fn iter_refill_rows(&self) -> impl Iterator<Item = &Arc<Row>> {
        self.iter_rows().skip(self.order.len() - self.refill_count)
    }

    /// Whether the node has sent every matching row.
    pub fn has_received_all_rows(&self) -> bool {
        self.is_exhaustive && self.refill_count == 0
    }

    /// Whether the membership accounts for every matching row up to `sort_key`.
    pub fn is_inside_window(&self, sort_key: &[u8]) -> bool {
        self.is_exhaustive
            || self
                .iter_rows()
                .next_back()
                .or(self.window_end.as_ref())
                .is_some_and(|boundary| sort_key <= boundary.get_sort_key())
    }

    /// Visits the rows of `source` whose `columns` (of the plan's table) have the key `lookup_key`.
    pub fn visit_matches<'a>(
        &'a self,
        source: usize,
        columns: &[usize],
        lookup_key: &[u8],
        mut visitor: impl FnMut(u32, &EntryPath<'a>) -> ControlFlow<()>,
    ) {
        self.visit_candidates(source, columns, lookup_key, |slot| {
            let entry = EntryPath::new(&self.query, self.get_slot(slot).get_fields());
            entry.visit_rows(source, &mut |path| match path.get_lookup_key(source, columns) {
                Some(key) if *key == *lookup_key => visitor(slot, path),
                _ => ControlFlow::Continue(()),
            })
        });
    }

    /// Visits the slots that the index has for the hash of `lookup_key`.
    fn visit_candidates(
        &self,
        source: usize,
        columns: &[usize],
        lookup_key: &[u8],
        mut visitor: impl FnMut(u32) -> ControlFlow<()>,
    ) {
        if self.order.is_empty() {
            return;
        }
        if source == 0 && columns == self.query.plan.sources[0].table.key {
            return self.find_slot(lookup_key).into_iter().for_each(|slot| _ = visitor(slot));
        }
        let mut indexes = self.indexes.borrow_mut();
        let position = indexes
            .iter()
            .position(|index| index.source == source && index.columns == columns)
            .unwrap_or_else(|| {
                let mut postings = Vec::with_capacity(self.order.len());
                for &slot in &self.order {
                    visit_hashes(
                        &self.query,
                        (source, columns),
                        self.get_slot(slot),
                        &OnceCell::new(),
                        |hash| postings.push((hash, slot)),
                    );
                }
                indexes.push(Index {
                    source,
                    columns: columns.to_vec(),
                    postings: postings.into_iter().collect(),
                    field_mask: mask_source_fields(&self.query, source, columns.iter().copied()),
                });
                indexes.len() - 1
            });
        let hash = hash_key(lookup_key);
        let _ = indexes[position]
            .postings
            .range((hash, 0)..=(hash, u32::MAX))
            .try_for_each(|&(_, slot)| visitor(slot));
    }

    pub fn find_first_match(
        &self,
        source: usize,
        columns: &[usize],
        lookup_key: &[u8],
    ) -> Option<(u32, EntryPath<'_>)> {
        let mut first = None;
        self.visit_matches(source, columns, lookup_key, |slot, path| {
            first = Some((slot, path.clone()));
            ControlFlow::Break(())
        });
        first
    }

    fn find_holder(&self, source: usize, key: &[u8]) -> Option<(u32, EntryPath<'_>)> {
        self.find_first_match(source, &self.query.plan.sources[source].table.key, key)
    }

    /// Decodes no entry.
    fn find_slot(&self, root_key: &[u8]) -> Option<u32> {
        let root_slots = self.root_slots.get_or_init(|| {
            let (mut table, hash) = (HashTable::with_capacity(self.order.len()), |&slot: &u32| {
                hash_slot(&self.query, &self.slots, slot)
            });
            self.order.iter().for_each(|slot| _ = table.insert_unique(hash(slot), *slot, hash));
            table
        });
        let is_root = |&slot: &u32| self.get_slot(slot).has_root_key(&self.query.plan, root_key);
        root_slots.find(xxh3_64(root_key), is_root).copied()
    }

    pub fn get_row(&self, root_key: &[u8]) -> Option<&Arc<Row>> {
        self.find_slot(root_key).map(|slot| self.get_slot(slot))
    }

    /// Returns what the entries imply about a base row, and the sources at which they hold it.
    pub fn get_image(&self, row: &RowId) -> (Option<Image>, Vec<usize>) {
        let (mut merged, mut sources) = (None::<Image>, Vec::new());
        for source in self.query.iter_sources(row.table) {
            let Some((_, path)) = self.find_holder(source, &row.key) else { continue };
            let image = path.get_image(source, self.progress.ordinal);
            match &mut merged {
                Some(merged) => merged.merge_older(&image),
                None => merged = Some(image),
            }
            sources.push(source);
        }
        (merged, sources)
    }

    /// Appends the keys of the held rows of `table` whose `columns` (by number) have `values`.
    pub fn find_keys(
        &self,
        table: TableId,
        columns: &[usize],
        values: &[Value],
        keys: &mut Vec<Key>,
    ) {
        for source in self.query.iter_sources(table) {
            let bound = &self.query.sources[source].table;
            let Some(columns) = bound.find_plan_columns(columns) else { continue };
            self.visit_matches(source, &columns, &encode_key(values), |_, path| {
                keys.push(path.get_key(source));
                ControlFlow::Continue(())
            });
        }
    }

    /// Sets or deletes the entry with `root_key`, and returns the previous one.
    pub fn replace_row(&mut self, root_key: &[u8], row: Option<Arc<Row>>) -> Option<Arc<Row>> {
        let slot = self.find_slot(root_key);
        // Only a join has tables that a change can leave alone.
        let rows = slot.zip(row.as_ref()).filter(|_| self.query.sources.len() > 1);
        let changed_mask = rows
            .and_then(|(slot, row)| self.get_slot(slot).compare_entries(row))
            .unwrap_or(u64::MAX);
        self.change_counts.count_change(&self.query, changed_mask);
        // With an equal sort key, `order` does not change, which saves two binary searches.
        if let Some((slot, row)) = slot.zip(row.as_ref())
            && self.get_slot(slot).get_sort_key() == row.get_sort_key()
        {
            self.update_indexes(slot, [Some(self.get_slot(slot)), Some(row)], changed_mask);
            return self.slots[slot as usize].replace(row.clone());
        }
        let previous = slot.and_then(|slot| {
            self.order.remove(self.get_position(self.get_slot(slot)));
            self.update_indexes(slot, [Some(self.get_slot(slot)), None], u64::MAX);
            let entry = self
                .root_slots
                .get_mut()?
                .find_entry(xxh3_64(root_key), |root_slot| *root_slot == slot);
            entry.into_iter().for_each(|entry| _ = entry.remove());
            self.free_slots.push(slot);
            self.slots[slot as usize].take()
        });
        if let Some(row) = row {
            let slot = self.free_slots.pop().unwrap_or_else(|| {
                self.slots.push(None);
                self.slots.len() as u32 - 1
            });
            self.order.insert(self.get_position(&row), slot);
            self.update_indexes(slot, [None, Some(&row)], u64::MAX);
            self.slots[slot as usize] = Some(row);
            let hash = |&slot: &u32| hash_slot(&self.query, &self.slots, slot);
            self.root_slots.get_mut().map(|table| table.insert_unique(hash(&slot), slot, hash));
        }
        previous
    }

    /// The number of entries that sort before `row`.
    fn get_position(&self, row: &Row) -> usize {
        self.order.partition_point(|&slot| self.get_slot(slot).get_sort_key() < row.get_sort_key())
    }

    /// `rows` are the old and the new row of `slot`. An index whose hashes are the same is not touched.
    fn update_indexes(&self, slot: u32, rows: [Option<&Arc<Row>>; 2], changed_mask: u64) {
        let fields = [OnceCell::new(), OnceCell::new()];
        let mut indexes = self.indexes.borrow_mut();
        for Index { source, columns, postings, .. } in indexes
            .iter_mut()
            .filter(|index| index.field_mask & changed_mask != 0 || changed_mask == u64::MAX)
        {
            let [old, new] = [0, 1].map(|side| {
                let mut hashes = SmallVec::<[u32; 4]>::new();
                if let Some(row) = rows[side] {
                    let add_hash = |hash| hashes.push(hash);
                    visit_hashes(&self.query, (*source, columns), row, &fields[side], add_hash);
                }
                hashes
            });
            if old != new {
                old.into_iter().for_each(|hash| _ = postings.remove(&(hash, slot)));
                postings.extend(new.into_iter().map(|hash| (hash, slot)));
            }
        }
    }
}
