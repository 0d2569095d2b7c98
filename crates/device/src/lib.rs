//! The sync state machine of one device and its SQLite store. No network, clock or randomness of
//! its own; builds for wasm.

mod error;
mod event;
mod faults;

pub use error::*;
pub use event::*;
pub use faults::*;
