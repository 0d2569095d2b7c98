//! How a transaction and a push end.

use std::ops::Range;
use std::time::Duration;

use muster_plan::DefinitionId;
use muster_protocol::{StreamCursor, Wait};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PushOutcome {
    /// Every mutation is decided; the stream is at this sequence or later.
    Committed(StreamCursor),
    /// The push left a gap in its own stream or the previous one, which is only at this sequence.
    Behind(StreamCursor),
    /// Every earlier mutation is decided, and this one meets a condition of the database. `detail`
    /// is for operators, and can quote any value.
    Waiting { wait: Wait, detail: String },
    /// A prefix of the push may be decided. Pushing it again is safe.
    Retry(String),
    /// The database is in this epoch and not in the request's.
    OtherEpoch(u64),
}

impl PushOutcome {
    /// The outcome of the part with `sequences` of a [merged](crate::Queue::merge_push) push.
    pub fn restrict_to(&self, sequences: Range<u64>) -> Self {
        match self {
            Self::Waiting { wait, .. } if !sequences.contains(&wait.cursor.sequence) => {
                let cursor = StreamCursor { sequence: wait.cursor.sequence - 1, ..wait.cursor };
                match wait.cursor.sequence < sequences.start {
                    true => Self::Behind(cursor),
                    false => Self::Committed(cursor),
                }
            }
            outcome => outcome.clone(),
        }
    }
}

#[derive(Clone, Debug)]
pub enum TransactionResult {
    Committed(Progress),
    /// The database has reported an error, and rolled everything back.
    Failed(Failure),
    /// It was slow, and had to give up its connection.
    Preempted,
    /// Its connection had outdated plans, and is closed.
    OutdatedSession,
    /// The push ends, whichever of its writes the transaction had.
    Ended(PushOutcome),
}

/// The database may decide fewer writes than a transaction offers, and another node may have decided more.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// The last decided sequence of the stream.
    pub sequence: u64,
    /// Why the write after `sequence` was not decided, unless it only needs another transaction.
    pub stop_reason: Option<StopReason>,
    /// For each mutation that the database has examined, whether its writes commit alone.
    pub commits_alone: Vec<(DefinitionId, bool)>,
    /// From the time when the transaction had its lock keys until its commit began. `None` if it has decided no write.
    pub execution_time: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopReason {
    /// The write has failed after others. Only an error in a transaction of its own counts.
    Error,
    /// The write needs a trace, or follows one that has needed it.
    NeedsSerializable,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// The SQLSTATE with which a write waits. Without one, the error is about the server or the node.
    pub wait_code: Option<String>,
    /// For the device and the log. It quotes no value of the database.
    pub reason: String,
    /// For operators.
    pub detail: String,
}
