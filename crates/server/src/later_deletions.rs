//! Records the rows that are deleted after a restore, so that no replay inserts one again.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use muster_plan::JsonObject;
use muster_postgres::{Mutation, PushRequest};
use muster_protocol::{ErrorCode, Position, WireError};
use muster_stream::{Change, Transaction};
use serde_json::json;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_postgres::types::{Json, PgLsn, Type};

use crate::definitions::Definitions;
use crate::error::create_error;
use crate::node::Node;
use crate::session::lock;

/// Beyond it, a transaction's deletions from a table are recorded without their keys.
const QUEUE_LENGTH_MAX: usize = 100_000;
const BATCH_LENGTH_MAX: usize = 200;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);
/// A node reads the end of an undeclared restore and its declaration in different polls.
const POLL_MARGIN: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct LaterDeletions {
    /// A restore was declared in the last 30 days.
    pub has_recent_restore: AtomicBool,
    state: Mutex<State>,
    has_input: Notify,
    /// Every deletion up to this position is recorded.
    recorded_position: watch::Sender<Position>,
}

#[derive(Default)]
struct State {
    active_until: Option<Instant>,
    /// The elements of the argument of `muster.record_deletions`, up to `position`.
    queue: VecDeque<serde_json::Value>,
    position: Position,
}

impl LaterDeletions {
    pub fn add_transaction(&self, node: &Node, transaction: &Transaction) {
        let mut state = lock(&self.state);
        if self.has_recent_restore.load(Ordering::Relaxed) || node.database.has_undeclared_restore()
        {
            state.active_until = Some(Instant::now() + POLL_MARGIN);
        }
        if !state.is_active() {
            return;
        }
        let (definitions, Transaction { xid, position, .. }) =
            (node.definitions.load(), transaction);
        let device_count = std::cell::LazyCell::new(|| count_devices(transaction));
        let rows = (transaction.changes.iter())
            .filter_map(|own| Some((own.get_table(), Some(find_deleted_key(&definitions, own)?))));
        let mut overflowed_tables = Vec::new();
        for (table, mut key) in transaction.purged_tables.iter().map(|own| (own, None)).chain(rows)
        {
            if overflowed_tables.contains(&table) {
                continue;
            } else if state.queue.len() >= 2 * QUEUE_LENGTH_MAX {
                tracing::warn!("too many deletions are unrecorded; a replay may undo the next");
                break;
            } else if state.queue.len() >= QUEUE_LENGTH_MAX {
                overflowed_tables.push(table);
                key = None;
            }
            state.queue.push_back(json!({
                "table": table.to_sql(), "key": key, "xid": xid, "epoch": position.epoch,
                "device_count": *device_count, "is_target": definitions.inserted_keys.contains_key(table),
            }));
        }
        state.position = *position;
        self.has_input.notify_one();
    }

    /// If `request` runs a mutation, returns once the deletions that have committed so far are recorded.
    pub async fn wait_until_recorded(
        &self,
        node: &Node,
        request: &PushRequest,
    ) -> Result<(), WireError> {
        let has_call = request.mutations.iter().any(|own| matches!(own, Mutation::Run { .. }));
        if !has_call || !lock(&self.state).is_active() {
            return Ok(());
        }
        let wait = async {
            let rows = node
                .effect_connection
                .query("SELECT pg_current_wal_insert_lsn()", &[])
                .await
                .ok()?;
            let lsn = u64::from(rows[0].get::<_, PgLsn>(0));
            node.database.request_heartbeat();
            // A push for another epoch does not run.
            let is_reached = |own: &Position| own.lsn >= lsn || Some(own.epoch) != request.epoch;
            self.recorded_position.subscribe().wait_for(is_reached).await.ok().map(drop)
        };
        let result = tokio::time::timeout(WAIT_TIMEOUT, wait).await.ok().flatten();
        result.ok_or_else(|| {
            create_error(ErrorCode::Unavailable, "a replay waits for the change stream")
        })
    }
}

impl State {
    fn is_active(&self) -> bool {
        self.active_until.is_some_and(|time| Instant::now() < time)
    }
}

/// The devices whose writes `transaction` has decided.
fn count_devices(transaction: &Transaction) -> usize {
    let device_ids = transaction.changes.iter().filter_map(|change| {
        let Change::Row { relation, new: Some(row), .. } = change else { return None };
        let Some(&muster_plan::Value::Uuid(id)) = row.get(1) else { return None };
        ((&*relation.name.schema, &*relation.name.name) == ("muster", "write_streams"))
            .then_some(id)
    });
    std::collections::BTreeSet::from_iter(device_ids).len()
}

/// The key that `change` removes from its table.
fn find_deleted_key(definitions: &Definitions, change: &Change) -> Option<JsonObject> {
    let Change::Row { relation, old: Some(old), new } = change else { return None };
    let key_names = [&definitions.inserted_keys, &definitions.queried_keys]
        .into_iter()
        .find_map(|own| own.get(&relation.name))
        .filter(|own| !own.is_empty())?;
    let columns =
        || relation.columns.iter().enumerate().filter(|(_, (name, _))| key_names.contains(name));
    if new.as_ref().is_some_and(|new| columns().all(|(index, _)| new[index] == old[index])) {
        return None;
    }
    columns()
        .map(|(index, (name, value_type))| {
            Some((name.to_string(), old[index].to_postgres_text(value_type.as_ref()?)?.into()))
        })
        .collect()
}

pub(crate) async fn record_deletions(node: Arc<Node>) {
    let LaterDeletions { state, has_input, recorded_position, .. } = &node.later_deletions;
    loop {
        let (batch, position) = {
            let state = lock(state);
            (Vec::from_iter(state.queue.iter().take(BATCH_LENGTH_MAX).cloned()), state.position)
        };
        if batch.is_empty() {
            recorded_position.send_replace(position);
            has_input.notified().await;
            continue;
        }
        let parameters = [(&Json(&batch) as _, Type::JSONB)];
        match node.effect_connection.query("SELECT muster.record_deletions($1)", &parameters).await
        {
            Ok(rows) if rows[0].get(0) => {
                lock(state).queue.drain(..batch.len());
                if batch.len() < BATCH_LENGTH_MAX {
                    recorded_position.send_replace(position);
                }
                continue;
            }
            Ok(_) => {}
            Err(error) => tracing::warn!(%error, "cannot record the deletions since a restore"),
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
