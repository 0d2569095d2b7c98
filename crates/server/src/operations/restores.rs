//! Declaring a restore, with the revocations that it may have undone.

use std::collections::BTreeMap;

use muster_postgres::Client;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{ServerError, list_catalogs};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    pub subject: String,
    /// `None` stands for every device of the subject.
    pub device_id: Option<Uuid>,
}

/// A retired definition, which a restore can reinstate as it can a revoked device.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retirement {
    /// Its id, as `muster definitions` shows it.
    pub retired_definition: String,
    pub name: String,
    /// The Unix microseconds of the last deployment under which it was retired.
    pub deployed_at_us: Option<i64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "expected an object with subject and device_id, or with retired_definition and name"
)]
pub enum RevocationEntry {
    Revocation(Revocation),
    Retirement(Retirement),
}

pub async fn list_revocations(client: &Client) -> Result<Vec<RevocationEntry>, ServerError> {
    let rows = client
        .query("SELECT subject, device_id FROM muster.revocations ORDER BY 1, 2", &[])
        .await?;
    let revocations =
        rows.iter().map(|row| Revocation { subject: row.get(0), device_id: row.get(1) });
    let sql =
        "SELECT (extract(epoch FROM max(deployed_at)) * 1000000)::bigint FROM muster.catalogs";
    let deployed_at_us = client.query_one(sql, &[]).await?.get(0);
    let mut names = BTreeMap::new();
    for catalog in list_catalogs(client).await? {
        let definitions = catalog.definitions.into_iter();
        let retired = definitions.filter(|definition| {
            definition.is_retired || catalog.is_retired && !definition.is_shared
        });
        names.extend(retired.map(|retired| (retired.id, retired.name.to_string())));
    }
    let retirements = names.into_iter().map(|(retired_definition, name)| Retirement {
        retired_definition,
        name,
        deployed_at_us,
    });
    Ok(revocations
        .map(RevocationEntry::Revocation)
        .chain(retirements.map(RevocationEntry::Retirement))
        .collect())
}

pub struct Declaration {
    /// The revocations that the database lacked.
    pub added_count: u64,
    /// The listed retirements that a later deployment in the backup has undone.
    pub undone_retirements: Vec<Retirement>,
    /// By sequence, the number of values that were skipped, or `None` if the role may not advance it.
    pub skipped_counts: BTreeMap<String, Option<i64>>,
    /// The tables that did not get the trigger which records deletions, and so take no replayed insert.
    pub unwatched_tables: Vec<String>,
}

/// Returns the tables that did not get the trigger. Each has its own transaction, so none stays locked during the
/// wait for another.
async fn watch_deletions(client: &Client) -> Result<Vec<String>, ServerError> {
    let mut unwatched_tables = Vec::new();
    for row in client.query("SELECT * FROM muster.list_unwatched_tables()", &[]).await? {
        let (table_id, column_names): (u32, Option<Vec<&str>>) = (row.get(0), row.get(1));
        let sql = "SELECT muster.format_relation($1) WHERE NOT muster.watch_deletions($1, $2)";
        let failure = client.query_opt(sql, &[&table_id, &column_names]).await?;
        unwatched_tables.extend(failure.map(|row| row.get::<_, String>(0)));
    }
    Ok(unwatched_tables)
}

/// Makes each sequence of keys skip `key_count` values, or else an estimate of those that the lost rows had.
/// Each has its own transaction, because a database can have more sequences than one transaction can lock.
async fn advance_sequences(
    client: &Client,
    key_count: Option<i64>,
) -> Result<BTreeMap<String, Option<i64>>, ServerError> {
    let mut skipped_counts = BTreeMap::new();
    if key_count == Some(0) {
        return Ok(skipped_counts);
    }
    let sql = "SELECT muster.format_relation($1),
        muster.advance_sequence($1, $2, $3, $4, coalesce($5, muster.estimate_lost_key_count()))";
    for row in client.query("SELECT * FROM muster.list_key_sequences()", &[]).await? {
        let (id, table_ids): (u32, Vec<u32>) = (row.get(0), row.get(1));
        let (column_names, limits): (Vec<&str>, Vec<i64>) = (row.get(2), row.get(3));
        let row =
            client.query_one(sql, &[&id, &table_ids, &column_names, &limits, &key_count]).await?;
        skipped_counts.insert(row.get(0), row.get(1));
    }
    Ok(skipped_counts)
}

/// Adds `revocations` and lets the other devices replay their lost writes, in one transaction.
/// `revocations` is the operator's whole list, and the call fails if the database has others.
/// The sequences of keys first skip `skipped_key_count` values, which has a default.
pub async fn declare_restore(
    client: &mut Client,
    revocations: &[RevocationEntry],
    skipped_key_count: Option<i64>,
) -> Result<Declaration, ServerError> {
    let (mut subjects, mut device_ids, mut retirements) = (Vec::new(), Vec::new(), Vec::new());
    for entry in revocations {
        match entry {
            RevocationEntry::Revocation(revocation) => {
                subjects.push(&revocation.subject);
                device_ids.push(revocation.device_id);
            }
            RevocationEntry::Retirement(retirement) => retirements.push(retirement),
        }
    }
    let catalogs = if retirements.is_empty() { Vec::new() } else { list_catalogs(client).await? };
    // An operator who does not deploy the lost catalogs again has gone back to the backup's.
    if let Some(newest) = catalogs.last() {
        retirements.retain(|entry| {
            newest.definitions.iter().all(|definition| definition.id != entry.retired_definition)
        });
    }
    let sql = "SELECT subject, device_id FROM muster.revocations
        EXCEPT SELECT * FROM unnest($1::text[], $2::uuid[]) ORDER BY 1, 2";
    let unlisted = client.query(sql, &[&subjects, &device_ids]).await?;
    if !unlisted.is_empty() {
        let unlisted =
            unlisted.iter().map(|row| Revocation { subject: row.get(0), device_id: row.get(1) });
        return Err(ServerError::Operation(format!(
            "the database has revocations that the file lacks: {}. Run muster revoke --undo for each \
             one that was undone after the backup, add the others to the file, and declare the restore again",
            serde_json::json!(Vec::from_iter(unlisted))
        )));
    }
    let skipped_counts = advance_sequences(client, skipped_key_count).await?;
    let unwatched_tables = watch_deletions(client).await?;
    crate::shards::guard_outdated_keys(client, true).await;
    let transaction = client.transaction().await?;
    // The new time tells the nodes that a revocation which they saw undone is meant.
    let sql = "INSERT INTO muster.revocations SELECT DISTINCT * FROM unnest($1::text[], $2::uuid[])
        ON CONFLICT (subject, device_id) DO UPDATE SET revoked_at = now() RETURNING xmax = 0";
    let rows = transaction.query(sql, &[&subjects, &device_ids]).await?;
    let added_count = rows.iter().filter(|row| row.get(0)).count() as u64;
    transaction.batch_execute("SELECT muster.declare_restore()").await?;
    let mut undone_retirements = Vec::new();
    for retirement in retirements {
        let id = &retirement.retired_definition;
        let holders = catalogs
            .iter()
            .filter(|catalog| catalog.definitions.iter().any(|definition| definition.id == *id));
        let catalog_ids = Vec::from_iter(holders.map(|holder| &holder.id));
        // A deployment after the backup's last mark only repeats a lost one. So does each one
        // if the backup is older than the file's last deployment.
        let sql = "INSERT INTO muster.definitions (id, is_checked, decision)
            SELECT decode($1, 'hex'), false, 'retire' WHERE NOT EXISTS (
                SELECT FROM muster.catalogs WHERE encode(id, 'hex') = ANY ($2) AND muster.get_microseconds(deployed_at) > $3
                AND deployed_at < (SELECT max(marked_at) FROM muster.clock_marks WHERE epoch <> muster.get_epoch())
                AND EXISTS (SELECT FROM muster.catalogs WHERE muster.get_microseconds(deployed_at) = $3
                    UNION ALL SELECT FROM muster.clock_marks
                    WHERE $3 BETWEEN coalesce(muster.get_epoch_time(epoch), 0) AND muster.get_microseconds(marked_at)))
            ON CONFLICT (id) DO UPDATE SET decision = 'retire'";
        if transaction.execute(sql, &[id, &catalog_ids, &retirement.deployed_at_us]).await? == 0 {
            undone_retirements.push(retirement.clone());
        }
    }
    transaction.commit().await?;
    Ok(Declaration { added_count, undone_retirements, skipped_counts, unwatched_tables })
}
