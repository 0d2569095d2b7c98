//! The frames of each direction, in every protocol version that a node serves.

use crate::frame::{BASE_VERSION, FrameError, decode_frame, encode_frame};
use crate::{AttachmentRequest, ClientMessage, PushedMutation, ServerMessage, SetRequest};

/// The version that has introduced `message`, or a part of it.
fn get_client_version(message: &ClientMessage) -> u16 {
    let is_discard_call =
        |mutation: &PushedMutation| matches!(mutation, PushedMutation::DiscardCall { .. });
    match message {
        ClientMessage::SeenCommits(_) | ClientMessage::Attachment(_) => 4,
        ClientMessage::RecordedClaims(_) => 3,
        ClientMessage::Push(push) if push.mutations.iter().any(is_discard_call) => 3,
        _ => BASE_VERSION,
    }
}

/// The version that has introduced `message`.
fn get_server_version(message: &ServerMessage) -> u16 {
    match message {
        ServerMessage::Commit(_)
        | ServerMessage::LinkPositions(_)
        | ServerMessage::Attachment(_)
        | ServerMessage::ResultTimes(_) => 4,
        _ => BASE_VERSION,
    }
}

pub fn encode_client_frame(messages: &[ClientMessage]) -> Vec<u8> {
    let version = messages.iter().map(get_client_version).fold(BASE_VERSION, u16::max);
    encode_frame(version, messages, !matches!(messages.last(), Some(ClientMessage::Piece(_))))
}

pub fn encode_server_frame(messages: &[ServerMessage]) -> Vec<u8> {
    let version = messages.iter().map(get_server_version).fold(BASE_VERSION, u16::max);
    let is_compressed = match messages {
        [ServerMessage::SetData(data)] => crate::sets::is_compressed_message(data),
        _ => matches!(messages.last(), Some(ServerMessage::Piece(_))),
    };
    encode_frame(version, messages, !is_compressed)
}

/// `size_max` bounds the messages' bytes after decompression.
pub fn decode_client_frame(
    frame: &[u8],
    size_max: usize,
) -> Result<Vec<ClientMessage>, FrameError> {
    let count_items = |message: &ClientMessage| match message {
        ClientMessage::Hello(hello) => hello.streams.len() + hello.subscriptions.len(),
        ClientMessage::Subscribe(subscriptions) => subscriptions.len(),
        ClientMessage::Push(push) => push.mutations.len(),
        ClientMessage::Set(SetRequest::Chunks { requests, .. }) => requests.len(),
        ClientMessage::SeenCommits(commits) => commits.count_commits(),
        ClientMessage::Attachment(AttachmentRequest::Download { queries, .. }) => queries.len(),
        ClientMessage::Attachment(AttachmentRequest::Prove(proofs)) => proofs.len(),
        ClientMessage::Attachment(AttachmentRequest::Check(hashes)) => hashes.len(),
        _ => 0,
    };
    decode_frame(frame, size_max, count_items)
}

/// `size_max` bounds the messages' bytes after decompression.
pub fn decode_server_frame(
    frame: &[u8],
    size_max: usize,
) -> Result<Vec<ServerMessage>, FrameError> {
    decode_frame(frame, size_max, |_| 0)
}
