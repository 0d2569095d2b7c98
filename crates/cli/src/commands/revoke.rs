use uuid::Uuid;

use crate::database::DatabaseArguments;

/// Cut a subject's devices off, and make them wipe their confirmed data.
///
/// Their queued writes stay on the device. With shards, run it on each one.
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
    database: DatabaseArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { subject, device, undo, database } = arguments;
    let client = database.connect_deployed().await?;
    let devices = device.map_or("every device".to_owned(), |id| format!("device {id}"));
    if undo {
        let was_revoked = muster_server::restore_access(&client, &subject, device).await?;
        anyhow::ensure!(was_revoked, "there is no revocation of {devices} of {subject:?}");
        println!("removed the revocation of {devices} of {subject:?}");
    } else {
        muster_server::revoke_access(&client, &subject, device).await?;
        println!("revoked {devices} of {subject:?}");
    }
    Ok(())
}
