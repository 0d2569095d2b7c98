//! One copy of each confirmed row for all light devices of a process, which hold mostly equal rows.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, Weak};

use muster_client::Row;
use muster_plan::QueryPlan;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SHARD_COUNT: usize = 61;

/// By the hash of their plan and entry. A collision would fail the device's digests.
static ROWS: LazyLock<WeakRows<()>> = LazyLock::new(WeakRows::new);
/// By the row's address, which the weak pointer keeps from being reused.
static LOGGED_HASHES: LazyLock<WeakRows<u64>> = LazyLock::new(WeakRows::new);

type Shard<T> = HashMap<u64, (Weak<Row>, T)>;

/// Values that are kept while a device holds their rows.
struct WeakRows<T>([Mutex<Shard<T>>; SHARD_COUNT]);

impl<T> WeakRows<T> {
    fn new() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }

    fn lock_shard(&self, key: u64) -> MutexGuard<'_, Shard<T>> {
        self.0[key as usize % SHARD_COUNT].lock().expect("no holder panics")
    }
}

fn insert_row<T>(shard: &mut Shard<T>, key: u64, row: &Arc<Row>, value: T) {
    if shard.len() == shard.capacity() {
        shard.retain(|_, (row, _)| row.strong_count() > 0);
        shard.reserve(shard.len() / 2);
    }
    shard.insert(key, (Arc::downgrade(row), value));
}

pub fn decode_shared_row(plan: &QueryPlan, entry: &[u8]) -> Option<Arc<Row>> {
    let key = xxh3_64_with_seed(entry, u64::from_le_bytes(plan.id.0));
    let mut shard = ROWS.lock_shard(key);
    if let Some(row) = shard.get(&key).and_then(|(row, ())| row.upgrade()) {
        return Some(row);
    }
    let row = Arc::new(Row::from_entry(plan, entry).ok()?);
    insert_row(&mut shard, key, &row, ());
    Some(row)
}

/// Returns `hash_row()`, which is called only once for a shared row.
pub fn get_logged_hash(row: &Arc<Row>, hash_row: impl FnOnce() -> u64) -> u64 {
    if Arc::weak_count(row) == 0 {
        return hash_row();
    }
    let key = Arc::as_ptr(row).addr() as u64;
    let mut shard = LOGGED_HASHES.lock_shard(key);
    shard.get(&key).map(|&(_, hash)| hash).unwrap_or_else(|| {
        let hash = hash_row();
        insert_row(&mut shard, key, row, hash);
        hash
    })
}
