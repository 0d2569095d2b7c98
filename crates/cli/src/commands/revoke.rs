use anyhow::ensure;
use uuid::Uuid;

use crate::database::{DatabaseArguments, PARTIAL_CHANGE, ShardArguments, split_results};

/// Cut a subject's devices off, and make them wipe their confirmed data.
///
/// Their queued writes stay on the device. With shards, name all of them.
#[derive(clap::Args)]
pub struct Arguments {
    /// The `sub` claim.
    #[arg(long)]
    subject: String,
    /// Only this device, as `muster inspect` shows it. A stolen token can claim another device id,
    /// so revoke the whole subject until that token has expired.
    #[arg(long)]
    device: Option<Uuid>,
    /// Remove the revocation that was made with the same arguments.
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    shards: ShardArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { subject, device, undo, shards } = &arguments;
    let results = shards.run_on_shards(async |shard| change_shard(&arguments, shard).await).await;
    let (changes, result) = split_results(results, PARTIAL_CHANGE);
    result?;
    let has_changed = changes.iter().any(|&(_, is_changed)| is_changed);
    let devices = device.map_or("every device".to_owned(), |id| format!("device {id}"));
    ensure!(has_changed, "there is no revocation of {devices} of {subject:?}");
    let action = if *undo { "removed the revocation of" } else { "revoked" };
    println!("{action} {devices} of {subject:?}");
    Ok(())
}

/// Returns false if there is no revocation to undo.
async fn change_shard(arguments: &Arguments, shard: DatabaseArguments) -> anyhow::Result<bool> {
    let Arguments { subject, device, undo, shards } = arguments;
    let client = shard.connect_deployed().await?;
    let is_changed = match undo {
        true => muster_server::restore_access(&client, subject, *device).await?,
        false => muster_server::revoke_access(&client, subject, *device).await.map(|_| true)?,
    };
    let sql = "SELECT FROM muster.shard_keys LIMIT 1";
    if shards.database_urls.len() == 1 && client.query_opt(sql, &[]).await?.is_some() {
        eprintln!("warning: this database is one shard; repeat --database-url for all the others");
    }
    Ok(is_changed)
}
