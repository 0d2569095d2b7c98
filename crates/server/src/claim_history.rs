//! Records the claims with which devices connect, as proof of those that they record with writes.

use std::sync::Arc;
use std::time::SystemTime;

use muster_plan::{ISSUANCE_CLAIMS, JsonObject};
use muster_protocol::{RecordedClaims, ServerMessage, StreamId};
use muster_views::PendingMessage;
use tokio_postgres::types::Type;
use uuid::Uuid;

use crate::ServerError;
use crate::node::Node;
use crate::session::{Session, lock};

/// The read of the revocations shares their connection, and the node closes every session if it is late.
pub(crate) const PIPELINED_RECORD_COUNT_MAX: usize = 8;

/// Adds a set unless it is the device's newest. Keeps its first set and its 16 newest.
const RECORD_SQL: &str = "
    WITH insertion AS (
        INSERT INTO muster.claim_sets
        SELECT $1, $2, sha256(coalesce(hash, '') || convert_to($3, 'UTF8')), $3,
               greatest(now(), presented_at + interval '1 microsecond'), claims, $4::jsonb
        FROM (SELECT) AS own LEFT JOIN (
            SELECT * FROM muster.claim_sets WHERE (subject, device_id) = ($1, $2) ORDER BY presented_at DESC LIMIT 1) AS newest ON true
        WHERE claims IS DISTINCT FROM $3
        ON CONFLICT DO NOTHING RETURNING true)
    DELETE FROM muster.claim_sets WHERE EXISTS (TABLE insertion) AND (subject, device_id) = ($1, $2) AND hash IN (
        SELECT hash FROM (SELECT hash, presented_at FROM muster.claim_sets
                          WHERE (subject, device_id) = ($1, $2) ORDER BY presented_at OFFSET 1) AS later
        ORDER BY presented_at DESC OFFSET 15)";

/// The writes that were pending at the upgrade have claims that no node has recorded. They count as
/// proven during a subject's first ten minutes, in the 30 days after it.
const LOAD_SQL: &str = "
    SELECT ARRAY(SELECT DISTINCT claims FROM (SELECT claims FROM muster.claim_sets WHERE subject = $1
                 ORDER BY device_id = $2 DESC, presented_at DESC LIMIT 64) AS newest),
           EXISTS (SELECT FROM muster.claim_set_gaps WHERE ended_at > now() - interval '30 days')
           AND NOT EXISTS (SELECT FROM muster.claim_sets WHERE subject = $1 AND presented_at < now() - interval '10 minutes')";

/// The claims that a subject is known to have had.
pub(crate) struct ClaimHistory {
    pub sets: Vec<JsonObject>,
    has_gap: bool,
}

impl ClaimHistory {
    pub async fn load(node: &Node, session: &Session) -> Result<Self, ServerError> {
        let (subject, device_id) =
            (session.token.load().subject.clone(), Uuid::from_bytes(session.device_id.0));
        let rows = node
            .control
            .query(LOAD_SQL, &[(&&*subject, Type::TEXT), (&device_id, Type::UUID)])
            .await?;
        let texts: Vec<&str> = rows[0].get(0);
        let sets = texts.iter().filter_map(|own| muster_plan::parse_claims(own.as_bytes()).ok());
        Ok(Self { sets: sets.collect(), has_gap: rows[0].get(1) })
    }

    /// Whether one token of the subject has had claims that are `is_equal` to the recorded ones.
    pub fn has_proof(&self, is_equal: impl Fn(&JsonObject) -> bool) -> bool {
        self.has_gap || self.sets.iter().any(is_equal)
    }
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
    let sequences = session.streams.iter().filter(|own| own.has_backlog());
    let sequences =
        sequences.map(|own| (Uuid::from_bytes(own.stream_id.0).to_string(), own.last_sequence));
    let sequences = serde_json::Value::from_iter(sequences).to_string();
    let parameters = [
        (&&*token.subject as _, Type::TEXT),
        (&device_id as _, Type::UUID),
        (&claims as _, Type::TEXT),
        (&sequences as _, Type::TEXT),
    ];
    let _permit = node.claim_record_permits.acquire().await;
    node.control.query(RECORD_SQL, &parameters).await.map(drop)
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
        times_us.extend(checkpoint.receipts.iter().map(|own| own.decided_at_us).filter(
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
    match Box::pin(node.effect_connection.query(sql, &parameters)).await {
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

/// For a device of release 5416902 or earlier, which does not record its claims. A write that was pending
/// when it presented new claims counts as made under the previous ones.
pub(crate) async fn infer_recorded_claims(
    node: &Node,
    session: &Session,
    stream_id: StreamId,
) -> Result<Vec<RecordedClaims>, ServerError> {
    insert_claims(node, session).await?;
    let sql = "SELECT previous_claims, (last_sequences -> $3::text)::bigint FROM muster.claim_sets
        WHERE (subject, device_id) = ($1, $2) AND last_sequences ? $3::text AND previous_claims IS NOT NULL
        ORDER BY presented_at";
    let subject = session.token.load().subject.clone();
    let [device_id, stream] = [session.device_id.0, stream_id.0].map(Uuid::from_bytes);
    let parameters =
        [(&&*subject as _, Type::TEXT), (&device_id as _, Type::UUID), (&stream as _, Type::UUID)];
    let rows = node.control.query(sql, &parameters).await?;
    // Of overlapping ranges, the first counts.
    let create_range = |row: &tokio_postgres::Row| RecordedClaims {
        stream_id,
        first_sequence: 1,
        last_sequence: row.get::<_, i64>(1).cast_unsigned(),
        claims: row.get(0),
        token: None,
    };
    Ok(rows.iter().map(create_range).collect())
}
