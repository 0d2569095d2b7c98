//! Reads a set from its table. Each connection has a thread that receives, decodes and stores one row
//! at a time, so a scan's memory does not depend on the number or the size of the rows.

use muster_postgres::{Lease, RowSelection, SetScan};
use muster_sets::{
    Anchor, CatchUp, LoadRequest, LoadedSet, RangeWriter, SetError, SetLoader, SetSummary,
    SetVersion,
};
use muster_stream::{FetchError, SetQuery, SnapshotBounds};
use tokio::runtime::Runtime;
use tokio::sync::OwnedSemaphorePermit;

use super::Sets;
use super::workers::wait_for_task;

/// A scan whose connection runs on the calling thread.
struct BlockingScan {
    scan: SetScan,
    runtime: Runtime,
}

impl Sets {
    /// Applies the rows that were written since `anchor`. `None` if that cannot give the current
    /// state, or would be no faster than a scan.
    pub(super) fn catch_up(
        &self,
        loader: &SetLoader,
        request: &LoadRequest,
        anchor: &Anchor,
    ) -> Result<Option<LoadedSet>, SetError> {
        let _permits = self.acquire_scan_permits(&request.query)?;
        let BlockingScan { scan, runtime } = &self.start_scan(&request.query, None)?;
        // Only this epoch is known to have the anchor in its history.
        if scan.bounds.position.epoch != request.start.epoch {
            return Err(FetchError::Transient("the database has restarted".into()).into());
        }
        if scan.table_version != anchor.version.table_version {
            return Ok(None);
        }
        let written =
            runtime.block_on(scan.find_written_rows(anchor.xid_horizon, CatchUp::ROW_COUNT_MAX))?;
        let Some((row_count, selection)) = written else { return Ok(None) };
        let mut catch_up = loader.start_catch_up(&anchor.version)?;
        runtime.block_on(scan.read_rows(&selection, |row| catch_up.add_row(row)))?;
        if catch_up.count_rows()? > row_count {
            // The database cannot sort by a hashed key.
            if request.query.plan.hashing.is_some() {
                return Ok(None);
            }
            runtime.block_on(scan.read_keys(|key| catch_up.add_key(Some(key))))?;
            catch_up.add_key(None)?;
        }
        Ok(Some(describe_load(scan, catch_up.finish(row_count)?).with_base(anchor)))
    }

    /// Reads key ranges in parallel on the free connections, but leaves one for other sets.
    pub(super) fn scan_set(
        &self,
        loader: SetLoader,
        query: &SetQuery,
    ) -> Result<LoadedSet, SetError> {
        let (_table_permit, lease) = self.acquire_scan_permits(query)?;
        let first = self.start_scan(query, None)?;
        let mut leases = vec![lease];
        leases.extend(std::iter::from_fn(|| self.database.get_sets().try_acquire_scan_lease()));
        let ranges = first.runtime.block_on(first.scan.split_keys(leases.len()))?;
        leases.truncate(ranges.len());
        let writers = std::thread::scope(|scope| {
            let read = |range| self.start_scan(query, Some(range))?.read_range(range, &loader);
            let threads =
                Vec::from_iter(ranges[1..].iter().map(|range| scope.spawn(move || read(range))));
            let first_result = first.read_range(&ranges[0], &loader);
            let results = threads.into_iter().map(|thread| thread.join().expect("a scan panicked"));
            std::iter::once(first_result).chain(results).collect::<Result<_, _>>()
        })?;
        Ok(describe_load(&first.scan, loader.finish_scan(writers)?))
    }

    /// Returns the permit of the set's table, and the lease of a connection.
    fn acquire_scan_permits(
        &self,
        query: &SetQuery,
    ) -> Result<(OwnedSemaphorePermit, Lease), SetError> {
        let table = self.table_scan_permits.get_semaphore(&query.plan.sources[0].table.name);
        let database = self.database.clone();
        wait_for_task(&self.runtime, async move {
            let permit = table.acquire_owned().await.expect("the semaphore is never closed");
            (permit, database.get_sets().acquire_scan_lease().await)
        })
    }

    fn start_scan(
        &self,
        query: &SetQuery,
        range: Option<&RowSelection>,
    ) -> Result<BlockingScan, SetError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let scan = runtime.block_on(self.database.get_sets().start_scan(query, range))?;
        Ok(BlockingScan { scan, runtime })
    }
}

impl BlockingScan {
    fn read_range(
        &self,
        range: &RowSelection,
        loader: &SetLoader,
    ) -> Result<RangeWriter, SetError> {
        let mut writer = loader.create_range_writer()?;
        self.runtime.block_on(self.scan.read_rows(range, |row| writer.add_row(row)))?;
        Ok(writer)
    }
}

fn describe_load(scan: &SetScan, SetSummary { digest, row_count }: SetSummary) -> LoadedSet {
    let SnapshotBounds { snapshot, position, xid_horizon } = scan.bounds.clone();
    let version = SetVersion { digest, row_count, table_version: scan.table_version.clone() };
    LoadedSet {
        anchor: Anchor { version, position, xid_horizon },
        snapshot: Some(snapshot),
        base_lsn: 0,
    }
}
