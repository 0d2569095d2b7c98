//! Downloads the files that the application has asked for, and then those to prefetch.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use muster_plan::AttachmentHash;
use muster_protocol::{
    ATTACHMENT_QUERY_COUNT_MAX, AttachmentRequest, DownloadFailure, QueryReference, count_chunks,
    is_chunk_size,
};

use super::{AttachmentState, Attachments, FAILURE_DELAY_MAX, get_retry_delay};
use crate::Error;
use crate::store::{FileRecord, FileState};

/// The unanswered requests.
const WINDOW_SIZE: usize = 4;
/// A prefetch leaves room for a file that the application waits for.
const PREFETCH_WINDOW_SIZE: usize = 2;
/// Beyond it, the least urgent download is forgotten.
const DOWNLOAD_COUNT_MAX: usize = 10_000;
/// The longest delay between two requests for a file that is not uploaded yet.
const POLL_INTERVAL_MAX: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Downloads {
    by_hash: HashMap<AttachmentHash, Download>,
    /// The keys of `by_hash`, most urgent first.
    order: VecDeque<AttachmentHash>,
    /// The hash of each unanswered request.
    unanswered: Vec<AttachmentHash>,
    /// Something has happened since no further request could be created.
    is_changed: bool,
    /// At most the earliest `retry_at`.
    deadline: Option<Duration>,
}

struct Download {
    queries: Vec<QueryReference>,
    is_prefetch: bool,
    /// `Absent` for a prefetch that has found the cache full.
    state: AttachmentState,
    /// Known from the first chunk on.
    size: Option<u64>,
    saved_indexes: BTreeSet<u32>,
    /// Those since the last moment without an unanswered request.
    requested_indexes: BTreeSet<u32>,
    failure_count: u32,
    retry_at: Option<Duration>,
}

impl Download {
    fn is_active(&self) -> bool {
        matches!(self.state, AttachmentState::Downloading | AttachmentState::NotUploaded)
    }

    fn find_next_index(&self) -> Option<u32> {
        let is_missing = |index: &u32| {
            !self.saved_indexes.contains(index) && !self.requested_indexes.contains(index)
        };
        let chunk_count = if self.is_active() && self.retry_at.is_none() {
            self.size.map_or(1, count_chunks)
        } else {
            0
        };
        (0..chunk_count).find(is_missing)
    }
}

impl Downloads {
    /// The state and the count of saved chunks.
    pub fn get_progress(&self, hash: AttachmentHash) -> (AttachmentState, u32) {
        let download = self.by_hash.get(&hash);
        download.map_or((AttachmentState::Absent, 0), |download| {
            (download.state, download.saved_indexes.len() as u32)
        })
    }

    pub fn is_active(&self, hash: AttachmentHash) -> bool {
        self.by_hash.get(&hash).is_some_and(Download::is_active)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        if self.deadline.is_some_and(|deadline| deadline <= now) {
            self.by_hash
                .values_mut()
                .for_each(|download| _ = download.retry_at.take_if(|time| *time <= now));
            self.deadline = self.by_hash.values().filter_map(|item| item.retry_at).min();
            self.is_changed = true;
        }
    }

    pub fn end_connection(&mut self) {
        for hash in std::mem::take(&mut self.unanswered) {
            self.by_hash.entry(hash).and_modify(|download| download.requested_indexes.clear());
        }
        self.is_changed = true;
    }

    pub fn cancel_download(&mut self, hash: AttachmentHash) {
        if self.by_hash.remove(&hash).is_some() {
            self.order.retain(|candidate| *candidate != hash);
        }
    }

    /// Returns their hashes.
    pub fn cancel_all(&mut self) -> VecDeque<AttachmentHash> {
        self.by_hash.clear();
        std::mem::take(&mut self.order)
    }

    /// Its saved chunks are gone.
    pub fn forget_file(&mut self, hash: AttachmentHash) {
        self.by_hash
            .entry(hash)
            .and_modify(|download| (download.size, download.saved_indexes) = Default::default());
    }

    pub fn create_requests(&mut self, requests: &mut Vec<AttachmentRequest>) {
        if !std::mem::take(&mut self.is_changed) {
            return;
        }
        for &hash in &self.order {
            let download = self.by_hash.get_mut(&hash).expect("`order` has the keys of `by_hash`");
            let window_size = if download.is_prefetch { PREFETCH_WINDOW_SIZE } else { WINDOW_SIZE };
            if self.unanswered.len() >= window_size {
                return;
            }
            while let Some(index) =
                download.find_next_index().filter(|_| self.unanswered.len() < window_size)
            {
                download.requested_indexes.insert(index);
                self.unanswered.push(hash);
                requests.push(AttachmentRequest::Download {
                    hash,
                    index,
                    queries: download.queries.clone(),
                });
            }
        }
    }

    /// Counts a reply, and returns its download unless that has ended.
    fn take_reply(&mut self, hash: AttachmentHash) -> Option<&mut Download> {
        self.unanswered.remove(self.unanswered.iter().position(|candidate| *candidate == hash)?);
        self.is_changed = true;
        let download = self.by_hash.get_mut(&hash)?;
        if !self.unanswered.contains(&hash) {
            download.requested_indexes.clear();
        }
        Some(download).filter(|download| download.is_active())
    }

    fn postpone_download(&mut self, hash: AttachmentHash, delays: [Duration; 2], now: Duration) {
        let Some(download) = self.by_hash.get_mut(&hash).filter(|item| item.retry_at.is_none())
        else {
            return;
        };
        let [delay_min, delay_max] = delays;
        let retry_at = now + get_retry_delay(download.failure_count, delay_max).max(delay_min);
        (download.retry_at, download.failure_count) = (Some(retry_at), download.failure_count + 1);
        self.deadline = Some(self.deadline.map_or(retry_at, |deadline| deadline.min(retry_at)));
    }
}

impl Attachments {
    pub fn has_running_download(&self) -> bool {
        self.downloads
            .by_hash
            .values()
            .any(|download| download.state == AttachmentState::Downloading)
    }

    /// `find_queries` lists the queries that may return `hash`. They may close during the download.
    pub fn start_download(
        &mut self,
        hash: AttachmentHash,
        is_prefetch: bool,
        find_queries: impl FnOnce() -> Vec<QueryReference>,
    ) -> Result<(), Error> {
        let file = self.find_file(hash)?;
        file.inspect(|file| self.record_access(*file));
        let file = file.filter(|file| file.state != FileState::Damaged);
        if file.is_some_and(|file| file.state != FileState::Partial) {
            // No reader waits for a prefetch, so its file must give way on a full disk.
            if !is_prefetch {
                self.renew_lease(hash);
            }
            return Ok(());
        }
        let earlier = self.downloads.by_hash.get(&hash);
        let lacks_room = |download: &Download| {
            Ok::<_, Error>(
                download.state == AttachmentState::Absent
                    && !self.has_room_to_prefetch(download.size.unwrap_or(0))?,
            )
        };
        if let Some(earlier) = earlier.filter(|_| is_prefetch)
            && (earlier.is_active()
                || earlier.state == AttachmentState::Damaged
                || lacks_room(earlier)?)
        {
            return Ok(());
        }
        let mut queries = find_queries();
        // The node also tries the connection's subscriptions.
        queries.truncate(ATTACHMENT_QUERY_COUNT_MAX);
        if queries.is_empty() {
            queries.extend(
                earlier
                    .into_iter()
                    .filter(|item| item.is_active())
                    .flat_map(|item| item.queries.clone()),
            );
        }
        let requested_indexes =
            earlier.map(|earlier| earlier.requested_indexes.clone()).unwrap_or_default();
        let saved_indexes =
            file.map(|file| self.get_store()?.list_chunk_indexes(file.id)).transpose()?;
        let download = Download {
            state: if queries.is_empty() {
                AttachmentState::Denied
            } else {
                AttachmentState::Downloading
            },
            queries,
            is_prefetch,
            size: file.map(|file| file.size),
            saved_indexes: saved_indexes.into_iter().flatten().collect(),
            requested_indexes,
            failure_count: 0,
            retry_at: None,
        };
        let downloads = &mut self.downloads;
        downloads.cancel_download(hash);
        if downloads.order.len() == DOWNLOAD_COUNT_MAX
            && let Some(last) = downloads.order.pop_back()
        {
            downloads.by_hash.remove(&last);
        }
        downloads.order.insert(if is_prefetch { downloads.order.len() } else { 0 }, hash);
        downloads.by_hash.insert(hash, download);
        downloads.is_changed = true;
        self.changed_hashes.push(hash);
        // A crash may have come after the last chunk.
        file.map_or(Ok(()), |file| self.finish_download(file))
    }

    pub(super) fn receive_download_failure(
        &mut self,
        hash: AttachmentHash,
        failure: DownloadFailure,
    ) {
        let Some(download) = self.downloads.take_reply(hash) else { return };
        let (state, delays) = match failure {
            DownloadFailure::Denied => (AttachmentState::Denied, None),
            DownloadFailure::NotUploaded => {
                (AttachmentState::NotUploaded, Some([Duration::ZERO, POLL_INTERVAL_MAX]))
            }
            DownloadFailure::Retry(error) => {
                self.error = Some(error.message);
                (
                    download.state,
                    Some([Duration::from_millis(error.retry_after_ms.into()), FAILURE_DELAY_MAX]),
                )
            }
        };
        if std::mem::replace(&mut download.state, state) != state {
            self.changed_hashes.push(hash);
        }
        delays
            .inspect(|delays| self.downloads.postpone_download(hash, *delays, self.now.monotonic));
    }

    pub(super) fn receive_chunk(
        &mut self,
        hash: AttachmentHash,
        size: u64,
        index: u32,
        bytes: &[u8],
    ) {
        let Some(download) = self.downloads.take_reply(hash) else { return };
        (download.state, download.failure_count) = (AttachmentState::Downloading, 0);
        self.changed_hashes.push(hash);
        if !is_chunk_size(size, index, bytes.len())
            || download.size.is_some_and(|candidate| candidate != size)
        {
            download.state = AttachmentState::Damaged;
            let _ = self
                .find_file(hash)
                .and_then(|file| file.map_or(Ok(()), |file| self.delete_file(file)));
            return;
        }
        let is_prefetch = download.is_prefetch;
        let result = loop {
            match self.save_chunk(hash, size, index, bytes, is_prefetch) {
                // A prefetch is worth no more than the files that it would evict.
                Err(Error::StoreFull) if !is_prefetch && self.free_space() => {}
                result => break result,
            }
        };
        if let Err(error) = result {
            self.error = Some(error.to_string());
            let delay = if is_prefetch { POLL_INTERVAL_MAX } else { FAILURE_DELAY_MAX };
            self.downloads.postpone_download(hash, [delay / 4, delay], self.now.monotonic);
        }
    }

    fn get_download(&mut self, hash: AttachmentHash) -> &mut Download {
        self.downloads.by_hash.get_mut(&hash).expect("the download has not ended")
    }

    fn save_chunk(
        &mut self,
        hash: AttachmentHash,
        size: u64,
        index: u32,
        bytes: &[u8],
        is_prefetch: bool,
    ) -> Result<(), Error> {
        if let Some(file) = self.find_file(hash)?.filter(|file| file.state == FileState::Damaged) {
            self.delete_file(file)?;
        }
        self.get_download(hash).size = Some(size);
        let id = match self.find_file(hash)? {
            Some(file) => file.id,
            None if is_prefetch && !self.has_room_to_prefetch(size)? => {
                self.get_download(hash).state = AttachmentState::Absent;
                return Ok(());
            }
            None => {
                let now = self.now;
                self.trim_at = Some(now.monotonic);
                self.get_store()?.create_file(Some(hash), size, now.unix_ms)?
            }
        };
        self.get_store()?.save_chunk(id, index, bytes)?;
        self.get_download(hash).saved_indexes.insert(index);
        let result = self.finish_download(FileRecord { id, hash, size, state: FileState::Partial });
        // The chunk is then requested again, which repeats this.
        result.inspect_err(|_| _ = self.get_download(hash).saved_indexes.remove(&index))
    }

    /// Verifies the file, if it has every chunk.
    fn finish_download(&mut self, file: FileRecord) -> Result<(), Error> {
        if self.get_download(file.hash).saved_indexes.len() < count_chunks(file.size) as usize {
            return Ok(());
        }
        match self.load_outline(file) {
            Err(Error::AttachmentAbsent(_)) => {
                self.get_download(file.hash).state = AttachmentState::Damaged
            }
            result => {
                result?;
                self.set_file_state(file, FileState::Downloaded)?;
                self.downloads.cancel_download(file.hash);
                self.renew_lease(file.hash);
            }
        }
        Ok(())
    }
}
