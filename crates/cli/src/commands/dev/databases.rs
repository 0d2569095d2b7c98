//! Starts and seeds each shard's database, and deploys the application to it.

use std::path::Path;

use anyhow::{Context, ensure};
use muster_cluster::{ClusterOptions, DatabaseCluster, Failover, SeedOptions, seed_database};

use super::settings::DevelopmentSettings;
use super::{Arguments, run_concurrently};
use crate::application::{Application, compile_application};
use crate::decisions::DecisionArguments;

/// With one standby, a promoted server would have none, and could not commit.
const AUTOMATIC_FAILOVER_STANDBY_COUNT: usize = 2;

pub fn start_databases(
    arguments: &Arguments,
    data_directory: &Path,
) -> anyhow::Result<Vec<DatabaseCluster>> {
    // The name includes the shard count, because the count decides which rows a shard has.
    let get_directory = |index: u16, count: u16| match count {
        1 => data_directory.join("database"),
        _ => data_directory.join(format!("database{index}-of-{count}")),
    };
    for count in (1..=super::SHARD_COUNT_MAX).filter(|&count| count != arguments.shards) {
        ensure!(
            !DatabaseCluster::exists(&get_directory(0, count)),
            "{} was created with --shards {count}: use the same option, or another directory",
            data_directory.display()
        );
    }
    run_concurrently(0..arguments.shards, |index| {
        start_database(arguments, index, &get_directory(index, arguments.shards))
    })
}

fn start_database(
    arguments: &Arguments,
    shard_index: u16,
    directory: &Path,
) -> anyhow::Result<DatabaseCluster> {
    let seeded = if DatabaseCluster::exists(directory) {
        eprintln!("keeping the data in {}; delete it to seed again", directory.display());
        None
    } else {
        let mut options = SeedOptions {
            app_directory: arguments.app.clone(),
            variables: arguments.seed_variables.iter().cloned().collect(),
        };
        options.variables.insert("shard_index".to_owned(), shard_index.to_string());
        options.variables.insert("shard_count".to_owned(), arguments.shards.to_string());
        Some(seed_database(&options, &|line| eprintln!("{line}"))?)
    };
    let has_failover = arguments.standbys >= AUTOMATIC_FAILOVER_STANDBY_COUNT;
    let options = ClusterOptions {
        directory: Some(directory.to_owned()),
        standby_count: arguments.standbys,
        failover: if has_failover { Failover::Automatic } else { Failover::Manual },
        ..ClusterOptions::default()
    };
    eprintln!("starting PostgreSQL in {}", directory.display());
    Ok(DatabaseCluster::start(options, seeded.as_ref())?)
}

pub async fn deploy_to_shards(
    app_directory: &Path,
    settings: &DevelopmentSettings,
    database_urls: &[String],
) -> anyhow::Result<()> {
    let mut clients = Vec::new();
    for url in database_urls {
        let mut client = muster_postgres::connect(url).await?;
        let Application { catalog, access, layout_sql } =
            compile_application(&client, app_directory).await?;
        let decisions =
            DecisionArguments::retire_all().make_decisions(&client, &catalog, &access).await?;
        muster_postgres::deploy_with_decisions(&mut client, &catalog, &access, &decisions).await?;
        client.batch_execute(&layout_sql).await?;
        clients.push(client);
    }
    let Some(keys_sql) = &settings.shard_keys else { return Ok(()) };
    // A key that a shard already has stays there: it may have been moved since the seed.
    let mut assigned_keys: Vec<String> = Vec::new();
    for client in &clients {
        let rows = client.query("SELECT shard_key FROM muster.shard_keys", &[]).await?;
        assigned_keys.extend(rows.iter().map(|row| row.get(0)));
    }
    for (shard_index, client) in clients.iter().enumerate() {
        for row in client.query(keys_sql, &[]).await.context("the shard_keys query failed")? {
            let key: String = row.try_get(0).context("the shard_keys query must return text")?;
            if !assigned_keys.contains(&key) {
                muster_server::assign_shard_key(database_urls, &key, shard_index).await?;
            }
        }
    }
    Ok(())
}
