//! The configuration and processes of the Patroni members.

use std::fs;
use std::path::Path;

use serde_json::{Map, Value, json};

use super::etcd::{ETCD_USER, Etcd, SCOPE};
use super::get_member_name;
use crate::account::{create_private_directory, write_private_file};
use crate::error::Result;
use crate::port::PortReservation;
use crate::process::{ProcessKind, ProcessOptions, SupervisedProcess};
use crate::psql::{DATABASE_NAME, SUPERUSER};
use crate::server::{HOST_BASED_AUTHENTICATION, Server, Settings, get_common_settings};

/// The lowest lease that Patroni accepts. It is the failover time after a pause or a partition.
const LEASE_TIMEOUT_S: u32 = 20;

/// The logical slot that Patroni copies to the standbys, if they cannot create one themselves.
pub(super) fn get_failover_slot_name(server: &Server) -> Option<&'static str> {
    (server.installation.get_major_version() < 16).then_some("muster_failover")
}

/// What the members have in common.
pub(super) struct PatroniOptions<'a> {
    pub(super) program: &'a Path,
    pub(super) etcd: &'a Etcd,
    pub(super) settings: &'a Settings,
    pub(super) cpu_affinity: Option<String>,
    /// For the files that Patroni rewrites. It resolves symbolic links first, which fails for a
    /// data directory that is reached through `/proc`.
    pub(super) configuration_directory: &'a Path,
}

impl PatroniOptions<'_> {
    /// Writes the configuration of the Patroni for `server`. The process is not started.
    pub(super) fn create_process(
        &self,
        index: usize,
        server: &Server,
        api_port: &PortReservation,
    ) -> Result<SupervisedProcess> {
        let name = get_member_name(index);
        let directory = self.configuration_directory.join(&name);
        create_private_directory(&directory)?;
        write_private_file(&directory.join("postgresql.conf"), "")?;
        write_private_file(&directory.join("pg_ident.conf"), "")?;
        // JSON is a subset of YAML.
        let path = directory.join("patroni.yaml");
        let configuration = self.create_configuration(&name, server, api_port, &directory);
        write_private_file(&path, &format!("{configuration:#}"))?;
        // Patroni would prefer its saved copy of the previous start's configuration.
        let _ = fs::remove_file(server.data_directory.join("patroni.dynamic.json"));
        let options = ProcessOptions {
            name: format!("Patroni of {name}"),
            program: self.program.to_owned(),
            arguments: vec![path.into()],
            environment: Vec::new(),
            log_path: server.data_directory.with_extension("log"),
            cpu_affinity: self.cpu_affinity.clone(),
            data_directory: Some(server.data_directory.clone()),
        };
        Ok(SupervisedProcess::new(options, ProcessKind::Service))
    }

    fn create_configuration(
        &self,
        name: &str,
        server: &Server,
        api_port: &PortReservation,
        directory: &Path,
    ) -> Value {
        let parameters: Map<String, Value> = (get_common_settings().iter().chain(self.settings))
            .map(|(name, value)| (name.clone(), value.as_str().into()))
            .collect();
        let password = &server.psql.password;
        let credentials = json!({"username": SUPERUSER, "password": password});
        let api_address = format!("127.0.0.1:{}", api_port.get_port());
        let address = format!("{}:{}", server.psql.host, server.psql.port);
        let format_path = |path: &Path| path.display().to_string();
        let slot = json!({"type": "logical", "database": DATABASE_NAME, "plugin": "pgoutput"});
        let slots =
            Map::from_iter(get_failover_slot_name(server).map(|name| (name.to_owned(), slot)));
        json!({
            "scope": SCOPE,
            "name": name,
            "restapi": {
                "listen": api_address,
                "connect_address": api_address,
                "authentication": credentials,
            },
            "etcd3": {"host": self.etcd.address, "username": ETCD_USER, "password": password},
            "watchdog": {"mode": "off"},
            "bootstrap": {"dcs": {
                "ttl": LEASE_TIMEOUT_S,
                "loop_wait": 1,
                "retry_timeout": 9,
                "synchronous_mode": "quorum",
                "synchronous_mode_strict": true,
                "synchronous_node_count": 1,
                // A primary that crashed may have lost writes, so it is replaced and not restarted.
                "primary_start_timeout": 0,
                // The quorum decides who has every confirmed commit; the lag in bytes does not.
                "maximum_lag_on_failover": i64::MAX,
                "failsafe_mode": true,
                "slots": slots,
                "ignore_slots": [{"type": "logical", "plugin": "pgoutput"}],
                "postgresql": {"use_slots": true, "use_pg_rewind": true, "parameters": parameters},
            }},
            "postgresql": {
                "listen": address,
                "connect_address": format!("{}:{}", server.psql.host, server.replication_port),
                "data_dir": format_path(&server.data_directory),
                "bin_dir": format_path(server.installation.get_directory()),
                "config_dir": format_path(directory),
                "pgpass": format_path(&directory.join("pgpass")),
                "authentication": {"superuser": credentials, "replication": credentials},
                "pg_hba": HOST_BASED_AUTHENTICATION,
                "basebackup": {"checkpoint": "fast"},
                "remove_data_directory_on_rewind_failure": true,
                "remove_data_directory_on_diverged_timelines": true,
            },
        })
    }
}
