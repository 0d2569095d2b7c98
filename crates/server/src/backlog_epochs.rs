//! Records the epoch in which a device made its pending writes, if a restore has come since.

use muster_protocol::{ErrorCode, StreamState, WireError};
use tokio_postgres::types::Type;
use uuid::Uuid;

use crate::error::create_error;
use crate::node::Node;
use crate::session::Session;

/// It must precede the session's first checkpoint, after which the device reports another epoch.
pub(crate) async fn record_backlog_epoch(node: &Node, session: &Session) -> Result<(), WireError> {
    let Some(&epoch) = session.known_epoch.get() else { return Ok(()) };
    if !node.has_known_restore()
        || !session.streams.iter().any(StreamState::has_backlog)
        || node.partitions.get_statistics().position.is_some_and(|own| own.epoch == epoch)
        || node.shards.as_ref().is_some_and(|shards| shards.is_foreign_epoch(epoch))
    {
        return Ok(());
    }
    let streams = session.streams.iter().filter(|own| own.has_backlog());
    let (ids, sequences): (Vec<_>, Vec<_>) = streams
        .map(|own| (Uuid::from_bytes(own.stream_id.0), own.last_sequence.cast_signed()))
        .unzip();
    let sql = "INSERT INTO muster.backlog_epochs SELECT $1, $2, *, $5 FROM unnest($3, $4)
        WHERE (SELECT muster.find_known_time($5, NULL)) IS NOT NULL ON CONFLICT DO NOTHING";
    let subject = session.token.load().subject.to_string();
    let (device_id, epoch) = (Uuid::from_bytes(session.device_id.0), epoch.cast_signed());
    let parameters = [
        (&subject as _, Type::TEXT),
        (&device_id as _, Type::UUID),
        (&ids as _, Type::UUID_ARRAY),
        (&sequences as _, Type::INT8_ARRAY),
        (&epoch as _, Type::INT8),
    ];
    node.effect_connection.query(sql, &parameters).await.map(drop).map_err(|error| {
        tracing::warn!(%error, "cannot record the epoch of a device's pending writes");
        create_error(ErrorCode::Unavailable, "the node cannot write to the database")
    })
}
