//! Finds a store's key, and encrypts its files in place with another one.
//!
//! The key file has two slots, which take records in turn. Each chunk is in a record, and synced,
//! before it overwrites its file. After a crash the newest intact record is written again.
//! It has hashes of the next chunk's sectors, so that damage to a newer record converts none twice.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::cipher::SECTOR_SIZE;
use super::{DATABASE_INDEXES, ENCRYPTED_SUFFIXES, EncryptionKey, KEY_SUFFIX};
use crate::Error;

const MAGIC: &[u8] = b"SQLite format 3\0";
/// A slot's record has a page of its own, so damage to one leaves the other.
const RECORD_SIZE: usize = 4096;
const HASH_SIZE: usize = 32;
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
    /// `None` also in a record of release 0.4.0, which is followed by zeros.
    next_chunk: Option<SectorHashes>,
}

/// Identifies the sectors of a chunk before its conversion.
#[derive(Clone, Serialize, Deserialize)]
struct SectorHashes {
    file_index: usize,
    offset: u64,
    hashes: Vec<[u8; 4]>,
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

/// A record that is neither torn nor damaged.
struct Slot {
    record: Record,
    /// `None` if it is torn or damaged.
    chunk: Option<Vec<u8>>,
}

/// A page has the hash of its rest and of the chunk, the record, and the hash of the record's part alone.
/// Release 0.4.0 wrote no such last hash.
fn load_slot(files: &mut impl StoreFiles, slot: u64) -> Result<Option<Slot>, Error> {
    let mut page = [0; RECORD_SIZE];
    files.read_at(KEY_SUFFIX, &mut page, get_record_offset(slot))?;
    let (checksum, content) = page.split_at(HASH_SIZE);
    let Ok(record) = postcard::from_bytes::<Record>(content) else { return Ok(None) };
    let mut chunk = vec![0; record.chunk_size.min(CHUNK_SIZE)];
    files.read_at(KEY_SUFFIX, &mut chunk, get_chunk_offset(slot))?;
    let chunk = (hash_slot(content, &chunk) == checksum).then_some(chunk);
    let (encoded, record_checksum) = content.split_at(content.len() - HASH_SIZE);
    let is_intact = chunk.is_some() || hash_slot(encoded, &[]) == record_checksum;
    Ok(is_intact.then_some(Slot { record, chunk }))
}

/// Advances the sequence number of `record`, and replaces the older slot.
fn save_slot(files: &mut impl StoreFiles, record: &mut Record, chunk: &[u8]) -> Result<(), Error> {
    (record.sequence, record.chunk_size) = (record.sequence + 1, chunk.len());
    let (mut page, slot) = ([0; RECORD_SIZE], record.sequence % 2);
    let (checksum, content) = page.split_at_mut(HASH_SIZE);
    let (encoded, record_checksum) = content.split_at_mut(RECORD_SIZE - 2 * HASH_SIZE);
    postcard::to_slice(record, encoded).expect("a record has fewer than 3,800 bytes");
    record_checksum.copy_from_slice(&hash_slot(encoded, &[]));
    checksum.copy_from_slice(&hash_slot(content, chunk));
    if !chunk.is_empty() {
        files.write_durably(KEY_SUFFIX, chunk, get_chunk_offset(slot))?;
    }
    files.write_durably(KEY_SUFFIX, &page, get_record_offset(slot))
}

fn load_slots(files: &mut impl StoreFiles) -> Result<Vec<Slot>, Error> {
    Ok([load_slot(files, 0)?, load_slot(files, 1)?].into_iter().flatten().collect())
}

/// A slot whose chunk is lost is the last resort: its chunk is in its file if it is the only slot.
fn find_newest_slot(slots: &[Slot]) -> Option<&Slot> {
    slots.iter().max_by_key(|slot| (slot.chunk.is_some(), slot.record.sequence))
}

/// The key that the store has: `key`, `previous_key`, or none. An empty store has `key`. It finishes an
/// interrupted conversion, and starts none.
///
/// It fails with [`Error::WrongEncryptionKey`] before it has changed anything.
pub fn find_store_key<'a>(
    files: &mut impl StoreFiles,
    key: Option<&'a EncryptionKey>,
    previous_key: Option<&'a EncryptionKey>,
) -> Result<Option<&'a EncryptionKey>, Error> {
    if key.is_none() && previous_key.is_some() {
        return Err(Error::InvalidOption(
            "a previous encryption key needs an encryption key".into(),
        ));
    }
    if key.is_none() && files.read_at(KEY_SUFFIX, &mut [0], 0)? == 0 || is_store_empty(files)? {
        return Ok(key);
    }
    let keys: Vec<_> = key.into_iter().chain(previous_key).collect();
    let find_key = |id: Option<KeyId>| {
        id.map(|id| keys.iter().copied().find(|key| key.id == id).ok_or(Error::WrongEncryptionKey))
            .transpose()
    };
    match find_newest_slot(&load_slots(files)?) {
        Some(Slot { record, chunk }) if !record.is_finished() => {
            let (source, target) = (find_key(record.source_id)?, find_key(Some(record.target_id))?);
            if let Some(chunk) = chunk {
                files.write_durably(ENCRYPTED_SUFFIXES[record.file_index], chunk, record.offset)?;
            }
            let offset = record.offset + record.chunk_size as u64;
            let record = Record { offset, ..record.clone() };
            convert_chunks(files, record, source, target.expect("its id is not None"))?;
            Ok(target)
        }
        newest => find_key(identify_key(files, &keys, newest.map(|slot| slot.record.target_id))?),
    }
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
    let source = find_store_key(files, key, previous_key)?;
    let Some(key) = key else {
        // A failed attempt to encrypt the store may have left the file.
        let has_key_file = files.read_at(KEY_SUFFIX, &mut [0], 0)? > 0;
        return if has_key_file { files.truncate_file(KEY_SUFFIX, 0) } else { Ok(()) };
    };
    let slots = load_slots(files)?;
    let sequence = find_newest_slot(&slots).map_or(0, |slot| slot.record.sequence);
    let source_id = source.map(|source| source.id);
    let record = Record { sequence, source_id, target_id: key.id, ..Record::default() };
    if !record.is_finished() {
        // The conversion then needs no further space, so a full disk leaves the store as it was.
        files.write_durably(KEY_SUFFIX, &vec![0; 2 * CHUNK_SIZE], get_chunk_offset(0))?;
        // The first chunk needs an earlier record too.
        let next_chunk = read_chunk(files, 0, 0)?.as_ref().map(Chunk::hash_sectors);
        let mut record = Record { next_chunk, ..record };
        save_slot(files, &mut record, &[])?;
        return convert_chunks(files, record, source, key);
    }
    let is_saved = |slot: &&Slot| slot.record.is_finished() && slot.record.target_id == key.id;
    if slots.iter().filter(is_saved).count() == 2 {
        return Ok(());
    }
    finish_conversion(files, sequence, key)
}

fn finish_conversion(
    files: &mut impl StoreFiles,
    sequence: u64,
    key: &EncryptionKey,
) -> Result<(), Error> {
    let mut record =
        Record { sequence, source_id: Some(key.id), target_id: key.id, ..Record::default() };
    (0..2).try_for_each(|_| save_slot(files, &mut record, &[]))?;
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

/// Whole sectors of one file.
struct Chunk {
    file_index: usize,
    offset: u64,
    bytes: Vec<u8>,
}

impl Chunk {
    fn hash_sectors(&self) -> SectorHashes {
        let hash_sector = |sector| (xxh3_64(sector) as u32).to_le_bytes();
        let hashes = self.bytes.chunks(SECTOR_SIZE).map(hash_sector).collect();
        SectorHashes { file_index: self.file_index, offset: self.offset, hashes }
    }
}

/// The first chunk from `offset` of the file `file_index` on, which may be in a later file.
fn read_chunk(
    files: &mut impl StoreFiles,
    mut file_index: usize,
    mut offset: u64,
) -> Result<Option<Chunk>, Error> {
    let mut bytes = vec![0; CHUNK_SIZE];
    while let Some(suffix) = ENCRYPTED_SUFFIXES.get(file_index) {
        let count = files.read_at(suffix, &mut bytes, offset)?;
        if count > 0 {
            bytes.truncate(count);
            bytes.resize(count.next_multiple_of(SECTOR_SIZE), 0);
            return Ok(Some(Chunk { file_index, offset, bytes }));
        }
        (file_index, offset) = (file_index + 1, 0);
    }
    Ok(None)
}

/// Converts everything from the position of `record` on.
fn convert_chunks(
    files: &mut impl StoreFiles,
    mut record: Record,
    source: Option<&EncryptionKey>,
    target: &EncryptionKey,
) -> Result<(), Error> {
    let mut next = read_chunk(files, record.file_index, record.offset)?;
    while let Some(chunk) = next {
        let actual = chunk.hash_sectors();
        let Chunk { file_index, offset, mut bytes } = chunk;
        let expected = (record.next_chunk.as_ref())
            .filter(|expected| (expected.file_index, expected.offset) == (file_index, offset));
        for (index, sector) in bytes.chunks_mut(SECTOR_SIZE).enumerate() {
            let expected_hash = expected.and_then(|expected| expected.hashes.get(index));
            // A sector that has changed was converted under a record that is lost.
            if expected_hash.is_none_or(|hash| *hash == actual.hashes[index]) {
                let sector_offset = offset + (index * SECTOR_SIZE) as u64;
                if let Some(source) = source {
                    source.create_cipher(file_index).decrypt_sectors(sector, sector_offset);
                }
                target.create_cipher(file_index).encrypt_sectors(sector, sector_offset);
            }
        }
        next = read_chunk(files, file_index, offset + bytes.len() as u64)?;
        let next_chunk = next.as_ref().map(Chunk::hash_sectors);
        record = Record { file_index, offset, next_chunk, ..record };
        save_slot(files, &mut record, &bytes)?;
        files.write_durably(ENCRYPTED_SUFFIXES[file_index], &bytes, offset)?;
    }
    finish_conversion(files, record.sequence, target)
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
    fn a_conversion_survives_a_crash_and_any_damaged_part_of_the_key_file() {
        let (old_key, new_key) = (create_key(1), create_key(2));
        let mut expected = create_store(Some(&new_key));
        expected.contents.remove(KEY_SUFFIX);
        let offsets = [0, 1].map(|slot| [get_record_offset(slot) + 40, get_chunk_offset(slot)]);
        for (previous_key, torn_size) in [None, Some(&old_key)]
            .into_iter()
            .flat_map(|key| [0, 512, usize::MAX].map(|size| (key, size)))
        {
            let (original, keys) = (create_store(previous_key), (&new_key, previous_key));
            let crash = |count| interrupt_conversion(&original, (count, torn_size), keys);
            for (write_count, crashed) in (0..).map_while(crash).enumerate() {
                let has_torn_record =
                    |slot| load_slot(&mut crashed.clone(), slot).unwrap().is_none();
                for (slot, offset) in (0..2).flat_map(|slot| offsets[slot].map(|at| (slot, at))) {
                    // That would leave no record at all.
                    if offset < get_chunk_offset(0) && has_torn_record(1 - slot as u64) {
                        continue;
                    }
                    let mut files = crashed.clone();
                    let key_file = files.contents.get_mut(KEY_SUFFIX).unwrap();
                    key_file.iter_mut().skip(offset as usize).take(1).for_each(|byte| *byte ^= 1);
                    convert_store(&mut files, Some(&new_key), previous_key).unwrap();
                    files.contents.remove(KEY_SUFFIX);
                    assert!(
                        files.contents == expected.contents,
                        "{write_count} {torn_size} {offset}"
                    );
                }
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
