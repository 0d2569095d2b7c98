//! A set's base and log as immutable blobs in a store that the nodes of a shard share.
//!
//! Each blob is named by a hash of its content. A manifest, which the database holds, names the
//! base's index and the log's segments, and the index names the parts. So every byte that a node
//! reads is checked against the database's own record, whatever has happened to the store.

mod writer;

use std::path::Path;
use std::sync::Arc;

use muster_protocol::{Digest, decompress_items};
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempPath};

pub use self::writer::SnapshotWriter;
use crate::SetError;
use crate::blobs::{BlobStore, hash_content, read_named_blob};
use crate::log::Log;
use crate::pack::{Download, Pack, PackIndex};

/// Identifies the content of a set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SetVersion {
    pub digest: Digest,
    pub row_count: u64,
    /// It changes with every DDL statement that can change rows without writing them.
    pub table_version: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotManifest {
    pub version: SetVersion,
    /// `None` if the store had no room or failed. A node that has the version itself needs no files.
    pub files: Option<SnapshotFiles>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotFiles {
    pub(crate) index: String,
    /// Consecutive runs of the log.
    segments: Vec<String>,
    /// The size of all blobs.
    pub byte_count: u64,
}

impl SetVersion {
    /// A hash that identifies this version among those of all sets.
    pub fn get_id(&self, storage_id: [u8; 16]) -> [u8; 16] {
        let mut bytes = storage_id.to_vec();
        muster_protocol::append_item(self, &mut bytes);
        hash_content(&bytes)
    }
}

impl SnapshotManifest {
    /// Its postcard encoding, followed by a hash of that and `storage_id`.
    pub fn encode(&self, storage_id: [u8; 16]) -> Vec<u8> {
        let mut bytes = Vec::new();
        muster_protocol::append_item(self, &mut bytes);
        bytes.extend(hash_content(&[&bytes[..], &storage_id].concat()));
        bytes
    }

    /// `None` if `bytes` are damaged or belong to another set.
    pub fn decode(bytes: &[u8], storage_id: [u8; 16]) -> Option<Self> {
        postcard::from_bytes(bytes)
            .ok()
            .filter(|candidate: &Self| candidate.encode(storage_id) == bytes)
    }
}

impl SnapshotFiles {
    /// Reads the index and the log. The pack fetches its chunks when they are first read, from
    /// `previous` if that has them.
    pub(crate) fn open(
        &self,
        blobs: Arc<dyn BlobStore>,
        previous: Option<Arc<Pack>>,
        temporary_directory: &Path,
    ) -> Result<((Pack, TempPath), Log), SetError> {
        let index: PackIndex = postcard::from_bytes(&read_named_blob(&*blobs, &self.index)?)?;
        let mut log: Option<Log> = None;
        for name in &self.segments {
            let bytes = decompress_items(&read_named_blob(&*blobs, name)?)?;
            match &mut log {
                Some(log) => log.decode_records(&bytes),
                None => log = Log::decode_file(&bytes),
            }
        }
        let log = log.ok_or_else(|| SetError::Corrupt("the snapshot has no log".into()))?;
        let (file, path) = NamedTempFile::new_in(temporary_directory)?.into_parts();
        let download = Some(Download::new(&index, self.index.clone(), blobs, previous));
        let pack = Pack { file, index, download };
        // The disk budget counts the file at its final size.
        pack.file.set_len(pack.get_chunk_byte_count())?;
        Ok(((pack, path), log))
    }
}
