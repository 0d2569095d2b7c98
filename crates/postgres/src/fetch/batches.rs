//! Merges the small fetches that the partitions of a node make with one statement.
//!
//! A fetch costs the primary about 0.5 ms whatever its size, and in a storm each backlog causes one
//! per join (journal/push-concurrency.md).

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use muster_stream::{FetchError, FetchLimits, FetchRequest, FetchResult, SchedulingClass};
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
        let limits = FetchLimits { scheduling_class: SchedulingClass::Shared, ..request.limits };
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
            && matches!(
                request.limits.scheduling_class,
                SchedulingClass::Shared | SchedulingClass::Single
            )
            && request.plan.reexecution.is_none()
            && (1..=SLICE_COUNT_MAX).contains(&request.slices.len()))
        {
            return Role::Alone;
        }
        let (mut batches, now) = (self.0.lock().unwrap(), Instant::now());
        batches.retain(|batch| now < batch.start_time + INTERVAL);
        let Some(batch) =
            batches.iter_mut().find(|batch| has_same_statement(&batch.request, request))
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

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::join_all;
    use muster_plan::{DefinitionId, Output, QueryPlan, Value};
    use muster_stream::{SliceRequest, Snapshot};

    use super::*;

    /// It has a slice for each of `keys`.
    fn create_request(source: usize, keys: &[i64]) -> FetchRequest {
        let plan = serde_json::json!({
            "id": DefinitionId([1; 8]), "name": "list", "parameters": [], "sources": [], "fields": [],
            "key_fields": [], "order": [], "output": Output::Rows { column_count: 0 },
        });
        let create_slice =
            |&key| SliceRequest { parameters: [].into(), lookup_values: vec![Value::Int(key)] };
        FetchRequest {
            id: 0,
            plan: serde_json::from_value::<QueryPlan>(plan).unwrap().into(),
            source,
            lookup_columns: vec![0],
            order: Vec::new(),
            row_limit: None,
            limits: FetchLimits::default(),
            slices: keys.iter().map(create_slice).collect(),
        }
    }

    /// Each slice gets one row with its key. A negative key fails the statement.
    async fn run_fetch(request: FetchRequest) -> Result<FetchResult, FetchError> {
        let slices =
            Vec::from_iter(request.slices.into_iter().map(|slice| vec![slice.lookup_values]));
        if slices.iter().any(|rows| matches!(rows[0][0], Value::Int(..0))) {
            return Err(FetchError::Query("the key is negative".into()));
        }
        Ok(FetchResult {
            epoch: 1,
            snapshot: Snapshot { xmax: 1, in_progress: Vec::new() },
            slices,
        })
    }

    /// Per request, whether a batch has returned its rows.
    async fn fetch_all(batches: &FetchBatches, requests: &[FetchRequest]) -> Vec<bool> {
        join_all(requests.iter().map(async |request| {
            let result = batches.fetch_together(request, run_fetch).await;
            if let Some(result) = &result {
                assert_eq!(result.slices, run_fetch(request.clone()).await.unwrap().slices);
            }
            result.is_some()
        }))
        .await
    }

    #[tokio::test(start_paused = true)]
    async fn requests_after_the_first_of_a_statement_share_a_fetch_and_get_their_own_rows() {
        let requests =
            [(0, &[1][..]), (0, &[2, 3]), (1, &[4]), (0, &[5]), (1, &[6]), (0, &[7, 8, 9])];
        let requests = requests.map(|(source, keys)| create_request(source, keys));
        let expected = [false, true, false, true, false, true];
        assert_eq!(fetch_all(&FetchBatches::default(), &requests).await, expected);
    }

    #[tokio::test(start_paused = true)]
    async fn members_run_alone_after_an_error_or_the_cancellation_of_their_leader() {
        let batches = FetchBatches::default();
        let requests = [1, 2, -3, 4].map(|key| create_request(0, &[key]));
        assert_eq!(fetch_all(&batches, &requests).await, [false; 4]);

        let mut leader = Box::pin(batches.fetch_together(&requests[0], run_fetch));
        let mut member = Box::pin(batches.fetch_together(&requests[1], run_fetch));
        assert!((&mut leader).now_or_never().is_none() && (&mut member).now_or_never().is_none());
        drop(leader);
        assert!(member.await.is_none());
    }
}
