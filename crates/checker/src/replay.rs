//! A private database that can be moved to any state of the history, forwards or backwards.

use std::sync::Arc;

use futures_util::future::try_join_all;
use serde_json::Value;

use crate::connection::Connection;
use crate::database::{connect, format_tuples, quote_identifier};
use crate::error::Result;
use crate::history::{State, Table};
use crate::log::JsonObject;
use crate::shard::Shard;

/// The disk space that the additional copies of a replay database may take.
const COPY_BYTE_COUNT_MAX: i64 = 4 << 30;

/// Invariant: the committed rows are those of `state`. Only `trial` has uncommitted ones.
pub(crate) struct Replay {
    pub shard: Arc<Shard>,
    state: State,
    /// Never has an open transaction, and fires no triggers.
    pub committed: Connection,
    /// Runs mutations in transactions that are rolled back before the next [`Replay::seek`].
    pub trial: Connection,
}

/// Copies the replay database until there are `count_max`, or fewer if it is large. Returns the names.
pub(crate) async fn copy_database(url: &str, count_max: usize) -> Result<Vec<String>> {
    let sql = "SELECT current_database()::text, pg_database_size(current_database())";
    let row = connect(url, None).await?.query_one(sql, &[]).await?;
    let (original, byte_count): (String, i64) = (row.get(0), row.get(1));
    let count = count_max.min(1 + (COPY_BYTE_COUNT_MAX / byte_count) as usize);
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
    pub async fn open(shard: Arc<Shard>, database_name: &str) -> Result<Self> {
        let url = &shard.input.replay_database_url;
        let committed = Connection::open(url, Some(database_name)).await?;
        committed.client.batch_execute("SET session_replication_role = replica").await?;
        let trial = Connection::open(url, Some(database_name)).await?;
        Ok(Self { shard, state: 0, committed, trial })
    }

    /// Applies the net difference between the current state and `state`.
    pub async fn seek(&mut self, state: State) -> Result<()> {
        let history = &self.shard.history;
        let changes = history.get_changes(self.state.min(state)..self.state.max(state));
        for (table, mut difference) in history.merge_changes(changes) {
            if state < self.state {
                std::mem::swap(&mut difference.old_rows, &mut difference.new_rows);
            }
            let table = &history.tables[table];
            let (name, rows) = (table.format_name(), format_unnest(table));
            let keys = table.get_key_columns().map(|column| quote_identifier(&column.name));
            let keys = Vec::from_iter(keys).join(", ");
            let columns = table.columns.iter().filter(|column| !column.is_generated);
            let columns = Vec::from_iter(columns.map(|c| quote_identifier(&c.name))).join(", ");
            let delete =
                format!("DELETE FROM {name} WHERE ({keys}) IN (SELECT {keys} FROM {rows})");
            let insert = format!(
                "INSERT INTO {name} ({columns}) OVERRIDING SYSTEM VALUE SELECT {columns} FROM {rows}"
            );
            for (sql, tuples) in [(delete, difference.old_rows), (insert, difference.new_rows)] {
                if !tuples.is_empty() {
                    let parameters = add_rows_parameter(JsonObject::new(), format_tuples(&tuples));
                    self.committed.execute(&sql, &parameters).await?;
                }
            }
        }
        self.state = state;
        Ok(())
    }
}
