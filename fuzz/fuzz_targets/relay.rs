//! The frames that a node reads from another node's relay.
#![no_main]

#[path = "../../crates/postgres/src/stream/event.rs"]
mod event;

use bytes::Bytes;
use event::{decode_event, encode_event};

libfuzzer_sys::fuzz_target!(|frame: &[u8]| {
    let Some(event) = decode_event(Bytes::copy_from_slice(frame)) else { return };
    let mut encoded = Vec::new();
    encode_event(&event, |bytes| encoded.extend_from_slice(bytes));
    let (length, encoded) = encoded.split_first_chunk().unwrap();
    assert_eq!(u32::from_be_bytes(*length) as usize, encoded.len());
    assert_eq!(decode_event(Bytes::copy_from_slice(encoded)), Some(event));
});
