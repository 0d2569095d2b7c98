use std::io::Write;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use muster_server::MoveOptions;

use crate::output::OutputArguments;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// Assign the values of the shard claim to shards, and move them.
#[derive(clap::Args)]
pub struct Arguments {
    /// The URL of each shard's database, in the same order every time. The first is shard 0.
    #[arg(long = "database-url", value_name = "URL", required = true)]
    database_urls: Vec<String>,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Args)]
struct MoveArguments {
    key: String,
    /// How many seconds to retry after a database has become unavailable.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    retry_s: u64,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show which shard has each key.
    List(OutputArguments),
    /// Move a key with its rows and devices while they are written, or continue an interrupted move.
    ///
    /// The deployed shards.toml says which rows have the key. The old shard keeps them until `purge`, and refuses their changes.
    Move {
        #[command(flatten)]
        arguments: MoveArguments,
        shard: usize,
    },
    /// End a move that has not switched, and delete its copy.
    Cancel(MoveArguments),
    /// Delete the rows that a finished move has left on the old shard. Back the new shard up first.
    Purge {
        #[command(flatten)]
        arguments: MoveArguments,
        /// Also delete the rows that are not proven to have moved unchanged. They may be the only copy.
        #[arg(long)]
        discard_unproven_rows: bool,
    },
    /// Stop the writes of the key's devices. They keep working offline.
    Fence { key: String },
    /// Serve the key on a shard, and move its devices' write streams and rejections there. It copies attachments, but no rows.
    Assign { key: String, shard: usize },
}

impl MoveArguments {
    fn create_options<'a>(
        &'a self,
        urls: &'a [String],
        report_progress: &'a (dyn Fn(&str, &str) + Sync),
    ) -> MoveOptions<'a> {
        MoveOptions {
            urls,
            key: &self.key,
            retry_timeout: Duration::from_secs(self.retry_s),
            report_progress,
        }
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let urls = &arguments.database_urls;
    let last_line = Mutex::new(None::<(String, Instant)>);
    let report_progress = |step: &str, details: &str| {
        let mut last_line = last_line.lock().unwrap();
        if last_line.as_ref().is_none_or(|(candidate, time)| {
            candidate != step || time.elapsed() >= PROGRESS_INTERVAL
        }) {
            *last_line = Some((step.to_owned(), Instant::now()));
            let _ = writeln!(std::io::stderr(), "{step} {details}");
        }
    };
    match &arguments.action {
        Action::Move { arguments, shard } => {
            muster_server::move_shard_key(arguments.create_options(urls, &report_progress), *shard)
                .await?;
            println!("shard {shard} serves key {:?}", arguments.key);
        }
        Action::Cancel(arguments) => {
            muster_server::cancel_key_move(arguments.create_options(urls, &report_progress))
                .await?;
            println!("cancelled the move of key {:?}", arguments.key);
        }
        Action::Purge { arguments, discard_unproven_rows } => {
            let row_count = muster_server::purge_shard_key(
                arguments.create_options(urls, &report_progress),
                *discard_unproven_rows,
            )
            .await?;
            println!("deleted {row_count} former rows of key {:?}", arguments.key);
        }
        Action::List(output) => {
            output.print_report(&muster_server::list_shard_keys(urls).await?, |output, keys| {
                writeln!(output, "KEY\tSHARD\tDEVICES\tSTATE")?;
                keys.iter().try_for_each(|key| {
                    let state = match (key.move_state.as_deref(), key.is_fenced) {
                        (Some("finished"), _) => "moved away, not purged".to_owned(),
                        (Some(state), _) => format!("moving: {state}"),
                        (None, true) => "fenced".to_owned(),
                        (None, false) => "served".to_owned(),
                    };
                    writeln!(
                        output,
                        "{}\t{}\t{}\t{state}",
                        key.key, key.shard_index, key.device_count
                    )
                })
            })?;
        }
        Action::Fence { key } => {
            muster_server::fence_shard_key(urls, key).await?;
            println!("fenced key {key:?}");
        }
        Action::Assign { key, shard } => {
            muster_server::assign_shard_key(urls, key, *shard).await?;
            println!("shard {shard} serves key {key:?}");
        }
    }
    Ok(())
}
