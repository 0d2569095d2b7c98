//! What a node's cores exchange with PostgreSQL: events, snapshots, fetches and barriers. No I/O.

mod barrier;
mod bulk;
mod event;
mod fetch;
mod hashing;
mod set_records;
mod sets;

pub use barrier::{BarrierCounter, Barriers};
pub use bulk::{BulkChange, ColumnSummary, RowSummary};
pub use event::*;
pub use fetch::*;
pub use hashing::{hash_unselected_values, sort_by_content};
pub use set_records::*;
pub use sets::*;
