//! A TCP proxy between two loopback ports, which can cut, hold, throttle or drop its traffic. It has
//! its own runtime, so synchronous and asynchronous tests can both use it.

mod listener;

use std::io;
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub use listener::Listener;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{Notify, watch};

const BUFFER_BYTES: usize = 1 << 16;
/// What a throttled connection forwards at a time.
const PACKET_BYTES: usize = 1_400;

/// A direction that has dropped a byte forwards nothing more, not even the close.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Mode {
    #[default]
    Forward,
    /// Closes every connection, including new ones.
    Cut,
    /// Forwards only what the client sends.
    DropReplies,
    /// Forwards only what the target sends.
    DropRequests,
    DropAll,
}

/// Dropping it closes its connections.
pub struct TcpProxy {
    listener: Listener,
    state: Arc<State>,
}

#[derive(Default)]
struct State {
    mode: Mutex<Mode>,
    kbit_per_s: Mutex<Option<u32>>,
    hold_marker: &'static [u8],
    is_holding: watch::Sender<bool>,
    /// The arguments of [`TcpProxy::truncate_next_request`].
    truncation: Mutex<Option<[&'static [u8]; 2]>>,
    close_half_open: Notify,
}

impl TcpProxy {
    /// Only the connections on which the client has sent `hold_marker` are ever held; all, if it is
    /// empty.
    pub fn start(target_port: u16, hold_marker: &'static [u8]) -> Self {
        let state = Arc::new(State { hold_marker, ..State::default() });
        let shared = state.clone();
        let serve = move |client| forward_connection(client, target_port, shared.clone());
        Self { listener: Listener::start(serve), state }
    }

    pub fn get_port(&self) -> u16 {
        self.listener.port
    }

    pub fn set_mode(&self, mode: Mode) {
        *self.state.mode.lock().unwrap() = mode;
        self.listener.set_refusing(mode == Mode::Cut);
    }

    /// Limits the rate of each direction of each connection. `None` removes the limit.
    pub fn set_rate(&self, kbit_per_s: Option<u32>) {
        *self.state.kbit_per_s.lock().unwrap() = kbit_per_s;
    }

    /// While held, the target's bytes wait in the proxy and the connections stay open.
    pub fn set_holding(&self, is_holding: bool) {
        self.state.is_holding.send_replace(is_holding);
    }

    /// The next request that contains `marker` reaches the target up to the first `suffix` after that,
    /// and its connection drops all later requests.
    pub fn truncate_next_request(&self, marker: &'static [u8], suffix: &'static [u8]) {
        *self.state.truncation.lock().unwrap() = Some([marker, suffix]);
    }

    /// Closes the connections that are open.
    pub fn cut_connections(&self) {
        self.listener.drop_connections();
    }

    /// Closes the connections that have dropped a byte.
    pub fn close_half_open_connections(&self) {
        self.state.close_half_open.notify_waiters();
    }
}

struct Connection {
    state: Arc<State>,
    has_hold_marker: AtomicBool,
    is_half_open: AtomicBool,
}

async fn forward_connection(mut client: TcpStream, port: u16, state: Arc<State>) -> io::Result<()> {
    let mut target = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
    target.set_nodelay(true)?;
    let ((from_client, to_client), (from_target, to_target)) = (client.split(), target.split());
    let has_hold_marker = state.hold_marker.is_empty().into();
    let connection = Connection { state, has_hold_marker, is_half_open: false.into() };
    let forward = async {
        tokio::try_join!(
            connection.forward_bytes(from_client, to_target, Mode::DropRequests),
            connection.forward_bytes(from_target, to_client, Mode::DropReplies),
        )
    };
    tokio::select! {
        result = forward => result.map(drop),
        () = connection.wait_for_half_open_close() => Ok(()),
    }
}

impl Connection {
    async fn wait_for_half_open_close(&self) {
        self.state.close_half_open.notified().await;
        while !self.is_half_open.load(SeqCst) {
            self.state.close_half_open.notified().await;
        }
    }

    /// Carries the direction that `drop_mode` drops. An error closes the connection.
    async fn forward_bytes(
        &self,
        mut source: ReadHalf<'_>,
        mut destination: WriteHalf<'_>,
        drop_mode: Mode,
    ) -> io::Result<()> {
        let (mut buffer, mut is_holding) =
            (vec![0; BUFFER_BYTES], self.state.is_holding.subscribe());
        loop {
            let length = source.read(&mut buffer).await.unwrap_or(0);
            if [drop_mode, Mode::DropAll].contains(&self.state.mode.lock().unwrap()) {
                break;
            } else if length == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            if drop_mode == Mode::DropReplies {
                let _ =
                    is_holding.wait_for(|held| !held || !self.has_hold_marker.load(SeqCst)).await;
            } else if let Some(prefix) = self.inspect_request(&buffer[..length]) {
                destination.write_all(prefix).await?;
                break;
            }
            self.write_bytes(&mut destination, &buffer[..length]).await?;
        }
        self.is_half_open.store(true, SeqCst);
        let _ = tokio::io::copy(&mut source, &mut tokio::io::sink()).await;
        Ok(())
    }

    async fn write_bytes(
        &self,
        destination: &mut WriteHalf<'_>,
        mut bytes: &[u8],
    ) -> io::Result<()> {
        let get_rate = || *self.state.kbit_per_s.lock().unwrap();
        while let Some(kbit_per_s) = get_rate().filter(|_| !bytes.is_empty()) {
            let (packet, rest) = bytes.split_at(bytes.len().min(PACKET_BYTES));
            tokio::time::sleep(Duration::from_millis(8 * packet.len() as u64) / kbit_per_s).await;
            destination.write_all(packet).await?;
            bytes = rest;
        }
        destination.write_all(bytes).await
    }

    /// Returns the part of `request` to forward if it is truncated.
    fn inspect_request<'a>(&self, request: &'a [u8]) -> Option<&'a [u8]> {
        let find = |pattern: &[u8], start: usize| {
            Some(
                start
                    + request[start..].windows(pattern.len()).position(|bytes| bytes == pattern)?,
            )
        };
        let contains = |marker: &[u8]| find(marker, 0).is_some();
        if !self.has_hold_marker.load(SeqCst) && contains(self.state.hold_marker) {
            self.has_hold_marker.store(true, SeqCst);
        }
        let [marker, suffix] =
            self.state.truncation.lock().unwrap().take_if(|truncation| contains(truncation[0]))?;
        let length = find(suffix, find(marker, 0)?);
        Some(&request[..length.expect("the marked request contains the suffix")])
    }
}
