//! A private database that can be moved to any state of the history, forwards or backwards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use futures_util::future::try_join_all;
use serde_json::Value;

use crate::connection::Connection;
use crate::database::{Tuple, connect, format_tuples, quote_identifier};
use crate::error::Result;
use crate::history::{State, Table, TableDifference};
use crate::interface::ShardInput;
use crate::log::JsonObject;
use crate::shard::Shard;

/// The rows that one statement of a seek changes.
const CHUNK_ROW_COUNT: usize = 1_000;

/// Invariant: the committed rows of each table are those of its entry in `states`.
/// Only `trial` has uncommitted ones.
pub(crate) struct Replay {
    pub shard: Arc<Shard>,
    states: Vec<State>,
    /// The argument of the last seek.
    pub sought_state: State,
    /// Never has an open transaction, and fires no triggers.
    pub committed: Connection,
    /// Like `committed`. They share the statements of a seek with it.
    helpers: Vec<Connection>,
    /// Runs mutations in transactions that are rolled back before the next [`Replay::seek`].
    pub trial: Connection,
}

/// Copies the replay database until there are `count_max`, or fewer if it is large. Returns the names.
pub(crate) async fn copy_database(input: &ShardInput, count_max: usize) -> Result<Vec<String>> {
    let url = &input.replay_database_url;
    let sql = "SELECT current_database()::text, pg_database_size(current_database())";
    let row = connect(url, None).await?.query_one(sql, &[]).await?;
    let (original, byte_count): (String, i64) = (row.get(0), row.get(1));
    let count = count_max.min(1 + (input.copy_byte_count_max / byte_count as u64) as usize);
    let template = &quote_identifier(&original);
    let copies = (1..count).map(|index| async move {
        let name = format!("checker_{index}");
        let sql = format!("CREATE DATABASE {name} TEMPLATE {template} STRATEGY FILE_COPY");
        connect(url, Some("template1")).await?.batch_execute(&sql).await?;
        Result::<_>::Ok(name)
    });
    let mut names = try_join_all(copies).await?;
    names.push(original);
    Ok(names)
}

/// The SQL of a relation that has the rows of the parameter `:checker_rows`.
pub(crate) fn format_unnest(table: &Table) -> String {
    format!("unnest(CAST(CAST(:checker_rows AS text[]) AS {}[]))", table.format_name())
}

pub(crate) fn add_rows_parameter(mut parameters: JsonObject, rows: Value) -> JsonObject {
    parameters.insert("checker_rows".into(), rows);
    parameters
}

impl Replay {
    pub async fn open(shard: Arc<Shard>, database_name: &str, helper_count: usize) -> Result<Self> {
        let url = &shard.input.replay_database_url;
        let mut helpers = try_join_all((0..=helper_count).map(async |_| {
            let connection = Connection::open(url, Some(database_name)).await?;
            connection.client.batch_execute("SET session_replication_role = replica").await?;
            Result::<_>::Ok(connection)
        }))
        .await?;
        let (committed, states) = (helpers.remove(0), vec![0; shard.history.tables.len()]);
        let trial = Connection::open(url, Some(database_name)).await?;
        // A statement on one row would otherwise be planned at every execution.
        for connection in helpers.iter().chain([&committed, &trial]) {
            connection.client.batch_execute("SET plan_cache_mode = force_generic_plan").await?;
        }
        Ok(Self { shard, states, sought_state: 0, committed, helpers, trial })
    }

    pub async fn seek(&mut self, state: State) -> Result<()> {
        self.seek_tables((0..self.states.len()).collect(), state).await
    }

    /// Applies the net difference between the current state of each of `tables` and `state`.
    pub async fn seek_tables(&mut self, tables: BTreeSet<usize>, state: State) -> Result<()> {
        let shard = self.shard.clone();
        self.sought_state = state;
        let (mut steps, mut insertions) = (Vec::new(), Vec::new());
        for index in tables {
            let from = std::mem::replace(&mut self.states[index], state);
            let states = shard.list_changes(index, from.min(state), from.max(state));
            let mut groups = BTreeMap::<_, TableDifference>::new();
            for mut versions in shard.history.merge_table_changes(index, states) {
                if state < from {
                    versions.reverse();
                }
                groups.entry(Operation::from_versions(versions)).or_default().push(versions);
            }
            let table = &shard.history.tables[index];
            for (operation, mut rows) in groups {
                // Neighboring keys share their pages.
                rows.sort_by_cached_key(|[old, new]| old.or(*new).map(|row| table.get_key(row)));
                let list =
                    if operation == Operation::Insert { &mut insertions } else { &mut steps };
                for rows in rows.chunks(CHUNK_ROW_COUNT) {
                    list.push(Step { table, operation: operation.clone(), rows: rows.to_vec() });
                }
            }
        }
        let mut deletions = self.run_steps(steps).await?;
        for step in &mut deletions {
            step.operation = Operation::Delete;
            insertions.push(Step { operation: Operation::Insert, ..step.clone() });
        }
        self.run_steps(deletions).await?;
        self.run_steps(insertions).await.map(drop)
    }

    /// Returns the updates that failed because their rows pass through a state that violates a
    /// unique constraint.
    async fn run_steps<'a>(&mut self, steps: Vec<Step<'a>>) -> Result<Vec<Step<'a>>> {
        let (step_count, steps) = (steps.len(), Mutex::new(steps));
        let mut workers = Vec::new();
        for connection in
            [&mut self.committed].into_iter().chain(&mut self.helpers).take(step_count)
        {
            workers.push(run_queued_steps(connection, &steps));
        }
        Ok(try_join_all(workers).await?.concat())
    }
}

async fn run_queued_steps<'a>(
    connection: &mut Connection,
    steps: &Mutex<Vec<Step<'a>>>,
) -> Result<Vec<Step<'a>>> {
    let (mut failed, take_step) = (Vec::new(), || steps.lock().expect("no holder panics").pop());
    while let Some(step) = take_step() {
        let (sql, rows) = step.format_statement();
        let outcome = connection.execute(&sql, &add_rows_parameter(JsonObject::new(), rows)).await;
        // Two connections that wait for each other's index entries deadlock.
        let is_conflict = |code: &str| code.starts_with("23") || code == "40P01";
        match outcome {
            Err(error)
                if matches!(step.operation, Operation::Update(_))
                    && error.get_sql_state().is_some_and(is_conflict) =>
            {
                failed.push(step)
            }
            outcome => _ = outcome?,
        }
    }
    Ok(failed)
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Operation {
    /// With whether each column changes.
    Update(Vec<bool>),
    Delete,
    Insert,
}

impl Operation {
    fn from_versions(versions: [Option<&Tuple>; 2]) -> Self {
        match versions {
            [Some(old), Some(new)] => {
                Self::Update(old.iter().zip(new).map(|(old, new)| old != new).collect())
            }
            [Some(_), None] => Self::Delete,
            [None, _] => Self::Insert,
        }
    }
}

/// One statement of a seek.
#[derive(Clone)]
struct Step<'a> {
    table: &'a Table,
    operation: Operation,
    rows: TableDifference<'a>,
}

impl Step<'_> {
    /// Returns the SQL and its rows. An update sends only the key and the columns that change.
    fn format_statement(&self) -> (String, Value) {
        let table = self.table;
        let (name, unnest) = (table.format_name(), format_unnest(table));
        let list_names = |is_included: &dyn Fn(usize) -> bool, prefix: &str| {
            let columns = table.columns.iter().enumerate().filter(|(index, _)| is_included(*index));
            let names =
                columns.map(|(_, column)| prefix.to_owned() + &quote_identifier(&column.name));
            Vec::from_iter(names).join(", ")
        };
        let format_rows = |side: usize, is_included: &dyn Fn(usize) -> bool| {
            let tuples = Vec::from_iter(self.rows.iter().filter_map(|versions| versions[side]));
            format_tuples(&tuples, is_included)
        };
        let is_key = |index: usize| table.columns[index].is_key;
        match &self.operation {
            Operation::Update(are_changed) => {
                let is_changed = |index: usize| are_changed[index];
                let sql = format!(
                    "UPDATE {name} AS old SET ({}) = ROW({}) FROM {unnest} AS new WHERE ({}) = ({})",
                    list_names(&is_changed, ""),
                    list_names(&is_changed, "new."),
                    list_names(&is_key, "old."),
                    list_names(&is_key, "new."),
                );
                (sql, format_rows(1, &|index| is_key(index) || is_changed(index)))
            }
            Operation::Delete => {
                let keys = list_names(&is_key, "");
                let sql =
                    format!("DELETE FROM {name} WHERE ({keys}) IN (SELECT {keys} FROM {unnest})");
                (sql, format_rows(0, &is_key))
            }
            Operation::Insert => {
                let names = list_names(&|index| !table.columns[index].is_generated, "");
                let sql = format!(
                    "INSERT INTO {name} ({names}) OVERRIDING SYSTEM VALUE SELECT {names} FROM {unnest}"
                );
                (sql, format_rows(1, &|_| true))
            }
        }
    }
}
