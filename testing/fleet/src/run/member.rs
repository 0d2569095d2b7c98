//! One PostgreSQL server of a shard whose servers are on separate machines.

use std::net::SocketAddrV4;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use muster_checker::log::get_time_us;
use muster_cluster::{Member, MemberOptions, PortReservation};

use super::archive::unpack_archive;
use super::blocking::Blocking;
use super::database::{deploy_application, sample_database_usage};
use super::{Machine, print_progress};
use crate::metrics::MetricsWriter;

const STREAMING_TIMEOUT: Duration = Duration::from_secs(600);

pub struct SeparateServer {
    pub member: Blocking<Member>,
    pub shard: u32,
    /// Among the shard's servers. 0 is the first primary.
    pub index: usize,
    /// Lists all the shard's servers.
    pub url: String,
    _port: PortReservation,
}

impl SeparateServer {
    /// Every machine calls this. Returns `None` on those that have no database server.
    pub async fn start(machine: &Machine) -> Result<Option<Self>> {
        let roles = machine.get_roles();
        let (shard, port) = (roles.shards.start, PortReservation::reserve()?);
        let address = SocketAddrV4::new(machine.get_host(), port.get_port());
        let own_addresses = roles.database_servers.clone().map(|_| (shard, address));
        let mut addresses =
            machine.exchange.gather_lists("server addresses", own_addresses).await?;
        addresses.retain(|address| address.0 == shard);
        let Some(index) = roles.database_servers.clone().next() else { return Ok(None) };
        let options = MemberOptions {
            directory: machine.get_data_directory().join("server"),
            addresses: addresses.into_iter().map(|address| address.1).collect(),
            index: index as usize,
            settings: machine.workload.server.database_settings.clone().into_iter().collect(),
            cpu_affinity: roles.cpus.database.clone(),
        };
        let slots_directory = options.directory.join("data/pg_replslot");
        let member = start_member(&machine.obtain_seed_archive().await?, options).await?;
        let url = member.get_url().to_owned();
        let server =
            Self { member: Blocking::new(member), shard, index: index as usize, url, _port: port };
        server.deploy(machine, &slots_directory).await?;
        Ok(Some(server))
    }

    /// With a copy of the checker's slot on each standby, the history survives a promotion.
    async fn deploy(&self, machine: &Machine, slots_directory: &Path) -> Result<()> {
        if self.index == 0 {
            // Its first commit waits until a standby streams.
            deploy_application(
                &self.url,
                &machine.workload,
                &machine.app_directory,
                &machine.metrics,
            )
            .await?;
            let prefixes = &[muster_checker::RECORDING_NAME];
            return machine.publish_directory("recording", slots_directory, prefixes).await;
        }
        if machine.workload.has_database_failure() {
            let primary = machine.find_primary_machine();
            machine.fetch_directory(primary, "recording", slots_directory).await?;
            self.member.control(Member::restart).await?;
        }
        self.member.control(|member| member.wait_until_streaming(STREAMING_TIMEOUT)).await
    }

    /// Returns only on failure.
    pub async fn sample_usage(&self, metrics: &MetricsWriter) -> Result<()> {
        let measure =
            || self.member.control(|member| Ok((member.get_cpu_seconds(), get_time_us())));
        sample_database_usage(metrics, measure).await
    }
}

/// Starts a server on a new copy of the seed in `archive_path`.
pub async fn start_member(archive_path: &Path, options: MemberOptions) -> Result<Member> {
    print_progress("unpacking the seed");
    unpack_archive(archive_path, &options.directory).await?;
    Ok(tokio::task::spawn_blocking(move || Member::start(options)).await??)
}

/// Promotes the standby that has received the most WAL, which the others then follow. Every machine
/// calls this, with its `standby` of the failed shard if it has one.
pub async fn promote_standby(
    machine: &Machine,
    election_name: &str,
    standby: Option<&SeparateServer>,
) -> Result<()> {
    let mut candidate = None;
    if let Some(standby) = standby {
        let lsn = standby.member.control(|member| member.get_received_lsn()).await?;
        candidate = Some((standby.index, lsn));
    }
    let candidates = machine.exchange.gather_lists(election_name, candidate).await?;
    let Some(standby) = standby else { return Ok(()) };
    let winner = candidates.into_iter().min_by_key(|candidate| std::cmp::Reverse(candidate.1));
    let primary = winner.context("no standby is running")?.0;
    print_progress(&format!("member{primary} becomes the primary"));
    standby.member.control(move |member| member.change_primary(primary)).await
}
