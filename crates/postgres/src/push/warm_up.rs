//! Opens push connections and fills their caches before a storm needs them.
//!
//! A session reads the catalogs for about 15 ms per mutation before its first write of it. On all connections at
//! once, that takes the primary's cores at the start of a storm (journal/backlog-transactions.md).

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::join_all;
use muster_plan::Catalog;
use muster_stream::SchedulingClass;
use tokio::sync::watch;

use super::{STATEMENT_TIMEOUT, Shared};
use crate::error::Error;
use crate::pool::DatabaseSession;
use crate::procedures::get_mutation_id;
use crate::scheduler::Lease;

/// A deployment, a failover and each `ANALYZE` empty some caches again. A warm session takes about 1 ms.
const INTERVAL: Duration = Duration::from_secs(2);
/// A node with few devices has no storm, and leaves the connections to the application.
const DEVICE_COUNT_PER_SESSION: usize = 32;

pub(super) async fn keep_sessions_warm(
    shared: Arc<Shared>,
    catalogs: watch::Receiver<Vec<Arc<Catalog>>>,
) {
    let (mut session_count, mut generation) = (0, 0);
    loop {
        tokio::time::sleep(INTERVAL).await;
        // Pushes warm the sessions themselves.
        if shared.lock_state().queue.get_write_count() > 0 || shared.stream.is_primary_missing() {
            continue;
        }
        // One more session per round leaves the cores to the reads of a node that has just started or reconnected.
        let new_generation = shared.primary.borrow().generation;
        if std::mem::replace(&mut generation, new_generation) != new_generation {
            session_count = 0;
        }
        session_count = (shared.device_count.load(Ordering::Relaxed) / DEVICE_COUNT_PER_SESSION)
            .min(shared.pool.get_size())
            .min(session_count + 1);
        let Some(catalog) = catalogs.borrow().last().cloned() else { continue };
        let ids = Vec::from_iter(catalog.mutations.iter().map(|plan| get_mutation_id(plan)));
        // Concurrent calls get different sessions.
        for result in join_all((0..session_count).map(|_| warm_session(&shared, &ids))).await {
            if let Err(error) = result {
                tracing::debug!(
                    error = error.to_redacted_string(),
                    "cannot warm a push connection"
                );
            }
        }
    }
}

async fn warm_session(shared: &Shared, mutation_ids: &[i64]) -> Result<(), Error> {
    let warm = async move |session: &mut DatabaseSession, lease: &Lease| {
        lease.set_time_slice(STATEMENT_TIMEOUT);
        session.prepare_for_writes().await?;
        let statement = session.prepare("SELECT muster.warm_session($1)").await?;
        session.get_client().execute(&statement, &[&mutation_ids]).await?;
        Ok(())
    };
    shared.pool.run(SchedulingClass::Single, warm).await
}
