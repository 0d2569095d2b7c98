//! One device's connection, from its `Hello` to its end.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use muster_protocol::{
    Attempt, ClientMessage, ErrorCode, Hello, NodeMultiplexer, QUERY_COUNT_MAX, SeenCommits,
    ServerMessage, SetRequest, StreamState, Subscription, WireError, decode_client_frame,
    decode_hello_token,
};
use tokio::time::{Instant, timeout};

use crate::auth::{TOKEN_SIZE_MAX, Token};
use crate::claim_history::record_claims;
use crate::connections::outgoing::{report_waiting, write_frames};
use crate::connections::session::{Session, SessionQueues, lock};
use crate::connections::transport::{Disconnect, FRAME_SIZE_MAX, Reader, Writer};
use crate::definitions::BoundSubscription;
use crate::device_history::DeviceHistory;
use crate::device_records::record_disconnection;
use crate::error::{Refusal, create_error};
use crate::node::Node;
use crate::partitions::{Command, SessionStart};
use crate::placement::Role;
use crate::pushes::PushQueue;
use crate::released_history::check_hold;
use crate::sets::{SetInput, send_sets};

/// After this wait for the change stream, the device finds out whether another node has it.
const STREAM_WAIT_TIMEOUT: Duration = Duration::from_secs(8);
/// Within this time after one node, the others regain the change stream after a failover.
const RECOVERY_SPREAD: Duration = Duration::from_secs(2);
const STREAM_COUNT_MAX: usize = 1000;

/// Returns what the device must be told, unless it has left.
pub(crate) async fn serve_connection(
    node: &Arc<Node>,
    reader: &mut Reader,
    writer: &mut Writer,
) -> Option<Refusal> {
    match run_connection(node, reader, writer).await {
        Err(Disconnect::Lost) => None,
        Err(Disconnect::Refused(refusal)) => {
            let WireError { code, message, .. } = &refusal.error;
            tracing::debug!(?code, reason = message, "closing a connection");
            Some(refusal)
        }
    }
}

async fn run_connection(
    node: &Arc<Node>,
    reader: &mut Reader,
    writer: &mut Writer,
) -> Result<Infallible, Disconnect> {
    let frame = tokio::select! {
        biased;
        result = reader.read_first_frame() => result?,
        result = Box::pin(report_waiting(writer)) => return result,
    };
    let received_at = Instant::now();
    let token = node.verifier.verify_token(&decode_hello_token(&frame, TOKEN_SIZE_MAX)?).await?;
    let mut messages = decode_client_frame(&{ frame }, FRAME_SIZE_MAX)?;
    let seen_commits = take_seen_commits(&mut messages);
    let mut messages = messages.into_iter();
    reader.mark_authenticated();
    let Some(ClientMessage::Hello(hello)) = messages.next() else {
        return Err(create_error(ErrorCode::MalformedMessage, "expected Hello first").into());
    };
    let (connection, SessionQueues { outbox, set_inputs }) = tokio::select! {
        result = Box::pin(Connection::open(node, token, hello, seen_commits, received_at)) => result?,
        result = Box::pin(report_waiting(writer)) => return result,
    };
    let (pushes, answer_pushes) = PushQueue::new(node, &connection.session);
    tokio::select! {
        biased;
        refusal = connection.session.wait_until_closed() => Err(refusal.into()),
        result = connection.read_frames(reader, messages, &pushes) => result,
        () = answer_pushes => Err(Disconnect::Lost),
        result = send_sets(&node.sets.store, &connection.session, set_inputs) => result,
        // Last, so that one write carries what the others have just queued.
        result = write_frames(node, &connection.session, writer, outbox) => result,
    }
}

fn take_seen_commits(messages: &mut Vec<ClientMessage>) -> Option<SeenCommits> {
    match messages.extract_if(.., |message| matches!(message, ClientMessage::SeenCommits(_))).next()
    {
        Some(ClientMessage::SeenCommits(commits)) => Some(commits),
        _ => None,
    }
}

/// A session that is in the node's table. Dropping it removes it from there and from the engine.
struct Connection {
    node: Arc<Node>,
    session: Arc<Session>,
    hello_received_at: Instant,
    /// Of all `Subscribe` messages so far.
    subscription_count: AtomicUsize,
}

impl Drop for Connection {
    fn drop(&mut self) {
        if self.node.transfers.save_transfers(&self.session).now_or_never().is_none() {
            let (node, session) = (self.node.clone(), self.session.clone());
            tokio::spawn(async move { node.transfers.save_transfers(&session).await });
        }
        self.node.sessions.remove(&self.session);
        self.session.attachments.close();
        record_disconnection(&self.node, &self.session);
        self.node.metrics.sessions.dec();
        let partition = self.node.partitions[self.session.partition_index].clone();
        let id = self.session.id;
        tokio::spawn(async move { partition.send_command(Command::Close(id)).await });
    }
}

impl Connection {
    /// The checks are ordered by cost. Returns once the partition has admitted the session.
    async fn open(
        node: &Arc<Node>,
        token: Token,
        hello: Hello,
        seen_commits: Option<SeenCommits>,
        hello_received_at: Instant,
    ) -> Result<(Self, SessionQueues), Refusal> {
        let Hello {
            device_id,
            catalog,
            streams,
            mut subscriptions,
            partial_transfers,
            mut known_epoch,
            database_id,
            ..
        } = hello;
        if streams.len() > STREAM_COUNT_MAX {
            let message = format!("Hello has more than {STREAM_COUNT_MAX} streams");
            return Err(create_error(ErrorCode::LimitExceeded, message).into());
        }
        let cost = 1 + streams.len() / 8 + subscriptions.len();
        let liveness = node.partitions.get_liveness();
        if hello.attempt == Attempt::Waiting && !liveness.is_live() {
            node.admission.subscription_rate.consume(&token.subject, cost)?;
            let _ = timeout(STREAM_WAIT_TIMEOUT, liveness.wait_until_live()).await;
        }
        // First, because a revocation in another database must not wipe the store.
        database_id.map_or(Ok(()), |id| node.check_database_id(id))?;
        node.check_access(&token, device_id)?;
        let shard_key = node.get_shard_key(&token)?;
        node.check_shard(&token, shard_key.as_deref())?;
        if hello.attempt == Attempt::Fallback && liveness.get_age() < RECOVERY_SPREAD {
            let reason = "the node has only just regained the change stream";
            return Err(node.refuse_with_urls(&token, ErrorCode::StreamLost, reason));
        }
        let is_new = hello.repeated_lists.is_none()
            && subscriptions.iter().all(|subscription| subscription.digest.is_none());
        node.check_readiness(&token)?;
        let profile = node.create_profile(&token);
        let route = node.route_device(&profile, device_id, is_new)?;
        node.admission.check_suspension(&token.subject)?;
        node.admission.subscription_rate.consume(&token.subject, cost)?;
        // Before version 4, a device that returns without a backlog can omit lists from `subscriptions`
        // that `repeated_lists` does not cover, even if that is `None`.
        let may_lack_lists = seen_commits.is_none()
            && database_id.is_some()
            && !streams.iter().any(StreamState::has_backlog);
        let history = Box::pin(DeviceHistory::check_commits(node, seen_commits)).await?;

        let id = node.next_session_id.fetch_add(1, Ordering::Relaxed);
        let partition_index = lock(&node.directory).assign_partition(
            &profile,
            Role::First,
            hello_received_at.into_std(),
        );
        let mut multiplexer = NodeMultiplexer::new(node.take_transfers(&token, device_id).await);
        if may_lack_lists {
            multiplexer.request_lists();
        } else {
            let repeated_count =
                multiplexer.add_repeated_lists(hello.repeated_lists, &mut subscriptions);
            node.admission.subscription_rate.wait_and_consume(&token.subject, repeated_count).await;
        }
        multiplexer.receive_hello(partial_transfers, &mut subscriptions);
        let (session, queues) = Session::new(
            id,
            device_id,
            token,
            shard_key,
            (streams, history),
            profile,
            partition_index,
        );
        *session.multiplexer.lock().await = multiplexer;
        // A store without a checkpoint reports epoch 0.
        known_epoch
            .filter(|&epoch| epoch != 0)
            .inspect(|&epoch| _ = session.known_epoch.set(epoch));
        lock(&session.hint).route = route.clone();
        session.is_held.store(session.history.get_hold_time(node).is_some(), Ordering::Relaxed);
        node.sessions.insert(&session, node.config.limits.subject_connection_count_max)?;
        node.metrics.sessions.inc();
        let connection = Self {
            node: node.clone(),
            session: session.clone(),
            hello_received_at,
            subscription_count: AtomicUsize::new(0),
        };
        // A revocation or a fence during the wait for the transfers has not found this session.
        node.check_connection_access(&session.token.load(), device_id)?;
        node.check_shard(&session.token.load(), session.shard_key.as_deref())?;
        check_hold(node, &session)?;
        if let Some(shards) = &node.shards
            && shards.acquire_device(&session).await?.has_lost_writes
        {
            // The first checkpoint then repeats the rejections of writes that had other verdicts.
            known_epoch = None;
        }

        record_claims(node, &session);
        session.send_message(ServerMessage::Welcome {
            urls: route.urls,
            database_id: node.database.get_database_id(),
            partial_transfers: Vec::new(),
        });
        node.start_catalog_delivery(&session, catalog);
        let subscriptions = connection.bind_subscriptions(subscriptions)?;
        let start = SessionStart { session, hello_received_at, known_epoch, subscriptions };
        tokio::select! {
            refusal = connection.session.wait_until_closed() => return Err(refusal),
            result = node.partitions[partition_index].open_session(start) => {
                result.map_err(|error| create_error(ErrorCode::Unavailable, error.to_string()))?;
            }
        }
        Ok((connection, queues))
    }

    async fn read_frames(
        &self,
        reader: &mut Reader,
        mut messages: std::vec::IntoIter<ClientMessage>,
        pushes: &PushQueue,
    ) -> Result<Infallible, Disconnect> {
        let subject = self.session.token.load().subject.clone();
        loop {
            let received = self.demultiplex(messages).await?;
            lock(&self.session.activity).record_messages(&received);
            self.node.admission.message_rate.consume(&subject, received.len().max(1))?;
            for message in received {
                Box::pin(self.handle_message(message, pushes)).await?;
            }
            messages = match reader.read_frame().await? {
                Some(frame) => decode_client_frame(&frame, FRAME_SIZE_MAX)?.into_iter(),
                None => Default::default(),
            };
        }
    }

    async fn demultiplex(
        &self,
        messages: std::vec::IntoIter<ClientMessage>,
    ) -> Result<Vec<ClientMessage>, Disconnect> {
        use ClientMessage::{AcknowledgePieces, Piece, Subscribe};
        let session = &self.session;
        let mut multiplexer = session.multiplexer.lock().await;
        if (messages.as_slice().iter())
            .any(|m| matches!(m, Piece(_) | AcknowledgePieces(_) | Subscribe(_)))
        {
            session.multiplexer_input.notify_one();
        }
        let now = session.opened_at.elapsed();
        Ok(multiplexer.receive_messages(messages, FRAME_SIZE_MAX, now)?)
    }

    async fn handle_message(
        &self,
        message: ClientMessage,
        pushes: &PushQueue,
    ) -> Result<(), WireError> {
        let Self { node, session, .. } = self;
        let command = match message {
            ClientMessage::Hello(_) | ClientMessage::SeenCommits(_) => {
                return Err(create_error(ErrorCode::MalformedMessage, "Hello was sent twice"));
            }
            ClientMessage::Piece(_) | ClientMessage::AcknowledgePieces(_) => {
                return Err(create_error(ErrorCode::MalformedMessage, "a transfer holds a piece"));
            }
            ClientMessage::Push(push) => return pushes.enqueue_push(node, session, push).await,
            ClientMessage::RecordedClaims(range) => return pushes.add_recorded_claims(range),
            ClientMessage::Attachment(request) => {
                return crate::attachments::handle_request(node, session, request);
            }
            ClientMessage::RefreshToken(token) => return self.refresh_token(&token).await,
            ClientMessage::Heartbeat { time_ms: device_time_ms } => {
                let time_ms = self.hello_received_at.elapsed().as_micros().div_ceil(1000) as u64;
                session.send_message(ServerMessage::ClockReading { device_time_ms, time_ms });
                return Ok(());
            }
            ClientMessage::Set(request) => {
                if let SetRequest::Acknowledge(count) = request {
                    take_acknowledged(&session.unacknowledged_set_bytes, count.into())?;
                }
                session.send_set_input(SetInput::Request(request));
                return Ok(());
            }
            ClientMessage::Subscribe(subscriptions) => {
                self.charge_subscriptions(subscriptions.len()).await?;
                Command::Subscribe(session.id, self.bind_subscriptions(subscriptions)?)
            }
            ClientMessage::Unsubscribe(mut ids) => {
                let mut subscriptions = lock(&session.subscriptions);
                ids.retain(|id| subscriptions.remove(id).is_some());
                session.send_set_input(SetInput::Unsubscribe(ids.clone()));
                Command::Unsubscribe(session.id, ids)
            }
            ClientMessage::Summary { id, short_hashes } => {
                Command::Summary(session.id, id, short_hashes)
            }
            ClientMessage::AcknowledgeCheckpoint => {
                take_acknowledged(&session.unacknowledged_count, 1)?;
                Command::Acknowledge(session.id)
            }
        };
        node.partitions[session.partition_index].send_command(command).await;
        Ok(())
    }

    /// The subscriptions that a device can have at once wait for the rate. If they closed the
    /// connection, the next `Hello` would spend the tokens that they lack, and so on for ever.
    async fn charge_subscriptions(&self, count: usize) -> Result<(), WireError> {
        let rate = &self.node.admission.subscription_rate;
        let subject = self.session.token.load().subject.clone();
        if self.subscription_count.fetch_add(count, Ordering::Relaxed) + count > QUERY_COUNT_MAX {
            return rate.consume(&subject, count);
        }
        rate.wait_and_consume(&subject, count).await;
        Ok(())
    }

    /// Sends an error for each subscription that cannot be bound, and returns the others.
    fn bind_subscriptions(
        &self,
        subscriptions: Vec<Subscription>,
    ) -> Result<Vec<BoundSubscription>, WireError> {
        let (definitions, token) = (self.node.definitions.load(), self.session.token.load());
        let get_deployed_id = |id| definitions.adaptations.get_deployed_id(id);
        // The device may be retrying a query that the newest catalog repairs.
        self.node.deliver_catalog(&self.session);
        let mut bound_subscriptions = Vec::new();
        for subscription in subscriptions {
            let id = subscription.id;
            let mut open = lock(&self.session.subscriptions);
            if open.insert(id, definitions.get_subscribed_id(subscription.definition)).is_some() {
                let message = format!("subscription id {id} is in use");
                return Err(create_error(ErrorCode::MalformedMessage, message));
            }
            let result = if open.len() > QUERY_COUNT_MAX {
                let message = format!("the device has {QUERY_COUNT_MAX} subscriptions");
                Err(create_error(ErrorCode::LimitExceeded, message))
            } else {
                definitions.bind_subscription(&subscription, &self.node.config.auth, &token)
            };
            drop(open);
            if result.is_ok() {
                self.session.attachments.add_subscription(&self.session, &subscription);
            }
            match result {
                // It would show the result as if no pending write could change it.
                Ok(bound)
                    if bound.plan.reexecution.is_some()
                        && !self.session.history.has_protocol_version_4() =>
                {
                    let message = format!(
                        "query {} is re-executed, which needs the SDK of Muster 0.4.0",
                        bound.plan.name
                    );
                    let error = create_error(ErrorCode::UnknownDefinition, message);
                    self.session.send_message(ServerMessage::SubscriptionError { id, error });
                }
                Ok(_) if self.session.is_held.load(Ordering::Relaxed) => {}
                Ok(bound) => bound_subscriptions.push(bound),
                Err(error) => {
                    self.session.send_message(ServerMessage::SubscriptionError { id, error });
                }
            }
        }
        lock(&self.session.hint).written_at = None;
        self.node
            .record_usage(bound_subscriptions.iter().map(|bound| get_deployed_id(bound.plan.id)));
        Ok(bound_subscriptions)
    }

    /// The views are bound to the old claims, so a token with other claims needs a new connection.
    async fn refresh_token(&self, text: &str) -> Result<(), WireError> {
        let Self { node, session, .. } = self;
        let old = session.token.load_full();
        node.admission.subscription_rate.consume(&old.subject, 1)?;
        let new = node.verifier.verify_token(text).await?;
        node.check_connection_access(&new, session.device_id)?;
        let is_equivalent = new.subject == old.subject
            && node.get_shard_key(&new)? == session.shard_key
            && node.definitions.load().has_equal_claims(&node.config.auth, &old, &new);
        if !is_equivalent {
            return Err(create_error(ErrorCode::Unavailable, "the new token has other claims"));
        }
        session.token.store(new.into());
        session.token_refreshed.notify_one();
        Ok(())
    }
}

/// Acknowledging in advance would let messages pile up in the outbox.
fn take_acknowledged(unacknowledged: &AtomicU64, count: u64) -> Result<u64, WireError> {
    let result = unacknowledged
        .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |sent| sent.checked_sub(count));
    result.map_err(|_| {
        create_error(ErrorCode::MalformedMessage, "the device acknowledged more than was sent")
    })
}
