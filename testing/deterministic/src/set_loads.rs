//! Loads and snapshots of large sets. A load takes any of the ways that are valid, not the cheapest.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use muster_plan::Value;
use muster_protocol::{Position, SetKeyEncoder};
use muster_sets::{
    Anchor, BlobStore, LoadRequest, LoadedSet, SetError, SetLoader, SetSummary, SetVersion,
    SnapshotFiles, SnapshotWriter,
};
use muster_stream::{
    FetchError, FetchRequest, FetchResult, SetQuery, SliceRequest, Snapshot, SnapshotBounds,
};
use rand::Rng;

use crate::Branch;
use crate::world::World;

#[derive(Default)]
pub(crate) struct SetSnapshot {
    blobs: Arc<MemoryBlobs>,
    /// Every manifest so far, each with the serial of the commit at its position.
    manifests: Vec<(u64, Anchor, SnapshotFiles)>,
    /// With the incarnation of its node.
    writer: Option<(u64, SnapshotWriter)>,
}

#[derive(Default)]
struct MemoryBlobs(Mutex<BTreeMap<String, Bytes>>);

impl BlobStore for MemoryBlobs {
    fn read_blob(&self, name: &str) -> Result<Option<Bytes>, SetError> {
        Ok(self.0.lock().unwrap().get(name).cloned())
    }

    fn write_blob(&self, name: &str, content: Bytes) -> Result<(), SetError> {
        self.0.lock().unwrap().insert(name.to_owned(), content);
        Ok(())
    }

    fn list_blobs(&self) -> Result<Vec<String>, SetError> {
        Ok(self.0.lock().unwrap().keys().cloned().collect())
    }

    fn delete_blobs(&self, names: &[String]) -> Result<(), SetError> {
        self.0.lock().unwrap().retain(|name, _| !names.contains(name));
        Ok(())
    }
}

impl World {
    pub fn publish_sets(&mut self, node: usize) {
        let (Some(sets), incarnation) = (&self.nodes[node].sets, self.nodes[node].incarnation)
        else {
            return;
        };
        for query in sets.tracker.iter_queries().filter(|_| self.rng.random_bool(0.5)) {
            let Some(anchor) = sets.tracker.get_anchor(&query.id) else { continue };
            let SetSnapshot { blobs, manifests, writer } =
                self.set_snapshots.entry(query.id.clone()).or_default();
            writer.take_if(|(owner, _)| *owner != incarnation);
            let open = || {
                (
                    incarnation,
                    SnapshotWriter::open(blobs.clone(), false).expect("memory cannot fail"),
                )
            };
            let (_, writer) = writer.get_or_insert_with(open);
            if let Ok(Some(files)) =
                writer.write_files(&sets.store, &query.id, anchor.version.digest)
            {
                writer.delete_unused_blobs().expect("memory cannot fail");
                let log =
                    self.primary.get_log_until(anchor.position).expect("the position was released");
                manifests.push((log[log.len() - 1].serial, anchor, files));
            }
        }
    }

    pub fn start_set_load(&mut self, node: usize, request: LoadRequest) {
        let SetQuery { id, plan, parameters } = request.query.clone();
        let slices = vec![SliceRequest { parameters, lookup_values: Vec::new() }];
        let order = SetKeyEncoder::new(&plan).get_field_order();
        let scan = FetchRequest {
            id: 0,
            plan,
            source: 0,
            lookup_columns: Vec::new(),
            order,
            row_limit: None,
            limits: Default::default(),
            slices,
        };
        self.start_fetch(node, scan, move |world, scan| {
            let result = scan.and_then(|scan| {
                world
                    .load_set(node, &request, scan)
                    .map_err(|error| FetchError::Transient(error.to_string()))
            });
            world.trace(format_args!(
                "node {node} loads {} from {:?} as {result:?}",
                request.query.plan.name, request.start
            ));
            world.drive_tracker(node, |tracker| tracker.handle_load(id, result));
            Ok(())
        });
    }

    fn load_set(
        &mut self,
        node: usize,
        request: &LoadRequest,
        scan: FetchResult,
    ) -> Result<LoadedSet, SetError> {
        let store = self.nodes[node].sets.as_ref().expect("the node is running").store.clone();
        let mut loader = SetLoader::open(store, request.query.clone())?;
        if scan.epoch != request.start.epoch {
            return Err(FetchError::Transient("the database has restarted".into()).into());
        }
        let own_anchor = request.anchor.clone().filter(|_| self.rng.random_bool(0.7));
        let restored =
            own_anchor.is_none().then(|| self.restore_set(&mut loader, request)).flatten();
        if let Some(anchor) = restored.clone()
            && anchor.position.epoch == request.start.epoch
            && anchor.position.lsn >= request.start.lsn
            && self.rng.random_bool(0.8)
        {
            self.coverage.record(Branch::SetResumedFromStream);
            return loader.finish_at(anchor.version.digest).map(|()| LoadedSet {
                anchor,
                snapshot: None,
                base_lsn: 0,
            });
        }
        let anchor = own_anchor.or(restored);
        let caught_up =
            anchor.as_ref().map(|anchor| self.catch_up(&loader, &request.query, anchor, &scan));
        let base = anchor.filter(|_| matches!(caught_up, Some(Ok(_))));
        let summary = match caught_up {
            Some(Ok(summary)) => summary,
            _ => {
                let (first, second) =
                    scan.slices[0].split_at(self.rng.random_range(0..=scan.slices[0].len()));
                let is_hashed = request.query.plan.hashing.is_some();
                let ranges =
                    if is_hashed { vec![&scan.slices[0][..]] } else { vec![first, second] };
                let write_range = |rows: &[Vec<Value>]| {
                    let mut writer = loader.create_range_writer()?;
                    rows.iter().try_for_each(|row| writer.add_row(row)).map(|()| writer)
                };
                let writers = ranges.into_iter().map(write_range).collect::<Result<_, _>>()?;
                loader.finish_scan(writers)?
            }
        };
        let SnapshotBounds { snapshot, position, xid_horizon } =
            self.get_bounds(scan.epoch, scan.snapshot);
        let version = SetVersion {
            digest: summary.digest,
            row_count: summary.row_count,
            table_version: String::new(),
        };
        let loaded = LoadedSet {
            anchor: Anchor { version, position, xid_horizon },
            snapshot: Some(snapshot),
            base_lsn: 0,
        };
        Ok(base.iter().fold(loaded, LoadedSet::with_base))
    }

    /// The newest manifest that the history of the request's epoch includes.
    fn restore_set(&mut self, loader: &mut SetLoader, request: &LoadRequest) -> Option<Anchor> {
        let snapshot = self.set_snapshots.get(&request.query.id)?;
        let (_, anchor, files) = snapshot.manifests.iter().rfind(|(serial, anchor, _)| {
            let log =
                self.primary.get_log_until(Position { lsn: anchor.position.lsn, ..request.start });
            log.is_some_and(|log| log[log.len() - 1].serial == *serial)
        })?;
        if !loader.has_state(anchor.version.digest) {
            self.rng.random_bool(0.7).then_some(())?;
            loader.restore_snapshot(files, snapshot.blobs.clone()).ok()?;
            self.coverage.record(Branch::SetSnapshotRestored);
        }
        Some(anchor.clone())
    }

    fn catch_up(
        &mut self,
        loader: &SetLoader,
        query: &SetQuery,
        anchor: &Anchor,
        scan: &FetchResult,
    ) -> Result<SetSummary, SetError> {
        let (table, rows) = (&query.plan.sources[0].table, &scan.slices[0]);
        let get_key =
            |row: &Vec<Value>| Vec::from_iter(table.key.iter().map(|&column| row[column].clone()));
        let log = self.primary.get_history(scan.epoch);
        let written = log.iter().filter(|commit| {
            scan.snapshot.is_visible(commit.xid) && self.widen_xid(commit.xid) >= anchor.xid_horizon
        });
        let changes = written
            .flat_map(|commit| &commit.work.changes)
            .filter(|candidate| candidate.table == table.name.name);
        let written_keys =
            Vec::from_iter(changes.filter_map(|change| {
                Some(log[0].tables.get_key(&change.table, change.new.as_ref()?))
            }));
        let mut catch_up = loader.start_catch_up(&anchor.version)?;
        for row in rows.iter().filter(|row| written_keys.contains(&get_key(row))) {
            catch_up.add_row(row)?;
        }
        self.coverage.record(Branch::SetCaughtUp);
        if catch_up.count_rows()? > rows.len() as u64 {
            self.coverage.record(Branch::SetCaughtUpWithRemovals);
            rows.iter().try_for_each(|row| catch_up.add_key(Some(&get_key(row))))?;
            catch_up.add_key(None)?;
        }
        catch_up.finish(rows.len() as u64)
    }

    pub fn get_bounds(&self, epoch: u64, snapshot: Snapshot) -> SnapshotBounds {
        let running = snapshot.in_progress.iter().map(|&xid| self.widen_xid(xid));
        let xid_horizon = running.fold(self.widen_xid(snapshot.xmax), u64::min);
        let position = Position { epoch, lsn: self.primary.get_history(epoch).len() as u64 - 1 };
        SnapshotBounds { snapshot, position, xid_horizon }
    }

    fn widen_xid(&self, xid: u32) -> u64 {
        1 + u64::from(xid.wrapping_sub(self.primary.get_log()[0].xid))
    }
}
