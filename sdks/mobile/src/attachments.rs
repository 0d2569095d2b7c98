//! Attachments, which cross the foreign function interface a chunk at a time.

use std::sync::Arc;

use muster_client::{self as client, AttachmentDraft, AttachmentHash, Error};
use tokio::sync::Mutex;

use crate::CoreClient;
use crate::records::CoreError;

#[uniffi::remote(Enum)]
pub enum AttachmentState {
    Absent,
    Local,
    Uploading,
    Stored,
    Downloading,
    NotUploaded,
    Denied,
    Damaged,
}

type AttachmentState = client::AttachmentState;

#[derive(uniffi::Record)]
pub struct AttachmentStatus {
    state: AttachmentState,
    size: Option<u64>,
    transferred_size: u64,
}

impl From<client::AttachmentStatus> for AttachmentStatus {
    fn from(
        client::AttachmentStatus { state, size, transferred_size, .. }: client::AttachmentStatus,
    ) -> Self {
        Self { state, size, transferred_size }
    }
}

fn parse_hash(text: &str) -> Result<AttachmentHash, Error> {
    text.parse().map_err(|error| Error::InvalidRequest(format!("{text:?}: {error}")))
}

#[uniffi::export]
pub fn check_attachment_size(size: u64) -> Result<(), CoreError> {
    Ok(client::check_attachment_size(size)?)
}

/// `None` once it is finished.
#[derive(uniffi::Object)]
pub struct CoreDraft(Mutex<Option<AttachmentDraft>>);

#[uniffi::export]
impl CoreDraft {
    pub async fn append_bytes(&self, bytes: Vec<u8>) -> Result<(), CoreError> {
        Ok(self.0.lock().await.as_mut().ok_or(Error::Closed)?.append_bytes(&bytes).await?)
    }

    pub async fn finish(&self) -> Result<String, CoreError> {
        let draft = self.0.lock().await.take().ok_or(Error::Closed)?;
        Ok(draft.finish().await?.to_string())
    }
}

#[uniffi::export]
impl CoreClient {
    pub fn create_attachment_draft(&self) -> Arc<CoreDraft> {
        Arc::new(CoreDraft(Some(self.client.create_attachment_draft()).into()))
    }

    pub async fn read_attachment(&self, hash: String, offset: u64) -> Result<Vec<u8>, CoreError> {
        Ok(self.client.read_attachment(parse_hash(&hash)?, offset).await?.into())
    }

    pub async fn prefetch_attachments(&self, hashes: Vec<String>) -> Result<(), CoreError> {
        let hashes = hashes.iter().map(|hash| parse_hash(hash)).collect::<Result<_, _>>()?;
        Ok(self.client.prefetch_attachments(hashes).await?)
    }

    pub async fn remove_attachment(&self, hash: String) -> Result<(), CoreError> {
        Ok(self.client.remove_attachment(parse_hash(&hash)?).await?)
    }

    /// Returns as soon as the status differs from `previous`.
    pub async fn wait_for_attachment_change(
        &self,
        hash: String,
        previous: Option<AttachmentStatus>,
    ) -> Result<AttachmentStatus, CoreError> {
        let hash = parse_hash(&hash)?;
        let Some(AttachmentStatus { state, size, transferred_size }) = previous else {
            return Ok(self.client.get_attachment_status(hash).await?.into());
        };
        let previous = client::AttachmentStatus { hash, state, size, transferred_size };
        Ok(self.client.wait_for_attachment_change(previous).await?.into())
    }
}
