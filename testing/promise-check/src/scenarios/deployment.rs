//! One database and one node that serve the clinic, and what scenarios ask of its devices.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use muster_cluster::{ClusterOptions, DatabaseCluster, TemporaryDirectory};
use postgres::Client;
use serde_json::{Value, json};

use crate::Arguments;
use crate::device::{Device, read_log};
use crate::fleet::{deploy_directory, run_muster};
use crate::history::{connect_database, fetch_rows};
use crate::nodes::Node;
use crate::queries::find_statement;
use crate::record::{Entry, get_number, normalize_rows};
use crate::run::SETTLE_TIMEOUT;

const QUERY_SOURCE: &str = include_str!("../../clinic/queries.sql");
const SCHEMA_SOURCE: &str = include_str!("../../clinic/schema.sql");
const MUTATION_SOURCE: &str = include_str!("../../clinic/mutations.sql");
const ACCESS_SOURCE: &str = include_str!("../../clinic/access.conf");
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub struct Deployment {
    pub node: Node,
    pub database: DatabaseCluster,
    /// Its output directory is the scenario's own.
    arguments: Arguments,
    directory: TemporaryDirectory,
}

pub fn list_query_names() -> Vec<&'static str> {
    QUERY_SOURCE.lines().filter_map(|line| line.strip_prefix("-- name: ")).collect()
}

/// Repeats `check` until it succeeds, and returns its last error after `timeout`.
pub fn wait_until(timeout: Duration, mut check: impl FnMut() -> Result<()>) -> Result<()> {
    let start = Instant::now();
    loop {
        match check() {
            Err(_) if start.elapsed() < timeout => std::thread::sleep(RETRY_INTERVAL),
            outcome => return outcome.with_context(|| format!("after {timeout:?}")),
        }
    }
}

impl Deployment {
    pub fn start(arguments: &Arguments, name: &str) -> Result<Self> {
        let arguments = Arguments {
            muster: arguments.muster.clone(),
            app: PathBuf::new(),
            output_directory: arguments.output_directory.join(name),
            command: None,
            ..*arguments
        };
        if arguments.output_directory.exists() {
            fs::remove_dir_all(&arguments.output_directory)?;
        }
        let directory = TemporaryDirectory::create()?;
        let [app, keys, stores] =
            ["app", "keys", "stores"].map(|name| directory.get_path().join(name));
        [&app, &stores, &arguments.output_directory].iter().try_for_each(fs::create_dir_all)?;
        fs::write(app.join("schema.sql"), SCHEMA_SOURCE)?;
        fs::write(app.join("queries.sql"), QUERY_SOURCE)?;
        fs::write(app.join("mutations.sql"), MUTATION_SOURCE)?;
        fs::write(app.join("access.conf"), ACCESS_SOURCE)?;
        let database = DatabaseCluster::start(ClusterOptions::default(), None)?;
        connect_database(&database.get_url())?.batch_execute(SCHEMA_SOURCE)?;
        deploy_directory(&arguments, &app, &database.get_url(), &keys)?;
        let mut node = Node::start(&arguments, "node", &keys, &[database.get_psql(0).get_url()])?;
        node.wait_until_ready()?;
        Ok(Self { node, database, arguments, directory })
    }

    /// Returns the connection, which keeps the locks of a transaction that `sql` leaves open.
    pub fn run_sql(&self, sql: &str) -> Result<Client> {
        let mut client = connect_database(&self.database.get_url())?;
        client.batch_execute(sql).with_context(|| sql.to_owned())?;
        Ok(client)
    }

    /// `sql` selects one value.
    pub fn require_value(&self, sql: &str, expected: &str) -> Result<()> {
        let row = self.run_sql("")?.query_one(&format!("SELECT ({sql})::text"), &[])?;
        let actual: Option<&str> = row.get(0);
        ensure!(actual == Some(expected), "{sql} returns {actual:?}, expected {expected}");
        Ok(())
    }

    pub fn run_command(&self, options: &str) -> Result<String> {
        let options = format!("{options} --database-url {}", self.database.get_url());
        run_muster(&self.arguments.muster, &options, None)
    }

    pub fn create_token(&self, subject_id: usize, nurse_id: usize) -> Result<String> {
        let options = format!(
            "token --subject user-{subject_id} --claim nurse_id={nurse_id} --data-directory"
        );
        run_muster(&self.arguments.muster, &options, Some(&self.get_path("keys")))
    }

    fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.directory.get_path().join(name)
    }

    /// Returns a settled device with every query open. Its index is `nurse_id`.
    pub fn start_device(&self, nurse_id: usize) -> Result<Device> {
        let (token, stores) = (self.create_token(nurse_id, nurse_id)?, self.get_path("stores"));
        let (names, urls) = (list_query_names(), [self.node.get_url()]);
        let mut device = Device::open(&self.arguments, nurse_id, &token, names, &stores, &urls)?;
        self.wait_until_settled(&mut device)?;
        Ok(device)
    }

    pub fn require_current(&self, device: &Device, query: &str) -> Result<()> {
        let result = device.get_result(query);
        ensure!(result["status"] == "current", "{query} is {}", result["status"]);
        let statement = find_statement(QUERY_SOURCE, query)?
            .replace(":auth_nurse_id", &device.index.to_string());
        let sql = format!("SELECT coalesce(json_agg(q), '[]')::text FROM ({statement}) AS q");
        let is_equal = normalize_rows(&result["rows"]) == fetch_rows(&mut self.run_sql("")?, &sql)?;
        ensure!(is_equal, "{query} differs from its SQL: {:.300}", result["rows"].to_string());
        Ok(())
    }

    /// P4: no write is pending, and every result is current and equals its SQL.
    pub fn wait_until_settled(&self, device: &mut Device) -> Result<()> {
        wait_until(SETTLE_TIMEOUT, || {
            device.require_status("/pending_write_count", json!(0))?;
            list_query_names().iter().try_for_each(|query| self.require_current(device, query))
        })
    }

    /// Ends `device`, and returns every line that it has printed.
    pub fn list_lines(&self, device: &mut Device) -> Result<Vec<Value>> {
        device.kill()?;
        let entries = read_log(&self.arguments.output_directory, device.index)?.into_iter();
        let get_line =
            |entry| if let Entry::Received { line, .. } = entry { Some(line) } else { None };
        Ok(entries.filter_map(get_line).collect())
    }

    /// Ends `device`. `expected` says whether the confirmed results of `query` had the row `id`,
    /// once for each change.
    pub fn require_presence(
        &self,
        device: &mut Device,
        (query, id): (&str, usize),
        expected: &[bool],
    ) -> Result<()> {
        let lines = self.list_lines(device)?;
        let results =
            lines.iter().filter(|line| line["query"] == query && line["status"] != "loading");
        let mut actual = Vec::from_iter(results.map(|result| list_ids(result).contains(&id)));
        actual.dedup();
        ensure!(actual == expected, "{query} had row {id}: {actual:?}, expected {expected:?}");
        Ok(())
    }

    /// Whether any file of any device store contains `text`.
    pub fn is_stored(&self, text: &str) -> Result<bool> {
        for entry in fs::read_dir(self.get_path("stores"))? {
            let path = entry?.path();
            if path.is_file() && String::from_utf8_lossy(&fs::read(path)?).contains(text) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

pub fn list_ids(result: &Value) -> Vec<usize> {
    result["rows"].as_array().into_iter().flatten().map(|row| get_number(&row["id"])).collect()
}

impl Device {
    pub fn write_row(&mut self, mutation: &str, id: usize) -> Result<()> {
        self.save_write(mutation, json!({"id": id}))
    }

    pub fn save_write(&mut self, mutation: &str, arguments: Value) -> Result<()> {
        self.call(json!({"op": "mutate", "mutation": mutation, "args": arguments})).map(drop)
    }

    pub fn find_row(&self, query: &str, id: usize) -> Option<Value> {
        self.get_result(query)["rows"].as_array()?.iter().find(|row| row["id"] == id).cloned()
    }

    pub fn require_row(&self, query: &str, id: usize, is_expected: bool) -> Result<()> {
        let verb = if is_expected { "lacks" } else { "shows" };
        ensure!(self.find_row(query, id).is_some() == is_expected, "{query} {verb} row {id}");
        Ok(())
    }

    /// `pointer` is a JSON pointer into the status.
    pub fn require_status(&mut self, pointer: &str, expected: Value) -> Result<()> {
        let reply = self.call(json!({"op": "get_status"}))?;
        let actual = reply["status"].pointer(pointer).unwrap_or(&Value::Null);
        ensure!(*actual == expected, "the status has {pointer} = {actual}, expected {expected}");
        Ok(())
    }

    pub fn wait_until_decided(&mut self) -> Result<()> {
        wait_until(SETTLE_TIMEOUT, || self.require_status("/pending_write_count", json!(0)))
    }

    pub fn wait_until_blocked(&mut self, code: &str) -> Result<()> {
        wait_until(SETTLE_TIMEOUT, || self.require_status("/blocked_write/code", json!(code)))
    }

    pub fn require_rejections(&mut self, expected_codes: &[&str]) -> Result<()> {
        let reply = self.call(json!({"op": "get_rejections"}))?;
        let rejections = reply["rejections"].as_array().into_iter().flatten();
        let codes = Vec::from_iter(rejections.filter_map(|rejection| rejection["code"].as_str()));
        ensure!(
            codes == expected_codes,
            "the rejections are {codes:?}, expected {expected_codes:?}"
        );
        Ok(())
    }
}
