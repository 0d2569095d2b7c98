//! The settings of a client.

use std::path::PathBuf;
use std::sync::Arc;

use muster_device::{Faults, StorageLimits};
use muster_plan::Catalog;
use rustls::pki_types::CertificateDer;

use crate::{Connector, TcpConnector};

/// How frames travel to a `wss://` URL. Each falls back to the next where the path requires it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Transport {
    /// Its handshake has one round trip fewer than `Tls`, and a connection survives a change of
    /// address. It is not the default, because it settles later under packet loss, costs a node more
    /// CPU and memory, and gets no reset from a killed node. Choose it for devices that often change
    /// networks (journal/transports.md).
    Quic,
    /// TLS over TCP, with early data.
    #[default]
    Tls,
    WebSocket,
}

#[derive(Clone)]
pub struct Options {
    /// The write queue's file. Other files whose names start with this one are created beside it.
    pub store_path: PathBuf,
    /// The `ws://` or `wss://` URLs of one or more nodes.
    pub urls: Vec<String>,
    /// Without one, the device works offline with its stored claims until `set_token`.
    pub token: Option<String>,
    /// The plans bundled with the application. Without them, the node sends its newest catalog.
    pub catalog: Option<Catalog>,
    /// The certificates that TLS trusts. If empty, it trusts Mozilla's root certificates.
    pub root_certificates: Vec<CertificateDer<'static>>,
    pub connector: Arc<dyn Connector>,
    /// The transport that is tried first.
    pub transport: Transport,
    /// If false, nothing is dialled until `set_online(true)`.
    pub is_online: bool,
    /// Encrypts the store. A store without a key is encrypted when it opens.
    pub encryption_key: Option<crate::EncryptionKey>,
    /// If the store has this key, it is encrypted again with `encryption_key` when it opens.
    pub previous_encryption_key: Option<crate::EncryptionKey>,
    pub storage: StorageLimits,
    pub faults: Faults,
}

impl Options {
    pub fn new(store_path: impl Into<PathBuf>, urls: Vec<String>, token: Option<String>) -> Self {
        Self {
            store_path: store_path.into(),
            urls,
            token,
            catalog: None,
            root_certificates: Vec::new(),
            connector: Arc::new(TcpConnector),
            transport: Transport::default(),
            is_online: true,
            encryption_key: None,
            previous_encryption_key: None,
            storage: StorageLimits::default(),
            faults: Faults::default(),
        }
    }
}
