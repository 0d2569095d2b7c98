//! A device's settings and limits.

use std::path::PathBuf;
use std::time::Duration;

use muster_plan::Catalog;

use crate::Faults;

/// The most rows of one page that a request reads.
pub const PAGE_ROW_COUNT_MAX: u64 = 10_000;
/// The most bytes of a frame from a node, before and after decompression.
pub const SERVER_FRAME_SIZE_MAX: usize = 1 << 30;

#[derive(Clone)]
pub struct Config {
    /// The write queue's file. The confirmed data is in the same name followed by `-confirmed`.
    pub store_path: PathBuf,
    /// The `ws://` or `wss://` URLs of one or more nodes.
    pub urls: Vec<String>,
    /// Without one, the device works offline with its stored claims.
    pub token: Option<String>,
    /// The plans bundled with the application. Without them, the node sends its newest catalog.
    pub catalog: Option<Catalog>,
    pub is_online: bool,
    /// Fresh bytes from a secure random source. A repeated seed repeats the write stream's id.
    pub seed: [u8; 32],
    /// That of `current_date` and its relatives in a derived query.
    pub time_zone: muster_plan::TimeZone,
    pub storage: StorageLimits,
    pub faults: Faults,
}

#[derive(Clone, Copy, Debug)]
pub struct StorageLimits {
    /// How long the membership of an unsubscribed query stays in the store.
    pub query_retention: Duration,
    /// How long a decided mutation stays in the store, for a replay after a database restore.
    pub mutation_retention: Duration,
    /// The size of the write queue's file at which `mutate` fails.
    pub queue_size_max: u64,
    /// The disk space that the store sets aside, so that a full disk stops large sets before it
    /// stops writes and lists. Below 4 MB, a full disk may leave no room to delete cached rows.
    pub reserved_size: u64,
    /// A large set with more rows has only its first ones in a result, and is read in pages.
    pub result_row_count_max: u64,
    /// The size of the attachments that the device keeps although the server has them.
    pub attachment_cache_size: u64,
}

impl Default for StorageLimits {
    fn default() -> Self {
        const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);
        Self {
            query_retention: WEEK,
            mutation_retention: WEEK,
            queue_size_max: 4 << 30,
            reserved_size: 4 << 20,
            result_row_count_max: 20_000,
            attachment_cache_size: 1 << 30,
        }
    }
}

/// The driver's clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Time {
    /// Since any start. All timeouts use it.
    pub monotonic: Duration,
    /// Only stored and shown, so it may be wrong or jump.
    pub unix_ms: u64,
}
