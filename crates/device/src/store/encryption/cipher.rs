//! XTS-AES-256 over the sectors of a file.

use std::sync::Arc;

use aes::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};
use aes::{Aes256, Block};

use crate::Error;

/// No disk has smaller sectors, so a torn write leaves each one either old or new.
pub(super) const SECTOR_SIZE: usize = 512;
const BLOCK_SIZE: usize = 16;
/// The sectors that go through AES in one call.
const BATCH_SECTOR_COUNT: usize = 8;

struct XtsKeys {
    data: Aes256,
    tweak: Aes256,
}

/// 32 bytes from a secure random source.
#[derive(Clone)]
pub struct EncryptionKey {
    /// It identifies the key, and does not reveal it.
    pub(super) id: [u8; 32],
    cipher: Arc<XtsKeys>,
}

impl EncryptionKey {
    /// It refuses another length, and 32 zeros, which are a buffer that was never filled.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        if bytes.len() != 32 || bytes == [0; 32] {
            let actual = if bytes.len() == 32 { "zeros" } else { "bytes" };
            let message =
                format!("an encryption key must be 32 random bytes, not {} {actual}", bytes.len());
            return Err(Error::InvalidOption(message));
        }
        let create_aes = |context| Aes256::new(&blake3::derive_key(context, bytes).into());
        let cipher = XtsKeys {
            data: create_aes("Muster store data 1"),
            tweak: create_aes("Muster store tweak 1"),
        };
        Ok(Self {
            id: blake3::derive_key("Muster store key id 1", bytes),
            cipher: Arc::new(cipher),
        })
    }

    /// `file_index` is that in [`super::ENCRYPTED_SUFFIXES`].
    pub fn create_cipher(&self, file_index: usize) -> FileCipher {
        FileCipher { cipher: self.cipher.clone(), file_index: file_index as u64 }
    }
}

impl PartialEq for EncryptionKey {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl std::fmt::Debug for EncryptionKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("EncryptionKey")
    }
}

/// A file as it is on the disk.
pub trait RandomAccess {
    type Error;

    /// Returns the number of bytes read, which is smaller than `bytes` only at the end of the file.
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<usize, Self::Error>;

    fn write_at(&self, bytes: &[u8], offset: u64) -> Result<(), Self::Error>;
}

/// Reads and writes the plaintext of one file. A write pads the file with zeros to a whole sector,
/// and a gap that it leaves has arbitrary bytes. SQLite's formats allow both.
pub struct FileCipher {
    cipher: Arc<XtsKeys>,
    file_index: u64,
}

impl FileCipher {
    /// The size to which a file is truncated in place of `size`.
    pub fn round_size(size: u64) -> u64 {
        size.next_multiple_of(SECTOR_SIZE as u64)
    }

    /// Like [`RandomAccess::read_at`], and fills the rest of `bytes` with zeros.
    pub fn read_at<F: RandomAccess>(
        &self,
        file: &F,
        bytes: &mut [u8],
        offset: u64,
    ) -> Result<usize, F::Error> {
        let skipped_size = (offset % SECTOR_SIZE as u64) as usize;
        if skipped_size == 0 && bytes.len().is_multiple_of(SECTOR_SIZE) {
            return self.read_sectors(file, bytes, offset);
        }
        let mut sectors = vec![0; (skipped_size + bytes.len()).next_multiple_of(SECTOR_SIZE)];
        let count = self.read_sectors(file, &mut sectors, offset - skipped_size as u64)?;
        bytes.copy_from_slice(&sectors[skipped_size..][..bytes.len()]);
        Ok(count.saturating_sub(skipped_size).min(bytes.len()))
    }

    pub fn write_at<F: RandomAccess>(
        &self,
        file: &F,
        bytes: &[u8],
        offset: u64,
    ) -> Result<(), F::Error> {
        let skipped_size = (offset % SECTOR_SIZE as u64) as usize;
        let (start, end_index) = (offset - skipped_size as u64, skipped_size + bytes.len());
        let mut sectors = vec![0; end_index.next_multiple_of(SECTOR_SIZE)];
        if skipped_size > 0 {
            self.read_sectors(file, &mut sectors[..SECTOR_SIZE], start)?;
        }
        let last_index = sectors.len().saturating_sub(SECTOR_SIZE);
        if end_index < sectors.len() && (last_index > 0 || skipped_size == 0) {
            self.read_sectors(file, &mut sectors[last_index..], start + last_index as u64)?;
        }
        sectors[skipped_size..end_index].copy_from_slice(bytes);
        self.encrypt_sectors(&mut sectors, start);
        file.write_at(&sectors, start)
    }

    /// A file that was cut within a sector keeps that sector's whole blocks.
    fn read_sectors<F: RandomAccess>(
        &self,
        file: &F,
        sectors: &mut [u8],
        offset: u64,
    ) -> Result<usize, F::Error> {
        let count = file.read_at(sectors, offset)? / BLOCK_SIZE * BLOCK_SIZE;
        self.decrypt_sectors(&mut sectors[..count], offset);
        sectors[count..].fill(0);
        Ok(count)
    }

    /// `offset` is that of a sector, and `sectors` has whole blocks.
    pub(super) fn encrypt_sectors(&self, sectors: &mut [u8], offset: u64) {
        self.apply_xts(sectors, offset, |blocks| self.cipher.data.encrypt_blocks(blocks));
    }

    /// `offset` is that of a sector, and `sectors` has whole blocks.
    pub(super) fn decrypt_sectors(&self, sectors: &mut [u8], offset: u64) {
        self.apply_xts(sectors, offset, |blocks| self.cipher.data.decrypt_blocks(blocks));
    }

    /// IEEE 1619 without ciphertext stealing. The crate `xts-mode` passes AES one block at a time,
    /// which made a download take over twice as long.
    fn apply_xts(&self, sectors: &mut [u8], offset: u64, apply_aes: impl Fn(&mut [Block])) {
        let mut tweak =
            (u128::from(self.file_index) << 64) | u128::from(offset / SECTOR_SIZE as u64);
        for batch in sectors.chunks_mut(BATCH_SECTOR_COUNT * SECTOR_SIZE) {
            let mut masks: [Block; BATCH_SECTOR_COUNT] =
                std::array::from_fn(|index| (tweak + index as u128).to_le_bytes().into());
            self.cipher.tweak.encrypt_blocks(&mut masks[..batch.len().div_ceil(SECTOR_SIZE)]);
            let blocks = Block::slice_as_chunks_mut(batch).0;
            apply_masks(blocks, &masks);
            apply_aes(blocks);
            apply_masks(blocks, &masks);
            tweak += BATCH_SECTOR_COUNT as u128;
        }
    }
}

/// `first_masks` has the mask of each sector's first block. The next is that times x in GF(2^128).
fn apply_masks(blocks: &mut [Block], first_masks: &[Block]) {
    for (sector, first_mask) in blocks.chunks_mut(SECTOR_SIZE / BLOCK_SIZE).zip(first_masks) {
        let mut mask = u128::from_le_bytes(first_mask.0);
        for block in sector {
            block.0 = (u128::from_le_bytes(block.0) ^ mask).to_le_bytes();
            mask = (mask << 1) ^ ((mask >> 127) * 0x87);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::convert::Infallible;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    impl RandomAccess for RefCell<Vec<u8>> {
        type Error = Infallible;

        fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<usize, Infallible> {
            Ok(std::io::Read::read(&mut self.borrow().get(offset as usize..).unwrap_or(&[]), bytes)
                .unwrap())
        }

        fn write_at(&self, bytes: &[u8], offset: u64) -> Result<(), Infallible> {
            let (mut content, end) = (self.borrow_mut(), offset as usize + bytes.len());
            let size = content.len().max(end);
            content.resize(size, 0);
            content[offset as usize..end].copy_from_slice(bytes);
            Ok(())
        }
    }

    proptest! {
        #[test]
        fn the_cipher_equals_that_of_xts_mode(
            blocks in vec(any::<[u8; BLOCK_SIZE]>(), 1..700),
            sector_index in 0..1u64 << 40,
        ) {
            let cipher = EncryptionKey::from_bytes(&[1; 32]).unwrap().create_cipher(4);
            let (mut actual, mut expected) = (blocks.concat(), blocks.concat());
            xts_mode::Xts128::new(cipher.cipher.data.clone(), cipher.cipher.tweak.clone())
                .encrypt_area(&mut expected, SECTOR_SIZE, (4 << 64) + u128::from(sector_index), xts_mode::get_tweak_default);
            cipher.encrypt_sectors(&mut actual, sector_index * SECTOR_SIZE as u64);
            prop_assert_eq!(&actual, &expected);
            cipher.decrypt_sectors(&mut actual, sector_index * SECTOR_SIZE as u64);
            prop_assert_eq!(actual, blocks.concat());
        }

        #[test]
        fn unaligned_reads_and_writes_equal_those_of_a_plain_file(
            steps in vec((0..3000u64, vec(any::<u8>(), 1..1200), 0..4000u64, 0..1200usize), 1..8),
        ) {
            let cipher = EncryptionKey::from_bytes(&[1; 32]).unwrap().create_cipher(1);
            let [encrypted, plain] = [(); 2].map(|()| RefCell::new(Vec::new()));
            for (offset, bytes, read_offset, read_size) in steps {
                let offset = offset.min(plain.borrow().len() as u64);
                cipher.write_at(&encrypted, &bytes, offset)?;
                plain.write_at(&bytes, offset)?;
                let size = plain.borrow().len().next_multiple_of(SECTOR_SIZE);
                plain.borrow_mut().resize(size, 0);
                let (mut actual, mut expected) = (vec![1; read_size], vec![0; read_size]);
                let count = cipher.read_at(&encrypted, &mut actual, read_offset)?;
                prop_assert_eq!(count, plain.read_at(&mut expected, read_offset)?);
                prop_assert_eq!(actual, expected);
            }
        }
    }

    /// A stored file must stay readable by later releases.
    #[test]
    fn the_ciphertext_is_stable() {
        let (key, mut sector) = (EncryptionKey::from_bytes(&[1; 32]).unwrap(), [0; SECTOR_SIZE]);
        key.create_cipher(3).encrypt_sectors(&mut sector, 1024);
        let digest = blake3::hash(&[&key.id[..], &sector].concat());
        let expected = "7ddbee772bcd6bc3142866ad652072b4ef2924c1c74073881d789b150f5d6239";
        assert_eq!(digest.to_hex().as_str(), expected);
    }
}
