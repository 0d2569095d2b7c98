//! Drops each slot that this node has created, once it reads another one or stops.
//!
//! A slot is recorded before it is requested, so neither an error nor a stop during a change of
//! source loses its name.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio_postgres::Client;
use tokio_postgres::types::Type;

use super::context::{Context, Upstream};
use super::{failover_slot, slot};
use crate::error::{Error, run_with_timeout};

const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The time that subscribers have to copy the slot of a node that stops.
const HANDOVER_DELAY: Duration = Duration::from_secs(1);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) async fn drop_former_slots_periodically(
    upstream: Arc<Upstream>,
) -> Result<Infallible, Error> {
    loop {
        if let Err(error) =
            drop_former_slots(&upstream.context, upstream.control.get_client()).await
        {
            tracing::debug!(%error, "cannot drop a former replication slot");
        }
        tokio::time::sleep(SWEEP_INTERVAL).await;
    }
}

/// Leaves the slot that the node reads, and each one whose walsender may still create or use it.
async fn drop_former_slots(context: &Context, client: &Client) -> Result<(), Error> {
    let own_slots = context.own_slots.lock().unwrap().clone();
    for (name, creator_id) in own_slots {
        if let Some(process_id) = creator_id {
            let sql = "SELECT FROM pg_stat_get_activity($1)";
            if !client.query_typed(sql, &[(&process_id, Type::INT4)]).await?.is_empty() {
                continue;
            }
        }
        if context.get_slot().is_some_and(|slot| slot.name == name) {
            continue;
        }
        if slot::try_release_own_slot(client, &name).await? {
            slot::drop_slot(client, &name).await?;
            context.own_slots.lock().unwrap().remove(&name);
        } else {
            // A frozen walsender keeps its slot active, and thereby its offer the oldest one.
            let sql = "DELETE FROM muster.relays WHERE slot_name = $1";
            client.query_typed(sql, &[(&name, Type::TEXT)]).await?;
        }
    }
    Ok(())
}

/// Call it after the last replication session.
pub(super) async fn drop_all_slots(context: &Context) {
    if context.own_slots.lock().unwrap().is_empty() {
        return;
    }
    let own_slot = context.slot.lock().unwrap().take().filter(|slot| slot.is_own);
    let has_subscribers = own_slot.is_some()
        && context.relay.as_ref().is_some_and(|relay| relay.get_held_lsn().is_some());
    if has_subscribers {
        tokio::time::sleep(HANDOVER_DELAY).await;
    }
    let endpoint = context.primary.borrow().endpoint.clone();
    let result = run_with_timeout("dropping the replication slot", CLOSE_TIMEOUT, async {
        let connection = context.connector.open(&endpoint).await?;
        let mut is_kept = false;
        // A subscriber's copy is about to replace it.
        while let Some(slot) = own_slot.as_ref().filter(|_| !is_kept)
            && slot::is_irreplaceable(&connection.client, &slot.name).await?
        {
            if !has_subscribers {
                let message = "the slot stays, because a new one would wait for a transaction";
                tracing::info!(slot_name = slot.name, "{message}");
                context.own_slots.lock().unwrap().remove(&slot.name);
                is_kept = true;
            }
        }
        loop {
            drop_former_slots(context, &connection.client).await?;
            if context.own_slots.lock().unwrap().is_empty() {
                break;
            }
            tokio::time::sleep(CLOSE_POLL_INTERVAL).await;
        }
        if own_slot.is_some()
            && !is_kept
            && slot::read_lowest_active_lsn(&connection.client).await?.is_none()
        {
            failover_slot::drop_standby_slots(&context.connector).await;
        }
        Ok::<_, Error>(())
    });
    if let Err(error) = result.await {
        let slot_names = Vec::from_iter(context.own_slots.lock().unwrap().keys().cloned());
        tracing::warn!(%error, ?slot_names, "the replication slot is left for other nodes to drop");
    }
}
