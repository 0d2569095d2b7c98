//! Frames, digests and patches.

mod checkpoints;
mod columns;
mod repeated_lists;
mod transfers;

use muster_plan::{Value, encode_row};
use muster_protocol::*;
use rand::prelude::*;

fn create_checkpoint(entry_count: i64) -> ServerMessage {
    let entries = (0..entry_count)
        .map(|id| encode_row(&[Value::Int(id), Value::Text("Replace the filter".into())]).into());
    let change = MembershipChange::Replace(entries.collect());
    ServerMessage::Checkpoint(Checkpoint {
        position: Position { epoch: 7, lsn: 1 << 40 },
        time_ms: 9,
        sequences: vec![3],
        rejections: Vec::new(),
        has_every_rejection: false,
        receipts: Vec::new(),
        updates: vec![MembershipUpdate {
            id: 1,
            change,
            is_exhaustive: true,
            digest: Digest::new(true),
        }],
        unchanged: vec![2, 3],
    })
}

#[test]
fn frames_round_trip_and_large_ones_are_compressed() {
    for entry_count in [0, 1, 100, 200_000] {
        let messages = [ServerMessage::Heartbeat, create_checkpoint(entry_count)];
        let frame = encode_server_frame(&messages);
        assert_eq!(frame[2], u8::from(entry_count >= 100));
        assert_eq!(decode_server_frame(&frame, 8 << 20).unwrap(), messages);
    }
}

#[test]
fn the_frame_format_is_stable() {
    let messages =
        [ClientMessage::Unsubscribe(vec![1, 300]), ClientMessage::Heartbeat { time_ms: 0 }];
    let frame = [2, 0, 0, 2, 2, 1, 0xac, 2, 7, 0];
    assert_eq!(encode_client_frame(&messages), frame);
    assert_eq!(decode_client_frame(&frame, 7).unwrap(), messages);
    assert_eq!(decode_client_frame(&frame, 5), Err(FrameError::TooLarge { size_max: 5 }));
    assert_eq!(decode_client_frame(&[1, 0, 0, 7], 6), Err(FrameError::UnsupportedVersion(1)));
    assert_eq!(decode_client_frame(&[5, 0, 0, 7], 6), Err(FrameError::UnsupportedVersion(5)));
    assert_eq!(
        encode_client_frame(&[ClientMessage::SeenCommits(Default::default())]),
        [4, 0, 0, 12, 0]
    );
    let (stream_id, claims) = (StreamId([9; 16]), "{}".to_owned());
    let range =
        RecordedClaims { stream_id, first_sequence: 1, last_sequence: 5, claims, token: None };
    let frame = [&[3, 0, 0, 11][..], &[9; 16], &[1, 5, 2], b"{}\0"].concat();
    assert_eq!(encode_client_frame(&[ClientMessage::RecordedClaims(range)]), frame);
}

#[test]
fn the_decompressed_size_and_the_message_count_are_bounded() {
    let messages = [ClientMessage::RefreshToken("a".repeat(1 << 20))];
    let frame = encode_client_frame(&messages);
    assert_eq!(decode_client_frame(&frame, 1000), Err(FrameError::TooLarge { size_max: 1000 }));
    // The refused frame leaves no state in the thread's decompressor.
    assert_eq!(decode_client_frame(&frame, 2 << 20).unwrap(), messages);
    let frame = encode_client_frame(&vec![
        ClientMessage::Heartbeat { time_ms: 0 };
        FRAME_MESSAGE_COUNT_MAX + 1
    ]);
    assert!(matches!(decode_client_frame(&frame, 1 << 20), Err(FrameError::Malformed(_))));
}

#[test]
fn a_frame_can_have_exactly_its_limits() {
    let messages = vec![ClientMessage::AcknowledgeCheckpoint; FRAME_MESSAGE_COUNT_MAX];
    let frame = encode_client_frame(&messages);
    assert!(decode_client_frame(&frame, messages.len()).unwrap() == messages);
    assert!(decode_client_frame(&frame, messages.len() - 1).is_err());
    let (definition, arguments) = (muster_plan::DefinitionId([0; 8]), Default::default());
    let subscription =
        Subscription { id: 0, definition, arguments, digest: None, is_large_set: false };
    for count in [FRAME_ITEM_COUNT_MAX, FRAME_ITEM_COUNT_MAX + 1] {
        let frame =
            encode_client_frame(&[ClientMessage::Subscribe(vec![subscription.clone(); count])]);
        assert_eq!(decode_client_frame(&frame, 8 << 20).is_ok(), count == FRAME_ITEM_COUNT_MAX);
    }
}

#[test]
fn truncated_frames_are_refused() {
    for entry_count in [3, 300] {
        let frame = encode_server_frame(&[create_checkpoint(entry_count)]);
        // The header alone is a frame without messages.
        for length in (0..frame.len()).filter(|length| *length != 3) {
            let result = decode_server_frame(&frame[..length], 1 << 20);
            assert!(matches!(result, Err(FrameError::Malformed(_))), "{length} bytes: {result:?}");
        }
    }
}

#[test]
fn a_digest_depends_only_on_the_entries_and_exhaustiveness() {
    let mut incremental = Digest::new(false);
    [b"c", b"b", b"a"].iter().for_each(|entry| incremental.add_entry(*entry));
    incremental.remove_entry(b"b");
    let mut direct = Digest::new(true);
    [b"a", b"c"].iter().for_each(|entry| direct.add_entry(*entry));
    assert_ne!(incremental, direct);
    incremental.change_exhaustive(false, true);
    assert_eq!(incremental, direct);
    [b"a", b"c"].iter().for_each(|entry| direct.remove_entry(*entry));
    direct.change_exhaustive(true, false);
    assert_eq!(direct, Digest::new(false));
    // XXH3-128 of no bytes is 99aa06d3014798d86001c324468d497f.
    assert_eq!(get_short_hash(b""), 0x99aa_06d3);
}

#[test]
fn a_patch_holds_only_the_changed_values() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..500 {
        let old: Vec<_> =
            (0..rng.random_range(0..200)).map(|_| Value::Int(rng.random_range(0..100))).collect();
        let (mut new, mut expected) = (old.clone(), Vec::new());
        for (index, value) in (0..).zip(&mut new).filter(|_| rng.random_bool(0.1)) {
            *value = Value::Array([value.clone(), Value::Null].into());
            expected.extend([Value::Int(index), value.clone()]);
        }
        let (old, new) = (encode_row(&old), encode_row(&new));
        let patch = create_patch(&old, &new).unwrap();
        assert_eq!(patch, encode_row(&expected));
        assert_eq!(apply_patch(&old, &patch), Ok(new));
    }
}

#[test]
fn patches_that_do_not_fit_the_row_are_refused() {
    let encode = |integers: &[i64]| {
        encode_row(&integers.iter().copied().map(Value::Int).collect::<Vec<_>>())
    };
    for patch in [&[2, 9][..], &[1, 9, 0, 9], &[0, 9, 0, 9], &[0]] {
        assert!(apply_patch(&encode(&[5, 6]), &encode(patch)).is_err(), "{patch:?}");
    }
    assert!(create_patch(&encode(&[5, 6]), &encode(&[5])).is_err());
}
