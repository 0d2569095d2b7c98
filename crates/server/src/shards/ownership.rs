//! Whether this shard owns a device's write streams. A device that it owns needs no other shard.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::join_all;
use muster_protocol::{ErrorCode, WireError};
use tokio::time::timeout;
use tokio_postgres::types::Type;
use uuid::Uuid;

use super::takeovers::Takeover;
use super::{Shard, Shards};
use crate::ServerError;
use crate::connections::session::{Session, lock};
use crate::error::{create_delayed_error, create_error};

/// The longest wait for another shard whose answer a device can do without.
const OTHER_SHARD_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest wait of a device with mutations for its takeover.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(5);

const OWNERSHIP_SQL: &str = "
    SELECT (SELECT ballot FROM muster.shard_devices WHERE (subject, device_id, shard_key) = ($1, $2, $3) AND is_owned),
           (SELECT max(epoch) FROM muster.epochs),
           EXISTS (SELECT FROM muster.shard_keys WHERE shard_key = $3 AND NOT is_fenced),
           EXISTS (SELECT FROM muster.revocations WHERE subject = $1 AND (device_id = $2) IS NOT FALSE),
           EXISTS (SELECT FROM muster.rejections WHERE (subject, device_id, code) = ($1, $2, 'lost'))";
/// A row can become visible some time after it was recorded.
const TAKEOVERS_SQL: &str = "
    SELECT now(), array_agg(subject), array_agg(device_id), array_agg(ballot) FROM muster.takeovers
    WHERE database_id = $1 AND recorded_at > coalesce($2 - interval '10 s', '-infinity')";

/// What this shard knows about a device.
pub(crate) struct Ownership {
    /// The ballot with which it owns the device, if it does.
    ballot: Option<i64>,
    epoch: Option<i64>,
    is_key_served: bool,
    /// A node can read a new key before the revocations that came with it.
    is_revoked: bool,
    /// A write that the device may have seen accepted is rejected as `lost`.
    pub has_lost_writes: bool,
}

impl Shards {
    /// Returns once this shard owns the device and has the verdicts of all its earlier mutations. A device
    /// without mutations does not wait for a slow takeover. A push before its end fails, and ends the session.
    pub async fn acquire_device(&self, session: &Session) -> Result<Ownership, WireError> {
        let (token, device_id) = (session.token.load_full(), Uuid::from_bytes(session.device_id.0));
        let (subject, key) = (&*token.subject, session.shard_key.as_deref().unwrap_or_default());
        let result = async {
            let ownership = self.read_ownership(subject, device_id, key).await?;
            if self.is_owner(subject, device_id, &ownership).await || !ownership.is_key_served {
                return Ok(Some(ownership));
            }
            let takeover = Takeover { subject: subject.to_owned(), device_id, key: key.to_owned() };
            if session.streams.iter().any(|stream| stream.last_sequence > 0) {
                let outcome = timeout(TAKEOVER_TIMEOUT, self.queue_takeover(takeover, true)).await;
                if !outcome.or(Err(ServerError::DatabaseTimeout(TAKEOVER_TIMEOUT)))?? {
                    return Ok(None);
                }
            } else if self.others.iter().all(|shard| shard.is_reachable.load(Ordering::Relaxed))
                && let Ok(Ok(false)) =
                    timeout(OTHER_SHARD_TIMEOUT, self.queue_takeover(takeover, false)).await
            {
                return Ok(None);
            }
            self.read_ownership(subject, device_id, key).await.map(Some)
        };
        match result.await {
            Ok(Some(ownership)) if ownership.is_key_served && !ownership.is_revoked => {
                Ok(ownership)
            }
            Ok(_) => Err(create_error(ErrorCode::Unavailable, "the device is changing shards")),
            Err(error) => {
                tracing::warn!(%error, "cannot take a device over from the other shards");
                let message = "a shard that may hold the device's writes is unreachable";
                Err(create_delayed_error(ErrorCode::Unavailable, message, Duration::from_secs(1)))
            }
        }
    }

    pub async fn has_lost_device(&self, session: &Session) -> bool {
        let (token, device_id) = (session.token.load_full(), Uuid::from_bytes(session.device_id.0));
        let key = session.shard_key.as_deref().unwrap_or_default();
        let ownership = self.read_ownership(&token.subject, device_id, key).await;
        ownership.is_ok_and(|ownership| ownership.ballot.is_none())
    }

    pub(super) async fn take_ownership(
        &self,
        subject: &str,
        device_id: Uuid,
        key: &str,
    ) -> Result<bool, ServerError> {
        Ok(self.read_ownership(subject, device_id, key).await?.ballot.is_some()
            || self
                .run_ballots(&[&Takeover {
                    subject: subject.to_owned(),
                    device_id,
                    key: key.to_owned(),
                }])
                .await?[0])
    }

    async fn read_ownership(
        &self,
        subject: &str,
        device_id: Uuid,
        key: &str,
    ) -> Result<Ownership, ServerError> {
        let parameters =
            [(&subject as _, Type::TEXT), (&device_id as _, Type::UUID), (&key as _, Type::TEXT)];
        let row = self.own.connection.query(OWNERSHIP_SQL, &parameters).await?.remove(0);
        Ok(Ownership {
            ballot: row.get(0),
            epoch: row.get(1),
            is_key_served: row.get(2),
            is_revoked: row.get(3),
            has_lost_writes: row.get(4),
        })
    }

    /// A restore that is not declared yet can have undone a release of the device. Only a new epoch
    /// can be such a restore, so the other shards' takeovers must be no older than the epoch.
    async fn is_owner(&self, subject: &str, device_id: Uuid, ownership: &Ownership) -> bool {
        let Some(ballot) = ownership.ballot else { return false };
        let mut epoch = self.takeovers_epoch.lock().await;
        if *epoch != ownership.epoch {
            let shards =
                self.others.iter().filter(|other| other.is_reachable.load(Ordering::Relaxed));
            join_all(shards.map(|shard| timeout(OTHER_SHARD_TIMEOUT, self.read_takeovers(shard))))
                .await;
            *epoch = ownership.epoch;
        }
        lock(&self.takeovers)
            .get(&(subject.to_owned(), device_id))
            .is_none_or(|&item| item <= ballot)
    }

    /// Adds the devices that `shard` has taken from this one since the last call.
    pub(super) async fn read_takeovers(&self, shard: &Shard) -> Result<(), ServerError> {
        let database_id = self.own.state.load().database_id;
        if database_id.is_none() || !shard.state.load().has_takeovers {
            return Ok(());
        }
        // After a failure, another server with another clock may answer.
        let read_at = lock(&shard.takeovers_read_at).take();
        let parameters = [(&database_id as _, Type::UUID), (&read_at as _, Type::TIMESTAMPTZ)];
        let row = shard.connection.query(TAKEOVERS_SQL, &parameters).await?.remove(0);
        if let Some(subjects) = row.get::<_, Option<Vec<String>>>(1) {
            let devices = subjects.into_iter().zip(row.get::<_, Vec<Uuid>>(2));
            let mut takeovers = lock(&self.takeovers);
            for (device, ballot) in devices.zip(row.get::<_, Vec<i64>>(3)) {
                let known = takeovers.entry(device).or_default();
                *known = ballot.max(*known);
            }
        }
        *lock(&shard.takeovers_read_at) = row.get(0);
        Ok(())
    }
}
