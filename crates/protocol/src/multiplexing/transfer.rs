//! Cuts a frame into pieces, and joins them again.

use std::ops::Range;
use std::sync::Arc;

use crate::{
    FrameError, PARTIAL_TRANSFER_COUNT_MAX, PartialTransfer, Piece, SubscriptionId, TransferId,
};
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

fn get_transfer_id(bytes: &[u8]) -> TransferId {
    xxh3_64(bytes).to_le_bytes()
}

/// A frame that a node keeps outside its multiplexers, so that it can share it or move it to a disk.
pub trait StoredFrame: Send + Sync {
    /// `None` if the frame is lost.
    fn read_bytes(&self, range: Range<usize>) -> Option<Bytes>;
}

/// A larger push is not uploaded again if the connection ends between its last piece and its reply.
pub(super) const REPEATED_PUSH_SIZE_MAX: usize = 64 << 10;

#[derive(Clone)]
enum Content {
    Own(Bytes),
    Stored(Arc<dyn StoredFrame>),
}

#[derive(Clone)]
pub(super) struct Transfer {
    pub id: TransferId,
    content: Content,
    size: usize,
    offset: usize,
}

impl Transfer {
    pub fn new(frame: Vec<u8>) -> Self {
        let (id, size) = (get_transfer_id(&frame), frame.len());
        Self { id, content: Content::Own(frame.into()), size, offset: 0 }
    }

    /// Replaces its own bytes with the result of `store`, if that has one.
    pub fn store_frame<E>(
        &mut self,
        store: impl FnOnce(&Bytes) -> Result<Option<Arc<dyn StoredFrame>>, E>,
    ) -> Result<(), E> {
        if let Content::Own(bytes) = &self.content
            && let Some(frame) = store(bytes)?
        {
            self.content = Content::Stored(frame);
        }
        Ok(())
    }

    /// Continues after the bytes that the receiver has, if `partials` names this transfer. Returns
    /// whether it does.
    pub fn resume(&mut self, partials: &mut Vec<PartialTransfer>) -> bool {
        let is_start = |partial: &mut PartialTransfer| {
            partial.transfer_id == self.id && (partial.size as usize) < self.size
        };
        let partial = partials.extract_if(.., is_start).next();
        self.offset = partial.map_or(0, |partial| partial.size as usize);
        partial.is_some()
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn get_unsent_size(&self) -> usize {
        self.size - self.offset
    }

    /// The piece has no bytes if the frame is lost.
    pub fn take_piece(
        &mut self,
        size_max: usize,
        subscription_id: Option<SubscriptionId>,
    ) -> Piece {
        let offset = self.offset;
        self.offset += size_max.min(self.get_unsent_size());
        Piece {
            transfer_id: self.id,
            transfer_size: self.size as u32,
            offset: offset as u32,
            subscription_id,
            bytes: match &self.content {
                Content::Own(bytes) => bytes.slice(offset..self.offset),
                Content::Stored(frame) => frame.read_bytes(offset..self.offset).unwrap_or_default(),
            },
        }
    }
}

/// The unfinished transfers of a receiver, least recently continued first.
#[derive(Default)]
pub(super) struct Reassembler(Vec<(TransferId, Vec<u8>)>);

impl Reassembler {
    /// Returns the frame that `piece` completes. It keeps at most `size_max` bytes, by dropping the
    /// oldest transfers.
    pub fn add_piece(
        &mut self,
        piece: Piece,
        size_max: usize,
    ) -> Result<Option<Bytes>, FrameError> {
        let Piece { transfer_id, transfer_size, offset, bytes, .. } = piece;
        let (transfer_size, offset) = (transfer_size as usize, offset as usize);
        if transfer_size > size_max {
            return Err(FrameError::TooLarge { size_max });
        }
        let start = self.0.extract_if(.., |(id, _)| *id == transfer_id).next();
        let mut frame = start.filter(|_| offset > 0).map(|(_, start)| start).unwrap_or_default();
        if frame.len() != offset || offset + bytes.len() > transfer_size {
            return Err(FrameError::Malformed(format!(
                "a piece has {} bytes at offset {offset}, after {} of {transfer_size} bytes",
                bytes.len(),
                frame.len()
            )));
        }
        frame.extend_from_slice(&bytes);
        if frame.len() < transfer_size {
            self.0.push((transfer_id, frame));
            while self.0.len() > crate::QUERY_COUNT_MAX || self.get_size() > size_max {
                self.0.remove(0);
            }
            return Ok(None);
        }
        match get_transfer_id(&frame) == transfer_id {
            true => Ok(Some(frame.into())),
            false => Err(FrameError::Malformed("a transfer does not match its hash".into())),
        }
    }

    pub fn get_size(&self) -> usize {
        self.0.iter().map(|(_, start)| start.len()).sum()
    }

    /// Keeps all but the last byte of a completed `frame`, so that its sender can repeat it cheaply.
    pub fn add_completed_frame(&mut self, frame: &[u8]) {
        self.0.push((get_transfer_id(frame), frame[..frame.len() - 1].to_vec()));
    }

    /// What a new connection tells the sender. The older transfers are dropped.
    pub fn list_partials(&mut self) -> Vec<PartialTransfer> {
        self.0.drain(..self.0.len().saturating_sub(PARTIAL_TRANSFER_COUNT_MAX));
        let create_partial = |(transfer_id, start): &(TransferId, Vec<u8>)| PartialTransfer {
            transfer_id: *transfer_id,
            size: start.len() as u32,
        };
        self.0.iter().map(create_partial).collect()
    }
}
