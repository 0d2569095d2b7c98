//! Values, plans and the evaluator that nodes and devices share. No I/O; builds for wasm.

mod catalog;
mod expr;
mod mutation;
mod query;
mod types;
mod value;

pub use catalog::*;
pub use expr::*;
pub use mutation::*;
pub use query::*;
pub use types::*;
pub use value::*;
