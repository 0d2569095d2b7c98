//! What both ends of a connection do alike: ordered messages, pieces and their acknowledgements.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{
    ClientMessage, FrameError, PartialTransfer, Piece, PieceAcknowledgement, ServerMessage,
    SubscriptionId, encode_client_frame, encode_server_frame,
};
use bytes::Bytes;
use serde::Serialize;

use super::transfer::{Reassembler, Transfer};
use super::window::Window;

/// The messages that one end sends.
pub(super) trait Message: Serialize + Sized {
    const PIECE: fn(Piece) -> Self;
    const ACKNOWLEDGEMENT: fn(PieceAcknowledgement) -> Self;
    const ENCODE: fn(&[Self]) -> Vec<u8>;
}

impl Message for ClientMessage {
    const PIECE: fn(Piece) -> Self = Self::Piece;
    const ACKNOWLEDGEMENT: fn(PieceAcknowledgement) -> Self = Self::AcknowledgePieces;
    const ENCODE: fn(&[Self]) -> Vec<u8> = encode_client_frame;
}

impl Message for ServerMessage {
    const PIECE: fn(Piece) -> Self = Self::Piece;
    const ACKNOWLEDGEMENT: fn(PieceAcknowledgement) -> Self = Self::AcknowledgePieces;
    const ENCODE: fn(&[Self]) -> Vec<u8> = encode_server_frame;
}

/// The size of `value` in a frame, before compression.
pub(super) fn get_encoded_size(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("every message is serializable")
}

enum Ordered {
    Frame(Vec<u8>),
    Transfer(Transfer),
}

#[derive(Default)]
pub(super) struct Channel {
    pub window: Window,
    pub reassembler: Reassembler,
    /// What the other end had when the connection started, and no transfer has continued yet.
    pub peer_partials: Vec<PartialTransfer>,
    /// Sent in order, before any other transfer, and without waiting for the window.
    ordered: VecDeque<Ordered>,
    acknowledgement: Option<PieceAcknowledgement>,
    /// A stored frame could not be read.
    pub has_lost_frame: bool,
}

impl Channel {
    pub fn new(window: Window, reassembler: Reassembler) -> Self {
        Self { window, reassembler, ..Self::default() }
    }

    pub fn start_transfer(&mut self, frame: Vec<u8>) -> Transfer {
        let mut transfer = Transfer::new(frame);
        transfer.resume(&mut self.peer_partials);
        transfer
    }

    /// Queues `messages` as one ordered frame.
    pub fn send_messages<M: Message>(&mut self, mut messages: Vec<M>) {
        if messages.is_empty() {
            return;
        }
        // In a transfer, the acknowledgement would be late, and would change the transfer's id.
        if self.acknowledgement.is_some()
            && get_encoded_size(&messages) < self.window.get_piece_size()
        {
            messages.extend(self.acknowledgement.take().map(M::ACKNOWLEDGEMENT));
        }
        self.send_frame(M::ENCODE(&messages));
    }

    pub fn send_frame(&mut self, frame: Vec<u8>) {
        match frame.len() > self.window.get_piece_size() {
            true => self.send_pieces(frame),
            false => self.send_whole_frame(frame),
        }
    }

    /// Queues `frame` as a transfer, whatever its size.
    pub fn send_pieces(&mut self, frame: Vec<u8>) {
        let transfer = self.start_transfer(frame);
        self.ordered.push_back(Ordered::Transfer(transfer));
    }

    /// Queues `frame` whole, whatever its size.
    pub fn send_whole_frame(&mut self, frame: Vec<u8>) {
        self.ordered.push_back(Ordered::Frame(frame));
    }

    pub fn iter_ordered_transfers(&mut self) -> impl Iterator<Item = &mut Transfer> {
        self.ordered.iter_mut().filter_map(|ordered| match ordered {
            Ordered::Frame(_) => None,
            Ordered::Transfer(transfer) => Some(transfer),
        })
    }

    pub fn poll_ordered<M: Message>(&mut self, now: Duration) -> Option<Vec<u8>> {
        match self.ordered.pop_front()? {
            Ordered::Frame(frame) => Some(frame),
            Ordered::Transfer(mut transfer) => {
                let frame = self.create_piece_frame::<M>(&mut transfer, None, now);
                if transfer.get_unsent_size() > 0 {
                    self.ordered.push_front(Ordered::Transfer(transfer));
                }
                Some(frame)
            }
        }
    }

    pub fn create_piece_frame<M: Message>(
        &mut self,
        transfer: &mut Transfer,
        subscription_id: Option<SubscriptionId>,
        now: Duration,
    ) -> Vec<u8> {
        let piece = transfer.take_piece(self.window.get_piece_size(), subscription_id);
        self.has_lost_frame |= piece.bytes.is_empty();
        self.window.add_piece(piece.bytes.len(), now);
        let acknowledgement = self.acknowledgement.take().map(M::ACKNOWLEDGEMENT);
        M::ENCODE(&Vec::from_iter(acknowledgement.into_iter().chain([M::PIECE(piece)])))
    }

    pub fn poll_acknowledgement<M: Message>(&mut self) -> Option<Vec<u8>> {
        self.acknowledgement.take().map(|due| M::ENCODE(&[M::ACKNOWLEDGEMENT(due)]))
    }

    /// Returns the frame that `piece` completes.
    pub fn receive_piece(
        &mut self,
        piece: Piece,
        size_max: usize,
        now: Duration,
    ) -> Result<Option<Bytes>, FrameError> {
        let earlier_count = self.acknowledgement.map_or(0, |due| due.byte_count);
        let byte_count = earlier_count.saturating_add(piece.bytes.len() as u32);
        self.acknowledgement =
            Some(PieceAcknowledgement { byte_count, time_ms: now.as_millis() as u64 });
        self.reassembler.add_piece(piece, size_max)
    }

    pub fn receive_acknowledgement(
        &mut self,
        acknowledgement: PieceAcknowledgement,
        now: Duration,
    ) -> Result<(), FrameError> {
        match self.window.acknowledge(acknowledgement, now) {
            true => Ok(()),
            false => {
                Err(FrameError::Malformed("the receiver acknowledged more than was sent".into()))
            }
        }
    }
}
