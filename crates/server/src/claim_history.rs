//! Records the claims with which devices connect, as proof of those that they record with writes.

use std::sync::Arc;

use muster_plan::{ISSUANCE_CLAIMS, JsonObject};
use tokio_postgres::types::Type;
use uuid::Uuid;

use crate::ServerError;
use crate::node::Node;
use crate::session::Session;

/// Keeps a device's first set and its 16 newest.
const RECORD_SQL: &str = "
    WITH insertion AS (
        INSERT INTO muster.claim_sets VALUES ($1, $2, sha256(convert_to($3, 'UTF8')), $3)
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
pub(crate) fn record_claims(node: &Arc<Node>, session: &Session) {
    let (node, token) = (node.clone(), session.token.load_full());
    let device_id = Uuid::from_bytes(session.device_id.0);
    tokio::spawn(async move {
        let mut claims = token.claims.clone();
        claims.retain(|name, _| !ISSUANCE_CLAIMS.contains(&name.as_str()));
        let claims = serde_json::Value::Object(claims).to_string();
        let parameters = [
            (&&*token.subject as _, Type::TEXT),
            (&device_id as _, Type::UUID),
            (&claims as _, Type::TEXT),
        ];
        if let Err(error) = node.control.query(RECORD_SQL, &parameters).await {
            tracing::debug!(%error, "cannot record a device's claims");
        }
    });
}
