//! Server settings sized for the data and the machine.

use std::path::Path;

use nix::unistd::{SysconfVar, sysconf};

use super::{ClusterOptions, Failover, get_member_name};
use crate::directory::get_tree_size;
use crate::error::Result;
use crate::installation::Installation;
use crate::psql::{DATABASE_NAME, Psql, SUPERUSER};
use crate::server::{Settings, create_settings};

const MEGABYTE: u64 = 1 << 20;
/// The first version that synchronizes logical slots to standbys.
const FAILOVER_SLOTS_VERSION: u32 = 17;

/// The machine's physical memory in bytes.
pub fn get_memory_size() -> u64 {
    let get_value = |name| sysconf(name).ok().flatten().unwrap_or(0).unsigned_abs();
    get_value(SysconfVar::_PHYS_PAGES) * get_value(SysconfVar::PAGE_SIZE)
}

pub(super) fn get_cluster_settings(
    installation: &Installation,
    options: &ClusterOptions,
    data_directory: &Path,
) -> Settings {
    let memory_mb = get_memory_size() / MEGABYTE;
    let data_mb = get_tree_size(&data_directory.join("base")) / MEGABYTE;
    // The members share a quarter of the memory. A buffer takes memory only once it is used.
    let member_count = options.standby_count as u64 + 1;
    let buffers_mb = (data_mb * 3 / 2).min(memory_mb / 4 / member_count).max(128);
    let mut settings = create_settings(&[
        ("shared_buffers", &format!("{buffers_mb}MB")),
        ("effective_cache_size", &format!("{}MB", (memory_mb / 2).max(buffers_mb))),
        ("wal_buffers", &format!("{}MB", (buffers_mb / 16).clamp(16, 256))),
        ("max_wal_size", &format!("{}MB", data_mb.clamp(1_024, 16_384))),
        ("min_wal_size", &format!("{}MB", (data_mb / 4).clamp(80, 4_096))),
        ("checkpoint_timeout", "15min"),
        ("logical_decoding_work_mem", "256MB"),
        ("work_mem", "16MB"),
        ("random_page_cost", "1.1"),
        ("max_connections", "500"),
        ("max_locks_per_transaction", "256"),
        ("wal_compression", "lz4"),
        ("hot_standby_feedback", "on"),
        ("wal_retrieve_retry_interval", "250ms"),
    ]);
    if options.standby_count > 0 {
        // A standby that was down briefly can catch up without a new copy.
        settings.extend(create_settings(&[("wal_keep_size", "512MB")]));
    }
    if options.failover == Failover::Automatic {
        // pg_rewind needs the hint bits in the WAL.
        settings.extend(create_settings(&[("wal_log_hints", "on")]));
    }
    if installation.get_major_version() >= FAILOVER_SLOTS_VERSION {
        // synchronized_standby_slots stays empty: with it, one standby that is down stalls decoding.
        settings.extend(create_settings(&[("sync_replication_slots", "on")]));
    }
    settings.extend(options.settings.iter().cloned());
    settings
}

/// Every member names the others as its standbys, so that it is synchronous once promoted.
pub(super) fn create_replication_settings(
    index: usize,
    member_count: usize,
    primary: &Psql,
) -> Settings {
    let others: Vec<String> =
        (0..member_count).filter(|&other| other != index).map(get_member_name).collect();
    if others.is_empty() {
        return Settings::new();
    }
    let connection = format!(
        "host={} port={} user={SUPERUSER} password={} dbname={DATABASE_NAME} application_name={}",
        primary.host,
        primary.port,
        primary.password,
        get_member_name(index)
    );
    create_settings(&[
        ("synchronous_standby_names", &format!("ANY 1 ({})", others.join(", "))),
        ("primary_conninfo", &connection),
        ("primary_slot_name", &get_member_name(index)),
    ])
}

/// Creates the physical slots of the members in `standbys`, unless they exist.
pub(super) fn create_standby_slots(
    primary: &Psql,
    standbys: impl Iterator<Item = usize>,
) -> Result<()> {
    let statements = standbys.map(get_member_name).map(|name| {
        format!(
            "SELECT pg_create_physical_replication_slot('{name}', true)
             WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '{name}');"
        )
    });
    primary.run_sql(&statements.collect::<String>()).map(drop)
}
