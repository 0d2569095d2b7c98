//! View maintenance and checkpoints. No I/O and no clock.

mod fetch;
mod stream;

pub use fetch::*;
pub use stream::*;
