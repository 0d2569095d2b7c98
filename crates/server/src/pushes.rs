//! One connection's pushes, from the socket to the database and back, in order.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use futures_util::future::{Either, ready};
use futures_util::{FutureExt, StreamExt};
use muster_postgres::PushOutcome;
use muster_protocol::{
    ErrorCode, Push, PushReply, PushedMutation, RecordedClaims, ServerMessage, StreamCursor, Wait,
    WireError,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::Instant;

use crate::attachments::{WAIT_CODE, check_named_hashes};
use crate::changed_claims::{RecordedClaimList, check_changed_claims, get_range_size};
use crate::connections::session::{Session, lock};
use crate::connections::transport::FRAME_SIZE_MAX;
use crate::error::create_error;
use crate::node::Node;
use crate::operations::waits::record_wait;
use crate::push_binding::{bind_push, reserve_memory};

const PUSH_MUTATION_COUNT_MAX: usize = 1000;
/// The pushes of one connection that wait, and those in the database's queue.
const PUSH_COUNT_MAX: usize = 64;
/// What a mutation occupies beside its encoded parameters.
const MUTATION_OVERHEAD_SIZE: usize = 256;

/// A push, with its share of the connection's and of the node's memory.
pub(crate) struct QueuedPush {
    push: Push,
    claim_ranges: Vec<RecordedClaims>,
    own_permit: OwnedSemaphorePermit,
    node_permit: OwnedSemaphorePermit,
}

/// A refusal is queued too, so that replies keep the order of the pushes.
type QueueEntry = Result<Box<QueuedPush>, WireError>;

pub(crate) struct PushQueue {
    sender: mpsc::Sender<QueueEntry>,
    memory: Arc<Semaphore>,
    recorded_claims: Mutex<RecordedClaimList>,
}

impl PushQueue {
    /// The future answers the queued pushes. It completes only after the queue is dropped.
    #[expect(
        clippy::async_yields_async,
        reason = "pushes are submitted in order, and awaited together"
    )]
    pub fn new<'a>(node: &'a Node, session: &'a Session) -> (Self, impl Future<Output = ()> + 'a) {
        let (sender, mut receiver) = mpsc::channel::<QueueEntry>(PUSH_COUNT_MAX);
        let answer_pushes =
            futures_util::stream::poll_fn(move |context| receiver.poll_recv(context))
                .then(move |entry| async move {
                    match entry {
                        Ok(queued) => {
                            Either::Left(Box::pin(submit_push(node, session, *queued)).await)
                        }
                        Err(error) => Either::Right(ready(PushReply::Retry(error))),
                    }
                })
                .buffered(PUSH_COUNT_MAX)
                .for_each(move |reply| {
                    let (outcome, error) = match &reply {
                        PushReply::Committed(_) => ("committed", None),
                        PushReply::Behind(cursor) => {
                            ("behind", Some(format!("the stream is only at {}", cursor.sequence)))
                        }
                        PushReply::Retry(error) => ("retry", Some(error.message.clone())),
                        PushReply::OtherEpoch(_) => ("other_epoch", None),
                        PushReply::Waiting(wait) => ("waiting", Some(wait.reason.clone())),
                    };
                    node.metrics.pushes.get_or_create(&[("outcome", outcome)]).inc();
                    let throttled_count = node.database.get_statistics().throttled_push_count;
                    node.metrics
                        .throttled_pushes
                        .inner()
                        .fetch_max(throttled_count, Ordering::Relaxed);
                    *lock(&session.push_error) = error;
                    session.send_message(ServerMessage::PushReply(reply));
                    ready(())
                });
        let memory = Semaphore::new(FRAME_SIZE_MAX).into();
        (Self { sender, memory, recorded_claims: Mutex::default() }, answer_pushes)
    }

    pub fn add_recorded_claims(&self, range: RecordedClaims) -> Result<(), WireError> {
        lock(&self.recorded_claims).add_range(range)
    }

    /// Waits while this connection's queue is full, which stops the reading of its socket.
    pub async fn enqueue_push(
        &self,
        node: &Node,
        session: &Session,
        push: Push,
    ) -> Result<(), WireError> {
        check_push(&push)?;
        let mutation_count = push.mutations.len();
        let get_size = |mutation: &PushedMutation| match mutation {
            PushedMutation::Run { parameters, .. }
            | PushedMutation::DiscardCall { parameters, .. } => {
                MUTATION_OVERHEAD_SIZE + parameters.len()
            }
            PushedMutation::Tombstone | PushedMutation::Discard => MUTATION_OVERHEAD_SIZE,
        };
        let receipts = push.replay.iter().flat_map(|replay| &replay.receipts);
        let claim_ranges = lock(&self.recorded_claims).list_ranges(&push);
        let size = push.mutations.iter().map(get_size).sum::<usize>()
            + claim_ranges.iter().map(get_range_size).sum::<usize>()
            + size_of_val(&push.dependencies[..])
            + receipts.map(|receipt| size_of_val(receipt) + receipt.proof.len()).sum::<usize>();
        let size = size.min(FRAME_SIZE_MAX) as u32;
        let own_permit = self.memory.clone().acquire_many_owned(size).await;
        let own_permit = own_permit.expect("the semaphore is never closed");
        let entry = reserve_memory(node, size).and_then(|node_permit| {
            node.admission.mutation_rate.consume(&session.token.load().subject, mutation_count)?;
            session.queued_mutation_count.fetch_add(mutation_count, Ordering::Relaxed);
            Ok(QueuedPush { push, claim_ranges, own_permit, node_permit }.into())
        });
        let _ = self.sender.send(entry).await;
        Ok(())
    }
}

fn check_push(push: &Push) -> Result<(), WireError> {
    // The frames of release 0.2.0 have the version of later ones, and only its pushes differ.
    if !push.dependencies.iter().any(|dependency| dependency.get_position().is_some()) {
        let message = "this node needs the SDK of Muster 0.3.0 or later; update the application, \
                       which keeps its pending writes";
        return Err(create_error(ErrorCode::UnsupportedVersion, message));
    }
    let count = push.mutations.len();
    if count > PUSH_MUTATION_COUNT_MAX {
        let message = format!("a push has {count} mutations, more than {PUSH_MUTATION_COUNT_MAX}");
        return Err(create_error(ErrorCode::LimitExceeded, message));
    }
    // Sequences are stored as bigint.
    let sequence_max = i64::MAX as u64 - count as u64;
    if !(1..=sequence_max).contains(&push.first_sequence)
        || push.previous.is_some_and(|previous| previous.sequence > sequence_max)
    {
        let message = format!("a push has a sequence outside 1 to {sequence_max}");
        return Err(create_error(ErrorCode::MalformedMessage, message));
    }
    Ok(())
}

/// Puts the push in the database's queue or refuses it, and returns the future of its reply.
async fn submit_push<'a>(
    node: &'a Node,
    session: &'a Session,
    queued: QueuedPush,
) -> impl Future<Output = PushReply> + 'a {
    let QueuedPush { push, claim_ranges, own_permit, mut node_permit } = queued;
    let mutation_count = push.mutations.len();
    let mut bound = bind_push(node, session, &push, &mut node_permit);
    if let Ok((request, _)) = &mut bound
        && push.replay.is_none()
        && node.has_known_restore()
        && let Err(error) = node.earlier_rejections.repeat_rejections(request)
    {
        bound = Err(error);
    }
    if let Ok((request, _)) = &mut bound {
        request.lost_after_us = request.lost_after_us.max(session.history.get_hold_time(node));
        if let Err(error) = check_changed_claims(node, session, &push, claim_ranges, request).await
        {
            tracing::warn!(%error, "cannot check the changed claims of a push");
            bound = Err(create_error(
                ErrorCode::Unavailable,
                "the node cannot check the push's claims",
            ));
        }
    }
    if let Ok((request, unbound_error)) = &mut bound
        && let Some(error) = check_named_hashes(node, session, request).await
    {
        *unbound_error = Some(error);
    }
    let submitted = bound.map(|(request, unbound_error)| {
        let unbound_sequence = push.first_sequence + request.mutations.len() as u64;
        // The database keeps the push when the connection ends, so the permit must stay too.
        let outcome = node.database.push(request).inspect(move |_| drop(node_permit));
        (tokio::spawn(outcome), unbound_error.map(|error| (unbound_sequence, error)))
    });
    let started_at = Instant::now();
    async move {
        let (outcome, unbound_error) = submitted?;
        let outcome = outcome.await.unwrap_or_else(|error| PushOutcome::Retry(error.to_string()));
        node.metrics.push_seconds.observe(started_at.elapsed().as_secs_f64());
        let outcome = match (outcome, unbound_error) {
            (PushOutcome::Committed(cursor), Some((sequence, error))) => {
                let code = match error.code {
                    _ if cursor.sequence + 1 != sequence => return Err(error),
                    ErrorCode::UnknownDefinition => "unknown_definition",
                    ErrorCode::QueryFailed => WAIT_CODE,
                    _ => return Err(error),
                };
                let (cursor, code) = (StreamCursor { sequence, ..cursor }, code.to_owned());
                let detail = error.message.clone();
                PushOutcome::Waiting { wait: Wait { cursor, code, reason: error.message }, detail }
            }
            (outcome, _) => outcome,
        };
        match outcome {
            PushOutcome::Waiting { wait, detail } => {
                let pushed =
                    push.mutations.get((wait.cursor.sequence - push.first_sequence) as usize);
                Box::pin(record_wait(node, session, &wait, &detail, pushed)).await;
                Ok(PushReply::Waiting(wait))
            }
            PushOutcome::Committed(cursor) => {
                *lock(&session.blocked_write) = None;
                node.metrics.mutations.inc_by(mutation_count as u64);
                Ok(PushReply::Committed(cursor))
            }
            PushOutcome::Behind(cursor) => Ok(PushReply::Behind(cursor)),
            PushOutcome::OtherEpoch(epoch) => Ok(PushReply::OtherEpoch(epoch)),
            PushOutcome::Retry(reason) => {
                let error = create_error(ErrorCode::Unavailable, reason);
                // Only a new connection takes a device back from another shard.
                if let Some(shards) = &node.shards
                    && Box::pin(shards.has_lost_device(session)).await
                {
                    session.close(error.clone().into());
                }
                Err(error)
            }
        }
    }
    .map(move |result| {
        drop(own_permit);
        session.queued_mutation_count.fetch_sub(mutation_count, Ordering::Relaxed);
        result.unwrap_or_else(PushReply::Retry)
    })
}
