//! One query with bound parameters.
//!
//! A view's state is a set of *slices*: the rows of one source that pass its filter and have one
//! link value. A slice is a plain filter on one table, so a snapshot plus the transactions that the
//! snapshot does not see always gives its exact content. The view is ready when all its slices are.

use std::sync::Arc;

use muster_plan::{Expr, QueryPlan, Value, decode_row, encode_row};
use muster_stream::{SetEntries, SetId, Snapshot};

use crate::delegation::{Delegation, Question};
use crate::encoder::{EncodedRows, EncodedSlice};
use crate::error::ViewError;
use crate::join::{JoinState, SourceRow};
use crate::options::EngineOptions;
use crate::program::Program;
use crate::row::{Key, SortedRows};
use crate::set_state::SetState;
use crate::slice::{Delivery, SliceEvent, SliceState};
use crate::version::Version;
use crate::version_store::VersionStore;

/// Rows fetched beyond the window, so that a few removals need no fetch.
const RESERVE_ROW_COUNT: usize = 10;

pub(crate) struct View {
    pub program: Arc<Program>,
    pub parameters: Arc<[Value]>,
    pub versions: VersionStore,
    /// `None` until the view is loaded, and after it is cleared.
    anchor: Option<SliceState>,
    /// In result order. If the view is windowed, only those up to `boundary`.
    entries: SortedRows,
    /// The sort key of the last root row that the view follows; `None` if it follows all.
    boundary: Option<Box<[u8]>>,
    /// How many root rows a windowed view fetches.
    pub fetch_row_count: Option<usize>,
    content: Content,
    /// Present for a large set.
    set: Option<Box<SetState>>,
    unready_slice_count: usize,
    /// The membership may have changed after the latest version was published.
    has_changes: bool,
}

enum Content {
    /// One table, whose rows become entries directly.
    Table,
    /// Entries are evaluated from source rows. A large set of this kind has a copy in the set store.
    Join(Box<JoinState>),
    /// A large set whose entries are only in the set store.
    Set,
}

impl View {
    pub fn new(program: Arc<Program>, parameters: Arc<[Value]>, is_set: bool) -> Self {
        let window_size = program.plan.get_window_size().filter(|_| program.is_windowed);
        Self {
            content: match program.is_direct() {
                true if is_set => Content::Set,
                true => Content::Table,
                false => Content::Join(Box::new(JoinState::new(&program))),
            },
            set: is_set.then(|| SetState::new(create_set_id(&program, &parameters)).into()),
            program,
            parameters,
            versions: VersionStore::default(),
            anchor: None,
            entries: SortedRows::default(),
            boundary: None,
            fetch_row_count: window_size.map(|size| size + RESERVE_ROW_COUNT),
            unready_slice_count: 0,
            has_changes: true,
        }
    }

    /// Whether it is ready or being hydrated.
    pub fn is_loaded(&self) -> bool {
        self.anchor.is_some()
    }

    pub fn is_ready(&self) -> bool {
        self.can_evaluate() && self.set.as_ref().is_none_or(|set| set.get_digest().is_some())
    }

    /// Whether it waits neither for a slice nor for an answer.
    pub fn can_evaluate(&self) -> bool {
        let is_waiting = |join: &JoinState| {
            join.delegation.as_ref().is_some_and(|delegation| delegation.is_waiting())
        };
        self.anchor.is_some()
            && self.unready_slice_count == 0
            && !matches!(&self.content, Content::Join(join) if is_waiting(join))
    }

    fn get_delegation(&mut self) -> Option<&mut Delegation> {
        match &mut self.content {
            Content::Join(join) => join.delegation.as_deref_mut(),
            Content::Table | Content::Set => None,
        }
    }

    /// Returns true, since the view must be flushed.
    pub fn handle_answer(
        &mut self,
        question: &Arc<Question>,
        results: &[Value],
    ) -> Result<bool, ViewError> {
        self.get_delegation()
            .map(|delegation| delegation.handle_answer(question, results))
            .transpose()?;
        Ok(true)
    }

    pub fn has_changes(&self) -> bool {
        self.has_changes
    }

    pub fn is_set(&self) -> bool {
        self.set.is_some()
    }

    /// Whether it is a large set that the set tracker follows, and of which the view holds no row.
    pub fn is_scanned(&self) -> bool {
        matches!(self.content, Content::Set)
    }

    /// The entries of a large set that is not scanned, from which the set's records now continue.
    pub fn start_copy(&mut self, lsn: u64) -> Option<SetEntries> {
        self.set.as_mut()?.start_copy(&self.entries.get_rows(), lsn)
    }

    pub fn get_set(&mut self) -> Option<&mut SetState> {
        self.set.as_deref_mut()
    }

    /// Requests the anchor's rows unless the view is loaded.
    pub fn load(&mut self, events: &mut Vec<SliceEvent>) {
        if self.anchor.is_none() && self.is_scanned() {
            self.anchor = Some(SliceState::Ready);
            events.push(SliceEvent::SetNeeded);
        } else if self.anchor.is_none() {
            self.anchor = Some(SliceState::Requested);
            self.unready_slice_count = 1;
            let source = self.program.anchor;
            events.push(SliceEvent::Added { source, link: Key::new(), lookup_values: Vec::new() });
        }
    }

    /// Forgets every row. Published versions stay, so devices still get deltas afterwards.
    pub fn clear(&mut self, events: &mut Vec<SliceEvent>) {
        if self.anchor.take().is_some() {
            events.push(SliceEvent::Removed { source: self.program.anchor, link: Key::new() });
        }
        if let Content::Join(join) = &mut self.content {
            join.clear(&self.program, events);
        }
        self.set.iter_mut().for_each(|set| set.clear());
        self.versions.record_removal(std::mem::take(&mut self.entries).get_memory_bytes());
        self.boundary = None;
        self.has_changes = true;
    }

    pub fn get_slice_state(&mut self, source: usize, link: &[u8]) -> Option<&mut SliceState> {
        match &mut self.content {
            Content::Join(join) if source != self.program.anchor => {
                join.get_slice_state(source, link)
            }
            _ => self.anchor.as_mut(),
        }
    }

    /// The source, the link value and the values to look up of each slice that has no rows yet.
    pub fn list_requested_slices(&self) -> Vec<(usize, Key, Vec<Value>)> {
        match (&self.anchor, &self.content) {
            (Some(SliceState::Requested), _) => vec![(self.program.anchor, Key::new(), Vec::new())],
            (_, Content::Join(join)) => join.list_requested_slices(&self.program),
            _ => Vec::new(),
        }
    }

    /// Gives a requested slice its rows.
    pub fn install_slice(
        &mut self,
        (source, link): (usize, &[u8]),
        snapshot: &Arc<Snapshot>,
        EncodedSlice { rows, boundary_row }: EncodedSlice,
        events: &mut Vec<SliceEvent>,
    ) -> Result<(), ViewError> {
        let Some(state @ SliceState::Requested) = self.get_slice_state(source, link) else {
            return Ok(());
        };
        *state = SliceState::Merging(snapshot.clone());
        match boundary_row {
            Some(row) if self.program.has_exact_order() => {
                self.boundary =
                    Some(self.program.create_root_sort_key(&row, &self.parameters)?.into());
            }
            Some(row) => self
                .get_delegation()
                .into_iter()
                .for_each(|item| item.boundary_row = Some(row.clone())),
            None => {}
        }
        match (rows, &mut self.content) {
            (EncodedRows::Source(rows), Content::Join(join)) => {
                let filter = &self.program.plan.sources[source].filter;
                if let Some(delegation) = &mut join.delegation
                    && filter.iter().any(Expr::is_delegated)
                {
                    for SourceRow { row, .. } in &rows {
                        delegation.confirm_filter(
                            filter,
                            &decode_row(row.get_row())?,
                            &self.parameters,
                        );
                    }
                }
                self.unready_slice_count +=
                    join.add_rows(&self.program, (source, link), rows, events)?;
            }
            (EncodedRows::Entries(entries), Content::Table) => self.entries = entries,
            _ => unreachable!("the view's own program encoded the rows"),
        }
        Ok(())
    }

    /// Gives a re-executed view its next result.
    pub fn replace_entries(&mut self, entries: SortedRows) {
        (self.anchor, self.unready_slice_count) = (Some(SliceState::Ready), 0);
        self.versions.record_removal(self.entries.get_memory_bytes());
        (self.entries, self.has_changes) = (entries, true);
    }

    /// The released position has passed every commit that `snapshot` sees.
    pub fn complete_slice(&mut self, source: usize, link: &[u8], snapshot: &Arc<Snapshot>) {
        if let Some(state) = self.get_slice_state(source, link)
            && state.is_merging(snapshot)
        {
            *state = SliceState::Ready;
            self.unready_slice_count -= 1;
        }
    }

    /// Applies the old or the new image of a changed row. Returns whether the view holds that image.
    pub fn apply_row(
        &mut self,
        (source, link): (usize, &[u8]),
        row: &[Value],
        is_insertion: bool,
        delivery: Delivery<'_>,
        events: &mut Vec<SliceEvent>,
    ) -> Result<bool, ViewError> {
        if !self.get_slice_state(source, link).is_some_and(|state| state.accepts(delivery)) {
            return Ok(false);
        }
        let (program, parameters) = (&*self.program, &*self.parameters);
        if !program.matches_filter(source, row, parameters)? {
            return Ok(false);
        }
        let boundary =
            self.boundary.as_deref().filter(|_| source == 0 && program.has_exact_order());
        let is_beyond = |sort_key: &[u8]| boundary.is_some_and(|boundary| sort_key > boundary);
        if let Content::Join(join) = &mut self.content {
            if boundary.is_some() && is_beyond(&program.create_root_sort_key(row, parameters)?) {
                return Ok(false);
            }
            if is_insertion {
                let rows = vec![SourceRow::new(program, source, row, &mut Vec::with_capacity(256))];
                self.unready_slice_count += join.add_rows(program, (source, link), rows, events)?;
            } else {
                join.remove_row(program, source, row)?;
            }
        } else if is_insertion {
            let entry =
                program.create_table_entry(row, parameters, &mut Vec::with_capacity(512))?;
            if is_beyond(entry.get_key()) {
                return Ok(false);
            }
            self.entries.insert(entry);
            self.has_changes = true;
        } else {
            let sort_key = program.create_root_sort_key(row, parameters)?;
            if let Some(entry) = self.entries.remove(&sort_key) {
                self.versions.record_removal(entry.get_memory_bytes());
                self.has_changes = true;
            }
        }
        Ok(true)
    }

    /// Does the work that a batch of changes left: drops unused slices, evaluates the affected
    /// entries, and trims or extends the window. It must run before [`Self::publish`].
    pub fn flush(&mut self, events: &mut Vec<SliceEvent>) -> Result<(), ViewError> {
        if let Content::Join(join) = &mut self.content {
            self.unready_slice_count -= join.remove_unused_slices(&self.program, events)?;
        }
        if self.can_evaluate()
            && let Content::Join(join) = &mut self.content
        {
            let (window, set) = ((&mut self.entries, &mut self.boundary), self.set.as_deref_mut());
            if let Some(removed_bytes) =
                join.update_entries(&self.program, &self.parameters, window, set)?
            {
                self.versions.record_removal(removed_bytes);
                self.has_changes = true;
            }
        }
        events.extend(
            self.get_delegation().and_then(Delegation::poll_question).map(SliceEvent::Asked),
        );
        if let Some(limits) = self.program.large_sets.filter(|_| !self.is_set())
            && (self.entries.len() > limits.row_count
                || self.entries.get_memory_bytes() > limits.byte_count)
        {
            return Err(ViewError::Large);
        }
        if !self.can_evaluate() {
            // Subscribers that wait for the view must be woken even if no entry changes.
            self.has_changes = true;
        } else if self.get_delegation().is_some_and(Delegation::collect_garbage) {
            self.reload(events);
        } else if !self.is_scanned() && self.set.as_mut().is_some_and(|set| set.request_copy()) {
            events.push(SliceEvent::SetNeeded);
        } else {
            self.adjust_window(events);
        }
        Ok(())
    }

    fn reload(&mut self, events: &mut Vec<SliceEvent>) {
        self.clear(events);
        self.load(events);
    }

    fn adjust_window(&mut self, events: &mut Vec<SliceEvent>) {
        let (Some(row_count), Some(window_size)) =
            (self.fetch_row_count, self.program.plan.get_window_size())
        else {
            return;
        };
        // One entry beyond the window proves that the membership is not exhaustive.
        if self.boundary.is_some() && self.entries.len() <= window_size {
            // A join can discard any number of root rows, so its fetches grow without a bound.
            let row_count_max =
                if self.program.sources.len() > 1 { usize::MAX } else { window_size * 4 };
            self.fetch_row_count = Some((row_count * 2).min(row_count_max));
            self.reload(events);
        } else if self.entries.len() > row_count * 2 {
            if matches!(self.content, Content::Join(_)) {
                self.reload(events);
            } else {
                let entries = self.entries.get_prefix(row_count).into_owned();
                self.boundary = entries.last().map(|entry| entry.get_key().into());
                self.entries = SortedRows::from_unsorted(entries);
            }
        }
    }

    /// A join can fail before it is ready. A device's verdicts are exempt, since its writes need them.
    pub fn check_size(&self, byte_count_max: usize) -> Result<(), ViewError> {
        let source_bytes = match &self.content {
            Content::Join(join) => join.get_memory_bytes(),
            Content::Table | Content::Set => 0,
        };
        if source_bytes + self.entries.get_memory_bytes() > byte_count_max
            && !self.is_set()
            && !self.program.is_verdict
        {
            return Err(ViewError::TooManyBytes(byte_count_max));
        }
        Ok(())
    }

    /// The size at which a fetch for this view stops, with the result [`Self::get_size_error`].
    pub fn get_fetch_byte_count_max(&self, options: &EngineOptions) -> usize {
        /// Decoded rows are larger than entries, and have the columns of the filter too.
        const DECODED_SIZE_FACTOR: usize = 4;
        match self.program.large_sets {
            _ if self.is_set() || self.program.is_verdict => get_set_fetch_bytes_max(options),
            Some(limits) => limits.byte_count.saturating_mul(DECODED_SIZE_FACTOR),
            None => options.view_byte_count_max,
        }
    }

    pub fn get_size_error(&self, options: &EngineOptions) -> ViewError {
        match self.program.large_sets {
            _ if self.program.is_verdict => ViewError::OutOfMemory,
            _ if self.is_set() => ViewError::TooLargeSet(get_set_fetch_bytes_max(options)),
            Some(_) => ViewError::Large,
            None => ViewError::TooManyBytes(options.view_byte_count_max),
        }
    }

    /// The membership at the released position, or `None` if the view is not ready.
    pub fn publish(&mut self) -> Option<Arc<Version>> {
        if !self.is_ready() {
            return None;
        }
        if !std::mem::take(&mut self.has_changes) {
            return self.versions.get_latest().cloned();
        }
        assert!(matches!(self.anchor, Some(SliceState::Ready)), "a ready view has a ready anchor");
        if let Content::Join(join) = &self.content {
            join.assert_evaluated(self.entries.len());
        }
        let size = self.program.plan.get_window_size().unwrap_or(usize::MAX);
        let window = &self.entries.get_prefix(size);
        Some(self.versions.update(window, self.entries.len() <= size))
    }

    pub fn get_memory_bytes(&self) -> usize {
        const FIXED_BYTES: usize = 600;
        // The parameters are also in the view's key.
        FIXED_BYTES
            + 2 * self.parameters.iter().map(Value::estimate_size).sum::<usize>()
            + self.entries.get_memory_bytes()
            + self.versions.get_memory_bytes()
            + match &self.content {
                Content::Table | Content::Set => 0,
                Content::Join(join) => join.get_memory_bytes(),
            }
    }
}

/// A view takes several times the size of its fetch, so a larger one would not fit in the budget.
fn get_set_fetch_bytes_max(options: &EngineOptions) -> usize {
    (options.memory_bytes_max / 4).max(options.view_byte_count_max)
}

/// Each engine has its own copy of a set that it maintains, because their ranks can differ.
fn create_set_id(program: &Program, parameters: &[Value]) -> SetId {
    let mut bytes = encode_row(parameters);
    if let Some(options) =
        program.large_sets.or(program.requested_sets).filter(|_| !program.is_direct())
    {
        bytes.extend(options.partition_index.to_le_bytes());
    }
    SetId(program.plan.id, bytes.into())
}

/// Identifies a view by its query and every parameter.
#[derive(Clone, Debug)]
pub struct ViewName {
    pub plan: Arc<QueryPlan>,
    pub parameters: Arc<[Value]>,
    pub is_set: bool,
}

impl ViewName {
    pub(crate) fn new(view: &View) -> Self {
        Self {
            plan: view.program.plan.clone(),
            parameters: view.parameters.clone(),
            is_set: view.is_set(),
        }
    }
}
