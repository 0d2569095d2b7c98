//! Finds the queries whose SQL resolves to an overload that their plans were not compiled for.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use foldhash::HashMap;
use muster_catalog::{CatalogSource, Overload, load_overloads, resolve_statement};
use muster_plan::{Catalog, DefinitionId, quote_identifier};
use tokio_postgres::Client;
use tokio_postgres::types::Json;

use super::earlier_plans::{Problems, has_same_query};
use crate::error::Error;
use crate::sql::join;

const DEPLOYMENTS_SQL: &str =
    "SELECT id, search_path::text[], source FROM muster.catalogs ORDER BY deployment DESC";

struct Deployment<'a> {
    catalog: &'a Catalog,
    search_path: Vec<String>,
    source: Option<CatalogSource>,
}

#[derive(Default)]
pub(super) struct OverloadProblems {
    pub by_catalog: HashMap<DefinitionId, Problems>,
    /// The plans that are wrong in every catalog that has them.
    pub wrong_plan_ids: Vec<DefinitionId>,
}

pub(super) async fn find_problems(
    client: &Client,
    catalogs: &[Arc<Catalog>],
) -> Result<OverloadProblems, Error> {
    let mut problems = OverloadProblems::default();
    let overloads = load_overloads(client).await?;
    if overloads.is_empty() {
        return Ok(problems);
    }
    let mut deployments = Vec::new();
    for row in client.query_typed(DEPLOYMENTS_SQL, &[]).await? {
        let source = row.try_get::<_, Option<Json<CatalogSource>>>(2)?.map(|json| json.0);
        let catalog = catalogs.iter().find(|catalog| catalog.id.0 == row.get::<_, &[u8]>(0));
        deployments.extend(catalog.map(|catalog| Deployment {
            catalog,
            search_path: row.get(1),
            source,
        }));
    }
    let mut answers = HashMap::default();
    for deployment @ Deployment { catalog, .. } in &deployments {
        for plan in &catalog.queries {
            let name = plan.get_definition_name();
            // The newest deployment of these plans has shown what their SQL is.
            let has_sql = |other: &&Deployment| {
                other.source.is_some() && has_same_query(other.catalog, catalog, name)
            };
            let reference = deployments.iter().find(has_sql).unwrap_or(deployment);
            let key = (reference.catalog.id, name);
            if let Entry::Vacant(entry) = answers.entry(key) {
                entry.insert(find_new_overload(client, reference, name, &overloads).await?);
            }
            let Some(overload) = answers[&key] else { continue };
            // A node never sees a derived query, so its parent fails.
            let parent = catalog.queries.iter().find(|other| Some(other.id) == plan.parent);
            let problem = format!(
                "the query {name} was not compiled for the application's overload {}; run muster deploy",
                overload.identity
            );
            let failing_name = parent.map_or(name, |parent| &parent.name);
            problems.by_catalog.entry(catalog.id).or_default().insert(failing_name.into(), problem);
            problems.wrong_plan_ids.extend((!plan.is_part()).then_some(plan.id));
        }
    }
    Ok(problems)
}

async fn find_new_overload<'a>(
    client: &Client,
    Deployment { catalog, search_path, source }: &Deployment<'_>,
    name: &str,
    overloads: &'a [Overload],
) -> Result<Option<&'a Overload>, Error> {
    let candidates = Vec::from_iter(overloads.iter().filter(|overload| {
        source.iter().all(|source| !source.known_identities.contains(&overload.identity))
            && overload.may_affect_query(catalog, name)
    }));
    let path_sql = join(search_path, |schema| quote_identifier(schema));
    if let Some(source) = source.as_ref().filter(|_| !candidates.is_empty())
        && let Some(statement) =
            source.query_statements.iter().find(|statement| statement.name == name)
        && let Ok(identities) =
            resolve_statement(client, &statement.sql, &statement.parameter_types, Some(&path_sql))
                .await?
    {
        return Ok(candidates.into_iter().find(|overload| identities.contains(&overload.identity)));
    }
    Ok(candidates.into_iter().find(|overload| overload.matches_query(catalog, name, search_path)))
}
