//! Lets a run finish as soon as every device shows what a fresh query returns, instead of at the
//! deadline. It decides only when to stop; the verdict is the checker's.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::TryStreamExt;
use futures_util::future::try_join_all;
use muster_checker::JsonParameter;
use muster_checker::log::hash_row;
use muster_plan::{Catalog, JsonObject, Value};
use tokio::task::JoinSet;
use tokio_postgres::types::{FromSql, Type};

use super::shards::list_epochs;
use crate::child::ResultSummary;
use crate::fleet::DevicePlan;
use crate::sql::Connection;

const CONNECTION_COUNT: usize = 16;

/// A shard, a query, and the values of its parameters as JSON.
type ViewKey = (u32, String, JsonObject);

pub struct ConvergenceProbe<'a> {
    oracle: Arc<Oracle>,
    fleet: &'a [DevicePlan],
    expected_digests: HashMap<ViewKey, u64>,
}

struct Oracle {
    catalog: Arc<Catalog>,
    database_urls: Vec<String>,
    query_sql: HashMap<String, String>,
}

impl<'a> ConvergenceProbe<'a> {
    pub fn new(
        queries_sql: &str,
        catalog: Arc<Catalog>,
        fleet: &'a [DevicePlan],
        database_urls: &[String],
    ) -> Self {
        let definitions = muster_catalog::split_definitions(queries_sql).into_iter();
        let query_sql = definitions.map(|definition| (definition.name, definition.sql)).collect();
        let oracle = Arc::new(Oracle { catalog, database_urls: database_urls.to_vec(), query_sql });
        Self { oracle, fleet, expected_digests: HashMap::new() }
    }

    /// Nothing may be writing. Returns the number of results that differ from a fresh query, or
    /// that a moved device still has from its old shard.
    pub async fn count_differences(
        &mut self,
        results: &HashMap<u32, Vec<ResultSummary>>,
    ) -> Result<usize> {
        let mut shown = Vec::new();
        let target_epochs = match self.fleet.iter().find_map(|device| device.target_shard) {
            Some(shard) => list_epochs(&self.oracle.database_urls[shard as usize]).await?,
            None => Vec::new(),
        };
        let mut unmoved_count = 0;
        for (&device, summaries) in results {
            let device = &self.fleet[device as usize];
            for summary in summaries {
                let is_from_target =
                    summary.epoch.is_some_and(|epoch| target_epochs.contains(&epoch));
                unmoved_count += usize::from(device.target_shard.is_some() && !is_from_target);
                let plan = self
                    .oracle
                    .catalog
                    .iter_parts(&summary.query)
                    .next()
                    .context("unknown query")?;
                // A derived query has no SQL of its own, and follows its parent at once.
                if plan.parent.is_some() {
                    continue;
                }
                let mut parameters = summary.arguments.clone();
                for claim in plan.parameters.iter().filter(|parameter| parameter.is_claim) {
                    let name = format!("auth_{}", claim.name);
                    parameters.insert(
                        name.clone(),
                        device.variables.get(&name).cloned().unwrap_or_default(),
                    );
                }
                shown.push((
                    (
                        device.target_shard.unwrap_or(device.shard),
                        summary.query.clone(),
                        parameters,
                    ),
                    summary.unordered_digest,
                ));
            }
        }
        let is_different = |digests: &HashMap<ViewKey, u64>, (key, digest): &(ViewKey, u64)| {
            digests.get(key) != Some(digest)
        };
        let different = shown.iter().filter(|result| is_different(&self.expected_digests, result));
        let keys: HashSet<&ViewKey> = different.map(|result| &result.0).collect();
        let keys = Vec::from_iter(keys.into_iter().cloned());
        let batches = keys.chunks(keys.len().div_ceil(CONNECTION_COUNT).max(1));
        let tasks = batches.map(|keys| self.oracle.clone().compute_digests(keys.to_vec()));
        for digests in JoinSet::from_iter(tasks).join_all().await {
            self.expected_digests.extend(digests?);
        }
        let different = shown.iter().filter(|result| is_different(&self.expected_digests, result));
        Ok(different.count() + unmoved_count)
    }
}

impl Oracle {
    async fn compute_digests(self: Arc<Self>, keys: Vec<ViewKey>) -> Result<Vec<(ViewKey, u64)>> {
        let mut connections =
            try_join_all(self.database_urls.iter().map(|url| Connection::open(url))).await?;
        let mut digests = Vec::new();
        for key in keys {
            let (shard, query, parameters) = &key;
            let columns = self.catalog.list_output_columns(query).context("unknown query")?;
            let connection = &mut connections[*shard as usize];
            let resolve = |name: &str| Ok(parameters.get(name).cloned().unwrap_or_default());
            let (statement, values) = connection.bind(&self.query_sql[query], resolve).await?;
            let mut rows = std::pin::pin!(
                connection.client.query_raw(&statement, values.iter().map(JsonParameter)).await?
            );
            let mut digest = 0_u64;
            while let Some(row) = rows.try_next().await? {
                let values = columns.iter().enumerate().map(|(index, (_, column_type))| {
                    let value = match row.try_get(index)? {
                        Some(BinaryValue(bytes)) => {
                            Value::from_postgres_binary(column_type, bytes)?
                        }
                        None => Value::Null,
                    };
                    Ok(value.to_json(column_type))
                });
                digest = digest.wrapping_add(hash_row(&values.collect::<Result<Vec<_>>>()?));
            }
            digests.push((key.clone(), digest));
        }
        Ok(digests)
    }
}

struct BinaryValue<'a>(&'a [u8]);

impl<'a> FromSql<'a> for BinaryValue<'a> {
    fn from_sql(
        _: &Type,
        bytes: &'a [u8],
    ) -> Result<Self, Box<dyn std::error::Error + Sync + Send>> {
        Ok(Self(bytes))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}
