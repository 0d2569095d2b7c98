//! A device's network link: real sockets behind a delay, a rate limit and faults.

mod datagram;
mod network;
mod proxy;
mod stream;
#[cfg(test)]
mod tests;

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{BoxStream, unfold};
use muster_checker::log::LinkEvent;
use muster_client::{ByteStream, Connector, DatagramSocket};
pub use network::{Network, OutageKind};
pub use proxy::Proxies;
use rand::Rng;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::random::{Random, create_random};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LinkState {
    /// No delay and no rate limit, for the first sync.
    Unlimited,
    Limited,
    /// See [`OutageKind`].
    Down,
}

/// What a `slow_link` fault does to a link. The default changes nothing.
#[derive(Clone, Copy, Default)]
pub struct Slowdown {
    /// Added to the link's round trip.
    pub round_trip_ms: f64,
    /// Replaces the link's rate, unless it is 0.
    pub kbit_per_s: f64,
}

#[derive(Clone, Copy)]
struct Conditions {
    state: LinkState,
    slowdown: Slowdown,
    /// Bytes wait, as TCP would retransmit them, and dialling blocks.
    partition_count: u32,
    /// The same, but bytes still reach the device.
    uplink_stall_count: u32,
    /// A connection is reset when this changes.
    cut_count: u64,
    /// A connection goes silent for good when this changes.
    half_open_count: u64,
}

impl Conditions {
    fn is_partitioned(&self, is_downstream: bool) -> bool {
        self.partition_count > 0 || !is_downstream && self.uplink_stall_count > 0
    }

    fn carries_packets(&self, is_downstream: bool) -> bool {
        self.state != LinkState::Down && !self.is_partitioned(is_downstream)
    }

    fn get_partition_count(&mut self, is_upstream_only: bool) -> &mut u32 {
        if is_upstream_only { &mut self.uplink_stall_count } else { &mut self.partition_count }
    }
}

#[derive(Clone)]
pub struct Link(Arc<Shared>);

struct Shared {
    network: Network,
    conditions: watch::Sender<Conditions>,
    /// The changes of the link that an operating system would report.
    route_changes: watch::Sender<()>,
    /// When each direction, which all connections share, has transmitted its queued bytes.
    idle_at: [Mutex<Instant>; 2],
    /// The device is connected and has writes without a verdict, so a reply can be lost.
    expects_reply: AtomicBool,
    byte_count: AtomicU64,
    random: Mutex<Random>,
    handle_event: Box<dyn Fn(LinkEvent) + Send + Sync>,
}

impl Link {
    pub fn new(
        network: Network,
        state: LinkState,
        random: Random,
        handle_event: impl Fn(LinkEvent) + Send + Sync + 'static,
    ) -> Self {
        let conditions = Conditions {
            state,
            slowdown: Slowdown::default(),
            partition_count: 0,
            uplink_stall_count: 0,
            cut_count: 0,
            half_open_count: 0,
        };
        Self(Arc::new(Shared {
            network,
            conditions: watch::Sender::new(conditions),
            route_changes: watch::Sender::new(()),
            idle_at: [(); 2].map(|()| Mutex::new(Instant::now())),
            expects_reply: AtomicBool::new(false),
            byte_count: AtomicU64::new(0),
            random: Mutex::new(random),
            handle_event: Box::new(handle_event),
        }))
    }

    /// A link that has no rate limit and loses nothing.
    pub fn between_servers(round_trip_ms: f64) -> Self {
        let network = Network { round_trip_ms, ..Network::default() };
        Self::new(network, LinkState::Limited, create_random(0, "server link", 0), |_| {})
    }

    pub fn set_slowdown(&self, slowdown: Slowdown) {
        self.0.conditions.send_modify(|conditions| conditions.slowdown = slowdown);
    }

    pub fn set_state(&self, state: LinkState) {
        let (is_down, outage) = (state == LinkState::Down, self.0.network.outage);
        let has_changed = self.is_down() != is_down;
        if has_changed {
            (self.0.handle_event)(if is_down { LinkEvent::Down } else { LinkEvent::Up });
        }
        self.0.conditions.send_modify(|conditions| {
            conditions.state = state;
            match outage {
                OutageKind::Silent => conditions.half_open_count += u64::from(is_down),
                _ => conditions.cut_count += u64::from(is_down),
            }
        });
        if has_changed && matches!(outage, OutageKind::NoRoute | OutageKind::Reported) {
            self.0.route_changes.send_replace(());
        }
    }

    pub fn is_down(&self) -> bool {
        self.0.is_down()
    }

    pub fn get_network(&self) -> &Network {
        &self.0.network
    }

    pub fn begin_partition(&self, is_upstream_only: bool) {
        self.0
            .conditions
            .send_modify(|condition| *condition.get_partition_count(is_upstream_only) += 1);
    }

    pub fn end_partition(&self, is_upstream_only: bool) {
        self.0
            .conditions
            .send_modify(|condition| *condition.get_partition_count(is_upstream_only) -= 1);
    }

    pub fn cut_connections(&self) {
        (self.0.handle_event)(LinkEvent::Cut);
        self.0.conditions.send_modify(|conditions| conditions.cut_count += 1);
    }

    pub fn silence_connections(&self) {
        (self.0.handle_event)(LinkEvent::HalfOpen);
        self.0.conditions.send_modify(|conditions| conditions.half_open_count += 1);
    }

    pub fn set_expects_reply(&self, expects_reply: bool) {
        self.0.expects_reply.store(expects_reply, Relaxed);
    }

    /// The bytes carried so far, in both directions.
    pub fn get_byte_count(&self) -> u64 {
        self.0.byte_count.load(Relaxed)
    }
}

impl Shared {
    fn is_down(&self) -> bool {
        self.conditions.borrow().state == LinkState::Down
    }

    fn is_limited(&self) -> bool {
        self.conditions.borrow().state == LinkState::Limited
    }

    /// The one-way delay that the link adds now.
    fn get_delay(&self) -> Duration {
        let Conditions { state, slowdown, .. } = *self.conditions.borrow();
        let round_trip_ms = self.network.round_trip_ms + slowdown.round_trip_ms;
        match state == LinkState::Limited && !self.network.is_external {
            true => Duration::from_secs_f64(round_trip_ms / 2_000.0),
            false => Duration::ZERO,
        }
    }

    fn get_bytes_per_s(&self, is_downstream: bool) -> Option<f64> {
        let Conditions { state, slowdown, .. } = *self.conditions.borrow();
        let kbit_per_s = match slowdown.kbit_per_s {
            0.0 => self.network.get_kbit_per_s(is_downstream),
            kbit_per_s => kbit_per_s,
        };
        (state == LinkState::Limited && kbit_per_s > 0.0).then_some(kbit_per_s * 125.0)
    }

    fn lock_idle_time(&self, is_downstream: bool) -> MutexGuard<'_, Instant> {
        self.idle_at[usize::from(is_downstream)].lock().expect("no holder panics")
    }

    fn get_queue_time(&self, is_downstream: bool) -> Duration {
        self.lock_idle_time(is_downstream).saturating_duration_since(Instant::now())
    }

    /// Queues `size` bytes, and returns when the last of them will have been transmitted.
    fn reserve_transmission(&self, size: usize, is_downstream: bool) -> Instant {
        let duration_s = self.get_bytes_per_s(is_downstream).map_or(0.0, |rate| size as f64 / rate);
        let mut idle_at = self.lock_idle_time(is_downstream);
        *idle_at = Instant::now().max(*idle_at) + Duration::from_secs_f64(duration_s);
        *idle_at
    }

    fn count_bytes(&self, size: usize) {
        self.byte_count.fetch_add(size as u64, Relaxed);
    }

    fn sample_bool(&self, probability: f64) -> bool {
        probability > 0.0 && self.random.lock().expect("no holder panics").random_bool(probability)
    }

    fn is_packet_lost(&self) -> bool {
        !self.network.is_external
            && self.is_limited()
            && self.sample_bool(self.network.loss_fraction)
    }

    fn is_reply_lost(&self) -> bool {
        self.expects_reply.load(Relaxed) && self.sample_bool(self.network.lost_reply_fraction)
    }

    /// Fails a dial during an outage that is not silent.
    async fn fail_unless_routed(&self) -> io::Result<()> {
        match self.network.outage {
            _ if !self.is_down() => Ok(()),
            OutageKind::Silent => Ok(()),
            OutageKind::NoRoute | OutageKind::Unreported | OutageKind::Reported => {
                Err(io::ErrorKind::NetworkUnreachable.into())
            }
            OutageKind::Refused => {
                sleep(Duration::from_secs_f64(self.network.round_trip_ms / 1e3)).await;
                Err(io::ErrorKind::ConnectionRefused.into())
            }
        }
    }

    /// Waits for a fault on the connections that existed at `initial`. Returns whether they have
    /// gone silent; otherwise they are reset.
    async fn wait_for_fault(&self, initial: Conditions) -> bool {
        let has_fault = |now: &Conditions| {
            (now.cut_count, now.half_open_count) != (initial.cut_count, initial.half_open_count)
        };
        let mut conditions = self.conditions.subscribe();
        conditions.wait_for(has_fault).await.is_ok_and(|now| now.cut_count == initial.cut_count)
    }
}

/// Unlike `sleep_until`, this does not wait for the timer's next tick if `time` has passed.
async fn wait_for_instant(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}

async fn resolve_address(host: &str, port: u16) -> io::Result<SocketAddr> {
    let mut addresses = tokio::net::lookup_host((host, port)).await?;
    Ok(addresses.find(SocketAddr::is_ipv4).ok_or(io::ErrorKind::AddrNotAvailable)?)
}

impl Connector for Link {
    fn connect<'a>(
        &'a self,
        host: &'a str,
        port: u16,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async move {
            let (device_end, link_end) = tokio::io::duplex(4 * stream::CHUNK_BYTES);
            self.attach(link_end, host, port).await?;
            Ok(Box::new(device_end) as Box<dyn ByteStream>)
        })
    }

    fn connect_datagrams<'a>(
        &'a self,
        host: &'a str,
        port: u16,
    ) -> BoxFuture<'a, io::Result<Arc<dyn DatagramSocket>>> {
        Box::pin(async move {
            let socket = datagram::LinkSocket::open(self, host, port).await?;
            Ok(Arc::new(socket) as Arc<dyn DatagramSocket>)
        })
    }

    fn watch_network(&self) -> BoxStream<'static, ()> {
        Box::pin(unfold(self.0.route_changes.subscribe(), async |mut changes| {
            changes.changed().await.ok().map(|()| ((), changes))
        }))
    }
}
