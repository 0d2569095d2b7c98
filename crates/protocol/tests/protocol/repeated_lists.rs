//! The node gets every subscription of a `Hello`, whichever lists the device omits from it.

use std::time::Duration;

use muster_plan::{DefinitionId, Value, encode_row};
use muster_protocol::*;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;

const NOW: Duration = Duration::ZERO;
/// By list. Only list 1 fits into the checkpoint, and only the transfer of list 0 into the window.
const ROW_COUNTS: [(SubscriptionId, i64); 3] = [(0, 60), (1, 1), (2, 2000)];

#[derive(Default)]
struct Connection {
    device: DeviceMultiplexer,
    node: NodeMultiplexer,
}

fn create_subscriptions(digests: [Option<Digest>; 3]) -> Vec<Subscription> {
    let create_subscription = |(id, digest)| Subscription {
        id,
        definition: DefinitionId([id as u8; 8]),
        arguments: Default::default(),
        digest,
        is_large_set: false,
    };
    (0..).zip(digests).map(create_subscription).collect()
}

fn create_digest(id: SubscriptionId) -> Digest {
    Digest([id as u8; 16])
}

/// Each row has 100 random letters.
fn create_update(id: SubscriptionId, row_count: i64) -> MembershipUpdate {
    let mut rng = SmallRng::seed_from_u64(id.into());
    let create_row = |key| {
        let text = Alphanumeric.sample_string(&mut rng, 100);
        encode_row(&[Value::Int(key), Value::Text(text.as_str().into())]).into()
    };
    let change = MembershipChange::Replace((0..row_count).map(create_row).collect());
    MembershipUpdate { id, change, is_exhaustive: true, digest: create_digest(id) }
}

impl Connection {
    /// Connects to the same node again. Returns the number of subscriptions that `Hello` contained,
    /// and all that the node has after the handshake.
    fn reconnect(&mut self, stored_digests: [Option<Digest>; 3]) -> (usize, Vec<Subscription>) {
        self.device.end_connection(NOW);
        self.device.has_same_node = true;
        self.node = NodeMultiplexer::new(self.node.take_unfinished(NOW).unwrap());
        let hello = Hello {
            token: String::new(),
            device_id: Default::default(),
            catalog: CatalogRequest::Newest(None),
            streams: Vec::new(),
            subscriptions: create_subscriptions(stored_digests),
            known_epoch: None,
            database_id: None,
            attempt: Attempt::Ordinary,
            partial_transfers: Vec::new(),
            repeated_lists: None,
        };
        self.device.send_messages(vec![ClientMessage::Hello(hello)], NOW);
        let Some(ClientMessage::Hello(hello)) = self.receive_on_node().pop() else {
            panic!("expected Hello as the only message");
        };
        let (hello_count, mut subscriptions) = (hello.subscriptions.len(), hello.subscriptions);
        self.node.add_repeated_lists(hello.repeated_lists, &mut subscriptions);
        self.node.receive_hello(hello.partial_transfers, &mut subscriptions);
        let (urls, database_id, partial_transfers) = Default::default();
        self.send_to_device(ServerMessage::Welcome { urls, database_id, partial_transfers });
        for message in self.receive_on_node() {
            if let ClientMessage::Subscribe(requested) = message {
                subscriptions.extend(requested);
            }
        }
        subscriptions.sort_by_key(|subscription| subscription.id);
        (hello_count, subscriptions)
    }

    fn receive_on_node(&mut self) -> Vec<ClientMessage> {
        let frames = std::iter::from_fn(|| self.device.poll_frame(NOW));
        let messages = frames.flat_map(|frame| decode_client_frame(&frame, usize::MAX).unwrap());
        self.node.receive_messages(messages, usize::MAX, NOW).unwrap()
    }

    /// The node gets no acknowledgement, so it sends at most one window of pieces.
    fn send_to_device(&mut self, message: ServerMessage) {
        self.node.send_messages([message], NOW);
        while let Some(frame) = self.node.poll_frame(NOW) {
            self.device.receive_frame(&frame, usize::MAX, NOW).unwrap();
        }
    }

    fn finish_transfers(&mut self) {
        self.receive_on_node();
        while let Some(frame) = self.node.poll_frame(NOW) {
            self.device.receive_frame(&frame, usize::MAX, NOW).unwrap();
            self.receive_on_node();
        }
    }

    fn send_checkpoint(&mut self, row_counts: &[(SubscriptionId, i64)]) {
        self.send_to_device(ServerMessage::Checkpoint(Checkpoint {
            position: Position { epoch: 1, lsn: 1 },
            time_ms: 0,
            sequences: Vec::new(),
            rejections: Vec::new(),
            has_every_rejection: false,
            receipts: Vec::new(),
            updates: row_counts.iter().map(|&(id, count)| create_update(id, count)).collect(),
            unchanged: Vec::new(),
        }));
    }
}

#[test]
fn list_whose_first_update_no_checkpoint_has_named_is_subscribed_on_each_connection() {
    // Whether the device has stored the checkpoint, which names only list 1.
    for stored_digest in [Some(create_digest(1)), None] {
        let mut connection = Connection::default();
        connection.reconnect([None; 3]);
        connection.send_checkpoint(&ROW_COUNTS);
        for reconnect_count in 1..=3 {
            let (_, subscriptions) = connection.reconnect([None, stored_digest, None]);
            let ids = Vec::from_iter(subscriptions.iter().map(|subscription| subscription.id));
            assert_eq!(ids, [0, 1, 2], "reconnect {reconnect_count} with {stored_digest:?}");
            assert_eq!(subscriptions[0].digest, Some(create_digest(0)));
        }
    }
}

#[test]
fn list_with_a_waiting_update_does_not_shift_the_ids_of_the_stored_lists() {
    let mut connection = Connection::default();
    connection.reconnect([None; 3]);
    connection.send_checkpoint(&ROW_COUNTS);
    connection.reconnect([None; 3]);
    connection.reconnect([None; 3]);
    connection.finish_transfers();
    connection.send_checkpoint(&[(1, 1), (2, 1)]);
    let digests = [0, 1, 2].map(|id| Some(create_digest(id)));
    let (_, subscriptions) = connection.reconnect([None, digests[1], digests[2]]);
    assert_eq!(subscriptions, create_subscriptions(digests));
}

#[test]
fn hello_omits_the_stored_lists_of_the_previous_connection() {
    let mut connection = Connection::default();
    connection.reconnect([None; 3]);
    connection.send_checkpoint(&[(0, 1), (1, 1), (2, 1)]);
    let digests = [0, 1, 2].map(|id| Some(create_digest(id)));
    assert_eq!(connection.reconnect(digests), (0, create_subscriptions(digests)));
}
