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
use crate::pool::{Pool, Primary};

const RECORD_TIMEOUT: Duration = Duration::from_secs(5);
const BLOB_TIMEOUT: Duration = Duration::from_secs(60);
const BLOB_CONNECTION_COUNT: usize = 2;
/// The insert position is an upper bound of the commits that a snapshot sees.
const BOUNDS_COLUMNS: &str = "pg_current_snapshot()::text, pg_current_wal_insert_lsn(),
    pg_snapshot_xmin(pg_current_snapshot())::text::bigint";

/// Its connections are apart from those of lists and pushes.
pub struct SetDatabase {
    connector: Arc<Connector>,
    primary: watch::Receiver<Primary>,
    adaptations: watch::Receiver<Arc<Adaptations>>,
    /// One connection, whose process id identifies the node as a writer of snapshots.
    records: Pool,
    blobs: Pool,
    /// When a scan last found each table locked.
    locked_tables: Mutex<HashMap<QualifiedName, Instant>>,
}

impl SetDatabase {
    pub(crate) fn new(
        connector: Arc<Connector>,
        primary: watch::Receiver<Primary>,
        adaptations: watch::Receiver<Arc<Adaptations>>,
    ) -> Self {
        let create_pool =
            |size, timeout| Pool::new(connector.clone(), primary.clone(), size, timeout, "");
        let records = create_pool(1, RECORD_TIMEOUT);
        let blobs = create_pool(BLOB_CONNECTION_COUNT, BLOB_TIMEOUT);
        Self { connector, primary, adaptations, records, blobs, locked_tables: Mutex::default() }
    }

    pub async fn take_snapshot(&self) -> Result<SnapshotBounds, Error> {
        let operation = self.records.run(async |session| {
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
