//! The revocations that a node enforces, and remembers through a restore of the database.

use foldhash::HashMap;
use muster_protocol::{DeviceId, ErrorCode, WireError};
use serde::{Deserialize, Serialize};
use tokio_postgres::types::{Json, Type};
use uuid::Uuid;

use crate::ServerError;
use crate::control::ControlConnection;
use crate::error::create_error;

/// A text that changes whenever [`Revocations::reload`] could have another result.
pub(super) const VERSION_SQL: &str = "(
    SELECT concat_ws(' ', count(*), sum(extract(epoch FROM revoked_at)),
                     (SELECT sum(epoch) FROM muster.epochs), (SELECT max(declared_at) FROM muster.restores),
                     (SELECT sum(revoked_at_us) FROM muster.lost_revocations))
    FROM muster.revocations)";

/// `get_epoch` writes, so it runs only if the epoch is new: the database may be read-only.
const STATE_SQL: &str = "
    SELECT coalesce(
               (SELECT epoch FROM muster.epochs, pg_database
                WHERE datname = current_database() AND started_at = pg_postmaster_start_time()
                  AND object_ids = ARRAY[oid, 'muster.epochs'::regclass::oid]),
               muster.get_epoch()),
           (SELECT muster.get_microseconds(max(declared_at)) FROM muster.restores),
           (SELECT coalesce(jsonb_object_agg(epoch, muster.get_microseconds(marked_at)), '{}')
            FROM muster.clock_marks WHERE NOT is_start),
           to_jsonb(ARRAY(
               SELECT jsonb_build_array(subject, device_id, max(revoked_at_us)) FROM (
                   SELECT * FROM muster.lost_revocations WHERE NOT muster.is_restore_declared(revoked_at_us)
                   UNION ALL SELECT subject, device_id, muster.get_microseconds(revoked_at) FROM muster.revocations
               ) AS own GROUP BY subject, device_id))";

const SHARING_SQL: &str = "
    INSERT INTO muster.lost_revocations
    SELECT own ->> 0, (own ->> 1)::uuid, (own -> 2)::bigint FROM jsonb_array_elements($1) AS own
    ORDER BY 1, 2 ON CONFLICT DO NOTHING";

/// The last known revocation of each subject and device.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Revocations(HashMap<String, Vec<Revocation>>);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Revocation {
    /// `None` stands for every device of the subject.
    device_id: Option<Uuid>,
    revoked_at_us: i64,
    /// The last epoch in which the database had it.
    epoch: i64,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum State {
    Undone,
    /// It was undone, and a restore has brought it back. The device must keep the writes that it
    /// has made since, so it is refused without being told to erase anything.
    Restored,
    Active,
}

impl Revocations {
    pub fn check_device(&self, subject: &str, device_id: DeviceId) -> Result<(), WireError> {
        let revocations = self.0.get(subject).into_iter().flatten();
        let id = Uuid::from_bytes(device_id.0);
        let matching =
            revocations.filter(|revocation| revocation.device_id.is_none_or(|own_id| own_id == id));
        match matching.map(|matching| matching.state).max() {
            None | Some(State::Undone) => Ok(()),
            Some(State::Restored) => Err(create_error(
                ErrorCode::Unavailable,
                "a restore has brought back a revocation that was undone; undo or repeat it",
            )),
            Some(State::Active) => {
                Err(create_error(ErrorCode::Revoked, "the device's access is revoked"))
            }
        }
    }

    /// The database's revocations, and those that it has lost in a restore which is not declared yet.
    /// It gives the lost ones to the other nodes, which may have an empty or old disk.
    pub(super) async fn reload(&self, control: &ControlConnection) -> Result<Self, ServerError> {
        let state = control.query(STATE_SQL, &[]).await?.remove(0);
        let (epoch, declared_at_us): (i64, Option<i64>) = (state.try_get(0)?, state.try_get(1)?);
        let Json::<HashMap<i64, i64>>(epoch_ends_us) = state.try_get(2)?;
        let Json::<Vec<(String, Option<Uuid>, i64)>>(rows) = state.try_get(3)?;
        let mut revocations = self.clone();
        for candidate in revocations.0.values_mut().flatten() {
            // If the database's history reaches past a revocation that it lacks, an operator undid that.
            let known_until_us = epoch_ends_us.get(&candidate.epoch).copied().max(declared_at_us);
            let is_lost =
                candidate.epoch != epoch && known_until_us < Some(candidate.revoked_at_us);
            if candidate.state != State::Active || !is_lost {
                candidate.state = State::Undone;
            }
        }
        for (subject, device_id, revoked_at_us) in rows {
            let has_device = |revocation: &Revocation| revocation.device_id == device_id;
            let previous = self.0.get(&subject).into_iter().flatten().find(|item| has_device(item));
            let revocation = match previous {
                Some(&previous)
                    if previous.state != State::Active
                        && revoked_at_us <= previous.revoked_at_us =>
                {
                    Revocation { state: State::Restored, ..previous }
                }
                _ => Revocation { device_id, revoked_at_us, epoch, state: State::Active },
            };
            let devices = revocations.0.entry(subject).or_default();
            match devices.iter_mut().find(|device| has_device(device)) {
                Some(device) => *device = revocation,
                None => devices.push(revocation),
            }
        }
        let lost = Vec::from_iter(revocations.0.iter().flat_map(|(subject, devices)| {
            let lost = devices
                .iter()
                .filter(|device| device.state == State::Active && device.epoch != epoch);
            lost.map(move |lost| (subject, lost.device_id, lost.revoked_at_us))
        }));
        if !lost.is_empty() {
            control.query(SHARING_SQL, &[(&Json(lost), Type::JSONB)]).await?;
        }
        Ok(revocations)
    }
}
