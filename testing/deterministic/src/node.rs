//! A node's lifecycle and connections, with what the server does reduced to its decisions.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_protocol::{
    Attempt, ClientMessage, ErrorCode, Hello, NodeMultiplexer, ServerMessage, Subscription,
    UnfinishedTransfers, WireError, decode_client_frame,
};
use muster_reference::application::USER_COUNT;
use muster_views::{Engine, EngineOptions, Priority};

use crate::Branch;
use crate::application::bind_query;
use crate::device::{SUBJECT, create_token};
use crate::partitions::{Job, Partitions};
use crate::sets::NodeSets;
use crate::stream::Stream;
use crate::world::{Step, World};

const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// A node that has released nothing for this long sends its devices elsewhere.
const STREAM_TIMEOUT: Duration = Duration::from_secs(5);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(2200);

#[derive(Default)]
pub(crate) struct Node {
    /// `None` while the node is down.
    pub partitions: Option<Partitions>,
    /// Unique among all nodes; it changes at each crash.
    pub incarnation: u64,
    pub stream: Stream,
    /// `None` while the node is down, and in a history without large sets.
    pub sets: Option<NodeSets>,
    /// The memory budget is too small for the views of one device.
    pub is_overloaded: bool,
    /// By the device and its claim.
    pub unfinished_transfers: BTreeMap<(usize, i64), UnfinishedTransfers>,
    pub fetch_count_max: usize,
    /// For each fetch that has met a lock, when that lock ends.
    pub lock_ends: Vec<Duration>,
}

pub(crate) fn create_wire_error(code: ErrorCode) -> WireError {
    WireError { code, message: format!("{code:?}"), retry_after_ms: 100 }
}

impl World {
    pub fn add_node(&mut self, index: usize) -> Step {
        self.nodes.push(Node { incarnation: (index as u64) << 32, ..Node::default() });
        self.schedule_at(TICK_INTERVAL, move |world| world.tick_node(index));
        self.start_node(index)
    }

    pub fn start_node(&mut self, index: usize) -> Step {
        if self.nodes[index].partitions.is_some() {
            return Ok(());
        }
        let is_overloaded = self.draw_fault(0.1);
        let defaults = EngineOptions::default();
        let mut choose =
            |small: usize, default: usize| if self.draw_fault(0.3) { small } else { default };
        let queue_bytes_max = choose(2 << 10, 16 << 10);
        let options = EngineOptions {
            admitted_slice_count_min: choose(0, defaults.admitted_slice_count_min),
            memory_bytes_max: if is_overloaded { 8 << 10 } else { defaults.memory_bytes_max },
            fetch_count_max: choose(1, defaults.fetch_count_max),
            buffered_byte_count_max: choose(3 << 10, defaults.buffered_byte_count_max),
            unacknowledged_count_max: choose(1, defaults.unacknowledged_count_max),
            verdict_row_count_max: self
                .options
                .verdict_row_count_max
                .unwrap_or(defaults.verdict_row_count_max),
            large_sets: self.profile.large_sets,
            #[cfg(feature = "test-faults")]
            faults: self.options.engine_faults,
            ..defaults
        };
        self.trace(format_args!("node {index} starts with {options:?}"));
        self.nodes[index].fetch_count_max = options.fetch_count_max;
        self.nodes[index].is_overloaded = is_overloaded;
        let partition_count =
            self.options.partition_count.map_or(self.profile.partition_count, usize::from);
        self.nodes[index].partitions =
            Some(Partitions::new(partition_count, queue_bytes_max, options));
        self.nodes[index].sets = self.profile.large_sets.map(|_| self.open_sets(index));
        self.schedule_stream_start(index, Duration::ZERO);
        Ok(())
    }

    /// A killed process resets its connections; a lost machine leaves them half open.
    pub fn crash_node(&mut self, index: usize) -> Step {
        self.trace(format_args!("node {index} crashes"));
        self.coverage.record(Branch::NodeCrashed);
        self.nodes[index] =
            Node { incarnation: self.nodes[index].incarnation + 1, ..Node::default() };
        let is_silent = self.draw_fault(0.3);
        for connection in self.get_connections(index) {
            self.connections[connection].drops_to_device |= is_silent;
            self.close_from_node(connection)?;
        }
        self.schedule(move |world| world.start_node(index));
        Ok(())
    }

    /// Makes `node` keep the views of a connected device warm.
    pub fn prefetch_views(&mut self, device: usize, node: usize) -> Step {
        let Some(index) = self.devices[device].connection else { return Ok(()) };
        let engine = self.get_session_engine(index);
        let views =
            engine.and_then(|engine| engine.list_session_views(index as u64)).unwrap_or_default();
        self.trace(format_args!("node {node} prefetches {} views of device {device}", views.len()));
        self.coverage.record_if(
            !views.is_empty() && node != self.connections[index].node,
            Branch::ViewsPrefetched,
        );
        let Some(id) = self.find_engine(node, device) else { return Ok(()) };
        self.enqueue_job(id, Job::Prefetch(views), Priority::Prefetch);
        self.drive_engine(id, |_| {})
    }

    pub fn get_connections(&self, node: usize) -> Vec<usize> {
        (0..self.connections.len())
            .filter(|&index| {
                self.connections[index].node == node && self.connections[index].is_open_on_node
            })
            .collect()
    }

    fn is_stream_live(&self, node: usize) -> bool {
        self.nodes[node].stream.released_at.is_some_and(|time| self.now < time + STREAM_TIMEOUT)
    }

    fn tick_node(&mut self, node: usize) -> Step {
        self.schedule_at(self.now + TICK_INTERVAL, move |world| world.tick_node(node));
        if self.nodes[node].partitions.is_some() {
            self.request_barrier(node, 0);
            self.take_fanout_snapshot(node);
            self.maintain_sets(node);
        }
        for index in self.get_connections(node) {
            let connection = &self.connections[index];
            let is_admitted = connection.streams.is_some();
            let has_hello = is_admitted || !connection.waiting_messages.is_empty();
            if has_hello && !self.is_stream_live(node) {
                self.coverage.record(Branch::StreamTimeout);
                self.refuse_connection(index, ErrorCode::StreamLost)?;
            } else if connection.drops_to_node && self.is_healed {
                // Once packets pass again, TCP resets a connection that has lost some for good.
                self.close_from_node(index)?;
            } else if has_hello && connection.sent_to_device_at + HEARTBEAT_INTERVAL <= self.now {
                let message =
                    if is_admitted { ServerMessage::Heartbeat } else { ServerMessage::Waiting };
                self.send_to_device(index, message);
            }
        }
        Ok(())
    }

    pub fn refuse_connection(&mut self, index: usize, code: ErrorCode) -> Step {
        self.send_to_device(
            index,
            ServerMessage::Close { error: create_wire_error(code), urls: Vec::new() },
        );
        self.close_from_node(index)
    }

    pub fn receive_frame(&mut self, index: usize, frame: &[u8]) -> Step {
        let node = self.connections[index].node;
        if !self.connections[index].is_open_on_node {
            return Ok(());
        }
        let mut messages =
            decode_client_frame(frame, usize::MAX).expect("the device encodes frames");
        if let Some(ClientMessage::Hello(hello)) = messages.first_mut() {
            self.resume_transfers(index, hello);
        }
        let multiplexer = &mut self.connections[index].multiplexer;
        // A piece fails if the device's next connection has taken over the start of its transfer.
        let Ok(messages) = multiplexer.receive_messages(messages, usize::MAX, self.now) else {
            assert_ne!(self.devices[self.connections[index].device].connection, Some(index));
            return self.close_from_node(index);
        };
        for message in messages {
            self.trace(format_args!("connection {index} to node: {message:?}"));
            if let ClientMessage::Hello(hello) = &message {
                // A node's wait for its stream only delays this frame, as the network does.
                self.coverage.record_if(hello.attempt == Attempt::Waiting, Branch::NodeAwaited);
                if !self.is_stream_live(node) {
                    return self.refuse_connection(index, ErrorCode::StreamLost);
                }
                if self.draw_fault(self.profile.error_probability) {
                    self.coverage.record(Branch::ConnectionRefused);
                    return self.refuse_connection(index, ErrorCode::Overloaded);
                }
                let Some(id) = self.find_session_engine(index) else { return Ok(()) };
                self.enqueue_job(id, Job::Open(index), Priority::for_streams(&hello.streams));
            }
            match self.connections[index].streams {
                Some(_) => self.handle_message(index, message),
                None => self.connections[index].waiting_messages.push(message),
            }
        }
        self.flush_multiplexer(index);
        self.drive_session(index, |_| {})?;
        let is_waiting = !self.connections[index].waiting_messages.is_empty();
        self.coverage.record_if(is_waiting, Branch::AdmissionDelayed);
        Ok(())
    }

    pub fn admit_connection(&mut self, index: usize) {
        if self.connections[index].is_open_on_node {
            let welcome = ServerMessage::Welcome {
                urls: Vec::new(),
                database_id: Default::default(),
                partial_transfers: Vec::new(),
            };
            self.send_to_device(index, welcome);
            let messages = std::mem::take(&mut self.connections[index].waiting_messages);
            messages.into_iter().for_each(|message| self.handle_message(index, message));
        }
    }

    fn handle_message(&mut self, index: usize, message: ClientMessage) {
        let (session, now) = (index as u64, self.now);
        let Some(engine) = self.get_session_engine(index) else { return };
        match message {
            ClientMessage::Hello(hello) => {
                engine.open_session(
                    session,
                    SUBJECT,
                    hello.device_id,
                    hello.streams.clone(),
                    hello.known_epoch,
                );
                engine.set_time_origin(session, now);
                self.connections[index].hello_received_at = now;
                self.connections[index].streams = Some(hello.streams);
                self.subscribe(index, hello.subscriptions);
            }
            ClientMessage::Subscribe(subscriptions) => self.subscribe(index, subscriptions),
            ClientMessage::Unsubscribe(ids) => {
                ids.iter().for_each(|&id| engine.unsubscribe(session, id));
                self.drive_set_sender(index, |sender| {
                    ids.into_iter().for_each(|id| sender.remove_subscription(id))
                });
            }
            ClientMessage::Set(request) => {
                self.drive_set_sender(index, move |sender| {
                    sender.handle_request(request).expect("the device's requests are valid")
                });
            }
            ClientMessage::Summary { id, short_hashes } => {
                engine.handle_summary(session, id, short_hashes)
            }
            ClientMessage::AcknowledgeCheckpoint => engine.handle_acknowledgement(session),
            ClientMessage::Heartbeat { time_ms: device_time_ms } => {
                let time = now - self.connections[index].hello_received_at;
                let time_ms = time.as_micros().div_ceil(1000) as u64;
                self.send_to_device(index, ServerMessage::ClockReading { device_time_ms, time_ms })
            }
            ClientMessage::Push(push) => self.queue_push(index, push),
            _ => {}
        }
    }

    fn resume_transfers(&mut self, index: usize, hello: &mut Hello) {
        let (node, device) = (self.connections[index].node, self.connections[index].device);
        for other in self.get_connections(node) {
            if other != index
                && self.connections[other].device == device
                && self.connections[other].streams.is_some()
            {
                self.save_transfers(other);
            }
        }
        self.coverage.record_if(!hello.partial_transfers.is_empty(), Branch::TransferResumed);
        let connection = &mut self.connections[index];
        connection.user_id = if hello.token == create_token(1) { 1 } else { USER_COUNT };
        let transfers = self.nodes[node].unfinished_transfers.remove(&(device, connection.user_id));
        connection.multiplexer = NodeMultiplexer::new(transfers.unwrap_or_default());
        connection
            .multiplexer
            .receive_hello(hello.partial_transfers.clone(), &mut hello.subscriptions);
    }

    fn subscribe(&mut self, index: usize, subscriptions: Vec<Subscription>) {
        for Subscription { id, definition, digest, is_large_set, .. } in subscriptions {
            // The judge knows only the ordinary windows, so these nodes extend none.
            let Some(plan) = self.application.find_plan(definition) else {
                let error = create_wire_error(ErrorCode::UnknownDefinition);
                self.send_to_device(index, ServerMessage::SubscriptionError { id, error });
                continue;
            };
            let connection = &mut self.connections[index];
            connection.subscriptions.insert(id, (plan.clone(), digest));
            let parameters = bind_query(plan, connection.user_id);
            let subscribe = if is_large_set { Engine::subscribe_to_set } else { Engine::subscribe };
            let Some(engine) = self.get_session_engine(index) else { return };
            subscribe(engine, index as u64, id, plan.clone(), parameters, digest);
        }
    }
}
