//! One WebSocket connection, run by a task of its own.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use muster_device::{ConnectionId, Error, SERVER_FRAME_SIZE_MAX};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use crate::timing::SharedTiming;
use crate::{ByteStream, ConnectionTiming, Connector};

const INCOMING_FRAME_COUNT_MAX: usize = 16;
const OUTGOING_FRAME_COUNT_MAX: usize = 4096;
const READ_BUFFER_SIZE: usize = 16 << 10;

type BoxError = Box<dyn std::error::Error + Send + Sync>;

pub(crate) enum TransportEvent {
    Connected,
    Frame(Bytes),
    Disconnected(String),
    /// The attempt failed without an answer from the node's host.
    Unreachable(String),
}

#[derive(Clone)]
pub(crate) struct Transport {
    connector: Arc<dyn Connector>,
    /// Shared by the connections, so that they resume TLS sessions.
    tls: TlsConnector,
    pub timing: SharedTiming,
}

/// Dropping it closes the socket.
pub(crate) struct Connection {
    pub id: ConnectionId,
    pub incoming: mpsc::Receiver<TransportEvent>,
    outgoing: mpsc::Sender<Vec<u8>>,
    read_time: Arc<ReadTime>,
    task: AbortHandle,
}

impl Transport {
    #[expect(deprecated, reason = "ring builds for every target without CMake")]
    pub fn new(
        connector: Arc<dyn Connector>,
        root_certificates: Vec<CertificateDer<'static>>,
    ) -> Result<Self, Error> {
        let refuse = |error| Error::InvalidOption(format!("root_certificates: {error}"));
        let mut roots = RootCertStore::empty();
        if root_certificates.is_empty() {
            roots.extend(webpki_roots::TLS_SERVER_ROOTS.iter().cloned());
        }
        root_certificates.into_iter().try_for_each(|root| roots.add(root)).map_err(refuse)?;
        // The first group decides the handshake's cost, and the provider's own first is P-384.
        let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
        let provider = CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() };
        let config = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .map_err(refuse)?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self { connector, tls: Arc::new(config).into(), timing: SharedTiming::default() })
    }

    pub fn dial_node(&self, id: ConnectionId, url: String) -> Connection {
        let (events, incoming) = mpsc::channel(INCOMING_FRAME_COUNT_MAX);
        let (outgoing, frames) = mpsc::channel(OUTGOING_FRAME_COUNT_MAX);
        let read_time = Arc::new(ReadTime { start: Instant::now(), elapsed_ms: AtomicU64::new(0) });
        let (transport, shared_read_time) = (self.clone(), read_time.clone());
        let dialed_at = Some(Instant::now().into_std());
        self.timing.update(|timing| *timing = ConnectionTiming { dialed_at, ..Default::default() });
        let task = tokio::spawn(async move {
            let result = transport.run_connection(&url, shared_read_time, frames, &events).await;
            let event =
                result.unwrap_or_else(|error| TransportEvent::Disconnected(error.to_string()));
            // It fails only if the driver has dropped this connection.
            let _ = events.send(event).await;
        });
        Connection { id, incoming, outgoing, read_time, task: task.abort_handle() }
    }

    /// Records the first time that the connection reaches the step that `select` names.
    fn record_step(&self, select: fn(&mut ConnectionTiming) -> &mut Option<std::time::Instant>) {
        self.timing.update(|timing| _ = select(timing).get_or_insert(Instant::now().into_std()));
    }

    /// Returns the connection's last event.
    async fn run_connection(
        &self,
        url: &str,
        read_time: Arc<ReadTime>,
        mut frames: mpsc::Receiver<Vec<u8>>,
        events: &mpsc::Sender<TransportEvent>,
    ) -> Result<TransportEvent, BoxError> {
        let request = url.into_client_request()?;
        let uri = request.uri();
        let has_tls = uri.scheme_str() == Some("wss");
        let host = uri.host().ok_or("the URL has no host")?.trim_matches(['[', ']']);
        let port = uri.port_u16().unwrap_or(if has_tls { 443 } else { 80 });
        let inner = match self.connector.connect(host, port).await {
            Err(error) if error.kind() != io::ErrorKind::ConnectionRefused => {
                return Ok(TransportEvent::Unreachable(error.to_string()));
            }
            result => result?,
        };
        self.record_step(|timing| &mut timing.tcp_connected_at);
        let mut stream: Box<dyn ByteStream> = Box::new(TimedStream { inner, read_time });
        if has_tls {
            stream =
                Box::new(self.tls.connect(ServerName::try_from(host.to_owned())?, stream).await?);
        }
        self.record_step(|timing| &mut timing.tls_connected_at);
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_SIZE)
            .max_message_size(Some(SERVER_FRAME_SIZE_MAX))
            .max_frame_size(Some(SERVER_FRAME_SIZE_MAX));
        let (socket, _) =
            tokio_tungstenite::client_async_with_config(request, stream, Some(config)).await?;
        self.record_step(|timing| &mut timing.websocket_connected_at);
        events.send(TransportEvent::Connected).await?;

        let (mut sink, mut source) = socket.split();
        let write_frames = async {
            while let Some(frame) = frames.recv().await
                && sink.send(Message::Binary(frame.into())).await.is_ok()
            {}
            // The reader reports the failure, after the node's last frames, which may explain it.
            std::future::pending().await
        };
        let read_frames = async {
            while let Some(message) = source.next().await {
                match message? {
                    Message::Binary(frame) => {
                        self.record_step(|timing| &mut timing.first_frame_at);
                        events.send(TransportEvent::Frame(frame)).await?
                    }
                    Message::Close(_) => break,
                    _ => {}
                }
            }
            Ok(TransportEvent::Disconnected("the node closed the connection".to_owned()))
        };
        tokio::select! {
            result = read_frames => result,
            result = write_frames => result,
        }
    }
}

impl Connection {
    /// If the node has stopped reading, ends the task, and the device's timeout follows.
    pub fn send_frame(&self, frame: Vec<u8>) {
        if let Err(mpsc::error::TrySendError::Full(_)) = self.outgoing.try_send(frame) {
            self.task.abort();
        }
    }

    /// When bytes last arrived.
    pub fn get_read_time(&self) -> Instant {
        let elapsed_ms = self.read_time.elapsed_ms.load(Ordering::Relaxed);
        self.read_time.start + std::time::Duration::from_millis(elapsed_ms)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct ReadTime {
    start: Instant,
    elapsed_ms: AtomicU64,
}

/// Records the time of each read that completes.
struct TimedStream {
    inner: Box<dyn ByteStream>,
    read_time: Arc<ReadTime>,
}

impl AsyncRead for TimedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let result = std::task::ready!(Pin::new(&mut self.inner).poll_read(context, buffer));
        let ReadTime { start, elapsed_ms } = &*self.read_time;
        elapsed_ms.store(start.elapsed().as_millis() as u64, Ordering::Relaxed);
        Poll::Ready(result)
    }
}

impl AsyncWrite for TimedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}
