//! The database argument of the operators' commands.

use futures_util::future::join_all;
use muster_postgres::Client;

#[derive(clap::Args)]
pub struct DatabaseArguments {
    /// The shard's PostgreSQL URL. With several hosts, the primary is used.
    #[arg(long, env = "MUSTER_DATABASE_URL", hide_env_values = true, value_name = "URL")]
    pub database_url: String,
}

impl DatabaseArguments {
    /// A command's success survives a failover, whatever the database's default.
    pub async fn connect(&self) -> anyhow::Result<Client> {
        let client = muster_postgres::connect(&self.database_url).await?;
        client.batch_execute("SET synchronous_commit = on").await?;
        Ok(client)
    }

    /// Connects, and fails unless `muster deploy` has prepared the database.
    pub async fn connect_deployed(&self) -> anyhow::Result<Client> {
        let client = self.connect().await?;
        let sql = "SELECT FROM pg_namespace WHERE nspname = 'muster'";
        let is_deployed = client.query_opt(sql, &[]).await?.is_some();
        anyhow::ensure!(is_deployed, "the database has no muster schema; run muster deploy");
        Ok(client)
    }
}

#[derive(clap::Args)]
pub struct ShardArguments {
    /// The PostgreSQL URL. With several hosts, the primary is used. Repeat it for each shard, as for `muster shards`.
    #[arg(long = "database-url", env = "MUSTER_DATABASE_URL", hide_env_values = true)]
    #[arg(value_name = "URL", required = true)]
    pub database_urls: Vec<String>,
}

impl ShardArguments {
    /// Runs `command` for all shards at once, so one that fails or is slow does not keep it from the others.
    pub async fn run_on_shards<T>(
        &self,
        command: impl AsyncFn(DatabaseArguments) -> anyhow::Result<T>,
    ) -> Vec<anyhow::Result<T>> {
        let shards =
            self.database_urls.iter().map(|url| DatabaseArguments { database_url: url.clone() });
        join_all(shards.map(|shard| command(shard))).await
    }
}

/// Returns the values of the shards that succeeded, with their indexes, and an error for the others. With
/// several shards, that is `summary` and a line for each.
pub fn split_results<T>(
    results: Vec<anyhow::Result<T>>,
    summary: &str,
) -> (Vec<(usize, T)>, anyhow::Result<()>) {
    let (shard_count, mut values, mut failures) = (results.len(), Vec::new(), String::new());
    for (shard_index, result) in results.into_iter().enumerate() {
        match result {
            Ok(value) => values.push((shard_index, value)),
            Err(error) if shard_count == 1 => return (values, Err(error)),
            Err(error) => failures += &format!("\n  shard {shard_index}: {error:#}"),
        }
    }
    (
        values,
        if failures.is_empty() { Ok(()) } else { Err(anyhow::anyhow!("{summary}:{failures}")) },
    )
}

pub const PARTIAL_CHANGE: &str = "the command has run on every shard except these, so run it again";
pub const PARTIAL_REPORT: &str = "the report lacks these shards";
