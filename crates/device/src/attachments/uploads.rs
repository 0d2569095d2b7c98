//! Uploads the files of accepted writes, and again those that a restore has lost.

use std::time::Duration;

use muster_plan::AttachmentHash;
use muster_protocol::{
    ATTACHMENT_CHECK_COUNT_MAX, ATTACHMENT_UPLOAD_COUNT_MAX, AttachmentRequest, WireError,
    count_chunks,
};

use super::{Attachments, FAILURE_DELAY_MAX, get_retry_delay};
use crate::Error;
use crate::store::FileState;

/// The unanswered offers and chunks. One chunk is on the link while the node stores the others.
const WINDOW_SIZE: u32 = 4;

pub(super) struct Uploads {
    /// Those of this connection, oldest first.
    open: Vec<Upload>,
    pub may_have_due_files: bool,
    /// No upload starts before then.
    pub retry_at: Option<Duration>,
    failure_count: u32,
    /// The epoch whose storage has been asked for the uploaded files, or is being asked.
    checked_epoch: Option<u64>,
    unchecked_hashes: Vec<AttachmentHash>,
    is_checking: bool,
}

struct Upload {
    hash: AttachmentHash,
    chunk_count: u32,
    /// That of the last checkpoint before the offer.
    epoch: u64,
    /// `None` before the node has answered the offer.
    next_index: Option<u32>,
    saved_count: u32,
    unanswered_count: u32,
    has_failed: bool,
}

impl Default for Uploads {
    fn default() -> Self {
        Self {
            open: Vec::new(),
            may_have_due_files: true,
            retry_at: None,
            failure_count: 0,
            checked_epoch: None,
            unchecked_hashes: Vec::new(),
            is_checking: false,
        }
    }
}

impl Upload {
    /// The last chunk completes the file, so it waits until the others are saved.
    fn find_sendable_index(&self) -> Option<u32> {
        let is_sendable = |&index: &u32| {
            index + 1 < self.chunk_count
                || (index + 1 == self.chunk_count && self.unanswered_count == 0)
        };
        self.next_index.filter(|_| !self.has_failed).filter(is_sendable)
    }
}

impl Uploads {
    pub fn count_saved_chunks(&self, hash: AttachmentHash) -> u32 {
        self.open.iter().find(|upload| upload.hash == hash).map_or(0, |upload| upload.saved_count)
    }

    pub fn request_check(&mut self) {
        self.checked_epoch = None;
    }

    pub fn end_connection(&mut self) {
        let is_checked = !self.is_checking && self.unchecked_hashes.is_empty();
        *self =
            Self { checked_epoch: self.checked_epoch.filter(|_| is_checked), ..Self::default() };
    }

    fn count_unanswered(&self) -> u32 {
        self.open.iter().map(|upload| upload.unanswered_count).sum()
    }

    /// Counts a reply, and returns its upload.
    fn take_reply(&mut self, hash: AttachmentHash) -> Option<&mut Upload> {
        let upload = self.open.iter_mut().find(|upload| upload.hash == hash)?;
        upload.unanswered_count = upload.unanswered_count.checked_sub(1)?;
        Some(upload)
    }
}

impl Attachments {
    pub(super) fn create_upload_requests(
        &mut self,
        epoch: u64,
        requests: &mut Vec<AttachmentRequest>,
    ) -> Result<(), Error> {
        self.uploads.open.retain(|upload| !upload.has_failed || upload.unanswered_count > 0);
        if self.store.is_none() {
            return Ok(());
        }
        while self.uploads.count_unanswered() < WINDOW_SIZE {
            let request = match self.create_chunk_request()? {
                None if self.uploads.retry_at.is_none() => self.create_offer(epoch)?,
                request => request,
            };
            let Some(request) = request else { break };
            requests.push(request);
        }
        requests.extend(self.create_check(epoch)?);
        Ok(())
    }

    fn create_chunk_request(&mut self) -> Result<Option<AttachmentRequest>, Error> {
        let mut uploads = self.uploads.open.iter().enumerate();
        let next = uploads.find_map(|(number, upload)| {
            Some((number, upload.hash, upload.find_sendable_index()?))
        });
        let Some((number, hash, index)) = next else { return Ok(None) };
        let file =
            self.find_whole_file(hash).and_then(|file| file.ok_or(Error::AttachmentAbsent(hash)));
        let result = file.and_then(|file| self.load_chunk(file, index));
        let upload = &mut self.uploads.open[number];
        let bytes = result.inspect_err(|_| upload.has_failed = true)?;
        (upload.next_index, upload.unanswered_count) =
            (Some(index + 1), upload.unanswered_count + 1);
        Ok(Some(AttachmentRequest::Upload { hash, index, bytes }))
    }

    fn create_offer(&mut self, epoch: u64) -> Result<Option<AttachmentRequest>, Error> {
        if !self.uploads.may_have_due_files
            || self.uploads.open.len() == ATTACHMENT_UPLOAD_COUNT_MAX
        {
            return Ok(None);
        }
        let hashes = self.get_store()?.list_files(FileState::Due, ATTACHMENT_UPLOAD_COUNT_MAX)?;
        let hash = hashes
            .into_iter()
            .find(|hash| self.uploads.open.iter().all(|upload| upload.hash != *hash));
        let Some(file) = hash.map(|hash| self.find_whole_file(hash)).transpose()?.flatten() else {
            // An open upload can still fail.
            self.uploads.may_have_due_files = !self.uploads.open.is_empty();
            return Ok(None);
        };
        let (outline, _) = self.load_outline(file).inspect_err(|_| self.record_access(file))?;
        self.uploads.open.push(Upload {
            hash: file.hash,
            chunk_count: count_chunks(file.size),
            epoch,
            next_index: None,
            saved_count: 0,
            unanswered_count: 1,
            has_failed: false,
        });
        Ok(Some(AttachmentRequest::Offer(outline)))
    }

    /// A restore can lose a file without its write, so each opening and each epoch asks for the recent files.
    fn create_check(&mut self, epoch: u64) -> Result<Option<AttachmentRequest>, Error> {
        if self.uploads.is_checking || self.uploads.retry_at.is_some() {
            return Ok(None);
        }
        if self.uploads.checked_epoch != Some(epoch) {
            let store = self.get_store()?;
            let hashes = [
                store.list_released_files()?,
                store.list_files(FileState::Damaged, usize::MAX)?,
                store.list_files(FileState::AddedAgain, usize::MAX)?,
                store.list_files(FileState::Uploaded, usize::MAX)?,
            ];
            self.uploads.unchecked_hashes = hashes.concat();
            self.uploads.checked_epoch = Some(epoch);
        }
        let batch = self.uploads.unchecked_hashes.rchunks(ATTACHMENT_CHECK_COUNT_MAX).next();
        let hashes = batch.unwrap_or_default().to_vec();
        self.uploads.is_checking = !hashes.is_empty();
        Ok(self.uploads.is_checking.then_some(AttachmentRequest::Check(hashes)))
    }

    pub(super) fn receive_check(
        &mut self,
        result: Result<Vec<AttachmentHash>, WireError>,
    ) -> Result<(), Error> {
        self.uploads.is_checking = false;
        // After any failure, the same hashes are sent again.
        let missing_hashes = match result {
            Ok(hashes) => hashes,
            Err(error) => {
                self.postpone_uploads(
                    error.message,
                    Duration::from_millis(error.retry_after_ms.into()),
                );
                return Ok(());
            }
        };
        for &hash in &missing_hashes {
            match self.find_file(hash)? {
                Some(file) if matches!(file.state, FileState::Uploaded | FileState::AddedAgain) => {
                    self.set_file_state(file, FileState::Due)?;
                    self.uploads.may_have_due_files = true;
                }
                Some(_) => {}
                None => self.report_lost_file(hash)?,
            }
        }
        let unchecked = &mut self.uploads.unchecked_hashes;
        let checked =
            unchecked.split_off(unchecked.len().saturating_sub(ATTACHMENT_CHECK_COUNT_MAX));
        // Another device has uploaded these, so they can be downloaded.
        for hash in checked.into_iter().filter(|hash| !missing_hashes.contains(hash)) {
            if let Some(file) =
                self.find_file(hash)?.filter(|file| file.state == FileState::Damaged)
            {
                self.delete_file(file)?;
            }
        }
        Ok(())
    }

    fn report_lost_file(&mut self, hash: AttachmentHash) -> Result<(), Error> {
        let now_ms = self.now.unix_ms;
        self.get_store()?.save_lost_file(hash, now_ms)?;
        self.downloads.cancel_download(hash);
        self.changed_hashes.push(hash);
        self.error = Some(format!(
            "the server has lost the attachment {hash}, and this device has evicted it; add it again"
        ));
        Ok(())
    }

    /// The node has saved one more chunk, or has all before `next_index`.
    pub(super) fn receive_progress(&mut self, hash: AttachmentHash, next_index: Option<u32>) {
        let Some(upload) = self.uploads.take_reply(hash) else { return };
        upload.saved_count =
            next_index.unwrap_or(upload.saved_count + 1).min(upload.chunk_count - 1);
        upload.next_index.get_or_insert(upload.saved_count);
        self.changed_hashes.push(hash);
    }

    pub(super) fn receive_confirmation(&mut self, hash: AttachmentHash) -> Result<(), Error> {
        // This epoch's check may have preceded the confirmation of an earlier one.
        let is_current =
            self.uploads.take_reply(hash).is_some_and(|upload| Some(upload.epoch) == self.epoch);
        self.uploads.open.retain(|upload| upload.hash != hash);
        if let Some(file) =
            self.find_file(hash)?.filter(|file| is_current && file.state == FileState::Due)
        {
            self.set_file_state(file, FileState::Uploaded)?;
            self.uploads.failure_count = 0;
            self.trim_at = Some(self.now.monotonic);
        }
        Ok(())
    }

    pub(super) fn receive_upload_failure(&mut self, hash: AttachmentHash, error: WireError) {
        let Some(upload) = self.uploads.take_reply(hash) else { return };
        if !std::mem::replace(&mut upload.has_failed, true) {
            // The other files get their turn first.
            if let Ok(Some(file)) = self.find_file(hash) {
                self.record_access(file);
            }
            self.postpone_uploads(
                error.message,
                Duration::from_millis(error.retry_after_ms.into()),
            );
        }
    }

    pub(super) fn postpone_uploads(&mut self, reason: String, delay_min: Duration) {
        self.error = Some(reason);
        if self.uploads.retry_at.is_none() {
            let delay = get_retry_delay(self.uploads.failure_count, FAILURE_DELAY_MAX);
            self.uploads.retry_at = Some(self.now.monotonic + delay.max(delay_min));
            self.uploads.failure_count += 1;
        }
    }
}
