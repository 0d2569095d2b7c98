//! Streaming replication without a cluster manager.

use super::progress::StandbyProgress;
use super::settings::{create_replication_settings, create_standby_slots};
use super::{Topology, get_member_name};
use crate::command::wait_until;
use crate::error::{Error, Result};
use crate::process::SupervisedProcess;
use crate::server::{START_TIMEOUT, Server, Settings};

/// Invariant: every member but `primary` has a standby signal file, or is a former primary, which
/// is copied from `primary` when it restarts.
pub(super) struct ManualTopology {
    servers: Vec<Server>,
    settings: Settings,
    primary: usize,
    has_primary_lost_data: bool,
}

impl ManualTopology {
    pub(super) fn start(servers: Vec<Server>, settings: Settings) -> Result<Self> {
        let primaries: Vec<usize> = (0..servers.len())
            .filter(|&index| servers[index].has_data() && !servers[index].has_standby_signal())
            .collect();
        let [primary] = primaries[..] else {
            return Err(Error::InvalidRequest(format!(
                "expected one primary among the data directories, but found members {primaries:?}"
            )));
        };
        let mut topology = Self { servers, settings, primary, has_primary_lost_data: false };
        topology.restart(primary)?;
        topology.list_standbys().try_for_each(|index| topology.restart(index))?;
        Ok(topology)
    }

    fn list_standbys(&self) -> impl Iterator<Item = usize> + use<> {
        let primary = self.primary;
        (0..self.servers.len()).filter(move |&index| index != primary)
    }

    fn write_settings(&self, index: usize) -> Result<()> {
        let Server { psql, replication_port, .. } = &self.servers[self.primary];
        let mut primary = psql.clone();
        primary.port = *replication_port;
        let settings = create_replication_settings(index, self.servers.len(), &primary);
        self.servers[index].write_settings(&[settings, self.settings.clone()].concat())
    }

    fn start_server(&mut self, index: usize) -> Result<()> {
        self.write_settings(index)?;
        self.servers[index].restart()
    }

    fn create_standby_slots(&self) -> Result<()> {
        create_standby_slots(&self.servers[self.primary].psql, self.list_standbys())
    }

    fn restart_primary(&mut self) -> Result<()> {
        if self.has_primary_lost_data && self.servers.len() > 1 {
            return Err(Error::InvalidRequest(format!(
                "member {} lost data while it was the primary: promote a standby first",
                self.primary
            )));
        }
        self.start_server(self.primary)?;
        self.create_standby_slots()
    }

    fn restart_standby(&mut self, index: usize) -> Result<()> {
        let server = &self.servers[index];
        if server.has_data() && server.has_standby_signal() {
            self.start_server(index)?;
            let primary = &self.servers[self.primary].psql;
            if primary.probe("SELECT").is_none() || self.wait_until_streaming(index)? {
                return Ok(());
            }
        }
        self.servers[index].process.kill()?;
        let (server, primary) = (&self.servers[index], &self.servers[self.primary].psql);
        // The old slot may have been invalidated.
        primary.run_sql(&format!(
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
             WHERE slot_name = '{}' AND NOT active",
            get_member_name(index)
        ))?;
        self.create_standby_slots()?;
        server.take_base_backup(primary, &server.data_directory)?;
        server.write_standby_signal()?;
        self.start_server(index)
    }

    /// Returns false if the standby stalls first.
    fn wait_until_streaming(&self, index: usize) -> Result<bool> {
        let mut progress = StandbyProgress::default();
        wait_until("the standby streams", START_TIMEOUT, || {
            progress.update(&self.servers[index].psql);
            Ok(progress.is_streaming() || progress.is_stalled())
        })?;
        Ok(progress.is_streaming())
    }
}

impl Topology for ManualTopology {
    fn control_process(
        &mut self,
        index: usize,
        action: &mut dyn FnMut(&mut SupervisedProcess) -> Result<()>,
    ) -> Result<()> {
        action(&mut self.servers[index].process)
    }

    fn kill(&mut self, index: usize) -> Result<()> {
        self.servers[index].process.kill()
    }

    fn restart(&mut self, index: usize) -> Result<()> {
        self.kill(index)?;
        if index == self.primary { self.restart_primary() } else { self.restart_standby(index) }
    }

    fn save_disk(&mut self, index: usize) -> Result<()> {
        self.servers[index].process.save_disk()
    }

    fn handle_data_loss(&mut self, index: usize) {
        self.has_primary_lost_data |= index == self.primary;
    }

    fn promote(&mut self, index: usize) -> Result<()> {
        self.servers[index].psql.run_sql("SELECT pg_promote(true, 600)")?;
        (self.primary, self.has_primary_lost_data) = (index, false);
        self.create_standby_slots()?;
        for standby in self.list_standbys() {
            let server = &self.servers[standby];
            if server.has_standby_signal() {
                self.write_settings(standby)?;
                server.process.request_reload();
            }
        }
        Ok(())
    }

    fn find_primary(&self) -> Result<Option<usize>> {
        Ok(Some(self.primary))
    }

    fn get_process_id(&self, index: usize) -> Option<u32> {
        self.servers[index].process.get_process_id()
    }

    fn get_cpu_seconds(&self) -> f64 {
        self.servers.iter().map(|server| server.process.get_cpu_seconds()).sum()
    }

    fn stop(&mut self) -> Result<()> {
        self.servers[self.primary].process.stop()?;
        self.servers.iter_mut().try_for_each(|server| server.process.stop())
    }
}
