//! Connects to one node with the best transport that the path allows.

use std::io;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use muster_transport::tls::Handshake;
use muster_transport::{EARLY_PROTOCOL, NATIVE_PROTOCOL};
use rustls::pki_types::ServerName;
use tokio::time::sleep;
use tokio_tungstenite::tungstenite::http::Uri;

use super::frames::Outbox;
use super::{BoxError, Task, TransportEvent};
use crate::{ByteStream, ConnectionTiming, Transport};

/// The kernel repeats each unanswered SYN after 1, 3 and 7 s or sooner. With a new socket at this
/// interval, one leaves at least every 1.6 s, and at least every second since Linux 6.5.
const NEW_SOCKET_INTERVAL: Duration = Duration::from_millis(2600);
/// TCP is dialled this long after QUIC, and is used if it connects before QUIC does.
const TCP_FALLBACK_DELAY: Duration = Duration::from_millis(200);
/// A middlebox may drop a connection that has early data. After this time without an answer, the
/// next attempt goes without. It is below the timeout of an attempt.
const EARLY_DATA_TIMEOUT: Duration = Duration::from_millis(2500);

impl Task {
    pub(super) async fn connect(
        &self,
        outbox: &mut Outbox,
        timing: &mut ConnectionTiming,
    ) -> Result<Box<dyn ByteStream>, BoxError> {
        let uri: Uri = self.dial.url.parse()?;
        let has_tls = uri.scheme_str() == Some("wss");
        let host = uri.host().ok_or("the URL has no host")?.trim_matches(['[', ']']);
        let port = uri.port_u16().unwrap_or(if has_tls { 443 } else { 80 });
        timing.transport =
            if has_tls { self.network.first_transport } else { Transport::WebSocket };
        let socket = if timing.transport == Transport::Quic
            && !self.network.quic_backoff.is_active()
        {
            // A QUIC handshake costs too much CPU to repeat it throughout an outage.
            if self.dial.is_link_down {
                self.connect_tcp(host, port).await?;
            }
            tokio::select! {
                result = Box::pin(self.connect_quic(host, port, outbox, timing)) => match result {
                    Ok(stream) => return Ok(stream),
                    Err(_) => self.connect_tcp(host, port).await?,
                },
                Ok(socket) = sleep(TCP_FALLBACK_DELAY).then(|()| self.connect_tcp(host, port)) => socket,
            }
        } else {
            self.connect_tcp(host, port).await?
        };
        timing.tcp_connected_at = Some(Instant::now());
        let socket = self.record_read_times(socket);
        if !has_tls {
            return Ok(Box::new(socket));
        }
        let name = ServerName::try_from(host.to_owned())?;
        self.send_event(TransportEvent::Writable).await?;
        match timing.transport {
            Transport::WebSocket => Ok(Box::new(self.network.tls.connect(name, socket).await?)),
            _ => Box::pin(self.negotiate_tls(name, socket, outbox, timing)).await,
        }
    }

    /// In a silent outage, the oldest attempt is the one that notices the link's return.
    async fn connect_tcp(&self, host: &str, port: u16) -> io::Result<Box<dyn ByteStream>> {
        let mut sockets = FuturesUnordered::new();
        loop {
            sockets.push(self.network.connector.connect(host, port));
            tokio::select! {
                Some(result) = sockets.next() => return result,
                () = sleep(NEW_SOCKET_INTERVAL), if self.dial.is_oldest => {}
            }
        }
    }

    async fn negotiate_tls(
        &self,
        name: ServerName<'static>,
        socket: impl ByteStream + 'static,
        outbox: &mut Outbox,
        timing: &mut ConnectionTiming,
    ) -> Result<Box<dyn ByteStream>, BoxError> {
        let (node, ticket) = ((name, self.dial.url.as_str()), self.dial.ticket.as_ref());
        outbox.sent_size = 0;
        let mut handshake = pin!(async {
            let mut handshake = Handshake::start(&self.network.tls, node, ticket, socket).await?;
            loop {
                tokio::select! {
                    biased;
                    bytes = outbox.take_early_data() => handshake.write_early_data(bytes).await?,
                    result = handshake.wait_for_answer() => break result?,
                }
            }
            handshake.finish().await
        });
        let result = tokio::time::timeout(EARLY_DATA_TIMEOUT, &mut handshake).await;
        if ticket.is_some() && !matches!(result, Ok(Ok(_))) {
            self.send_event(TransportEvent::Ticket(None)).await?;
        }
        let stream = match result {
            Ok(result) => result?,
            Err(_) => handshake.await?,
        };
        (timing.transport, timing.has_early_data) = match stream.get_ref().1.alpn_protocol() {
            Some(EARLY_PROTOCOL) => (Transport::Tls, true),
            Some(NATIVE_PROTOCOL) => (Transport::Tls, false),
            _ => (Transport::WebSocket, false),
        };
        Ok(Box::new(stream))
    }
}
