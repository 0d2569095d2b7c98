//! The errors of a device's operations.

use muster_plan::{AttachmentHash, CatalogError, Name};
use muster_protocol::FrameError;

use crate::MutationId;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    #[error("the store is already open, in this process or in another one")]
    StoreInUse,
    #[error("the disk is full, or the write queue has reached queue_size_max; nothing was saved")]
    StoreFull,
    #[error("the store is corrupt or is not a Muster store: {0}")]
    StoreCorrupt(String),
    #[error("the store has format version {actual}, but this build reads at most {supported}")]
    StoreVersion { actual: usize, supported: usize },
    #[error(
        "the store is encrypted with another key, or an interrupted change of its key needs the previous \
         key too; nothing was changed"
    )]
    WrongEncryptionKey,
    #[error("the store failed: {0}")]
    Store(String),
    #[error(
        "the disk failed to sync the write and then refused to erase it, so the next opening may find \
         it saved; a retry that succeeds before then replaces it"
    )]
    WriteOutcomeUnknown,
    #[error("the store belongs to subject {stored:?}, not {actual:?}; use one store per subject")]
    SubjectMismatch { stored: String, actual: String },
    #[error("the token is not a JWT with a `sub` claim: {0}")]
    InvalidToken(String),
    #[error("invalid option: {0}")]
    InvalidOption(String),
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    #[error("the catalog has not arrived from a node yet; connect once, or bundle the catalog")]
    NoCatalog,
    #[error("the catalog has no query named {0:?}")]
    UnknownQuery(String),
    #[error("the catalog has no mutation named {0:?}")]
    UnknownMutation(String),
    #[error("invalid arguments for {definition}: {reason}")]
    InvalidArguments { definition: Name, reason: String },
    #[error("{0}")]
    LimitExceeded(String),
    #[error("query {0:?} is not subscribed with these arguments")]
    NotSubscribed(String),
    #[error("mutation {0} has no unacknowledged rejection")]
    UnknownRejection(MutationId),
    #[error("mutation {0} is not pending: it has its verdict, or was never made")]
    NotPending(MutationId),
    #[error("mutation {0} cannot be undone, because a node may have it; discard it instead")]
    MayBeSent(MutationId),
    #[error(
        "mutation {mutation_id} cannot be undone before the later mutation {later_id}; undo that first, or discard it"
    )]
    HasLaterWrite { mutation_id: MutationId, later_id: MutationId },
    #[error("mutation {0} was never made, or its verdict has expired from the store")]
    UnknownWrite(MutationId),
    #[error("the user has signed out of this store; give it a token of the same subject")]
    SignedOut,
    #[error(
        "the store has {pending_write_count} undecided writes and {rejection_count} unacknowledged \
         rejections; nothing was deleted"
    )]
    StoreHasWrites { pending_write_count: u64, rejection_count: u64 },
    #[error("the store has the only copy of {upload_count} attachments; nothing was deleted")]
    StoreHasUploads { upload_count: u64 },
    #[error("the attachment {0} is not uploaded yet")]
    AttachmentNotUploaded(AttachmentHash),
    #[error(
        "the device does not have the attachment {0}, and no subscribed query returns that hash from an attachment column"
    )]
    AttachmentDenied(AttachmentHash),
    #[error("the attachment {0} is not on the device; download it first")]
    AttachmentAbsent(AttachmentHash),
    #[error("the content of the attachment {0} does not match that hash")]
    AttachmentDamaged(AttachmentHash),
    #[error("a write or a rejection report needs the attachment {0}; it was not removed")]
    AttachmentInUse(AttachmentHash),
    #[error("the device cannot sync until the application acts: its connection is {0:?}")]
    CannotSync(crate::ConnectionStatus),
    #[error("the client is closed")]
    Closed,
}

impl Error {
    /// A stable name for the variant, for SDKs in other languages.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::StoreInUse => "store_in_use",
            Self::StoreFull => "store_full",
            Self::StoreCorrupt(_) => "store_corrupt",
            Self::StoreVersion { .. } => "store_version",
            Self::WrongEncryptionKey => "wrong_encryption_key",
            Self::Store(_) => "store_failed",
            Self::WriteOutcomeUnknown => "write_outcome_unknown",
            Self::SubjectMismatch { .. } => "subject_mismatch",
            Self::InvalidToken(_) => "invalid_token",
            Self::InvalidOption(_) => "invalid_option",
            Self::InvalidRequest(_) => "invalid_request",
            Self::NoCatalog => "no_catalog",
            Self::UnknownQuery(_) => "unknown_query",
            Self::UnknownMutation(_) => "unknown_mutation",
            Self::InvalidArguments { .. } => "invalid_arguments",
            Self::LimitExceeded(_) => "limit_exceeded",
            Self::NotSubscribed(_) => "not_subscribed",
            Self::UnknownRejection(_) => "unknown_rejection",
            Self::NotPending(_) => "not_pending",
            Self::MayBeSent(_) | Self::HasLaterWrite { .. } => "cannot_undo",
            Self::UnknownWrite(_) => "unknown_write",
            Self::SignedOut => "signed_out",
            Self::StoreHasWrites { .. } | Self::StoreHasUploads { .. } => "store_has_writes",
            Self::AttachmentNotUploaded(_) => "attachment_not_uploaded",
            Self::AttachmentDenied(_) => "attachment_denied",
            Self::AttachmentAbsent(_) => "attachment_absent",
            Self::AttachmentDamaged(_) => "attachment_damaged",
            Self::AttachmentInUse(_) => "attachment_in_use",
            Self::CannotSync(_) => "cannot_sync",
            Self::Closed => "closed",
        }
    }

    /// Whether a failed transaction may be whole in the WAL.
    pub(crate) fn is_fsync_failure(&self) -> bool {
        matches!(self, Self::Store(message) if message == FSYNC_MESSAGE)
    }

    pub(crate) fn from_read_failure() -> Self {
        Self::Store(READ_MESSAGE.into())
    }

    /// Whether the disk has refused a read. That is no proof of damage, because it may be temporary.
    pub(crate) fn is_read_failure(&self) -> bool {
        matches!(self, Self::Store(message) if message == READ_MESSAGE)
    }

    pub(crate) fn from_corruption(cause: impl ToString) -> Self {
        Self::StoreCorrupt(cause.to_string())
    }

    pub(crate) fn from_arguments(definition: &Name, cause: impl ToString) -> Self {
        Self::InvalidArguments { definition: definition.clone(), reason: cause.to_string() }
    }
}

const FSYNC_MESSAGE: &str = "disk I/O error in fsync";
const READ_MESSAGE: &str = "disk I/O error in read";

/// SQLite reports a damaged header, or a damaged name in the schema, with its generic error code.
const DAMAGE_MESSAGES: [&str; 3] = ["unsupported file format", "no such ", "has no column"];

/// Why a device cannot use a node's frame. It ends the connection.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ReceiveError {
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    Store(#[from] Error),
    #[error("the node sent {actual} sequences, expected {expected}")]
    SequenceCount { actual: usize, expected: usize },
    #[error("the node's checkpoints are of another epoch than its pushes")]
    OtherEpoch,
    #[error("the node's watermark moved backwards")]
    WatermarkDecreased,
    #[error("the node sent set data beyond its window")]
    SetWindowExceeded,
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        use rusqlite::Error as Sqlite;
        use rusqlite::ErrorCode::*;
        match (&error, error.sqlite_error_code()) {
            (_, Some(DatabaseBusy | DatabaseLocked)) => Self::StoreInUse,
            (_, Some(DiskFull)) => Self::StoreFull,
            // SQLite takes only ENOSPC for a full disk, and not EDQUOT. A failed fsync is no
            // `StoreFull`, because its transaction is whole.
            (Sqlite::SqliteFailure(failure, _), _)
                if failure.extended_code.get() == rusqlite::ffi::SQLITE_IOERR_WRITE
                    && std::io::Error::last_os_error().kind()
                        == std::io::ErrorKind::QuotaExceeded =>
            {
                Self::StoreFull
            }
            (Sqlite::SqliteFailure(failure, _), _)
                if failure.extended_code.get() == rusqlite::ffi::SQLITE_IOERR_FSYNC =>
            {
                Self::Store(FSYNC_MESSAGE.into())
            }
            (Sqlite::SqliteFailure(failure, _), _)
                if failure.extended_code.get() == rusqlite::ffi::SQLITE_IOERR_READ =>
            {
                Self::from_read_failure()
            }
            // The statements are fixed, so only damaged data violates a type or a constraint.
            (_, Some(DatabaseCorrupt | NotADatabase | ConstraintViolation))
            | (
                Sqlite::InvalidColumnType(..)
                | Sqlite::FromSqlConversionFailure(..)
                | Sqlite::IntegralValueOutOfRange(..)
                | Sqlite::Utf8Error(..)
                | Sqlite::QueryReturnedNoRows,
                _,
            ) => Self::from_corruption(error),
            _ if DAMAGE_MESSAGES.iter().any(|text| error.to_string().contains(text)) => {
                Self::from_corruption(error)
            }
            _ => Self::Store(error.to_string()),
        }
    }
}
