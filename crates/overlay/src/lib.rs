//! What a device shows: each query's confirmed membership plus the pending mutations.
//!
//! Pure and in memory; `docs/display-rules.md` states the rules. [`Overlay`] gives the call order.

mod input;
mod overlay;
mod result;

pub use input::*;
pub use overlay::*;
pub use result::*;
