//! Runs each pushed mutation's real SQL at its position in the history, with triggers and
//! constraints, and compares the verdicts and the changed rows with the recorded ones (P1).

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::{Arc, LazyLock};

use futures_util::future::try_join_all;

use crate::connection::Connection;
use crate::database::{Tuple, quote_identifier};
use crate::device::Write;
use crate::error::Result;
use crate::history::{Change, History, State};
use crate::interface::{CheckReport, Rule};
use crate::replay::Replay;

/// Under READ COMMITTED a guard can read a state from before the commits that precede its own in
/// the WAL. This is how much older that state may be.
const CONCURRENCY_WINDOW_US: u64 = 30_000_000;

/// Surrounds a write whose effects are not kept.
const UNDO_SQL: [&str; 4] =
    ["SAVEPOINT write", "SET CONSTRAINTS ALL IMMEDIATE", "ROLLBACK TO write", "RELEASE write"];
/// How many rolled-back rows `checker.changes` gathers before it is truncated.
const DEAD_CHANGE_COUNT: i64 = 2_000;

/// One committed transaction that decided writes.
pub(crate) struct Batch {
    /// The first state that includes it.
    pub state: State,
    /// The first state that includes the earlier pushes of all its devices.
    pub earliest_state: State,
    /// In order; never empty.
    pub writes: Vec<Arc<Write>>,
}

/// What one run of a batch did.
struct Trial {
    /// For each write, why it failed.
    failures: Vec<Option<String>>,
    changes: Vec<Change>,
    /// The text of its `now()`.
    start_time: String,
}

/// A row after a transaction, or before it if it was deleted: its table, whether it was deleted,
/// and its values.
type ChangedRow<'a> = (usize, bool, &'a Tuple);

pub(crate) async fn check_batches(
    mut replay: Replay,
    batches: Vec<Batch>,
) -> Result<(Replay, CheckReport)> {
    let mut report = CheckReport::default();
    prepare_database(&replay).await?;
    for batch in &batches {
        check_batch(&mut replay, batch, &mut report).await?;
    }
    Ok((replay, report))
}

/// Makes triggers copy each changed row to a table, and sequences skip every recorded value.
async fn prepare_database(replay: &Replay) -> Result<()> {
    let mut sql = "
        CREATE SCHEMA checker;
        CREATE UNLOGGED TABLE checker.changes (
            id bigserial, table_index integer, old_row text[], new_row text[]);
        SELECT setval(seqrelid, seqmax / 2) FROM pg_sequence WHERE seqincrement > 0;"
        .to_owned();
    for (index, table) in replay.shard.history.tables.iter().enumerate() {
        let [old, new] = [("OLD", "INSERT"), ("NEW", "DELETE")].map(|(row, operation)| {
            let values = table.columns.iter().map(|column| {
                let value = format!("{row}.{}", quote_identifier(&column.name));
                format!(
                    "CASE WHEN {} AND {value} IS NOT NULL THEN concat({value}) END",
                    !column.is_generated
                )
            });
            format!(
                "CASE WHEN TG_OP <> '{operation}' THEN ARRAY[{}] END",
                Vec::from_iter(values).join(", ")
            )
        });
        if !table.is_internal() {
            // Triggers fire in the order of their names, and this one must precede the others.
            sql += &format!(
                "CREATE FUNCTION checker.capture_{index}() RETURNS trigger LANGUAGE plpgsql AS $body$
                 BEGIN
                     INSERT INTO checker.changes VALUES (DEFAULT, {index}, {old}, {new});
                     RETURN NULL;
                 END $body$;
                 CREATE TRIGGER \"!capture\" AFTER INSERT OR UPDATE OR DELETE ON {}
                 FOR EACH ROW EXECUTE FUNCTION checker.capture_{index}();",
                table.format_name()
            );
        }
    }
    Ok(replay.trial.client.batch_execute(&sql).await?)
}

/// Tries the state just before the commit, and then ever earlier ones while anything is unexplained.
async fn check_batch(replay: &mut Replay, batch: &Batch, report: &mut CheckReport) -> Result<()> {
    let shard = replay.shard.clone();
    let history = &shard.history;
    let transaction = &history.transactions[batch.state - 1];
    let recorded = list_changed_rows(history, &transaction.changes);
    let distance_max = LazyLock::new(|| {
        let window = history.transactions[batch.earliest_state..batch.state - 1].iter().rev();
        window.take_while(|t| t.time_us + CONCURRENCY_WINDOW_US > transaction.time_us).count()
    });

    let mut wrong_writes = BTreeSet::from_iter(0..batch.writes.len());
    let mut extra_rows = BTreeSet::from_iter(0..recorded.len());
    let (mut has_lost_rows, mut first_trial, mut distance) = (None, None, 0);
    loop {
        replay.seek(batch.state - 1 - distance).await?;
        let trial = run_writes(replay, &batch.writes).await?;
        let is_wrong = |&index: &usize| {
            trial.failures[index].is_some() != batch.writes[index].rejection_code.is_some()
        };
        wrong_writes.retain(is_wrong);
        let replayed = list_changed_rows(history, &trial.changes);
        let unmatched = find_unmatched_rows(history, &recorded, &replayed, &trial.start_time);
        extra_rows.retain(|index| unmatched.contains(index));
        if !(0..batch.writes.len()).any(|index| is_wrong(&index)) {
            has_lost_rows = Some(has_lost_rows != Some(false) && replayed.len() > recorded.len());
        }
        first_trial.get_or_insert(trial);
        let is_explained =
            wrong_writes.is_empty() && extra_rows.is_empty() && has_lost_rows != Some(true);
        if is_explained || distance == *distance_max {
            break;
        }
        distance = (distance * 2).clamp(1, *distance_max);
    }

    let position = format!("the transaction that ends at LSN {:#x}", transaction.lsn);
    let mut add_violation = |write: &Write, problem: String| {
        report.add_violation(
            Rule::ExactlyOnce,
            write.device,
            write.time_us,
            format!("{write}: {position} {problem}"),
        );
    };
    for &index in &wrong_writes {
        let write = &batch.writes[index];
        let failure = first_trial.as_ref().and_then(|trial| trial.failures[index].as_deref());
        add_violation(
            write,
            match &write.rejection_code {
                Some(code) => format!("rejected it with {code}, but its SQL succeeds there"),
                None => {
                    format!("accepted it, but its SQL fails there: {}", failure.unwrap_or_default())
                }
            },
        );
    }
    if let Some(&index) = extra_rows.first().filter(|_| wrong_writes.is_empty()) {
        let (table, _, tuple) = recorded[index];
        let table = &history.tables[table].name;
        add_violation(
            &batch.writes[0],
            format!("wrote a row of {table} that one run of its writes does not: {tuple:?}"),
        );
    } else if has_lost_rows == Some(true) {
        add_violation(&batch.writes[0], "changed fewer rows than its accepted writes do".into());
    }
    Ok(())
}

/// Why the server may reject `write` without running it.
fn find_refusal(write: &Write) -> Option<String> {
    let code = write.rejection_code.as_deref()?;
    let is_refused = write.rests_on.get().is_some()
        || (write.follows_unshown_rejection.get() == Some(&true) && code == "dependency_rejected")
        || (write.has_outdated_claims && code == "claims_changed");
    is_refused.then(|| code.to_owned())
}

/// Sends all of a write's statements at once, and returns why it failed. If `is_undone`, its effects
/// are rolled back. Otherwise a failure spoils the transaction.
async fn run_write(trial: &Connection, write: &Write, is_undone: bool) -> Result<Option<String>> {
    if let Some(refusal) = find_refusal(write) {
        return Ok(Some(refusal));
    }
    let (start, end) = match is_undone {
        true => (&UNDO_SQL[..1], &UNDO_SQL[1..]),
        false => (&[][..], &[][..]),
    };
    let statements = write
        .mutation
        .statements
        .iter()
        .map(|statement| (&*statement.sql, (!statement.is_bulk).then_some(1)));
    let [start, end] = [start, end].map(|commands| commands.iter().map(|&sql| (sql, Some(0))));
    let requests =
        start.chain(statements).chain(end).map(async |(sql, expected_count)| {
            match trial.execute_prepared(sql, &write.parameters).await {
                Ok(count)
                    if expected_count.is_none_or(|expected_count| expected_count == count) =>
                {
                    Ok(None)
                }
                Ok(count) => Ok(Some(format!("a statement affects {count} rows"))),
                Err(error) if error.get_sql_state().is_some() => Ok(Some(error.to_string())),
                Err(error) => Err(error),
            }
        });
    let failures = try_join_all(Vec::from_iter(requests)).await?;
    Ok(failures.into_iter().flatten().next())
}

/// Keeps the effects of the writes that were accepted and succeed, and then rolls everything back.
async fn run_writes(replay: &mut Replay, writes: &[Arc<Write>]) -> Result<Trial> {
    let trial = &mut replay.trial;
    let statements = writes.iter().flat_map(|write| &write.mutation.statements);
    for sql in Vec::from_iter(statements.map(|statement| &*statement.sql).chain(UNDO_SQL)) {
        trial.prepare_statement(sql).await?;
    }
    let mut are_undone = Vec::from_iter(writes.iter().map(|write| write.is_rejected()));
    let failures = loop {
        trial.client.batch_execute("BEGIN").await?;
        let runs = writes.iter().zip(&are_undone).map(|(w, &undone)| run_write(trial, w, undone));
        let failures = try_join_all(Vec::from_iter(runs)).await?;
        match (0..writes.len()).find(|&index| failures[index].is_some() && !are_undone[index]) {
            Some(index) => are_undone[index] = true,
            None => break failures,
        }
        trial.client.batch_execute("ROLLBACK").await?;
    };
    let sql =
        "SELECT table_index, old_row, new_row, concat(now()), id FROM checker.changes ORDER BY id";
    let (rows, ()) = tokio::try_join!(biased; trial.client.query_typed(sql, &[]), trial.client.batch_execute("ROLLBACK"))?;
    if rows.iter().any(|row| row.get::<_, i64>(4) % DEAD_CHANGE_COUNT == 0) {
        trial.client.batch_execute("TRUNCATE checker.changes").await?;
    }
    let changes = rows.iter().map(|row| Change {
        table: row.get::<_, i32>(0) as usize,
        old: row.get(1),
        new: row.get(2),
    });
    let start_time = rows.first().map(|row| row.get(3)).unwrap_or_default();
    Ok(Trial { failures, changes: changes.collect(), start_time })
}

fn list_changed_rows<'a>(history: &History, changes: &'a [Change]) -> Vec<ChangedRow<'a>> {
    let mut rows = Vec::new();
    for (table, difference) in history.merge_changes(changes.iter()) {
        let versions = difference.into_iter();
        rows.extend(versions.filter_map(|[old, new]| Some((table, new.is_none(), new.or(old)?))));
    }
    rows
}

/// The indexes of the recorded rows that have no replayed counterpart. A column is ignored if the
/// replay gave it a value that differs in every run: the time, or a computed default.
fn find_unmatched_rows(
    history: &History,
    recorded: &[ChangedRow],
    replayed: &[ChangedRow],
    start_time: &str,
) -> HashSet<usize> {
    fn list_values<'a>(rows: &[ChangedRow<'a>]) -> Vec<(usize, usize, &'a str)> {
        let values = rows.iter().flat_map(|&(table, _, tuple)| {
            (0..)
                .zip(tuple)
                .filter_map(move |(column, value)| Some((table, column, value.as_deref()?)))
        });
        values.collect()
    }
    let (recorded_values, replayed_values) =
        (HashSet::<_>::from_iter(list_values(recorded)), list_values(replayed));
    let is_computed = |value: &&(usize, usize, &str)| {
        history.tables[value.0].columns[value.1].has_computed_default
            && !recorded_values.contains(value)
    };
    let volatile_values: HashSet<&str> = replayed_values
        .iter()
        .filter(is_computed)
        .map(|value| value.2)
        .chain([start_time])
        .collect();
    let ignored_columns: HashSet<(usize, usize)> = (replayed_values.iter())
        .filter_map(|&(table, column, text)| {
            volatile_values.contains(text).then_some((table, column))
        })
        .collect();
    let mask_row = |&(table, is_deleted, tuple): &ChangedRow| {
        let values =
            (0..).zip(tuple).filter(|&(column, _)| !ignored_columns.contains(&(table, column)));
        (table, is_deleted, Tuple::from_iter(values.map(|(_, value)| value.clone())))
    };
    let mut balances = HashMap::<_, i64>::new();
    replayed.iter().for_each(|row| *balances.entry(mask_row(row)).or_default() += 1);
    let unmatched = (0..recorded.len()).filter(|&index| {
        let balance = balances.entry(mask_row(&recorded[index])).or_default();
        *balance -= 1;
        *balance < 0
    });
    unmatched.collect()
}
