//! Computes each query's result after every commit, by replaying the history table into a second
//! database in WAL order and running the query's own SQL there.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use muster_cluster::{ClusterOptions, DatabaseCluster, SeededDatabase};
use postgres::{Client, NoTls, ToStatement};
use serde_json::Value;

use crate::queries::BoundQuery;
use crate::record::{Change, Row, Timeline, Version, get_text, normalize_rows};

pub fn connect_database(url: &str) -> Result<Client> {
    let mut client = Client::connect(url, NoTls)?;
    client.batch_execute("SET timezone = 'UTC'")?;
    Ok(client)
}

pub fn fetch_rows(client: &mut Client, sql: &(impl ToStatement + ?Sized)) -> Result<Vec<Row>> {
    Ok(normalize_rows(&serde_json::from_str(client.query_one(sql, &[])?.get(0))?))
}

/// Invariant: `xids` has the transactions whose commit records precede `end_lsn`, in WAL order.
pub struct CommitOrder {
    end_lsn: String,
    xids: Vec<u64>,
}

impl CommitOrder {
    pub fn start(primary: &mut Client) -> Result<Self> {
        let end_lsn = primary.query_one("SELECT pg_current_wal_flush_lsn()::text", &[])?.get(0);
        Ok(Self { end_lsn, xids: Vec::new() })
    }

    /// Call this before each failover, because the next primary may be a copy without older WAL.
    pub fn read_wal(&mut self, primary: &mut Client) -> Result<()> {
        // The commit of this message waits for a standby, so no failover loses the WAL before it.
        let marker = "SELECT pg_logical_emit_message(true, 'promise_check', '')::text";
        let end_lsn: String = primary.query_one(marker, &[])?.get(0);
        let sql = "SELECT xid::text::bigint
                   FROM pg_get_wal_records_info($1::text::pg_lsn, $2::text::pg_lsn)
                   WHERE resource_manager = 'Transaction' AND record_type = 'COMMIT'
                   ORDER BY start_lsn";
        let rows = primary.query(sql, &[&self.end_lsn, &end_lsn])?;
        self.xids.extend(rows.iter().map(|row| row.get::<_, i64>(0) as u64));
        self.end_lsn = end_lsn;
        Ok(())
    }

    pub fn read_history(&mut self, primary: &mut Client) -> Result<Vec<Change>> {
        let sql = "SELECT to_json(h)::text FROM promise_check.history AS h ORDER BY id";
        let rows = primary.query(sql, &[])?;
        self.read_wal(primary)?;
        let indexes: HashMap<u64, usize> = self.xids.iter().copied().zip(1..).collect();
        let mut changes = Vec::new();
        for row in rows {
            let mut change: Change = serde_json::from_str(row.get(0))?;
            let index = indexes.get(&change.xid);
            change.commit_index =
                *index.with_context(|| format!("xid {} has no commit", change.xid))?;
            changes.push(change);
        }
        changes.sort_by_key(|change| change.commit_index);
        Ok(changes)
    }
}

/// `final_results` has each query's rows on the live primary, which the replay must reproduce.
pub fn replay_history(
    seeded: &SeededDatabase,
    changes: &[Change],
    queries: &[BoundQuery],
    final_results: Vec<Vec<Row>>,
) -> Result<Vec<Timeline>> {
    let database = DatabaseCluster::start(ClusterOptions::default(), Some(seeded))?;
    let mut client = connect_database(&database.get_url())?;
    // The history has the effects of triggers and cascades already.
    client.batch_execute("SET session_replication_role = replica; SET synchronous_commit = off")?;
    let owner_rows = client.query("SELECT id::text, technician_id FROM jobs", &[])?;
    let mut job_owners: HashMap<String, Option<i64>> =
        owner_rows.iter().map(|row| (row.get(0), row.get(1))).collect();
    let mut statements = Vec::new();
    let mut timelines = Vec::new();
    for (query, final_rows) in queries.iter().zip(final_results) {
        let statement = client.prepare(&query.sql_with_spare_rows)?;
        let versions =
            vec![Version { commit_index: 0, rows: fetch_rows(&mut client, &statement)? }];
        timelines.push(Timeline { limit: query.limit, versions, final_rows });
        statements.push(statement);
    }
    for transaction in changes.chunk_by(|left, right| left.commit_index == right.commit_index) {
        client.batch_execute(&transaction.iter().map(format_change).collect::<String>())?;
        let mut affected_indexes = HashSet::new();
        for change in transaction {
            for row in change.old.iter().chain(&change.new) {
                let get_number = |column: &str| row.get(column).and_then(Value::as_i64);
                if change.table == "jobs" {
                    job_owners.insert(get_text(row, "id").to_owned(), get_number("technician_id"));
                }
                let owner = job_owners.get(get_text(row, "job_id")).copied().flatten();
                let authors = ["technician_id", "author_id", "created_by_id"].map(get_number);
                let is_affected = |query: &BoundQuery| match query.technician_id {
                    None => query.depot_id == get_number("depot_id"),
                    id => id == owner || authors.contains(&id),
                } && query.sql.contains(&change.table);
                affected_indexes.extend((0..queries.len()).filter(|&i| is_affected(&queries[i])));
            }
        }
        for index in affected_indexes {
            let rows = fetch_rows(&mut client, &statements[index])?;
            let versions = &mut timelines[index].versions;
            if versions.last().is_some_and(|version| version.rows != rows) {
                versions.push(Version { commit_index: transaction[0].commit_index, rows });
            }
        }
    }
    for (timeline, query) in timelines.iter().zip(queries) {
        let rows = timeline.versions.last().into_iter().flat_map(|version| &version.rows);
        let is_equal = rows.take(query.limit.unwrap_or(usize::MAX)).eq(&timeline.final_rows);
        ensure!(is_equal, "the replay differs from the primary for {}", query.sql);
    }
    Ok(timelines)
}

fn format_change(change: &Change) -> String {
    let table = &change.table;
    let format_source = |row: &Row| {
        let literal = Value::Object(row.clone()).to_string().replace('\'', "''");
        format!("jsonb_populate_record(NULL::{table}, '{literal}')")
    };
    let key = if table == "depot_stock" { "depot_id, part_id" } else { "id" };
    let delete = change.old.iter().map(|row| {
        format!("DELETE FROM {table} WHERE ({key}) = (SELECT {key} FROM {});", format_source(row))
    });
    let insert = change.new.iter().map(|row| {
        format!("INSERT INTO {table} OVERRIDING SYSTEM VALUE SELECT * FROM {};", format_source(row))
    });
    delete.chain(insert).collect()
}
