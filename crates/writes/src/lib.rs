//! Decides how a node runs pushes, without I/O or a clock.
//!
//! A driver adds each push to a [`Queue`], takes [`Transaction`]s while it has connections, and runs each
//! in the database. [`Attempts`] says whether an error ends the transaction or needs another attempt.
//! The driver returns the [`TransactionResult`] to the queue, which answers the push or continues it.
//! A [`ConcurrencyLimit`] says when the primary has no core for another long backlog.

mod attempts;
mod backlog;
mod concurrency;
mod errors;
mod locks;
mod outcome;
mod queue;

pub use attempts::{Attempts, NextStep};
pub use backlog::{DeviceKey, Push};
pub use concurrency::{Admission, ConcurrencyLimit, Execution};
pub use errors::{CauseTest, DatabaseError, Diagnosis};
pub use locks::{LockKey, LockSet};
pub use outcome::{Failure, Progress, PushOutcome, StopReason, TransactionResult};
pub use queue::{Limits, Queue, SHORT_BACKLOG_COUNT_MAX, Transaction};
