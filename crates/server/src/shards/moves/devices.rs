//! Passes all devices of a key to the target at once. Only the source is asked: a device's owner has all its
//! verdicts, and a shard that takes it over meanwhile has a higher ballot.

use futures_util::future::try_join_all;
use muster_postgres::Client;
use uuid::Uuid;

use crate::ServerError;

/// The update waits for the pushes in progress.
const RELEASE_SQL: &str = "
    WITH released AS (
        UPDATE muster.shard_devices SET is_owned = false, ballot = ballot + 1 WHERE shard_key = $2 AND is_owned
        RETURNING subject, device_id, ballot, acquired_at)
    INSERT INTO muster.moved_devices SELECT $1, * FROM released";

/// `acquired_at` stays, so that a restore of a third shard since then still makes this one take the device over again.
const ACQUIRE_SQL: &str = "
    WITH acquired AS (
        INSERT INTO muster.shard_devices AS old (subject, device_id, ballot, is_owned, shard_key, last_key, acquired_at)
        SELECT subject, device_id, ballot, true, $2, $2, acquired_at FROM json_populate_recordset(NULL::muster.moved_devices, $1::text::json)
        ON CONFLICT (subject, device_id) DO UPDATE
        SET ballot = excluded.ballot, is_owned = true, shard_key = $2, last_key = $2, acquired_at = excluded.acquired_at
        WHERE old.ballot < excluded.ballot RETURNING subject, device_id, ballot)
    INSERT INTO muster.takeovers SELECT $3, * FROM acquired
    ON CONFLICT (subject, device_id, database_id) DO UPDATE SET ballot = excluded.ballot, recorded_at = DEFAULT
    RETURNING subject, device_id";

/// The source has decided what no other range of a stream covers.
const ORIGINS_SQL: &str = "(
    TABLE muster.stream_origins UNION ALL
    SELECT subject, device_id, stream_id, covered_sequence + 1, sequence, (SELECT id FROM muster.database_ids WHERE is_own), last_key, NULL
    FROM muster.write_streams AS s JOIN muster.shard_devices USING (subject, device_id), LATERAL (
        SELECT coalesce(max(last_sequence), 0) FROM muster.stream_origins AS o
        WHERE (o.subject, o.device_id, o.stream_id) = (s.subject, s.device_id, s.stream_id)) AS covered (covered_sequence)
    WHERE sequence > covered_sequence)";

/// Each table of the target, the source's rows for it, and what happens to a row that it has already.
const TABLES: [(&str, &str, &str); 7] = [
    (
        "write_streams",
        "muster.write_streams",
        "(subject, device_id, stream_id) DO UPDATE
         SET sequence = excluded.sequence, updated_at = excluded.updated_at, decisions = excluded.decisions WHERE old.sequence < excluded.sequence",
    ),
    (
        "stream_origins",
        ORIGINS_SQL,
        "(subject, device_id, stream_id, first_sequence, last_sequence) DO UPDATE
         SET database_id = NULL, generation = excluded.generation WHERE excluded.database_id IS NULL AND old.database_id IS NOT NULL",
    ),
    ("rejections", "muster.rejections", "DO NOTHING"),
    ("write_effects", "muster.write_effects", "DO NOTHING"),
    ("claim_sets", "muster.claim_sets", "DO NOTHING"),
    ("waits", "muster.waiting_writes", "DO NOTHING"),
    (
        "devices",
        "muster.devices",
        "(subject, device_id) DO UPDATE SET last_contact_at = excluded.last_contact_at, last_sequences = excluded.last_sequences,
         shard_key = excluded.shard_key, catalog_id = excluded.catalog_id, protocol_version = excluded.protocol_version",
    ),
];

/// Must follow the fence of `key`, in its transaction.
pub(super) async fn release_devices(
    source: &Client,
    move_id: i64,
    key: &str,
) -> Result<(), ServerError> {
    source.execute(RELEASE_SQL, &[&move_id, &key]).await?;
    Ok(())
}

/// `target` must be in a transaction. Its row locks keep the devices' streams as they are on the source.
pub(super) async fn acquire_devices(
    source: &Client,
    target: &Client,
    move_id: i64,
    key: &str,
) -> Result<(), ServerError> {
    let sql = "SELECT coalesce(json_agg(own), '[]')::text, (SELECT id FROM muster.database_ids WHERE is_own)
        FROM muster.moved_devices AS own WHERE move_id = $1";
    let row = source.query_one(sql, &[&move_id]).await?;
    let rows =
        target.query(ACQUIRE_SQL, &[&row.get::<_, &str>(0), &key, &row.get::<_, Uuid>(1)]).await?;
    let (subjects, ids): (Vec<&str>, Vec<Uuid>) =
        rows.iter().map(|row| (row.get::<_, &str>(0), row.get::<_, Uuid>(1))).unzip();
    try_join_all(TABLES.map(async |(table, rows, conflict_action)| {
        let sql = format!(
            "SELECT json_agg(own)::text FROM {rows} AS own WHERE (subject, device_id) IN (SELECT * FROM unnest($1::text[], $2::uuid[]))"
        );
        let row = source.query_one(&sql, &[&subjects, &ids]).await?;
        let sql = format!(
            "INSERT INTO muster.{table} AS old SELECT * FROM json_populate_recordset(NULL::muster.{table}, $1::text::json)
             ON CONFLICT {conflict_action}"
        );
        target.execute(&sql, &[&row.get::<_, Option<&str>>(0)]).await
    }))
    .await?;
    let row =
        source.query_one("SELECT muster.export_skips($1, $2)::text", &[&subjects, &ids]).await?;
    target
        .execute("SELECT muster.import_skips($1::text::jsonb)", &[&row.get::<_, &str>(0)])
        .await?;
    Ok(())
}
