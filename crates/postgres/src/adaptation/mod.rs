//! How the deployed catalogs relate to the schema as it is now.

mod collations;
mod composed;
mod earlier_plans;
mod labels;
mod overloads;
mod plans;
mod policies;
mod retyping;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicI64;

use foldhash::HashMap;
use muster_catalog::ExecutableQuery;
use muster_plan::{Catalog, CompiledPolicies, DefinitionId, QualifiedName, QueryPlan, Type};
use tokio::sync::watch;
use tokio_postgres::Client;
use tokio_postgres::types::Json;

use self::collations::{CollationRequirement, CompiledCollation};
pub(crate) use self::earlier_plans::COMPILER_VERSION;
use self::earlier_plans::ReferenceCatalogs;
use self::labels::LabelRequirement;
use self::plans::DeviceColumns;
use self::policies::Declarations;
use crate::error::Error;
use crate::schema::{CatalogCache, TableFacts, TypeDescription, check_source};

/// The catalogs, and a text that changes with every deployment, retirement, table's state and enum.
const VERSION_SQL: &str = "
    SELECT ARRAY(SELECT id FROM muster.catalogs ORDER BY deployment),
           concat_ws(' ', (SELECT ARRAY[max(deployment), sum(retired_deployment)] FROM muster.catalogs),
                     (SELECT array_agg(xmin ORDER BY schema_name, table_name) FROM muster.tables),
                     (SELECT ARRAY[count(*), sum(xmin::text::bigint)] FROM pg_enum))";
const ENUMS_SQL: &str = "SELECT muster.describe_type(oid, -1) FROM pg_type WHERE typtype = 'e'";

/// The deployed catalogs and their adaptations, which the change stream keeps up to date.
#[derive(Default)]
pub(crate) struct Deployments {
    pub catalogs: watch::Sender<Vec<Arc<Catalog>>>,
    pub adaptations: watch::Sender<Arc<Adaptations>>,
    /// The start of the last complete maintenance round, in Unix microseconds of the database's clock.
    pub read_at_us: AtomicI64,
    cache: tokio::sync::Mutex<CatalogCache>,
}

impl Deployments {
    /// Loads what has changed, and logs each query that now fails because an earlier release compiled it.
    pub async fn refresh(&self, client: &Client) -> Result<(), Error> {
        let row = client.query_typed_one(VERSION_SQL, &[]).await?;
        let (deployed_ids, version): (Vec<&[u8]>, String) = (row.get(0), row.get(1));
        let mut catalogs = self.catalogs.borrow().clone();
        let is_current = catalogs.iter().map(|catalog| &catalog.id.0[..]).eq(deployed_ids);
        if !is_current {
            catalogs = self.cache.lock().await.load_catalogs(client).await?;
            let references = ReferenceCatalogs::load(client, &catalogs).await?;
            references.mark_literal_claims(&mut catalogs);
        }
        if !is_current || self.adaptations.borrow().version != version {
            let mut adaptations = Adaptations::load(client, &catalogs, version).await?;
            adaptations.add_earlier_ids(&self.adaptations.borrow());
            for problem in adaptations.warnings.difference(&self.adaptations.borrow().warnings) {
                tracing::warn!("an old version of a query fails: {problem}");
            }
            self.adaptations.send_replace(adaptations.into());
        }
        // Second, so that the fetches of a new catalog's queries find their requirements.
        if !is_current {
            self.catalogs.send_replace(catalogs);
        }
        Ok(())
    }
}

/// The catalogs that a node serves in place of deployed ones, after harmless schema changes.
#[derive(Debug, Default)]
pub struct Adaptations {
    version: String,
    /// The number of the last deployment.
    pub(crate) deployment: Option<i64>,
    /// By the id of a deployed query.
    declarations: HashMap<DefinitionId, Declarations>,
    /// The version and the facts of each table. A fetch that finds that version gets no others.
    tables: HashMap<QualifiedName, (String, TableFacts)>,
    /// By the id of the deployed catalog.
    catalogs: HashMap<DefinitionId, Arc<Catalog>>,
    /// The id of the deployed query and the plan, by the id of the adapted query.
    queries: HashMap<DefinitionId, (DefinitionId, Arc<QueryPlan>)>,
    /// The id of the deployed query, by the id of an adapted query that this has replaced.
    earlier_ids: HashMap<DefinitionId, DefinitionId>,
    /// By the id of a deployed query.
    collations: HashMap<DefinitionId, Vec<CollationRequirement>>,
    /// By the id of a deployed query: those of every catalog that is not retired.
    labels: HashMap<DefinitionId, Vec<LabelRequirement>>,
    /// By the id of a deployed query: those of every catalog.
    device_columns: HashMap<DefinitionId, DeviceColumns>,
    enum_types: Vec<Type>,
    /// By the id of a re-executed query: its statement in the newest deployment that has it.
    executables: HashMap<DefinitionId, ExecutableQuery>,
    /// By the id of a query: why [`earlier_plans`] fails it.
    problems: HashMap<DefinitionId, String>,
    /// The problems of the queries that are not retired.
    warnings: BTreeSet<String>,
}

impl Adaptations {
    /// `catalogs` are the deployed ones, oldest first. `version` must have been read before them.
    async fn load(
        client: &Client,
        catalogs: &[Arc<Catalog>],
        version: String,
    ) -> Result<Self, Error> {
        let sql = "SELECT schema_name, table_name, facts, version FROM muster.tables WHERE facts IS NOT NULL";
        let mut tables = HashMap::default();
        for row in client.query(sql, &[]).await? {
            let Json::<TableFacts>(facts) = row.try_get(2)?;
            tables.insert(QualifiedName::new(row.get(0), row.get(1)), (row.get(3), facts));
        }
        let mut enum_types = Vec::new();
        for row in client.query(ENUMS_SQL, &[]).await? {
            enum_types.push(row.try_get::<_, Json<TypeDescription>>(0)?.0.to_type());
        }
        let sql = "SELECT id, collations, retired_deployment IS DISTINCT FROM deployment, source -> 'executables', deployment::bigint FROM muster.catalogs";
        let rows = client.query(sql, &[]).await?;
        let sql = "SELECT ARRAY(SELECT id FROM muster.definitions WHERE decision = 'retire')";
        let retired = client.query_one(sql, &[]).await?;
        let retired_ids: Vec<&[u8]> = retired.get(0);
        let declarations = policies::list_declarations(catalogs, &retired_ids);
        let references = ReferenceCatalogs::load(client, catalogs).await?;
        // It follows the facts, so it sees the overloads of their versions.
        let mut overload_problems = overloads::find_problems(client, catalogs).await?;
        let get_facts = |name: &QualifiedName| Some(&tables.get(name)?.1);
        let find_row =
            |catalog: &Catalog| rows.iter().find(|row| row.get::<_, &[u8]>(0) == catalog.id.0);
        let deployment = rows.iter().map(|row| row.get(4)).max();
        let mut adaptations = Self { version, deployment, declarations, ..Self::default() };
        for catalog in catalogs {
            for plan in catalog.queries.iter().filter(|plan| plan.parent.is_none()) {
                let columns = plans::list_device_columns(catalog, plan);
                adaptations.device_columns.entry(plan.id).or_default().extend(columns);
            }
            let Some(row) = find_row(catalog) else { continue };
            let executables: Option<Json<BTreeMap<String, ExecutableQuery>>> = row.try_get(3)?;
            for (name, executable) in executables.into_iter().flat_map(|json| json.0) {
                adaptations
                    .executables
                    .extend(catalog.find_query(&name).map(|plan| (plan.id, executable)));
            }
        }
        for catalog in catalogs {
            let Some(row) = find_row(catalog) else { continue };
            let Json::<Vec<CompiledCollation>>(compiled) = row.try_get(1)?;
            // The newest deployment of a query has shown that its SQL still gives that plan.
            for plan in catalog.queries.iter().filter(|plan| plan.parent.is_none()) {
                let requirements = collations::list_requirements(catalog, plan, &compiled);
                adaptations.collations.insert(plan.id, requirements);
                if row.get(2) {
                    let is_served =
                        |query_plan: &QueryPlan| !retired_ids.contains(&&query_plan.id.0[..]);
                    let requirements = labels::list_requirements(catalog, plan, is_served);
                    adaptations.labels.entry(plan.id).or_default().extend(requirements);
                }
            }
            let mut problems = references.find_problems(catalog, &get_facts);
            problems.extend(overload_problems.by_catalog.remove(&catalog.id).unwrap_or_default());
            let (columns, executables) = (&adaptations.device_columns, &adaptations.executables);
            let Some(adapted) = plans::adapt_catalog(
                catalog,
                &problems,
                &enum_types,
                columns,
                executables,
                get_facts,
            ) else {
                continue;
            };
            let pairs = catalog.queries.iter().zip(&adapted.queries);
            for (deployed, plan) in pairs.filter(|(deployed, plan)| deployed.id != plan.id) {
                adaptations.queries.insert(plan.id, (deployed.id, plan.clone()));
                let Some(problem) = problems.get(plan.get_definition_name()) else { continue };
                adaptations.problems.insert(plan.id, problem.clone());
                if overload_problems.wrong_plan_ids.contains(&deployed.id)
                    || references.sends_hidden_rows(catalog, deployed)
                {
                    adaptations.problems.insert(deployed.id, problem.clone());
                }
                if row.get(2) && !retired_ids.contains(&&deployed.id.0[..]) {
                    adaptations.warnings.insert(problem.clone());
                }
            }
            adaptations.catalogs.insert(catalog.id, adapted.into());
        }
        Ok(Self { tables, enum_types, ..adaptations })
    }

    /// Keeps the requirements of the queries of `previous`, whose views can still be fetched.
    fn add_earlier_ids(&mut self, previous: &Self) {
        self.earlier_ids.clone_from(&previous.earlier_ids);
        self.earlier_ids
            .extend(previous.queries.iter().map(|(id, (deployed, _))| (*id, *deployed)));
        let problems = previous.problems.clone().into_iter();
        self.problems.extend(problems.filter(|(id, _)| self.earlier_ids.contains_key(id)));
    }

    /// The version and the facts of table `name` when this was loaded.
    pub(crate) fn get_table(&self, name: &QualifiedName) -> Option<&(String, TableFacts)> {
        self.tables.get(name)
    }

    /// The adapted form of the deployed catalog `id`, if it needs one.
    pub fn get_catalog(&self, id: DefinitionId) -> Option<&Arc<Catalog>> {
        self.catalogs.get(&id)
    }

    /// Each adapted query, with the id under which it was deployed.
    pub fn iter_queries(&self) -> impl Iterator<Item = &(DefinitionId, Arc<QueryPlan>)> {
        self.queries.values()
    }

    /// The id under which an adapted query was deployed. Any other id is returned as it is.
    pub fn get_deployed_id(&self, id: DefinitionId) -> DefinitionId {
        let deployed_id = self.queries.get(&id).map(|(deployed_id, _)| deployed_id);
        *deployed_id.or(self.earlier_ids.get(&id)).unwrap_or(&id)
    }

    /// What `plan` declares about the row-level security of its source `index`, if anything.
    pub(crate) fn find_declaration(
        &self,
        plan: &QueryPlan,
        index: usize,
    ) -> Option<&Option<CompiledPolicies>> {
        self.declarations.get(&self.get_deployed_id(plan.id))?.get(&plan.sources[index].table.name)
    }

    /// Whether the overloads have changed since this was loaded, given the current `facts` of table `name`.
    pub(crate) fn has_other_overloads(&self, name: &QualifiedName, facts: &TableFacts) -> bool {
        self.tables
            .get(name)
            .is_some_and(|(_, known)| known.overload_version != facts.overload_version)
    }

    /// Whether a view of `plan` has one more value than `plan` has parameters: the text of the token's payload.
    pub fn needs_payload(&self, plan: &QueryPlan) -> bool {
        plan.reexecution.is_some()
            && self.get_executable(plan).is_ok_and(|executable| {
                executable.has_declared_call.unwrap_or(executable.has_hidden_reads)
            })
    }

    /// The statement of the re-executed query `plan`, or why it must not run.
    pub(crate) fn get_executable(&self, plan: &QueryPlan) -> Result<&ExecutableQuery, Error> {
        self.problems.get(&plan.id).cloned().map_or(Ok(()), Err).map_err(Error::QueryFailed)?;
        let deployed_id = self.get_deployed_id(plan.id);
        let executable = self.executables.get(&deployed_id).ok_or_else(|| {
            Error::QueryFailed("its deployment has no statement for it; run muster deploy".into())
        })?;
        match &executable.renewal {
            Some(renewal) if self.queries.contains_key(&plan.id) => Ok(&renewal.executable),
            None if plan.id == deployed_id => Ok(executable),
            _ => Err(Error::OutdatedPlan),
        }
    }

    /// Fails unless `plan` is correct for `facts`, which are those of its source `index`.
    pub(crate) fn check_plan(
        &self,
        plan: &QueryPlan,
        index: usize,
        facts: &TableFacts,
    ) -> Result<(), Error> {
        let name = &plan.sources[index].table.name;
        let deployed_id = self.get_deployed_id(plan.id);
        let mut collations = self.collations.get(&deployed_id).into_iter().flatten();
        let mut labels = self.labels.get(&deployed_id).into_iter().flatten();
        check_source(plan, index, facts, self.find_declaration(plan, index).is_some())
            .and_then(|()| collations.try_for_each(|collation| collation.check(name, facts)))
            .and_then(|()| labels.try_for_each(|label| label.check(name, facts, &self.enum_types)))
            .and_then(|()| self.problems.get(&plan.id).cloned().map_or(Ok(()), Err))
            .map_err(|problem| Error::UnsupportedTable { table: name.to_string(), problem })?;
        if self.has_other_overloads(name, facts)
            || plans::is_outdated(plan, self.device_columns.get(&deployed_id), name, facts)
        {
            Err(Error::OutdatedPlan)
        } else {
            Ok(())
        }
    }
}
