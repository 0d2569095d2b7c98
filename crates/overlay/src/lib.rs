//! What a device shows: each query's confirmed membership plus the pending mutations.
//!
//! Pure and in memory; `docs/display-rules.md` states the rules. [`Overlay`] gives the call order.

mod admission;
mod affected_roots;
mod ambiguity;
mod capture;
mod checkpoint;
mod column_index;
mod compiled;
mod completeness;
mod composition;
mod conversion;
mod default_origins;
mod derived;
mod display;
mod entry;
mod erasure;
mod evaluator;
mod faults;
mod groups;
mod holds;
mod images;
mod implication;
mod inheritance;
mod input;
mod late_targets;
mod local_rows;
mod log;
mod members;
mod mutation;
mod overlay;
mod paged;
mod prediction;
mod proof;
mod query_rows;
mod rebase;
mod reexecuted;
mod refill;
mod registered_query;
mod result;
mod resume;
mod rollbacks;
mod row_cache;
mod row_list;
mod row_state;
mod stored_targets;
mod tables;
mod target_search;
mod undo;

pub use checkpoint::PreparedCheckpoint;
pub use composition::{Composition, PartInput};
pub use derived::{DerivedQuery, DerivedResult};
pub use display::undecided::UndecidedRows;
#[cfg(feature = "test-faults")]
pub use faults::Faults;
pub use images::{LateImages, MutationImages};
pub use inheritance::InheritedRows;
pub use input::*;
pub use overlay::Overlay;
pub use result::{QueryResult, Row};
pub use row_list::{RowDifference, RowList};
pub use target_search::TargetSearch;
