//! Loads the deployed catalogs so that each is parsed once, and equal plans share their memory.

use std::pin::pin;
use std::sync::Arc;

use foldhash::HashMap;
use futures_util::TryStreamExt;
use muster_plan::{Catalog, DefinitionId, HashSecret, MutationPlan, QueryPlan};
use tokio_postgres::Client;

use crate::error::Error;

/// It omits the content of the catalogs with the fingerprints `$1`.
const CATALOGS_SQL: &str = "
    SELECT fingerprint, CASE WHEN fingerprint <> ALL ($1) THEN content END, secret
    FROM (SELECT deployment, content, secret, sha256(sha256(convert_to(content, 'UTF8')) || coalesce(secret, '')) AS fingerprint
          FROM muster.catalogs, (SELECT (SELECT secret FROM muster.hash_secret)) AS own (secret) OFFSET 0) AS catalogs
    ORDER BY deployment";

/// The distinct plans of some catalogs. Those with one id can differ in what is no part of it.
#[derive(Default)]
pub(super) struct SharedPlans {
    queries: HashMap<DefinitionId, Vec<Arc<QueryPlan>>>,
    mutations: HashMap<DefinitionId, Vec<Arc<MutationPlan>>>,
}

impl SharedPlans {
    pub fn share_plans(&mut self, mut catalog: Catalog) -> Catalog {
        catalog
            .queries
            .iter_mut()
            .for_each(|plan| share_plan(self.queries.entry(plan.id).or_default(), plan));
        catalog
            .mutations
            .iter_mut()
            .for_each(|plan| share_plan(self.mutations.entry(plan.id).or_default(), plan));
        catalog
    }
}

fn share_plan<T: PartialEq>(known: &mut Vec<Arc<T>>, plan: &mut Arc<T>) {
    match known.iter().find(|other| *other == plan) {
        Some(other) => *plan = other.clone(),
        None => known.push(plan.clone()),
    }
}

pub(super) fn parse_catalog(json: &str) -> Result<Catalog, Error> {
    Catalog::from_json(json.as_bytes()).map_err(|error| Error::InvalidCatalog(error.to_string()))
}

/// It keeps what a load has parsed even if that is cancelled, so a load with a timeout ends eventually.
#[derive(Default)]
pub(crate) struct CatalogCache {
    by_fingerprint: HashMap<Vec<u8>, Arc<Catalog>>,
    plans: SharedPlans,
}

impl CatalogCache {
    /// See [`load_catalogs`].
    pub async fn load_catalogs(&mut self, client: &Client) -> Result<Vec<Arc<Catalog>>, Error> {
        let fingerprints = Vec::from_iter(self.by_fingerprint.keys().cloned());
        let mut rows = pin!(client.query_raw(CATALOGS_SQL, [&fingerprints]).await?);
        let mut catalogs = Vec::new();
        while let Some(row) = rows.try_next().await? {
            if let Some(content) = row.get(1) {
                let secret = row.get::<_, Option<&[u8]>>(2).and_then(|bytes| bytes.try_into().ok());
                let secret = secret.ok_or_else(|| Error::Setting {
                    problem: "muster.hash_secret is empty".into(),
                    fix: "CALL muster.create_hash_secret(), and restart every node".into(),
                })?;
                let catalog =
                    parse_catalog(content)?.with_secret(HashSecret(secret)).with_spare_counts();
                self.by_fingerprint.insert(row.get(0), self.plans.share_plans(catalog).into());
            }
            catalogs.push(self.by_fingerprint[row.get::<_, &[u8]>(0)].clone());
        }
        Ok(catalogs)
    }
}

/// Every deployed catalog, oldest first, with the secret that hashes unselected keys.
pub async fn load_catalogs(client: &Client) -> Result<Vec<Arc<Catalog>>, Error> {
    CatalogCache::default().load_catalogs(client).await
}

/// Every deployed catalog as it is stored. The `muster` schema may have any version.
pub(crate) async fn load_stored_catalogs(client: &Client) -> Result<Vec<Catalog>, Error> {
    let (rows, mut plans) = (
        client.query_typed("SELECT content FROM muster.catalogs", &[]).await?,
        SharedPlans::default(),
    );
    rows.into_iter().map(|row| Ok(plans.share_plans(parse_catalog(row.get(0))?))).collect()
}
