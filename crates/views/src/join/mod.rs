//! The source rows of a view with joins, subqueries or parts that PostgreSQL evaluates.

mod entry;

use std::borrow::Cow;

use foldhash::{HashMap, HashSet};
use muster_plan::{Value, decode_row, encode_value};

use crate::delegation::Delegation;
use crate::error::ViewError;
use crate::program::Program;
use crate::row::{Key, KeyedRow, SortedRows, create_link_key};
use crate::slice::{SliceEvent, SliceState};

/// Marking this many rows again costs less than remembering their link.
const REMARKED_PARENT_COUNT_MAX: usize = 4;

/// Invariant: a source has one slice for each link value of its provider's rows. A slice lists the
/// rows on both sides of its link, so a change finds the root rows that it affects without a scan.
pub(crate) struct JoinState {
    /// By source, then by link value. The anchor's map stays empty.
    slices: Vec<HashMap<Key, Slice>>,
    /// Slices that lost their last provider row. An update removes a row and adds it again, so
    /// they are dropped only after the batch.
    unused_slices: Vec<(usize, Key)>,
    /// The root rows whose entries are outdated, by key; `None` for a removed row.
    outdated_roots: HashMap<Key, Option<KeyedRow>>,
    /// The links, by source, through which many root rows were marked since the last evaluation.
    outdated_links: HashSet<(usize, Key)>,
    /// The root rows whose entries wait only for ranks, with the values of those entries.
    unranked_roots: Vec<(Key, KeyedRow, Vec<Value>)>,
    entries_by_root: HashMap<Key, KeyedRow>,
    /// False until the first entries are evaluated. Until then every root row is outdated.
    has_entries: bool,
    /// The memory of the rows that slices hold.
    row_bytes: usize,
    /// `None` if the node evaluates the whole plan.
    pub delegation: Option<Box<Delegation>>,
}

/// A row of one source, with the slices of other sources that it links to.
pub(crate) struct SourceRow {
    pub row: KeyedRow,
    /// The dependent source, the link value and the values to look up.
    lookups: Vec<(usize, Key, Vec<Value>)>,
}

impl SourceRow {
    /// `buffer` is scratch space.
    pub fn new(program: &Program, source: usize, values: &[Value], buffer: &mut Vec<u8>) -> Self {
        let lookups = program.sources[source].dependents.iter().filter_map(|&dependent| {
            let columns = &program.sources[dependent].provider_columns;
            let link = create_link_key(values, columns)?;
            Some((dependent, link, columns.iter().map(|&column| values[column].clone()).collect()))
        });
        Self { row: encode_source_row(program, source, values, buffer), lookups: lookups.collect() }
    }
}

#[derive(Default)]
struct Slice {
    state: SliceState,
    rows: SortedRows,
    provider_rows: SortedRows,
}

impl JoinState {
    pub fn new(program: &Program) -> Self {
        Self {
            slices: program.sources.iter().map(|_| HashMap::default()).collect(),
            unused_slices: Vec::new(),
            outdated_roots: HashMap::default(),
            outdated_links: HashSet::default(),
            unranked_roots: Vec::new(),
            entries_by_root: HashMap::default(),
            has_entries: false,
            row_bytes: 0,
            delegation: program.delegated.clone().map(|parts| Delegation::new(parts).into()),
        }
    }

    pub fn clear(&mut self, program: &Program, events: &mut Vec<SliceEvent>) {
        for (source, slices) in self.slices.iter_mut().enumerate() {
            let links = std::mem::take(slices).into_keys();
            events.extend(links.map(|link| SliceEvent::Removed { source, link }));
        }
        *self = Self::new(program);
    }

    pub fn get_slice_state(&mut self, source: usize, link: &[u8]) -> Option<&mut SliceState> {
        self.slices[source].get_mut(link).map(|slice| &mut slice.state)
    }

    /// The source, the link value and the values to look up of each slice that has no rows yet.
    pub fn list_requested_slices(&self, program: &Program) -> Vec<(usize, Key, Vec<Value>)> {
        let mut requests = Vec::new();
        for (source, slices) in self.slices.iter().enumerate() {
            let columns = &program.sources[source].provider_columns;
            for (link, slice) in slices {
                if matches!(slice.state, SliceState::Requested)
                    && let Some(provider) = slice.provider_rows.get_prefix(1).first()
                    && let Ok(values) = decode_row(provider.get_row())
                {
                    let values = columns.iter().map(|&column| values[column].clone());
                    requests.push((source, link.clone(), values.collect()));
                }
            }
        }
        // The order of a hash map would make a simulation's runs differ.
        requests.sort_unstable_by(|left, right| (left.0, &left.1).cmp(&(right.0, &right.1)));
        requests
    }

    /// Checks what must hold whenever the view's `entry_count` entries are published.
    pub fn assert_evaluated(&self, entry_count: usize) {
        // Dropping a row beyond the window marks it once more.
        let is_dropped = |(key, root): (&Key, &Option<KeyedRow>)| {
            root.is_none() && !self.entries_by_root.contains_key(key)
        };
        assert!(
            self.outdated_roots.iter().all(is_dropped),
            "a published view has an outdated entry"
        );
        assert_eq!(self.entries_by_root.len(), entry_count, "each member has one entry");
        let is_ready = |slice: &Slice| matches!(slice.state, SliceState::Ready);
        debug_assert!(self.slices.iter().flat_map(HashMap::values).all(is_ready));
    }

    pub fn get_memory_bytes(&self) -> usize {
        // A slice also has an element in the router's map.
        const SLICE_BYTES: usize = 250;
        const ROOT_BYTES: usize = 60;
        self.row_bytes
            + self.slices.iter().map(|slices| slices.len() * SLICE_BYTES).sum::<usize>()
            + self.entries_by_root.len() * ROOT_BYTES
            + self.delegation.as_ref().map_or(0, |delegation| delegation.get_memory_bytes())
    }

    /// Adds `rows`, which are in key order, to the slice of `source` with the value `link`.
    /// Returns the number of slices that they made the view request.
    pub fn add_rows(
        &mut self,
        program: &Program,
        (source, link): (usize, &[u8]),
        rows: Vec<SourceRow>,
        events: &mut Vec<SliceEvent>,
    ) -> Result<usize, ViewError> {
        if let Some(slice) = self.slices[source].get_mut(link) {
            slice.rows.reserve_rows(if slice.rows.is_empty() { rows.len() } else { 0 });
            rows.iter().for_each(|row| slice.rows.insert(row.row.clone()));
        }
        if !self.has_entries && source == program.anchor {
            for &dependent in &program.sources[source].dependents {
                self.slices[dependent].reserve(rows.len());
            }
        }
        let mut requested_count = 0;
        for SourceRow { row, lookups } in rows {
            (program.report_progress)();
            if source != program.anchor || !lookups.is_empty() {
                self.row_bytes += row.get_memory_bytes();
            }
            for (dependent, link, lookup_values) in lookups {
                let slice = self.slices[dependent].entry(link).or_insert_with_key(|link| {
                    requested_count += 1;
                    let link = link.clone();
                    events.push(SliceEvent::Added { source: dependent, link, lookup_values });
                    Slice::default()
                });
                slice.provider_rows.insert(row.clone());
            }
            if source == 0 {
                self.outdated_roots.insert(row.get_key().into(), Some(row));
            } else if self.has_entries {
                self.mark_ancestors(program, source, &decode_row(row.get_row())?)?;
            }
        }
        Ok(requested_count)
    }

    pub fn remove_row(
        &mut self,
        program: &Program,
        source: usize,
        values: &[Value],
    ) -> Result<(), ViewError> {
        let row = encode_source_row(program, source, values, &mut Vec::with_capacity(256));
        if source == 0 {
            self.outdated_roots.insert(row.get_key().into(), None);
        } else {
            self.mark_ancestors(program, source, values)?;
        }
        // A fetch omits the rows that fail a conjunct which only PostgreSQL evaluates.
        let slice = self.find_own_slice(program, source, values);
        let mut was_held = slice.and_then(|slice| slice.rows.remove(row.get_key())).is_some();
        for &dependent in &program.sources[source].dependents {
            if let Some(link) =
                create_link_key(values, &program.sources[dependent].provider_columns)
                && let Some(slice) = self.slices[dependent].get_mut(&link)
            {
                was_held |= slice.provider_rows.remove(row.get_key()).is_some();
                if slice.provider_rows.is_empty() {
                    self.unused_slices.push((dependent, link));
                }
            }
        }
        if was_held {
            self.row_bytes = self.row_bytes.saturating_sub(row.get_memory_bytes());
        }
        Ok(())
    }

    /// Returns how many of the removed slices were not ready.
    pub fn remove_unused_slices(
        &mut self,
        program: &Program,
        events: &mut Vec<SliceEvent>,
    ) -> Result<usize, ViewError> {
        use std::collections::hash_map::Entry;
        let mut unready_count = 0;
        while let Some((source, link)) = self.unused_slices.pop() {
            let Entry::Occupied(entry) = self.slices[source].entry(link) else { continue };
            if !entry.get().provider_rows.is_empty() {
                continue;
            }
            let (link, slice) = entry.remove_entry();
            unready_count += usize::from(!matches!(slice.state, SliceState::Ready));
            events.push(SliceEvent::Removed { source, link });
            for row in slice.rows.get_rows().iter() {
                self.remove_row(program, source, &decode_row(row.get_row())?)?;
            }
        }
        Ok(unready_count)
    }

    /// The rows of `target` that are linked to `row` of its neighbour `source`.
    pub fn get_linked_rows(
        &self,
        program: &Program,
        source: usize,
        row: &[Value],
        target: usize,
    ) -> Cow<'_, [KeyedRow]> {
        let find_slice = |dependent: usize, columns: &[usize]| {
            self.slices[dependent].get(&create_link_key(row, columns)?)
        };
        if program.sources[target].provider == Some(source) {
            find_slice(target, &program.sources[target].provider_columns)
                .map(|slice| slice.rows.get_rows())
        } else {
            find_slice(source, &program.sources[source].lookup_columns)
                .map(|slice| slice.provider_rows.get_rows())
        }
        .unwrap_or_default()
    }

    fn find_own_slice(
        &mut self,
        program: &Program,
        source: usize,
        values: &[Value],
    ) -> Option<&mut Slice> {
        let access = &program.sources[source];
        access.provider?;
        self.slices[source].get_mut(&create_link_key(values, &access.lookup_columns)?)
    }

    /// Marks the root rows that reach this row of a source other than the root as outdated.
    fn mark_ancestors(
        &mut self,
        program: &Program,
        source: usize,
        values: &[Value],
    ) -> Result<(), ViewError> {
        let Some(link) = &program.plan.sources[source].link else { return Ok(()) };
        let create_key = || {
            let columns: Vec<usize> = link.columns.iter().map(|&(_, column)| column).collect();
            create_link_key(values, &columns).map(|key| (source, key))
        };
        // A parent that is added later marks itself, so marking each link once is enough.
        if !self.outdated_links.is_empty()
            && create_key().is_some_and(|key| self.outdated_links.contains(&key))
        {
            return Ok(());
        }
        let parents = self.get_linked_rows(program, source, values, link.parent).into_owned();
        if parents.len() > REMARKED_PARENT_COUNT_MAX {
            self.outdated_links.extend(create_key());
        }
        for parent in parents {
            if link.parent == 0 {
                self.outdated_roots.insert(parent.get_key().into(), Some(parent));
            } else {
                self.mark_ancestors(program, link.parent, &decode_row(parent.get_row())?)?;
            }
        }
        Ok(())
    }
}

/// A source row keyed by its primary key and its lookup columns. A merging slice can be ahead of
/// the others, so a row that moves between two slices is briefly in both.
fn encode_source_row(
    program: &Program,
    source: usize,
    values: &[Value],
    bytes: &mut Vec<u8>,
) -> KeyedRow {
    bytes.clear();
    let primary_key = &program.plan.sources[source].table.key;
    for &column in primary_key.iter().chain(&program.sources[source].lookup_columns) {
        encode_value(&values[column], bytes);
    }
    let key_length = bytes.len();
    values.iter().for_each(|value| encode_value(value, bytes));
    program.row_pool.create_row(key_length, bytes)
}
