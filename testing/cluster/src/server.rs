//! One PostgreSQL data directory and the server process that uses it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::distr::{Alphanumeric, SampleString};

use crate::account::write_private_file;
use crate::command::{run_command, wait_until};
use crate::directory::remove_directory;
use crate::error::{IoContext, Result};
use crate::installation::Installation;
use crate::port::PortReservation;
use crate::process::{ProcessKind, ProcessOptions, SupervisedProcess};
use crate::psql::{Psql, SUPERUSER};

/// Crash recovery after a large load takes minutes.
pub(crate) const START_TIMEOUT: Duration = Duration::from_secs(600);

/// Holds the superuser's password. It is inside the data directory, so every copy has it.
const PASSWORD_FILE: &str = "muster_password";

const STANDBY_SIGNAL_FILE: &str = "standby.signal";

pub(crate) const HOST_BASED_AUTHENTICATION: [&str; 2] =
    ["host all all all scram-sha-256", "host replication all all scram-sha-256"];

/// Names and values of server settings. Of two entries with one name, the later applies.
pub(crate) type Settings = Vec<(String, String)>;

pub(crate) fn create_settings(pairs: &[(&str, &str)]) -> Settings {
    pairs.iter().map(|&(name, value)| (name.to_owned(), value.to_owned())).collect()
}

/// Runs `initdb` with a random password. The parent of `data_directory` belongs to the database user.
pub(crate) fn initialize_data_directory(
    installation: &Installation,
    data_directory: &Path,
) -> Result<()> {
    let password_path = data_directory.with_extension("password");
    write_private_file(&password_path, &Alphanumeric.sample_string(&mut rand::rng(), 24))?;
    let mut command = installation.create_command("initdb");
    command.args(["--encoding=UTF8", "--locale=C", "--auth=scram-sha-256", "--no-sync"]);
    command.args(["--username", SUPERUSER, "--pwfile"]).arg(&password_path).arg(data_directory);
    run_command(command.env("TZ", "UTC"), "")?;
    write_private_file(&data_directory.join("pg_hba.conf"), &HOST_BASED_AUTHENTICATION.join("\n"))?;
    fs::rename(&password_path, data_directory.join(PASSWORD_FILE))
        .with_action(|| format!("move {}", password_path.display()))
}

pub(crate) fn read_password(data_directory: &Path) -> Result<String> {
    let path = data_directory.join(PASSWORD_FILE);
    fs::read_to_string(&path).with_action(|| format!("read {}", path.display()))
}

/// The settings that every server has.
pub(crate) fn get_common_settings() -> Settings {
    create_settings(&[
        ("wal_level", "logical"),
        ("track_commit_timestamp", "on"),
        ("max_connections", "200"),
        ("max_wal_senders", "64"),
        ("max_replication_slots", "64"),
        ("max_slot_wal_keep_size", "8GB"),
        ("unix_socket_directories", ""),
        ("timezone", "UTC"),
        ("log_timezone", "UTC"),
        ("jit", "off"),
    ])
}

/// A `postgres` process that this crate runs directly.
pub(crate) struct Server {
    pub(crate) process: SupervisedProcess,
    pub(crate) psql: Psql,
    /// The port at which its standbys reach it.
    pub(crate) replication_port: u16,
    pub(crate) installation: Installation,
    pub(crate) data_directory: PathBuf,
}

impl Server {
    /// Starts a server for this process's own use on a loopback port.
    pub(crate) fn start_private(
        installation: &Installation,
        data_directory: &Path,
        port: &PortReservation,
        settings: &[(&str, &str)],
    ) -> Result<Self> {
        let password = read_password(data_directory)?;
        let psql = Psql::new(installation, "127.0.0.1", port.get_port(), &password);
        let mut server = Self::new(installation, data_directory, psql, None);
        server.write_settings(&create_settings(settings))?;
        server.restart()?;
        Ok(server)
    }

    /// Does not start the server. Its log is beside `data_directory`.
    pub(crate) fn new(
        installation: &Installation,
        data_directory: &Path,
        psql: Psql,
        cpu_affinity: Option<String>,
    ) -> Self {
        let options = ProcessOptions {
            name: format!("PostgreSQL on port {}", psql.port),
            program: installation.get_directory().join("postgres"),
            arguments: vec!["-D".into(), data_directory.into()],
            environment: Vec::new(),
            log_path: data_directory.with_extension("log"),
            cpu_affinity,
            data_directory: Some(data_directory.to_owned()),
        };
        Self {
            replication_port: psql.port,
            process: SupervisedProcess::new(options, ProcessKind::Postgres),
            psql,
            installation: installation.clone(),
            data_directory: data_directory.to_owned(),
        }
    }

    /// Replaces `postgresql.conf`. `ALTER SYSTEM` overrides these settings.
    pub(crate) fn write_settings(&self, settings: &[(String, String)]) -> Result<()> {
        let address = create_settings(&[
            ("listen_addresses", &self.psql.host),
            ("port", &self.psql.port.to_string()),
        ]);
        let lines: Vec<String> = (get_common_settings().iter().chain(&address).chain(settings))
            .map(|(name, value)| {
                format!("{name} = '{}'\n", value.replace('\\', "\\\\").replace('\'', "''"))
            })
            .collect();
        write_private_file(&self.data_directory.join("postgresql.conf"), &lines.concat())
    }

    /// Kills the server if it is running, starts it, and waits until it accepts connections.
    pub(crate) fn restart(&mut self) -> Result<()> {
        self.spawn()?;
        let condition = format!("PostgreSQL accepts connections on port {}", self.psql.port);
        wait_until(&condition, START_TIMEOUT, || {
            self.process.check_running()?;
            let mut command = self.installation.create_command("pg_isready");
            self.psql.set_connection_variables(&mut command);
            Ok(run_command(&mut command, "").is_ok())
        })
    }

    /// As `restart`, without waiting.
    pub(crate) fn spawn(&mut self) -> Result<()> {
        self.process.kill()?;
        remove_lock_file(&self.data_directory);
        self.process.restart()
    }

    /// Makes the next start one of a standby.
    pub(crate) fn write_standby_signal(&self) -> Result<()> {
        write_private_file(&self.data_directory.join(STANDBY_SIGNAL_FILE), "")
    }

    pub(crate) fn has_standby_signal(&self) -> bool {
        self.data_directory.join(STANDBY_SIGNAL_FILE).exists()
    }

    pub(crate) fn has_data(&self) -> bool {
        // `pg_basebackup` writes this file last.
        self.data_directory.join("global/pg_control").exists()
    }

    /// Replaces `destination` with an online copy of the server that `source` connects to.
    pub(crate) fn take_base_backup(&self, source: &Psql, destination: &Path) -> Result<()> {
        remove_directory(destination)?;
        let mut command = self.installation.create_command("pg_basebackup");
        source.set_connection_variables(&mut command);
        command.args(["--checkpoint=fast", "--no-manifest", "--pgdata"]).arg(destination);
        run_command(&mut command, "").map(drop)
    }
}

/// The lock file of a killed or copied server may name a process id that is in use.
pub(crate) fn remove_lock_file(data_directory: &Path) {
    let _ = fs::remove_file(data_directory.join("postmaster.pid"));
}
