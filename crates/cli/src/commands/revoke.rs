use anyhow::ensure;
use futures_util::future::join_all;
use uuid::Uuid;

use crate::database::DatabaseArguments;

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
    /// The PostgreSQL URL. Repeat it for each shard, as for `muster shards`.
    #[arg(long = "database-url", env = "MUSTER_DATABASE_URL", hide_env_values = true)]
    #[arg(value_name = "URL", required = true)]
    database_urls: Vec<String>,
}

/// A shard that fails or is slow does not keep the command from the others.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { subject, device, undo, database_urls } = &arguments;
    let results = join_all(database_urls.iter().map(|url| change_shard(&arguments, url))).await;
    let (mut has_changed, mut failures) = (false, Vec::new());
    for (shard_index, result) in results.into_iter().enumerate() {
        match result {
            Ok(is_changed) => has_changed |= is_changed,
            Err(error) if database_urls.len() == 1 => return Err(error),
            Err(error) => failures.push(format!("  shard {shard_index}: {error:#}")),
        }
    }
    ensure!(
        failures.is_empty(),
        "the command has run on every shard except these, so run it again:\n{}",
        failures.join("\n")
    );
    let devices = device.map_or("every device".to_owned(), |id| format!("device {id}"));
    ensure!(has_changed, "there is no revocation of {devices} of {subject:?}");
    let action = if *undo { "removed the revocation of" } else { "revoked" };
    println!("{action} {devices} of {subject:?}");
    Ok(())
}

/// Returns false if there is no revocation to undo.
async fn change_shard(arguments: &Arguments, url: &str) -> anyhow::Result<bool> {
    let Arguments { subject, device, undo, database_urls } = arguments;
    let client = DatabaseArguments { database_url: url.to_owned() }.connect_deployed().await?;
    let is_changed = match undo {
        true => muster_server::restore_access(&client, subject, *device).await?,
        false => muster_server::revoke_access(&client, subject, *device).await.map(|_| true)?,
    };
    let sql = "SELECT FROM muster.shard_keys LIMIT 1";
    if database_urls.len() == 1 && client.query_opt(sql, &[]).await?.is_some() {
        eprintln!("warning: this database is one shard; repeat --database-url for all the others");
    }
    Ok(is_changed)
}
