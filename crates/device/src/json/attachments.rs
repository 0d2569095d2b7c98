//! The lines about attachments. Bytes are in base64.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use serde::{Deserialize, Deserializer};
use serde_json::{Value as Json, json};

use crate::{AttachmentCommand, AttachmentHash, AttachmentStatus};

#[derive(Deserialize)]
#[serde(tag = "op")]
pub(super) enum JsonCommand {
    #[serde(rename = "add_attachment")]
    Add {
        #[serde(deserialize_with = "decode_base64")]
        data: Bytes,
        #[serde(default)]
        draft_id: u64,
        #[serde(default)]
        offset: u64,
        #[serde(default)]
        has_more: bool,
    },
    #[serde(rename = "get_attachment_status")]
    GetStatus { hash: AttachmentHash },
    #[serde(rename = "download_attachment")]
    Download { hash: AttachmentHash },
    #[serde(rename = "prefetch_attachments")]
    Prefetch { hashes: Vec<AttachmentHash> },
    #[serde(rename = "read_attachment")]
    Read {
        hash: AttachmentHash,
        #[serde(default)]
        offset: u64,
    },
    #[serde(rename = "remove_attachment")]
    Remove { hash: AttachmentHash },
}

fn decode_base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let text = String::deserialize(deserializer)?;
    BASE64_STANDARD.decode(text).map(Bytes::from).map_err(serde::de::Error::custom)
}

impl From<JsonCommand> for AttachmentCommand {
    fn from(command: JsonCommand) -> Self {
        match command {
            JsonCommand::Add { data, draft_id, offset, has_more } => {
                Self::Add { draft_id, offset, bytes: data, is_last: !has_more }
            }
            JsonCommand::GetStatus { hash } => Self::GetStatus(hash),
            JsonCommand::Download { hash } => Self::Download(hash),
            JsonCommand::Prefetch { hashes } => Self::Prefetch(hashes),
            JsonCommand::Read { hash, offset } => Self::Read { hash, offset },
            JsonCommand::Remove { hash } => Self::Remove(hash),
        }
    }
}

pub(super) fn format_bytes(bytes: &[u8]) -> Json {
    BASE64_STANDARD.encode(bytes).into()
}

pub fn format_attachment(status: &AttachmentStatus) -> Json {
    json!({
        "hash": status.hash,
        "state": status.state.get_name(),
        "size": status.size,
        "transferred_size": status.transferred_size,
    })
}
