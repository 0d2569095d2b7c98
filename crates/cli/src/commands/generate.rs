use std::path::PathBuf;

use anyhow::{Context, bail};
use muster_catalog::{Language, generate_code};

use crate::application::ApplicationArguments;

/// Write typed queries, rows and mutations, with the compiled plans bundled.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    application: ApplicationArguments,
    /// A file to write. Its extension gives the language: .rs, .ts, .kt or .swift. Repeat it for several.
    #[arg(long = "output", value_name = "FILE", required = true)]
    output_paths: Vec<PathBuf>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let catalog = arguments.application.compile().await?.0.catalog;
    for path in &arguments.output_paths {
        let language = match path.extension().and_then(|extension| extension.to_str()) {
            Some("kt") => Language::Kotlin,
            Some("rs") => Language::Rust,
            Some("swift") => Language::Swift,
            Some("ts") => Language::TypeScript,
            _ => bail!("--output {} must end in .rs, .ts, .kt or .swift", path.display()),
        };
        let code = generate_code(&catalog, language)?;
        path.parent()
            .map_or(Ok(()), std::fs::create_dir_all)
            .and_then(|()| std::fs::write(path, code))
            .with_context(|| format!("cannot write {}", path.display()))?;
        println!("wrote {}", path.display());
    }
    Ok(())
}
