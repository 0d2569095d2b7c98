use std::io::Write;

use crate::application::{ApplicationArguments, describe_catalog};

/// Compile an application and make it the newest catalog.
///
/// Running nodes load it within seconds. Earlier catalogs keep working until `muster retire`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    application: ApplicationArguments,
    /// Print the SQL script of the deployment instead of running it.
    #[arg(long)]
    print_sql: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (catalog, mut client) = arguments.application.compile().await?;
    if arguments.print_sql {
        let sql = muster_postgres::create_deployment_sql(&client, &catalog).await?;
        std::io::stdout().write_all(sql.as_bytes())?;
    } else {
        muster_postgres::deploy_catalog(&mut client, &catalog).await?;
        println!("deployed {}", describe_catalog(&catalog));
    }
    Ok(())
}
