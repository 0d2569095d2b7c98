//! Chooses the cheapest way to a set's current state.

use std::sync::Arc;
use std::time::{Duration, Instant};

use muster_sets::{
    Anchor, LoadRequest, LoadedSet, SetError, SetLoader, SnapshotFiles, SnapshotManifest,
    get_storage_id,
};
use muster_stream::{FetchError, SetEntries, SetId, SetQuery};
use uuid::Uuid;

use super::Sets;
use super::workers::wait_for_task;
use crate::connections::session::lock;

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How often a node looks for the snapshot that another node is preparing, and for how long.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const WRITER_TIMEOUT: Duration = Duration::from_secs(600);
/// The writer may delete a blob between the reading of the manifest and of the blob.
const RESTORE_ATTEMPT_COUNT: usize = 2;
/// A background download takes at most one part of about 1 MB per interval.
const DOWNLOAD_INTERVAL: Duration = Duration::from_millis(25);

impl Sets {
    pub(super) async fn load_set(self: Arc<Self>, request: LoadRequest) {
        let (query, started_at) = (request.query.clone(), Instant::now());
        let find_state = move |sets: &Self| {
            sets.find_state(&request).inspect_err(|_| sets.release_snapshot(&request))
        };
        let result = self.run_load(&query, find_state).await;
        let result = result.map(|(loaded, source)| {
            let elapsed = started_at.elapsed();
            tracing::info!(query = %query.plan.name, source, ?elapsed, "loaded a large set");
            self.metrics.set_loads.get_or_create(&[("source", source)]).inc();
            loaded
        });
        let set = query.id.clone();
        self.update_tracker(|tracker| tracker.handle_load(set, result));
        self.complete_download(query.id).await;
    }

    pub(super) async fn copy_set(self: Arc<Self>, query: SetQuery, entries: SetEntries) {
        let copied = query.clone();
        let copy = |sets: &Self| SetLoader::open(sets.store.clone(), copied)?.finish_copy(entries);
        let result = self.run_load(&query, copy).await.map(|summary| summary.digest);
        self.update_tracker(|tracker| tracker.handle_copy(query.id, result));
    }

    async fn run_load<T: Send + 'static>(
        self: &Arc<Self>,
        query: &SetQuery,
        load: impl FnOnce(&Self) -> Result<T, SetError> + Send + 'static,
    ) -> Result<T, FetchError> {
        let table = self.table_load_permits.get_semaphore(&query.plan.sources[0].table.name);
        let permits = (table.acquire().await, self.load_permits.acquire().await);
        let error = match self.run_worker(load).await {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        drop(permits);
        tracing::warn!(query = %query.plan.name, %error, "cannot load a large set");
        self.store.record_failure(&error);
        tokio::time::sleep(RETRY_DELAY).await;
        Err(match error {
            SetError::Database(error) => error,
            SetError::Corrupt(_) => FetchError::Transient(error.to_string()),
            error => FetchError::Query(error.to_string()),
        })
    }

    async fn complete_download(self: &Arc<Self>, set: SetId) {
        let _permit = self.download_permit.acquire().await;
        let download = move |sets: &Self| {
            sets.store.complete_download(&set, || std::thread::sleep(DOWNLOAD_INTERVAL))
        };
        while let Err(error) = self.run_worker(download.clone()).await {
            tracing::warn!(%error, "cannot download the base of a large set");
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Also returns the label of `muster_set_loads_total`.
    fn find_state(&self, request: &LoadRequest) -> Result<(LoadedSet, &'static str), SetError> {
        let query = &request.query;
        let mut loader = SetLoader::open(self.store.clone(), query.clone())?;
        if !lock(&self.distrusted_sets).contains(&query.id) {
            match self.resume_set(&mut loader, request) {
                Ok(Some(resumed)) => return Ok(resumed),
                Ok(None) => {}
                Err(error @ SetError::Database(_)) => return Err(error),
                Err(error) => {
                    tracing::warn!(query = %query.plan.name, %error, "cannot resume a large set")
                }
            }
        }
        let loaded = self.scan_set(loader, query)?;
        lock(&self.distrusted_sets).remove(&query.id);
        lock(&self.scanned_sets).insert(query.id.clone());
        Ok((loaded, "scan"))
    }

    /// `None` if no earlier state of the set is known.
    fn resume_set(
        &self,
        loader: &mut SetLoader,
        request: &LoadRequest,
    ) -> Result<Option<(LoadedSet, &'static str)>, SetError> {
        let own_anchor = request.anchor.clone();
        let anchor = match own_anchor.filter(|own_anchor| {
            own_anchor.xid_horizon > 0 && loader.has_state(own_anchor.version.digest)
        }) {
            Some(anchor) => anchor,
            None => match self.restore_snapshot(loader, request)? {
                Some(anchor) if is_in_stream(&anchor, request) => {
                    loader.finish_at(anchor.version.digest)?;
                    return Ok(Some((LoadedSet { anchor, snapshot: None, base_lsn: 0 }, "stream")));
                }
                Some(anchor) => anchor,
                None => return Ok(None),
            },
        };
        Ok(self.catch_up(loader, request, &anchor)?.map(|loaded| (loaded, "catch_up")))
    }

    /// Gives `loader` the state of the shard's snapshot, if there is one. While another node is
    /// reading the set from its table, this waits for that node's result.
    fn restore_snapshot(
        &self,
        loader: &mut SetLoader,
        request: &LoadRequest,
    ) -> Result<Option<Anchor>, SetError> {
        let (started_at, mut attempts) = (Instant::now(), 1..RESTORE_ATTEMPT_COUNT);
        loop {
            let (is_own, snapshot) = self.claim_snapshot(request)?;
            let can_wait =
                !is_own && self.snapshot_bytes_max > 0 && started_at.elapsed() < WRITER_TIMEOUT;
            match snapshot {
                Some((anchor, _)) if loader.has_state(anchor.version.digest) => {
                    return Ok(Some(anchor));
                }
                Some((anchor, Some(files))) if !can_wait || is_in_stream(&anchor, request) => {
                    match loader
                        .restore_snapshot(&files, self.open_blobs(get_storage_id(&request.query)))
                    {
                        Err(SetError::Corrupt(_)) if attempts.next().is_some() => {}
                        result => return result.map(|()| Some(anchor)),
                    }
                }
                None | Some((_, Some(_))) if can_wait => std::thread::sleep(POLL_INTERVAL),
                _ => return Ok(None),
            }
        }
    }

    /// The other nodes wait for the snapshot's writer, and the cause of a failed load may be this node's own.
    fn release_snapshot(&self, request: &LoadRequest) {
        let (database, epoch) = (self.database.clone(), request.start.epoch);
        let id = Uuid::from_bytes(get_storage_id(&request.query));
        let release = async move { database.get_sets().release_snapshot(epoch, id).await };
        if let Ok(Err(error)) = wait_for_task(&self.runtime, release) {
            tracing::debug!(%error, "cannot release the snapshot of a large set");
        }
    }

    /// Returns whether this node is the snapshot's writer, and the snapshot unless its manifest is invalid.
    fn claim_snapshot(&self, request: &LoadRequest) -> Result<(bool, Option<Snapshot>), SetError> {
        let (database, id, epoch) =
            (self.database.clone(), get_storage_id(&request.query), request.start.epoch);
        let claim =
            async move { database.get_sets().claim_snapshot(epoch, Uuid::from_bytes(id)).await };
        let record =
            wait_for_task(&self.runtime, claim)?.map_err(|error| match error.is_transient() {
                true => FetchError::Transient(error.to_string()).into(),
                false => SetError::BlobStore(error.to_string()),
            })?;
        let snapshot = record.manifest.and_then(|(bytes, position, xid_horizon)| {
            let SnapshotManifest { version, files } = SnapshotManifest::decode(&bytes, id)?;
            Some((Anchor { version, position, xid_horizon }, files))
        });
        Ok((record.is_own, snapshot))
    }
}

type Snapshot = (Anchor, Option<SnapshotFiles>);

/// Whether the tracker has every change after `anchor`. Within an epoch, an LSN identifies a history.
fn is_in_stream(anchor: &Anchor, LoadRequest { start, .. }: &LoadRequest) -> bool {
    anchor.position.epoch == start.epoch && anchor.position.lsn >= start.lsn
}
