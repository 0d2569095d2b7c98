//! Pushes and deltas in columnar form.

use bytes::Bytes;
use muster_plan::{DefinitionId, Value, encode_row};
use muster_protocol::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// One in a thousand is malformed.
fn generate_row(random: &mut StdRng) -> Bytes {
    let value_count = random.random_range(0..6);
    let mut row = encode_row(&Vec::from_iter((0..value_count).map(|index| match index % 3 {
        0 => Value::Int(random.random_range(0..1 << 20)),
        1 => Value::Text("x".repeat(random.random_range(0..200)).into()),
        _ => Value::Null,
    })));
    row.extend(random.random_bool(0.001).then_some(0xff));
    row.into()
}

#[test]
fn push_survives_encoding_and_no_damaged_byte_panics() {
    let mut random = StdRng::seed_from_u64(1);
    for count in (1..700).step_by(7) {
        let definition_count = if count % 2 == 0 { 3 } else { 200 };
        let mutations = Vec::from_iter((0..count).map(|_| match random.random_range(0..10) {
            0 => PushedMutation::Tombstone,
            1 => PushedMutation::Discard,
            _ => PushedMutation::Run {
                definition: DefinitionId([random.random_range(0..definition_count); 8]),
                parameters: generate_row(&mut random),
            },
        }));
        let push = ClientMessage::Push(Push {
            epoch: 1,
            stream_id: StreamId::default(),
            previous: None,
            first_sequence: 1,
            mutations,
            dependencies: Vec::new(),
            replay: None,
        });
        let mut frame = encode_client_frame(&[]);
        append_item(&push, &mut frame);
        assert_eq!(decode_client_frame(&frame, usize::MAX).unwrap(), [push]);
        for index in 0..frame.len().min(100) {
            let mut damaged = frame.clone();
            damaged[index] = random.random();
            let _ = decode_client_frame(&damaged, usize::MAX);
        }
    }
}

#[test]
fn delta_keeps_its_changes_in_order() {
    let (mut random, mut columnar_count) = (StdRng::seed_from_u64(2), 0);
    for count in (0..700).step_by(7) {
        let expected = Vec::from_iter((0..count).map(|_| match random.random_range(0..3) {
            0 => EntryChange::Put(generate_row(&mut random)),
            1 => EntryChange::Delete(generate_row(&mut random)),
            _ => EntryChange::Patch {
                key: generate_row(&mut random),
                patch: generate_row(&mut random),
            },
        }));
        let mut items = Vec::new();
        expected.iter().for_each(|change| append_item(change, &mut items));
        let changes = compress_changes(&items);
        assert_eq!(decode_changes(&changes).unwrap(), expected);
        columnar_count += usize::from(changes != compress_items(&items));
    }
    assert!(columnar_count > 30, "{columnar_count}");
}
