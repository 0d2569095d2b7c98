//! Adds, downloads and reads attachments, a chunk at a time.

use std::path::Path;

use bytes::Bytes;
use muster_device::{
    ATTACHMENT_CHUNK_SIZE, AttachmentCommand, Request, Response, check_attachment_size,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::dispatch::Reply;
use crate::{AttachmentHash, AttachmentState, AttachmentStatus, Client, Error};

/// A file that is being added. If it is dropped, the device deletes its bytes later.
pub struct AttachmentDraft {
    client: Client,
    draft_id: u64,
    size: u64,
}

impl AttachmentDraft {
    /// After an error the draft is discarded.
    pub async fn append_bytes(&mut self, bytes: &[u8]) -> Result<(), Error> {
        check_attachment_size(bytes.len() as u64)?;
        for chunk in bytes.chunks(ATTACHMENT_CHUNK_SIZE) {
            self.send_bytes(Bytes::copy_from_slice(chunk), false).await?;
        }
        Ok(())
    }

    /// Returns after the store's fsync.
    pub async fn finish(mut self) -> Result<AttachmentHash, Error> {
        Ok(expect_status(self.send_bytes(Bytes::new(), true).await?).hash)
    }

    async fn send_bytes(&mut self, bytes: Bytes, is_last: bool) -> Result<Response, Error> {
        let (draft_id, offset) = (self.draft_id, self.size);
        self.size += bytes.len() as u64;
        self.client.run_command(AttachmentCommand::Add { draft_id, offset, bytes, is_last }).await
    }
}

fn expect_status(response: Response) -> AttachmentStatus {
    let Response::Attachment(status) = response else {
        unreachable!("responses are in the order of the requests")
    };
    status
}

fn convert_error(error: std::io::Error) -> Error {
    Error::InvalidRequest(format!("the attachment's source or destination failed: {error}"))
}

impl Client {
    pub fn create_attachment_draft(&self) -> AttachmentDraft {
        AttachmentDraft { client: self.clone(), draft_id: rand::random(), size: 0 }
    }

    /// Returns after the store's fsync. A write that names the hash starts the upload.
    pub async fn add_attachment(
        &self,
        mut content: impl AsyncRead + Unpin,
    ) -> Result<AttachmentHash, Error> {
        let mut draft = self.create_attachment_draft();
        let mut buffer = vec![0; ATTACHMENT_CHUNK_SIZE];
        loop {
            match content.read(&mut buffer).await.map_err(convert_error)? {
                0 => return draft.finish().await,
                size => draft.append_bytes(&buffer[..size]).await?,
            }
        }
    }

    /// Copies the file at `path`, which the caller may delete afterwards.
    pub async fn add_attachment_file(
        &self,
        path: impl AsRef<Path>,
    ) -> Result<AttachmentHash, Error> {
        let file = tokio::fs::File::open(path).await.map_err(convert_error)?;
        check_attachment_size(file.metadata().await.map_err(convert_error)?.len())?;
        self.add_attachment(file).await
    }

    /// Returns when the device has the file, so it waits while the device is offline. The download
    /// continues if the call is cancelled, and also after [`Error::AttachmentNotUploaded`].
    pub async fn download_attachment(
        &self,
        hash: AttachmentHash,
    ) -> Result<AttachmentStatus, Error> {
        let mut status = self.start_attachment_download(hash).await?;
        while status.state == AttachmentState::Downloading {
            status = self.wait_for_attachment_change(status).await?;
        }
        status.require_available().map(|()| status)
    }

    /// Like [`Self::download_attachment`], but it returns at once.
    pub async fn start_attachment_download(
        &self,
        hash: AttachmentHash,
    ) -> Result<AttachmentStatus, Error> {
        self.run_command(AttachmentCommand::Download(hash)).await.map(expect_status)
    }

    /// Downloads the file if necessary, and returns its content.
    pub async fn get_attachment(&self, hash: AttachmentHash) -> Result<Vec<u8>, Error> {
        let mut content = Vec::new();
        self.copy_attachment(hash, &mut content).await.map(|()| content)
    }

    /// Like [`Self::get_attachment`], with only one chunk in memory.
    pub async fn copy_attachment(
        &self,
        hash: AttachmentHash,
        mut destination: impl AsyncWrite + Unpin,
    ) -> Result<(), Error> {
        let mut offset = 0;
        loop {
            let bytes = self.read_attachment(hash, offset).await?;
            if bytes.is_empty() {
                return destination.flush().await.map_err(convert_error);
            }
            destination.write_all(&bytes).await.map_err(convert_error)?;
            offset += bytes.len() as u64;
        }
    }

    /// Downloads the file if necessary. Returns some bytes from `offset` on, and none only at its end.
    pub async fn read_attachment(&self, hash: AttachmentHash, offset: u64) -> Result<Bytes, Error> {
        let read = || self.run_command(AttachmentCommand::Read { hash, offset });
        let response = match read().await {
            Err(
                Error::AttachmentAbsent(_)
                | Error::AttachmentDenied(_)
                | Error::AttachmentNotUploaded(_)
                | Error::AttachmentDamaged(_),
            ) => {
                self.download_attachment(hash).await?;
                read().await?
            }
            response => response?,
        };
        let Response::Bytes(bytes) = response else {
            unreachable!("responses are in the order of the requests")
        };
        Ok(bytes)
    }

    /// Downloads the files in the background, as far as the cache has room. It returns at once.
    pub async fn prefetch_attachments(&self, hashes: Vec<AttachmentHash>) -> Result<(), Error> {
        self.run_command(AttachmentCommand::Prefetch(hashes)).await.map(drop)
    }

    /// Stops the file's download, and deletes the device's copy. It fails if a write needs that.
    pub async fn remove_attachment(&self, hash: AttachmentHash) -> Result<(), Error> {
        self.run_command(AttachmentCommand::Remove(hash)).await.map(drop)
    }

    pub async fn get_attachment_status(
        &self,
        hash: AttachmentHash,
    ) -> Result<AttachmentStatus, Error> {
        self.run_command(AttachmentCommand::GetStatus(hash)).await.map(expect_status)
    }

    /// Returns the status of the same file as soon as it differs from `previous`.
    pub async fn wait_for_attachment_change(
        &self,
        previous: AttachmentStatus,
    ) -> Result<AttachmentStatus, Error> {
        let mut changes = self.status_changes.clone();
        loop {
            changes.mark_unchanged();
            let status = self.get_attachment_status(previous.hash).await?;
            if status != previous {
                return Ok(status);
            }
            changes.changed().await.map_err(|_| Error::Closed)?;
        }
    }

    async fn run_command(&self, command: AttachmentCommand) -> Result<Response, Error> {
        match self.send_request(Request::Attachment(command)).await? {
            Reply::Response(response) => Ok(response),
            _ => unreachable!("responses are in the order of the requests"),
        }
    }
}
