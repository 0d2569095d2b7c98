//! PostgreSQL and node processes.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::time::Duration;

use muster_catalog::fixtures::{WICKLOW_MUTATIONS_SQL, WICKLOW_QUERIES_SQL, WICKLOW_SCHEMA_SQL};
use muster_cluster::{
    PortReservation, ProcessOptions, Psql, SupervisedProcess, TemporaryDirectory, TestDatabase,
};
use muster_server::{Config, DevelopmentCredentials};

use super::*;

pub const WICKLOW_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/wicklow");

/// One private PostgreSQL server with a [`Deployment`], whose methods it has.
pub struct Cluster {
    deployment: Deployment,
    pub database: TestDatabase,
}

/// The Wicklow application on a database that the caller runs, and its nodes.
pub struct Deployment {
    pub nodes: Vec<Node>,
    pub credentials: DevelopmentCredentials,
    pub database_url: String,
    /// Replace it after a failover.
    pub psql: Psql,
    directory: TemporaryDirectory,
}

pub struct Node {
    pub process: SupervisedProcess,
    /// Between the devices and the node, unless the node has TLS.
    pub proxy: MessageProxy,
    pub config: Config,
    pub config_path: PathBuf,
    psql: Psql,
    _ports: [PortReservation; 2],
}

impl Cluster {
    pub fn start(node_count: usize) -> Self {
        let database = TestDatabase::start();
        let mut deployment = Deployment::create(&database.get_url(), database.get_psql());
        for _ in 0..node_count {
            deployment.add_node(|_| {});
        }
        Self { deployment, database }
    }

    /// Without the Wicklow application, and without a node.
    pub fn start_empty() -> Self {
        let database = TestDatabase::start();
        Self {
            deployment: Deployment::create_empty(&database.get_url(), database.get_psql()),
            database,
        }
    }

    /// Adds a node whose change stream, and no other traffic, the returned proxy can hold.
    pub fn add_node_with_stream_proxy(&mut self) -> TcpProxy {
        self.add_node_with_database_proxy(b"replication\0database", |_| {})
    }

    /// The returned proxy can hold the node's database connections that have sent `marker`.
    pub fn add_node_with_database_proxy(
        &mut self,
        marker: &'static [u8],
        configure: impl FnOnce(&mut Config),
    ) -> TcpProxy {
        let port = self.database.get_port();
        let proxy = TcpProxy::start(port, marker);
        let url =
            self.database_url.replace(&format!(":{port}/"), &format!(":{}/", proxy.get_port()));
        self.add_node(|config| {
            config.database_url = url;
            configure(config);
        });
        proxy
    }
}

impl Deref for Cluster {
    type Target = Deployment;

    fn deref(&self) -> &Deployment {
        &self.deployment
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut Deployment {
        &mut self.deployment
    }
}

impl Deployment {
    pub fn create_empty(database_url: &str, psql: &Psql) -> Self {
        let directory = TemporaryDirectory::create().unwrap();
        Self {
            nodes: Vec::new(),
            credentials: DevelopmentCredentials::create(directory.get_path(), &[]).unwrap(),
            database_url: database_url.to_owned(),
            psql: psql.clone(),
            directory,
        }
    }

    /// Loads the schema and `rows.sql` into an empty database, and deploys the catalog.
    pub fn create(database_url: &str, psql: &Psql) -> Self {
        let deployment = Self::create_empty(database_url, psql);
        deployment.run_sql(&format!(
            "BEGIN;\n{WICKLOW_SCHEMA_SQL}\n{}\nCOMMIT;",
            include_str!("rows.sql")
        ));
        deployment.deploy_application(WICKLOW_DIRECTORY.as_ref());
        deployment
    }

    pub fn deploy_application(&self, app_directory: &Path) {
        let output = run_muster(&[
            "deploy",
            "--keep-old",
            app_directory.to_str().unwrap(),
            "--database-url",
            &self.database_url,
        ]);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    /// Deploys Wicklow with further mutations, and waits until a new device would get them.
    pub fn deploy_extra_mutations(&mut self, mutations_sql: &str) {
        self.deploy_extra_definitions("", mutations_sql);
    }

    pub fn deploy_extra_definitions(&mut self, queries_sql: &str, mutations_sql: &str) {
        let directory = self.write_application(
            &format!("{WICKLOW_QUERIES_SQL}\n{queries_sql}"),
            &format!("{WICKLOW_MUTATIONS_SQL}\n{mutations_sql}"),
        );
        self.deploy_application(&directory);
        self.nodes.iter_mut().for_each(Node::restart_empty);
    }

    /// Returns when the node is ready. It advertises its proxy, unless `configure` changes that.
    pub fn add_node(&mut self, configure: impl FnOnce(&mut Config)) {
        self.add_wrapped_node(&[], configure);
    }

    /// Like `add_node`, with the node's command line as the last arguments of `wrapper`.
    pub fn add_wrapped_node(&mut self, wrapper: &[String], configure: impl FnOnce(&mut Config)) {
        let ports = [(); 2].map(|()| PortReservation::reserve().unwrap());
        let [listen, admin_listen] =
            ports.each_ref().map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port.get_port())));
        let name = format!("node{}", self.nodes.len());
        let proxy = MessageProxy::start(listen);
        let mut config = self.credentials.create_config(&self.database_url, listen, false);
        config.admin_listen = Some(admin_listen);
        config.public_url = Some(proxy.get_url());
        config.data_directory = Some(self.get_path(&name));
        config.limits.partition_count = Some(4);
        configure(&mut config);
        let config_path = self.get_path(&format!("{name}.toml"));
        std::fs::write(&config_path, config.to_toml().unwrap()).unwrap();
        let words = [
            wrapper,
            &[MUSTER, "serve", "--config", config_path.to_str().unwrap()].map(str::to_owned),
        ]
        .concat();
        let process = SupervisedProcess::start(ProcessOptions {
            program: words[0].clone().into(),
            arguments: words[1..].iter().map(Into::into).collect(),
            log_path: self.get_path(&format!("{name}.log")),
            data_directory: config.data_directory.clone(),
            name,
            ..ProcessOptions::default()
        });
        let mut node = Node {
            process: process.unwrap(),
            proxy,
            config,
            config_path,
            psql: self.psql.clone(),
            _ports: ports,
        };
        node.wait_until_ready();
        self.nodes.push(node);
    }

    /// A path in this deployment's temporary directory.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.get_path().join(name)
    }

    /// Returns the rows, one per line, with `|` between columns.
    #[track_caller]
    pub fn run_sql(&self, sql: &str) -> String {
        self.psql.run_sql(sql).unwrap().trim_end().to_owned()
    }

    #[track_caller]
    pub fn wait_for_sql(&self, sql: &str, expected: &str) {
        wait_until(&format!("{sql} returns {expected}"), || self.run_sql(sql) == expected);
    }

    /// Blocks every read and write of `table` while `action` runs, unless `table` ends with a weaker mode.
    pub fn run_with_table_locked(&self, table: &str, action: impl FnOnce()) {
        let psql = self.psql.clone();
        let sql = format!("BEGIN; LOCK TABLE {table}; SELECT pg_sleep(600);");
        let holder = std::thread::spawn(move || psql.run_sql(&sql));
        let sleepers = "FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        self.wait_for_sql(&format!("SELECT count(*) {sleepers}"), "1");
        action();
        self.run_sql(&format!("SELECT pg_terminate_backend(pid) {sleepers}"));
        assert!(holder.join().unwrap().is_err());
    }

    pub fn reassign_job(&self, job_number: u64, technician_id: u64) {
        self.run_sql(&format!("UPDATE jobs SET technician_id = {technician_id}, status = 'assigned' WHERE id = make_id({job_number})"));
    }

    /// The quantity of part 1, which starts at 1000.
    pub fn get_stock(&self, depot_id: u64) -> u64 {
        self.run_sql(&format!(
            "SELECT quantity_on_hand::int FROM depot_stock WHERE depot_id = {depot_id}"
        ))
        .parse()
        .unwrap()
    }

    /// A token for the subject `technician-ID`. `claims` replaces those of `rows.sql`, or `exp`.
    pub fn create_token(&self, technician_id: u64, claims: Json) -> String {
        let depot_id = if technician_id == 3 { 4 } else { 3 };
        let mut all = json!({"technician_id": technician_id, "depot_id": depot_id, "region_id": 1});
        all.as_object_mut().unwrap().extend(claims.as_object().unwrap().clone());
        let subject = format!("technician-{technician_id}");
        self.credentials
            .create_token(&subject, all.as_object().unwrap(), Duration::from_secs(3600))
            .unwrap()
    }

    /// A device that knows every node, with the store `technician-ID.store`.
    pub fn get_device_options(&self, technician_id: u64) -> DeviceOptions {
        DeviceOptions {
            store_path: self.get_path(&format!("technician-{technician_id}.store")),
            urls: self.nodes.iter().map(Node::get_url).collect(),
            token: Some(self.create_token(technician_id, json!({}))),
            extra_arguments: Vec::new(),
            wrapper: Vec::new(),
        }
    }

    /// Subscribes to `queries`, which have no arguments, and waits until the device has settled.
    pub fn start_device(&self, technician_id: u64, queries: &[&str]) -> DeviceProcess {
        let mut device = DeviceProcess::start(self.get_device_options(technician_id));
        queries.iter().for_each(|query| device.subscribe(query, json!({})));
        self.wait_until_settled(&mut device);
        device
    }

    /// Waits until no write is pending, and every result is current and equals a fresh run of its SQL.
    #[track_caller]
    pub fn wait_until_settled(&self, device: &mut DeviceProcess) {
        let mut difference = String::new();
        let is_settled = muster_cluster::wait_until("the device has settled", TIMEOUT, || {
            difference = self.find_difference(device).unwrap_or_default();
            Ok(difference.is_empty())
        });
        assert!(is_settled.is_ok(), "the device has not settled: {difference}");
    }

    fn find_difference(&self, device: &mut DeviceProcess) -> Option<String> {
        let status = device.get_status();
        if status["pending_write_count"] != 0 || status["connection"] != "connected" {
            return Some(status.to_string());
        }
        let claims = device.get_claims();
        device.get_subscriptions().into_iter().find_map(|(query, arguments)| {
            let result = device.get_result(&query);
            if result["status"] != "current" {
                return Some(result.to_string());
            }
            let expected = self.run_query(&query, &arguments, &claims);
            (normalize_json(&result["rows"]) != normalize_json(&expected))
                .then(|| format!("{result}, expected rows {expected}"))
        })
    }

    /// The rows of a Wicklow query's own SQL.
    pub fn run_query(&self, name: &str, arguments: &Json, claims: &Json) -> Json {
        let definitions = muster_catalog::split_definitions(WICKLOW_QUERIES_SQL);
        let get_select = |definition: &muster_catalog::DefinitionSource| {
            definition.sql[..definition.sql.rfind(";\n").or(definition.sql.rfind(';')).unwrap()]
                .to_owned()
        };
        let mut sql =
            get_select(definitions.iter().find(|definition| definition.name == name).unwrap());
        if let Some(parent) =
            definitions.iter().find(|parent| sql.contains(&format!("FROM {}\n", parent.name)))
        {
            sql = format!("WITH {} AS (\n{})\n{sql}", parent.name, get_select(parent));
        }
        for (prefix, values) in [(":auth_", claims), (":", arguments)] {
            for (name, value) in values.as_object().unwrap() {
                let text = value.as_str().map_or_else(
                    || value.to_string().replace('[', "{").replace(']', "}"),
                    str::to_owned,
                );
                sql = sql.replace(&format!("{prefix}{name}"), &format!("'{text}'"));
            }
        }
        serde_json::from_str(
            &self.run_sql(&format!("SELECT coalesce(json_agg(q), '[]') FROM (\n{sql}) AS q")),
        )
        .unwrap()
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        for node in self.nodes.iter().filter(|_| std::thread::panicking()) {
            eprintln!(
                "--- log of the node at {}:\n{}",
                node.get_url(),
                node.process.read_log_tail()
            );
        }
    }
}

impl Node {
    pub fn get_url(&self) -> String {
        self.config.public_url.clone().unwrap()
    }

    /// The epoch of the server that was the primary when the node was added.
    pub fn get_epoch(&self) -> u64 {
        self.psql.run_sql("SELECT muster.get_epoch()").unwrap().trim().parse().unwrap()
    }

    /// Kills the process if it is running, and starts it with an empty disk.
    pub fn restart_empty(&mut self) {
        self.process.wipe().unwrap();
        self.process.restart().unwrap();
        self.wait_until_ready();
    }

    pub fn wait_until_ready(&mut self) {
        wait_until("the node is ready", || {
            self.process.check_running().unwrap();
            self.request_admin_path("/ready")
                .is_ok_and(|response| response.starts_with("HTTP/1.0 200"))
        });
    }

    /// The whole HTTP response to a GET, with its status line.
    pub fn request_admin_path(&self, path: &str) -> std::io::Result<String> {
        let mut stream = std::net::TcpStream::connect(self.config.admin_listen.unwrap())?;
        std::io::Write::write_all(&mut stream, format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
        std::io::read_to_string(stream)
    }
}

/// Removes the differences between PostgreSQL's JSON and a device's: numerics and time zones.
pub fn normalize_json(value: &Json) -> Json {
    match value {
        Json::Array(items) => items.iter().map(normalize_json).collect(),
        Json::Object(members) => {
            members.iter().map(|(name, value)| (name.clone(), normalize_json(value))).collect()
        }
        Json::Number(number) => json!(number.as_f64()),
        Json::String(text) => {
            match (text.parse::<f64>(), text.strip_suffix('Z').or(text.strip_suffix("+00:00"))) {
                (Ok(number), _) => json!(number),
                (_, time) => json!(time.unwrap_or(text)),
            }
        }
        _ => value.clone(),
    }
}
