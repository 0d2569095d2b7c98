//! A PostgreSQL primary with quorum-synchronous standbys, and fault controls for each member.

mod automatic;
mod etcd;
mod manual;
mod member;
mod patroni;
mod progress;
mod rejoin;
mod settings;

use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub use member::{Member, MemberOptions};
pub use settings::get_memory_size;

use crate::account::DatabaseDirectory;
use crate::cache::{FileLock, try_lock_file};
use crate::command::wait_until;
use crate::directory::{TemporaryDirectory, copy_directory, remove_directory};
use crate::error::{Error, IoContext, Result};
use crate::installation::Installation;
use crate::port::PortReservation;
use crate::process::SupervisedProcess;
use crate::psql::{Psql, format_url};
use crate::seed::SeededDatabase;
use crate::server::{START_TIMEOUT, Server, initialize_data_directory, read_password};

const STANDBY_COUNT_MAX: usize = 8;
const LAYOUT_VERSION: u32 = 1;
/// Describes the cluster in a directory. It is written last, so without it there is no cluster.
const LAYOUT_FILE: &str = "layout";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Failover {
    /// Plain streaming replication: the primary changes only through [`DatabaseCluster::promote`].
    #[default]
    Manual,
    /// Patroni and etcd promote a standby. They are installed on first use.
    Automatic,
}

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// Where the members' data and logs are kept. A cluster that is already there is started again.
    /// `None` is a temporary directory.
    pub directory: Option<PathBuf>,
    /// A commit waits for any one of the standbys.
    pub standby_count: usize,
    pub failover: Failover,
    /// An address of this machine, which is also the host in the URL.
    pub listen_address: Ipv4Addr,
    /// A CPU list for all members, in the syntax of `taskset`.
    pub cpu_affinity: Option<String>,
    /// Overrides of the server settings, whose defaults follow the size of the data and the memory.
    pub settings: Vec<(String, String)>,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            directory: None,
            standby_count: 0,
            failover: Failover::Manual,
            listen_address: Ipv4Addr::LOCALHOST,
            cpu_affinity: None,
            settings: Vec::new(),
        }
    }
}

/// What differs between manual and automatic failover. Indexes are valid.
trait Topology: Send + Sync {
    /// Runs `action` on the process tree of a member, which owns the member's data directory.
    fn control_process(
        &mut self,
        index: usize,
        action: &mut dyn FnMut(&mut SupervisedProcess) -> Result<()>,
    ) -> Result<()>;
    fn kill(&mut self, index: usize) -> Result<()>;
    fn restart(&mut self, index: usize) -> Result<()>;
    fn save_disk(&mut self, index: usize) -> Result<()>;
    /// Called after the member's disk was wiped or replaced.
    fn handle_data_loss(&mut self, _index: usize) {}
    fn promote(&mut self, index: usize) -> Result<()>;
    fn find_primary(&self) -> Result<Option<usize>>;
    /// Whether the member could take part in replacing the primary.
    fn is_ready_for_promotion(&self, _index: usize) -> Result<bool> {
        Ok(true)
    }
    fn get_process_id(&self, index: usize) -> Option<u32>;
    fn get_cpu_seconds(&self) -> f64;
    fn stop(&mut self) -> Result<()>;
}

/// Members are numbered from 0, and keep their numbers and ports through every fault. All processes
/// end on drop, or when this process exits for any reason.
pub struct DatabaseCluster {
    topology: Box<dyn Topology>,
    members: Vec<Psql>,
    /// Whether each member is neither killed nor paused.
    is_active: Vec<bool>,
    major_version: u32,
    _ports: Vec<PortReservation>,
    directory: DatabaseDirectory,
    _lock: FileLock,
    _temporary_directory: Option<TemporaryDirectory>,
}

impl DatabaseCluster {
    /// Whether `directory` holds a cluster, which `start` uses instead of the seeded database.
    pub fn exists(directory: &Path) -> bool {
        directory.join(LAYOUT_FILE).exists()
    }

    /// Starts every member from a copy of `seeded`, or empty, and waits until all standbys stream.
    pub fn start(options: ClusterOptions, seeded: Option<&SeededDatabase>) -> Result<Self> {
        Self::start_with_proxies(options, seeded, Ok)
    }

    /// As [`Self::start`]. `add_proxy` gets the port of each member, and returns the port at which
    /// the other members reach it.
    pub fn start_with_proxies(
        options: ClusterOptions,
        seeded: Option<&SeededDatabase>,
        mut add_proxy: impl FnMut(u16) -> std::io::Result<u16>,
    ) -> Result<Self> {
        if options.standby_count > STANDBY_COUNT_MAX {
            return Err(Error::InvalidRequest(format!(
                "the standby count is {}, but the maximum is {STANDBY_COUNT_MAX}",
                options.standby_count
            )));
        }
        let installation = Installation::find()?;
        let (requested_path, temporary_directory) = match &options.directory {
            Some(path) => (path.clone(), None),
            None => {
                TemporaryDirectory::create().map(|new| (new.get_path().to_owned(), Some(new)))?
            }
        };
        let directory = DatabaseDirectory::open(&requested_path)?;
        let path = directory.get_path();
        let lock = try_lock_file(&path.join("lock"))?.ok_or_else(|| {
            Error::InvalidRequest(format!("{} is in use", requested_path.display()))
        })?;
        let data_directories: Vec<PathBuf> =
            (0..=options.standby_count).map(|index| path.join(get_member_name(index))).collect();
        let layout = format!(
            "layout {LAYOUT_VERSION}, PostgreSQL {}, {} standbys, {:?} failover",
            installation.get_major_version(),
            options.standby_count,
            options.failover
        );
        let is_new = !Self::exists(path);
        if is_new {
            create_members(&installation, &data_directories, seeded)?;
            fs::write(path.join(LAYOUT_FILE), &layout).with_action(|| "write the layout".into())?;
        }
        check_layout(&requested_path, &layout)?;

        let template = data_directories.iter().find(|path| read_password(path).is_ok());
        let template = template.unwrap_or(&data_directories[0]);
        let password = read_password(template)?;
        let settings = settings::get_cluster_settings(&installation, &options, template);
        let ports = data_directories.iter().map(|path| reserve_member_port(path));
        let ports = ports.collect::<Result<Vec<_>>>()?;
        let host = options.listen_address.to_string();
        let members: Vec<Psql> = (ports.iter())
            .map(|port| Psql::new(&installation, &host, port.get_port(), &password))
            .collect();
        let mut servers: Vec<Server> = (data_directories.iter().zip(&members))
            .map(|(path, psql)| {
                Server::new(&installation, path, psql.clone(), options.cpu_affinity.clone())
            })
            .collect();
        for server in &mut servers {
            let port = server.psql.port;
            server.replication_port =
                add_proxy(port).with_action(|| format!("start a proxy for port {port}"))?;
        }
        if is_new {
            servers[1..].iter_mut().try_for_each(|server| server.write_standby_signal())?;
        }
        let topology: Box<dyn Topology> = match options.failover {
            Failover::Manual => Box::new(manual::ManualTopology::start(servers, settings)?),
            Failover::Automatic => {
                Box::new(automatic::AutomaticTopology::start(path, servers, settings, &options)?)
            }
        };
        let cluster = Self {
            topology,
            is_active: vec![true; members.len()],
            members,
            major_version: installation.get_major_version(),
            _ports: ports,
            directory,
            _lock: FileLock(lock),
            _temporary_directory: temporary_directory,
        };
        cluster.wait_until_healthy(START_TIMEOUT)?;
        Ok(cluster)
    }

    /// A libpq URL that lists every member. With standbys it has `target_session_attrs=read-write`.
    pub fn get_url(&self) -> String {
        format_url(&self.members.iter().collect::<Vec<_>>())
    }

    pub fn get_member_count(&self) -> usize {
        self.members.len()
    }

    /// Connects to one member, whatever its role. Panics if there is no member `index`.
    pub fn get_psql(&self, index: usize) -> &Psql {
        &self.members[index]
    }

    pub fn get_major_version(&self) -> u32 {
        self.major_version
    }

    /// Holds each member's data directory (`member0`, ...) and logs.
    pub fn get_directory(&self) -> &Path {
        self.directory.get_path()
    }

    /// Returns the member that is the primary, unless it is down, paused or not yet promoted.
    pub fn find_primary(&self) -> Result<Option<usize>> {
        let primary = self.topology.find_primary()?;
        Ok(primary.filter(|&index| self.is_active[index] && self.members[index].is_primary()))
    }

    pub fn wait_for_primary(&self, timeout: Duration) -> Result<usize> {
        let mut primary = None;
        wait_until("the database has a primary", timeout, || {
            primary = self.find_primary()?;
            Ok(primary.is_some())
        })?;
        Ok(primary.expect("the condition was met"))
    }

    /// Waits until there is a primary, and every other member that is not killed or paused has
    /// caught up with it and counts toward its quorum. Returns the primary.
    pub fn wait_until_healthy(&self, timeout: Duration) -> Result<usize> {
        let sql = "SELECT application_name FROM pg_stat_replication
                   WHERE state = 'streaming' AND sync_state IN ('quorum', 'sync')
                     AND strpos(current_setting('synchronous_standby_names'), application_name) > 0";
        let mut primary = None;
        wait_until("the database has a primary and its standbys stream", timeout, || {
            primary = self.find_primary()?;
            let Some(primary) = primary else { return Ok(false) };
            let names = self.members[primary].probe(sql).unwrap_or_default();
            for index in (0..self.members.len()).filter(|&index| index != primary) {
                let is_streaming = names.lines().any(|name| name == get_member_name(index));
                if self.is_active[index]
                    && !(is_streaming && self.topology.is_ready_for_promotion(index)?)
                {
                    return Ok(false);
                }
            }
            Ok(true)
        })?;
        Ok(primary.expect("the condition was met"))
    }

    /// Sends SIGKILL to all processes of the member.
    pub fn kill(&mut self, index: usize) -> Result<()> {
        self.set_active(index, false)?;
        self.topology.kill(index)
    }

    /// Sends SIGSTOP to all processes of the member.
    pub fn pause(&mut self, index: usize) -> Result<()> {
        self.set_active(index, false)?;
        self.topology.control_process(index, &mut |process| {
            process.pause();
            Ok(())
        })
    }

    pub fn resume(&mut self, index: usize) -> Result<()> {
        self.set_active(index, true)?;
        self.topology.control_process(index, &mut |process| {
            process.resume();
            Ok(())
        })
    }

    /// Kills the member and empties its data directory.
    pub fn wipe(&mut self, index: usize) -> Result<()> {
        self.kill(index)?;
        self.topology.handle_data_loss(index);
        self.topology.control_process(index, &mut SupervisedProcess::wipe)
    }

    /// Saves a copy of the member's data directory for `restore_old_disk`. With manual failover the
    /// member is paused meanwhile; with automatic failover the copy is an online backup.
    pub fn save_disk(&mut self, index: usize) -> Result<()> {
        self.check_index(index)?;
        self.topology.save_disk(index)
    }

    /// Kills the member and replaces its data directory with the copy from `save_disk`.
    pub fn restore_old_disk(&mut self, index: usize) -> Result<()> {
        self.kill(index)?;
        self.topology.handle_data_loss(index);
        self.topology.control_process(index, &mut SupervisedProcess::restore_old_disk)
    }

    /// Starts the member again, after killing it if it is running. If it cannot follow the primary
    /// from its own disk, it is copied from the primary.
    ///
    /// With manual failover this returns when the member accepts connections. With automatic
    /// failover it returns at once, and the member rejoins when that is safe.
    pub fn restart(&mut self, index: usize) -> Result<()> {
        self.set_active(index, true)?;
        self.topology.restart(index)
    }

    /// Manual failover only. Promotes the standby `index`, whatever WAL it lacks, and makes the other
    /// standbys follow it. The old primary is left as it is until its `restart`.
    pub fn promote(&mut self, index: usize) -> Result<()> {
        self.check_index(index)?;
        self.topology.promote(index)
    }

    /// The root of the member's process tree, or `None` while it is down.
    pub fn get_process_id(&self, index: usize) -> Option<u32> {
        self.check_index(index).ok().and_then(|()| self.topology.get_process_id(index))
    }

    /// The CPU time of all members since the start, including processes that have exited.
    pub fn get_cpu_seconds(&self) -> f64 {
        self.topology.get_cpu_seconds()
    }

    /// Shuts every member down cleanly, so that the next start needs no crash recovery.
    pub fn stop(mut self) -> Result<()> {
        self.topology.stop()
    }

    fn set_active(&mut self, index: usize, is_active: bool) -> Result<()> {
        self.check_index(index)?;
        self.is_active[index] = is_active;
        Ok(())
    }

    fn check_index(&self, index: usize) -> Result<()> {
        let count = self.members.len();
        (index < count).then_some(()).ok_or_else(|| {
            Error::InvalidRequest(format!("no member {index}: the database has {count} members"))
        })
    }
}

/// The name of a member's data directory, replication slot and replication connection.
fn get_member_name(index: usize) -> String {
    format!("member{index}")
}

fn create_members(
    installation: &Installation,
    data_directories: &[PathBuf],
    seeded: Option<&SeededDatabase>,
) -> Result<()> {
    let first = &data_directories[0];
    match seeded {
        Some(seeded) => copy_directory(&seeded.get_data_directory(), first)?,
        None => {
            remove_directory(first)?;
            initialize_data_directory(installation, first)?;
            // A standby cannot start from the checkpoint of initdb, which has no logical WAL level.
            let port = PortReservation::reserve()?;
            Server::start_private(installation, first, &port, &[])?.process.stop()?;
        }
    }
    data_directories[1..].iter().try_for_each(|path| copy_directory(first, path))
}

fn check_layout(directory: &Path, expected: &str) -> Result<()> {
    let path = directory.join(LAYOUT_FILE);
    let found = fs::read_to_string(&path).with_action(|| format!("read {}", path.display()))?;
    (found == expected).then_some(()).ok_or_else(|| {
        Error::InvalidRequest(format!(
            "{} holds a cluster with {found}, but {expected} was requested: use the same options, \
             or another directory",
            directory.display()
        ))
    })
}

/// Prefers the port of the member's previous start, so that the URL stays the same.
fn reserve_member_port(data_directory: &Path) -> Result<PortReservation> {
    let path = data_directory.with_extension("port");
    let previous = fs::read_to_string(&path).ok().and_then(|text| text.parse().ok());
    let port = previous.and_then(PortReservation::reserve_port);
    let port = port.map_or_else(PortReservation::reserve, Ok)?;
    fs::write(&path, port.get_port().to_string())
        .with_action(|| format!("write {}", path.display()))?;
    Ok(port)
}
