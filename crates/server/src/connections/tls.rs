//! TLS 1.3, with session tickets that every node with the same private key accepts.

use std::path::Path;
use std::sync::Arc;

use muster_transport::{EarlyDataFilter, NodeTls, ReplayRegister};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use rustls::ServerConfig;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::ProducesTickets;

use crate::{ServerError, TlsConfig};

const TICKET_LIFETIME_S: u32 = 24 * 3600;
const TICKET_SALT_SIZE: usize = 16;

#[expect(deprecated, reason = "the PostgreSQL client needs ring, and one provider is enough")]
pub(crate) fn create_crypto_provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

/// The node's certificate and key.
pub(crate) struct TlsIdentity {
    config: ServerConfig,
    key: PrivateKeyDer<'static>,
}

impl TlsIdentity {
    pub fn create_node_tls(self, register: Arc<ReplayRegister>) -> Arc<NodeTls> {
        NodeTls::new(self.config, EarlyDataFilter::new(self.key.secret_der(), register)).into()
    }
}

/// The text of a key file: UTF-8, or the encoding that its byte order mark names.
pub(crate) fn decode_text(bytes: &[u8]) -> std::borrow::Cow<'_, str> {
    encoding_rs::UTF_8.decode(bytes).0
}

pub(crate) fn load_tls(config: &TlsConfig) -> Result<TlsIdentity, ServerError> {
    fn describe(path: &Path, error: impl ToString) -> ServerError {
        ServerError::Tls { path: path.to_owned(), reason: error.to_string() }
    }
    let TlsConfig { certificate_file, key_file } = config;
    let read_text = |path: &Path| {
        let bytes = std::fs::read(path).map_err(|error| describe(path, error))?;
        Ok::<_, ServerError>(decode_text(&bytes).into_owned())
    };
    let chain = CertificateDer::pem_slice_iter(read_text(certificate_file)?.as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .map_err(|error| describe(certificate_file, error))?;
    let key = PrivateKeyDer::from_pem_slice(read_text(key_file)?.as_bytes())
        .map_err(|error| describe(key_file, error))?;
    let secret = blake3::derive_key("muster TLS session tickets, version 1", key.secret_der());
    // rustls prefers P-384 whenever both ends support it, whatever their order. That costs a
    // HelloRetryRequest, so one more round trip, and several times the CPU. Every TLS 1.3 client has P-256.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    let provider = CryptoProvider { kx_groups, ..create_crypto_provider() };
    let mut server = ServerConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key.clone_key()))
        .map_err(|error| describe(certificate_file, error))?;
    server.ticketer = Arc::new(Ticketer { secret });
    server.send_tls13_tickets = 1;
    Ok(TlsIdentity { config: server, key })
}

/// A ticket is a random salt, then the issue time and the session state, encrypted with a key that
/// is derived from the salt. Each key encrypts one ticket, so the nonce is constant.
struct Ticketer {
    secret: [u8; 32],
}

impl Ticketer {
    fn derive_key(&self, salt: &[u8]) -> Option<(LessSafeKey, Nonce)> {
        let key = blake3::keyed_hash(&self.secret, salt);
        let key = UnboundKey::new(&CHACHA20_POLY1305, key.as_bytes()).ok()?;
        Some((LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12])))
    }
}

impl std::fmt::Debug for Ticketer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Ticketer").finish_non_exhaustive()
    }
}

impl ProducesTickets for Ticketer {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        TICKET_LIFETIME_S
    }

    fn encrypt(&self, state: &[u8]) -> Option<Vec<u8>> {
        let salt: [u8; TICKET_SALT_SIZE] = rand::random();
        let (key, nonce) = self.derive_key(&salt)?;
        let mut body = [&jsonwebtoken::get_current_timestamp().to_le_bytes(), state].concat();
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut body).ok()?;
        Some([&salt[..], &body].concat())
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        let (salt, body) = ticket.split_at_checked(TICKET_SALT_SIZE)?;
        let (key, nonce) = self.derive_key(salt)?;
        let mut body = body.to_vec();
        let plaintext = key.open_in_place(nonce, Aad::empty(), &mut body).ok()?;
        let (issued_at_s, state) = plaintext.split_first_chunk()?;
        let age_s =
            jsonwebtoken::get_current_timestamp().abs_diff(u64::from_le_bytes(*issued_at_s));
        (age_s <= TICKET_LIFETIME_S.into()).then(|| state.to_vec())
    }
}
