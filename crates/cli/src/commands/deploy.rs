use std::path::{Path, PathBuf};

use anyhow::Context;
use muster_plan::Catalog;
use muster_postgres::Client;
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
    /// Print the SQL script of the deployment instead of running it.
    #[arg(long)]
    print_sql: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut client = arguments.database.connect().await?;
    if arguments.print_sql {
        let catalog = compile_application(&client, &arguments.app).await?;
        print!("{}", muster_postgres::create_deployment_sql(&client, &catalog).await?);
        return Ok(());
    }
    let catalog = deploy_application(&mut client, &arguments.app).await?;
    println!(
        "deployed catalog {}: {} queries, {} mutations",
        format_definition_id(catalog.id),
        catalog.queries.len(),
        catalog.mutations.len()
    );
    Ok(())
}

/// Compiles the application, prints its diagnostics and deploys it.
pub async fn deploy_application(client: &mut Client, app: &Path) -> anyhow::Result<Catalog> {
    let catalog = compile_application(client, app).await?;
    muster_postgres::deploy_catalog(client, &catalog).await?;
    Ok(catalog)
}

pub async fn compile_application(client: &Client, app: &Path) -> anyhow::Result<Catalog> {
    let compilation = muster_catalog::check_application(client, app).await?;
    compilation.diagnostics.iter().for_each(|diagnostic| eprintln!("{diagnostic}"));
    compilation.catalog.context("the application was refused")
}
