//! Applies devices' mutations exactly once and in order.

mod batch;
mod conditions;
mod exclusion;
mod locks;
mod queue;
mod request;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{Notify, oneshot, watch};
use tokio::task::JoinSet;
use tokio_postgres::error::SqlState;

use self::batch::{Batch, BatchOutcome};
pub use self::conditions::{Conditions, DecisionTime, EffectCheck, KnownState, list_target_keys};
pub(crate) use self::locks::read_key_count_max;
use self::queue::{Group, GroupLimits, Job, Queue};
pub use self::request::{Mutation, PushOutcome, PushRequest};
use crate::Options;
use crate::error::Error;
use crate::pool::{CONNECTION_CHECK_SQL, DatabaseSession, Primary};
use crate::scheduler::{Class, Lease, Pool, Scheduler};
use crate::stream::StreamHandle;

/// The deadline of a push transaction. The database enforces it and commits without waiting for
/// the node, so a paused node holds no lock.
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// The lock timeout is below PostgreSQL's default `deadlock_timeout`, so that in a deadlock the
/// push, which is retried, gives way to the application's own transaction.
const LOCK_TIMEOUT: Duration = Duration::from_millis(500);

const THROTTLE_INTERVAL: Duration = Duration::from_millis(25);

pub(crate) struct Pusher {
    shared: Arc<Shared>,
    _workers: JoinSet<()>,
}

struct Shared {
    options: Options,
    pool: Pool,
    primary: watch::Receiver<Primary>,
    stream: StreamHandle,
    queue: Mutex<Queue>,
    work_available: Notify,
}

impl Pusher {
    pub fn start(
        scheduler: &Arc<Scheduler>,
        primary: watch::Receiver<Primary>,
        stream: StreamHandle,
        options: &Options,
        key_count_max: usize,
    ) -> Self {
        let connection_count = options.push_connection_count.max(1);
        let commit_mode = if options.has_pipelined_commits { "off" } else { "on" };
        let settings = format!(
            "SET lock_timeout = {}; SET synchronous_commit = {commit_mode}",
            LOCK_TIMEOUT.as_millis()
        );
        let shared = Arc::new(Shared {
            options: options.clone(),
            primary,
            pool: scheduler.create_pool(Class::Write, STATEMENT_TIMEOUT, &settings),
            stream,
            queue: Mutex::new(Queue::new(GroupLimits {
                group_count_max: connection_count,
                size_max: options.push_transaction_size_max.max(1),
                key_count_max,
            })),
            work_available: Notify::new(),
        });
        let workers = (0..connection_count).map(|_| run_worker(shared.clone())).collect();
        Self { shared, _workers: workers }
    }

    pub fn push(&self, request: PushRequest) -> impl Future<Output = PushOutcome> + Send + use<> {
        let (reply, outcome) = oneshot::channel();
        let job = Job::new(request, reply);
        let request = &job.request;
        let mut queue = self.shared.queue.lock().unwrap();
        let count_max = self.shared.options.queued_mutation_count_max;
        let end_sequence = request.first_sequence.checked_add(request.mutations.len() as u64);
        let epoch = self.shared.primary.borrow().epoch;
        let refusal = if request.first_sequence == 0
            || end_sequence.is_none_or(|sequence| sequence > i64::MAX as u64)
        {
            PushOutcome::Retry(format!("first_sequence {} is out of range", request.first_sequence))
        } else if request.epoch.is_some_and(|expected| expected != epoch) {
            // This only saves the wait in the queue. The check that counts is in `apply_group`.
            PushOutcome::OtherEpoch(epoch)
        } else if queue.get_mutation_count() >= count_max {
            PushOutcome::Retry(format!(
                "the push queue is full: it holds {count_max} mutations or more"
            ))
        } else {
            queue.add_job(job);
            self.shared.work_available.notify_one();
            PushOutcome::Retry("the database handle is closed".to_owned())
        };
        async move { outcome.await.unwrap_or(refusal) }
    }

    pub fn get_throttled_push_count(&self) -> u64 {
        self.shared.queue.lock().unwrap().throttled_job_count
    }

    pub fn get_queued_mutation_count(&self) -> usize {
        self.shared.queue.lock().unwrap().get_mutation_count()
    }
}

/// PL/pgSQL cannot tell a RAISE from an error in its expressions. The error's routine does, so `batch` runs
/// again with that knowledge. The reset after its exclusive or leading write removes the setting.
async fn apply_with_error_routine(
    batch: &Batch,
    session: &mut DatabaseSession,
) -> Result<BatchOutcome, Error> {
    let result = batch.apply(session).await;
    let Some(value) = result.as_ref().err().and_then(Error::describe_raised_error) else {
        return result;
    };
    let sql = format!("SET muster.raised_errors = {}", muster_plan::quote_literal(&value));
    session.get_client().batch_execute(&sql).await?;
    batch.apply(session).await
}

/// If a handler may have caught the lock timeout, `batch` runs again and the node cancels its lock waits
/// instead. `WHEN OTHERS` does not catch a cancellation.
async fn apply_batch(
    shared: &Shared,
    batch: &Batch,
    session: &mut DatabaseSession,
) -> Result<BatchOutcome, Error> {
    let refusal = match apply_with_error_routine(batch, session).await {
        Err(error) if error.may_have_caught_lock_timeout() && session.is_reusable => error,
        result => return result,
    };
    // A cancellation can arrive after its statement has ended.
    session.is_reusable = false;
    session
        .get_client()
        .batch_execute(&format!("SET lock_timeout = 0; {CONNECTION_CHECK_SQL}"))
        .await?;
    let cancellation = shared.pool.cancel_lock_waits(session.process_id, LOCK_TIMEOUT);
    let result = tokio::select! {
        result = apply_with_error_routine(batch, session) => result,
        never = cancellation => match never {},
    };
    result.map_err(|error| {
        if error.get_code() == Some(&SqlState::QUERY_CANCELED) { refusal } else { error }
    })
}

async fn apply_group(shared: &Shared, group: &Group) -> Result<BatchOutcome, Error> {
    let apply = async move |session: &mut DatabaseSession, lease: &Lease| {
        lease.set_time_slice(group.get_time_slice());
        // A session's epoch never changes, so the transaction runs in the one that is checked.
        match group.epoch.is_none_or(|expected| expected == session.epoch) {
            true => apply_batch(shared, &Batch::new(group, &shared.options), session).await,
            false => Ok(BatchOutcome {
                outcomes: vec![PushOutcome::OtherEpoch(session.epoch); group.jobs.len()],
                sharing: None,
            }),
        }
    };
    shared.pool.run(group.get_lane(), apply).await
}

async fn run_worker(shared: Arc<Shared>) {
    loop {
        // A refused push would come back after a backoff, and not when the new primary is there.
        while shared.stream.is_primary_missing() {
            tokio::time::sleep(THROTTLE_INTERVAL).await;
        }
        // A push that waits for its commit already keeps pace with the disks and the standbys.
        // Counting their latency too would slow long backlogs for as long as one is slow.
        let lag = match shared.options.has_pipelined_commits {
            true => shared.stream.get_release_lag(),
            false => shared.stream.get_decoding_lag(),
        };
        let is_throttled = lag >= shared.options.push_stream_lag_max;
        let connection_count = shared.pool.get_size();
        shared.queue.lock().unwrap().set_group_count_max(connection_count);
        let Some(group) = shared.queue.lock().unwrap().take_group(is_throttled) else {
            tokio::select! {
                () = shared.work_available.notified() => {}
                () = tokio::time::sleep(THROTTLE_INTERVAL), if is_throttled => {}
            }
            continue;
        };
        // Another worker may find work too.
        shared.work_available.notify_one();
        let result = apply_group(&shared, &group).await;
        if shared.options.has_pipelined_commits {
            shared.stream.request_flush();
        }
        shared.queue.lock().unwrap().finish_group(group, result);
    }
}
