//! Bounds the time that the engine spends on the changes of one routing key.
//!
//! Every view of a key tests each row image that has the key. Above a limit, the views drop their
//! rows instead, so that PostgreSQL does the work on a connection, and only if a device asks for it.

use std::sync::Arc;
use std::time::Duration;

/// About 20 to 100 ms of the engine's time.
const TEST_COUNT_MAX: usize = 100_000;
/// Fewer images cost less than a fetch.
const SUBSCRIBED_IMAGE_COUNT_MIN: usize = 512;

/// An overloaded engine no longer follows a key that has more views. Up to this count, a change costs
/// it about as much as it has cost to decode.
pub(crate) const OVERLOADED_VIEW_COUNT_MAX: usize = 4;
/// While the overload lasts, the views of such keys are fetched again only at this interval.
pub(crate) const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(5);

/// The engine calls it for each unit of work. It returns whether the engine is *overloaded*: it has
/// been behind its inputs for so long that the views of other keys are about to become stale.
pub type ProgressCallback = Arc<dyn Fn() -> bool + Send + Sync>;

/// The images that a view has tested in one period: a transaction, or a second without subscribers.
#[derive(Default)]
pub(crate) struct WorkMeter {
    period: u32,
    image_count: u32,
}

impl WorkMeter {
    /// Returns whether the key is within its limit.
    pub fn charge_idle_view(&mut self, now: Duration, view_count: usize) -> bool {
        self.count_image(now.as_secs() as u32) * view_count <= TEST_COUNT_MAX
    }

    /// Returns whether the key is within its limit.
    pub fn charge_subscribed_view(&mut self, xid: u32, view_count: usize) -> bool {
        let image_count = self.count_image(xid);
        image_count <= SUBSCRIBED_IMAGE_COUNT_MIN || image_count * view_count <= TEST_COUNT_MAX
    }

    fn count_image(&mut self, period: u32) -> usize {
        let image_count = if self.period == period { self.image_count + 1 } else { 1 };
        *self = Self { period, image_count };
        image_count as usize
    }
}
