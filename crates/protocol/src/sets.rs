//! Large sets: their messages and formats.
//!
//! A node has a set as a *base*, which is a list of chunks in set key order, and a log of deltas.
//! Set messages travel in [`crate::ServerMessage::SetData`] pieces, behind everything else.
//!
//! - If the log knows the device's digest, the node sends `Delta`s and then `Confirm`.
//! - Otherwise it sends the `Manifest`. The device requests the chunks whose hashes differ from
//!   those of its rows in the same key ranges, and says when it has the whole base. `Delta`s and
//!   `Confirm` follow. Chunk boundaries depend only on the rows, so every node has the same chunks.

use bytes::{Buf, Bytes, BytesMut};
use muster_plan::{Collation, EvaluationError, QueryPlan, SortKey, Value, encode_sort_key};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::frame::{compress, decompress};
use crate::{Digest, EntryChange, FrameError, Position, SubscriptionId};

/// Bounds one set message, and its content after decompression.
pub const SET_MESSAGE_SIZE_MAX: usize = 256 << 20;
/// A lookup decompresses whole chunks, so their sizes are kept close to the average of 48 kB.
const CHUNK_SIZE_MIN: usize = 36 << 10;
/// The average size of a chunk's entries beyond `CHUNK_SIZE_MIN`.
const CHUNK_EXCESS_SIZE: u64 = 12 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SetMessage {
    /// Replaces any earlier manifest of the subscription, and voids the deltas since the last
    /// `Confirm`. `digest` is that of the whole base.
    Manifest { id: SubscriptionId, digest: Digest, chunks: Vec<ChunkInfo> },
    /// Answers one [`ChunkRequest`]: the device replaces its entries in the chunk's range that
    /// `mask` selects with `entries` (see [`decode_chunk`]).
    Chunk { id: SubscriptionId, index: u32, mask: BucketMask, entries: Bytes },
    /// The changes (see [`decode_changes`]) that lead from `base` to `digest`. The result need not
    /// be a state that the database ever had, so the device shows nothing of it before `Confirm`.
    Delta { id: SubscriptionId, base: Digest, digest: Digest, changes: Bytes },
    /// The set has `digest` at `position`, where the streams have `sequences`. A checkpoint with
    /// these sequences or later ones, and their rejections, has been sent before.
    Confirm { id: SubscriptionId, digest: Digest, position: Position, sequences: Vec<u64> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SetRequest {
    /// The device has processed this many more bytes of `SetData`. The node sizes its window from
    /// the delay, so that lists never wait behind more than a fraction of a second of set data.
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
    /// See [`get_chunk_hash`].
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

/// Creates set keys: the primary key in a byte order that equals PostgreSQL's under collation "C".
#[derive(Clone, Debug)]
pub struct SetKeyEncoder {
    /// The sort keys of a row of key values.
    order: Vec<SortKey>,
    key_fields: Vec<usize>,
}

impl SetKeyEncoder {
    pub fn new(plan: &QueryPlan) -> Self {
        let order = plan.key_fields.iter().enumerate().map(|(index, &field)| SortKey {
            index,
            value_type: plan.fields[field].value_type.clone(),
            collation: Collation::C,
            is_descending: false,
            nulls_first: false,
        });
        Self { order: order.collect(), key_fields: plan.key_fields.clone() }
    }

    /// The same order as sort keys on the plan's fields.
    pub fn get_field_order(&self) -> Vec<SortKey> {
        let keys = self.order.iter().zip(&self.key_fields);
        keys.map(|(key, &index)| SortKey { index, ..key.clone() }).collect()
    }

    pub fn encode_values(&self, key: &[Value]) -> Result<Vec<u8>, EvaluationError> {
        let mut set_key = Vec::with_capacity(24);
        encode_sort_key(&self.order, key, &mut set_key)?;
        Ok(set_key)
    }

    /// `key` is an entry key, as in [`EntryChange`].
    pub fn encode_entry_key(&self, key: &[u8]) -> Result<Vec<u8>, FrameError> {
        let values = muster_plan::decode_row(key).map_err(to_frame_error)?;
        if values.len() != self.order.len() {
            return Err(to_frame_error(format!("a key has {} values", values.len())));
        }
        self.encode_values(&values).map_err(to_frame_error)
    }

    pub fn encode_entry(&self, plan: &QueryPlan, entry: &[u8]) -> Result<Vec<u8>, FrameError> {
        self.encode_entry_key(&plan.get_entry_key(entry).map_err(to_frame_error)?)
    }
}

/// Whether a chunk ends after this entry, with which its entries have `chunk_size` bytes. The chance
/// is proportional to the entry's size, so boundaries are equal again a few chunks after a change.
pub fn is_chunk_boundary(set_key: &[u8], entry: &[u8], chunk_size: usize) -> bool {
    chunk_size >= CHUNK_SIZE_MIN && xxh3_64(set_key) % CHUNK_EXCESS_SIZE < entry.len() as u64
}

/// `digest` starts as `Digest::new(false)` and has the entries of one chunk's range.
pub fn get_chunk_hash(digest: Digest) -> [u8; 8] {
    (u128::from_le_bytes(digest.0) as u64).to_le_bytes()
}

/// Appends an entry to a chunk before compression: its length, then its bytes.
pub fn append_entry(entry: &[u8], output: &mut Vec<u8>) {
    append_item(&entry.len(), output);
    output.extend_from_slice(entry);
}

/// Appends a postcard value, such as an [`EntryChange`] to a delta before compression.
pub fn append_item(item: &(impl Serialize + ?Sized), output: &mut Vec<u8>) {
    postcard::to_io(item, output).expect("entries and changes are serializable");
}

/// Compresses the items of a chunk or of a delta.
pub fn compress_items(items: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&compress(items))
}

/// The entries of a chunk, in set key order.
pub fn decode_chunk(compressed: &[u8]) -> Result<Vec<Bytes>, FrameError> {
    let items = decompress_items(compressed)?;
    let entries: Vec<&[u8]> = decode_items(&items)?;
    Ok(entries.into_iter().map(|entry| items.slice_ref(entry)).collect())
}

/// The changes of a delta, in the order in which they apply. A key may occur more than once.
pub fn decode_changes(compressed: &[u8]) -> Result<Vec<EntryChange>, FrameError> {
    decode_items(&decompress_items(compressed)?)
}

pub fn decode_items<'a, Item: Deserialize<'a>>(
    mut items: &'a [u8],
) -> Result<Vec<Item>, FrameError> {
    let mut decoded = Vec::new();
    while !items.is_empty() {
        let (item, rest) = postcard::take_from_bytes(items).map_err(to_frame_error)?;
        decoded.push(item);
        items = rest;
    }
    Ok(decoded)
}

pub fn decompress_items(compressed: &[u8]) -> Result<Bytes, FrameError> {
    let items = decompress(compressed, SET_MESSAGE_SIZE_MAX + 1).map_err(to_frame_error)?;
    if items.len() > SET_MESSAGE_SIZE_MAX {
        return Err(FrameError::TooLarge { size_max: SET_MESSAGE_SIZE_MAX });
    }
    Ok(items.into())
}

/// Appends a message to the set data of a connection: a 32-bit length, then postcard.
pub fn encode_set_message(message: &SetMessage, output: &mut Vec<u8>) {
    let start = output.len();
    output.extend_from_slice(&[0; 4]);
    append_item(message, output);
    let length = (output.len() - start - 4) as u32;
    output[start..start + 4].copy_from_slice(&length.to_le_bytes());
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

fn to_frame_error(error: impl ToString) -> FrameError {
    FrameError::Malformed(error.to_string())
}
