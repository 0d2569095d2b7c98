//! Issues tickets, and accepts each early flight at most once among all nodes.
//!
//! A flight names one node and its own time. That node accepts it only around that time, and
//! remembers it for as long. Refused early data is never decrypted, and the device sends it again
//! after the handshake.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError};

use crate::get_unix_time_ms;
use crate::ticket::{EarlyKey, Identity, Offer, TICKET_LIFETIME_MS, Ticket, hash_url};

/// Covers a round trip, the drift of a device's clock and the offset between two nodes' clocks.
const TIME_TOLERANCE_MS: u64 = 5000;
const REMEMBERED_FLIGHT_COUNT_MAX: usize = 200_000;

pub struct EarlyDataFilter {
    key: [u8; 32],
    key_id: [u8; 8],
    register: Arc<ReplayRegister>,
}

/// One per node process, for all transports and certificates.
pub struct ReplayRegister {
    url_hash: [u8; 16],
    state: Mutex<RegisterState>,
}

struct RegisterState {
    /// Invariant: `flights` has every accepted flight that was sent after this time.
    complete_after_ms: u64,
    flights: BTreeSet<(u64, [u8; 32])>,
}

impl ReplayRegister {
    /// No other node may have `url`.
    pub fn new(url: &str) -> Self {
        Self::start_at(url, get_unix_time_ms())
    }

    fn start_at(url: &str, now_ms: u64) -> Self {
        // The node's previous process may have accepted flights up to this time.
        let complete_after_ms = now_ms + TIME_TOLERANCE_MS;
        let state = RegisterState { complete_after_ms, flights: BTreeSet::new() };
        Self { url_hash: hash_url(url), state: state.into() }
    }

    /// Returns whether this is provably the flight's first use. Copies of `offer` in other ClientHellos
    /// have the same `binder`, and so take no further entries.
    fn insert_flight(&self, offer: &Offer, binder: [u8; 32], now_ms: u64) -> bool {
        if offer.url_hash != self.url_hash || offer.sent_at_ms.abs_diff(now_ms) > TIME_TOLERANCE_MS
        {
            return false;
        }
        let flight = (offer.sent_at_ms, binder);
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        while let Some(&(sent_at_ms, _)) = state.flights.first()
            && (sent_at_ms + TIME_TOLERANCE_MS < now_ms
                || state.flights.len() >= REMEMBERED_FLIGHT_COUNT_MAX)
        {
            state.flights.pop_first();
            state.complete_after_ms = sent_at_ms;
        }
        offer.sent_at_ms > state.complete_after_ms && state.flights.insert(flight)
    }
}

impl EarlyDataFilter {
    /// Nodes with the same `private_key` accept each other's tickets.
    pub fn new(private_key: &[u8], register: Arc<ReplayRegister>) -> Self {
        let key = blake3::derive_key("muster early data tickets, version 1", private_key);
        let hash = blake3::derive_key("muster early data key id, version 1", private_key);
        Self { key, key_id: std::array::from_fn(|index| hash[index]), register }
    }

    pub fn issue_ticket(&self) -> Ticket {
        self.issue_ticket_at(get_unix_time_ms())
    }

    fn issue_ticket_at(&self, issued_at_ms: u64) -> Ticket {
        let identity = Identity { issued_at_ms, salt: rand::random(), key_id: self.key_id };
        Ticket { identity, secret: self.derive_secret(&identity), received_at_ms: 0 }
    }

    /// The key of the early data of `client_hello`, if the node may act on it.
    pub(crate) fn accept_flight(&self, client_hello: &[u8], now_ms: u64) -> Option<EarlyKey> {
        let (offer, binder) = Offer::find(client_hello)?;
        let secret = self.derive_secret(&offer.identity);
        let is_accepted = offer.identity.key_id == self.key_id
            && now_ms.saturating_sub(offer.identity.issued_at_ms) <= TICKET_LIFETIME_MS
            && offer.compute_binder(&secret) == binder
            && self.register.insert_flight(&offer, binder, now_ms);
        is_accepted.then(|| EarlyKey::derive(&secret, client_hello))
    }

    fn derive_secret(&self, identity: &Identity) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        hasher.update(&identity.issued_at_ms.to_le_bytes()).update(&identity.salt);
        hasher.finalize().into()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const HOUR_MS: u64 = 3_600_000;
    const URLS: [&str; 2] = ["wss://a", "wss://b"];

    fn start_node(url: &str, now_ms: u64) -> EarlyDataFilter {
        EarlyDataFilter::new(b"key", ReplayRegister::start_at(url, now_ms).into())
    }

    #[test]
    fn another_node_accepts_a_stored_ticket_days_later_whatever_the_offset_of_the_device() {
        let ticket = start_node(URLS[0], 0).issue_ticket_at(HOUR_MS);
        let stored = Ticket { received_at_ms: 901 * HOUR_MS, ..ticket }.encode();
        let ticket = Ticket::decode(&stored).unwrap();
        let node = start_node(URLS[1], 2 * HOUR_MS);
        let client_hello = ticket.create_offer(URLS[1], 972 * HOUR_MS);
        let key = node.accept_flight(&client_hello, 72 * HOUR_MS).unwrap();
        assert_eq!(key.0, EarlyKey::derive(&ticket.secret, &client_hello).0);

        let unrelated = EarlyDataFilter::new(b"other", ReplayRegister::start_at(URLS[1], 0).into());
        assert!(unrelated.accept_flight(&client_hello, 72 * HOUR_MS).is_none());
        let expired = ticket.create_offer(URLS[1], 1100 * HOUR_MS);
        assert!(node.accept_flight(&expired, 200 * HOUR_MS).is_none());
    }

    #[test]
    fn only_a_holder_of_the_secret_adds_to_the_register() {
        let node = start_node(URLS[0], 0);
        let ticket = Ticket { received_at_ms: HOUR_MS, ..node.issue_ticket_at(HOUR_MS) };
        let forged = Ticket { secret: [0; 32], ..ticket.clone() };
        assert!(node.accept_flight(&forged.create_offer(URLS[0], HOUR_MS), HOUR_MS).is_none());
        for _ in 0..2 {
            let offer = ticket.create_offer(URLS[0], HOUR_MS);
            assert!(node.accept_flight(&offer, HOUR_MS).is_some());
            assert!(node.accept_flight(&[&offer[..], b"another"].concat(), HOUR_MS).is_none());
        }
        assert_eq!(node.register.state.lock().unwrap().flights.len(), 2);
    }

    #[test]
    fn ticket_expires_on_the_device() {
        let ticket = Ticket::receive(&start_node(URLS[0], 0).issue_ticket().encode()).unwrap();
        for (age_hours, expected) in [(0, false), (167, false), (169, true)] {
            let received_at_ms = ticket.received_at_ms - age_hours * HOUR_MS;
            assert_eq!(Ticket { received_at_ms, ..ticket.clone() }.is_expired(), expected);
        }
    }

    #[test]
    fn no_flight_is_accepted_twice_or_late_among_nodes_that_restart() {
        let mut random = StdRng::seed_from_u64(1);
        let mut nodes = URLS.map(|url| start_node(url, 0));
        let ticket = nodes[0].issue_ticket_at(0);
        let (mut flights, mut accepted_times, mut now_ms) = (Vec::new(), BTreeSet::new(), 0);
        for _ in 0..20_000 {
            now_ms += random.random_range(1..300);
            let index = random.random_range(0..URLS.len());
            if random.random_bool(0.01) {
                nodes[index] = start_node(URLS[index], now_ms);
            }
            let device_time_ms = now_ms + random.random_range(0..6000);
            let offer = ticket.create_offer(URLS[index], device_time_ms);
            flights.push((now_ms, [offer, now_ms.to_le_bytes().into()].concat()));
            for _ in 0..5 {
                let age = random.random_range(0..flights.len().min(100));
                let (created_at_ms, client_hello) = &flights[flights.len() - 1 - age];
                for _ in nodes.iter().filter_map(|node| node.accept_flight(client_hello, now_ms)) {
                    assert!(accepted_times.insert(*created_at_ms));
                    assert!(now_ms - created_at_ms <= 6000 + TIME_TOLERANCE_MS);
                }
            }
        }
        assert!(accepted_times.len() > 10_000);
    }
}
