//! The ticket with which a device encrypts early data.

use serde::{Deserialize, Serialize};

use crate::{EARLY_PROTOCOL, NATIVE_PROTOCOL, get_unix_time_ms};

/// Starts the ALPN name that carries an [`Offer`]. A server ignores the names that it does not know.
const OFFER_PREFIX: &[u8] = b"muster-ticket/";
pub(crate) const TICKET_LIFETIME_MS: u64 = 7 * 24 * 3_600_000;

/// A node's first frame on a native transport. It grants no access; only a token does.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ticket {
    pub(crate) identity: Identity,
    pub(crate) secret: [u8; 32],
    /// On the device's clock.
    pub(crate) received_at_ms: u64,
}

/// The public part of a ticket, from which a node derives its secret.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub issued_at_ms: u64,
    pub salt: [u8; 16],
    /// Tells a node whether it has the key that issued the ticket.
    pub key_id: [u8; 8],
}

/// What a ClientHello says about its early data.
#[derive(Serialize, Deserialize)]
pub(crate) struct Offer {
    pub identity: Identity,
    /// The issue time plus the ticket's age, so an offset of the device's clock cancels out.
    pub sent_at_ms: u64,
    pub url_hash: [u8; 16],
    /// Tells the offers of one millisecond apart.
    pub nonce: [u8; 8],
}

impl Offer {
    /// Follows the offer, and proves that its sender has the ticket's `secret`.
    pub fn compute_binder(&self, secret: &[u8; 32]) -> blake3::Hash {
        let key = blake3::derive_key("muster early data binder, version 1", secret);
        blake3::keyed_hash(
            &key,
            &postcard::to_stdvec(self).expect("serializing to a Vec cannot fail"),
        )
    }

    /// Whether `client_hello` has an offer in any form, and so is followed by early data.
    pub fn is_present(client_hello: &[u8]) -> bool {
        Self::find_bytes(client_hello).is_some()
    }

    /// The offer and its binder. Their position does not matter, because the early key covers all of `client_hello`.
    pub fn find(client_hello: &[u8]) -> Option<(Self, [u8; 32])> {
        postcard::from_bytes(Self::find_bytes(client_hello)?).ok()
    }

    fn find_bytes(client_hello: &[u8]) -> Option<&[u8]> {
        let index =
            client_hello.windows(OFFER_PREFIX.len()).position(|window| window == OFFER_PREFIX)?;
        Some(&client_hello[index + OFFER_PREFIX.len()..])
    }
}

/// Encrypts the early data of one ClientHello.
pub(crate) struct EarlyKey(pub [u8; 32]);

impl EarlyKey {
    /// `client_hello` has the device's key share, so early data cannot be moved to a handshake
    /// whose answers someone else can read.
    pub fn derive(secret: &[u8; 32], client_hello: &[u8]) -> Self {
        Self(blake3::keyed_hash(secret, client_hello).into())
    }
}

impl Ticket {
    /// Decodes a ticket that has just arrived.
    pub fn receive(frame: &[u8]) -> Option<Self> {
        Some(Self { received_at_ms: get_unix_time_ms(), ..Self::decode(frame)? })
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("serializing to a Vec cannot fail")
    }

    /// A device must not encrypt with an expired ticket, because its issuer's key may have been compromised since.
    pub fn is_expired(&self) -> bool {
        get_unix_time_ms().abs_diff(self.received_at_ms) > TICKET_LIFETIME_MS
    }

    pub(crate) fn create_offer(&self, url: &str, now_ms: u64) -> Vec<u8> {
        let age_ms = now_ms.saturating_sub(self.received_at_ms);
        let sent_at_ms = self.identity.issued_at_ms.saturating_add(age_ms);
        let offer = Offer {
            identity: self.identity,
            sent_at_ms,
            url_hash: hash_url(url),
            nonce: rand::random(),
        };
        let binder = offer.compute_binder(&self.secret);
        postcard::to_extend(&(offer, binder.as_bytes()), OFFER_PREFIX.to_vec())
            .expect("serializing to a Vec cannot fail")
    }
}

/// The ALPN names with which a device asks the node at `url` for a native transport.
pub(crate) fn list_protocols(ticket: Option<&Ticket>, url: &str) -> Vec<Vec<u8>> {
    let mut protocols = vec![NATIVE_PROTOCOL.to_vec()];
    if let Some(ticket) = ticket {
        protocols.extend([EARLY_PROTOCOL.to_vec(), ticket.create_offer(url, get_unix_time_ms())]);
    }
    protocols
}

pub(crate) fn hash_url(url: &str) -> [u8; 16] {
    let hash = blake3::hash(url.as_bytes());
    std::array::from_fn(|index| hash.as_bytes()[index])
}
