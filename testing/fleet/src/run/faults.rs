//! Injects the faults that target nodes and database servers. Device hosts inject the others.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use muster_checker::log::get_time_us;
use muster_cluster::{Psql, SupervisedProcess};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::database::Database;
use super::member::promote_standby;
use super::nodes::Node;
use super::servers::Servers;
use super::{Machine, print_progress};
use crate::link::{Link, Slowdown};
use crate::metrics::Metric;
use crate::process_faults::{FrozenProcesses, list_children, throttle_processes};
use crate::random::{Random, create_random};
use crate::schedule::{add_seconds, sleep_until};
use crate::sql::Connection;
use crate::thread_faults::fail_thread;
use crate::workload::{Action, Fault, Target, Workload};

const PRIMARY_TIMEOUT: Duration = Duration::from_secs(120);
const RELAY_QUERY_TIMEOUT: Duration = Duration::from_secs(5);
const PARTITION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Saves the disks that `restore_old_disk` brings back.
pub async fn save_old_disks(workload: &Workload, servers: &Servers) -> Result<()> {
    let restores = || workload.faults.iter().filter(|fault| fault.action == Action::RestoreOldDisk);
    if restores().any(|fault| fault.target.is_node()) {
        try_join_all(
            servers.nodes.iter().map(|node| node.process.control(SupervisedProcess::save_disk)),
        )
        .await?;
    }
    for database in &servers.databases {
        if restores().any(|fault| fault.target.is_database() && fault.shard == database.shard) {
            database
                .servers
                .control(|servers| {
                    (0..servers.get_member_count()).try_for_each(|index| servers.save_disk(index))
                })
                .await?;
        }
    }
    Ok(())
}

/// Every machine calls this, and injects the faults whose targets it runs. Returns when they have
/// ended.
pub async fn inject_faults(machine: &Machine, servers: &Servers, start_us: u64) -> Result<()> {
    let faults = (0..).zip(&machine.workload.faults).map(async |(index, fault)| {
        sleep_until(add_seconds(start_us, fault.at_s)).await;
        let mut injection = Injection {
            name: format!("faults.{index}"),
            index: index as usize,
            fault,
            end_us: add_seconds(start_us, fault.at_s + fault.duration_s),
            random: create_random(machine.workload.seed, "fault target", index),
            machine,
            servers,
        };
        injection.inject_fault().await.context(injection.name)
    });
    try_join_all(faults).await.map(drop)
}

struct Injection<'a> {
    name: String,
    index: usize,
    fault: &'a Fault,
    end_us: u64,
    random: Random,
    machine: &'a Machine,
    servers: &'a Servers,
}

/// A running node of the fault's shard.
#[derive(Serialize, Deserialize)]
struct Candidate {
    name: String,
    device_count: usize,
    is_relay: bool,
}

impl<'a> Injection<'a> {
    async fn inject_fault(&mut self) -> Result<()> {
        match self.fault.target {
            _ if self.fault.action == Action::RollingRestart => self.restart_nodes().await,
            _ if self.fault.action == Action::Add => self.add_node().await,
            Target::Node | Target::StreamLeader => self.fail_node().await,
            Target::Devices | Target::Table if self.machine.index > 0 => Ok(()),
            Target::Devices => {
                self.record(&format!("{:.0}% of the devices", 100.0 * self.fault.fraction))
            }
            Target::Table => self.lock_table().await,
            Target::Mover => self.record("the mover"),
            _ if self.machine.plan.has_separate_servers() => self.replace_primary().await,
            _ => match self.servers.find_database(self.fault.shard) {
                Some(database) => self.fail_database(database).await,
                None => Ok(()),
            },
        }
    }

    fn record(&self, target: &str) -> Result<()> {
        let Fault { action, duration_s, .. } = self.fault;
        let description = format!("{} {target} for {duration_s} s", toml::Value::try_from(action)?)
            .replace('"', "");
        print_progress(&format!("fault: {description}"));
        let (index, time_us) = (self.index, get_time_us());
        self.machine.metrics.append(&Metric::Fault { index, time_us, description })
    }

    fn get_database_url(&self) -> &str {
        &self.servers.database_urls[self.fault.shard as usize]
    }

    /// The address of the oldest relay. At a run's first fault the nodes must share one slot, or
    /// the run would not test the relay. Later there may be several, or no database to ask.
    async fn find_relay_address(&self) -> Result<Option<SocketAddr>> {
        const SQL: &str = "SELECT address FROM muster.live_relays ORDER BY offered_at, slot_name";
        let workload = &self.machine.workload;
        if !workload.server.has_relay || self.servers.nodes.is_empty() {
            return Ok(None);
        }
        let query = async {
            Connection::open(self.get_database_url()).await.ok()?.client.query(SQL, &[]).await.ok()
        };
        let rows = tokio::time::timeout(RELAY_QUERY_TIMEOUT, query).await;
        let rows = rows.ok().flatten().unwrap_or_default();
        let is_first_fault = workload.faults.iter().all(|other| other.at_s >= self.fault.at_s);
        ensure!(!is_first_fault || rows.len() == 1, "expected one relay, found {}", rows.len());
        Ok(rows.first().map(|row| row.get::<_, &str>(0).parse()).transpose()?)
    }

    /// Those of the fault's shard that this machine runs.
    fn list_nodes(&self) -> impl Iterator<Item = &'a Node> {
        self.servers.nodes.iter().filter(|node| node.shard == self.fault.shard)
    }

    async fn add_node(&self) -> Result<()> {
        let is_added = |node: &&Node| self.machine.workload.is_node_added(node.shard, node.index);
        let Some(node) = self.list_nodes().find(is_added) else { return Ok(()) };
        self.record(&node.name)?;
        node.process.control(SupervisedProcess::restart).await
    }

    /// The turns are spread over the fault's duration, and each waits until the node before is ready.
    async fn restart_nodes(&self) -> Result<()> {
        let (start_us, node_count) = (get_time_us(), self.machine.workload.server.nodes);
        for index in 0..node_count {
            let delay_s = self.fault.duration_s * f64::from(index) / f64::from(node_count);
            sleep_until(add_seconds(start_us, delay_s)).await;
            if let Some(node) = self.list_nodes().find(|node| node.index == index) {
                self.record(&node.name)?;
                node.process
                    .control(|process| process.stop().and_then(|()| process.restart()))
                    .await?;
                node.wait_until_ready().await?;
            }
            self.machine.exchange.wait_at_barrier(&format!("{} node {index}", self.name)).await?;
        }
        Ok(())
    }

    /// All machines choose the same node. Returns `None` if another machine runs it.
    async fn choose_node(&mut self) -> Result<Option<&'a Node>> {
        let relay_address = self.find_relay_address().await?;
        let running = self.list_nodes().map(async |node| {
            let (name, is_relay) = (node.name.clone(), Some(node.relay_address) == relay_address);
            let count = node.count_devices().await?;
            anyhow::Ok(count.map(|device_count| Candidate { name, device_count, is_relay }))
        });
        let running = try_join_all(running).await?.into_iter().flatten();
        let running = self.machine.exchange.gather_lists(&self.name, running).await?;
        let chosen = if self.fault.target == Target::StreamLeader {
            // If every node has its own slot, the stream leader is the busiest one.
            running.iter().max_by_key(|node| (node.is_relay, node.device_count))
        } else {
            // A fault on a node that serves no device would test nothing.
            let chosen = running.choose_weighted(&mut self.random, |node| node.device_count.pow(2));
            chosen.ok().or(running.first())
        };
        let name = &chosen.context("no node is running")?.name;
        Ok(self.servers.nodes.iter().find(|node| node.name == *name))
    }

    async fn fail_node(&mut self) -> Result<()> {
        let Some(node) = self.choose_node().await? else { return Ok(()) };
        self.record(&node.name)?;
        let links = [&node.device_link, &node.database_link];
        match self.fault.action {
            Action::Kill => node.process.control(SupervisedProcess::kill).await?,
            Action::Drain => node.process.control(SupervisedProcess::stop).await?,
            Action::Wipe => node.process.control(SupervisedProcess::wipe).await?,
            Action::RestoreOldDisk => {
                node.process.control(SupervisedProcess::restore_old_disk).await?
            }
            Action::Pause => node.inspect(SupervisedProcess::pause).await?,
            Action::Partition => links.iter().for_each(|link| link.begin_partition(false)),
            Action::SlowLink => return self.slow_link(&node.database_link).await,
            Action::SlowCpu => {
                return self.slow_cpu(node.inspect(SupervisedProcess::get_process_id).await?).await;
            }
            action @ (Action::PanicPartition
            | Action::OverflowPartition
            | Action::HangPartition
            | Action::PanicSetTracker) => {
                // The devices do not notice a tracker that recovers in time.
                ensure!(
                    action != Action::PanicSetTracker || node.count_devices().await? > Some(0),
                    "{} serves no device",
                    node.name
                );
                let data_directory = self.machine.get_data_directory().join(&node.name);
                let log_path = self.machine.output_directory.join(format!("{}.log", node.name));
                return fail_thread(action, &data_directory, &log_path, self.end_us).await;
            }
            Action::StallUplink
            | Action::Lock
            | Action::RollingRestart
            | Action::Add
            | Action::SlowDisk => {
                unreachable!("the action does not apply to a chosen node")
            }
        }
        sleep_until(self.end_us).await;
        match self.fault.action {
            Action::Pause => node.inspect(SupervisedProcess::resume).await?,
            Action::Partition => links.iter().for_each(|link| link.end_partition(false)),
            _ => node.process.control(SupervisedProcess::restart).await?,
        }
        Ok(())
    }

    async fn slow_cpu(&self, process_id: Option<u32>) -> Result<()> {
        let process_id = process_id.context("the target is not running")?;
        throttle_processes(process_id, self.fault.cpu_fraction, self.end_us).await;
        Ok(())
    }

    async fn slow_link(&self, link: &Link) -> Result<()> {
        let &Fault { round_trip_ms, kbit_per_s, .. } = self.fault;
        link.set_slowdown(Slowdown { round_trip_ms, kbit_per_s });
        sleep_until(self.end_us).await;
        link.set_slowdown(Slowdown::default());
        Ok(())
    }

    /// PostgreSQL sleeps for `commit_delay` before each flush, with the lock that the flush takes.
    async fn slow_disk(&self, primary: Psql) -> Result<()> {
        let delay_us = (self.fault.flush_ms * 1e3).round();
        let run_sql = async |sql: String| {
            let (primary, sql) = (primary.clone(), sql + "SELECT pg_reload_conf()");
            anyhow::Ok(tokio::task::spawn_blocking(move || primary.run_sql(&sql)).await??)
        };
        let sql = "ALTER SYSTEM SET commit_siblings = 0; ALTER SYSTEM SET commit_delay";
        run_sql(format!("{sql} = {delay_us};")).await?;
        sleep_until(self.end_us).await;
        let sql = "ALTER SYSTEM RESET commit_siblings; ALTER SYSTEM RESET commit_delay;";
        run_sql(sql.to_owned()).await.map(drop)
    }

    async fn lock_table(&self) -> Result<()> {
        let table = self.fault.table.as_deref().context("it has no table")?;
        let connection = Connection::open(self.get_database_url()).await?;
        // A deadlock must abort the other transaction, which its writer retries.
        let sql = format!("SET deadlock_timeout = '1h'; BEGIN; LOCK {table}");
        connection.client.batch_execute(&sql).await?;
        self.record(table)?;
        sleep_until(self.end_us).await;
        Ok(connection.client.batch_execute("ROLLBACK").await?)
    }

    /// Kills the primary of separate servers for good. A standby replaces it at the fault's end.
    async fn replace_primary(&self) -> Result<()> {
        let server = self.servers.separate_server.as_ref();
        let mut server = server.filter(|server| server.shard == self.fault.shard);
        if let Some(primary) = server.take_if(|server| server.index == 0) {
            self.record(&format!("the primary of shard {}", primary.shard))?;
            primary.member.control(muster_cluster::Member::kill).await?;
        }
        sleep_until(self.end_us).await;
        promote_standby(self.machine, &self.name, server).await
    }

    async fn fail_database(&mut self, database: &Database) -> Result<()> {
        if self.fault.action == Action::SlowLink {
            self.record(&format!("the standbys of shard {}", self.fault.shard))?;
            return self.slow_link(&database.standby_link).await;
        }
        let find_primary = async {
            loop {
                if let Some(primary) =
                    database.servers.control(|servers| servers.find_primary()).await?
                {
                    return anyhow::Ok(primary);
                }
                tokio::time::sleep(PARTITION_POLL_INTERVAL).await;
            }
        };
        let primary =
            tokio::time::timeout(PRIMARY_TIMEOUT, find_primary).await.context("no primary")??;
        let (index, role) = if self.fault.target == Target::DatabasePrimary {
            (primary, "primary")
        } else {
            let list_running = |servers: &mut muster_cluster::DatabaseCluster| {
                Ok(Vec::from_iter(
                    (0..servers.get_member_count())
                        .filter(|&i| servers.get_process_id(i).is_some()),
                ))
            };
            let mut standbys = database.servers.control(list_running).await?;
            standbys.retain(|&index| index != primary);
            (*standbys.choose(&mut self.random).context("no standby is running")?, "standby")
        };
        self.record(&format!("the {role} (member{index} of shard {})", self.fault.shard))?;
        let action = self.fault.action;
        let inspect_member = move |servers: &mut muster_cluster::DatabaseCluster| {
            Ok((servers.get_process_id(index), servers.get_psql(index).clone()))
        };
        let (root_id, psql) = database.servers.control(inspect_member).await?;
        match action {
            Action::Partition => return isolate_member(root_id, psql, self.end_us).await,
            Action::SlowCpu => return self.slow_cpu(root_id).await,
            Action::SlowDisk => return self.slow_disk(psql).await,
            _ => {}
        }
        database
            .servers
            .control(move |servers| match action {
                Action::Pause => servers.pause(index),
                Action::Wipe => servers.wipe(index),
                Action::RestoreOldDisk => servers.restore_old_disk(index),
                _ => servers.kill(index),
            })
            .await?;
        sleep_until(self.end_us).await;
        let recover = if action == Action::Pause {
            muster_cluster::DatabaseCluster::resume
        } else {
            muster_cluster::DatabaseCluster::restart
        };
        database.servers.control(move |servers| recover(servers, index)).await
    }
}

/// Cuts a member off from the other members and from etcd until `end_us`, by freezing its Patroni
/// and its physical replication processes. Nodes and dispatchers still reach it, and it does not
/// demote itself, which is the worst side of a partition to be on.
async fn isolate_member(root_id: Option<u32>, psql: Psql, end_us: u64) -> Result<()> {
    const SQL: &str = "SELECT pid FROM pg_stat_activity
        WHERE backend_type = 'walreceiver' OR (backend_type = 'walsender' AND datid IS NULL)";
    let mut frozen = FrozenProcesses::default();
    frozen.add_process(find_patroni(root_id.context("the member is not running")?)?);
    while get_time_us() < end_us {
        let psql = psql.clone();
        let lines =
            tokio::task::spawn_blocking(move || psql.run_sql(SQL)).await?.unwrap_or_default();
        lines.lines().filter_map(|line| line.parse().ok()).for_each(|id| frozen.add_process(id));
        tokio::time::sleep(PARTITION_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Patroni is one child of a member's root process, and the postmaster is another.
fn find_patroni(root_id: u32) -> Result<u32> {
    let is_patroni = |id: &u32| {
        std::fs::read_to_string(format!("/proc/{id}/cmdline"))
            .is_ok_and(|text| text.contains("patroni.yaml"))
    };
    list_children(root_id).into_iter().find(is_patroni).context("the member has no Patroni")
}
