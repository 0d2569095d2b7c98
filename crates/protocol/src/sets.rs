//! Large sets: their messages.
//!
//! A node has a set as a *base*, which is a list of chunks in set key order, and a log of deltas.
//! Set messages travel in [`crate::ServerMessage::SetData`] pieces, behind everything else.
//!
//! - If the log knows the device's digest, the node sends `Delta`s and then `Confirm`.
//! - Otherwise it sends the `Manifest`. The device requests the chunks whose hashes differ from
//!   those of its rows in the same key ranges, and says when it has the whole base. `Delta`s and
//!   `Confirm` follow. Chunk boundaries depend only on the rows, so every node has the same chunks.

use bytes::{Buf, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::chunk::to_frame_error;
use crate::{Digest, FrameError, Position, SubscriptionId, append_item};

/// Bounds one set message, and its content after decompression.
pub const SET_MESSAGE_SIZE_MAX: usize = 256 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SetMessage {
    /// Replaces any earlier manifest of the subscription, and voids the deltas since the last
    /// `Confirm`. `digest` is that of the whole base.
    Manifest { id: SubscriptionId, digest: Digest, chunks: Vec<ChunkInfo> },
    /// Answers one [`ChunkRequest`]: the device replaces its entries in the chunk's range that
    /// `mask` selects with `entries` (see [`crate::decode_chunk`]).
    Chunk { id: SubscriptionId, index: u32, mask: BucketMask, entries: Bytes },
    /// The changes (see [`crate::decode_changes`]) that lead from `base` to `digest`. The result need not
    /// be a state that the database ever had, so the device shows nothing of it before `Confirm`.
    Delta { id: SubscriptionId, base: Digest, digest: Digest, changes: Bytes },
    /// The set has `digest` at `position`, where the streams have `sequences`. A checkpoint with
    /// these sequences or later ones, and their rejections, has been sent before.
    /// `time_ms` is as in a checkpoint.
    Confirm {
        id: SubscriptionId,
        digest: Digest,
        position: Position,
        time_ms: u64,
        sequences: Vec<u64>,
    },
    /// Stands for the `Manifest` of the base `digest`, which the device has said that it stores.
    KnownManifest { id: SubscriptionId, digest: Digest },
}

/// The digest with which a device subscribes while it has the manifest of `base` but not all its
/// chunks. No set has it.
pub fn get_manifest_digest(base: Digest) -> Digest {
    Digest(xxh3_128(&base.0).to_le_bytes())
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SetRequest {
    /// The device has processed this many more bytes of `SetData`. So the node sends no faster
    /// than the device stores.
    Acknowledge(u32),
    /// At most [`CHUNK_REQUEST_COUNT_MAX`] may be unanswered per subscription. A request for
    /// another base than that of the last manifest is ignored.
    Chunks {
        id: SubscriptionId,
        base: Digest,
        #[serde(deserialize_with = "crate::frame::deserialize_items")]
        requests: Vec<ChunkRequest>,
    },
    /// The device has exactly the entries of this base.
    BaseComplete { id: SubscriptionId, base: Digest },
}

pub const CHUNK_REQUEST_COUNT_MAX: usize = 1024;

/// The entries whose set key is above the previous chunk's `last_key` and at most this one. The set
/// has no entry after its last chunk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChunkInfo {
    pub last_key: Bytes,
    /// See [`crate::get_chunk_hash`].
    pub hash: [u8; 8],
    pub row_count: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChunkRequest {
    pub index: u32,
    /// Of the device's entries in the chunk's range; `None` asks for the whole chunk. If the range's
    /// hash still differs after the answer to a sketch, the device asks for the whole chunk.
    pub sketch: Option<Sketch>,
}

/// Hash sums of a range's entries, in three independent partitions of 16 buckets. An entry can
/// differ between two sides only if all three of its buckets do, so 96 bytes narrow a few changes
/// down to a few entries, and many changes to no more than the chunk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sketch([[[u8; 2]; 16]; 3]);

/// One bit per bucket of a [`Sketch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketMask([u16; 3]);

fn get_buckets(set_key: &[u8]) -> [usize; 3] {
    let hash = xxh3_64(set_key);
    [52, 56, 60].map(|shift| (hash >> shift) as usize & 15)
}

impl Sketch {
    pub fn add_entry(&mut self, set_key: &[u8], entry: &[u8]) {
        let hash = xxh3_64(entry) as u16;
        for (partition, bucket) in self.0.iter_mut().zip(get_buckets(set_key)) {
            partition[bucket] =
                u16::from_le_bytes(partition[bucket]).wrapping_add(hash).to_le_bytes();
        }
    }

    pub fn compare(&self, other: &Self) -> BucketMask {
        BucketMask(std::array::from_fn(|partition| {
            let is_different =
                |&bucket: &usize| self.0[partition][bucket] != other.0[partition][bucket];
            (0..16).filter(is_different).map(|bucket| 1 << bucket).sum()
        }))
    }
}

impl BucketMask {
    pub const ALL: Self = Self([u16::MAX; 3]);

    pub fn selects(&self, set_key: &[u8]) -> bool {
        self.0.iter().zip(get_buckets(set_key)).all(|(bits, bucket)| bits >> bucket & 1 == 1)
    }
}

/// Appends a message to the set data of a connection: a 32-bit length, then postcard.
pub fn encode_set_message(message: &SetMessage, output: &mut Vec<u8>) {
    let start = output.len();
    output.extend_from_slice(&[0; 4]);
    append_item(message, output);
    let length = (output.len() - start - 4) as u32;
    output[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// Whether `data` is one `Chunk` or one `Delta`, whose content is compressed.
pub(crate) fn is_compressed_message(data: &[u8]) -> bool {
    /// Their indexes in [`SetMessage`].
    const VARIANTS: [u8; 2] = [1, 2];
    data.split_first_chunk().is_some_and(|(length, message)| {
        u32::from_le_bytes(*length) as usize == message.len()
            && message.first().is_some_and(|variant| VARIANTS.contains(variant))
    })
}

/// Reassembles set messages from the pieces of one connection.
#[derive(Debug, Default)]
pub struct SetDataDecoder(BytesMut);

impl SetDataDecoder {
    pub fn push(&mut self, piece: &[u8]) {
        self.0.extend_from_slice(piece);
    }

    pub fn poll_message(&mut self) -> Result<Option<SetMessage>, FrameError> {
        let Some((length, rest)) = self.0.split_first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*length) as usize;
        if length > SET_MESSAGE_SIZE_MAX {
            return Err(FrameError::TooLarge { size_max: SET_MESSAGE_SIZE_MAX });
        }
        let Some(bytes) = rest.get(..length) else { return Ok(None) };
        let message = postcard::from_bytes(bytes).map_err(to_frame_error)?;
        self.0.advance(4 + length);
        Ok(Some(message))
    }
}
