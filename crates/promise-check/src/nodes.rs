//! Node processes, each behind a proxy for its devices and one for each database member.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use muster_cluster::{PortReservation, ProcessOptions, SupervisedProcess};

use crate::proxy::Proxy;

pub const START_TIMEOUT: Duration = Duration::from_secs(180);

pub struct Node {
    pub process: SupervisedProcess,
    pub device_proxy: Proxy,
    pub database_proxies: Vec<Proxy>,
    admin_port: PortReservation,
    _port: PortReservation,
}

impl Node {
    /// `options` runs `muster serve` with a configuration file, whose addresses this overrides.
    pub fn start(
        mut options: ProcessOptions,
        directory: &Path,
        member_urls: &[String],
    ) -> Result<Self> {
        let (port, admin_port) = (PortReservation::reserve()?, PortReservation::reserve()?);
        let device_proxy = Proxy::start(port.get_port())?;
        let mut database_proxies = Vec::new();
        for url in member_urls {
            database_proxies.push(Proxy::start(url.parse::<postgres::Config>()?.get_ports()[0])?);
        }
        let hosts: Vec<_> =
            database_proxies.iter().map(|proxy| format!("127.0.0.1:{}", proxy.port)).collect();
        let (user, _) = member_urls[0].split_once('@').context("the database URL has no user")?;
        std::fs::create_dir_all(directory)?;
        options.data_directory = Some(directory.to_owned());
        options.environment = [
            ("MUSTER_DATABASE_URL", format!("{user}@{}/postgres", hosts.join(","))),
            ("MUSTER_LISTEN", format!("127.0.0.1:{}", port.get_port())),
            ("MUSTER_ADMIN_LISTEN", format!("127.0.0.1:{}", admin_port.get_port())),
            ("MUSTER_PUBLIC_URL", format!("ws://127.0.0.1:{}", device_proxy.port)),
            ("MUSTER_DATA_DIRECTORY", directory.display().to_string()),
        ]
        .map(|(name, value)| (name.into(), value.into()))
        .into();
        let process = SupervisedProcess::start(options)?;
        Ok(Self { process, device_proxy, database_proxies, admin_port, _port: port })
    }

    pub fn get_url(&self) -> String {
        format!("ws://127.0.0.1:{}", self.device_proxy.port)
    }

    pub fn wait_until_ready(&mut self) -> Result<()> {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, self.admin_port.get_port()));
        Ok(self.process.wait_until_ready(address, START_TIMEOUT)?)
    }
}
