//! What the nodes of a shard share through its database: their loads, the revocations, and the
//! catalogs with their usage.

mod files;
mod peers;
mod retirements;
mod revocations;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use foldhash::HashMap;
use muster_plan::{Catalog, DefinitionId};
use muster_postgres::DefinitionStates;
use muster_protocol::ErrorCode;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tokio_postgres::types::{Json, Type};

use self::files::{read_json_file, write_json_file};
pub(crate) use self::peers::read_peers_periodically;
use self::retirements::Retirements;
pub(crate) use self::revocations::Revocations;
use self::revocations::VERSION_SQL;
use crate::ServerError;
use crate::connections::catalog_delivery::reinstates_query;
use crate::connections::session::lock;
use crate::control::ControlConnection;
use crate::definitions::{Definitions, format_definition_id};
use crate::error::create_error;
use crate::node::Node;
use crate::receipts::ReceiptKey;

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(500);
const USAGE_INTERVAL: Duration = Duration::from_secs(5);

/// What a node publishes about itself. Other versions may add or omit fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    pub version: String,
    /// Why the node refuses devices, if it does.
    pub problem: Option<String>,
    /// Equal for nodes that share the same cores.
    pub cpu_set_id: Option<String>,
    pub session_count: usize,
    pub view_count: usize,
    pub view_memory_bytes: usize,
    pub pending_fetch_count: usize,
    pub queued_mutation_count: usize,
    /// The connected devices whose first write waits for a condition of the database.
    pub blocked_device_count: usize,
    /// Those whose confirmed writes the database lacks, and that wait for `muster restore`.
    pub undeclared_restore_device_count: usize,
    pub stream_lag_ms: u64,
    /// Its statements wait for its link to the database, so no node sends devices to it.
    pub is_link_slow: bool,
    /// The node has loaded every deployment, schema change and revocation that was committed
    /// before these Unix microseconds of the database's clock. It is 0 until the first reading.
    pub schema_read_at_us: i64,
    /// The open subscriptions of each definition id, counted every few seconds.
    pub subscription_counts: BTreeMap<String, usize>,
}

pub(crate) async fn read_ready_urls(
    connection: &ControlConnection,
) -> Result<Vec<String>, ServerError> {
    let rows = connection.query("SELECT url FROM muster.live_nodes WHERE is_ready", &[]).await?;
    Ok(rows.iter().map(|row| row.get(0)).collect())
}

pub(crate) struct Registry<'a> {
    node: &'a Node,
    revocation_version: Option<String>,
    /// The file that keeps the revocations through a restart, with its content.
    revocation_file: (PathBuf, Arc<Revocations>),
    retirements: Retirements,
    catalogs: Vec<Arc<Catalog>>,
    retired_catalog_ids: Vec<DefinitionId>,
    states_version: String,
    subscription_counts: BTreeMap<String, usize>,
    usage_reported_at: Instant,
}

impl<'a> Registry<'a> {
    /// A node serves nobody before it knows the revocations and the catalogs.
    pub async fn load(node: &'a Node) -> Result<Self, ServerError> {
        let database_id = uuid::Uuid::from_bytes(node.database.get_database_id().0);
        let path = node.data_directory.join(format!("revocations-{database_id}.json"));
        let revocations: Revocations = read_json_file(&path)
            .map_err(|source| ServerError::RevocationFile { path: path.clone(), source })?;
        node.revocations.store(revocations.into());
        let revocation_file = (path, node.revocations.load_full());
        let retirements = Retirements::read_file(
            node.data_directory.join(format!("retirements-{database_id}.json")),
        )?;
        let mut registry = Self {
            node,
            revocation_version: None,
            revocation_file,
            retirements,
            catalogs: Vec::new(),
            retired_catalog_ids: Vec::new(),
            states_version: String::new(),
            subscription_counts: BTreeMap::new(),
            usage_reported_at: Instant::now(),
        };
        peers::read_peers(node).await?;
        registry.refresh().await?;
        Ok(registry)
    }

    pub async fn refresh_periodically(&mut self) {
        let mut epoch = None;
        loop {
            // The first successful registration should follow readiness closely.
            let is_ready = self.node.find_problem().is_none();
            tokio::time::sleep(if is_ready { POLL_INTERVAL } else { POLL_INTERVAL / 5 }).await;
            let position = self.node.partitions.get_statistics().position;
            if position
                .is_some_and(|position| epoch.replace(position.epoch) != Some(position.epoch))
            {
                self.node.control.disconnect();
            }
            if let Err(error) = self.refresh().await {
                tracing::warn!(%error, "cannot exchange the cluster's state with the database");
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }

    async fn refresh(&mut self) -> Result<(), ServerError> {
        let schema_read_at_us = self.node.database.get_schema_read_time();
        self.refresh_access().await?;
        self.node.replace_unknown_catalogs().await?;
        if self.usage_reported_at.elapsed() >= USAGE_INTERVAL {
            self.report_usage().await?;
        }
        let subscription_counts = self.subscription_counts.clone();
        let status =
            NodeStatus { schema_read_at_us, subscription_counts, ..self.node.get_status() };
        register_node(self.node, &status).await?;
        peers::update_router(self.node).await?;
        // After a restore, the last mark tells the backup's rows from later ones.
        self.node.control.query("SELECT muster.mark_clock()", &[]).await.map(drop)
    }

    async fn refresh_access(&mut self) -> Result<(), ServerError> {
        let Node { control, database, .. } = self.node;
        let sql = format!("SELECT {VERSION_SQL},
            ARRAY(SELECT id FROM muster.catalogs WHERE retired_deployment = deployment ORDER BY id),
            ARRAY(SELECT id FROM muster.database_ids), (SELECT secret FROM muster.hash_secret),
            (SELECT md5(concat(string_agg(own::text, '' ORDER BY id))) FROM muster.definitions AS own),
            EXISTS (SELECT FROM muster.restores) OR EXISTS (SELECT FROM muster.detected_restores)
                OR EXISTS (SELECT FROM muster.clock_marks WHERE NOT xmin = own_xid)");
        let started_at = Instant::now();
        let state = control.query(&sql, &[]).await?.remove(0);
        self.node.receipt_key.store(ReceiptKey::new(state.try_get(3)?).into());
        self.node.has_declared_restore.store(state.get(5), Ordering::Relaxed);
        let revocation_version = state.get(0);
        if revocation_version != self.revocation_version {
            let revocations = self.node.revocations.load_full().reload(control).await?;
            self.node.revocations.store(revocations.into());
            self.revocation_version = revocation_version;
        }
        // A store that a new id admits must not meet a revocation that was undone before.
        self.node.database_ids.store(Arc::new(state.get(2)));
        *lock(&self.node.revocations_read_at) = started_at;
        self.save_revocations().await;
        self.retirements.save_file().await;
        let retired_ids = state.get::<_, Vec<&[u8]>>(1).into_iter();
        let retired_ids: Vec<_> =
            retired_ids.filter_map(|id| id.try_into().ok()).map(DefinitionId).collect();
        let catalogs = database.watch_catalogs().borrow().clone();
        let get_id = |catalog: &Arc<Catalog>| catalog.id;
        let states_version: String = state.get(4);
        let adaptations = database.get_adaptations();
        if retired_ids != self.retired_catalog_ids
            || !Arc::ptr_eq(&adaptations, &self.node.definitions.load().adaptations)
            || states_version != self.states_version
            || !catalogs.iter().map(get_id).eq(self.catalogs.iter().map(get_id))
        {
            let client = database.connect().await?;
            // Before the first deployment of this version, the load reads the schema.
            client.batch_execute(muster_postgres::LOCK_TIMEOUT_SQL).await?;
            let served = catalogs.iter().filter(|catalog| !retired_ids.contains(&catalog.id));
            let served = Vec::from_iter(served.map(|catalog| &**catalog));
            let mut states = DefinitionStates::load_for_node(&client, &served).await?;
            for (&id, reason) in &states.suspensions {
                let id = format_definition_id(id);
                tracing::error!(id, reason, "a definition is suspended; run muster deploy");
            }
            let definitions = Definitions::new(&catalogs, &retired_ids);
            self.retirements.apply_to_states(&client, &catalogs, &definitions, &mut states).await?;
            let definitions = definitions.apply_states(states);
            self.node.definitions.store(definitions.apply_adaptations(adaptations).into());
            tracing::info!(
                deployed = catalogs.len(),
                retired = retired_ids.len(),
                "loaded catalogs"
            );
            let is_rollback = reinstates_query(&self.catalogs, &catalogs);
            (self.catalogs, self.retired_catalog_ids) = (catalogs, retired_ids);
            self.states_version = states_version;
            self.node.deliver_catalogs(is_rollback).await;
            self.report_usage().await?;
        }
        Ok(())
    }

    /// A failure, as on a full disk, does not stop the node. The next refresh tries again.
    async fn save_revocations(&mut self) {
        let revocations = self.node.revocations.load_full();
        let (path, saved) = &mut self.revocation_file;
        if *saved != revocations {
            let (own_path, own) = (path.clone(), revocations.clone());
            let result =
                tokio::task::spawn_blocking(move || write_json_file(&own_path, &*own)).await;
            if let Err(error) = result.unwrap_or_else(|error| Err(error.into())) {
                return tracing::warn!(%error, ?path, "cannot save the revocations");
            }
        }
        *saved = revocations;
    }

    /// Also ends the subscriptions to retired and suspended queries: the device reconnects and is told why.
    async fn report_usage(&mut self) -> Result<(), ServerError> {
        self.usage_reported_at = Instant::now();
        let definitions = self.node.definitions.load_full();
        let mut counts = HashMap::<DefinitionId, usize>::default();
        for session in self.node.sessions.list_sessions() {
            for &id in lock(&session.subscriptions).values() {
                *counts.entry(id).or_default() += 1;
                if definitions.is_retired(id) || definitions.is_suspended(id) {
                    session.close(
                        create_error(ErrorCode::Unavailable, "a query is retired or suspended")
                            .into(),
                    );
                }
            }
            tokio::task::coop::consume_budget().await;
        }
        self.node.record_usage(counts.keys().copied());
        self.subscription_counts =
            counts.into_iter().map(|(id, count)| (format_definition_id(id), count)).collect();
        let used_ids = std::mem::take(&mut *lock(&self.node.used_definition_ids));
        let ids: Vec<&[u8]> = used_ids.iter().map(|id| &id.0[..]).collect();
        let sql = "INSERT INTO muster.definition_usage AS old
            SELECT id, now() FROM unnest($1) AS id ORDER BY id
            ON CONFLICT (id) DO UPDATE SET last_used_at = now()
            WHERE old.last_used_at < now() - interval '1 minute'";
        let result = self.node.control.query(sql, &[(&ids, Type::BYTEA_ARRAY)]).await;
        if result.is_err() {
            self.node.record_usage(used_ids.iter().copied());
        }
        self.node.admission.remove_idle_subjects();
        lock(&self.node.directory).remove_expired_subjects(Instant::now().into_std());
        result.map(drop)
    }
}

pub(crate) async fn register_node(node: &Node, status: &NodeStatus) -> Result<(), ServerError> {
    let sql = "
        WITH expiry AS (
            DELETE FROM muster.nodes WHERE url IN (
                SELECT url FROM muster.nodes
                WHERE url <> $1 AND renewed_at < now() - interval '1 hour' FOR UPDATE SKIP LOCKED))
        INSERT INTO muster.nodes VALUES ($1, now(), $2, $3, $4)
        ON CONFLICT (url) DO UPDATE
        SET renewed_at = now(), is_ready = $2, session_count = $3, status = $4";
    let parameters = [
        (&node.url as _, Type::TEXT),
        (&status.problem.is_none() as _, Type::BOOL),
        (&(status.session_count as i64) as _, Type::INT8),
        (&Json(status) as _, Type::JSONB),
    ];
    node.control.query(sql, &parameters).await.map(drop)
}

pub(crate) async fn unregister_node(node: &Node) -> Result<(), ServerError> {
    let sql = "DELETE FROM muster.nodes WHERE url = $1";
    node.control.query(sql, &[(&node.url, Type::TEXT)]).await.map(drop)
}
