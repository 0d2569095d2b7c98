//! Passes a device's unfinished transfers from one of its connections to the next.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use muster_protocol::{DeviceId, UnfinishedTransfers};
use quick_cache::Weighter;
use quick_cache::unsync::Cache;

use crate::auth::Token;
use crate::connections::session::{Session, lock};
use crate::node::Node;

/// For the devices that are not connected. It holds the largest list twice.
const CACHE_SIZE: u64 = 128 << 20;
/// What an entry takes beside its transfers.
const ENTRY_SIZE: u64 = 2 << 10;
const ESTIMATED_ENTRY_COUNT: usize = 1000;
/// A link is slowest just before an outage, which says nothing about its rate afterwards.
const WINDOW_AGE_MAX: Duration = Duration::from_secs(60);

type Key = (Arc<str>, DeviceId);
/// With the token under whose claims the transfers were started, and the end of their connection.
type Entry = (Arc<Token>, UnfinishedTransfers, Instant);

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<Key, Entry> for EntryWeighter {
    fn weight(&self, _: &Key, (_, transfers, _): &Entry) -> u64 {
        ENTRY_SIZE + transfers.get_size() as u64
    }
}

pub(crate) struct TransferCache(Mutex<Cache<Key, Entry, EntryWeighter>>);

impl Default for TransferCache {
    fn default() -> Self {
        Self(Cache::with_weighter(ESTIMATED_ENTRY_COUNT, CACHE_SIZE, EntryWeighter).into())
    }
}

impl TransferCache {
    /// Keeps what `session` has not finished, unless another connection has taken it over.
    pub async fn save_transfers(&self, session: &Session) {
        let transfers =
            session.multiplexer.lock().await.take_unfinished(session.opened_at.elapsed());
        if let Some(transfers) = transfers.filter(|transfers| !transfers.is_empty()) {
            let token = session.token.load_full();
            lock(&self.0).insert(
                (token.subject.clone(), session.device_id),
                (token, transfers, Instant::now()),
            );
        }
    }
}

impl Node {
    /// The device's previous connection may still be open here, if its reset was lost.
    pub(crate) async fn take_transfers(
        &self,
        token: &Token,
        device_id: DeviceId,
    ) -> UnfinishedTransfers {
        let sessions = self.sessions.find_sessions(&token.subject);
        for previous in sessions.iter().filter(|session| session.device_id == device_id) {
            self.transfers.save_transfers(previous).await;
        }
        let entry = lock(&self.transfers.0).remove(&(token.subject.clone(), device_id));
        let entry = entry.filter(|(_, (old, ..))| {
            self.definitions.load().has_equal_claims(&self.config.auth, old, token)
        });
        let Some((_, (_, mut transfers, saved_at))) = entry else { return Default::default() };
        if saved_at.elapsed() > WINDOW_AGE_MAX {
            transfers.reset_window();
        }
        transfers
    }
}
