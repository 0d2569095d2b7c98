//! The plan file: which roles each machine of a shard has.

use std::num::NonZeroU32;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::workload::{Action, Target, Workload};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PlanFile {
    devices_per_process: Option<NonZeroU32>,
    outage_concurrency: Option<NonZeroU32>,
    machines: Vec<MachineGroup>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct MachineGroup {
    count: Option<usize>,
    database_servers: u32,
    nodes: u32,
    has_devices: bool,
    cpus: CpuLists,
}

/// CPU lists for `taskset`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CpuLists {
    pub database: Option<String>,
    /// The machine's nodes take these in turn.
    pub nodes: Vec<String>,
    /// Also for the dispatcher.
    pub devices: Option<String>,
}

/// What one machine runs for each of its `shards`. Indexes count within a shard.
#[derive(Clone, Debug)]
pub struct Roles {
    pub shards: Range<u32>,
    /// Server 0 is the first primary, and its machine runs the dispatcher.
    pub database_servers: Range<u32>,
    pub nodes: Range<u32>,
    pub device_host: Option<usize>,
    pub cpus: CpuLists,
}

#[derive(Debug)]
pub struct Plan {
    pub machines: Vec<Roles>,
    pub devices_per_process: Option<NonZeroU32>,
    pub outage_concurrency: Option<NonZeroU32>,
}

impl Plan {
    pub fn create_for_one_machine(workload: &Workload, cpus: CpuLists) -> Self {
        let roles = Roles {
            shards: 0..workload.server.shards,
            database_servers: 0..1 + workload.get_standby_count(),
            nodes: 0..workload.server.nodes,
            device_host: Some(0),
            cpus,
        };
        Self { machines: vec![roles], devices_per_process: None, outage_concurrency: None }
    }

    pub fn load(path: &Path, workload: &Workload) -> Result<Self> {
        let load = || Self::parse(&std::fs::read_to_string(path)?, workload);
        load().with_context(|| format!("invalid plan {}", path.display()))
    }

    fn parse(text: &str, workload: &Workload) -> Result<Self> {
        let PlanFile { devices_per_process, outage_concurrency, machines } = toml::from_str(text)?;
        let (mut server_count, mut node_count, mut host_count) = (0, 0, 0);
        let take_indexes = |total: &mut u32, count: u32| {
            *total += count;
            *total - count..*total
        };
        let groups = machines.iter().flat_map(|group| vec![group; group.count.unwrap_or(1)]);
        let shard_machines = Vec::from_iter(groups.map(|group| {
            Roles {
                shards: 0..1,
                database_servers: take_indexes(&mut server_count, group.database_servers),
                nodes: take_indexes(&mut node_count, group.nodes),
                device_host: (take_indexes(&mut host_count, group.has_devices.into()).next())
                    .map(|index| index as usize),
                cpus: group.cpus.clone(),
            }
        }));
        let (expected_servers, expected_nodes) =
            (1 + workload.get_standby_count(), workload.server.nodes);
        ensure!(
            server_count == expected_servers,
            "database_servers add up to {server_count}, but server.standbys needs {expected_servers}"
        );
        ensure!(
            node_count == expected_nodes,
            "nodes add up to {node_count}, but server.nodes = {expected_nodes}"
        );
        ensure!(host_count > 0, "no machine has has_devices = true");
        ensure!(
            machines.iter().all(|group| [0, 1, server_count].contains(&group.database_servers)),
            "database_servers must be 0, 1 or {server_count} on each machine"
        );
        let machines = (0..workload.server.shards).flat_map(|shard| {
            let shards = shard..shard + 1;
            shard_machines
                .iter()
                .map(move |machine| Roles { shards: shards.clone(), ..machine.clone() })
        });
        let plan = Self { machines: machines.collect(), devices_per_process, outage_concurrency };
        plan.validate_faults(workload)?;
        Ok(plan)
    }

    /// Whether a shard's database servers are on several machines, where they have no Patroni.
    pub fn has_separate_servers(&self) -> bool {
        let mut servers = self.machines.iter().map(|roles| &roles.database_servers);
        servers.any(|servers| servers.contains(&1) && !servers.contains(&0))
    }

    fn validate_faults(&self, workload: &Workload) -> Result<()> {
        ensure!(
            !self.has_separate_servers() || workload.server.standby_round_trip_ms == 0.0,
            "server.standby_round_trip_ms needs all database_servers on one machine"
        );
        ensure!(workload.key_move.is_none(), "key_move needs all shards on one machine: use `run`");
        let mut failed_shards = std::collections::HashSet::new();
        for (index, fault) in workload.faults.iter().enumerate() {
            ensure!(
                !self.has_separate_servers()
                    || !fault.target.is_database()
                    || (fault.action, fault.target) == (Action::Kill, Target::DatabasePrimary)
                        && workload.get_standby_count() > 1
                        && failed_shards.insert(fault.shard),
                "faults.{index} needs all database_servers on one machine: separate servers allow \
                 one kill of database_primary per shard, with server.standbys of at least 2"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAN: &str = "machines = [{ nodes = 1 }, { count = 2, database_servers = 1 }, \
        { count = 2, has_devices = true }]";

    fn parse_plan(text: &str, workload_tables: &str) -> Result<Plan> {
        let workload =
            format!("app = 'a'\ndataset = {{ rows = 1, devices = 4 }}\n{workload_tables}");
        Plan::parse(text, &Workload::from_table(workload.parse().unwrap(), &[]).unwrap())
    }

    #[test]
    fn machines_repeat_for_each_shard() {
        let plan = parse_plan(PLAN, "server.shards = 2").unwrap();
        assert!(plan.has_separate_servers());
        assert_eq!(plan.machines.len(), 10);
        let (standby, host) = (&plan.machines[7], &plan.machines[9]);
        assert_eq!((&standby.shards, &standby.database_servers), (&(1..2), &(1..2)));
        assert_eq!((standby.device_host, host.device_host), (None, Some(1)));
    }

    #[test]
    fn errors_name_the_key() {
        let pause = "faults = [{ action = 'pause', target = 'database_standby' }]";
        for (text, tables, expected) in [
            (PLAN, "server.nodes = 2", "server.nodes = 2"),
            (PLAN, "server.standbys = 2", "server.standbys needs 3"),
            (PLAN, &format!("server.standbys = 1\n{pause}"), "faults.0"),
            ("machines = [{ nodes = 1, database_servers = 2 }]", "", "has_devices"),
            ("machines = [{ node = 1 }]", "", "`node`"),
        ] {
            let error = format!("{:#}", parse_plan(text, tables).unwrap_err());
            assert!(error.contains(expected), "{error}");
        }
    }
}
