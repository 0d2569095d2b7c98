use std::io::Write;

use crate::application::{Application, ApplicationArguments, describe_catalog};
use crate::decisions::DecisionArguments;

/// Compile an application and make it the newest catalog.
///
/// Running nodes load it within seconds. Earlier catalogs keep working until `muster retire`.
/// If a definition is removed, loses a column or changes its predicate, say whether to keep or to
/// retire its old version.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    application: ApplicationArguments,
    #[command(flatten)]
    decisions: DecisionArguments,
    /// Print the SQL script of the deployment instead of running it.
    #[arg(long)]
    print_sql: bool,
    /// Print the SQL script that creates Muster's tables on a subscriber of a publication FOR ALL
    /// TABLES, and change nothing.
    #[arg(long, conflicts_with = "print_sql")]
    print_subscriber_sql: bool,
    /// A publication FOR ALL TABLES whose subscribers have run that script. Repeat it for each.
    #[arg(long = "prepared-publication", value_name = "NAME")]
    prepared_publications: Vec<String>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (Application { catalog, access }, mut client) = arguments.application.compile().await?;
    if arguments.print_subscriber_sql {
        let sql = muster_postgres::create_subscriber_sql(&mut client).await?;
        std::io::stdout().write_all(sql.as_bytes())?;
        return Ok(());
    }
    let decisions = arguments.decisions.make_decisions(&client, &catalog, &access).await?;
    if arguments.print_sql {
        muster_postgres::check_subscribers(&client, &arguments.prepared_publications).await?;
        let sql =
            muster_postgres::create_deployment_sql(&client, &catalog, &access, &decisions).await?;
        std::io::stdout().write_all(sql.as_bytes())?;
    } else {
        muster_postgres::migrate_with_subscribers(
            &mut client,
            &arguments.prepared_publications,
            Some(&catalog),
        )
        .await?;
        muster_postgres::deploy_with_decisions(&mut client, &catalog, &access, &decisions).await?;
        // A backup from before the first node's start has no other mark that dates its rows.
        if let Err(error) =
            client.batch_execute("SET lock_timeout = '1s'; SELECT muster.mark_clock()").await
        {
            tracing::debug!(%error, "cannot mark the clock");
        }
        println!("deployed {}", describe_catalog(&catalog));
    }
    Ok(())
}
