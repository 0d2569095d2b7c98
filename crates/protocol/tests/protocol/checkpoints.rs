//! The checkpoint that answers a backlog, from one multiplexer to the other.

use std::time::Duration;

use bytes::Bytes;
use muster_plan::{DefinitionId, Value, encode_row};
use muster_protocol::*;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;

const NOW: Duration = Duration::ZERO;

#[derive(Default)]
struct Connection {
    device: DeviceMultiplexer,
    node: NodeMultiplexer,
    /// Those of each push.
    dependencies: Vec<Dependency>,
}

/// Each has 100 random letters.
fn create_rows(seed: u64, count: i64) -> Vec<Bytes> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let create_row = |id| {
        let text = Alphanumeric.sample_string(&mut rng, 100);
        encode_row(&[Value::Int(id), Value::Text(text.as_str().into())]).into()
    };
    (0..count).map(create_row).collect()
}

impl Connection {
    fn queue_push(&mut self, rows: &[Bytes]) {
        let create_mutation = |row: &Bytes| PushedMutation::Run {
            definition: DefinitionId([1; 8]),
            parameters: row.clone(),
        };
        let push = Push {
            epoch: 1,
            stream_id: StreamId::default(),
            previous: None,
            first_sequence: 1,
            mutations: rows.iter().map(create_mutation).collect(),
            dependencies: self.dependencies.clone(),
            replay: None,
        };
        self.device.send_messages(vec![ClientMessage::Push(push)], NOW);
    }

    fn send_push(&mut self, rows: &[Bytes]) {
        self.queue_push(rows);
        while let Some(frame) = self.device.poll_frame(NOW) {
            let messages = decode_client_frame(&frame, usize::MAX).unwrap();
            self.node.receive_messages(messages, usize::MAX, NOW).unwrap();
        }
    }

    /// Returns the bytes on the link. The checkpoint must arrive without any acknowledgement.
    fn send_checkpoint(&mut self, rows: &[Bytes]) -> Result<usize, FrameError> {
        let key = Bytes::from(encode_row(&[Value::Int(-1)]));
        let mut changes = Vec::from_iter(rows.iter().cloned().map(EntryChange::Put));
        changes.insert(1, EntryChange::Patch { key: key.clone(), patch: rows[0].clone() });
        changes.insert(3, EntryChange::Delete(key));
        let change = MembershipChange::Delta { changes };
        let checkpoint = Checkpoint {
            position: Position { epoch: 1, lsn: 1 },
            time_ms: 0,
            sequences: vec![1],
            rejections: Vec::new(),
            has_every_rejection: false,
            receipts: Vec::new(),
            updates: vec![MembershipUpdate {
                id: 0,
                change,
                is_exhaustive: true,
                digest: Digest([7; 16]),
            }],
            unchanged: Vec::new(),
        };
        let cursor = StreamCursor { stream_id: StreamId::default(), sequence: 1 };
        let messages = [
            ServerMessage::PushReply(PushReply::Committed(cursor)),
            ServerMessage::Checkpoint(checkpoint),
        ];
        self.node.send_messages(messages.clone(), NOW);
        let (mut received, mut size) = (Vec::new(), 0);
        while let Some(frame) = self.node.poll_frame(NOW) {
            size += frame.len();
            received.extend(self.device.receive_frame(&frame, usize::MAX, NOW)?);
        }
        assert_eq!(received, messages);
        Ok(size)
    }
}

#[test]
fn checkpoint_does_not_repeat_the_values_of_the_first_push() {
    for count in [40, 500] {
        let (mut connection, rows) = (Connection::default(), create_rows(1, count));
        connection.send_push(&rows[..rows.len() - 5]);
        connection.send_push(&create_rows(2, 1));
        let [size, later_size] = [(); 2].map(|()| connection.send_checkpoint(&rows).unwrap());
        assert!(size * 4 < later_size, "{size} bytes, and {later_size} without the dictionary");
    }
}

#[test]
fn continued_pushes_are_the_dictionary_until_each_has_its_reply_and_a_checkpoint() {
    let (mut connection, rows) = (Connection::default(), create_rows(1, 300));
    connection.dependencies = vec![Dependency::CONTINUATION];
    connection.send_push(&rows[..100]);
    connection.send_push(&rows[100..200]);
    connection.dependencies.clear();
    connection.queue_push(&rows[200..]);
    let frames = Vec::from_iter(std::iter::from_fn(|| connection.device.poll_frame(NOW)));
    assert!(connection.send_checkpoint(&rows[..100]).unwrap() < 1000, "the device is a push ahead");
    for frame in frames {
        let messages = decode_client_frame(&frame, usize::MAX).unwrap();
        connection.node.receive_messages(messages, usize::MAX, NOW).unwrap();
    }
    let sizes =
        [100..200, 200..300, 200..300].map(|range| connection.send_checkpoint(&rows[range]));
    assert_eq!(sizes.map(|size| size.unwrap() < 1000), [true, true, false]);
}

#[test]
fn cancelled_push_is_no_dictionary() {
    let (mut connection, rows) = (Connection::default(), create_rows(1, 100));
    connection.queue_push(&create_rows(2, 100));
    connection.device.cancel_pushes(|_| true);
    connection.send_push(&rows);
    assert!(connection.send_checkpoint(&rows).unwrap() < 1000);
}

#[test]
fn push_that_starts_like_a_trained_dictionary_is_plain_content() {
    let mut connection = Connection::default();
    connection.send_push(&[Bytes::from_static(b"\x37\xa4\x30\xec and no valid entropy tables")]);
    connection.send_checkpoint(&create_rows(1, 100)).unwrap();
}

#[test]
fn checkpoint_with_another_dictionary_is_refused() {
    let (mut connection, rows) = (Connection::default(), create_rows(1, 100));
    connection.send_push(&rows[..10]);
    connection.device.end_connection(NOW);
    let expected = FrameError::Malformed("it needs another dictionary".into());
    assert_eq!(connection.send_checkpoint(&rows), Err(expected));
}

#[test]
fn window_that_a_silent_outage_has_reduced_lasts_only_a_minute() {
    for (outage_s, is_sent_whole) in [(10, false), (3600, true)] {
        let mut connection = Connection::default();
        let welcome = ServerMessage::Welcome {
            urls: Vec::new(),
            database_id: Default::default(),
            partial_transfers: Vec::new(),
        };
        let welcome = encode_server_frame(&[welcome]);
        connection.device.receive_frame(&welcome, usize::MAX, NOW).unwrap();
        connection.send_push(&create_rows(1, 100));
        connection.device.end_connection(Duration::from_secs(5));
        let hello = Hello {
            token: String::new(),
            device_id: Default::default(),
            catalog: CatalogRequest::Newest(None),
            streams: Vec::new(),
            subscriptions: Vec::new(),
            known_epoch: None,
            database_id: None,
            attempt: Attempt::Ordinary,
            partial_transfers: Vec::new(),
            repeated_lists: None,
        };
        connection
            .device
            .send_messages(vec![ClientMessage::Hello(hello)], Duration::from_secs(outage_s));
        connection.device.receive_frame(&welcome, usize::MAX, NOW).unwrap();
        connection.queue_push(&create_rows(1, 100));
        let frames = std::iter::from_fn(|| connection.device.poll_frame(NOW));
        assert_eq!(frames.flatten().count() > 7000, is_sent_whole);
    }
}
