//! The arguments of the commands that compile an application.

use std::path::{Path, PathBuf};

use anyhow::Context;
use muster_catalog::{ACCESS_FILE, AccessDeclarations};
use muster_plan::Catalog;
use muster_postgres::Client;
use muster_server::{LAYOUT_FILE, create_layout_sql, format_definition_id};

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
    /// Stores its shards.toml. It is empty without one.
    pub layout_sql: String,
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
    let layout_sql = match std::fs::read_to_string(app_directory.join(LAYOUT_FILE)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => String::new(),
        result => {
            create_layout_sql(&result.with_context(|| format!("cannot read {LAYOUT_FILE}"))?)?
        }
    };
    Ok(Application { catalog, access: compilation.access, layout_sql })
}

pub fn describe_catalog(catalog: &Catalog) -> String {
    let (query_count, mutation_count) = (
        catalog.queries.iter().filter(|plan| !plan.is_part()).count()
            + catalog.composed_queries.len(),
        catalog.mutations.len(),
    );
    let id = format_definition_id(catalog.id);
    let reexecuted = match catalog.queries.iter().filter(|plan| plan.reexecution.is_some()).count()
    {
        0 => String::new(),
        count => format!(" ({count} re-executed)"),
    };
    format!("catalog {id}: {query_count} queries{reexecuted}, {mutation_count} mutations")
}
