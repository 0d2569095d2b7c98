//! The order in which views without subscribers are evicted.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::ids::ViewId;

/// A statement that has run for less is not worth ending.
pub(crate) const ABANDONED_STATEMENT_AGE_MIN: Duration = Duration::from_secs(1);
/// How long slow statements still run for a view whose device may reconnect or fail over.
pub(crate) const SUBSCRIBER_TIMEOUT: Duration = Duration::from_secs(15);

/// Why a view may be needed again. Nothing is evicted while the views fit their budget.
#[derive(Clone, Copy)]
pub(crate) enum Retention {
    /// The application no longer shows the query.
    Unsubscribed,
    /// Its device will come here if another node fails.
    Prefetched,
    /// Its device is offline.
    Disconnected,
}

impl Retention {
    pub fn get_expiry(self, now: Duration) -> Duration {
        now + Duration::from_hours(match self {
            Self::Unsubscribed => 0,
            Self::Prefetched => 12,
            Self::Disconnected => 24,
        })
    }
}

/// Views by expiry; the first is evicted first.
pub(crate) type IdleViews = BTreeSet<(Duration, ViewId)>;
