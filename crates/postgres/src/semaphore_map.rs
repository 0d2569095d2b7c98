//! A limit that applies to each key separately.

use std::hash::Hash;
use std::sync::{Arc, Mutex, Weak};

use foldhash::HashMap;
use tokio::sync::Semaphore;

/// A key's semaphore exists while it is used or has permits outstanding.
pub struct SemaphoreMap<Key> {
    permit_count: usize,
    semaphores: Mutex<HashMap<Key, Weak<Semaphore>>>,
}

impl<Key: Clone + Eq + Hash> SemaphoreMap<Key> {
    pub fn new(permit_count: usize) -> Self {
        Self { permit_count, semaphores: Mutex::default() }
    }

    pub fn get_semaphore(&self, key: &Key) -> Arc<Semaphore> {
        let mut semaphores = self.semaphores.lock().unwrap();
        semaphores.get(key).and_then(Weak::upgrade).unwrap_or_else(|| {
            semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
            let semaphore = Arc::new(Semaphore::new(self.permit_count));
            semaphores.insert(key.clone(), Arc::downgrade(&semaphore));
            semaphore
        })
    }
}
