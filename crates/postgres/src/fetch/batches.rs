//! Orders the fetches of a node's partitions, and merges those that have the same statement.
//!
//! A fetch costs the primary about 0.25 ms whatever its size, and a reconnecting device needs one per table of
//! each query that the node lacks. So while pushes need the primary's cores, small fetches wait for
//! others (journal/hydration.md, journal/push-concurrency.md).

use std::sync::{Arc, Mutex};
use std::time::Duration;

use muster_stream::{
    BATCH_ROW_COUNT, FetchError, FetchLimits, FetchPriority, FetchRequest, FetchResult, Owner,
    SchedulingClass,
};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout};

/// While the node has backlogs, the least time between two small updates with one statement.
const UPDATE_INTERVAL: Duration = Duration::from_millis(30);
/// The same for hydrations.
const HYDRATION_INTERVAL: Duration = Duration::from_millis(100);
/// A larger update has little to gain, and could delay the others.
const UPDATE_SLICE_COUNT_MAX: usize = 32;
/// A hydration that runs for longer releases its slot, so that slow ones delay no others.
const SLOT_TIMEOUT: Duration = Duration::from_millis(250);
/// Background fetches give way to backlogs and urgent fetches until they have been queued without a break for this long.
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(4);
const BACKGROUND_BREAK_MIN: Duration = Duration::from_secs(1);

struct WaitingFetch {
    request: Arc<FetchRequest>,
    /// Until then it runs only as a member of another's batch.
    due_time: Instant,
    sender: oneshot::Sender<Reply>,
}

/// A member gets none if its batch is cancelled, or fails for a cause that another member may have.
enum Reply {
    /// The receiver runs its request together with those of the members.
    Start {
        slot: Slot,
        members: Vec<WaitingFetch>,
    },
    Result(Result<FetchResult, FetchError>),
}

/// Counts a running batch until it is dropped.
pub(crate) struct Slot(FetchBatches, FetchPriority);

impl Slot {
    /// Runs `statement`, and releases the slot early if that is slow. The wait for a session does not count,
    /// because more statements would only open more sessions.
    pub async fn run_statement<T>(self, statement: impl Future<Output = T>) -> T {
        let mut statement = std::pin::pin!(statement);
        let result = timeout(SLOT_TIMEOUT, &mut statement).await;
        drop(self);
        match result {
            Ok(result) => result,
            Err(_) => statement.await,
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.0.update_state(|state| state.running_counts[self.1 as usize] -= 1);
    }
}

#[derive(Default)]
struct State {
    /// The hydrations of one priority that may run at once.
    slot_count: usize,
    /// By priority.
    running_counts: [usize; 3],
    /// In the order of their arrivals.
    waiting: Vec<WaitingFetch>,
    /// The statements that have run recently, as requests without slices, and when each is due again.
    recent_statements: Vec<(FetchRequest, Instant)>,
    /// The first and the last arrival of the current series of background fetches.
    background_times: Option<(Instant, Instant)>,
    has_backlogs: bool,
}

#[derive(Clone)]
pub(crate) struct FetchBatches(Arc<Mutex<State>>);

fn has_same_statement(left: &FetchRequest, right: &FetchRequest) -> bool {
    (left.plan.id, left.source, left.limits.priority, left.row_limit)
        == (right.plan.id, right.source, right.limits.priority, right.row_limit)
        && (&left.lookup_columns, &left.order) == (&right.lookup_columns, &right.order)
        && (Arc::ptr_eq(&left.plan, &right.plan) || left.plan == right.plan)
}

impl State {
    fn get_due_time(&mut self, request: &FetchRequest, now: Instant) -> Instant {
        self.recent_statements.retain(|(_, due_time)| now < *due_time);
        let is_small = request.limits.priority == FetchPriority::Update
            || request.limits.row_count_estimate < BATCH_ROW_COUNT / 2;
        let mut statements =
            self.recent_statements.iter().filter(|_| self.has_backlogs && is_small);
        let statement = statements.rfind(|(recent, _)| has_same_statement(recent, request));
        statement.map_or(now, |(_, due_time)| *due_time)
    }

    fn record_background_fetch(&mut self, now: Instant) {
        let series = self.background_times.filter(|(_, last)| now < *last + BACKGROUND_BREAK_MIN);
        self.background_times = Some((series.map_or(now, |(first, _)| first), now));
    }

    /// By priority, how many batches may run at once.
    fn list_count_limits(&self) -> [usize; 3] {
        let times = self.background_times;
        let is_overdue = times.is_some_and(|(first, last)| first + BACKGROUND_TIMEOUT <= last);
        let is_urgent =
            |fetch: &WaitingFetch| fetch.request.limits.priority == FetchPriority::Urgent;
        let is_contended = self.has_backlogs
            || self.running_counts[FetchPriority::Urgent as usize] > 0
            || self.waiting.iter().any(is_urgent);
        let divisor = if is_contended && !is_overdue { 4 } else { 1 };
        [usize::MAX, self.slot_count, self.slot_count.div_ceil(divisor)]
    }

    fn find_next_fetch(&self, now: Instant) -> Option<usize> {
        let count_limits = self.list_count_limits();
        let fetches = self.waiting.iter().enumerate().filter(|(_, fetch)| {
            let index = fetch.request.limits.priority as usize;
            fetch.due_time <= now && self.running_counts[index] < count_limits[index]
        });
        // The joined rows of a hydration do not queue again behind the first rows of later ones.
        let next = fetches.min_by_key(|(_, WaitingFetch { request, .. })| {
            (request.limits.priority, request.limits.requested_at)
        });
        next.map(|(index, _)| index)
    }

    /// Removes the next batch: its first fetch and the other members.
    fn pop_batch(&mut self, now: Instant) -> Option<(WaitingFetch, Vec<WaitingFetch>)> {
        let first = self.waiting.remove(self.find_next_fetch(now)?);
        let FetchLimits { priority, row_count_estimate: mut row_count, .. } = first.request.limits;
        let members = self.waiting.extract_if(.., |WaitingFetch { request, .. }| {
            let merged_count = row_count + request.limits.row_count_estimate;
            let is_member = (priority == FetchPriority::Update || merged_count <= BATCH_ROW_COUNT)
                && has_same_statement(&first.request, request);
            row_count = if is_member { merged_count } else { row_count };
            is_member
        });
        let members = members.collect();
        let interval =
            if priority == FetchPriority::Update { UPDATE_INTERVAL } else { HYDRATION_INTERVAL };
        self.recent_statements.push((first.request.to_statement(), now + interval));
        self.running_counts[priority as usize] += 1;
        Some((first, members))
    }
}

impl FetchBatches {
    pub fn new(slot_count: usize) -> Self {
        Self(Mutex::new(State { slot_count: slot_count.max(1), ..State::default() }).into())
    }

    /// Runs `change`, and then starts the batches that are due and have a slot.
    fn update_state<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let (mut state, now) = (self.0.lock().unwrap(), Instant::now());
        let result = change(&mut state);
        let batches = Vec::from_iter(std::iter::from_fn(|| state.pop_batch(now)));
        // A reply that nobody receives drops its slot.
        drop(state);
        for (WaitingFetch { request, sender, .. }, members) in batches {
            let slot = Slot(self.clone(), request.limits.priority);
            drop(request);
            let _ = sender.send(Reply::Start { slot, members });
        }
        result
    }

    /// Returns the result of `request`, from a snapshot that is taken after this call. `run_fetch` gets
    /// either `request` and `owner`, or a merged request and no owner.
    pub async fn fetch<'a, F: Future<Output = Result<FetchResult, FetchError>>>(
        &self,
        (request, owner): (FetchRequest, &'a Owner),
        has_backlogs: bool,
        run_fetch: impl Fn(FetchRequest, Option<&'a Owner>, Option<Slot>) -> F,
    ) -> Result<FetchResult, FetchError> {
        let FetchLimits { scheduling_class, priority, .. } = request.limits;
        let is_batched =
            matches!(scheduling_class, SchedulingClass::Shared | SchedulingClass::Single)
                && !request.slices.is_empty()
                && (priority != FetchPriority::Update
                    || has_backlogs && request.slices.len() <= UPDATE_SLICE_COUNT_MAX);
        if !is_batched {
            return run_fetch(request, Some(owner), None).await;
        }
        let request = Arc::new(request);
        let slot = match self.wait_for_reply(request.clone(), has_backlogs).await {
            Some(Reply::Start { slot, members }) if members.is_empty() => Some(slot),
            Some(Reply::Start { slot, members }) => {
                let result = run_fetch(merge_requests(&request, &members), None, Some(slot)).await;
                match share_result(result, members) {
                    Some(result) => return result,
                    None => None,
                }
            }
            Some(Reply::Result(result)) => return result,
            None => None,
        };
        run_fetch(Arc::unwrap_or_clone(request), Some(owner), slot).await
    }

    async fn wait_for_reply(
        &self,
        request: Arc<FetchRequest>,
        has_backlogs: bool,
    ) -> Option<Reply> {
        let ((sender, mut receiver), now) = (oneshot::channel(), Instant::now());
        let due_time = self.update_state(|state| {
            state.has_backlogs = has_backlogs;
            if request.limits.priority == FetchPriority::Background {
                state.record_background_fetch(now);
            }
            let due_time = state.get_due_time(&request, now);
            state.waiting.push(WaitingFetch { request, due_time, sender });
            due_time
        });
        let reply = tokio::select! {
            biased;
            reply = &mut receiver => reply,
            () = sleep_until(due_time) => {
                self.update_state(|_| ());
                receiver.await
            }
        };
        reply.ok()
    }
}

fn merge_requests(first: &FetchRequest, members: &[WaitingFetch]) -> FetchRequest {
    let mut merged = first.clone();
    merged.limits.scheduling_class = SchedulingClass::Shared;
    for WaitingFetch { request, .. } in members {
        merged.slices.extend_from_slice(&request.slices);
        let limits = &mut merged.limits;
        limits.byte_count_max = limits.byte_count_max.min(request.limits.byte_count_max);
    }
    merged
}

/// Gives each member its part of `result`, and returns the rest. `None` if each must run alone.
fn share_result(
    mut result: Result<FetchResult, FetchError>,
    members: Vec<WaitingFetch>,
) -> Option<Result<FetchResult, FetchError>> {
    if !matches!(result, Ok(_) | Err(FetchError::Transient(_))) {
        return None;
    }
    for WaitingFetch { request, sender, .. } in members.into_iter().rev() {
        let part = result.as_mut().map_err(|error| error.clone()).map(|result| FetchResult {
            epoch: result.epoch,
            snapshot: result.snapshot.clone(),
            slices: result.slices.split_off(result.slices.len() - request.slices.len()),
        });
        let _ = sender.send(Reply::Result(part));
    }
    Some(result)
}

#[cfg(test)]
mod tests;
