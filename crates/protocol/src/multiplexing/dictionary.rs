//! The checkpoints that answer a backlog repeat most of its values, so they are compressed with them.

use crate::{Dependency, Push, PushReply, PushedMutation, ServerMessage};

const SIZE_MAX: usize = 64 << 10;

/// The arguments of a connection's first push, and of each that continues it. Both ends record the
/// same pushes in the same order, so the node's bytes are one of the device's prefixes.
#[derive(Default)]
pub(super) struct PushDictionary {
    /// Empty after the checkpoint that follows the replies.
    bytes: Vec<u8>,
    /// The size of `bytes` after each push.
    sizes: Vec<usize>,
    /// The next push is not recorded.
    is_complete: bool,
    reply_count: usize,
    is_committed: bool,
}

impl PushDictionary {
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The dictionaries that the node may have, longest first.
    pub fn iter_prefixes(&self) -> impl Iterator<Item = &[u8]> {
        self.sizes.iter().rev().map(|&size| &self.bytes[..size])
    }

    /// The last byte of `push` has been sent or received.
    pub fn record_push(&mut self, push: &Push) {
        /// Bounds the prefixes, whatever the size of the arguments.
        const PUSH_COUNT_MAX: usize = 16;
        if self.is_complete {
            return;
        }
        for mutation in &push.mutations {
            if let PushedMutation::Run { parameters, .. } = mutation {
                let size = parameters.len().min(SIZE_MAX - self.bytes.len());
                self.bytes.extend_from_slice(&parameters[..size]);
            }
        }
        self.sizes.push(self.bytes.len());
        self.is_complete = self.sizes.len() == PUSH_COUNT_MAX
            || !push.dependencies.contains(&Dependency::CONTINUATION);
    }

    /// `message` has been encoded or decoded.
    pub fn record_message(&mut self, message: &ServerMessage) {
        match message {
            ServerMessage::PushReply(reply) => {
                self.reply_count += 1;
                self.is_committed |= matches!(reply, PushReply::Committed(_));
            }
            ServerMessage::Checkpoint(_)
                if self.is_committed
                    && self.is_complete
                    && self.reply_count >= self.sizes.len() =>
            {
                (self.bytes, self.sizes) = Default::default();
            }
            _ => {}
        }
    }
}
