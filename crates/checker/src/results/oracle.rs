//! Asks PostgreSQL what a view returns at a state, with or without a device's pending writes.

use std::collections::HashMap;
use std::sync::Arc;

use crate::connection::Rows;
use crate::device::Write;
use crate::error::Result;
use crate::history::State;
use crate::replay::Replay;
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

/// The first statement that wrote each row, by table and key: its write, and its index there.
pub(super) type WrittenRows = HashMap<(usize, u64), (Arc<Write>, usize)>;

/// Invariant: the trial connection has an open transaction exactly if `applied` is not empty, and
/// that has the effects of those writes on `state`.
pub(super) struct Oracle {
    replay: Replay,
    state: Option<State>,
    applied: Vec<Arc<Write>>,
    pub written_rows: Arc<WrittenRows>,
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
    pub async fn select_rows(
        &mut self,
        view: &View,
        selection: Selection,
        state: State,
        writes: &[Arc<Write>],
    ) -> Result<Rows> {
        let version = view.get_version(state);
        if let Some((cached_version, rows)) = self.cache.get(&(view.id, selection))
            && (writes.is_empty() && *cached_version == version)
        {
            return Ok(rows.clone());
        }
        if self.state != Some(state) {
            self.roll_back().await?;
            self.replay.seek(state).await?;
            self.state = Some(state);
        }
        let query = &view.query;
        let sql = match selection {
            Selection::Result => &query.sql,
            Selection::FirstMembers(count) => &format!("{} LIMIT {count}", query.member_sql),
            Selection::AllMembers => &query.member_sql,
        };
        let key_columns = query.key_columns.as_deref();
        if !writes.is_empty() {
            self.apply_writes(writes).await?;
            return self.replay.trial.select_rows(sql, &view.parameters, key_columns).await;
        }
        let rows = self.replay.committed.select_rows(sql, &view.parameters, key_columns).await?;
        self.cache.insert((view.id, selection), (version, rows.clone()));
        Ok(rows)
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
                let trial = &mut self.replay.trial;
                for row in
                    &*trial.select_rows(&statement.effect_sql, &write.parameters, None).await?
                {
                    let entry =
                        Arc::make_mut(&mut self.written_rows).entry((statement.table, row.key));
                    entry.or_insert_with(|| (write.clone(), index));
                }
            }
        }
        Ok(())
    }
}
