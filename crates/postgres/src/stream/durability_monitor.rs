//! The durability monitor: PostgreSQL streams a commit before the synchronous standbys have it, and a
//! failover can still lose it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_postgres::types::PgLsn;

use super::barrier::{HEARTBEAT_INTERVAL, create_rate_limiter};
use super::context::Upstream;
use super::output::{DecodedTransaction, Output};
use super::rewrites::{RewriteMonitor, has_no_ddl};
use crate::error::{Error, run_with_timeout};
use crate::pool::{CONTROL_TIMEOUT, DatabaseSession};
use crate::settings::{Topology, parse_quorum_size};

/// Without a release for this long the stream is lost. The margin below 5 s is for the node to
/// tell its devices.
const RELEASE_TIMEOUT: Duration = Duration::from_millis(4500);
/// The least mean interval between polls.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A standby's flush takes about as long as two polls, and a timer at least 1 ms.
const IMMEDIATE_POLL_COUNT: usize = 4;
const POLL_DELAY_MAX: Duration = Duration::from_millis(50);
/// How long a subscriber waits for its relay to report a transaction as durable, before it polls.
const RELAY_TIMEOUT: Duration = Duration::from_millis(30);
/// How long a durable migration that is not visible may delay later transactions.
const VISIBILITY_TIMEOUT: Duration = Duration::from_millis(500);

/// `pg_stat_replication` also reads `pg_stat_activity`, which costs more than this whole query.
const FLUSH_SQL: &str = "
    SELECT current_setting('synchronous_standby_names'),
           ARRAY(SELECT flush_lsn FROM pg_stat_get_wal_senders()
                 WHERE sync_state IN ('sync', 'quorum') AND flush_lsn IS NOT NULL
                 ORDER BY flush_lsn DESC)";

/// A transaction with its share of the memory budget of the monitor's queue.
pub(super) type QueuedTransaction = (DecodedTransaction, OwnedSemaphorePermit);

pub(super) struct DurabilityMonitor {
    upstream: Arc<Upstream>,
    session: DatabaseSession,
    topology: Topology,
    rate_limiter: governor::DefaultDirectRateLimiter,
    /// The standby quorum has flushed the WAL up to here.
    durable_lsn: u64,
    /// The server has no synchronous standbys, so until this time its own flush is enough.
    standalone_until: Option<Instant>,
}

impl DurabilityMonitor {
    pub fn new(upstream: Arc<Upstream>, session: DatabaseSession, topology: Topology) -> Self {
        Self {
            upstream,
            session,
            topology,
            rate_limiter: create_rate_limiter(POLL_INTERVAL),
            durable_lsn: 0,
            standalone_until: None,
        }
    }

    pub async fn release_transactions(
        mut self,
        mut queue: mpsc::Receiver<QueuedTransaction>,
        output: &mut Output,
        rewrites: &mut RewriteMonitor,
    ) -> Result<Infallible, Error> {
        rewrites.start_session();
        loop {
            let next = async {
                let Some(queued) = queue.recv().await else {
                    // The reader has ended, and the session ends with its error.
                    return std::future::pending().await;
                };
                self.wait_for_relay(&queued.0).await;
                self.wait_until_durable(queued.0.end_lsn).await?;
                self.check_rewrites(&queued.0, rewrites).await?;
                Ok::<_, Error>(queued)
            };
            let (mut transaction, _permit) = {
                let mut next = std::pin::pin!(next);
                match timeout_at(Instant::now() + RELEASE_TIMEOUT, &mut next).await {
                    Ok(result) => result?,
                    Err(_) => {
                        if output.interrupt().await {
                            tracing::warn!("no heartbeat was released for {RELEASE_TIMEOUT:?}");
                        }
                        next.await?
                    }
                }
            };
            rewrites.add_invalidations(&mut transaction);
            output.release(transaction).await;
            rewrites.handle_release();
        }
    }

    /// A durable commit usually becomes visible a moment later, and its own DDL with it. Under
    /// `remote_apply` that can take any time, so the wait continues only if it may have DDL, and has a timeout.
    async fn check_rewrites(
        &mut self,
        transaction: &DecodedTransaction,
        rewrites: &mut RewriteMonitor,
    ) -> Result<(), Error> {
        let (start_time, mut poll_count) = (Instant::now(), 0);
        let (xid, mut may_have_ddl) = (transaction.commit.xid, transaction.end_lsn > 0);
        while may_have_ddl && !rewrites.has_checked(xid) {
            self.wait_for_poll(start_time, &mut poll_count).await;
            let check = async {
                may_have_ddl = poll_count <= IMMEDIATE_POLL_COUNT
                    || !has_no_ddl(&mut self.session, xid).await?;
                rewrites.read_versions(&mut self.session).await
            };
            run_with_timeout("reading the tables' versions", CONTROL_TIMEOUT, check).await?;
            let is_overdue =
                poll_count > IMMEDIATE_POLL_COUNT && start_time.elapsed() > VISIBILITY_TIMEOUT;
            if is_overdue && may_have_ddl && !rewrites.has_checked(xid) {
                rewrites.add_written_tables(transaction);
                break;
            }
        }
        Ok(())
    }

    async fn wait_for_poll(&self, start_time: Instant, poll_count: &mut usize) {
        if *poll_count >= IMMEDIATE_POLL_COUNT {
            tokio::time::sleep((start_time.elapsed() / 4).min(POLL_DELAY_MAX)).await;
        }
        *poll_count += 1;
        self.rate_limiter.until_ready().await;
    }

    /// The relay's monitor has the same transactions, except the barriers that this node commits itself.
    async fn wait_for_relay(&mut self, transaction: &DecodedTransaction) {
        if transaction.end_lsn <= self.durable_lsn || self.standalone_until.is_some() {
            return;
        }
        let is_own = transaction.barrier.is_some_and(|barrier| !barrier.is_delegated);
        let is_final = |lsn: &Option<u64>| {
            lsn.is_none_or(|lsn| is_own || lsn == 0 || lsn >= transaction.end_lsn)
        };
        let mut lsns = self.upstream.shared_work.relayed_durable_lsn.subscribe();
        drop(timeout(RELAY_TIMEOUT, lsns.wait_for(is_final)).await);
        self.durable_lsn = self.durable_lsn.max(lsns.borrow().unwrap_or(0));
    }

    async fn wait_until_durable(&mut self, lsn: u64) -> Result<(), Error> {
        let start_time = Instant::now();
        let mut poll_count = 0;
        while lsn > self.durable_lsn && self.standalone_until.is_none_or(|time| time < start_time) {
            self.wait_for_poll(start_time, &mut poll_count).await;
            run_with_timeout(
                "reading the standbys' flush LSNs",
                CONTROL_TIMEOUT,
                self.poll_flush(),
            )
            .await?;
        }
        Ok(())
    }

    async fn poll_flush(&mut self) -> Result<(), Error> {
        let statement = self.session.prepare(FLUSH_SQL).await?;
        let row = self.session.get_client().query_one(&statement, &[]).await?;
        let quorum_size = parse_quorum_size(row.get(0), self.topology)?;
        self.standalone_until = (quorum_size == 0).then(|| Instant::now() + HEARTBEAT_INTERVAL);
        let flush_lsns: Vec<PgLsn> = row.get(1);
        if let Some(&lsn) = quorum_size.checked_sub(1).and_then(|index| flush_lsns.get(index)) {
            let lsn = self.durable_lsn.max(lsn.into());
            self.durable_lsn = lsn;
            let shared_lsn = &self.upstream.shared_work.own_durable_lsn;
            shared_lsn.send_if_modified(|old| std::mem::replace(old, lsn) != lsn);
        }
        Ok(())
    }
}
