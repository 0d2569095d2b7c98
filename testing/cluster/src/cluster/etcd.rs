//! The etcd server that holds Patroni's leader lease and quorum state.

use std::path::{Path, PathBuf};
use std::process::Command;

use super::get_member_name;
use crate::command::{run_command, wait_until};
use crate::directory::remove_directory;
use crate::error::Result;
use crate::port::PortReservation;
use crate::process::{ProcessKind, ProcessOptions, SupervisedProcess};
use crate::server::START_TIMEOUT;
use crate::tools::FailoverTools;

pub(super) const ETCD_USER: &str = "root";
/// Patroni's cluster name, and the prefix of its keys.
pub(super) const SCOPE: &str = "muster";
const KEY_PREFIX: &str = "/service/muster/";

/// One etcd member on loopback, with authentication. It starts empty every time.
pub(super) struct Etcd {
    pub(super) process: SupervisedProcess,
    pub(super) address: String,
    etcdctl: PathBuf,
    password: String,
    _ports: [PortReservation; 2],
}

/// Patroni's keys at one moment.
pub(super) struct ClusterState {
    leader: Option<String>,
    /// The JSON text that names the members whose votes count in an election.
    synchronization: Option<String>,
}

impl ClusterState {
    pub(super) fn get_leader(&self) -> Option<usize> {
        (0..=super::STANDBY_COUNT_MAX).find(|&index| self.leader == Some(get_member_name(index)))
    }

    /// False until the leader has recorded its quorum, because any member could be elected before.
    pub(super) fn is_non_voter(&self, index: usize) -> bool {
        self.get_leader().is_some_and(|leader| self.is_voter(leader)) && !self.is_voter(index)
    }

    /// Whether `index` is the last primary or a synchronous standby.
    pub(super) fn is_voter(&self, index: usize) -> bool {
        self.synchronization.as_ref().is_some_and(|text| text.contains(&get_member_name(index)))
    }
}

impl Etcd {
    pub(super) fn start(tools: &FailoverTools, directory: &Path, password: &str) -> Result<Self> {
        let ports = [PortReservation::reserve()?, PortReservation::reserve()?];
        let [address, peer_address] =
            ports.each_ref().map(|port| format!("127.0.0.1:{}", port.get_port()));
        let data_directory = directory.join("etcd");
        remove_directory(&data_directory)?;
        let arguments = [
            format!("--data-dir={}", data_directory.display()),
            format!("--listen-client-urls=http://{address}"),
            format!("--advertise-client-urls=http://{address}"),
            format!("--listen-peer-urls=http://{peer_address}"),
            format!("--initial-advertise-peer-urls=http://{peer_address}"),
            format!("--initial-cluster=default=http://{peer_address}"),
            "--auto-compaction-retention=1".to_owned(),
            // The password is random and long, and each etcdctl call hashes it.
            "--bcrypt-cost=4".to_owned(),
        ];
        let options = ProcessOptions {
            name: "etcd".to_owned(),
            program: tools.etcd.clone(),
            arguments: arguments.map(Into::into).into(),
            // No start reads its data, and an fsync of 7 s would fail a request.
            environment: vec![("ETCD_UNSAFE_NO_FSYNC".into(), "true".into())],
            log_path: directory.join("etcd.log"),
            ..ProcessOptions::default()
        };
        let mut etcd = Self {
            process: SupervisedProcess::new(options, ProcessKind::Ordinary),
            address,
            etcdctl: tools.etcdctl.clone(),
            password: password.to_owned(),
            _ports: ports,
        };
        etcd.process.restart()?;
        wait_until("etcd is ready", START_TIMEOUT, || {
            etcd.process.check_running()?;
            Ok(run_command(etcd.create_command().args(["user", "list"]), "").is_ok())
        })?;
        let add_user = ["user", "add", ETCD_USER, "--interactive=false"];
        run_command(etcd.create_command().args(add_user), password)?;
        run_command(etcd.create_command().args(["auth", "enable"]), "")?;
        Ok(etcd)
    }

    fn create_command(&self) -> Command {
        let mut command = Command::new(&self.etcdctl);
        command.env("ETCDCTL_API", "3").env("GOMAXPROCS", "2");
        command.args(["--command-timeout=30s", "--endpoints", &self.address]);
        command
    }

    fn run_authenticated(&self, arguments: &[&str], input: &str) -> Result<String> {
        let credentials = format!("{ETCD_USER}:{}", self.password);
        run_command(self.create_command().env("ETCDCTL_USER", credentials).args(arguments), input)
    }

    pub(super) fn read_state(&self) -> Result<ClusterState> {
        // Keys and values alternate, one per line.
        let output = self.run_authenticated(&["get", "--prefix", KEY_PREFIX], "")?;
        let get_value = |name: &str| {
            let mut lines =
                output.lines().skip_while(|line| line.strip_prefix(KEY_PREFIX) != Some(name));
            lines.nth(1).map(str::to_owned)
        };
        Ok(ClusterState { leader: get_value("leader"), synchronization: get_value("sync") })
    }

    /// Deletes all of Patroni's keys. No Patroni may be running.
    pub(super) fn clear_state(&self) -> Result<()> {
        self.run_authenticated(&["del", "--prefix", KEY_PREFIX], "").map(drop)
    }

    /// Deletes the leader key if member `index` holds it. That member's processes must have exited.
    pub(super) fn release_leader_key(&self, index: usize) -> Result<()> {
        let name = get_member_name(index);
        let transaction =
            format!("value(\"{KEY_PREFIX}leader\") = \"{name}\"\n\ndel {KEY_PREFIX}leader\n\n\n");
        self.run_authenticated(&["txn"], &transaction).map(drop)
    }
}
