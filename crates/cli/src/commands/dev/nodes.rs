//! The `muster serve` processes of a development cluster.

use std::ffi::OsString;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use muster_cluster::{PortReservation, ProcessOptions, SupervisedProcess};
use muster_server::Config;
use serde_json::{Value, json};

use super::write_private_file;

const READY_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Node {
    pub process: SupervisedProcess,
    pub url: String,
    admin_port: PortReservation,
    _port: PortReservation,
}

pub fn get_address(port: &PortReservation) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port.get_port()).into()
}

/// Reserves `count` ports from `first_port` up, or any free ones if `first_port` is 0.
pub fn reserve_ports(first_port: u16, count: u16) -> anyhow::Result<Vec<PortReservation>> {
    let reserve = |offset: u16| {
        if first_port == 0 {
            return Ok(PortReservation::reserve()?);
        }
        first_port.checked_add(offset).and_then(PortReservation::reserve_port).with_context(|| {
            let port = u32::from(first_port) + u32::from(offset);
            format!("port {port} is not available: choose others with --port")
        })
    };
    (0..count).map(reserve).collect()
}

impl Node {
    /// The node's cache directory, configuration and log are named `node{index}`.
    pub fn start(
        data_directory: &Path,
        index: usize,
        mut config: Config,
        port: PortReservation,
    ) -> anyhow::Result<Self> {
        let directory = data_directory.join(format!("node{index}"));
        let admin_port = PortReservation::reserve()?;
        config.admin_listen = Some(get_address(&admin_port));
        config.data_directory = Some(directory.clone());
        let config_path = directory.with_extension("toml");
        write_private_file(&config_path, &config.to_toml()?)?;

        // Variables such as MUSTER_DATABASE_URL would override the file.
        let mut arguments: Vec<OsString> = Vec::new();
        for (name, _) in std::env::vars_os() {
            let text = name.to_string_lossy();
            if text.starts_with("MUSTER_") && !text.starts_with("MUSTER_LOG") {
                arguments.extend(["-u".into(), name]);
            }
        }
        arguments.push(std::env::current_exe()?.into());
        arguments.extend(["serve".into(), "--config".into(), config_path.into()]);
        let process = SupervisedProcess::start(ProcessOptions {
            name: format!("node {index}"),
            program: "/usr/bin/env".into(),
            arguments,
            log_path: directory.with_extension("log"),
            ..ProcessOptions::default()
        })?;
        let url =
            format!("{}://{}", if config.tls.is_some() { "wss" } else { "ws" }, config.listen);
        Ok(Self { process, url, admin_port, _port: port })
    }

    pub fn wait_until_ready(&mut self) -> muster_cluster::Result<()> {
        self.process.wait_until_ready(get_address(&self.admin_port), READY_TIMEOUT)
    }

    pub fn get_description(&self) -> Value {
        json!({
            "url": self.url,
            "admin_url": format!("http://{}", get_address(&self.admin_port)),
            "process_id": self.process.get_process_id(),
        })
    }
}
