use crate::database::DatabaseArguments;

/// Print the SQL that gives a role the least privileges that nodes need.
///
/// Run it again after a deployment that uses another table.
#[derive(clap::Args)]
pub struct Arguments {
    /// The role in the nodes' database_url.
    #[arg(long)]
    role: String,
    #[command(flatten)]
    database: DatabaseArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.database.connect_deployed().await?;
    print!("{}", muster_postgres::create_grant_sql(&client, &arguments.role).await?);
    Ok(())
}
