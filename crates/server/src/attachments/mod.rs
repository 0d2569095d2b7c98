//! Attachments: their transfer, the access to them, their storage and the removal of orphans.

mod access;
mod database_store;
mod named_hashes;
mod object_store;
mod orphans;
mod proofs;
mod shard_copies;
mod storage;
mod transfers;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use governor::{DefaultKeyedRateLimiter, Quota};
use muster_postgres::Database;
use muster_protocol::ATTACHMENT_CHUNK_SIZE;
pub(crate) use orphans::remove_orphans_periodically;
pub(crate) use proofs::{WAIT_CODE, check_named_hashes};
pub(crate) use shard_copies::copy_named_files;
use tokio::sync::Semaphore;
pub(crate) use transfers::{SessionAttachments, handle_request};

pub(crate) use self::object_store::ObjectStore;
use self::storage::Storage;
use crate::Config;

/// The chunks that a node holds in memory for each direction: 256 MB.
const BUFFERED_CHUNK_COUNT_MAX: usize = 1024;
const DAY: Duration = Duration::from_secs(86_400);

pub(crate) struct Attachments {
    storage: Storage,
    upload_memory: Arc<Semaphore>,
    download_memory: Arc<Semaphore>,
    /// By subject, in units of [`QUOTA_UNIT_SIZE`].
    upload_quota: DefaultKeyedRateLimiter<Arc<str>>,
}

const QUOTA_UNIT_SIZE: usize = ATTACHMENT_CHUNK_SIZE / 16;

impl Attachments {
    pub fn new(config: &Config, database: &Database, objects: Option<ObjectStore>) -> Self {
        let unit_count = (config.attachments.subject_daily_mb << 20) / QUOTA_UNIT_SIZE as u64;
        let unit_count = NonZeroU32::new(unit_count as u32).expect("the settings are validated");
        let quota = Quota::with_period(DAY / unit_count.get()).expect("the period is not zero");
        Self {
            storage: Storage::new(config, database, objects),
            upload_memory: Semaphore::new(BUFFERED_CHUNK_COUNT_MAX).into(),
            download_memory: Semaphore::new(BUFFERED_CHUNK_COUNT_MAX).into(),
            upload_quota: DefaultKeyedRateLimiter::keyed(quota.allow_burst(unit_count)),
        }
    }
}
