//! Accepting devices' sockets.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, OptionFuture};
use muster_protocol::ErrorCode;
use muster_transport::quic::create_server_config;
use muster_transport::tls::ServerStream;
use muster_transport::{EARLY_PROTOCOL, NATIVE_PROTOCOL, NodeTls, ReplayRegister};
use quinn::{Endpoint, EndpointConfig, Incoming, TokioRuntime};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::Instant;
use tokio_util::io::InspectReader;

use crate::ServerError;
use crate::connections::connection::serve_connection;
use crate::connections::tls::{TlsIdentity, load_tls};
use crate::connections::transport::{
    Reader, Writer, accept_native, accept_websocket, send_refusal,
};
use crate::error::create_error;
use crate::node::Node;
use crate::process::file_limits::get_file_limits;

const LISTEN_BACKLOG: u32 = 65_535;
/// Sockets beyond the connection limit that may be open only to receive a refusal.
const REFUSAL_COUNT_MAX: usize = 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Beyond this many QUIC handshakes, a device must first prove its address, which can be forged.
const UNPROVEN_HANDSHAKE_COUNT_MAX: usize = 512;
/// One socket receives the first flights of a whole storm. The kernel may grant less.
const UDP_BUFFER_SIZE: usize = 8 << 20;
const CERTIFICATE_RELOAD_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) fn bind_listener(address: SocketAddr) -> Result<TcpListener, ServerError> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().map_err(|error| ServerError::Listen { address, error })
}

/// Runs until it is dropped, which aborts the connections.
pub(crate) async fn accept_connections(
    node: Arc<Node>,
    listener: TcpListener,
    identity: Option<TlsIdentity>,
) {
    let configured_count = node.config.limits.connection_count_max;
    let socket_count_max =
        (configured_count + REFUSAL_COUNT_MAX).min(get_file_limits().socket_count);
    let connection_count_max =
        configured_count.min(socket_count_max - socket_count_max.div_ceil(16));
    if connection_count_max < configured_count {
        tracing::info!(connection_count_max, "the open file limit bounds connections");
    }
    let permits = Arc::new(Semaphore::new(connection_count_max));
    let mut connections = JoinSet::new();
    let mut listener = Listener::new(node.clone(), listener, identity);
    loop {
        let handshake = tokio::select! {
            Some(_) = connections.join_next() => continue,
            handshake = listener.accept(), if connections.len() < socket_count_max => handshake,
        };
        let (node, permit) = (node.clone(), permits.clone().try_acquire_owned());
        connections.spawn(async move {
            let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake);
            let Ok(Ok((mut reader, mut writer))) = handshake.await else {
                node.metrics.failed_handshakes.inc();
                return;
            };
            let refusal = match permit {
                Ok(_permit) => serve_connection(&node, &mut reader, &mut writer).await,
                Err(_) => {
                    let message = format!("the node has {connection_count_max} connections");
                    Some(create_error(ErrorCode::Overloaded, message).into())
                }
            };
            if let Some(refusal) = refusal {
                node.metrics.count_refusal(refusal.error.code);
                Box::pin(send_refusal(reader, writer, refusal)).await;
            }
        });
    }
}

/// Its state is large, so it is boxed and freed before the session starts.
type Handshake = BoxFuture<'static, io::Result<(Reader, Writer)>>;

/// The TCP port, and with TLS the UDP port that has the same number.
struct Listener {
    node: Arc<Node>,
    tcp: TcpListener,
    quic: Option<Endpoint>,
    tls: Option<Arc<NodeTls>>,
    tls_loaded_at: Instant,
    register: Arc<ReplayRegister>,
    unproven_permits: Arc<Semaphore>,
}

impl Listener {
    fn new(node: Arc<Node>, tcp: TcpListener, identity: Option<TlsIdentity>) -> Self {
        let mut listener = Self {
            register: ReplayRegister::new(&node.url).into(),
            unproven_permits: Semaphore::new(UNPROVEN_HANDSHAKE_COUNT_MAX).into(),
            quic: None,
            tls: None,
            tls_loaded_at: Instant::now(),
            node,
            tcp,
        };
        if let Some(identity) = identity {
            listener.quic = (listener.tcp.local_addr().and_then(bind_quic))
                .inspect_err(|error| tracing::warn!(%error, "cannot listen on UDP; QUIC is off"))
                .ok();
            listener.set_identity(identity);
        }
        listener
    }

    fn set_identity(&mut self, identity: TlsIdentity) {
        let tls = self.tls.insert(identity.create_node_tls(self.register.clone()));
        if let Some(endpoint) = &self.quic {
            let config = create_server_config(tls.clone()).expect("ring has AES-128-GCM");
            endpoint.set_server_config(Some(config));
        }
    }

    fn reload_identity_if_due(&mut self) {
        if let Some(config) = &self.node.config.tls
            && self.tls_loaded_at.elapsed() >= CERTIFICATE_RELOAD_INTERVAL
        {
            self.tls_loaded_at = Instant::now();
            match load_tls(config) {
                Ok(identity) => self.set_identity(identity),
                Err(error) => tracing::warn!(%error, "keeping the previous TLS certificate"),
            }
        }
    }

    /// Cancel safe.
    async fn accept(&mut self) -> Handshake {
        loop {
            let incoming = OptionFuture::from(self.quic.as_ref().map(Endpoint::accept));
            tokio::select! {
                accepted = self.tcp.accept() => match accepted {
                    Ok((socket, _)) => {
                        self.reload_identity_if_due();
                        return Box::pin(accept_tcp(self.node.clone(), self.tls.clone(), socket));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                },
                Some(Some(incoming)) = incoming => {
                    self.reload_identity_if_due();
                    let permit = self.unproven_permits.clone().try_acquire_owned().ok();
                    if permit.is_some() || incoming.remote_address_validated() {
                        let tls = self.tls.clone().expect("QUIC is bound only with TLS");
                        return Box::pin(accept_quic(self.node.clone(), tls, incoming, permit));
                    }
                    let _ = incoming.retry();
                }
            }
        }
    }
}

fn bind_quic(address: SocketAddr) -> io::Result<Endpoint> {
    let socket = std::net::UdpSocket::bind(address)?;
    let state = quinn::udp::UdpSocketState::new((&socket).into())?;
    let _ = state.set_recv_buffer_size((&socket).into(), UDP_BUFFER_SIZE);
    Endpoint::new(EndpointConfig::default(), None, socket, Arc::new(TokioRuntime))
}

async fn accept_tcp(
    node: Arc<Node>,
    tls: Option<Arc<NodeTls>>,
    socket: TcpStream,
) -> io::Result<(Reader, Writer)> {
    socket.set_nodelay(true)?;
    let meter = node.admission.create_unauthenticated_meter();
    let socket_meter = meter.clone();
    let socket =
        InspectReader::new(socket, move |bytes: &[u8]| socket_meter.add_bytes(bytes.len()));
    let Some(tls) = tls else {
        return accept_websocket(Box::new(socket), meter, &node.metrics).await;
    };
    let stream = Box::new(ServerStream::accept(&tls, socket).await?);
    if matches!(stream.get_protocol(), Some(EARLY_PROTOCOL | NATIVE_PROTOCOL)) {
        accept_native(stream, &tls, meter, &node.metrics).await
    } else {
        accept_websocket(stream, meter, &node.metrics).await
    }
}

async fn accept_quic(
    node: Arc<Node>,
    tls: Arc<NodeTls>,
    incoming: Incoming,
    _permit: Option<OwnedSemaphorePermit>,
) -> io::Result<(Reader, Writer)> {
    // Unless its early data is accepted, the device's stream arrives only after the handshake.
    let connection = match incoming.accept()?.into_0rtt() {
        Ok((connection, _)) => connection,
        Err(connecting) => connecting.await?,
    };
    let (sender, receiver) = connection.accept_bi().await?;
    let meter = node.admission.create_unauthenticated_meter();
    let stream_meter = meter.clone();
    let receiver =
        InspectReader::new(receiver, move |bytes: &[u8]| stream_meter.add_bytes(bytes.len()));
    accept_native(Box::new(tokio::io::join(receiver, sender)), &tls, meter, &node.metrics).await
}
