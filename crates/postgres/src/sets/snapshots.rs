//! The records of set snapshots: their manifests and positions, and which node writes each.
//!
//! A claim only saves work. If two nodes write one snapshot, a reader finds a blob missing and scans.

use foldhash::HashMap;
use muster_protocol::Position;
use tokio_postgres::Row;
use tokio_postgres::types::{PgLsn, ToSql};
use uuid::Uuid;

use super::SetDatabase;
use crate::error::Error;

/// Whether no node keeps the snapshot `s` up to date: its writer has disconnected, has stopped
/// following the set or the stream, or does not respond.
const IS_ABANDONED_SQL: &str = "(
    NOT EXISTS (SELECT FROM pg_stat_get_activity(s.writer_pid))
    OR s.written_at NOT BETWEEN now() - interval '5 s' AND now() + interval '5 s' AND NOT EXISTS (
        SELECT FROM muster.set_positions AS p
        WHERE p.writer_pid = s.writer_pid AND s.set_id = ANY (p.set_ids)
          AND p.written_at BETWEEN now() - interval '5 s' AND now() + interval '5 s'))";
/// The update must not make the manifest of a logical copy valid.
const CLAIM_SQL: &str = "
    UPDATE muster.set_snapshots AS s
    SET writer_pid = DEFAULT, written_at = DEFAULT, written_xid = DEFAULT,
        manifest = CASE WHEN s.xmin = s.written_xid THEN s.manifest END";

/// A snapshot as a loading node finds it.
#[derive(Clone, Debug)]
pub struct SnapshotRecord {
    /// Whether this node is now the snapshot's writer.
    pub is_own: bool,
    /// With the latest position at which the set is known to have had its version, and the xid
    /// horizon of that position.
    pub manifest: Option<(Vec<u8>, Position, u64)>,
}

#[derive(Clone, Debug)]
pub struct SnapshotUpdate {
    pub set_id: Uuid,
    pub manifest: Vec<u8>,
    pub version_id: Uuid,
    pub position: Position,
    pub xid_horizon: u64,
    pub byte_count: u64,
}

#[derive(Clone, Debug)]
pub struct Claims {
    /// The size of each snapshot that this node writes.
    pub byte_counts: HashMap<Uuid, u64>,
    /// The size of all the shard's snapshots.
    pub total_byte_count: u64,
}

/// Each method fails unless the database is in the given epoch, so that a position is recorded only
/// in a history that includes it.
impl SetDatabase {
    /// Reads a snapshot, and becomes its writer if it has none.
    pub async fn claim_snapshot(&self, epoch: u64, set_id: Uuid) -> Result<SnapshotRecord, Error> {
        let is_own = !self.claim_snapshots(epoch, &[set_id], &[]).await?.byte_counts.is_empty();
        let sql = "
            SELECT manifest, latest.* FROM muster.set_snapshots AS s, LATERAL (
                SELECT s.epoch, s.lsn, s.xid_horizon UNION ALL
                SELECT epoch, lsn, xid_horizon FROM muster.set_positions
                WHERE xmin = written_xid AND s.version_id = ANY (version_ids)
                ORDER BY lsn DESC LIMIT 1) AS latest
            WHERE set_id = $1 AND s.xmin = s.written_xid AND manifest IS NOT NULL";
        let manifest = self.query_records(epoch, sql, &[&set_id]).await?.first().map(|row| {
            let [epoch, xid_horizon] = [1, 3].map(|index| row.get::<_, i64>(index).cast_unsigned());
            (row.get(0), Position { epoch, lsn: row.get::<_, PgLsn>(2).into() }, xid_horizon)
        });
        Ok(SnapshotRecord { is_own, manifest })
    }

    /// Becomes the writer of each of `set_ids` that has none or is in `seized_ids`.
    pub async fn claim_snapshots(
        &self,
        epoch: u64,
        set_ids: &[Uuid],
        seized_ids: &[Uuid],
    ) -> Result<Claims, Error> {
        let sql = format!(
            "WITH inserted AS (
                INSERT INTO muster.set_snapshots (set_id) SELECT unnest($1::uuid[]) ORDER BY 1
                ON CONFLICT DO NOTHING RETURNING set_id, byte_count),
            claimed AS (
                {CLAIM_SQL} WHERE set_id = ANY ($1) AND writer_pid <> pg_backend_pid()
                  AND (set_id = ANY ($2) OR {IS_ABANDONED_SQL}) RETURNING set_id, byte_count)
            SELECT *, (SELECT coalesce(sum(byte_count), 0)::bigint FROM muster.set_snapshots)
            FROM (TABLE inserted UNION ALL TABLE claimed UNION ALL
                  SELECT set_id, byte_count FROM muster.set_snapshots
                  WHERE set_id = ANY ($1) AND writer_pid = pg_backend_pid()) AS own"
        );
        let rows = self.query_records(epoch, &sql, &[&set_ids, &seized_ids]).await?;
        let get_size = |row: &Row, index: usize| row.get::<_, i64>(index).cast_unsigned();
        Ok(Claims {
            byte_counts: rows.iter().map(|row| (row.get(0), get_size(row, 1))).collect(),
            total_byte_count: rows.first().map_or(0, |row| get_size(row, 2)),
        })
    }

    /// Lets another node become the snapshot's writer, if this one is.
    pub async fn release_snapshot(&self, epoch: u64, set_id: Uuid) -> Result<(), Error> {
        let sql = "
            UPDATE muster.set_snapshots AS s SET writer_pid = 0, written_xid = DEFAULT,
                manifest = CASE WHEN s.xmin = s.written_xid THEN s.manifest END
            WHERE set_id = $1 AND writer_pid = pg_backend_pid()";
        self.query_records(epoch, sql, &[&set_id]).await.map(drop)
    }

    /// Returns false if this node is no longer the snapshot's writer.
    pub async fn save_snapshot(&self, update: SnapshotUpdate) -> Result<bool, Error> {
        let sql = "
            UPDATE muster.set_snapshots
            SET (manifest, version_id, epoch, lsn, xid_horizon, byte_count) = ($2, $3, $4, $5, $6, $7),
                written_at = DEFAULT, written_xid = DEFAULT
            WHERE set_id = $1 AND writer_pid = pg_backend_pid() RETURNING true";
        let SnapshotUpdate { set_id, manifest, version_id, position, xid_horizon, byte_count } =
            update;
        let [epoch, horizon, size] =
            [position.epoch, xid_horizon, byte_count].map(u64::cast_signed);
        let lsn = PgLsn::from(position.lsn);
        let parameters: [&(dyn ToSql + Sync); _] =
            [&set_id, &manifest, &version_id, &epoch, &lsn, &horizon, &size];
        Ok(!self.query_records(position.epoch, sql, &parameters).await?.is_empty())
    }

    /// Records that `version_ids` were current at `position`, and keeps this node's claims on `set_ids`.
    pub async fn save_position(
        &self,
        (position, xid_horizon): (Position, u64),
        set_ids: &[Uuid],
        version_ids: &[Uuid],
    ) -> Result<(), Error> {
        let sql = "
            INSERT INTO muster.set_positions (set_ids, version_ids, epoch, lsn, xid_horizon)
            VALUES ($1, $2, $3, $4, $5) ON CONFLICT (writer_pid) DO UPDATE
            SET (set_ids, version_ids, epoch, lsn, xid_horizon) = ($1, $2, $3, $4, $5),
                written_at = DEFAULT, written_xid = DEFAULT";
        let ([epoch, horizon], lsn) =
            ([position.epoch, xid_horizon].map(u64::cast_signed), PgLsn::from(position.lsn));
        self.query_records(position.epoch, sql, &[&set_ids, &version_ids, &epoch, &lsn, &horizon])
            .await
            .map(drop)
    }

    /// Claims a snapshot that no node has followed for a day, or for a minute if the snapshots take
    /// more than `byte_count_max`. The caller deletes its blobs, and then calls [`Self::delete_snapshot`].
    pub async fn claim_expired_snapshot(
        &self,
        epoch: u64,
        byte_count_max: u64,
    ) -> Result<Option<Uuid>, Error> {
        let sql = format!(
            "WITH expired AS (DELETE FROM muster.set_positions WHERE written_at < now() - interval '1 day'),
            expiry (time) AS (
                SELECT now() - CASE WHEN sum(byte_count) > $1::bigint THEN interval '1 min' ELSE '1 day' END
                FROM muster.set_snapshots)
            {CLAIM_SQL} WHERE written_at < (TABLE expiry) AND set_id = (
                SELECT set_id FROM muster.set_snapshots WHERE NOT EXISTS (
                    SELECT FROM muster.set_positions
                    WHERE set_id = ANY (set_ids) AND written_at >= (TABLE expiry))
                ORDER BY written_at LIMIT 1)
            RETURNING set_id"
        );
        let rows = self.query_records(epoch, &sql, &[&byte_count_max.cast_signed()]).await?;
        Ok(rows.first().map(|row| row.get(0)))
    }

    pub async fn delete_snapshot(&self, epoch: u64, set_id: Uuid) -> Result<(), Error> {
        let sql =
            "DELETE FROM muster.set_snapshots WHERE set_id = $1 AND writer_pid = pg_backend_pid()";
        self.query_records(epoch, sql, &[&set_id]).await.map(drop)
    }

    async fn query_records(
        &self,
        epoch: u64,
        sql: &str,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<Row>, Error> {
        let operation = self.records.run_bounded(false, async |session| {
            if session.epoch != epoch {
                return Err(Error::Interrupted(format!("the database has left epoch {epoch}")));
            }
            let statement = session.prepare(sql).await?;
            Ok(session.get_client().query(&statement, parameters).await?)
        });
        operation.await
    }
}
