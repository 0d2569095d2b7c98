//! The seeded databases, and the shards that have all their servers on one machine.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use muster_checker::log::get_time_us;
use muster_cluster::{ClusterOptions, DatabaseCluster, Failover, SeedOptions, SeededDatabase};
use muster_plan::quote_identifier;
use muster_server::{LAYOUT_FILE, create_layout_sql};
use tokio::task::spawn_blocking;

use super::blocking::Blocking;
use crate::link::{Link, Proxies};
use crate::metrics::{Metric, MetricsWriter, Role, Usage};
use crate::script::Simulation;
use crate::workload::{Workload, WorkloadArguments};

const USAGE_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Args)]
pub struct SeedArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    #[arg(long, default_value_t = 0)]
    shard: u32,
}

/// One shard's servers.
pub struct Database {
    pub servers: Blocking<DatabaseCluster>,
    pub shard: u32,
    pub url: String,
    /// Carries the replication to all standbys, if [`Workload::needs_standby_link`].
    pub standby_link: Link,
    _proxies: Proxies,
}

pub async fn run_seed(arguments: SeedArguments) -> Result<()> {
    let workload = arguments.workload.load_workload()?;
    let app_directory = arguments.workload.find_app_directory(&workload)?;
    let seeded = seed_shard(&workload, &app_directory, arguments.shard).await?;
    println!("{}", seeded.get_data_directory().display());
    Ok(())
}

pub fn create_seed_options(workload: &Workload, app_directory: &Path, shard: u32) -> SeedOptions {
    let dataset = &workload.dataset;
    let variables = [
        ("rows", dataset.rows.to_string()),
        ("devices", dataset.seeded_devices.unwrap_or(dataset.devices).to_string()),
        ("regions", workload.get_region_count().to_string()),
        ("depot_size_zipf", dataset.depot_size_zipf.to_string()),
        ("seed", dataset.seed.unwrap_or(workload.seed).to_string()),
        ("shard_index", shard.to_string()),
        ("shard_count", dataset.seeded_shards.unwrap_or(workload.server.shards).to_string()),
    ];
    SeedOptions {
        app_directory: app_directory.to_owned(),
        variables: variables.into_iter().map(|(name, value)| (name.to_owned(), value)).collect(),
    }
}

pub async fn seed_shard(
    workload: &Workload,
    app_directory: &Path,
    shard: u32,
) -> Result<SeededDatabase> {
    ensure!(shard < workload.server.shards, "--shard must be below server.shards");
    let options = create_seed_options(workload, app_directory, shard);
    let seed =
        move || muster_cluster::seed_database(&options, &|line| eprintln!("          {line}"));
    Ok(spawn_blocking(seed).await??)
}

impl Database {
    /// Starts the workload's servers from the seed, and deploys the application.
    pub async fn start(
        workload: &Workload,
        app_directory: &Path,
        shard: u32,
        options: ClusterOptions,
        metrics: &MetricsWriter,
    ) -> Result<Self> {
        let options = ClusterOptions {
            standby_count: workload.get_standby_count() as usize,
            settings: workload.server.database_settings.clone().into_iter().collect(),
            failover: if workload.has_database_failure() {
                Failover::Automatic
            } else {
                Failover::Manual
            },
            ..options
        };
        let database = Self::start_from_seed(workload, app_directory, shard, options).await?;
        deploy_application(&database.url, workload, app_directory, metrics).await?;
        if workload.has_database_failure() {
            let copy = |servers: &mut _| Ok(muster_checker::copy_recording_to_standbys(servers));
            database.servers.control(copy).await??;
        }
        Ok(database)
    }

    pub async fn start_from_seed(
        workload: &Workload,
        app_directory: &Path,
        shard: u32,
        options: ClusterOptions,
    ) -> Result<Self> {
        let seeded = seed_shard(workload, app_directory, shard).await?;
        let standby_link = Link::between_servers(workload.server.standby_round_trip_ms);
        let link = (options.standby_count > 0 && workload.needs_standby_link())
            .then(|| standby_link.clone());
        let start_cluster = move || {
            let (mut proxies, address) = (Proxies::default(), options.listen_address);
            let add_proxy = |port| {
                link.as_ref().map_or(Ok(port), |link| proxies.add_proxy(link, address, port))
            };
            DatabaseCluster::start_with_proxies(options, Some(&seeded), add_proxy)
                .map(|cluster| (cluster, proxies))
        };
        let (cluster, _proxies) = spawn_blocking(start_cluster).await??;
        let (url, servers) = (cluster.get_url(), Blocking::new(cluster));
        Ok(Self { url, shard, servers, standby_link, _proxies })
    }

    /// Records the CPU time of all servers, standbys included. Returns only on failure.
    pub async fn sample_usage(&self, metrics: &MetricsWriter) -> Result<()> {
        sample_database_usage(metrics, || {
            self.servers.control(|cluster| Ok((cluster.get_cpu_seconds(), get_time_us())))
        })
        .await
    }
}

/// `measure` returns the CPU seconds so far and the time of that reading. Returns only on failure.
pub async fn sample_database_usage<F: Future<Output = Result<(f64, u64)>>>(
    metrics: &MetricsWriter,
    measure: impl Fn() -> F,
) -> Result<()> {
    let series = rand::random();
    let mut cpu_s = 0.0_f64;
    loop {
        let (measured_cpu_s, time_us) = measure().await?;
        // The reading drops to 0 if an operator kills the server.
        cpu_s = cpu_s.max(measured_cpu_s);
        let role = Role::Database;
        let usage = Usage { role, series, time_us, cpu_s, rss_bytes: 0, device_count: 0 };
        metrics.append(&Metric::Usage(usage))?;
        tokio::time::sleep(USAGE_INTERVAL).await;
    }
}

/// Deploys the catalog, and starts the checker's recording.
pub async fn deploy_application(
    url: &str,
    workload: &Workload,
    app_directory: &Path,
    metrics: &MetricsWriter,
) -> Result<()> {
    let mut client = muster_postgres::connect(url).await?;
    let compilation = muster_catalog::check_application(&client, app_directory).await?;
    let catalog = compilation.catalog.with_context(|| {
        let lines = compilation.diagnostics.iter().map(ToString::to_string);
        format!("the application is refused:\n{}", Vec::from_iter(lines).join("\n"))
    })?;
    Simulation::load(app_directory)?.validate(&catalog)?;
    metrics.append(&Metric::TableRows(count_table_rows(&client).await?))?;
    muster_postgres::deploy_catalog(&mut client, &catalog).await?;
    if workload.key_move.is_some() {
        let layout = std::fs::read_to_string(app_directory.join(LAYOUT_FILE))
            .with_context(|| format!("key_move needs the application's {LAYOUT_FILE}"))?;
        client.batch_execute(&create_layout_sql(&layout)?).await?;
    }
    if workload.server.ignores_shared_transactions {
        client.batch_execute("UPDATE muster.mutations SET shared_functions = '[]'").await?;
    }
    Ok(muster_checker::start_recording(url).await?)
}

async fn count_table_rows(client: &muster_postgres::Client) -> Result<BTreeMap<String, u64>> {
    let sql =
        "SELECT schemaname::text, relname::text, relid::regclass::text FROM pg_stat_user_tables
               WHERE schemaname NOT IN ('muster', 'simulation')";
    let mut counts = BTreeMap::new();
    for table in client.query(sql, &[]).await? {
        let [schema, name] = [0, 1].map(|index| quote_identifier(table.get(index)));
        let row =
            client.query_one(&format!("SELECT count(*) FROM ONLY {schema}.{name}"), &[]).await?;
        counts.insert(table.get(2), row.get::<_, i64>(0) as u64);
    }
    Ok(counts)
}
