//! Which nodes a device should use: rendezvous hashing with bounded load. Routing only saves work;
//! any node of a shard serves any of its devices correctly.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use muster_protocol::DeviceId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A node takes devices up to the first multiple of the mean load, and keeps them up to the second.
const ASSIGN_LOAD_FACTOR: f64 = 1.15;
const KEEP_LOAD_FACTOR: f64 = 1.3;
/// Differences of this many sessions are not worth building a shared view on another node.
const LOAD_SLACK: f64 = 32.0;
const URL_COUNT_MAX: usize = 3;
/// A device that returns within this time cannot reach the node that it was sent to.
const REDIRECT_MEMORY: Duration = Duration::from_secs(60);
const REDIRECTED_COUNT_MAX: usize = 100_000;

/// A node that accepts devices.
#[derive(Clone, Debug)]
pub(crate) struct Peer {
    pub url: String,
    pub session_count: usize,
}

/// Orders `peers` for one affinity value: those with room first, each part by rendezvous hash.
pub(crate) fn rank_peers(peers: &[Peer], affinity: u64) -> Vec<String> {
    let load_max = get_load_bound(peers, ASSIGN_LOAD_FACTOR);
    let mut ranked: Vec<_> = peers.iter().collect();
    ranked.sort_by_cached_key(|peer| {
        (peer.session_count >= load_max, xxh3_64_with_seed(peer.url.as_bytes(), affinity))
    });
    ranked.into_iter().take(URL_COUNT_MAX).map(|peer| peer.url.clone()).collect()
}

fn get_load_bound(peers: &[Peer], factor: f64) -> usize {
    let total: usize = peers.iter().map(|peer| peer.session_count).sum();
    (total as f64 / peers.len().max(1) as f64 * factor + LOAD_SLACK) as usize
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Route {
    /// Serve the device now. The URLs are for its next connections.
    Serve(Vec<String>),
    Redirect(Vec<String>),
}

/// The loads are those last registered, plus this node's decisions since then.
pub(crate) struct Router {
    own_url: String,
    peers: Vec<Peer>,
    redirected_at: HashMap<DeviceId, Instant>,
}

impl Router {
    pub fn new(own_url: String) -> Self {
        Self { own_url, peers: Vec::new(), redirected_at: HashMap::default() }
    }

    pub fn set_peers(&mut self, peers: Vec<Peer>) {
        self.peers = peers;
        self.redirected_at.retain(|_, redirected_at| redirected_at.elapsed() < REDIRECT_MEMORY);
    }

    pub fn has_peer(&self, url: &str) -> bool {
        self.peers.iter().any(|peer| peer.url == url)
    }

    /// The nodes to try when this one cannot serve.
    pub fn get_other_urls(&self, affinity: u64) -> Vec<String> {
        let mut urls = rank_peers(&self.peers, affinity);
        urls.retain(|url| *url != self.own_url);
        urls
    }

    /// A device that is served here returns here, where its views are, unless this node has more
    /// than its share. Only `is_movable` devices pay for a redirect, and only once.
    pub fn route_device(&mut self, affinity: u64, device_id: DeviceId, is_movable: bool) -> Route {
        let mut urls = rank_peers(&self.peers, affinity);
        if is_movable
            && urls.first().is_some_and(|url| *url != self.own_url)
            && self.redirected_at.len() < REDIRECTED_COUNT_MAX
            && self.redirected_at.insert(device_id, Instant::now()).is_none()
        {
            self.add_session(&urls[0]);
            return Route::Redirect(urls);
        }
        let own_count = self.add_session(&self.own_url.clone());
        if own_count <= get_load_bound(&self.peers, KEEP_LOAD_FACTOR) {
            urls.retain(|url| *url != self.own_url);
            urls.insert(0, self.own_url.clone());
        }
        Route::Serve(urls)
    }

    fn add_session(&mut self, url: &str) -> usize {
        self.peers.iter_mut().find(|peer| peer.url == url).map_or(0, |peer| {
            peer.session_count += 1;
            peer.session_count
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_peers(session_counts: &[usize]) -> Vec<Peer> {
        let create_peer =
            |(index, &session_count)| Peer { url: format!("ws://{index}"), session_count };
        session_counts.iter().enumerate().map(create_peer).collect()
    }

    fn create_router(own_url: &str, session_counts: &[usize]) -> Router {
        let mut router = Router::new(own_url.to_owned());
        router.set_peers(create_peers(session_counts));
        router
    }

    #[test]
    fn removing_a_node_moves_only_its_devices_and_to_their_second_node() {
        let peers = create_peers(&[0; 5]);
        for affinity in 0..200 {
            let before = rank_peers(&peers, affinity);
            let expected = if before[0] == peers[4].url { &before[1] } else { &before[0] };
            assert_eq!(&rank_peers(&peers[..4], affinity)[0], expected);
        }
    }

    #[test]
    fn one_large_affinity_group_is_spread_within_the_load_bound() {
        let mut router = create_router("ws://0", &[0; 4]);
        for index in 0..10_000u128 {
            router.route_device(7, DeviceId(index.to_le_bytes()), true);
        }
        let largest = router.peers.iter().map(|peer| peer.session_count).max();
        assert!(largest <= Some(2500 * 115 / 100 + 33), "{:?}", router.peers);
    }

    #[test]
    fn a_device_is_redirected_once_and_only_if_it_is_movable() {
        let ranked = rank_peers(&create_peers(&[0; 3]), 7);
        let mut router = create_router(&ranked[2], &[0; 3]);
        let served = Route::Serve(vec![ranked[2].clone(), ranked[0].clone(), ranked[1].clone()]);
        assert_eq!(router.route_device(7, DeviceId([1; 16]), false), served);
        assert_eq!(router.route_device(7, DeviceId([1; 16]), true), Route::Redirect(ranked));
        assert_eq!(router.route_device(7, DeviceId([1; 16]), true), served);
    }

    #[test]
    fn an_overloaded_node_serves_the_device_and_names_another_for_next_time() {
        let mut router = create_router("ws://0", &[1000, 1000, 0]);
        let Route::Serve(urls) = router.route_device(7, DeviceId([1; 16]), false) else {
            panic!("expected Route::Serve");
        };
        assert_eq!(urls[0], "ws://2");
    }
}
