//! The files in one shard's database.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use bytes::Bytes;
use muster_plan::AttachmentHash;
use muster_postgres::{Database, PooledStatement};
use muster_protocol::count_chunks;
use tokio::sync::Semaphore;
use tokio_postgres::Row;
use tokio_postgres::types::Type;

use super::storage::{Result, StorageError, UploadState};
use crate::ServerError;
use crate::connections::session::lock;
use crate::control::{ControlConnection, Durability, Parameters};

/// The others wait outside the connection, so their wait does not count toward its timeout.
const PIPELINED_STATEMENT_COUNT_MAX: usize = 8;
/// After a timeout, another shard gets one statement in this time, until it answers.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);

pub(super) enum DatabaseStore {
    Own(Database, PooledStatement),
    Other(OtherShard),
}

pub(super) struct OtherShard {
    /// It connects when a file is first missing from the node's own shard.
    connection: ControlConnection,
    permits: Semaphore,
    /// Until then statements fail at once. Otherwise they would fill the devices' windows.
    probe_at: Mutex<Option<Instant>>,
}

impl OtherShard {
    async fn query(&self, sql: &str, parameters: &Parameters<'_>) -> Result<Vec<Row>> {
        let _permit = self.permits.acquire().await;
        if let Some(probe_at) = &mut *lock(&self.probe_at) {
            if Instant::now() < *probe_at {
                return Err(StorageError::UnavailableShard);
            }
            *probe_at = Instant::now() + PROBE_INTERVAL;
        }
        let result = self.connection.query(sql, parameters).await;
        let has_timed_out = matches!(result, Err(ServerError::DatabaseTimeout(_)));
        *lock(&self.probe_at) = has_timed_out.then(|| Instant::now() + PROBE_INTERVAL);
        Ok(result?)
    }
}

impl DatabaseStore {
    pub fn from_url(url: &str) -> Self {
        Self::Other(OtherShard {
            connection: ControlConnection::new(url, Durability::Disposable),
            permits: Semaphore::new(PIPELINED_STATEMENT_COUNT_MAX),
            probe_at: None.into(),
        })
    }

    pub async fn start_upload(
        &self,
        hash: AttachmentHash,
        chunk_count: u32,
    ) -> Result<UploadState> {
        let sql = "INSERT INTO muster.attachments AS own (hash, unused_since) VALUES ($1, now())
            ON CONFLICT (hash) DO UPDATE SET unused_since = CASE WHEN own.size IS NULL THEN now() END
            RETURNING size IS NOT NULL, (
                SELECT min(index) FROM (
                    SELECT generate_series(0, $2 - 1)
                    EXCEPT SELECT index FROM muster.attachment_chunks WHERE hash = $1) AS missing (index))";
        let row = self.query_file(sql, hash, &[(&chunk_count.cast_signed(), Type::INT4)]).await?;
        let next_index = row.get::<_, Option<i32>>(1).map_or(chunk_count - 1, i32::cast_unsigned);
        Ok(if row.get(0) { UploadState::Stored } else { UploadState::Partial(next_index) })
    }

    pub async fn save_chunk(&self, hash: AttachmentHash, index: u32, bytes: &[u8]) -> Result<()> {
        let sql = "INSERT INTO muster.attachment_chunks AS own VALUES ($1, $2, $3)
            ON CONFLICT (hash, index) DO UPDATE SET content = $3 WHERE own.content <> $3";
        let (hash, index) = (hash.to_string(), index.cast_signed());
        let parameters =
            [(&hash as _, Type::TEXT), (&index as _, Type::INT4), (&bytes as _, Type::BYTEA)];
        self.query(sql, &parameters).await.map(drop)
    }

    /// A synchronous commit also makes every earlier one durable, and so the chunks.
    pub async fn finish_upload(&self, hash: AttachmentHash, size: u64) -> Result<()> {
        let sql = "UPDATE muster.attachments SET size = $2, unused_since = NULL
            WHERE hash = $1 AND (SELECT count(*) FROM muster.attachment_chunks WHERE hash = $1) = $3
            RETURNING hash";
        let (size, chunk_count) = (size.cast_signed(), count_chunks(size).cast_signed());
        self.query_file(sql, hash, &[(&size, Type::INT8), (&chunk_count, Type::INT4)])
            .await
            .map(drop)
    }

    pub async fn confirm_file(&self, hash: AttachmentHash) -> Result<()> {
        let sql = "UPDATE muster.attachments SET unused_since = NULL
            WHERE hash = $1 AND size IS NOT NULL RETURNING hash";
        self.query_file(sql, hash, &[]).await.map(drop)
    }

    pub async fn find_sizes(
        &self,
        hashes: &[AttachmentHash],
    ) -> Result<Vec<(AttachmentHash, u64)>> {
        let sql = "SELECT number, size FROM unnest($1) WITH ORDINALITY AS requested (hash, number)
            JOIN muster.attachments USING (hash) WHERE size IS NOT NULL";
        let texts = Vec::from_iter(hashes.iter().map(AttachmentHash::to_string));
        let rows = self.query(sql, &[(&texts, Type::TEXT_ARRAY)]).await?;
        let read_row = |row: &Row| {
            (hashes[row.get::<_, i64>(0) as usize - 1], row.get::<_, i64>(1).cast_unsigned())
        };
        Ok(rows.iter().map(read_row).collect())
    }

    pub async fn read_chunk(&self, hash: AttachmentHash, index: u32) -> Result<Bytes> {
        let sql = "SELECT content FROM muster.attachment_chunks WHERE hash = $1 AND index = $2";
        let row = self.query_file(sql, hash, &[(&index.cast_signed(), Type::INT4)]).await?;
        Ok(Bytes::copy_from_slice(row.get(0)))
    }

    /// `hash` is the first parameter of `sql`, which must return a row.
    async fn query_file(
        &self,
        sql: &str,
        hash: AttachmentHash,
        rest: &Parameters<'_>,
    ) -> Result<Row> {
        let text = hash.to_string();
        let parameters = [&[(&text as _, Type::TEXT)], rest].concat();
        self.query(sql, &parameters).await?.pop().ok_or(StorageError::MissingChunk(hash))
    }

    async fn query(&self, sql: &str, parameters: &Parameters<'_>) -> Result<Vec<Row>> {
        Ok(match self {
            Self::Own(database, statement) => {
                database.query(*statement, sql, parameters).await.map_err(ServerError::from)?
            }
            Self::Other(shard) => shard.query(sql, parameters).await?,
        })
    }
}
