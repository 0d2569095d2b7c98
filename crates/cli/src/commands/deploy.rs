use std::path::PathBuf;

use anyhow::Context;
use muster_server::format_definition_id;

use crate::database::DatabaseArguments;

/// Compile an application and make it the newest catalog.
///
/// Running nodes load it within seconds. Earlier catalogs keep working until `muster retire`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory with queries.sql and mutations.sql.
    app: PathBuf,
    #[command(flatten)]
    database: DatabaseArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut client = arguments.database.connect().await?;
    let compilation = muster_catalog::check_application(&client, &arguments.app).await?;
    compilation.diagnostics.iter().for_each(|diagnostic| eprintln!("{diagnostic}"));
    let catalog = compilation.catalog.context("the application was refused")?;
    muster_postgres::deploy_catalog(&mut client, &catalog).await?;
    println!(
        "deployed catalog {}: {} queries, {} mutations",
        format_definition_id(catalog.id),
        catalog.queries.len(),
        catalog.mutations.len()
    );
    Ok(())
}
