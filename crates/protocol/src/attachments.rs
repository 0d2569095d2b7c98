//! The transfer of attachments, in chunks that are subtrees of the file's BLAKE3 tree.

use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root,
};
use bytes::Bytes;
use muster_plan::{AttachmentHash, DefinitionId};
use serde::{Deserialize, Serialize};

use crate::WireError;
use crate::frame::deserialize_items;

/// The most bytes of one attachment.
pub const ATTACHMENT_SIZE_MAX: u64 = 200 << 20;
/// The size of each chunk but the last. An empty file has one empty chunk.
pub const ATTACHMENT_CHUNK_SIZE: usize = 256 << 10;
/// The most unanswered requests of a connection, apart from [`AttachmentRequest::Prove`].
pub const ATTACHMENT_REQUEST_COUNT_MAX: usize = 16;
/// The most files that a connection uploads at once.
pub const ATTACHMENT_UPLOAD_COUNT_MAX: usize = 4;
/// The most queries that one request gives as evidence of access.
pub const ATTACHMENT_QUERY_COUNT_MAX: usize = 8;
/// The most hashes of one [`AttachmentRequest::Check`].
pub const ATTACHMENT_CHECK_COUNT_MAX: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AttachmentRequest {
    /// Precedes each push whose arguments name files. It has no reply.
    Prove(#[serde(deserialize_with = "deserialize_items")] Vec<AttachmentProof>),
    /// Starts or resumes an upload.
    Offer(Outline),
    /// The last chunk is sent only after all others are saved.
    Upload { hash: AttachmentHash, index: u32, bytes: Bytes },
    Download {
        hash: AttachmentHash,
        index: u32,
        /// One of them must return `hash`.
        #[serde(deserialize_with = "deserialize_items")]
        queries: Vec<QueryReference>,
    },
    /// Asks which of the files that another epoch has stored are missing from this one.
    Check(#[serde(deserialize_with = "deserialize_items")] Vec<AttachmentHash>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AttachmentReply {
    /// Answers `Offer`: the node has the chunks before `next_index`.
    Resume {
        hash: AttachmentHash,
        next_index: u32,
    },
    /// Answers the `Upload` of any chunk but the last.
    Saved {
        hash: AttachmentHash,
    },
    /// Answers `Offer` or the last `Upload`: durable storage has the whole file.
    Stored {
        hash: AttachmentHash,
    },
    /// Answers `Offer` or `Upload`. The device offers the file again later.
    UploadFailed {
        hash: AttachmentHash,
        error: WireError,
    },
    /// `size` is that of the file.
    Chunk {
        hash: AttachmentHash,
        size: u64,
        index: u32,
        bytes: Bytes,
    },
    DownloadFailed {
        hash: AttachmentHash,
        failure: DownloadFailure,
    },
    /// The missing files of a `Check`.
    Checked(Result<Vec<AttachmentHash>, WireError>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DownloadFailure {
    /// None of the queries returns the hash. This says nothing about the file.
    Denied,
    NotUploaded,
    Retry(WireError),
}

/// Why a write may name a hash.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AttachmentProof {
    Content(Preimage),
    /// The query returns the hash.
    Query(AttachmentHash, QueryReference),
}

/// A query with its arguments, as in a subscription.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryReference {
    pub definition: DefinitionId,
    pub arguments: Bytes,
}

/// The input of the root of a file's tree. It follows from the file, and not from its hash.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Preimage {
    /// A whole file, whose tree has only a root.
    Leaf(Bytes),
    Children([ChainingValue; 2]),
}

impl Preimage {
    /// `bytes` is a whole file.
    pub fn from_content(bytes: &[u8]) -> Self {
        if bytes.len() <= blake3::CHUNK_LEN {
            return Self::Leaf(Bytes::copy_from_slice(bytes));
        }
        let offset = left_subtree_len(bytes.len() as u64);
        let (left, right) = bytes.split_at(offset as usize);
        Self::Children([hash_subtree(0, left), hash_subtree(offset, right)])
    }

    /// `digests` has the result of [`hash_chunk`] for each chunk. `None` unless there are several.
    pub fn from_digests(digests: &[ChainingValue]) -> Option<Self> {
        (digests.len() > 1).then(|| Self::Children(merge_children(digests)))
    }

    pub fn get_hash(&self) -> AttachmentHash {
        AttachmentHash(match self {
            Self::Leaf(bytes) => blake3::hash(bytes).into(),
            Self::Children([left, right]) => merge_subtrees_root(left, right, Mode::Hash).into(),
        })
    }
}

/// `digests` has at least two elements.
fn merge_children(digests: &[ChainingValue]) -> [ChainingValue; 2] {
    let (left, right) = digests.split_at(digests.len().next_power_of_two() / 2);
    [left, right].map(|side| match side {
        [digest] => *digest,
        _ => {
            let [left, right] = merge_children(side);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}

fn hash_subtree(offset: u64, bytes: &[u8]) -> ChainingValue {
    blake3::Hasher::new().set_input_offset(offset).update(bytes).finalize_non_root()
}

/// `bytes` has at most [`ATTACHMENT_CHUNK_SIZE`] elements.
pub fn hash_chunk(index: u32, bytes: &[u8]) -> ChainingValue {
    let offset = u64::from(index) * ATTACHMENT_CHUNK_SIZE as u64;
    if bytes.is_empty() { ChainingValue::default() } else { hash_subtree(offset, bytes) }
}

/// `size` is at most [`ATTACHMENT_SIZE_MAX`].
pub fn count_chunks(size: u64) -> u32 {
    size.div_ceil(ATTACHMENT_CHUNK_SIZE as u64).max(1) as u32
}

/// Whether the chunk at `index` of a file of `size` bytes has `byte_count` bytes.
pub fn is_chunk_size(size: u64, index: u32, byte_count: usize) -> bool {
    let rest = size.saturating_sub(u64::from(index) * ATTACHMENT_CHUNK_SIZE as u64);
    size <= ATTACHMENT_SIZE_MAX
        && index < count_chunks(size)
        && byte_count as u64 == rest.min(ATTACHMENT_CHUNK_SIZE as u64)
}

/// With it, each chunk is verified by itself, so no uploader can corrupt another's file. Only the
/// last chunk verifies `size`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    pub hash: AttachmentHash,
    pub size: u64,
    /// The result of [`hash_chunk`] for each chunk.
    pub digests: Vec<ChainingValue>,
}

impl Outline {
    pub fn is_consistent(&self) -> bool {
        self.size <= ATTACHMENT_SIZE_MAX
            && self.digests.len() == count_chunks(self.size) as usize
            && Preimage::from_digests(&self.digests)
                .is_none_or(|candidate| candidate.get_hash() == self.hash)
    }

    /// Requires [`Self::is_consistent`].
    pub fn has_chunk(&self, index: u32, bytes: &[u8]) -> bool {
        is_chunk_size(self.size, index, bytes.len())
            && match self.digests.len() {
                1 => blake3::hash(bytes) == self.hash.0,
                _ => hash_chunk(index, bytes) == self.digests[index as usize],
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK: usize = ATTACHMENT_CHUNK_SIZE;

    fn create_outline(content: &[u8]) -> Outline {
        let digests = (0..).zip(content.chunks(CHUNK)).map(|(index, item)| hash_chunk(index, item));
        let hash = AttachmentHash(blake3::hash(content).into());
        Outline { hash, size: content.len() as u64, digests: digests.collect() }
    }

    fn create_content(size: usize) -> Vec<u8> {
        (0..size).map(|index| (index % 251) as u8).collect()
    }

    #[test]
    fn a_preimage_gives_the_standard_hash_at_every_tree_shape() {
        let sizes = [0, 1, 1024, 1025, 5000, CHUNK, CHUNK + 1, 3 * CHUNK, 4 * CHUNK, 6 * CHUNK + 9];
        for content in sizes.map(create_content) {
            let outline = create_outline(&content);
            let preimage = Preimage::from_content(&content);
            assert_eq!(preimage.get_hash(), outline.hash, "{} bytes", content.len());
            let expected = (content.len() > CHUNK).then_some(preimage);
            assert_eq!(Preimage::from_digests(&outline.digests), expected);
        }
    }

    #[test]
    fn an_outline_accepts_only_the_chunks_of_its_file() {
        let content = create_content(3 * CHUNK + 7);
        let outline = create_outline(&content);
        assert!(outline.is_consistent());
        assert!(
            (0..).zip(content.chunks(CHUNK)).all(|(index, item)| outline.has_chunk(index, item))
        );
        assert!(!outline.has_chunk(1, &content[..CHUNK]));
        assert!(!outline.has_chunk(4, &[]));
        assert!(!Outline { digests: vec![[0; 32]; 4], ..outline.clone() }.is_consistent());

        // The children of the root are a consistent outline of a shorter file, which has no chunk.
        let digests = merge_children(&outline.digests).to_vec();
        let shorter = Outline { size: 2 * CHUNK as u64, digests, ..outline };
        assert!(shorter.is_consistent());
        assert!(
            (0..2).zip(content.chunks(CHUNK)).all(|(index, item)| !shorter.has_chunk(index, item))
        );
    }
}
