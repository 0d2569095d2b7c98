//! Finds a store's key, and encrypts its files in place with another one.
//!
//! The key file has two slots, which take records in turn. Each chunk is in a record, and synced,
//! before it overwrites its file. After a crash the newest intact record is written again.

use serde::{Deserialize, Serialize};

use super::cipher::SECTOR_SIZE;
use super::{DATABASE_INDEXES, ENCRYPTED_SUFFIXES, EncryptionKey, KEY_SUFFIX};
use crate::Error;

const MAGIC: &[u8] = b"SQLite format 3\0";
/// A slot's record has a page of its own, so damage to one leaves the other.
const RECORD_SIZE: usize = 4096;
/// With it the key file stays below 1 MB, the least quota that Chromium grants a file.
const CHUNK_SIZE: usize = if cfg!(test) { 2 * SECTOR_SIZE } else { 448 << 10 };

/// The files of a store that no connection has open, each named by its suffix to the store's path.
pub trait StoreFiles {
    /// Returns the number of bytes read. A missing file is empty.
    fn read_at(&mut self, suffix: &str, bytes: &mut [u8], offset: u64) -> Result<usize, Error>;

    /// Creates the file if it is missing, and returns after the fsync.
    fn write_durably(&mut self, suffix: &str, bytes: &[u8], offset: u64) -> Result<(), Error>;

    fn truncate_file(&mut self, suffix: &str, size: u64) -> Result<(), Error>;
}

type KeyId = [u8; 32];

/// What precedes `offset` of the file `file_index` has the key `target_id`. What follows the chunk
/// there has `source_id`, where `None` is plaintext. The ids are equal when no change is in progress.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Record {
    sequence: u64,
    source_id: Option<KeyId>,
    target_id: KeyId,
    file_index: usize,
    offset: u64,
    chunk_size: usize,
}

impl Record {
    fn is_finished(&self) -> bool {
        self.source_id == Some(self.target_id)
    }
}

fn get_record_offset(slot: u64) -> u64 {
    slot * RECORD_SIZE as u64
}

fn get_chunk_offset(slot: u64) -> u64 {
    get_record_offset(2) + slot * CHUNK_SIZE as u64
}

fn hash_slot(page: &[u8], chunk: &[u8]) -> [u8; 32] {
    blake3::Hasher::new().update(page).update(chunk).finalize().into()
}

/// The record and its chunk, unless the slot is empty, torn or damaged.
fn load_slot(files: &mut impl StoreFiles, slot: u64) -> Result<Option<(Record, Vec<u8>)>, Error> {
    let mut page = [0; RECORD_SIZE];
    files.read_at(KEY_SUFFIX, &mut page, get_record_offset(slot))?;
    let (checksum, content) = page.split_at(32);
    let Ok(record) = postcard::from_bytes::<Record>(content) else { return Ok(None) };
    let mut chunk = vec![0; record.chunk_size.min(CHUNK_SIZE)];
    files.read_at(KEY_SUFFIX, &mut chunk, get_chunk_offset(slot))?;
    Ok((hash_slot(content, &chunk) == checksum).then_some((record, chunk)))
}

/// Advances the sequence number of `record`, and replaces the older slot.
fn save_slot(files: &mut impl StoreFiles, record: &mut Record, chunk: &[u8]) -> Result<(), Error> {
    (record.sequence, record.chunk_size) = (record.sequence + 1, chunk.len());
    let (mut page, slot) = ([0; RECORD_SIZE], record.sequence % 2);
    let (checksum, content) = page.split_at_mut(32);
    postcard::to_slice(record, content).expect("a record has fewer than 100 bytes");
    checksum.copy_from_slice(&hash_slot(content, chunk));
    if !chunk.is_empty() {
        files.write_durably(KEY_SUFFIX, chunk, get_chunk_offset(slot))?;
    }
    files.write_durably(KEY_SUFFIX, &page, get_record_offset(slot))
}

/// Makes `key` the key of the store, which may be new, plain, or encrypted with `previous_key`.
/// Without `key`, it only checks that the store is plain.
///
/// It fails with [`Error::WrongEncryptionKey`] before it has changed anything.
pub fn convert_store(
    files: &mut impl StoreFiles,
    key: Option<&EncryptionKey>,
    previous_key: Option<&EncryptionKey>,
) -> Result<(), Error> {
    if key.is_none() && previous_key.is_some() {
        return Err(Error::InvalidOption(
            "a previous encryption key needs an encryption key".into(),
        ));
    }
    if key.is_none() && files.read_at(KEY_SUFFIX, &mut [0], 0)? == 0 {
        return Ok(());
    }
    let keys: Vec<_> = key.into_iter().chain(previous_key).collect();
    let find_key = |id: Option<KeyId>| {
        id.map(|id| keys.iter().copied().find(|key| key.id == id).ok_or(Error::WrongEncryptionKey))
            .transpose()
    };
    let slots = [load_slot(files, 0)?, load_slot(files, 1)?];
    let is_saved = |id| {
        (slots.iter()).all(|slot| {
            slot.as_ref()
                .is_some_and(|(candidate, _)| candidate.is_finished() && candidate.target_id == id)
        })
    };
    let newest = slots.iter().flatten().max_by_key(|(record, _)| record.sequence);
    let mut record = newest.map(|(record, _)| record.clone()).unwrap_or_default();
    let stored_id = match newest {
        _ if is_store_empty(files)? => key.map(|key| key.id),
        Some((_, chunk)) if !record.is_finished() => {
            let (source, target) = (find_key(record.source_id)?, find_key(Some(record.target_id))?);
            let suffix = ENCRYPTED_SUFFIXES[record.file_index];
            files.write_durably(suffix, chunk, record.offset)?;
            record.offset += chunk.len() as u64;
            let target = target.expect("its id is not None");
            convert_chunks(files, &mut record, source, target)?;
            Some(record.target_id)
        }
        _ => identify_key(files, &keys, newest.map(|(record, _)| record.target_id))?,
    };
    let source = find_key(stored_id)?;
    // A failed attempt to encrypt the store may have left the file.
    let Some(key) = key else { return files.truncate_file(KEY_SUFFIX, 0) };
    if stored_id != Some(key.id) {
        // The conversion then needs no further space, so a full disk leaves the store as it was.
        files.write_durably(KEY_SUFFIX, &vec![0; 2 * CHUNK_SIZE], get_chunk_offset(0))?;
        record = Record {
            sequence: record.sequence,
            source_id: stored_id,
            target_id: key.id,
            ..Record::default()
        };
        return convert_chunks(files, &mut record, source, key);
    }
    if is_saved(key.id) { Ok(()) } else { finish_conversion(files, &mut record, key) }
}

fn finish_conversion(
    files: &mut impl StoreFiles,
    record: &mut Record,
    key: &EncryptionKey,
) -> Result<(), Error> {
    (record.source_id, record.target_id) = (Some(key.id), key.id);
    (0..2).try_for_each(|_| save_slot(files, record, &[]))?;
    files.truncate_file(KEY_SUFFIX, get_chunk_offset(0))
}

fn is_store_empty(files: &mut impl StoreFiles) -> Result<bool, Error> {
    for file_index in DATABASE_INDEXES {
        if files.read_at(ENCRYPTED_SUFFIXES[file_index], &mut [0], 0)? > 0 {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The id of the store's key, or `None` if it is plain. The queue's header decides, because the key
/// file can be lost, or be left from another store. If that is damaged, the other evidence does.
fn identify_key(
    files: &mut impl StoreFiles,
    keys: &[&EncryptionKey],
    recorded_id: Option<KeyId>,
) -> Result<Option<KeyId>, Error> {
    for file_index in DATABASE_INDEXES {
        let mut header = [0; MAGIC.len()];
        files.read_at(ENCRYPTED_SUFFIXES[file_index], &mut header, 0)?;
        if header == MAGIC {
            return Ok(None);
        }
        let decrypts_header = |key: &&&EncryptionKey| {
            let mut plaintext = header;
            key.create_cipher(file_index).decrypt_sectors(&mut plaintext, 0);
            plaintext == MAGIC
        };
        if let Some(id) = keys.iter().find(decrypts_header).map(|key| key.id).or(recorded_id) {
            return Ok(Some(id));
        }
    }
    Err(Error::WrongEncryptionKey)
}

/// Converts everything from the position of `record` on.
fn convert_chunks(
    files: &mut impl StoreFiles,
    record: &mut Record,
    source: Option<&EncryptionKey>,
    target: &EncryptionKey,
) -> Result<(), Error> {
    let mut buffer = vec![0; CHUNK_SIZE];
    while let Some(suffix) = ENCRYPTED_SUFFIXES.get(record.file_index) {
        let count = files.read_at(suffix, &mut buffer, record.offset)?;
        if count == 0 {
            (record.file_index, record.offset) = (record.file_index + 1, 0);
            continue;
        }
        let chunk = &mut buffer[..count.next_multiple_of(SECTOR_SIZE)];
        chunk[count..].fill(0);
        if let Some(source) = source {
            source.create_cipher(record.file_index).decrypt_sectors(chunk, record.offset);
        }
        target.create_cipher(record.file_index).encrypt_sectors(chunk, record.offset);
        save_slot(files, record, chunk)?;
        files.write_durably(suffix, chunk, record.offset)?;
        record.offset += chunk.len() as u64;
    }
    finish_conversion(files, record, target)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// The write after `write_count_max` others is torn, and all later ones fail.
    #[derive(Clone)]
    struct MemoryFiles {
        contents: BTreeMap<String, Vec<u8>>,
        write_count_max: Option<usize>,
        torn_size: usize,
    }

    impl StoreFiles for MemoryFiles {
        fn read_at(&mut self, suffix: &str, bytes: &mut [u8], offset: u64) -> Result<usize, Error> {
            let content =
                self.contents.get(suffix).and_then(|content| content.get(offset as usize..));
            Ok(std::io::Read::read(&mut content.unwrap_or_default(), bytes).unwrap())
        }

        fn write_durably(&mut self, suffix: &str, bytes: &[u8], offset: u64) -> Result<(), Error> {
            let is_torn = self.write_count_max == Some(0);
            self.write_count_max = self.write_count_max.map(|count| count.saturating_sub(1));
            let bytes = if is_torn { &bytes[..bytes.len().min(self.torn_size)] } else { bytes };
            let content = self.contents.entry(suffix.into()).or_default();
            let end = offset as usize + bytes.len();
            content.resize(content.len().max(end), 0);
            content[offset as usize..end].copy_from_slice(bytes);
            if is_torn { Err(Error::Closed) } else { Ok(()) }
        }

        fn truncate_file(&mut self, suffix: &str, size: u64) -> Result<(), Error> {
            self.contents.entry(suffix.into()).or_default().truncate(size as usize);
            Ok(())
        }
    }

    fn create_key(byte: u8) -> EncryptionKey {
        EncryptionKey::from_bytes(&[byte; 32]).unwrap()
    }

    fn create_store(key: Option<&EncryptionKey>) -> MemoryFiles {
        let contents =
            [("", 2560), ("-confirmed", 1024), ("-confirmed-wal", 1100)].map(|(suffix, size)| {
                (suffix.into(), MAGIC.iter().copied().cycle().take(size).collect())
            });
        let mut files =
            MemoryFiles { contents: contents.into(), write_count_max: None, torn_size: 0 };
        convert_store(&mut files, key, None).unwrap();
        files
    }

    /// Returns `None` if the conversion has fewer writes.
    fn interrupt_conversion(
        files: &MemoryFiles,
        (write_count, torn_size): (usize, usize),
        (key, previous_key): (&EncryptionKey, Option<&EncryptionKey>),
    ) -> Option<MemoryFiles> {
        let mut files =
            MemoryFiles { write_count_max: Some(write_count), torn_size, ..files.clone() };
        assert_eq!(convert_store(&mut files, Some(key), previous_key).err()?, Error::Closed);
        Some(MemoryFiles { write_count_max: None, ..files })
    }

    #[test]
    fn a_conversion_survives_two_crashes_at_any_writes() {
        let (old_key, new_key) = (create_key(1), create_key(2));
        let mut expected = create_store(Some(&new_key));
        expected.contents.remove(KEY_SUFFIX);
        for (previous_key, torn_size) in [None, Some(&old_key)]
            .into_iter()
            .flat_map(|key| [0, 40, 512, usize::MAX].map(|size| (key, size)))
        {
            let list_crashes = |files: MemoryFiles| {
                let keys = (&new_key, previous_key);
                (0..).map_while(move |count| interrupt_conversion(&files, (count, torn_size), keys))
            };
            let once: Vec<_> = list_crashes(create_store(previous_key)).collect();
            assert!(once.len() > 15);
            for mut files in once.clone().into_iter().flat_map(list_crashes).chain(once) {
                convert_store(&mut files, Some(&new_key), previous_key).unwrap();
                convert_store(&mut files, Some(&new_key), None).unwrap();
                files.contents.remove(KEY_SUFFIX);
                assert!(files.contents == expected.contents);
            }
        }
    }

    #[test]
    fn a_wrong_key_changes_nothing() {
        let (old_key, new_key, wrong_key) = (create_key(1), create_key(2), create_key(3));
        let stable = create_store(Some(&old_key));
        let interrupted =
            interrupt_conversion(&stable, (6, 0), (&new_key, Some(&old_key))).unwrap();
        for original in [stable, interrupted] {
            for key in [None, Some(&new_key), Some(&wrong_key)] {
                let mut files = original.clone();
                assert_eq!(convert_store(&mut files, key, None), Err(Error::WrongEncryptionKey));
                assert!(files.contents == original.contents);
            }
        }
    }

    #[test]
    fn the_key_is_recognized_without_the_key_file_or_the_header() {
        let (key, wrong_key) = (create_key(1), create_key(2));
        for suffixes in [&[KEY_SUFFIX][..], &[""], &[KEY_SUFFIX, ""], &["", "-confirmed"]] {
            let mut files = create_store(Some(&key));
            suffixes.iter().for_each(|suffix| files.contents.get_mut(*suffix).unwrap().fill(7));
            let expected = files.contents["-confirmed-wal"].clone();
            let result = convert_store(&mut files, Some(&wrong_key), None);
            assert_eq!(result, Err(Error::WrongEncryptionKey));
            convert_store(&mut files, Some(&key), None).unwrap();
            assert_eq!(files.contents["-confirmed-wal"], expected);
        }
    }
}
