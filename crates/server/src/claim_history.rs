//! Records the claims with which devices connect, as proof of those that they record with writes.

use std::sync::Arc;
use std::time::SystemTime;

use muster_plan::{ISSUANCE_CLAIMS, JsonObject};
use muster_postgres::PooledStatement;
use muster_protocol::ServerMessage;
use muster_views::PendingMessage;
use tokio_postgres::types::Type;
use uuid::Uuid;

use crate::ServerError;
use crate::connections::session::{Session, lock};
use crate::node::Node;

/// The read of the revocations shares their connection, and the node closes every session if it is late.
pub(crate) const PIPELINED_RECORD_COUNT_MAX: usize = 8;

/// Adds a set unless it is the device's newest. Keeps its first set and its 16 newest.
const RECORD_SQL: &str = "
    WITH insertion AS (
        INSERT INTO muster.claim_sets
        SELECT $1, $2, sha256(coalesce(hash, '') || convert_to($3, 'UTF8')), $3,
               greatest(now(), presented_at + interval '1 microsecond')
        FROM (SELECT) AS own LEFT JOIN (
            SELECT * FROM muster.claim_sets WHERE (subject, device_id) = ($1, $2) ORDER BY presented_at DESC LIMIT 1) AS newest ON true
        WHERE claims IS DISTINCT FROM $3
        ON CONFLICT DO NOTHING RETURNING true)
    DELETE FROM muster.claim_sets WHERE EXISTS (TABLE insertion) AND (subject, device_id) = ($1, $2) AND hash IN (
        SELECT hash FROM (SELECT hash, presented_at FROM muster.claim_sets
                          WHERE (subject, device_id) = ($1, $2) ORDER BY presented_at OFFSET 1) AS later
        ORDER BY presented_at DESC OFFSET 15)";

const LOAD_SQL: &str = "
    SELECT DISTINCT claims FROM (
        SELECT claims FROM muster.claim_sets WHERE subject = $1 ORDER BY device_id = $2 DESC, presented_at DESC LIMIT 64) AS newest";

/// The claims that the subject of `session` is known to have had.
pub(crate) async fn load_claim_sets(
    node: &Node,
    session: &Session,
) -> Result<Vec<JsonObject>, ServerError> {
    let (subject, device_id) =
        (session.token.load().subject.clone(), Uuid::from_bytes(session.device_id.0));
    let rows =
        node.control.query(LOAD_SQL, &[(&&*subject, Type::TEXT), (&device_id, Type::UUID)]).await?;
    let texts = rows.iter().map(|row| row.get::<_, &str>(0));
    Ok(texts.filter_map(|text| muster_plan::parse_claims(text.as_bytes()).ok()).collect())
}

/// Does not delay the connection. Without the record, a later change of the claims rejects more writes.
pub(crate) fn record_claims(node: &Arc<Node>, session: &Arc<Session>) {
    let (node, session) = (node.clone(), session.clone());
    tokio::spawn(async move {
        if let Err(error) = insert_claims(&node, &session).await {
            tracing::debug!(%error, "cannot record a device's claims");
        }
    });
}

async fn insert_claims(node: &Node, session: &Session) -> Result<(), ServerError> {
    let (token, device_id) = (session.token.load_full(), Uuid::from_bytes(session.device_id.0));
    let mut claims = token.claims.clone();
    claims.retain(|name, _| !ISSUANCE_CLAIMS.contains(&name.as_str()));
    let claims = serde_json::Value::Object(claims).to_string();
    let parameters = [
        (&&*token.subject as _, Type::TEXT),
        (&device_id as _, Type::UUID),
        (&claims as _, Type::TEXT),
    ];
    let _permit = node.claim_record_permits.acquire().await;
    node.control.query_prepared(RECORD_SQL, &parameters).await.map(drop)
}

/// Reads the claims for the receipts in `messages` that were decided before `session` opened. After a
/// failure, such a receipt gets the token's claims.
pub(crate) async fn load_decision_claims(
    node: &Node,
    session: &Session,
    messages: &[Box<PendingMessage>],
) {
    let mut times_us = Vec::new();
    for message in messages {
        let ServerMessage::Checkpoint(checkpoint) = message.get_header() else { continue };
        times_us.extend(checkpoint.receipts.iter().map(|receipt| receipt.decided_at_us).filter(
            |&time_us| {
                let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                time_us < now.saturating_sub(session.opened_at.elapsed()).as_micros() as i64
            },
        ));
    }
    if times_us.is_empty() {
        return;
    }
    let sql = "SELECT DISTINCT ON (time_us) time_us, claims FROM unnest($3) AS time_us
        JOIN muster.claim_sets ON (subject, device_id) = ($1, $2) AND muster.get_microseconds(presented_at) <= time_us
        ORDER BY time_us, presented_at DESC";
    let (subject, device_id) =
        (session.token.load().subject.clone(), Uuid::from_bytes(session.device_id.0));
    let parameters = [
        (&&*subject as _, Type::TEXT),
        (&device_id as _, Type::UUID),
        (&times_us as _, Type::INT8_ARRAY),
    ];
    match Box::pin(node.database.query(PooledStatement::FOREGROUND, sql, &parameters)).await {
        Ok(rows) => {
            *lock(&session.decision_claims) = (rows.iter())
                .filter_map(|row| {
                    Some((
                        row.get(0),
                        muster_plan::parse_claims(row.get::<_, &str>(1).as_bytes()).ok()?,
                    ))
                })
                .collect();
        }
        Err(error) => tracing::warn!(%error, "cannot read the claims of a device's earlier writes"),
    }
}
