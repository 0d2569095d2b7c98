//! Removes the files that no row of any shard has named for the retention period.
//!
//! A file is first marked, or moved to [`Area::Orphans`], where it stays readable. So a write that
//! names it during the search, or a restore within the period, still finds it.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use muster_plan::{AttachmentColumn, AttachmentHash};
use muster_postgres::Client;

use super::DAY;
use super::named_hashes::{find_named_hashes, list_attachment_columns};
use super::object_store::{Area, ListedObject, ObjectStore};
use super::storage::{Result, iter_other_shards};
use crate::ServerError;
use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_secs(600);
/// It is shorter than the poll interval, for which a node has the sweep to itself.
const BATCH_TIMEOUT: Duration = Duration::from_secs(300);
const BATCH_SIZE: usize = 10_000;
const DATABASE_AREA: &str = "database";
/// With `row_security` off, a statement that a policy would filter fails instead.
const SETTINGS: &str =
    "SET statement_timeout = '2min'; SET lock_timeout = '400ms'; SET row_security = off";

pub(crate) async fn remove_orphans_periodically(node: Arc<Node>) {
    loop {
        node.attachments.upload_quota.retain_recent();
        if !node.definitions.load().attachment_columns.is_empty()
            && let Err(error) = run_due_sweeps(&node).await
        {
            tracing::warn!(%error, "cannot search for orphaned attachments");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn run_due_sweeps(node: &Node) -> Result<()> {
    let client =
        run_with_timeout(async { Ok(node.database.connect().await.map_err(ServerError::from)?) })
            .await?;
    let retention = DAY * node.config.attachments.orphan_retention_days;
    let mut sweep = Sweep { node, client, shards: Vec::new(), retention };
    sweep.run_if_due(None).await?;
    for area in [Area::Files, Area::Orphans, Area::Uploads] {
        if let Some(objects) = &node.attachments.storage.objects {
            sweep.run_if_due(Some((objects, area))).await?;
        }
    }
    Ok(())
}

async fn run_with_timeout<T>(operation: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(BATCH_TIMEOUT, operation)
        .await
        .or(Err(ServerError::DatabaseTimeout(BATCH_TIMEOUT)))?
}

/// The attachment columns of one shard.
struct Shard {
    client: Client,
    columns: Vec<AttachmentColumn>,
}

impl Shard {
    async fn open(client: Client) -> std::result::Result<Self, ServerError> {
        client.batch_execute(SETTINGS).await?;
        let columns = list_attachment_columns(&client).await?.ok_or_else(|| {
            ServerError::Operation("a shard's newest catalog has no attachment column".into())
        })?;
        Ok(Self { client, columns })
    }
}

struct Sweep<'a> {
    node: &'a Node,
    client: Client,
    /// Empty until a batch needs them.
    shards: Vec<Shard>,
    retention: Duration,
}

impl Sweep<'_> {
    /// Without `objects`, it searches the shard's database.
    async fn run_if_due(&mut self, objects: Option<(&ObjectStore, Area)>) -> Result<()> {
        let area_name = objects.map_or(DATABASE_AREA, |(_, area)| area.get_name());
        let lease_s = POLL_INTERVAL.as_secs_f64();
        let sql = "INSERT INTO muster.attachment_sweeps AS own (area, due_at)
            VALUES ($1, now() + make_interval(secs => $2))
            ON CONFLICT (area) DO UPDATE SET due_at = excluded.due_at WHERE own.due_at <= now()
            RETURNING last_name";
        let row = run_with_timeout(async {
            Ok(self.client.query_opt(sql, &[&area_name, &lease_s]).await?)
        });
        let mut next_start: Option<String> = row.await?.map(|row| row.get(0));
        while let Some(last_name) = next_start {
            next_start = run_with_timeout(async {
                let next_start = match objects {
                    Some((objects, area)) => self.sweep_objects(objects, area, &last_name).await?,
                    None => self.sweep_database(&last_name).await?,
                };
                let delay_s = if next_start.is_some() { lease_s } else { DAY.as_secs_f64() };
                let sql = "UPDATE muster.attachment_sweeps
                    SET last_name = coalesce($2, ''), due_at = now() + make_interval(secs => $3) WHERE area = $1";
                self.client.execute(sql, &[&area_name, &next_start, &delay_s]).await?;
                Ok(next_start)
            })
            .await?;
        }
        Ok(())
    }

    /// Handles the batch after `last_name`, and returns its last name unless it is empty.
    async fn sweep_database(&mut self, last_name: &str) -> Result<Option<String>> {
        let sql = format!(
            "SELECT hash FROM muster.attachments WHERE hash > $1 ORDER BY hash LIMIT {BATCH_SIZE}"
        );
        let mut hashes: Vec<String> =
            self.client.query(&sql, &[&last_name]).await?.iter().map(|row| row.get(0)).collect();
        let named = Vec::from_iter(self.find_named_hashes(&hashes).await?);
        // An unfinished upload keeps its time, whether or not a row names it.
        let sql = "UPDATE muster.attachments SET unused_since = CASE WHEN unused_since IS NULL THEN now() END
            WHERE hash = ANY ($1) AND size IS NOT NULL AND (hash = ANY ($2)) = (unused_since IS NOT NULL)";
        self.client.execute(sql, &[&hashes, &named]).await?;
        let sql = "DELETE FROM muster.attachments
            WHERE hash = ANY ($1) AND unused_since < now() - make_interval(secs => $2)";
        self.client.execute(sql, &[&hashes, &self.retention.as_secs_f64()]).await?;
        Ok(hashes.pop())
    }

    /// Like [`Self::sweep_database`].
    async fn sweep_objects(
        &mut self,
        objects: &ObjectStore,
        area: Area,
        last_name: &str,
    ) -> Result<Option<String>> {
        let listed = objects.list_objects(area, last_name, BATCH_SIZE).await?;
        let hashes =
            listed.iter().filter(|_| area != Area::Uploads).filter_map(|object| object.hash);
        let named =
            self.find_named_hashes(&Vec::from_iter(hashes.map(|hash| hash.to_string()))).await?;
        for object in &listed {
            let Some(hash) = object.hash else { continue };
            let is_named = named.contains(&hash.to_string());
            // An object can fail for good, such as an archived one.
            if let Err(error) = self.sweep_object(objects, area, (object, hash), is_named).await {
                tracing::warn!(%error, %hash, "the search for orphaned attachments skips an object");
            }
        }
        // The name of a directory marker lacks its slash, so a listing after it has it again.
        Ok(listed.get(BATCH_SIZE - 1).map(|object| object.path.to_string()))
    }

    /// An orphan that is named again is copied and not moved, because another shard's node may be
    /// moving the file the other way.
    async fn sweep_object(
        &self,
        objects: &ObjectStore,
        area: Area,
        (object, hash): (&ListedObject, AttachmentHash),
        is_named: bool,
    ) -> Result<()> {
        match area {
            Area::Files if is_named => return Ok(()),
            Area::Files => objects.copy_file(hash, Area::Files, Area::Orphans).await?,
            Area::Orphans if is_named => {
                if objects.find_sizes(Area::Files, &[hash]).await?.is_empty() {
                    objects.copy_file(hash, Area::Orphans, Area::Files).await?;
                }
                return Ok(());
            }
            Area::Orphans | Area::Uploads if object.age < self.retention => return Ok(()),
            Area::Orphans | Area::Uploads => {}
        }
        objects.delete_objects(vec![object.path.clone()]).await
    }

    /// Fails unless every shard answers for every column.
    async fn find_named_hashes(
        &mut self,
        hashes: &[String],
    ) -> std::result::Result<HashSet<String>, ServerError> {
        let mut named = HashSet::default();
        if hashes.is_empty() {
            return Ok(named);
        }
        if self.shards.is_empty() {
            let mut shards = vec![Shard::open(self.node.database.connect().await?).await?];
            for url in iter_other_shards(&self.node.config) {
                shards.push(Shard::open(muster_postgres::connect(url).await?).await?);
            }
            self.shards = shards;
        }
        for Shard { client, columns } in &self.shards {
            named.extend(find_named_hashes(client, columns, hashes).await?);
        }
        Ok(named)
    }
}
