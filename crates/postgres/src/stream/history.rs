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
    /// A clock mark of that epoch. Unlike `position`, it shows a loss after any number of restarts.
    mark: Mark,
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
        if std::mem::replace(&mut state.released.position, position).epoch != position.epoch {
            state.released.mark = Mark::default();
        }
        state.next_mark.take_if(|(own, _)| own.epoch != position.epoch);
        if let Some((_, mark)) = state.next_mark.take_if(|(own, _)| own.lsn <= position.lsn) {
            state.released.mark = mark;
        }
    }

    /// Must precede every push and every release in `epoch`.
    pub async fn check_primary(&self, client: &Client, epoch: u64) -> Result<(), Error> {
        let ReleasedHistory { position, mark, .. } = self.get_released_history();
        let (lsn, marked_lsn) = (PgLsn::from(position.lsn), PgLsn::from(mark.lsn));
        let sql = "SELECT muster.detect_restore($1, $2, $3, $4)";
        client
            .execute(sql, &[&position.epoch.cast_signed(), &lsn, &marked_lsn, &mark.time_us])
            .await?;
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
