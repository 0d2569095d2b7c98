//! The wire form of a checkpoint's updates.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::columns::{join_changes, split_changes};
use crate::{Digest, EntryChange, MembershipChange, MembershipUpdate, SubscriptionId};

/// Fewer changes save less than the header costs. More become a transfer of their own, in rows.
const COLUMNAR_CHANGE_COUNTS: RangeInclusive<usize> = 12..=4096;

#[derive(Serialize, Deserialize)]
enum Change<'a> {
    DeltaRows(Cow<'a, [EntryChange]>),
    DeltaColumns(Bytes),
    Replace(Cow<'a, [Bytes]>),
    Reconcile(Cow<'a, [u32]>, Cow<'a, [Bytes]>),
}

impl<'a> From<&'a MembershipChange> for Change<'a> {
    fn from(change: &'a MembershipChange) -> Self {
        match change {
            MembershipChange::Delta { changes } => {
                let is_columnar = COLUMNAR_CHANGE_COUNTS.contains(&changes.len());
                match is_columnar.then(|| split_changes(changes)).flatten() {
                    Some(columns) => Self::DeltaColumns(columns.concat().into()),
                    None => Self::DeltaRows(changes.into()),
                }
            }
            MembershipChange::Replace(entries) => Self::Replace(entries.into()),
            MembershipChange::Reconcile { removed_indexes, entries } => {
                Self::Reconcile(removed_indexes.into(), entries.into())
            }
        }
    }
}

pub(crate) fn serialize<S: Serializer>(
    updates: &[MembershipUpdate],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(updates.iter().map(|update| {
        (update.id, Change::from(&update.change), update.is_exhaustive, update.digest)
    }))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<MembershipUpdate>, D::Error> {
    let create_delta = |changes| MembershipChange::Delta { changes };
    let convert_update =
        |(id, change, is_exhaustive, digest): (SubscriptionId, Change, bool, Digest)| {
            let change = match change {
                Change::DeltaRows(changes) => create_delta(changes.into()),
                Change::DeltaColumns(columns) => {
                    create_delta(join_changes(&columns).map_err(D::Error::custom)?)
                }
                Change::Replace(entries) => MembershipChange::Replace(entries.into()),
                Change::Reconcile(indexes, entries) => MembershipChange::Reconcile {
                    removed_indexes: indexes.into(),
                    entries: entries.into(),
                },
            };
            Ok(MembershipUpdate { id, change, is_exhaustive, digest })
        };
    Vec::deserialize(deserializer)?.into_iter().map(convert_update).collect()
}
