//! One connection's uploads and downloads. Each request runs in a task of its own, so that storage
//! never delays the connection's other messages.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use governor::clock::Clock;
use muster_plan::AttachmentHash;
use muster_protocol::{
    ATTACHMENT_CHECK_COUNT_MAX, ATTACHMENT_QUERY_COUNT_MAX, ATTACHMENT_REQUEST_COUNT_MAX,
    ATTACHMENT_UPLOAD_COUNT_MAX, AttachmentReply, AttachmentRequest, DownloadFailure, ErrorCode,
    Outline, QueryReference, ServerMessage, Subscription, WireError, count_chunks,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::QUOTA_UNIT_SIZE;
use super::access::{Access, SubscribedQueries, check_access};
use super::proofs::Proofs;
use super::storage::{StorageError, StoredFile, UploadState};
use crate::connections::session::{Session, lock};
use crate::error::{create_delayed_error, create_error};
use crate::node::Node;

/// A download continues for at most this long after its device has lost the right to it.
const GRANT_LIFETIME: Duration = Duration::from_secs(10);
/// The chunks that wait for one device's link, beside the one that is on it.
const QUEUED_CHUNK_COUNT_MAX: usize = 2;

#[derive(Default)]
pub(crate) struct SessionAttachments {
    /// It is empty until the connection uses attachments.
    state: OnceLock<Box<State>>,
    pub(super) subscribed_queries: SubscribedQueries,
}

pub(super) struct State {
    pub proofs: Mutex<Proofs>,
    /// The open uploads, oldest first.
    outlines: Mutex<VecDeque<Arc<Outline>>>,
    /// The files that the device was last allowed to download, oldest first.
    grants: Mutex<VecDeque<(StoredFile, Instant)>>,
    request_permits: Arc<Semaphore>,
    chunk_permits: Arc<Semaphore>,
}

impl SessionAttachments {
    pub(super) fn get_state(&self) -> &State {
        self.state.get_or_init(|| {
            Box::new(State {
                proofs: Mutex::default(),
                outlines: Mutex::default(),
                grants: Mutex::default(),
                request_permits: Semaphore::new(ATTACHMENT_REQUEST_COUNT_MAX).into(),
                chunk_permits: Semaphore::new(QUEUED_CHUNK_COUNT_MAX).into(),
            })
        })
    }

    /// `session` has the subscription already.
    pub fn add_subscription(&self, session: &Session, subscription: &Subscription) {
        self.subscribed_queries.add_subscription(session, subscription);
    }

    /// Ends the downloads that wait for the link. An upload's task finishes, so its work is kept.
    pub fn close(&self) {
        self.state.get().inspect(|state| state.chunk_permits.close());
    }
}

/// A chunk that holds its share of the memory until the multiplexer starts to send it.
struct BufferedChunk {
    bytes: Bytes,
    _permits: [OwnedSemaphorePermit; 2],
}

impl AsRef<[u8]> for BufferedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl From<StorageError> for WireError {
    fn from(error: StorageError) -> Self {
        tracing::warn!(%error, "the storage of attachments has failed");
        let message = "the storage of attachments is unavailable";
        create_delayed_error(ErrorCode::Unavailable, message, Duration::from_secs(1))
    }
}

fn refuse_request(message: impl Into<String>) -> WireError {
    create_error(ErrorCode::MalformedMessage, message)
}

/// Never waits. An error ends the connection.
pub(crate) fn handle_request(
    node: &Arc<Node>,
    session: &Arc<Session>,
    request: AttachmentRequest,
) -> Result<(), WireError> {
    let state = session.attachments.get_state();
    let (count, count_max) = match request {
        AttachmentRequest::Prove(proofs) => {
            return proofs.into_iter().try_for_each(|proof| lock(&state.proofs).add_proof(proof));
        }
        AttachmentRequest::Download { ref queries, .. } => {
            (queries.len(), ATTACHMENT_QUERY_COUNT_MAX)
        }
        AttachmentRequest::Check(ref hashes) => (hashes.len(), ATTACHMENT_CHECK_COUNT_MAX),
        AttachmentRequest::Offer(_) | AttachmentRequest::Upload { .. } => (0, 0),
    };
    if count > count_max {
        return Err(refuse_request(format!(
            "a request for attachments has {count} items, more than {count_max}"
        )));
    }
    let permit = state.request_permits.clone().try_acquire_owned().map_err(|_| {
        refuse_request(format!(
            "more than {ATTACHMENT_REQUEST_COUNT_MAX} requests for attachments are waiting"
        ))
    })?;
    let (node, session) = (node.clone(), session.clone());
    tokio::spawn(async move {
        let state = session.attachments.get_state();
        let reply =
            Transfers { node: &node, session: &session, state }.answer_request(request).await;
        drop(permit);
        session.send_message(ServerMessage::Attachment(reply));
    });
    Ok(())
}

struct Transfers<'a> {
    node: &'a Node,
    session: &'a Session,
    state: &'a State,
}

impl Transfers<'_> {
    async fn answer_request(&self, request: AttachmentRequest) -> AttachmentReply {
        let (hash, result) = match request {
            AttachmentRequest::Offer(outline) => (outline.hash, self.start_upload(outline).await),
            AttachmentRequest::Upload { hash, index, bytes } => {
                (hash, self.save_chunk(hash, index, bytes).await)
            }
            AttachmentRequest::Download { hash, index, queries } => {
                let result = self.read_chunk(hash, index, &queries).await;
                return result
                    .unwrap_or_else(|failure| AttachmentReply::DownloadFailed { hash, failure });
            }
            AttachmentRequest::Check(hashes) => {
                return AttachmentReply::Checked(self.list_missing_files(hashes).await);
            }
            AttachmentRequest::Prove(_) => unreachable!("`handle_request` has taken the proofs"),
        };
        if let Ok(AttachmentReply::Stored { .. }) | Err(_) = result {
            lock(&self.state.outlines).retain(|outline| outline.hash != hash);
        }
        result.unwrap_or_else(|error| AttachmentReply::UploadFailed { hash, error })
    }

    fn check_access(&self) -> Result<(), WireError> {
        self.node.check_access(&self.session.token.load(), self.session.device_id)?;
        // A database that waits for the declaration of a restore may have lost a revocation.
        match self.session.is_held.load(std::sync::atomic::Ordering::Relaxed) {
            true => Err(create_error(
                ErrorCode::Unavailable,
                "the database waits for the declaration of a restore",
            )),
            false => Ok(()),
        }
    }

    /// Each request costs at least one unit.
    fn consume_quota(&self, byte_count: usize) -> Result<(), WireError> {
        let (quota, token) = (&self.node.attachments.upload_quota, self.session.token.load());
        let count =
            NonZeroU32::MIN.saturating_add((byte_count.saturating_sub(1) / QUOTA_UNIT_SIZE) as u32);
        let Ok(Err(not_until)) = quota.check_key_n(&token.subject, count) else { return Ok(()) };
        let size_mb = self.node.config.attachments.subject_daily_mb;
        let message = format!("the subject has uploaded {size_mb} MB of attachments within a day");
        let delay = not_until.wait_time_from(quota.clock().now());
        Err(create_delayed_error(ErrorCode::LimitExceeded, message, delay))
    }

    async fn start_upload(&self, outline: Outline) -> Result<AttachmentReply, WireError> {
        self.check_access()?;
        let hash = outline.hash;
        if self.node.definitions.load().attachment_columns.is_empty() {
            return Err(create_error(
                ErrorCode::UnknownDefinition,
                "no deployed catalog has an attachment column",
            ));
        }
        if !outline.is_consistent() {
            return Err(refuse_request(format!("the outline of {hash} does not match that hash")));
        }
        self.consume_quota(0)?;
        let UploadState::Partial(next_index) =
            self.node.attachments.storage.start_upload(&outline).await?
        else {
            return Ok(AttachmentReply::Stored { hash });
        };
        let mut outlines = lock(&self.state.outlines);
        outlines.retain(|open| open.hash != hash);
        if outlines.len() == ATTACHMENT_UPLOAD_COUNT_MAX {
            outlines.pop_front();
        }
        outlines.push_back(outline.into());
        Ok(AttachmentReply::Resume { hash, next_index })
    }

    async fn save_chunk(
        &self,
        hash: AttachmentHash,
        index: u32,
        bytes: Bytes,
    ) -> Result<AttachmentReply, WireError> {
        self.check_access()?;
        let attachments = &self.node.attachments;
        let _permit = (attachments.upload_memory.try_acquire()).map_err(|_| {
            create_error(ErrorCode::Overloaded, "the node's buffer for attachments is full")
        })?;
        let outline = lock(&self.state.outlines).iter().find(|open| open.hash == hash).cloned();
        let outline = outline.ok_or_else(|| {
            create_error(ErrorCode::Unavailable, format!("{hash} is not being uploaded"))
        })?;
        if !outline.has_chunk(index, &bytes) {
            return Err(refuse_request(format!(
                "chunk {index} of {hash} does not match that hash"
            )));
        }
        self.consume_quota(bytes.len())?;
        Ok(match attachments.storage.save_chunk(&outline, index, bytes).await? {
            true => AttachmentReply::Stored { hash },
            false => AttachmentReply::Saved { hash },
        })
    }

    async fn read_chunk(
        &self,
        hash: AttachmentHash,
        index: u32,
        queries: &[QueryReference],
    ) -> Result<AttachmentReply, DownloadFailure> {
        let attachments = &self.node.attachments;
        let acquire = async |semaphore: &Arc<Semaphore>| {
            let error = create_error(ErrorCode::Unavailable, "the connection has ended");
            semaphore.clone().acquire_owned().await.or(Err(DownloadFailure::Retry(error)))
        };
        let own_permit = acquire(&self.state.chunk_permits).await?;
        let file = self.find_file(hash, queries).await?;
        if index >= count_chunks(file.size) {
            return Err(DownloadFailure::Retry(refuse_request(format!(
                "{hash} has no chunk {index}"
            ))));
        }
        let _permits = [own_permit, acquire(&attachments.download_memory).await?];
        let bytes = attachments.storage.read_chunk(file, index).await.map_err(|error| {
            // The file may have moved to another location.
            lock(&self.state.grants).retain(|(granted, _)| granted.hash != hash);
            DownloadFailure::Retry(error.into())
        })?;
        let bytes = Bytes::from_owner(BufferedChunk { bytes, _permits });
        Ok(AttachmentReply::Chunk { hash, size: file.size, index, bytes })
    }

    async fn find_file(
        &self,
        hash: AttachmentHash,
        queries: &[QueryReference],
    ) -> Result<StoredFile, DownloadFailure> {
        self.check_access().map_err(DownloadFailure::Retry)?;
        let is_valid = |(file, time): &&(StoredFile, Instant)| {
            file.hash == hash && time.elapsed() < GRANT_LIFETIME
        };
        if let Some((file, _)) = lock(&self.state.grants).iter().find(is_valid) {
            return Ok(*file);
        }
        let checked_at = Instant::now();
        let subscribed = self.session.attachments.subscribed_queries.list_queries(self.session);
        let access = check_access(self.node, self.session, hash, queries, &subscribed).await;
        // A query that fails returns no row.
        if !matches!(access.map_err(DownloadFailure::Retry)?, Access::Granted) {
            return Err(DownloadFailure::Denied);
        }
        let files = self.node.attachments.storage.find_files(&[hash]).await;
        let file = files.map_err(|error| DownloadFailure::Retry(error.into()))?.pop();
        let file = file.ok_or(DownloadFailure::NotUploaded)?;
        let mut grants = lock(&self.state.grants);
        if grants.len() == ATTACHMENT_REQUEST_COUNT_MAX {
            grants.pop_front();
        }
        grants.push_back((file, checked_at));
        Ok(file)
    }

    async fn list_missing_files(
        &self,
        mut hashes: Vec<AttachmentHash>,
    ) -> Result<Vec<AttachmentHash>, WireError> {
        self.check_access()?;
        self.node
            .admission
            .subscription_rate
            .consume(&self.session.token.load().subject, hashes.len())?;
        let files = self.node.attachments.storage.find_files(&hashes).await?;
        hashes.retain(|hash| files.iter().all(|file| file.hash != *hash));
        Ok(hashes)
    }
}
