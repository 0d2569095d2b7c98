//! The database's side of large sets: their scans, and the tables that hold their snapshots.

mod blobs;
mod scan;
mod snapshots;

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use muster_plan::QualifiedName;
use muster_protocol::Position;
use muster_stream::SnapshotBounds;
use tokio::sync::watch;
use tokio_postgres::Row;
use tokio_postgres::types::PgLsn;

pub(crate) use self::scan::END_BLOCKING_SCANS_SQL;
pub use self::scan::{RowSelection, SetScan};
pub use self::snapshots::{Claims, SnapshotRecord, SnapshotUpdate};
use crate::adaptation::Adaptations;
use crate::connection::Connector;
use crate::error::Error;
use crate::fetch::parse_snapshot;
use crate::pool::Primary;
use crate::scheduler::{Class, Lease, Pool, Scheduler};

const RECORD_TIMEOUT: Duration = Duration::from_secs(5);
const BLOB_TIMEOUT: Duration = Duration::from_secs(60);
/// The insert position is an upper bound of the commits that a snapshot sees.
const BOUNDS_COLUMNS: &str = "pg_current_snapshot()::text, pg_current_wal_insert_lsn(),
    pg_snapshot_xmin(pg_current_snapshot())::text::bigint";

pub struct SetDatabase {
    connector: Arc<Connector>,
    scheduler: Arc<Scheduler>,
    primary: watch::Receiver<Primary>,
    adaptations: watch::Receiver<Arc<Adaptations>>,
    records: Pool,
    blobs: Pool,
    /// When a scan last found each table locked.
    locked_tables: Mutex<HashMap<QualifiedName, Instant>>,
}

impl SetDatabase {
    pub(crate) fn new(
        connector: Arc<Connector>,
        scheduler: Arc<Scheduler>,
        primary: watch::Receiver<Primary>,
        adaptations: watch::Receiver<Arc<Adaptations>>,
    ) -> Self {
        let records = scheduler.create_pool(Class::SetRecord, RECORD_TIMEOUT, "");
        let blobs = scheduler.create_pool(Class::Read, BLOB_TIMEOUT, "");
        let locked_tables = Mutex::default();
        Self { connector, scheduler, primary, adaptations, records, blobs, locked_tables }
    }

    /// Waits until the node may open a connection with [`Self::start_scan`].
    pub async fn acquire_scan_lease(&self) -> Lease {
        self.scheduler.acquire_scan_lease().await
    }

    /// The same for a further range of a scan, if that leaves a connection for another set.
    pub fn try_acquire_scan_lease(&self) -> Option<Lease> {
        self.scheduler.try_acquire_scan_lease()
    }

    pub async fn take_snapshot(&self) -> Result<SnapshotBounds, Error> {
        let operation = self.records.run_bounded(false, async |session| {
            let statement = session.prepare(&format!("SELECT {BOUNDS_COLUMNS}")).await?;
            parse_bounds(&session.get_client().query_one(&statement, &[]).await?, session.epoch)
        });
        operation.await
    }
}

/// `row` starts with `BOUNDS_COLUMNS`.
fn parse_bounds(row: &Row, epoch: u64) -> Result<SnapshotBounds, Error> {
    Ok(SnapshotBounds {
        snapshot: parse_snapshot(row.get(0))?,
        position: Position { epoch, lsn: row.get::<_, PgLsn>(1).into() },
        xid_horizon: row.get::<_, i64>(2).cast_unsigned(),
    })
}
