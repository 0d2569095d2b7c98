//! Finds the queries that release 5416902 may have compiled to another meaning than their SQL has.
//!
//! A catalog has no SQL, and most wrong plans are the right ones for other SQL. Such an *ambiguous*
//! construct is served only if a deployment with today's compiler has it in a query of the same name.
//! A construct that the release *omitted* shows only in such a deployment. Without one, each query
//! fails that can have had it.

mod blocks;
mod expressions;
mod left_joins;
mod omissions;
mod possible_omissions;
mod row_tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_catalog::is_tested_on_device;
use muster_plan::{Catalog, DefinitionId, Parameter, QualifiedName, QueryPlan, quote_literal};
use tokio_postgres::Client;

use self::possible_omissions::DatabaseObjects;
use self::row_tests::CompositeTypes;
use crate::error::Error;
use crate::schema::TableFacts;

/// The value of `muster.catalogs.compiler_version` for the catalogs that this version deploys.
pub(crate) const COMPILER_VERSION: i32 = 2;
/// That of 0.3.0, which compiles everything correctly but the tests of `row_tests`.
const REFERENCE_COMPILER_VERSION: i32 = 1;

/// A part of a query's plans.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Construct {
    /// A noun phrase for the error message.
    description: &'static str,
    /// It does not depend on the numbering of sources, columns and parameters.
    fingerprint: String,
}

/// Why a query must fail, by the name of its definition.
pub(super) type Problems = BTreeMap<String, String>;

/// What the database knows about the SQL behind the plans of earlier releases.
pub(super) struct ReferenceCatalogs {
    /// Those that 0.3.0 or a later release has deployed, oldest first.
    catalogs: Vec<Arc<Catalog>>,
    /// Those that today's compiler has deployed.
    current_catalogs: Vec<Arc<Catalog>>,
    composite_types: CompositeTypes,
    /// The table and the condition of each policy that a deployment or the migration has recorded.
    policies: Vec<(QualifiedName, String)>,
    objects: DatabaseObjects,
}

impl ReferenceCatalogs {
    pub async fn load(client: &Client, catalogs: &[Arc<Catalog>]) -> Result<Self, Error> {
        let rows = client.query("SELECT id, compiler_version FROM muster.catalogs", &[]).await?;
        let list_catalogs = |version_min: i32| {
            let has_version = |catalog: &&Arc<Catalog>| {
                rows.iter().any(|row| {
                    row.get::<_, &[u8]>(0) == catalog.id.0
                        && row.get::<_, Option<i32>>(1) >= Some(version_min)
                })
            };
            Vec::from_iter(catalogs.iter().filter(has_version).cloned())
        };
        let (current_catalogs, catalogs) =
            (list_catalogs(COMPILER_VERSION), list_catalogs(REFERENCE_COMPILER_VERSION));
        let composite_types = CompositeTypes::load(client).await?;
        let sql =
            "SELECT DISTINCT schema_name, table_name, unnest(conditions) FROM muster.policy_texts";
        let rows = client.query(sql, &[]).await?;
        let policies =
            rows.iter().map(|row| (QualifiedName::new(row.get(0), row.get(1)), row.get(2)));
        let policies = policies.collect();
        Ok(Self {
            catalogs,
            current_catalogs,
            composite_types,
            policies,
            objects: DatabaseObjects::load(client).await?,
        })
    }

    /// The conditions that may be compiled into the query `name`. They include those of other roles.
    fn iter_policies(&self, catalog: &Catalog, name: &str) -> impl Iterator<Item = &String> {
        self.policies.iter().filter_map(move |(table, condition)| {
            let parts = catalog.iter_parts(name);
            let mut secured = parts.flat_map(|part| catalog.iter_secured_tables(&part.name, table));
            secured.any(|item| item.compiled.is_some()).then_some(condition)
        })
    }

    /// Whether the device tests a policy of the query `name`, on rows that it has already received.
    fn has_policy_on_device(&self, catalog: &Catalog, name: &str) -> bool {
        catalog
            .find_composed_query(name)
            .is_some_and(|query| blocks::has_subquery_filter(&query.block))
            && self
                .iter_policies(catalog, name)
                .any(|policy| is_tested_on_device(catalog, name, policy))
            && !catalog.iter_parts(name).all(|part| self.has_plan(part))
    }

    /// Whether `plan` must also fail for a device that ignores the adapted catalog.
    pub fn sends_hidden_rows(&self, catalog: &Catalog, plan: &QueryPlan) -> bool {
        self.has_policy_on_device(catalog, plan.get_definition_name()) && !self.has_plan(plan)
    }

    fn has_plan(&self, plan: &QueryPlan) -> bool {
        self.catalogs
            .iter()
            .flat_map(|catalog| &catalog.queries)
            .any(|candidate| candidate.id == plan.id)
    }

    fn has_catalog(&self, id: DefinitionId) -> bool {
        self.catalogs.iter().any(|catalog| catalog.id == id)
    }

    pub fn find_problems<'a>(
        &self,
        catalog: &Catalog,
        get_facts: &impl Fn(&QualifiedName) -> Option<&'a TableFacts>,
    ) -> Problems {
        let mut problems = Problems::new();
        let plans = catalog.queries.iter().map(|plan| (plan.get_definition_name(), plan));
        for (name, plan) in BTreeMap::from_iter(plans) {
            let is_confirmed = self
                .current_catalogs
                .iter()
                .any(|current_catalog| has_same_query(current_catalog, catalog, name));
            let tested_value =
                self.composite_types.find_tested_value(catalog, name).filter(|_| !is_confirmed);
            let description = self.find_construct(catalog, name, get_facts).map(String::from);
            let Some(description) =
                description.or(tested_value.map(|value| format!("IS NULL on {value}")))
            else {
                continue;
            };
            // A node never sees a derived query, so its parent fails.
            let parent = catalog.queries.iter().find(|query| Some(query.id) == plan.parent);
            let problem = format!(
                "an earlier version of Muster may have miscompiled {description} in the query \
                 {name}; run muster deploy with its SQL, and upgrade the application if this remains"
            );
            problems.insert(parent.map_or(name, |parent| &parent.name).into(), problem);
        }
        problems
    }

    /// Describes what 0.2.0 may have miscompiled in the query `name`.
    fn find_construct<'a>(
        &self,
        catalog: &Catalog,
        name: &str,
        get_facts: &impl Fn(&QualifiedName) -> Option<&'a TableFacts>,
    ) -> Option<&'static str> {
        if self.has_catalog(catalog.id) {
            return None;
        }
        let confirmed = BTreeSet::from_iter(
            self.catalogs.iter().flat_map(|catalog| list_ambiguities(catalog, name)),
        );
        let ambiguity = list_ambiguities(catalog, name)
            .into_iter()
            .find(|ambiguity| !confirmed.contains(ambiguity));
        let policy =
            self.has_policy_on_device(catalog, name).then_some("a policy with a scalar subquery");
        policy.or(ambiguity.map(|ambiguity| ambiguity.description)).or_else(|| {
            match self.catalogs.iter().find(|catalog| catalog.has_query(name)) {
                Some(reference) => omissions::find_omission(catalog, reference, name, get_facts),
                None => self.objects.find_possible_omission(catalog, name, get_facts),
            }
        })
    }

    /// Sets [`Parameter::has_literal_dots`] in the other `catalogs`, whose plans lack it.
    pub fn mark_literal_claims(&self, catalogs: &mut [Arc<Catalog>]) {
        let is_literal = |catalog: &Catalog, plan: &QueryPlan, claim: &Parameter| {
            let name = plan.get_definition_name();
            let literals = [claim.name.to_string(), format!("request.jwt.claim.{}", claim.name)];
            let is_in_policy = self.iter_policies(catalog, name).any(|condition| {
                literals.iter().any(|literal| condition.contains(&quote_literal(literal)))
            });
            // The query's own SQL can read the token as a policy does.
            let reference =
                self.catalogs.iter().find_map(|catalog| catalog.iter_parts(name).next());
            let mut parameters = reference.iter().flat_map(|item| &item.parameters);
            !self.has_plan(plan)
                && (is_in_policy
                    || parameters.any(|parameter| {
                        parameter.has_literal_dots && parameter.name == claim.name
                    }))
        };
        for catalog in catalogs.iter_mut().filter(|catalog| !self.has_catalog(catalog.id)) {
            let original = catalog.clone();
            for (plan_index, plan) in original.queries.iter().enumerate() {
                for (index, item) in plan.parameters.iter().enumerate() {
                    if item.is_claim && item.name.contains('.') && is_literal(&original, plan, item)
                    {
                        let plan = Arc::make_mut(&mut Arc::make_mut(catalog).queries[plan_index]);
                        plan.parameters[index].has_literal_dots = true;
                    }
                }
            }
        }
    }
}

/// Whether the query `name` has the same plans in both catalogs.
pub(super) fn has_same_query(left: &Catalog, right: &Catalog, name: &str) -> bool {
    left.iter_parts(name).map(|plan| plan.id).eq(right.iter_parts(name).map(|plan| plan.id))
        && left.find_composed_query(name) == right.find_composed_query(name)
}

/// The ambiguous constructs of the query `name`.
fn list_ambiguities(catalog: &Catalog, name: &str) -> Vec<Construct> {
    let plans = catalog.iter_parts(name);
    let mut constructs = Vec::from_iter(plans.flat_map(|plan| expressions::list_ambiguities(plan)));
    if let Some(query) = catalog.find_composed_query(name) {
        constructs.extend(blocks::list_ambiguities(catalog, query));
    }
    constructs
}
