//! Notices a server that lacks commits which this node has released.

use std::sync::Mutex;

use muster_protocol::{Commit, DatabaseId, Position};
use serde::{Deserialize, Serialize};
use tokio_postgres::Client;
use tokio_postgres::types::{PgLsn, Type};

use crate::error::Error;

const STATE_SQL: &str = "
    SELECT (SELECT max(known_at_us) FROM muster.detected_restores WHERE NOT muster.is_restore_declared(known_at_us)),
           marked_lsn, muster.get_microseconds(marked_at), pg_current_wal_insert_lsn(),
           (SELECT muster.get_microseconds(max(declared_at)) FROM muster.restores)
    FROM (SELECT) AS one LEFT JOIN muster.clock_marks ON epoch = $1 AND NOT is_start";
/// The epoch's last mark is below the LSN of a commit that the database lacks, as it is below that of a lost mark.
const DETECTION_SQL: &str = "
    SELECT muster.detect_restore($1, $2, CASE WHEN NOT muster.has_commit($1, $5, $6, $7) THEN $5 ELSE $3 END, $4)";

/// What a node has released to its devices. Every later primary has all of it, unless it was restored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleasedHistory {
    database_id: DatabaseId,
    position: Position,
    timeline: u32,
    /// A clock mark of that epoch. It shows a loss where PostgreSQL has no time for the last commit.
    mark: Mark,
    /// Keeps the layout of a record of 0.3.0.
    reserved: [u64; 8],
    /// The LSN, the xid and the time of the last commit of that epoch, or zeros.
    commit: (u64, u32, i64),
    /// The histories that the last restores have begun, as `muster.exchange_branches` returns them, or zeros.
    branches: [[i64; 3]; 4],
}

impl ReleasedHistory {
    /// The standbys have every commit up to it.
    pub(crate) fn get_position(&self) -> Position {
        self.position
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Mark {
    lsn: u64,
    time_us: i64,
}

#[derive(Default)]
struct State {
    released: ReleasedHistory,
    /// A mark that is durable once this position is released.
    next_mark: Option<(Position, Mark)>,
    /// Each epoch that this process has followed, in that order, with its last durable commit.
    last_commits: Vec<(u64, Option<Commit>)>,
    lost_after_us: Option<i64>,
    declared_at_us: Option<i64>,
    primary_timeline: u32,
}

pub(crate) struct HistoryMonitor(Mutex<State>);

impl HistoryMonitor {
    pub fn new(database_id: DatabaseId, saved: Option<ReleasedHistory>) -> Self {
        let released = saved.filter(|saved| saved.database_id == database_id);
        let released = released.unwrap_or(ReleasedHistory { database_id, ..Default::default() });
        Self(State { released, ..State::default() }.into())
    }

    pub fn get_released_history(&self) -> ReleasedHistory {
        self.0.lock().unwrap().released
    }

    /// If some node has detected a restore, the Unix microseconds after which it has yet to be declared.
    pub fn get_loss_time(&self) -> Option<i64> {
        self.0.lock().unwrap().lost_after_us
    }

    /// The Unix microseconds of the last declaration of a restore.
    pub fn get_declaration_time(&self) -> Option<i64> {
        self.0.lock().unwrap().declared_at_us
    }

    /// The last commit of `epoch` and of each epoch that has followed it. No released position is later.
    pub fn list_last_commits(&self, epoch: u64) -> Vec<Commit> {
        let commits = &self.0.lock().unwrap().last_commits;
        let start = commits.iter().rposition(|(followed, _)| *followed == epoch);
        commits[start.unwrap_or(commits.len())..].iter().filter_map(|(_, commit)| *commit).collect()
    }

    /// Must precede the release of `position`. `commit` ends there, unless it has no time.
    pub(super) fn record_release(&self, position: Position, commit: Option<Commit>) {
        let state = &mut *self.0.lock().unwrap();
        if std::mem::replace(&mut state.released.position, position).epoch != position.epoch {
            (state.released.mark, state.released.commit) = Default::default();
        }
        state.released.timeline = state.primary_timeline;
        if let Some(Commit { xid, time_us, .. }) = commit {
            state.released.commit = (position.lsn, xid, time_us);
            state.last_commits.last_mut().into_iter().for_each(|last| last.1 = commit);
        }
        state.next_mark.take_if(|(candidate, _)| candidate.epoch != position.epoch);
        if let Some((_, mark)) = state.next_mark.take_if(|(item, _)| item.lsn <= position.lsn) {
            state.released.mark = mark;
        }
    }

    /// Must precede every push and every release in `epoch`.
    pub async fn check_primary(
        &self,
        client: &Client,
        epoch: u64,
        timeline: u32,
    ) -> Result<(), Error> {
        crate::schema::require_current_schema(client).await?;
        let released @ ReleasedHistory { position, mark, .. } = self.get_released_history();
        if epoch < position.epoch && timeline < released.timeline {
            let sql = "SELECT muster.is_restore_declared(muster.get_epoch_time($1))";
            if !client.query_one(sql, &[&position.epoch.cast_signed()]).await?.get::<_, bool>(0) {
                return Err(Error::Interrupted(format!(
                    "the primary is deposed: it has timeline {timeline}, and this node has served timeline {}; \
                     if that server is gone, run muster restore, and if it was a copy, empty the node's data_directory",
                    released.timeline
                )));
            }
        }
        let (commit_lsn, commit_xid, commit_time_us) = released.commit;
        let detection = client
            .query_typed_one(
                DETECTION_SQL,
                &[
                    (&position.epoch.cast_signed(), Type::INT8),
                    (&PgLsn::from(position.lsn), Type::PG_LSN),
                    (&PgLsn::from(mark.lsn), Type::PG_LSN),
                    (&mark.time_us, Type::INT8),
                    (&PgLsn::from(commit_lsn), Type::PG_LSN),
                    (&i64::from(commit_xid), Type::INT8),
                    (&commit_time_us, Type::INT8),
                ],
            )
            .await?;
        let restored_epoch = (!detection.get::<_, bool>(0)).then_some(position.epoch.cast_signed());
        let parameters = [
            (&released.branches.as_flattened() as _, Type::INT8_ARRAY),
            (&restored_epoch as _, Type::INT8),
        ];
        let sql = "SELECT * FROM muster.exchange_branches($1, $2)";
        let rows = client.query_typed(sql, &parameters).await?;
        {
            let mut state = self.0.lock().unwrap();
            state.released.branches = std::array::from_fn(|index| {
                rows.get(index).map_or([0; 3], |row| std::array::from_fn(|column| row.get(column)))
            });
            state.primary_timeline = timeline;
            if state.last_commits.last().is_none_or(|(followed, _)| *followed != epoch) {
                state.last_commits.push((epoch, None));
            }
        }
        self.refresh_state(client, epoch).await
    }

    pub(super) async fn refresh_state(&self, client: &Client, epoch: u64) -> Result<(), Error> {
        let row = client.query_one(STATE_SQL, &[&epoch.cast_signed()]).await?;
        let mut state = self.0.lock().unwrap();
        let previous = std::mem::replace(&mut state.lost_after_us, row.get(0));
        state.declared_at_us = row.get(4);
        if previous.is_none() && state.lost_after_us.is_some() {
            tracing::warn!(
                "the database lacks commits that devices have received; run muster restore"
            );
        }
        if let Some(lsn) = row.get::<_, Option<PgLsn>>(1) {
            let position = Position { epoch, lsn: row.get::<_, PgLsn>(3).into() };
            state
                .next_mark
                .get_or_insert((position, Mark { lsn: lsn.into(), time_us: row.get(2) }));
        }
        Ok(())
    }
}
