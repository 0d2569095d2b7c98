//! Barriers and heartbeats: transactional logical messages that a node sends to itself.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Buf;

use super::Context;
use crate::error::{Error, run_with_timeout};
use crate::pool::{CONTROL_TIMEOUT, Session};

pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The number is the version of the message's format.
pub(super) const MESSAGE_PREFIX: &str = "muster_barrier_1";
/// The gate waits for the standbys, so the commit need not, and cannot hang when they are down.
pub(super) const SESSION_SETTINGS: &str = "SET synchronous_commit = local";

#[derive(Clone, Copy, Debug)]
pub(super) struct Barrier {
    pub node_id: u64,
    pub number: u64,
    /// Since the node's start.
    pub sent_microseconds: u64,
}

impl Barrier {
    fn encode(self) -> Vec<u8> {
        [self.node_id, self.number, self.sent_microseconds].map(u64::to_be_bytes).concat()
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let mut read = || bytes.try_get_u64().ok();
        Some(Self { node_id: read()?, number: read()?, sent_microseconds: read()? })
    }
}

/// Commits the highest requested number at once, and again after each idle second. The requests
/// that arrive during a commit share the next one.
pub(super) async fn write_barriers(
    context: Arc<Context>,
    mut session: Session,
) -> Result<Infallible, Error> {
    let sql = format!("SELECT FROM pg_logical_emit_message(true, '{MESSAGE_PREFIX}', $1::bytea)");
    let statement =
        run_with_timeout("preparing a barrier", CONTROL_TIMEOUT, session.prepare(&sql)).await?;
    let mut numbers = context.barrier_number.subscribe();
    loop {
        let message = Barrier {
            node_id: context.node_id,
            number: *numbers.borrow_and_update(),
            sent_microseconds: context.start_time.elapsed().as_micros() as u64,
        }
        .encode();
        let commit = async { session.get_client().execute(&statement, &[&message]).await };
        run_with_timeout("committing a barrier", CONTROL_TIMEOUT, commit).await?;
        let _ = tokio::time::timeout(HEARTBEAT_INTERVAL, numbers.changed()).await;
    }
}
