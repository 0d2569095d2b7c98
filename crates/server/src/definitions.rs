//! The deployed queries and mutations, and the binding of a device's arguments and claims to them.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use muster_plan::{
    Catalog, DefinitionId, MutationPlan, Name, Parameter, QueryPlan, Type, Value, bind_parameters,
    decode_call_ids, decode_row,
};
use muster_postgres::{Adaptations, DefinitionStates, Mutation};
use muster_protocol::{
    Digest, ErrorCode, MUTATION_SIZE_MAX, PushedMutation, QUERY_ARGUMENTS_SIZE_MAX, Subscription,
    SubscriptionId, WireError, check_decoded_size,
};
use muster_views::ViewName;

use crate::auth::Token;
use crate::claims::format_query_claims;
use crate::config::AuthConfig;
use crate::error::create_error;
use crate::transactions::TransactionPlans;

/// The definitions of every catalog that is not retired.
#[derive(Default)]
pub(crate) struct Definitions {
    queries: HashMap<DefinitionId, Arc<QueryPlan>>,
    mutations: HashMap<DefinitionId, Arc<MutationPlan>>,
    transactions: TransactionPlans,
    /// The definitions that a deployment has retired, or that only retired catalogs have.
    retired_ids: HashSet<DefinitionId>,
    /// See [`DefinitionStates::suspensions`].
    suspensions: BTreeMap<DefinitionId, String>,
    /// The claims that some query reads, once per type.
    query_claims: Vec<Parameter>,
    /// Whether [`Adaptations::needs_payload`] holds for some query.
    needs_payload: bool,
    /// The claims that some mutation reads, once per type.
    mutation_claims: Vec<Parameter>,
    /// Whether the database records the effect of some mutation.
    pub has_recorded_effects: bool,
    /// By deployed id: what devices get, and its JSON once one has needed that.
    catalogs: HashMap<DefinitionId, (Arc<Catalog>, OnceLock<Bytes>)>,
    /// By deployed and by adapted id: whether every definition of the catalog is served.
    whole_catalogs: HashMap<DefinitionId, bool>,
    pub newest_catalog_id: Option<DefinitionId>,
    pub adaptations: Arc<Adaptations>,
    /// Those of every catalog, so that no definition escapes a later declaration.
    pub attachment_columns: Vec<muster_plan::AttachmentColumn>,
}

/// A subscription whose parameters are type-checked, with the claims taken from the token.
pub(crate) struct BoundSubscription {
    pub id: SubscriptionId,
    pub plan: Arc<QueryPlan>,
    pub parameters: Vec<Value>,
    pub digest: Option<Digest>,
    pub is_large_set: bool,
}

/// Why a pushed write cannot run.
enum CallError {
    /// Its definition, or that of one of a transaction's calls.
    Missing(DefinitionId),
    TooLarge,
    Invalid(String),
}

/// The id as operators see it: 16 hexadecimal digits.
pub fn format_definition_id(id: DefinitionId) -> String {
    format!("{:016x}", u64::from_be_bytes(id.0))
}

pub(crate) fn list_arguments<'a>(
    catalog: &'a Catalog,
    query: &str,
) -> BTreeMap<&'a Name, &'a Type> {
    let parameters = catalog.iter_parts(query).flat_map(|plan| &plan.parameters);
    parameters
        .filter(|parameter| !parameter.is_claim)
        .map(|parameter| (&parameter.name, &parameter.value_type))
        .collect()
}

impl Definitions {
    /// `catalogs` is oldest first.
    pub fn new(catalogs: &[Arc<Catalog>], retired_catalog_ids: &[DefinitionId]) -> Self {
        let (retired, active): (Vec<_>, Vec<_>) =
            catalogs.iter().partition(|catalog| retired_catalog_ids.contains(&catalog.id));
        let mut definitions = Self::default();
        for catalog in retired {
            definitions.whole_catalogs.insert(catalog.id, false);
            definitions.retired_ids.extend(catalog.queries.iter().map(|plan| plan.id));
            definitions.retired_ids.extend(catalog.mutations.iter().map(|plan| plan.id));
        }
        for catalog in &active {
            for plan in catalog.queries.iter().filter(|plan| plan.parent.is_none()) {
                definitions.retired_ids.remove(&plan.id);
                // Two catalogs of version 0.1.0 can have one query with different derived queries.
                let known = definitions.queries.entry(plan.id).or_insert_with(|| plan.clone());
                if known.derived_orders != plan.derived_orders {
                    Arc::make_mut(known).add_derived_orders(plan.derived_orders.clone());
                }
                add_claims(&plan.parameters, &mut definitions.query_claims);
            }
            for plan in &catalog.mutations {
                definitions.retired_ids.remove(&plan.id);
                definitions.mutations.insert(plan.id, plan.clone());
                add_claims(&plan.parameters, &mut definitions.mutation_claims);
                definitions.has_recorded_effects |= crate::effects::has_recorded_effect(plan);
            }
        }
        let columns = catalogs.iter().flat_map(|catalog| catalog.attachment_columns.clone());
        definitions.attachment_columns =
            Vec::from_iter(std::collections::BTreeSet::from_iter(columns));
        let entries = active.iter().map(|&item| (item.id, (item.clone(), OnceLock::new())));
        definitions.catalogs = entries.collect();
        definitions.newest_catalog_id = active.last().map(|catalog| catalog.id);
        definitions
    }

    /// Stops serving the definitions that are retired or suspended.
    pub fn apply_states(mut self, states: DefinitionStates) -> Self {
        self.retired_ids.extend(states.decisions.keys().filter(|&&id| states.is_retired(id)));
        self.suspensions = states.suspensions;
        for id in self.retired_ids.iter().chain(self.suspensions.keys()) {
            self.queries.remove(id);
            self.mutations.remove(id);
        }
        self
    }

    /// Also serves the adapted form of each query and catalog that is served so far.
    pub fn apply_adaptations(mut self, adaptations: Arc<Adaptations>) -> Self {
        for (deployed_id, plan) in adaptations.iter_queries() {
            if self.queries.contains_key(deployed_id) {
                self.queries.insert(plan.id, plan.clone());
            }
        }
        for (&id, (catalog, _)) in &mut self.catalogs {
            let queries = catalog.queries.iter().map(|plan| plan.id);
            let is_whole = (queries.chain(catalog.mutations.iter().map(|plan| plan.id)))
                .all(|id| !self.retired_ids.contains(&id) && !self.suspensions.contains_key(&id));
            *catalog = adaptations.get_catalog(id).unwrap_or(catalog).clone();
            self.whole_catalogs.extend([(id, is_whole), (catalog.id, is_whole)]);
        }
        let needs_payload = self.queries.values().any(|plan| adaptations.needs_payload(plan));
        Self { adaptations, needs_payload, ..self }
    }

    pub fn has_catalog(&self) -> bool {
        self.newest_catalog_id.is_some()
    }

    /// Whether every definition of catalog `id` is served. `None` if the node does not know it.
    pub fn is_catalog_whole(&self, id: DefinitionId) -> Option<bool> {
        self.whole_catalogs.get(&id).copied()
    }

    pub fn get_query_claims(&self) -> &[Parameter] {
        &self.query_claims
    }

    pub fn get_mutation_claims(&self) -> &[Parameter] {
        &self.mutation_claims
    }

    pub fn is_retired(&self, id: DefinitionId) -> bool {
        self.retired_ids.contains(&id)
    }

    pub fn is_suspended(&self, id: DefinitionId) -> bool {
        self.suspensions.contains_key(&id)
    }

    /// The deployed query that a subscription to `id` is for, which can name an adapted form or a larger window.
    pub fn get_subscribed_id(&self, id: DefinitionId) -> DefinitionId {
        let mut ids = [id].into_iter().chain(id.iter_extended_windows().map(|(id, _)| id));
        self.adaptations.get_deployed_id(ids.find(|id| self.queries.contains_key(id)).unwrap_or(id))
    }

    /// Whether both tokens bind every query to the same view.
    pub fn has_equal_claims(&self, config: &AuthConfig, first: &Token, second: &Token) -> bool {
        let mut names = self.query_claims.iter().map(|claim| &*claim.name);
        names.all(|name| first.claims.get(name) == second.claims.get(name))
            && (!self.needs_payload
                || format_query_claims(config, first) == format_query_claims(config, second))
    }

    /// Whether `token` has the claims of a query in the newest catalog, and lacks them in catalog `id`.
    pub fn repairs_claims(&self, id: DefinitionId, token: &Token) -> bool {
        let Some((old, new)) = self.get_catalog_change(id) else { return false };
        let has_claims = |plan: &Arc<QueryPlan>| {
            let mut claims = plan
                .parameters
                .iter()
                .filter(|parameter| parameter.is_claim)
                .map(std::slice::from_ref);
            claims.all(|claim| bind_parameters(claim, Vec::new(), &token.claims).is_ok())
        };
        let failed = old.queries.iter().filter(|plan| !has_claims(plan));
        failed
            .map(|plan| plan.get_definition_name())
            .any(|name| new.has_query(name) && new.iter_parts(name).all(has_claims))
    }

    /// Whether a query of `plan_ids` has other arguments in the newest catalog than in catalog `id`.
    pub fn changes_arguments(&self, id: DefinitionId, plan_ids: &[DefinitionId]) -> bool {
        let Some((old, new)) = self.get_catalog_change(id) else { return false };
        let plans = plan_ids.iter().filter_map(|plan_id| self.queries.get(plan_id));
        plans.map(|plan| plan.get_definition_name()).any(|name| {
            old.has_query(name)
                && new.has_query(name)
                && list_arguments(old, name) != list_arguments(new, name)
        })
    }

    /// Catalog `id` and the newest one, if they differ and `id` is not retired.
    fn get_catalog_change(&self, id: DefinitionId) -> Option<(&Catalog, &Catalog)> {
        let newest_id =
            self.newest_catalog_id.filter(|newest_catalog_id| *newest_catalog_id != id)?;
        Some((&self.catalogs.get(&id)?.0, &self.catalogs.get(&newest_id)?.0))
    }

    /// The id and the JSON of what devices get for the deployed catalog `id`, unless that is retired.
    pub fn get_served_catalog(&self, id: DefinitionId) -> Option<(DefinitionId, Bytes)> {
        let (catalog, json) = self.catalogs.get(&id)?;
        Some((catalog.id, json.get_or_init(|| catalog.to_served_json().into()).clone()))
    }

    pub fn bind_subscription(
        &self,
        subscription: &Subscription,
        config: &AuthConfig,
        token: &Token,
    ) -> Result<BoundSubscription, WireError> {
        let extend_window = |(id, level)| self.queries.get(&id)?.extend_window(level).map(Arc::new);
        let plan = (self.queries.get(&subscription.definition).cloned())
            .or_else(|| subscription.definition.iter_extended_windows().find_map(extend_window))
            .ok_or_else(|| self.describe_missing(subscription.definition))?;
        if subscription.arguments.len() > QUERY_ARGUMENTS_SIZE_MAX {
            let message =
                format!("the arguments of {} exceed {QUERY_ARGUMENTS_SIZE_MAX} bytes", plan.name);
            return Err(create_error(ErrorCode::LimitExceeded, message));
        }
        let refuse = |error: &dyn std::fmt::Display| {
            create_error(ErrorCode::InvalidArguments, format!("{}: {error}", plan.name))
        };
        let arguments = decode_row(&subscription.arguments).map_err(|error| refuse(&error))?;
        check_decoded_size(&arguments, QUERY_ARGUMENTS_SIZE_MAX).map_err(|error| refuse(&error))?;
        let mut parameters = bind_parameters(&plan.parameters, arguments, &token.claims)
            .map_err(|error| refuse(&error))?;
        if self.adaptations.needs_payload(&plan) {
            parameters.push(Value::Text(format_query_claims(config, token).as_str().into()));
        }
        let Subscription { id, digest, is_large_set, .. } = *subscription;
        Ok(BoundSubscription { id, plan, parameters, digest, is_large_set })
    }

    /// A view that a node has named, with its claims. `None` if its query is not deployed.
    pub fn bind_view(&self, id: DefinitionId, parameters: &[u8], is_set: bool) -> Option<ViewName> {
        let plan = self.queries.get(&id)?.clone();
        let parameters = decode_parameters(&plan.parameters, parameters, |_| false).ok()?.into();
        Some(ViewName { plan, parameters, is_set })
    }

    /// Fails only if a later attempt can succeed. What can never run becomes a rejection, so that
    /// it does not block the device's queue. The claims are those that the device recorded.
    pub fn bind_mutation(&self, mutation: &PushedMutation) -> Result<Mutation, WireError> {
        let reject =
            |code: &str, reason| Ok(Mutation::Reject { code: code.to_owned(), reason, call: None });
        let discard = |call| Mutation::Reject {
            code: "discarded".to_owned(),
            reason: "the write was discarded on the device".to_owned(),
            call,
        };
        let (definition, encoded) = match mutation {
            PushedMutation::Run { definition, parameters } => (definition, parameters),
            PushedMutation::Tombstone => return Ok(Mutation::Tombstone),
            PushedMutation::Discard => return Ok(discard(None)),
            PushedMutation::DiscardCall { definition, parameters } => {
                return Ok(discard(self.bind_call(*definition, parameters).ok()));
            }
        };
        match self.bind_call(*definition, encoded) {
            Ok((plan, parameters)) => Ok(Mutation::Run { plan, parameters }),
            Err(CallError::Missing(id)) if self.is_retired(id) => {
                reject("definition_retired", self.describe_missing(id).message)
            }
            Err(CallError::Missing(id)) => Err(self.describe_missing(id)),
            Err(CallError::TooLarge) => {
                reject("limit_exceeded", format!("the arguments exceed {MUTATION_SIZE_MAX} bytes"))
            }
            Err(CallError::Invalid(reason)) => reject("invalid_arguments", reason),
        }
    }

    fn bind_call(
        &self,
        id: DefinitionId,
        encoded: &[u8],
    ) -> Result<(Arc<MutationPlan>, Vec<Value>), CallError> {
        if encoded.len() > MUTATION_SIZE_MAX {
            return Err(CallError::TooLarge);
        }
        let plan = match self.mutations.get(&id) {
            Some(plan) => plan.clone(),
            None => {
                let call_ids = decode_row(encoded).ok().and_then(|row| decode_call_ids(id, &row));
                let calls = (call_ids.ok_or(CallError::Missing(id))?.into_iter())
                    .map(|id| self.mutations.get(&id).cloned().ok_or(CallError::Missing(id)))
                    .collect::<Result<Vec<_>, _>>()?;
                let plan = self.transactions.get_plan(&calls);
                plan.map_err(|error| CallError::Invalid(error.to_string()))?
            }
        };
        let parameters = decode_call(&plan, encoded).map_err(CallError::Invalid)?;
        Ok((plan, parameters))
    }

    fn describe_missing(&self, id: DefinitionId) -> WireError {
        let id = self.adaptations.get_deployed_id(id);
        let state = match self.suspensions.get(&id) {
            _ if self.is_retired(id) => "is retired; upgrade the application".to_owned(),
            Some(reason) => format!("is suspended until it is deployed again: {reason}"),
            None => "is not deployed".to_owned(),
        };
        let message = format!("definition {} {state}", format_definition_id(id));
        create_error(ErrorCode::UnknownDefinition, message)
    }
}

fn add_claims(parameters: &[Parameter], claims: &mut Vec<Parameter>) {
    for claim in parameters.iter().filter(|parameter| parameter.is_claim) {
        if !claims.contains(claim) {
            claims.push(claim.clone());
        }
    }
}

fn decode_call(plan: &MutationPlan, encoded: &[u8]) -> Result<Vec<Value>, String> {
    decode_parameters(&plan.parameters, encoded, |index| plan.is_widened_parameter(index))
}

fn decode_parameters(
    parameters: &[Parameter],
    encoded: &[u8],
    is_widened: impl Fn(usize) -> bool,
) -> Result<Vec<Value>, String> {
    let values = decode_row(encoded).map_err(|error| error.to_string())?;
    if values.len() != parameters.len() {
        let expected_count = parameters.len();
        return Err(format!("expected {expected_count} parameters, got {}", values.len()));
    }
    check_decoded_size(&values, MUTATION_SIZE_MAX)?;
    for (index, (parameter, value)) in parameters.iter().zip(&values).enumerate() {
        let mut result = value.check_type(&parameter.value_type);
        if result.is_err() && is_widened(index) {
            result = value.check_type(&Type::Float8);
        }
        result.map_err(|error| format!("parameter {}: {error}", parameter.name))?;
    }
    Ok(values)
}
