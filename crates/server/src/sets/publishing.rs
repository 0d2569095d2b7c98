//! Keeps the shard's snapshots up to date with the sets that this node follows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use muster_postgres::{Claims, Error, SnapshotUpdate};
use muster_protocol::Position;
use muster_sets::{
    Anchor, SetError, SetTracker, SetVersion, SnapshotManifest, SnapshotWriter, get_storage_id,
};
use muster_stream::SetId;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;
use uuid::Uuid;

use super::Sets;
use super::blobs::BlobBackend;
use super::workers::wait_for_task;
use crate::connections::session::lock;

const INTERVAL: Duration = Duration::from_secs(1);
const UPLOAD_COUNT_MAX: usize = 32;
/// How long a snapshot stays without files after they could not be written. A failover empties the
/// database's blobs, and the new primary is also spared their upload for this long.
const FILE_RETRY_DELAY: Duration = Duration::from_secs(60);
/// A set that no device has followed for this long is no longer published, so its snapshot expires.
const UNUSED_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(60);

/// The tracker's sets at one position, by storage id. A set that is being loaded has no anchor.
struct Inventory {
    position: Position,
    xid_horizon: u64,
    sets: BTreeMap<Uuid, (SetId, Option<Anchor>)>,
}

/// A snapshot that this node writes.
#[derive(Default)]
struct Publication {
    writer: Option<SnapshotWriter>,
    /// The stored blobs may be damaged.
    overwrites: bool,
    /// The version in the manifest, and whether that has files.
    saved: Option<(SetVersion, bool)>,
    saved_at: Option<Instant>,
    failed_at: Option<Instant>,
}

struct Publisher {
    sets: Arc<Sets>,
    /// `None` while an upload has the publication.
    publications: BTreeMap<Uuid, Option<Publication>>,
    /// Each returns its storage id, its epoch and its publication.
    uploads: JoinSet<(Uuid, u64, Publication)>,
    saved_position: Option<Position>,
    /// When the database last lost its blobs.
    blobs_lost_at: Option<Instant>,
}

pub(super) async fn publish_snapshots(sets: Arc<Sets>) {
    let (publications, uploads) = Default::default();
    let mut publisher = Publisher {
        sets: sets.clone(),
        publications,
        uploads,
        saved_position: None,
        blobs_lost_at: None,
    };
    let publish = async {
        let (mut interval, mut has_failed) = (tokio::time::interval(INTERVAL), false);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            interval.tick().await;
            let Some(inventory) = take_inventory(&sets).await else { continue };
            let result = publisher.publish_inventory(inventory).await;
            if let (false, Err(error)) =
                (std::mem::replace(&mut has_failed, result.is_err()), result)
            {
                tracing::warn!(%error, "cannot record the snapshots of large sets");
            }
        }
    };
    let expire = async {
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            if let Err(error) = delete_expired_snapshots(&sets).await {
                tracing::warn!(%error, "cannot delete the expired snapshots of large sets");
            }
        }
    };
    tokio::join!(publish, expire);
}

/// `None` if there is nothing to publish.
async fn take_inventory(sets: &Sets) -> Option<Inventory> {
    let list_sets = |tracker: &mut SetTracker| {
        let sets = tracker.iter_queries().map(|query| {
            (
                Uuid::from_bytes(get_storage_id(query)),
                (query.id.clone(), tracker.get_anchor(&query.id)),
            )
        });
        Some(Inventory {
            position: tracker.get_position()?,
            xid_horizon: tracker.get_xid_horizon(),
            sets: sets.collect(),
        })
    };
    let mut inventory = sets.call_tracker(list_sets).await??;
    inventory.sets.retain(|_, (set, anchor)| {
        anchor.take_if(|anchor| anchor.xid_horizon == 0);
        sets.store.get_usage(set).is_none_or(|(_, unused_time)| unused_time < UNUSED_TIMEOUT)
    });
    (!inventory.sets.is_empty()).then_some(inventory)
}

impl Publisher {
    /// A node whose stream has stopped saves nothing, and so loses its claims.
    async fn publish_inventory(&mut self, inventory: Inventory) -> Result<(), Error> {
        if self.saved_position == Some(inventory.position) {
            return Ok(());
        }
        let epoch = inventory.position.epoch;
        self.save_position(&inventory).await?;
        while let Some(Ok((id, upload_epoch, publication))) = self.uploads.try_join_next() {
            let publication =
                if upload_epoch == epoch { publication } else { Publication::default() };
            self.publications.insert(id, Some(publication));
        }
        let idle = inventory
            .sets
            .into_iter()
            .filter(|(id, _)| !matches!(self.publications.get(id), Some(None)));
        let ready =
            BTreeMap::from_iter(idle.filter_map(|(id, (set, anchor))| Some((id, (set, anchor?)))));
        let is_scanned = |id: &Uuid| lock(&self.sets.scanned_sets).contains(&ready[id].0);
        let ids = Vec::from_iter(ready.keys().copied());
        let scanned_ids = Vec::from_iter(ids.iter().copied().filter(is_scanned));
        let claims =
            self.sets.database.get_sets().claim_snapshots(epoch, &ids, &scanned_ids).await?;
        self.publications.retain(|id, item| item.is_none() || claims.byte_counts.contains_key(id));
        for id in scanned_ids {
            lock(&self.sets.scanned_sets).remove(&ready[&id].0);
            self.publications
                .insert(id, Some(Publication { overwrites: true, ..Publication::default() }));
        }
        self.start_uploads(ready, claims);
        Ok(())
    }

    async fn save_position(
        &mut self,
        Inventory { position, xid_horizon, sets }: &Inventory,
    ) -> Result<(), Error> {
        let version_ids = Vec::from_iter(sets.iter().filter_map(|(id, (_, anchor))| {
            Some(Uuid::from_bytes(anchor.as_ref()?.version.get_id(id.into_bytes())))
        }));
        let (database, set_ids) = (&self.sets.database, Vec::from_iter(sets.keys().copied()));
        database
            .get_sets()
            .save_position((*position, *xid_horizon), &set_ids, &version_ids)
            .await?;
        match self.saved_position.replace(*position) {
            // Every node has had an interval to bring its snapshots to the previous position.
            Some(previous) if previous.epoch == position.epoch => database.hold_wal(previous.lsn),
            Some(_) => {
                self.publications.retain(|_, publication| publication.is_none());
                self.blobs_lost_at =
                    matches!(self.sets.blobs, BlobBackend::Database).then(Instant::now);
            }
            None => {}
        }
        Ok(())
    }

    /// Starts with the snapshots that were saved longest ago.
    fn start_uploads(&mut self, mut ready: BTreeMap<Uuid, (SetId, Anchor)>, claims: Claims) {
        let Claims { byte_counts, mut total_byte_count } = claims;
        let mut claimed = Vec::from_iter(byte_counts);
        claimed.sort_by_key(|(id, _)| {
            self.publications.get(id).and_then(|publication| publication.as_ref()?.saved_at)
        });
        for (id, saved_size) in claimed {
            let slot = self.publications.entry(id).or_insert_with(|| Some(Publication::default()));
            let (Some((set, anchor)), Some(publication)) = (ready.remove(&id), slot.as_ref())
            else {
                continue;
            };
            let growth = self
                .sets
                .store
                .get_usage(&set)
                .map_or(0, |(size, _)| size.saturating_sub(saved_size));
            let failed_at =
                publication.failed_at.max(self.blobs_lost_at.filter(|_| !publication.overwrites));
            let has_files = total_byte_count + growth < self.sets.snapshot_bytes_max
                && failed_at.is_none_or(|time| time.elapsed() > FILE_RETRY_DELAY);
            let is_due = self.uploads.len() < UPLOAD_COUNT_MAX
                && publication.saved != Some((anchor.version.clone(), has_files));
            let Some(publication) = slot.take_if(|_| is_due) else { continue };
            total_byte_count += if has_files { growth } else { 0 };
            let (sets, epoch) = (self.sets.clone(), anchor.position.epoch);
            self.uploads.spawn(async move {
                let upload = sets.run_worker(move |sets| {
                    publication.save_snapshot(sets, (id, &set), anchor, has_files)
                });
                let publication = upload.await.unwrap_or_else(|error| {
                    tracing::warn!(%error, "cannot write the snapshot of a large set");
                    Publication { failed_at: Some(Instant::now()), ..Publication::default() }
                });
                (id, epoch, publication)
            });
        }
    }
}

impl Publication {
    /// Writes the blobs if `has_files`, then the manifest, and then deletes the blobs that it replaces.
    fn save_snapshot(
        mut self,
        sets: &Sets,
        (set_id, set): (Uuid, &SetId),
        anchor: Anchor,
        has_files: bool,
    ) -> Result<Self, SetError> {
        let (Anchor { version, position, xid_horizon }, storage_id) = (anchor, set_id.into_bytes());
        if has_files && self.writer.is_none() {
            self.writer = Some(SnapshotWriter::open(sets.open_blobs(storage_id), self.overwrites)?);
        }
        let mut files = None;
        if let Some(writer) = self.writer.as_mut().filter(|_| has_files) {
            files = writer.write_files(&sets.store, set, version.digest)?;
            if files.is_none() {
                return Ok(self);
            }
        }
        let update = SnapshotUpdate {
            set_id,
            version_id: Uuid::from_bytes(version.get_id(storage_id)),
            position,
            xid_horizon,
            byte_count: files.as_ref().map_or(0, |files| files.byte_count),
            manifest: SnapshotManifest { version: version.clone(), files }.encode(storage_id),
        };
        let database = sets.database.clone();
        let save = async move { database.get_sets().save_snapshot(update).await };
        if !wait_for_task(&sets.runtime, save)?.unwrap_or(false) {
            return Ok(Self { failed_at: self.failed_at, ..Self::default() });
        }
        (self.saved, self.saved_at) = (Some((version, has_files)), Some(Instant::now()));
        if let Some(writer) = self.writer.take_if(|_| !has_files) {
            writer.delete_all_blobs()?;
        }
        self.writer.iter_mut().try_for_each(SnapshotWriter::delete_unused_blobs).map(|()| self)
    }
}

async fn delete_expired_snapshots(sets: &Arc<Sets>) -> Result<(), SetError> {
    let Some(Some(Position { epoch, .. })) =
        sets.call_tracker(|tracker| tracker.get_position()).await
    else {
        return Ok(());
    };
    // The rest of the budget is for new sets.
    let (database, size_max) = (sets.database.get_sets(), sets.snapshot_bytes_max / 2);
    let convert_error = |error: Error| SetError::BlobStore(error.to_string());
    while let Some(id) =
        database.claim_expired_snapshot(epoch, size_max).await.map_err(convert_error)?
    {
        let delete = move |sets: &Sets| {
            SnapshotWriter::open(sets.open_blobs(id.into_bytes()), false)?.delete_all_blobs()
        };
        sets.run_worker(delete).await?;
        database.delete_snapshot(epoch, id).await.map_err(convert_error)?;
    }
    Ok(())
}
