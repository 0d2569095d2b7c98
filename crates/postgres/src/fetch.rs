//! Runs a [`FetchRequest`] as one statement, which also returns its snapshot.

pub(crate) mod attachments;
pub(crate) mod batches;
mod key_scans;

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::TryStreamExt;
use muster_plan::{
    Column, ColumnRef, Expr, Function, QueryPlan, SqlNames, Table, Type, Value, quote_identifier,
    quote_literal,
};
use muster_stream::{
    FetchError, FetchLimits, FetchPriority, FetchRequest, FetchResult, Owner, Snapshot,
};
use tokio::sync::watch;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{self as postgres_types, FromSql, Kind};
use tokio_postgres::{Row, Statement};

use self::batches::Slot;
use self::key_scans::KeyScan;
use crate::adaptation::Adaptations;
use crate::error::Error;
use crate::pool::{CONNECTION_CHECK_SQL, DatabaseSession};
use crate::scheduler::{Class, Lease, Pool, Request, Scheduler};
use crate::schema::{RECORD_SQL, TableFacts, check_calls, check_generated_columns, check_policies};
use crate::sql::{has_sql_expression, has_user_collation, join};

const STATEMENT_TIMEOUT: Duration = Duration::from_secs(300);
/// A fetch gives its connection back instead of waiting for a locked table. With `row_security`
/// off, a statement that a policy would filter fails instead.
const SETTINGS: &str = "SET lock_timeout = '10ms'; SET row_security = off";
/// A fetch that returns rows at this rate is not slow. A row usually takes a hundredth of it.
const ROW_TIME_SLICE: Duration = Duration::from_micros(250);
/// A larger result counts as slow, so only a few are in memory at a time.
const SMALL_RESULT_BYTES_MAX: usize = 12 << 20;

pub(crate) struct Fetcher {
    pool: Pool,
    adaptations: watch::Receiver<Arc<Adaptations>>,
}

impl Fetcher {
    pub fn new(scheduler: &Arc<Scheduler>, adaptations: watch::Receiver<Arc<Adaptations>>) -> Self {
        let settings = format!("{SETTINGS}; {CONNECTION_CHECK_SQL}");
        Self { pool: scheduler.create_pool(Class::Read, STATEMENT_TIMEOUT, &settings), adaptations }
    }

    pub async fn fetch(
        &self,
        request: FetchRequest,
        owner: Option<&Owner>,
        slot: Option<Slot>,
    ) -> Result<FetchResult, FetchError> {
        let adaptations = self.adaptations.borrow().clone();
        let FetchLimits { scheduling_class, priority, .. } = request.limits;
        let is_foreground = priority == FetchPriority::Update;
        let operation = async move |session: &mut DatabaseSession, lease: &Lease| {
            let statement = run_request(session, &request, &adaptations, lease);
            match slot {
                Some(slot) => slot.run_statement(statement).await,
                None => statement.await,
            }
        };
        flatten_result(
            self.pool
                .run_statement(Request { scheduling_class, owner, is_foreground }, operation)
                .await,
        )
    }

    /// Runs the re-executed query of `request`. It also returns the time that PostgreSQL has spent on that.
    pub async fn reexecute(
        &self,
        request: FetchRequest,
        owner: &Owner,
    ) -> (Result<FetchResult, FetchError>, Duration) {
        let (adaptations, duration) = (self.adaptations.borrow().clone(), OnceLock::new());
        let FetchLimits { scheduling_class, priority, .. } = request.limits;
        let is_foreground = priority == FetchPriority::Update;
        let (pool, own_duration) = (&self.pool, &duration);
        let operation = async move |session: &mut DatabaseSession, _: &Lease| {
            let process_id = session.process_id;
            let run = crate::reexecution::run_reexecution(session, &request, &adaptations, pool);
            let (result, duration) = pool.measure_execution(process_id, run).await;
            own_duration.get_or_init(|| duration);
            result
        };
        let request = Request { scheduling_class, owner: Some(owner), is_foreground };
        let result = flatten_result(self.pool.run_statement(request, operation).await);
        (result, duration.into_inner().unwrap_or_default())
    }
}

/// The outer error is one that is not about the query: of the connection, or a cancellation.
pub(crate) type PoolResult<T = FetchResult> = Result<Result<T, FetchError>, Error>;

pub(crate) fn flatten_result<T>(result: PoolResult<T>) -> Result<T, FetchError> {
    result.map_err(|error| match error {
        Error::Preempted => FetchError::Preempted,
        Error::Panicked => FetchError::Query(error.to_string()),
        // The statement's timeout, which says nothing about the table's other queries.
        _ if error.get_code() == Some(&SqlState::QUERY_CANCELED) => FetchError::Preempted,
        _ => FetchError::Transient(error.to_string()),
    })?
}

async fn run_request(
    session: &mut DatabaseSession,
    request: &FetchRequest,
    adaptations: &Adaptations,
    lease: &Lease,
) -> PoolResult {
    if request.slices.is_empty() {
        let snapshot = take_snapshot(session).await?;
        return Ok(Ok(FetchResult { epoch: session.epoch, snapshot, slices: Vec::new() }));
    }
    session.set_row_size_max(request.limits.byte_count_max);
    let key_scan = KeyScan::new(request);
    let (sql, mut arrays) = create_statement(request, key_scan.as_ref());
    let table = adaptations.get_table(&request.plan.sources[request.source].table.name);
    arrays.push(vec![table.map(|(version, _)| version.clone())]);
    let statement = (&*sql, &*arrays, key_scan.as_ref());
    let mut result = read_slices(session, request, adaptations, statement, lease).await;
    // Both failures precede the first row, and one change of the schema can cause both.
    for _ in 0..2 {
        match &result {
            Err(Error::UnrecordedTable(_)) => {
                session.get_client().batch_execute(RECORD_SQL).await?;
            }
            // A column's type has changed since the statement was prepared.
            Err(error) if error.get_code() == Some(&SqlState::FEATURE_NOT_SUPPORTED) => {}
            _ => break,
        }
        session.discard_statement(&sql);
        result = read_slices(session, request, adaptations, statement, lease).await;
    }
    finish_statement(session, result)
}

pub(crate) fn finish_statement<T>(
    session: &mut DatabaseSession,
    result: Result<T, Error>,
) -> PoolResult<T> {
    let result = result.map_err(|error| session.explain_error(error));
    if let Err(Error::Preempted | Error::ResultTooLarge) = result {
        session.is_reusable = false;
    }
    match result {
        Err(error @ Error::Preempted) => Err(error),
        Err(error) if error.get_code() == Some(&SqlState::QUERY_CANCELED) => Err(error),
        result => Ok(classify_result(result)),
    }
}

/// Fails if a fetch may not hold `row_count` rows of `byte_count` bytes.
fn check_result_size(
    request: &FetchRequest,
    lease: &Lease,
    row_count: u32,
    byte_count: usize,
) -> Result<(), Error> {
    lease.set_time_slice(ROW_TIME_SLICE * row_count);
    if byte_count > request.limits.byte_count_max {
        Err(Error::ResultTooLarge)
    } else if byte_count > SMALL_RESULT_BYTES_MAX && !lease.try_extend() {
        Err(Error::Preempted)
    } else {
        Ok(())
    }
}

/// At least half of the row's memory, and about what a view needs for it.
pub(crate) fn estimate_row_size(values: &[Value]) -> usize {
    values.iter().map(|value| value.estimate_size() - size_of::<Value>() / 2).sum()
}

pub(crate) fn classify_result<T>(result: Result<T, Error>) -> Result<T, FetchError> {
    /// Connection, rollback, resources, locks and intervention, and system errors.
    const TRANSIENT_CLASSES: [&str; 6] = ["08", "40", "53", "55", "57", "58"];
    result.map_err(|error| {
        match error {
            Error::OutdatedPlan => return FetchError::Outdated,
            Error::ResultTooLarge => return FetchError::TooLarge,
            _ => {}
        }
        let is_transient = match error.get_code() {
            Some(state) => TRANSIENT_CLASSES.iter().any(|class| state.code().starts_with(class)),
            None => !matches!(error, Error::UnsupportedTable { .. } | Error::QueryFailed(_)),
        };
        match is_transient {
            true => FetchError::Transient(error.to_string()),
            false => FetchError::Query(error.to_redacted_string()),
        }
    })
}

pub(crate) async fn take_snapshot(session: &mut DatabaseSession) -> Result<Snapshot, Error> {
    let statement = session.prepare("SELECT pg_current_snapshot()::text").await?;
    parse_snapshot(session.get_client().query_one(&statement, &[]).await?.get(0))
}

/// Parses `xmin:xmax:xid,xid`, whose numbers have 64 bits.
pub(crate) fn parse_snapshot(text: &str) -> Result<Snapshot, Error> {
    let xids: Result<Vec<u32>, _> = (text.split([':', ',']).skip(1))
        .filter(|number| !number.is_empty())
        .map(|number| number.parse::<u64>().map(|xid| xid as u32))
        .collect();
    match xids.as_deref() {
        Ok([xmax, in_progress @ ..]) => {
            Ok(Snapshot { xmax: *xmax, in_progress: in_progress.to_vec() })
        }
        _ => Err(Error::Interrupted(format!("invalid snapshot {text:?}"))),
    }
}

struct Names<'a>(&'a Table);

impl SqlNames for Names<'_> {
    fn qualifies_built_ins(&self) -> bool {
        true
    }

    fn get_column_sql(&self, column: ColumnRef) -> String {
        format!("t.{}", quote_identifier(&self.0.columns[column.column].name))
    }

    fn get_parameter_sql(&self, index: usize) -> String {
        format!("s.p{index}")
    }

    fn get_exists_sql(&self, _source: usize) -> String {
        unreachable!("a source's filter and sort keys contain no subquery")
    }
}

/// Returns the SQL and its parameters, which are text arrays. The caller adds one whose element is
/// the table's known version.
fn create_statement(
    request: &FetchRequest,
    key_scan: Option<&KeyScan>,
) -> (String, Vec<Vec<Option<String>>>) {
    let table = &request.plan.sources[request.source].table;
    let (query, arrays) =
        key_scan.map_or_else(|| create_slice_query(request), KeyScan::create_query);
    let sql = format!(
        "SELECT 0::bigint, pg_current_snapshot()::text, \
                muster.get_table_facts({schema}, {name}, (${version}::text[])[1]), {nulls} \
         UNION ALL {query}",
        schema = quote_literal(&table.name.schema),
        name = quote_literal(&table.name.name),
        version = arrays.len() + 1,
        nulls = join(&table.columns, |_| "NULL".to_owned()),
    );
    (sql, arrays)
}

/// Returns the query of the rows, each after its slice's number and two NULLs, and its parameters: a
/// text array per input, with one element per slice.
fn create_slice_query(request: &FetchRequest) -> (String, Vec<Vec<Option<String>>>) {
    let source = &request.plan.sources[request.source];
    let table = &source.table;
    let names = Names(table);
    let get_column_sql = |column| names.get_column_sql(ColumnRef { source: 0, column });
    let slices = || request.slices.iter();

    // The first input is a placeholder, so that a query without any other has one row per slice.
    let mut arrays = vec![vec![None; request.slices.len()]];
    let mut inputs = vec!["u.number".to_owned()];
    let mut add_input = |name: String, value_type: &Type, values: Vec<&Value>| {
        inputs.push(format!("u.a{}::{} AS {name}", arrays.len(), value_type.to_sql()));
        arrays.push(values.iter().map(|value| value.to_postgres_text(value_type)).collect());
    };
    for (index, parameter) in request.plan.parameters.iter().enumerate() {
        let values = slices().map(|slice| &slice.parameters[index]).collect();
        add_input(format!("p{index}"), &parameter.value_type.strip_modifier(), values);
    }
    let mut conditions = Vec::new();
    for (index, &column) in request.lookup_columns.iter().enumerate() {
        let value_type = match table.columns[column].value_type.strip_modifier() {
            // The value may come from a wider column.
            Type::Int2 | Type::Int4 => Type::Int8,
            Type::Float4 => Type::Float8,
            value_type => value_type,
        };
        let values = slices().map(|slice| &slice.lookup_values[index]).collect();
        add_input(format!("k{index}"), &value_type, values);
        conditions.push(format!("{} OPERATOR(pg_catalog.=) s.k{index}", get_column_sql(column)));
    }

    let columns = join(0..table.columns.len(), get_column_sql);
    let filter = create_filter_sql(&request.plan, request.source, conditions, &names);
    let mut lookup = format!("SELECT {columns} FROM {} AS t WHERE {filter}", table.name.to_sql());
    if !request.order.is_empty() {
        lookup += " ORDER BY ";
        lookup += &join(&request.order, |key| {
            key.to_sql(&format_expr(
                &request.plan,
                request.source,
                &request.plan.fields[key.index].expr,
                &names,
            ))
        });
    }
    if let Some(row_limit) = request.row_limit {
        lookup += &format!(" LIMIT {row_limit}");
    }

    // OFFSET 0 keeps the planner from merging the subqueries: each input is cast once per slice,
    // and each slice is one index lookup whatever the number of slices.
    let sql = format!(
        "SELECT s.number, NULL, NULL, r.* \
         FROM (SELECT {inputs} FROM {array_parameters} \
               WITH ORDINALITY AS u ({array_names}, number) OFFSET 0) AS s, \
              LATERAL ({lookup} OFFSET 0) AS r",
        inputs = inputs.join(", "),
        array_parameters = muster_plan::format_unnested_arrays(arrays.len()),
        array_names = join(0..arrays.len(), |index| format!("a{index}")),
    );
    (sql, arrays)
}

/// Reads a generated column of the table `t` in place of its expression, so that its index applies.
fn format_expr(plan: &QueryPlan, source: usize, expr: &Expr, names: &impl SqlNames) -> String {
    let columns = plan.generated_columns.iter().filter(|column| {
        column.source == source && matches!(column.expr, Expr::Sql(_) | Expr::Call { .. })
    });
    columns.fold(expr.to_sql(names), |sql, item| {
        sql.replace(&item.expr.to_sql(names), &format!("t.{}", quote_identifier(&item.name)))
    })
}

/// The conjunction of `conditions`, which cannot fail, and the filter of `source`.
pub(crate) fn create_filter_sql(
    plan: &QueryPlan,
    source: usize,
    mut conditions: Vec<String>,
    names: &impl SqlNames,
) -> String {
    let (fallible, infallible): (Vec<_>, Vec<_>) =
        plan.sources[source].filter.iter().partition(|item| plan.can_fail(item));
    conditions.extend(infallible.iter().map(|item| format_expr(plan, source, item, names)));
    if conditions.is_empty() {
        conditions.push("true".to_owned());
    }
    // PostgreSQL may evaluate conjuncts in any order, and an error would tell a device about a row
    // that the other conjuncts exclude.
    let mut guard = conditions.join(" AND ");
    for condition in fallible {
        guard =
            format!("CASE WHEN {guard} THEN {} END", format_expr(plan, source, condition, names));
        conditions.push(guard.clone());
    }
    conditions.extend(list_pattern_checks(plan, names));
    conditions.join(" AND ")
}

/// Conditions that fail if a LIKE pattern ends with its escape character, and are true otherwise.
/// PostgreSQL reports that only for a text that matches the rest, which would reveal the text.
fn list_pattern_checks(plan: &QueryPlan, names: &impl SqlNames) -> Vec<String> {
    let mut checks = Vec::new();
    for conjunct in
        plan.sources.iter().flat_map(|source| source.filter.iter().chain(&source.residual))
    {
        conjunct.visit(&mut |expr| {
            if let Expr::Call { function: Function::Like | Function::ILike, arguments, .. } = expr
                && !arguments[1].has_column()
            {
                let pattern = format!("({} COLLATE \"C\")", arguments[1].to_sql(names));
                checks.push(format!(
                    r"(pg_catalog.regexp_replace({pattern}, '\\(.)', '\1', 'g') LIKE {pattern}) IS NOT FALSE"
                ));
            }
        });
    }
    checks
}

async fn read_slices(
    session: &mut DatabaseSession,
    request: &FetchRequest,
    adaptations: &Adaptations,
    (sql, arrays, key_scan): (&str, &[Vec<Option<String>>], Option<&KeyScan<'_>>),
    lease: &Lease,
) -> Result<FetchResult, Error> {
    let table = &request.plan.sources[request.source].table;
    let statement = match has_sql_expression(&request.plan) || has_user_collation(&request.plan) {
        true => session.prepare_uncached(sql).await?,
        false => session.prepare(sql).await?,
    };
    let mut rows = std::pin::pin!(session.get_client().query_raw(&statement, arrays).await?);
    let header = rows.try_next().await?.expect("the statement has a header row");
    let snapshot = parse_snapshot(header.get(1))?;
    check_table(adaptations, &request.plan, request.source, header.get(2))?;
    let decoder = RowDecoder::new(table, 0..table.columns.len(), &statement)
        .inspect_err(|_| session.discard_statement(sql))?;
    let mut slices = vec![Vec::new(); request.slices.len()];
    let (mut row_count, mut byte_count) = (0, 0);
    while let Some(row) = rows.try_next().await? {
        let values = decoder.decode_row(&row)?;
        let size = estimate_row_size(&values);
        let indexes = match key_scan {
            Some(key_scan) => key_scan.find_slices(&values),
            None => &[row.get::<_, i64>(0) as usize - 1],
        };
        (row_count, byte_count) = (row_count + 1, byte_count + size * indexes.len());
        check_result_size(request, lease, row_count, byte_count)?;
        for (&index, values) in indexes.iter().zip(std::iter::repeat_n(values, indexes.len())) {
            if request.row_limit.is_none_or(|row_limit| slices[index].len() < row_limit) {
                slices[index].push(values);
            }
        }
    }
    check_calls(session.get_client(), &request.plan).await?;
    session.reset_search_path().await?;
    // It comes last, so that it sees every change that the snapshot sees.
    check_generated_columns(session.get_client(), &request.plan, request.source).await?;
    check_policies(session.get_client(), &request.plan, request.source, adaptations).await?;
    Ok(FetchResult { epoch: session.epoch, snapshot, slices })
}

/// Fails if PostgreSQL refuses the statement that fetches `source` of `plan`, or its columns have other types.
pub(crate) async fn check_statement(
    client: &tokio_postgres::Client,
    plan: &Arc<QueryPlan>,
    source: usize,
) -> Result<(), Error> {
    let request = FetchRequest {
        id: 0,
        plan: plan.clone(),
        source,
        lookup_columns: Vec::new(),
        order: Vec::new(),
        row_limit: None,
        limits: FetchLimits::default(),
        slices: Vec::new(),
    };
    let statement = client.prepare(&create_statement(&request, None).0).await?;
    let table = &plan.sources[source].table;
    RowDecoder::new(table, 0..table.columns.len(), &statement).map(drop)
}

/// Checks `source` of `plan` against `facts`, a result of `muster.get_table_facts`.
pub(crate) fn check_table(
    adaptations: &Adaptations,
    plan: &QueryPlan,
    source: usize,
    facts: Option<&str>,
) -> Result<(), Error> {
    let table = &plan.sources[source].table;
    let facts: Cow<TableFacts> = match (facts, adaptations.get_table(&table.name)) {
        (None, _) => return Err(create_table_error(table, "not deployed".into())),
        (Some("unrecorded"), _) => return Err(Error::UnrecordedTable(table.name.to_string())),
        (Some("known"), Some((_, facts))) => Cow::Borrowed(facts),
        (Some(json), _) => serde_json::from_str(json).map_err(|error| {
            create_table_error(table, format!("its facts are malformed: {error}"))
        })?,
    };
    adaptations.check_plan(plan, source, &facts)
}

fn create_table_error(table: &Table, problem: String) -> Error {
    Error::UnsupportedTable { table: table.name.to_string(), problem }
}

/// Decodes the last columns of a statement's rows, which are columns of one table.
pub(crate) struct RowDecoder<'a> {
    table: &'a Table,
    columns: Vec<(&'a Column, Type)>,
}

impl<'a> RowDecoder<'a> {
    /// `columns` are indexes into those of `table`.
    pub fn new(
        table: &'a Table,
        columns: impl ExactSizeIterator<Item = usize>,
        statement: &Statement,
    ) -> Result<Self, Error> {
        let results = &statement.columns()[statement.columns().len() - columns.len()..];
        let columns =
            columns.map(|index| &table.columns[index]).zip(results).map(|(column, result)| {
                let value_type = get_decoding_type(column, result.type_());
                Ok((column, value_type.map_err(|problem| create_table_error(table, problem))?))
            });
        Ok(Self { table, columns: columns.collect::<Result<_, Error>>()? })
    }

    pub fn decode_row(&self, row: &Row) -> Result<Vec<Value>, Error> {
        let mut values = Vec::with_capacity(self.columns.len());
        for (index, (column, value_type)) in (row.len() - self.columns.len()..).zip(&self.columns) {
            values.push(match row.get(index) {
                None => Value::Null,
                Some(Binary(bytes)) => {
                    Value::from_postgres_binary(value_type, bytes).map_err(|error| {
                        create_table_error(self.table, format!("column {}: {error}", column.name))
                    })?
                }
            });
        }
        Ok(values)
    }
}

/// The type of `column`'s values in a result, which must still be the one that the plan expects,
/// apart from its modifier and an integer's width.
fn get_decoding_type(column: &Column, actual: &postgres_types::Type) -> Result<Type, String> {
    fn resolve(expected: &Type, actual: &postgres_types::Type) -> Option<Type> {
        match (expected, actual.kind()) {
            (_, Kind::Domain(base)) => resolve(expected, base),
            (Type::Other(other), _) => {
                (*other.name.name == *actual.name()).then(|| expected.clone())
            }
            (Type::Enum(_), Kind::Enum(_)) => Some(expected.clone()),
            (Type::Array(expected), Kind::Array(actual)) => {
                Some(Type::Array(Arc::new(resolve(expected, actual)?)))
            }
            _ => Type::from_oid(actual.oid(), -1).filter(|actual| {
                *actual == expected.strip_modifier()
                    || (actual.is_integer() && expected.is_integer())
            }),
        }
    }
    resolve(&column.value_type, actual).ok_or_else(|| {
        format!(
            "column {} has type {actual}, but the query was compiled for {}",
            column.name,
            column.value_type.to_sql()
        )
    })
}

/// A value of any type in PostgreSQL's binary format.
pub(crate) struct Binary<'a>(pub &'a [u8]);

impl<'a> FromSql<'a> for Binary<'a> {
    fn from_sql(
        _: &postgres_types::Type,
        bytes: &'a [u8],
    ) -> Result<Self, Box<dyn std::error::Error + Sync + Send>> {
        Ok(Self(bytes))
    }

    fn accepts(_: &postgres_types::Type) -> bool {
        true
    }
}
