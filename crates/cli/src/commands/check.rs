use std::path::PathBuf;

use muster_server::format_definition_id;

use super::deploy::compile_application;
use crate::database::DatabaseArguments;

/// Compile an application against a database, and change nothing.
///
/// Prints each refusal and warning with its file, line and fix. The exit status is 1 if a
/// definition is refused.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that holds queries.sql and mutations.sql.
    #[arg(value_name = "APP")]
    app_directory: PathBuf,
    #[command(flatten)]
    database: DatabaseArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.database.connect().await?;
    let catalog = compile_application(&client, &arguments.app_directory).await?;
    println!(
        "checked catalog {}: {} queries, {} mutations",
        format_definition_id(catalog.id),
        catalog.queries.len(),
        catalog.mutations.len()
    );
    Ok(())
}
