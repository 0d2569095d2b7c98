//! The `node` role.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use muster_server::DevelopmentCredentials;

use super::{DatabaseUrls, TestFault};
use crate::metrics::{MetricsWriter, Role};
use crate::script::Simulation;
use crate::thread_faults::create_hook;
use crate::workload::WorkloadArguments;

const USAGE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, clap::Args)]
pub struct NodeArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    #[command(flatten)]
    databases: DatabaseUrls,
    #[arg(long, default_value_t = 0)]
    shard: usize,
    /// The address for devices.
    #[arg(long)]
    listen: SocketAddr,
    /// The URL at which devices reach this node, if it is not `wss://LISTEN`.
    #[arg(long)]
    public_url: Option<String>,
    /// The address for `/ready` and `/metrics`.
    #[arg(long)]
    admin_listen: Option<SocketAddr>,
    /// The port of the relay, with `server.has_relay`; 0 is any free one.
    #[arg(long, default_value_t = 0)]
    relay_port: u16,
    #[arg(long)]
    credentials_directory: PathBuf,
    #[arg(long)]
    data_directory: PathBuf,
    /// Receives the metrics.
    #[arg(long)]
    output_directory: PathBuf,
    #[arg(long = "test-fault", value_parser = TestFault::parse_argument)]
    test_faults: Vec<TestFault>,
}

pub async fn run_node(arguments: NodeArguments, shutdown: impl Future<Output = ()>) -> Result<()> {
    let workload = arguments.workload.load_workload()?;
    let simulation = Simulation::load(&arguments.workload.find_app_directory(&workload)?)?;
    let database_url =
        arguments.databases.urls.get(arguments.shard).context("--shard has no --database-url")?;
    let credentials = DevelopmentCredentials::load(&arguments.credentials_directory)?;
    let mut config = credentials.create_config(database_url, arguments.listen, true);
    config.public_url = arguments.public_url;
    config.admin_listen = arguments.admin_listen;
    config.relay_listen = Some((arguments.listen.ip(), arguments.relay_port).into());
    if workload.faults.iter().any(|fault| fault.action.is_thread_fault()) {
        config.step_hook = Some(create_hook(&arguments.data_directory));
    }
    config.data_directory = Some(arguments.data_directory);
    config.limits = workload.server.limits.try_into().context("invalid server.limits")?;
    config.limits.relay = workload.server.has_relay;
    config.routing.affinity_claim = simulation.affinity_claim;
    config.routing.contention_claim = simulation.contention_claim;
    if arguments.databases.urls.len() > 1 && simulation.shard_claim.is_some() {
        config.routing.shard_claim = simulation.shard_claim;
        config.routing.shard_database_urls = arguments.databases.urls;
    }
    #[cfg(feature = "test-faults")]
    {
        let has_fault = |fault| arguments.test_faults.contains(&fault);
        // A device with empty lists cannot write a backlog, so with cold views this begins at the restart.
        let marker_path =
            arguments.output_directory.join(format!("{}.started", arguments.listen.port()));
        config.faults.send_unready_view_as_empty = has_fault(TestFault::UnreadyViewAsEmpty)
            && (workload.server.views != crate::workload::Views::Cold
                || std::fs::File::create_new(marker_path).is_err());
        config.faults.skip_deduplication = has_fault(TestFault::SkipDeduplication);
    }

    let metrics = MetricsWriter::create(&arguments.output_directory, "node")?;
    metrics.sample_own_usage(Role::Node, 0, USAGE_INTERVAL);
    Ok(muster_server::run(config, shutdown).await?)
}
