//! Runs the statement of a re-executed query in one snapshot, and checks what its plan relies on.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures_util::TryStreamExt;
use muster_catalog::{Dependencies, ExecutableQuery};
use muster_plan::{JsonObject, QueryPlan, Type, Value, format_json, parse_payload};
use muster_stream::{FetchRequest, FetchResult, Snapshot};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type as PostgresType;
use tokio_postgres::{Client, Statement};

use crate::adaptation::Adaptations;
use crate::error::Error;
use crate::fetch::{Binary, PoolResult, estimate_row_size, finish_statement, parse_snapshot};
use crate::pool::DatabaseSession;
use crate::scheduler::Pool;
use crate::schema::{RECORD_SQL, TableFacts};

const STATEMENT_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_TIMEOUT: Duration = Duration::from_millis(10);
/// A paused node must not keep the transaction's locks. Under that name, any node also ends it if DDL waits for it.
const BEGIN_SQL: &str =
    "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL application_name = muster_scan;
    SET LOCAL idle_in_transaction_session_timeout = '10s'";
const HEADER_SQL: &str = "
    SELECT pg_current_snapshot()::text,
           ARRAY(SELECT muster.get_table_facts(schema_name, table_name, version) FROM unnest($1, $2, $3) AS tables (schema_name, table_name, version)),
           (SELECT max(deployment)::bigint FROM muster.catalogs)";
const SETTINGS_SQL: &str = "SELECT count(pg_catalog.set_config(name, value, true)) FROM unnest($1, $2) AS settings (name, value)";
/// The classes of the errors that no row causes: connection, transaction state, rollback, resources, locks, intervention, and system errors.
const ROWLESS_ERROR_CLASSES: [&str; 7] = ["08", "25", "40", "53", "55", "57", "58"];
const COUNTERS_SQL: &str = "SELECT muster.read_access_counters()::text";
/// A table that the transaction has read, and that is not among the names `$1`. The rollback of a subtransaction releases
/// its locks, so a table also counts if it was scanned since [`COUNTERS_SQL`] has returned `$2`.
const UNLISTED_TABLE_SQL: &str = "
    SELECT c.oid::regclass::text FROM (
        SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()
        UNION ALL SELECT table_id FROM muster.list_accesses($2::jsonb) WHERE $2 IS NOT NULL
    ) AS reads JOIN pg_class AS c ON c.oid = relation
    WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'f', 'm') AND relnamespace <> 'muster'::regnamespace
      AND coalesce(pg_partition_root(c.oid), c.oid) <> ALL ($1::regclass[]) LIMIT 1";

/// `request` has one slice, and the plan of a re-executed query.
pub(crate) async fn run_reexecution(
    session: &mut DatabaseSession,
    request: &FetchRequest,
    adaptations: &Adaptations,
    pool: &Pool,
) -> PoolResult {
    session.set_row_size_max(request.limits.byte_count_max);
    session.reset_search_path().await?;
    // A function's handler could catch a lock timeout and return another result, so the node ends such a wait.
    let has_hidden_reads =
        adaptations.get_executable(&request.plan).is_ok_and(|item| item.has_hidden_reads);
    let cancellation = pool.cancel_next_lock_wait(session.process_id, LOCK_TIMEOUT);
    let run = async {
        let mut result = run_transaction(session, request, adaptations, false).await;
        if let Err(Error::UnrecordedTable(_)) = result {
            session.get_client().batch_execute(RECORD_SQL).await?;
            result = run_transaction(session, request, adaptations, false).await;
        }
        let code = result.as_ref().err().and_then(Error::get_code);
        let Some(code) = code.filter(|code| !ROWLESS_ERROR_CLASSES.contains(&&code.code()[..2]))
        else {
            return result;
        };
        let executable = adaptations.get_executable(&request.plan)?;
        // The nodes' role must not supply a privilege that the query's role lacks.
        let is_denied =
            executable.is_prefiltered_without_role && *code == SqlState::INSUFFICIENT_PRIVILEGE;
        if is_denied || executable.prefiltered_sql.is_none() {
            return result;
        }
        run_transaction(session, request, adaptations, true).await
    };
    let result = tokio::select! {
        result = run => result,
        () = cancellation, if has_hidden_reads => Err(Error::Preempted),
    };
    match result {
        Err(error) if error.get_code() == Some(&SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT) => {
            Err(error)
        }
        result => finish_statement(session, result),
    }
}

/// The statement runs only if its definitions are the checked ones. PostgreSQL reads the latest definitions and not
/// those of the snapshot, so its result or error counts only if none has changed from the snapshot to its end.
async fn run_transaction(
    session: &mut DatabaseSession,
    request: &FetchRequest,
    adaptations: &Adaptations,
    is_prefiltered: bool,
) -> Result<FetchResult, Error> {
    let facts_statement = session.prepare(Dependencies::get_facts_sql()).await?;
    let version_statement = session.prepare(Dependencies::get_version_sql()).await?;
    let (plan, client, started_at) = (&request.plan, session.get_client(), Instant::now());
    let executable = adaptations.get_executable(plan)?;
    let read_version = async || {
        Ok::<_, Error>(executable.dependencies.read_version(client, &version_statement).await?)
    };
    let begin_sql =
        format!("{BEGIN_SQL}; SET LOCAL statement_timeout = {}", STATEMENT_TIMEOUT.as_millis());
    let mut checked_version = None;
    let run = async {
        let (_, snapshot, version, _) = tokio::try_join!(
            biased;
            async { Ok(client.batch_execute(&begin_sql).await?) },
            take_checked_snapshot(client, plan, adaptations),
            read_version(),
            check_dependencies(client, executable, &facts_statement),
        )?;
        checked_version = Some(version);
        let counters: Option<String> = match executable.has_declared_call {
            Some(true) => client.query_typed_one(COUNTERS_SQL, &[]).await?.get(0),
            _ => None,
        };
        let has_role = !(is_prefiltered && executable.is_prefiltered_without_role);
        let settings = list_settings(plan, executable, &request.slices[0].parameters, has_role);
        let arguments = [
            (&settings.0 as _, PostgresType::TEXT_ARRAY),
            (&settings.1 as _, PostgresType::TEXT_ARRAY),
        ];
        client.query_typed(SETTINGS_SQL, &arguments).await?;
        let rows = read_rows(client, request, executable, is_prefiltered).await?;
        check_hidden_reads(client, plan, executable, counters).await?;
        Ok(FetchResult { epoch: session.epoch, snapshot, slices: vec![rows] })
    };
    let result: Result<_, Error> = run.await;
    if !matches!(result, Err(Error::ResultTooLarge)) {
        let rollback = async { Ok(client.batch_execute("ROLLBACK").await?) };
        let (_, version) = tokio::try_join!(biased; rollback, read_version())?;
        if checked_version.is_some_and(|checked_version| checked_version != version) {
            return Err(Error::Interrupted("a definition has changed during the query".into()));
        }
    }
    match result {
        Err(error)
            if error.get_code() == Some(&SqlState::QUERY_CANCELED)
                && started_at.elapsed() >= STATEMENT_TIMEOUT =>
        {
            Err(Error::QueryFailed(format!(
                "PostgreSQL took more than {STATEMENT_TIMEOUT:?} to run it; add an index or a filter"
            )))
        }
        result => result,
    }
}

/// The checks of a run, without the run. `client` must be in a transaction.
pub(crate) async fn check_reexecution(
    client: &Client,
    plan: &QueryPlan,
    adaptations: &Adaptations,
) -> Result<(), Error> {
    let executable = adaptations.get_executable(plan)?;
    take_checked_snapshot(client, plan, adaptations).await?;
    client
        .prepare_typed(&executable.sql, &vec![PostgresType::TEXT; executable.parameter_count])
        .await?;
    check_dependencies(client, executable, &client.prepare(Dependencies::get_facts_sql()).await?)
        .await
}

/// Fails unless the change stream covers every table of `plan`.
async fn take_checked_snapshot(
    client: &Client,
    plan: &QueryPlan,
    adaptations: &Adaptations,
) -> Result<Snapshot, Error> {
    let tables = BTreeSet::from_iter(plan.iter_read_tables());
    let (schemas, names): (Vec<_>, Vec<_>) =
        tables.iter().map(|table| (&*table.schema, &*table.name)).unzip();
    let versions = Vec::from_iter(
        tables.iter().map(|table| adaptations.get_table(table).map(|(version, _)| version)),
    );
    let arguments =
        [&schemas as _, &names as _, &versions as _].map(|array| (array, PostgresType::TEXT_ARRAY));
    let header = client.query_typed_one(HEADER_SQL, &arguments).await?;
    // That deployment may have replaced the statement, and the node is about to load it.
    if header.get::<_, Option<i64>>(2) != adaptations.deployment {
        return Err(Error::Interrupted("the node has not loaded the last deployment".into()));
    }
    for (table, facts) in tables.into_iter().zip(header.get::<_, Vec<Option<&str>>>(1)) {
        let problem = match facts {
            None => Some("not deployed".into()),
            Some("unrecorded") => return Err(Error::UnrecordedTable(table.to_string())),
            Some("known") => None,
            Some(json) => match serde_json::from_str::<TableFacts>(json) {
                Ok(facts) if adaptations.has_other_overloads(table, &facts) => {
                    return Err(Error::OutdatedPlan);
                }
                Ok(facts) => facts.problem,
                Err(error) => Some(format!("its facts are malformed: {error}")),
            },
        };
        if let Some(problem) = problem {
            return Err(Error::UnsupportedTable { table: table.to_string(), problem });
        }
    }
    parse_snapshot(header.get(0))
}

/// The names and values of the statement's settings. The token's payload has the claims among `parameters`, and
/// those of the value after them. See [`Adaptations::needs_payload`].
fn list_settings(
    plan: &QueryPlan,
    executable: &ExecutableQuery,
    parameters: &[Value],
    has_role: bool,
) -> (Vec<String>, Vec<String>) {
    let (mut settings, mut payload) = (executable.settings.clone(), JsonObject::new());
    let mut add_setting = |name: &str, text: Option<String>| {
        // PostgreSQL refuses any other name for a setting.
        if name.starts_with(char::is_alphabetic)
            && name.chars().all(|character| character.is_alphanumeric() || character == '_')
        {
            settings.push((format!("request.jwt.claim.{name}"), text.unwrap_or_default()));
        }
    };
    if let Some(Value::Text(text)) = parameters.get(plan.parameters.len()) {
        let text_type = Type::Text(None);
        for (name, json) in parse_payload(text.as_bytes()).unwrap_or_default() {
            let value = Value::from_claim(&text_type, &json).ok();
            add_setting(&name, value.and_then(|value| value.to_postgres_text(&text_type)));
            payload.insert(name, json);
        }
    }
    let mut claims = Vec::from_iter(
        plan.parameters.iter().zip(parameters).filter(|(parameter, _)| parameter.is_claim),
    );
    // Of two readings of one claim, the later has lost less.
    claims.sort_by_key(|(claim, _)| {
        (claim.value_type == Type::Jsonb, claim.value_type == Type::Text(None))
    });
    let mut read_claims = JsonObject::new();
    for (claim, value) in claims {
        read_claims.insert(claim.name.to_string(), value.to_exact_json(&claim.value_type));
        add_setting(&claim.name, value.to_postgres_text(&claim.value_type));
    }
    read_claims.extend(payload);
    settings.push(("plan_cache_mode".into(), "auto".into()));
    settings.extend(executable.has_hidden_reads.then(|| ("lock_timeout".into(), "0".into())));
    settings.push(("request.jwt.claims".into(), format_json(&read_claims.into())));
    let reexecution = plan.reexecution.as_ref().filter(|_| has_role);
    if let Some(role) = reexecution.and_then(|reexecution| reexecution.role.clone()) {
        settings.extend([("row_security".into(), "on".into()), ("role".into(), role)]);
    }
    settings.into_iter().unzip()
}

fn ends_with_escape(value: &Value) -> bool {
    match value {
        Value::Text(text) => (text.len() - text.trim_end_matches('\\').len()) % 2 == 1,
        Value::Array(elements) => elements.iter().any(ends_with_escape),
        _ => false,
    }
}

async fn read_rows(
    client: &Client,
    request: &FetchRequest,
    executable: &ExecutableQuery,
    is_prefiltered: bool,
) -> Result<Vec<Vec<Value>>, Error> {
    let (plan, values) =
        (&request.plan, &request.slices[0].parameters[..executable.parameter_count]);
    if executable.has_pattern_argument && values.iter().any(ends_with_escape) {
        return Err(Error::QueryFailed(
            "an argument for a pattern of LIKE ends with the escape character".into(),
        ));
    }
    let arguments = values
        .iter()
        .zip(&plan.parameters)
        .map(|(value, item)| (value.to_postgres_text(&item.value_type), PostgresType::TEXT));
    let limit = request.row_limit.map_or_else(|| "ALL".into(), |count| count.to_string());
    let sql =
        executable.prefiltered_sql.as_ref().filter(|_| is_prefiltered).unwrap_or(&executable.sql);
    let sql = format!("{sql} LIMIT {limit}");
    let mut stream = std::pin::pin!(client.query_typed_raw(&sql, Vec::from_iter(arguments)).await?);
    let (mut rows, mut byte_count) = (Vec::new(), 0);
    let column_count = plan.get_output_columns().len();
    while let Some(row) = stream.try_next().await? {
        // The row after the query's LIMIT stays here, and the last one gets a further value in its place.
        if row.len() > column_count && row.get::<_, i64>(column_count) <= rows.len() as i64 {
            rows.last_mut().into_iter().for_each(|last: &mut Vec<_>| last.push(Value::Bool(true)));
            continue;
        }
        let decode_value = |(index, field): (usize, &muster_plan::Field)| match row.get(index) {
            None => Ok(Value::Null),
            Some(Binary(bytes)) => Value::from_postgres_binary(&field.value_type, bytes)
                .map_err(|error| Error::QueryFailed(format!("column {}: {error}", field.name))),
        };
        let values = plan.fields[..column_count]
            .iter()
            .enumerate()
            .map(decode_value)
            .collect::<Result<Vec<_>, _>>()?;
        byte_count += estimate_row_size(&values);
        if byte_count > request.limits.byte_count_max {
            return Err(Error::ResultTooLarge);
        }
        rows.push(values);
    }
    Ok(rows)
}

async fn check_dependencies(
    client: &Client,
    executable: &ExecutableQuery,
    facts_statement: &Statement,
) -> Result<(), Error> {
    let Some(change) = executable.dependencies.find_change(client, facts_statement).await? else {
        return Ok(());
    };
    Err(Error::QueryFailed(match &executable.refusal {
        Some(refusal) => {
            format!("a deployment has refused this version: {refusal}; upgrade the application")
        }
        None => format!("{change} has changed since its access was checked; run muster deploy"),
    }))
}

async fn check_hidden_reads(
    client: &Client,
    plan: &QueryPlan,
    executable: &ExecutableQuery,
    counters: Option<String>,
) -> Result<(), Error> {
    if executable.has_hidden_reads {
        client
            .batch_execute("SET LOCAL ROLE NONE; SET LOCAL search_path = pg_catalog, pg_temp")
            .await?;
        let names = Vec::from_iter(plan.iter_read_tables().map(|table| table.to_sql()));
        if let Some(row) = client
            .query_typed_opt(
                UNLISTED_TABLE_SQL,
                &[(&names, PostgresType::TEXT_ARRAY), (&counters, PostgresType::TEXT)],
            )
            .await?
        {
            let table: &str = row.get(0);
            let problem = format!(
                "a function reads {table}, which no node follows for it; add that to the function's line in access.conf"
            );
            return Err(Error::QueryFailed(problem));
        }
    }
    Ok(())
}
