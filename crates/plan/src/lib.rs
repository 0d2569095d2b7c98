//! Values, plans and the evaluator that nodes and devices share. No I/O; builds for wasm.

mod arguments;
mod calendar;
mod cast;
mod catalog;
mod collation;
mod compare;
mod encoding;
mod error;
mod evaluate;
mod expr;
mod format;
mod function;
mod jsonb;
mod mutation;
mod numeric;
mod query;
mod sql;
mod types;
mod validation;
mod value;

pub use arguments::*;
pub use cast::*;
pub use catalog::*;
pub use compare::*;
pub use encoding::*;
pub use error::*;
pub use evaluate::*;
pub use expr::*;
pub use function::*;
pub use mutation::*;
pub use numeric::Numeric;
pub use query::*;
pub use sql::*;
pub use types::*;
pub use value::*;
