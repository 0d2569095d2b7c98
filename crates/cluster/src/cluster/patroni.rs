//! The configuration and process of one Patroni member.

use std::path::Path;

use serde_json::{Map, Value, json};

use super::etcd::{ETCD_USER, Etcd, SCOPE};
use super::get_member_name;
use crate::account::write_private_file;
use crate::error::Result;
use crate::port::PortReservation;
use crate::process::{ProcessKind, ProcessOptions, SupervisedProcess};
use crate::psql::SUPERUSER;
use crate::server::{HOST_BASED_AUTHENTICATION, Server, Settings, get_common_settings};
use crate::tools::FailoverTools;

/// The lowest lease that Patroni accepts. It is the failover time after a pause or a partition.
const LEASE_TIMEOUT_S: u32 = 20;

/// Writes the member's configuration and returns its process, which is not started.
pub(super) fn create_patroni_process(
    tools: &FailoverTools,
    etcd: &Etcd,
    index: usize,
    server: &Server,
    api_port: &PortReservation,
    settings: &Settings,
    cpu_affinity: Option<String>,
) -> Result<SupervisedProcess> {
    let path = server.data_directory.with_extension("yaml");
    // JSON is a subset of YAML.
    let configuration = create_configuration(etcd, index, server, api_port, settings);
    write_private_file(&path, &format!("{configuration:#}"))?;
    let options = ProcessOptions {
        name: format!("Patroni of {}", get_member_name(index)),
        program: tools.patroni.clone(),
        arguments: vec![path.into()],
        environment: vec![("no_proxy".into(), "*".into())],
        log_path: server.data_directory.with_extension("log"),
        cpu_affinity,
        data_directory: Some(server.data_directory.clone()),
    };
    Ok(SupervisedProcess::new(options, ProcessKind::Service))
}

fn create_configuration(
    etcd: &Etcd,
    index: usize,
    server: &Server,
    api_port: &PortReservation,
    settings: &Settings,
) -> Value {
    let parameters: Map<String, Value> = (get_common_settings().iter().chain(settings))
        .map(|(name, value)| (name.clone(), value.as_str().into()))
        .collect();
    let password = &server.psql.password;
    let credentials = json!({"username": SUPERUSER, "password": password});
    let api_address = format!("127.0.0.1:{}", api_port.get_port());
    let address = format!("{}:{}", server.psql.host, server.psql.port);
    let format_path = |path: &Path| path.display().to_string();
    json!({
        "scope": SCOPE,
        "name": get_member_name(index),
        "restapi": {
            "listen": api_address,
            "connect_address": api_address,
            "authentication": credentials,
        },
        "etcd3": {"host": etcd.address, "username": ETCD_USER, "password": password},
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
            "ignore_slots": [{"type": "logical", "plugin": "pgoutput"}],
            "postgresql": {"use_slots": true, "use_pg_rewind": true, "parameters": parameters},
        }},
        "postgresql": {
            "listen": address,
            "connect_address": address,
            "data_dir": format_path(&server.data_directory),
            "bin_dir": format_path(server.installation.get_directory()),
            "pgpass": format_path(&server.data_directory.with_extension("pgpass")),
            "authentication": {"superuser": credentials, "replication": credentials},
            "pg_hba": HOST_BASED_AUTHENTICATION,
            "basebackup": {"checkpoint": "fast"},
            "remove_data_directory_on_rewind_failure": true,
            "remove_data_directory_on_diverged_timelines": true,
        },
    })
}
