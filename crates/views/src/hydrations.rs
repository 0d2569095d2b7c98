//! Counts the fetches that the engines of a node have in flight for views that no device shows yet.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Its clones share the count.
#[derive(Clone, Debug, Default)]
pub struct HydrationCounter(Arc<AtomicUsize>);

/// Counts one fetch until it is dropped.
pub(crate) struct HydrationGuard(HydrationCounter);

impl HydrationCounter {
    pub(crate) fn get_count(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }

    pub(crate) fn add_fetch(&self) -> HydrationGuard {
        self.0.fetch_add(1, Ordering::Relaxed);
        HydrationGuard(self.clone())
    }
}

impl Drop for HydrationGuard {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Ordering::Relaxed);
    }
}
