//! Notices altered tables in a database without the event triggers, before a later transaction is released.
//!
//! A rewrite, a change of partitions or of an enum sends no rows, and maintenance records it up to a second later. A result would meanwhile
//! combine the table's old values with newer rows.

use std::collections::{BTreeMap, BTreeSet};

use muster_plan::QualifiedName;
use muster_stream::{Change, Snapshot};
use tokio::time::Instant;

use super::barrier::HEARTBEAT_INTERVAL;
use super::output::DecodedTransaction;
use crate::error::Error;
use crate::fetch::parse_snapshot;
use crate::pool::DatabaseSession;

/// The snapshot, whether both event triggers fire, and the schema, name and version of each published table.
/// It reads only PostgreSQL's catalogs, so it waits for no migration.
const VERSIONS_SQL: &str = "
    SELECT pg_current_snapshot()::text,
           (SELECT count(*) = 2 FROM pg_event_trigger WHERE evtname IN ('muster_ddl', 'muster_repair') AND evtenabled = 'A')
           AND current_setting('event_triggers', true) IS DISTINCT FROM 'off'
           AND NOT EXISTS (SELECT FROM pg_db_role_setting, unnest(setconfig) AS setting WHERE setting ~* '^event_triggers=(of|f|n|0)'),
           coalesce(array_agg(nspname::text), '{}'), coalesce(array_agg(relname::text), '{}'),
           coalesce(array_agg(concat_ws(' ', entry.oid, (
               SELECT concat(sum(xmin::text::bigint), ' ',
                             CASE WHEN bool_or(atttypid >= 16384) THEN (SELECT sum(xmin::text::bigint) FROM pg_enum) END)
               FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0), (
               WITH RECURSIVE members (id, version) AS (
                   SELECT c.oid, 0::bigint
                   UNION ALL SELECT inhrelid, i.xmin::text::bigint FROM members JOIN pg_inherits AS i ON inhparent = id)
               SELECT sum(version) FROM members))), '{}')
    FROM pg_publication AS p JOIN pg_publication_rel AS entry ON prpubid = p.oid
    JOIN pg_class AS c ON c.oid = prrelid JOIN pg_namespace AS n ON n.oid = relnamespace
    WHERE pubname = 'muster' AND nspname <> 'muster'";

/// Whether the open transaction `$1` holds no lock that DDL on a table or an enum takes.
const HAS_NO_DDL_SQL: &str = "
    WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
    SELECT bool_and(mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')
                    OR NOT (locktype = 'relation' OR locktype = 'object' AND classid = 'pg_type'::regclass)) IS TRUE
    FROM locks WHERE virtualtransaction IN (
        SELECT virtualtransaction FROM locks WHERE transactionid::text = $1 AND mode = 'ExclusiveLock')";

/// Whether the locks of transaction `xid`, which is not visible yet, prove that it has altered no table. It
/// may release them meanwhile, so the caller must read the versions afterwards.
pub(super) async fn has_no_ddl(session: &mut DatabaseSession, xid: u32) -> Result<bool, Error> {
    let statement = session.prepare(HAS_NO_DDL_SQL).await?;
    Ok(session.get_client().query_one(&statement, &[&xid.to_string()]).await?.get(0))
}

/// It outlives replication sessions, because a resumed stream can begin before a rewrite.
#[derive(Default)]
pub(super) struct RewriteMonitor {
    versions: BTreeMap<QualifiedName, String>,
    /// The snapshot in which this session has read `versions`.
    snapshot: Option<Snapshot>,
    /// Until this time, the event triggers are trusted to report DDL.
    triggers_deadline: Option<Instant>,
    /// The altered tables that no released transaction has invalidated yet.
    altered_tables: BTreeSet<QualifiedName>,
}

impl RewriteMonitor {
    /// Another primary can use the same xids for other transactions.
    pub fn start_session(&mut self) {
        (self.snapshot, self.triggers_deadline) = (None, None);
    }

    /// Whether all DDL that was visible when transaction `xid` committed has been noticed.
    pub fn has_checked(&self, xid: u32) -> bool {
        self.triggers_deadline.is_some_and(|deadline| Instant::now() < deadline)
            || self.snapshot.as_ref().is_some_and(|snapshot| snapshot.is_visible(xid))
    }

    pub async fn read_versions(&mut self, session: &mut DatabaseSession) -> Result<(), Error> {
        let statement = session.prepare(VERSIONS_SQL).await?;
        let row = session.get_client().query_one(&statement, &[]).await?;
        self.snapshot = Some(parse_snapshot(row.get(0))?);
        let has_triggers: bool = row.get(1);
        self.triggers_deadline = has_triggers.then(|| Instant::now() + HEARTBEAT_INTERVAL);
        let [schemas, tables, versions] = [2, 3, 4].map(|index| row.get::<_, Vec<String>>(index));
        let names =
            schemas.iter().zip(&tables).map(|(schema, name)| QualifiedName::new(schema, name));
        for (name, version) in std::mem::replace(&mut self.versions, names.zip(versions).collect())
        {
            if !has_triggers && self.versions.get(&name) != Some(&version) {
                self.altered_tables.insert(name);
            }
        }
        Ok(())
    }

    /// Counts the application's tables that `transaction` writes as altered, because its DDL is unknown. Their
    /// views then wait until it is visible.
    pub fn add_written_tables(&mut self, transaction: &DecodedTransaction) {
        let names = transaction.changes.iter().map(Change::get_table);
        self.altered_tables.extend(names.filter(|name| self.versions.contains_key(*name)).cloned());
    }

    /// Makes `transaction` invalidate each altered table, in place of that table's rows.
    pub fn add_invalidations(&self, transaction: &mut DecodedTransaction) {
        let changes = &mut transaction.changes;
        for name in &self.altered_tables {
            changes.retain(|change| change.get_table() != name);
            changes.insert(0, Change::Invalidate(name.clone()));
        }
    }

    /// The transaction of [`Self::add_invalidations`] has reached the engines.
    pub fn handle_release(&mut self) {
        self.altered_tables.clear();
    }
}
