//! Offering this node's slot to the others, and looking for an older offer.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter};
use tokio::net::TcpStream;
use tokio::sync::{broadcast, mpsc};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;

use super::subscription::{Subscription, subscribe_to_oldest};
use super::tls::{Token, create_acceptor, hash_token};
use super::{BARRIER_FLAG, HOLD_TIMEOUT, Relay};
use crate::error::{Error, run_with_timeout};
use crate::lock_waits::repeat_after_lock_timeouts;
use crate::settings::SlotKind;
use crate::stream::barrier::Barrier;
use crate::stream::context::Upstream;
use crate::stream::event::{Event, encode_event};
use crate::stream::pgoutput::get_described_relation;

/// A chunk ends with a commit or at about this size. A subscriber that falls behind by more than
/// `CHUNK_COUNT_MAX` is disconnected, so it never delays this node or fills its memory.
const CHUNK_BYTES: usize = 16 << 10;
const CHUNK_COUNT_MAX: usize = 4096;
const CONNECTION_COUNT_MAX: usize = 256;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// The delay before another attempt, after one that found a relay or failed.
const RETRY_DELAY: Duration = Duration::from_secs(5);

const OFFER_SQL: &str = "
    WITH deletion AS (DELETE FROM muster.relays WHERE slot_name <> $1
                      AND slot_name NOT IN (SELECT slot_name FROM muster.live_relays))
    INSERT INTO muster.relays VALUES ($1, $2, $3, $4, now())
    ON CONFLICT (slot_name) DO UPDATE
    SET address = $2, certificate = $3, token_hash = $4, offered_at = now()";
/// A Unix socket has no address.
const OWN_ADDRESS_SQL: &str = "SELECT coalesce(inet_client_addr(), '127.0.0.1')";
const TOKEN_SQL: &str = "SELECT FROM muster.live_relays WHERE token_hash = $1";

/// Lasts as long as one replication connection, and has a key of its own. A subscriber that finds
/// its certificate on the primary therefore reads that very connection.
pub(in crate::stream) struct Publisher {
    shared: Arc<Shared>,
    chunk: Vec<u8>,
    candidates: mpsc::Receiver<Subscription>,
    _task: AbortOnDropHandle<()>,
}

struct Shared {
    upstream: Arc<Upstream>,
    relay: Arc<Relay>,
    chunks: broadcast::Sender<Bytes>,
    /// The encoded description of each table, which the server sends only once.
    relations: Mutex<BTreeMap<u32, Vec<u8>>>,
}

impl Publisher {
    /// Returns `None` if the node has no relay, or if the slot would not survive the node.
    pub fn start(upstream: &Arc<Upstream>, slot_name: &str) -> Option<Self> {
        let relay = upstream.context.relay.clone()?;
        if upstream.slot_kind == SlotKind::Temporary {
            tracing::info!("this node keeps its own slot, because max_slot_wal_keep_size is -1");
            return None;
        }
        relay.renew_holds();
        let chunks = broadcast::Sender::new(CHUNK_COUNT_MAX);
        let shared = Arc::new(Shared {
            upstream: upstream.clone(),
            relay,
            chunks,
            relations: Mutex::default(),
        });
        let (sender, candidates) = mpsc::channel(1);
        let offer = shared.clone().offer_slot(slot_name.to_owned(), sender);
        let task = tokio::spawn(async {
            let Err(error) = offer.await;
            tracing::warn!(%error, "cannot offer the replication slot to other nodes");
        });
        Some(Self { shared, chunk: Vec::new(), candidates, _task: AbortOnDropHandle::new(task) })
    }

    pub fn publish_event(&mut self, event: &Event) {
        // A subscriber starts under this lock, and therefore never within an event.
        let mut relations = self.shared.relations.lock().unwrap();
        if let Event::Data(data) = event
            && let Some(relation_id) = get_described_relation(data)
        {
            let mut description = Vec::new();
            encode_event(event, |bytes| description.extend_from_slice(bytes));
            relations.insert(relation_id, description);
        }
        let send_chunk = |chunk: &mut Vec<u8>| {
            let _ = self.shared.chunks.send(Bytes::copy_from_slice(chunk));
            chunk.clear();
        };
        let mut is_split = false;
        encode_event(event, |bytes| {
            for part in bytes.chunks(CHUNK_BYTES) {
                if self.chunk.len() >= CHUNK_BYTES {
                    send_chunk(&mut self.chunk);
                    is_split = true;
                }
                self.chunk.extend_from_slice(part);
            }
        });
        if is_split || matches!(event, Event::Commit { .. }) || self.chunk.len() >= CHUNK_BYTES {
            send_chunk(&mut self.chunk);
        }
    }

    /// A node that has subscribers keeps its slot.
    pub fn has_subscribers(&self) -> bool {
        self.shared.relay.get_held_lsn().is_some()
    }

    /// A subscription to an older offer.
    pub fn take_candidate(&mut self) -> Option<Subscription> {
        self.candidates.try_recv().ok()
    }
}

impl Shared {
    async fn offer_slot(
        self: Arc<Self>,
        slot_name: String,
        candidates: mpsc::Sender<Subscription>,
    ) -> Result<Infallible, Error> {
        let ((acceptor, certificate), token) = (create_acceptor()?, rand::random::<Token>());
        let client = self.upstream.control.get_client();
        let mut address = self.relay.listener.local_addr()?;
        if address.ip().is_unspecified() {
            address.set_ip(client.query_one(OWN_ADDRESS_SQL, &[]).await?.get(0));
        }
        let address = address.to_string();
        let parameters =
            [&slot_name as _, &address as _, &&*certificate as _, &hash_token(&token) as _];
        repeat_after_lock_timeouts(Duration::MAX, || client.execute(OFFER_SQL, &parameters))
            .await?;
        let search = async {
            let mut last_message = String::new();
            loop {
                let subscribe = subscribe_to_oldest(&self.upstream, &slot_name, &token);
                let result = match self.relay.get_held_lsn() {
                    None => run_with_timeout("subscribing", CONNECT_TIMEOUT, subscribe).await,
                    Some(_) => Ok(None),
                };
                let delay = if let Ok(None) = result { SEARCH_INTERVAL } else { RETRY_DELAY };
                match result {
                    Ok(Some(source)) => drop(candidates.try_send(source)),
                    Ok(None) => {}
                    // A firewall between the nodes fails every attempt in the same way.
                    Err(error) if error.to_string() == last_message => {}
                    Err(error) => {
                        tracing::warn!(%error, "cannot read another node's slot; check relay_listen");
                        last_message = error.to_string();
                    }
                }
                tokio::time::sleep(delay).await;
            }
        };
        tokio::select! {
            result = search => result,
            never = self.accept_subscribers(acceptor) => Ok(never),
            never = self.send_heartbeats() => Ok(never),
            never = self.send_durable_lsns() => Ok(never),
        }
    }

    async fn send_heartbeats(&self) -> Infallible {
        loop {
            tokio::time::sleep(super::HEARTBEAT_INTERVAL).await;
            self.send_notice(&[]);
        }
    }

    /// It repeats the LSN for new subscribers.
    async fn send_durable_lsns(&self) -> Infallible {
        let mut lsns = self.upstream.shared_work.own_durable_lsn.subscribe();
        loop {
            let _ = tokio::time::timeout(super::HEARTBEAT_INTERVAL, lsns.changed()).await;
            let lsn = *lsns.borrow_and_update();
            self.send_notice(&lsn.to_be_bytes());
        }
    }

    fn send_notice(&self, content: &[u8]) {
        let (event, mut frame) = (Event::Barrier(Bytes::copy_from_slice(content)), Vec::new());
        encode_event(&event, |bytes| frame.extend_from_slice(bytes));
        // An event that spans chunks is sent under this lock.
        let _relations = self.relations.lock().unwrap();
        let _ = self.chunks.send(frame.into());
    }

    async fn accept_subscribers(self: &Arc<Self>, acceptor: TlsAcceptor) -> Infallible {
        let mut connections = JoinSet::new();
        loop {
            tokio::select! {
                Some(Ok(Err(error))) = connections.join_next() => {
                    tracing::debug!(%error, "a connection to the relay has ended");
                }
                accepted = self.relay.listener.accept(), if connections.len() < CONNECTION_COUNT_MAX => {
                    match accepted {
                        Ok((socket, _)) => {
                            connections.spawn(self.clone().serve_subscriber(socket, acceptor.clone()));
                        }
                        // Such as the open file limit. The present subscribers are still served.
                        Err(error) => {
                            tracing::warn!(%error, "the relay cannot accept a connection");
                            tokio::time::sleep(SEARCH_INTERVAL).await;
                        }
                    }
                }
            }
        }
    }

    async fn serve_subscriber(
        self: Arc<Self>,
        socket: TcpStream,
        acceptor: TlsAcceptor,
    ) -> Result<Infallible, Error> {
        let authenticate = async {
            socket.set_nodelay(true)?;
            let (mut socket, mut token) = (acceptor.accept(socket).await?, Token::default());
            socket.read_exact(&mut token).await?;
            let client = self.upstream.control.get_client();
            if client.query_opt(TOKEN_SQL, &[&hash_token(&token)]).await?.is_none() {
                return Err(Error::Interrupted("the subscriber's token is unknown".into()));
            }
            let node_id = socket.read_u64().await?;
            self.relay.set_hold(node_id, socket.read_u64().await?);
            Ok((socket, node_id))
        };
        let (socket, node_id) =
            run_with_timeout("authenticating", CONNECT_TIMEOUT, authenticate).await?;
        let (mut reader, writer) = tokio::io::split(socket);
        // Under the lock, no description can be newer than the first transaction of `chunks`.
        let (mut chunks, relations) = {
            let relations = self.relations.lock().unwrap();
            (self.chunks.subscribe(), Vec::from_iter(relations.values().flatten().copied()))
        };
        let write_chunks = async {
            let mut writer = BufWriter::with_capacity(CHUNK_BYTES, writer);
            writer.write_all(&relations).await?;
            loop {
                writer.write_all(&chunks.recv().await.map_err(std::io::Error::other)?).await?;
                if chunks.is_empty() {
                    writer.flush().await?;
                }
            }
        };
        let read_requests = async {
            let Upstream { context, shared_work, .. } = &*self.upstream;
            loop {
                match run_with_timeout("a request", HOLD_TIMEOUT, reader.read_u64()).await? {
                    lsn @ ..BARRIER_FLAG => self.relay.set_hold(node_id, lsn),
                    flagged => {
                        let time_ns =
                            run_with_timeout("a request", HOLD_TIMEOUT, reader.read_u64()).await?;
                        let (number, sent_time) =
                            (flagged - BARRIER_FLAG, Duration::from_nanos(time_ns));
                        let barrier = Barrier { node_id, number, sent_time, is_delegated: true };
                        shared_work.subscriber_barriers.lock().unwrap().insert(node_id, barrier);
                        context.request_heartbeat();
                    }
                }
            }
        };
        tokio::select! {
            result = write_chunks => result,
            result = read_requests => result,
        }
    }
}
