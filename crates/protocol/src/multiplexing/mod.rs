//! Turns the messages of one connection into frames, and back.
//!
//! Bytes that have left a sender cannot be overtaken. So a large message is a *transfer* of small
//! pieces, of which only a window is in flight, and small messages pass between them. A receiver
//! keeps the start of an unfinished transfer, and the next connection sends the rest.
//!
//! The transport only has to deliver frames in order. Every `now` is a monotonic time.

mod background;
mod channel;
mod device;
mod dictionary;
mod list_receiver;
mod list_sender;
mod node;
mod repeated_lists;
mod transfer;
mod window;

pub use device::{DeviceMultiplexer, PushSummary};
pub use list_sender::ListTransferEvent;
pub use node::{NodeMultiplexer, UnfinishedTransfers};
pub use transfer::StoredFrame;
