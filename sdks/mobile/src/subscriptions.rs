//! Passes the results of subscriptions to Kotlin and Swift, in whose queues they can wait for any time.

use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};

use muster_client::{self as client, QueryResult, ResultChange, Subscription};
use tokio::time::Instant;

use crate::RUNTIME;
use crate::records::{CoreChange, CoreError, QueryStatus};

/// An `Instant` crosses the interface as the milliseconds since this one.
static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

fn convert_instant(instant: Instant) -> u64 {
    instant.saturating_duration_since(*EPOCH).as_millis() as u64
}

/// When a result stops being current, as known when it was taken.
#[derive(uniffi::Record)]
pub struct CoreExpiration {
    notification_number: u64,
    deadline_ms: u64,
    confirmed_at_ms: u64,
}

/// Destroying it unsubscribes.
#[derive(uniffi::Object)]
pub struct CoreSubscription {
    subscription: Subscription,
    /// The last result that [`take_changes`] has returned, with the status that the application got.
    taken: Mutex<Option<Arc<QueryResult>>>,
}

impl CoreSubscription {
    pub(crate) fn new(subscription: Subscription) -> Self {
        Self { subscription, taken: Mutex::default() }
    }

    fn lock_taken(&self) -> MutexGuard<'_, Option<Arc<QueryResult>>> {
        self.taken.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn take_change(&self) -> Option<(ResultChange, u64, Option<CoreExpiration>)> {
        let mut taken = self.lock_taken();
        let newest = self.subscription.get_expiring_result();
        let result = newest.get_result();
        let previous = taken.replace(result.clone());
        let deadline = newest.deadline.filter(|_| result.status == client::QueryStatus::Current);
        let expiration = deadline.map(|(deadline, confirmed_at_ms)| CoreExpiration {
            notification_number: newest.number,
            deadline_ms: convert_instant(deadline),
            confirmed_at_ms,
        });
        (previous.as_ref().is_none_or(|previous| !previous.is_same(&result))).then_some((
            ResultChange { result, previous },
            newest.number,
            expiration,
        ))
    }
}

#[uniffi::export]
impl CoreSubscription {
    /// Call it as the application gets a current result. Returns its status if it is not current any more.
    pub fn find_expired_status(&self, expiration: CoreExpiration) -> Option<QueryStatus> {
        let mut taken = self.lock_taken();
        let newest = self.subscription.get_expiring_result();
        let has_newest_rows = newest.number == expiration.notification_number;
        let confirmed_at_ms = match newest.get_result().status {
            client::QueryStatus::Current
                if has_newest_rows || convert_instant(Instant::now()) < expiration.deadline_ms =>
            {
                return None;
            }
            client::QueryStatus::Stale { confirmed_at_ms } if has_newest_rows => confirmed_at_ms,
            _ => expiration.confirmed_at_ms,
        };
        // If these rows become current again, that must be a change.
        let is_current =
            |result: &&mut Arc<QueryResult>| result.status == client::QueryStatus::Current;
        if let Some(result) = taken.as_mut().filter(is_current).filter(|_| has_newest_rows) {
            Arc::make_mut(result).status = client::QueryStatus::Stale { confirmed_at_ms };
        }
        Some(QueryStatus::Stale { confirmed_at_ms })
    }
}

/// The new result of each subscription that has one, all of one instant.
#[uniffi::export]
pub async fn take_changes(
    subscriptions: Vec<Arc<CoreSubscription>>,
) -> Result<Vec<Option<CoreChange>>, CoreError> {
    // The runtime's only thread replaces the results of one notification without yielding.
    let task = RUNTIME.spawn(async move {
        Vec::from_iter(subscriptions.iter().map(|subscription| subscription.take_change()))
    });
    let changes = task.await.map_err(|_| client::Error::Closed)?;
    let convert_change = |(change, number, expiration)| CoreChange::new(change, number, expiration);
    Ok(changes.into_iter().map(|change| change.map(convert_change)).collect())
}
