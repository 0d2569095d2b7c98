//! The fault schedules. Node and link faults overlap with database faults.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use muster_cluster::DatabaseCluster;
use rand::prelude::*;

use crate::nodes::{Node, START_TIMEOUT};
use crate::oracle::{CommitOrder, connect_database};
use crate::proxy::{Mode, Proxy};
use crate::record::get_time_ms;
use crate::workload::sleep_between;

#[derive(Clone, Copy, Debug)]
enum NodeFault {
    Kill,
    Wipe,
    Pause,
    DeviceLinks(Mode),
    DatabaseLinks(Mode),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum DatabaseFault {
    KillPrimary,
    PausePrimary,
    KillStandby,
    PauseStandby,
}

/// Runs rounds of every fault in a seeded order, on one node or two at once, until `is_stopping`
/// is set and one round is complete. Returns the number of faults, with every node ready.
pub fn inject_node_faults(
    nodes: &mut [Node],
    seed: u64,
    is_stopping: &AtomicBool,
) -> Result<usize> {
    use NodeFault::*;
    let mut random = StdRng::seed_from_u64(seed);
    let modes = [Mode::Cut, Mode::DropReplies, Mode::DropAll];
    let mut faults =
        [[Kill, Wipe, Pause], modes.map(DeviceLinks), modes.map(DatabaseLinks)].concat();
    let mut fault_count = 0;
    while fault_count < faults.len() || !is_stopping.load(Ordering::SeqCst) {
        let index = fault_count % faults.len();
        if index == 0 {
            faults.shuffle(&mut random);
        }
        let fault = faults[index];
        let node_count = random.random_range(1..=2);
        let targets = (0..nodes.len()).choose_multiple(&mut random, node_count);
        println!("{:>7} ms: {fault:?} on nodes {targets:?}", get_time_ms());
        for &target in &targets {
            let node = &mut nodes[target];
            node.process.check_running()?;
            match fault {
                Kill => node.process.kill()?,
                Wipe => node.process.wipe()?,
                Pause => node.process.pause(),
                DeviceLinks(mode) => node.device_proxy.set_mode(mode),
                DatabaseLinks(mode) => node.database_proxies.iter().for_each(|p| p.set_mode(mode)),
            }
        }
        sleep_between(&mut random, 300..4_000);
        for &target in &targets {
            let node = &mut nodes[target];
            match fault {
                Kill | Wipe => node.process.restart()?,
                Pause => node.process.resume(),
                _ => list_proxies(node).for_each(|proxy| proxy.set_mode(Mode::Forward)),
            }
        }
        fault_count += 1;
        sleep_between(&mut random, 500..3_000);
    }
    for node in nodes {
        list_proxies(node).for_each(Proxy::close_half_open_connections);
        node.wait_until_ready()?;
    }
    Ok(fault_count)
}

fn list_proxies(node: &Node) -> impl Iterator<Item = &Proxy> {
    node.database_proxies.iter().chain([&node.device_proxy])
}

/// Runs every fault once, in a seeded order. Returns the number of faults, with the cluster healthy.
pub fn inject_database_faults(
    database: &mut DatabaseCluster,
    commit_order: &mut CommitOrder,
    seed: u64,
) -> Result<usize> {
    use DatabaseFault::*;
    let mut random = StdRng::seed_from_u64(seed);
    let mut faults = [KillPrimary, PausePrimary, KillStandby, PauseStandby];
    faults.shuffle(&mut random);
    for fault in faults {
        sleep_between(&mut random, 6_000..12_000);
        let primary = database.wait_until_healthy(START_TIMEOUT)?;
        commit_order.read_wal(&mut connect_database(&database.get_psql(primary).get_url())?)?;
        let is_failover = matches!(fault, KillPrimary | PausePrimary);
        let offset = if is_failover { 0 } else { random.random_range(1..3) };
        let member = (primary + offset) % database.get_member_count();
        let is_kill = matches!(fault, KillPrimary | KillStandby);
        println!("{:>7} ms: {fault:?} on member {member}", get_time_ms());
        if is_kill { database.kill(member) } else { database.pause(member) }?;
        database.wait_for_primary(START_TIMEOUT)?;
        sleep(Duration::from_secs(5));
        if is_kill { database.restart(member) } else { database.resume(member) }?;
        database.wait_until_healthy(START_TIMEOUT)?;
        println!("{:>7} ms: the database is healthy", get_time_ms());
    }
    Ok(faults.len())
}
