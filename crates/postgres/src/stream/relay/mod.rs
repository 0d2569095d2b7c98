//! Relays one node's replication slot to the others, so that the primary decodes its WAL once.
//!
//! Every node starts on a slot of its own, offers it in `muster.relays`, and changes to the oldest
//! offer. A relay carries the server's committed transactions. It also commits its subscribers'
//! barriers and tells them what the standbys have flushed. A subscriber does either itself if the
//! relay is late, so no guarantee depends on which node relays or on how many do.

mod publisher;
mod subscription;
mod tls;

use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::Duration;

use foldhash::HashMap;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::Instant;

pub(super) use self::publisher::Publisher;
pub(super) use self::subscription::Subscription;
use super::barrier::Barrier;
use crate::error::Error;

/// A subscriber that has acknowledged nothing for this long no longer holds the slot back. If it
/// returns, it rebuilds its views.
const HOLD_TIMEOUT: Duration = Duration::from_secs(15);
/// Both ends send something at this interval, even while the server decodes a bulk transaction.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// A subscriber sends numbers of 64 bits: an LSN to acknowledge, or a barrier's number with this bit
/// and then its time. It sends a barrier only to a relay that has reported a durable LSN.
const BARRIER_FLAG: u64 = 1 << 63;

/// What a relay does once for all its subscribers. It belongs to one replication session, because an
/// LSN means something only in one server's history.
#[derive(Default)]
pub(super) struct SharedWork {
    /// How far this node's monitor has seen the standby quorum flush.
    pub own_durable_lsn: watch::Sender<u64>,
    /// The same for the node whose relay this one reads. It is 0 if the server has no standbys, and
    /// `None` without a relay that shares its work.
    pub relayed_durable_lsn: watch::Sender<Option<u64>>,
    /// The last barrier that this node has asked its relay to commit.
    pub delegated_barrier: watch::Sender<Option<Barrier>>,
    /// By node id, the barriers that this node's next commit must carry.
    pub subscriber_barriers: Mutex<HashMap<u64, Barrier>>,
}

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
