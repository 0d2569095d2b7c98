//! Accepting devices' sockets.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use muster_protocol::ErrorCode;
use rustls::ServerConfig;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tokio_rustls::TlsAcceptor;
use tokio_util::io::InspectReader;

use crate::ServerError;
use crate::admission::UnauthenticatedMeter;
use crate::connection::serve_connection;
use crate::error::create_error;
use crate::node::Node;
use crate::tls::load_tls;
use crate::transport::{Socket, accept_websocket, send_refusal};

const LISTEN_BACKLOG: u32 = 65_535;
/// Sockets beyond the connection limit that may be open only to receive a refusal.
const REFUSAL_COUNT_MAX: usize = 1024;
/// File descriptors that are kept free for database connections and files.
const RESERVED_FILE_COUNT: u64 = 256;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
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
    mut tls: Option<Arc<ServerConfig>>,
) {
    let configured_count = node.config.limits.connection_count_max;
    let file_count = rlimit::increase_nofile_limit(u64::MAX).unwrap_or(u64::MAX);
    let socket_count_max = (configured_count + REFUSAL_COUNT_MAX)
        .min(file_count.saturating_sub(RESERVED_FILE_COUNT).max(2) as usize);
    let connection_count_max =
        configured_count.min(socket_count_max - socket_count_max.div_ceil(16));
    if connection_count_max < configured_count {
        tracing::info!(connection_count_max, file_count, "the open file limit bounds connections");
    }
    let permits = Arc::new(Semaphore::new(connection_count_max));
    let mut connections = JoinSet::new();
    let mut tls_loaded_at = Instant::now();
    loop {
        let accepted = tokio::select! {
            Some(_) = connections.join_next() => continue,
            accepted = listener.accept(), if connections.len() < socket_count_max => accepted,
        };
        let socket = match accepted {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        if let Some(config) = &node.config.tls
            && tls_loaded_at.elapsed() >= CERTIFICATE_RELOAD_INTERVAL
        {
            tls_loaded_at = Instant::now();
            match load_tls(config) {
                Ok(reloaded) => tls = Some(reloaded),
                Err(error) => tracing::warn!(%error, "keeping the previous TLS certificate"),
            }
        }
        let (node, tls, permit) = (node.clone(), tls.clone(), permits.clone().try_acquire_owned());
        connections.spawn(async move {
            let handshake = async {
                let meter = node.admission.create_unauthenticated_meter();
                let socket = secure_socket(socket, meter.clone(), tls).await?;
                accept_websocket(socket, meter, &node.metrics).await
            };
            // The handshake's state is large, so it is boxed and freed before the session starts.
            let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, Box::pin(handshake));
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

async fn secure_socket(
    socket: TcpStream,
    meter: Arc<UnauthenticatedMeter>,
    tls: Option<Arc<ServerConfig>>,
) -> std::io::Result<Box<dyn Socket>> {
    socket.set_nodelay(true)?;
    let socket = InspectReader::new(socket, move |bytes: &[u8]| meter.add_bytes(bytes.len()));
    Ok(match tls {
        Some(config) => Box::new(TlsAcceptor::from(config).accept(socket).await?),
        None => Box::new(socket),
    })
}
