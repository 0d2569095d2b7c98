//! Puts the recorded effects of a device's writes into their receipts, so that a replay can be held to them.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use muster_plan::{MutationPlan, Statement};
use muster_postgres::PooledStatement;
use muster_protocol::{Receipt, ServerMessage, StreamId};
use muster_views::PendingMessage;
use tokio_postgres::types::{Json, Type};
use uuid::Uuid;

use crate::ServerError;
use crate::connections::session::{Session, lock};
use crate::connections::transport::Disconnect;
use crate::node::Node;

/// A replayed push carries each receipt that it overlaps, and must fit a frame.
const RECEIPT_EFFECT_COUNT_MAX: usize = 100;
const ATTEMPT_COUNT_MAX: usize = 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// By sequence, in the form that `effects.sql` describes.
pub(crate) type Effects = BTreeMap<u64, serde_json::Value>;

#[derive(Default)]
pub(crate) struct SessionEffects {
    /// The session has pushed a mutation whose effect is recorded.
    pub has_pushed: AtomicBool,
    /// By stream and first sequence of each receipt that is about to be signed.
    loaded: Mutex<BTreeMap<([u8; 16], u64), Effects>>,
}

impl SessionEffects {
    pub fn take_effects(&self, receipt: &Receipt) -> Effects {
        let StreamId(id) = receipt.stream_id;
        lock(&self.loaded).remove(&(id, receipt.first_sequence)).unwrap_or_default()
    }
}

/// Divides `receipt` into consecutive ones with at most `RECEIPT_EFFECT_COUNT_MAX` of its `effects` each.
pub(crate) fn split_receipt(mut receipt: Receipt, mut effects: Effects) -> Vec<(Receipt, Effects)> {
    let mut parts = Vec::new();
    while let Some(&sequence) = effects.keys().nth(RECEIPT_EFFECT_COUNT_MAX) {
        let remaining = effects.split_off(&sequence);
        parts.push((Receipt { last_sequence: sequence - 1, ..receipt.clone() }, effects));
        (receipt.first_sequence, effects) = (sequence, remaining);
    }
    parts.push((receipt, effects));
    parts
}

/// Whether the rows that `plan` changes depend on the database, and not only on its arguments.
pub(crate) fn has_recorded_effect(plan: &MutationPlan) -> bool {
    !plan.statements.iter().all(Statement::is_plain)
}

/// Reads the effects of the receipts in `messages`. After a failure, the device's next connection
/// gets the same verdicts.
pub(crate) async fn load_effects(
    node: &Node,
    session: &Session,
    messages: &[Box<PendingMessage>],
) -> Result<(), Disconnect> {
    let has_pushed = session.effects.has_pushed.load(Ordering::Relaxed);
    let mut receipts = Vec::new();
    for message in messages {
        let ServerMessage::Checkpoint(checkpoint) = message.get_header() else { continue };
        receipts.extend(checkpoint.receipts.iter().filter(|receipt| {
            has_pushed
                || session.is_backlog(receipt.stream_id, receipt.first_sequence)
                    && node.definitions.load().has_recorded_effects
        }));
    }
    if receipts.is_empty() {
        return Ok(());
    }
    for _ in 0..ATTEMPT_COUNT_MAX {
        match Box::pin(read_effects(node, session, &receipts)).await {
            Ok(Some(effects)) => {
                let keys =
                    receipts.iter().map(|receipt| (receipt.stream_id.0, receipt.first_sequence));
                lock(&session.effects.loaded).extend(keys.zip(effects));
                return Ok(());
            }
            Ok(None) => {}
            Err(error) => tracing::warn!(%error, "cannot read the effects of a device's writes"),
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
    Err(Disconnect::Lost)
}

/// Returns `None` unless every receipt's transaction is visible: the change stream can be ahead of that.
async fn read_effects(
    node: &Node,
    session: &Session,
    receipts: &[&Receipt],
) -> Result<Option<Vec<Effects>>, ServerError> {
    let sql = "
        SELECT (SELECT coalesce(jsonb_object_agg(sequence, effect - 'skipped_write'), '{}')
                FROM muster.write_effects
                WHERE (subject, device_id, stream_id) = ($1, $2, id) AND sequence BETWEEN first AND last)
        FROM unnest($3, $4, $5) WITH ORDINALITY AS receipts (id, first, last, number)
        JOIN muster.write_streams ON (subject, device_id, stream_id) = ($1, $2, id) AND sequence >= last
        ORDER BY number";
    let subject = session.token.load().subject.to_string();
    let device_id = Uuid::from_bytes(session.device_id.0);
    let ids = Vec::from_iter(receipts.iter().map(|receipt| Uuid::from_bytes(receipt.stream_id.0)));
    let firsts =
        Vec::from_iter(receipts.iter().map(|receipt| receipt.first_sequence.cast_signed()));
    let lasts = Vec::from_iter(receipts.iter().map(|receipt| receipt.last_sequence.cast_signed()));
    let parameters = [
        (&subject as _, Type::TEXT),
        (&device_id as _, Type::UUID),
        (&ids as _, Type::UUID_ARRAY),
        (&firsts as _, Type::INT8_ARRAY),
        (&lasts as _, Type::INT8_ARRAY),
    ];
    let rows = node.database.query(PooledStatement::FOREGROUND, sql, &parameters).await?;
    let effects = rows.iter().map(|row| row.get::<_, Json<Effects>>(0).0);
    Ok((rows.len() == receipts.len()).then(|| effects.collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_of_a_receipt_cover_its_sequences_with_a_bounded_number_of_effects() {
        let receipt = Receipt {
            stream_id: StreamId::default(),
            first_sequence: 1,
            last_sequence: 600,
            decided_at_us: 1,
            is_time_exact: false,
            proof: Default::default(),
        };
        let effects = Effects::from_iter((1..=250).map(|number| (2 * number, number.into())));
        let parts = split_receipt(receipt, effects).into_iter();
        let parts =
            parts.map(|(item, effects)| (item.first_sequence, item.last_sequence, effects.len()));
        assert_eq!(Vec::from_iter(parts), [(1, 201, 100), (202, 401, 100), (402, 600, 50)]);
    }
}
