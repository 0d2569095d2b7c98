//! The blobs of set snapshots, for a shard without an object store.

use bytes::Bytes;
use tokio_postgres::Row;
use tokio_postgres::types::ToSql;
use uuid::Uuid;

use super::SetDatabase;
use crate::error::Error;

impl SetDatabase {
    pub async fn read_blob(&self, set_id: Uuid, name: &str) -> Result<Option<Bytes>, Error> {
        let sql = "SELECT content FROM muster.set_blobs WHERE set_id = $1 AND name = $2";
        let rows = self.query_blobs(sql, &[&set_id, &name]).await?;
        Ok(rows.first().map(|row| Bytes::copy_from_slice(row.get(0))))
    }

    pub async fn write_blob(&self, set_id: Uuid, name: &str, content: &[u8]) -> Result<(), Error> {
        let sql = "INSERT INTO muster.set_blobs VALUES ($1, $2, $3)
                   ON CONFLICT (set_id, name) DO UPDATE SET content = excluded.content
                   WHERE set_blobs.content <> excluded.content";
        self.query_blobs(sql, &[&set_id, &name, &content]).await.map(drop)
    }

    pub async fn list_blobs(&self, set_id: Uuid) -> Result<Vec<String>, Error> {
        let sql = "SELECT name FROM muster.set_blobs WHERE set_id = $1";
        Ok(self.query_blobs(sql, &[&set_id]).await?.iter().map(|row| row.get(0)).collect())
    }

    pub async fn delete_blobs(&self, set_id: Uuid, names: &[String]) -> Result<(), Error> {
        let sql = "DELETE FROM muster.set_blobs WHERE set_id = $1 AND name = ANY ($2)";
        self.query_blobs(sql, &[&set_id, &names]).await.map(drop)
    }

    async fn query_blobs(
        &self,
        sql: &str,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<Row>, Error> {
        let operation = self.blobs.run_bounded(false, async |session| {
            let statement = session.prepare(sql).await?;
            Ok(session.get_client().query(&statement, parameters).await?)
        });
        operation.await
    }
}
