use std::time::Duration;

use crate::database::DatabaseArguments;

/// Stop serving an old catalog.
///
/// On devices that still use it, lists keep their rows and show an error, and queued writes are
/// rejected and reported. Deploying the catalog again reinstates it.
#[derive(clap::Args)]
pub struct Arguments {
    /// The catalog's id, as `muster definitions` shows it.
    catalog: String,
    /// Refuse if the catalog was replaced, or a device used it, within this many days.
    #[arg(long, default_value_t = 30)]
    unused_days: u16,
    #[command(flatten)]
    database: DatabaseArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.database.connect_deployed().await?;
    let unused_for = Duration::from_secs(u64::from(arguments.unused_days) * 86_400);
    muster_server::retire_catalog(&client, &arguments.catalog, unused_for).await?;
    println!("retired catalog {}", arguments.catalog);
    Ok(())
}
