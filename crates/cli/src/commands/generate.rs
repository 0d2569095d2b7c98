use std::path::PathBuf;

use anyhow::{Context, bail};
use muster_catalog::{Language, generate_code};

use super::deploy::compile_application;
use crate::database::DatabaseArguments;

/// Write typed queries, rows and mutations, with the compiled plans bundled.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that holds queries.sql and mutations.sql.
    #[arg(value_name = "APP")]
    app_directory: PathBuf,
    #[command(flatten)]
    database: DatabaseArguments,
    /// A file to write. Its extension gives the language: .rs, .ts or .kt. Repeat it for several.
    #[arg(long = "output", value_name = "FILE", required = true)]
    output_paths: Vec<PathBuf>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.database.connect().await?;
    let catalog = compile_application(&client, &arguments.app_directory).await?;
    for path in &arguments.output_paths {
        let language = match path.extension().and_then(|extension| extension.to_str()) {
            Some("kt") => Language::Kotlin,
            Some("rs") => Language::Rust,
            Some("ts") => Language::TypeScript,
            _ => bail!("--output {} must end in .rs, .ts or .kt", path.display()),
        };
        std::fs::write(path, generate_code(&catalog, language)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        println!("wrote {}", path.display());
    }
    Ok(())
}
