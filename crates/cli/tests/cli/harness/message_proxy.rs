//! A WebSocket proxy between devices and a node, which can hold chosen kinds of message.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use futures_util::{SinkExt, StreamExt};
use muster_protocol::*;
use muster_proxy::Listener;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_tungstenite::tungstenite::Message;

use super::wait_until;

/// Selects the messages that wait in the proxy. The others overtake them.
#[derive(Clone, Copy)]
struct Filters {
    from_device: fn(&ClientMessage) -> bool,
    from_node: fn(&ServerMessage) -> bool,
}

const NO_FILTERS: Filters = Filters { from_device: |_| false, from_node: |_| false };

/// Every message that reached the proxy, held or not.
#[derive(Clone, Default)]
pub struct Traffic {
    pub from_device: Vec<ClientMessage>,
    pub from_node: Vec<ServerMessage>,
}

pub struct MessageProxy {
    listener: Listener,
    filters: watch::Sender<Filters>,
    traffic: Arc<Mutex<Traffic>>,
}

impl MessageProxy {
    pub fn start(node_address: SocketAddr) -> Self {
        let (filters, receiver) = watch::channel(NO_FILTERS);
        let traffic = Arc::<Mutex<Traffic>>::default();
        let shared = traffic.clone();
        let listener = Listener::start(move |device| {
            forward_messages(device, node_address, receiver.clone(), shared.clone())
        });
        Self { listener, filters, traffic }
    }

    pub fn get_url(&self) -> String {
        format!("ws://127.0.0.1:{}", self.listener.port)
    }

    /// Replaces the filter of the nodes' messages, and delivers those that it no longer selects.
    pub fn hold_from_node(&self, filter: fn(&ServerMessage) -> bool) {
        self.filters.send_modify(|filters| filters.from_node = filter);
    }

    pub fn hold_from_device(&self, filter: fn(&ClientMessage) -> bool) {
        self.filters.send_modify(|filters| filters.from_device = filter);
    }

    pub fn release_messages(&self) {
        self.filters.send_replace(NO_FILTERS);
    }

    /// Closes the open connections, and loses the messages that they hold.
    pub fn drop_connections(&self) {
        self.listener.drop_connections();
    }

    /// While refusing, the proxy has no connection and closes each new one.
    pub fn set_refusing(&self, is_refusing: bool) {
        self.listener.set_refusing(is_refusing);
    }

    pub fn refuse_new_connections(&self) {
        self.listener.refuse_new_connections();
    }

    /// Returns the traffic since the last call.
    pub fn take_traffic(&self) -> Traffic {
        std::mem::take(&mut self.traffic.lock().unwrap())
    }

    /// Waits until the traffic since the last `take_traffic` has such a message.
    #[track_caller]
    pub fn wait_for_node_message(&self, is_expected: impl Fn(&ServerMessage) -> bool) {
        wait_until("the node has sent the message", || {
            self.traffic.lock().unwrap().from_node.iter().any(&is_expected)
        });
    }
}

pub fn is_checkpoint(message: &ServerMessage) -> bool {
    matches!(message, ServerMessage::Checkpoint(_))
}

pub fn is_push_reply(message: &ServerMessage) -> bool {
    matches!(message, ServerMessage::PushReply(_))
}

pub fn is_commit_reply(message: &ServerMessage) -> bool {
    matches!(message, ServerMessage::PushReply(PushReply::Committed(_)))
}

pub fn is_push(message: &ClientMessage) -> bool {
    matches!(message, ClientMessage::Push(_))
}

async fn forward_messages(
    device: TcpStream,
    node_address: SocketAddr,
    mut filters: watch::Receiver<Filters>,
    traffic: Arc<Mutex<Traffic>>,
) -> anyhow::Result<()> {
    let node = TcpStream::connect(node_address).await?;
    node.set_nodelay(true)?;
    let (mut node, _) =
        tokio_tungstenite::client_async(format!("ws://{node_address}"), node).await?;
    let mut device = tokio_tungstenite::accept_async(device).await?;
    let (mut for_node, mut for_device) = (Vec::new(), Vec::new());
    loop {
        tokio::select! {
            result = filters.changed() => result?,
            frame = device.next() => {
                let Some(Ok(Message::Binary(frame))) = frame else { return Ok(()) };
                let messages = decode_client_frame(&frame, usize::MAX)?;
                traffic.lock().unwrap().from_device.extend(messages.clone());
                for_node.extend(messages);
            }
            frame = node.next() => {
                let Some(Ok(Message::Binary(frame))) = frame else { return Ok(()) };
                let messages = decode_server_frame(&frame, usize::MAX)?;
                traffic.lock().unwrap().from_node.extend(messages.clone());
                for_device.extend(messages);
            }
        }
        let Filters { from_device, from_node } = *filters.borrow();
        let messages: Vec<_> = for_device.extract_if(.., |message| !from_node(message)).collect();
        if !messages.is_empty() {
            device.send(Message::binary(encode_server_frame(&messages))).await?;
        }
        let messages: Vec<_> = for_node.extract_if(.., |message| !from_device(message)).collect();
        if !messages.is_empty() {
            // After a failure, the node's last messages may still be waiting to be read.
            let _ = node.send(Message::binary(encode_client_frame(&messages))).await;
        }
    }
}
