//! The attempts and connections of a device, each run by a task of its own.

mod frames;
mod handshake;
mod quic;
mod quic_backoff;
mod ticket_file;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures_util::FutureExt;
use muster_device::{ConnectionId, Error};
use muster_transport::Ticket;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, RootCertStore};
pub(crate) use ticket_file::{load_ticket, save_ticket};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;
use tokio_util::io::InspectReader;

use crate::timing::SharedTiming;
use crate::{ByteStream, ConnectionTiming, Connector, Transport};

const UNREAD_EVENT_COUNT_MAX: usize = 16;
const OUTGOING_FRAME_COUNT_MAX: usize = 4096;

pub(crate) type EventReceiver = mpsc::Receiver<(ConnectionId, TransportEvent)>;
type BoxError = Box<dyn std::error::Error + Send + Sync>;

pub(crate) enum TransportEvent {
    Writable,
    Connected(ConnectionTiming),
    /// A new ticket, or `None` if the path may not carry early data.
    Ticket(Option<Ticket>),
    Frame(Bytes),
    Disconnected(String),
}

/// What the connections of one device share.
pub(crate) struct Network {
    connector: Arc<dyn Connector>,
    first_transport: Transport,
    quic_backoff: quic_backoff::QuicBackoff,
    tls: TlsConnector,
    events: mpsc::Sender<(ConnectionId, TransportEvent)>,
    pub timing: SharedTiming,
}

pub(crate) struct Dial {
    pub id: ConnectionId,
    pub url: String,
    pub ticket: Option<Ticket>,
    /// No other attempt was in progress when it started.
    pub is_oldest: bool,
    pub is_link_down: bool,
}

/// Dropping it closes the socket.
pub(crate) struct Connection {
    outgoing: mpsc::Sender<Vec<u8>>,
    read_time: Arc<ReadTime>,
    /// `None` if the attempt failed at once.
    task: Option<AbortHandle>,
}

/// What the task of a [`Connection`] needs.
struct Task {
    network: Arc<Network>,
    dial: Dial,
    read_time: Arc<ReadTime>,
}

struct ReadTime {
    start: Instant,
    elapsed_ms: AtomicU64,
}

impl Network {
    #[expect(deprecated, reason = "ring builds for every target without CMake")]
    pub fn new(
        connector: Arc<dyn Connector>,
        first_transport: Transport,
        root_certificates: Vec<CertificateDer<'static>>,
    ) -> Result<(Arc<Self>, EventReceiver), Error> {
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
        let (events, receiver) = mpsc::channel(UNREAD_EVENT_COUNT_MAX);
        let (tls, timing) = (Arc::new(config).into(), SharedTiming::default());
        let quic_backoff = Default::default();
        Ok((
            Self { connector, first_transport, quic_backoff, tls, events, timing }.into(),
            receiver,
        ))
    }

    pub fn start_dial(self: &Arc<Self>, dial: Dial) -> Connection {
        let (outgoing, frames) = mpsc::channel(OUTGOING_FRAME_COUNT_MAX);
        let read_time = Arc::new(ReadTime { start: Instant::now(), elapsed_ms: AtomicU64::new(0) });
        let task = Task { network: self.clone(), dial, read_time: read_time.clone() };
        let mut run = Box::pin(async move {
            let Err(error) = task.run_connection(frames).await;
            // It fails only if the driver is gone.
            let _ = task.send_event(TransportEvent::Disconnected(error.to_string())).await;
        });
        // Without a route it fails here, and wakes no other thread.
        let task = (&mut run).now_or_never().is_none().then(|| tokio::spawn(run).abort_handle());
        Connection { outgoing, read_time, task }
    }
}

impl Task {
    async fn send_event(&self, event: TransportEvent) -> Result<(), BoxError> {
        Ok(self.network.events.send((self.dial.id, event)).await?)
    }

    fn record_read_times<S: ByteStream>(&self, stream: S) -> impl ByteStream + use<S> {
        let read_time = self.read_time.clone();
        InspectReader::new(stream, move |_: &[u8]| {
            let elapsed_ms = read_time.start.elapsed().as_millis() as u64;
            read_time.elapsed_ms.store(elapsed_ms, Ordering::Relaxed);
        })
    }
}

impl Connection {
    /// If the node has stopped reading, ends the task, and the device's timeout follows.
    pub fn send_frame(&self, frame: Vec<u8>) {
        if let Err(mpsc::error::TrySendError::Full(_)) = self.outgoing.try_send(frame) {
            self.task.iter().for_each(AbortHandle::abort);
        }
    }

    /// When bytes last arrived.
    pub fn get_read_time(&self) -> Instant {
        self.read_time.get_instant()
    }
}

impl ReadTime {
    fn get_instant(&self) -> Instant {
        let elapsed_ms = self.elapsed_ms.load(Ordering::Relaxed);
        self.start + std::time::Duration::from_millis(elapsed_ms)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.iter().for_each(AbortHandle::abort);
    }
}
