//! What devices and nodes send each other. No I/O; builds for wasm.

mod attachments;
mod chunk;
mod codec;
mod columns;
mod commits;
mod digest;
mod frame;
mod identifiers;
mod limits;
mod messages;
mod multiplexing;
mod patch;
mod sets;
mod transfers;
mod updates;
mod writes;

pub use attachments::*;
pub use chunk::*;
pub use codec::*;
pub use columns::{compress_changes, decode_changes};
pub use commits::*;
pub use digest::*;
pub use frame::*;
pub use identifiers::*;
pub use limits::*;
pub use messages::*;
pub use multiplexing::*;
pub use patch::*;
pub use sets::*;
pub use transfers::*;
pub use writes::*;
