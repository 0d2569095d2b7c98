//! Pushes generated backlogs to a seeded database with a synchronous standby, without devices or
//! views, and reports throughput, latency and the database's CPU time.
//!
//! `cargo run --release -p muster-postgres --example push_benchmark -- --help`

mod freshness;
mod standby;
#[path = "../support/mod.rs"]
mod support;
mod usage;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::Parser;
use futures_util::future::try_join_all;
use muster_cluster::{ClusterOptions, DatabaseCluster};
use muster_plan::{Catalog, Value};
use muster_postgres::{Client, Database, Mutation, Options, PushOutcome, PushRequest};
use muster_protocol::{DeviceId, StreamId};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio_util::sync::CancellationToken;

use self::freshness::{Freshness, measure_freshness};
use self::usage::{CpuTimes, read_own_cpu_time, sample_waits};

#[derive(Parser)]
struct Arguments {
    #[arg(value_parser = ["wicklow", "peer"])]
    app: String,
    #[arg(long, default_value_t = 4_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 1000)]
    devices: u64,
    /// The mean backlog.
    #[arg(long, default_value_t = 60)]
    backlog: usize,
    /// Draw each backlog from a lognormal distribution, up to 500.
    #[arg(long)]
    lognormal: bool,
    /// Devices per second; without it, all arrive at once.
    #[arg(long)]
    rate: Option<f64>,
    /// Each device pushes to one of this many nodes, at random.
    #[arg(long, default_value_t = 1)]
    nodes: usize,
    /// Push connections per node.
    #[arg(long, default_value_t = 8)]
    connections: usize,
    /// The most mutations in one transaction.
    #[arg(long, default_value_t = Options::new("").push_transaction_size_max)]
    transaction_size: usize,
    /// Make the depot the contention key, instead of the device.
    #[arg(long)]
    contend_by_depot: bool,
    /// The stream lag above which long backlogs wait.
    #[arg(long, default_value_t = 500)]
    lag_ms_max: u64,
    /// Do not wait for each commit's flush.
    #[arg(long)]
    pipelined_commits: bool,
    /// Each node requests a barrier at this interval, and times its return.
    #[arg(long, default_value_t = 50)]
    barrier_interval_ms: u64,
    /// Each node has a replication slot. By default the first relays its own to the others.
    #[arg(long)]
    own_slots: bool,
    /// The first node takes no pushes, and its connections close after this time.
    #[arg(long)]
    kill_after_ms: Option<u64>,
    /// Adds this to the round trip between the primary and the standby.
    #[arg(long)]
    standby_delay_ms: Option<u64>,
    /// A server setting, as NAME=VALUE.
    #[arg(long = "set")]
    settings: Vec<String>,
    /// The nodes have no connected devices, so they do not warm their connections.
    #[arg(long)]
    cold: bool,
    /// SQL that runs before the pushes, such as `UPDATE muster.mutations SET shared_functions = '[]'`.
    #[arg(long, default_value = "")]
    setup_sql: String,
    /// A query whose rows are printed at the end, such as one of `pg_stat_statements`.
    #[arg(long, default_value = "")]
    report_sql: String,
    /// The CPUs of the database, in the syntax of taskset.
    #[arg(long)]
    cpus: Option<String>,
}

#[tokio::main]
async fn main() -> Result<()> {
    tracing_subscriber::fmt().with_env_filter("error").init();
    let arguments = Arguments::parse();
    let app_directory = support::get_app_directory(&arguments.app);
    let seeded = support::seed_app(&app_directory, arguments.rows, arguments.devices)?;
    let cpu_affinity = arguments.cpus.clone();
    let settings = support::parse_settings(&arguments.settings)?;
    let options =
        ClusterOptions { standby_count: 1, cpu_affinity, settings, ..ClusterOptions::default() };
    let cluster = DatabaseCluster::start(options, Some(&seeded))?;
    let mut client = muster_postgres::connect(&cluster.get_url()).await?;
    let compilation = muster_catalog::check_application(&client, &app_directory).await?;
    let catalog = compilation.catalog.context("the application was refused")?;
    muster_postgres::deploy_catalog(&mut client, &catalog).await?;
    client.batch_execute(&arguments.setup_sql).await?;
    let requests = create_requests(&client, &catalog, &arguments).await?;
    let sql = "CREATE EXTENSION pg_prewarm;
        SELECT pg_prewarm(oid) FROM pg_class
        WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'i'); CHECKPOINT";
    client.batch_execute(sql).await?;
    if let Some(delay_ms) = arguments.standby_delay_ms {
        standby::delay_standby(&cluster, Duration::from_millis(delay_ms)).await?;
        // The standby reconnects, and this commit waits for it.
        tokio::time::sleep(Duration::from_millis(500)).await;
        client.batch_execute("SELECT pg_logical_emit_message(true, 'connected', '')").await?;
    }

    let (mut nodes, mut receivers) = (Vec::new(), Vec::new());
    for _ in 0..arguments.nodes {
        let options = Options {
            push_connection_count: arguments.connections,
            push_transaction_size_max: arguments.transaction_size,
            has_relay: !arguments.own_slots,
            has_pipelined_commits: arguments.pipelined_commits,
            push_stream_lag_max: Duration::from_millis(arguments.lag_ms_max),
            ..Options::new(&cluster.get_url())
        };
        let (database, mut events) = Database::open(options).await?;
        events.recv().await;
        nodes.push(database);
        receivers.push(events);
    }
    let sql = "SELECT FROM pg_replication_slots WHERE slot_type = 'logical'";
    while !arguments.own_slots && client.query(sql, &[]).await?.len() > 1 {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    if !arguments.cold {
        nodes.iter().for_each(|database| database.set_device_count(arguments.devices as usize));
        // A node warms one more session every 2 s.
        tokio::time::sleep(Duration::from_secs(2 * arguments.connections as u64 + 1)).await;
    }
    if let Some(delay_ms) = arguments.kill_after_ms {
        let database = nodes.remove(0);
        receivers.remove(0);
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            drop(database);
        });
    }
    let (stop, interval) =
        (CancellationToken::new(), Duration::from_millis(arguments.barrier_interval_ms));
    let probes = Vec::from_iter(nodes.iter().zip(receivers).map(|(database, events)| {
        tokio::spawn(measure_freshness(database.clone(), events, interval, stop.clone()))
    }));

    let mutation_count: usize = requests.iter().map(|request| request.mutations.len()).sum();
    let start_lsn: String =
        client.query_one("SELECT pg_current_wal_lsn()::text", &[]).await?.get(0);
    let lengths = Vec::from_iter(requests.iter().map(|request| request.mutations.len()));
    eprintln!("pushing {mutation_count} mutations");
    let start_cpu_times = CpuTimes::read(&client).await?;
    let start_node_time = read_own_cpu_time()?;
    let (start_time, start_cpu_seconds) = (Instant::now(), cluster.get_cpu_seconds());
    let pushes = requests.into_iter().enumerate().map(|(index, request)| {
        let delay = arguments.rate.map_or(0.0, |rate| index as f64 / rate);
        let database = nodes[index % nodes.len()].clone();
        tokio::spawn(push_backlog(database, request, start_time + Duration::from_secs_f64(delay)))
    });
    let mut waits = BTreeMap::new();
    let results = tokio::select! {
        results = try_join_all(pushes) => results?,
        result = sample_waits(&client, &mut waits) => return result,
    };
    let results: Vec<_> = results.into_iter().collect::<Result<_>>()?;
    let push_seconds = start_time.elapsed().as_secs_f64();
    stop.cancel();
    let freshness = Freshness::merge(try_join_all(probes).await?)?;
    let stream_seconds = start_time.elapsed().as_secs_f64();
    let cpu_seconds = cluster.get_cpu_seconds() - start_cpu_seconds;
    let node_time = read_own_cpu_time()?.saturating_sub(start_node_time);
    let cpu_times = CpuTimes::read(&client).await?;

    let (mut latencies, retry_counts): (Vec<_>, Vec<usize>) = results.into_iter().unzip();
    let short_latencies = latencies.iter().zip(lengths).filter(|&(_, length)| length <= 16);
    let short_latency_max = short_latencies.map(|(latency, _)| latency.as_millis()).max();
    latencies.sort();
    let get_percentile =
        |percent: usize| latencies[(latencies.len() - 1) * percent / 100].as_millis();
    let sql = "SELECT (SELECT sum(sequence)::bigint FROM muster.write_streams),
                      (SELECT count(*) FROM muster.rejections),
                      (pg_current_wal_lsn() - $1::text::pg_lsn)::float8,
                      (SELECT coalesce(bit_xor(hashtext(concat_ws(' ', subject, sequence, code, reason))), 0)
                       FROM muster.rejections)";
    let row = client.query_one(sql, &[&start_lsn]).await?;
    anyhow::ensure!(row.get::<_, i64>(0) == mutation_count as i64, "not all were decided");
    println!(
        "{:.0} mutations/s, stream {:.0} ms behind, {:.0} us CPU and {:.0} B WAL each, \
         latency p50 {} p99 {} ms (backlogs up to 16: max {}), {} rejected, {} retries",
        mutation_count as f64 / push_seconds,
        1e3 * (stream_seconds - push_seconds),
        1e6 * cpu_seconds / mutation_count as f64,
        row.get::<_, f64>(2) / mutation_count as f64,
        get_percentile(50),
        get_percentile(99),
        short_latency_max.unwrap_or(0),
        row.get::<_, i64>(1),
        retry_counts.iter().sum::<usize>(),
    );
    // Runs of one backlog must agree on these, whatever the other arguments are.
    let row_count: usize = freshness.transactions.iter().map(|&(_, row_count)| row_count).sum();
    println!("outcome: {row_count} rows changed, rejections' hash {:08x}", row.get::<_, i32>(3));
    let stages = cpu_times.sum_by_stage(&start_cpu_times).into_iter().map(|(stage, time)| {
        format!("{stage} {:.1}", 1e6 * time.as_secs_f64() / mutation_count as f64)
    });
    println!("primary's us per mutation: {}", Vec::from_iter(stages).join(", "));
    println!(
        "nodes: {:.1} us per mutation, {freshness}",
        1e6 * node_time.as_secs_f64() / mutation_count as f64
    );
    let sample_count: usize = waits.values().sum();
    let shares = (waits.iter().filter(|&(_, count)| 50 * count >= sample_count))
        .map(|(event, count)| format!("{event} {}%", 100 * count / sample_count));
    println!("time of the pushes: {}", Vec::from_iter(shares).join(", "));
    for message in client.simple_query(&arguments.report_sql).await? {
        if let tokio_postgres::SimpleQueryMessage::Row(row) = message {
            let texts = (0..row.len()).map(|index| row.get(index).unwrap_or_default());
            println!("{}", Vec::from_iter(texts).join(" | "));
        }
    }
    Ok(())
}

/// Returns the time from `arrival_time` until the backlog was committed, and the retries.
async fn push_backlog(
    database: Database,
    request: PushRequest,
    arrival_time: Instant,
) -> Result<(Duration, usize)> {
    tokio::time::sleep_until(arrival_time.into()).await;
    for retry_count in 0..100 {
        match database.push(request.clone()).await {
            PushOutcome::Committed(_) => return Ok((arrival_time.elapsed(), retry_count)),
            outcome @ (PushOutcome::Behind(_) | PushOutcome::OtherEpoch(_)) => {
                bail!("the push was refused: {outcome:?}")
            }
            PushOutcome::Retry(_) | PushOutcome::Waiting { .. } => {
                tokio::time::sleep(Duration::from_millis(100)).await
            }
        }
    }
    bail!("the push of {} keeps failing", request.subject)
}

/// One push per device, in random order. The application's SQL lists each device's mutations.
async fn create_requests(
    client: &Client,
    catalog: &Catalog,
    arguments: &Arguments,
) -> Result<Vec<PushRequest>> {
    const BACKLOG_MAX: usize = 500;
    let sql = match arguments.app.as_str() {
        "wicklow" => include_str!("wicklow.sql"),
        _ => include_str!("peer.sql"),
    };
    let length_max = if arguments.lognormal { BACKLOG_MAX } else { arguments.backlog };
    let mut requests = BTreeMap::new();
    for row in client.query(sql, &[&(length_max as i32)]).await? {
        let (device_index, depot_id): (i64, i64) = (row.get(0), row.get(1));
        let plan = catalog.find_mutation(row.get(2)).context("unknown mutation")?.clone();
        let values: serde_json::Value = row.get(3);
        let parameters = (plan.parameters.iter())
            .map(|parameter| Value::from_json(&parameter.value_type, &values[&*parameter.name]))
            .collect::<Result<_, _>>()?;
        let id = u128::from(device_index.unsigned_abs()).to_be_bytes();
        let request = requests.entry(device_index).or_insert_with(|| PushRequest {
            subject: device_index.to_string().into(),
            device_id: DeviceId(id),
            contention_key: if arguments.contend_by_depot { depot_id } else { device_index }
                .unsigned_abs(),
            stream_id: StreamId(id),
            first_sequence: 1,
            ..PushRequest::default()
        });
        request.mutations.push(Mutation::Run { plan, parameters });
    }
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    let mut requests = Vec::from_iter(requests.into_values());
    requests.shuffle(&mut random);
    for request in &mut requests {
        // The sum of 12 uniform values is close to normal, with mean 6 and variance 1.
        let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
        let factor = if arguments.lognormal { (normal - 0.5).exp() } else { 1.0 };
        request
            .mutations
            .truncate(((arguments.backlog as f64 * factor) as usize).clamp(1, length_max));
    }
    Ok(requests)
}
