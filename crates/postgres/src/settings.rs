//! The server settings that the guarantees depend on.

use std::time::Duration;

use futures_util::future::try_join_all;
use tokio_postgres::{Client, Row};

use crate::connection::{Connector, Endpoint};
use crate::error::Error;
use crate::{Durability, Options};

/// The first release of each major version whose logical decoding is sound. Earlier ones omit the
/// default of an added column from an old row (before 15.6 and 16.2), start a new slot inside a
/// transaction (15.8, 16.4), or decode with an outdated catalog after DDL (15.13, 16.9, 17.5). The
/// fix of the last fault could exhaust the walsender's memory, until the release after it.
const VERSIONS_MIN: [i32; 3] = [150_014, 160_010, 170_006];
/// How many times, a second apart, a starting node looks for valid standby names.
const STANDBY_POLL_COUNT_MAX: usize = 15;
/// A starting node does not check a standby that takes longer to answer.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(2);

const SETTINGS_SQL: &str = "
    SELECT current_setting('server_version_num')::integer AS version,
           current_setting('wal_level') AS wal_level,
           current_setting('server_encoding') AS encoding,
           -- Neon's compute keeps nothing, and its WAL service takes the role of a synchronous standby.
           current_setting('fsync')::boolean OR current_setting('neon.timeline_id', true) IS NOT NULL
               AND current_setting('synchronous_standby_names') = 'walproposer' AS has_fsync,
           current_setting('track_commit_timestamp')::boolean AS has_commit_times,
           current_setting('track_counts')::boolean AS has_counts,
           current_setting('synchronous_standby_names') AS standby_names,
           current_setting('max_replication_slots')::integer AS slot_count_max,
           current_setting('max_wal_senders')::integer AS sender_count_max,
           current_setting('default_transaction_read_only')::boolean AS is_read_only,
           current_setting('max_slot_wal_keep_size') <> '-1' AS has_wal_limit,
           current_setting('synchronized_standby_slots', true) AS synchronized_slots,
           quote_ident(rolname) AS role,
           -- Amazon RDS and Aurora give no role the attribute.
           rolsuper OR rolreplication
               OR pg_has_role(to_regrole('rds_replication'), 'MEMBER') IS TRUE AS can_replicate,
           pg_has_role('pg_read_all_stats', 'USAGE') AS can_read_statistics
    FROM pg_roles WHERE rolname = current_user";

/// What the configuration says about the servers.
#[derive(Clone, Copy)]
pub(crate) struct Topology {
    /// The hosts of the URL.
    host_count: usize,
    durability: Durability,
}

impl Topology {
    pub fn new(connector: &Connector, options: &Options) -> Self {
        Self { host_count: connector.endpoints.len(), durability: options.durability }
    }

    pub fn has_standbys(self) -> bool {
        self.host_count > 1 || self.durability == Durability::SynchronousStandby
    }
}

/// The kind of replication slot that is safe on a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SlotKind {
    /// Ends with its connection. Used when nothing would limit the WAL of an abandoned slot.
    Temporary,
    Persistent,
    /// Persistent, and copied to the standbys by PostgreSQL 17 and later.
    Failover,
}

/// [`check_settings`] for a starting node. A cluster manager leaves the standby names invalid while
/// no standby streams and for a few seconds afterwards, which is no error of the operator's.
pub(crate) async fn check_initial_settings(
    client: &Client,
    topology: Topology,
) -> Result<(), Error> {
    let sql = "SELECT current_setting('synchronous_standby_names'), EXISTS (
        SELECT FROM pg_stat_get_wal_senders() WHERE pid NOT IN (
            SELECT active_pid FROM pg_replication_slots WHERE active AND slot_type = 'logical'))";
    for _ in 0..STANDBY_POLL_COUNT_MAX {
        let row = client.query_one(sql, &[]).await?;
        match parse_quorum_size(row.get(0), topology) {
            Err(_) if topology.host_count > 1 && row.get(1) => {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            Err(error) if topology.host_count > 1 => {
                return Err(Error::NoPrimary(format!("the primary has no standby, and {error}")));
            }
            _ => break,
        }
    }
    check_settings(client, topology).await.map(drop)
}

/// Checks the hosts other than `primary` that answer. A standby's flush makes a commit durable, and
/// its settings apply after a failover.
pub(crate) async fn check_standby_settings(
    connector: &Connector,
    primary: &Endpoint,
) -> Result<(), Error> {
    let check_standby = async |endpoint: &Endpoint| {
        let read_settings = async {
            let connection = connector.open(endpoint).await.ok()?;
            connection.client.query_typed_one(SETTINGS_SQL, &[]).await.ok()
        };
        let row = tokio::time::timeout(STANDBY_TIMEOUT, read_settings).await.ok().flatten();
        row.as_ref().map_or(Ok(()), check_server_settings).map_err(|error| match error {
            Error::Setting { problem, fix } => {
                Error::Setting { problem: format!("on the standby {endpoint}, {problem}"), fix }
            }
            error => error,
        })
    };
    let standbys = connector.endpoints.iter().filter(|endpoint| *endpoint != primary);
    try_join_all(standbys.map(check_standby)).await.map(drop)
}

/// `version` is a `server_version_num`.
fn check_version(version: i32) -> Result<(), Error> {
    let format_version = |version: i32| format!("{}.{}", version / 10_000, version % 10_000);
    let minimum = VERSIONS_MIN.into_iter().find(|minimum| minimum / 10_000 >= version / 10_000);
    let minimum = minimum.unwrap_or(version);
    require(
        version >= minimum,
        format!("the change stream of PostgreSQL {} can miss changes", format_version(version)),
        format!("upgrade to PostgreSQL {} or later", format_version(minimum)),
    )
}

/// The requirements of a primary and of a standby alike. `row` is that of `SETTINGS_SQL`.
fn check_server_settings(row: &Row) -> Result<(), Error> {
    let (encoding, wal_level): (&str, &str) = (row.get("encoding"), row.get("wal_level"));
    let slot_count_max: i32 = row.get("slot_count_max");
    check_version(row.get("version"))?;
    require(
        encoding == "UTF8",
        format!("the database's encoding is {encoding}, whose text order differs from a device's"),
        "use a database created with ENCODING 'UTF8'",
    )?;
    require(
        wal_level == "logical",
        format!("wal_level is {wal_level}, so there is no change stream"),
        "ALTER SYSTEM SET wal_level = logical, then restart PostgreSQL",
    )?;
    require(
        row.get("has_commit_times"),
        "track_commit_timestamp is off, so a crash and a restore can look the same",
        "ALTER SYSTEM SET track_commit_timestamp = on, then restart PostgreSQL",
    )?;
    require(
        row.get("has_counts"),
        "track_counts is off, so nothing shows which rows a write reads or skips",
        "ALTER SYSTEM SET track_counts = on, then reload PostgreSQL's configuration",
    )?;
    require(
        row.get("has_fsync"),
        "fsync is off, so a power failure can lose confirmed writes",
        "ALTER SYSTEM SET fsync = on; SELECT pg_reload_conf()",
    )?;
    require(
        slot_count_max >= 2,
        format!("max_replication_slots is {slot_count_max}, and a starting node needs 2"),
        "ALTER SYSTEM SET max_replication_slots = 20, then restart PostgreSQL",
    )?;
    require(
        row.get::<_, i32>("sender_count_max") > 0,
        "max_wal_senders is 0, so there is no change stream",
        "ALTER SYSTEM SET max_wal_senders = 20, then restart PostgreSQL",
    )
}

/// Fails on a setting that would break a guarantee.
pub(crate) async fn check_settings(client: &Client, topology: Topology) -> Result<SlotKind, Error> {
    let row = client.query_one(SETTINGS_SQL, &[]).await?;
    check_server_settings(&row)?;
    let get_text = |name| row.get::<_, &str>(name);
    let get_flag = |name| row.get::<_, bool>(name);
    let role = get_text("role");
    require(
        !get_flag("is_read_only"),
        "default_transaction_read_only is on, so no write can be applied",
        format!("ALTER ROLE {role} SET default_transaction_read_only = off"),
    )?;
    require(
        get_flag("can_replicate"),
        format!("role {role} cannot read the change stream"),
        create_replication_grant(client, role).await?,
    )?;
    let quorum_size = parse_quorum_size(get_text("standby_names"), topology)?;
    require(
        quorum_size == 0 || get_flag("can_read_statistics"),
        format!("role {role} cannot see which commits the standbys have flushed"),
        format!("GRANT pg_read_all_stats TO {role}, or else pg_monitor"),
    )?;
    // With `synchronized_standby_slots`, a failover slot stalls while any listed standby is down.
    Ok(match (get_flag("has_wal_limit"), row.get::<_, Option<&str>>("synchronized_slots")) {
        (false, _) => SlotKind::Temporary,
        (true, Some("")) => SlotKind::Failover,
        (true, _) => SlotKind::Persistent,
    })
}

/// The statement that lets `role`, a quoted name, read the change stream.
pub(crate) async fn create_replication_grant(client: &Client, role: &str) -> Result<String, Error> {
    let sql = "SELECT FROM pg_roles WHERE rolname = 'rds_replication'";
    Ok(match client.query_typed_opt(sql, &[]).await? {
        Some(_) => format!("GRANT rds_replication TO {role}"),
        None => format!("ALTER ROLE {role} REPLICATION"),
    })
}

/// The statement that lets `role`, a quoted name, see the standbys' positions. The administrator of a
/// hosted database may be able to grant only `pg_monitor`, which includes the narrower role.
pub(crate) fn create_statistics_grant(role: &str) -> String {
    let [grant, fallback] =
        ["pg_read_all_stats", "pg_monitor"].map(|granted| format!("GRANT {granted} TO {role}"));
    create_grant_with_fallback(&grant, &fallback)
}

/// A statement that runs `grant`, or `fallback` if whoever applies it lacks the privilege.
pub(crate) fn create_grant_with_fallback(grant: &str, fallback: &str) -> String {
    let block =
        format!("BEGIN {grant}; EXCEPTION WHEN insufficient_privilege THEN {fallback}; END");
    format!("DO {}", muster_plan::quote_literal(&block))
}

/// The number of standbys that must flush a commit under `synchronous_standby_names`.
pub(crate) fn parse_quorum_size(standby_names: &str, topology: Topology) -> Result<usize, Error> {
    const FIX: &str = "list the standbys: synchronous_standby_names = 'ANY 1 (NAME_1, NAME_2)'";
    let standby_names = standby_names.trim();
    let Topology { host_count, durability } = topology;
    let is_safe = !standby_names.is_empty() || durability == Durability::ReplicatedStorage;
    require(
        is_safe || host_count == 1,
        format!(
            "the URL has {host_count} hosts but synchronous_standby_names is empty, so a \
             failover can lose confirmed writes"
        ),
        FIX,
    )?;
    require(
        is_safe || durability == Durability::SingleServer,
        "synchronous_standby_names is empty, so the promotion of a standby can lose confirmed writes",
        format!(
            "{FIX}; or, in the node's configuration, set durability = \"single_server\" if no server \
             is ever promoted, or \"replicated_storage\" if one that takes over has the same storage"
        ),
    )?;
    require(
        !standby_names.contains('*'),
        "synchronous_standby_names contains *, so PostgreSQL would count a node as a standby",
        FIX,
    )?;
    if standby_names.is_empty() {
        return Ok(0);
    }
    // `[FIRST | ANY] count (names)`, or only the names, which means `FIRST 1`.
    let count = standby_names
        .split_once('(')
        .and_then(|(prefix, _)| prefix.split_whitespace().last()?.parse().ok());
    Ok(count.unwrap_or(1))
}

fn require(is_met: bool, problem: impl Into<String>, fix: impl Into<String>) -> Result<(), Error> {
    if is_met { Ok(()) } else { Err(Error::Setting { problem: problem.into(), fix: fix.into() }) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SINGLE_SERVER: Topology =
        Topology { host_count: 1, durability: Durability::SingleServer };

    #[test]
    fn release_with_a_known_decoding_fault_is_refused() {
        for (versions, expected) in [
            (&[140_020, 150_000, 150_005, 150_007, 150_013][..], "15.14"),
            (&[160_001, 160_003, 160_009], "16.10"),
            (&[170_000, 170_005], "17.6"),
        ] {
            for &version in versions {
                let message = check_version(version).unwrap_err().to_string();
                assert!(message.ends_with(&format!("PostgreSQL {expected} or later")), "{message}");
            }
        }
        for version in [150_014, 160_010, 170_006, 180_000, 190_001] {
            check_version(version).unwrap();
        }
    }

    #[test]
    fn quorum_size_follows_the_grammar() {
        for (standby_names, expected) in [
            ("", 0),
            ("a", 1),
            ("a, b", 1),
            ("2 (a, b, c)", 2),
            ("first 3(a,b,c)", 3),
            ("ANY 2 (\"a-1\", b)", 2),
            ("\"a (1)\"", 1),
        ] {
            assert_eq!(
                parse_quorum_size(standby_names, SINGLE_SERVER).unwrap(),
                expected,
                "{standby_names}"
            );
        }
        assert!(parse_quorum_size("ANY 1 (*)", SINGLE_SERVER).is_err());
    }

    #[test]
    fn server_without_a_synchronous_standby_needs_a_declaration() {
        use Durability::*;
        for (host_count, durability, is_accepted) in [
            (1, SynchronousStandby, false),
            (1, SingleServer, true),
            (2, SingleServer, false),
            (2, ReplicatedStorage, true),
        ] {
            let topology = Topology { host_count, durability };
            assert_eq!(parse_quorum_size("", topology).is_ok(), is_accepted, "{durability:?}");
            assert!(parse_quorum_size("a", topology).is_ok());
        }
    }
}
