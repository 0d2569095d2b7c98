//! Connects to one of a host's addresses, of which some may be silent.

use std::io;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio_util::io::InspectReader;

use crate::ByteStream;
use crate::system_network::lock;

/// The next address is dialled after this time without an answer, or after a failure.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
/// A socket that is dropped sooner was only a probe, or has lost against another attempt.
const SILENT_SOCKET_AGE_MIN: Duration = Duration::from_secs(1);
const SILENT_ADDRESS_COUNT_MAX: usize = 64;

/// The addresses that have accepted a connection and sent nothing, as a paused node does. Oldest first.
static SILENT_ADDRESSES: Mutex<Vec<SocketAddr>> = Mutex::new(Vec::new());

pub(crate) async fn connect_any_address(
    mut addresses: Vec<SocketAddr>,
) -> io::Result<Box<dyn ByteStream>> {
    let has_alternative = addresses.len() > 1;
    let silent_addresses = lock(&SILENT_ADDRESSES).clone();
    addresses.sort_by_key(|address| {
        silent_addresses.iter().position(|silent_address| silent_address == address)
    });
    let (stream, address) = race_addresses(addresses).await?;
    stream.set_nodelay(true)?;
    if !has_alternative {
        return Ok(Box::new(stream));
    }
    let mut monitor = SilenceMonitor { address, connected_at: Instant::now(), has_read: false };
    Ok(Box::new(InspectReader::new(stream, move |bytes: &[u8]| monitor.record_read(bytes))))
}

/// Returns the first socket that connects, or the last error.
async fn race_addresses(addresses: Vec<SocketAddr>) -> io::Result<(TcpStream, SocketAddr)> {
    let (mut remaining, mut sockets) = (addresses.into_iter(), FuturesUnordered::new());
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the host has no address");
    loop {
        if let Some(address) = remaining.next() {
            sockets.push(async move { Ok((TcpStream::connect(address).await?, address)) });
        }
        tokio::select! {
            result = sockets.next() => match result {
                Some(Ok(connected)) => return Ok(connected),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(NEXT_ADDRESS_DELAY), if remaining.len() > 0 => {}
        }
    }
}

/// It is dropped with its socket, and then adds `address` to [`SILENT_ADDRESSES`] unless a byte was read.
struct SilenceMonitor {
    address: SocketAddr,
    connected_at: Instant,
    has_read: bool,
}

impl SilenceMonitor {
    fn record_read(&mut self, bytes: &[u8]) {
        self.has_read |= !bytes.is_empty();
    }
}

impl Drop for SilenceMonitor {
    fn drop(&mut self) {
        if !self.has_read && self.connected_at.elapsed() >= SILENT_SOCKET_AGE_MIN {
            let mut addresses = lock(&SILENT_ADDRESSES);
            addresses.retain(|address| *address != self.address);
            if addresses.len() == SILENT_ADDRESS_COUNT_MAX {
                addresses.remove(0);
            }
            addresses.push(self.address);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn an_address_that_accepts_and_sends_nothing_is_dialled_last() {
        let first = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let second = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&first, &second].map(|item| item.local_addr().unwrap());
        let mut indexes = Vec::new();
        for _ in 0..2 {
            let mut stream = connect_any_address(addresses.to_vec()).await.unwrap();
            stream.write_u8(1).await.unwrap();
            indexes.push(tokio::select! {
                () = receive_byte(&first) => 0,
                () = receive_byte(&second) => 1,
            });
            tokio::time::sleep(SILENT_SOCKET_AGE_MIN).await;
        }
        assert_eq!(indexes, [0, 1]);
    }

    /// Skips the sockets that have lost a race.
    async fn receive_byte(listener: &TcpListener) {
        while listener.accept().await.unwrap().0.read_u8().await.is_err() {}
    }
}
