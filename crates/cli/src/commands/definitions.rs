use std::io::{self, Write};

use muster_server::CatalogReport;

use crate::database::DatabaseArguments;
use crate::output::OutputArguments;

/// Show the deployed catalogs, and which of their definitions devices still use.
///
/// An older catalog lists only the definitions that retiring it would remove.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    database: DatabaseArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let catalogs =
        muster_server::list_catalogs(&arguments.database.connect_deployed().await?).await?;
    Ok(arguments.output.print_report(&catalogs, |output, all| write_catalogs(output, all))?)
}

fn write_catalogs(output: &mut dyn Write, catalogs: &[CatalogReport]) -> io::Result<()> {
    for (index, catalog) in catalogs.iter().enumerate() {
        let is_newest = index + 1 == catalogs.len();
        let state = match (is_newest, catalog.is_retired) {
            (true, _) => "newest",
            (_, true) => "retired",
            _ => "served",
        };
        writeln!(output, "Catalog {} ({state}), deployed {}", catalog.id, catalog.deployed_at)?;
        writeln!(output, "  DEFINITION\tKIND\tID\tSUBSCRIPTIONS\tLAST USED")?;
        for definition in
            catalog.definitions.iter().filter(|definition| is_newest || !definition.is_shared)
        {
            let kind = if definition.is_query { "query" } else { "mutation" };
            let last_used = match definition.unused_for_s {
                None => "never".to_owned(),
                Some(age_s @ ..7200) => format!("{} min ago", age_s / 60),
                Some(age_s @ ..172_800) => format!("{} h ago", age_s / 3600),
                Some(age_s) => format!("{} days ago", age_s / 86_400),
            };
            let (name, id, count) =
                (&definition.name, &definition.id, definition.subscription_count);
            let note = match &definition.suspension {
                Some(reason) => format!(" (suspended: {reason})"),
                None if definition.is_retired => " (retired)".to_owned(),
                None => String::new(),
            };
            writeln!(output, "  {name}\t{kind}\t{id}\t{count}\t{last_used}{note}")?;
        }
        writeln!(output)?;
    }
    Ok(())
}
