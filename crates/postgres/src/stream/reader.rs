//! Reads transactions for the monitor, and changes sources between two of them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Semaphore, mpsc};

use super::activity::watch_activity;
use super::context::Upstream;
use super::durability_monitor::QueuedTransaction;
use super::event::Commit;
use super::output::DecodedTransaction;
use super::source::{Source, Transport};
use crate::error::{Error, run_with_timeout};
use crate::pool::CONTROL_TIMEOUT;

/// The bound of the queue between the reader and the monitor.
const QUEUE_BYTES_MAX: usize = 16 << 20;
/// How far a relay may be behind this node's own slot, which waits for it meanwhile.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(200);
const SLOW_RELAY: &str = "it is slower than the server and this node";

/// Invariant: a source replaces another only when both have just returned the same commit. That
/// proves that they have the same history up to it, and that nothing is skipped or repeated.
pub(super) struct Reader {
    pub upstream: Arc<Upstream>,
    pub source: Source,
    /// Another node's relay, until the two sources reach the same commit.
    pub candidate: Option<Source>,
}

impl Reader {
    /// The source must begin with `resume_commit`, which was already released.
    pub async fn read_transactions(
        self,
        resume_commit: Option<Commit>,
        sender: mpsc::Sender<QueuedTransaction>,
    ) -> Result<Infallible, Error> {
        let budget = Arc::new(Semaphore::new(QUEUE_BYTES_MAX));
        let report_activity = || {
            if let Ok(permit) = budget.clone().try_acquire_many_owned(0) {
                let _ = sender.try_send((DecodedTransaction::create_placeholder(), permit));
            }
        };
        tokio::select! {
            result = watch_activity(self.upstream.clone(), report_activity) => result,
            result = self.queue_transactions(resume_commit, &sender, &budget) => result,
        }
    }

    async fn queue_transactions(
        mut self,
        resume_commit: Option<Commit>,
        sender: &mpsc::Sender<QueuedTransaction>,
        budget: &Arc<Semaphore>,
    ) -> Result<Infallible, Error> {
        let context = self.upstream.context.clone();
        let create_end_error = || Error::Interrupted("the monitor has stopped".into());
        if let Some(commit) = resume_commit {
            self.expect_commit(commit).await?;
        }
        loop {
            let transaction = self.read_transaction().await?;
            let commit = transaction.commit;
            self.source.acknowledge_wal();
            if let Some(barrier) = transaction.barrier.filter(|barrier| !barrier.is_delegated) {
                context.decoding_lag.lock().unwrap().handle_arrival(barrier);
            }
            // Another node's barrier is not worth a poll of the monitor.
            if transaction.barrier.is_some() || !transaction.changes.is_empty() {
                let share = transaction.size_bytes.min(QUEUE_BYTES_MAX) as u32;
                let permit = budget.clone().acquire_many_owned(share).await;
                let queued = (transaction, permit.map_err(|_| create_end_error())?);
                sender.send(queued).await.map_err(|_| create_end_error())?;
                context.activity.record_queued_transaction();
            }
            if let Err(error) = self.join_relay(commit).await {
                tracing::warn!(%error, "cannot change to the relay");
            }
        }
    }

    async fn expect_commit(&mut self, expected: Commit) -> Result<(), Error> {
        let commit = self.source.read_transaction().await?.commit;
        if commit == expected {
            return Ok(());
        }
        self.upstream.context.progress.lock().unwrap().last_commit = None;
        Err(Error::Interrupted(format!(
            "the server's history has diverged: expected {expected:?}, found {commit:?}"
        )))
    }

    /// Continues from a copy of the relay's slot if the relay fails or is slow.
    async fn read_transaction(&mut self) -> Result<DecodedTransaction, Error> {
        let (Transport::Relay(_), Some(commit)) = (&self.source.transport, self.source.last_commit)
        else {
            return self.source.read_transaction().await;
        };
        let result = tokio::select! {
            biased;
            result = self.source.read_transaction() => result,
            () = wait_for_slow_relay(&self.upstream) => Err(Error::Interrupted(SLOW_RELAY.into())),
        };
        let Err(error) = &result else { return result };
        tracing::warn!(%error, "the relay has failed, so this node reads a slot of its own");
        if let Transport::Relay(subscription) = &mut self.source.transport {
            subscription.stop_sharing();
            subscription.demote_offer(&self.upstream).await?;
        }
        let resume = self.upstream.resume_source(commit);
        match run_with_timeout("copying the relay's slot", CONTROL_TIMEOUT, resume).await? {
            Some(source) => self.source = source,
            None => return result,
        }
        self.expect_commit(commit).await?;
        self.source.read_transaction().await
    }

    /// Changes to another node's relay if it can continue after `commit`, and drops this node's slot.
    async fn join_relay(&mut self, commit: Commit) -> Result<(), Error> {
        let Transport::Slot(_, Some(publisher)) = &mut self.source.transport else { return Ok(()) };
        let create_source =
            |item| Source::new(self.upstream.clone(), Transport::Relay(Box::new(item)));
        let Some(mut candidate) =
            self.candidate.take().or_else(|| publisher.take_candidate().map(create_source))
        else {
            return Ok(());
        };
        let catch_up = async {
            while candidate.last_commit.is_none_or(|last| last.lsn < commit.lsn) {
                candidate.read_transaction().await?;
            }
            Ok::<_, Error>(())
        };
        run_with_timeout("catching up", CATCH_UP_TIMEOUT, catch_up).await?;
        if let (Transport::Relay(subscription), true) = (
            &mut candidate.transport,
            candidate.last_commit == Some(commit) && !publisher.has_subscribers(),
        ) {
            tracing::info!(slot_name = subscription.slot.name, "reading another node's slot");
            subscription.start_sharing();
            self.upstream.context.set_slot(subscription.slot.clone());
            self.source = candidate;
        } else if candidate.last_commit.is_some_and(|last| last.lsn > commit.lsn) {
            self.candidate = Some(candidate);
        }
        Ok(())
    }
}

async fn wait_for_slow_relay(Upstream { context, .. }: &Upstream) {
    let mut slow_names = context.slow_slot_name.subscribe();
    let is_current =
        |name: &Option<String>| name.is_some() && *name == context.get_slot().map(|slot| slot.name);
    drop(slow_names.wait_for(is_current).await);
}
