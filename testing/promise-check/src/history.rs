//! Reads what PostgreSQL committed: the rows of the history trigger, in the order of the WAL.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result};
use postgres::{Client, NoTls, ToStatement};

use crate::fleet::Fleet;
use crate::record::*;

pub fn connect_database(url: &str) -> Result<Client> {
    let mut client = Client::connect(url, NoTls)?;
    client.batch_execute("SET timezone = 'UTC'")?;
    Ok(client)
}

/// Adds parameters to `url`, so that connecting to a standby fails, and so does a silent link.
pub fn require_primary(url: &str) -> String {
    let separator = if url.contains('?') { '&' } else { '?' };
    format!(
        "{url}{separator}application_name=dispatcher&target_session_attrs=read-write&connect_timeout=2\
         &keepalives_idle=2&keepalives_interval=1&tcp_user_timeout=5"
    )
}

pub fn fetch_rows(client: &mut Client, sql: &(impl ToStatement + ?Sized)) -> Result<Vec<Row>> {
    Ok(normalize_rows(&serde_json::from_str(client.query_one(sql, &[])?.get(0))?))
}

/// The commit records of the database since its start, or since its restore.
///
/// Invariant: `xids` has every commit with a history row before `end_lsn`, by the record's LSN.
#[derive(Default)]
struct State {
    /// The server's time just before the restore, or 0.
    start_time_us: i64,
    end_lsn: Option<i64>,
    xids: BTreeMap<i64, u64>,
    changes_before_restore: Option<(Vec<Change>, u64)>,
}

#[derive(Default)]
pub struct History(Mutex<State>);

impl History {
    /// Call this every few seconds, because the next primary may be a copy without older WAL.
    pub fn read_wal(&self, primary: &mut Client) -> Result<()> {
        let (start_time_us, start_lsn) = {
            let state = self.0.lock().unwrap();
            (state.start_time_us, state.end_lsn)
        };
        // Starting with the whole WAL segment includes the commits that are not visible yet.
        let first_row = "SELECT (min(lsn) - '0/0')::bigint >> 24 << 24 FROM promise_check.history
                         WHERE started_at_us > $1";
        let start_lsn = match start_lsn {
            None => primary.query_one(first_row, &[&start_time_us])?.get(0),
            known => known,
        };
        let Some(start_lsn) = start_lsn else { return Ok(()) };
        // The commit of this message waits for a standby, so no failover loses the WAL before it.
        let marker = "SELECT (pg_logical_emit_message(true, 'promise_check', '') - '0/0')::bigint";
        let end_lsn: i64 = primary.query_one(marker, &[])?.get(0);
        let sql = "SELECT (start_lsn - '0/0')::bigint, xid::text::bigint
                   FROM pg_get_wal_records_info('0/0'::pg_lsn + $1::bigint, '0/0'::pg_lsn + $2::bigint)
                   WHERE resource_manager = 'Transaction' AND record_type = 'COMMIT'";
        let rows = primary.query(sql, &[&start_lsn, &end_lsn])?;
        let mut state = self.0.lock().unwrap();
        if state.start_time_us == start_time_us {
            state.xids.extend(rows.iter().map(|row| (row.get(0), row.get::<_, i64>(1) as u64)));
            state.end_lsn = state.end_lsn.max(Some(end_lsn));
        }
        Ok(())
    }

    /// Returns the changes that the database has from before its restore, unordered, and those
    /// since, in commit order and numbered from `first_index`.
    fn read_changes(&self, primary: &mut Client, first_index: usize) -> Result<[Vec<Change>; 2]> {
        let sql = "SELECT to_json(h)::text FROM promise_check.history AS h ORDER BY id";
        let rows = primary.query(sql, &[])?;
        self.read_wal(primary)?;
        let state = self.0.lock().unwrap();
        let indexes: HashMap<u64, usize> =
            state.xids.values().copied().zip(first_index..).collect();
        let [mut older, mut newer] = [Vec::new(), Vec::new()];
        for row in rows {
            let mut change: Change = serde_json::from_str(row.get(0))?;
            let TransactionId { xid, started_at_us } = change.transaction;
            if started_at_us <= state.start_time_us {
                older.push(change);
                continue;
            }
            change.commit_index =
                *indexes.get(&xid).with_context(|| format!("xid {xid} has no commit record"))?;
            newer.push(change);
        }
        newer.sort_by_key(|change| change.commit_index);
        Ok([older, newer])
    }

    /// Blocks every writer and reads the history, then calls `stop_database`. A backup may then
    /// replace the database, once per run.
    pub fn save_before_restore(
        &self,
        url: &str,
        stop_database: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let (mut blocker, mut reader) = (connect_database(url)?, connect_database(url)?);
        blocker.batch_execute("BEGIN; LOCK promise_check.history IN EXCLUSIVE MODE")?;
        let [_, changes] = self.read_changes(&mut reader, 1)?;
        let start_time_us =
            reader.query_one("SELECT promise_check.get_start_time_us()", &[])?.get(0);
        stop_database()?;
        let changes_before_restore = Some((changes, get_time_ms()));
        *self.0.lock().unwrap() =
            State { start_time_us, changes_before_restore, ..State::default() };
        Ok(())
    }

    pub fn write_record(
        &self,
        primary: &mut Client,
        fleet: &Fleet,
        acknowledgements: Vec<Acknowledgement>,
        output_directory: &Path,
    ) -> Result<()> {
        let (mut changes, restore) = match self.0.lock().unwrap().changes_before_restore.take() {
            Some((changes, time_ms)) => {
                let commit_index = changes.last().map_or(0, |change| change.commit_index) + 1;
                (changes, Some(Restore { commit_index, time_ms }))
            }
            None => (Vec::new(), None),
        };
        let restore_index = restore.map_or(0, |restore| restore.commit_index);
        let [restored, newer] = self.read_changes(primary, restore_index + 1)?;
        let restored: HashSet<_> = restored.iter().map(|change| change.transaction).collect();
        for change in &mut changes {
            change.is_lost = !restored.contains(&change.transaction);
        }
        changes.extend(newer);
        let final_results = fleet.queries.iter().map(|query| fetch_rows(primary, &query.get_sql()));
        let final_results = final_results.collect::<Result<_>>()?;
        let record = DatabaseRecord { changes, restore, acknowledgements, final_results };
        write_json(&output_directory.join(DATABASE_FILE), &record)
    }
}
