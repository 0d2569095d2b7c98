//! Reading another node's slot.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::client::TlsStream;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};
use tokio_util::task::AbortOnDropHandle;

use super::BARRIER_FLAG;
use super::tls::{SERVER_NAME, Token, create_connector};
use crate::error::{Error, run_with_timeout};
use crate::pool::CONTROL_TIMEOUT;
use crate::stream::barrier::Barrier;
use crate::stream::context::{Slot, Upstream};
use crate::stream::event::{Event, decode_event};
use crate::stream::pgoutput::get_described_relation;

/// Six of the relay's heartbeats. The rest of the monitor's timeout is for changing to a slot of this
/// node's own.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);
const READ_BUFFER_BYTES: usize = 64 << 10;

const OLDER_OFFER_SQL: &str = "
    SELECT slot_name, address, certificate FROM muster.live_relays
    WHERE (offered_at, slot_name) < (SELECT offered_at, slot_name FROM muster.relays WHERE slot_name = $1)
    ORDER BY offered_at, slot_name LIMIT 1";

/// Ranks the offer after those that its subscribers are about to make. They then share one of those,
/// and its own node joins them when it has no subscriber left.
const DEMOTION_SQL: &str =
    "UPDATE muster.relays SET offered_at = now() + interval '1 minute' WHERE slot_name = $1";

pub(in crate::stream) struct Subscription {
    pub slot: Slot,
    upstream: Arc<Upstream>,
    frames: FramedRead<ReadHalf<TlsStream<TcpStream>>, LengthDelimitedCodec>,
    acknowledged_lsn: watch::Sender<u64>,
    /// It is the node's source, so the relay's history is known to be the node's.
    is_sharing: bool,
    _writer: AbortOnDropHandle<std::io::Result<()>>,
    /// The descriptions of tables up to the first commit, and that commit.
    first_events: VecDeque<Event>,
}

/// Subscribes to the oldest offer if it is not that of `own_slot_name`, and reads up to a commit.
pub(super) async fn subscribe_to_oldest(
    upstream: &Arc<Upstream>,
    own_slot_name: &str,
    token: &Token,
) -> Result<Option<Subscription>, Error> {
    let client = upstream.control.get_client();
    let Some(row) = client.query_opt(OLDER_OFFER_SQL, &[&own_slot_name]).await? else {
        return Ok(None);
    };
    let address: SocketAddr = row.get::<_, &str>(1).parse().map_err(std::io::Error::other)?;
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    let name = ServerName::try_from(SERVER_NAME).expect("the name is valid");
    let mut socket = create_connector(row.get(2))?.connect(name, socket).await?;
    let acknowledged_lsn = upstream.context.progress.lock().unwrap().acknowledged_lsn;
    let numbers = [upstream.context.node_id, acknowledged_lsn].map(u64::to_be_bytes);
    socket.write_all(&[token, numbers.as_flattened()].concat()).await?;
    socket.flush().await?;
    let codec = LengthDelimitedCodec::builder().max_frame_length(u32::MAX as usize).new_codec();
    let (reader, writer) = tokio::io::split(socket);
    let (acknowledged_lsn, lsns) = watch::channel(acknowledged_lsn);
    let barriers = upstream.shared_work.delegated_barrier.subscribe();
    let mut subscription = Subscription {
        slot: Slot { name: row.get(0), is_own: false },
        upstream: upstream.clone(),
        frames: FramedRead::with_capacity(reader, codec, READ_BUFFER_BYTES),
        acknowledged_lsn,
        is_sharing: false,
        _writer: AbortOnDropHandle::new(tokio::spawn(write_requests(writer, lsns, barriers))),
        first_events: VecDeque::new(),
    };
    // The rows of this transaction may be incomplete, but its commit is the server's.
    while !matches!(subscription.first_events.back(), Some(Event::Commit { .. })) {
        let event = subscription.receive_event().await?;
        match &event {
            Event::Data(data) if get_described_relation(data).is_none() => {}
            Event::Summary(_) => {}
            _ => subscription.first_events.push_back(event),
        }
    }
    Ok(Some(subscription))
}

/// A failure shows in the next read.
async fn write_requests(
    mut socket: WriteHalf<TlsStream<TcpStream>>,
    mut lsns: watch::Receiver<u64>,
    mut barriers: watch::Receiver<Option<Barrier>>,
) -> std::io::Result<()> {
    loop {
        let numbers = tokio::select! {
            Ok(()) = lsns.changed() => vec![*lsns.borrow_and_update()],
            Ok(()) = barriers.changed() => (barriers.borrow_and_update().iter())
                .flat_map(|item| [item.number | BARRIER_FLAG, item.sent_time.as_nanos() as u64])
                .collect(),
            else => return Ok(()),
        };
        socket.write_all(&Vec::from_iter(numbers.into_iter().flat_map(u64::to_be_bytes))).await?;
        socket.flush().await?;
    }
}

impl Subscription {
    /// Call it when this becomes the node's source.
    pub fn start_sharing(&mut self) {
        self.is_sharing = true;
    }

    /// Call it before another source replaces this one.
    pub fn stop_sharing(&mut self) {
        self.is_sharing = false;
        self.upstream.shared_work.relayed_durable_lsn.send_replace(None);
    }

    pub async fn read_event(&mut self) -> Result<Event, Error> {
        match self.first_events.pop_front() {
            Some(event) => Ok(event),
            None => self.receive_event().await,
        }
    }

    /// Answers each heartbeat, so that the relay keeps a subscriber that waits for a bulk transaction.
    async fn receive_event(&mut self) -> Result<Event, Error> {
        loop {
            let read = async { self.frames.next().await.transpose() };
            let frame = run_with_timeout("reading from the relay", SILENCE_TIMEOUT, read).await?;
            match frame.and_then(|frame| decode_event(frame.freeze())) {
                Some(Event::Barrier(content)) if content.is_empty() => {
                    self.acknowledged_lsn.send_modify(|_| {});
                }
                Some(Event::Barrier(content)) if content.len() == size_of::<u64>() => {
                    if self.is_sharing {
                        let lsn = bytes::Buf::get_u64(&mut &content[..]);
                        self.upstream.shared_work.relayed_durable_lsn.send_replace(Some(lsn));
                    }
                }
                Some(event) => return Ok(event),
                None => return Err(Error::Interrupted("the relay's stream has ended".into())),
            }
        }
    }

    pub fn acknowledge_wal(&self, lsn: u64) {
        self.acknowledged_lsn.send_if_modified(|old| std::mem::replace(old, lsn) != lsn);
    }

    /// Keeps the nodes from choosing this relay again, if this node leaves it for being slow.
    pub async fn demote_offer(&self, upstream: &Upstream) -> Result<(), Error> {
        if upstream.context.slow_slot_name.borrow().as_ref() == Some(&self.slot.name) {
            let parameters = [&self.slot.name as _];
            let update = upstream.control.get_client().execute(DEMOTION_SQL, &parameters);
            run_with_timeout("demoting the relay's offer", CONTROL_TIMEOUT, update).await?;
        }
        Ok(())
    }
}
