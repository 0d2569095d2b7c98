//! Frames: a version, a compression byte, and postcard messages.

use std::borrow::Cow;
use std::cell::RefCell;
use std::io::Read;

use serde::de::{DeserializeOwned, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zstd::zstd_safe::{
    CCtx, DCtx, ResetDirective, compress_bound, get_error_name, get_frame_content_size,
};

/// Covers the framing, the messages, the row encoding and the digests.
pub const PROTOCOL_VERSION: u16 = 4;
/// The version of each frame that has no message of a later one, so that older peers can read it.
pub(crate) const BASE_VERSION: u16 = 2;
/// The oldest version that a node serves.
const PROTOCOL_VERSION_MIN: u16 = BASE_VERSION;
/// The most messages that a decoder accepts in one frame.
pub const FRAME_MESSAGE_COUNT_MAX: usize = 65_536;
/// The most mutations, subscriptions, streams and chunk requests in one frame from a device. Each
/// can be far larger in memory than in the frame.
pub const FRAME_ITEM_COUNT_MAX: usize = 65_536;

const HEADER_SIZE: usize = 3;
const UNCOMPRESSED: u8 = 0;
const ZSTD: u8 = 1;
/// The dictionary's XXH3-64 precedes the compressed bytes.
const ZSTD_WITH_DICTIONARY: u8 = 2;
const COMPRESSIBLE_SIZE_MIN: usize = 512;
const ZSTD_LEVEL: i32 = 1;
/// `ZSTD_LEVEL` finds only two thirds of a dictionary's matches.
const ZSTD_DICTIONARY_LEVEL: i32 = 3;
/// Bounds the decoder's buffer to 1 MiB. `ZSTD_LEVEL` uses a window of at most 512 KiB.
const ZSTD_WINDOW_LOG_MAX: u32 = 20;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error(
        "the frame has protocol version {0}, expected {PROTOCOL_VERSION_MIN} to {PROTOCOL_VERSION}"
    )]
    UnsupportedVersion(u16),
    #[error("the frame's messages exceed {size_max} bytes")]
    TooLarge { size_max: usize },
    #[error("the frame is malformed: {0}")]
    Malformed(String),
}

/// Only a receiver that has `dictionary` can decode the result, with [`remove_dictionary`].
pub(crate) fn encode_with_dictionary(messages: &[impl Serialize], dictionary: &[u8]) -> Vec<u8> {
    let frame = encode_frame(BASE_VERSION, messages, false);
    let mut compressed = Vec::with_capacity(compress_bound(frame.len()));
    COMPRESSOR
        .with_borrow_mut(|context| {
            let payload = &frame[HEADER_SIZE..];
            context.compress_using_dict(
                &mut compressed,
                payload,
                &to_raw_dictionary(dictionary),
                ZSTD_DICTIONARY_LEVEL,
            )
        })
        .expect("the output has the capacity of `compress_bound`");
    let hash = xxh3_64(dictionary).to_le_bytes();
    [&frame[..HEADER_SIZE - 1], &[ZSTD_WITH_DICTIONARY], &hash, &compressed].concat()
}

/// Decompresses `frame` if it needs one of `dictionaries`, to at most one byte more than `size_max`.
pub(crate) fn remove_dictionary<'a, 'b>(
    frame: &'a [u8],
    mut dictionaries: impl Iterator<Item = &'b [u8]>,
    size_max: usize,
) -> Result<Cow<'a, [u8]>, FrameError> {
    let [low, high, ZSTD_WITH_DICTIONARY, payload @ ..] = frame else { return Ok(frame.into()) };
    let (dictionary, compressed) = dictionaries
        .find_map(|bytes| Some((bytes, payload.strip_prefix(&xxh3_64(bytes).to_le_bytes())?)))
        .ok_or_else(|| FrameError::Malformed("it needs another dictionary".into()))?;
    let mut output = vec![*low, *high, UNCOMPRESSED];
    zstd::Decoder::with_dictionary(compressed, &to_raw_dictionary(dictionary))
        .and_then(|decoder| {
            decoder.take(size_max.saturating_add(1) as u64).read_to_end(&mut output)
        })
        .map_err(|error| FrameError::Malformed(format!("decompression failed: {error}")))?;
    Ok(output.into())
}

/// zstd would parse bytes that start with the magic number of a trained dictionary.
fn to_raw_dictionary(bytes: &[u8]) -> Vec<u8> {
    [&[0], bytes].concat()
}

/// The token of the `Hello` that starts `frame`. It decompresses nothing beyond the token, so an
/// unauthenticated frame costs a node little.
pub fn decode_hello_token(frame: &[u8], token_size_max: usize) -> Result<String, FrameError> {
    /// The first variant of `ClientMessage`, up to the first field of `Hello`.
    #[derive(Deserialize)]
    enum FirstMessage {
        Hello { token: String },
    }
    /// The variant's index and the token's length.
    const PREFIX_SIZE_MAX: usize = 11;
    let payload = read_payload(frame, token_size_max + PREFIX_SIZE_MAX)?;
    match postcard::from_bytes(&payload) {
        Ok(FirstMessage::Hello { token }) if token.len() <= token_size_max => Ok(token),
        _ => Err(FrameError::Malformed(format!(
            "expected Hello first, with a token of at most {token_size_max} bytes"
        ))),
    }
}

/// A piece is part of a frame that is already compressed.
pub(crate) fn encode_frame<Message: Serialize>(
    version: u16,
    messages: &[Message],
    is_compressible: bool,
) -> Vec<u8> {
    let [low, high] = version.to_le_bytes();
    let mut frame = vec![low, high, UNCOMPRESSED];
    for message in messages {
        postcard::to_io(message, &mut frame).expect("every message is serializable");
    }
    let payload = &frame[HEADER_SIZE..];
    if is_compressible && payload.len() >= COMPRESSIBLE_SIZE_MIN {
        let compressed = compress(payload);
        if compressed.len() < payload.len() {
            return [&[low, high, ZSTD], compressed.as_slice()].concat();
        }
    }
    frame
}

/// The messages' bytes. A compressed payload is cut off at `size_max`.
fn read_payload(frame: &[u8], size_max: usize) -> Result<Cow<'_, [u8]>, FrameError> {
    let Some((&[low, high, compression], payload)) = frame.split_first_chunk::<HEADER_SIZE>()
    else {
        return Err(FrameError::Malformed(format!("its length is only {} bytes", frame.len())));
    };
    let version = u16::from_le_bytes([low, high]);
    if !(PROTOCOL_VERSION_MIN..=PROTOCOL_VERSION).contains(&version) {
        return Err(FrameError::UnsupportedVersion(version));
    }
    match compression {
        UNCOMPRESSED => Ok(payload.into()),
        ZSTD => decompress(payload, size_max)
            .map(Cow::Owned)
            .map_err(|error| FrameError::Malformed(format!("decompression failed: {error}"))),
        other => Err(FrameError::Malformed(format!("unknown compression method {other}"))),
    }
}

pub(crate) fn decode_frame<Message: DeserializeOwned>(
    frame: &[u8],
    size_max: usize,
    count_items: impl Fn(&Message) -> usize,
) -> Result<Vec<Message>, FrameError> {
    let mut payload = &*read_payload(frame, size_max.saturating_add(1))?;
    if payload.len() > size_max {
        return Err(FrameError::TooLarge { size_max });
    }
    let (mut messages, mut item_count) = (Vec::new(), 0);
    while !payload.is_empty() {
        if messages.len() == FRAME_MESSAGE_COUNT_MAX {
            return Err(FrameError::Malformed(format!(
                "more than {FRAME_MESSAGE_COUNT_MAX} messages"
            )));
        }
        let (message, rest) = postcard::take_from_bytes(payload).map_err(|error| {
            FrameError::Malformed(format!("message {}: {error}", messages.len()))
        })?;
        item_count += count_items(&message);
        if item_count > FRAME_ITEM_COUNT_MAX {
            return Err(FrameError::Malformed(format!("more than {FRAME_ITEM_COUNT_MAX} items")));
        }
        messages.push(message);
        payload = rest;
    }
    Ok(messages)
}

/// Keeps one item more than a frame may have, which makes `decode_frame` refuse the frame.
pub(crate) fn deserialize_items<'de, D: Deserializer<'de>, Item: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<Item>, D::Error> {
    struct ItemVisitor<Item>(Vec<Item>);

    impl<'de, Item: Deserialize<'de>> Visitor<'de> for ItemVisitor<Item> {
        type Value = Vec<Item>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("a sequence")
        }

        fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Vec<Item>, A::Error> {
            while self.0.len() <= FRAME_ITEM_COUNT_MAX
                && let Some(item) = items.next_element()?
            {
                self.0.push(item);
            }
            Ok(self.0)
        }
    }
    deserializer.deserialize_seq(ItemVisitor(Vec::new()))
}

pub(crate) fn compress(bytes: &[u8]) -> Vec<u8> {
    let mut compressed = Vec::with_capacity(compress_bound(bytes.len()));
    COMPRESSOR
        .with_borrow_mut(|context| context.compress(&mut compressed, bytes, ZSTD_LEVEL))
        .expect("the output has the capacity of `compress_bound`");
    compressed
}

/// The first `size_max` decompressed bytes. The size that `compressed` declares is not trusted.
pub(crate) fn decompress(compressed: &[u8], size_max: usize) -> std::io::Result<Vec<u8>> {
    let to_io_error = |code| std::io::Error::other(get_error_name(code));
    DECOMPRESSOR.with_borrow_mut(|context| {
        // One call saves the copy through the decoder's buffer, and fails if the size is wrong.
        if let Ok(Some(size)) = get_frame_content_size(compressed)
            && size <= size_max.min(1 << ZSTD_WINDOW_LOG_MAX) as u64
        {
            let mut output = Vec::with_capacity(size as usize);
            context.decompress(&mut output, compressed).map_err(to_io_error)?;
            return Ok(output);
        }
        context.reset(ResetDirective::SessionOnly).map_err(to_io_error)?;
        let mut decoder = zstd::stream::read::Decoder::with_context(compressed, context);
        decoder.window_log_max(ZSTD_WINDOW_LOG_MAX)?;
        let mut output = Vec::new();
        decoder.take(size_max as u64).read_to_end(&mut output)?;
        Ok(output)
    })
}
