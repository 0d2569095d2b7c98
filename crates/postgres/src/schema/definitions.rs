//! Which definitions of the earlier catalogs are still served.
//!
//! A deployment that may take access away from a definition must be told to keep or to retire the old
//! one. A definition that an earlier release deployed has not passed today's access check, and its
//! annotations are not known, so it is *suspended* if it would need one that it may not have had. That check
//! uses the `access.conf` of a deployment. Until the first one, nothing is declared.

use std::collections::{BTreeMap, BTreeSet};

use muster_catalog::{
    AccessDeclarations, CatalogSource, ExposedColumns, Predicate, Schema,
    find_newly_refused_definitions, find_unsafe_definitions, load_schema, recheck_access,
};
use muster_plan::{
    Catalog, DefinitionId, MutationPlan, Name, QualifiedName, QueryPlan, RowCount, Statement,
    quote_literal,
};
use tokio_postgres::Client;
use tokio_postgres::types::Json;

use super::catalog_cache::{SharedPlans, parse_catalog};
use super::load_captures;
use crate::error::Error;

/// Increase it when the access check refuses more, so that deployed definitions are checked again.
const CHECK_VERSION: i32 = 2;
/// The `recheck_version` of a definition that has [`CHECK_VERSION`], once its links are checked too.
/// Running nodes of release 0.3.0 would check a definition again if it had another `check_version`.
const LINK_CHECK_VERSION: i32 = 3;
/// The `recheck_version` of a definition that has passed today's check with its annotations. One that fails keeps
/// [`LINK_CHECK_VERSION`], with which the nodes of release 0.4.0 suspend it too.
const SOURCE_CHECK_VERSION: i32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Keep,
    /// Keeps a suspended definition, and counts it as checked.
    Resume,
    Retire,
}

/// The states of the definitions that are in a catalog that is not retired.
#[derive(Clone, Debug, Default)]
pub struct DefinitionStates {
    pub decisions: BTreeMap<DefinitionId, Decision>,
    /// With the reason. A query fails and a write waits, until a deployment approves or retires it.
    pub suspensions: BTreeMap<DefinitionId, String>,
    /// Those that this load has checked without their annotations.
    rechecked_ids: BTreeSet<DefinitionId>,
    /// Those that this load has checked only for what release 0.3.0 accepted and today's check refuses.
    relinked_ids: BTreeSet<DefinitionId>,
    /// Those that this load has compiled again from their SQL.
    recompiled_ids: BTreeSet<DefinitionId>,
    /// Those of the application that is being deployed.
    access: Option<AccessDeclarations>,
    /// The suspended mutations that a deployment of the same SQL does not resume.
    captured_ids: BTreeSet<DefinitionId>,
    /// Oldest first.
    catalogs: Vec<Catalog>,
    /// The SQL of each catalog that has kept it. Only a deployment loads it.
    sources: Vec<Option<CatalogSource>>,
}

/// A served definition that a new catalog removes or may narrow, or a suspended one that it does not
/// resume.
#[derive(Clone, Debug)]
pub struct OutdatedDefinition {
    pub id: DefinitionId,
    pub name: Name,
    /// How the new catalog differs, as a clause for an error message.
    pub change: &'static str,
    /// An earlier deployment was told to keep it.
    pub is_kept: bool,
    pub is_query: bool,
    /// Why it is suspended, if it is.
    pub suspension: Option<String>,
    /// The annotations of the new version allow all that it is suspended for.
    pub is_exempted: bool,
    /// An earlier release has compiled this composed query, so its SQL may be the same.
    pub may_be_unchanged: bool,
}

impl DefinitionStates {
    /// Also reads a `muster` schema that is missing or not migrated yet.
    pub async fn load(client: &Client) -> Result<Self, Error> {
        Self::read_states(client, false, None, None).await
    }

    /// Checks the earlier releases' definitions with the declarations `access` of a new application.
    pub async fn load_for_deployment(
        client: &Client,
        access: &AccessDeclarations,
    ) -> Result<Self, Error> {
        Self::read_states(client, false, Some(access.clone()), None).await
    }

    /// Takes the suspensions from the last deployment. A check would wait for a lock on any table.
    pub async fn load_recorded(client: &Client) -> Result<Self, Error> {
        Self::read_states(client, true, None, None).await
    }

    /// Like [`Self::load_recorded`], with only the decisions and suspensions. It reads no catalog if a
    /// deployment has checked every definition of `served`.
    pub async fn load_for_node(client: &Client, served: &[&Catalog]) -> Result<Self, Error> {
        Self::read_states(client, true, None, Some(served)).await
    }

    async fn read_states(
        client: &Client,
        uses_records: bool,
        access: Option<AccessDeclarations>,
        served: Option<&[&Catalog]>,
    ) -> Result<Self, Error> {
        let read_table = async |table: &str, sql: &str| {
            let exists = client.query_one("SELECT to_regclass($1) IS NOT NULL", &[&table]).await?;
            if exists.get(0) { client.query(sql, &[]).await } else { Ok(Vec::new()) }
        };
        let mut states = Self { access, ..Self::default() };
        let source_sql =
            if states.access.is_some() { "to_jsonb(own) ->> 'source'" } else { "NULL" };
        let sql = format!(
            "SELECT content, CAST({source_sql} AS jsonb) FROM muster.catalogs AS own
             WHERE retired_deployment IS DISTINCT FROM deployment AND {} ORDER BY deployment",
            served.is_none()
        );
        let mut plans = SharedPlans::default();
        // A deployment has accepted the links of `linked_ids`, or was told to.
        let (mut recorded_suspensions, mut linked_ids) = (BTreeMap::new(), BTreeSet::new());
        for row in read_table("muster.catalogs", &sql).await? {
            states
                .sources
                .push(row.try_get::<_, Option<Json<CatalogSource>>>(1)?.map(|json| json.0));
            states.catalogs.push(plans.share_plans(parse_catalog(row.get(0))?));
        }
        let (mut checked_ids, mut settled_ids) = (BTreeSet::new(), BTreeSet::new());
        let sql =
            "SELECT id, is_checked, decision = 'retire', (to_jsonb(own) ->> 'check_version')::int,
                (to_jsonb(own) ->> 'recheck_version')::int, to_jsonb(own) ->> 'suspension'
            FROM muster.definitions AS own";
        for row in read_table("muster.definitions", sql).await? {
            let Ok(id) = row.get::<_, &[u8]>(0).try_into().map(DefinitionId) else { continue };
            let is_retired: Option<bool> = row.get(2);
            let decision = is_retired
                .map(|is_retired| if is_retired { Decision::Retire } else { Decision::Keep });
            states.decisions.extend(decision.map(|decision| (id, decision)));
            checked_ids.extend(row.get::<_, bool>(1).then_some(id));
            let is_current = row.get::<_, Option<i32>>(3) == Some(CHECK_VERSION);
            let (recheck_version, suspension): (Option<i32>, Option<String>) =
                (row.get(4), row.get(5));
            let expected_version = if is_current { LINK_CHECK_VERSION } else { CHECK_VERSION };
            let is_recorded = recheck_version == Some(expected_version);
            let is_retired = is_retired == Some(true);
            settled_ids
                .extend((is_current || is_retired || (uses_records && is_recorded)).then_some(id));
            if states.access.is_none() {
                let suspension = suspension.filter(|_| is_recorded && !is_retired);
                states.suspensions.extend(suspension.map(|reason| (id, reason)));
            } else if is_current && !is_retired && recheck_version != Some(SOURCE_CHECK_VERSION) {
                states.relinked_ids.insert(id);
                linked_ids.extend((is_recorded && suspension.is_none()).then_some(id));
                recorded_suspensions.insert(id, suspension.filter(|_| is_recorded));
            }
        }
        let mut served_ids = served.into_iter().flatten().flat_map(|catalog| list_ids(catalog));
        if served_ids.any(|id| !settled_ids.contains(&id)) {
            return Box::pin(Self::read_states(client, uses_records, states.access, None)).await;
        }
        states.recompile_sources(client, recorded_suspensions).await?;
        if !states.relinked_ids.is_empty() {
            let schema = states.load_declared_schema(client).await?;
            let (linked_ids, other_ids): (BTreeSet<_>, BTreeSet<_>) =
                states.relinked_ids.iter().partition(|id| linked_ids.contains(id));
            for (ids, access) in
                [(linked_ids, &schema.access), (other_ids, &AccessDeclarations::allow_all())]
            {
                let has_id = |catalog: &&Catalog| list_ids(catalog).any(|id| ids.contains(&id));
                for catalog in states.catalogs.iter().filter(has_id) {
                    let refusals = find_newly_refused_definitions(&schema, access, catalog, &ids);
                    states.suspensions.extend(refusals);
                }
            }
        }
        let is_unchecked =
            |catalog: &&Catalog| list_ids(catalog).any(|id| !settled_ids.contains(&id));
        let unchecked: Vec<_> = states.catalogs.iter().filter(is_unchecked).collect();
        if !unchecked.is_empty() {
            let schema = states.load_declared_schema(client).await?;
            let found = unchecked
                .iter()
                .flat_map(|catalog| find_unsafe_definitions(&schema, catalog, &checked_ids));
            states.suspensions.extend(found.filter(|(id, _)| !settled_ids.contains(id)));
            let ids = unchecked.iter().flat_map(|catalog| list_ids(catalog));
            states.rechecked_ids = ids.filter(|id| !settled_ids.contains(id)).collect();
            let captures = load_captures(client, &schema).await?.into_iter();
            for (id, reason) in captures.filter(|(id, _)| states.rechecked_ids.contains(id)) {
                let suspension = states.suspensions.entry(id);
                suspension
                    .and_modify(|suspension| *suspension += &format!("; {reason}"))
                    .or_insert(reason);
                states.captured_ids.insert(id);
            }
        }
        Ok(states)
    }

    /// Checks the definitions that release 0.4.0 has deployed. `candidates` has the recorded
    /// suspension of each definition that has not passed today's check.
    async fn recompile_sources(
        &mut self,
        client: &Client,
        mut candidates: BTreeMap<DefinitionId, Option<String>>,
    ) -> Result<(), Error> {
        let mut schema = None;
        // The newest deployment of a definition has the annotations that count.
        for (catalog, source) in self.catalogs.iter().zip(&self.sources).rev() {
            let Some(source) = source else { continue };
            let own =
                Vec::from_iter(list_ids(catalog).filter_map(|id| candidates.remove_entry(&id)));
            if own.is_empty() {
                continue;
            }
            let schema = match &mut schema {
                Some(schema) => schema,
                None => schema.insert(self.load_declared_schema(client).await?),
            };
            let mut verdicts = recheck_access(client, schema, catalog, source).await?;
            for (id, recorded) in own {
                self.relinked_ids.remove(&id);
                self.recompiled_ids.extend(verdicts.contains_key(&id).then_some(id));
                let suspension = verdicts.remove(&id).unwrap_or(recorded);
                self.suspensions.extend(suspension.map(|reason| (id, reason)));
            }
        }
        Ok(())
    }

    async fn load_declared_schema(&self, client: &Client) -> Result<Schema, Error> {
        let access = self.access.clone().unwrap_or_default();
        Ok(Schema { access, ..load_schema(client).await? })
    }

    /// Records the results of this load's checks for [`Self::load_recorded`].
    pub(super) fn create_recheck_sql(&self) -> String {
        let format_upsert = |id: &DefinitionId| {
            let version = if self.rechecked_ids.contains(id) {
                CHECK_VERSION
            } else if self.recompiled_ids.contains(id) && !self.suspensions.contains_key(id) {
                SOURCE_CHECK_VERSION
            } else {
                LINK_CHECK_VERSION
            };
            format!(
                "INSERT INTO muster.definitions (id, is_checked, recheck_version, suspension)\n\
                 VALUES (decode('{:016x}', 'hex'), false, {version}, {}) ON CONFLICT (id) DO UPDATE\n\
                 SET recheck_version = excluded.recheck_version, suspension = excluded.suspension;\n",
                u64::from_be_bytes(id.0),
                self.suspensions
                    .get(id)
                    .map_or("NULL".into(), |suspension| quote_literal(suspension))
            )
        };
        self.rechecked_ids
            .union(&self.relinked_ids)
            .chain(&self.recompiled_ids)
            .map(format_upsert)
            .collect()
    }

    pub fn is_retired(&self, id: DefinitionId) -> bool {
        self.decisions.get(&id) == Some(&Decision::Retire)
    }

    /// The id of a catalog with a served definition that no catalog of `other` has.
    pub fn find_incomplete_catalog(&self, other: &Self) -> Option<DefinitionId> {
        let other_ids = BTreeSet::from_iter(other.catalogs.iter().flat_map(list_ids));
        let is_missing = |id: DefinitionId| !self.is_retired(id) && !other_ids.contains(&id);
        self.catalogs
            .iter()
            .find(|catalog| list_ids(catalog).any(is_missing))
            .map(|catalog| catalog.id)
    }

    /// Whether a catalog that is not retired has a version of the definition `name`, which may be retired.
    pub fn has_name(&self, name: &str) -> bool {
        self.catalogs
            .iter()
            .any(|catalog| catalog.has_query(name) || catalog.find_mutation(name).is_some())
    }

    /// The catalogs that are not retired, oldest first.
    pub(super) fn get_catalogs(&self) -> &[Catalog] {
        &self.catalogs
    }

    pub(super) fn iter_served_mutations(&self) -> impl Iterator<Item = &MutationPlan> {
        let plans = self.catalogs.iter().flat_map(|catalog| &catalog.mutations);
        plans.map(|plan| &**plan).filter(|plan| !self.is_retired(plan.id))
    }

    pub(super) fn iter_served_queries(&self) -> impl Iterator<Item = &QueryPlan> {
        let plans = self.catalogs.iter().flat_map(|catalog| &catalog.queries);
        plans.map(|plan| &**plan).filter(|plan| !self.is_retired(plan.id))
    }

    /// The tables that served queries read, with repetitions.
    pub(super) fn iter_query_tables(&self) -> impl Iterator<Item = &QualifiedName> {
        self.iter_served_queries().flat_map(QueryPlan::iter_read_tables)
    }

    /// The definitions that a deployment of `catalog` can be told to keep or to retire. These include every old
    /// version of `retired_names`.
    pub async fn list_outdated_definitions(
        &self,
        client: &Client,
        catalog: &Catalog,
        retired_names: &[String],
    ) -> Result<Vec<OutdatedDefinition>, Error> {
        let mut exemptions = BTreeMap::new();
        if !self.suspensions.is_empty() {
            let (schema, ids) =
                (self.load_declared_schema(client).await?, list_ids(catalog).collect());
            exemptions.extend(find_unsafe_definitions(&schema, catalog, &ids));
        }
        let find_other_change = |id, name: &str| {
            let is_named = retired_names.iter().any(|item| item == name);
            (self.suspensions.contains_key(&id).then_some("it is suspended"))
                .or(is_named.then_some("it changes"))
        };
        let mut outdated = BTreeMap::new();
        let new_source: Option<CatalogSource> =
            catalog.source.as_deref().and_then(|json| serde_json::from_str(json).ok());
        for (earlier, old_source) in self.catalogs.iter().zip(&self.sources) {
            for old in &earlier.queries {
                // A device evaluates a derived query by itself.
                if old.parent.is_none() {
                    let describe =
                        |plan| (Predicate::from_query(plan), ExposedColumns::from_query(plan));
                    let new = catalog.find_query(&old.name).map(|new| {
                        let outlines = [(earlier, old_source, old), (catalog, &new_source, new)]
                            .map(|(catalog, source, plan)| {
                                outline_query(catalog, source.as_ref()?, plan)
                            });
                        describe(if outlines[0].is_some() && outlines[0] == outlines[1] {
                            old
                        } else {
                            new
                        })
                    });
                    let name = old.get_definition_name();
                    let change =
                        find_narrowing(describe(old), new).or(find_other_change(old.id, name));
                    outdated.extend(change.map(|change| (old.id, (name, change, true))));
                }
            }
            for old in &earlier.mutations {
                let describe =
                    |plan| (Predicate::from_mutation(plan), ExposedColumns::from_mutation(plan));
                // The upgrade has given an earlier release's plan the row counts that its SQL gets now.
                let is_unchanged = |new: &MutationPlan| {
                    has_same_sql(old, new)
                        && (self.rechecked_ids.contains(&old.id) || only_allows_more_rows(old, new))
                };
                let new = catalog.find_mutation(&old.name);
                let new = new.map(|new| describe(if is_unchanged(new) { old } else { new }));
                let change =
                    find_narrowing(describe(old), new).or(find_other_change(old.id, &old.name));
                outdated.extend(change.map(|change| (old.id, (&*old.name, change, false))));
            }
        }
        outdated.retain(|&id, _| {
            !self.is_retired(id)
                && (self.captured_ids.contains(&id) || list_ids(catalog).all(|new| new != id))
        });
        let describe = |(id, (name, change, is_query)): (DefinitionId, (&str, _, _))| {
            let suspension = self.suspensions.get(&id);
            let new_ids: Vec<_> = match is_query {
                true => catalog.iter_parts(name).map(|part| part.id).collect(),
                false => catalog.find_mutation(name).iter().map(|item| item.id).collect(),
            };
            let exempted = new_ids.iter().filter_map(|new_id| exemptions.get(new_id));
            let exempted = Vec::from_iter(exempted.flat_map(|item| item.split("; ")));
            OutdatedDefinition {
                id,
                name: name.into(),
                change,
                is_kept: self.decisions.contains_key(&id),
                is_query,
                may_be_unchanged: is_query
                    && suspension.is_none()
                    && self.rechecked_ids.contains(&id)
                    && catalog.composed_queries.iter().any(|query| *query.name == *name),
                suspension: suspension.cloned(),
                is_exempted: suspension.is_some_and(|suspension| {
                    suspension.split("; ").all(|reason| exempted.contains(&reason))
                }),
            }
        };
        Ok(outdated.into_iter().map(describe).collect())
    }
}

/// Describes why the `new` version of a definition may grant less than the `old` one, if it may.
fn find_narrowing(
    old: (Predicate, ExposedColumns),
    new: Option<(Predicate, ExposedColumns)>,
) -> Option<&'static str> {
    match new {
        None => Some("it is removed or renamed"),
        Some((predicate, _)) if predicate != old.0 => Some("its predicate changes"),
        Some((_, columns)) if !old.1.is_subset(&columns) => Some("a column is removed or changed"),
        Some(_) => None,
    }
}

/// Two versions of a query with equal outlines differ only in the types and constraints of their columns.
/// `None` if the query has policies, which its SQL does not show.
fn outline_query(
    catalog: &Catalog,
    source: &CatalogSource,
    plan: &QueryPlan,
) -> Option<serde_json::Value> {
    let mut secured = catalog.secured_tables.iter().filter(|table| table.query == plan.name);
    let mut statements = source.query_statements.iter();
    let statement = statements.find(|statement| statement.name == plan.get_definition_name())?;
    let parameters = Vec::from_iter(plan.parameters.iter().map(|item| item.get_sql_name()));
    let tables = Vec::from_iter(plan.sources.iter().map(|source| {
        (&source.table.name, Vec::from_iter(source.table.columns.iter().map(|column| &column.name)))
    }));
    let sent = (plan.fields.len(), plan.list_hashed_tables(), plan.limit, plan.spare_count);
    (plan.reexecution.is_none() && !plan.is_part() && secured.all(|table| table.compiled.is_none()))
        .then(|| serde_json::json!((&statement.sql, parameters, tables, sent)))
}

fn has_same_sql(old: &MutationPlan, new: &MutationPlan) -> bool {
    let get_table_name =
        |statement: &Statement| statement.get_table().map(|table| table.name.clone());
    (&old.parameters, &old.policy_role) == (&new.parameters, &new.policy_role)
        && old.statements.len() == new.statements.len()
        && old.statements.iter().zip(&new.statements).all(|(old, new)| {
            (&old.sql, get_table_name(old)) == (&new.sql, get_table_name(new))
                && old.listed_keys == new.listed_keys
                && (old.row_count == new.row_count || !new.is_row_count_declared)
        })
}

/// Whether the row counts differ, and only where `new` allows several rows in place of one.
fn only_allows_more_rows(old: &MutationPlan, new: &MutationPlan) -> bool {
    let counts =
        old.statements.iter().zip(&new.statements).map(|(old, new)| (old.row_count, new.row_count));
    let mut changes = counts.filter(|(old, new)| old != new).peekable();
    changes.peek().is_some() && changes.all(|change| change == (None, Some(RowCount::AtLeastOne)))
}

fn list_ids(catalog: &Catalog) -> impl Iterator<Item = DefinitionId> {
    let queries = catalog.queries.iter().map(|plan| plan.id);
    queries.chain(catalog.mutations.iter().map(|plan| plan.id))
}

/// Records that the definitions of `catalog` are checked and served, and the `decisions` on others.
pub(super) fn create_states_sql(
    catalog: &Catalog,
    decisions: &[(DefinitionId, Decision)],
) -> String {
    let checked = list_ids(catalog)
        .map(|id| (id, format!("true, {CHECK_VERSION}, {SOURCE_CHECK_VERSION}, NULL")));
    let decided = decisions.iter().filter(|(id, _)| list_ids(catalog).all(|new| new != *id));
    let decided = decided.map(|&(id, decision)| match decision {
        Decision::Keep => (id, "false, NULL, NULL, 'keep'".to_owned()),
        Decision::Resume => (id, format!("true, {CHECK_VERSION}, {SOURCE_CHECK_VERSION}, 'keep'")),
        Decision::Retire => (id, "false, NULL, NULL, 'retire'".to_owned()),
    });
    let format_row = |(id, values): (DefinitionId, String)| {
        format!("    (decode('{:016x}', 'hex'), {values})", u64::from_be_bytes(id.0))
    };
    let rows: Vec<_> = checked.chain(decided).map(format_row).collect();
    if rows.is_empty() {
        return String::new();
    }
    format!(
        "INSERT INTO muster.definitions AS old (id, is_checked, check_version, recheck_version, decision) VALUES\n{}\n\
         ON CONFLICT (id) DO UPDATE\n\
         SET is_checked = old.is_checked OR excluded.is_checked, decision = excluded.decision,\n    \
             check_version = coalesce(excluded.check_version, old.check_version),\n    \
             recheck_version = coalesce(excluded.recheck_version, old.recheck_version),\n    \
             suspension = CASE WHEN NOT excluded.is_checked THEN old.suspension END;\n",
        rows.join(",\n")
    )
}
