//! The changes and the expected results of region 1, in plain SQL.

use anyhow::{Result, bail};
use serde_json::Value as Json;
use tokio_postgres::{Client, NoTls};

pub struct Database(Client);

impl Database {
    pub async fn connect(url: &str) -> Result<Self> {
        let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
        tokio::spawn(connection);
        Ok(Self(client))
    }

    /// Changes random assets and adds a history row for each, as closing their jobs does. Returns
    /// the size of the keys and the changed values as text, compressed with zstd at level 3.
    pub async fn record_closed_jobs(&self, job_count: i64) -> Result<usize> {
        let sql = "
            WITH serviced AS (
                UPDATE assets SET last_serviced_on = (SELECT max(last_serviced_on) + 1 FROM assets)
                WHERE id IN (SELECT id FROM assets WHERE region_id = 1 AND NOT is_retired
                             ORDER BY random() LIMIT $1)
                RETURNING id, last_serviced_on
            ), added AS (
                INSERT INTO service_history
                    (asset_id, job_number, technician_id, region_id, serviced_on, kind, outcome, summary)
                SELECT asset.id, (SELECT max(job_number) FROM service_history) + number,
                       technician_id, 1, last_serviced_on, kind, outcome, summary
                FROM (SELECT *, row_number() OVER () AS number FROM serviced) AS asset
                JOIN (SELECT *, row_number() OVER () AS number FROM service_history
                      WHERE region_id = 1 LIMIT $1) AS earlier USING (number)
                RETURNING id, asset_id, job_number, technician_id, serviced_on, kind, outcome, summary
            )
            SELECT (SELECT string_agg(serviced::text, '') FROM serviced)
                || (SELECT string_agg(added::text, '') FROM added)";
        let changes: String = self.0.query_one(sql, &[&job_count]).await?.get(0);
        Ok(zstd::bulk::compress(changes.as_bytes(), 3)?.len())
    }

    /// The ids in the result of a derived query.
    pub async fn find_ids(&self, query: &str, arguments: &Json) -> Result<Vec<Json>> {
        let (sql, parameter) = match query {
            "assets_by_serial_number" => (
                "assets WHERE region_id = 1 AND NOT is_retired AND serial_number = $1 ORDER BY id",
                "serial_number",
            ),
            "stored_asset_history" => (
                "service_history WHERE region_id = 1 AND asset_id = $1::text::bigint
                 ORDER BY serviced_on DESC, id DESC LIMIT 20",
                "asset_id",
            ),
            "parts_by_text" => {
                ("parts WHERE name ILIKE $1 OR sku ILIKE $1 ORDER BY id LIMIT 20", "pattern")
            }
            _ => bail!("{query} has no SQL here"),
        };
        let value = match &arguments[parameter] {
            Json::Null => None,
            Json::String(text) => Some(text.clone()),
            number => Some(number.to_string()),
        };
        let rows = self.0.query(&format!("SELECT id::bigint FROM {sql}"), &[&value]).await?;
        Ok(rows.iter().map(|row| row.get::<_, i64>(0).into()).collect())
    }
}
