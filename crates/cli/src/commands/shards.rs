use crate::output::OutputArguments;

/// Assign the values of the shard claim to shards, and move them.
///
/// To move a key: fence it, copy its rows to the new shard, then assign it there.
#[derive(clap::Args)]
pub struct Arguments {
    /// The URL of each shard's database, in the same order every time. The first is shard 0.
    #[arg(long = "database-url", value_name = "URL", required = true)]
    database_urls: Vec<String>,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show which shard has each key.
    List(OutputArguments),
    /// Stop the writes of the key's devices. They keep working offline.
    Fence { key: String },
    /// Serve the key on a shard, and move its devices' write streams and rejections there.
    Assign { key: String, shard: usize },
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let urls = &arguments.database_urls;
    match arguments.action {
        Action::List(output) => {
            output.print_report(&muster_server::list_shard_keys(urls).await?, |output, keys| {
                writeln!(output, "KEY\tSHARD\tDEVICES\tSTATE")?;
                keys.iter().try_for_each(|key| {
                    let state = if key.is_fenced { "fenced" } else { "served" };
                    writeln!(
                        output,
                        "{}\t{}\t{}\t{state}",
                        key.key, key.shard_index, key.device_count
                    )
                })
            })?;
        }
        Action::Fence { key } => {
            muster_server::fence_shard_key(urls, &key).await?;
            println!("fenced key {key:?}");
        }
        Action::Assign { key, shard } => {
            muster_server::assign_shard_key(urls, &key, shard).await?;
            println!("shard {shard} serves key {key:?}");
        }
    }
    Ok(())
}
