//! Applies devices' mutations exactly once and in order.

mod call;
mod conditions;
mod dispatch;
mod request;
mod warm_up;

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use foldhash::HashSet;
use muster_plan::Catalog;
pub use muster_writes::PushOutcome;
use muster_writes::{
    Attempts, ConcurrencyLimit, Limits, NextStep, Progress, Queue, TransactionResult,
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

/// A session's first writes also fill its caches. With their times as its baseline, the concurrency limit
/// would take a later wait for a core for normal, and admit ever more new sessions.
const WARM_WRITE_COUNT: usize = 128;

/// One push, or several that are merged.
struct Job {
    request: PushRequest,
    /// The sequences of each push, with the sender of its outcome.
    replies: Vec<(Range<u64>, oneshot::Sender<PushOutcome>)>,
}

impl Job {
    fn new(request: PushRequest, reply: oneshot::Sender<PushOutcome>) -> Self {
        let end_sequence = request.first_sequence.saturating_add(request.mutations.len() as u64);
        Self { replies: vec![(request.first_sequence..end_sequence, reply)], request }
    }

    /// Returns `next` if it needs its own transactions.
    fn merge(&mut self, Self { request, replies }: Self) -> Option<Self> {
        if let Some(request) = self.request.append(request) {
            return Some(Self { request, replies });
        }
        self.replies.extend(replies);
        None
    }

    fn send_outcome(self, outcome: &PushOutcome) {
        let is_merged = self.replies.len() > 1;
        for (sequences, reply) in self.replies {
            let _ = reply.send(if is_merged {
                outcome.restrict_to(sequences)
            } else {
                outcome.clone()
            });
        }
    }
}

type Transaction = muster_writes::Transaction<Job>;

/// The most lock keys of one transaction. PostgreSQL's lock table has `max_locks_per_transaction` entries
/// per connection, and pushes use at most a third of `max_connections`.
pub(crate) async fn read_key_count_max(client: &Client) -> Result<usize, Error> {
    let sql = "SELECT 3 * current_setting('max_locks_per_transaction')::bigint";
    Ok(client.query_one(sql, &[]).await?.get::<_, i64>(0) as usize)
}

pub(crate) struct Pusher {
    shared: Arc<Shared>,
    _tasks: JoinSet<()>,
}

struct State {
    queue: Queue<Job>,
    concurrency_limit: ConcurrencyLimit,
}

impl State {
    fn new(limits: Limits) -> Self {
        Self { queue: Queue::new(limits), concurrency_limit: ConcurrencyLimit::default() }
    }
}

struct Shared {
    options: Options,
    scheduler: Arc<Scheduler>,
    pool: Pool,
    primary: watch::Receiver<Primary>,
    stream: StreamHandle,
    state: Mutex<State>,
    /// The mutations that ran none of the application's code when they last ran.
    plain_mutation_ids: Mutex<HashSet<i64>>,
    device_count: AtomicUsize,
    start_time: Instant,
    work_available: Notify,
}

impl Shared {
    /// The dispatcher replaces a state that a panic has poisoned, and runs nothing from it.
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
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
        let limits = Limits {
            transaction_count_max: options.push_connection_count.max(1),
            write_count_max: options.push_transaction_size_max.max(1),
            key_count_max,
        };
        let commit_mode = if options.has_pipelined_commits { "off" } else { "on" };
        let settings = format!(
            "SET lock_timeout = {}; SET synchronous_commit = {commit_mode}",
            LOCK_TIMEOUT.as_millis()
        );
        let shared = Arc::new(Shared {
            options: options.clone(),
            primary,
            scheduler: scheduler.clone(),
            pool: scheduler.create_pool(Class::Write, STATEMENT_TIMEOUT, &settings),
            stream,
            state: State::new(limits).into(),
            plain_mutation_ids: Mutex::default(),
            device_count: 0.into(),
            start_time: Instant::now(),
            work_available: Notify::new(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(dispatch::supervise_dispatcher(shared.clone(), limits));
        tasks.spawn(warm_up::keep_sessions_warm(shared.clone(), catalogs));
        Self { shared, _tasks: tasks }
    }

    pub fn push(&self, request: PushRequest) -> impl Future<Output = PushOutcome> + Send + use<> {
        let (reply, outcome) = oneshot::channel();
        let push = request.create_push(self.shared.start_time, |request| Job::new(request, reply));
        let request = &push.payload.request;
        let queue = &mut self.shared.lock_state().queue;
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
            if let Some(push) = queue.merge_push(push, Job::merge) {
                queue.add_push(push);
            }
            self.shared.work_available.notify_one();
            PushOutcome::Retry("the node has dropped its queue of pushes".to_owned())
        };
        async move { outcome.await.unwrap_or(refusal) }
    }

    pub fn set_device_count(&self, count: usize) {
        self.shared.device_count.store(count, Ordering::Relaxed);
    }

    pub fn get_throttled_push_count(&self) -> u64 {
        self.shared.lock_state().queue.get_throttled_transaction_count()
    }

    pub fn has_backlogs(&self) -> bool {
        self.get_queued_mutation_count() > muster_writes::SHORT_BACKLOG_COUNT_MAX
    }

    pub fn get_queued_mutation_count(&self) -> usize {
        self.shared.lock_state().queue.get_write_count()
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
    let is_warm = session.write_count >= WARM_WRITE_COUNT;
    session.write_count += transaction.get_range().len();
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
                Ok(TransactionResult::Committed(progress)) if !is_warm => {
                    let progress = Progress { execution_time: None, ..progress };
                    return Ok(TransactionResult::Committed(progress));
                }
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

/// Calls `end_execution`, if there is one, when the transaction begins its commit or is blocked.
async fn run_transaction(
    shared: &Shared,
    transaction: &Transaction,
    end_execution: Option<impl FnOnce()>,
) -> TransactionResult {
    let request = &transaction.get_payload().request;
    let run = async move |session: &mut DatabaseSession, lease: &Lease| {
        lease.set_time_slice(transaction.get_time_slice());
        // A session's epoch never changes, so the transaction runs in the one that is checked.
        if request.epoch.is_some_and(|expected| expected != session.epoch) {
            return Ok(TransactionResult::Ended(PushOutcome::OtherEpoch(session.epoch)));
        }
        let (connection, process_id) = (session.get_connection().clone(), session.process_id);
        let commit_start = connection.commit_start.notified();
        let mut attempts = pin!(run_attempts(shared, transaction, session));
        if let Some(end_execution) = end_execution {
            tokio::select! {
                biased;
                result = &mut attempts => return result,
                () = commit_start => end_execution(),
                () = shared.pool.wait_until_blocked(process_id) => end_execution(),
            }
        }
        attempts.await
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
