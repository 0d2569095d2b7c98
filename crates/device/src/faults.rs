//! Switches for a simulator: deliberate violations of the display rules, which prove that the
//! promise checker can fail, and ways to run and observe thousands of devices.

use muster_plan::{Name, Type, Value};

/// Hashes a row that has these columns. Its values may be followed by others.
pub type RowHash = fn(&[(Name, Type)], &[Value]) -> u64;

/// Has no fields without the features `test-faults` and `simulator`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    /// Removes a mutation from the overlay when its push is acknowledged.
    #[cfg(feature = "test-faults")]
    pub retire_on_ack: bool,
    /// Applies every checkpoint at once.
    #[cfg(feature = "test-faults")]
    pub skip_hold: bool,
    /// Holds every query while a write to one of its tables is undecided.
    #[cfg(feature = "test-faults")]
    pub hold_written_queries: bool,
    /// Holds a query that has had such a write after its verdict too.
    #[cfg(feature = "test-faults")]
    pub hold_after_verdicts: bool,
    /// Shows a matching non-member even if no pending mutation caused its entry.
    #[cfg(feature = "test-faults")]
    pub skip_admission: bool,
    /// Lets a row that a parent retains enter a derived query through another writer's change.
    #[cfg(feature = "test-faults")]
    pub skip_former_match: bool,
    /// Added to the wall clock by the driver.
    #[cfg(feature = "simulator")]
    pub clock_offset_ms: i64,
    /// Stores no rows of large sets. Every opening of a store must agree on this.
    #[cfg(feature = "simulator")]
    pub digest_only_sets: Option<&'static crate::DigestOnlySets>,
    /// Gives each large set a [`crate::LargeSet::checksum`]. Every opening must agree on this.
    #[cfg(feature = "simulator")]
    pub hash_set_row: Option<RowHash>,
    #[cfg(feature = "simulator")]
    pub decode_shared_row: Option<muster_overlay::SharedRowDecoder>,
    /// The confirmed data gets no WAL, so it does not survive a crash.
    #[cfg(feature = "simulator")]
    pub skips_confirmed_wal: bool,
}

impl Faults {
    pub fn get_clock_offset_ms(&self) -> i64 {
        #[cfg(feature = "simulator")]
        return self.clock_offset_ms;
        #[cfg(not(feature = "simulator"))]
        0
    }

    /// A light device has its store in memory, and no rows of large sets.
    pub fn is_light(&self) -> bool {
        #[cfg(feature = "simulator")]
        return self.digest_only_sets.is_some();
        #[cfg(not(feature = "simulator"))]
        false
    }

    pub(crate) fn get_set_row_hash(&self) -> Option<RowHash> {
        #[cfg(feature = "simulator")]
        return self.hash_set_row;
        #[cfg(not(feature = "simulator"))]
        None
    }

    pub(crate) fn get_overlay_options(&self) -> muster_overlay::OverlayOptions {
        #[allow(unused_mut)]
        let mut options = muster_overlay::OverlayOptions::default();
        #[cfg(feature = "simulator")]
        {
            options.decode_shared_row = self.decode_shared_row;
        }
        #[cfg(feature = "test-faults")]
        {
            options.faults.skip_hold = self.skip_hold || self.retire_on_ack;
            options.faults.skip_query_hold = options.faults.skip_hold;
            options.faults.hold_written_queries = self.hold_written_queries;
            options.faults.hold_after_verdicts = self.hold_after_verdicts;
            options.faults.skip_admission = self.skip_admission;
            options.faults.skip_former_match = self.skip_former_match;
        }
        options
    }
}
