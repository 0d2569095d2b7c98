//! A QUIC connection over a connector's datagram socket.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use futures_util::StreamExt;
use muster_transport::quic::create_client_config;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, Endpoint, EndpointConfig, TokioRuntime, UdpPoller};
use tokio::io::ReadBuf;
use tokio::task::JoinSet;
use tokio_util::io::InspectReader;

use super::frames::Outbox;
use super::quic_backoff::SilenceMonitor;
use super::{BoxError, Task, TransportEvent};
use crate::{ByteStream, ConnectionTiming, DatagramSocket};

/// quinn needs an address for each end. The socket is connected, so nothing is sent to this one.
const PLACEHOLDER_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);

impl Task {
    pub(super) async fn connect_quic(
        &self,
        host: &str,
        port: u16,
        outbox: &mut Outbox,
        timing: &mut ConnectionTiming,
    ) -> Result<Box<dyn ByteStream>, BoxError> {
        let socket = Arc::new(Socket(self.network.connector.connect_datagrams(host, port).await?));
        self.send_event(TransportEvent::Writable).await?;
        timing.tcp_connected_at = Some(Instant::now());
        let runtime = Arc::new(TokioRuntime);
        let endpoint =
            Endpoint::new_with_abstract_socket(EndpointConfig::default(), None, socket, runtime)?;
        let (tls, ticket) = (self.network.tls.config(), self.dial.ticket.as_ref());
        let config = create_client_config(tls, &self.dial.url, ticket)?;
        let (connection, early_stream) =
            match endpoint.connect_with(config, PLACEHOLDER_ADDRESS, host)?.into_0rtt() {
                Err(connecting) => (connecting.await?, None),
                Ok((connection, mut acceptance)) => {
                    let (mut sender, receiver) = connection.open_bi().await?;
                    let is_accepted = loop {
                        tokio::select! {
                            is_accepted = &mut acceptance => break is_accepted,
                            // It fails if the early data is refused, which `acceptance` reports.
                            bytes = outbox.take_early_data() => drop(sender.write_all(bytes).await),
                        }
                    };
                    (connection, is_accepted.then_some((sender, receiver)))
                }
            };
        timing.has_early_data = early_stream.is_some();
        let (sender, receiver) = match early_stream {
            Some(stream) => stream,
            None => connection.open_bi().await?,
        };
        let migration = self.start_migration(endpoint, host.to_owned(), port);
        let mut monitor =
            SilenceMonitor::new(self.network.clone(), self.read_time.clone(), connection);
        // The closure owns both, so that they end with the stream.
        let receiver = InspectReader::new(receiver, move |_: &[u8]| {
            let _owned = &migration;
            monitor.record_read();
        });
        Ok(Box::new(self.record_read_times(tokio::io::join(receiver, sender))))
    }

    /// A connected socket keeps its source address, so each network change needs a new one.
    fn start_migration(&self, endpoint: Endpoint, host: String, port: u16) -> JoinSet<()> {
        let (connector, mut task) = (self.network.connector.clone(), JoinSet::new());
        let mut changes = connector.watch_network();
        task.spawn(async move {
            while changes.next().await.is_some() {
                if let Ok(socket) = connector.connect_datagrams(&host, port).await {
                    let _ = endpoint.rebind_abstract(Arc::new(Socket(socket)));
                }
            }
        });
        task
    }
}

struct Socket(Arc<dyn DatagramSocket>);

/// A full socket drops the datagram, as a full link would.
#[derive(Debug)]
struct AlwaysWritable;

impl std::fmt::Debug for Socket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("Socket").finish_non_exhaustive()
    }
}

impl AsyncUdpSocket for Socket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(AlwaysWritable)
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let _ = self.0.try_send(transmit.contents);
        Ok(())
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let mut buffer = ReadBuf::new(&mut buffers[0]);
        // quinn would ignore the kind `ConnectionReset`, and poll again at once.
        ready!(self.0.poll_receive(context, &mut buffer)).map_err(io::Error::other)?;
        let len = buffer.filled().len();
        metadata[0] =
            RecvMeta { addr: PLACEHOLDER_ADDRESS, len, stride: len, ..Default::default() };
        Poll::Ready(Ok(1))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(PLACEHOLDER_ADDRESS)
    }
}

impl UdpPoller for AlwaysWritable {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
