//! The relay's protocol. Over TLS 1.3, a subscriber sends its token and its node id, and then each
//! LSN that it acknowledges. The publisher sends length-delimited events.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::error::Error;
use crate::stream::output::Commit;
use crate::stream::source::Event;

/// The name in every certificate. Its number is the version of the protocol.
pub(super) const SERVER_NAME: &str = "muster-relay-1";

/// A secret of one node, whose SHA-256 hash is in `muster.relays`.
pub(super) type Token = [u8; 32];

pub(super) fn encode_event(event: &Event, buffer: &mut Vec<u8>) {
    let commit_bytes;
    let (tag, content): (u8, &[u8]) = match event {
        Event::Data(content) => (b'D', content),
        Event::Barrier(content) => (b'B', content),
        Event::Invalidation(content) => (b'I', content),
        Event::Commit { commit: Commit { lsn, xid, time_microseconds }, end_lsn } => {
            let fields = [*lsn, (*xid).into(), time_microseconds.cast_unsigned(), *end_lsn];
            commit_bytes = fields.map(u64::to_be_bytes);
            (b'C', commit_bytes.as_flattened())
        }
    };
    buffer.put_u32(content.len() as u32 + 1);
    buffer.put_u8(tag);
    buffer.put_slice(content);
}

/// `frame` is without its length. Returns `None` if it is malformed.
pub(super) fn decode_event(mut frame: Bytes) -> Option<Event> {
    Some(match frame.try_get_u8().ok()? {
        b'D' => Event::Data(frame),
        b'B' => Event::Barrier(frame),
        b'I' => Event::Invalidation(frame),
        b'C' => {
            let mut read = || frame.try_get_u64().ok();
            let (lsn, xid, time_microseconds) = (read()?, read()? as u32, read()?.cast_signed());
            Event::Commit { commit: Commit { lsn, xid, time_microseconds }, end_lsn: read()? }
        }
        _ => return None,
    })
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
        .and_then(|own| own.with_no_client_auth().with_single_cert(vec![cert.der().clone()], key))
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
