//! Adds a file, a piece at a time, so that its size bounds neither memory nor a write's delay.

use std::time::Duration;

use muster_plan::AttachmentHash;
use muster_protocol::ATTACHMENT_CHUNK_SIZE;

use super::{Attachments, check_attachment_size};
use crate::Error;
use crate::store::FileId;

/// Bounds the memory of the drafts that their callers have abandoned.
const DRAFT_COUNT_MAX: usize = 256;
const DRAFT_TIMEOUT: Duration = Duration::from_secs(600);

pub(super) struct Draft {
    file_id: FileId,
    saved_chunk_count: u32,
    /// The bytes after the saved chunks. Unless the file is empty, it has the last byte so far.
    buffer: Vec<u8>,
    appended_at: Duration,
}

impl Draft {
    fn get_size(&self) -> u64 {
        u64::from(self.saved_chunk_count) * ATTACHMENT_CHUNK_SIZE as u64 + self.buffer.len() as u64
    }
}

impl Attachments {
    /// Buffers `bytes`. [`Self::save_draft`] or [`Self::discard_draft`] must follow.
    pub fn append_to_draft(
        &mut self,
        draft_id: u64,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Error> {
        let size = self.drafts.get(&draft_id).map_or(0, Draft::get_size);
        if offset != size {
            return Err(Error::InvalidRequest(format!(
                "offset is {offset}, but draft {draft_id} has {size} bytes"
            )));
        }
        check_attachment_size(size + bytes.len() as u64)?;
        let now = self.now;
        if !self.drafts.contains_key(&draft_id) {
            if self.drafts.len() == DRAFT_COUNT_MAX {
                return Err(Error::LimitExceeded(format!(
                    "{DRAFT_COUNT_MAX} attachments are being added"
                )));
            }
            let file_id = self.get_store()?.create_file(None, 0, now.unix_ms)?;
            let draft = Draft {
                file_id,
                saved_chunk_count: 0,
                buffer: Vec::new(),
                appended_at: now.monotonic,
            };
            self.drafts.insert(draft_id, draft);
        }
        let draft = self.drafts.get_mut(&draft_id).expect("it was just inserted");
        draft.buffer.extend_from_slice(bytes);
        draft.appended_at = now.monotonic;
        Ok(())
    }

    /// Saves the whole chunks, and with `is_last` the file. It can be repeated after a failure.
    pub fn save_draft(
        &mut self,
        draft_id: u64,
        is_last: bool,
    ) -> Result<Option<AttachmentHash>, Error> {
        let (Some(store), Some(draft)) = (&self.store, self.drafts.get_mut(&draft_id)) else {
            unreachable!("`append_to_draft` has created both")
        };
        let mut saved_size = 0;
        let mut whole_chunks = draft.buffer[..draft.buffer.len().saturating_sub(1)]
            .chunks_exact(ATTACHMENT_CHUNK_SIZE);
        let result = whole_chunks.try_for_each(|chunk| {
            store.save_chunk(draft.file_id, draft.saved_chunk_count, chunk)?;
            (draft.saved_chunk_count, saved_size) =
                (draft.saved_chunk_count + 1, saved_size + chunk.len());
            Ok(())
        });
        draft.buffer.drain(..saved_size);
        if result.is_err() || !is_last {
            return result.map(|()| None);
        }
        store.save_chunk(draft.file_id, draft.saved_chunk_count, &draft.buffer)?;
        let (outline, _) = store.load_outline(draft.file_id, draft.get_size())?;
        store.finish_draft(draft.file_id, outline.hash, outline.size)?;
        self.drafts.remove(&draft_id);
        self.downloads.cancel_download(outline.hash);
        self.changed_hashes.push(outline.hash);
        self.uploads.may_have_due_files = true;
        self.has_garbage = true;
        Ok(Some(outline.hash))
    }

    pub fn discard_draft(&mut self, draft_id: u64) {
        if let (Some(store), Some(draft)) = (&self.store, self.drafts.remove(&draft_id)) {
            // Otherwise the next opening deletes it.
            self.has_garbage |= store.delete_file(draft.file_id).is_ok();
        }
    }

    pub(super) fn discard_idle_drafts(&mut self) {
        let idle = self
            .drafts
            .iter()
            .filter(|(_, draft)| draft.appended_at + DRAFT_TIMEOUT <= self.now.monotonic);
        for draft_id in Vec::from_iter(idle.map(|(&draft_id, _)| draft_id)) {
            self.discard_draft(draft_id);
        }
    }
}
