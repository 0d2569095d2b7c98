use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use muster_postgres::{Client, SolitaryMutation};
use muster_server::format_definition_id;

use crate::application::{compile_application, describe_catalog};
use crate::database::DatabaseArguments;

/// Compile an application against a database, and change nothing.
///
/// Prints each refusal and warning with its file, line and fix, and then the lines that
/// access.conf may lack, and the mutations whose writes commit alone. The exit status is 1 if a definition is refused.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that holds queries.sql, mutations.sql and access.conf.
    #[arg(value_name = "APP", required_unless_present = "migration")]
    app_directory: Option<PathBuf>,
    #[command(flatten)]
    database: DatabaseArguments,
    /// Also print who evaluates each definition, and what that costs.
    #[arg(long)]
    explain: bool,
    /// List the deployed definitions that this SQL file would break, and fail if there is one. The file
    /// runs in a transaction that is rolled back, and holds its locks meanwhile.
    #[arg(long, value_name = "FILE")]
    migration: Option<PathBuf>,
}

fn format_names<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    Vec::from_iter(names.into_iter().map(|name| muster_catalog::format_identifier(name))).join(", ")
}

fn print_undeclared_code(mutations: &[SolitaryMutation]) {
    for SolitaryMutation { name, function_names, obstacles, .. } in mutations {
        let reason = match (obstacles.is_empty(), function_names.is_empty()) {
            (false, _) => obstacles.join(", and "),
            (true, false) => format!(
                "a function could observe its transaction. If these tolerate a device's other writes in it, declare\n  \
                 -- shared transaction: {}",
                format_names(function_names)
            ),
            (true, true) => continue,
        };
        eprintln!("note: each write of {name} commits alone, because {reason}");
    }
    let names =
        BTreeSet::from_iter(mutations.iter().flat_map(|mutation| &mutation.version_function_names));
    if !names.is_empty() {
        eprintln!(
            "note: after a conflict, a write that runs one of these functions is rejected if it meets a row that its \
             device had not seen. Declare those that compare no version, and change none outside the row of their \
             trigger, at the top of mutations.sql:\n  -- default no version: {}",
            format_names(names)
        );
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    if let Some(path) = &arguments.migration {
        check_migration(arguments.database.connect().await?, path).await?;
    }
    let Some(app_directory) = &arguments.app_directory else { return Ok(()) };
    let mut client = arguments.database.connect().await?;
    let catalog = compile_application(&client, app_directory).await?.catalog;
    if arguments.explain {
        print!("{}", muster_catalog::explain_catalog(&catalog));
    }
    match muster_postgres::list_solitary_mutations(&mut client, &catalog).await {
        Ok(mutations) => print_undeclared_code(&mutations),
        Err(error) => eprintln!("note: cannot tell which mutations commit alone: {error}"),
    }
    println!("checked {}", describe_catalog(&catalog));
    Ok(())
}

async fn check_migration(client: Client, path: &Path) -> anyhow::Result<()> {
    let describe = || format!("cannot try the migration {}", path.display());
    let sql = std::fs::read_to_string(path).with_context(describe)?;
    let mut broken = muster_postgres::try_migration(client, &sql).await.with_context(describe)?;
    broken.sort_by(|left, right| left.name.cmp(&right.name));
    for definition in &broken {
        let ids = Vec::from_iter(definition.catalog_ids.iter().map(|&id| format_definition_id(id)));
        println!(
            "would break {} of catalog {}: {}",
            definition.name,
            ids.join(", "),
            definition.problem
        );
    }
    ensure!(
        broken.is_empty(),
        "{} would break {} of the deployed definitions",
        path.display(),
        broken.len()
    );
    println!("{} breaks no deployed definition", path.display());
    Ok(())
}
