//! Notices a server that lacks commits which this node has released.

use std::sync::Mutex;

use muster_protocol::{DatabaseId, Position};
use serde::{Deserialize, Serialize};
use tokio_postgres::Client;
use tokio_postgres::types::PgLsn;

use crate::error::Error;

const STATE_SQL: &str = "
    SELECT (SELECT max(known_at_us) FROM muster.detected_restores WHERE NOT muster.is_restore_declared(known_at_us)),
           marked_lsn, muster.get_microseconds(marked_at), pg_current_wal_insert_lsn()
    FROM (SELECT) AS one LEFT JOIN muster.clock_marks ON epoch = $1 AND NOT is_start";

/// What a node has released to its devices. Every later primary has all of it, unless it was restored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleasedHistory {
    database_id: DatabaseId,
    position: Position,
    timeline: u32,
    /// A clock mark of that epoch. Unlike `position`, it shows a loss after any number of restarts.
    mark: Mark,
    /// The epochs that led to it without a restore, newest first, and then zeros.
    earlier_epochs: [u64; 8],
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
    lost_after_us: Option<i64>,
    /// The primary's epoch has all of `released`.
    is_continued: bool,
    primary_timeline: u32,
}

pub(crate) struct HistoryMonitor(Mutex<State>);

impl HistoryMonitor {
    pub fn new(database_id: DatabaseId, saved: Option<ReleasedHistory>) -> Self {
        let released = saved.filter(|own| own.database_id == database_id);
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

    pub(super) fn record_release(&self, position: Position) {
        let state = &mut *self.0.lock().unwrap();
        let ReleasedHistory { position: previous, mark, earlier_epochs, .. } = &mut state.released;
        if previous.epoch != position.epoch {
            *mark = Mark::default();
            earlier_epochs.rotate_right(1);
            earlier_epochs[0] = previous.epoch;
            if !state.is_continued {
                earlier_epochs.fill(0);
            }
        }
        *previous = position;
        state.released.timeline = state.primary_timeline;
        state.next_mark.take_if(|(own, _)| own.epoch != position.epoch);
        if let Some((_, mark)) = state.next_mark.take_if(|(own, _)| own.lsn <= position.lsn) {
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
        let released @ ReleasedHistory { position, mark, earlier_epochs, .. } =
            self.get_released_history();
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
        let (lsn, marked_lsn) = (PgLsn::from(position.lsn), PgLsn::from(mark.lsn));
        let (known_epoch, epochs) =
            (position.epoch.cast_signed(), Vec::from(earlier_epochs.map(u64::cast_signed)));
        let sql = "SELECT muster.detect_restore($1, $2, $3, $4, $5)";
        let row = client
            .query_one(sql, &[&known_epoch, &lsn, &marked_lsn, &mark.time_us, &epochs])
            .await?;
        {
            let mut state = self.0.lock().unwrap();
            (state.is_continued, state.primary_timeline) = (row.get(0), timeline);
        }
        self.refresh_state(client, epoch).await
    }

    pub(super) async fn refresh_state(&self, client: &Client, epoch: u64) -> Result<(), Error> {
        let row = client.query_one(STATE_SQL, &[&epoch.cast_signed()]).await?;
        let mut state = self.0.lock().unwrap();
        let previous = std::mem::replace(&mut state.lost_after_us, row.get(0));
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
