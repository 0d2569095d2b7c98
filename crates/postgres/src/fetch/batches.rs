//! Merges the small fetches that the partitions of a node make with one statement.
//!
//! A fetch costs the primary about 0.5 ms whatever its size, and in a storm each backlog causes one
//! per join (journal/push-concurrency.md).

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use muster_stream::{FetchError, FetchLimits, FetchRequest, FetchResult, Lane};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

/// The least time between two fetches with one statement.
const INTERVAL: Duration = Duration::from_millis(30);
/// A larger fetch has little to gain, and could delay the others.
const SLICE_COUNT_MAX: usize = 32;

/// The requests that have joined a batch. `None` once it has started.
type Members = Mutex<Option<Vec<(FetchRequest, oneshot::Sender<FetchResult>)>>>;

/// The newest batch of a statement.
struct Batch {
    /// It has no slices.
    request: FetchRequest,
    start_time: Instant,
    /// The caller that waits for `start_time` owns them, so its cancellation releases them.
    members: Weak<Members>,
}

enum Role {
    Alone,
    Leader(Instant, Arc<Members>),
    Member(oneshot::Receiver<FetchResult>),
}

#[derive(Default)]
pub(crate) struct FetchBatches(Mutex<Vec<Batch>>);

fn has_same_statement(left: &FetchRequest, right: &FetchRequest) -> bool {
    (left.source, &left.lookup_columns, &left.order, left.row_limit)
        == (right.source, &right.lookup_columns, &right.order, right.row_limit)
        && (Arc::ptr_eq(&left.plan, &right.plan) || left.plan == right.plan)
}

impl FetchBatches {
    /// Returns the result of `request`, from a snapshot that is taken after this call. `None` if the caller
    /// must run it alone: no other has joined it, or the batch has failed, possibly because of another member.
    pub async fn fetch_together<F: Future<Output = Result<FetchResult, FetchError>>>(
        &self,
        request: &FetchRequest,
        run_fetch: impl FnOnce(FetchRequest) -> F,
    ) -> Option<FetchResult> {
        let (start_time, members) = match self.assign_role(request) {
            Role::Alone => return None,
            Role::Member(receiver) => return receiver.await.ok(),
            Role::Leader(start_time, members) => (start_time, members),
        };
        sleep_until(start_time).await;
        let members = members.lock().unwrap().take().filter(|members| !members.is_empty())?;
        let limits = FetchLimits { lane: Lane::Shared, ..request.limits };
        let mut merged = FetchRequest { limits, ..request.clone() };
        for (member, _) in &members {
            merged.slices.extend_from_slice(&member.slices);
            let limits = &mut merged.limits;
            limits.byte_count_max = limits.byte_count_max.min(member.limits.byte_count_max);
        }
        let mut result = run_fetch(merged).await.ok()?;
        for (member, sender) in members.into_iter().rev() {
            let slices = result.slices.split_off(result.slices.len() - member.slices.len());
            let snapshot = result.snapshot.clone();
            let _ = sender.send(FetchResult { epoch: result.epoch, snapshot, slices });
        }
        Some(result)
    }

    fn assign_role(&self, request: &FetchRequest) -> Role {
        if !(request.limits.is_foreground
            && matches!(request.limits.lane, Lane::Shared | Lane::Single)
            && request.plan.reexecution.is_none()
            && (1..=SLICE_COUNT_MAX).contains(&request.slices.len()))
        {
            return Role::Alone;
        }
        let (mut batches, now) = (self.0.lock().unwrap(), Instant::now());
        batches.retain(|batch| now < batch.start_time + INTERVAL);
        let Some(batch) = batches.iter_mut().find(|own| has_same_statement(&own.request, request))
        else {
            let request = FetchRequest { slices: Vec::new(), ..request.clone() };
            batches.push(Batch { request, start_time: now, members: Weak::new() });
            return Role::Alone;
        };
        if let Some(members) = batch.members.upgrade()
            && let Some(members) = members.lock().unwrap().as_mut()
        {
            let (sender, receiver) = oneshot::channel();
            members.push((request.clone(), sender));
            return Role::Member(receiver);
        }
        let members = Arc::new(Mutex::new(Some(Vec::new())));
        batch.start_time = batch.start_time.min(now) + INTERVAL;
        batch.members = Arc::downgrade(&members);
        Role::Leader(batch.start_time, members)
    }
}
