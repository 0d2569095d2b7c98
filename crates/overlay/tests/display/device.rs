//! An overlay with the store that a device keeps beside it, fed from a reference database.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use muster_overlay::*;
use muster_plan::{MutationPlan, Name, QualifiedName, QueryPlan, RowScope, Value, encode_row};
use muster_reference::{Database, GeneratedApplication};

/// The server's side: the tables and the verdicts on this device's mutations.
#[derive(Clone, Default)]
pub struct Server {
    pub database: Database,
    pub watermark: MutationId,
    pub rejected_ids: BTreeSet<MutationId>,
}

#[derive(Clone)]
pub struct TestQuery {
    /// As a node has it.
    pub plan: Arc<QueryPlan>,
    pub device_plan: Arc<QueryPlan>,
    pub parameters: Vec<Value>,
    pub window_size: Option<usize>,
    /// The overlay has only the entries of written rows, like those of a large set.
    pub is_paged: bool,
    /// A closed query gets no checkpoint and has no result.
    pub is_open: bool,
    pub confirmed: Option<Confirmed>,
    /// The last checkpoint has named it, and the overlay has held it.
    pub is_held: bool,
    retained_rows: Vec<u8>,
    /// The last mutation that a result has shown.
    shown_id: Option<MutationId>,
}

#[derive(Clone)]
pub struct Confirmed {
    /// By entry key.
    pub entries: BTreeMap<Vec<u8>, Bytes>,
    pub is_exhaustive: bool,
    pub progress: Progress,
}

#[derive(Default)]
pub struct TestDevice {
    pub overlay: Overlay,
    pub options: OverlayOptions,
    pub queries: BTreeMap<QueryId, TestQuery>,
    pub mutations: Vec<(Mutation, Vec<u8>)>,
    pub rejected_ids: BTreeSet<MutationId>,
    pub decided_id: MutationId,
    pub unix_ms: u64,
    /// The table and the key of each row that a mutation has written or has an image of.
    pub written_rows: BTreeSet<(Name, Vec<u8>)>,
    pruned_id: MutationId,
    pub ordinal: u64,
    /// The database at each checkpoint since the node has started, by ordinal.
    pub node_history: BTreeMap<u64, Database>,
}

impl Server {
    /// Decides the next mutation of `device`.
    pub fn decide_mutation(&mut self, device: &TestDevice, is_forced_rejection: bool) {
        let (mutation, _) = &device.mutations[self.watermark as usize];
        self.watermark = mutation.id;
        if is_forced_rejection
            || has_missing_job(&self.database, mutation)
            || !GeneratedApplication::passes_version_guard(
                &self.database,
                &mutation.plan,
                &mutation.parameters,
            )
            || self.database.run_mutation(&mutation.plan, &mutation.parameters).is_none()
        {
            self.rejected_ids.insert(mutation.id);
        }
    }
}

/// Returns the table and the encoded key of the row that each statement of `mutation` writes.
pub fn list_targets(mutation: &Mutation) -> Vec<(Name, Vec<u8>)> {
    let scope = RowScope { row: &[], parameters: &mutation.parameters };
    let targets = mutation.plan.statements.iter().map(|statement| {
        let target = &statement.rows[0];
        let key: Vec<Value> =
            target.key.iter().map(|expr| expr.evaluate(&scope).unwrap()).collect();
        (target.table.name.name.clone(), encode_row(&key))
    });
    targets.collect()
}

/// Whether `mutation` adds a Wicklow note or part to a job that does not exist. The reference
/// database has no foreign keys.
pub fn has_missing_job(database: &Database, mutation: &Mutation) -> bool {
    let mut arguments = mutation.plan.parameters.iter().zip(&mutation.parameters);
    matches!(&*mutation.plan.name, "create_note" | "log_part")
        && arguments.any(|(parameter, value)| {
            &*parameter.name == "job_id"
                && database.get_row("jobs", std::slice::from_ref(value)).is_none()
        })
}

impl TestQuery {
    pub fn new(plan: Arc<QueryPlan>, parameters: Vec<Value>) -> Self {
        let window_size = plan.get_window_size();
        let mut device_plan = plan.clone();
        if plan.hashing.is_some() {
            Arc::make_mut(&mut device_plan).convert_to_device_form();
        }
        Self {
            plan,
            device_plan,
            parameters,
            window_size,
            is_paged: false,
            is_open: true,
            confirmed: None,
            is_held: false,
            retained_rows: Vec::new(),
            shown_id: None,
        }
    }

    pub fn is_loaded(&self, key: &[u8], written_rows: &BTreeSet<(Name, Vec<u8>)>) -> bool {
        !self.is_paged
            || written_rows.contains(&(self.plan.sources[0].table.name.name.clone(), key.to_vec()))
    }

    fn list_loaded_entries(
        &self,
        confirmed: &Confirmed,
        written_rows: &BTreeSet<(Name, Vec<u8>)>,
    ) -> Vec<Bytes> {
        let entries = confirmed.entries.iter().filter(|(key, _)| self.is_loaded(key, written_rows));
        entries.map(|(_, entry)| entry.clone()).collect()
    }

    fn register(&self, id: QueryId, overlay: &mut Overlay) {
        overlay.add_query(id, self.device_plan.clone(), self.parameters.clone()).unwrap();
        if self.is_paged {
            overlay.set_partial(id);
        }
    }

    /// Returns the entries that a node would send, by key, and whether they are exhaustive.
    pub fn fetch_entries(&self, database: &Database) -> (BTreeMap<Vec<u8>, Bytes>, bool) {
        let mut run = database.run_query(&self.plan, &self.parameters);
        for entry in &mut run.entries {
            muster_stream::hash_unselected_values(&self.plan, &self.parameters, entry).unwrap();
        }
        let (entries, is_exhaustive) = run.get_membership(self.window_size);
        let add_key = |entry: Vec<u8>| (self.plan.get_entry_key(&entry).unwrap(), entry.into());
        (entries.into_iter().map(add_key).collect(), is_exhaustive)
    }

    /// Whether a row of both databases differs in a column by which the query links rows.
    fn has_changed_link(&self, old: &Database, new: &Database) -> bool {
        let sources = &self.plan.sources;
        let links = sources.iter().filter_map(|source| Some((source, source.link.as_ref()?)));
        let mut columns = links.flat_map(|(source, link)| {
            link.columns.iter().flat_map(move |&(parent_column, column)| {
                [(&sources[link.parent].table, parent_column), (&source.table, column)]
            })
        });
        columns.any(|(table, column)| {
            let (table, column) = (&table.name.name, &table.columns[column].name);
            old.iter_rows(table).any(|row| {
                new.get_row(table, &old.get_key(table, row)).is_some_and(|new_row| {
                    old.get_value(table, row, column) != new.get_value(table, new_row, column)
                })
            })
        })
    }

    /// The oldest ordinal of `node_history` since which no link has changed.
    fn find_link_ordinal(&self, node_history: &BTreeMap<u64, Database>) -> u64 {
        let pairs = node_history.values().rev().skip(1).zip(node_history.iter().rev());
        let mut changes = pairs.filter(|(old, (_, new))| self.has_changed_link(old, new));
        *changes.next().map(|(_, new)| new).or(node_history.first_key_value()).unwrap().0
    }

    fn fetch_membership(&self, server: &Server, ordinal: u64) -> Confirmed {
        let (entries, is_exhaustive) = self.fetch_entries(&server.database);
        let progress = Progress { watermark: server.watermark, ordinal };
        Confirmed { entries, is_exhaustive, progress }
    }

    /// Every fourth checkpoint sends whole memberships.
    fn create_change(
        &self,
        new: &Confirmed,
        written_rows: &BTreeSet<(Name, Vec<u8>)>,
    ) -> EntriesChange {
        let is_exhaustive = new.is_exhaustive;
        match self
            .confirmed
            .as_ref()
            .filter(|_| !self.is_paged && !new.progress.ordinal.is_multiple_of(4))
        {
            None => EntriesChange::Replace {
                entries: self.list_loaded_entries(new, written_rows),
                is_exhaustive,
            },
            Some(old) if old.entries == new.entries && old.is_exhaustive == is_exhaustive => {
                EntriesChange::Unchanged
            }
            Some(old) => EntriesChange::Delta {
                deleted_keys: old
                    .entries
                    .keys()
                    .filter(|key| !new.entries.contains_key(*key))
                    .map(|key| key.clone().into())
                    .collect(),
                entries: new
                    .entries
                    .iter()
                    .filter(|(key, entry)| old.entries.get(*key) != Some(entry))
                    .map(|(_, entry)| entry.clone())
                    .collect(),
                is_exhaustive,
            },
        }
    }
}

struct StoredRows<'a>(&'a BTreeMap<QueryId, TestQuery>);

impl StoredRows<'_> {
    fn iter_sets(&self, table: &QualifiedName) -> impl Iterator<Item = (StoredQuery, &Confirmed)> {
        let is_set =
            move |query: &&TestQuery| query.is_paged && query.plan.sources[0].table.name == *table;
        self.0.values().filter(is_set).filter_map(|query| {
            let (plan, parameters, confirmed) =
                (query.plan.clone(), query.parameters.clone(), query.confirmed.as_ref()?);
            Some((StoredQuery { plan, parameters, progress: confirmed.progress }, confirmed))
        })
    }
}

impl RowLookup for StoredRows<'_> {
    fn find_entries(&self, table: &QualifiedName, key: &[Value]) -> Vec<StoredEntry> {
        let find_entry = |(query, confirmed): (_, &Confirmed)| {
            Some(StoredEntry { query, entry: confirmed.entries.get(&encode_row(key))?.clone() })
        };
        self.iter_sets(table).filter_map(find_entry).collect()
    }

    fn list_queries(&self, table: &QualifiedName) -> Vec<StoredQuery> {
        self.iter_sets(table).map(|(query, _)| query).collect()
    }

    fn visit_entries(&self, table: &QualifiedName, index: usize, visitor: &mut EntryVisitor) {
        let _ = self.iter_sets(table).nth(index).unwrap().1.entries.values().try_for_each(visitor);
    }
}

impl TestDevice {
    pub fn new(faults: Faults) -> Self {
        let options = OverlayOptions { faults, ..OverlayOptions::default() };
        Self { overlay: Overlay::new(options.clone()), options, ..Self::default() }
    }

    /// Adds a query, or gives it another plan.
    pub fn subscribe(&mut self, id: QueryId, query: TestQuery) {
        query.register(id, &mut self.overlay);
        self.queries.insert(id, query);
        self.load_image_rows();
    }

    /// Removes a query together with its membership.
    pub fn unsubscribe(&mut self, id: QueryId) {
        self.overlay.remove_query(id);
        self.queries.remove(&id);
        self.save_results();
    }

    pub fn set_open(&mut self, id: QueryId, is_open: bool) {
        self.queries.get_mut(&id).unwrap().is_open = is_open;
        self.overlay.close_result(id);
        if let Some(last_id) = self.queries[&id].shown_id.filter(|_| is_open) {
            self.overlay
                .resume_result(id, ShownWrites { last_id, retained_id: last_id, decided_id: 0 });
        }
        self.save_results();
    }

    /// Computes the open results and stores their retained rows, as a device does after each change.
    fn save_results(&mut self) {
        for (&id, query) in self.queries.iter_mut().filter(|(_, query)| query.is_open) {
            query.shown_id = self.overlay.get_result(id).map(|_| self.mutations.len() as u64);
        }
        for (id, bytes) in self.overlay.take_changed_retained_rows() {
            self.queries.get_mut(&id).unwrap().retained_rows = bytes;
        }
        for (id, late_images) in self.overlay.take_late_images() {
            let bytes = &mut self.mutations[id as usize - 1].1;
            let mut images = MutationImages::from_bytes(bytes).unwrap();
            images.late_images = late_images;
            *bytes = images.to_bytes();
        }
    }

    /// Gives the overlay the entries that the paged queries have for a row that a mutation reads.
    pub fn load_row(&mut self, table: Name, key: Vec<u8>) {
        let is_new = self.written_rows.insert((table.clone(), key.clone()));
        for (&id, query) in self.queries.iter().filter(|(_, query)| is_new && query.is_paged) {
            let confirmed =
                query.confirmed.as_ref().filter(|_| query.plan.sources[0].table.name.name == table);
            if let Some(entry) = confirmed.and_then(|confirmed| confirmed.entries.get(&key)) {
                self.overlay.put_entries(id, std::slice::from_ref(entry)).unwrap();
            }
        }
    }

    fn load_image_rows(&mut self) {
        let sets = self.queries.values().filter(|query| query.is_paged);
        for table in Vec::from_iter(sets.map(|query| query.plan.sources[0].table.name.clone())) {
            for key in self.overlay.list_written_keys(&table, MutationId::MAX) {
                self.load_row(table.name.clone(), key);
            }
        }
    }

    pub fn mutate(&mut self, plan: Arc<MutationPlan>, parameters: Vec<Value>) -> MutationId {
        let mutation = Mutation { id: self.mutations.len() as u64 + 1, plan, parameters };
        list_targets(&mutation).into_iter().for_each(|(table, key)| self.load_row(table, key));
        self.overlay.set_time(self.unix_ms);
        let images = self.overlay.prepare_mutation(&mutation, &StoredRows(&self.queries)).unwrap();
        self.overlay.add_mutation(mutation.clone(), &images, false);
        self.mutations.push((mutation, images.to_bytes()));
        self.load_image_rows();
        self.save_results();
        self.mutations.len() as u64
    }

    /// Undoes the last write that has a statement. With `is_crashed`, the device restarts before it stores any result.
    pub fn undo_write(&mut self, is_crashed: bool) {
        let mut writes = self.mutations.iter_mut();
        let (mutation, images) = writes.rfind(|item| !item.0.plan.statements.is_empty()).unwrap();
        *mutation = Mutation { id: mutation.id, plan: Arc::default(), parameters: Vec::new() };
        let decided_id = MutationImages::from_bytes(images).unwrap().get_decided_id();
        *images = MutationImages::create_empty(decided_id).to_bytes();
        match is_crashed {
            true => self.overlay = self.load_overlay(),
            false => self.overlay.undo_mutation(mutation.clone()),
        }
        self.save_results();
    }

    /// Returns a device that has opened a copy of this one's store.
    pub fn fork(&self) -> Self {
        let mut fork = Self {
            overlay: self.load_overlay(),
            options: self.options.clone(),
            queries: self.queries.clone(),
            mutations: self.mutations.clone(),
            rejected_ids: self.rejected_ids.clone(),
            written_rows: self.written_rows.clone(),
            node_history: self.node_history.clone(),
            ..*self
        };
        fork.save_results();
        fork
    }

    /// As `fork`, with the paged queries' entries of `rows` loaded. Returns `None` if that loads no further one.
    pub fn fork_with_rows(&self, rows: BTreeSet<(Name, Vec<u8>)>) -> Option<Self> {
        let has_new_entry = |query: &TestQuery| {
            let mut keys = query.confirmed.iter().flat_map(|confirmed| confirmed.entries.keys());
            keys.any(|key| query.is_loaded(key, &rows) && !query.is_loaded(key, &self.written_rows))
        };
        (self.queries.values().any(has_new_entry))
            .then(|| Self { written_rows: rows, ..self.fork() }.fork())
    }

    /// Stores the server's verdicts, and advances those of `ids` that are open and not held.
    pub fn apply_checkpoint(&mut self, server: &Server, ids: &[QueryId]) {
        self.ordinal += 1;
        self.node_history.insert(self.ordinal, server.database.clone());
        let mut memberships: Vec<_> = (ids.iter().filter(|id| self.queries[id].is_open))
            .map(|id| (*id, self.queries[id].fetch_membership(server, self.ordinal)))
            .collect();
        let create_update = |(id, new): &(QueryId, Confirmed)| QueryUpdate {
            query: *id,
            change: self.queries[id].create_change(new, &self.written_rows),
        };
        let mut checkpoint = Checkpoint {
            ordinal: self.ordinal,
            watermark: server.watermark,
            rejected_ids: server.rejected_ids.iter().copied().collect(),
            updates: memberships.iter().map(create_update).collect(),
        };
        let link_ordinals = (ids.iter().filter(|&&id| self.overlay.can_hold(id, server.watermark)))
            .map(|id| (*id, self.queries[id].find_link_ordinal(&self.node_history)))
            .collect();
        self.queries.values_mut().for_each(|query| query.is_held = false);
        while let held_ids @ [_, ..] =
            &self.overlay.list_held_queries(checkpoint.clone(), &link_ordinals).unwrap()[..]
        {
            checkpoint.updates.retain(|update| !held_ids.contains(&update.query));
            memberships.retain(|(id, _)| !held_ids.contains(id));
            held_ids.iter().for_each(|id| self.queries.get_mut(id).unwrap().is_held = true);
        }
        let prepared = self.overlay.prepare_checkpoint(checkpoint).unwrap();
        self.overlay.apply_checkpoint(prepared);
        (self.rejected_ids, self.decided_id) = (server.rejected_ids.clone(), server.watermark);
        for (id, confirmed) in memberships {
            self.queries.get_mut(&id).unwrap().confirmed = Some(confirmed);
        }
        self.pruned_id = self.overlay.prune_log(None);
        self.save_results();
    }

    /// Returns the overlay that a restart would build from the store.
    pub fn load_overlay(&self) -> Overlay {
        let mut overlay = Overlay::new(self.options.clone());
        for (mutation, images) in &self.mutations[self.pruned_id as usize..] {
            let images = MutationImages::from_bytes(images).unwrap();
            overlay.add_mutation(
                mutation.clone(),
                &images,
                self.rejected_ids.contains(&mutation.id),
            );
        }
        for (&id, query) in &self.queries {
            query.register(id, &mut overlay);
            if let Some(confirmed @ &Confirmed { is_exhaustive, progress, .. }) =
                query.confirmed.as_ref()
            {
                let entries = query.list_loaded_entries(confirmed, &self.written_rows);
                overlay
                    .set_membership(id, Membership { entries, is_exhaustive, progress })
                    .unwrap();
                overlay.set_retained_rows(id, &query.retained_rows).unwrap();
            }
        }
        let verdicts = Checkpoint { watermark: self.decided_id, ..Checkpoint::default() };
        let prepared = overlay.prepare_checkpoint(verdicts).unwrap();
        overlay.apply_checkpoint(prepared);
        overlay
    }

    /// The node restarts too, so it knows no earlier change of a link.
    pub fn restart(&mut self) {
        self.overlay = self.load_overlay();
        self.node_history.clear();
        self.save_results();
    }

    /// Reads a paged query as one page.
    pub fn get_result(&mut self, id: QueryId) -> Option<Arc<QueryResult>> {
        let (query, result) = (&self.queries[&id], self.overlay.get_result(id)?);
        if !query.is_paged {
            return Some(result);
        }
        let mut rows = result.rows.clone();
        for (key, entry) in &query.confirmed.as_ref()?.entries {
            if !query.is_loaded(key, &self.written_rows) {
                rows.insert_row(Arc::new(Row::from_entry(&query.plan, entry).unwrap()));
            }
        }
        Some(Arc::new(QueryResult { rows, ..*result }))
    }
}
