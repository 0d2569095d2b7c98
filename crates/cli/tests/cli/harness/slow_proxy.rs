//! A TCP proxy with the rate, the queue and the resets of a bad link. Its queue has no limit.

use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use muster_proxy::Listener;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::Cluster;

const PACKET_SIZE: usize = 1400;
/// What a connection's marker is searched in.
const PREFIX_SIZE_MAX: usize = 1 << 16;

#[derive(Clone, Copy, Default)]
pub struct SlowLink {
    /// In each direction.
    pub bits_per_s: Option<u64>,
    pub one_way_delay: Duration,
    /// The target's bytes wait in a queue, which grows to this delay by 1 s every 2 s.
    pub queue_delay_max: Duration,
    /// Only the connections on which the client has sent this have that queue.
    pub marker: &'static [u8],
    /// Each connection is closed at this age.
    pub lifetime: Option<Duration>,
}

/// The link, and when it was set.
type Settings = watch::Receiver<(SlowLink, Instant)>;

pub struct SlowProxy {
    listener: Listener,
    settings: watch::Sender<(SlowLink, Instant)>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    connections: AtomicUsize,
    /// Delivered to the target, and to the client.
    bytes: [AtomicUsize; 2],
}

impl SlowProxy {
    pub fn start(target_port: u16) -> Self {
        let (settings, receiver) = watch::channel((SlowLink::default(), Instant::now()));
        let counts = Arc::<Counts>::default();
        let shared = counts.clone();
        let listener = Listener::start(move |client| {
            forward_connection(client, target_port, receiver.clone(), shared.clone())
        });
        Self { listener, settings, counts }
    }

    /// Adds a node that devices reach only through the returned proxy.
    pub fn add_node(cluster: &mut Cluster) -> Self {
        let mut proxy = None;
        cluster.add_node(|config| {
            let port = proxy.insert(Self::start(config.listen.port())).get_port();
            config.public_url = Some(format!("ws://127.0.0.1:{port}"));
        });
        proxy.unwrap()
    }

    pub fn get_port(&self) -> u16 {
        self.listener.port
    }

    pub fn set_link(&self, link: SlowLink) {
        self.settings.send_replace((link, Instant::now()));
    }

    pub fn get_connection_count(&self) -> usize {
        self.counts.connections.load(Ordering::Relaxed)
    }

    /// The bytes that have reached the target, and the client.
    pub fn get_byte_counts(&self) -> [usize; 2] {
        self.counts.bytes.each_ref().map(|count| count.load(Ordering::Relaxed))
    }
}

async fn forward_connection(
    mut client: TcpStream,
    target_port: u16,
    settings: Settings,
    counts: Arc<Counts>,
) -> anyhow::Result<()> {
    counts.connections.fetch_add(1, Ordering::Relaxed);
    let mut target = TcpStream::connect((Ipv4Addr::LOCALHOST, target_port)).await?;
    target.set_nodelay(true)?;
    let ((from_client, to_client), (from_target, to_target)) = (client.split(), target.split());
    let prefix = Mutex::new(Vec::<u8>::new());
    let record_prefix = |packet: &[u8]| {
        let mut prefix = prefix.lock().unwrap();
        if prefix.len() < PREFIX_SIZE_MAX {
            prefix.extend(packet);
        }
        settings.borrow().0.one_way_delay
    };
    let get_queue_delay = |_: &[u8]| {
        let (SlowLink { queue_delay_max, marker, one_way_delay, .. }, set_at) = *settings.borrow();
        let is_marked = marker.is_empty()
            || prefix.lock().unwrap().windows(marker.len()).any(|bytes| bytes == marker);
        one_way_delay
            + if is_marked { queue_delay_max.min(set_at.elapsed() / 2) } else { Duration::ZERO }
    };
    let lifetime = settings.borrow().0.lifetime;
    tokio::select! {
        result = forward_packets(from_client, to_target, &settings, record_prefix, &counts.bytes[0]) => result,
        result = forward_packets(from_target, to_client, &settings, get_queue_delay, &counts.bytes[1]) => result,
        () = tokio::time::sleep(lifetime.unwrap_or_default()), if lifetime.is_some() => Ok(()),
    }
}

async fn forward_packets(
    mut source: impl AsyncRead + Unpin,
    mut destination: impl AsyncWrite + Unpin,
    settings: &Settings,
    get_delay: impl Fn(&[u8]) -> Duration,
    byte_count: &AtomicUsize,
) -> anyhow::Result<()> {
    let (sender, mut queue) = mpsc::unbounded_channel();
    let read = async move {
        let (mut buffer, mut idle_at) = ([0; PACKET_SIZE], Instant::now());
        while let length @ 1.. = source.read(&mut buffer).await? {
            let rate = settings.borrow().0.bits_per_s;
            let duration = rate.map_or(0, |rate| length as u64 * 8_000_000 / rate);
            idle_at = idle_at.max(Instant::now()) + Duration::from_micros(duration);
            sender.send((idle_at + get_delay(&buffer[..length]), buffer[..length].to_vec()))?;
        }
        anyhow::Ok(())
    };
    let write = async {
        while let Some((time, packet)) = queue.recv().await {
            if time > Instant::now() {
                sleep_until(time).await;
            }
            destination.write_all(&packet).await?;
            byte_count.fetch_add(packet.len(), Ordering::Relaxed);
        }
        Ok(())
    };
    tokio::try_join!(read, write).map(drop)
}
