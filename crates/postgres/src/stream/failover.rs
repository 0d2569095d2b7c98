//! Tells a failover, in which no node can serve, from this node's own loss of the database.
//!
//! Every node that follows the stream commits a heartbeat each second. So while no standby receives
//! WAL, no node is better off than this one, and its devices should stay.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::Instant;
use tokio_postgres::types::PgLsn;

use super::context::Context;
use crate::connection::{Connection, Connector, Endpoint};
use crate::error::{Error, run_with_timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than the interval of heartbeats.
const SILENCE_DURATION: Duration = Duration::from_millis(1250);
/// The time that the node has to follow a promoted server, before its devices try the other nodes.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(8);

/// A server other than the one that the stream follows.
struct Standby<'a> {
    endpoint: &'a Endpoint,
    connection: Option<Connection>,
    /// The end of its WAL, and since when it has been that.
    progress: Option<(Option<PgLsn>, Instant)>,
}

impl Standby<'_> {
    /// Whether the server is a standby that receives no WAL.
    async fn is_detached(&mut self, connector: &Connector) -> Result<bool, Error> {
        let connection = match self.connection.take() {
            Some(connection) => connection,
            None => connector.open(self.endpoint).await?,
        };
        let sql = "SELECT pg_last_wal_receive_lsn(), pg_is_in_recovery()";
        let row = connection.client.query_typed_one(sql, &[]).await?;
        self.connection = Some(connection);
        self.progress.take_if(|(lsn, _)| *lsn != row.get(0));
        let (_, since) = self.progress.get_or_insert((row.get(0), Instant::now()));
        Ok(row.get::<_, bool>(1) && since.elapsed() >= SILENCE_DURATION)
    }
}

/// Extends `context.failover_deadline` while the stream and every standby are silent.
pub(super) async fn detect_failovers(context: Arc<Context>) -> Infallible {
    let (mut standbys, mut lost_epoch) = (Vec::new(), 0);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let silence = context.progress.lock().unwrap().last_release_time.elapsed();
        if silence < SILENCE_DURATION {
            // The engines have had a poll's time to see that the stream is live.
            context.failover_deadline.lock().unwrap().take_if(|_| standbys.is_empty());
            standbys.clear();
            continue;
        }
        if standbys.is_empty() {
            let primary = context.primary.borrow().clone();
            lost_epoch = primary.epoch;
            let endpoints = context
                .connector
                .endpoints
                .iter()
                .filter(|endpoint| **endpoint != primary.endpoint);
            standbys.extend(endpoints.map(|endpoint| Standby {
                endpoint,
                connection: None,
                progress: None,
            }));
        }
        let polls = standbys.iter_mut().map(|standby| {
            run_with_timeout(
                "polling a standby",
                POLL_TIMEOUT,
                standby.is_detached(&context.connector),
            )
        });
        let answers = join_all(polls).await;
        if !answers.is_empty() && answers.iter().all(|answer| matches!(answer, Ok(true))) {
            *context.failover_deadline.lock().unwrap() =
                Some((Instant::now() + RECOVERY_TIMEOUT, lost_epoch));
        }
    }
}
