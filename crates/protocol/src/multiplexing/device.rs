//! A device's end of its connections. It sends requests and acknowledgements first, then summaries,
//! then pushes, and then attachments.

use std::collections::VecDeque;
use std::time::Duration;

use crate::frame::remove_dictionary;
use crate::{
    AttachmentRequest, ClientMessage, Digest, FrameError, Hello, Push, ServerMessage, StreamCursor,
    StreamState, Subscription, decode_server_frame, encode_client_frame,
};

use super::background::BackgroundQueue;
use super::channel::{Channel, get_encoded_size};
use super::dictionary::PushDictionary;
use super::list_receiver::ListReceiver;
use super::transfer::{REPEATED_PUSH_SIZE_MAX, Transfer};
use super::window::Window;

/// A node takes no piece before it has the token, so the subscriptions beyond this follow `Hello`.
const HELLO_SUBSCRIPTIONS_SIZE_MAX: usize = 8 << 10;
/// After this time without a connection, the previous one's window says nothing about the link.
const WINDOW_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub struct PushSummary {
    pub epoch: u64,
    /// The push's last mutation.
    pub last: StreamCursor,
}

impl PushSummary {
    fn new(push: &Push) -> Self {
        let sequence = push.first_sequence + push.mutations.len() as u64 - 1;
        Self { epoch: push.epoch, last: StreamCursor { stream_id: push.stream_id, sequence } }
    }
}

/// It outlives each connection, with the transfers that it has received in part.
#[derive(Default)]
pub struct DeviceMultiplexer {
    channel: Channel,
    lists: ListReceiver,
    dictionary: PushDictionary,
    /// `None` for a summary.
    uploads: VecDeque<(Option<Push>, Transfer)>,
    attachments: BackgroundQueue<ClientMessage>,
    /// An upload was interrupted, so the next ones wait until `Welcome` says what the node has.
    is_resuming: bool,
    is_welcomed: bool,
    /// A large push has been sent wholly, and no reply has followed.
    has_unanswered_push: bool,
    /// When the connection of the last `Welcome` ended.
    disconnected_at: Duration,
    /// The connection leads to the node of the last `Welcome`.
    pub has_same_node: bool,
    /// The lists at the end of the connection of that `Welcome`.
    previous_lists: Option<Digest>,
    /// What `Hello` has omitted.
    repeated_lists: Vec<Subscription>,
}

impl DeviceMultiplexer {
    pub fn end_connection(&mut self, now: Duration) {
        let window = &self.channel.window;
        let (acknowledged_size, sent_size) = window.get_totals();
        // A node reads no piece before its `Welcome`, so that wait says nothing about the link.
        let is_welcomed = std::mem::take(&mut self.is_welcomed);
        let window = window.create_successor(if is_welcomed { now } else { Duration::ZERO });
        let has_upload = std::mem::take(&mut self.has_unanswered_push) || !self.uploads.is_empty();
        self.is_resuming |= is_welcomed && (acknowledged_size < sent_size || has_upload);
        self.uploads.clear();
        self.attachments = BackgroundQueue::default();
        self.dictionary = PushDictionary::default();
        self.repeated_lists.clear();
        if is_welcomed {
            (self.previous_lists, self.disconnected_at) = (self.lists.hash_lists(), now);
        }
        self.channel = Channel::new(window, std::mem::take(&mut self.channel.reassembler));
    }

    /// A connection's first message is its `Hello`.
    pub fn send_messages(&mut self, messages: Vec<ClientMessage>, now: Duration) {
        if let [ClientMessage::Hello(_), ..] = messages[..]
            && now > self.disconnected_at + WINDOW_LIFETIME
        {
            self.channel.window = Window::default();
        }
        self.channel.window.restart_if_idle(now);
        // While everything fits into a piece, it is one frame.
        let (mut batch, mut bulk_size) = (Vec::new(), 0);
        for mut message in messages {
            self.track_subscriptions(&mut message);
            if let ClientMessage::Attachment(
                AttachmentRequest::Upload { .. }
                | AttachmentRequest::Offer(_)
                | AttachmentRequest::Check(_),
            ) = message
            {
                self.attachments.add_message(message);
                continue;
            }
            if matches!(message, ClientMessage::Push(_) | ClientMessage::Summary { .. }) {
                bulk_size += get_encoded_size(&message);
                if bulk_size > self.channel.window.get_piece_size() || !self.uploads.is_empty() {
                    self.start_upload(message);
                    continue;
                }
            }
            self.track_push(&message);
            batch.push(message);
        }
        let Some(ClientMessage::Hello(hello)) = batch.first_mut() else {
            return self.channel.send_messages(batch);
        };
        self.omit_repeated_lists(hello);
        let mut size = 0;
        let fitting = hello.subscriptions.iter().take_while(|subscription| {
            size += get_encoded_size(subscription);
            size <= HELLO_SUBSCRIPTIONS_SIZE_MAX
        });
        let rest = hello.subscriptions.split_off(fitting.count());
        self.channel.send_whole_frame(encode_client_frame(&batch));
        if !rest.is_empty() {
            self.channel.send_messages(vec![ClientMessage::Subscribe(rest)]);
        }
    }

    /// A node that has forgotten them costs a round trip, which a device with a backlog does not
    /// risk for a small part of its bytes. A list with a waiting update subscribes with that update's
    /// digest, which `previous_lists` does not cover, so `hello` then omits no list.
    fn omit_repeated_lists(&mut self, hello: &mut Hello) {
        let can_omit = self.has_same_node
            && !self.lists.has_waiting_update()
            && !hello.streams.iter().any(StreamState::has_backlog)
            && hello.subscriptions.iter().zip(0..).all(|(subscription, id)| subscription.id == id)
            && self.previous_lists == self.lists.hash_lists();
        if can_omit {
            let is_stored_list = |subscription: &mut Subscription| {
                subscription.digest.is_some() && !subscription.is_large_set
            };
            self.repeated_lists = hello.subscriptions.extract_if(.., is_stored_list).collect();
            hello.repeated_lists = self.previous_lists;
        }
    }

    /// Makes the subscriptions in `message` continue what earlier connections have transferred.
    /// [`Self::send_messages`] calls it.
    pub fn track_subscriptions(&mut self, message: &mut ClientMessage) {
        let subscriptions = match message {
            ClientMessage::Hello(hello) => {
                hello.partial_transfers = self.channel.reassembler.list_partials();
                self.lists.start_connection();
                &mut hello.subscriptions
            }
            ClientMessage::Subscribe(subscriptions) => subscriptions,
            ClientMessage::Unsubscribe(ids) => {
                self.repeated_lists.retain(|subscription| !ids.contains(&subscription.id));
                return ids.iter().for_each(|&id| self.lists.remove_subscription(id));
            }
            _ => return,
        };
        subscriptions.iter_mut().for_each(|subscription| self.lists.add_subscription(subscription));
    }

    /// `message` is sent whole. [`Self::send_messages`] calls it.
    pub fn track_push(&mut self, message: &ClientMessage) {
        if let ClientMessage::Push(push) = message {
            self.dictionary.record_push(push);
        }
    }

    fn start_upload(&mut self, message: ClientMessage) {
        let transfer =
            self.channel.start_transfer(encode_client_frame(std::slice::from_ref(&message)));
        let (push, index) = match message {
            ClientMessage::Push(push) => (Some(push), self.uploads.len()),
            _ => (None, self.uploads.partition_point(|(push, _)| push.is_none())),
        };
        self.uploads.insert(index, (push, transfer));
    }

    /// Drops each push that is not wholly sent and that `is_obsolete` selects.
    pub fn cancel_pushes(&mut self, mut is_obsolete: impl FnMut(PushSummary) -> bool) {
        self.uploads
            .retain(|(push, _)| !push.as_ref().map(PushSummary::new).is_some_and(&mut is_obsolete));
    }

    pub fn poll_frame(&mut self, now: Duration) -> Option<Vec<u8>> {
        (self.channel.poll_ordered::<ClientMessage>(now))
            .or_else(|| self.poll_uploads(now))
            .or_else(|| self.poll_attachments(now))
            .or_else(|| self.channel.poll_acknowledgement::<ClientMessage>())
    }

    fn poll_attachments(&mut self, now: Duration) -> Option<Vec<u8>> {
        let can_send =
            self.is_welcomed && self.uploads.is_empty() && self.channel.window.has_room();
        can_send.then(|| self.attachments.poll_frame(&mut self.channel, now))?
    }

    fn poll_uploads(&mut self, now: Duration) -> Option<Vec<u8>> {
        let unsent_size = self.uploads.iter().map(|(_, transfer)| transfer.get_unsent_size()).sum();
        let window = &self.channel.window;
        let is_first_flight = !self.is_welcomed && window.can_burst(unsent_size);
        let can_send = (window.has_room() || is_first_flight) && !self.is_resuming;
        let (_, transfer) = self.uploads.front_mut().filter(|_| can_send)?;
        let frame = self.channel.create_piece_frame::<ClientMessage>(transfer, None, now);
        let sent = self.uploads.pop_front_if(|(_, transfer)| transfer.get_unsent_size() == 0);
        if let Some((Some(push), transfer)) = sent {
            self.has_unanswered_push |= transfer.get_size() > REPEATED_PUSH_SIZE_MAX;
            self.dictionary.record_push(&push);
        }
        Some(frame)
    }

    /// Returns the messages that are for the device, with those of the transfer that `frame`
    /// completes. `size_max` bounds a frame and a transfer.
    pub fn receive_frame(
        &mut self,
        frame: &[u8],
        size_max: usize,
        now: Duration,
    ) -> Result<Vec<ServerMessage>, FrameError> {
        let mut messages = VecDeque::from(decode_server_frame(frame, size_max)?);
        let (mut received, mut subscription_id) = (Vec::new(), None);
        while let Some(message) = messages.pop_front() {
            match message {
                ServerMessage::Piece(piece) => {
                    subscription_id = piece.subscription_id;
                    if let Some(frame) = self.channel.receive_piece(piece, size_max, now)? {
                        let frame =
                            remove_dictionary(&frame, self.dictionary.iter_prefixes(), size_max)?;
                        messages.extend(decode_server_frame(&frame, size_max)?);
                    }
                }
                ServerMessage::AcknowledgePieces(acknowledgement) => {
                    self.channel.receive_acknowledgement(acknowledgement, now)?
                }
                ServerMessage::RequestLists => {
                    let subscriptions = std::mem::take(&mut self.repeated_lists);
                    self.channel.send_messages(vec![ClientMessage::Subscribe(subscriptions)]);
                }
                ServerMessage::Update(update) => {
                    let missing = || FrameError::Malformed("an update has no subscription".into());
                    self.lists.add_update(subscription_id.ok_or_else(missing)?, update);
                }
                mut message => {
                    self.dictionary.record_message(&message);
                    self.prepare_message(&mut message);
                    received.push(message);
                }
            }
        }
        Ok(received)
    }

    fn prepare_message(&mut self, message: &mut ServerMessage) {
        match message {
            ServerMessage::Welcome { partial_transfers, .. } => {
                self.is_welcomed = true;
                // Otherwise they may be this connection's own, which the node is about to finish.
                if std::mem::take(&mut self.is_resuming) {
                    self.channel.peer_partials = std::mem::take(partial_transfers);
                    for (_, transfer) in &mut self.uploads {
                        transfer.resume(&mut self.channel.peer_partials);
                    }
                }
            }
            ServerMessage::PushReply(_) => self.has_unanswered_push = false,
            ServerMessage::Checkpoint(checkpoint) => self.lists.complete_checkpoint(checkpoint),
            ServerMessage::RequestSummary(ids) => {
                ids.iter().for_each(|&id| self.lists.discard_updates(id))
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeMultiplexer, decode_client_frame, get_short_hash};

    #[test]
    fn push_that_arrived_wholly_before_a_reset_is_not_uploaded_again() {
        let parameters =
            (0..10_000u32).flat_map(|index| *blake3::hash(&index.to_le_bytes()).as_bytes());
        let mutation = crate::PushedMutation::Run {
            definition: muster_plan::DefinitionId([0; 8]),
            parameters: parameters.collect(),
        };
        let push = ClientMessage::Push(Push {
            epoch: 0,
            stream_id: Default::default(),
            previous: None,
            first_sequence: 1,
            mutations: vec![mutation],
            dependencies: Vec::new(),
            replay: None,
        });
        let (mut device, mut node) = (DeviceMultiplexer::default(), NodeMultiplexer::default());
        let now = Duration::ZERO;
        let byte_counts = [(); 2].map(|()| {
            let (urls, database_id, partial_transfers) = Default::default();
            node.send_messages(
                [ServerMessage::Welcome { urls, database_id, partial_transfers }],
                now,
            );
            device.send_messages(vec![push.clone()], now);
            let (mut received, mut byte_count) = (Vec::new(), 0);
            loop {
                while let Some(frame) = node.poll_frame(now) {
                    device.receive_frame(&frame, usize::MAX, now).unwrap();
                }
                let Some(frame) = device.poll_frame(now) else { break };
                byte_count += frame.len();
                let messages = decode_client_frame(&frame, usize::MAX).unwrap();
                received.extend(node.receive_messages(messages, usize::MAX, now).unwrap());
            }
            assert!(received == [push.clone()]);
            device.end_connection(now);
            node = NodeMultiplexer::new(node.take_unfinished(now).unwrap());
            byte_count
        });
        assert!(byte_counts[0] > 320_000 && byte_counts[1] < 100, "{byte_counts:?}");
    }

    #[test]
    fn upload_that_was_in_flight_during_welcome_can_be_repeated() {
        let (mut device, mut node) = (DeviceMultiplexer::default(), NodeMultiplexer::default());
        let short_hashes = (0..3000u32).map(|index| get_short_hash(&index.to_le_bytes())).collect();
        let (upload, now) = (ClientMessage::Summary { id: 0, short_hashes }, Duration::ZERO);
        let mut welcome = Some(ServerMessage::Welcome {
            urls: Vec::new(),
            database_id: Default::default(),
            partial_transfers: Vec::new(),
        });
        let mut received = Vec::new();
        for _ in 0..2 {
            device.send_messages(vec![upload.clone()], now);
            while let Some(frame) = device.poll_frame(now) {
                let messages = decode_client_frame(&frame, usize::MAX).unwrap();
                received.extend(node.receive_messages(messages, usize::MAX, now).unwrap());
                node.send_messages(welcome.take(), now);
                while let Some(frame) = node.poll_frame(now) {
                    device.receive_frame(&frame, usize::MAX, now).unwrap();
                }
            }
        }
        assert_eq!(received, [upload.clone(), upload]);
    }
}
