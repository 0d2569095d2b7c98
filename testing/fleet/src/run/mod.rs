//! `muster-sim machine` runs one machine's roles of a plan. `muster-sim run` is the plan in which
//! one machine has all roles.

mod archive;
mod blocking;
mod check;
mod convergence;
mod database;
mod exchange;
mod faults;
mod hosts;
mod machine;
mod member;
mod nodes;
mod phases;
mod plan;
mod servers;
mod shards;

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
pub use database::{SeedArguments, run_seed};
use exchange::Exchange;
use machine::Machine;
use plan::{CpuLists, Plan};

use crate::roles::TestFault;
use crate::workload::WorkloadArguments;

const DEFAULT_PORT: u16 = 7_400;
/// Keeps the secret off the command line, which other users can read.
const SECRET_VARIABLE: &str = "MUSTER_SIM_SECRET";

#[derive(Debug, clap::Args)]
pub struct RunOptions {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// Receives the report as JSON.
    #[arg(long)]
    report: Option<PathBuf>,
    /// Keeps the logs of the devices and nodes in this new or empty directory.
    #[arg(long)]
    output_directory: Option<PathBuf>,
    /// Holds the databases and stores during the run.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    data_directory: PathBuf,
    /// Switches on a deliberate bug, which the checker must catch. Repeat it for several.
    #[arg(long = "test-fault", value_parser = TestFault::parse_argument)]
    test_faults: Vec<TestFault>,
}

#[derive(Debug, clap::Args)]
pub struct RunArguments {
    #[command(flatten)]
    options: RunOptions,
    /// Defaults to 1 up to 1,000 devices, and to 250 beyond.
    #[arg(long)]
    devices_per_process: Option<NonZeroU32>,
    /// Pins all nodes to these CPUs, such as `0-3,8`.
    #[arg(long)]
    node_cpus: Option<String>,
    /// Pins all PostgreSQL servers to these CPUs.
    #[arg(long)]
    database_cpus: Option<String>,
    /// Pins the devices and the dispatcher to these CPUs.
    #[arg(long)]
    device_cpus: Option<String>,
}

#[derive(Debug, clap::Args)]
pub struct MachineArguments {
    #[command(flatten)]
    options: RunOptions,
    /// The file that lists the machines of one shard, with their roles.
    #[arg(long)]
    plan: PathBuf,
    /// The HOST or HOST:PORT of each machine, in the plan's order and shard after shard, separated
    /// by commas. The default port is 7400.
    #[arg(long, required = true, value_delimiter = ',')]
    hosts: Vec<String>,
    /// This machine's index in `--hosts`. Machine 0 writes the report.
    #[arg(long)]
    index: usize,
}

pub fn print_progress(text: &str) {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    eprintln!("{:7.1} s {text}", START.elapsed().as_secs_f64());
}

pub async fn run_workload(arguments: RunArguments) -> Result<()> {
    let RunArguments { options, devices_per_process, node_cpus, database_cpus, device_cpus } =
        arguments;
    let workload = options.workload.load_workload()?;
    let nodes = Vec::from_iter(node_cpus);
    let cpus = CpuLists { database: database_cpus, nodes, devices: device_cpus };
    let plan = Plan { devices_per_process, ..Plan::create_for_one_machine(&workload, cpus) };
    let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0);
    let exchange = Exchange::open(vec![address], 0, &rand::random::<u128>().to_string()).await?;
    Machine::create(options, workload, plan, 0, exchange)?.run_plan().await
}

pub async fn run_machine(arguments: MachineArguments) -> Result<()> {
    let MachineArguments { options, plan, hosts, index } = arguments;
    let workload = options.workload.load_workload()?;
    let plan = Plan::load(&plan, &workload)?;
    let (host_count, expected_count) = (hosts.len(), plan.machines.len());
    ensure!(
        host_count == expected_count,
        "--hosts has {host_count} entries, but the plan and server.shards need {expected_count}"
    );
    ensure!(index < host_count, "--index {index} is not below {host_count}, the count of --hosts");
    let secret = (std::env::var(SECRET_VARIABLE).ok().filter(|secret| !secret.is_empty()))
        .with_context(|| {
            format!("set {SECRET_VARIABLE} to the same random text on all machines")
        })?;
    let addresses = hosts.iter().map(|host| resolve_host(host)).collect::<Result<_>>()?;
    let exchange = Exchange::open(addresses, index, &secret).await?;
    Machine::create(options, workload, plan, index, exchange)?.run_plan().await
}

fn resolve_host(host: &str) -> Result<SocketAddrV4> {
    let addresses = match host.contains(':') {
        true => host.to_socket_addrs(),
        false => (host, DEFAULT_PORT).to_socket_addrs(),
    };
    let mut addresses = addresses.with_context(|| format!("--hosts: cannot resolve {host}"))?;
    let address = addresses.find_map(|address| match address {
        SocketAddr::V4(address) => Some(address),
        SocketAddr::V6(_) => None,
    });
    address.with_context(|| format!("--hosts: {host} has no IPv4 address"))
}
