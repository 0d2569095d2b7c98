//! The file that holds a set's base: the compressed chunks, their index, and a trailer with the
//! index's length and checksum.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use muster_protocol::{
    ChunkInfo, Digest, append_entry, compress_items, get_chunk_hash, is_chunk_boundary,
};
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempPath};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::SetError;

/// Seeds every checksum, so a file of another format version reads as corrupt and is rebuilt.
pub(crate) const FORMAT_VERSION: u64 = 1;
const TRAILER_SIZE: u64 = 16;

/// An immutable base. It stays readable after its file has been replaced or deleted.
pub(crate) struct Pack {
    file: File,
    pub index: PackIndex,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PackIndex {
    pub digest: Digest,
    pub chunks: Vec<ChunkInfo>,
    /// The size of the entries before compression.
    pub entry_byte_count: u64,
    locations: Vec<ChunkLocation>,
}

#[derive(Serialize, Deserialize)]
struct ChunkLocation {
    offset: u64,
    length: u32,
    checksum: u64,
}

impl Pack {
    pub fn open(path: &Path) -> Result<Self, SetError> {
        let file = File::open(path)?;
        let truncated = || SetError::Corrupt(format!("{} is truncated", path.display()));
        let index_end = file.metadata()?.len().checked_sub(TRAILER_SIZE).ok_or_else(truncated)?;
        let mut trailer = [[0; 8]; 2];
        file.read_exact_at(trailer.as_flattened_mut(), index_end)?;
        let [length, checksum] = trailer.map(u64::from_le_bytes);
        let offset = index_end.checked_sub(length).ok_or_else(truncated)?;
        let index =
            postcard::from_bytes(&read_verified(&file, offset, length as usize, checksum)?)?;
        Ok(Self { file, index })
    }

    pub fn read_chunk(&self, index: usize) -> Result<Bytes, SetError> {
        let ChunkLocation { offset, length, checksum } = self.index.locations[index];
        Ok(read_verified(&self.file, offset, length as usize, checksum)?.into())
    }
}

fn read_verified(
    file: &File,
    offset: u64,
    length: usize,
    checksum: u64,
) -> Result<Vec<u8>, SetError> {
    let mut bytes = vec![0; length];
    file.read_exact_at(&mut bytes, offset)?;
    if xxh3_64_with_seed(&bytes, FORMAT_VERSION) != checksum {
        return Err(SetError::Corrupt(format!(
            "the {length} bytes at {offset} fail their checksum"
        )));
    }
    Ok(bytes)
}

/// Writes a pack to a temporary file, holding one chunk in memory.
pub(crate) struct PackWriter {
    output: BufWriter<NamedTempFile>,
    index: PackIndex,
    file_size: u64,
    last_key: Vec<u8>,
    items: Vec<u8>,
    chunk_digest: Digest,
    chunk_row_count: u32,
}

impl PackWriter {
    pub fn create(directory: &Path) -> Result<Self, SetError> {
        Ok(Self {
            output: BufWriter::with_capacity(1 << 20, NamedTempFile::new_in(directory)?),
            index: PackIndex {
                digest: Digest::new(true),
                chunks: Vec::new(),
                entry_byte_count: 0,
                locations: Vec::new(),
            },
            file_size: 0,
            last_key: Vec::new(),
            items: Vec::new(),
            chunk_digest: Digest::new(false),
            chunk_row_count: 0,
        })
    }

    pub fn get_file_size(&self) -> u64 {
        self.file_size
    }

    pub fn add_entry(&mut self, set_key: &[u8], entry: &[u8]) -> Result<(), SetError> {
        if self.extend_chunk(set_key, entry)? { self.end_chunk(None) } else { Ok(()) }
    }

    /// Returns whether the caller must end the chunk.
    pub fn extend_chunk(&mut self, set_key: &[u8], entry: &[u8]) -> Result<bool, SetError> {
        if set_key <= self.last_key.as_slice() {
            return Err(SetError::Query("the rows are not in primary key order".into()));
        }
        set_key.clone_into(&mut self.last_key);
        append_entry(entry, &mut self.items);
        self.chunk_digest.add_entry(entry);
        self.chunk_row_count += 1;
        self.index.entry_byte_count += entry.len() as u64;
        Ok(is_chunk_boundary(set_key, entry, self.items.len()))
    }

    /// The chunk that is not ended yet, and its items, unless it is empty.
    pub fn get_open_chunk(&self) -> Option<(ChunkInfo, &[u8])> {
        let info = ChunkInfo {
            last_key: Bytes::copy_from_slice(&self.last_key),
            hash: get_chunk_hash(self.chunk_digest),
            row_count: self.chunk_row_count,
        };
        (info.row_count > 0).then_some((info, &self.items))
    }

    /// The caller moves the file into place, or drops the path to delete it.
    pub fn finish(mut self) -> Result<(Pack, TempPath), SetError> {
        self.end_chunk(None)?;
        let index = postcard::to_allocvec(&self.index)?;
        self.output.write_all(&index)?;
        let trailer = [index.len() as u64, xxh3_64_with_seed(&index, FORMAT_VERSION)];
        self.output.write_all(trailer.map(u64::to_le_bytes).as_flattened())?;
        let (file, path) =
            self.output.into_inner().map_err(|error| error.into_error())?.into_parts();
        Ok((Pack { file, index: self.index }, path))
    }

    /// `compressed` is computed unless the caller has it.
    pub fn end_chunk(&mut self, compressed: Option<Bytes>) -> Result<(), SetError> {
        let Some((info, items)) = self.get_open_chunk() else { return Ok(()) };
        let compressed = compressed.unwrap_or_else(|| compress_items(items));
        self.items.clear();
        self.output.write_all(&compressed)?;
        self.index.locations.push(ChunkLocation {
            offset: self.file_size,
            length: compressed.len() as u32,
            checksum: xxh3_64_with_seed(&compressed, FORMAT_VERSION),
        });
        self.file_size += compressed.len() as u64;
        let digest = std::mem::replace(&mut self.chunk_digest, Digest::new(false));
        self.index.digest.add_digest(digest);
        self.index.chunks.push(info);
        self.chunk_row_count = 0;
        Ok(())
    }
}
