//! The native transports of devices and nodes: frames over TLS 1.3 or QUIC, with early data.
//!
//! rustls cannot save a client's session, and takes early data only with a ticket that the same
//! server remembers. So the handshakes are ordinary ones, and the key of the early data comes from
//! a [`Ticket`] and the ClientHello. `docs/contributing/transports.md` describes the construction.

mod early_data_filter;
mod framing;
pub mod quic;
mod ticket;
pub mod tls;

use std::sync::Arc;
use std::time::SystemTime;

pub use early_data_filter::{EarlyDataFilter, ReplayRegister};
pub use framing::{append_frame, read_frame};
use rustls::ServerConfig;
pub use ticket::Ticket;
use tokio::io::{AsyncRead, AsyncWrite};

/// The ALPN name with which a node says that it has accepted the early data.
pub const EARLY_PROTOCOL: &[u8] = b"muster-early";
/// The ALPN name of frames without WebSocket.
pub const NATIVE_PROTOCOL: &[u8] = b"muster";
pub const HTTP_PROTOCOL: &[u8] = b"http/1.1";

pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

/// What a node needs to accept both transports.
pub struct NodeTls {
    pub early_data_filter: EarlyDataFilter,
    early_config: Arc<ServerConfig>,
    ordinary_config: Arc<ServerConfig>,
}

impl NodeTls {
    pub fn new(mut config: ServerConfig, early_data_filter: EarlyDataFilter) -> Self {
        let mut early_config = config.clone();
        early_config.alpn_protocols = vec![EARLY_PROTOCOL.into()];
        early_config.send_half_rtt_data = true;
        config.alpn_protocols = vec![NATIVE_PROTOCOL.into(), HTTP_PROTOCOL.into()];
        Self {
            early_data_filter,
            early_config: early_config.into(),
            ordinary_config: config.into(),
        }
    }
}

fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
