use std::cell::RefCell;

use FetchPriority::{Background, Update, Urgent};
use futures_util::FutureExt;
use futures_util::future::join_all;
use muster_plan::{DefinitionId, Output, QueryPlan, Value};
use muster_stream::{SliceRequest, Snapshot};
use tokio::time::sleep;

use super::*;

const FETCH_DURATION: Duration = Duration::from_millis(10);
/// A statement with this key never ends.
const ENDLESS_KEY: i64 = i64::MAX;
/// A statement with this key finds its table locked. Any other negative key fails it.
const LOCKED_KEY: i64 = i64::MIN;

/// It has a slice for each of `keys`. `source` identifies the statement.
fn create_request(priority: FetchPriority, source: usize, keys: &[i64]) -> FetchRequest {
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
        limits: FetchLimits { priority, row_count_estimate: keys.len(), ..FetchLimits::default() },
        slices: keys.iter().map(create_slice).collect(),
    }
}

/// Each slice has one row with its key.
fn list_rows(request: &FetchRequest) -> Vec<Vec<Vec<Value>>> {
    request.slices.iter().map(|slice| vec![slice.lookup_values.clone()]).collect()
}

struct Node {
    batches: FetchBatches,
    has_backlogs: bool,
    start_time: Instant,
    /// The start in milliseconds and the keys of each statement.
    statements: RefCell<Vec<(u128, Vec<i64>)>>,
}

impl Node {
    fn new(slot_count: usize, has_backlogs: bool) -> Self {
        let batches = FetchBatches::new(slot_count);
        Self { batches, has_backlogs, start_time: Instant::now(), statements: RefCell::default() }
    }

    async fn run_statement(&self, request: FetchRequest) -> Result<FetchResult, FetchError> {
        let keys =
            Vec::from_iter(request.slices.iter().map(|slice| match slice.lookup_values[0] {
                Value::Int(key) => key,
                _ => unreachable!("the keys are integers"),
            }));
        self.statements.borrow_mut().push((self.start_time.elapsed().as_millis(), keys.clone()));
        sleep(FETCH_DURATION).await;
        if keys.contains(&ENDLESS_KEY) {
            std::future::pending().await
        } else if keys.contains(&LOCKED_KEY) {
            Err(FetchError::Transient("the table is locked".into()))
        } else if keys.iter().any(|key| *key < 0) {
            Err(FetchError::Query("the key is negative".into()))
        } else {
            let snapshot = Snapshot { xmax: 1, in_progress: Vec::new() };
            Ok(FetchResult { epoch: 1, snapshot, slices: list_rows(&request) })
        }
    }

    /// Returns whether the fetch has succeeded.
    async fn fetch(&self, request: FetchRequest) -> bool {
        let (expected, owner) = (list_rows(&request), Owner::default());
        let run_fetch = |request, _, slot: Option<Slot>| async move {
            match slot {
                Some(slot) => slot.run_statement(self.run_statement(request)).await,
                None => self.run_statement(request).await,
            }
        };
        let result = self.batches.fetch((request, &owner), self.has_backlogs, run_fetch).await;
        result.inspect(|result| assert_eq!(result.slices, expected)).is_ok()
    }

    async fn fetch_all(&self, requests: impl IntoIterator<Item = FetchRequest>) -> Vec<bool> {
        join_all(requests.into_iter().map(|request| self.fetch(request))).await
    }

    /// The keys of the statements that have started at `time_ms`.
    fn list_started_keys(&self, time_ms: u128) -> Vec<i64> {
        let statements = self.statements.borrow();
        let started = statements.iter().filter(|(start_ms, _)| *start_ms == time_ms);
        let mut keys = Vec::from_iter(started.flat_map(|(_, keys)| keys).copied());
        keys.sort_unstable();
        keys
    }
}

/// Each has a statement of its own.
fn create_requests(
    priority: FetchPriority,
    keys: std::ops::Range<i64>,
) -> impl Iterator<Item = FetchRequest> {
    keys.map(move |key| create_request(priority, key as usize, &[key]))
}

#[tokio::test(start_paused = true)]
async fn requests_after_the_first_of_a_statement_share_a_fetch_and_get_their_own_rows() {
    for (priority, interval) in [(Update, UPDATE_INTERVAL), (Urgent, HYDRATION_INTERVAL)] {
        let node = Node::new(8, true);
        let requests =
            [(0, &[1][..]), (0, &[2, 3]), (1, &[4]), (0, &[5]), (1, &[6]), (0, &[7, 8, 9])];
        let requests = requests.map(|(source, keys)| create_request(priority, source, keys));
        assert_eq!(node.fetch_all(requests).await, [true; 6]);
        let due_ms = interval.as_millis();
        let expected =
            [(0, vec![1]), (0, vec![4]), (due_ms, vec![2, 3, 5, 7, 8, 9]), (due_ms, vec![6])];
        assert_eq!(node.statements.take(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn members_run_alone_after_an_error_or_the_cancellation_of_their_leader() {
    let node = Node::new(8, true);
    let requests = [1, 2, -3, 4].map(|key| create_request(Update, 0, &[key]));
    assert_eq!(node.fetch_all(requests.clone()).await, [true, true, false, true]);

    let [mut leader, mut member] =
        [1, 3].map(|index| Box::pin(node.fetch(requests[index].clone())));
    assert!((&mut leader).now_or_never().is_none() && (&mut member).now_or_never().is_none());
    drop(leader);
    assert!(member.await);
    assert_eq!(node.batches.0.lock().unwrap().running_counts, [0; 3]);
}

#[tokio::test(start_paused = true)]
async fn members_share_the_error_of_a_locked_table() {
    let node = Node::new(8, true);
    let requests = [1, 2, LOCKED_KEY, 4].map(|key| create_request(Urgent, 0, &[key]));
    assert_eq!(node.fetch_all(requests).await, [true, false, false, false]);
    assert_eq!(node.statements.borrow().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn hydrations_that_wait_for_a_slot_are_merged_up_to_the_size_of_a_batch() {
    let node = Node::new(2, false);
    let requests = (0..7).map(|key| {
        let mut request = create_request(Urgent, 0, &[key]);
        request.limits.row_count_estimate = BATCH_ROW_COUNT / 3;
        request
    });
    node.fetch_all(requests).await;
    let expected = [(0, vec![0]), (0, vec![1]), (10, vec![2, 3, 4]), (10, vec![5, 6])];
    assert_eq!(node.statements.take(), expected);
}

#[tokio::test(start_paused = true)]
async fn hydrations_of_each_priority_have_their_own_slots_and_an_update_needs_none() {
    for (has_backlogs, background_count) in [(false, 8), (true, 2)] {
        let node = Node::new(8, has_backlogs);
        let requests = create_requests(Background, 0..20).chain(create_requests(Urgent, 20..40));
        node.fetch_all(requests.chain(create_requests(Update, 40..60))).await;
        let expected = Vec::from_iter((0..background_count).chain(20..28).chain(40..60));
        assert_eq!(node.list_started_keys(0), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn fetches_of_the_oldest_hydrations_start_first() {
    let node = Node::new(2, false);
    let requests =
        create_requests(Urgent, 0..6).zip([0, 0, 4, 1, 3, 2]).map(|(mut request, time_s)| {
            request.limits.requested_at = Duration::from_secs(time_s);
            request
        });
    node.fetch_all(requests).await;
    assert_eq!(node.list_started_keys(10), [3, 5]);
}

#[tokio::test(start_paused = true)]
async fn slow_hydrations_release_their_slots() {
    let node = Node::new(2, false);
    let slow = node.fetch_all([0, 1].map(|source| create_request(Urgent, source, &[ENDLESS_KEY])));
    tokio::select! {
        biased;
        _ = slow => unreachable!("the statements never end"),
        is_success = node.fetch(create_request(Urgent, 2, &[2])) => assert!(is_success),
    }
    assert_eq!(node.list_started_keys(SLOT_TIMEOUT.as_millis()), [2]);
}

#[tokio::test(start_paused = true)]
async fn background_hydrations_give_way_to_an_urgent_one_until_it_ends() {
    let node = Node::new(8, false);
    node.fetch_all(create_requests(Urgent, 0..1).chain(create_requests(Background, 1..20))).await;
    assert_eq!([0, 10].map(|time_ms| node.list_started_keys(time_ms).len()), [1 + 2, 8]);
}

#[tokio::test(start_paused = true)]
async fn background_hydrations_give_way_to_backlogs_until_their_timeout() {
    let (node, end_time) = (Node::new(8, true), Instant::now() + 2 * BACKGROUND_TIMEOUT);
    let repeat_fetch = async |source| {
        while Instant::now() < end_time {
            let mut request = create_request(Background, source, &[0]);
            request.limits.row_count_estimate = BATCH_ROW_COUNT;
            node.fetch(request).await;
        }
    };
    join_all((0..8).map(repeat_fetch)).await;
    let timeout_ms = BACKGROUND_TIMEOUT.as_millis();
    let counts = [timeout_ms - 100, timeout_ms + 100].map(|ms| node.list_started_keys(ms).len());
    assert_eq!(counts, [2, 8]);
}
