//! A node's end of one connection. It sends checkpoints and replies first, then large updates of
//! lists, and then large sets and attachments in turn.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::frame::encode_with_dictionary;
use crate::{
    AttachmentReply, Checkpoint, ClientMessage, Digest, FrameError, PartialTransfer, ServerMessage,
    Subscription, decode_client_frame, encode_server_frame,
};

use super::ListTransferEvent;
use super::background::BackgroundQueue;
use super::channel::{Channel, get_encoded_size};
use super::dictionary::PushDictionary;
use super::list_sender::{ListSender, UpdateTransfer};
use super::repeated_lists::PreviousLists;
use super::transfer::{REPEATED_PUSH_SIZE_MAX, Reassembler, StoredFrame};
use super::window::Window;

/// No checkpoint is compressed whole only to find that it is too large, beyond this ratio.
const COMPRESSION_RATIO_MAX: usize = 8;

/// What a device's next connection with the same claims continues. Losing it costs only time.
#[derive(Default)]
pub struct UnfinishedTransfers {
    window: Window,
    uploads: Reassembler,
    updates: Vec<UpdateTransfer>,
    lists: PreviousLists,
}

impl UnfinishedTransfers {
    /// The bytes that it keeps.
    pub fn get_size(&self) -> usize {
        let updates = self.updates.iter().map(|update| update.transfer.get_size());
        self.uploads.get_size() + self.lists.get_size() + updates.sum::<usize>()
    }

    /// Forgets what was measured of the link.
    pub fn reset_window(&mut self) {
        self.window = Window::default();
    }

    pub fn is_empty(&self) -> bool {
        self.get_size() == 0 && !self.window.is_reduced()
    }
}

#[derive(Default)]
pub struct NodeMultiplexer {
    channel: Channel,
    lists: ListSender,
    dictionary: PushDictionary,
    previous_lists: PreviousLists,
    lacks_repeated_lists: bool,
    sets: BackgroundQueue<ServerMessage>,
    attachments: BackgroundQueue<ServerMessage>,
    are_attachments_first: bool,
    is_superseded: bool,
    /// The frame of the last large push, until a reply. The end of the connection can cancel that push.
    unanswered_push: Option<Bytes>,
}

impl NodeMultiplexer {
    pub fn new(
        UnfinishedTransfers { window, uploads, updates, lists }: UnfinishedTransfers,
    ) -> Self {
        Self {
            channel: Channel::new(window, uploads),
            lists: ListSender::new(updates),
            dictionary: PushDictionary::default(),
            previous_lists: lists,
            lacks_repeated_lists: false,
            sets: BackgroundQueue::default(),
            attachments: BackgroundQueue::default(),
            are_attachments_first: false,
            is_superseded: false,
            unanswered_push: None,
        }
    }

    /// The connection has ended, or the device has opened another one. Only the first call has a value.
    pub fn take_unfinished(&mut self, now: Duration) -> Option<UnfinishedTransfers> {
        let is_first = !std::mem::replace(&mut self.is_superseded, true);
        if let Some(frame) = self.unanswered_push.take() {
            self.channel.reassembler.add_completed_frame(&frame);
        }
        (is_first && !self.has_lost_frame()).then(|| UnfinishedTransfers {
            window: self.channel.window.create_successor(now),
            uploads: std::mem::take(&mut self.channel.reassembler),
            updates: self.lists.list_unfinished(),
            lists: self.lists.copy_lists(),
        })
    }

    /// Adds the lists that `Hello` has omitted, or else asks the device for them. Returns their count.
    pub fn add_repeated_lists(
        &mut self,
        digest: Option<Digest>,
        subscriptions: &mut Vec<Subscription>,
    ) -> usize {
        let (previous, count) = (std::mem::take(&mut self.previous_lists), subscriptions.len());
        self.lacks_repeated_lists =
            digest.is_some_and(|digest| !previous.restore(digest, subscriptions));
        subscriptions.len() - count
    }

    /// Asks the device for every list that `Hello` has omitted, instead of [`Self::add_repeated_lists`].
    pub fn request_lists(&mut self) {
        (self.previous_lists, self.lacks_repeated_lists) = (PreviousLists::default(), true);
    }

    /// May replace the digests of the subscriptions.
    pub fn receive_hello(
        &mut self,
        mut partials: Vec<PartialTransfer>,
        subscriptions: &mut [Subscription],
    ) {
        partials.truncate(crate::PARTIAL_TRANSFER_COUNT_MAX);
        self.lists.retain_interrupted(&partials);
        self.channel.peer_partials = partials;
        for subscription in subscriptions {
            self.lists.add_subscription(subscription, &mut self.channel);
        }
    }

    /// Returns the messages that are for the node, with those of the transfers that `messages`
    /// complete. `size_max` bounds a transfer, and all unfinished ones together.
    pub fn receive_messages(
        &mut self,
        messages: impl IntoIterator<Item = ClientMessage>,
        size_max: usize,
        now: Duration,
    ) -> Result<Vec<ClientMessage>, FrameError> {
        let (mut received, mut has_piece) = (Vec::new(), false);
        for message in messages {
            match message {
                // Each can be decompressed to `size_max`.
                ClientMessage::Piece(_) if std::mem::replace(&mut has_piece, true) => {
                    return Err(FrameError::Malformed("it has more than one piece".into()));
                }
                ClientMessage::Piece(piece) => {
                    if let Some(frame) = self.channel.receive_piece(piece, size_max, now)? {
                        received.extend(decode_client_frame(&frame, size_max)?);
                        if frame.len() > REPEATED_PUSH_SIZE_MAX
                            && matches!(received.last(), Some(ClientMessage::Push(_)))
                        {
                            self.unanswered_push = Some(frame);
                        }
                    }
                }
                ClientMessage::AcknowledgePieces(acknowledgement) => {
                    self.channel.receive_acknowledgement(acknowledgement, now)?;
                    self.lists.handle_acknowledgement(&self.channel);
                }
                message => received.push(message),
            }
        }
        for message in &mut received {
            match message {
                ClientMessage::Subscribe(subscriptions) => {
                    subscriptions.iter_mut().for_each(|subscription| {
                        self.lists.add_subscription(subscription, &mut self.channel)
                    })
                }
                ClientMessage::Push(push) => self.dictionary.record_push(push),
                ClientMessage::AcknowledgeCheckpoint => _ = self.lists.replaced_digests.pop_front(),
                ClientMessage::Unsubscribe(ids) => {
                    ids.iter().for_each(|&id| self.lists.remove_subscription(id))
                }
                _ => {}
            }
        }
        Ok(received)
    }

    pub fn send_messages(
        &mut self,
        messages: impl IntoIterator<Item = ServerMessage>,
        now: Duration,
    ) {
        self.channel.window.restart_if_idle(now);
        let mut batch = Vec::new();
        for mut message in messages {
            match &mut message {
                ServerMessage::SetData(_) => {
                    self.sets.add_message(message);
                    continue;
                }
                ServerMessage::Attachment(AttachmentReply::Chunk { .. }) => {
                    self.attachments.add_message(message);
                    continue;
                }
                ServerMessage::Checkpoint(checkpoint) => {
                    self.lists.withhold_lists(checkpoint, &mut self.channel);
                    let size = estimate_checkpoint_size(checkpoint);
                    if size > self.channel.window.get_piece_size() {
                        self.send_large_checkpoint(std::mem::take(&mut batch), message, size);
                        continue;
                    }
                    self.lists.record_checkpoint(checkpoint);
                }
                // Alone, it has the same bytes on each connection.
                ServerMessage::Catalog(_) => {
                    self.channel.send_messages(std::mem::take(&mut batch));
                    self.channel.send_frame(encode_server_frame(&[message]));
                    continue;
                }
                ServerMessage::Welcome { partial_transfers, .. } => {
                    *partial_transfers = self.channel.reassembler.list_partials();
                    batch.extend(self.lacks_repeated_lists.then_some(ServerMessage::RequestLists));
                }
                ServerMessage::Confirmation(confirmation) => {
                    self.lists.correct_confirmation(confirmation)
                }
                ServerMessage::RequestSummary(ids) => {
                    ids.iter().for_each(|&id| self.lists.cancel_transfers(id))
                }
                ServerMessage::PushReply(_) => self.unanswered_push = None,
                ServerMessage::SubscriptionError { id, .. } => self.lists.remove_subscription(*id),
                _ => {}
            }
            self.dictionary.record_message(&message);
            batch.push(message);
        }
        self.channel.send_messages(batch);
    }

    /// Sends `batch` and then `checkpoint`, which has about `size` bytes, in one frame.
    fn send_large_checkpoint(
        &mut self,
        mut batch: Vec<ServerMessage>,
        checkpoint: ServerMessage,
        size: usize,
    ) {
        let size_max = self.channel.window.get_checkpoint_size_max();
        let may_fit = size <= COMPRESSION_RATIO_MAX * size_max;
        batch.push(checkpoint);
        let has_dictionary = !self.dictionary.get_bytes().is_empty();
        let encode = || match has_dictionary {
            true => encode_with_dictionary(&batch, self.dictionary.get_bytes()),
            false => encode_server_frame(&batch),
        };
        let whole = may_fit.then(encode).filter(|frame| frame.len() <= size_max);
        self.dictionary.record_message(&batch[batch.len() - 1]);
        let Some(ServerMessage::Checkpoint(checkpoint)) = batch.last_mut() else { return };
        if whole.is_none() {
            let size_max = self.channel.window.get_piece_size();
            self.lists.split_checkpoint(checkpoint, size_max, &mut self.channel);
        }
        self.lists.record_checkpoint(checkpoint);
        match whole {
            Some(frame) if has_dictionary => self.channel.send_pieces(frame),
            Some(frame) => self.channel.send_frame(frame),
            None => self.channel.send_frame(encode_server_frame(&batch)),
        }
    }

    /// Offers `store` each frame of a list or an ordered message that is still in the multiplexer.
    pub fn store_frames<E>(
        &mut self,
        store: impl Fn(&Bytes) -> Result<Option<Arc<dyn StoredFrame>>, E>,
    ) -> Result<(), E> {
        let mut transfers =
            self.lists.iter_queued_transfers().chain(self.channel.iter_ordered_transfers());
        transfers.try_for_each(|transfer| transfer.store_frame(&store))
    }

    /// Whether a stored frame could not be read. The connection must then end, without the frames
    /// that [`Self::poll_frame`] has returned since the last check.
    pub fn has_lost_frame(&self) -> bool {
        self.channel.has_lost_frame
    }

    pub fn poll_frame(&mut self, now: Duration) -> Option<Vec<u8>> {
        (self.channel.poll_ordered::<ServerMessage>(now))
            .or_else(|| self.poll_transfers(now))
            .or_else(|| self.channel.poll_acknowledgement::<ServerMessage>())
    }

    fn poll_transfers(&mut self, now: Duration) -> Option<Vec<u8>> {
        self.channel.window.restart_if_idle(now);
        if !self.channel.window.has_room() {
            return None;
        }
        self.lists.poll_frame(&mut self.channel, now).or_else(|| {
            self.are_attachments_first ^= true;
            let mut queues = [&mut self.sets, &mut self.attachments];
            queues.rotate_left(self.are_attachments_first.into());
            queues.into_iter().find_map(|queue| queue.poll_frame(&mut self.channel, now))
        })
    }

    /// Each must reach the engine, in order.
    pub fn poll_event(&mut self) -> Option<ListTransferEvent> {
        self.lists.events.pop_front()
    }

    /// The bytes that the link is measured to hold without a long queue.
    pub fn get_window_size(&self) -> usize {
        self.channel.window.get_size()
    }
}

/// It measures the updates as rows, because their columns cost as much to measure as to encode.
fn estimate_checkpoint_size(checkpoint: &Checkpoint) -> usize {
    let Checkpoint { sequences, rejections, receipts, updates, unchanged, .. } = checkpoint;
    get_encoded_size(&(sequences, rejections, receipts, updates, unchanged))
}
