//! The operating system's sockets, resolver and network events.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::io::{Interest, ReadBuf};
use tokio::net::UdpSocket;

use crate::address_race::connect_any_address;
use crate::{ByteStream, Connector, DatagramSocket};

const LOOKUP_INTERVAL: Duration = Duration::from_secs(20);
/// After this wait for the resolver, a host's previous addresses are dialled.
const LOOKUP_WAIT_MAX: Duration = Duration::from_millis(20);

/// Each host's addresses, and when its last lookup started. In a silent outage a lookup blocks for
/// many seconds, and afterwards it costs a round trip.
static ADDRESSES: Mutex<BTreeMap<(String, u16), Lookup>> = Mutex::new(BTreeMap::new());

type Lookup = (Vec<SocketAddr>, Instant);

/// The default connector: TCP without Nagle's algorithm, UDP, and the system's network events.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpConnector;

impl Connector for TcpConnector {
    fn connect<'a>(
        &'a self,
        host: &'a str,
        port: u16,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async move { connect_any_address(resolve_host(host, port).await?).await })
    }

    fn connect_datagrams<'a>(
        &'a self,
        host: &'a str,
        port: u16,
    ) -> BoxFuture<'a, io::Result<Arc<dyn DatagramSocket>>> {
        Box::pin(async move {
            // Only one address is tried, and a node rarely listens on IPv6 alone.
            let addresses = resolve_host(host, port).await?.into_iter();
            let address =
                addresses.min_by_key(SocketAddr::is_ipv6).ok_or(io::ErrorKind::NotFound)?;
            let socket = Arc::new(match address {
                SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?,
                SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).await?,
            });
            socket.connect(address).await?;
            socket.writable().await?;
            let watched = socket.clone();
            let failure = async move { _ = watched.ready(Interest::ERROR).await }.fuse().boxed();
            Ok(Arc::new(SystemDatagramSocket { socket, failure: failure.into() }) as Arc<_>)
        })
    }

    #[cfg(not(target_os = "android"))]
    fn watch_network(&self) -> futures_util::stream::BoxStream<'static, ()> {
        // Without events, the device's own attempts notice the link.
        let watch = netwatcher::watch_interfaces_async::<netwatcher::async_adapter::Tokio>().ok();
        Box::pin(futures_util::stream::unfold(watch, |mut watch| async {
            while watch.as_mut()?.changed().await.is_initial {}
            Some(((), watch))
        }))
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

async fn resolve_host(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = host.parse() {
        return Ok(vec![SocketAddr::new(address, port)]);
    }
    let key = (host.to_owned(), port);
    let previous = match lock(&ADDRESSES).get_mut(&key) {
        Some((addresses, started_at)) if started_at.elapsed() < LOOKUP_INTERVAL => {
            return Ok(addresses.clone());
        }
        Some((addresses, started_at)) => {
            *started_at = Instant::now();
            Some(addresses.clone())
        }
        None => None,
    };
    let lookup = tokio::spawn(async move {
        let addresses = Vec::from_iter(tokio::net::lookup_host(key.clone()).await?);
        lock(&ADDRESSES).insert(key, (addresses.clone(), Instant::now()));
        Ok(addresses)
    });
    let Some(previous) = previous else { return lookup.await? };
    match tokio::time::timeout(LOOKUP_WAIT_MAX, lookup).await {
        Ok(Ok(Ok(addresses))) => Ok(addresses),
        _ => Ok(previous),
    }
}

struct SystemDatagramSocket {
    socket: Arc<UdpSocket>,
    /// An ICMP error does not make the socket readable.
    failure: Mutex<BoxFuture<'static, ()>>,
}

impl DatagramSocket for SystemDatagramSocket {
    fn try_send(&self, datagram: &[u8]) -> io::Result<()> {
        self.socket.try_send(datagram).map(drop)
    }

    fn poll_receive(&self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        match self.socket.poll_recv(context, buffer) {
            Poll::Pending => (lock(&self.failure).poll_unpin(context))
                .map(|()| Err(io::ErrorKind::ConnectionRefused.into())),
            result => result,
        }
    }
}
