//! Messages that are sent in order, as transfers, while nothing more urgent waits.

use std::collections::VecDeque;
use std::time::Duration;

use super::channel::{Channel, Message};
use super::transfer::Transfer;

pub(super) struct BackgroundQueue<M> {
    messages: VecDeque<M>,
    transfer: Option<Transfer>,
}

impl<M> Default for BackgroundQueue<M> {
    fn default() -> Self {
        Self { messages: VecDeque::new(), transfer: None }
    }
}

impl<M: Message> BackgroundQueue<M> {
    pub fn add_message(&mut self, message: M) {
        self.messages.push_back(message);
    }

    /// The caller has checked that the window has room.
    pub fn poll_frame(&mut self, channel: &mut Channel, now: Duration) -> Option<Vec<u8>> {
        let mut transfer = self.transfer.take().or_else(|| {
            let message = self.messages.pop_front()?;
            Some(channel.start_transfer(M::ENCODE(&[message])))
        })?;
        let frame = channel.create_piece_frame::<M>(&mut transfer, None, now);
        self.transfer = Some(transfer).filter(|transfer| transfer.get_unsent_size() > 0);
        Some(frame)
    }
}
