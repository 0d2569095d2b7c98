//! The frames of each direction, in every protocol version that a node serves.

use crate::frame::{BASE_VERSION, FrameError, PROTOCOL_VERSION, decode_frame, encode_frame};
use crate::{ClientMessage, PushedMutation, ServerMessage, SetRequest};

pub fn encode_client_frame(messages: &[ClientMessage]) -> Vec<u8> {
    let is_new = messages.iter().any(|own| match own {
        ClientMessage::Push(push) => {
            push.mutations.iter().any(|own| matches!(own, PushedMutation::DiscardCall { .. }))
        }
        _ => matches!(own, ClientMessage::RecordedClaims(_)),
    });
    encode_frame(
        if is_new { PROTOCOL_VERSION } else { BASE_VERSION },
        messages,
        !matches!(messages.last(), Some(ClientMessage::Piece(_))),
    )
}

pub fn encode_server_frame(messages: &[ServerMessage]) -> Vec<u8> {
    encode_frame(BASE_VERSION, messages, !matches!(messages.last(), Some(ServerMessage::Piece(_))))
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
