//! Has PostgreSQL evaluate the operations that the node cannot.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::TryStreamExt;
use futures_util::future::try_join_all;
use muster_plan::{Operation, Type, Value};
use muster_stream::{EvaluationRequest, FetchError, Owner, SchedulingClass};
use tokio_postgres::types::{IsNull, ToSql, Type as PostgresType, to_sql_checked};

use crate::error::Error;
use crate::fetch::{Binary, finish_statement, flatten_result};
use crate::pool::{CONNECTION_CHECK_SQL, DatabaseSession};
use crate::scheduler::{Class, Lease, Pool, Request, Scheduler};
use crate::sql::is_user_collation;

const STATEMENT_TIMEOUT: Duration = Duration::from_secs(300);
/// An evaluation at this rate is not slow.
const ROW_TIME_SLICE: Duration = Duration::from_micros(100);
const PIPELINE_LENGTH: usize = 256;

pub(super) struct Evaluator {
    pool: Pool,
}

impl Evaluator {
    pub fn new(scheduler: &Arc<Scheduler>) -> Self {
        Self { pool: scheduler.create_pool(Class::Read, STATEMENT_TIMEOUT, CONNECTION_CHECK_SQL) }
    }

    pub async fn evaluate(
        &self,
        request: EvaluationRequest,
        scheduling_class: SchedulingClass,
        owner: Option<&Owner>,
    ) -> Result<Vec<Value>, FetchError> {
        let operation = async move |session: &mut DatabaseSession, lease: &Lease| {
            lease.set_time_slice(ROW_TIME_SLICE * request.rows.len() as u32);
            let result = run_request(session, &request).await;
            // The rest of a pipeline would still run.
            session.is_reusable &= result.is_ok() || request.operation.to_row_sql().is_none();
            finish_statement(session, result)
        };
        // Its rows have been fetched, or have changed in a view that a device shows.
        let request = Request { scheduling_class, owner, is_foreground: true };
        flatten_result(self.pool.run_statement(request, operation).await)
    }
}

/// If the operation catches errors, this halves the rows of a failed statement until one remains.
async fn run_request(
    session: &mut DatabaseSession,
    EvaluationRequest { operation, rows, .. }: &EvaluationRequest,
) -> Result<Vec<Value>, Error> {
    /// Invalid values, the constraints of domains, and what functions and extensions raise.
    const ROW_ERROR_PREFIXES: [&str; 8] = ["22", "23", "2F", "38", "42601", "54", "P0", "XX000"];
    let is_caught = |error: &Error| {
        matches!(**operation, Operation::Evaluate { catches_errors: true, .. })
            && error.get_code().is_some_and(|code| {
                ROW_ERROR_PREFIXES.iter().any(|prefix| code.code().starts_with(prefix))
            })
    };
    let (mut results, mut batches) = (Vec::with_capacity(rows.len()), vec![rows.as_slice()]);
    while let Some(batch) = batches.pop() {
        match run_statement(session, operation, batch).await {
            Err(error) if is_caught(&error) && batch.len() == 1 => results.push(Value::Unknown),
            Err(error) if is_caught(&error) && batch.len() > 1 => {
                let (first, second) = batch.split_at(batch.len() / 2);
                batches.extend([second, first]);
            }
            result => results.extend(result?),
        }
    }
    Ok(results)
}

async fn run_statement(
    session: &mut DatabaseSession,
    operation: &Operation,
    rows: &[Vec<Value>],
) -> Result<Vec<Value>, Error> {
    if let Some(sql) = operation.to_row_sql() {
        return run_row_statements(session, &sql, operation, rows).await;
    }
    let arrays = operation.get_operand_types().iter().enumerate().map(|(index, value_type)| {
        rows.iter().map(|row| row[index].to_postgres_text(value_type)).collect::<Vec<_>>()
    });
    let arrays: Vec<_> = arrays.collect();
    let statement = match operation {
        Operation::Rank(rank) if !is_user_collation(rank) => {
            session.prepare(&operation.to_sql()).await?
        }
        _ => session.prepare_uncached(&operation.to_sql()).await?,
    };
    let mut stream = std::pin::pin!(session.get_client().query_raw(&statement, arrays).await?);
    let mut results = vec![Value::Null; rows.len()];
    while let Some(row) = stream.try_next().await? {
        results[row.get::<_, i64>(0) as usize - 1] = decode_result(operation, row.get(1))?;
    }
    Ok(results)
}

/// Runs `sql` once per row, in a pipeline.
async fn run_row_statements(
    session: &mut DatabaseSession,
    sql: &str,
    operation: &Operation,
    rows: &[Vec<Value>],
) -> Result<Vec<Value>, Error> {
    let statement = session.prepare_uncached(sql).await?;
    let mut results = Vec::with_capacity(rows.len());
    for chunk in rows.chunks(PIPELINE_LENGTH) {
        let mut queries = Vec::new();
        for row in chunk {
            let operands =
                Vec::from_iter(row.iter().zip(operation.get_operand_types()).map(Operand::new));
            let (client, statement) = (session.get_client(), &statement);
            queries.push(async move {
                client.query_raw(statement, operands).await?.try_collect::<Vec<_>>().await
            });
        }
        for row in try_join_all(queries).await?.iter().flatten() {
            results.push(decode_result(operation, row.get(0))?);
        }
    }
    Ok(results)
}

fn decode_result(operation: &Operation, result: Option<Binary>) -> Result<Value, Error> {
    let Some(Binary(bytes)) = result else { return Ok(Value::Null) };
    // Such as an array of two dimensions, which another attempt would return again.
    Value::from_postgres_binary(operation.get_result_type(), bytes).or_else(|error| match operation
    {
        Operation::Evaluate { catches_errors: true, .. } => Ok(Value::Unknown),
        _ => Err(Error::QueryFailed(format!("the result of an expression: {error}"))),
    })
}

/// A parameter of [`Operation::to_row_sql`], in binary format.
#[derive(Debug)]
struct Operand(Option<Vec<u8>>);

impl Operand {
    fn new((value, value_type): (&Value, &Type)) -> Self {
        Self(match value {
            Value::Bytes(bytes) if value_type.is_opaque() => Some(bytes.to_vec()),
            _ => value.to_postgres_text(value_type).map(String::into_bytes),
        })
    }
}

impl ToSql for Operand {
    fn to_sql(
        &self,
        _: &PostgresType,
        output: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn std::error::Error + Sync + Send>> {
        self.0.to_sql(&PostgresType::BYTEA, output)
    }

    fn accepts(_: &PostgresType) -> bool {
        true
    }

    to_sql_checked!();
}
