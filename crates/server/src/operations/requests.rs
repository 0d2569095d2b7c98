//! Answers operators' questions, which arrive through `muster.node_requests`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use foldhash::HashMap;
use muster_plan::JsonObject;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio_postgres::types::Type;
use tokio_util::task::AbortOnDropHandle;
use uuid::Uuid;

use crate::ServerError;
use crate::audit::{format_parameters, verify_views};
use crate::connections::session::lock;
use crate::definitions::format_definition_id;
use crate::device_records::record_devices;
use crate::node::Node;
use crate::registry::POLL_INTERVAL;

const CONCURRENT_VERIFICATION_COUNT_MAX: usize = 4;

/// A reply is the JSON of a `Result<_, String>`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered with `Vec<SessionReport>`.
    Inspect { subject: String },
    /// Answered with `VerificationReport`.
    Verify { query_names: Vec<String> },
    /// Answered with `()` once `muster.devices` has every session of the node.
    RecordDevices,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionReport {
    pub device_id: Uuid,
    pub connected_for_s: u64,
    pub token_expires_at_s: u64,
    /// The last sequence that the device had in each stream when it connected.
    pub last_sequences: Vec<(Uuid, u64)>,
    pub queued_mutation_count: usize,
    /// Why the last push was not committed.
    pub push_error: Option<String>,
    pub unacknowledged_checkpoint_count: u64,
    /// Not zero while a large set is being downloaded.
    pub unacknowledged_set_bytes: u64,
    pub subscriptions: Vec<SubscriptionReport>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SubscriptionReport {
    pub query: String,
    pub definition_id: String,
    /// By their names in the SQL, so claims start with `auth_`.
    pub parameters: JsonObject,
    pub waiting_for: Option<String>,
}

pub(crate) async fn answer_requests(node: Arc<Node>) {
    let sql = "
        WITH request AS (
            SELECT id, content FROM muster.node_requests
            WHERE created_at > now() - interval '1 minute'
              AND id NOT IN (SELECT request_id FROM muster.node_replies WHERE url = $1)
            LIMIT 1),
        claim AS (INSERT INTO muster.node_replies SELECT id, $1 FROM request),
        failure AS (UPDATE muster.node_replies SET content = $3
                    WHERE url = $1 AND content IS NULL AND request_id <> ALL ($2))
        SELECT id, content FROM request";
    // For a request that this URL has claimed, and that no task of this process answers.
    let failure: Result<(), _> = Err("the node has restarted or could not save its reply");
    let failure = serde_json::json!(failure).to_string();
    let mut tasks = HashMap::<Uuid, AbortOnDropHandle<()>>::default();
    let verifications = Arc::new(Semaphore::new(CONCURRENT_VERIFICATION_COUNT_MAX));
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        tasks.retain(|_, task| !task.is_finished());
        let ids = Vec::from_iter(tasks.keys().copied());
        let parameters = [
            (&node.url as _, Type::TEXT),
            (&ids as _, Type::UUID_ARRAY),
            (&failure as _, Type::TEXT),
        ];
        // The registry reports this connection's failures.
        if let Ok(rows) = node.control.query(sql, &parameters).await
            && let Some(row) = rows.first()
        {
            let task = tokio::spawn(answer_request(
                node.clone(),
                verifications.clone(),
                row.get(0),
                row.get(1),
            ));
            tasks.insert(row.get(0), AbortOnDropHandle::new(task));
        }
    }
}

async fn answer_request(node: Arc<Node>, verifications: Arc<Semaphore>, id: Uuid, content: String) {
    let result = match serde_json::from_str(&content) {
        Ok(Request::Inspect { subject }) => {
            inspect_sessions(&node, &subject).await.map(|reports| serde_json::json!(reports))
        }
        Ok(Request::Verify { query_names }) => {
            let _permit = verifications.acquire().await;
            verify_views(&node, &query_names).await.map(|report| serde_json::json!(report))
        }
        Ok(Request::RecordDevices) => {
            record_devices(&node, Duration::ZERO).await.map(|()| serde_json::Value::Null)
        }
        Err(error) => Err(ServerError::Operation(format!("unknown request: {error}"))),
    };
    let reply = serde_json::json!(result.map_err(|error| error.to_string())).to_string();
    let sql = "UPDATE muster.node_replies SET content = $3 WHERE request_id = $1 AND url = $2";
    let parameters =
        [(&id as _, Type::UUID), (&node.url as _, Type::TEXT), (&reply as _, Type::TEXT)];
    if let Err(error) = node.control.query(sql, &parameters).await {
        tracing::warn!(%error, "cannot answer an operator's request");
    }
}

async fn inspect_sessions(node: &Node, subject: &str) -> Result<Vec<SessionReport>, ServerError> {
    let mut reports = Vec::new();
    for session in node.sessions.find_sessions(subject) {
        let id = session.id;
        let states = node.partitions[session.partition_index]
            .call_engine(move |engine| engine.inspect_session(id))
            .await?;
        let subscriptions = states.into_iter().map(|state| SubscriptionReport {
            query: state.view.plan.name.to_string(),
            definition_id: format_definition_id(state.view.plan.id),
            parameters: format_parameters(&state.view),
            waiting_for: state.waiting_for.map(str::to_owned),
        });
        reports.push(SessionReport {
            device_id: Uuid::from_bytes(session.device_id.0),
            connected_for_s: session.opened_at.elapsed().as_secs(),
            token_expires_at_s: session.token.load().expires_at_s,
            last_sequences: (session.streams.iter())
                .map(|stream| (Uuid::from_bytes(stream.stream_id.0), stream.last_sequence))
                .collect(),
            queued_mutation_count: session.queued_mutation_count.load(Ordering::Relaxed),
            push_error: lock(&session.push_error).clone(),
            unacknowledged_checkpoint_count: session.unacknowledged_count.load(Ordering::Relaxed),
            unacknowledged_set_bytes: session.unacknowledged_set_bytes.load(Ordering::Relaxed),
            subscriptions: subscriptions.collect(),
        });
    }
    Ok(reports)
}
