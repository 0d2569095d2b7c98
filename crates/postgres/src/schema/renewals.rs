//! What a deployment does for the re-executed queries that are deployed already.

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_catalog::{AccessDeclarations, CatalogSource, ExecutableQuery, renew_executable};
use muster_plan::{Catalog, DefinitionId, QueryPlan, quote_literal};
use tokio_postgres::Client;
use tokio_postgres::types::Json;

use super::definitions::{Decision, DefinitionStates};
use crate::error::Error;

const SOURCES_SQL: &str = "
    SELECT content, to_jsonb(own) -> 'source' FROM muster.catalogs AS own
    WHERE to_jsonb(own) #> '{source,executables}' <> '{}' ORDER BY deployment";

pub(super) struct Renewals {
    /// The new catalog, and the plans that nodes serve in place of earlier ones. Their tables must be published.
    pub catalog: Catalog,
    /// It belongs in the transaction that stores the new catalog.
    pub sql: String,
}

impl Renewals {
    /// Checks each served query again that `catalog` lacks, and whose check no longer holds.
    pub async fn create(
        client: &Client,
        catalog: &Catalog,
        access: &AccessDeclarations,
        decisions: &[(DefinitionId, Decision)],
    ) -> Result<Self, Error> {
        let mut renewals = Self { catalog: catalog.clone(), sql: String::new() };
        let mut deployments = Vec::new();
        if super::read_version(client).await? > 0 {
            for row in client.query(SOURCES_SQL, &[]).await? {
                let content = Catalog::from_json(row.get::<_, &str>(0).as_bytes());
                let content = content.map_err(|error| Error::InvalidCatalog(error.to_string()))?;
                deployments.push((content, row.try_get::<_, Json<CatalogSource>>(1)?.0));
            }
        }
        if deployments.is_empty() {
            return Ok(renewals);
        }
        // Nodes run the statement of a query's newest deployment.
        let mut queries = BTreeMap::new();
        for (deployed, source) in &deployments {
            for (name, executable) in &source.executables {
                let plan = deployed.find_query(name);
                queries.extend(plan.map(|plan| (plan.id, (deployed.id, plan, executable, source))));
            }
        }
        let new_source = catalog.source.as_deref().map(serde_json::from_str::<CatalogSource>);
        let new_source = new_source.and_then(Result::ok).unwrap_or_default();
        let states = DefinitionStates::load_recorded(client).await?;
        for (id, (catalog_id, plan, executable, source)) in queries {
            if catalog.queries.iter().any(|new| new.id == id) {
                if new_source.executables.get(&*plan.name) != Some(executable) {
                    renewals.add_invalidation(plan);
                }
            } else if states.iter_served_queries().any(|served| served.id == id)
                && !decisions.contains(&(id, Decision::Retire))
            {
                let is_resumed = decisions.contains(&(id, Decision::Resume));
                let renewed =
                    renew_executable(client, (plan, executable), source, access, is_resumed)
                        .await?;
                let plans = renewed.renewal.iter().map(|renewal| Arc::new(renewal.plan.clone()));
                renewals.catalog.queries.extend(plans);
                if renewed != *executable {
                    renewals.add_update(catalog_id, plan, &renewed);
                }
            }
        }
        Ok(renewals)
    }

    fn add_update(
        &mut self,
        catalog_id: DefinitionId,
        plan: &QueryPlan,
        renewed: &ExecutableQuery,
    ) {
        let served = renewed.renewal.as_ref().map_or(renewed, |renewal| &renewal.executable);
        if let Some(refusal) = &served.refusal {
            tracing::warn!("an old version of the query {} fails: {refusal}", plan.name);
        }
        self.sql += &format!(
            "UPDATE muster.catalogs SET source = jsonb_set(source, ARRAY['executables', {}], {})\n\
             WHERE id = decode('{:016x}', 'hex');\n",
            quote_literal(&plan.name),
            quote_literal(&serde_json::json!(renewed).to_string()),
            u64::from_be_bytes(catalog_id.0)
        );
        self.add_invalidation(plan);
    }

    /// Makes the nodes run the views of `plan` again, and no others.
    fn add_invalidation(&mut self, plan: &QueryPlan) {
        let table = &plan.sources[0].table.name;
        let (schema, name) = (quote_literal(&table.schema), quote_literal(&table.name));
        self.sql += &format!("SELECT muster.invalidate_table({schema}, {name});\n");
    }
}
