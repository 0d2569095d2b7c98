//! WebSocket binary frames: a version, a compression byte, and postcard messages.

use std::cell::RefCell;
use std::io::Read;

use serde::Serialize;
use serde::de::DeserializeOwned;
use zstd::zstd_safe::{CCtx, DCtx, ResetDirective, compress_bound, get_error_name};

use crate::{ClientMessage, ServerMessage};

/// Covers the framing, the messages, the row encoding and the digests.
pub const PROTOCOL_VERSION: u16 = 1;
/// The most messages that a decoder accepts in one frame.
pub const FRAME_MESSAGE_COUNT_MAX: usize = 65_536;

const HEADER_SIZE: usize = 3;
const UNCOMPRESSED: u8 = 0;
const ZSTD: u8 = 1;
const COMPRESSIBLE_SIZE_MIN: usize = 512;
const ZSTD_LEVEL: i32 = 1;
/// Bounds the decoder's buffer to 1 MiB. `ZSTD_LEVEL` uses a window of at most 512 KiB.
const ZSTD_WINDOW_LOG_MAX: u32 = 20;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("the frame has protocol version {0}, expected {PROTOCOL_VERSION}")]
    UnsupportedVersion(u16),
    #[error("the frame's messages exceed {size_max} bytes")]
    TooLarge { size_max: usize },
    #[error("the frame is malformed: {0}")]
    Malformed(String),
}

pub fn encode_client_frame(messages: &[ClientMessage]) -> Vec<u8> {
    encode_frame(messages)
}

pub fn encode_server_frame(messages: &[ServerMessage]) -> Vec<u8> {
    encode_frame(messages)
}

/// `size_max` bounds the messages' bytes after decompression.
pub fn decode_client_frame(
    frame: &[u8],
    size_max: usize,
) -> Result<Vec<ClientMessage>, FrameError> {
    decode_frame(frame, size_max)
}

/// `size_max` bounds the messages' bytes after decompression.
pub fn decode_server_frame(
    frame: &[u8],
    size_max: usize,
) -> Result<Vec<ServerMessage>, FrameError> {
    decode_frame(frame, size_max)
}

fn encode_frame<Message: Serialize>(messages: &[Message]) -> Vec<u8> {
    let [low, high] = PROTOCOL_VERSION.to_le_bytes();
    let mut frame = vec![low, high, UNCOMPRESSED];
    for message in messages {
        postcard::to_io(message, &mut frame).expect("every message is serializable");
    }
    let payload = &frame[HEADER_SIZE..];
    if payload.len() >= COMPRESSIBLE_SIZE_MIN {
        let mut compressed = Vec::with_capacity(compress_bound(payload.len()));
        let result = COMPRESSOR
            .with_borrow_mut(|context| context.compress(&mut compressed, payload, ZSTD_LEVEL));
        if result.is_ok() && compressed.len() < payload.len() {
            return [&[low, high, ZSTD], compressed.as_slice()].concat();
        }
    }
    frame
}

fn decode_frame<Message: DeserializeOwned>(
    frame: &[u8],
    size_max: usize,
) -> Result<Vec<Message>, FrameError> {
    let Some((&[low, high, compression], payload)) = frame.split_first_chunk::<HEADER_SIZE>()
    else {
        return Err(FrameError::Malformed(format!("its length is only {} bytes", frame.len())));
    };
    let version = u16::from_le_bytes([low, high]);
    if version != PROTOCOL_VERSION {
        return Err(FrameError::UnsupportedVersion(version));
    }
    let decompressed;
    let mut payload = match compression {
        UNCOMPRESSED => payload,
        ZSTD => {
            decompressed = decompress(payload, size_max.saturating_add(1))
                .map_err(|error| FrameError::Malformed(format!("decompression failed: {error}")))?;
            decompressed.as_slice()
        }
        other => return Err(FrameError::Malformed(format!("unknown compression method {other}"))),
    };
    if payload.len() > size_max {
        return Err(FrameError::TooLarge { size_max });
    }
    let mut messages = Vec::new();
    while !payload.is_empty() {
        if messages.len() == FRAME_MESSAGE_COUNT_MAX {
            return Err(FrameError::Malformed(format!(
                "more than {FRAME_MESSAGE_COUNT_MAX} messages"
            )));
        }
        let (message, rest) = postcard::take_from_bytes(payload).map_err(|error| {
            FrameError::Malformed(format!("message {}: {error}", messages.len()))
        })?;
        messages.push(message);
        payload = rest;
    }
    Ok(messages)
}

/// The first `size_max` decompressed bytes. The size that `compressed` declares is not trusted.
pub(crate) fn decompress(compressed: &[u8], size_max: usize) -> std::io::Result<Vec<u8>> {
    DECOMPRESSOR.with_borrow_mut(|context| {
        context
            .reset(ResetDirective::SessionOnly)
            .map_err(|code| std::io::Error::other(get_error_name(code)))?;
        let mut decoder = zstd::stream::read::Decoder::with_context(compressed, context);
        decoder.window_log_max(ZSTD_WINDOW_LOG_MAX)?;
        let mut output = Vec::new();
        decoder.take(size_max as u64).read_to_end(&mut output)?;
        Ok(output)
    })
}
