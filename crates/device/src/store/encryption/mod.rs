//! Encrypts a store's files below SQLite, so that their sizes, their pages and their repair stay the same.
//!
//! A native driver calls [`unlock_own_store`] before it opens the device. A driver with a file system of
//! its own calls [`find_store_key`], [`check_subject`] and [`convert_store`], and passes each read and
//! write through a [`FileCipher`].

mod cipher;
mod conversion;
mod native;
mod vfs;

pub use cipher::{EncryptionKey, FileCipher, RandomAccess};
pub use conversion::{StoreFiles, convert_store, find_store_key};
pub use native::{UnlockedStore, unlock_own_store, unlock_store};
pub(super) use native::{open_connection, unlock_unconverted_store};

pub use super::files::check_subject;

/// The file that says which key the store has, and journals a change of the key.
pub(super) const KEY_SUFFIX: &str = "-key";

/// The encrypted files: each database, its WAL and its rollback journal. An index is part of the
/// cipher's tweak and of the key file, so append only.
pub const ENCRYPTED_SUFFIXES: [&str; 9] = [
    "",
    "-wal",
    "-journal",
    "-confirmed",
    "-confirmed-wal",
    "-confirmed-journal",
    "-attachments",
    "-attachments-wal",
    "-attachments-journal",
];
/// The indexes of the databases in [`ENCRYPTED_SUFFIXES`].
const DATABASE_INDEXES: [usize; 3] = [0, 3, 6];
