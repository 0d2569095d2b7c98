//! The node processes of one machine.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result};
use muster_cluster::{PortReservation, ProcessOptions, SupervisedProcess};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::Machine;
use super::blocking::Blocking;
use crate::child::get_executable_path;
use crate::link::{Link, Proxies};
use crate::roles::DatabaseUrls;
use crate::workload::Action;

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const METRICS_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Node {
    pub name: String,
    pub shard: u32,
    /// Within its shard.
    pub index: u32,
    pub url: String,
    /// The connections go through these links only if a fault of the workload needs that.
    pub device_link: Link,
    pub database_link: Link,
    pub relay_address: SocketAddr,
    pub process: Blocking<SupervisedProcess>,
    admin_port: PortReservation,
    _ports: [PortReservation; 2],
    _proxies: Proxies,
}

impl Node {
    pub async fn start(
        machine: &Machine,
        database_urls: &[String],
        shard: u32,
        index: u32,
    ) -> Result<Self> {
        let name = format!("node-{shard}-{index}");
        let address = machine.get_host();
        let (port, admin_port) = (PortReservation::reserve()?, PortReservation::reserve()?);
        let listen_port = port.get_port();
        let [device_link, database_link] = [0.0; 2].map(Link::between_servers);
        let relay_reservation = PortReservation::reserve()?;
        let relay_port = relay_reservation.get_port();
        let mut proxies = Proxies::default();
        let mut public_port = listen_port;
        let mut database_urls = database_urls.to_vec();
        let has_fault = |action| {
            (machine.workload.faults.iter())
                .any(|fault| fault.action == action && fault.target.is_node())
        };
        if has_fault(Action::Partition) {
            public_port = proxies.add_proxy(&device_link, address, listen_port)?;
        }
        if has_fault(Action::Partition) || has_fault(Action::SlowLink) {
            let url = &mut database_urls[shard as usize];
            for &port in url.parse::<tokio_postgres::Config>()?.get_ports() {
                let proxy_port = proxies.add_proxy(&database_link, address, port)?;
                *url =
                    url.replace(&format!("{address}:{port}"), &format!("{address}:{proxy_port}"));
            }
        }

        let url = format!("wss://{address}:{public_port}");
        let data_directory = machine.get_data_directory().join(&name);
        std::fs::create_dir_all(&data_directory)?;
        let mut arguments = machine.list_endpoint_arguments("node", &data_directory);
        arguments.extend([
            format!("--shard={shard}"),
            format!("--listen={address}:{listen_port}"),
            format!("--public-url={url}"),
            format!("--relay-port={relay_port}"),
            format!("--admin-listen=127.0.0.1:{}", admin_port.get_port()),
        ]);
        let roles = machine.get_roles();
        let cpu_list = roles.cpus.nodes.iter().cycle().nth((index - roles.nodes.start) as usize);
        let process = SupervisedProcess::start(ProcessOptions {
            name: name.clone(),
            program: get_executable_path(),
            arguments: arguments.into_iter().map(Into::into).collect(),
            log_path: machine.output_directory.join(format!("{name}.log")),
            cpu_affinity: cpu_list.cloned(),
            data_directory: Some(data_directory),
            environment: vec![DatabaseUrls::to_variable(&database_urls)],
        })?;
        let process = Blocking::new(process);
        Ok(Self {
            name,
            shard,
            index,
            url,
            device_link,
            database_link,
            relay_address: (address, relay_port).into(),
            process,
            admin_port,
            _ports: [port, relay_reservation],
            _proxies: proxies,
        })
    }

    /// [`Blocking::control`] for a call that cannot fail.
    pub async fn inspect<T: Send + 'static>(&self, call: fn(&SupervisedProcess) -> T) -> Result<T> {
        self.process.control(move |process| Ok(call(process))).await
    }

    /// Fails if the process has exited although no fault killed it.
    pub async fn check_process(&self) -> Result<()> {
        self.process
            .control(|process| process.get_process_id().map_or(Ok(()), |_| process.check_running()))
            .await
    }

    /// `None` while the node is down, and 0 while it does not answer.
    pub async fn count_devices(&self) -> Result<Option<usize>> {
        let Some(_) = self.inspect(SupervisedProcess::get_process_id).await? else {
            return Ok(None);
        };
        let Ok(Ok(text)) = timeout(METRICS_TIMEOUT, self.fetch_metrics()).await else {
            return Ok(Some(0));
        };
        let count = text.lines().find_map(|line| line.strip_prefix("muster_sessions "));
        Ok(Some(count.context("/metrics has no muster_sessions")?.parse()?))
    }

    async fn fetch_metrics(&self) -> Result<String> {
        let address = (Ipv4Addr::LOCALHOST, self.admin_port.get_port());
        let (mut stream, mut text) = (TcpStream::connect(address).await?, String::new());
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
        stream.read_to_string(&mut text).await?;
        Ok(text)
    }

    pub async fn wait_until_ready(&self) -> Result<()> {
        let address = (Ipv4Addr::LOCALHOST, self.admin_port.get_port()).into();
        self.process.control(move |process| process.wait_until_ready(address, READY_TIMEOUT)).await
    }
}
