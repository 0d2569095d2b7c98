//! One run on this machine: starts everything, applies load and faults, and writes the record.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use muster_cluster::{ClusterOptions, DatabaseCluster, Failover, TemporaryDirectory};
use postgres::Client;

use crate::Arguments;
use crate::device::{Device, get_log_path};
use crate::dispatcher::dispatch_until_stopped;
use crate::faults::{inject_database_faults, inject_node_faults};
use crate::fleet::{Fleet, deploy_next_version, seed_application};
use crate::history::{History, connect_database, fetch_rows};
use crate::nodes::{Node, START_TIMEOUT};
use crate::record::normalize_rows;
use crate::workload::drive_device;

const NODE_COUNT: usize = 3;
pub const SETTLE_TIMEOUT: Duration = Duration::from_secs(30);
pub const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns a description of each time that a node exited by itself.
pub fn record_run(arguments: &Arguments) -> Result<Vec<String>> {
    let Arguments { output_directory, seed, .. } = arguments;
    fs::create_dir_all(output_directory)?;
    let temporary = TemporaryDirectory::create()?;
    let data_directory = temporary.get_path();
    let mut options = ClusterOptions::default();
    options.settings.push(("wal_keep_size".into(), "2GB".into()));
    if !arguments.quick {
        (options.standby_count, options.failover) = (2, Failover::Automatic);
    }
    let mut database = DatabaseCluster::start(options, Some(&seed_application(arguments)?))?;
    let member_urls: Vec<_> =
        (0..database.get_member_count()).map(|index| database.get_psql(index).get_url()).collect();
    let key_directory = data_directory.join("keys");
    let fleet = Fleet::create(arguments, &database.get_url(), &key_directory)?;

    let mut nodes = Vec::new();
    for name in (0..NODE_COUNT).map(|index| format!("node-{index}")) {
        nodes.push(Node::start(arguments, &name, &key_directory, &member_urls)?);
    }
    nodes.iter_mut().try_for_each(Node::wait_until_ready)?;
    let urls: Vec<_> = nodes.iter().map(Node::get_url).collect();
    let mut devices = Vec::new();
    for index in 0..fleet.devices.len() {
        fs::write(get_log_path(output_directory, index), "")?;
        devices.push(Device::start(arguments, &fleet, index, data_directory, &urls)?);
    }
    let mut primary = connect_database(&database.get_url())?;
    wait_for_slots(&mut primary, if arguments.no_relay { NODE_COUNT } else { 1 })?;
    let is_synchronized = wait_until_settled(&mut devices, &fleet, &mut primary, START_TIMEOUT)?;
    ensure!(is_synchronized, "the devices did not finish their first sync in {START_TIMEOUT:?}");

    let deploy = |url: &str| deploy_next_version(&arguments.muster, &key_directory, url);
    let (history, storm_count) = (History::default(), &AtomicUsize::new(0));
    let (are_faults_stopping, is_load_stopping) = (AtomicBool::new(false), AtomicBool::new(false));
    let acknowledgements = thread::scope(|scope| -> Result<_> {
        let is_stopping = &is_load_stopping;
        let dispatchers = scope
            .spawn(|| dispatch_until_stopped(&member_urls, &fleet, &history, *seed, is_stopping));
        let drivers: Vec<_> = (devices.iter_mut())
            .map(|device| {
                scope.spawn(move || drive_device(device, *seed, is_stopping, storm_count))
            })
            .collect();
        let node_faults = scope
            .spawn(|| inject_node_faults(&mut nodes, arguments, &are_faults_stopping, storm_count));
        let database_faults =
            inject_database_faults(&mut database, &fleet, &history, *seed, &deploy);
        are_faults_stopping.store(true, Ordering::SeqCst);
        let node_faults = join_thread(node_faults);
        is_load_stopping.store(true, Ordering::SeqCst);
        if database_faults.is_err() {
            // A dispatcher that waits for a paused member or a standby would never return.
            (0..member_urls.len()).try_for_each(|index| database.kill(index))?;
        }
        let (database_faults, node_faults) = (database_faults?, node_faults?);
        println!("{database_faults} database faults, {node_faults} node and link faults");
        drivers.into_iter().try_for_each(join_thread)?;
        Ok(join_thread(dispatchers))
    })?;

    let mut primary = connect_database(&database.get_url())?;
    let start = Instant::now();
    let is_settled = wait_until_settled(&mut devices, &fleet, &mut primary, SETTLE_TIMEOUT)?;
    println!("settled: {is_settled}, {:.1?} after the load stopped", start.elapsed());
    devices.iter_mut().try_for_each(Device::kill)?;
    for node in &mut nodes {
        node.restart_if_exited()?;
        node.process.kill()?;
    }
    history.write_record(&mut primary, &fleet, acknowledgements, output_directory)?;
    Ok(nodes.into_iter().flat_map(|node| node.exits).collect())
}

pub fn join_thread<T>(handle: ScopedJoinHandle<T>) -> T {
    handle.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// The number of slots in use shows that the nodes run with a relay, or without.
fn wait_for_slots(primary: &mut Client, expected_count: usize) -> Result<()> {
    let sql = "SELECT FROM pg_replication_slots WHERE active AND slot_type = 'logical'";
    let start = Instant::now();
    while primary.query(sql, &[])?.len() != expected_count {
        ensure!(start.elapsed() < START_TIMEOUT, "the nodes do not use {expected_count} slots");
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Returns whether, within `timeout`, no write is pending and every result is current and equals its SQL.
fn wait_until_settled(
    devices: &mut [Device],
    fleet: &Fleet,
    primary: &mut Client,
    timeout: Duration,
) -> Result<bool> {
    let start = Instant::now();
    while start.elapsed() < timeout {
        let pending_counts = devices.iter_mut().map(Device::get_pending_write_count);
        if pending_counts.sum::<Result<u64>>()? == 0 {
            let expected = fleet.queries.iter().map(|query| fetch_rows(primary, &query.get_sql()));
            let expected = expected.collect::<Result<Vec<_>>>()?;
            let is_settled = devices.iter().zip(&fleet.devices).all(|(device, member)| {
                member.query_indexes.iter().all(|(name, &index)| {
                    let result = device.get_result(name);
                    result["status"] == "current"
                        && normalize_rows(&result["rows"]) == expected[index]
                })
            });
            if is_settled {
                return Ok(true);
            }
        }
        thread::sleep(POLL_INTERVAL);
    }
    Ok(false)
}
