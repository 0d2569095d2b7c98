use std::path::{Path, PathBuf};

use anyhow::Context;
use muster_server::RevocationEntry;

use crate::database::DatabaseArguments;

/// Declare that the database was restored from a backup, so that devices push their lost writes again.
///
/// Run it after each restore, and never on a copy for testing. With shards, run it on the restored one.
#[derive(clap::Args)]
pub struct Arguments {
    /// The latest output of `muster revocations`. Those that the restore has undone are made again.
    #[arg(long, value_name = "FILE", required_unless_present = "no_revocations")]
    revocations: Option<PathBuf>,
    /// Nobody is revoked. It stands for a file with an empty list.
    #[arg(long, conflicts_with = "revocations")]
    no_revocations: bool,
    /// How many values each sequence of keys skips, so that no new row gets the key of a lost one.
    ///
    /// The default is 100,000, and 100 more per second since the backup. 0 leaves the sequences as they are.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(i64).range(0..))]
    skip_keys: Option<i64>,
    #[command(flatten)]
    database: DatabaseArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let revocations = arguments.revocations.as_ref().map(|path| {
        read_revocations(path)
            .with_context(|| format!("cannot read revocations from {}", path.display()))
    });
    let revocations = revocations.transpose()?.unwrap_or_default();
    let mut client = arguments.database.connect_deployed().await?;
    muster_postgres::migrate(&mut client).await?;
    let declaration =
        muster_server::declare_restore(&mut client, &revocations, arguments.skip_keys).await?;
    println!("declared a restore; revocations made again: {}", declaration.added_count);
    for (name, count) in declaration.skipped_counts {
        match count {
            Some(count) => println!("sequence {name} skipped {count} values"),
            None => eprintln!(
                "warning: sequence {name} may issue the keys of lost rows again; advance it with setval, \
                 or run this command as a role that may update it and read its tables"
            ),
        }
    }
    for name in declaration.unwatched_tables {
        eprintln!(
            "warning: table {name} is in use or has another owner, so its deletions are not recorded, and \
             replayed inserts into it will be reported as superseded"
        );
    }
    for retirement in declaration.undone_retirements {
        println!(
            "not retired again, because the backup has deployed it since: {} {}",
            retirement.name, retirement.retired_definition
        );
    }
    Ok(())
}

fn read_revocations(path: &Path) -> anyhow::Result<Vec<RevocationEntry>> {
    Ok(serde_json::from_str(std::fs::read_to_string(path)?.trim_start_matches('\u{feff}'))?)
}
