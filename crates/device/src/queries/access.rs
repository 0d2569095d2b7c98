//! Hides the rows that the token's claims do not cover, and deletes them once a node has verified it.

use muster_overlay::Overlay;
use muster_plan::{CompareOperator, Expr, LinkKind, QueryPlan, Value};

use super::Queries;
use crate::binding::Binding;
use crate::query::Query;
use crate::store::{Download, RecordId};
use crate::write_log::WriteLog;
use crate::{Error, JsonObject, QueryId};

/// The stored queries and the downloads that the claims do not cover.
pub(crate) struct HiddenData {
    record_ids: Vec<RecordId>,
    download_keys: Vec<String>,
}

impl HiddenData {
    pub fn is_empty(&self) -> bool {
        self.record_ids.is_empty() && self.download_keys.is_empty()
    }
}

impl Queries {
    pub fn get_claims(&self) -> &JsonObject {
        &self.claims
    }

    /// No node has verified `claims`, so nothing is deleted: the earlier claims show the rows again.
    pub fn set_claims(&mut self, log: &mut WriteLog, claims: JsonObject) -> Result<(), Error> {
        self.claims = claims;
        self.reset_evidence();
        // An earlier version is bound to the claims too.
        for id in self.by_id.keys().copied().collect::<Vec<_>>() {
            if let Some(query) = self.by_id.get_mut(&id) {
                (query.needs_earlier_version, query.is_version_stored) = (true, false);
                self.release_earlier_version(id);
            }
        }
        let mut hidden_ids = Vec::new();
        for id in self.by_id.keys().copied().collect::<Vec<_>>() {
            let query = &self.by_id[&id];
            if query.is_hidden {
                hidden_ids.push(id);
            } else if query
                .confirmed
                .as_ref()
                .is_some_and(|confirmed| !self.can_show(&confirmed.binding))
            {
                let query = self.get_query(id);
                (query.is_hidden, query.working_set) = (true, None);
                self.clear_membership(id);
            }
        }
        self.bind_queries(log);
        hidden_ids.retain(|id| self.by_id.contains_key(id));
        hidden_ids.iter().try_for_each(|&id| self.load_membership(log, id))?;
        self.reload_derived_rows(log, &hidden_ids);
        Ok(())
    }

    /// Whether the claims give access to every row that `binding` selects.
    pub(super) fn can_show(&self, binding: &Binding) -> bool {
        let parameters = binding.plan.parameters.iter().zip(&*binding.parameters).enumerate();
        parameters.filter(|(_, (parameter, _))| parameter.is_claim).all(
            |(index, (parameter, old))| {
                let claim = self.claims.get(&*parameter.name);
                match (old, claim.map(|json| Value::from_claim(&parameter.value_type, json))) {
                    (_, Some(Ok(new))) if *old == new => true,
                    (Value::Array(old), Some(Ok(Value::Array(new)))) => {
                        old.iter().all(|element| new.contains(element))
                            && only_admits_rows(&binding.plan, index)
                    }
                    _ => false,
                }
            },
        )
    }

    /// Whether the store has rows of `query`, or of its parent, that the claims do not cover.
    pub(super) fn has_hidden_rows(&self, query: &Query) -> bool {
        let definition = self.definitions.get(&query.name);
        let inputs =
            definition.and_then(|(_, item)| self.list_shared_inputs(item, &query.arguments).ok());
        let input_keys =
            inputs.iter().flatten().map(|(plan, item)| self.resolve_key(&plan.name, item));
        (input_keys.chain([query.key.clone()]))
            .filter_map(|key| self.store.load_query(&key, None).ok()?)
            .any(|record| !self.can_show(&record.binding))
    }

    pub fn has_hidden_queries(&self) -> bool {
        self.by_id.values().any(|query| query.is_hidden || query.has_hidden_version)
    }

    pub fn list_hidden_data(&self) -> Result<HiddenData, Error> {
        let mut record_ids = Vec::new();
        for (record_id, binding) in self.store.load_bindings()? {
            record_ids.extend((!self.can_show(&binding)).then_some(record_id));
        }
        let mut download_keys = Vec::new();
        for Download { key, plan_id, parameters } in self.store.list_downloads()? {
            let mut plans = self.catalog.iter().flat_map(|catalog| &catalog.queries);
            let plan = plans.find(|plan| plan.id == plan_id);
            let is_covered = plan.is_some_and(|plan| match parameters {
                Some(parameters) => self.can_show(&Binding::new(plan.clone(), parameters)),
                None => plan.parameters.iter().all(|parameter| !parameter.is_claim),
            });
            download_keys.extend((!is_covered).then_some(key));
        }
        Ok(HiddenData { record_ids, download_keys })
    }

    /// A node has verified the claims. `hidden` is the result of [`Self::list_hidden_data`].
    pub fn delete_hidden_queries(
        &mut self,
        log: &mut WriteLog,
        hidden: HiddenData,
    ) -> Result<(), Error> {
        let HiddenData { record_ids, download_keys } = &hidden;
        if !hidden.is_empty() {
            self.run_with_reserved_space(log, |queries, _| {
                queries.store.erase_queries(record_ids, download_keys)
            })?;
            self.has_set_work = true;
        }
        for id in
            Vec::from_iter(download_keys.iter().flat_map(|key| self.ids_by_key.get(key).copied()))
        {
            self.end_subscription(id);
            self.reload_membership(log, id);
        }
        self.forget_derived_rows(|parent| parent.is_hidden);
        self.by_id
            .values_mut()
            .for_each(|query| (query.is_hidden, query.has_hidden_version) = (false, false));
        Ok(())
    }

    /// If the disk has no room, the next connection or maintenance repeats it.
    pub fn erase_fragments(&mut self) {
        self.has_set_work |= self.store.erase_fragments() != Ok(false);
    }

    /// Deletes every row that the device has received, and the writes that have their verdicts.
    /// The other writes and the rejection reports stay. Returns what [`Queue::wipe_images`] does.
    ///
    /// [`Queue::wipe_images`]: crate::store::Queue::wipe_images
    pub fn wipe_confirmed_data(&mut self, log: &mut WriteLog) -> Result<bool, Error> {
        // The overlay has the images too, and a new write would store them again.
        self.reset_evidence();
        self.overlay = Overlay::new(self.faults.get_overlay_options());
        self.log_start = log.get_last_id();
        for id in self.by_id.keys().copied().collect::<Vec<QueryId>>() {
            self.get_query(id).is_hidden = false;
            self.clear_membership(id);
        }
        self.forget_derived_rows(|_| true);
        // This frees space for the queue's part.
        let reset = self.reset_confirmed_store();
        let wiped = log.queue.erase_decided_mutations(log.get_verdicts().verified_id);
        let wiped = wiped.and_then(|()| log.queue.wipe_images(log.get_last_id()));
        self.load_log(log, log.get_verdicts().decided_id)?;
        self.show_verdicts(log, Vec::new());
        reset.and(wiped)
    }
}

/// Whether every use of the array parameter is an `= ANY` that a further element cannot falsify.
fn only_admits_rows(plan: &QueryPlan, parameter_index: usize) -> bool {
    let parameter = Expr::Parameter(parameter_index);
    let conjuncts =
        plan.sources.iter().flat_map(|source| source.filter.iter().chain(&source.residual));
    let mut use_count = 0;
    for expr in conjuncts.chain(plan.fields.iter().map(|field| &field.expr)) {
        expr.visit(&mut |expr| use_count += usize::from(*expr == parameter));
    }
    let required_sources = (0..plan.sources.len()).filter(|&index| {
        plan.sources[index].link.as_ref().is_none_or(|link| link.kind == LinkKind::InnerJoin)
    });
    plan.reexecution.is_none()
        && use_count
            == required_sources
                .map(|index| count_positive_uses(plan, index, &parameter))
                .sum::<usize>()
}

/// Counts the `= ANY (parameter)` in a source's conditions that only AND, OR and EXISTS enclose.
fn count_positive_uses(plan: &QueryPlan, source_index: usize, parameter: &Expr) -> usize {
    let source = &plan.sources[source_index];
    let mut unvisited: Vec<_> = source.filter.iter().chain(&source.residual).collect();
    let mut count = 0;
    while let Some(expr) = unvisited.pop() {
        match expr {
            Expr::And(operands) | Expr::Or(operands) => unvisited.extend(operands),
            Expr::Exists(index) => count += count_positive_uses(plan, *index, parameter),
            Expr::CompareArray { comparison, is_all: false, array, .. } => {
                let is_equality = comparison.operator == CompareOperator::Equal;
                count += usize::from(is_equality && **array == *parameter);
            }
            _ => {}
        }
    }
    count
}
