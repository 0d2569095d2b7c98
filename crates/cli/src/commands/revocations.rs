use crate::database::DatabaseArguments;

/// Print the revocations and the retired definitions as the JSON that `muster restore --revocations` reads.
///
/// Keep a current copy outside the database, because a restore undoes the newer revocations.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    database: DatabaseArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.database.connect_deployed().await?;
    println!("{:#}", serde_json::json!(muster_server::list_revocations(&client).await?));
    Ok(())
}
