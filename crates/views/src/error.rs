//! Why a view stops.

use std::panic::{AssertUnwindSafe, catch_unwind};

use muster_plan::{DecodeError, EvaluationError};
use muster_protocol::{ErrorCode, WireError};

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum ViewError {
    #[error("{0}")]
    Query(String),
    #[error("it reads more than {0} rows (limits.view_row_count_max); add a filter or a LIMIT")]
    TooManyRows(usize),
    #[error(
        "its rows take more than {0} bytes (limits.view_size_mb), and only a single-table query \
         without LIMIT or count becomes a large set; add a filter, query each table \
         separately, or pass the time as a parameter"
    )]
    TooManyBytes(usize),
    #[error(
        "its rows take more than {0} bytes (a quarter of limits.view_memory_mb), and the node holds \
         them because PostgreSQL evaluates or sorts a part of the query, or it reads the time; add a filter"
    )]
    TooLargeSet(usize),
    #[error("its plan predates a change of the schema, and an adapted one follows")]
    Outdated,
    #[error("the node's memory budget for views is used up")]
    OutOfMemory,
    #[error("the node failed internally; its log has the cause")]
    Panicked,
    /// The engine moves the subscribers to a large set; no device sees this error.
    #[error("the view has become a large set")]
    Large,
}

/// Runs work on one view, which the caller discards after an error.
pub(crate) fn catch_panic<T>(work: impl FnOnce() -> Result<T, ViewError>) -> Result<T, ViewError> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| Err(ViewError::Panicked))
}

impl From<EvaluationError> for ViewError {
    fn from(error: EvaluationError) -> Self {
        Self::Query(error.to_string())
    }
}

impl From<DecodeError> for ViewError {
    fn from(error: DecodeError) -> Self {
        Self::Query(error.to_string())
    }
}

impl ViewError {
    pub fn to_wire_error(&self, query_name: &str) -> WireError {
        let (code, retry_after_ms) = match self {
            Self::Query(_) | Self::Panicked => (ErrorCode::QueryFailed, 5_000),
            Self::TooManyRows(_) | Self::TooManyBytes(_) | Self::TooLargeSet(_) => {
                (ErrorCode::LimitExceeded, 15_000)
            }
            Self::Outdated => (ErrorCode::Unavailable, 1_000),
            Self::OutOfMemory | Self::Large => (ErrorCode::Overloaded, 2_000),
        };
        WireError { code, message: format!("query {query_name}: {self}"), retry_after_ms }
    }
}
