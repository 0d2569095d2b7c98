//! What an application asks about attachments, and the answers.

use bytes::Bytes;
use muster_plan::AttachmentHash;
use muster_protocol::ATTACHMENT_SIZE_MAX;

use crate::Error;

#[derive(Clone, Debug)]
pub enum AttachmentCommand {
    /// Appends `bytes` to a file that is being added. The caller chooses `draft_id`, and `offset`
    /// is the count of the bytes so far. With `is_last`, the file is durable before the response,
    /// which has its status. A failure discards the draft.
    Add {
        draft_id: u64,
        offset: u64,
        bytes: Bytes,
        is_last: bool,
    },
    GetStatus(AttachmentHash),
    /// Unless the device has the file, it downloads it before all others. The response has its status.
    Download(AttachmentHash),
    /// Downloads the files when no other download waits, as far as the cache has room.
    Prefetch(Vec<AttachmentHash>),
    /// Up to one chunk of an available file, and no bytes only at its end.
    Read {
        hash: AttachmentHash,
        offset: u64,
    },
    /// Stops its download, and deletes the device's copy unless a write needs that.
    Remove(AttachmentHash),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttachmentStatus {
    pub hash: AttachmentHash,
    pub state: AttachmentState,
    /// `None` until the device has a chunk.
    pub size: Option<u64>,
    /// The bytes that have been uploaded or downloaded.
    pub transferred_size: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttachmentState {
    /// The device neither has the file nor is downloading it.
    Absent,
    /// It was added on this device, and no pending or accepted write names it.
    Local,
    /// A write names it. The upload follows the write's acceptance.
    Uploading,
    /// The device and the server both have it.
    Stored,
    /// Also while the download waits for a connection.
    Downloading,
    /// A row names it, and its device has not finished the upload. The download starts after that.
    NotUploaded,
    /// No subscribed query returns the hash from an attachment column.
    Denied,
    /// The device's only copy, or the server's, does not match the hash.
    Damaged,
}

impl AttachmentState {
    /// Whether the device can read the file.
    pub fn is_available(self) -> bool {
        matches!(self, Self::Local | Self::Uploading | Self::Stored)
    }

    /// A stable name, for SDKs in other languages.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Absent => "absent",
            Self::Local => "local",
            Self::Uploading => "uploading",
            Self::Stored => "stored",
            Self::Downloading => "downloading",
            Self::NotUploaded => "not_uploaded",
            Self::Denied => "denied",
            Self::Damaged => "damaged",
        }
    }
}

impl AttachmentStatus {
    /// Fails with the reason why the file cannot be read.
    pub fn require_available(&self) -> Result<(), Error> {
        match self.state {
            state if state.is_available() => Ok(()),
            AttachmentState::NotUploaded => Err(Error::AttachmentNotUploaded(self.hash)),
            AttachmentState::Denied => Err(Error::AttachmentDenied(self.hash)),
            AttachmentState::Damaged => Err(Error::AttachmentDamaged(self.hash)),
            _ => Err(Error::AttachmentAbsent(self.hash)),
        }
    }
}

/// A driver that knows the size of a file refuses it before it reads any of it.
pub fn check_attachment_size(size: u64) -> Result<(), Error> {
    if size > ATTACHMENT_SIZE_MAX {
        let size_mb = ATTACHMENT_SIZE_MAX >> 20;
        return Err(Error::LimitExceeded(format!(
            "the attachment has more than {ATTACHMENT_SIZE_MAX} bytes ({size_mb} MB); nothing was saved"
        )));
    }
    Ok(())
}
