//! What devices and nodes send each other. No I/O; builds for wasm.

mod identifiers;
mod messages;

pub use identifiers::*;
pub use messages::*;
