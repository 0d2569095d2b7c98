//! Limits and timeouts of the engine.

use std::time::Duration;

use muster_stream::BarrierCounter;

#[derive(Clone, Debug)]
pub struct EngineOptions {
    /// The engines that follow one stream must have clones of one counter.
    pub barrier_counter: BarrierCounter,
    /// The engines of a node must have clones of one counter.
    pub activity_counter: crate::ActivityCounter,
    /// Engines with clones of these share the rows of their common views.
    pub row_pools: crate::RowPools,
    /// Engines with clones of it share the database time of re-executed queries.
    pub reexecution_budget: crate::ReexecutionBudget,
    /// Views without subscribers are evicted, least recently used first, to stay below this
    /// estimate. Above it, subscriptions that need a new view are refused.
    pub memory_bytes_max: usize,
    /// A view with more rows from one fetch fails.
    pub view_row_count_max: usize,
    /// A view that is not a large set fails if its rows take more memory, because a device would
    /// get them in one checkpoint and hold them in memory too.
    pub view_byte_count_max: usize,
    /// Of a device with more streams or rejections, a session holds only those that the device can lack.
    pub verdict_row_count_max: usize,
    /// The connections for fetches.
    pub fetch_count_max: usize,
    /// The pending slices that admission allows before it has measured any throughput.
    pub admitted_slice_count_min: usize,
    /// The transactions kept for replay onto fetch results. Beyond it, a fetch that needs the oldest
    /// is repeated.
    pub buffered_byte_count_max: usize,
    /// Checkpoints that one device may leave unacknowledged. Later changes merge into the next.
    pub unacknowledged_count_max: usize,
    /// The average interval between one device's checkpoints, after a burst of `checkpoint_burst`.
    pub checkpoint_interval: Duration,
    pub checkpoint_burst: u32,
    /// The longest wait of a change to a view that few devices have, once the burst is used up.
    pub private_checkpoint_interval: Duration,
    /// In a storm every commit changes views that a whole depot shares. Each active session of the node
    /// adds this much to the interval of the checkpoints that carry nothing else, up to a maximum.
    pub shared_checkpoint_spacing: Duration,
    pub shared_checkpoint_interval_max: Duration,
    /// How long a checkpoint waits for a view that the device already shows, and how long a
    /// connection's first checkpoint waits for the device's backlog.
    pub checkpoint_timeout: Duration,
    /// How long a connection's first checkpoint waits for a view that the device has never had.
    pub first_hydration_timeout: Duration,
    /// `None` if the driver has no set store, so that every view stays in memory.
    pub large_sets: Option<LargeSetOptions>,
    #[cfg(feature = "test-faults")]
    pub faults: Faults,
}

/// A single-table query without LIMIT or count is a large set if it exceeds either size.
#[derive(Clone, Copy, Debug)]
pub struct LargeSetOptions {
    pub row_count: usize,
    pub byte_count: usize,
    /// The least time between a device's deltas of one set, apart from those of its rounds.
    pub interval: Duration,
    /// Differs between the engines of a node, each of which has its own copy of a set that it maintains.
    pub partition_index: usize,
}

impl Default for LargeSetOptions {
    fn default() -> Self {
        Self {
            row_count: 10_000,
            byte_count: 2 << 20,
            interval: Duration::from_secs(2),
            partition_index: 0,
        }
    }
}

#[cfg(feature = "test-faults")]
#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    pub send_unready_view_as_empty: bool,
}

impl Default for EngineOptions {
    fn default() -> Self {
        Self {
            barrier_counter: BarrierCounter::default(),
            activity_counter: Default::default(),
            row_pools: Default::default(),
            reexecution_budget: Default::default(),
            memory_bytes_max: 4 << 30,
            view_row_count_max: 2_000_000,
            view_byte_count_max: 64 << 20,
            verdict_row_count_max: 1000,
            fetch_count_max: 8,
            admitted_slice_count_min: 2048,
            buffered_byte_count_max: 64 << 20,
            unacknowledged_count_max: 4,
            checkpoint_interval: Duration::from_millis(150),
            checkpoint_burst: 4,
            private_checkpoint_interval: Duration::from_millis(5),
            shared_checkpoint_spacing: Duration::from_micros(1500),
            shared_checkpoint_interval_max: Duration::from_secs(1),
            checkpoint_timeout: Duration::from_secs(1),
            first_hydration_timeout: Duration::from_millis(250),
            large_sets: None,
            #[cfg(feature = "test-faults")]
            faults: Faults::default(),
        }
    }
}
