//! Starts the transactions that the queue and the concurrency limit allow, and answers their pushes.

use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::{Arc, MutexGuard};
use std::time::{Duration, SystemTime};

use futures_util::FutureExt;
use muster_writes::{Admission, Execution, Limits, PushOutcome, TransactionResult};
use tokio::task::JoinSet;

use super::{Shared, State, Transaction, run_transaction};

/// The stream's lag, a failover and the concurrency limit's timeouts send no signal.
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// After a panic, it drops the queue and the running transactions. Their pushes end with [`PushOutcome::Retry`].
pub(super) async fn supervise_dispatcher(shared: Arc<Shared>, limits: Limits) {
    while AssertUnwindSafe(dispatch_transactions(&shared)).catch_unwind().await.is_err() {
        tracing::error!("the queue of pushes panicked; it starts again without pushes");
        let mut state = shared.lock_state();
        *state = State::new(limits);
        shared.state.clear_poison();
    }
}

/// Panics if the state is poisoned.
fn lock_valid_state(shared: &Shared) -> MutexGuard<'_, State> {
    shared.state.lock().unwrap()
}

async fn dispatch_transactions(shared: &Arc<Shared>) {
    let mut tasks = JoinSet::new();
    loop {
        // A refused push would come back after a backoff, and not when the new primary is there.
        while !shared.stream.is_primary_missing()
            && let Some((transaction, admission)) = take_transaction(shared)
        {
            let shared = shared.clone();
            tasks.spawn(async move {
                let end_execution = admission.map(|admission| {
                    let shared = &shared;
                    move || end_execution(shared, admission)
                });
                let result = run_transaction(&shared, &transaction, end_execution).await;
                (transaction, admission, result)
            });
        }
        let has_pushes = lock_valid_state(shared).queue.get_write_count() > 0;
        tokio::select! {
            Some(result) = tasks.join_next() => match result.map_err(|error| error.try_into_panic()) {
                Ok((transaction, admission, result)) => {
                    finish_transaction(shared, transaction, admission, result);
                }
                Err(Ok(panic)) => resume_unwind(panic),
                // The runtime is stopping.
                Err(Err(_)) => return,
            },
            () = shared.work_available.notified() => {}
            () = tokio::time::sleep(POLL_INTERVAL), if has_pushes => {}
        }
    }
}

fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Only the transaction of a long backlog has an admission.
fn take_transaction(shared: &Shared) -> Option<(Transaction, Option<Admission>)> {
    // A push that waits for its commit already keeps pace with the disks and the standbys.
    // Counting their latency too would slow long backlogs for as long as one is slow.
    let lag = match shared.options.has_pipelined_commits {
        true => shared.stream.get_release_lag(),
        false => shared.stream.get_decoding_lag(),
    };
    let (connection_count, node_count) =
        (shared.pool.get_size(), shared.scheduler.get_node_count());
    let (State { queue, concurrency_limit }, now) =
        (&mut *lock_valid_state(shared), get_unix_time());
    concurrency_limit.set_node_count(node_count);
    queue.set_transaction_count_max(connection_count);
    queue.set_has_long_room(concurrency_limit.has_room(now));
    let transaction = queue.take_transaction(lag >= shared.options.push_stream_lag_max)?;
    let admission = transaction.is_long().then(|| {
        let queue_time = shared.start_time.elapsed().saturating_sub(transaction.get_arrival_time());
        concurrency_limit.add_transaction(transaction.get_range().len(), queue_time, now)
    });
    Some((transaction, admission))
}

/// Gives the transaction's core to the next backlog.
fn end_execution(shared: &Shared, admission: Admission) {
    shared.lock_state().concurrency_limit.end_execution(admission, get_unix_time());
    shared.work_available.notify_one();
}

fn get_execution(transaction: &Transaction, result: &TransactionResult) -> Option<Execution> {
    let TransactionResult::Committed(progress) = result else { return None };
    let first_sequence =
        transaction.get_payload().request.first_sequence + transaction.get_range().start as u64;
    let write_count = (progress.sequence + 1).saturating_sub(first_sequence) as usize;
    Some(Execution { write_count, duration: progress.execution_time? })
}

fn finish_transaction(
    shared: &Shared,
    transaction: Transaction,
    admission: Option<Admission>,
    result: TransactionResult,
) {
    if shared.options.has_pipelined_commits {
        shared.stream.request_flush();
    }
    let mut state = lock_valid_state(shared);
    #[cfg(feature = "test-faults")]
    assert_ne!(
        Some(transaction.get_payload().request.first_sequence),
        shared.options.faults.panicking_sequence,
        "faults.panicking_sequence requests a panic"
    );
    if let Some(admission) = admission {
        let execution = get_execution(&transaction, &result);
        state.concurrency_limit.remove_transaction(admission, execution, get_unix_time());
    }
    let answer = state.queue.finish_transaction(transaction, result);
    let required_count = state.concurrency_limit.count_required_connections();
    drop(state);
    if admission.is_some() && required_count > 0 {
        shared.scheduler.request_write_connections(required_count);
    }
    if let Some((job, outcome)) = answer {
        if let PushOutcome::Retry(error) = &outcome {
            tracing::warn!(error, subject = ?job.request.subject, "a push must be retried");
        }
        job.send_outcome(&outcome);
    }
}
