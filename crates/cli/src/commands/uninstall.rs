use crate::database::DatabaseArguments;

/// Remove Muster from a database. Every node must be stopped.
///
/// Drops the slots, the publication, the triggers and the muster schema, and restores each table's
/// replica identity. The application's rows stay.
#[derive(clap::Args)]
pub struct Arguments {
    /// Confirm that the record of applied writes may go. If Muster is deployed again, devices that
    /// kept their stores would push the last 7 days' writes a second time.
    #[arg(long, required = true)]
    discard_write_streams: bool,
    #[command(flatten)]
    database: DatabaseArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    muster_postgres::uninstall(&mut arguments.database.connect().await?).await?;
    println!("removed Muster from the database");
    Ok(())
}
