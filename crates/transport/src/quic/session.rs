//! Wraps quinn's TLS session, and replaces only the keys of 0-RTT packets.

use std::any::Any;
use std::sync::Arc;

use quinn::crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig};
use quinn::crypto::{
    ClientConfig, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, ServerConfig,
    Session, UnsupportedVersion,
};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectError, ConnectionId, Side, TransportError, TransportErrorCode};

use crate::ticket::EarlyKey;
use crate::{EARLY_PROTOCOL, NodeTls, get_unix_time_ms};

const MESSAGE_HEADER_SIZE: usize = 4;

pub(super) struct ClientCrypto {
    pub tls: Arc<QuicClientConfig>,
    pub secret: Option<[u8; 32]>,
}

pub(super) struct ServerCrypto {
    pub node: Arc<NodeTls>,
    pub early_tls: Arc<QuicServerConfig>,
    pub ordinary_tls: Arc<QuicServerConfig>,
}

struct EarlySession {
    tls: Box<dyn Session>,
    own_parameters: TransportParameters,
    state: State,
}

enum State {
    /// With the ticket's secret.
    SendingClientHello([u8; 32]),
    /// With the bytes so far.
    ReceivingClientHello(Arc<ServerCrypto>, Vec<u8>),
    Ready(Option<EarlyKey>),
}

impl ClientConfig for ClientCrypto {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        server_name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        Ok(Box::new(EarlySession {
            tls: self.tls.clone().start_session(version, server_name, parameters)?,
            own_parameters: *parameters,
            state: self.secret.map_or(State::Ready(None), State::SendingClientHello),
        }))
    }
}

impl ServerConfig for ServerCrypto {
    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        match version {
            1 => self.ordinary_tls.initial_keys(version, id),
            _ => Err(UnsupportedVersion),
        }
    }

    fn retry_tag(&self, version: u32, id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.ordinary_tls.retry_tag(version, id, packet)
    }

    fn start_session(
        self: Arc<Self>,
        version: u32,
        parameters: &TransportParameters,
    ) -> Box<dyn Session> {
        Box::new(EarlySession {
            tls: self.ordinary_tls.clone().start_session(version, parameters),
            own_parameters: *parameters,
            state: State::ReceivingClientHello(self, Vec::new()),
        })
    }
}

impl EarlySession {
    fn read_client_hello(
        &mut self,
        server: &ServerCrypto,
        client_hello: &[u8],
    ) -> Result<bool, TransportError> {
        let Some(key) =
            server.node.early_data_filter.accept_flight(client_hello, get_unix_time_ms())
        else {
            return self.tls.read_handshake(client_hello);
        };
        self.tls = server.early_tls.clone().start_session(1, &self.own_parameters);
        let has_handshake_data = self.tls.read_handshake(client_hello)?;
        // After a HelloRetryRequest, anyone could supply the key share.
        if self.early_data_accepted() != Some(true) {
            return Err(TransportErrorCode::PROTOCOL_VIOLATION.into());
        }
        self.state = State::Ready(Some(key));
        Ok(has_handshake_data)
    }
}

/// A longer message counts as complete, so that rustls refuses it.
fn is_complete_message(bytes: &[u8]) -> bool {
    match *bytes {
        [_, 0, high, low, ..] => {
            bytes.len() >= MESSAGE_HEADER_SIZE + u16::from_be_bytes([high, low]) as usize
        }
        _ => bytes.len() >= MESSAGE_HEADER_SIZE,
    }
}

impl Session for EarlySession {
    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        let State::ReceivingClientHello(server, client_hello) = &mut self.state else {
            return self.tls.read_handshake(bytes);
        };
        client_hello.extend(bytes);
        if !is_complete_message(client_hello) {
            return Ok(false);
        }
        let (server, client_hello) = (server.clone(), std::mem::take(client_hello));
        self.state = State::Ready(None);
        self.read_client_hello(&server, &client_hello)
    }

    fn write_handshake(&mut self, output: &mut Vec<u8>) -> Option<Keys> {
        let start = output.len();
        let keys = self.tls.write_handshake(output);
        if let State::SendingClientHello(secret) = &self.state {
            assert!(output.len() > start, "rustls starts with the ClientHello");
            self.state = State::Ready(Some(EarlyKey::derive(secret, &output[start..])));
        }
        keys
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        let State::Ready(Some(key)) = &self.state else { return None };
        let suite = rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256.tls13()?;
        // QUIC's derivation of initial keys, from a secret input in place of a connection id.
        let keys =
            suite.quic_suite()?.keys(&key.0, rustls::Side::Client, rustls::quic::Version::V1);
        Some((Box::new(keys.local.header), Box::new(keys.local.packet)))
    }

    fn early_data_accepted(&self) -> Option<bool> {
        let data = self.tls.handshake_data().and_then(|data| data.downcast::<HandshakeData>().ok());
        Some(data.is_some_and(|data| data.protocol.as_deref() == Some(EARLY_PROTOCOL)))
    }

    /// rustls fails a handshake in which the peer sends none, so the default is only for early data.
    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        Ok(self.tls.transport_parameters()?.or(Some(self.own_parameters)))
    }

    fn initial_keys(&self, id: &ConnectionId, side: Side) -> Keys {
        self.tls.initial_keys(id, side)
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        self.tls.handshake_data()
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.tls.peer_identity()
    }

    fn is_handshaking(&self) -> bool {
        self.tls.is_handshaking()
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        self.tls.next_1rtt_keys()
    }

    fn is_valid_retry(&self, id: &ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.tls.is_valid_retry(id, header, payload)
    }

    fn export_keying_material(
        &self,
        output: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.tls.export_keying_material(output, label, context)
    }
}
