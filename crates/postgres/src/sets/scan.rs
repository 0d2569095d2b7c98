//! Reads a large set in one snapshot: all of it by key ranges, or what was written since an xid.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::TryStreamExt;
use muster_plan::{ColumnRef, SqlNames, Table, Value, quote_identifier, quote_literal};
use muster_protocol::SetKeyEncoder;
use muster_stream::{FetchError, SetQuery, SnapshotBounds};
use tokio::sync::watch;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{Row, RowStream, Statement};

use super::{BOUNDS_COLUMNS, SetDatabase, parse_bounds};
use crate::error::{Error, run_with_timeout};
use crate::fetch::{RowDecoder, check_table, classify_result, create_filter_sql};
use crate::pool::{APPLICATION_PATH_SQL, CONTROL_TIMEOUT, DatabaseSession, Primary};
use crate::scheduler::Scheduler;
use crate::schema::{check_calls, check_generated_columns, check_policies};
use crate::sql::{has_sql_expression, join};

const TIMEOUT: Duration = Duration::from_secs(3600);
/// For this long after a scan has found its table locked, the table's other scans fail at once.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Stream maintenance ends a connection with this name if DDL waits for it. With `row_security`
/// off, a statement that a policy would filter fails instead.
const SETTINGS: &str = "SET application_name = muster_scan; SET lock_timeout = '50ms';
    SET row_security = off; SET plan_cache_mode = force_custom_plan;
    SET statement_timeout = '1h'; SET idle_in_transaction_session_timeout = '1h'";
/// DDL that waits for a scan blocks the table's other users for as long, so the scan gives way and
/// starts again. A cancellation would not end one that waits for its receiver.
pub(crate) const END_BLOCKING_SCANS_SQL: &str = "
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE CASE WHEN application_name = 'muster_scan' AND usename = current_user
               THEN pid IN (SELECT unnest(pg_blocking_pids(pid)) FROM pg_locks WHERE NOT granted) END";
/// The pages that are sampled to divide a table into ranges.
const SAMPLE_PAGE_COUNT: f64 = 1000.0;
/// A smaller range is not worth a connection.
const RANGE_ROW_COUNT_MIN: f64 = 50_000.0;

/// A scan holds several copies of a row, and a device's message at most `SET_MESSAGE_SIZE_MAX`.
const ROW_SIZE_MAX: usize = 64 << 20;

/// Some of a set's rows.
#[derive(Clone, Debug)]
pub struct RowSelection {
    condition: String,
    /// The name under which another connection can import the snapshot.
    snapshot_name: Option<Arc<str>>,
}

/// A read-only transaction on a connection of its own, which belongs to the runtime that starts it.
pub struct SetScan {
    session: DatabaseSession,
    scheduler: Arc<Scheduler>,
    primary: watch::Receiver<Primary>,
    query: SetQuery,
    pub bounds: SnapshotBounds,
    /// It changes with the table's columns, storage and partitions.
    pub table_version: String,
}

impl SetDatabase {
    /// With a `range` from [`SetScan::split_keys`], the scan has the snapshot of that one, which must
    /// still be open.
    pub async fn start_scan(
        &self,
        query: &SetQuery,
        range: Option<&RowSelection>,
    ) -> Result<SetScan, FetchError> {
        let name = &query.plan.sources[0].table.name;
        let locked_at = self.locked_tables.lock().unwrap().get(name).copied();
        if locked_at.is_some_and(|time| time.elapsed() < PROBE_INTERVAL) {
            return Err(FetchError::Transient(format!("table {name} is locked")));
        }
        let start =
            self.begin_transaction(query, range.and_then(|range| range.snapshot_name.as_deref()));
        let result = run_with_timeout("starting a scan", CONTROL_TIMEOUT, start).await;
        if result
            .as_ref()
            .is_err_and(|result| result.get_code() == Some(&SqlState::LOCK_NOT_AVAILABLE))
        {
            self.locked_tables.lock().unwrap().insert(name.clone(), Instant::now());
        }
        classify_result(result)
    }

    async fn begin_transaction(
        &self,
        query: &SetQuery,
        snapshot_name: Option<&str>,
    ) -> Result<SetScan, Error> {
        let (adaptations, mut primary) = (self.adaptations.borrow().clone(), self.primary.clone());
        let server = primary.borrow_and_update().clone();
        let session = DatabaseSession::open(&self.connector, &server, SETTINGS).await?;
        session.set_row_size_max(ROW_SIZE_MAX);
        let (client, name) = (session.get_client(), &query.plan.sources[0].table.name);
        let import =
            snapshot_name.map(|name| format!("SET TRANSACTION SNAPSHOT {};", quote_literal(name)));
        // A snapshot from before a TRUNCATE or a rewrite would see an empty table, so the lock comes first.
        let sql = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {} LOCK {} IN ACCESS SHARE MODE",
            import.unwrap_or_default(),
            name.to_sql()
        );
        client.batch_execute(&sql).await?;
        let sql = format!(
            "SELECT {BOUNDS_COLUMNS}, muster.get_table_facts($1, $2, $3),
                    (SELECT version FROM muster.tables WHERE (schema_name, table_name) = ($1, $2))"
        );
        let known_version = adaptations.get_table(name).map(|(version, _)| version);
        let row = client.query_one(&sql, &[&&*name.schema, &&*name.name, &known_version]).await?;
        check_table(&adaptations, &query.plan, 0, row.get(3))?;
        check_generated_columns(client, &query.plan, 0).await?;
        check_policies(client, &query.plan, 0, &adaptations).await?;
        if has_sql_expression(&query.plan) {
            client.batch_execute(APPLICATION_PATH_SQL).await?;
            check_calls(client, &query.plan).await?;
        }
        let (bounds, table_version) = (parse_bounds(&row, session.epoch)?, row.get(4));
        let scheduler = self.scheduler.clone();
        Ok(SetScan { session, scheduler, primary, query: query.clone(), bounds, table_version })
    }
}

impl SqlNames for SetScan {
    fn qualifies_built_ins(&self) -> bool {
        true
    }

    fn get_column_sql(&self, column: ColumnRef) -> String {
        format!("t.{}", quote_identifier(&self.get_table().columns[column.column].name))
    }

    fn get_parameter_sql(&self, index: usize) -> String {
        let value_type = self.query.plan.parameters[index].value_type.strip_modifier();
        format!("(${}::{})", index + 1, value_type.to_sql())
    }

    fn get_exists_sql(&self, _source: usize) -> String {
        unreachable!("a large set has no subquery")
    }
}

impl SetScan {
    /// Divides the set into at most `count_max` ranges of its key's first column, in key order.
    pub async fn split_keys(&self, count_max: usize) -> Result<Vec<RowSelection>, FetchError> {
        let mut ranges = vec![RowSelection { condition: "true".into(), snapshot_name: None }];
        if count_max < 2 || self.query.plan.hashing.is_some() {
            return Ok(ranges);
        }
        let (table, first_column) = (self.get_table(), self.get_table().key[0]);
        let value_type = table.columns[first_column].value_type.strip_modifier();
        let mut key = self.get_column_sql(ColumnRef { source: 0, column: first_column });
        if matches!(value_type.get_scalar_type(), muster_plan::Type::Text(_)) {
            key += " COLLATE \"C\"";
        }
        let sql = format!(
            "WITH sample (fraction) AS (
                SELECT least(1, {SAMPLE_PAGE_COUNT} / greatest(1, sum(pg_relation_size(id)) / 8192))::float8
                FROM muster.tables, unnest(member_ids) AS id WHERE (schema_name, table_name) = ({schema}, {name})),
            keys (key) AS (
                SELECT {key} FROM {table} AS t TABLESAMPLE SYSTEM (100 * (TABLE sample)) WHERE {filter}),
            tiles AS (
                SELECT key, ntile((SELECT least({count_max}, greatest(1, floor(
                    count(*) / (TABLE sample) / {RANGE_ROW_COUNT_MIN})))::integer FROM keys)) OVER (ORDER BY key)
                FROM keys)
            SELECT DISTINCT ON (ntile) key::text, (SELECT pg_export_snapshot()) FROM tiles
            WHERE ntile > 1 ORDER BY ntile, tiles.key",
            schema = quote_literal(&table.name.schema),
            name = quote_literal(&table.name.name),
            table = table.name.to_sql(),
            filter = self.get_filter_sql(),
        );
        for row in self.query_rows(&sql).await? {
            let start = format!("{}::{}", quote_literal(row.get(0)), value_type.to_sql());
            let previous = ranges.len() - 1;
            ranges[previous].condition += &format!(" AND {key} OPERATOR(pg_catalog.<) {start}");
            let snapshot_name = Some(row.get::<_, &str>(1).into());
            ranges.push(RowSelection {
                condition: format!("{key} OPERATOR(pg_catalog.>=) {start}"),
                snapshot_name,
            });
        }
        Ok(ranges)
    }

    /// Counts the set's rows, and selects at least those that a transaction at or above `xid_horizon`
    /// wrote. PostgreSQL reads each row's header and sends only the locations of these. `None` if
    /// there are more than `row_count_max`, or if the horizon is too old for 32-bit xids.
    pub async fn find_written_rows(
        &self,
        xid_horizon: u64,
        row_count_max: usize,
    ) -> Result<Option<(u64, RowSelection)>, FetchError> {
        if self.bounds.xid_horizon.checked_sub(xid_horizon).is_none_or(|age| age >= 1 << 30)
            || self.bounds.snapshot.xmax.wrapping_sub(xid_horizon as u32) >= 1 << 30
        {
            return Ok(None);
        }
        // Freezing keeps a row's xmin, so after a wraparound some old rows are selected too.
        let sql = format!(
            "SELECT location::text, count(*) FROM (
                SELECT CASE WHEN age(t.xmin) BETWEEN 0 AND (SELECT age('{}'::xid)) THEN t.ctid END {}
             ) AS rows (location) GROUP BY rows.location LIMIT {}",
            xid_horizon as u32,
            self.get_source_sql(),
            row_count_max + 1
        );
        // The planner expects as many groups as rows, and would sort them.
        self.change_setting("SET LOCAL enable_sort = off").await?;
        let groups = self.query_rows(&sql).await?;
        self.change_setting("RESET enable_sort").await?;
        let row_count = groups.iter().map(|group| group.get::<_, i64>(1).cast_unsigned()).sum();
        let locations = groups.iter().filter_map(|group| group.get::<_, Option<&str>>(0));
        let condition = match join(locations, |location| format!("\"{location}\"")) {
            locations if locations.is_empty() => "false".into(),
            locations => format!("t.ctid = ANY ('{{{locations}}}')"),
        };
        let selection = RowSelection { condition, snapshot_name: None };
        Ok((groups.len() <= row_count_max).then_some((row_count, selection)))
    }

    /// Passes each row with the source's columns, in key order. It reads on only when `handle_row` returns.
    pub async fn read_rows<E: From<FetchError>>(
        &self,
        selection: &RowSelection,
        handle_row: impl FnMut(&[Value]) -> Result<(), E>,
    ) -> Result<(), E> {
        let columns = Vec::from_iter(0..self.get_table().columns.len());
        self.read_columns(&columns, &selection.condition, handle_row).await
    }

    /// Passes the primary key of each of the set's rows, in key order.
    pub async fn read_keys<E: From<FetchError>>(
        &self,
        handle_key: impl FnMut(&[Value]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.read_columns(&self.get_table().key, "true", handle_key).await
    }

    async fn read_columns<E: From<FetchError>>(
        &self,
        columns: &[usize],
        condition: &str,
        mut handle_row: impl FnMut(&[Value]) -> Result<(), E>,
    ) -> Result<(), E> {
        let plan = &self.query.plan;
        let sql = format!(
            "SELECT {} {} AND {condition} ORDER BY {}",
            join(columns, |&column| self.get_column_sql(ColumnRef { source: 0, column })),
            self.get_source_sql(),
            join(SetKeyEncoder::new(plan).get_field_order(), |key| {
                key.to_sql(&plan.fields[key.index].expr.to_sql(self))
            })
        );
        let read = async {
            let (statement, rows) = self.start_statement(&sql).await?;
            let decoder = RowDecoder::new(self.get_table(), columns.iter().copied(), &statement)?;
            let mut rows = std::pin::pin!(rows);
            while let Some(row) = rows.try_next().await? {
                if let Err(error) = handle_row(&decoder.decode_row(&row)?) {
                    return Ok(Err(error));
                }
            }
            Ok(Ok(()))
        };
        self.run_statement(read).await?
    }

    async fn change_setting(&self, sql: &str) -> Result<(), FetchError> {
        self.run_statement(async { Ok(self.session.get_client().batch_execute(sql).await?) }).await
    }

    async fn query_rows(&self, sql: &str) -> Result<Vec<Row>, FetchError> {
        self.run_statement(async { Ok(self.start_statement(sql).await?.1.try_collect().await?) })
            .await
    }

    /// Binds the query's parameters as text. The server converts each once, so the planner knows its value.
    async fn start_statement(&self, sql: &str) -> Result<(Statement, RowStream), Error> {
        let SetQuery { plan, parameters, .. } = &self.query;
        let client = self.session.get_client();
        // Gives a type to the parameters that the filter does not use.
        let declarations = join(0..parameters.len(), |index| self.get_parameter_sql(index));
        let sql = match sql.strip_prefix("WITH") {
            Some(rest) => format!("WITH parameters AS (SELECT {declarations}), {rest}"),
            None => format!("WITH parameters AS (SELECT {declarations}) {sql}"),
        };
        let statement = client.prepare(&sql).await?;
        let values = plan.parameters.iter().zip(parameters.iter());
        let values = values.map(|(item, value)| {
            TextValue(value.to_postgres_text(&item.value_type.strip_modifier()))
        });
        let rows = client.query_raw(&statement, Vec::from_iter(values)).await?;
        Ok((statement, rows))
    }

    /// A change of primary or a lost connection ends `statement`.
    async fn run_statement<T>(
        &self,
        statement: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, FetchError> {
        let mut primary = self.primary.clone();
        let result = tokio::select! {
            result = run_with_timeout("a scan", TIMEOUT + CONTROL_TIMEOUT, statement) => result,
            error = self.scheduler.monitor.wait_until_lost(&self.session) => Err(error),
            _ = primary.changed() => Err(Error::Interrupted("the node has reconnected to the database".into())),
        };
        match result.map_err(|error| self.session.explain_error(error)) {
            Err(Error::ResultTooLarge) => Err(FetchError::Query(format!(
                "one of its rows has more than {ROW_SIZE_MAX} bytes"
            ))),
            result => classify_result(result),
        }
    }

    fn get_table(&self) -> &Table {
        &self.query.plan.sources[0].table
    }

    fn get_filter_sql(&self) -> String {
        create_filter_sql(&self.query.plan, 0, Vec::new(), self)
    }

    fn get_source_sql(&self) -> String {
        format!("FROM {} AS t WHERE {}", self.get_table().name.to_sql(), self.get_filter_sql())
    }
}

/// A parameter of any type in PostgreSQL's text format.
#[derive(Debug)]
struct TextValue(Option<String>);

impl ToSql for TextValue {
    fn to_sql(
        &self,
        _: &Type,
        output: &mut bytes::BytesMut,
    ) -> Result<IsNull, Box<dyn std::error::Error + Sync + Send>> {
        self.0.to_sql(&Type::TEXT, output)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}
