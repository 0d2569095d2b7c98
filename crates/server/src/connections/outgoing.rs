//! Writes a session's messages to its connection, through its multiplexer.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use muster_protocol::{ServerMessage, WireError};
use muster_views::PendingMessage;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::claim_history::load_decision_claims;
use crate::connections::session::{Session, lock};
use crate::connections::transport::{Disconnect, Writer};
use crate::device_history::insert_commits;
use crate::effects::load_effects;
use crate::node::Node;
use crate::partitions::Command;

/// Just above the interval of the engine's confirmations, which normally keep a connection alive.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(2200);
const BATCH_MESSAGE_COUNT_MAX: usize = 256;
/// Frames share a write until it has this size.
const WRITE_SIZE: usize = 16 << 10;
/// Messages whose lists have more entries or bytes than this are built on a thread that may block.
const INLINE_ENTRY_COUNT_MAX: usize = 10_000;
const INLINE_BYTE_COUNT_MAX: usize = 256 << 10;

/// Keeps the device from timing out before its `Welcome`, or while a message is encoded.
pub(crate) async fn report_waiting(writer: &mut Writer) -> Result<Infallible, Disconnect> {
    loop {
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        writer.write_message(ServerMessage::Waiting).await?;
    }
}

pub(crate) async fn write_frames(
    node: &Arc<Node>,
    session: &Arc<Session>,
    writer: &mut Writer,
    mut outbox: mpsc::Receiver<Box<PendingMessage>>,
) -> Result<Infallible, Disconnect> {
    let mut heartbeat_at = Instant::now() + HEARTBEAT_INTERVAL;
    loop {
        let mut queued = Vec::new();
        tokio::select! {
            biased;
            _ = outbox.recv_many(&mut queued, BATCH_MESSAGE_COUNT_MAX) => {}
            () = session.multiplexer_input.notified() => {}
            () = sleep_until(heartbeat_at) => {
                heartbeat_at = Instant::now() + HEARTBEAT_INTERVAL;
                queued.extend((!node.is_stream_lost()).then(|| Box::new(ServerMessage::Heartbeat.into())));
            }
        }
        if is_token_expired(node, session) {
            Box::pin(wait_for_token(node, session, writer)).await?;
        }
        load_effects(node, session, &queued).await?;
        load_decision_claims(node, session, &queued).await;
        queue_messages(node, session, writer, queued).await?;
        // New messages come first, but the socket must take a frame for each batch of them.
        while let Some(frames) = poll_frames(node, session).await? {
            writer.write_frames(frames).await?;
            heartbeat_at = Instant::now() + HEARTBEAT_INTERVAL;
            if !outbox.is_empty() {
                break;
            }
        }
    }
}

async fn poll_frames(node: &Node, session: &Session) -> Result<Option<Vec<Vec<u8>>>, Disconnect> {
    let (mut frames, mut size, now) = (Vec::new(), 0, session.opened_at.elapsed());
    let events = {
        let mut multiplexer = session.multiplexer.lock().await;
        while size < WRITE_SIZE
            && let Some(frame) = multiplexer.poll_frame(now)
        {
            size += frame.len();
            frames.push(frame);
        }
        if multiplexer.has_lost_frame() {
            return Err(Disconnect::Lost);
        }
        Vec::from_iter(std::iter::from_fn(|| multiplexer.poll_event()))
    };
    for event in events {
        Box::pin(
            node.partitions[session.partition_index]
                .send_command(Command::ListTransfer(session.id, event)),
        )
        .await;
    }
    Ok((!frames.is_empty()).then_some(frames))
}

#[expect(clippy::vec_box, reason = "the outbox holds boxes, to keep an idle session small")]
async fn queue_messages(
    node: &Arc<Node>,
    session: &Arc<Session>,
    writer: &mut Writer,
    messages: Vec<Box<PendingMessage>>,
) -> Result<(), Disconnect> {
    let mut batch = Vec::new();
    for message in messages {
        let size = message.estimate_size();
        if size <= INLINE_BYTE_COUNT_MAX && message.count_entries() <= INLINE_ENTRY_COUNT_MAX {
            batch.push(*message);
            continue;
        }
        encode_messages(node, session, std::mem::take(&mut batch)).await?;
        Box::pin(encode_large_message(node, session, writer, *message)).await?;
    }
    Ok(encode_messages(node, session, batch).await?)
}

/// Keeps the connection alive while `message` waits for its turn and is encoded.
async fn encode_large_message(
    node: &Arc<Node>,
    session: &Arc<Session>,
    writer: &mut Writer,
    message: PendingMessage,
) -> Result<(), Disconnect> {
    let (node, session) = (node.clone(), session.clone());
    let encode = async move {
        let permit = node.frames.acquire_encoding_permit(message.estimate_size()).await;
        let encode = move || {
            let _permit = permit;
            Handle::current().block_on(encode_messages(&node, &session, vec![message]))
        };
        tokio::task::spawn_blocking(encode).await
    };
    // A device that reads nothing must not keep its place in the queue without using it.
    let encode = AbortOnDropHandle::new(tokio::spawn(encode));
    tokio::select! {
        result = encode => Ok(result.and_then(|result| result).map_err(|_| Disconnect::Lost)??),
        Err(error) = report_waiting(writer) => Err(error),
    }
}

async fn encode_messages(
    node: &Node,
    session: &Session,
    messages: Vec<PendingMessage>,
) -> Result<(), WireError> {
    let messages = messages.into_iter().map(|message| build_message(node, session, message));
    let mut messages = Vec::from_iter(messages);
    if !session.history.has_protocol_version_4() {
        messages.retain(|message| !matches!(message, ServerMessage::LinkPositions(_)));
    }
    insert_commits(node, session, &mut messages);
    let mut multiplexer = session.multiplexer.lock().await;
    multiplexer.send_messages(messages, session.opened_at.elapsed());
    multiplexer.store_frames(|bytes| node.frames.store_frame(bytes))
}

fn build_message(node: &Node, session: &Session, message: PendingMessage) -> ServerMessage {
    let mut message = message.build();
    match &mut message {
        ServerMessage::Checkpoint(checkpoint) => {
            session.unacknowledged_count.fetch_add(1, Ordering::Relaxed);
            node.metrics.checkpoints.inc();
            node.sign_receipts(session, checkpoint.position.epoch, &mut checkpoint.receipts);
        }
        // The engine does not have them, and the device would subscribe again.
        ServerMessage::Confirmation(confirmation) if session.is_held.load(Ordering::Relaxed) => {
            confirmation.behind.extend(lock(&session.subscriptions).keys());
        }
        ServerMessage::SetData(piece) => {
            session.unacknowledged_set_bytes.fetch_add(piece.len() as u64, Ordering::Relaxed);
        }
        _ => {}
    }
    message
}

fn is_token_expired(node: &Node, session: &Session) -> bool {
    node.verifier.is_expired(&session.token.load(), jsonwebtoken::get_current_timestamp())
}

/// Leaves the outbox unread until the token is refreshed. Flow control bounds what gathers there,
/// and `Node::check_session` bounds the wait.
async fn wait_for_token(
    node: &Node,
    session: &Session,
    writer: &mut Writer,
) -> Result<(), Disconnect> {
    while is_token_expired(node, session) {
        writer.write_message(ServerMessage::Paused).await?;
        let _ = timeout(HEARTBEAT_INTERVAL, session.token_refreshed.notified()).await;
    }
    session.send_message(ServerMessage::Resumed);
    Ok(())
}
