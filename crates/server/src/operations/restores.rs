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
    let mut names = BTreeMap::new();
    for catalog in list_catalogs(client).await? {
        let definitions = catalog.definitions.into_iter();
        let retired =
            definitions.filter(|own| own.is_retired || catalog.is_retired && !own.is_shared);
        names.extend(retired.map(|own| (own.id, own.name.to_string())));
    }
    let retirements =
        names.into_iter().map(|(retired_definition, name)| Retirement { retired_definition, name });
    Ok(revocations
        .map(RevocationEntry::Revocation)
        .chain(retirements.map(RevocationEntry::Retirement))
        .collect())
}

/// Adds `revocations` and lets the other devices replay their lost writes, in one transaction.
/// Returns how many revocations the database lacked. `revocations` is the operator's whole list,
/// and the call fails if the database has others.
pub async fn declare_restore(
    client: &mut Client,
    revocations: &[RevocationEntry],
) -> Result<u64, ServerError> {
    let (mut subjects, mut device_ids, mut retired_ids) = (Vec::new(), Vec::new(), Vec::new());
    for entry in revocations {
        match entry {
            RevocationEntry::Revocation(own) => {
                subjects.push(&own.subject);
                device_ids.push(own.device_id);
            }
            RevocationEntry::Retirement(own) => retired_ids.push(&own.retired_definition),
        }
    }
    // An operator who does not deploy the lost catalogs again has gone back to the backup's.
    if !retired_ids.is_empty()
        && let Some(newest) = list_catalogs(client).await?.pop()
    {
        retired_ids.retain(|&id| newest.definitions.iter().all(|own| own.id != *id));
    }
    let transaction = client.transaction().await?;
    let sql = "INSERT INTO muster.definitions (id, is_checked, decision)
        SELECT DISTINCT decode(id, 'hex'), false, 'retire' FROM unnest($1::text[]) AS id
        ON CONFLICT (id) DO UPDATE SET decision = 'retire'";
    transaction.execute(sql, &[&retired_ids]).await?;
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
