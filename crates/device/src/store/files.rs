//! The files of a store as a whole: their names, their permissions and their deletion.

use std::path::{Path, PathBuf};

use muster_protocol::DeviceId;

use super::directory::delete_database;
use super::encryption::{EncryptionKey, KEY_SUFFIX, unlock_unconverted_store};
use super::{AttachmentStore, ConfirmedStore, Queue, QueueState};
use crate::Error;
use crate::token::read_claims;

pub(crate) const ATTACHMENTS_SUFFIX: &str = "-attachments";
/// The database that is to replace a damaged one of attachments.
pub(super) const SALVAGE_SUFFIX: &str = "-salvage";
pub(crate) const CONFIRMED_SUFFIX: &str = "-confirmed";
pub(crate) const RESERVE_SUFFIX: &str = "-reserve";
const TICKET_SUFFIX: &str = "-ticket";

/// Where a native driver keeps its session ticket. The file is deleted with the store.
pub fn get_ticket_path(store_path: &Path) -> PathBuf {
    append_suffix(store_path, TICKET_SUFFIX)
}

pub(crate) fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}

/// Makes a database and its log private to their owner. SQLite gives a later log the database's mode.
#[cfg(unix)]
pub(super) fn restrict_permissions(path: &Path) {
    use std::os::unix::fs::PermissionsExt;
    for path in [path.to_owned(), append_suffix(path, "-wal")] {
        // The log may be missing, and a file system without modes must still hold a store.
        let _ = std::fs::set_permissions(path, std::fs::Permissions::from_mode(0o600));
    }
}

/// Fails if the store, which must exist and be unlocked, would refuse `token`. Call it before a
/// conversion, which would otherwise lock the owner out with another user's key.
pub fn check_subject(store_path: &Path, token: &str) -> Result<(), Error> {
    let (_, state) = Queue::open(store_path, u64::MAX, DeviceId([0; 16]))?;
    read_claims(token, &state.access.claims).map(drop)
}

/// Deletes the files of a store that is not open. A missing store is no error.
///
/// Unless `discards_writes` is true, it fails with [`Error::StoreHasWrites`] if the store has an
/// undecided write or an unacknowledged rejection, with [`Error::StoreHasUploads`] if it has the only
/// copy of a write's attachment, and also if the store cannot be read.
pub fn delete_store(store_path: &Path, discards_writes: bool) -> Result<(), Error> {
    delete_encrypted_store(store_path, None, discards_writes)
}

/// Like [`delete_store`], which can delete an encrypted store only with `discards_writes`.
pub fn delete_encrypted_store(
    store_path: &Path,
    key: Option<&EncryptionKey>,
    discards_writes: bool,
) -> Result<(), Error> {
    let opened = store_path.exists().then(|| {
        let _unlocked =
            unlock_unconverted_store(store_path, key.filter(|_| !discards_writes), None)?;
        Queue::open(store_path, u64::MAX, DeviceId([0; 16]))
    });
    match opened {
        Some(Ok((queue, state))) if !discards_writes => {
            let verified_id = state.verdicts.verified_id;
            let pending_write_count =
                state.last_id - verified_id - queue.load_undone_ids(verified_id)?.len() as u64;
            let rejection_count = queue.count_rejections()?;
            if pending_write_count + rejection_count > 0 {
                return Err(Error::StoreHasWrites { pending_write_count, rejection_count });
            }
            let attachments =
                AttachmentStore::open_existing(&append_suffix(store_path, ATTACHMENTS_SUFFIX))?;
            if let Some((upload_count @ 1.., _)) =
                attachments.map(|attachment| attachment.measure_unsent_files()).transpose()?
            {
                return Err(Error::StoreHasUploads { upload_count });
            }
        }
        Some(Err(error)) if !discards_writes || error == Error::StoreInUse => return Err(error),
        opened => drop(opened),
    }
    // The queue is the last database, so that an interrupted deletion leaves no rows without an owner.
    [
        TICKET_SUFFIX,
        RESERVE_SUFFIX,
        CONFIRMED_SUFFIX,
        SALVAGE_SUFFIX,
        ATTACHMENTS_SUFFIX,
        "",
        KEY_SUFFIX,
    ]
    .into_iter()
    .try_for_each(|database| delete_database(store_path, database))
}

/// Like [`ConfirmedStore::open`], but replaces a file that stays unreadable while `queue` can be read,
/// because a bad sector must not keep the writes from being pushed.
pub(crate) fn open_readable_confirmed_store(
    store_path: &Path,
    queue: &Queue,
    state: &QueueState,
) -> Result<(ConfirmedStore, u64), Error> {
    let path = append_suffix(store_path, CONFIRMED_SUFFIX);
    let open = || ConfirmedStore::open(&path, state.device_id, state.verdicts.decided_id);
    for _ in 0..2 {
        match open() {
            Err(error) if error.is_read_failure() => queue.check_readable()?,
            result => return result,
        }
    }
    delete_database(store_path, CONFIRMED_SUFFIX)?;
    open()
}
