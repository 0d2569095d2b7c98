//! Applies devices' mutations exactly once and in order.

mod call;
mod conditions;
mod request;
mod warm_up;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use foldhash::HashSet;
use muster_plan::Catalog;
pub use muster_writes::PushOutcome;
use muster_writes::{
    Attempts, ConcurrencyLimit, Execution, Limits, NextStep, Queue, TransactionResult,
};
use tokio::sync::{Notify, oneshot, watch};
use tokio::task::JoinSet;
use tokio_postgres::Client;

use self::call::Call;
pub use self::conditions::{Conditions, DecisionTime, EffectCheck, KnownState, list_target_keys};
pub use self::request::{Mutation, PushRequest};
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

/// A push with the sender of its outcome.
struct Job {
    request: PushRequest,
    reply: oneshot::Sender<PushOutcome>,
}

type Transaction = muster_writes::Transaction<Job>;

/// The most lock keys of one transaction. PostgreSQL's lock table has `max_locks_per_transaction` entries
/// per connection, and pushes use a third of a node's connections.
pub(crate) async fn read_key_count_max(client: &Client) -> Result<usize, Error> {
    let sql = "SELECT 3 * current_setting('max_locks_per_transaction')::bigint";
    Ok(client.query_one(sql, &[]).await?.get::<_, i64>(0) as usize)
}

pub(crate) struct Pusher {
    shared: Arc<Shared>,
    _workers: JoinSet<()>,
}

struct Shared {
    options: Options,
    pool: Pool,
    primary: watch::Receiver<Primary>,
    stream: StreamHandle,
    queue: Mutex<Queue<Job>>,
    /// It is locked before `queue`.
    concurrency_limit: Mutex<ConcurrencyLimit>,
    /// The mutations that ran none of the application's code when they last ran.
    plain_mutation_ids: Mutex<HashSet<i64>>,
    device_count: AtomicUsize,
    start_time: Instant,
    work_available: Notify,
}

impl Pusher {
    pub fn start(
        scheduler: &Arc<Scheduler>,
        primary: watch::Receiver<Primary>,
        stream: StreamHandle,
        catalogs: watch::Receiver<Vec<Arc<Catalog>>>,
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
            queue: Mutex::new(Queue::new(Limits {
                transaction_count_max: connection_count,
                write_count_max: options.push_transaction_size_max.max(1),
                key_count_max,
            })),
            concurrency_limit: Mutex::default(),
            plain_mutation_ids: Mutex::default(),
            device_count: 0.into(),
            start_time: Instant::now(),
            work_available: Notify::new(),
        });
        let mut workers =
            JoinSet::from_iter((0..connection_count).map(|_| run_worker(shared.clone())));
        workers.spawn(warm_up::keep_sessions_warm(shared.clone(), catalogs));
        Self { shared, _workers: workers }
    }

    pub fn push(&self, request: PushRequest) -> impl Future<Output = PushOutcome> + Send + use<> {
        let (reply, outcome) = oneshot::channel();
        let push = request.create_push(self.shared.start_time, |request| Job { request, reply });
        let request = &push.payload.request;
        let mut queue = self.shared.queue.lock().unwrap();
        let count_max = self.shared.options.queued_mutation_count_max;
        let end_sequence = request.first_sequence.checked_add(request.mutations.len() as u64);
        let epoch = self.shared.primary.borrow().epoch;
        let refusal = if request.first_sequence == 0
            || end_sequence.is_none_or(|sequence| sequence > i64::MAX as u64)
        {
            PushOutcome::Retry(format!("first_sequence {} is out of range", request.first_sequence))
        } else if request.epoch.is_some_and(|expected| expected != epoch) {
            // This only saves the wait in the queue. The check that counts is in `run_transaction`.
            PushOutcome::OtherEpoch(epoch)
        } else if queue.get_write_count() >= count_max {
            PushOutcome::Retry(format!(
                "the push queue is full: it holds {count_max} mutations or more"
            ))
        } else {
            queue.add_push(push);
            self.shared.work_available.notify_one();
            PushOutcome::Retry("the database handle is closed".to_owned())
        };
        async move { outcome.await.unwrap_or(refusal) }
    }

    pub fn set_device_count(&self, count: usize) {
        self.shared.device_count.store(count, Ordering::Relaxed);
    }

    pub fn get_throttled_push_count(&self) -> u64 {
        self.shared.queue.lock().unwrap().get_throttled_transaction_count()
    }

    pub fn has_backlogs(&self) -> bool {
        self.get_queued_mutation_count() > muster_writes::SHORT_BACKLOG_COUNT_MAX
    }

    pub fn get_queued_mutation_count(&self) -> usize {
        self.shared.queue.lock().unwrap().get_write_count()
    }
}

/// Runs `transaction` on `session` until an attempt ends it.
async fn run_attempts(
    shared: &Shared,
    transaction: &Transaction,
    session: &mut DatabaseSession,
) -> Result<TransactionResult, Error> {
    let call = Call::new(transaction, &shared.options);
    session.prepare_for_writes().await?;
    let is_serializable = transaction.is_serializable() || session.has_snapshot_isolation;
    let mut attempts = Attempts::new(transaction.get_range().len(), is_serializable);
    let mut cancels_lock_waits = false;
    loop {
        if cancels_lock_waits {
            // A cancellation can arrive after its statement has ended.
            session.is_reusable = false;
            let sql = format!("SET lock_timeout = 0; {CONNECTION_CHECK_SQL}");
            session.get_client().batch_execute(&sql).await?;
        }
        let cancellation = shared.pool.cancel_lock_waits(session.process_id, LOCK_TIMEOUT);
        let error = tokio::select! {
            result = call.run(session, &attempts, &shared.plain_mutation_ids) => match result {
                Err(error) => error,
                result => return result,
            },
            never = cancellation, if cancels_lock_waits => match never {},
        };
        let Some(fields) = error.get_fields() else { return Err(error) };
        match attempts.handle_error(&fields) {
            NextStep::Repeat => {}
            NextStep::RepeatWithoutLockTimeout => cancels_lock_waits = true,
            NextStep::Finish(TransactionResult::Failed(failure)) => {
                return Err(Error::Push(failure));
            }
            NextStep::Finish(result) => {
                session.is_reusable &= !matches!(result, TransactionResult::OutdatedSession);
                return Ok(result);
            }
        }
    }
}

async fn run_transaction(shared: &Shared, transaction: &Transaction) -> TransactionResult {
    let request = &transaction.get_payload().request;
    let run = async move |session: &mut DatabaseSession, lease: &Lease| {
        lease.set_time_slice(transaction.get_time_slice());
        // A session's epoch never changes, so the transaction runs in the one that is checked.
        match request.epoch.is_none_or(|expected| expected == session.epoch) {
            true => run_attempts(shared, transaction, session).await,
            false => Ok(TransactionResult::Ended(PushOutcome::OtherEpoch(session.epoch))),
        }
    };
    match shared.pool.run(transaction.get_scheduling_class(), run).await {
        Ok(result) => result,
        Err(Error::Preempted) => TransactionResult::Preempted,
        Err(Error::Push(failure)) => TransactionResult::Failed(failure),
        Err(error @ Error::Panicked) => {
            let (reason, detail) = (error.to_string(), String::new());
            TransactionResult::Failed(muster_writes::Failure { wait_code: None, reason, detail })
        }
        Err(error) => TransactionResult::Ended(PushOutcome::Retry(error.to_redacted_string())),
    }
}

fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn get_execution(transaction: &Transaction, result: &TransactionResult) -> Option<Execution> {
    let TransactionResult::Committed(progress) = result else { return None };
    let first_sequence =
        transaction.get_payload().request.first_sequence + transaction.get_range().start as u64;
    let write_count = (progress.sequence + 1).saturating_sub(first_sequence) as usize;
    Some(Execution { write_count, duration: progress.execution_time? })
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
        let (transaction, admission, has_long_room) = {
            let mut limit = shared.concurrency_limit.lock().unwrap();
            let (mut queue, now) = (shared.queue.lock().unwrap(), get_unix_time());
            let has_long_room = limit.has_room(now);
            queue.set_transaction_count_max(connection_count);
            queue.set_has_long_room(has_long_room);
            let transaction = queue.take_transaction(is_throttled);
            let admission = (transaction.as_ref().filter(|transaction| transaction.is_long())).map(
                |transaction| {
                    let queue_time =
                        shared.start_time.elapsed().saturating_sub(transaction.get_arrival_time());
                    limit.add_transaction(transaction.get_range().len(), queue_time, now)
                },
            );
            (transaction, admission, has_long_room)
        };
        let Some(transaction) = transaction else {
            tokio::select! {
                () = shared.work_available.notified() => {}
                () = tokio::time::sleep(THROTTLE_INTERVAL), if is_throttled || !has_long_room => {}
            }
            continue;
        };
        // Another worker may find work too.
        shared.work_available.notify_one();
        let result = run_transaction(&shared, &transaction).await;
        if let Some(admission) = admission {
            let execution = get_execution(&transaction, &result);
            shared.concurrency_limit.lock().unwrap().remove_transaction(
                admission,
                execution,
                get_unix_time(),
            );
        }
        if shared.options.has_pipelined_commits {
            shared.stream.request_flush();
        }
        let answer = shared.queue.lock().unwrap().finish_transaction(transaction, result);
        if let Some((Job { request, reply }, outcome)) = answer {
            if let PushOutcome::Retry(error) = &outcome {
                tracing::warn!(error, subject = ?request.subject, "a push must be retried");
            }
            let _ = reply.send(outcome);
        }
    }
}
