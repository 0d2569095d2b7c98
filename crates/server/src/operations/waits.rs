//! Tells operators about the writes that wait: in the log, in `muster.waits` and in a metric.

use std::sync::atomic::Ordering;
use std::time::Duration;

use muster_plan::JsonObject;
use muster_postgres::Mutation;
use muster_protocol::{PushedMutation, Wait};
use tokio::time::Instant;
use tokio_postgres::types::{Json, Type};
use uuid::Uuid;

use crate::connections::session::{Session, lock};
use crate::node::Node;

/// A device retries a waiting write every few seconds. One that has stopped, for example because an
/// operator has rejected the write, is no longer blocked.
const WAIT_TIMEOUT: Duration = Duration::from_secs(10);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);

/// The write that blocks a session's later ones.
pub(crate) struct BlockedWrite {
    wait: Wait,
    retried_at: Instant,
    /// When its row was written.
    recorded_at: Option<Instant>,
}

/// The sessions that wait for the declaration of a restore, and those that wait for anything else.
pub(crate) fn count_blocked_devices(node: &Node) -> (usize, usize) {
    let (mut restore_count, mut other_count) = (0, 0);
    for session in node.sessions.list_sessions() {
        match lock(&session.blocked_write).as_ref() {
            _ if session.is_held.load(Ordering::Relaxed) => restore_count += 1,
            Some(blocked) if blocked.retried_at.elapsed() >= WAIT_TIMEOUT => {}
            Some(blocked) if blocked.wait.code == "restore_not_declared" => restore_count += 1,
            Some(_) => other_count += 1,
            None => {}
        }
    }
    (restore_count, other_count)
}

/// `pushed` is the mutation that waits.
pub(crate) async fn record_wait(
    node: &Node,
    session: &Session,
    wait: &Wait,
    detail: &str,
    pushed: Option<&PushedMutation>,
) {
    let subject = session.token.load().subject.clone();
    let recorded_at = {
        let mut blocked = lock(&session.blocked_write);
        let previous = blocked.take().filter(|previous| previous.wait == *wait);
        if previous.is_none() {
            // A trigger's own text can quote any column, so the log has only the code.
            tracing::warn!(
                ?subject,
                code = wait.code,
                "a write waits; muster waiting has the cause"
            );
        }
        let recorded_at = previous.and_then(|previous| previous.recorded_at);
        *blocked =
            Some(BlockedWrite { wait: wait.clone(), retried_at: Instant::now(), recorded_at });
        recorded_at
    };
    if recorded_at.is_some_and(|time| time.elapsed() < RENEWAL_INTERVAL) {
        return;
    }
    let (name, arguments) = pushed.and_then(|pushed| describe_call(node, pushed)).unzip();
    let sql = "INSERT INTO muster.waits AS old VALUES ($1, $2, $3, $4, $5, $6, $7, $8)
        ON CONFLICT (subject, device_id, stream_id) DO UPDATE
        SET sequence = $4, code = $5, detail = $6, mutation = $7, arguments = $8, retried_at = now(),
            started_at = CASE WHEN old.sequence = $4 THEN old.started_at ELSE now() END";
    let parameters = [
        (&&*subject as _, Type::TEXT),
        (&Uuid::from_bytes(session.device_id.0) as _, Type::UUID),
        (&Uuid::from_bytes(wait.cursor.stream_id.0) as _, Type::UUID),
        (&wait.cursor.sequence.cast_signed() as _, Type::INT8),
        (&wait.code as _, Type::TEXT),
        (&detail as _, Type::TEXT),
        (&name as _, Type::TEXT),
        (&arguments.map(Json) as _, Type::JSONB),
    ];
    match node.control.query(sql, &parameters).await {
        Ok(_) => lock(&session.blocked_write)
            .iter_mut()
            .for_each(|item| item.recorded_at = Some(Instant::now())),
        Err(error) => tracing::warn!(%error, "cannot record a waiting write"),
    }
}

/// The name and the arguments, as `muster.rejections` has them.
fn describe_call(node: &Node, pushed: &PushedMutation) -> Option<(String, JsonObject)> {
    let Ok(Mutation::Run { plan, parameters }) = node.definitions.load().bind_mutation(pushed)
    else {
        return None;
    };
    let mut arguments = plan.parameters.iter().zip(parameters).map(|(parameter, value)| {
        let text = value.to_postgres_text(&parameter.value_type);
        (parameter.get_sql_name(), text.map(|text| text.replace('\0', "\\0")).into())
    });
    if !plan.is_transaction() {
        return Some((plan.name.to_string(), arguments.collect()));
    }
    let calls = plan.calls.iter().map(|call| {
        let arguments = JsonObject::from_iter(arguments.by_ref().take(call.parameter_count));
        serde_json::json!({"mutation": call.name, "arguments": arguments})
    });
    Some((plan.name.to_string(), JsonObject::from_iter([("calls".to_owned(), calls.collect())])))
}
