//! TLS with early data, QUIC and their fallbacks, between the Rust SDK and real nodes.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream, UdpSocket};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use futures_util::future::BoxFuture;
use futures_util::stream::BoxStream;
use muster_client::{
    ByteStream, Client, ConnectionStatus, Connector, DatagramSocket, Options, QueryStatus,
    Subscription, TcpConnector, Transport,
};
use muster_protocol::ClientMessage;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::ReadBuf;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio_util::io::{InspectWriter, StreamReader};

use crate::harness::*;

/// A device's network. Each socket keeps the settings with which it was opened.
#[derive(Clone, Default)]
struct Network {
    settings: Arc<Mutex<Settings>>,
    /// What the device wrote to its last socket.
    packets: Arc<Mutex<Vec<Vec<u8>>>>,
    /// Counts the changes of address. A UDP socket of an earlier address carries nothing.
    address: watch::Sender<u32>,
    /// Has one receiver per open UDP socket.
    udp_sockets: watch::Sender<()>,
}

#[derive(Clone, Copy, Default)]
struct Settings {
    /// TCP connects only while no UDP socket is open. After a timeout, QUIC needs its probe.
    delays_tcp: bool,
    drops_udp: bool,
    drops_udp_after_handshake: bool,
    /// After the handshake. Unlike the other settings, it also applies to open sockets.
    drops_outgoing_udp: bool,
    drops_answers: bool,
    proxy_port: Option<u16>,
}

struct Socket {
    inner: Arc<dyn DatagramSocket>,
    network: Network,
    settings: Settings,
    address: u32,
    _open: watch::Receiver<()>,
}

impl Connector for Network {
    fn connect<'a>(
        &'a self,
        host: &'a str,
        port: u16,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        let (settings, packets) = (*self.settings.lock().unwrap(), self.packets.clone());
        Box::pin(async move {
            if settings.delays_tcp {
                self.udp_sockets.closed().await;
            }
            let stream = TcpConnector.connect(host, settings.proxy_port.unwrap_or(port)).await?;
            packets.lock().unwrap().clear();
            let record = move |bytes: &[u8]| packets.lock().unwrap().push(bytes.to_vec());
            let stream = InspectWriter::new(stream, record);
            let silence = StreamReader::new(futures_util::stream::pending::<io::Result<&[u8]>>());
            Ok(match settings.drops_answers {
                true => Box::new(tokio::io::join(silence, stream)) as Box<_>,
                false => Box::new(stream) as Box<dyn ByteStream>,
            })
        })
    }

    fn connect_datagrams<'a>(
        &'a self,
        host: &'a str,
        port: u16,
    ) -> BoxFuture<'a, io::Result<Arc<dyn DatagramSocket>>> {
        let (settings, address) = (*self.settings.lock().unwrap(), *self.address.borrow());
        Box::pin(async move {
            let inner = TcpConnector.connect_datagrams(host, port).await?;
            self.packets.lock().unwrap().clear();
            Ok(Arc::new(Socket {
                inner,
                network: self.clone(),
                settings,
                address,
                _open: self.udp_sockets.subscribe(),
            }) as Arc<_>)
        })
    }

    fn watch_network(&self) -> BoxStream<'static, ()> {
        Box::pin(futures_util::stream::unfold(self.address.subscribe(), |mut address| async {
            address.changed().await.ok().map(|()| ((), address))
        }))
    }
}

impl DatagramSocket for Socket {
    fn try_send(&self, datagram: &[u8]) -> io::Result<()> {
        if self.settings.drops_udp || self.address != *self.network.address.borrow() {
            return Ok(());
        }
        let is_lossy = self.settings.drops_udp_after_handshake
            || self.network.settings.lock().unwrap().drops_outgoing_udp;
        // Only the datagrams of the handshake have a long header.
        if is_lossy && datagram[0] < 0x80 {
            return Ok(());
        }
        self.network.packets.lock().unwrap().push(datagram.to_vec());
        self.inner.try_send(datagram)
    }

    fn poll_receive(&self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.settings.drops_answers || self.address != *self.network.address.borrow() {
            return Poll::Pending;
        }
        loop {
            ready!(self.inner.poll_receive(context, buffer))?;
            if !self.settings.drops_udp_after_handshake || buffer.filled()[0] >= 0x80 {
                return Poll::Ready(Ok(()));
            }
            buffer.clear();
        }
    }
}

struct Device {
    runtime: Runtime,
    network: Network,
    options: Options,
    client: Client,
    notes: Subscription,
}

impl Device {
    /// Connected to the first node. With QUIC, TCP is delayed, because it could win on a busy machine.
    fn start(cluster: &Cluster, transport: Transport) -> Self {
        let (runtime, network) = (Runtime::new().unwrap(), Network::default());
        network.settings.lock().unwrap().delays_tcp = transport == Transport::Quic;
        let (url, token) = (cluster.nodes[0].get_url(), cluster.create_token(1, json!({})));
        let mut options = Options::new(cluster.get_path("store"), vec![url], Some(token));
        options.root_certificates = vec![load_certificate(cluster)];
        (options.connector, options.transport) = (Arc::new(network.clone()), transport);
        let (client, notes) = open_client(&runtime, &options);
        wait_until("the notes are current", || notes.get_result().status == QueryStatus::Current);
        let device = Self { runtime, network, options, client, notes };
        device.create_note(1);
        device.wait_for_verdicts();
        assert_eq!(device.client.get_connection_timing().transport, transport);
        device
    }

    fn create_note(&self, number: u64) -> u64 {
        let arguments = get_note_arguments(number, 1, "Note");
        self.runtime.block_on(self.client.mutate("create_note", arguments)).unwrap()
    }

    fn set_online(&self, is_online: bool) {
        self.runtime.block_on(self.client.set_online(is_online)).unwrap();
    }

    fn wait_for_verdicts(&self) {
        wait_until("the device is connected and has every verdict", || {
            let status = self.runtime.block_on(self.client.get_status()).unwrap();
            status.connection == ConnectionStatus::Connected && status.pending_write_count == 0
        });
    }

    /// A node refuses early data during its first seconds.
    fn reconnect_until_early_data(&self, mut write: impl FnMut()) {
        wait_until("the node accepts early data", || {
            self.set_online(false);
            write();
            self.set_online(true);
            self.wait_for_verdicts();
            self.client.get_connection_timing().has_early_data
        });
    }
}

fn start_two_nodes() -> Cluster {
    let mut cluster = Cluster::start(0);
    cluster.add_tls_node();
    cluster.add_tls_node();
    cluster
}

/// Without a stored result, the device would be redirected to its own node.
fn open_client(runtime: &Runtime, options: &Options) -> (Client, Subscription) {
    runtime.block_on(async {
        let client = Client::open(Options { is_online: false, ..options.clone() }).await.unwrap();
        let subscription = client.subscribe(NOTES, json!({})).await.unwrap();
        client.set_online(true).await.unwrap();
        (client, subscription)
    })
}

fn load_certificate(cluster: &Cluster) -> CertificateDer<'static> {
    CertificateDer::from_pem_file(cluster.credentials.get_certificate_path()).unwrap()
}

fn get_counter(node: &Node, name: &str) -> u64 {
    let (metrics, prefix) =
        (node.request_admin_path("/metrics").unwrap(), format!("muster_{name}_total "));
    metrics.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

const NOTE_COUNT_SQL: &str = "SELECT count(*) FROM notes WHERE body = 'Note'";

fn check_first_flight(transport: Transport) {
    let cluster = start_two_nodes();
    let mut device = Device::start(&cluster, transport);
    let issuer_url = device.runtime.block_on(device.client.get_status()).unwrap().url;
    device.set_online(false);
    device.create_note(2);
    device.runtime.block_on(device.client.clone().close());
    let ticket_path = cluster.get_path("store-ticket");
    let ticket = std::fs::read(&ticket_path).unwrap();

    let urls = cluster.nodes.iter().map(Node::get_url);
    device.options.urls = urls.filter(|url| Some(url) != issuer_url.as_ref()).collect();
    device.network.settings.lock().unwrap().drops_answers = true;
    wait_until("a node applies the write although no byte reaches the device", || {
        device.runtime.block_on(device.client.clone().close());
        // An attempt without an answer discards it.
        std::fs::write(&ticket_path, &ticket).unwrap();
        (device.client, device.notes) = open_client(&device.runtime, &device.options);
        cluster.run_sql(NOTE_COUNT_SQL) == "2"
    });
}

#[test]
fn tls_carries_a_write_in_its_first_flight_after_a_restart_and_to_another_node() {
    check_first_flight(Transport::Tls);
}

#[test]
fn quic_carries_a_write_in_its_first_flight_after_a_restart_and_to_another_node() {
    check_first_flight(Transport::Quic);
}

/// Returns when the node has given the handshake up. It must read and send no frame.
fn replay_packets(node: &Node, transport: Transport, packets: &[Vec<u8>]) {
    wait_until("the node has no session", || {
        node.request_admin_path("/metrics").unwrap().contains("\nmuster_sessions 0\n")
    });
    let get_frame_bytes = || ["received_bytes", "sent_bytes"].map(|name| get_counter(node, name));
    let (frame_bytes, failure_count) = (get_frame_bytes(), get_counter(node, "failed_handshakes"));
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    wait_until("the handshake fails", || {
        if transport == Transport::Quic {
            packets.iter().for_each(|packet| _ = socket.send_to(packet, node.config.listen));
        } else {
            let mut stream = TcpStream::connect(node.config.listen).unwrap();
            stream.write_all(&packets.concat()).unwrap();
            let _ = stream.shutdown(Shutdown::Write).and_then(|()| stream.read_to_end(&mut vec![]));
        }
        assert_eq!(get_frame_bytes(), frame_bytes);
        get_counter(node, "failed_handshakes") > failure_count
    });
}

/// Returns a flight with `Hello`, a write and a discard, whose user has since signed out.
fn check_replay(transport: Transport) -> (Cluster, Vec<Vec<u8>>) {
    let cluster = start_two_nodes();
    let device = Device::start(&cluster, transport);
    let mut numbers = 2..;
    device.reconnect_until_early_data(|| {
        device.create_note(numbers.next().unwrap());
        let id = device.create_note(numbers.next().unwrap());
        device.runtime.block_on(device.client.discard_write(id)).unwrap();
    });
    let mut packets = device.network.packets.lock().unwrap().clone();
    // Only the datagrams of the handshake have a long header.
    packets.retain(|packet| transport != Transport::Quic || packet[0] >= 0x80);
    device.runtime.block_on(device.client.sign_out()).unwrap();
    std::thread::scope(|scope| {
        for node in &cluster.nodes {
            scope.spawn(|| replay_packets(node, transport, &packets));
        }
    });
    (cluster, packets)
}

#[test]
fn no_node_reads_or_answers_a_frame_of_a_replayed_tls_flight_even_after_a_restart() {
    let (mut cluster, packets) = check_replay(Transport::Tls);
    for node in &mut cluster.nodes {
        node.restart_empty();
        replay_packets(node, Transport::Tls, &packets);
    }
}

#[test]
fn no_node_reads_or_answers_a_frame_of_a_replayed_quic_flight() {
    check_replay(Transport::Quic);
}

/// Terminates TLS in front of a plaintext node, and returns its port.
#[expect(deprecated, reason = "the workspace has only this provider")]
fn start_tls_proxy(runtime: &Runtime, cluster: &Cluster, node: &Node) -> u16 {
    let key_file = &cluster.nodes[0].config.tls.as_ref().unwrap().key_file;
    let provider = rustls::crypto::ring::default_provider();
    let mut config = rustls::ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(
            vec![load_certificate(cluster)],
            PrivateKeyDer::from_pem_file(key_file).unwrap(),
        )
        .unwrap();
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    let (acceptor, address) =
        (tokio_rustls::TlsAcceptor::from(Arc::new(config)), node.config.listen);
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let port = listener.local_addr().unwrap().port();
    runtime.spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let handshake = acceptor.accept(socket);
            tokio::spawn(async move {
                let mut device = handshake.await?;
                let mut node = tokio::net::TcpStream::connect(address).await?;
                tokio::io::copy_bidirectional(&mut device, &mut node).await
            });
        }
    });
    port
}

#[test]
fn quic_survives_a_change_of_address_and_falls_back_without_udp_and_behind_a_proxy() {
    let mut cluster = Cluster::start(0);
    cluster.add_tls_node();
    let device = Device::start(&cluster, Transport::Quic);
    let dialed_at = device.client.get_connection_timing().dialed_at;
    device.network.address.send_replace(1);
    device.create_note(2);
    device.wait_for_verdicts();
    assert_eq!(device.client.get_connection_timing().dialed_at, dialed_at);

    cluster.add_node(|_| {});
    let proxy_port = start_tls_proxy(&device.runtime, &cluster, &cluster.nodes[1]);
    // The device has a ticket when it first meets the proxy.
    let cases = [(3, None, Transport::Tls), (4, Some(proxy_port), Transport::WebSocket)];
    for (number, proxy_port, expected) in cases {
        device.set_online(false);
        *device.network.settings.lock().unwrap() =
            Settings { drops_udp: true, proxy_port, ..Settings::default() };
        device.create_note(number);
        device.set_online(true);
        device.wait_for_verdicts();
        assert_eq!(device.client.get_connection_timing().transport, expected);
        assert_eq!(cluster.run_sql(NOTE_COUNT_SQL), number.to_string());
    }
}

#[test]
fn quic_falls_back_if_udp_is_lost_after_every_handshake() {
    let mut cluster = Cluster::start(0);
    cluster.add_tls_node();
    let device = Device::start(&cluster, Transport::Quic);
    device.set_online(false);
    device.network.settings.lock().unwrap().drops_udp_after_handshake = true;
    device.create_note(2);
    device.set_online(true);
    wait_until("the device uses TCP", || {
        device.client.get_connection_timing().transport == Transport::Tls
    });
    device.wait_for_verdicts();
    assert_eq!(cluster.run_sql(NOTE_COUNT_SQL), "2");
}

#[test]
fn an_idle_device_replaces_a_connection_that_loses_only_upstream_traffic() {
    let mut cluster = Cluster::start(0);
    cluster.add_tls_node();
    let device = Device::start(&cluster, Transport::Quic);
    device.network.settings.lock().unwrap().drops_outgoing_udp = true;
    wait_until("the device is current over TCP", || {
        device.client.get_connection_timing().transport == Transport::Tls
            && device.notes.get_result().status == QueryStatus::Current
    });
}

#[test]
fn last_error_names_an_untrusted_certificate() {
    let mut cluster = Cluster::start(0);
    cluster.add_tls_node();
    let Device { runtime, options, client, .. } = Device::start(&cluster, Transport::Tls);
    runtime.block_on(client.close());
    for transport in [Transport::Tls, Transport::Quic, Transport::WebSocket] {
        let options = Options { transport, root_certificates: Vec::new(), ..options.clone() };
        let (client, _notes) = open_client(&runtime, &options);
        wait_until("last_error names the certificate", || {
            let error = runtime.block_on(client.get_status()).unwrap().last_error;
            error.is_some_and(|text| text.contains("invalid peer certificate"))
        });
        runtime.block_on(client.close());
    }
}

#[test]
fn unchanged_lists_travel_as_one_digest_and_in_full_to_a_node_that_has_forgotten_them() {
    let mut cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[OPEN_JOBS, NOTES, STOCK]);
    // The device lacks the node's last checkpoint.
    cluster.nodes[0].proxy.hold_from_node(is_checkpoint);
    cluster.nodes[0].proxy.take_traffic();
    cluster.reassign_job(1, 2);
    cluster.nodes[0].proxy.wait_for_node_message(is_checkpoint);
    for is_restarted in [false, true] {
        device.set_online(false);
        if is_restarted {
            cluster.nodes[0].restart_empty();
        }
        let proxy = &cluster.nodes[0].proxy;
        proxy.hold_from_node(|_| false);
        proxy.take_traffic();
        device.set_online(true);
        cluster.wait_until_settled(&mut device);
        let traffic = proxy.take_traffic();
        let subscription_counts = traffic.from_device.iter().filter_map(|message| match message {
            ClientMessage::Hello(hello) => Some(hello.subscriptions.len()),
            ClientMessage::Subscribe(subscriptions) => Some(subscriptions.len()),
            _ => None,
        });
        let expected: &[usize] = if is_restarted { &[0, 3] } else { &[0] };
        assert_eq!(Vec::from_iter(subscription_counts), expected);
        assert_eq!(device.get_numbers(OPEN_JOBS), [2, 3]);
    }
}
