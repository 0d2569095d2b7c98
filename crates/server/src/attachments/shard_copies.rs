//! Gives a shard the files of the rows that have moved to it, so that its programs and its backups have them.

use muster_postgres::Client;
use muster_protocol::count_chunks;

use super::named_hashes::{find_named_hashes, list_attachment_columns};
use crate::ServerError;

const BATCH_SIZE: i64 = 10_000;

/// Copies each file in the tables of `source` that a row of `target` names and that `target` lacks.
/// Neither may be in a transaction. `report_count` gets the count of the copied files after each.
pub(crate) async fn copy_named_files(
    source: &Client,
    target: &Client,
    report_count: impl Fn(u64),
) -> Result<(), ServerError> {
    let Some(columns) = list_attachment_columns(target).await? else { return Ok(()) };
    let (mut last_hash, mut file_count) = (String::new(), 0);
    loop {
        let sql = "SELECT ARRAY(SELECT hash FROM muster.attachments WHERE hash > $1 AND size IS NOT NULL ORDER BY hash LIMIT $2)";
        let hashes: Vec<String> = source.query_one(sql, &[&last_hash, &BATCH_SIZE]).await?.get(0);
        let Some(last) = hashes.last() else { return Ok(()) };
        last_hash.clone_from(last);
        let sql = "SELECT ARRAY(SELECT unnest($1::text[]) EXCEPT SELECT hash FROM muster.attachments WHERE hash = ANY ($1) AND size IS NOT NULL)";
        let missing: Vec<String> = target.query_one(sql, &[&hashes]).await?.get(0);
        for hash in find_named_hashes(target, &columns, &missing).await? {
            copy_file(source, target, &hash).await?;
            file_count += 1;
            report_count(file_count);
        }
    }
}

/// The copy is an unfinished upload until it has every chunk.
async fn copy_file(source: &Client, target: &Client, hash: &str) -> Result<(), ServerError> {
    let sql = "SELECT size FROM muster.attachments WHERE hash = $1 AND size IS NOT NULL";
    let Some(row) = source.query_opt(sql, &[&hash]).await? else { return Ok(()) };
    let size: i64 = row.get(0);
    let sql = "INSERT INTO muster.attachments AS own (hash, unused_since) VALUES ($1, now())
        ON CONFLICT (hash) DO UPDATE SET unused_since = now() WHERE own.size IS NULL";
    target.execute(sql, &[&hash]).await?;
    let chunk_count = count_chunks(size.cast_unsigned()).cast_signed();
    for index in 0..chunk_count {
        let sql = "SELECT content FROM muster.attachment_chunks WHERE hash = $1 AND index = $2";
        let Some(row) = source.query_opt(sql, &[&hash, &index]).await? else { return Ok(()) };
        let sql = "INSERT INTO muster.attachment_chunks SELECT $1, $2, $3
            FROM set_config('synchronous_commit', 'off', true) ON CONFLICT DO NOTHING";
        target.execute(sql, &[&hash, &index, &row.get::<_, &[u8]>(0)]).await?;
    }
    let sql = "UPDATE muster.attachments SET size = $2, unused_since = NULL
        WHERE hash = $1 AND (SELECT count(*) FROM muster.attachment_chunks WHERE hash = $1) = $3::integer";
    target.execute(sql, &[&hash, &size, &chunk_count]).await?;
    Ok(())
}
