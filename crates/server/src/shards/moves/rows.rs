//! Copies, compares and deletes the rows of a key, in short transactions.
//!
//! A *round* reads one snapshot of the source. It gives the target the rows that have changed since the last round, so that
//! every copied row is as in that snapshot, and then copies or compares one more range of a table.

use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::SinkExt;
use muster_plan::quote_literal;
use muster_postgres::Client;
use tokio_postgres::Row;
use tokio_postgres::types::Type;

use super::{Progress, validity};
use crate::ServerError;
use crate::shards::layout::{Layout, Table};

/// A range has this many rows of all keys.
const RANGE_ROW_COUNT: usize = 5000;
const STREAM_LAG_SQL: &str = "
    SELECT FROM pg_stat_replication JOIN pg_replication_slots ON active_pid = pid
    WHERE database = current_database() AND pg_current_wal_flush_lsn() - sent_lsn > 4 << 20 LIMIT 1";
/// A node that is paused only slows a move down.
const STREAM_WAIT_TIMEOUT: Duration = Duration::from_secs(1);

/// The text of each column of a primary key.
type RowKey = Vec<String>;

/// The target has the moved tables before `table_index`, and that one up to `last_key`.
pub(super) struct CopyPosition {
    pub table_index: usize,
    pub last_key: Option<RowKey>,
}

/// Neither the application's triggers nor the checks of foreign keys run, and the move's triggers refuse nothing.
async fn begin_writing(client: &Client, layout: &Layout) -> Result<(), tokio_postgres::Error> {
    let sql = format!(
        "BEGIN; SET LOCAL session_replication_role = replica; SET LOCAL muster.deleted_key = {}",
        layout.key_literal
    );
    client.batch_execute(&sql).await
}

/// A hash of the `columns` of the row `own`.
pub(super) fn format_digest(columns: &[String]) -> String {
    let values = Vec::from_iter(columns.iter().map(|name| format!("own.{name}"))).join(", ");
    format!("hashtextextended(ROW({values})::text COLLATE \"C\", 0)")
}

/// The `row_id` of the row `own` in `muster.row_proofs`.
pub(super) fn format_row_id(table: &Table) -> String {
    format_key_id(table, &table.format_primary_key())
}

fn format_key_id(table: &Table, key: &str) -> String {
    format!(
        "hashtextextended(({}::text, {key})::text COLLATE \"C\", 0)",
        quote_literal(&table.name)
    )
}

/// The values of each primary key in the JSON array `keys`, and the relation from which to select them.
fn format_key_list(table: &Table, keys: &str) -> (String, String) {
    let values = table.format_key_casts(|index| format!("changed.key ->> {index}"));
    (values, format!("json_array_elements({}) AS changed (key)", quote_literal(keys)))
}

/// The condition that the row `own` has a primary key of the JSON array `keys`.
pub(super) fn format_key_condition(table: &Table, keys: &str) -> String {
    let (values, relation) = format_key_list(table, keys);
    format!("({}) IN (SELECT {values} FROM {relation})", table.format_primary_key())
}

pub(super) async fn delete_proofs(target: &Client, move_id: i64) -> Result<(), ServerError> {
    target.execute("DELETE FROM muster.row_proofs WHERE move_id = $1", &[&move_id]).await?;
    Ok(())
}

/// The rows `own` of `table` after the primary key `start` and up to `end`. `None` is no bound.
fn format_range(table: &Table, start: Option<&RowKey>, end: Option<&RowKey>) -> String {
    let bounds = [(">", start), ("<=", end)].map(|(operator, key)| {
        let Some(key) = key else { return "true".to_owned() };
        let values =
            table.format_key_casts(|index| quote_literal(key.get(index).map_or("", |item| item)));
        format!("({}) {operator} ({values})", table.format_primary_key())
    });
    bounds.join(" AND ")
}

/// The end of the range after `start`, or `None` if that is the last.
async fn find_range_end(
    client: &Client,
    table: &Table,
    start: Option<&RowKey>,
) -> Result<Option<RowKey>, ServerError> {
    if table.primary_key.is_empty() {
        return Ok(None);
    }
    let sql = format!(
        "SELECT {} FROM (SELECT {key} FROM {} AS own WHERE {} ORDER BY {key} OFFSET {} LIMIT 1) AS own",
        table.format_key_texts("own"),
        table.format_relation(),
        format_range(table, start, None),
        RANGE_ROW_COUNT - 1,
        key = table.format_primary_key(),
    );
    Ok(client.query_typed_opt(&sql, &[]).await?.map(|row| row.get(0)))
}

/// Lets the shard's change streams catch up, which also carry the other keys.
async fn wait_for_streams(client: &Client) -> Result<(), ServerError> {
    let started_at = Instant::now();
    while started_at.elapsed() < STREAM_WAIT_TIMEOUT
        && client.query_typed_opt(STREAM_LAG_SQL, &[]).await?.is_some()
    {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

fn list_written_columns(table: &Table) -> String {
    let columns = table.columns.iter().filter(|column| !column.is_generated);
    Vec::from_iter(columns.map(|column| column.name.as_str())).join(", ")
}

/// Deletes the rows of the key, children first. Returns their number. Before it commits a range, `check_rows` gets
/// the expressions of `format_evidence` for each of its rows.
pub(super) async fn delete_rows(
    client: &Client,
    layout: &Layout,
    format_evidence: impl Fn(&Table) -> String,
    check_rows: impl AsyncFn(&Table, &[Row]) -> Result<(), ServerError>,
    progress: Progress<'_>,
) -> Result<u64, ServerError> {
    let mut row_count = 0;
    for table in layout.iter_moved_tables().rev() {
        let mut start = None;
        loop {
            let end = find_range_end(client, table, start.as_ref()).await?;
            begin_writing(client, layout).await?;
            let sql = create_deletion_sql(
                layout,
                table,
                &format_range(table, start.as_ref(), end.as_ref()),
            );
            let rows =
                client.query(&format!("{sql} RETURNING {}", format_evidence(table)), &[]).await?;
            check_rows(table, &rows).await?;
            row_count += rows.len() as u64;
            client.batch_execute("COMMIT").await?;
            progress("deleting", &format!("{}: {row_count} rows in all", table.name));
            wait_for_streams(client).await?;
            start = end;
            if start.is_none() {
                break;
            }
        }
    }
    Ok(row_count)
}

/// A row of another key can have the same primary key.
fn create_deletion_sql(layout: &Layout, table: &Table, condition: &str) -> String {
    let membership = layout.format_membership(table, "own");
    format!("DELETE FROM {} AS own WHERE {condition} AND {membership}", table.format_relation())
}

/// Fails if a row of another key, or of a table that stays, refers to a row of the key.
pub(super) async fn check_unreferenced(
    client: &Client,
    layout: &Layout,
) -> Result<(), ServerError> {
    for table in &layout.tables {
        for reference in &table.foreign_keys {
            let Some(parent) =
                layout.find_table(&reference.table_name).filter(|table| table.is_moved())
            else {
                continue;
            };
            let sql = format!(
                "SELECT {}::text FROM {} AS own JOIN {} AS referenced ON {} WHERE {} AND ({} AND {}) IS NOT TRUE LIMIT 1",
                table.format_key_texts("own"),
                table.format_relation(),
                parent.format_relation(),
                reference.format_join("own", "referenced"),
                layout.format_membership(parent, "referenced"),
                table.is_moved(),
                layout.format_membership(table, "own"),
            );
            if let Some(row) = client.query_typed_opt(&sql, &[]).await? {
                return Err(ServerError::Operation(format!(
                    "the row {} of {} has not moved, and refers by {} to a row that has; change or delete it",
                    row.get::<_, &str>(0),
                    table.name,
                    reference.name
                )));
            }
        }
    }
    Ok(())
}

/// The name of a table in which the shard has rows of the key.
pub(super) async fn find_table_with_rows<'a>(
    client: &Client,
    layout: &'a Layout,
) -> Result<Option<&'a str>, ServerError> {
    for table in layout
        .iter_moved_tables()
        .filter(|moved_table| !layout.find_parent(moved_table).is_some_and(Table::is_moved))
    {
        let membership = layout.format_membership(table, "own");
        let sql =
            format!("SELECT FROM {} AS own WHERE {membership} LIMIT 1", table.format_relation());
        if client.query_typed_opt(&sql, &[]).await?.is_some() {
            return Ok(Some(&table.name));
        }
    }
    Ok(None)
}

pub(super) struct Copier<'a> {
    pub source: &'a Client,
    pub target: &'a Client,
    /// That of the source. The target has the same tables and columns.
    pub layout: &'a Layout,
    pub target_layout: &'a Layout,
    pub move_id: i64,
    pub position: CopyPosition,
    pub progress: Progress<'a>,
}

impl Copier<'_> {
    /// Copies the ranges after `position`.
    pub async fn copy_tables(&mut self) -> Result<(), ServerError> {
        let mut row_count = 0;
        let table_count = self.layout.iter_moved_tables().count();
        while let Some(table) = self.layout.iter_moved_tables().nth(self.position.table_index) {
            self.begin_round().await?;
            let start = self.position.last_key.take();
            let end = find_range_end(self.source, table, start.as_ref()).await?;
            row_count +=
                self.copy_rows(table, &format_range(table, start.as_ref(), end.as_ref())).await?;
            let number = self.position.table_index + 1;
            self.position =
                CopyPosition { table_index: number - usize::from(end.is_some()), last_key: end };
            let sql =
                "UPDATE muster.key_copies SET table_index = $2, last_key = $3 WHERE move_id = $1";
            let table_index = self.position.table_index as i32;
            self.target
                .execute(sql, &[&self.move_id, &table_index, &self.position.last_key])
                .await?;
            self.commit_round().await?;
            (self.progress)(
                "copying",
                &format!(
                    "{} (table {number} of {table_count}): {row_count} rows in all",
                    table.name
                ),
            );
        }
        Ok(())
    }

    /// Compares the moved and the shared tables. Returns the number of the key's rows.
    pub async fn compare_tables(&self) -> Result<u64, ServerError> {
        let mut row_count = 0;
        delete_proofs(self.target, self.move_id).await?;
        for table in self.layout.tables.iter().filter(|table| table.is_moved() || table.is_shared) {
            let other = self.target_layout.find_table(&table.name);
            let has_same_order =
                other.is_some_and(|other| other.key_collations == table.key_collations);
            let mut start = None;
            loop {
                self.begin_round().await?;
                let end = match has_same_order {
                    true => find_range_end(self.source, table, start.as_ref()).await?,
                    false => None,
                };
                let count = self
                    .compare_rows(table, &format_range(table, start.as_ref(), end.as_ref()))
                    .await?;
                self.commit_round().await?;
                row_count += if table.is_shared { 0 } else { count };
                (self.progress)("comparing", &format!("{}: {row_count} rows in all", table.name));
                start = end;
                if start.is_none() {
                    break;
                }
            }
        }
        Ok(row_count)
    }

    /// Leaves a transaction open on each shard.
    pub async fn begin_round(&self) -> Result<(), ServerError> {
        self.source.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
        self.copy_changes().await
    }

    /// If the source does not commit, the next round repeats the changes.
    pub async fn commit_round(&self) -> Result<(), ServerError> {
        self.target.batch_execute("COMMIT").await?;
        self.source.batch_execute("SET LOCAL synchronous_commit = off; COMMIT").await?;
        wait_for_streams(self.target).await
    }

    /// Begins a transaction on the target, with the rows that the source's open one sees as changed.
    pub async fn copy_changes(&self) -> Result<(), ServerError> {
        let sql = "WITH changes AS (DELETE FROM muster.moved_rows WHERE move_id = $1 RETURNING table_index, key)
            SELECT table_index, json_agg(DISTINCT key)::text FROM changes GROUP BY 1 ORDER BY 1";
        let parameters = [(&self.move_id as _, Type::INT8)];
        let (rows, ()) = tokio::try_join!(
            self.source.query_typed(sql, &parameters),
            begin_writing(self.target, self.layout)
        )?;
        let CopyPosition { table_index, last_key } = &self.position;
        let changes = Vec::from_iter(rows.iter().filter_map(|row| {
            let index = row.get::<_, i32>(0) as usize;
            let table = self.layout.iter_moved_tables().nth(index)?;
            let end = match index.cmp(table_index) {
                std::cmp::Ordering::Less => None,
                std::cmp::Ordering::Equal => Some(last_key.as_ref()?),
                std::cmp::Ordering::Greater => return None,
            };
            Some((table, row.get::<_, &str>(1), format_range(table, None, end)))
        }));
        // All deletions come first, because a unique value can pass from one row to another.
        let mut deletions = Vec::new();
        for &(table, keys, _) in changes.iter().rev() {
            let (values, relation) = format_key_list(table, keys);
            let sql = format!(
                "WITH proofs AS (DELETE FROM muster.row_proofs WHERE move_id = {} AND row_id = ANY (ARRAY(SELECT {} FROM {relation}))),
                 own AS ({} RETURNING own.*) SELECT {} FROM own",
                self.move_id,
                format_key_id(table, &values),
                create_deletion_sql(self.layout, table, &format_key_condition(table, keys)),
                validity::format_referenced_values(self.target_layout, table),
            );
            let row = self.target.query_typed(&format!("{sql} GROUP BY ()"), &[]).await?.remove(0);
            deletions.push((table, row.get::<_, Vec<Option<String>>>(0)));
        }
        let changes = Vec::from_iter(changes.iter().map(|(table, keys, range)| {
            (table, format!("{} AND {range}", format_key_condition(table, keys)))
        }));
        for (table, condition) in &changes {
            self.copy_rows(table, condition).await?;
        }
        if *table_index >= self.layout.iter_moved_tables().count() {
            for (table, condition) in &changes {
                self.compare_rows(table, condition).await?;
            }
            let checks = deletions.iter().map(|(table, values)| {
                validity::check_referrers(self.target, self.target_layout, table, values)
            });
            futures_util::future::try_join_all(checks).await?;
        }
        Ok(())
    }

    /// Passes the rows of `query` on the source to `destination` on the target.
    async fn transfer_rows(
        &self,
        query: &str,
        destination: &str,
    ) -> Result<u64, tokio_postgres::Error> {
        let (reading_sql, writing_sql) =
            (format!("COPY ({query}) TO STDOUT"), format!("COPY {destination} FROM STDIN"));
        let (rows, sink) = tokio::try_join!(
            self.source.copy_out(&reading_sql),
            self.target.copy_in(&writing_sql)
        )?;
        let mut sink = pin!(sink);
        sink.send_all(&mut pin!(rows)).await?;
        sink.finish().await
    }

    async fn copy_rows(&self, table: &Table, condition: &str) -> Result<u64, ServerError> {
        let (columns, membership) =
            (list_written_columns(table), self.layout.format_membership(table, "own"));
        let query = format!(
            "SELECT {columns} FROM {} AS own WHERE {condition} AND {membership}",
            table.format_relation()
        );
        let result = self.transfer_rows(&query, &format!("{} ({columns})", table.name)).await;
        result.map_err(|error| match error.as_db_error() {
            Some(cause) if cause.code().code().starts_with("23") => {
                ServerError::Operation(format!(
                    "the target refuses a row of {}: {}. {}",
                    table.name,
                    cause.message(),
                    cause.detail().unwrap_or_default()
                ))
            }
            _ => error.into(),
        })
    }

    /// Fails unless the shards agree on the rows of `table` that meet `condition`, and gives the target their proofs.
    /// Returns their number.
    async fn compare_rows(&self, table: &Table, condition: &str) -> Result<u64, ServerError> {
        let membership = match table.is_shared {
            true => "true".to_owned(),
            false => self.layout.format_membership(table, "own"),
        };
        let digest = format_digest(&table.list_column_names());
        let read_summary = async |client: &Client, problem: String| {
            let sql = format!(
                "SELECT count(digest), concat(sum(digest)), min(problem) FROM (
                    SELECT CASE WHEN state.is_member THEN {digest} END AS digest,
                           'the row ' || {}::text || {problem} AS problem
                    FROM {} AS own, LATERAL (SELECT {membership} OFFSET 0) AS state (is_member) WHERE {condition} OFFSET 0) AS summaries",
                table.format_key_texts("own"),
                table.format_relation(),
            );
            let row = client.query_typed_one(&sql, &[]).await?;
            Ok::<(i64, String, Option<String>), ServerError>((row.get(0), row.get(1), row.get(2)))
        };
        let source_problem =
            "CASE WHEN state.is_member IS NULL THEN ' reaches no shard key' END".to_owned();
        let target_problem =
            validity::format_row_problem(self.source, table, self.target_layout).await?;
        let (expected, actual) = tokio::try_join!(
            read_summary(self.source, source_problem),
            read_summary(self.target, target_problem)
        )?;
        let problem = match expected.2.or(actual.2) {
            Some(problem) => format!("{problem}; correct that and repeat the move, or cancel it"),
            None if (expected.0, &expected.1) == (actual.0, &actual.1) => {
                if table.is_moved() && actual.0 > 0 {
                    let query = format!(
                        "SELECT {}, {}, own.xmin, {digest} FROM {} AS own WHERE {condition} AND {membership}",
                        self.move_id,
                        format_row_id(table),
                        table.format_relation()
                    );
                    self.transfer_rows(&query, "muster.row_proofs").await?;
                }
                return Ok(actual.0 as u64);
            }
            None => format!(
                "the shards differ in a range with {} rows on the source and {} on the target; {}",
                expected.0,
                actual.0,
                if table.is_shared {
                    "make them equal and repeat the move"
                } else {
                    "cancel the move and begin it again"
                }
            ),
        };
        Err(ServerError::Operation(format!("{}: {problem}", table.name)))
    }
}
