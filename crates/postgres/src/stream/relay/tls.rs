//! The relay's connections. Over TLS 1.3, a subscriber sends its token and its node id, and then each
//! LSN that it acknowledges. The publisher sends length-delimited events.

use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::error::Error;

/// The name in every certificate. Its number is the version of the protocol.
pub(super) const SERVER_NAME: &str = "muster-relay-1";

/// A secret of one node, whose SHA-256 hash is in `muster.relays`.
pub(super) type Token = [u8; 32];

/// The node computes the hash, because PostgreSQL can log a statement's parameters.
pub(super) fn hash_token(token: &Token) -> Vec<u8> {
    ring::digest::digest(&ring::digest::SHA256, token).as_ref().to_vec()
}

#[expect(deprecated, reason = "the PostgreSQL client needs ring, and one provider is enough")]
fn create_crypto_provider() -> Arc<CryptoProvider> {
    let kx_groups = vec![kx_group::X25519];
    CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() }.into()
}

fn convert_error(error: impl std::fmt::Display) -> Error {
    Error::Interrupted(format!("cannot configure TLS for the relay: {error}"))
}

/// Returns an acceptor with a new key, and its certificate.
pub(super) fn create_acceptor() -> Result<(TlsAcceptor, CertificateDer<'static>), Error> {
    let rcgen::CertifiedKey { cert, signing_key } =
        rcgen::generate_simple_self_signed([SERVER_NAME.to_owned()]).map_err(convert_error)?;
    let key = PrivatePkcs8KeyDer::from(signing_key.serialize_der()).into();
    let config = ServerConfig::builder_with_provider(create_crypto_provider())
        .with_protocol_versions(&[&TLS13])
        .and_then(|item| item.with_no_client_auth().with_single_cert(vec![cert.der().clone()], key))
        .map_err(convert_error)?;
    Ok((Arc::new(config).into(), cert.into()))
}

/// The connector trusts only `certificate`.
pub(super) fn create_connector(certificate: &[u8]) -> Result<TlsConnector, Error> {
    let mut roots = RootCertStore::empty();
    roots.add(certificate.into()).map_err(convert_error)?;
    let builder = ClientConfig::builder_with_provider(create_crypto_provider());
    let builder = builder.with_protocol_versions(&[&TLS13]).map_err(convert_error)?;
    Ok(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into())
}
