//! The entry point: queries, mutations and results.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use muster_plan::{DefinitionId, ExpandedWrite, MutationPlan, QueryPlan, Value, decode_row};

use crate::capture::Capture;
use crate::checkpoint::{decode_puts, diff_entries};
use crate::compiled::CompiledQuery;
use crate::display::{Display, Environment};
use crate::faults::Faults;
use crate::late_targets::list_arriving_rows;
use crate::local_rows::LocalRows;
use crate::log::Log;
use crate::members::{Members, sort_memberships};
use crate::mutation::{BoundMutation, LoggedMutation};
use crate::query_rows::QueryRows;
use crate::reexecuted::ReexecutedResult;
use crate::registered_query::RegisteredQuery;
use crate::tables::{Key, RowId, Tables, encode_key};
use crate::{
    Membership, Mutation, MutationId, MutationImages, OverlayError, OverlayOptions, Progress,
    QueryId, QueryResult, RowList, RowLookup,
};

/// The memberships and the mutation log of one device.
///
/// Every change has a fallible `prepare_*` step that alters nothing visible, so that the caller
/// can commit to its store before the step that applies it.
///
/// - Opening: `add_mutation` for the log, then `add_query`, `set_membership` and `set_retained_rows`.
/// - A write: `prepare_mutation`, store it with the images, `add_mutation`.
/// - A checkpoint: `list_held_queries`, `prepare_checkpoint`, `apply_checkpoint`, store it, `prune_log`.
/// - After any of them: store `take_changed_retained_rows` and `take_late_images`, then read the results.
#[derive(Default)]
pub struct Overlay {
    /// Each result that an unpredicted write concerns, and its copy that awaits confirmation.
    awaiting_results: HashMap<QueryId, (Arc<QueryResult>, Arc<QueryResult>)>,
    reexecuted_results: HashMap<QueryId, ReexecutedResult>,
    pub(crate) log: Log,
    pub(crate) queries: BTreeMap<QueryId, RegisteredQuery>,
    /// The highest watermark that was loaded, or that of the last checkpoint.
    pub(crate) watermark: MutationId,
    pub(crate) faults: Faults,
    /// Counts the changes of memberships and verdicts, which are evidence for every query.
    pub(crate) evidence_version: u64,
    decision_count: Cell<u64>,
    unix_ms: Option<u64>,
    /// What `take_changed_results` last returned for each query.
    published_results: HashMap<QueryId, Arc<QueryResult>>,
    /// The mutations whose late images differ from what `take_late_images` last returned.
    pub(crate) revised_ids: BTreeSet<MutationId>,
    /// The rows of the loaded memberships on which the pending statements have yet to be tested.
    pub(crate) loaded_rows: Option<Vec<RowId>>,
    mutation_plans: HashMap<DefinitionId, Arc<BoundMutation>>,
    pub(crate) tables: Tables,
    decode_shared_row: Option<crate::SharedRowDecoder>,
}

impl Overlay {
    pub fn new(options: OverlayOptions) -> Self {
        let mut overlay = Self { faults: options.get_faults(), ..Self::default() };
        overlay.log.skips_rebase = overlay.faults.skip_rebase;
        overlay.decode_shared_row = options.decode_shared_row;
        overlay
    }

    /// Registers or replaces a query, with no membership. `parameters` includes the claims.
    ///
    /// If the equally named parameters of the replaced query are equal, the rows that it shows for
    /// pending writes count as shown in the new query's first result.
    pub fn add_query(
        &mut self,
        id: QueryId,
        plan: Arc<QueryPlan>,
        parameters: Vec<Value>,
    ) -> Result<(), OverlayError> {
        let query = CompiledQuery::new(plan, parameters, &mut self.tables)?;
        let query = Arc::new(CompiledQuery { decode_shared_row: self.decode_shared_row, ..query });
        let retained = self.queries.get(&id).map(|old| old.convert_shown_rows(&self.log, &query));
        self.remove_query(id);
        let result = query
            .plan
            .reexecution
            .as_ref()
            .map(|reexecution| ReexecutedResult::new(reexecution, &mut self.tables));
        self.reexecuted_results.extend(result.map(|result| (id, result)));
        self.queries.insert(id, RegisteredQuery::new(query, retained.unwrap_or_default()));
        Ok(())
    }

    pub fn remove_query(&mut self, id: QueryId) {
        self.awaiting_results.remove(&id);
        self.reexecuted_results.remove(&id);
        self.evidence_version +=
            u64::from(self.queries.remove(&id).is_some_and(|query| query.members.is_some()));
        self.published_results.remove(&id);
    }

    /// Loads a stored membership. The log must have the mutations after its watermark.
    pub fn set_membership(
        &mut self,
        id: QueryId,
        membership: Membership,
    ) -> Result<(), OverlayError> {
        let registered = self.queries.get_mut(&id).ok_or(OverlayError::UnknownQuery(id))?;
        let Membership { entries, is_exhaustive, progress } = membership;
        let changes = match &registered.members {
            Some(members) => diff_entries(&registered.query, members, entries)?,
            None => decode_puts(&registered.query, &entries)?,
        };
        let mut rows =
            list_arriving_rows(&registered.query, &self.log, &changes, progress.watermark);
        registered.advance(&self.log, changes, is_exhaustive, progress);
        rows.extend(self.list_decided_rows(progress.watermark));
        self.loaded_rows.get_or_insert_default().extend(rows);
        self.watermark = self.watermark.max(progress.watermark);
        self.evidence_version += 1;
        Ok(())
    }

    /// Sets the device's clock, from which the next mutations predict `now()`.
    pub fn set_time(&mut self, unix_ms: u64) {
        self.unix_ms = Some(unix_ms);
    }

    /// Declares that the membership of `id` has only the entries of the root rows that the log has.
    pub fn set_partial(&mut self, id: QueryId) {
        self.queries.get_mut(&id).into_iter().for_each(RegisteredQuery::set_partial);
    }

    /// Adds stored entries to a partial membership, without a change of its progress.
    pub fn put_entries(&mut self, id: QueryId, entries: &[Bytes]) -> Result<(), OverlayError> {
        let registered = self.queries.get_mut(&id).ok_or(OverlayError::UnknownQuery(id))?;
        let &Members { is_exhaustive, progress, .. } =
            registered.members.as_ref().ok_or(OverlayError::NoMembership(id))?;
        let changes = decode_puts(&registered.query, entries)?;
        // The caller has shown these rows from its store.
        registered.display.iter_mut().for_each(|display| display.assume_members_shown(&changes));
        registered.advance(&self.log, changes, is_exhaustive, progress);
        let table = registered.query.sources[0].table.id;
        let displays = self.queries.values_mut().filter_map(|query| query.display.as_mut());
        displays.for_each(|display| display.record_loaded_entries(table));
        Ok(())
    }

    /// Stops maintaining the result of `id`. Its membership stays as evidence for the other queries.
    pub fn close_result(&mut self, id: QueryId) {
        self.published_results.remove(&id);
        self.queries.get_mut(&id).into_iter().for_each(|query| query.close_display(&self.log));
    }

    /// Loads what `take_changed_retained_rows` last returned for `id`. Call it after `set_membership`.
    pub fn set_retained_rows(&mut self, id: QueryId, bytes: &[u8]) -> Result<(), OverlayError> {
        let registered = self.queries.get_mut(&id).ok_or(OverlayError::UnknownQuery(id))?;
        registered.load_retained_rows(&self.log, bytes)
    }

    /// Returns the encoded retained rows of each open result in which they changed. The encoding is
    /// empty if there are none.
    pub fn take_changed_retained_rows(&mut self) -> Vec<(QueryId, Vec<u8>)> {
        let open = self.queries.iter().filter(|(_, query)| query.display.is_some());
        let ids: Vec<QueryId> = open.map(|(&id, _)| id).collect();
        let take_if_changed = |id| {
            self.get_result(id)?;
            Some((id, self.queries.get_mut(&id)?.take_changed_retained_rows(&self.log)?))
        };
        ids.into_iter().filter_map(take_if_changed).collect()
    }

    pub(crate) fn get_members(&self, id: QueryId) -> Option<&Members> {
        self.queries.get(&id)?.members.as_ref()
    }

    /// Every membership, the newest first.
    pub(crate) fn list_memberships(&self) -> Vec<&Members> {
        let mut memberships: Vec<&Members> =
            self.queries.values().filter_map(|query| query.members.as_ref()).collect();
        sort_memberships(&mut memberships);
        memberships
    }

    /// The device has the verdicts up to this mutation.
    pub(crate) fn get_decided_id(&self) -> MutationId {
        self.watermark.max(self.log.get_last_rejected_id())
    }

    /// Whether the last result of query `id` could not decide the root `key`.
    pub(crate) fn is_root_undecided(&self, id: QueryId, key: &Key) -> bool {
        let display = self.queries.get(&id).and_then(|query| query.display.as_ref());
        display.is_some_and(|display| display.is_undecided(key))
    }

    pub(crate) fn create_environment<'a>(
        &'a self,
        memberships: &'a [&'a Members],
    ) -> Environment<'a> {
        Environment {
            log: &self.log,
            memberships,
            decided_id: self.get_decided_id(),
            evidence_version: self.evidence_version,
            faults: self.faults,
            decision_count: &self.decision_count,
        }
    }

    /// How often a result has decided one of its rows, which is most of the overlay's work.
    pub fn get_decision_count(&self) -> u64 {
        self.decision_count.get()
    }

    /// Returns `None` if the query has no membership.
    pub fn get_progress(&self, id: QueryId) -> Option<Progress> {
        self.get_members(id).map(|members| members.progress)
    }

    /// The members of query `id` that its last result removes or replaces for a write.
    pub fn list_replaced_members(&self, id: QueryId) -> RowList {
        let display = self.queries.get(&id).and_then(|query| query.display.as_ref());
        display.map(Display::list_replaced_members).unwrap_or_default()
    }

    /// Where the last result of each of `part_ids` may differ from the exact one.
    pub fn list_undecided_rows(&self, part_ids: &[QueryId]) -> Vec<crate::UndecidedRows> {
        let find_part = |id| {
            let query: &RegisteredQuery = self.queries.get(id)?;
            query.members.as_ref().zip(query.display.as_ref())
        };
        let mut parts = Vec::from_iter(part_ids.iter().map(|id| {
            let Some((members, display)) = find_part(id) else { return Default::default() };
            let mut peers = self.list_memberships();
            peers.retain(|peer| peer.progress == members.progress);
            display.list_undecided_rows(members, &peers, &self.log)
        }));
        if parts.iter().any(|part| !part.rows.is_empty() || !part.unnamed_rows.is_empty()) {
            for (part, id) in parts.iter_mut().zip(part_ids) {
                find_part(id).inspect(|(members, _)| part.add_outdated_fields(members, &self.log));
            }
        }
        parts
    }

    /// The keys of the rows in the last result of query `id` for which the memberships of the other
    /// `part_ids` need not have the partners: a write has admitted them, or changed one of their links.
    /// Each has whether a write has created its row.
    pub fn list_unlinked_rows(&self, id: QueryId, part_ids: &[QueryId]) -> BTreeMap<Vec<u8>, bool> {
        let Some(RegisteredQuery { members: Some(members), display: Some(display), .. }) =
            self.queries.get(&id).filter(|_| part_ids.len() > 1)
        else {
            return BTreeMap::new();
        };
        let others = part_ids
            .iter()
            .filter(|part_id| **part_id != id)
            .filter_map(|part_id| self.queries.get(part_id));
        let others = others.map(|other| other.query.unhashed.as_ref().unwrap_or(&other.query));
        let rows = QueryRows::new(members, &self.log, &[]);
        let keys = display.list_unlinked_rows(|row| {
            others.clone().any(|other| {
                let mut columns = (other.iter_sources(row.table))
                    .flat_map(|source| &other.sources[source].relation_columns);
                columns.any(|&column| rows.get_state(row).is_changed(column))
            })
        });
        let is_created = |key: &[u8]| {
            let table = members.query.sources[0].table.id;
            // Only the key of a row that the server has yet to number is no encoded row.
            decode_row(key).ok().filter(|values| !values.contains(&Value::Unknown)).is_none_or(
                |values| rows.get_state(&RowId { table, key: encode_key(&values) }).is_new,
            )
        };
        keys.into_iter().map(|key| (key.clone(), is_created(&key))).collect()
    }

    /// Returns the confirmed encoded entry with this key, for example to apply a patch to it.
    pub fn get_entry(&self, id: QueryId, key: &[u8]) -> Option<Vec<u8>> {
        let members = self.get_members(id)?;
        // Most keys are their own equality encoding.
        let row = (members.get_row(key).filter(|row| row.get_key() == key))
            .or_else(|| members.get_row(&encode_key(&decode_row(key).ok()?)))?;
        Some(row.get_entry().into_owned())
    }

    /// Also returns the mutation that stands for `mutation`, if its statements depend on its arguments.
    fn bind_write(&mut self, mutation: &Mutation) -> (Arc<BoundMutation>, Option<Mutation>) {
        let Some(ExpandedWrite { plan, parameters, .. }) =
            mutation.plan.expand_elements(&mutation.parameters)
        else {
            return (self.bind_mutation(&mutation.plan), None);
        };
        let expanded = Mutation { id: mutation.id, plan: plan.into(), parameters };
        (BoundMutation::new(expanded.plan.clone(), &mut self.tables).into(), Some(expanded))
    }

    fn bind_mutation(&mut self, plan: &Arc<MutationPlan>) -> Arc<BoundMutation> {
        match self.mutation_plans.get(&plan.id) {
            Some(bound) if Arc::ptr_eq(&bound.plan, plan) || bound.plan == *plan => bound.clone(),
            _ => {
                let bound = Arc::new(BoundMutation::new(plan.clone(), &mut self.tables));
                // The plans of transactions have no bound, so only those of the log stay.
                (self.mutation_plans)
                    .retain(|_, plan| !plan.plan.is_transaction() || Arc::strong_count(plan) > 1);
                self.mutation_plans.insert(plan.id, bound.clone());
                bound
            }
        }
    }

    /// Computes the images that a new mutation stores. Its id must be above every id in the log.
    pub fn prepare_mutation(
        &mut self,
        mutation: &Mutation,
        lookup: &dyn RowLookup,
    ) -> Result<MutationImages, OverlayError> {
        OverlayError::check_parameter_count(
            &mutation.plan.name,
            mutation.plan.parameters.len(),
            mutation.parameters.len(),
        )?;
        self.add_loaded_targets();
        let (plan, expanded) = self.bind_write(mutation);
        let mutation = expanded.as_ref().unwrap_or(mutation);
        let decided_id = self.get_decided_id();
        let local = LocalRows {
            tables: &mut self.tables,
            log: &self.log,
            memberships: self.queries.values().filter_map(|query| query.members.as_ref()).collect(),
            lookup,
            decided_id,
            images: HashMap::default(),
            has_ignored_copies: false,
            error: None,
        };
        let mut capture = Capture::new(local, mutation, &plan, self.unix_ms);
        for registered in self.queries.values().filter(|_| !self.faults.skip_dependency_images) {
            capture.add_query(&registered.query, registered.members.as_ref());
        }
        capture.into_images()
    }

    /// Adds a new or stored mutation to the log, in any order. An id that it has is ignored.
    pub fn add_mutation(&mut self, mutation: Mutation, images: &MutationImages, is_rejected: bool) {
        let id = mutation.id;
        if self.log.contains(id) {
            return;
        }
        let (plan, expanded) = self.bind_write(&mutation);
        let mutation = expanded.unwrap_or(mutation);
        let mutation = Arc::new(LoggedMutation::new(mutation, plan, images, &mut self.tables));
        let is_append = self.log.is_append(&mutation);
        let mut updates = Vec::new();
        for (members, display) in
            self.queries.values_mut().filter_map(RegisteredQuery::get_open_parts)
        {
            match is_append {
                true => updates.push((
                    display.prepare_write(members, &self.log, &mutation),
                    members,
                    display,
                )),
                false => display.invalidate(),
            }
        }
        self.log.add_mutation(mutation);
        for (changed_rows, members, display) in updates {
            display.record_changed_rows(members, &self.log, changed_rows);
        }
        // No open result has shown a stored rejection, so it rolls nothing back.
        if is_rejected && self.log.reject_mutation(id) {
            let displays = self.queries.values_mut().filter_map(|query| query.display.as_mut());
            displays.for_each(|display| display.invalidate());
        }
    }

    /// Drops the mutations that no query needs, and returns the id up to which none is needed:
    /// the next opening may load only later ones. `external_watermark` is the lowest watermark
    /// of the memberships that are not in the overlay, if there are any.
    pub fn prune_log(&mut self, external_watermark: Option<MutationId>) -> MutationId {
        let watermarks = self
            .queries
            .values()
            .filter_map(|query| Some(query.members.as_ref()?.progress.watermark));
        self.log.prune(watermarks.chain(external_watermark).fold(self.watermark, MutationId::min))
    }

    /// Returns `None` if the query has no membership. An unchanged result keeps its `Arc`.
    pub fn get_result(&mut self, id: QueryId) -> Option<Arc<QueryResult>> {
        self.add_loaded_targets();
        let result = self.get_predicted_result(id)?;
        let Members { query, progress, .. } = self.queries.get(&id)?.members.as_ref()?;
        if let Some(reexecuted) = self.reexecuted_results.get_mut(&id) {
            return Some(reexecuted.apply_writes(
                &query.plan,
                result,
                &self.log,
                (progress.watermark, self.evidence_version),
            ));
        }
        if result.is_awaiting_confirmation
            || !query.has_unpredicted_write(&self.log, progress.watermark)
        {
            self.awaiting_results.remove(&id);
            return Some(result);
        }
        if self
            .awaiting_results
            .get(&id)
            .is_none_or(|(original, _)| !Arc::ptr_eq(original, &result))
        {
            let awaiting = QueryResult {
                rows: result.rows.clone(),
                is_awaiting_confirmation: true,
                ..*result
            };
            self.awaiting_results.insert(id, (result, Arc::new(awaiting)));
        }
        Some(self.awaiting_results[&id].1.clone())
    }

    /// The result as it would be if each mutation did no more than its writes say.
    fn get_predicted_result(&mut self, id: QueryId) -> Option<Arc<QueryResult>> {
        let registered = self.queries.get_mut(&id)?;
        let display = registered.display.as_ref();
        if let Some(result) = display.and_then(|display| {
            display.get_valid_result(self.evidence_version, self.log.get_last_id())
        }) {
            return Some(result.clone());
        }
        self.refill_window(id);
        let mut display = self.queries.get_mut(&id)?.take_display(&self.log)?;
        let memberships = self.list_memberships();
        let result = display.refresh(self.get_members(id)?, &self.create_environment(&memberships));
        self.queries.get_mut(&id)?.display = Some(display);
        Some(result)
    }

    /// Returns the results that changed since the last call, in id order.
    pub fn take_changed_results(&mut self) -> Vec<(QueryId, Arc<QueryResult>)> {
        let ids = Vec::from_iter(self.queries.keys().copied());
        let take_if_changed = |id| {
            let result = self.get_result(id)?;
            let previous = self.published_results.insert(id, result.clone());
            previous.is_none_or(|previous| !Arc::ptr_eq(&previous, &result)).then_some((id, result))
        };
        ids.into_iter().filter_map(take_if_changed).collect()
    }
}
