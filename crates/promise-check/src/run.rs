//! One run: starts everything, applies load and faults, waits for the devices and writes the record.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use muster_cluster::{
    ClusterOptions, DatabaseCluster, Failover, ProcessOptions, SeedOptions, SupervisedProcess,
    TemporaryDirectory, seed_database,
};
use postgres::Client;

use crate::Arguments;
use crate::device::Device;
use crate::faults::{inject_database_faults, inject_node_faults};
use crate::nodes::{Node, START_TIMEOUT};
use crate::oracle::{CommitOrder, connect_database, fetch_rows, replay_history};
use crate::queries::{BoundQuery, QUERY_NAMES, bind_query};
use crate::record::*;
use crate::workload::{drive_device, run_dispatcher};

const NODE_COUNT: usize = 3;
const SETTLE_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub fn record_run(arguments: &Arguments) -> Result<()> {
    let Arguments { muster, app, output_directory, seed, .. } = arguments;
    fs::create_dir_all(output_directory)?;
    let temporary = TemporaryDirectory::create()?;
    let data_directory = temporary.get_path();
    let seeded =
        seed_database(&SeedOptions { app_directory: app.clone(), ..Default::default() }, &|_| {})?;
    let mut options = ClusterOptions::default();
    options.settings.push(("wal_keep_size".into(), "2GB".into()));
    if !arguments.quick {
        (options.standby_count, options.failover) = (2, Failover::Automatic);
    }
    let mut database = DatabaseCluster::start(options, Some(&seeded))?;
    let member_urls: Vec<_> =
        (0..database.get_member_count()).map(|index| database.get_psql(index).get_url()).collect();
    let mut primary = connect_database(&database.get_url())?;
    primary.batch_execute(include_str!("history.sql"))?;
    let technicians = select_technicians(&mut primary, arguments.devices)?;
    let development_directory = data_directory.join("development");
    deploy_application(arguments, &database.get_url(), &development_directory)?;
    let mut commit_order = CommitOrder::start(&mut primary)?;

    let mut nodes = Vec::new();
    for name in (0..NODE_COUNT).map(|index| format!("node{index}")) {
        let mut options = create_process_options(arguments, &name);
        let configuration = development_directory.join("node0.toml");
        options.arguments = vec!["serve".into(), "--config".into(), configuration.into()];
        nodes.push(Node::start(options, &data_directory.join(name), &member_urls)?);
    }
    nodes.iter_mut().try_for_each(Node::wait_until_ready)?;
    let urls: Vec<_> = nodes.iter().map(Node::get_url).collect();

    let source = fs::read_to_string(app.join("queries.sql"))?;
    let (mut devices, mut device_oracles, mut queries) = (Vec::new(), Vec::new(), Vec::new());
    for (index, &technician) in technicians.iter().enumerate() {
        let name = format!("device{index}");
        let token = create_token(muster, &development_directory, technician)?;
        let (store, log_prefix) = (data_directory.join(&name), output_directory.join(&name));
        devices.push(Device::start(muster, &store, &log_prefix, &urls, &token)?);
        let mut timeline_indexes = BTreeMap::new();
        for name in QUERY_NAMES {
            let query = bind_query(&source, name, technician)?;
            let index = queries.iter().position(|other| *other == query).unwrap_or_else(|| {
                queries.push(query);
                queries.len() - 1
            });
            timeline_indexes.insert(name.to_owned(), index);
        }
        device_oracles.push(DeviceOracle { technician, timeline_indexes });
    }
    let is_synchronized =
        wait_until_settled(&mut devices, &device_oracles, &queries, &mut primary, START_TIMEOUT)?;
    ensure!(is_synchronized, "the devices did not finish their first sync in {START_TIMEOUT:?}");

    let (are_faults_stopping, is_load_stopping) = (AtomicBool::new(false), AtomicBool::new(false));
    let acknowledgements = thread::scope(|scope| -> Result<_> {
        let (is_stopping, technicians) = (&is_load_stopping, &technicians);
        let mut seeds = seed.wrapping_mul(100_000)..;
        let dispatchers: Vec<_> = (member_urls.iter().zip(&mut seeds))
            .map(|(url, seed)| {
                scope.spawn(move || run_dispatcher(url, technicians, seed, is_stopping))
            })
            .collect();
        let drivers: Vec<_> = (devices.iter_mut().zip(&mut seeds))
            .map(|(device, seed)| scope.spawn(move || drive_device(device, seed, is_stopping)))
            .collect();
        let node_faults =
            scope.spawn(|| inject_node_faults(&mut nodes, *seed, &are_faults_stopping));
        let database_fault_count = match arguments.quick {
            true => Ok(0),
            false => inject_database_faults(&mut database, &mut commit_order, *seed),
        };
        are_faults_stopping.store(true, Ordering::SeqCst);
        let node_fault_count = join_thread(node_faults);
        is_load_stopping.store(true, Ordering::SeqCst);
        if database_fault_count.is_err() {
            // A dispatcher that waits for a paused member or a standby would never return.
            (0..member_urls.len()).try_for_each(|index| database.kill(index))?;
        }
        println!(
            "{} database faults, {} node and link faults",
            database_fault_count?, node_fault_count?
        );
        drivers.into_iter().try_for_each(join_thread)?;
        Ok(dispatchers.into_iter().flat_map(join_thread).collect())
    })?;

    let mut primary = connect_database(&database.get_url())?;
    let start = Instant::now();
    let is_settled =
        wait_until_settled(&mut devices, &device_oracles, &queries, &mut primary, SETTLE_TIMEOUT)?;
    println!("settled: {is_settled}, {:.1?} after the load stopped", start.elapsed());
    devices.iter_mut().try_for_each(Device::kill)?;
    for node in &mut nodes {
        node.process.check_running()?;
        node.process.kill()?;
    }
    let final_results = fetch_results(&mut primary, &queries)?;
    let changes = commit_order.read_history(&mut primary)?;
    drop(database);
    let timelines = replay_history(&seeded, &changes, &queries, final_results)?;
    let oracle = Oracle {
        version: FORMAT_VERSION,
        devices: device_oracles,
        timelines,
        changes,
        acknowledgements,
    };
    Ok(fs::write(output_directory.join("oracle.json"), serde_json::to_vec(&oracle)?)?)
}

pub fn join_thread<T>(handle: ScopedJoinHandle<T>) -> T {
    handle.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Takes the technicians from one depot of each region, so that they share lists.
fn select_technicians(primary: &mut Client, device_count: u8) -> Result<Vec<Technician>> {
    let sql = "SELECT technician_id::bigint, depot_id::bigint, region_id::bigint
               FROM simulation.devices
               WHERE depot_id IN (SELECT min(id) FROM depots GROUP BY region_id)
               ORDER BY rank() OVER (PARTITION BY depot_id ORDER BY technician_id), depot_id
               LIMIT $1";
    let rows = primary.query(sql, &[&i64::from(device_count)])?;
    Ok(rows
        .iter()
        .map(|row| Technician { id: row.get(0), depot_id: row.get(1), region_id: row.get(2) })
        .collect())
}

fn create_process_options(arguments: &Arguments, name: &str) -> ProcessOptions {
    ProcessOptions {
        name: name.to_owned(),
        program: arguments.muster.clone(),
        log_path: arguments.output_directory.join(name).with_extension("log"),
        ..Default::default()
    }
}

/// Runs `muster dev` until it has deployed the catalog and written keys and a node's configuration.
fn deploy_application(arguments: &Arguments, database_url: &str, directory: &Path) -> Result<()> {
    let mut options = create_process_options(arguments, "development");
    options.arguments =
        ["dev", "--port", "0", "--database-url", database_url].map(Into::into).into();
    options.arguments.extend([
        "--data-directory".into(),
        directory.into(),
        (&arguments.app).into(),
    ]);
    let mut process = SupervisedProcess::start(options)?;
    let start = Instant::now();
    while !directory.join("cluster.json").exists() {
        process.check_running()?;
        ensure!(start.elapsed() < START_TIMEOUT, "muster dev was not ready in {START_TIMEOUT:?}");
        thread::sleep(POLL_INTERVAL);
    }
    Ok(process.stop()?)
}

fn create_token(muster: &Path, directory: &Path, technician: Technician) -> Result<String> {
    let Technician { id, depot_id, region_id } = technician;
    let options = format!(
        "token --subject technician-{id} --claim technician_id={id} depot_id={depot_id} \
         region_id={region_id} --data-directory"
    );
    let output = Command::new(muster).args(options.split(' ')).arg(directory).output()?;
    ensure!(output.status.success(), "muster token: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}

fn fetch_results(primary: &mut Client, queries: &[BoundQuery]) -> Result<Vec<Vec<Row>>> {
    queries.iter().map(|query| fetch_rows(primary, &query.sql)).collect()
}

/// Returns whether, within `timeout`, no write is pending and every result is current and equals its SQL.
fn wait_until_settled(
    devices: &mut [Device],
    oracles: &[DeviceOracle],
    queries: &[BoundQuery],
    primary: &mut Client,
    timeout: Duration,
) -> Result<bool> {
    let start = Instant::now();
    while start.elapsed() < timeout {
        let pending_counts = devices.iter_mut().map(Device::get_pending_write_count);
        if pending_counts.sum::<Result<u64>>()? == 0 {
            let expected = fetch_results(primary, queries)?;
            let is_settled = devices.iter().zip(oracles).all(|(device, oracle)| {
                oracle.timeline_indexes.iter().all(|(name, &index)| {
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
