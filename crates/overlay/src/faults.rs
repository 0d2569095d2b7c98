//! Switches for tests. Without the `test-faults` feature nothing can set them.

use crate::OverlayOptions;

/// Each switch disables one display rule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Faults {
    /// Every matching row that a mutation wrote enters a result, stale copies included.
    pub skip_admission: bool,
    /// A row that a parent retains enters a derived query through another writer's change too.
    pub skip_former_match: bool,
    /// No shown row is retained.
    pub skip_hold: bool,
    /// No query is held.
    pub skip_query_hold: bool,
    /// Every query is held while a write to one of its tables is undecided.
    pub hold_written_queries: bool,
    /// A query that has had such a write stays held after its verdict.
    pub hold_after_verdicts: bool,
    /// Every query uses the highest watermark.
    pub skip_query_watermark: bool,
    /// A query that is behind a rejection shows the rows that the rollback brings back.
    pub skip_query_rollback: bool,
    /// Stored images keep the effects of rejected mutations.
    pub skip_rebase: bool,
    /// A mutation stores only the rows that its assignments read.
    pub skip_dependency_images: bool,
    /// A non-member enters when its predicate is `Unknown`.
    pub admit_unknown: bool,
}

impl OverlayOptions {
    pub(crate) fn get_faults(&self) -> Faults {
        #[cfg(feature = "test-faults")]
        return self.faults;
        #[cfg(not(feature = "test-faults"))]
        Faults::default()
    }
}
