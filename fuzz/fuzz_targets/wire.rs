//! Frames in both directions, patches, and the messages of large sets.
#![no_main]

use muster_protocol::*;

const SIZE_MAX: usize = 1 << 20;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((selector, data)) = input.split_first() else { return };
    // A valid version spares the fuzzer from guessing it.
    let frame = [&PROTOCOL_VERSION.to_le_bytes(), data].concat();
    match selector % 6 {
        0 => {
            let token = decode_hello_token(&frame, SIZE_MAX);
            if let Ok(messages) = decode_client_frame(&frame, SIZE_MAX) {
                if let Some(ClientMessage::Hello(hello)) = messages.first() {
                    assert_eq!(token.as_ref(), Ok(&hello.token));
                }
                let encoded = encode_client_frame(&messages);
                assert_eq!(decode_client_frame(&encoded, SIZE_MAX), Ok(messages));
            }
        }
        1 => {
            if let Ok(messages) = decode_server_frame(&frame, SIZE_MAX) {
                let encoded = encode_server_frame(&messages);
                assert_eq!(decode_server_frame(&encoded, SIZE_MAX), Ok(messages));
            }
        }
        2 => {
            let (old, other) = data.split_at(usize::from(selector / 6).min(data.len()));
            let _ = apply_patch(old, other);
            if let Ok(patch) = create_patch(old, other) {
                assert_eq!(apply_patch(old, &patch).as_deref(), Ok(other));
            }
        }
        3 => drop((decode_chunk(data), decode_changes(data))),
        4 => {
            let compressed = compress_items(data);
            drop((decode_chunk(&compressed), decode_changes(&compressed)));
        }
        _ => {
            let mut reader = SetDataDecoder::default();
            for piece in data.chunks(usize::from(selector / 6) + 1) {
                reader.push(piece);
                while let Ok(Some(_)) = reader.poll_message() {}
            }
        }
    }
});
