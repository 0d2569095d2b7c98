//! Automatic failover. Patroni elects the primary; this module decides when a member that returns
//! may start its Patroni, because Patroni trusts whatever disk it finds.
//!
//! A returning member's disk may be old or empty, and nothing on it says so. Its Patroni therefore
//! starts only when its vote cannot lose a commit:
//!
//! - another member is the leader, and no longer counts it as a voter; or
//! - there is no leader and no member is down, so that the most advanced disk takes part. Members
//!   then start one at a time, the most advanced first.

use std::fs;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use super::etcd::Etcd;
use super::manual::{Progress, STANDBY_PROGRESS_SQL};
use super::patroni::create_patroni_process;
use super::{ClusterOptions, Topology};
use crate::directory::remove_directory;
use crate::error::{Error, Result};
use crate::port::PortReservation;
use crate::process::{SupervisedProcess, get_old_disk_path};
use crate::psql::Psql;
use crate::server::{Server, Settings};
use crate::tools::FailoverTools;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A leader that has no other standby may keep a member that is down among its voters.
const VOTER_REMOVAL_TIMEOUT: Duration = Duration::from_secs(5);

/// The end of a standby's WAL, once it has replayed all of it and waits for more.
const END_OF_WAL_SQL: &str = "
    SELECT greatest(min_recovery_end_timeline, timeline_id), pg_last_wal_replay_lsn() - '0/0'
    FROM pg_control_recovery(), pg_control_checkpoint(), pg_stat_activity
    WHERE backend_type = 'startup'
      AND wait_event IN ('RecoveryRetrieveRetryInterval', 'RecoveryWalStream')";

/// Timeline and LSN, which order disks from the oldest to the newest. An empty disk is the default.
type WalPosition = (u32, u64);

enum Stage {
    /// Killed, and not restarted.
    Down,
    /// PostgreSQL replays the disk's own WAL as a standby, on a private port. Patroni would run
    /// crash recovery, which appends a checkpoint to a timeline that other members have continued.
    Replaying,
    Waiting {
        position: WalPosition,
        since: Instant,
    },
    /// Patroni runs, and the member is not yet the primary or a streaming standby.
    Joining(Progress),
    Joined,
}

struct Member {
    stage: Stage,
    patroni: SupervisedProcess,
    /// Connects to the server that Patroni runs.
    psql: Psql,
    replay_server: Server,
    _ports: [PortReservation; 2],
}

struct Supervisor {
    members: Vec<Member>,
    settings: Settings,
    etcd: Etcd,
    /// The first failure of the background thread, which then stops.
    failure: Option<String>,
}

pub(super) struct PatroniTopology {
    supervisor: Arc<Mutex<Supervisor>>,
    /// Dropping the sender stops the thread.
    thread: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl PatroniTopology {
    pub(super) fn start(
        directory: &Path,
        servers: Vec<Server>,
        settings: Settings,
        options: &ClusterOptions,
    ) -> Result<Self> {
        if servers.len() < 2 {
            return Err(Error::InvalidRequest("automatic failover needs a standby".to_owned()));
        }
        let tools = FailoverTools::install()?;
        let etcd = Etcd::start(&tools, directory, &servers[0].psql.password)?;
        let mut members = Vec::new();
        for (index, server) in servers.into_iter().enumerate() {
            let ports = [PortReservation::reserve()?, PortReservation::reserve()?];
            let affinity = options.cpu_affinity.clone();
            let patroni = create_patroni_process(
                &tools, &etcd, index, &server, &ports[0], &settings, affinity,
            )?;
            let Server { installation, data_directory, psql, .. } = server;
            // Patroni prefers its saved copy of the previous start's configuration.
            let _ = fs::remove_file(data_directory.join("patroni.dynamic.json"));
            let private =
                Psql::new(&installation, "127.0.0.1", ports[1].get_port(), &psql.password);
            let replay_server = Server::new(&installation, &data_directory, private, None);
            members.push(Member {
                stage: Stage::Down,
                patroni,
                psql,
                replay_server,
                _ports: ports,
            });
        }
        members.iter_mut().try_for_each(|member| member.start_replay(&settings))?;

        let supervisor =
            Arc::new(Mutex::new(Supervisor { members, settings, etcd, failure: None }));
        let (stop_sender, stop_receiver) = mpsc::channel();
        let shared = Arc::clone(&supervisor);
        let thread = thread::spawn(move || {
            while stop_receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let mut supervisor = lock_supervisor(&shared);
                if let Err(error) = supervisor.advance_members() {
                    supervisor.failure = Some(error.to_string());
                    return;
                }
            }
        });
        Ok(Self { supervisor, thread: Some((stop_sender, thread)) })
    }

    fn stop_thread(&mut self) {
        if let Some((stop_sender, thread)) = self.thread.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}

fn lock_supervisor(supervisor: &Mutex<Supervisor>) -> MutexGuard<'_, Supervisor> {
    supervisor.lock().expect("the supervisor thread panicked")
}

impl Member {
    fn kill(&mut self) -> Result<()> {
        self.stage = Stage::Down;
        self.patroni.kill()?;
        self.replay_server.process.kill()
    }

    fn start_replay(&mut self, settings: &Settings) -> Result<()> {
        let server = &mut self.replay_server;
        if !server.has_data() {
            remove_directory(&server.data_directory)?;
            self.stage = Stage::Waiting { position: WalPosition::default(), since: Instant::now() };
            return Ok(());
        }
        server.write_settings(settings)?;
        server.write_standby_signal()?;
        self.stage = Stage::Replaying;
        server.spawn()
    }

    fn check_replay(&mut self) -> Result<()> {
        let server = &mut self.replay_server;
        server.process.check_running()?;
        let position = server.psql.probe(END_OF_WAL_SQL).and_then(|row| {
            let (timeline, lsn) = row.split_once('|')?;
            Some((timeline.parse().ok()?, lsn.parse().ok()?))
        });
        if let Some(position) = position {
            server.process.stop()?;
            self.stage = Stage::Waiting { position, since: Instant::now() };
        }
        Ok(())
    }

    fn start_patroni(&mut self) -> Result<()> {
        self.stage = Stage::Joining(Progress::default());
        self.patroni.restart()
    }

    /// Patroni waits forever for WAL that the primary has recycled, so a stalled standby is wiped,
    /// and Patroni then copies the primary.
    fn check_join(&mut self, is_leader: bool, can_copy_leader: bool) -> Result<()> {
        self.patroni.check_running()?;
        let Stage::Joining(progress) = &mut self.stage else { return Ok(()) };
        progress.update(can_copy_leader.then(|| self.psql.probe(STANDBY_PROGRESS_SQL)).flatten());
        if is_leader || progress.is_streaming() {
            self.stage = Stage::Joined;
        } else if progress.is_stalled() {
            self.patroni.kill()?;
            remove_directory(&self.replay_server.data_directory)?;
            self.start_patroni()?;
        }
        Ok(())
    }
}

impl Supervisor {
    fn advance_members(&mut self) -> Result<()> {
        if self.members.iter().all(|member| matches!(member.stage, Stage::Down | Stage::Joined)) {
            return Ok(());
        }
        self.etcd.process.check_running()?;
        let state = self.etcd.read_state()?;
        let leader = state.get_leader();
        let is_leader_serving = leader.is_some_and(|index| {
            self.members[index].psql.probe("SELECT pg_is_in_recovery()").as_deref() == Some("f")
        });
        for index in 0..self.members.len() {
            let member = &mut self.members[index];
            match member.stage {
                Stage::Replaying => member.check_replay()?,
                Stage::Waiting { since, .. } if is_leader_serving => {
                    if !state.is_voter(index) || since.elapsed() > VOTER_REMOVAL_TIMEOUT {
                        member.start_patroni()?;
                    }
                }
                Stage::Joining(_) => member.check_join(leader == Some(index), is_leader_serving)?,
                Stage::Down | Stage::Waiting { .. } | Stage::Joined => {}
            }
        }
        if leader.is_none() {
            self.start_most_advanced_member()?;
        }
        Ok(())
    }

    /// Starts one waiting member, if every member has replayed its disk or answers.
    fn start_most_advanced_member(&mut self) -> Result<()> {
        let is_present = |member: &Member| match member.stage {
            Stage::Down | Stage::Replaying => false,
            Stage::Waiting { .. } => true,
            Stage::Joining(_) | Stage::Joined => member.psql.probe("SELECT").is_some(),
        };
        if !self.members.iter().all(is_present) {
            return Ok(());
        }
        let waiting = self.members.iter_mut().rev().filter_map(|member| match member.stage {
            Stage::Waiting { position, .. } if member.replay_server.has_data() => {
                Some((position, member))
            }
            _ => None,
        });
        waiting
            .max_by_key(|(position, _)| *position)
            .map_or(Ok(()), |(_, member)| member.start_patroni())
    }
}

impl Topology for PatroniTopology {
    fn control_process(
        &mut self,
        index: usize,
        action: &mut dyn FnMut(&mut SupervisedProcess) -> Result<()>,
    ) -> Result<()> {
        action(&mut lock_supervisor(&self.supervisor).members[index].patroni)
    }

    /// A member whose processes have exited is fenced, so the election need not wait for its lease.
    fn kill(&mut self, index: usize) -> Result<()> {
        let mut supervisor = lock_supervisor(&self.supervisor);
        supervisor.members[index].kill()?;
        supervisor.etcd.release_leader_key(index)
    }

    fn restart(&mut self, index: usize) -> Result<()> {
        self.kill(index)?;
        let Supervisor { members, settings, .. } = &mut *lock_supervisor(&self.supervisor);
        members[index].start_replay(settings)
    }

    /// A pause for the length of the copy could cause a failover.
    fn save_disk(&mut self, index: usize) -> Result<()> {
        let member = &lock_supervisor(&self.supervisor).members[index];
        let server = &member.replay_server;
        server.take_base_backup(&member.psql, &get_old_disk_path(&server.data_directory))
    }

    fn promote(&mut self, index: usize) -> Result<()> {
        Err(Error::InvalidRequest(format!(
            "cannot promote member {index}: with automatic failover, kill the primary instead"
        )))
    }

    fn find_primary(&self) -> Result<Option<usize>> {
        let supervisor = lock_supervisor(&self.supervisor);
        if let Some(output) = supervisor.failure.clone() {
            return Err(Error::ProgramFailed { name: "automatic failover".to_owned(), output });
        }
        Ok(supervisor.etcd.read_state()?.get_leader())
    }

    fn is_voter(&self, index: usize) -> Result<bool> {
        Ok(lock_supervisor(&self.supervisor).etcd.read_state()?.is_voter(index))
    }

    fn get_process_id(&self, index: usize) -> Option<u32> {
        lock_supervisor(&self.supervisor).members[index].patroni.get_process_id()
    }

    fn get_cpu_seconds(&self) -> f64 {
        let members = &lock_supervisor(&self.supervisor).members;
        members.iter().map(|member| member.patroni.get_cpu_seconds()).sum()
    }

    /// The standbys stop first, so that none is promoted.
    fn stop(&mut self) -> Result<()> {
        self.stop_thread();
        let Supervisor { members, etcd, .. } = &mut *lock_supervisor(&self.supervisor);
        let leader = etcd.read_state()?.get_leader();
        let standbys = (0..members.len()).filter(|&index| Some(index) != leader);
        standbys.chain(leader).try_for_each(|index| members[index].patroni.stop())
    }
}

impl Drop for PatroniTopology {
    fn drop(&mut self) {
        self.stop_thread();
    }
}
