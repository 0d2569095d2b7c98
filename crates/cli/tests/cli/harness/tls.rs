//! Nodes with TLS, and connections to them.

use std::net::TcpStream;
use std::sync::Arc;

use rustls::crypto::ring::kx_group;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use super::*;

impl Deployment {
    pub fn add_tls_node(&mut self) {
        let credentials = self.credentials.clone();
        self.add_node(|config| {
            config.tls = credentials.create_config("", config.listen, true).tls;
            config.public_url = Some(format!("wss://{}", config.listen));
        });
    }

    /// Connections that share it resume each other's sessions.
    #[expect(deprecated, reason = "the workspace has only this provider")]
    pub fn create_tls_config(&self) -> Arc<ClientConfig> {
        let mut roots = RootCertStore::empty();
        roots
            .add(CertificateDer::from_pem_file(self.credentials.get_certificate_path()).unwrap())
            .unwrap();
        let mut provider = rustls::crypto::ring::default_provider();
        // As in the SDK and in browsers: a node that chose P-384 would need a HelloRetryRequest.
        provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
        let builder = ClientConfig::builder_with_provider(provider.into());
        let builder = builder.with_safe_default_protocol_versions().unwrap();
        builder.with_root_certificates(roots).with_no_client_auth().into()
    }
}

pub fn connect_with_tls(
    node: &Node,
    config: Arc<ClientConfig>,
) -> StreamOwned<ClientConnection, TcpStream> {
    let socket = TcpStream::connect(node.config.listen).unwrap();
    socket.set_nodelay(true).unwrap();
    StreamOwned::new(
        ClientConnection::new(config, "localhost".try_into().unwrap()).unwrap(),
        socket,
    )
}
