//! The requests that copy an attachment from or to a `path`. Each becomes one request per chunk.

use std::fs::File;
use std::io::{Read, Write};
use std::path::PathBuf;

use muster_device::{
    ATTACHMENT_CHUNK_SIZE, AttachmentCommand, AttachmentHash, Error, Request, Response,
    check_attachment_size,
};
use serde::Deserialize;
use serde_json::Value as Json;
use tempfile::NamedTempFile;

#[derive(Deserialize)]
#[serde(tag = "op")]
enum Operation {
    #[serde(rename = "add_attachment")]
    Add,
    #[serde(rename = "read_attachment")]
    Read { hash: AttachmentHash },
}

#[derive(Deserialize)]
pub struct FileCopy {
    #[serde(default)]
    pub id: Json,
    path: PathBuf,
    #[serde(flatten)]
    operation: Operation,
    #[serde(skip, default = "rand::random")]
    draft_id: u64,
    #[serde(skip)]
    offset: u64,
    #[serde(skip)]
    source: Option<File>,
    /// It gets the name `path` when it is whole.
    #[serde(skip)]
    destination: Option<NamedTempFile>,
}

impl FileCopy {
    /// `None` if `line` is another request.
    pub fn parse(line: &[u8]) -> Option<Self> {
        serde_json::from_slice(line).ok()
    }

    pub fn create_request(&mut self) -> Result<Request, Error> {
        let offset = self.offset;
        let command = match self.operation {
            Operation::Read { hash } => AttachmentCommand::Read { hash, offset },
            Operation::Add => {
                let (bytes, size) = self.read_chunk().map_err(|error| self.convert_error(error))?;
                check_attachment_size(size)?;
                self.offset += bytes.len() as u64;
                let is_last = bytes.len() < ATTACHMENT_CHUNK_SIZE;
                AttachmentCommand::Add {
                    draft_id: self.draft_id,
                    offset,
                    bytes: bytes.into(),
                    is_last,
                }
            }
        };
        Ok(Request::Attachment(command))
    }

    /// Takes the response to the last request. Returns that of the whole copy, once it has ended.
    pub fn handle_response(
        &mut self,
        response: Result<Response, Error>,
    ) -> Option<Result<Response, Error>> {
        match response {
            Ok(Response::Done) => None,
            Ok(Response::Bytes(bytes)) => match self.write_chunk(&bytes) {
                Ok(()) => bytes.is_empty().then_some(Ok(Response::Done)),
                Err(error) => Some(Err(self.convert_error(error))),
            },
            response => Some(response),
        }
    }

    /// Also returns the size of the file.
    fn read_chunk(&mut self) -> std::io::Result<(Vec<u8>, u64)> {
        let file = self.source.take().map_or_else(|| File::open(&self.path), Ok)?;
        let (file, mut bytes) = (self.source.insert(file), Vec::new());
        Read::take(&*file, ATTACHMENT_CHUNK_SIZE as u64).read_to_end(&mut bytes)?;
        Ok((bytes, file.metadata()?.len()))
    }

    fn write_chunk(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        let create_file = || {
            NamedTempFile::new_in(std::path::absolute(&self.path)?.parent().unwrap_or(&self.path))
        };
        let mut file = self.destination.take().map_or_else(create_file, Ok)?;
        if bytes.is_empty() {
            return Ok(file.persist(&self.path).map(drop)?);
        }
        file.write_all(bytes)?;
        (self.destination, self.offset) = (Some(file), self.offset + bytes.len() as u64);
        Ok(())
    }

    fn convert_error(&self, error: std::io::Error) -> Error {
        Error::InvalidRequest(format!("{}: {error}", self.path.display()))
    }
}
