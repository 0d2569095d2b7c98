//! Finds the queries whose SQL resolves to an overload that their plans were not compiled for.

use std::sync::Arc;

use foldhash::HashMap;
use muster_catalog::{CatalogSource, Overload, load_overloads, resolve_statement};
use muster_plan::{Catalog, DefinitionId};
use tokio_postgres::Client;
use tokio_postgres::types::Json;

use super::earlier_plans::{Problems, has_same_query};
use crate::error::Error;

const SOURCES_SQL: &str = "
    SELECT id, source, array_to_string(ARRAY(SELECT quote_ident(unnest(search_path))), ', ')
    FROM muster.catalogs WHERE source IS NOT NULL ORDER BY deployment DESC";

#[derive(Default)]
pub(super) struct OverloadProblems {
    pub by_catalog: HashMap<DefinitionId, Problems>,
    /// The plans that are wrong in every catalog that has them.
    pub wrong_plan_ids: Vec<DefinitionId>,
}

pub(super) async fn find_problems(client: &Client, catalogs: &[Arc<Catalog>]) -> Result<OverloadProblems, Error> {
    let mut problems = OverloadProblems::default();
    let overloads = load_overloads(client).await?;
    if overloads.is_empty() {
        return Ok(problems);
    }
    let mut sources = Vec::new();
    for row in client.query_typed(SOURCES_SQL, &[]).await? {
        let Json::<CatalogSource>(source) = row.try_get(1)?;
        let catalog = catalogs.iter().find(|catalog| catalog.id.0 == row.get::<_, &[u8]>(0));
        sources.extend(catalog.map(|catalog| (catalog, source, row.get::<_, String>(2))));
    }
    let mut answers = HashMap::default();
    for catalog in catalogs {
        for plan in &catalog.queries {
            let name = plan.get_definition_name();
            // The newest deployment of these plans has shown what their SQL is.
            let source = sources.iter().find(|source| has_same_query(source.0, catalog, name));
            let key = (source.map_or(catalog.id, |source| source.0.id), name);
            if !answers.contains_key(&key) {
                let source = source.map(|(_, source, search_path)| (source, search_path.as_str()));
                answers.insert(key, find_new_overload(client, catalog, name, source, &overloads).await?);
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

/// `source` has the SQL of the query `name`, and the search path of its deployment.
async fn find_new_overload<'a>(
    client: &Client,
    catalog: &Catalog,
    name: &str,
    source: Option<(&CatalogSource, &str)>,
    overloads: &'a [Overload],
) -> Result<Option<&'a Overload>, Error> {
    let candidates = Vec::from_iter(overloads.iter().filter(|overload| {
        source.is_none_or(|(source, _)| !source.known_identities.contains(&overload.identity))
            && overload.may_affect_query(catalog, name)
    }));
    if let Some((source, search_path)) = source.filter(|_| !candidates.is_empty())
        && let Some(statement) = source.query_statements.iter().find(|own| own.name == name)
        && let Ok(identities) =
            resolve_statement(client, &statement.sql, &statement.parameter_types, Some(search_path)).await?
    {
        return Ok(candidates.into_iter().find(|overload| identities.contains(&overload.identity)));
    }
    Ok(candidates.into_iter().find(|overload| overload.matches_query(catalog, name)))
}
