//! A connection on which a test sends any message, including those that the SDK never would.

use std::collections::VecDeque;
use std::net::{SocketAddr, TcpStream};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use muster_plan::{Catalog, Value, bind_parameters, encode_row, parse_arguments};
use muster_protocol::*;
use tokio_tungstenite::tungstenite::{self, Message, WebSocket};

use super::*;

pub static WICKLOW: LazyLock<Catalog> = LazyLock::new(muster_catalog::fixtures::compile_wicklow);
pub const RAW_DEVICE_ID: DeviceId = DeviceId([1; 16]);
pub const RAW_STREAM_ID: StreamId = StreamId([2; 16]);

pub struct RawConnection {
    socket: WebSocket<TcpStream>,
    messages: VecDeque<ServerMessage>,
    multiplexer: DeviceMultiplexer,
    epoch: u64,
}

impl RawConnection {
    pub fn connect(address: SocketAddr) -> Self {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let (socket, _) = tungstenite::client(format!("ws://{address}"), stream).unwrap();
        Self {
            socket,
            messages: VecDeque::new(),
            multiplexer: DeviceMultiplexer::default(),
            epoch: 0,
        }
    }

    /// Connects to the node itself, not to its proxy, and sends `hello`.
    pub fn open(node: &Node, hello: Hello) -> Self {
        let mut connection = Self { epoch: node.get_epoch(), ..Self::connect(node.config.listen) };
        connection.send_message(ClientMessage::Hello(hello));
        connection
    }

    pub fn send_message(&mut self, mut message: ClientMessage) {
        // It keeps the large updates of the subscriptions that it has seen.
        self.multiplexer.track_subscriptions(&mut message);
        self.multiplexer.track_push(&message);
        self.send_frame(Message::binary(encode_client_frame(&[message])));
    }

    pub fn send_frame(&mut self, frame: Message) {
        self.socket.send(frame).unwrap();
    }

    /// Skips messages until `select` returns a value, and fails on a `Close` that it skips.
    #[track_caller]
    pub fn receive<T>(&mut self, mut select: impl FnMut(&ServerMessage) -> Option<T>) -> T {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            assert!(Instant::now() < deadline, "the expected message did not arrive");
            let Some(message) = self.messages.pop_front() else {
                let frame = self.socket.read().unwrap().into_data();
                let messages = self.multiplexer.receive_frame(&frame, usize::MAX, Duration::ZERO);
                self.messages.extend(messages.unwrap());
                if let Some(acknowledgement) = self.multiplexer.poll_frame(Duration::ZERO) {
                    let _ = self.socket.send(Message::binary(acknowledgement));
                }
                continue;
            };
            if is_checkpoint(&message) {
                let frame = encode_client_frame(&[ClientMessage::AcknowledgeCheckpoint]);
                let _ = self.socket.send(Message::binary(frame));
            }
            if let Some(value) = select(&message) {
                return value;
            }
            assert!(!matches!(message, ServerMessage::Close { .. }), "unexpected {message:?}");
        }
    }

    #[track_caller]
    pub fn receive_close(&mut self) -> WireError {
        self.receive(|message| match message {
            ServerMessage::Close { error, .. } => Some(error.clone()),
            _ => None,
        })
    }

    #[track_caller]
    pub fn receive_checkpoint(&mut self) -> Checkpoint {
        self.receive(|message| match message {
            ServerMessage::Checkpoint(checkpoint) => Some(checkpoint.clone()),
            _ => None,
        })
    }

    #[track_caller]
    pub fn receive_update(&mut self, id: SubscriptionId) -> MembershipUpdate {
        self.receive(|message| match message {
            ServerMessage::Checkpoint(checkpoint) => {
                checkpoint.updates.iter().find(|u| u.id == id).cloned()
            }
            _ => None,
        })
    }

    #[track_caller]
    pub fn receive_subscription_error(&mut self) -> (SubscriptionId, WireError) {
        self.receive(|message| match message {
            ServerMessage::SubscriptionError { id, error } => Some((*id, error.clone())),
            _ => None,
        })
    }

    /// Pushes to `RAW_STREAM_ID` in the epoch of the connection, and returns the reply.
    #[track_caller]
    pub fn push(&mut self, first_sequence: u64, mutations: Vec<PushedMutation>) -> PushReply {
        self.send_message(create_push(self.epoch, first_sequence, mutations));
        self.receive_push_reply()
    }

    #[track_caller]
    pub fn receive_push_reply(&mut self) -> PushReply {
        self.receive(|message| match message {
            ServerMessage::PushReply(reply) => Some(reply.clone()),
            _ => None,
        })
    }
}

pub fn create_hello(token: &str, subscriptions: Vec<Subscription>) -> Hello {
    Hello {
        known_epoch: None,
        database_id: None,
        attempt: Default::default(),
        partial_transfers: Vec::new(),
        repeated_lists: None,
        token: token.to_owned(),
        device_id: RAW_DEVICE_ID,
        catalog: CatalogRequest::Bundled { id: WICKLOW.id, known_id: WICKLOW.id },
        streams: vec![StreamState {
            stream_id: RAW_STREAM_ID,
            decided_sequence: 0,
            last_sequence: 0,
        }],
        subscriptions,
    }
}

pub fn create_subscription(id: SubscriptionId, query: &str, arguments: &[Value]) -> Subscription {
    Subscription {
        id,
        definition: WICKLOW.find_query(query).unwrap().id,
        arguments: encode_row(arguments).into(),
        digest: None,
        is_large_set: false,
    }
}

pub fn create_push(
    epoch: u64,
    first_sequence: u64,
    mutations: Vec<PushedMutation>,
) -> ClientMessage {
    ClientMessage::Push(Push {
        epoch,
        stream_id: RAW_STREAM_ID,
        previous: None,
        first_sequence,
        mutations,
        dependencies: vec![Dependency::from_position(0, Position::default())],
        replay: None,
    })
}

/// Wicklow's `create_note` on job 1, as a device with the claims of `technician_id` encodes it.
pub fn create_pushed_note(note_number: u64, technician_id: u64, body: &str) -> PushedMutation {
    encode_note(&get_note_arguments(note_number, 1, body), technician_id)
}

pub fn encode_note(arguments: &Json, technician_id: u64) -> PushedMutation {
    let plan = WICKLOW.find_mutation("create_note").unwrap();
    let arguments = parse_arguments(&plan.parameters, arguments.as_object().unwrap()).unwrap();
    let claims = json!({"technician_id": technician_id, "region_id": 1});
    let parameters = bind_parameters(&plan.parameters, arguments, claims.as_object().unwrap());
    PushedMutation::Run { definition: plan.id, parameters: encode_row(&parameters.unwrap()).into() }
}
