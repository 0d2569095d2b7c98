//! One connection's transfers of large sets.

use std::convert::Infallible;

use muster_protocol::{Digest, ErrorCode, ServerMessage, SetRequest, SubscriptionId};
use muster_sets::{SetSender, SetStore};
use muster_stream::SetDelivery;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::connections::session::{Session, lock};
use crate::connections::transport::Disconnect;
use crate::error::create_error;

pub(crate) enum SetInput {
    Target(SetDelivery, Digest),
    Request(SetRequest),
    Unsubscribe(Vec<SubscriptionId>),
}

/// Sends a session's large sets until its connection ends.
pub(crate) async fn send_sets(
    store: &SetStore,
    session: &Session,
    mut inputs: mpsc::Receiver<Box<SetInput>>,
) -> Result<Infallible, Disconnect> {
    let mut sender = Box::new(SetSender::new(store.clone()));
    loop {
        let input = inputs.recv().await.ok_or(Disconnect::Lost)?;
        for input in std::iter::once(input).chain(std::iter::from_fn(|| inputs.try_recv().ok())) {
            match *input {
                SetInput::Target(delivery, digest) => {
                    if lock(&session.subscriptions).contains_key(&delivery.id) {
                        sender.set_target(delivery, digest);
                    }
                }
                SetInput::Request(request) => sender.handle_request(request).map_err(|error| {
                    create_error(ErrorCode::MalformedMessage, error.to_string())
                })?,
                SetInput::Unsubscribe(ids) => {
                    ids.into_iter().for_each(|id| sender.remove_subscription(id));
                }
            }
        }
        loop {
            let window_size = session.multiplexer.lock().await.get_window_size();
            let (piece, returned) = if sender.needs_disk(window_size) {
                let poll = move || (sender.poll_piece(window_size), sender);
                spawn_blocking(poll).await.map_err(|_| Disconnect::Lost)?
            } else {
                (sender.poll_piece(window_size), sender)
            };
            sender = returned;
            let Some(piece) = piece else { break };
            session.send_message(ServerMessage::SetData(piece));
        }
    }
}
