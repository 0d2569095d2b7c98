//! The `muster` schema: its migrations, the deployed catalogs, privileges and removal.

mod captures;
mod catalog_cache;
mod definitions;
mod deploy;
mod facts;
mod generated_columns;
mod migration_check;
mod privileges;
mod renewals;
mod requirements;
mod subscribers;

use std::time::Duration;

pub(crate) use captures::{create_captures_sql, load_captures};
pub use catalog_cache::load_catalogs;
pub(crate) use catalog_cache::{CatalogCache, load_stored_catalogs};
pub use definitions::{Decision, DefinitionStates, OutdatedDefinition};
pub use deploy::{
    create_deployment_sql, deploy_catalog, deploy_with_decisions, pin_catalogs, try_deployment,
};
pub(crate) use facts::{TableFacts, TypeDescription};
pub(crate) use generated_columns::check_generated_columns;
pub use migration_check::{BrokenDefinition, try_migration};
use muster_plan::quote_identifier;
use muster_protocol::DatabaseId;
pub(crate) use requirements::{check_calls, check_policies, check_source};
pub use subscribers::{check_subscribers, create_subscriber_sql};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, GenericClient, Transaction};

use crate::error::Error;
use crate::procedures::create_push_upgrade_sql;

/// The schema's version is the number of these that have run. A released one never changes.
const MIGRATIONS: &[&str] = &[
    include_str!("migrations/01_initial.sql"),
    include_str!("migrations/02_cluster.sql"),
    include_str!("migrations/03_access.sql"),
    include_str!("migrations/04_table_states.sql"),
    include_str!("migrations/05_writes.sql"),
    include_str!("migrations/06_placement.sql"),
    include_str!("migrations/07_set_snapshots.sql"),
    include_str!("migrations/08_clock.sql"),
    include_str!("migrations/09_check_version.sql"),
    include_str!("migrations/10_bindings.sql"),
    include_str!("migrations/11_restores.sql"),
    include_str!("migrations/12_results.sql"),
    include_str!("migrations/13_first_release_objects.sql"),
    include_str!("migrations/14_commits.sql"),
    include_str!("migrations/15_restore_rule.sql"),
    include_str!("migrations/16_position_times.sql"),
    include_str!("migrations/17_overloads.sql"),
    include_str!("migrations/18_shared_transactions.sql"),
    include_str!("migrations/19_attachments.sql"),
    include_str!("migrations/20_shards.sql"),
    include_str!("migrations/21_transactions.sql"),
    include_str!("migrations/22_compatible_versions.sql"),
    include_str!("migrations/23_move_proofs.sql"),
    include_str!("migrations/24_dependent_writes.sql"),
    include_str!("migrations/25_table_origins.sql"),
    include_str!("migrations/26_mutation_states.sql"),
    include_str!("migrations/27_copies.sql"),
    include_str!("migrations/28_clock_changes.sql"),
];
/// The versions of releases 0.3.0 and 0.4.0, which take the number of rows in `muster.migrations` for the version. Their
/// nodes keep running beside the later migrations, which therefore only add to the schema. So an upgrade from either or
/// from a later version extends the last row instead of adding any.
const COUNTED_VERSIONS: [usize; 2] = [12, 21];
/// Opens every schema change. The advisory lock, "muster" in ASCII, serializes them, and the idle
/// timeout releases the locks of a paused process. The event triggers are bypassed because the
/// transaction reports its changes itself. A statement that waits for a table's lock blocks the
/// table's other users, so it gives up soon.
const BEGIN_SQL: &str = "\
SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
SET LOCAL synchronous_commit = on;
SET LOCAL standard_conforming_strings = on;
SET LOCAL idle_in_transaction_session_timeout = '30s';
SET LOCAL muster.is_handling_ddl = on;
SET LOCAL muster.reads_extended_version = on;
SET LOCAL lock_timeout = 0;
SELECT pg_advisory_xact_lock(x'6d7573746572'::bigint);
SET LOCAL lock_timeout = '800ms';
";
/// The `lock_timeout` of each attempt at a schema change. All are below the default
/// `deadlock_timeout`, so that the application's transaction survives a deadlock.
const LOCK_TIMEOUTS_MS: [u32; 12] = [100, 100, 200, 200, 400, 400, 800, 800, 800, 800, 800, 800];
const RETRY_DELAY: Duration = Duration::from_secs(1);
const PUBLICATION_SQL: &str = include_str!("publication.sql");
const OWNERSHIP_SQL: &str = include_str!("ownership.sql");
pub(crate) const RECORD_SQL: &str = "SELECT muster.record_table_states();";
pub(crate) const PUBLICATION: &str = "muster";
/// The logical message of `muster.invalidate_table`: a table's schema, a zero byte and its name.
pub(crate) const INVALIDATION_PREFIX: &str = "muster_invalidation_1";

/// Creates or upgrades the `muster` schema. Concurrent calls are safe, and a call that finds the
/// schema up to date needs no privilege beyond reading it.
pub async fn migrate(client: &mut Client) -> Result<(), Error> {
    migrate_with_subscribers(client, &[], None).await
}

/// [`migrate`], given that the subscribers of `prepared_publications` have run the script of
/// [`create_subscriber_sql`]. `next_catalog` is about to be deployed.
pub async fn migrate_with_subscribers(
    client: &mut Client,
    prepared_publications: &[String],
    next_catalog: Option<&muster_plan::Catalog>,
) -> Result<(), Error> {
    if read_compatible_version(client).await? >= MIGRATIONS.len() {
        return Ok(());
    }
    if has_empty_schema(client).await? {
        return Err(Error::Setting {
            problem: "the muster schema has tables but no rows, as after loading a schema-only dump".into(),
            fix: "unless a restore is still loading, run muster uninstall --discard-write-streams, and deploy again".into(),
        });
    }
    check_subscribers(client, prepared_publications).await?;
    let push_sql = create_push_upgrade_sql(client, next_catalog).await?;
    change_schema(client, |version| create_migration_sql(version, &push_sql)).await
}

/// Runs the result of `create_sql` for the schema's version in one transaction, and again if a
/// lock was not available.
pub(crate) async fn change_schema(
    client: &mut Client,
    create_sql: impl Fn(usize) -> String,
) -> Result<(), Error> {
    let mut lock_timeouts_ms = LOCK_TIMEOUTS_MS.into_iter();
    while let Some(timeout_ms) = lock_timeouts_ms.next() {
        let transaction = begin_schema_change(client).await?;
        let sql = create_sql(read_version(&transaction).await?);
        let sql = format!("SET LOCAL lock_timeout = {timeout_ms};\n{sql}");
        match transaction.batch_execute(&sql).await {
            Ok(()) => return Ok(transaction.commit().await?),
            Err(error)
                if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE)
                    && lock_timeouts_ms.len() > 0 =>
            {
                transaction.rollback().await?;
                tracing::warn!("the schema change is waiting for a transaction that uses a table");
                tokio::time::sleep(RETRY_DELAY).await;
            }
            Err(error) => return Err(error.into()),
        }
    }
    unreachable!("the last attempt returns")
}

/// The statements that bring the schema from `version` to the newest. `push_sql` is the result of
/// [`create_push_upgrade_sql`], or empty if no push will follow.
pub(crate) fn create_migration_sql(version: usize, push_sql: &str) -> String {
    let mut sql = if (1..MIGRATIONS.len()).contains(&version) {
        create_lock_sql(version)
    } else {
        String::new()
    };
    for (number, migration) in (1..).zip(MIGRATIONS).skip(version) {
        if version > 0 {
            sql += &create_cleanup_sql(number - 1);
        }
        sql += &format!("{migration}\n");
        if version < COUNTED_VERSIONS[0] && number <= COUNTED_VERSIONS[1] {
            sql += &format!("INSERT INTO muster.migrations VALUES ({number});\n\n");
        }
    }
    // A node streams from the publication even before the first deployment.
    if sql.is_empty() {
        sql
    } else {
        sql += &format!(
            "UPDATE muster.migrations SET extended_to = {} WHERE version = (SELECT max(version) FROM muster.migrations);\n",
            MIGRATIONS.len()
        );
        format!("{sql}{push_sql}{PUBLICATION_SQL}{OWNERSHIP_SQL}{RECORD_SQL}")
    }
}

/// Takes at once the locks on existing relations that the migrations after `version` need. Between two later locks, a node's
/// statement could get the second relation and wait for the first, in every attempt.
fn create_lock_sql(version: usize) -> String {
    let forms = [
        ("ALTER TABLE ", "LOCK %s"),
        ("DROP TABLE ", "LOCK %s"),
        ("CREATE INDEX ON ", "LOCK %s IN SHARE MODE"),
        // `LOCK` would include the view's tables.
        ("CREATE OR REPLACE VIEW ", "ALTER VIEW %s RESET (check_option)"),
    ];
    // Every upgrade ends with RECORD_SQL, which nodes run too.
    let mut locks = vec!["('muster.tables', 'LOCK %s IN SHARE ROW EXCLUSIVE MODE')".to_owned()];
    for statement in MIGRATIONS.iter().skip(version).flat_map(|migration| migration.split(';')) {
        for (prefix, lock) in forms {
            let Some((_, rest)) = statement.split_once(&format!("\n{prefix}")) else { continue };
            let names = rest.split([' ', ',', '\n']).filter(|word| !word.is_empty());
            let names = names.take_while(|word| word.starts_with("muster."));
            locks.extend(names.map(|name| format!("('{name}', '{lock}')")));
        }
    }
    format!(
        "DO $$ BEGIN EXECUTE (SELECT coalesce(string_agg(format(form, name), '; '), '')\n\
         FROM (VALUES {}) AS locks (name, form) WHERE to_regclass(name) IS NOT NULL); END $$;\n",
        locks.join(", ")
    )
}

/// Drops the objects that `MIGRATIONS[index]` introduces. They exist already if `pg_restore --clean`
/// has loaded a dump from before that migration, and their rows are then those of the lost history.
fn create_cleanup_sql(index: usize) -> String {
    let statements = MIGRATIONS[index].lines().filter_map(|line| {
        let line = line.strip_prefix("CREATE ")?.trim_start_matches("UNLOGGED ");
        let (kind, rest) = line.split_once(" muster.")?;
        let name = rest.split([' ', '(']).next()?;
        let is_new = !MIGRATIONS[..index].iter().any(|migration| {
            migration
                .split(|character: char| {
                    !character.is_ascii_alphanumeric() && character != '_' && character != '.'
                })
                .any(|word| word.strip_prefix("muster.") == Some(name))
        });
        (is_new && matches!(kind, "TABLE" | "VIEW" | "FUNCTION" | "PROCEDURE"))
            .then(|| format!("DROP {kind} IF EXISTS muster.{name} CASCADE;\n"))
    });
    statements.collect()
}

/// Whether the database is a backup from before an upgrade, and no dump that may still be loading. A complete
/// load creates the event triggers last.
pub(crate) async fn is_complete_old_backup(client: &Client) -> Result<bool, Error> {
    let sql = "SELECT FROM muster.database_ids AS own, pg_event_trigger AS last
        WHERE is_own AND evtname = 'muster_repair' AND age(last.xmin) <= age(own.xmin)";
    Ok(read_compatible_version(client).await? < MIGRATIONS.len()
        && !client.query(sql, &[]).await?.is_empty())
}

/// Fails after the restore of a backup from before an upgrade.
pub(crate) async fn require_current_schema(client: &Client) -> Result<(), Error> {
    let version = read_compatible_version(client).await?;
    if version >= MIGRATIONS.len() {
        return Ok(());
    }
    Err(Error::Setting {
        problem: format!("the muster schema has version {version}, expected {}", MIGRATIONS.len()),
        fix: "if the database was restored, run muster deploy and muster restore".into(),
    })
}

/// Whether a dump has created the `muster` schema, and has not loaded its rows.
pub(crate) async fn has_empty_schema(client: &Client) -> Result<bool, Error> {
    Ok(has_migration_table(client).await? && read_version(client).await? == 0)
}

async fn has_migration_table(client: &impl GenericClient) -> Result<bool, Error> {
    // `to_regclass` can answer from a cache that predates the wait for the schema lock.
    let sql = "SELECT FROM pg_tables WHERE schemaname = 'muster' AND tablename = 'migrations'";
    Ok(client.query_opt(sql, &[]).await?.is_some())
}

/// The version, for a command that changes the schema and must know every migration.
async fn read_version(client: &impl GenericClient) -> Result<usize, Error> {
    require_known_version(read_compatible_version(client).await?)
}

/// The version, for a node. It can be that of a later release whose migrations are all compatible.
async fn read_compatible_version(client: &impl GenericClient) -> Result<usize, Error> {
    if !has_migration_table(client).await? {
        return Ok(0);
    }
    let sql = "SELECT coalesce(max(version), 0),
            coalesce(max(greatest(version, (to_jsonb(own) ->> 'extended_to')::integer)), 0)
        FROM muster.migrations AS own";
    let row = client.query_one(sql, &[]).await?;
    let [required_version, version] = [0, 1].map(|index| row.get::<_, i32>(index) as usize);
    require_known_version(required_version)?;
    Ok(version)
}

fn require_known_version(found: usize) -> Result<usize, Error> {
    if found > MIGRATIONS.len() {
        return Err(Error::SchemaTooNew { found, supported: MIGRATIONS.len() });
    }
    Ok(found)
}

pub(crate) async fn read_database_id(client: &Client) -> Result<DatabaseId, Error> {
    let row =
        client.query_typed_opt("SELECT id FROM muster.database_ids WHERE is_own", &[]).await?;
    row.map(|row| DatabaseId(row.get::<_, uuid::Uuid>(0).into_bytes())).ok_or_else(|| {
        Error::Setting {
            problem: "muster.database_ids has no row with is_own".into(),
            fix: "INSERT INTO muster.database_ids VALUES (gen_random_uuid(), true)".into(),
        }
    })
}

async fn begin_schema_change(client: &mut Client) -> Result<Transaction<'_>, Error> {
    let transaction = client.transaction().await?;
    transaction.batch_execute(BEGIN_SQL).await?;
    Ok(transaction)
}

/// The statements that give `role` what a node needs for the deployed catalogs, and no more. An
/// administrator runs them after each deployment that uses a new table.
pub async fn create_grant_sql(client: &Client, role: &str) -> Result<String, Error> {
    let role = quote_identifier(role);
    let mut statements = vec![
        crate::settings::create_replication_grant(client, &role).await?,
        crate::settings::create_statistics_grant(&role),
        format!("GRANT USAGE ON SCHEMA muster TO {role}"),
        format!("GRANT SELECT ON ALL TABLES IN SCHEMA muster TO {role}"),
        format!("GRANT EXECUTE ON ALL ROUTINES IN SCHEMA muster TO {role}"),
        format!("GRANT INSERT, UPDATE ON muster.write_streams, muster.mutation_states TO {role}"),
        format!("GRANT INSERT, UPDATE, DELETE ON muster.relays TO {role}"),
        format!(
            "GRANT INSERT, UPDATE, DELETE ON muster.set_snapshots, muster.set_positions, \
             muster.set_blobs TO {role}"
        ),
        format!(
            "GRANT INSERT, UPDATE, DELETE ON muster.attachments, muster.attachment_chunks, \
             muster.attachment_sweeps TO {role}"
        ),
        format!("GRANT INSERT, DELETE ON muster.claim_sets TO {role}"),
        format!("GRANT UPDATE ON muster.clock TO {role}"),
        format!(
            "GRANT INSERT, UPDATE, DELETE ON muster.write_effects, muster.stream_origins, \
             muster.waits TO {role}"
        ),
        format!("GRANT INSERT ON muster.rejections, muster.lost_revocations TO {role}"),
        format!(
            "GRANT INSERT, UPDATE, DELETE ON muster.device_commits, muster.possible_skips, \
             muster.unseen_rows, muster.rejected_scopes, muster.divergence_summaries TO {role}"
        ),
        format!("GRANT INSERT ON muster.recovered_versions, muster.deletions TO {role}"),
        format!(
            "GRANT INSERT, UPDATE, DELETE ON muster.nodes, muster.view_hints, muster.censuses TO {role}"
        ),
        format!(
            "GRANT INSERT, UPDATE ON muster.node_replies, muster.definition_usage, \
             muster.shard_devices, muster.takeovers, muster.devices TO {role}"
        ),
    ];
    // It exists from PostgreSQL 16 on.
    let sql = "SELECT to_regproc('pg_catalog.pg_log_standby_snapshot') IS NOT NULL";
    if client.query_one(sql, &[]).await?.get(0) {
        let grant = format!("GRANT EXECUTE ON FUNCTION pg_log_standby_snapshot TO {role}");
        statements.push(crate::settings::create_grant_with_fallback(&grant, "NULL"));
    }
    statements.extend(privileges::list_application_grants(client, &role).await?);
    Ok(statements.join(";\n") + ";\n")
}
