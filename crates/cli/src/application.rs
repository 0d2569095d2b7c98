//! The arguments of the commands that compile an application.

use std::path::{Path, PathBuf};

use anyhow::Context;
use muster_catalog::{ACCESS_FILE, AccessDeclarations};
use muster_plan::Catalog;
use muster_postgres::Client;
use muster_server::format_definition_id;

use crate::database::DatabaseArguments;

#[derive(clap::Args)]
pub struct ApplicationArguments {
    /// The directory that holds queries.sql, mutations.sql and access.conf.
    #[arg(value_name = "APP")]
    app_directory: PathBuf,
    #[command(flatten)]
    database: DatabaseArguments,
}

pub struct Application {
    pub catalog: Catalog,
    pub access: AccessDeclarations,
}

impl ApplicationArguments {
    /// Also returns the connection that it compiled against.
    pub async fn compile(&self) -> anyhow::Result<(Application, Client)> {
        let client = self.database.connect().await?;
        Ok((compile_application(&client, &self.app_directory).await?, client))
    }
}

/// Prints the diagnostics, and fails if one is an error.
pub async fn compile_application(
    client: &Client,
    app_directory: &Path,
) -> anyhow::Result<Application> {
    let compilation = muster_catalog::check_application(client, app_directory).await?;
    compilation.diagnostics.iter().for_each(|diagnostic| eprintln!("{diagnostic}"));
    if !compilation.missing_declarations.is_empty() {
        let path = app_directory.join(ACCESS_FILE);
        eprintln!(
            "\nEach of these lines grants access. Review them, and add the true ones to {}:",
            path.display()
        );
        compilation.missing_declarations.iter().for_each(|line| eprintln!("{line}"));
        eprintln!();
    }
    let catalog = compilation.catalog.context("the application was refused")?;
    Ok(Application { catalog, access: compilation.access })
}

pub fn describe_catalog(catalog: &Catalog) -> String {
    let (query_count, mutation_count) = (
        catalog.queries.iter().filter(|plan| !plan.is_part()).count()
            + catalog.composed_queries.len(),
        catalog.mutations.len(),
    );
    let id = format_definition_id(catalog.id);
    format!("catalog {id}: {query_count} queries, {mutation_count} mutations")
}
