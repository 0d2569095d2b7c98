//! Values, plans and the evaluator that nodes and devices share. No I/O; builds for wasm.
#![allow(dead_code, unused_imports)]

mod cast;
mod catalog;
mod encoding;
mod error;
mod expr;
mod function;
mod mutation;
mod numeric;
mod query;
mod types;
mod value;

pub use cast::*;
pub use catalog::*;
pub use encoding::*;
pub use error::*;
pub use expr::*;
pub use function::*;
pub use mutation::*;
pub use numeric::Numeric;
pub use query::*;
pub use types::*;
pub use value::*;
