//! The database argument of the operators' commands.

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
