//! The database servers and the nodes of one machine.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use muster_cluster::ClusterOptions;

use super::database::Database;
use super::member::SeparateServer;
use super::nodes::Node;
use super::{Machine, print_progress};
use crate::metrics::MetricsWriter;
use crate::schedule::ScheduleReceiver;

/// How long the database servers have to rejoin after the last fault.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(300);
const NODE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Invariant: every process stops when this is dropped, the nodes first.
#[derive(Default)]
pub struct Servers {
    pub nodes: Vec<Node>,
    /// The shards that have all their database servers on this machine.
    pub databases: Vec<Database>,
    pub separate_server: Option<SeparateServer>,
    /// Of every shard, wherever it runs.
    pub database_urls: Vec<String>,
}

impl Servers {
    /// Returns when the databases of all machines are ready.
    pub async fn start_databases(machine: &Machine) -> Result<Self> {
        let Machine { workload, app_directory, metrics, .. } = machine;
        let (roles, mut servers) = (machine.get_roles(), Self::default());
        let server_count = workload.server.shards * (1 + workload.get_standby_count());
        print_progress(&format!(
            "starting {server_count} PostgreSQL servers with {} rows of {}",
            workload.dataset.rows, workload.app
        ));
        if machine.plan.has_separate_servers() {
            servers.separate_server = SeparateServer::start(machine).await?;
            if machine.get_checker_index().is_some() {
                machine.obtain_seed_archive().await?;
            }
        } else if !roles.database_servers.is_empty() {
            let databases = roles.shards.clone().map(|shard| {
                let options = ClusterOptions {
                    directory: Some(machine.get_data_directory().join(format!("shard-{shard}"))),
                    cpu_affinity: roles.cpus.database.clone(),
                    listen_address: machine.get_host(),
                    ..ClusterOptions::default()
                };
                Database::start(workload, app_directory, shard, options, metrics)
            });
            servers.databases = try_join_all(databases).await?;
        }
        let primary = servers.separate_server.iter().filter(|server| server.index == 0);
        let urls = (primary.map(|server| server.url.clone()))
            .chain(servers.databases.iter().map(|database| database.url.clone()));
        servers.database_urls = machine.exchange.gather_lists("database URLs", urls).await?;
        Ok(servers)
    }

    /// Returns the URLs of each shard's nodes, when those of all machines are ready.
    pub async fn start_nodes(&mut self, machine: &Machine) -> Result<Vec<Vec<String>>> {
        let (roles, server) = (machine.get_roles(), &machine.workload.server);
        print_progress(&format!("starting {} nodes", server.shards * server.nodes));
        let database_urls = &self.database_urls;
        let nodes = roles.shards.clone().flat_map(|shard| {
            roles.nodes.clone().map(move |index| Node::start(machine, database_urls, shard, index))
        });
        self.nodes = try_join_all(nodes).await?;
        try_join_all(self.nodes.iter().map(Node::wait_until_ready)).await?;
        let mut urls = Vec::new();
        for node in &self.nodes {
            if machine.workload.is_node_added(node.shard, node.index) {
                node.process
                    .control(|process| process.stop().and_then(|()| process.wipe()))
                    .await?;
            } else {
                urls.push((node.shard, node.url.clone()));
            }
        }
        let urls = machine.exchange.gather_lists("node URLs", urls).await?;
        let shards = urls.chunk_by(|left, right| left.0 == right.0);
        Ok(shards.map(|urls| urls.iter().map(|url| url.1.clone()).collect()).collect())
    }

    pub fn find_database(&self, shard: u32) -> Option<&Database> {
        self.databases.iter().find(|database| database.shard == shard)
    }

    /// Also waits for the database servers to recover from their faults.
    pub async fn stop_nodes(&mut self) -> Result<()> {
        self.nodes.clear();
        for database in &self.databases {
            database.servers.control(|server| server.wait_until_healthy(RECOVERY_TIMEOUT)).await?;
        }
        Ok(())
    }

    /// Watches the nodes, and records the databases' CPU time once the window's start is known.
    /// Returns only on failure.
    pub async fn watch_processes(
        &self,
        schedule: ScheduleReceiver,
        metrics: &MetricsWriter,
    ) -> Result<()> {
        let watch_nodes = async {
            loop {
                try_join_all(self.nodes.iter().map(Node::check_process)).await?;
                tokio::time::sleep(NODE_POLL_INTERVAL).await;
            }
        };
        let sample_databases = async {
            schedule.wait_for_time(|schedule| schedule.start_us).await;
            tokio::try_join!(
                try_join_all(self.databases.iter().map(|database| database.sample_usage(metrics))),
                try_join_all(self.separate_server.iter().map(|item| item.sample_usage(metrics))),
            )
        };
        tokio::select! {
            result = watch_nodes => result,
            Err(error) = sample_databases => Err(error),
        }
    }
}
