//! Relays one node's replication slot to the others, so that the primary decodes its WAL once.
//!
//! Every node starts on a slot of its own, offers it in `muster.relays`, and changes to the oldest
//! offer. A relay carries the server's committed transactions, and each node keeps its own barriers and
//! its own gate, so no guarantee depends on which node relays or on how many do.

mod publisher;
mod subscription;
mod tls;

use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::Duration;

use foldhash::HashMap;
use tokio::net::TcpListener;
use tokio::time::Instant;

pub(super) use self::publisher::Publisher;
pub(super) use self::subscription::Subscription;
use crate::error::Error;

/// A subscriber that has acknowledged nothing for this long no longer holds the slot back. If it
/// returns, it rebuilds its views.
const HOLD_TIMEOUT: Duration = Duration::from_secs(15);
/// Both ends send something at this interval, even while the server decodes a bulk transaction.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// The state that outlives a replication session.
pub(crate) struct Relay {
    listener: TcpListener,
    /// By node id, the LSN from which each subscriber may have to copy this node's slot, and the
    /// time of that acknowledgement.
    holds: Mutex<HashMap<u64, (u64, Instant)>>,
}

impl Relay {
    pub async fn bind(address: SocketAddr) -> Result<Self, Error> {
        let listener = TcpListener::bind(address).await.map_err(|error| Error::Setting {
            problem: format!("cannot relay the change stream on {address}: {error}"),
            fix: "set relay_listen to a free port of an address that the other nodes reach".into(),
        })?;
        Ok(Self { listener, holds: Mutex::default() })
    }

    /// The lowest LSN that a subscriber needs, if there is a subscriber.
    pub(super) fn get_held_lsn(&self) -> Option<u64> {
        let mut holds = self.holds.lock().unwrap();
        holds.retain(|_, (_, time)| time.elapsed() < HOLD_TIMEOUT);
        holds.values().map(|&(lsn, _)| lsn).min()
    }

    fn set_hold(&self, node_id: u64, lsn: u64) {
        self.holds.lock().unwrap().insert(node_id, (lsn, Instant::now()));
    }

    /// After an outage of the database, the subscribers get their full time to copy the slot.
    fn renew_holds(&self) {
        self.holds.lock().unwrap().values_mut().for_each(|(_, time)| *time = Instant::now());
    }
}
