use std::path::PathBuf;

use muster_server::Config;

/// Run one node.
///
/// Environment variables override the file: MUSTER_DATABASE_URL sets `database_url`, and
/// MUSTER_AUTH__ISSUER sets `issuer` in `[auth]`. SIGTERM drains the node.
#[derive(clap::Args)]
pub struct Arguments {
    /// The TOML configuration file.
    #[arg(long, env = "MUSTER_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = Config::load(arguments.config.as_deref())?;
    Ok(muster_server::run(config, crate::signals::listen_for_termination()?).await?)
}
