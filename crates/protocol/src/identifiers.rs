//! Identifiers, positions and digests.

use serde::{Deserialize, Serialize};

/// Identifies a device store. Random, and kept for the store's lifetime.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct DeviceId(pub [u8; 16]);

/// Identifies the mutations made during one opening of a store. Random.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct StreamId(pub [u8; 16]);

/// Identifies one installation of the `muster` schema. Random; a backup or a standby has the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DatabaseId(pub [u8; 16]);

/// Chosen by the device, and never reused on one connection.
pub type SubscriptionId = u32;

/// A point in a shard's change stream: every transaction whose commit record ends at or before
/// `lsn`. LSNs are comparable only within one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    /// Random; each start or promotion of PostgreSQL begins a new one.
    pub epoch: u64,
    pub lsn: u64,
}

impl Position {
    /// Stands for a position in an epoch that the device no longer knows.
    pub const UNKNOWN: Self = Self { epoch: 1, lsn: 0 };
}

/// The wrapping sum of the hashes of a membership's encoded entries, plus one if it is exhaustive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);
