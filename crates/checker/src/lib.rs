//! The promise checker. It reads what devices wrote and showed, and compares that with PostgreSQL.
//! It shares no code with the engine's evaluator, overlay or views.

mod interface;
pub mod log;

pub use interface::*;
