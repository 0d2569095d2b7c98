//! What the application had been shown when it made a write.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use muster_protocol::Position;

use crate::{Error, MutationId};

/// The state of the device from which the arguments of a write may come. A request travels while the
/// device goes on, so each driver gives it the basis of the last outputs that its application had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteBasis {
    /// The results reflected the verdicts up to this mutation.
    pub(crate) decided_id: MutationId,
    /// That of the newest checkpoint.
    pub(crate) ordinal: u64,
    /// The epoch and the LSN up to which no result lacked a commit.
    pub(crate) oldest_position: (u64, u64),
}

impl WriteBasis {
    /// No state of a device is newer.
    pub(crate) const NEWEST: Self = Self {
        decided_id: MutationId::MAX,
        ordinal: u64::MAX,
        oldest_position: (u64::MAX, u64::MAX),
    };

    /// A basis that is no newer than either.
    pub(crate) fn merge_with(self, other: Self) -> Self {
        Self {
            decided_id: self.decided_id.min(other.decided_id),
            ordinal: self.ordinal.min(other.ordinal),
            oldest_position: self.oldest_position.min(other.oldest_position),
        }
    }

    /// Whether a verdict or a checkpoint of `current` was not shown.
    pub(crate) fn is_behind(self, current: Self) -> bool {
        self.decided_id < current.decided_id || self.ordinal < current.ordinal
    }

    /// The LSN of `oldest_position` in the epoch of `shown`. It is 0 if a result has an earlier epoch.
    pub(crate) fn get_oldest_lsn(self, shown: Position) -> u64 {
        let (epoch, lsn) = self.oldest_position;
        match epoch.cmp(&shown.epoch) {
            Ordering::Less => 0,
            Ordering::Equal => lsn,
            Ordering::Greater => shown.lsn,
        }
    }
}

/// For SDKs in other languages, which only hand the text back. It stays valid in later openings of the store.
impl fmt::Display for WriteBasis {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { decided_id, ordinal, oldest_position: (epoch, lsn) } = self;
        write!(formatter, "{decided_id}:{ordinal}:{epoch}:{lsn}")
    }
}

impl FromStr for WriteBasis {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        match text.split(':').map(str::parse).collect::<Result<Vec<u64>, _>>().as_deref() {
            Ok(&[decided_id, ordinal, epoch, lsn]) => {
                Ok(Self { decided_id, ordinal, oldest_position: (epoch, lsn) })
            }
            _ => Err(Error::InvalidRequest(format!("basis {text:?} is not one of a device"))),
        }
    }
}
