//! Asks PostgreSQL what a view returns at a state, with or without a device's pending writes.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use serde_json::Value;

use super::incremental::*;
use crate::application::ValueSource;
use crate::connection::{Row, Rows};
use crate::device::Write;
use crate::error::Result;
use crate::history::{State, Table};
use crate::log::JsonObject;
use crate::replay::{Replay, add_rows_parameter};
use crate::shard::View;

/// A device evaluates neither constraints nor triggers, so the trial connection must not either.
const RELAX_SCHEMA_SQL: &str = "
    SET session_replication_role = replica;
    DO $$
    DECLARE
        statement text;
    BEGIN
        FOR statement IN
            WITH tables AS (
                SELECT oid FROM pg_class WHERE relkind IN ('r', 'p') AND NOT relispartition
                  AND relnamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema'))
            SELECT format('ALTER TABLE %s DROP CONSTRAINT IF EXISTS %I CASCADE',
                          conrelid::regclass, conname)
            FROM pg_constraint WHERE contype IN ('c', 'u', 'x') AND conrelid IN (TABLE tables)
            UNION ALL
            SELECT format('ALTER TABLE %s ALTER %I DROP NOT NULL', attrelid::regclass, attname)
            FROM pg_attribute JOIN pg_constraint ON conrelid = attrelid AND contype = 'p'
            WHERE attrelid IN (TABLE tables) AND attnum > 0 AND attnotnull AND attidentity = ''
              AND attnum <> ALL (conkey)
            UNION ALL
            SELECT format('DROP INDEX %s; %s', indexrelid::regclass,
                          replace(pg_get_indexdef(indexrelid), 'CREATE UNIQUE', 'CREATE'))
            FROM pg_index WHERE indisunique AND indrelid IN (TABLE tables)
              AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = indexrelid)
        LOOP
            EXECUTE statement;
        END LOOP;
    END $$";

/// Which rows of a view to select.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Selection {
    /// The application's own SQL.
    Result,
    /// This many members, whatever the limit.
    FirstMembers(usize),
    AllMembers,
}

/// How far beyond its limit the first comparison reads a view.
const EXTRA_MEMBER_COUNT: usize = 16;

/// The members up to a few beyond the limit of `view`, or the rows of a count.
pub(super) fn select_top(view: &View) -> Selection {
    match view.get_limit() {
        _ if view.query.is_count() => Selection::Result,
        Some(limit) => Selection::FirstMembers(limit + EXTRA_MEMBER_COUNT),
        None => Selection::AllMembers,
    }
}

/// A row that pending writes target.
#[derive(Clone)]
pub(super) struct WrittenRow {
    /// The values of its primary key.
    pub key: Arc<Row>,
    /// In order: each write, with the index of its statement.
    pub writes: Vec<(Arc<Write>, usize)>,
}

impl WrittenRow {
    /// Where the last assignment to `column` takes its value from.
    pub fn find_assignment(&self, column: usize) -> Option<ValueSource> {
        let mut writes = self.writes.iter().rev();
        writes.find_map(|(write, index)| write.mutation.statements[*index].find_assignment(column))
    }
}

/// By table and key.
pub(super) type WrittenRows = HashMap<(usize, u64), WrittenRow>;

/// Invariant: the trial connection has an open transaction exactly if `applied` is not empty, and
/// that has the effects of those writes on `state`.
pub(crate) struct Oracle {
    replay: Replay,
    state: Option<State>,
    applied: Vec<Arc<Write>>,
    pub(super) written_rows: Arc<WrittenRows>,
    /// The last rows of each view without pending writes, with their version.
    cache: HashMap<(usize, Selection), (State, Rows)>,
}

impl Oracle {
    pub async fn new(replay: Replay) -> Result<Self> {
        replay.trial.client.batch_execute(RELAX_SCHEMA_SQL).await?;
        let (written_rows, cache) = Default::default();
        Ok(Self { replay, state: None, applied: Vec::new(), written_rows, cache })
    }

    /// The rows after the effects of `writes`, whose rows are then in `written_rows`.
    pub(super) async fn select_rows(
        &mut self,
        view: &View,
        selection: Selection,
        state: State,
        writes: &[Arc<Write>],
    ) -> Result<Rows> {
        let version = view.get_version(state);
        let cached = self.cache.get(&(view.id, selection)).cloned();
        let mut confirmed = cached.clone().filter(|(other, _)| *other == version).map(|(_, r)| r);
        if let Some(rows) = confirmed.clone().filter(|_| writes.is_empty()) {
            return Ok(rows);
        }
        self.seek_state(view, state, writes).await?;
        let shard = self.replay.shard.clone();
        let (connection, changed_keys) = if writes.is_empty() {
            let keys = cached.and_then(|(from, rows)| {
                confirmed = Some(rows);
                list_changed_keys(&shard.history, view, from.min(version), from.max(version))
            });
            (&mut self.replay.committed, keys)
        } else {
            (&mut self.replay.trial, list_written_root_keys(&self.written_rows, &view.query))
        };
        let table = &shard.history.tables[view.query.get_root_table()];
        let mut rows = None;
        if let (Some(members), Some(keys)) = (confirmed, changed_keys) {
            rows = update_members(connection, (view, table), selection, members, keys).await?;
        }
        let query = &view.query;
        let sql = match selection {
            Selection::Result => &query.sql,
            Selection::FirstMembers(count) => &format!("{} LIMIT {count}", query.member_sql),
            Selection::AllMembers => &query.member_sql,
        };
        let rows = match rows {
            Some(rows) => rows,
            None => {
                connection.select_rows(sql, &view.parameters, query.key_columns.as_deref()).await?
            }
        };
        if writes.is_empty() {
            self.cache.insert((view.id, selection), (version, rows.clone()));
        }
        Ok(rows)
    }

    /// Brings the tables of `view` and of `writes` to `state`, and applies `writes` on the trial connection.
    async fn seek_state(&mut self, view: &View, state: State, writes: &[Arc<Write>]) -> Result<()> {
        if self.state != Some(state) {
            self.roll_back().await?;
            self.state = Some(state);
        }
        let statements = writes.iter().flat_map(|write| &write.mutation.statements);
        let tables = statements.flat_map(|statement| statement.effect_tables.iter().copied());
        let tables = tables.chain(view.query.sources.iter().map(|source| source.table)).collect();
        // The open transaction has written only to tables that are already at `state`.
        self.replay.seek_tables(tables, state).await?;
        if writes.is_empty() { Ok(()) } else { self.apply_writes(writes).await }
    }

    /// The keys of the members that are the target of a selected write, or that have such a row as
    /// a partner or a witness. It reads the state and the writes of the last `select_rows`.
    pub async fn list_written_keys(
        &mut self,
        view: &View,
        is_selected: impl Fn(&Write) -> bool,
    ) -> Result<HashSet<u64>> {
        let (query, shard) = (&view.query, self.replay.shard.clone());
        let written_rows = self.written_rows.clone();
        let list_rows = |table: usize| {
            let rows = written_rows.iter().filter(|((other, _), row)| {
                *other == table && row.writes.iter().any(|(write, _)| is_selected(write))
            });
            Vec::from_iter(rows.map(|(_, row)| &row.key))
        };
        let root = query.get_root_table();
        let mut keys = HashSet::from_iter(list_rows(root).iter().map(|row| row.key));
        for index in HashSet::<usize>::from_iter(query.sources[1..].iter().map(|s| s.table)) {
            let (table, rows) = (&shard.history.tables[index], list_rows(index));
            if rows.is_empty() {
                continue;
            }
            // The query runs on a part of the table, with and without the written rows. That part
            // is empty, so that one written witness among several counts, unless it is the root.
            let sql = format_with_filter(table, if index == root { "NOT IN" } else { "IN" }, query);
            let objects = format_keys(table, rows.iter().map(|row| list_key_values(row)));
            let mut results = Vec::new();
            for objects in [objects, Value::Array(Vec::new())] {
                let parameters = add_rows_parameter(view.parameters.clone(), objects);
                let key_columns = query.key_columns.as_deref();
                results.push(self.replay.trial.select_rows(&sql, &parameters, key_columns).await?);
            }
            keys.extend(list_differing_keys(&results[0], &results[1]));
        }
        Ok(keys)
    }

    /// Every column of the root rows of `view` with the primary keys `keys`, after the effects of `writes`.
    pub(super) async fn select_images(
        &mut self,
        view: &View,
        keys: &[Arc<Row>],
        state: State,
        writes: &[Arc<Write>],
    ) -> Result<Rows> {
        if keys.is_empty() {
            return Ok(Rows::default());
        }
        self.seek_state(view, state, writes).await?;
        let (root, shard) = (view.query.get_root_table(), self.replay.shard.clone());
        let table = &shard.history.tables[root];
        let key_columns =
            Vec::from_iter((0..table.columns.len()).filter(|&index| table.columns[index].is_key));
        let keys = format_keys(table, keys.iter().map(|key| list_key_values(key)));
        let parameters = add_rows_parameter(JsonObject::new(), keys);
        let Replay { committed, trial, .. } = &mut self.replay;
        let connection = if writes.is_empty() { committed } else { trial };
        connection.select_rows(&format_filter(table, "IN"), &parameters, Some(&key_columns)).await
    }

    /// Whether `condition` is true of a row of `view`'s root table that has the values of `row`.
    pub async fn is_true(&mut self, view: &View, condition: &str, row: JsonObject) -> Result<bool> {
        let table = self.get_table(view.query.get_root_table()).format_name();
        let sql = format!(
            "SELECT true FROM jsonb_populate_record(NULL::{table}, :checker_rows) WHERE {condition}"
        );
        let parameters = add_rows_parameter(view.parameters.clone(), row.into());
        Ok(!self.replay.committed.select_rows(&sql, &parameters, None).await?.is_empty())
    }

    /// The rows of `view` at `state`, as a number that does not depend on their order.
    pub async fn select_digest(&mut self, view: &View, state: State) -> Result<u64> {
        let rows = self.select_rows(view, select_top(view), state, &[]).await?;
        let rows = rows.iter().take(view.get_limit().unwrap_or(usize::MAX));
        Ok(rows.fold(0, |sum, row| row.hash.wrapping_add(sum)))
    }

    pub fn get_sought_state(&self) -> State {
        self.replay.sought_state
    }

    pub fn get_table(&self, index: usize) -> &Table {
        &self.replay.shard.history.tables[index]
    }

    pub async fn roll_back(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.applied).is_empty() {
            self.written_rows = Arc::default();
            self.replay.trial.client.batch_execute("ROLLBACK").await?;
        }
        Ok(())
    }

    async fn apply_writes(&mut self, writes: &[Arc<Write>]) -> Result<()> {
        let is_prefix = self.applied.len() <= writes.len()
            && self.applied.iter().zip(writes).all(|(applied, write)| Arc::ptr_eq(applied, write));
        if !is_prefix {
            self.roll_back().await?;
        }
        if self.applied.is_empty() {
            self.replay.trial.client.batch_execute("BEGIN").await?;
        }
        for write in &writes[self.applied.len()..] {
            self.applied.push(write.clone());
            for (index, statement) in write.mutation.statements.iter().enumerate() {
                let key_count = self.get_table(statement.table).get_key_columns().count();
                let (trial, key_columns) = (&mut self.replay.trial, Vec::from_iter(0..key_count));
                let (sql, parameters) = (&statement.effect_sql, &write.parameters);
                for row in &*trial.select_rows(sql, parameters, Some(&key_columns)).await? {
                    let entry =
                        Arc::make_mut(&mut self.written_rows).entry((statement.table, row.key));
                    let create_row = || WrittenRow { key: row.clone(), writes: Vec::new() };
                    entry.or_insert_with(create_row).writes.push((write.clone(), index));
                }
            }
        }
        Ok(())
    }
}

/// The keys of the rows that are in only one of the lists, or that have other values in each.
pub(super) fn list_differing_keys(left: &[Arc<Row>], right: &[Arc<Row>]) -> Vec<u64> {
    let [left, right] = [left, right]
        .map(|rows| HashSet::<_>::from_iter(rows.iter().map(|row| (row.key, row.hash))));
    left.symmetric_difference(&right).map(|&(key, _)| key).collect()
}
