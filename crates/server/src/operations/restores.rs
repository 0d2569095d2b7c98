//! Declaring a restore, with the revocations that it may have undone.

use muster_postgres::Client;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::ServerError;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    pub subject: String,
    /// `None` stands for every device of the subject.
    pub device_id: Option<Uuid>,
}

pub async fn list_revocations(client: &Client) -> Result<Vec<Revocation>, ServerError> {
    let rows = client
        .query("SELECT subject, device_id FROM muster.revocations ORDER BY 1, 2", &[])
        .await?;
    Ok(rows.iter().map(|row| Revocation { subject: row.get(0), device_id: row.get(1) }).collect())
}

/// Adds `revocations` and lets the other devices replay their lost writes, in one transaction.
/// Returns how many revocations the database lacked. `revocations` is the operator's whole list,
/// and the call fails if the database has others.
pub async fn declare_restore(
    client: &mut Client,
    revocations: &[Revocation],
) -> Result<u64, ServerError> {
    let (subjects, device_ids): (Vec<_>, Vec<_>) =
        revocations.iter().map(|own| (&own.subject, own.device_id)).unzip();
    let transaction = client.transaction().await?;
    let sql = "SELECT subject, device_id FROM muster.revocations
        EXCEPT SELECT * FROM unnest($1::text[], $2::uuid[]) ORDER BY 1, 2";
    let unlisted = transaction.query(sql, &[&subjects, &device_ids]).await?;
    if !unlisted.is_empty() {
        let unlisted =
            unlisted.iter().map(|row| Revocation { subject: row.get(0), device_id: row.get(1) });
        return Err(ServerError::Operation(format!(
            "the database has revocations that the file lacks: {}. Run muster revoke --undo for each \
             one that was undone after the backup, add the others to the file, and declare the restore again",
            serde_json::json!(Vec::from_iter(unlisted))
        )));
    }
    // The new time tells the nodes that a revocation which they saw undone is meant.
    let sql = "INSERT INTO muster.revocations SELECT DISTINCT * FROM unnest($1::text[], $2::uuid[])
        ON CONFLICT (subject, device_id) DO UPDATE SET revoked_at = now() RETURNING xmax = 0";
    let rows = transaction.query(sql, &[&subjects, &device_ids]).await?;
    let added_count = rows.iter().filter(|row| row.get(0)).count() as u64;
    transaction.batch_execute("SELECT muster.declare_restore()").await?;
    transaction.commit().await?;
    Ok(added_count)
}
