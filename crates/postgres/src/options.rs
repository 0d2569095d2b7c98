//! The configuration of a [`crate::Database`].

use std::net::SocketAddr;
use std::time::Duration;

/// Why no promotion of another server can take back a commit that devices have seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Durability {
    /// A synchronous standby has every commit. The node checks this.
    #[default]
    SynchronousStandby,
    /// No other server is ever promoted.
    SingleServer,
    /// A server that takes over uses the same storage, which the provider replicates synchronously.
    ReplicatedStorage,
}

#[derive(Clone, Debug)]
pub struct Options {
    /// A connection URL with one or more hosts.
    pub url: String,
    /// [`Options::new`] declares a single server. A node takes this from its configuration instead.
    pub durability: Durability,
    /// The connections that the nodes of the shard share for reads and pushes. The default is half
    /// of `max_connections`, and at most 80. The next three limit one node's part.
    pub shard_connection_count: Option<usize>,
    pub fetch_connection_count: usize,
    pub scan_connection_count: usize,
    pub push_connection_count: usize,
    /// The most mutations in one transaction. A larger value spreads a
    /// slow commit over more mutations and holds row locks for longer.
    pub push_transaction_size_max: usize,
    /// Long backlogs run one transaction at a time while the change stream lags this much, because
    /// writes that outrun it only make every device's lists older.
    pub push_stream_lag_max: Duration,
    /// A push releases its locks and its connection before its commit is flushed. That gains a third
    /// where writes commit alone, and nothing with declarations (journal/backlog-transactions.md). Devices
    /// still see and retire only what the standbys have flushed. It is off because the database's other
    /// users can then read a write that a crash undoes until the device pushes it again. Turn it on if
    /// triggers cannot be declared, commits are slow, and nothing acts irreversibly on such a read.
    pub has_pipelined_commits: bool,
    /// A push that would make the queue longer than this is answered with `Retry`.
    pub queued_mutation_count_max: usize,
    /// The memory that one transaction's decoded rows may take. Beyond it, the transaction's
    /// largest tables are reported as `Change::Bulk`. The open transactions share one such limit.
    pub transaction_bytes_max: usize,
    /// The server sends a block of its largest open transaction when they all take this much of its
    /// memory, and other commits wait for one block. It is `logical_decoding_work_mem`, at least 64 kB.
    pub block_bytes: usize,
    /// The nodes of a shard share one replication slot, which one of them relays. With `false`, this
    /// node has its own, so no other node's death or pause delays its stream. That is not the default
    /// because each slot adds over a tenth to the primary's CPU per write (journal/change-stream.md).
    /// Use it if the primary has CPU to spare.
    pub has_relay: bool,
    /// Where this node would relay. The default is a free port of the address from which it connects
    /// to the database.
    pub relay_address: Option<SocketAddr>,
    /// Another node's replication slot is dropped after it has been unused for this long.
    pub abandoned_slot_timeout: Duration,
    /// What this node had released before its restart.
    pub released_history: Option<crate::ReleasedHistory>,
    #[cfg(feature = "test-faults")]
    pub faults: Faults,
}

#[cfg(feature = "test-faults")]
#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    /// Runs a pushed mutation again although its sequence was already decided.
    pub skip_deduplication: bool,
    /// The queue of pushes panics after a transaction of a push that begins with this sequence.
    pub panicking_sequence: Option<u64>,
}

impl Options {
    pub fn new(url: &str) -> Self {
        Self {
            url: url.to_owned(),
            durability: Durability::SingleServer,
            shard_connection_count: None,
            fetch_connection_count: 8,
            scan_connection_count: 4,
            push_connection_count: 32,
            push_transaction_size_max: 512,
            push_stream_lag_max: Duration::from_millis(500),
            has_pipelined_commits: false,
            queued_mutation_count_max: 500_000,
            transaction_bytes_max: 256 << 20,
            block_bytes: 16 << 20,
            has_relay: true,
            relay_address: None,
            abandoned_slot_timeout: Duration::from_secs(120),
            released_history: None,
            #[cfg(feature = "test-faults")]
            faults: Faults::default(),
        }
    }
}
