//! `sslmode=verify-ca`, which checks the server's authority and not its name.
//!
//! `pgwire-replication` 0.5 checks the name in this mode too, and takes no verifier.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use pgwire_replication::{PgWireError, SslMode, TlsConfig};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_cert_signed_by_trust_anchor};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::error::Error;

/// The length and the code of PostgreSQL's `SSLRequest` message.
const SSL_REQUEST: u64 = 8 << 32 | 80_877_103;

pub(super) fn is_needed(tls: &TlsConfig) -> bool {
    tls.mode == SslMode::VerifyCa
}

pub(super) async fn start_tls(
    mut socket: TcpStream,
    tls: &TlsConfig,
    host: &str,
) -> Result<TlsStream<TcpStream>, Error> {
    let connector = TlsConnector::from(Arc::new(create_client_config(tls)?));
    let name = ServerName::try_from(host.to_owned()).map_err(|error| create_error(host, error))?;
    socket.write_u64(SSL_REQUEST).await?;
    if socket.read_u8().await? != b'S' {
        return Err(create_error(host, "the server does not support TLS"));
    }
    connector
        .connect(name, socket)
        .await
        .map_err(|error| create_error("TLS handshake failed", error))
}

fn create_error(subject: impl Display, cause: impl Display) -> Error {
    Error::Replication(PgWireError::Tls(format!("{subject}: {cause}")))
}

fn load_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let certificates = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
    certificates.map_err(|error| create_error(path.display(), error))
}

#[expect(deprecated, reason = "the crate has no other provider than ring")]
fn create_client_config(tls: &TlsConfig) -> Result<ClientConfig, Error> {
    let path = tls.ca_pem_path.as_ref().expect("verify-ca has a file of root certificates");
    let (certificates, mut roots) = (load_certificates(path)?, RootCertStore::empty());
    roots.add_parsable_certificates(certificates.clone());
    let (roots, provider) = (Arc::new(roots), Arc::new(rustls::crypto::ring::default_provider()));
    let signatures = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone())
        .build()
        .map_err(|error| create_error(path.display(), error))?;
    let verifier =
        AuthorityVerifier { certificates, roots, provider: provider.clone(), signatures };
    let builder = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier));
    match (&tls.client_cert_pem_path, &tls.client_key_pem_path) {
        (None, None) => Ok(builder.with_no_client_auth()),
        (Some(certificate_path), Some(key_path)) => {
            let key = PrivateKeyDer::from_pem_file(key_path)
                .map_err(|error| create_error(key_path.display(), error))?;
            (builder.with_client_auth_cert(load_certificates(certificate_path)?, key))
                .map_err(|error| create_error(certificate_path.display(), error))
        }
        _ => Err(create_error("sslcert and sslkey", "set both or neither")),
    }
}

#[derive(Debug)]
struct AuthorityVerifier {
    /// Those of `roots`. A self-signed server has one of them itself.
    certificates: Vec<CertificateDer<'static>>,
    roots: Arc<RootCertStore>,
    provider: Arc<CryptoProvider>,
    /// Verifies the signatures of the handshake.
    signatures: Arc<WebPkiServerVerifier>,
}

impl ServerCertVerifier for AuthorityVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer,
        intermediates: &[CertificateDer],
        _name: &ServerName,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if !self.certificates.iter().any(|certificate| certificate == end_entity) {
            verify_server_cert_signed_by_trust_anchor(
                &ParsedCertificate::try_from(end_entity)?,
                &self.roots,
                intermediates,
                now,
                self.provider.signature_verification_algorithms.all,
            )?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.signatures.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.signatures.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.signatures.supported_verify_schemes()
    }
}
