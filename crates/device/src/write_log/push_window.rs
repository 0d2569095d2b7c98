//! Flow control of one connection's pushes. Nothing here retires a mutation.

use std::collections::VecDeque;
use std::time::Duration;

use crate::MutationId;
use crate::random::Random;

const PUSH_COUNT_MAX: usize = 32;
const BYTE_COUNT_MAX: usize = 1 << 20;
const BACKOFF_MAX: Duration = Duration::from_secs(2);
/// A write that exceeds a push's time limit again pauses for this multiple of the attempt's duration, so
/// that it does not occupy a backend most of the time. The maximum leaves the next attempt within 30 s.
const TIMEOUT_PAUSE_FACTOR: u32 = 2;
const TIMEOUT_PAUSE_MAX: Duration = Duration::from_secs(20);
/// A failover or a restore can lose a commit while the connection survives. If no checkpoint reflects
/// a committed push within this time, its last mutation is pushed again, and the reply shows a loss.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

/// After a failed push the later ones fail too, so the window drains before it sends again.
///
/// Invariant: `confirmed_id <= sent_id` and `committed_id <= sent_id`.
#[derive(Default)]
pub(crate) struct PushWindow {
    /// The last mutation that a checkpoint reflects.
    confirmed_id: MutationId,
    committed_id: MutationId,
    committed_at: Duration,
    sent_id: MutationId,
    /// The size in bytes of each unanswered push.
    unanswered_sizes: VecDeque<usize>,
    retry_at: Option<Duration>,
    failure_count: u32,
    /// When the window last began to send again.
    retried_at: Option<Duration>,
    /// No retry is earlier.
    paused_until: Duration,
}

impl PushWindow {
    /// The first mutation of the next push, if one may be sent now.
    pub fn get_next_id(&mut self, now: Duration) -> Option<MutationId> {
        if self.get_deadline().is_some_and(|retry_at| retry_at <= now) {
            if self.retry_at.take().is_none() {
                self.committed_id -= 1;
            }
            self.sent_id = self.committed_id.max(self.confirmed_id);
            self.retried_at = Some(now);
        }
        debug_assert!(self.confirmed_id <= self.sent_id && self.committed_id <= self.sent_id);
        let has_capacity = self.unanswered_sizes.len() < PUSH_COUNT_MAX
            && self.unanswered_sizes.iter().sum::<usize>() < BYTE_COUNT_MAX;
        (has_capacity && self.retry_at.is_none()).then_some(self.sent_id + 1)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let confirmation_deadline = (self.committed_id > self.confirmed_id)
            .then(|| self.committed_at + CONFIRMATION_TIMEOUT);
        let retry_at = self.retry_at.map(|retry_at| retry_at.max(self.paused_until));
        retry_at.or(confirmation_deadline).filter(|_| self.unanswered_sizes.is_empty())
    }

    pub fn record_push(&mut self, last_id: MutationId, size: usize) {
        debug_assert!(last_id > self.sent_id && self.retry_at.is_none());
        debug_assert!(self.unanswered_sizes.len() < PUSH_COUNT_MAX);
        self.sent_id = last_id;
        self.unanswered_sizes.push_back(size);
    }

    /// A checkpoint reflects every mutation up to `id`, so none of them is sent again.
    pub fn skip_through(&mut self, id: MutationId) {
        self.confirmed_id = self.confirmed_id.max(id);
        self.raise_committed_id(id);
    }

    fn raise_committed_id(&mut self, id: MutationId) {
        self.committed_id = self.committed_id.max(id);
        self.sent_id = self.sent_id.max(id);
    }

    pub fn record_commit(&mut self, id: MutationId, now: Duration) {
        self.unanswered_sizes.pop_front();
        self.failure_count = 0;
        self.committed_at = now;
        self.raise_committed_id(id);
    }

    /// The mutations up to `id` are committed, although their push has failed.
    pub fn record_partial_commit(&mut self, id: MutationId, now: Duration) {
        self.committed_at = now;
        self.raise_committed_id(id);
    }

    /// The server may have no more than the mutations up to `server_id`.
    pub fn rewind_to(&mut self, server_id: MutationId) {
        self.committed_id = self.committed_id.min(server_id);
    }

    /// The push is sent again without a backoff, because nothing is wrong with the node.
    pub fn record_other_epoch(&mut self, now: Duration) {
        self.unanswered_sizes.pop_front();
        self.retry_at.get_or_insert(now);
    }

    /// Answers an unanswered push that a checkpoint already reflects, or that can only fail. Returns
    /// false for any other.
    pub fn abandon_push(
        &mut self,
        last_id: MutationId,
        has_other_epoch: bool,
        now: Duration,
    ) -> bool {
        if last_id <= self.confirmed_id {
            self.unanswered_sizes.pop_front();
        } else if has_other_epoch || self.retry_at.is_some() {
            self.record_other_epoch(now);
        } else {
            return false;
        }
        true
    }

    /// Precedes [`Self::record_failure`] if the database has cancelled a write, as in its last attempt.
    pub fn record_repeated_timeout(&mut self, now: Duration) {
        if let Some(retried_at) = self.retried_at.take() {
            self.paused_until =
                now + TIMEOUT_PAUSE_MAX.min((now - retried_at) * TIMEOUT_PAUSE_FACTOR);
        }
    }

    /// The write that has timed out is decided or discarded.
    pub fn end_pause(&mut self) {
        self.paused_until = Duration::ZERO;
    }

    pub fn record_failure(&mut self, retry_after: Duration, random: &mut Random, now: Duration) {
        self.unanswered_sizes.pop_front();
        let retry_at = self.retry_at.unwrap_or_else(|| {
            self.failure_count = self.failure_count.saturating_add(1);
            now + random.generate_backoff(self.failure_count, BACKOFF_MAX)
        });
        self.retry_at = Some(retry_at.max(now + retry_after));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn committed_push_is_repeated_until_a_checkpoint_reflects_it() {
        let mut window = PushWindow::default();
        window.record_push(3, 1);
        window.record_commit(3, Duration::ZERO);
        assert_eq!(window.get_next_id(Duration::ZERO), Some(4));
        assert_eq!(window.get_next_id(CONFIRMATION_TIMEOUT), Some(3));

        window.record_push(3, 1);
        window.record_commit(3, CONFIRMATION_TIMEOUT);
        window.skip_through(3);
        assert_eq!(window.get_deadline(), None);
    }
}
