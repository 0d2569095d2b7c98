//! Divides a base into the runs of chunks that become blobs.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::blobs::create_blob_name;
use crate::pack::{FORMAT_VERSION, PackIndex};

const PART_SIZE_MIN: u64 = 256 << 10;
/// The average size of a part beyond `PART_SIZE_MIN`.
const PART_EXCESS_SIZE: u64 = 768 << 10;

pub(crate) struct Part {
    /// A hash of the chunks' checksums.
    pub name: String,
    pub chunks: Range<usize>,
}

/// The boundaries depend on the keys, so two bases share the parts in which no row has changed.
pub(crate) fn list_parts(index: &PackIndex) -> Vec<Part> {
    let (mut parts, mut start, mut size) = (Vec::new(), 0, 0);
    for (end, (chunk, location)) in (1..).zip(index.chunks.iter().zip(&index.locations)) {
        let length = u64::from(location.length);
        size += length;
        let is_boundary = size >= PART_SIZE_MIN
            && xxh3_64_with_seed(&chunk.last_key, FORMAT_VERSION) % PART_EXCESS_SIZE < length;
        if is_boundary || end == index.chunks.len() {
            let checksums = index.locations[start..end]
                .iter()
                .flat_map(|location| location.checksum.to_le_bytes());
            parts.push(Part {
                name: create_blob_name(&Vec::from_iter(checksums)),
                chunks: start..end,
            });
            (start, size) = (end, 0);
        }
    }
    parts
}
