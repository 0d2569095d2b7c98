use std::io::Write;
use std::path::PathBuf;

use anyhow::{bail, ensure};
use futures_util::future::join_all;
use muster_plan::DefinitionId;
use muster_postgres::{Client, Decision};

use crate::application::{Application, compile_application, describe_catalog};
use crate::database::{DatabaseArguments, PARTIAL_CHANGE, ShardArguments, split_results};
use crate::decisions::DecisionArguments;

const REFUSAL: &str = "nothing is deployed, because of these shards";

/// Compile an application and make it the newest catalog.
///
/// Running nodes load it within seconds. Earlier catalogs keep working until `muster retire`.
/// If a definition is removed, loses a column or changes its predicate, say whether to keep or to
/// retire its old version. With several shards, it changes none unless all accept the application.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that holds queries.sql, mutations.sql and access.conf.
    #[arg(value_name = "APP")]
    app_directory: PathBuf,
    #[command(flatten)]
    shards: ShardArguments,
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

/// A deployment that is checked against one shard.
struct Deployment {
    client: Client,
    application: Application,
    decisions: Vec<(DefinitionId, Decision)>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    ensure!(
        arguments.shards.database_urls.len() == 1
            || !arguments.print_sql && !arguments.print_subscriber_sql,
        "a script is for one shard, so give one --database-url"
    );
    let results = arguments
        .shards
        .run_on_shards(async |shard| prepare_deployment(&arguments, shard).await)
        .await;
    let (deployments, result) = split_results(results, REFUSAL);
    result?;
    let mut deployments = Vec::from_iter(deployments.into_iter().map(|(_, item)| item));
    let descriptions = Vec::from_iter(
        deployments.iter().map(|deployment| describe_catalog(&deployment.application.catalog)),
    );
    if let Some(index) = descriptions.iter().position(|description| *description != descriptions[0])
    {
        bail!(
            "nothing is deployed, because the schemas of shards 0 and {index} give different catalogs"
        );
    }
    if arguments.print_sql || arguments.print_subscriber_sql {
        let sql = create_script(&arguments, &mut deployments[0]).await?;
        return Ok(std::io::stdout().write_all(sql.as_bytes())?);
    }
    if deployments.len() > 1 {
        let trials =
            deployments.iter_mut().map(|deployment| try_deployment(&arguments, deployment));
        split_results(join_all(trials).await, REFUSAL).1?;
    }
    let results =
        join_all(deployments.iter_mut().map(|deployment| apply_deployment(&arguments, deployment)))
            .await;
    split_results(results, PARTIAL_CHANGE).1?;
    println!("deployed {}", descriptions[0]);
    Ok(())
}

async fn prepare_deployment(
    arguments: &Arguments,
    shard: DatabaseArguments,
) -> anyhow::Result<Deployment> {
    let client = shard.connect().await?;
    let application = compile_application(&client, &arguments.app_directory).await?;
    let Application { catalog, access, .. } = &application;
    muster_postgres::pin_catalogs(&client, catalog).await?;
    let decisions = match arguments.print_subscriber_sql {
        true => Vec::new(),
        false => arguments.decisions.make_decisions(&client, catalog, access).await?,
    };
    Ok(Deployment { client, application, decisions })
}

async fn create_script(
    arguments: &Arguments,
    deployment: &mut Deployment,
) -> anyhow::Result<String> {
    let Deployment { client, application: Application { catalog, access, layout_sql }, decisions } =
        deployment;
    if arguments.print_subscriber_sql {
        return Ok(muster_postgres::create_subscriber_sql(client).await?);
    }
    muster_postgres::check_subscribers(client, &arguments.prepared_publications).await?;
    Ok(muster_postgres::create_deployment_sql(client, catalog, access, decisions).await?
        + layout_sql)
}

async fn try_deployment(arguments: &Arguments, deployment: &mut Deployment) -> anyhow::Result<()> {
    let Deployment { client, application: Application { catalog, access, .. }, decisions } =
        deployment;
    muster_postgres::check_subscribers(client, &arguments.prepared_publications).await?;
    Ok(muster_postgres::try_deployment(client, catalog, access, decisions).await?)
}

async fn apply_deployment(
    arguments: &Arguments,
    deployment: &mut Deployment,
) -> anyhow::Result<()> {
    let Deployment { client, application: Application { catalog, access, layout_sql }, decisions } =
        deployment;
    muster_postgres::migrate_with_subscribers(
        client,
        &arguments.prepared_publications,
        Some(catalog),
    )
    .await?;
    muster_postgres::deploy_with_decisions(client, catalog, access, decisions).await?;
    client.batch_execute(layout_sql).await.map_err(muster_postgres::Error::from)?;
    // A backup from before the first node's start has no other mark that dates its rows.
    if let Err(error) =
        client.batch_execute("SET lock_timeout = '1s'; SELECT muster.mark_clock()").await
    {
        tracing::debug!(%error, "cannot mark the clock");
    }
    Ok(())
}
