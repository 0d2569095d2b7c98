//! What every role of a run shares: the deployed application, the keys, and `fleet.json`.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Result, ensure};
use muster_cluster::{
    ProcessOptions, SeedOptions, SeededDatabase, SupervisedProcess, seed_database,
};
use postgres::Client;
use serde::{Deserialize, Serialize};

use crate::Arguments;
use crate::history::connect_database;
use crate::nodes::START_TIMEOUT;
use crate::queries::{
    BoundQuery, EXTRA_MUTATIONS, EXTRA_QUERIES, add_subquery, bind_query, list_query_names,
};
use crate::record::{FORMAT_VERSION, Technician, read_json, write_json};
use crate::run::POLL_INTERVAL;

/// Below the key directory.
const APP_DIRECTORY: &str = "app";
const FLEET_FILE: &str = "fleet.json";

#[derive(Clone, Serialize, Deserialize)]
pub struct FleetDevice {
    pub technician: Technician,
    pub token: String,
    /// The index in `Fleet::queries` of each query, by name.
    pub query_indexes: BTreeMap<String, usize>,
}

/// Invariant: `queries` has no duplicates.
#[derive(Serialize, Deserialize)]
pub struct Fleet {
    version: u32,
    pub devices: Vec<FleetDevice>,
    pub queries: Vec<BoundQuery>,
}

/// A steady device never goes offline or restarts by itself, so it measures the cost of a fault.
pub fn is_steady(device_index: usize) -> bool {
    device_index % 4 == 3
}

pub fn seed_application(arguments: &Arguments) -> Result<SeededDatabase> {
    let options = SeedOptions { app_directory: arguments.app.clone(), ..Default::default() };
    Ok(seed_database(&options, &|_| {})?)
}

pub fn create_process_options(arguments: &Arguments, name: &str) -> ProcessOptions {
    ProcessOptions {
        name: name.to_owned(),
        program: arguments.muster.clone(),
        log_path: arguments.output_directory.join(name).with_extension("log"),
        ..Default::default()
    }
}

impl Fleet {
    pub fn read(output_directory: &Path) -> Result<Self> {
        let fleet: Self = read_json(&output_directory.join(FLEET_FILE))?;
        ensure!(fleet.version == FORMAT_VERSION, "unsupported record version {}", fleet.version);
        Ok(fleet)
    }

    /// Installs the history trigger and the application in a seeded database. `key_directory`
    /// receives the keys and a node's configuration.
    pub fn create(arguments: &Arguments, database_url: &str, key_directory: &Path) -> Result<Self> {
        let mut primary = connect_database(database_url)?;
        primary.batch_execute(include_str!("history.sql"))?;
        let source = fs::read_to_string(arguments.app.join("queries.sql"))? + EXTRA_QUERIES;
        deploy_application(arguments, &source, database_url, key_directory)?;
        let mut fleet = Self { version: FORMAT_VERSION, devices: Vec::new(), queries: Vec::new() };
        for technician in select_technicians(&mut primary, arguments.devices)? {
            let mut query_indexes = BTreeMap::new();
            for name in list_query_names(fleet.devices.len()) {
                let query = bind_query(&source, name, technician)?;
                let index = fleet.queries.iter().position(|other| *other == query);
                let index = index.unwrap_or_else(|| {
                    fleet.queries.push(query);
                    fleet.queries.len() - 1
                });
                query_indexes.insert(name.to_owned(), index);
            }
            let token = create_token(&arguments.muster, key_directory, technician)?;
            fleet.devices.push(FleetDevice { technician, token, query_indexes });
        }
        write_json(&arguments.output_directory.join(FLEET_FILE), &fleet)?;
        Ok(fleet)
    }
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

fn deploy_application(
    arguments: &Arguments,
    query_source: &str,
    database_url: &str,
    key_directory: &Path,
) -> Result<()> {
    let app_directory = key_directory.join(APP_DIRECTORY);
    fs::create_dir_all(&app_directory)?;
    fs::write(app_directory.join("queries.sql"), query_source)?;
    let mutation_source = fs::read_to_string(arguments.app.join("mutations.sql"))?;
    let declaration = "-- default shared transaction: promise_check.record_change\n\
        -- default no version: promise_check.record_change\n";
    fs::write(
        app_directory.join("mutations.sql"),
        [declaration, &mutation_source, EXTRA_MUTATIONS].concat(),
    )?;
    for name in ["schema.sql", "access.conf", "dev.toml"] {
        fs::copy(arguments.app.join(name), app_directory.join(name))?;
    }
    deploy_directory(arguments, &app_directory, database_url, key_directory)
}

/// Runs `muster dev` until it has deployed the catalog and written keys and a node's configuration.
pub fn deploy_directory(
    arguments: &Arguments,
    app_directory: &Path,
    database_url: &str,
    key_directory: &Path,
) -> Result<()> {
    let mut options = create_process_options(arguments, "development");
    options.arguments =
        ["dev", "--port", "0", "--database-url", database_url].map(Into::into).into();
    options.arguments.extend([
        "--data-directory".into(),
        key_directory.into(),
        app_directory.into(),
    ]);
    let mut process = SupervisedProcess::start(options)?;
    let start = Instant::now();
    while !key_directory.join("cluster.json").exists() {
        process.check_running()?;
        ensure!(start.elapsed() < START_TIMEOUT, "muster dev was not ready in {START_TIMEOUT:?}");
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(process.stop()?)
}

/// Deploys a new version of the application that `Fleet::create` deployed, with the same results.
pub fn deploy_next_version(muster: &Path, key_directory: &Path, database_url: &str) -> Result<()> {
    let app_directory = key_directory.join(APP_DIRECTORY);
    let path = app_directory.join("queries.sql");
    fs::write(&path, add_subquery(&fs::read_to_string(&path)?)?)?;
    let options = format!("deploy --keep-old --database-url {database_url}");
    run_muster(muster, &options, Some(&app_directory)).map(drop)
}

fn create_token(muster: &Path, key_directory: &Path, technician: Technician) -> Result<String> {
    let Technician { id, depot_id, region_id } = technician;
    let options = format!(
        "token --subject technician-{id} --claim technician_id={id} depot_id={depot_id} \
         region_id={region_id} --data-directory"
    );
    run_muster(muster, &options, Some(key_directory))
}

/// Runs `muster` with the space-separated `options` and then `path`, and returns its output.
pub fn run_muster(muster: &Path, options: &str, path: Option<&Path>) -> Result<String> {
    let output = Command::new(muster).args(options.split(' ')).args(path).output()?;
    let error = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "muster {options}: {error}");
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}
